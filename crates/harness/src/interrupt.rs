//! Turns Ctrl-C into an error, so that destructors remove namespaces and checkpoints.
//! A second Ctrl-C ends the process at once.

use anyhow::{Result, ensure};
use signal_hook::{consts, flag};
use std::sync::{
    Arc, LazyLock,
    atomic::{AtomicBool, Ordering},
};

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

pub fn catch() -> Result<()> {
    flag::register_conditional_default(consts::SIGINT, INTERRUPTED.clone())?;
    for signal in [consts::SIGINT, consts::SIGTERM, consts::SIGHUP] {
        flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

pub fn check() -> Result<()> {
    ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
    Ok(())
}
