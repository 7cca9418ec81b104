//! Results that lie only in a thread's memory: its files, and a child's unfinished line.
//!
//! Invariants:
//! - A change to them is marked in the log before any later message or output leaves. So a copy whose
//!   replay is over has all the results that anybody has heard of.
//! - Once its job has begun to end, a change is in a checkpoint before it is marked. So a thread that has
//!   caught up stays so, although it runs on. No replay waits for that, since it needs only old marks.

use super::coupling::Coupling;
use super::log::Entry;
use super::stop::Resending;
use super::{Effects, ThreadIo};
use crate::ending::FileState;
use crate::job_recovery::Mode;
use crate::wire::worker::{Event, Need};
use serde::{Deserialize, Serialize};
use std::task::{Poll, ready};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// The directory knows that the thread has some.
    pub are_recorded: bool,
    /// How often it has changed them: in all, by its last mark, and by a checkpoint that is confirmed.
    pub changes: u64,
    marked_changes: u64,
    saved_changes: u64,
    /// It is set from such a line until the next send, which counts the line as a change.
    pub has_unfinished_line: bool,
    is_job_ending: bool,
    /// It was stopped with output that may speak of changes which neither a checkpoint nor the log has.
    shows_unsaved: bool,
    /// Set while its job waits for it. The node says so again after a move.
    #[serde(skip)]
    catching_up: Option<CatchingUp>,
    /// It stops once its replay has made so many.
    #[serde(skip)]
    pub stop_at_changes: Option<u64>,
    /// It only says so then, and goes on to the end of its log.
    #[serde(skip)]
    pub replays_mail: bool,
    #[serde(skip)]
    has_told_of_wait: bool,
    /// The changes in the checkpoint that it was restored from, until it moves.
    #[serde(skip)]
    restored_changes: u64,
    /// An offset in the log that is past its last mark, until the node knows that output has followed that.
    #[serde(skip)]
    unshown_mark: Option<u64>,
}

/// The thread makes again all the changes that were shown, and then takes a checkpoint in case a crash
/// interrupts its delivery. It never gives up: whether to wait for it is the directory's decision.
#[derive(Clone, Copy, Debug)]
struct CatchingUp {
    /// The last mark when it began. Any later one waits for a checkpoint.
    shown_changes: u64,
    /// How many changes it had made when it was first seen to have those.
    changes: Option<u64>,
    told: Option<FileState>,
}

impl Results {
    pub fn restore(&mut self) {
        self.restored_changes = self.changes;
    }

    /// The node may have forgotten what it was told.
    pub fn repeat(&mut self, log_end: u64) {
        self.unshown_mark = (self.marked_changes > 0).then_some(log_end);
        self.has_told_of_wait = false;
    }

    fn has_unmarked_changes(&self) -> bool {
        self.changes > self.marked_changes
    }
}

impl ThreadIo {
    /// Blocks until the directory knows that the thread has files. It must before it makes one.
    pub fn try_record_files(&mut self, fx: &mut Effects) -> Poll<()> {
        self.call(fx, Self::record_results)
    }

    /// When this is called must depend on the thread's history alone.
    pub fn note_changed_file(&mut self) {
        self.results.changes += u64::from(self.results.are_recorded);
    }

    /// To be called before the program prints.
    pub fn try_mark_files(&mut self, fx: &mut Effects) -> Poll<()> {
        match self.results.has_unmarked_changes() {
            true => self.call(fx, Self::mark_results),
            false => Poll::Ready(()),
        }
    }

    pub(super) fn mark_before_send(&mut self, fx: &mut Effects) -> Poll<()> {
        if self.results.has_unfinished_line {
            ready!(self.record_results(fx));
            self.results.has_unfinished_line = false;
            self.results.changes += 1;
        }
        if self.results.has_unmarked_changes() { self.mark_results(fx) } else { Poll::Ready(()) }
    }

