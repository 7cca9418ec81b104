//! A rank's part in [the recovery of its whole job](crate::job_recovery).
//!
//! Invariants:
//! - The rank hears of a round before it takes a packet from any rank that has heard of it.
//! - A sender lets go of a message only if the receiver's checkpoint of the sender's next cut will
//!   have it. That is so of all that is acknowledged, unless the receiver is a cut ahead.
//! - Mail takes its short cuts only in [`Mode::Job`]. Output waits for rounds in any mode that rolls
//!   back, and in `Joining` from the moment that the rank hears of one.
//!
//! The rank's *history* is a number that grows with each thing that it learns: the length of its
//! log, plus its receives. What it does between two such things follows from them alone, so output
//! may leave once a stable round has covered the history at which it was written.

use super::limits::{ROUND_GAP, kept_bytes};
use super::{Effects, ThreadIo};
use crate::job_recovery::{Mode, Progress, Veto};
use crate::wire::mail::{Head, Position};
use crate::wire::worker::{Event, Need};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_sabotage::{Bug, planted};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coupling {
    mode: Mode,
    is_final: bool,
    waits_for_rounds: bool,
    wants_to_spawn: bool,
    /// `None` from a restore until the node has said.
    incarnation: Option<u64>,
    round: u64,
    /// The rounds that it has heard of and that are not yet stable, each with its history then.
    unstable: VecDeque<(u64, u64)>,
    /// The length of the log when it heard of `round`, if that round is open.
    log_at_round: Option<u64>,
    receives: u64,
    /// The history that no crash can undo, and the history that something waits for.
    stable: u64,
    needed: u64,
    next_cut: u64,
    captured_cut: u64,
    saved_cut: u64,
    committed_cut: u64,
    /// The newest cut that another rank is known to have been captured for.
    seen_cut: u64,
    /// The cut that must commit before the rank's `checkpoint()` returns.
    awaited_cut: u64,
    /// What the node has been told about `round`.
    #[serde(skip)]
    told_reached: bool,
    #[serde(skip)]
    told_want: bool,
    #[serde(skip)]
    told_veto: Option<Veto>,
    /// Rounds are not asked for before this, unless the rank is held up.
    #[serde(skip)]
    quiet_until: Duration,
}

impl Coupling {
    pub fn position(&self) -> Option<Position> {
        let Self { mode, round, captured_cut, .. } = *self;
        self.incarnation.map(|incarnation| Position { mode, incarnation, round, captured_cut })
    }

    pub fn count_receive(&mut self) {
        self.receives += 1;
    }

    pub fn is_stable(&self, history: u64) -> bool {
        history <= self.stable
    }

    pub fn set_next_cut(&mut self, cut: u64) {
        self.next_cut = cut;
    }

    pub fn capture(&mut self) {
        self.captured_cut = self.next_cut;
    }

    /// The newest capture is synced. `is_awaited`: a call of `checkpoint()`, or the job's end, waits for it.
    pub fn saved(&mut self, is_awaited: bool) {
        self.saved_cut = self.captured_cut;
        if is_awaited {
            self.awaited_cut = self.saved_cut;
        }
    }

    pub fn awaits_commit(&self) -> bool {
        self.mode.takes_cuts() && self.committed_cut < self.awaited_cut
    }

    /// Whether other ranks' checkpoints oblige it to keep mail until it is captured itself.
    pub fn is_behind(&self) -> bool {
        self.mode == Mode::Job && self.captured_cut < self.seen_cut
    }

    /// It has been deserialised from a checkpoint, which is the committed one.
    pub fn restore(&mut self) {
        (self.incarnation, self.log_at_round, self.saved_cut) = (None, None, self.captured_cut);
        self.unstable.clear();
    }

    pub fn repeat(&mut self) {
        (self.told_reached, self.told_want, self.told_veto) = (false, false, None);
    }

    /// When to ask for the round that output waits for.
    pub fn timer(&self) -> Option<Duration> {
        self.lacks_round().then_some(self.quiet_until)
    }

    fn lacks_round(&self) -> bool {
        let covered = self.unstable.back().map_or(0, |(_, history)| *history).max(self.stable);
        self.waits_for_rounds
            && self.needed > covered
            && !self.told_want
            && self.incarnation.is_some()
    }
}

