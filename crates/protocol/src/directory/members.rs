//! Keeps the state of a job that recovers as a whole, which is all in its ranks' entries.

use super::Directory;
use crate::entry::{CatchUp, Entry};
use crate::job_recovery::{Member, Report, coordinator};
use tidewater_model::{JobId, ThreadId, ThreadKey};

impl Directory {
    /// Makes a job that has just been added one that recovers as a whole.
    pub fn couple_job(&mut self, job: JobId) {
        self.enrol(job, &Member::founding());
    }

    /// The ranks that have exited, and count as living only because a rollback could revive them.
    pub fn revivable_ranks(&self, job: JobId) -> impl Iterator<Item = ThreadId> {
        let threads = self.jobs.get(&job).filter(|_| self.recovers_as_a_whole(job));
        threads.into_iter().flat_map(|threads| &threads.finished).copied()
    }

    fn enrol(&mut self, job: JobId, member: &Member) {
        for (thread, entry) in self.threads(job).entries.clone() {
            let member = entry.member.clone().or_else(|| Some(Box::new(member.clone())));
            self.put(ThreadKey { job, thread }, Some(Entry { member, ..entry }));
        }
    }

    pub(super) fn hear(&mut self, from: ThreadKey, report: &Report) {
        if self.entry(from).is_some_and(|entry| entry.must_stop) {
            return self.hear_alone(from, report);
        }
        if matches!(report, Report::Vote { .. }) {
            // A rollback could take back neither a birth nor a recorded exit, and a cut needs every rank.
            let may_join = |(thread, entry): (ThreadId, &Entry)| {
                let is_away = entry.is_suspended()
                    || entry.suspension_order().is_some()
                    || entry.catch_up == CatchUp::Undone;
                thread.rank().is_some() && entry.spawned == 0 && !entry.exited && !is_away
            };
            if !self.entries(from.job).all(may_join) {
                return;
            }
            if self.entry(from).is_some_and(|entry| entry.member.is_none()) {
                self.enrol(from.job, &Member::default());
            }
        }
        self.change_members(from.job, |threads, members| {
            if let Ok(from) = threads.binary_search(&from.thread) {
                coordinator::hear(members, from, report);
            }
        });
    }

    /// A rank that has been told to stop exchanges no more mail, so it is a job of one.
    fn hear_alone(&mut self, from: ThreadKey, report: &Report) {
        let entry = self.entry(from).expect("it has been told to stop");
        let Some(mut member) = entry.member_in_cuts().cloned() else { return };
        coordinator::hear(std::slice::from_mut(&mut member), 0, report);
        self.set_member(from, member);
    }

    /// A cut or a round may have waited only for those.
    pub(super) fn go_on_without_broken_ranks(&mut self, job: JobId) {
        self.change_members(job, |_, members| coordinator::wait_for_no_others(members));
    }

    /// Does nothing unless the job is joining.
    pub(super) fn call_off_joining(&mut self, job: JobId) {
        self.change_members(job, |_, members| coordinator::call_off(members));
    }

    /// Does nothing to a job that recovers thread by thread, but to call off its joining.
    pub(super) fn roll_back(&mut self, job: JobId) {
        self.change_members(job, |_, members| coordinator::roll_back(members));
    }

    /// Does nothing to a job that has been told to stop, since none of its ranks will run again.
    fn change_members(&mut self, job: JobId, change: impl FnOnce(&[ThreadId], &mut [Member])) {
        let member = |(thread, entry): (ThreadId, &Entry)| {
            Some((thread, *entry.member.clone().filter(|_| !entry.must_stop)?))
        };
        let sound = self.entries(job).filter(|(_, entry)| !entry.is_left_out_of_cuts());
        let (threads, mut members): (Vec<_>, Vec<_>) = sound.map_while(member).unzip();
        if members.is_empty() {
            return;
        }
        change(&threads, &mut members);
        for (thread, member) in threads.into_iter().zip(members) {
            self.set_member(ThreadKey { job, thread }, member);
        }
    }

    fn set_member(&mut self, key: ThreadKey, member: Member) {
        let entry = self.entry(key).expect("a member has an entry");
        if entry.member.as_deref() != Some(&member) {
            self.put(key, Some(Entry { member: Some(Box::new(member)), ..entry.clone() }));
        }
    }
}
