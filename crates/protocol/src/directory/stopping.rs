//! Carries out what [`crate::ending`] decides, for as long as a job has entries.
//!
//! Invariant: a thread makes no file before its entry says [`Files::Held`]. One that has been told to
//! stop does nothing new, even if it is lost and restored. At most it replays, to make files again, or the mail for them.

use super::{Directory, Outcome, Threads};
use crate::ending::{self, Action, Ending, Event, Obstacle, Phase, files};
use crate::entry::{CatchUp, Entry, Files, MailReplay};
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
    /// `None` once the job's threads are removed.
    pub fn ending(&self, job: JobId) -> Option<Ending<'_>> {
        self.jobs.get(&job).map(Threads::ending)
    }

    /// Takes the job as far towards its end as it can go after this event.
    pub fn step_ending(&mut self, job: JobId, event: &Event) {
        while let Some(action) = self.ending(job).and_then(|ending| ending.step(event)) {
            match action {
                Action::RecordOutcome(outcome) => {
                    self.threads(job).stopping = Some(outcome.clone());
                    self.stopping.push((job, outcome));
                    self.end_suspensions(job);
                }
                Action::AskToCatchUp => {
                    self.end_suspensions(job);
                    self.ask_to_catch_up(job);
                }
                Action::TellToStop => self.tell_to_stop(job),
                Action::RemoveThreads(outcome) => self.remove_job(job, outcome),
                Action::RecordEnd(_) => unreachable!("job {job} still has threads"),
            }
        }
        if *event == Event::Hurry {
            self.give_up_replays(job);
        }
        self.end_mail_replays(job);
    }

    /// Those that rely on their replays deliver once all of them can. The others go on until that is done.
    fn end_mail_replays(&mut self, job: JobId) {
        let Some(tally) = self.tally(job).filter(|it| it.replaying_mail > 0 && it.remaking == 0)
        else {
            return;
        };
        let due = self.entries(job).filter(|(_, it)| {
            it.mail_replay != MailReplay::None && (it.relies_on_replay() || tally.replayable == 0)
        });
        for (thread, entry) in Vec::from_iter(due.map(|(thread, it)| (thread, it.clone()))) {
            let entry = Entry { mail_replay: MailReplay::None, ..entry };
            self.put(ThreadKey { job, thread }, Some(entry));
        }
    }

    fn give_up_replays(&mut self, job: JobId) {
        let due = self.entries(job).filter(|(_, it)| it.catch_up == CatchUp::Replayable);
        for (thread, entry) in Vec::from_iter(due.map(|(thread, it)| (thread, it.clone()))) {
            let catch_up = CatchUp::Done { is_safe: false };
            self.put(ThreadKey { job, thread }, Some(Entry { catch_up, ..entry }));
        }
    }

    /// See [`Event::Stop`].
    pub fn stop_job(&mut self, job: JobId, outcome: Outcome) {
        self.step_ending(job, &Event::Stop(outcome));
    }

    /// See [`Event::Discard`].
    pub fn end_job(&mut self, job: JobId, outcome: Outcome) {
        self.step_ending(job, &Event::Discard(outcome));
    }

    /// See [`Event::Silence`].
    pub fn give_up_on_output(&mut self, job: JobId, is_hurried: bool) {
        // A thread on disk does not count, since it may never find room. The caller waits while it can.
        let is_living = |it: &Entry| it.owner.is_some() && !it.restoring;
        let is_output_coming = self.entries(job).any(|(_, it)| it.is_awaited() && is_living(it));
        self.step_ending(job, &Event::Silence { is_output_coming, is_hurried });
    }

    /// The lost threads that the job's end waits for and that have found no room, with what each needs.
    pub fn awaited_unhoused(&self, job: JobId) -> impl Iterator<Item = (ThreadKey, u64)> {
        let threads = self.jobs.get(&job).filter(|threads| threads.may_await_room());
        threads.into_iter().flat_map(move |threads| {
            self.unhoused(job).filter(|(key, _)| threads.awaits_room(&threads.entries[&key.thread]))
        })
    }

    /// No node has even `birth_bytes` free, so none will be given the job's lost threads, and say what they need.
    pub fn note_lack_of_room(&mut self, job: JobId, birth_bytes: u64) {
        let Some(threads) = self.jobs.get(&job).filter(|it| it.may_await_room()) else { return };
        let key = |thread| ThreadKey { job, thread };
        for &key in self.unplaced.range(key(ThreadId(0))..=key(ThreadId(u64::MAX))) {
            if threads.awaits_room(&threads.entries[&key.thread]) {
                self.sizes.entry(key).or_insert(birth_bytes);
            }
        }
    }

    /// Ranks without files hear of it too if they take part in cuts, since any of them can obstruct one.
    fn ask_to_catch_up(&mut self, job: JobId) {
        let is_due = |(_, entry): &(_, &Entry)| {
            entry.catch_up == CatchUp::NotAsked && (entry.holds_files() || entry.member.is_some())
        };
        let due = self.entries(job).filter(is_due);
        for (thread, entry) in Vec::from_iter(due.map(|(thread, it)| (thread, it.clone()))) {
            self.put(ThreadKey { job, thread }, Some(Entry { catch_up: CatchUp::ASKED, ..entry }));
        }
    }

    fn tell_to_stop(&mut self, job: JobId) {
        self.call_off_joining(job);
        for (thread, mut entry) in Vec::from_iter(self.threads(job).told_to_stop()) {
            entry.catch_up = entry.catch_up_after_stop();
            entry.member.iter_mut().for_each(|member| coordinator::stand_alone(member));
            self.put(ThreadKey { job, thread }, Some(entry));
        }
    }

    fn remove_job(&mut self, job: JobId, outcome: Outcome) {
        if tidewater_sabotage::AUDITS {
            self.threads(job).audit_addresses();
        }
        let undelivered = self.threads(job).undelivered();
        if undelivered != Undelivered::default() {
            self.undelivered.push((job, undelivered));
        }
        for thread in Vec::from_iter(self.threads(job).entries.keys().copied()) {
            self.put(ThreadKey { job, thread }, None);
        }
        self.jobs.remove(&job);
        self.changed_jobs.remove(&job);
        self.ended.push((job, ending::last_outcome(outcome, undelivered.files)));
    }

    /// The thread's stop has voided output that a lost copy wrote past its checkpoint.
    pub fn note_cut_short(&mut self, key: ThreadKey) {
        if let Some(entry) = self.entry(key).filter(|entry| !entry.cut_short) {
            self.put(key, Some(Entry { cut_short: true, ..entry.clone() }));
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
    fn ending(&self) -> Ending<'_> {
        let (tally, finished) = (&self.tally, self.finished.len() as u64);
        let threads = ending::Threads {
            have_ranks_finished: tally.living_ranks == finished,
            have_all_finished: tally.living == finished,
            are_asked: tally.unasked == 0,
            may_stop: self.may_stop(),
            // All are told at once. A success that is loaded while it is being released has none to tell.
            are_told_to_stop: tally.told_to_stop > 0
                || (self.entries.is_empty() && self.stopping.is_some()),
            have_delivered: tally.awaited == 0,
            hold_files: tally.with_files > 0,
        };
        Ending { outcome: self.stopping.as_ref(), threads: Some(threads), is_end_recorded: false }
    }

    pub(super) fn is_ending(&self) -> bool {
        self.ending().phase() != Phase::Running
    }

    /// Stopped threads keep their room while a replay may need their mail.
    fn may_await_room(&self) -> bool {
        self.tally.catching_up > 0 || (self.tally.awaited > 0 && self.tally.replayable == 0)
    }

    /// Whether the job's end waits for this thread to be restored, so that others should make way for it.
    fn awaits_room(&self, entry: &Entry) -> bool {
        entry.restoring
            && match entry.must_stop {
                true => entry.is_awaited() && (entry.holds_files() || entry.is_resuming()),
                false => !files::may_stop(entry, self.common_obstacle()),
            }
    }

    fn may_stop(&self) -> bool {
        if self.tally.catching_up == 0 {
            return true;
        }
        // This is asked after every op, so the entries are read only if the answer could be yes.
        let common = self.common_obstacle();
        if common.is_none()
            && ((self.obstacles.len() + self.waiting_replays.len()) as u64) < self.tally.catching_up
        {
            return false;
        }
        // A crash in the delivery must not fail a job that was right, so a success takes no risk.
        let worst = if self.stopping.is_some() { Obstacle::Permanent } else { Obstacle::Temporary };
        self.entries.iter().all(|(thread, entry)| {
            let obstacle = common.max(self.obstacles.get(thread).copied());
            // What a thread waits for may have been lost with the one that can never run again.
            let is_replaying = matches!(entry.catch_up, CatchUp::Asked { .. });
            let may_wait_in_vain = match is_replaying {
                true => self.waiting_replays.contains(thread),
                false => obstacle.is_some(),
            };
            files::may_stop(entry, obstacle.min(Some(worst)))
                || (self.tally.undone > 0 && may_wait_in_vain)
        })
    }

    /// What obstructs the checkpoints of every thread. A cut needs all ranks.
    fn common_obstacle(&self) -> Option<Obstacle> {
        let sound = self.entries.iter().filter(|(_, it)| !it.is_left_out_of_cuts());
        let ranks = sound.take_while(|(_, it)| it.member_in_cuts().is_some());
        // A rank is found to be broken just as the others are being restored, so those are waited for.
        let lacks_a_rank = ranks.clone().any(|(_, it)| match it.owner {
            Some(_) => it.restoring && self.tally.undone == 0,
            None => it.restoring || !it.exited && !it.is_suspended(),
        });
        let of_ranks = ranks.filter_map(|(thread, _)| self.obstacles.get(thread).copied()).max();
        of_ranks.or((lacks_a_rank || self.do_workers_keep_dying).then_some(Obstacle::Temporary))
    }

    /// The entries as they are once the job is stopping.
    fn told_to_stop(&self) -> impl Iterator<Item = (ThreadId, Entry)> {
        self.entries.iter().map(|(&thread, entry)| {
            let stopped = entry.stopped
                || self.finished.contains(&thread)
                || entry.is_suspended_with_nothing_to_deliver();
            let mut entry = Entry { must_stop: true, stopped, ..entry.clone() };
            let is_lost = entry.restoring || (entry.owner.is_none() && entry.epoch > Epoch(0));
            entry.cut_short |= is_lost && entry.may_have_more() && entry.on_disk().is_none();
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
