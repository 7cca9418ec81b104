//! How long each of a worker's threads has run, in a table that its node reads from the shared page.
//!
//! The table is small. It exists so that ranks of uneven work can be balanced, and where a worker
//! has more threads than the table has rows, no one of them matters much.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::ThreadId;

pub const ROWS: usize = 64;
/// A thread's time is published in steps of this, since neighbouring rows share a cache line.
const GRAIN: Duration = Duration::from_millis(1);

#[repr(C)]
#[derive(Debug)]
pub struct ThreadTimes([Row; ROWS]);

#[repr(C)]
#[derive(Debug)]
struct Row {
    /// The thread's id with every bit flipped, so that a row of zeros is free.
    thread: AtomicU64,
    ran_ns: AtomicU64,
}

/// One thread's use of the table.
#[derive(Default)]
pub struct Stopwatch {
    row: Option<usize>,
    unpublished: Duration,
}

impl ThreadTimes {
    /// Adds to a thread's time. It gets a row once one is free.
    pub fn add(&self, thread: ThreadId, watch: &mut Stopwatch, time: Duration) {
        watch.unpublished += time;
        if watch.unpublished < GRAIN {
            return;
        }
        let claim = |row: &Row| {
            row.thread.load(Relaxed) == 0
                && row.thread.compare_exchange(0, !thread.0, Relaxed, Relaxed).is_ok()
        };
        watch.row = watch.row.or_else(|| self.0.iter().position(claim));
        let ran_ns = std::mem::take(&mut watch.unpublished).as_nanos() as u64;
        if let Some(row) = watch.row {
            self.0[row].ran_ns.fetch_add(ran_ns, Relaxed);
        }
    }

    /// Frees the row of a thread that has gone.
    pub fn release(&self, watch: &mut Stopwatch) {
        if let Some(row) = std::mem::take(watch).row {
            self.0[row].ran_ns.store(0, Relaxed);
            self.0[row].thread.store(0, Relaxed);
        }
    }

    /// Each thread's time since it got its row.
    pub fn read(&self) -> impl Iterator<Item = (ThreadId, Duration)> {
        self.0.iter().filter_map(|row| {
            let thread = Some(row.thread.load(Relaxed)).filter(|&flipped| flipped != 0)?;
            Some((ThreadId(!thread), Duration::from_nanos(row.ran_ns.load(Relaxed))))
        })
    }
}
