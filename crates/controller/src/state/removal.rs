//! Removes an ended job when its owner asks.
//!
//! Invariant: the commit that deletes the job's records also makes a tombstone for each segment of its
//! output.

use super::State;
use super::jobs::KEPT_FOR;
use crate::error::{Error, Result};
use tidewater_model::JobRef;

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
            self.storage.remove_segment(self.uptime, segment.id, &mut self.writes);
        }
        self.free_uploads_of(id);
        self.forget_job(id);
        tracing::info!(job = %id, "job removed");
        Ok(())
    }

    /// The segments that this controller has yet to delete.
    pub fn segments_to_delete(&self, controller: &Option<String>) -> Vec<u64> {
        self.storage.segments_to_delete(controller)
    }

    /// Drops the tombstones that all of the `controllers` have now confirmed, and those that are too old.
    pub fn note_deleted(&mut self, by: &Option<String>, segments: &[u64], controllers: usize) {
        self.storage.note_deleted(by, segments);
        let too_old = self.uptime.saturating_sub(KEPT_FOR);
        self.storage.drop_tombstones(controllers, too_old, &mut self.writes);
    }
}
