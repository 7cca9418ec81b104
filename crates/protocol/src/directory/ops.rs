//! What each [`Op`] does to an entry.

use super::{Directory, Outcome};
use crate::ending::Event;
use crate::entry::{CatchUp, Entry, Files, MOST_EXTENTS, MailReplay, Op, Seat};
use crate::job_recovery::Report;
use tidewater_model::{Epoch, Exit, ThreadId, ThreadKey};

/// A thread whose worker has died this often, less what has been forgiven, fails its job.
pub(super) const MOST_LOSSES: u32 = 25;

impl Directory {
    /// Does what `asker` wants if the op's conditions hold. Either way it will be shown the entry.
    pub fn apply(&mut self, asker: Seat, key: ThreadKey, epoch: Epoch, op: &Op) {
        let Some(session) = self.sessions.get_mut(&asker) else { return };
        session.unseen.insert(key);
        if *op == Op::CopyDamaged {
            return self.note_damaged_copy(key, asker.node);
        }
        let Some(entry) = self.entry(key).filter(|entry| entry.epoch == epoch) else { return };
        let entitled = match op {
            Op::Ask => false,
            Op::Commit => entry.intent == Some(asker),
            Op::Decline => {
                entry.owner.is_some_and(|owner| owner != asker)
                    && entry.intent.is_none_or(|intent| intent == asker)
            }
            _ => entry.owner == Some(asker),
        };
        if entitled {
            self.carry_out(asker, key, entry.clone(), op);
            self.step_ending(key.job, &Event::Changed);
            self.take_saved_ranks(key.job);
        }
    }

    /// Forgets one death of each thread's worker, so that only a run of them fails a long job.
    pub fn forgive_losses(&mut self) {
        self.losses.retain(|_, losses| {
            *losses = losses.saturating_sub(1);
            *losses > 0
        });
    }

    fn carry_out(&mut self, asker: Seat, key: ThreadKey, mut entry: Entry, op: &Op) {
        match op {
            // The thread may have been released to the first destination, so that one stands.
            Op::Intend { .. } if entry.intent.is_some() => return,
            Op::Intend { to } if *to != asker && self.is_live(*to) => entry.intent = Some(*to),
            Op::Intend { .. } | Op::Abort | Op::Decline => {
                entry.unbroken_since = Some(entry.epoch);
                entry.epoch = entry.epoch.settled();
                entry.intent = None;
            }
            Op::Commit => {
                entry.owner = entry.intent.take();
                entry.epoch = entry.epoch.moved();
                entry.unbroken_since = None;
                entry.moves += 1;
                entry.note_restored();
            }
            Op::Restored if entry.restoring || self.sizes.contains_key(&key) => {
                self.sizes.remove(&key);
                entry.note_restored();
            }
            Op::Hold { version, holders } if *version == entry.holders_version => {
                entry.holders.clone_from(holders);
                entry.holders_version += 1;
            }
            Op::Grow { version, len } if *version == entry.extents_version && !entry.exited => {
                if entry.extents.len() < MOST_EXTENTS {
                    entry.extents.extend(self.threads(key.job).addresses.reserve(*len));
                }
                entry.extents_version += 1;
            }
            Op::Shrink { version, extents } if *version == entry.extents_version => {
                let addresses = &mut self.threads(key.job).addresses;
                let all_but_home = entry.extents.len().min(1)..;
                entry
                    .extents
                    .extract_if(all_but_home, |extent| extents.contains(extent))
                    .for_each(|extent| addresses.release(extent));
                entry.extents_version += 1;
            }
            Op::Spawn { ordinal, child }
                if *ordinal == entry.spawned && !entry.exited && entry.committed().is_none() =>
            {
                self.spawn(key, entry, *child);
                return self.call_off_joining(key.job);
            }
            Op::Finish if !entry.exited => return self.finish(key, entry),
            Op::Fail(exit) if !entry.exited => return self.fail(key, entry, exit),
            Op::Exit(exit) if !entry.exited => {
                self.exit(key, entry, exit);
                return self.call_off_joining(key.job);
            }
            Op::Lost | Op::Killed => return self.lose(key, asker, *op == Op::Lost),
            Op::Unstarted => {
                self.give_up(key, asker);
                return self.roll_back(key.job);
            }
            &Op::Unhoused { bytes } if entry.is_resuming() && self.may_stay_on_disk(key) => {
                return self.suspend_again(key, &entry, bytes);
            }
            Op::Unhoused { bytes } => {
                self.sizes.insert(key, *bytes);
                // This copy has never run, so it has shown nothing.
                if entry.catch_up == (CatchUp::Done { is_safe: false }) {
                    self.put(key, Some(Entry { catch_up: CatchUp::ASKED, ..entry }));
                }
                return self.give_up(key, asker);
            }
            Op::RaiseWatermarks(peers) => {
                for &(thread, mark) in peers {
                    let key = ThreadKey { thread, ..key };
                    if let Some(peer) = self.entry(key).filter(|it| !it.watermark.covers(mark)) {
                        let watermark = peer.watermark.join(mark);
                        self.put(key, Some(Entry { watermark, ..peer.clone() }));
                    }
                }
                return;
            }
            Op::Retire if entry.exited => return self.put(key, None),
            Op::FailJob { reason } => {
                self.call_off_joining(key.job);
                let entry = self.entry(key).expect("it has just spoken").clone();
                let is_restoring = entry.restoring;
                // It may have strayed from what it had shown.
                self.put(key, Some(Entry { catch_up: CatchUp::Undone, ..entry }));
                if is_restoring {
                    self.write_off(key);
                }
                self.go_on_without_broken_ranks(key.job);
                return self.stop_job(key.job, Outcome::Broken(reason.clone()));
            }
            Op::ReplayWaits => {
                self.threads(key.job).waiting_replays.insert(key.thread);
                return;
            }
            Op::FilesRemade if entry.mail_replay == MailReplay::Ordered => {
                entry.mail_replay = MailReplay::FilesRemade;
            }
            Op::StopJob { reason } => {
                return self.stop_job(key.job, Outcome::Broken(reason.clone()));
            }
            &Op::Suspended(saved) => return self.note_suspended(key, asker, saved),
            &Op::ReadyToSuspend { order, saved } if entry.suspension_order() == Some(order) => {
                return self.note_saved(key, entry.epoch, saved);
            }
            // A change of holders has overtaken it, so its own may have been dismissed. The rank
            // has then saved a newer cut, whose round takes this one's place.
            Op::Report(Report::Reached { point, .. })
                if !point.is_blank() && point.holders != entry.holders =>
            {
                return;
            }
            Op::Report(report) => return self.hear(key, report),
            Op::RollBack if entry.member.is_some() && entry.intent.is_none() => {
                (entry.epoch, entry.unbroken_since) = (entry.epoch.settled(), None);
                entry.restoring = !entry.exited;
                entry.catch_up = entry.catch_up_after_loss();
            }
            Op::HoldFiles if entry.files == Files::None && !entry.must_stop && !entry.stopped => {
                entry.files = Files::Held;
                // It has nothing to catch up on, but must learn that its job is ending.
                if self.threads(key.job).is_ending() {
                    entry.catch_up = CatchUp::Done { is_safe: true };
                }
            }
            &Op::CaughtUp(files) if let Some(catch_up) = entry.catch_up_after(files) => {
                entry.catch_up = catch_up;
            }
            &Op::Obstructed(obstacle) => {
                let obstacles = &mut self.threads(key.job).obstacles;
                obstacles.remove(&key.thread);
                return obstacles.extend(obstacle.map(|it| (key.thread, it)));
            }
            &Op::Stopped { is_behind } if entry.must_stop && !entry.stopped => {
                (entry.stopped, entry.files) = (true, entry.files_after_delivery(is_behind));
            }
            // A repeat, or one that was overtaken.
            _ => return,
        }
        self.put(key, Some(entry));
    }

