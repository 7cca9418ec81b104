//! Results that lie only in a thread's memory: its files, and a child's unfinished line.
//!
//! Invariant: a change to them is marked in the log before any later message or output leaves. So a
//! copy whose replay is over has all the results that anybody has heard of.

use super::log::Entry;
use super::{Effects, ThreadIo};
use crate::wire::worker::{Event, Need};
use serde::{Deserialize, Serialize};
use std::task::{Poll, ready};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// The directory knows that the thread has some.
    pub are_recorded: bool,
    /// How often it has changed its files, in all and by its last mark.
    changes: u64,
    marked_changes: u64,
    /// It is set from such a line until its mark.
    pub has_unfinished_line: bool,
    /// Its job waits for it to catch up, and whether with a checkpoint. The node says so again after a move.
    #[serde(skip)]
    pub catch_up: Option<bool>,
}

impl Results {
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

    /// Whether others may have heard of files that this copy has yet to make again.
    pub(super) fn is_behind(&self) -> bool {
        self.log
            .unread()
            .any(|entry| matches!(entry, Entry::Results(changes) if changes > self.results.changes))
    }

    pub(super) fn is_ready_for_last_save(&self) -> bool {
        self.results.catch_up == Some(true) && !self.log.is_replaying()
    }

    pub(super) fn catch_up(&mut self, fx: &mut Effects) {
        match self.results.catch_up.filter(|_| !self.log.is_replaying()) {
            Some(false) => self.say_caught_up(fx),
            Some(true) if !self.saves.is_under_way() => self.saves.ask(true, &mut fx.events),
            _ => {}
        }
    }

    pub(super) fn say_caught_up(&mut self, fx: &mut Effects) {
        self.results.catch_up = None;
        fx.events.push(Event::CaughtUp);
    }
}
