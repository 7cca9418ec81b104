//! A job that fails or is cancelled keeps its entries until its threads have delivered their files.
//!
//! Invariant: a thread makes no file before its entry says [`Files::Held`](crate::entry::Files), so
//! a job with no such entry can end at once. Lost threads are restored as ever, and then stopped.

use super::{Directory, Outcome};
use crate::entry::Entry;
use tidewater_model::{JobId, ThreadKey};

impl Directory {
    /// Ends a running job as soon as its files are delivered. Its first outcome is its only one.
    pub fn stop_job(&mut self, job: JobId, outcome: Outcome) {
        self.call_off_joining(job);
        let Some(threads) = self.jobs.get_mut(&job).filter(|it| it.stopping.is_none()) else {
            return;
        };
        if threads.tally.with_files == 0 {
            return self.end_job(job, outcome);
        }
        threads.stopping = Some(outcome.clone());
        for (thread, entry) in threads.entries.clone() {
            self.put(ThreadKey { job, thread }, Some(Entry { must_stop: true, ..entry }));
        }
        self.stopping.push((job, outcome));
    }

    pub(super) fn end_if_stopped(&mut self, job: JobId) {
        let delivered = self.jobs.get(&job).filter(|threads| threads.tally.with_files == 0);
        if let Some(outcome) = delivered.and_then(|threads| threads.stopping.clone()) {
            self.end_job(job, outcome);
        }
    }
}
