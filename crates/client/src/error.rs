//! Why a request came to nothing.

use std::{io, path::PathBuf, time::Duration};
use tidewater_model::units::Elapsed;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster said no, and why.
    #[error("{reason}")]
    Refused { status: u16, reason: String },
    #[error(
        "no controller answered for {} ({attempts}); is the cluster running?",
        Elapsed(*waited)
    )]
    Unreachable { waited: Duration, attempts: String, timed_out: bool },
    #[error("{0}")]
    Config(String),
    /// The request could not be put together.
    #[error("{0}")]
    Invalid(String),
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("cannot write the job's output: {0}")]
    Output(io::Error),
    #[error("cannot understand the controller ({0}); do the two run the same version?")]
    BadReply(String),
}

impl Error {
    pub(crate) fn file(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::File { path: path.into(), error }
    }

    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Refused { status: 404, .. })
    }
}
