//! Which of three ways of logging is in use. The two rivals exist to be measured.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Design {
    /// Sends wait for the log, and payloads stay with their senders.
    Synchronous,
    /// Sends carry the answers that are not yet safe (`causal`).
    Causal,
    /// Sends wait for the log, and payloads go into their receiver's (`replica`).
    Replica,
}

pub fn design() -> Design {
    static DESIGN: LazyLock<Design> =
        LazyLock::new(|| match std::env::var("TIDEWATER_LOGGING").as_deref() {
            Ok("causal") => Design::Causal,
            Ok("replica") => Design::Replica,
            _ => Design::Synchronous,
        });
    *DESIGN
}
