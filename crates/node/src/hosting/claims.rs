//! Which thread has which extents in one job's worker.
//!
//! Invariant: in a worker, an address belongs to one thread. The directory may give an extent to a
//! new thread while a stale copy of its last user still lies here, so that copy goes first.

use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Extent, FIXED_EXTENT, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;

/// Each claimed extent's end and user, by its base.
#[derive(Default)]
pub struct Claims(BTreeMap<u64, (u64, ThreadId)>);

impl Claims {
    /// Other threads that have claimed any of these addresses.
    pub fn rivals(&self, thread: ThreadId, extents: &[Extent]) -> BTreeSet<ThreadId> {
        let overlapping = |extent: &Extent| {
            let (base, end) = (extent.base, extent.range().end);
            let below = self.0.range(..end).rev().map(|(_, claim)| *claim);
            below.take_while(move |&(end, _)| end > base).map(|(_, user)| user)
        };
        extents.iter().flat_map(overlapping).filter(|user| *user != thread).collect()
    }

    fn replace(&mut self, thread: ThreadId, old: &[Extent], new: &[Extent]) {
        old.iter().for_each(|extent| _ = self.0.remove(&extent.base));
        self.0.extend(new.iter().map(|extent| (extent.base, (extent.range().end, thread))));
    }
}

impl Session {
    /// Makes `extents`, which the directory says are this thread's, the ones that it has here.
    pub fn claim_extents(&mut self, key: ThreadKey, extents: Vec<Extent>) {
        if self.thread(key).copy.extents == extents {
            return;
        }
        for thread in self.hosted(key.job).claims.rivals(key.thread, &extents) {
            self.take_from(ThreadKey { thread, ..key }, &extents);
        }
        let has_fixed = !extents.is_empty() && self.hosted(key.job).job.spec.has_fixed_programs();
        let copy = &mut self.thread(key).copy;
        copy.tracker.lock().extents =
            extents.iter().copied().chain(has_fixed.then_some(FIXED_EXTENT)).collect();
        let old = std::mem::replace(&mut copy.extents, extents.clone());
        self.hosted(key.job).claims.replace(key.thread, &old, &extents);
    }

    fn take_from(&mut self, rival: ThreadKey, taken: &[Extent]) {
        let thread = self.thread(rival);
        if matches!(thread.custody.phase(), Phase::Released | Phase::Arriving { .. }) {
            return self.lose(rival);
        }
        // It has given them up, and its own entry is about to say so.
        let apart = |own: &Extent| {
            taken.iter().all(|new| own.range().end <= new.base || new.range().end <= own.base)
        };
        let rest = thread.copy.extents.iter().copied().filter(apart).collect();
        self.claim_extents(rival, rest);
    }
}
