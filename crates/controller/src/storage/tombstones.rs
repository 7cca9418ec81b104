//! The output of removed jobs, until every controller has deleted its copy.
//!
//! One that was down does so when it returns. If it stays away for longer than any output is kept, its own
//! garbage collection takes over.

use super::Storage;
use crate::records::{Key, Writes};
use std::collections::BTreeSet;
use std::time::Duration;

/// The rest wait for the next sweep.
const MOST_DELETIONS_AT_ONCE: usize = 10_000;

pub(super) struct Tombstone {
    made_at_uptime: Duration,
    /// The controllers that have confirmed it to this leader, who is `None`.
    deleted_by: BTreeSet<Option<String>>,
}

impl Storage {
    pub fn inherit_tombstone(&mut self, segment: u64, made_at_uptime: Duration) {
        self.tombstones.insert(segment, Tombstone { made_at_uptime, deleted_by: BTreeSet::new() });
    }

    pub fn remove_segment(&mut self, uptime: Duration, segment: u64, writes: &mut Writes) {
        self.inherit_tombstone(segment, uptime);
        writes.put(Key::Tombstone(segment), &uptime);
    }

    /// The segments that this controller has yet to delete.
    pub fn segments_to_delete(&self, controller: &Option<String>) -> Vec<u64> {
        let due = self.tombstones.iter().filter(|(_, it)| !it.deleted_by.contains(controller));
        due.map(|(&segment, _)| segment).take(MOST_DELETIONS_AT_ONCE).collect()
    }

    pub fn note_deleted(&mut self, by: &Option<String>, segments: &[u64]) {
        for segment in segments {
            self.tombstones.entry(*segment).and_modify(|it| _ = it.deleted_by.insert(by.clone()));
        }
    }

    /// Drops those that all of the `controllers` have confirmed, and those made before this uptime.
    pub fn drop_tombstones(&mut self, controllers: usize, before: Duration, writes: &mut Writes) {
        let needless = self.tombstones.extract_if(.., |_, it| {
            it.deleted_by.len() == controllers || it.made_at_uptime < before
        });
        needless.for_each(|(segment, _)| writes.delete(Key::Tombstone(segment)));
    }
}
