//! `tidewater certs`: the secrets of a cluster on real machines.

use crate::show;
use anyhow::{Context, Result};
use std::path::PathBuf;
use tidewater_local::Keys;
use tidewater_transport::Role;

/// Make the certificates and the administrator's token for a cluster on real machines
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidewater certs init
  tidewater certs controller head-1 --host head-1.example.org
  tidewater certs node rack1-01 rack1-02 rack1-03
  tidewater certs config https://head-1.example.org:7401 > admin.toml")]
pub struct Args {
    /// The folder of secrets; keep it off the cluster's machines
    #[arg(long, global = true, default_value = "keys")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the certificate authority and the administrator's token, unless they exist
    Init,
    /// Issue a controller's credentials, and print their folder
    Controller {
        name: String,
        /// A host name or IP address at which etcd's members or curl reach it; may be repeated
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
    },
    /// Issue credentials for each of these nodes, and print their folders
    Node {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Print the administrator's client config
    Config {
        /// Each controller's HTTPS port, as https://host:port
        #[arg(required = true)]
        controllers: Vec<String>,
    },
}

impl Args {
    pub fn run(self) -> Result<()> {
        let keys = || {
            Keys::open(&self.dir).context("there is no authority yet; run `tidewater certs init`")
        };
        match self.command {
            Command::Init => Keys::open_or_create(&self.dir).map(drop),
            Command::Controller { name, hosts } => {
                show::line(keys()?.issue(Role::Controller, &name, &hosts)?.display())
            }
            Command::Node { names } => {
                let keys = keys()?;
                let issue =
                    |name: &String| show::line(keys.issue(Role::Node, name, &[])?.display());
                names.iter().try_for_each(issue)
            }
            Command::Config { controllers } => {
                let config = keys()?.admin_config(controllers)?;
                // Refuses a malformed URL now, rather than at the file's first use.
                tidewater_client::Client::new(&config)?;
                show::line(config.to_toml())
            }
        }
    }
}
