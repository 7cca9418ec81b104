//! Ends a deadlock among a tenant's jobs that wait for one another's quota or room.
//!
//! One of them is put on disk, where it counts for no quota, and comes back once it fits with what it
//! had asked for. So each return is followed by a grant, and the jobs cannot trade places for ever.
//!
//! Invariant: a job is counted again before any of its threads is resumed to run.

use crate::state::State;
use tidewater_model::{Amount, JobId};

impl State {
    pub(super) fn end_quota_deadlocks(&mut self) {
        for (job, need) in self.ledger.take_deadlocked() {
            self.give_way(job, need);
        }
    }

    /// A job that waits for quota may hold the room that one of these waits for, which holds that quota.
    pub(super) fn give_way_to(&mut self, starved: &[JobId]) {
        for &other in starved {
            for (job, need) in self.ledger.waiting_for_quota_beside(other) {
                self.give_way(job, need);
            }
        }
    }

    fn give_way(&mut self, job: JobId, need: Amount) {
        if self.may_run_on(job) && self.jobs[&job].history.giving_way.is_none() {
            tracing::info!(%job, "job gives way to its tenant's others");
            self.ledger.keep_only_for(|other| other != job);
            self.set_giving_way(job, Some(need));
            self.suspend_whole(job);
        }
    }

    pub(super) fn bring_jobs_back(&mut self) {
        let jobs = self.directory.jobs().filter_map(|(job, _)| {
            Some((
                self.jobs[&job].history.start.map(|it| it.serial),
                job,
                self.need_to_come_back(job)?,
            ))
        });
        let mut oldest_first = Vec::from_iter(jobs);
        oldest_first.sort_by_key(|it| it.0);
        for (_, job, need) in oldest_first {
            if self.ledger.may_come_back(job, need) {
                self.set_giving_way(job, None);
                self.directory.call_off_suspension(job);
            }
        }
    }

    /// The quota that the job waits for, if it has given way and nothing else keeps it on disk.
    pub(in crate::state) fn need_to_come_back(&self, job: JobId) -> Option<Amount> {
        let history = &self.jobs[&job].history;
        let asked = history.giving_way.filter(|_| !history.is_suspended && self.may_run_on(job))?;
        let tally = self.directory.tally(job)?;
        let threads = tally.suspended + tally.held_suspended.threads;
        Some(asked + Amount { threads, bytes: self.entries_of(job, tally).on_disk_bytes })
    }

    fn set_giving_way(&mut self, job: JobId, asked: Option<Amount>) {
        self.change_history(job, |history| history.giving_way = asked);
        self.count_job(job, self.directory.tally(job).expect("it is running"));
    }
}