    fn spawn(&mut self, parent: ThreadKey, entry: Entry, child: ThreadId) {
        let key = ThreadKey { thread: child, ..parent };
        let living = self.threads(key.job).tally.living;
        let trouble = if child.rank().is_some() || self.entry(key).is_some() {
            format!("thread {} spawned a child with the id {child}, which is taken", parent.thread)
        } else if self.give_birth(key, Some(parent.thread), living + 1) {
            return self.put(parent, Some(Entry { spawned: entry.spawned + 1, ..entry }));
        } else {
            format!(
                "the job's {living} threads have reserved all of its addresses; split it into \
                 several jobs, each of which gets addresses of its own"
            )
        };
        self.stop_job(key.job, Outcome::Broken(trouble));
    }

    fn finish(&mut self, key: ThreadKey, entry: Entry) {
        if entry.files == Files::Held {
            let files = entry.files_after_delivery(false);
            self.put(key, Some(Entry { files, cut_short: false, ..entry }));
        }
        if key.thread.rank().is_some() && self.threads(key.job).finished.insert(key.thread) {
            self.changed_jobs.insert(key.job);
        }
    }

    fn fail(&mut self, key: ThreadKey, entry: Entry, exit: &Exit) {
        let Some(rank) = key.thread.rank() else { return };
        let files = entry.files_after_delivery(false);
        self.put(key, Some(Entry { files, stopped: true, cut_short: false, ..entry }));
        self.call_off_joining(key.job);
        self.stop_job(key.job, Outcome::RankFailed { rank, exit: exit.clone() });
    }

    fn exit(&mut self, key: ThreadKey, mut entry: Entry, exit: &Exit) {
        let addresses = &mut self.threads(key.job).addresses;
        entry.extents.drain(..).for_each(|extent| addresses.release(extent));
        entry.extents_version += 1;
        self.put(key, Some(Entry { exited: true, restoring: false, suspension: None, ..entry }));
        let Some(rank) = key.thread.rank() else { return };
        if exit.status != 0 {
            self.stop_job(key.job, Outcome::RankFailed { rank, exit: exit.clone() });
        }
    }

    fn lose(&mut self, key: ThreadKey, owner: Seat, counts: bool) {
        let is_first = !self.losses.contains_key(&key);
        let losses = self.losses.entry(key).or_default();
        *losses += u32::from(counts);
        let losses = *losses;
        self.give_up(key, owner);
        self.roll_back(key.job);
        // Its node lives, and anywhere else it would slow a rank that all the others wait for.
        if is_first && self.entry(key).is_some_and(|entry| entry.committed().is_some()) {
            self.place(key, owner);
        }
        if losses < MOST_LOSSES {
            return;
        }
        // It gets one more worker for its output, and as many as its files take.
        if losses > MOST_LOSSES && self.entry(key).is_some_and(|entry| !entry.holds_files()) {
            self.write_off(key);
        }
        self.threads(key.job).do_workers_keep_dying = true;
        let reason = format!(
            "the worker that ran thread {} has died or been ended {MOST_LOSSES} times, and the \
             nodes' logs say why; a worker cannot outlive a program that writes over memory that \
             is not its own, or that holds more mail than its quota allows",
            key.thread
        );
        self.stop_job(key.job, Outcome::Broken(reason));
    }
}
