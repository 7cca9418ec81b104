//! Ends a deadlock among a tenant's jobs that wait for one another's quota or room.
//!
//! One of them is put on disk, where it counts for no quota, and comes back once it fits with what it
//! had asked for. So each return is followed by a grant, and the jobs cannot trade places for ever. One that
//! gave way in no deadlock may also return to quota that nobody else wants.
//!
//! Invariant: a job is counted again before any of its threads is resumed to run.

use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{Amount, JobId};

/// Time enough for moves and suspensions to make room, if they can.
const STARVED_AFTER: Duration = Duration::from_secs(10);
const LEAST_MAIL_BYTES: u64 = 1 << 20;

impl State {
    pub(super) fn end_quota_deadlocks(&mut self) {
        for (job, need) in self.ledger.take_deadlocked() {
            self.give_way(job, need);
        }
    }

    /// A wait for a running job is no deadlock, but that job may last for days.
    pub(super) fn give_way_to_jobs_that_could_go_on(&mut self) {
        let mut waiting = BTreeMap::<_, Vec<_>>::new();
        for (job, _) in self.directory.jobs() {
            if let Some(need) = self.need_to_come_back(job).or(self.ledger.awaited_quota(job)) {
                waiting.entry(self.jobs[&job].submission.job.tenant).or_default().push((job, need));
            }
        }
        for (tenant, mut needs) in waiting {
            if !needs.iter().any(|it| self.is_on_its_way_to_disk(it.0)) {
                needs.sort_by_key(|it| self.jobs[&it.0].history.start.map(|it| it.serial));
                for (job, need) in self.ledger.jobs_in_the_way(tenant, &needs, self.now) {
                    self.give_way(job, need);
                    self.memory.yielded_at.insert(job, self.now);
                }
            }
        }
    }

    fn is_on_its_way_to_disk(&self, job: JobId) -> bool {
        self.jobs[&job].history.giving_way.is_some() && self.ledger.held_by(job).threads > 0
    }

    /// A job that waits for quota may hold the room that the holder of that quota waits for.
    pub(super) fn give_way_to_jobs_without_room(&mut self) {
        let loads = self.members.nodes().flat_map(|node| &node.report().jobs);
        let jobs = (loads.filter(|load| load.wanted_bytes > 0).map(|load| load.job))
            .chain(self.directory.jobs_with_suspended_threads())
            .chain(self.directory.jobs_with_unhoused_threads())
            .chain(self.directory.jobs().map(|it| it.0).filter(|job| self.jobs[job].lacks_room))
            .filter(|&job| !self.is_held_on_disk(job));
        let since =
            |job| (job, self.memory.lacks_room_since.get(&job).copied().unwrap_or(self.now));
        self.memory.lacks_room_since = jobs.map(since).collect();
        let starved =
            self.memory.lacks_room_since.iter().filter(|it| self.now >= *it.1 + STARVED_AFTER);
        for other in Vec::from_iter(starved.map(|(&job, _)| job)) {
            for (job, need) in self.ledger.waiting_for_quota_beside(other) {
                self.give_way(job, need);
            }
        }
    }

    /// The job stands still for want of quota for its mail. Says whether it gives way to others that hold some.
    /// Nobody knows how much it will need, so it waits until it could double its mail.
    pub(in crate::state) fn gives_way_for_mail(&mut self, job: JobId) -> bool {
        let tenant = self.jobs[&job].submission.job.tenant;
        let others = self
            .directory
            .jobs()
            .filter(|it| it.0 != job && self.tenant_of_job(it.0) == Some(tenant));
        let their_bytes: u64 = others.map(|(other, _)| self.ledger.held_by(other).bytes).sum();
        let gives_way =
            their_bytes > 0 && self.jobs[&job].history.start.is_some() && self.may_give_way(job);
        if gives_way {
            let free = self.ledger.left(tenant) + self.ledger.releasable(Some(tenant));
            let more_bytes = self.ledger.mail_room_of(job).bytes.max(LEAST_MAIL_BYTES);
            self.give_way(job, Amount::bytes(free.bytes + more_bytes));
        }
        gives_way
    }

    fn give_way(&mut self, job: JobId, need: Amount) {
        if self.may_give_way(job) && self.jobs[&job].history.giving_way.is_none() {
            tracing::info!(%job, "job gives way to its tenant's others");
            self.ledger.keep_only_for(|other| other != job);
            self.set_giving_way(job, Some(need));
            self.suspend_whole(job);
        }
    }

    pub(in crate::state) fn may_give_way(&self, job: JobId) -> bool {
        self.may_run_on(job) && !self.memory.too_large_for_disks.contains(&job)
    }

    /// A job that the disks cannot take runs on. Then another gives way, or one is refused.
    pub(super) fn excuse_unsaved_jobs(&mut self) {
        self.memory.too_large_for_disks.retain(|&job| self.directory.tally(job).is_some());
        let loads = self.members.nodes().flat_map(|node| &node.report().jobs);
        let unsaved = loads.filter(|it| it.unsaved_threads > 0 && it.lacks_disk).map(|it| it.job);
        for job in Vec::from_iter(unsaved) {
            if self.is_running(job) && self.need_to_come_back(job).is_some() {
                self.memory.too_large_for_disks.insert(job);
                self.bring_back(job);
            }
        }
    }

    fn bring_back(&mut self, job: JobId) {
        self.set_giving_way(job, None);
        self.directory.call_off_suspension(job);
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
            if self.ledger.may_come_back(job, need) || self.may_try_without_more(job) {
                self.bring_back(job);
            }
        }
        let is_away =
            |job: &JobId| self.jobs.get(job).is_some_and(|it| it.history.giving_way.is_some());
        self.memory.yielded_at.retain(|job, _| is_away(job));
    }

    /// A job that was in no deadlock may have other threads, which would free what it had asked for.
    fn may_try_without_more(&mut self, job: JobId) -> bool {
        self.memory.yielded_at.get(&job).is_some_and(|&at| self.now >= at + STARVED_AFTER)
            && self.directory.tally(job).is_some_and(|it| it.living > 1)
            && !self.is_on_its_way_to_disk(job)
            && self.ledger.waiting_for_quota_beside(job).is_empty()
            && self.on_disk(job).is_some_and(|need| self.ledger.may_come_back(job, need))
    }

    /// The quota that the job waits for, if it has given way and nothing else keeps it on disk.
    pub(in crate::state) fn need_to_come_back(&self, job: JobId) -> Option<Amount> {
        let history = &self.jobs[&job].history;
        let asked = history.giving_way.filter(|_| !history.is_suspended && self.may_run_on(job))?;
        let on_disk = self.on_disk(job)?;
        // Its request may have been granted before it was saved, and is then part of what it has.
        let has = on_disk + self.ledger.held_by(job);
        Some(on_disk + history.needs_in_all.map_or(asked, |all| asked.at_most(all - has)))
    }

    fn on_disk(&self, job: JobId) -> Option<Amount> {
        let tally = self.directory.tally(job)?;
        let threads = tally.suspended + tally.held_suspended.threads;
        Some(Amount { threads, bytes: self.entries_of(job, tally).on_disk_bytes })
    }

    fn set_giving_way(&mut self, job: JobId, asked: Option<Amount>) {
        let in_all = asked.map(|asked| self.ledger.held_by(job) + asked);
        self.change_history(job, |it| (it.giving_way, it.needs_in_all) = (asked, in_all));
        self.count_job(job, self.directory.tally(job).expect("it is running"));
    }
}
