//! Removes an ended job when its owner asks.
//!
//! Invariant: the commit that deletes the job's records also makes a tombstone for each segment of its
//! output. That stays until every controller has deleted its copy, so one that was down does so when it
//! returns. If it stays away for longer than any output is kept, its own garbage collection takes over.

use super::State;
use super::jobs::KEPT_FOR;
use crate::error::{Error, Result};
use crate::records::Key;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::JobRef;

/// The rest wait for the next sweep.
const MOST_DELETIONS_AT_ONCE: usize = 10_000;

pub(super) struct Tombstone {
    made_at_uptime: Duration,
    /// The controllers that have confirmed it to this leader, who is `None`.
    deleted_by: BTreeSet<Option<String>>,
}

impl Tombstone {
    pub fn new(made_at_uptime: Duration) -> Self {
        Self { made_at_uptime, deleted_by: BTreeSet::new() }
    }
}

impl State {
    pub fn remove_job(&mut self, JobRef { job: id, task }: JobRef) -> Result<()> {
        if task.is_some() {
            return Err(Error::Refused(format!(
                "an array's tasks are removed together, with `tidewater rm {id}`"
            )));
        }
        let (segments, has_ended) = self.output(id);
        if !has_ended {
            return Err(Error::Refused(format!(
                "job {id} has not ended; wait for it, or end it with `tidewater cancel {id}`"
            )));
        }
        for segment in segments {
            self.tombstones.insert(segment.id, Tombstone::new(self.uptime));
            self.writes.put(Key::Tombstone(segment.id), &self.uptime);
        }
        self.forget_job(id);
        tracing::info!(job = %id, "job removed");
        Ok(())
    }

    /// The segments that this controller has yet to delete.
    pub fn segments_to_delete(&self, controller: &Option<String>) -> Vec<u64> {
        let due = self.tombstones.iter().filter(|(_, it)| !it.deleted_by.contains(controller));
        due.map(|(&segment, _)| segment).take(MOST_DELETIONS_AT_ONCE).collect()
    }

    /// Drops the tombstones that all of the `controllers` have now confirmed, and those that are too old.
    pub fn note_deleted(&mut self, by: &Option<String>, segments: &[u64], controllers: usize) {
        for segment in segments {
            self.tombstones.entry(*segment).and_modify(|it| _ = it.deleted_by.insert(by.clone()));
        }
        let needless = self.tombstones.extract_if(.., |_, it| {
            it.deleted_by.len() == controllers || it.made_at_uptime + KEPT_FOR < self.uptime
        });
        needless.for_each(|(segment, _)| self.writes.delete(Key::Tombstone(segment)));
    }
}
