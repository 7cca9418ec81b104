//! Why a call failed.

use crate::MAX_MESSAGE_BYTES;
use std::time::{Duration, Instant};

/// After `TimedOut` or `Disconnected` the peer may or may not have acted on the call.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach {to}: {reason}")]
    Unreachable { to: String, reason: String },
    #[error("lost the connection to {to}: {reason}")]
    Disconnected { to: String, reason: String },
    #[error("{to} did not answer within {timeout:?}")]
    TimedOut { to: String, timeout: Duration },
    #[error("{to} dropped the call without an answer; it may be overloaded or shutting down")]
    Unanswered { to: String },
    #[error("too much is already waiting to go to {to}; try again later")]
    Backlogged { to: String },
    #[error("a message of {bytes} bytes is over the limit of {MAX_MESSAGE_BYTES}; split it")]
    TooLarge { bytes: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
}

pub(crate) fn invalid_data(what: impl ToString) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, what.to_string())
}

/// Logs trouble that an operator must fix, and that will recur on every attempt until they do.
pub(crate) fn warn_sparingly(trouble: std::fmt::Arguments) {
    static LAST: parking_lot::Mutex<Option<Instant>> = parking_lot::Mutex::new(None);
    let mut last = LAST.lock();
    if last.is_none_or(|last| last.elapsed() > Duration::from_secs(10)) {
        *last = Some(Instant::now());
        tracing::warn!("{trouble}");
    }
}
