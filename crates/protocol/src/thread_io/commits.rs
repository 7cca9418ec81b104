//! A thread whose OS threads run in parallel. They race, so no replay could repeat what it did, and it keeps no log.
//!
//! Its output leaves at once, and the store holds it as [tentative](crate::tentative). Each capture is marked in the
//! output, and once it is confirmed the thread commits all before the mark. So much output costs no checkpoints.
//!
//! Invariants:
//! - Output is committed only when no restore can go back past it, or when no copy will run again.
//! - A restored copy writes nothing until it has a fresh checkpoint. Until then another copy could be restored
//!   from a later capture, which needs the output that this one would void.
//! - Each restored copy numbers its output past all that earlier copies can have sent.
//! - The node hears of an exit only once all output is committed.

use super::exit::Life;
use super::limits::{MOST_UNCOMMITTED_BYTES, commit_delay};
use super::output::Output;
use super::{Effects, ThreadIo};
use crate::recovery::lost_state;
use crate::wire::control::{Mark, Stream};
use crate::wire::worker::Event;
use serde::{Deserialize, Serialize};
use std::{task::Poll, time::Duration};
use tidewater_model::Epoch;

/// How far each epoch shifts a restored copy's numbering.
const EPOCH_BYTES: u64 = 1 << 36;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commits {
    stage: Stage,
    /// How far its numbering has been shifted.
    shift: u64,
    /// Offsets: after the newest mark, after the newest that is confirmed, and as far as the store has been told.
    captured: u64,
    safe: u64,
    committed: u64,
    /// The offset after its newest [`Stream::Rollback`].
    rolled_back: u64,
    has_uncaptured: bool,
    /// It was exiting when it was stopped, so its files are in its ordinary output.
    ends_itself: bool,
    /// But another copy may have closed that.
    is_overtaken: bool,
    /// Since when output has waited for a checkpoint that has yet to be asked for.
    #[serde(skip)]
    waiting_since: Option<Duration>,
    /// When it asked for that. Most pages are copied before the capture.
    #[serde(skip)]
    asked_at: Option<Duration>,
    /// How long its last checkpoint took, and how large it was then.
    #[serde(skip)]
    last_save: (Duration, u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Open,
    /// The store may have output of a lost copy past this one's.
    Restored,
    /// It has been stopped, and what follows is final.
    Closed,
}

impl Commits {
    fn has_uncommitted(&self) -> bool {
        self.stage != Stage::Closed && (self.has_uncaptured || self.captured > self.committed)
    }

    pub(super) fn restore(&mut self) {
        match self.stage {
            // A copy from an earlier checkpoint may have been stopped since.
            Stage::Closed => self.is_overtaken |= self.ends_itself,
            _ => self.stage = Stage::Restored,
        }
    }

    /// The node may have forgotten what it was asked.
    pub(super) fn repeat(&mut self, now: Duration) {
        (self.waiting_since, self.asked_at) = (self.has_uncommitted().then_some(now), None);
    }

    pub(super) fn note_write(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.has_uncaptured, true) {
            self.waiting_since.get_or_insert(now);
        }
    }

    /// To be called as the thread is stopped.
    pub(super) fn stop(&mut self, is_exiting: bool) {
        self.ends_itself |= is_exiting;
    }

    pub(super) fn is_overtaken(&self) -> bool {
        self.is_overtaken
    }

    pub(super) fn shift(&self) -> u64 {
        self.shift
    }

    /// Voids what lost copies wrote past this one's checkpoint, all of whose output is stored.
    fn roll_back(&mut self, output: &mut Output, epoch: Epoch, now: Duration) {
        let shift = epoch.0.saturating_mul(EPOCH_BYTES).min(Mark::CLOSE.offset / 2);
        let start = output.end() - self.shift + shift;
        *output = Output::starting_at(Mark::at(start));
        output.write(&Stream::Rollback(self.captured), &[0], 0, now);
        self.rolled_back = output.end();
        // A commit that this copy had yet to send may have passed for a repeat, if a lost copy's numbering was ahead.
        self.committed = 0;
        self.commit(output, now);
        (self.stage, self.shift, self.committed) = (Stage::Open, shift, start);
    }

    fn commit(&mut self, output: &mut Output, now: Duration) {
        if self.safe > self.committed {
            self.committed = self.safe;
            output.write(&Stream::Commit(self.safe), &[0], 0, now);
        }
    }
}

impl ThreadIo {
    /// To be called on a thread at its birth, before anything else. It must be its job's only one.
    pub fn forgo_replay(&mut self) {
        let is_reborn = self.identity.epoch > Epoch::default().settled();
        let stage = if is_reborn { Stage::Restored } else { Stage::Open };
        self.set_commits(Some(Commits { stage, ..Commits::default() }));
    }

    /// What must be saved beside this value, which as a stored type cannot grow.
    pub fn commits(&self) -> Option<Commits> {
        self.commits.clone()
    }

    /// Completes a value that was deserialised, before it lands.
    pub fn set_commits(&mut self, commits: Option<Commits>) {
        self.log.is_forgone = commits.is_some();
        self.commits = commits;
    }

    pub(super) fn has_uncommitted_output(&self) -> bool {
        self.commits.as_ref().is_some_and(Commits::has_uncommitted)
    }

    pub(super) fn has_yet_to_roll_back(&self) -> bool {
        self.commits.as_ref().is_some_and(|it| it.stage == Stage::Restored)
    }

