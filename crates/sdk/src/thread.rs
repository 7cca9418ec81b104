//! Who the calling thread is, and what it tells the runtime about itself.

use crate::Error;
use crate::error::or_panic;
use crate::gate::{Plain, worker};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::OnceLock;

/// Names a thread of this job, wherever it runs. It can be sent to other threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ThreadId(pub(crate) u64);

impl ThreadId {
    /// The number that `tidewater threads` shows. A rank's is its rank.
    pub fn as_u64(self) -> u64 {
        self.0
    }
}

impl fmt::Display for ThreadId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Set in a spawned thread, from its parent's.
pub(crate) static INHERITED_RANK: OnceLock<u64> = OnceLock::new();

/// The calling thread's id.
pub fn me() -> ThreadId {
    ThreadId(worker().map_or(0, |worker| worker.plain(Plain::Me, 0) as u64))
}

/// Which of the job's first threads this is, from 0. A spawned thread has the rank of its parent.
///
/// ```
/// let mine = (tidewater::rank()..1000).step_by(tidewater::size() as usize);
/// # assert_eq!(mine.count(), 1000);
/// ```
pub fn rank() -> u64 {
    INHERITED_RANK.get().copied().unwrap_or_else(|| me().0)
}

/// How many threads the job was started with.
pub fn size() -> u64 {
    worker().map_or(1, |worker| worker.plain(Plain::Size, 0) as u64)
}

/// The id of the thread that has this rank.
///
/// # Panics
/// If the job has no such rank.
///
/// ```
/// assert_eq!(tidewater::peer(tidewater::rank()), tidewater::me());
/// ```
#[track_caller]
pub fn peer(rank: u64) -> ThreadId {
    let size = size();
    or_panic(if rank < size { Ok(ThreadId(rank)) } else { Err(Error::NoSuchRank { rank, size }) })
}

/// The thread that spawned this one, unless it is a rank.
pub fn parent() -> Option<ThreadId> {
    u64::try_from(worker().ok()?.plain(Plain::Parent, 0)).ok().map(ThreadId)
}

/// Returns once this thread's state is on the disks of two machines. No crash then takes it back to
/// before the call. Other threads need not take part, and the runtime also checkpoints unasked.
///
/// ```
/// # fn advance(_: &mut [f64]) {}
/// let mut field = vec![0.0; 1000];
/// for step in 1..=500 {
///     advance(&mut field);
///     if step % 100 == 0 {
///         tidewater::checkpoint();
///     }
/// }
/// ```
pub fn checkpoint() {
    if let Ok(worker) = worker() {
        worker.plain(Plain::Checkpoint, 0);
    }
}

/// Counts `units` more of work as done, for progress bars and reports. It is cheap.
///
/// ```
/// for batch in [0u8; 4096].chunks(256) {
///     tidewater::progress(batch.len() as u64);
/// }
/// ```
pub fn progress(units: u64) {
    if let Ok(worker) = worker() {
        worker.plain(Plain::Progress, units);
    }
}