    fn record_results(&mut self, fx: &mut Effects) -> Poll<()> {
        if self.results.are_recorded {
            return Poll::Ready(());
        }
        self.await_node(Need::Files, fx)
    }

    fn mark_results(&mut self, fx: &mut Effects) -> Poll<()> {
        let changes = self.results.changes;
        if self.results.is_job_ending && !self.log.is_replaying() {
            ready!(self.save_results(changes, fx));
        }
        let Entry::Results(_) = ready!(self.decide(Entry::Results(changes), fx)) else {
            return self.asked_otherwise(fx);
        };
        (self.results.marked_changes, self.results.unshown_mark) = (changes, Some(self.log.end()));
        Poll::Ready(())
    }

    /// Blocks until any restore would begin with so many changes made.
    fn save_results(&mut self, changes: u64, fx: &mut Effects) -> Poll<()> {
        if self.results.saved_changes < changes && !self.saves.is_under_way() {
            self.saves.ask(true, &mut fx.events);
        }
        if self.has_saved(changes) { Poll::Ready(()) } else { Poll::Pending }
    }

    fn has_saved(&self, changes: u64) -> bool {
        let awaits_commit = self.coupling.as_ref().is_some_and(Coupling::awaits_commit);
        changes <= self.results.saved_changes && !awaits_commit
    }

    /// A checkpoint with so many changes is confirmed. Says whether its cut's commit must be waited for.
    pub(super) fn results_saved(&mut self, changes: u64) -> bool {
        // Nothing waits for the commit of an earlier cut, so that one cannot be counted on.
        if self.results.is_job_ending || !self.mode().takes_cuts() {
            self.results.saved_changes = changes;
        }
        self.results.is_job_ending
    }

    /// Output has just left. If every copy of the log should turn out old, only the directory can tell that
    /// files are older than that output. For a job that recovers as a whole, it knows already.
    pub(super) fn note_output_after_results(&mut self, fx: &mut Effects) {
        if self.results.unshown_mark.is_some() && self.mode() == Mode::Thread {
            let log_end = self.log.safe_end();
            self.results.unshown_mark.take_if(|mark| *mark <= log_end);
            fx.events.push(Event::ShowsFiles { log_end });
        }
    }

    /// How many changes others may have heard of.
    fn shown_changes(&self) -> u64 {
        let mark = |entry| if let Entry::Results(changes) = entry { Some(changes) } else { None };
        self.log.unread().filter_map(mark).fold(self.results.marked_changes, u64::max)
    }

    /// Whether others may have heard of results that this copy has yet to make again.
    pub(super) fn is_behind(&self) -> bool {
        self.shown_changes() > self.results.changes
    }

    fn is_in_a_checkpoint(&self, changes: u64) -> bool {
        changes <= self.results.restored_changes || self.has_saved(changes)
    }

    /// To be called before a stop lets out all that is held. The node then tells the directory first.
    pub(super) fn report_results_at_stop(&mut self, fx: &mut Effects) {
        if self.is_in_a_checkpoint(self.shown_changes()) {
            return fx.events.push(Event::CaughtUp(FileState::ShownSaved));
        }
        self.results.shows_unsaved |=
            self.output.first_held().is_some() || self.has_uncommitted_output();
        if self.results.shows_unsaved {
            fx.events.push(Event::CaughtUp(FileState::Unsaved));
        }
    }

    pub(super) fn saved_after_stop(&mut self, fx: &mut Effects) {
        if self.saves.confirm().is_some_and(|captured| captured.changes >= self.shown_changes()) {
            fx.events.push(Event::CaughtUp(FileState::ShownSaved));
        }
    }

    /// Obeys [`Stop::Soon`](crate::wire::worker::Stop::Soon).
    pub fn begin_catching_up(&mut self, fx: &mut Effects) {
        // A call that is blocked is made again, and says if it waits for another thread.
        fx.wake |= self.is_behind();
        self.step(fx, |io, _| {
            let shown_changes = io.shown_changes();
            io.results.is_job_ending = true;
            io.results.catching_up = Some(CatchingUp { shown_changes, changes: None, told: None });
        });
    }

