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

    /// Forgets a child that the node has not been given, and returns the ordinal that it had. Those
    /// after it move up, so they wait until the log has its end too.
    pub fn withdraw(&mut self, child: ThreadId, log_end: u64) -> Option<u64> {
        let at = self.unrecorded.iter().rposition(|&(_, it)| it == child)?;
        self.unrecorded.remove(at);
        self.unrecorded.range_mut(at..).for_each(|(offset, _)| *offset = log_end);
        self.spawned -= 1;
        Some(self.recorded + at as u64)
    }

    /// Stops short of `inline`.
    pub fn flush(&mut self, log: &Log, inline: Option<ThreadId>, events: &mut Vec<Event>) {
        while let Some(&(offset, child)) = self.unrecorded.get((self.sent - self.recorded) as usize)
            && log.is_safe(offset)
            && inline != Some(child)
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

#[test]
fn a_child_takes_the_ordinal_of_an_inline_one_only_once_that_ones_end_is_safe() {
    let (mut children, mut log, mut events) = (Children::default(), Log::default(), Vec::new());
    [7, 8].into_iter().for_each(|id| children.add(ThreadId(id), log.end()));
    log.append(&super::log::Entry::Inlined(ThreadId(7), Vec::new()));
    children.withdraw(ThreadId(7), log.end());
    children.flush(&log, None, &mut events);
    assert!(events.is_empty());
    log.logged(log.end());
    children.flush(&log, None, &mut events);
    assert!(matches!(events[..], [Event::Spawn { ordinal: 0, child: ThreadId(8) }]));
}
