//! Bulk streams: byte streams for pages and checkpoints, one to a connection at a time.
//!
//! ```text
//! dialler:   | Flow | bytes ... | end |     | Flow | bytes ... | end |
//! acceptor:           | bytes ... | end |            | end |
//! ```
//!
//! An end is an empty TLS record. Once both ends have passed, the connection is used again.
//!
//! A task that waits on a stream cannot tell a slow peer from a dead one, and a stream that
//! is full cannot carry news. So each pair of endpoints also keeps a *tether*: a small connection,
//! tended by their background threads, which carries the bargaining over [rates](crate::pace), and
//! whose failure breaks all their streams.

mod connection;
mod stream;
mod streams;
mod tether;

pub(crate) use connection::Socket;
pub use stream::{Abort, BulkReader, BulkStream, BulkWriter};
pub(crate) use streams::Streams;
pub(crate) use tether::Tether;

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_model::TenantId;

/// Whose bytes a stream carries, and how urgent they are. It holds for both directions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    pub tenant: TenantId,
    /// The tenant's weight. Opening more streams gets a tenant no more of a link.
    pub weight: f64,
    pub class: Class,
}

/// How a stream stands among the others of its tenant and class. It may change at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Urge {
    /// About how much it has left to send. Those with more go faster, so that all finish together.
    pub backlog_bytes: u64,
    /// A thread is stalled until its bytes arrive, so it goes ahead of the rest.
    pub hurried: bool,
}

/// Makes streams hurried from any thread, even while their writers wait.
#[derive(Clone, Debug, Default)]
pub struct Hurry(Arc<AtomicBool>);

impl Hurry {
    pub fn raise(&self) {
        self.0.store(true, Relaxed);
    }

    fn is_raised(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// A thread is not running until these bytes arrive.
    Recovery,
    Move,
    /// A checkpoint that someone waits for.
    Checkpoint,
    Background,
}
