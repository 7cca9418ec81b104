//! However a job ends, it keeps its entries until its threads have delivered their output and files.
//!
//! Invariant: a thread makes no file before its entry says [`Files::Held`], and a job succeeds only
//! if all such files were delivered. Lost threads are restored as ever, but do not run again. So a
//! job that has succeeded stops only once its children's files are in checkpoints: see [`LastSave`].

use super::{Directory, Outcome, Threads};
use crate::entry::{Entry, Files, LastSave};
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
        let undelivered = threads.undelivered();
        let outcome = match first {
            Outcome::Succeeded if outcome != Outcome::Succeeded => outcome,
            Outcome::Succeeded if undelivered.files > 0 => Outcome::Broken(format!(
                "{} spawned threads with files could not be restored; run the job again",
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

    /// Ends a job that is stopping, unless files are still to come. A success also goes on waiting
    /// for the output of threads that were not lost.
    pub fn give_up_on_output(&mut self, job: JobId) {
        let Some(threads) = self.jobs.get(&job).filter(|it| it.tally.with_files == 0) else {
            return;
        };
        let is_coming = |entry: &Entry| entry.is_awaited() && !entry.cut_short;
        match threads.stopping.clone() {
            Some(Outcome::Succeeded) if threads.entries.values().any(is_coming) => {}
            Some(outcome) => self.end_job(job, outcome),
            None => {}
        }
    }

    /// Does nothing until every rank has finished.
    pub(super) fn ask_for_last_saves(&mut self, job: JobId) {
        let Some(threads) = self.jobs.get(&job).filter(|it| it.have_ranks_finished()) else {
            return;
        };
        let is_due = |(_, entry): &(_, &Entry)| {
            !entry.exited && entry.files == Files::Held && entry.last_save == LastSave::NotAsked
        };
        let due = threads.entries.iter().filter(is_due).map(|(&thread, it)| (thread, it.clone()));
        for (thread, entry) in Vec::from_iter(due) {
            self.put(
                ThreadKey { job, thread },
                Some(Entry { last_save: LastSave::Asked, ..entry }),
            );
        }
    }

    pub(super) fn stop_if_succeeded(&mut self, job: JobId) {
        let is_due = |it: &Threads| it.have_ranks_finished() && it.tally.owing_saves == 0;
        if self.jobs.get(&job).is_some_and(is_due) {
            self.stop_job(job, Outcome::Succeeded);
        }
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
    fn have_ranks_finished(&self) -> bool {
        self.stopping.is_none() && self.tally.living_ranks == self.finished.len() as u64
    }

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

    fn undelivered(&self) -> Undelivered {
        let mut count = Undelivered::default();
        for (_, entry) in self.told_to_stop().filter(|(_, entry)| !entry.exited) {
            count.files += u64::from(matches!(entry.files, Files::Held | Files::Lost));
            count.output += u64::from(entry.cut_short || entry.is_awaited());
        }
        count
    }
}
