//! When a thread's chunks may be deleted.
//!
//! Invariant: a chunk is released only by a checkpoint that no restore can go back past. Every later copy of the
//! thread then has only the chunks which that checkpoint needs, and ones with higher ids. So a release stays
//! true for ever, and may arrive late or twice.

use super::{ChunkId, Runs};
use crate::entry::{Entry, Files};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The chunks that a thread may still use after one moment of its life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needed {
    pub known: Runs<()>,
    /// It has yet to hear of any from here on.
    pub horizon: ChunkId,
}

impl Needed {
    pub const MOST_RUNS: usize = 1 << 16;

    /// If there are too many runs, the shortest gaps count as needed too.
    pub(super) fn new(runs: impl Iterator<Item = Range<u64>>, horizon: ChunkId) -> Self {
        let (mut known, mut longest) = (Runs::from_iter(runs.map(|run| (run, ()))), 1);
        while known.len() > Self::MOST_RUNS {
            let all = 0..horizon.0;
            let short = Vec::from_iter(known.gaps(&all).filter(|it| it.end - it.start <= longest));
            known.extend(short.into_iter().map(|gap| (gap, ())));
            longest *= 2;
        }
        Self { known, horizon }
    }
}

impl Entry {
    /// A delivery may name chunks that a copy which is restored later has dropped.
    pub fn may_release_chunks(&self) -> bool {
        !self.must_stop && self.files != Files::Delivered
    }
}

/// Follows the checkpoints of one copy of a thread.
#[derive(Clone, Debug, Default)]
pub struct Releases {
    captured: Needed,
    /// Unless the leader has been told just this.
    confirmed: Option<Needed>,
    released: Needed,
    /// The leader's last request for the thread's garbage.
    sweep: Option<(u64, Sweep)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sweep {
    Asked,
    Captured,
    Confirmed,
}

impl Releases {
    pub fn on_captured(&mut self, needed: Needed) {
        self.captured = needed;
        self.advance_sweep(Sweep::Asked, Sweep::Captured);
    }

    pub fn on_confirmed(&mut self) {
        self.confirmed = Some(self.captured.clone()).filter(|it| *it != self.released);
        self.advance_sweep(Sweep::Captured, Sweep::Confirmed);
    }

    /// The leader wants all that is garbage now. It repeats a request until it has the answer.
    pub fn begin_sweep(&mut self, number: u64) {
        self.sweep = self.sweep.filter(|it| it.0 == number).or(Some((number, Sweep::Asked)));
    }

    pub fn sweep_needs_checkpoint(&self) -> bool {
        self.sweep.is_some_and(|it| it.1 == Sweep::Asked)
    }

    /// The number of a sweep for which no more can be done.
    pub fn take_swept(&mut self, cannot_be_saved: bool) -> Option<u64> {
        let is_done = |step| step == Sweep::Confirmed && self.confirmed.is_none();
        self.sweep.take_if(|it| cannot_be_saved || is_done(it.1)).map(|it| it.0)
    }

    fn advance_sweep(&mut self, from: Sweep, to: Sweep) {
        self.sweep.iter_mut().filter(|it| it.1 == from).for_each(|it| it.1 = to);
    }

    /// What to tell the leader. A rank whose job recovers as a whole may go back past a checkpoint that is
    /// confirmed, until its cut `is_committed`.
    pub fn due(&self, is_committed: bool) -> Option<&Needed> {
        self.confirmed.as_ref().filter(|_| is_committed)
    }

    pub fn on_released(&mut self, needed: Needed) {
        self.confirmed.take_if(|it| *it == needed);
        self.released = needed;
    }

    pub fn has_captured_up_to(&self, horizon: ChunkId) -> bool {
        self.captured.horizon >= horizon
    }

    pub fn has_released_up_to(&self, horizon: ChunkId) -> bool {
        self.released.horizon >= horizon
    }
}
