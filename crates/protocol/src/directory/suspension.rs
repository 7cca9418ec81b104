//! The directory's part in [suspension](crate::suspension).
//!
//! Invariants:
//! - The ranks of a job that recovers as a whole are ordered, suspended and resumed all together.
//! - A job that is ending has no thread under orders, and none suspended that its end could wait for.

use super::Directory;
use crate::entry::{Entry, Seat};
use crate::suspension::{Saved, Stage, Suspension};
use std::iter::successors;
use tidewater_model::{Epoch, JobId, ThreadId, ThreadKey};

impl Directory {
    /// Orders these threads to suspend. One that has no owner obeys when it has been restored.
    pub fn suspend(&mut self, job: JobId, threads: &[ThreadId]) {
        if self.jobs.get(&job).is_none_or(|threads| threads.is_ending()) || threads.is_empty() {
            return;
        }
        self.call_off_joining(job);
        for key in self.with_coupled_ranks(job, threads) {
            let is_free = |it: &Entry| it.suspension_order().is_none() && !it.is_suspended();
            if self.entry(key).is_some_and(|entry| !entry.exited && is_free(entry)) {
                let order = self.last_suspension_order + 1;
                self.change_suspension(key, |it| (it.stage, it.order) = (Stage::Ordered, order));
            }
        }
    }

    /// Lets the job's threads that are not yet suspended run on.
    pub fn call_off_suspension(&mut self, job: JobId) {
        let ordered = self.entries(job).filter(|(_, entry)| entry.suspension_order().is_some());
        for thread in Vec::from_iter(ordered.map(|(thread, _)| thread)) {
            self.change_suspension(ThreadKey { job, thread }, |it| it.stage = Stage::Free);
        }
    }

    /// Has these suspended threads wait for owners, which restore them.
    pub fn resume(&mut self, job: JobId, threads: &[ThreadId]) {
        for key in self.with_coupled_ranks(job, threads) {
            let Some(entry) = self.entry(key).filter(|entry| entry.is_suspended()) else {
                continue;
            };
            let mut entry = Entry { restoring: true, ..entry.clone() };
            entry.suspension.get_or_insert_default().stage = Stage::Free;
            self.put(key, Some(entry));
            // Its senders have been trying ever less often.
            self.threads(job).tally.recoveries += 1;
        }
    }

    /// The job's suspended threads, those that were ordered first coming first.
    pub fn suspended(&self, job: JobId) -> impl Iterator<Item = (ThreadId, &Entry)> {
        let from_job = self.suspended.range((job, 0, ThreadId(0))..);
        let threads = from_job.map_while(move |&(of, _, thread)| (of == job).then_some(thread));
        threads.map(move |thread| (thread, &self.jobs[&job].entries[&thread]))
    }

    pub fn jobs_with_suspended_threads(&self) -> impl Iterator<Item = JobId> {
        let from = |job| Some(self.suspended.range((job, 0, ThreadId(0))..).next()?.0);
        successors(from(JobId(0)), move |job| from(JobId(job.0 + 1)))
    }

    pub fn jobs_with_unhoused_threads(&self) -> impl Iterator<Item = JobId> {
        let first = |job| ThreadKey { job, thread: ThreadId(0) };
        let from = move |job| Some(self.sizes.range(first(job)..).next()?.0.job);
        successors(from(JobId(0)), move |job| from(JobId(job.0 + 1)))
    }

    pub fn recovers_as_a_whole(&self, job: JobId) -> bool {
        self.entries(job).next().is_some_and(|(_, entry)| entry.committed().is_some())
    }

    /// The order may have been called off meanwhile. If the job cannot do without the thread, it counts as lost.
    pub(super) fn note_suspended(&mut self, key: ThreadKey, owner: Seat, saved: Saved) {
        if self.may_stay_on_disk(key) {
            self.take_from_owner(key, saved);
        } else {
            self.change_suspension(key, |it| it.on_disk = Some(saved));
            self.give_up(key, owner);
            self.roll_back(key.job);
        }
    }

    pub(super) fn note_saved(&mut self, key: ThreadKey, epoch: Epoch, saved: Saved) {
        self.change_suspension(key, |it| it.stage = Stage::Saved(epoch, saved));
    }

    /// Suspends a coupled job once all its ranks are saved.
    pub(super) fn take_saved_ranks(&mut self, job: JobId) {
        let are_saved = self.tally(job).is_some_and(|it| it.saved_for_suspension == it.living);
        if !are_saved || !self.recovers_as_a_whole(job) {
            return;
        }
        let saved = |(thread, entry): (_, &Entry)| Some((thread, entry.saved_for_suspension()?));
        for (thread, saved) in Vec::from_iter(self.entries(job).filter_map(saved)) {
            self.take_from_owner(ThreadKey { job, thread }, saved);
        }
        self.roll_back(job);
    }

    /// Whether a thread that has no copy can be suspended by itself.
    pub(super) fn may_stay_on_disk(&self, key: ThreadKey) -> bool {
        let is_alone = |entry: &Entry| entry.member_in_cuts().is_none() && entry.intent.is_none();
        self.entry(key).is_some_and(is_alone) && !self.jobs[&key.job].is_ending()
    }

    pub(super) fn suspend_again(&mut self, key: ThreadKey, entry: &Entry, room_bytes: u64) {
        self.take_from_owner(key, Saved { room_bytes, ..entry.on_disk().unwrap_or_default() });
    }

    /// The job has begun to end. If it has files, any thread's mail may be needed to bring them up to date.
    pub(super) fn end_suspensions(&mut self, job: JobId) {
        let has_files = self.threads(job).tally.with_files > 0;
        let needed = self.suspended(job).filter_map(|(thread, entry)| {
            (has_files || !entry.is_suspended_with_nothing_to_deliver()).then_some(thread)
        });
        self.resume(job, &Vec::from_iter(needed));
        if self.threads(job).tally.suspending > 0 {
            self.call_off_suspension(job);
        }
    }

    fn take_from_owner(&mut self, key: ThreadKey, saved: Saved) {
        let entry = self.entry(key).expect("it has just been saved").clone();
        let (epoch, restoring) = (entry.epoch.settled(), false);
        let mut entry = Entry { owner: None, epoch, unbroken_since: None, restoring, ..entry };
        let suspension = entry.suspension.get_or_insert_default();
        (suspension.stage, suspension.on_disk) = (Stage::Suspended, Some(saved));
        self.put(key, Some(entry));
        self.sizes.remove(&key);
        // Its mailbox may have acknowledged mail since the checkpoint.
        self.threads(key.job).tally.recoveries += 1;
    }

    fn with_coupled_ranks(&self, job: JobId, threads: &[ThreadId]) -> Vec<ThreadKey> {
        match !threads.is_empty() && self.recovers_as_a_whole(job) {
            true => self.entries(job).map(|(thread, _)| ThreadKey { job, thread }).collect(),
            false => threads.iter().map(|&thread| ThreadKey { job, thread }).collect(),
        }
    }

    fn change_suspension(&mut self, key: ThreadKey, change: impl FnOnce(&mut Suspension)) {
        let mut entry = self.entry(key).expect("the thread has an entry").clone();
        change(entry.suspension.get_or_insert_default());
        self.put(key, Some(entry));
    }
}
