//! The threads that one thread has spawned, until the directory has them.
//!
//! Invariant: a child is recorded only once the log entry that names it is safe, and its id stays
//! inside its parent until then. Otherwise mail for it would be told that there is no such thread.

use super::limits::UNRECORDED_CHILDREN;
use super::log::Log;
use crate::wire::worker::Event;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use tidewater_model::ThreadId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Children {
    /// Counts. `recorded` is ahead of `spawned` during a replay.
    recorded: u64,
    sent: u64,
    spawned: u64,
    /// The last children before `spawned`, each with the log offset that it waits for.
    unrecorded: VecDeque<(u64, ThreadId)>,
}

impl Children {
    pub fn spawned(&self) -> u64 {
        self.spawned
    }

    pub fn are_recorded(&self, count: u64) -> bool {
        count <= self.recorded
    }

    pub fn is_full(&self) -> bool {
        self.unrecorded.len() >= UNRECORDED_CHILDREN
    }

    pub fn is_unrecorded(&self, thread: ThreadId) -> bool {
        self.unrecorded.iter().any(|&(_, child)| child == thread)
    }

    pub fn add(&mut self, child: ThreadId, log_offset: u64) {
        self.spawned += 1;
        self.unrecorded.push_back((log_offset, child));
        self.record(self.recorded);
    }

    pub fn record(&mut self, count: u64) {
        self.recorded = self.recorded.max(count);
        self.sent = self.sent.max(self.recorded);
        let left = self.spawned.saturating_sub(self.recorded) as usize;
        self.unrecorded.drain(..self.unrecorded.len() - left);
    }

    pub fn flush(&mut self, log: &Log, events: &mut Vec<Event>) {
        while let Some(&(offset, child)) = self.unrecorded.get((self.sent - self.recorded) as usize)
            && log.is_safe(offset)
        {
            events.push(Event::Spawn { ordinal: self.sent, child });
            self.sent += 1;
        }
    }

    /// The node may have forgotten the children that it was given.
    pub fn repeat(&mut self) {
        self.sent = self.recorded;
    }
}
