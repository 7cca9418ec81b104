//! `tidewater tenant`: who may use the cluster, and how much of it.

use crate::{
    connect,
    show::{self, Format},
};
use anyhow::Result;
use tidewater_client::{Client, Config};
use tidewater_model::{
    api::TenantChange,
    objects::AllowedStore,
    units::{Size, parse_size},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a tenant, by default with weight 1 and no quota
    #[command(after_help = "\
Examples:
  tidewater tenant add genomics --weight 3 --max-threads 5000 --max-memory 2TiB
  tidewater tenant token genomics --config > genomics.toml")]
    Add(Settings),
    /// Change a tenant's weight or quota; what is not named stays
    Set(Settings),
    /// List tenants, with what they use of their quotas
    List(Format),
    /// Remove a tenant that has no running jobs
    Remove { name: String },
    /// Print a new token, which reaches only this tenant's jobs
    Token {
        name: String,
        // This saves writing a config by hand. It is off so that a script gets the bare token. Turn
        // it on for a tenant that has no config yet. Nothing was measured, and no journal entry
        // covers it.
        /// Print a whole client config with the token in it, to hand to the tenant
        #[arg(long)]
        config: bool,
    },
    /// Revoke all of a tenant's tokens; its jobs carry on
    Revoke { name: String },
}

#[derive(clap::Args)]
pub struct Settings {
    name: String,
    /// Its claim on CPU under contention, relative to the others'
    #[arg(long, value_name = "W", value_parser = crate::parse_positive)]
    weight: Option<f64>,
    /// The most threads that it may have at once
    #[arg(long, value_name = "N|unlimited", value_parser = |text: &str| limit(text, str::parse))]
    max_threads: Option<u64>,
    /// The most memory that all its threads may have at once
    #[arg(long, value_name = "SIZE|unlimited", value_parser = |text: &str| limit(text, parse_size))]
    max_memory: Option<u64>,
    /// The most that its jobs' output and its uploads may take on the controllers' disks
    #[arg(long, value_name = "SIZE|unlimited", value_parser = |text: &str| limit(text, parse_size))]
    max_storage: Option<u64>,
    /// The S3 endpoints and shared folders that its jobs may name, such as
    /// https://s3.eu-west-1.amazonaws.com,file:///mnt/genomes. This replaces its list
    #[arg(long, value_name = "URL,...|none", value_parser = parse_stores)]
    stores: Option<Box<[AllowedStore]>>,
}

impl Settings {
    fn change(&self) -> TenantChange {
        TenantChange {
            weight: self.weight,
            max_threads: self.max_threads,
            max_memory_bytes: self.max_memory,
            max_storage_bytes: self.max_storage,
            stores: self.stores.clone().map(Vec::from),
        }
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add(new) => drop(connect()?.add_tenant(&new.name, &new.change())?),
            Self::Set(new) => drop(connect()?.set_tenant(&new.name, &new.change())?),
            Self::List(format) => list(format)?,
            Self::Remove { name } => connect()?.remove_tenant(&name)?,
            Self::Revoke { name } => connect()?.revoke_tokens(&name)?,
            Self::Token { name, config: whole } => {
                let config = Config::from_env()?;
                let token = Client::new(&config)?.new_token(&name)?;
                show::line(if whole { Config { token, ..config }.to_toml() } else { token })?;
            }
        }
        Ok(())
    }
}

fn list(format: Format) -> Result<()> {
    let of = |used: String, most: Option<String>| match most {
        Some(most) => format!("{used} of {most}"),
        None => used,
    };
    let size = |bytes| Size(bytes).to_string();
    format.list(
        &connect()?.tenants()?,
        ["NAME", "WEIGHT", "THREADS", "MEMORY", "STORAGE"],
        |tenant| {
            [
                tenant.name.clone(),
                tenant.weight.to_string(),
                of(tenant.threads.to_string(), tenant.max_threads.map(|most| most.to_string())),
                of(size(tenant.memory_bytes), tenant.max_memory_bytes.map(size)),
                of(size(tenant.storage_bytes), tenant.max_storage_bytes.map(size)),
            ]
        },
    )
}

fn parse_stores(text: &str) -> Result<Box<[AllowedStore]>, String> {
    text.split(',').filter(|_| text != "none").map(str::parse).collect()
}

fn limit<E>(text: &str, parse: fn(&str) -> Result<u64, E>) -> Result<u64, E> {
    if text == "unlimited" { Ok(TenantChange::UNLIMITED) } else { parse(text) }
}
