//! The one file that a user needs: where the cluster is, how to know it, and who they are.
//!
//! It names no other file, so it can be copied to any machine.

use crate::Error;
use serde::{Deserialize, Serialize};
use std::{
    env, fs,
    path::{Path, PathBuf},
};

/// The environment variable that names the file.
pub const CONFIG_VARIABLE: &str = "TIDEWATER_CONFIG";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// Each controller, as `https://host:port`.
    pub controllers: Vec<String>,
    pub token: String,
    /// The certificate of the cluster's authority, in PEM.
    pub ca: String,
}

impl Config {
    pub fn from_env() -> Result<Self, Error> {
        match env::var_os(CONFIG_VARIABLE).filter(|path| !path.is_empty()) {
            Some(path) => Self::load(&PathBuf::from(path)),
            None => Err(Error::Config(format!(
                "no cluster is configured; set {CONFIG_VARIABLE} to the file that your operator \
                 gave you, or start a local cluster with `tidewater dev --nodes 2`"
            ))),
        }
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let shown = path.display();
        let text = fs::read_to_string(path).map_err(|error| {
            Error::Config(format!(
                "cannot read the client config {shown}: {error}; \
                 `tidewater dev` writes it once its cluster is up"
            ))
        })?;
        // The parser's full report quotes the file, and so might show the token.
        toml::from_str(&text).map_err(|error| {
            Error::Config(format!("{shown} is not a client config: {}", error.message()))
        })
    }

    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("strings always serialise")
    }
}
