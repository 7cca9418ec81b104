//! However a job ends, it keeps its entries until its threads have delivered their output and files.
//!
//! Invariant: a thread makes no file before its entry says [`Files::Held`], and a job succeeds only
//! if all such files were delivered. A thread that has been told to stop does not run again, even if it
//! is lost and restored. So threads are told only once those with files have caught up: see [`CatchUp`].

use super::{Directory, Outcome, Threads};
use crate::entry::{CatchUp, Entry, Files};
use crate::job_recovery::coordinator;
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
        let Some(threads) = self.jobs.get_mut(&job).filter(|it| !it.are_told_to_stop) else {
            return;
        };
        if !threads.told_to_stop().any(|(_, entry)| entry.is_awaited()) {
            return self.end_job(job, outcome);
        }
        let may_catch_up = threads.may_catch_up_after(&outcome);
        if threads.stopping.is_none() {
            threads.stopping = Some(outcome.clone());
            self.stopping.push((job, outcome));
        }
        if may_catch_up {
            self.ask_to_catch_up(job, false);
            self.stop_if_caught_up(job);
        } else {
            self.tell_to_stop(job);
        }
    }

    /// Does nothing unless the job is stopping, and waits for threads to catch up.
    pub fn give_up_on_catching_up(&mut self, job: JobId) {
        if self.jobs.get(&job).is_some_and(Threads::is_catching_up) {
            self.tell_to_stop(job);
        }
    }

    fn tell_to_stop(&mut self, job: JobId) {
        self.call_off_joining(job);
        let threads = self.threads(job);
        threads.are_told_to_stop = true;
        for (thread, mut entry) in Vec::from_iter(threads.told_to_stop()) {
            entry.member.iter_mut().for_each(|member| coordinator::stand_alone(member));
            self.put(ThreadKey { job, thread }, Some(entry));
        }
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
    pub(super) fn prepare_to_succeed(&mut self, job: JobId) {
        if self.jobs.get(&job).is_some_and(Threads::have_ranks_finished) {
            self.ask_to_catch_up(job, true);
        }
    }

    fn ask_to_catch_up(&mut self, job: JobId, must_save: bool) {
        let catch_up = CatchUp::Asked { must_save };
        let is_due = |(_, entry): &(_, &Entry)| {
            let is_news =
                entry.catch_up != catch_up && !matches!(entry.catch_up, CatchUp::Done { .. });
            is_news && !entry.exited && entry.files == Files::Held
        };
        let due = self.threads(job).entries.iter().filter(is_due);
        for (thread, entry) in Vec::from_iter(due.map(|(&thread, it)| (thread, it.clone()))) {
            self.put(ThreadKey { job, thread }, Some(Entry { catch_up, ..entry }));
        }
    }

    /// The thread's copy is gone, and the next may be from before it caught up.
    pub(super) fn catch_up_again(&mut self, key: ThreadKey) {
        let must_save = self.threads(key.job).stopping.is_none();
        let entry = self.entry(key).expect("a thread that is lost has an entry");
        let catch_up = match entry.catch_up {
            CatchUp::Done { .. } if !entry.must_stop => CatchUp::Asked { must_save },
            CatchUp::Done { is_safe: false } => CatchUp::Undone,
            _ => return,
        };
        self.put(key, Some(Entry { catch_up, ..entry.clone() }));
    }

    pub(super) fn stop_if_caught_up(&mut self, job: JobId) {
        match self.jobs.get(&job).filter(|it| it.tally.catching_up == 0) {
            Some(threads) if threads.is_catching_up() => self.tell_to_stop(job),
            Some(threads) if threads.have_ranks_finished() => {
                self.stop_job(job, Outcome::Succeeded)
            }
            _ => {}
        }
    }

    pub(super) fn end_if_stopped(&mut self, job: JobId) {
        let delivered =
            self.jobs.get(&job).filter(|it| it.are_told_to_stop && it.tally.awaited == 0);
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
    fn is_catching_up(&self) -> bool {
        self.stopping.is_some() && !self.are_told_to_stop
    }

    /// If its ranks have only finished, a crash may yet revive one.
    pub(super) fn is_ending(&self) -> bool {
        self.stopping.is_some() || self.have_ranks_finished()
    }

    fn may_catch_up_after(&self, outcome: &Outcome) -> bool {
        // An earlier leader may have told them already.
        !self.entries.values().any(|entry| entry.must_stop)
            && match outcome {
                // Whoever cancels a job that is already ending will wait for no replay.
                Outcome::Cancelled => self.stopping.is_none(),
                Outcome::RankFailed { .. } => true,
                Outcome::Succeeded | Outcome::Broken(_) => false,
            }
    }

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