    /// Says whether the thread has files to make again before it stops.
    pub fn put_off_stop(&mut self, fx: &mut Effects) -> bool {
        fx.wake = true;
        let is_put_off = !self.life.is_silent() && !self.is_stopped() && self.is_behind();
        self.results.stop_at_changes = is_put_off.then(|| self.shown_changes());
        self.results.replays_mail &= !is_put_off;
        is_put_off
    }

    /// Obeys [`Stop::AfterMail`](crate::wire::worker::Stop::AfterMail).
    pub fn replay_mail(&mut self, fx: &mut Effects) {
        fx.wake = true;
        self.results.stop_at_changes =
            Some(if self.life.is_silent() { 0 } else { self.shown_changes() });
        self.results.replays_mail = true;
        if self.is_stopped() {
            self.resending = Resending::Begun;
        }
        self.step(fx, |_, _| {});
    }

    pub fn replays_mail(&self) -> bool {
        self.results.replays_mail
    }

    /// Says once that the stop which was put off is due.
    pub fn take_due_stop(&mut self, fx: &mut Effects) -> bool {
        let is_due =
            self.results.stop_at_changes.take_if(|it| *it <= self.results.changes).is_some();
        if is_due && self.results.replays_mail {
            fx.events.push(Event::FilesRemade);
        }
        is_due && !self.results.replays_mail
    }

    /// For a call that may wait for another thread.
    pub(super) fn call_on_others<T>(
        &mut self,
        fx: &mut Effects,
        call: impl FnOnce(&mut Self, &mut Effects) -> Poll<T>,
    ) -> Poll<T> {
        let (answer, results) = (self.call(fx, call), &mut self.results);
        let awaited = results.catching_up.map(|it| it.shown_changes);
        if answer.is_pending()
            && results.stop_at_changes.is_none()
            && awaited > Some(results.changes)
            && !std::mem::replace(&mut results.has_told_of_wait, true)
        {
            fx.events.push(Event::ReplayWaits);
        }
        answer
    }

    pub(super) fn catch_up(&mut self, fx: &mut Effects) {
        let has_all = |state: &CatchingUp| self.results.changes >= state.shown_changes;
        let Some(mut state) = self.results.catching_up.filter(has_all) else { return };
        let changes = *state.changes.get_or_insert(self.results.changes);
        let files = if self.save_results(changes, fx).is_ready() {
            FileState::Saved
        } else if self.is_in_a_checkpoint(state.shown_changes) {
            FileState::ShownSaved
        } else {
            FileState::Unsaved
        };
        if Some(files) > state.told {
            state.told = Some(files);
            fx.events.push(Event::CaughtUp(files));
        }
        self.results.catching_up = (files != FileState::Saved).then_some(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::worker::{Command, Purpose};
    use tidewater_model::{Epoch, ThreadId};

    #[test]
    fn once_its_job_is_ending_a_thread_prints_only_about_files_that_are_saved() {
        let fx = &mut Effects::default();
        let mut io = ThreadIo::new(ThreadId(0), 1, None, Epoch(2), None, fx);
        io.results.are_recorded = true;
        io.note_changed_file();
        assert!(io.try_mark_files(fx).is_ready());

        io.begin_catching_up(fx);
        io.capture(Purpose::Checkpoint, fx.now);
        io.note_changed_file();
        io.command(Command::Saved, fx);
        assert!(fx.events.drain(..).any(|it| matches!(it, Event::CaughtUp(FileState::Saved))));
        assert!(io.try_mark_files(fx).is_pending());
        assert!(matches!(fx.events[..], [Event::WantSave { urgent: true }]));

        io.capture(Purpose::Checkpoint, fx.now);
        io.command(Command::Saved, fx);
        assert!(io.try_mark_files(fx).is_ready());
    }
}
