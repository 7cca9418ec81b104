//! A rank that waits for one that polls in vain takes in [overflow](super::overflow) as if it polled itself.
//!
//! Such a job never stands still, and a wait for one named rank hears nobody else. So the poller wakes it.
//!
//! Invariant: each [`Frame::Polling`] answers one [`Frame::Watch`], so they do not pile up at a rank that is busy.

use super::Engine;
use super::progress::Goal;
use crate::process;
use crate::wire::Frame;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::{mem, time::Duration};

const BETWEEN_WAKES: Duration = Duration::from_secs(1);

/// The ranks that have waited for this one since it last woke them.
pub struct Waiters {
    pub ranks: BTreeSet<u32>,
    wake_at: Option<Duration>,
}

impl Waiters {
    pub const fn new() -> Self {
        Self { ranks: BTreeSet::new(), wake_at: None }
    }
}

/// What one wait has heard of polls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wakes {
    None,
    /// The first may have been sent before the wait began, so it only counts.
    Some,
    /// It must read all that has come from anyone.
    Fresh,
}

impl Engine {
    /// This rank polls in vain.
    pub(super) fn wake_waiters(&mut self, now: Duration) {
        if now >= *self.waiters.wake_at.get_or_insert(now + BETWEEN_WAKES) {
            self.waiters.wake_at = Some(now + BETWEEN_WAKES);
            self.pass_wake_on();
        }
    }

    /// The wait has read all that has come.
    pub(super) fn finish_wake(&mut self, goal: &mut Goal) {
        goal.wakes = Wakes::Some;
        let now = process::now();
        self.take_in_overflow(now);
        // Wakes come a little early or late. But one that has gone round a cycle must end.
        if self.waiters.wake_at.is_none_or(|at| now >= at) {
            self.waiters.wake_at = Some(now + BETWEEN_WAKES / 2);
            self.pass_wake_on();
        }
    }

    /// A wait for several ranks watches them all only once a sender is held up by it.
    pub(super) fn watch_for_polls(&mut self, goal: &Goal) {
        if self.has_overflow() {
            for rank in Vec::from_iter(self.peers(goal).flat_map(|peer| peer.ranks())) {
                self.has_left(rank, goal);
            }
        }
    }

    fn pass_wake_on(&mut self) {
        for rank in mem::take(&mut self.waiters.ranks) {
            self.post(rank, Frame::Polling, &[]);
        }
    }
}