    /// Whether the store may still count a lost copy's output against the tenant.
    pub(super) fn may_have_void_output(&self) -> bool {
        let is_unheard =
            |it: &Commits| it.stage == Stage::Open && !self.output.is_stored_to(it.rolled_back);
        self.has_yet_to_roll_back() || self.commits.as_ref().is_some_and(is_unheard)
    }

    /// Must come before the leader is asked for storage.
    pub fn try_void_lost_output(&mut self, fx: &mut Effects) -> Poll<()> {
        if self.life.is_silent() || !self.may_have_void_output() {
            return Poll::Ready(());
        }
        self.step(fx, Self::try_roll_back);
        Poll::Pending
    }

    /// The mark also ends a record, so that none is ever committed in part.
    pub(super) fn mark_capture(&mut self, now: Duration) {
        let Some(commits) = self.commits.as_mut().filter(|it| it.stage != Stage::Closed) else {
            return;
        };
        commits.waiting_since = None;
        if std::mem::take(&mut commits.has_uncaptured) {
            self.output.write(&Stream::Captured, &[0], 0, now);
            commits.captured = self.output.end();
        }
    }

    pub(super) fn confirm_mark(&mut self, now: Duration) {
        if let Some(commits) = &mut self.commits {
            commits.safe = commits.captured;
            let began = commits.asked_at.take().unwrap_or(self.captured_at);
            commits.last_save = (now.saturating_sub(began), self.size_bytes);
        }
    }

    /// Says whether the thread may write now.
    pub(super) fn prepare_to_write(&mut self, fx: &mut Effects) -> bool {
        self.try_roll_back(fx);
        let Some(commits) = &self.commits else { return true };
        let is_far_ahead = commits.stage == Stage::Open
            && self.output.end() - commits.committed >= MOST_UNCOMMITTED_BYTES;
        if is_far_ahead && !self.saves.is_under_way() && !self.is_stopped() {
            self.saves.ask(true, &mut fx.events);
        }
        commits.stage != Stage::Restored && (!is_far_ahead || self.is_stopped())
    }

    /// It is put off until it is needed, so that a job which fails for good shows what its last copy printed.
    fn try_roll_back(&mut self, fx: &mut Effects) {
        if self.has_yet_to_roll_back()
            && self.output.is_stored()
            && (!self.log.is_restored() || self.is_stopped())
            && let Some(commits) = &mut self.commits
        {
            commits.roll_back(&mut self.output, self.identity.epoch, fx.now);
            fx.wake = true;
        }
    }

    pub(super) fn advance_commits(&mut self, fx: &mut Effects) {
        let Some(commits) = &self.commits else { return };
        if self.output.is_stored_to(Mark::CLOSE.offset) {
            self.life = Life::Broken;
            return fx.events.push(Event::Broken(lost_state(self.me())));
        }
        // An exit always rolls back, since the store then checks that this copy contradicts nothing.
        if commits.safe > commits.committed || self.has_exited() {
            self.try_roll_back(fx);
        }
        let (has_exited, is_saving) = (self.has_exited(), self.saves.is_under_way());
        let Some(commits) = self.commits.as_mut().filter(|it| it.stage == Stage::Open) else {
            return;
        };
        commits.commit(&mut self.output, fx.now);
        // Its memory is freed by now, so this checkpoint is small.
        if has_exited && (commits.has_uncaptured || commits.has_uncommitted() && !is_saving) {
            self.saves.ask(true, &mut fx.events);
        }
    }

    /// When to ask for a checkpoint for the sake of output.
    pub(super) fn commit_timer(&self) -> Option<Duration> {
        let commits = self.commits.as_ref().filter(|_| !self.saves.is_under_way())?;
        let (took, size_bytes) = commits.last_save;
        Some(
            commits.waiting_since? + commit_delay(took, self.size_bytes.saturating_sub(size_bytes)),
        )
    }

    pub(super) fn tick_commits(&mut self, fx: &mut Effects) {
        if self.commit_timer().is_some_and(|at| at <= fx.now) {
            self.commits
                .iter_mut()
                .for_each(|it| (it.waiting_since, it.asked_at) = (None, Some(fx.now)));
            self.saves.ask(false, &mut fx.events);
        }
    }

    /// Takes a stopped thread's output a step towards its [`Stream::Close`], if all before is stored.
    ///
    /// A lost copy's last lines are kept, unless this one `has_files` that would be older than they are.
    pub(super) fn close_output(&mut self, has_files: bool, fx: &mut Effects) {
        if self.commits.as_ref().is_some_and(|it| it.ends_itself) {
            self.try_roll_back(fx);
        }
        let is_due = |it: &&mut Commits| it.stage != Stage::Closed && self.output.is_stored();
        let Some(commits) = self.commits.as_mut().filter(is_due) else { return };
        let upto = match commits.stage {
            Stage::Restored if has_files => commits.captured,
            Stage::Restored => u64::MAX,
            _ => self.output.end(),
        };
        commits.is_overtaken = commits.ends_itself && self.output.is_stored_to(Mark::CLOSE.offset);
        (commits.stage, commits.shift) = (Stage::Closed, 0);
        self.output = Output::starting_at(Mark::CLOSE);
        self.output.write(&Stream::Close(upto), &[0], 0, fx.now);
    }
}
