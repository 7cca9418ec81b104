//! Results that lie only in a thread's memory: its files, and a child's unfinished line.
//!
//! Invariant: a change to them is marked in the log before any later message or output leaves. So a
//! copy whose replay is over has all the results that anybody has heard of.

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
    /// How often it has changed its files, in all and by its last mark.
    changes: u64,
    marked_changes: u64,
    /// It is set from such a line until its mark.
    pub has_unfinished_line: bool,
    /// It has been captured since it caught up, so it has all its files as of its job's end.
    are_final: bool,
    /// Set while its job waits for it. The node says so again after a move.
    #[serde(skip)]
    catching_up: Option<CatchingUp>,
}

/// The thread finishes any replay, and then takes a checkpoint in case a crash interrupts its delivery.
#[derive(Clone, Copy, Debug)]
struct CatchingUp {
    /// Otherwise the checkpoint is waited for only until `give_up_at`.
    must_save: bool,
    give_up_at: Option<Duration>,
    is_saved: bool,
}

impl Results {
    pub fn begin_catching_up(&mut self, must_save: bool) {
        self.catching_up = Some(CatchingUp { must_save, give_up_at: None, is_saved: false });
    }

    /// A checkpoint is confirmed for which [`ThreadIo::capture_results`] said yes.
    pub fn saved_last(&mut self) {
        self.catching_up.iter_mut().for_each(|it| it.is_saved = true);
    }

    pub fn timer(&self) -> Option<Duration> {
        self.catching_up?.give_up_at
    }

    fn has_unmarked_files(&self) -> bool {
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
        match self.results.has_unmarked_files() {
            true => self.call(fx, Self::mark_results),
            false => Poll::Ready(()),
        }
    }

    pub(super) fn mark_before_send(&mut self, fx: &mut Effects) -> Poll<()> {
        if !self.results.has_unmarked_files() && !self.results.has_unfinished_line {
            return Poll::Ready(());
        }
        ready!(self.record_results(fx));
        self.mark_results(fx)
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
        let Entry::Results(_) = ready!(self.decide(Entry::Results(changes), fx)) else {
            return self.asked_otherwise(fx);
        };
        (self.results.marked_changes, self.results.has_unfinished_line) = (changes, false);
        Poll::Ready(())
    }

    /// Whether others may have heard, before the job's end, of files that this copy has yet to make again.
    pub(super) fn is_behind(&self) -> bool {
        let is_later = |entry| matches!(entry, Entry::Results(it) if it > self.results.changes);
        !self.results.are_final && self.log.unread().any(is_later)
    }

    /// Says whether this checkpoint is the one that the job's end waits for.
    pub(super) fn capture_results(&mut self) -> bool {
        let is_last = self.results.catching_up.is_some() && !self.log.is_replaying();
        self.results.are_final |= is_last;
        is_last
    }

    pub(super) fn catch_up(&mut self, fx: &mut Effects) {
        let Some(state) = self.results.catching_up.as_mut().filter(|_| !self.log.is_replaying())
        else {
            return;
        };
        let is_safe =
            state.is_saved && !self.coupling.as_ref().is_some_and(Coupling::awaits_commit);
        let is_late =
            !state.must_save && *state.give_up_at.get_or_insert(fx.now + SAVE_PATIENCE) <= fx.now;
        if is_safe || is_late {
            self.results.catching_up = None;
            fx.events.push(Event::CaughtUp);
        } else if !state.is_saved && !self.saves.is_under_way() {
            self.saves.ask(true, &mut fx.events);
        }
    }
}