impl ThreadIo {
    pub(super) fn on_progress(&mut self, job: Progress, fx: &mut Effects) {
        let coupling = self.coupling.get_or_insert_default();
        let is_first = coupling.incarnation.replace(job.incarnation).is_none();
        let was = std::mem::replace(&mut coupling.mode, job.mode);
        coupling.is_final = job.is_final;
        if is_first || !was.takes_cuts() {
            coupling.round = job.round;
        }
        let is_new_round = job.round > coupling.round || (is_first && job.round_cut.is_some());
        if was != job.mode {
            self.change_mode(job.mode, fx);
        }
        if is_new_round && job.mode.takes_cuts() {
            self.hear_of_round(job.round, fx);
        }
        let coupling = self.coupling.as_mut().expect("it was just made");
        while let Some((_, history)) = coupling.unstable.pop_front_if(|it| it.0 <= job.stable_round)
        {
            coupling.stable = coupling.stable.max(history);
        }
        fx.wake |= coupling.awaits_commit();
        coupling.committed_cut = job.committed_cut;
        // Its part of that cut may be its birth.
        coupling.captured_cut = coupling.captured_cut.max(job.committed_cut);
        coupling.saved_cut = coupling.saved_cut.max(job.committed_cut);
        if is_first {
            // What it sent before it knew its incarnation was dropped.
            self.inbox.announce(&mut fx.post(self.identity));
            self.outbox.resume(self.size_bytes, &mut fx.post(self.identity));
        }
    }

    fn change_mode(&mut self, mode: Mode, fx: &mut Effects) {
        self.wait_for_rounds(mode.rolls_back());
        fx.wake = true;
        match mode {
            Mode::Job => self.outbox.probe_unsaved(&mut fx.post(self.identity)),
            Mode::Thread => {
                self.life.repeat();
                let coupling = self.coupling.as_mut().expect("it has been told a mode");
                (coupling.log_at_round, coupling.wants_to_spawn) = (None, false);
                coupling.unstable.clear();
            }
            Mode::Joining | Mode::Leaving => {}
        }
    }

    fn hear_of_round(&mut self, round: u64, fx: &mut Effects) {
        self.wait_for_rounds(true);
        // Only a round can empty a full log, so it cannot wait for room.
        self.log_lines(fx);
        let (log_end, Some(coupling)) = (self.log.need(), &mut self.coupling) else { return };
        (coupling.round, coupling.log_at_round) = (round, Some(log_end));
        coupling.quiet_until = fx.now + ROUND_GAP;
        coupling.unstable.push_back((round, log_end + coupling.receives));
        coupling.repeat();
    }

    fn wait_for_rounds(&mut self, waits: bool) {
        let Some(coupling) = &mut self.coupling else { return };
        let has_changed = std::mem::replace(&mut coupling.waits_for_rounds, waits) != waits;
        if has_changed && self.output.first_held().is_some() {
            let point = self.need_certainty();
            self.output.hold_for(point);
        }
    }

    pub(super) fn mode(&self) -> Mode {
        self.coupling.as_ref().map_or(Mode::Thread, |coupling| coupling.mode)
    }

    /// Whether a sender that asks for a checkpoint will let go of its mail without one. One that is first to
    /// hear that the job has joined asks only for an ack, and again until this rank has heard too.
    pub(super) fn is_ack_enough_for(&self, sender: Option<Position>) -> bool {
        match self.mode() {
            Mode::Job => true,
            Mode::Joining => sender.is_some_and(|it| it.mode == Mode::Job),
            Mode::Thread | Mode::Leaving => false,
        }
    }

    pub(super) fn waits_for_rounds(&self) -> bool {
        self.coupling.as_ref().is_some_and(|coupling| coupling.waits_for_rounds)
    }

    /// Whether a spawn must wait until the job recovers thread by thread, which it then asks for. A
    /// job that never will is refused by its node.
    pub(super) fn must_wait_to_spawn(&mut self) -> bool {
        let Some(coupling) = &mut self.coupling else { return false };
        coupling.wants_to_spawn = match coupling.mode {
            Mode::Thread => false,
            Mode::Job => !coupling.is_final,
            Mode::Joining | Mode::Leaving => true,
        };
        coupling.wants_to_spawn
    }

    /// Takes in where a packet's sender stood. Returns whether the packet is of this incarnation.
    pub(super) fn admit_head(&mut self, head: &mut Head, fx: &mut Effects) -> bool {
        // A thread with no position waits for its log, so no rollback takes back what it sends.
        let Some(theirs) = head.position else { return self.mode() != Mode::Job };
        let Some(ours) = &self.coupling else { return !theirs.mode.rolls_back() };
        if Some(theirs.incarnation) != ours.incarnation {
            return false;
        }
        if theirs.round > ours.round && ours.mode.takes_cuts() {
            self.hear_of_round(theirs.round, fx);
        }
        let coupling = self.coupling.as_mut().expect("it was just seen");
        if (coupling.mode, theirs.mode) != (Mode::Job, Mode::Job) {
            return true;
        }
        coupling.seen_cut = coupling.seen_cut.max(theirs.captured_cut);
        let is_ahead = theirs.captured_cut > coupling.saved_cut && !planted(Bug::DropMailInFlight);
        if let Some(ack) = head.ack.as_mut().filter(|_| !is_ahead) {
            ack.saved = ack.received;
        }
        if coupling.is_behind() && self.outbox.bytes() >= kept_bytes(self.size_bytes) {
            self.saves.ask(true, &mut fx.events);
        }
        true
    }

