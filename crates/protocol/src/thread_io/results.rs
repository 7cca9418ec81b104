//! Results that lie only in a thread's memory: its files, and a child's unfinished line.
//!
//! Invariants:
//! - A change to them is marked in the log before any later message or output leaves. So a copy whose
//!   replay is over has all the results that anybody has heard of.
//! - Once its job has begun to end, a change is in a checkpoint before it is marked. So a thread that has
//!   caught up stays so, although it runs on. No replay waits for that, since it needs only old marks.

use super::coupling::Coupling;
use super::log::Entry;
use super::{Effects, ThreadIo};
use crate::wire::worker::{Event, Need};
use serde::{Deserialize, Serialize};
use std::task::{Poll, ready};
use std::time::Duration;

/// A job is often cancelled just because it cannot be checkpointed, and its files are still in memory.
const SAVE_PATIENCE: Duration = Duration::from_secs(10);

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
}

/// The thread finishes any replay, and then takes a checkpoint in case a crash interrupts its delivery.
#[derive(Clone, Copy, Debug)]
struct CatchingUp {
    /// The changes that are marked are waited for without limit. All else waits only until `give_up_at`.
    must_save: bool,
    give_up_at: Option<Duration>,
    /// How many changes it had made when its replay was over.
    changes: Option<u64>,
}

impl Results {
    pub fn begin_catching_up(&mut self, must_save: bool) {
        self.is_job_ending = true;
        self.catching_up = Some(CatchingUp { must_save, give_up_at: None, changes: None });
    }

    pub fn timer(&self) -> Option<Duration> {
        self.catching_up?.give_up_at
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
        if self.need.replace(Need::Files).is_none() {
            fx.events.push(Event::Need(Need::Files));
        }
        Poll::Pending
    }

    fn mark_results(&mut self, fx: &mut Effects) -> Poll<()> {
        let changes = self.results.changes;
        if self.results.is_job_ending && !self.log.is_replaying() {
            ready!(self.save_results(changes, fx));
        }
        let Entry::Results(_) = ready!(self.decide(Entry::Results(changes), fx)) else {
            return self.asked_otherwise(fx);
        };
        self.results.marked_changes = changes;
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

    /// Whether others may have heard of results that this copy has yet to make again.
    pub(super) fn is_behind(&self) -> bool {
        let is_later = |entry| matches!(entry, Entry::Results(it) if it > self.results.changes);
        self.log.unread().any(is_later)
    }

    /// To be called before a stop lets out all that is held. The node then tells the directory first.
    pub(super) fn warn_of_unsaved_results(&mut self, fx: &mut Effects) {
        let is_holding = self.output.first_held().is_some();
        self.results.shows_unsaved |= is_holding && !self.has_saved(self.results.marked_changes);
        if self.results.shows_unsaved {
            fx.events.push(Event::CaughtUp { is_safe: false });
        }
    }

    pub(super) fn catch_up(&mut self, fx: &mut Effects) {
        let Some(mut state) = self.results.catching_up.filter(|_| !self.log.is_replaying()) else {
            return;
        };
        let changes = *state.changes.get_or_insert(self.results.changes);
        let is_safe = self.has_saved(self.results.marked_changes);
        let may_give_up = is_safe || !state.must_save;
        state.give_up_at = may_give_up.then(|| state.give_up_at.unwrap_or(fx.now + SAVE_PATIENCE));
        let is_late = state.give_up_at.is_some_and(|at| at <= fx.now);
        if is_late || self.save_results(changes, fx).is_ready() {
            self.results.catching_up = None;
            fx.events.push(Event::CaughtUp { is_safe });
        } else {
            self.results.catching_up = Some(state);
        }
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

        io.command(Command::CatchUp { must_save: false }, fx);
        io.capture(Purpose::Checkpoint, fx.now);
        io.note_changed_file();
        io.command(Command::Saved, fx);
        assert!(fx.events.drain(..).any(|it| matches!(it, Event::CaughtUp { is_safe: true })));
        assert!(io.try_mark_files(fx).is_pending());
        assert!(matches!(fx.events[..], [Event::WantSave { urgent: true }]));

        io.capture(Purpose::Checkpoint, fx.now);
        io.command(Command::Saved, fx);
        assert!(io.try_mark_files(fx).is_ready());
    }
}
