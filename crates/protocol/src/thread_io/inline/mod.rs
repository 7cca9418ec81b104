//! Runs a short child *inline*: in its parent's worker, at once, and unknown to the node and the directory.
//!
//! Invariant: nobody can tell that an inline child has run until it has ended. All that it sent its parent is then
//! one entry of the parent's log, so a replay needs no child. One that wants anything else is thrown away,
//! and is spawned in the ordinary way, for which its parent has kept its mail. A capture of the parent has it as such.
//!
//! The children's quota is a loan from the node. It is returned only once the log is safe, since until then a crash
//! could bring them back. `journal/short-children.md` has the reasons and the figures.

mod child;
mod parent;
mod policy;

pub(super) use child::Run;
pub(super) use parent::Inlining;

use bytes::Bytes;
use std::time::Duration;
use tidewater_model::ThreadId;

/// What an inline child and its parent tell each other. Their worker delivers these in order, and loses none.
#[derive(Clone, Debug)]
pub enum Note {
    /// The worker is to make the child, with [`ThreadIo::new_inline`](super::ThreadIo::new_inline).
    Start {
        parent: ThreadId,
        most_bytes: u64,
    },
    Mail {
        port: u64,
        bytes: Bytes,
    },
    /// The worker is to throw the child away.
    Cancel,
    Finished {
        child: ThreadId,
        mail: Vec<(u64, Bytes)>,
        cpu_time: Duration,
    },
    /// The child must be spawned in the ordinary way. It may have needed this much memory.
    Failed {
        child: ThreadId,
        charge_bytes: u64,
    },
}