    /// Something that is about to leave the job waits for all that the thread has learnt so far.
    /// Returns what to ask [`Self::is_certain`] about.
    pub(super) fn need_certainty(&mut self) -> u64 {
        let Some(coupling) = self.coupling.as_mut().filter(|it| it.waits_for_rounds) else {
            return self.log.need();
        };
        coupling.needed = self.log.end() + coupling.receives;
        coupling.needed
    }

    /// Whether any recovery would take the thread this far again.
    pub(super) fn is_certain(&self, point: u64) -> bool {
        let coupling = self.coupling.as_ref().filter(|it| it.waits_for_rounds);
        coupling.map_or(self.log.is_safe(point), |it| it.is_stable(point))
    }

    /// Whether a message that depends on this much log may leave. After the stop, no copy can log anything else.
    pub(super) fn may_send(&self, log_offset: u64) -> bool {
        let is_after_stop = self.replays_mail() || self.results.stop_at_changes.is_some();
        self.mode() == Mode::Job || is_after_stop || self.log.is_safe(log_offset)
    }

    /// Whether all that leaves the job must wait for a first checkpoint since a restore.
    pub(super) fn awaits_fresh_checkpoint(&self) -> bool {
        !self.waits_for_rounds() && self.log.is_restored()
    }

    /// Why the job must not come to recover as a whole, or go on doing so.
    fn veto(&self) -> Option<Veto> {
        let coupling = self.coupling.as_ref()?;
        let is_joining = coupling.mode == Mode::Joining;
        let has_child = || self.need == Some(Need::Child) || self.promised_children() > 0;
        if coupling.wants_to_spawn || (is_joining && has_child()) {
            return Some(Veto::Spawns);
        }
        (is_joining && self.has_exited()).then_some(Veto::Exited)
    }

    pub(super) fn report_to_job(&mut self, fx: &mut Effects) {
        let (is_held_up, veto) = (self.has_exited() || self.output.is_full(), self.veto());
        let Some(coupling) = &mut self.coupling else { return };
        if std::mem::replace(&mut coupling.told_veto, veto) != veto {
            fx.events.extend(veto.map(Event::Veto));
        }
        if coupling.mode == Mode::Joining && veto.is_some() {
            return;
        }
        if let Some(log_end) = coupling.log_at_round.filter(|_| !coupling.told_reached)
            && self.log.is_safe(log_end)
        {
            coupling.told_reached = true;
            fx.events.push(Event::Reached { round: coupling.round, log_end });
        }
        if coupling.lacks_round() && (is_held_up || fx.now >= coupling.quiet_until) {
            coupling.told_want = true;
            fx.events.push(Event::WantRound { after: coupling.round });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::worker::Command;
    use tidewater_model::{Epoch, ThreadId};

    /// Delivers every packet, and fires every timer, for some seconds.
    fn settle(ranks: &mut [ThreadIo], fx: &mut Effects) {
        for _ in 0..400 {
            for packet in std::mem::take(&mut fx.packets) {
                ranks[packet.to.0 as usize].packet(packet, fx);
            }
            fx.now += Duration::from_millis(10);
            ranks.iter_mut().for_each(|rank| rank.tick(fx));
        }
    }

    #[test]
    fn a_job_joins_with_no_checkpoint_though_a_sender_hears_of_it_before_its_receiver() {
        let fx = &mut Effects::default();
        let mut ranks = [0, 1].map(|id| ThreadIo::new(ThreadId(id), 2, None, Epoch(2), None, fx));
        let mut job = Progress::default();
        assert!(ranks[0].try_send(ThreadId(1), 0, b"edge", fx).is_ready());
        settle(&mut ranks, fx);
        assert!(ranks[1].try_receive(Some(ThreadId(0)), 0, None, fx).is_ready());
        (job.mode, job.cut) = (Mode::Joining, 1);
        ranks.iter_mut().for_each(|rank| rank.command(Command::Progress(job), fx));

        (job.mode, job.committed_cut) = (Mode::Job, 1);
        for rank in [0, 1] {
            assert!(ranks[0].outbox.bytes() > 0);
            ranks[rank].command(Command::Progress(job), fx);
            settle(&mut ranks, fx);
        }
        assert!(!fx.events.iter().any(|it| matches!(it, Event::WantSave { .. })));
        assert_eq!(ranks[0].outbox.bytes(), 0);
    }
}
