//! However a job ends, it keeps its entries until its threads have delivered their output and files.
//!
//! Invariant: a thread makes no file before its entry says [`Files::Held`], and a job succeeds only
//! if all such files were delivered. Lost threads are restored as ever, but do not run again.

use super::{Directory, Outcome, Threads};
use crate::entry::{Entry, Files};
use serde::{Deserialize, Serialize};
use tidewater_model::{Epoch, JobId, ThreadId, ThreadKey};

/// How many threads of a job that has ended did not deliver all that they had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Undelivered {
    /// Those whose files were given up.
    pub files: u64,
    /// Those whose last output may be missing.
    pub output: u64,
}

impl Directory {
    /// Ends a running job as soon as its threads have delivered. Its first outcome stands.
    pub fn stop_job(&mut self, job: JobId, outcome: Outcome) {
        self.call_off_joining(job);
        let Some(threads) = self.jobs.get_mut(&job).filter(|it| it.stopping.is_none()) else {
            return;
        };
        if !threads.told_to_stop().any(|(_, entry)| entry.is_awaited()) {
            return self.end_job(job, outcome);
        }
        threads.stopping = Some(outcome.clone());
        for (thread, entry) in Vec::from_iter(threads.told_to_stop()) {
            self.put(ThreadKey { job, thread }, Some(entry));
        }
        self.stopping.push((job, outcome));
    }

    /// Removes all of a running job at once, with whatever its threads still hold. If it was
    /// stopping, that outcome stands, unless it is a success that has lost its results.
    pub fn end_job(&mut self, job: JobId, outcome: Outcome) {
        let Some(threads) = self.jobs.get(&job) else { return };
        let first = threads.stopping.as_ref().unwrap_or(&outcome);
        let undelivered = threads.undelivered(*first == Outcome::Succeeded);
        let outcome = match first {
            Outcome::Succeeded if outcome != Outcome::Succeeded => outcome,
            Outcome::Succeeded if undelivered.files > 0 => Outcome::Broken(format!(
                "{} spawned threads were lost before they had delivered their files; run the job \
                 again, or have it join its children, which waits until their files are stored",
                undelivered.files
            )),
            first => first.clone(),
        };
        if undelivered != Undelivered::default() {
            self.undelivered.push((job, undelivered));
        }
        for thread in Vec::from_iter(threads.entries.keys().copied()) {
            self.put(ThreadKey { job, thread }, None);
        }
        self.jobs.remove(&job);
        self.changed_jobs.remove(&job);
        self.ended.push((job, outcome));
    }

    pub(super) fn end_if_stopped(&mut self, job: JobId) {
        let delivered = self.jobs.get(&job).filter(|threads| threads.tally.awaited == 0);
        if let Some(outcome) = delivered.and_then(|threads| threads.stopping.clone()) {
            self.end_job(job, outcome);
        }
    }

    /// The thread cannot be restored, so its job's end must not wait for it.
    pub(super) fn write_off(&mut self, key: ThreadKey) {
        if let Some(entry) = self.entry(key).filter(|entry| entry.may_have_more()) {
            let files = if entry.files == Files::Held { Files::Lost } else { entry.files };
            self.put(key, Some(Entry { files, stopped: true, cut_short: true, ..entry.clone() }));
        }
    }
}

impl Threads {
    /// The entries as they are once the job is stopping.
    fn told_to_stop(&self) -> impl Iterator<Item = (ThreadId, Entry)> {
        self.entries.iter().map(|(&thread, entry)| {
            let stopped = entry.stopped || self.finished.contains(&thread);
            let mut entry = Entry { must_stop: true, stopped, ..entry.clone() };
            let is_lost = entry.restoring || (entry.owner.is_none() && entry.epoch > Epoch(0));
            entry.cut_short |= is_lost && entry.may_have_more();
            (thread, entry)
        })
    }

    /// A job that succeeds must have its files as they were last written, not from a checkpoint.
    fn undelivered(&self, has_succeeded: bool) -> Undelivered {
        let mut count = Undelivered::default();
        for (_, entry) in self.told_to_stop().filter(|(_, entry)| !entry.exited) {
            let lacks_files = match entry.files {
                Files::None => false,
                Files::Held | Files::Lost => true,
                Files::Delivered => has_succeeded && entry.cut_short,
            };
            count.files += u64::from(lacks_files);
            count.output += u64::from(entry.cut_short || entry.is_awaited());
        }
        count
    }
}
