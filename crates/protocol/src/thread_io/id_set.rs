//! A set of thread ids, kept as runs.
//!
//! A node hands out ids in order, so remembering a million ended children takes a few entries.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::ThreadId;

/// Maps the first id of each run to its last. Runs neither overlap nor touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IdSet(BTreeMap<u64, u64>);

impl IdSet {
    pub fn contains(&self, ThreadId(id): ThreadId) -> bool {
        self.0.range(..=id).next_back().is_some_and(|(_, &last)| id <= last)
    }

    pub fn insert(&mut self, thread: ThreadId) {
        if self.contains(thread) {
            return;
        }
        let id = thread.0;
        let last = id.checked_add(1).and_then(|next| self.0.remove(&next)).unwrap_or(id);
        match self.0.range_mut(..id).next_back() {
            Some((_, before)) if *before + 1 == id => *before = last,
            _ => drop(self.0.insert(id, last)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_merge_into_one_run() {
        let mut set = IdSet::default();
        for id in [5, 3, 7, 4, 6, 6, u64::MAX] {
            set.insert(ThreadId(id));
        }
        assert_eq!(set.0, BTreeMap::from([(3, 7), (u64::MAX, u64::MAX)]));
        assert_eq!(
            Vec::from_iter((0..10).filter(|&id| set.contains(ThreadId(id)))),
            [3, 4, 5, 6, 7]
        );
    }
}
