//! Drains: an operator's, which lasts until it is undone, and that of a node which has been told to stop.

use super::{Change, Membership, Node};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::wire::control::DrainProgress;

/// A drain for which the planner has had no order for this long is stuck.
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// Well before that, borrowers are suspended to make room.
const MOVES_TIMEOUT: Duration = Duration::from_secs(2);
/// A drain is also stuck if no copy has moved for this long.
const COPIES_PATIENCE: Duration = Duration::from_secs(120);

const COPIES_STAY: &str = "its copies of checkpoints and files have yet to be made elsewhere, which \
                           needs room on the other nodes' disks (see `tidewater jobs` and `tidewater health`)";

#[derive(Default)]
pub(super) struct Drain {
    is_stopping: bool,
    /// It has nowhere to drain to, and has taken the last checkpoints that it can.
    has_saved: bool,
    /// No operator has asked for it, so it ends when the node restarts.
    pub is_its_own: bool,
    pub shut_out: BTreeSet<JobId>,
    /// How many copies were last seen to be left, and since when.
    copies_left: (u64, Duration),
    room_made_at: Duration,
}

impl Node {
    /// Whether it has been told to stop.
    pub fn is_stopping(&self) -> bool {
        self.drain.is_stopping
    }

    /// The jobs whose threads no other node took, when that was last looked into.
    pub fn shut_out_jobs(&self) -> &BTreeSet<JobId> {
        &self.drain.shut_out
    }

    /// Whether it is draining, and the planner finds no move for its threads. One that is stopping
    /// suspends those itself.
    pub fn strands_threads(&self, now: Duration) -> bool {
        self.member.draining
            && !self.drain.is_stopping
            && now > self.last_ordered + MOVES_TIMEOUT
            && self.report.jobs.iter().any(|load| load.threads > 0)
    }
}

impl Membership {
    /// For an operator.
    #[must_use]
    pub fn set_draining(&mut self, now: Duration, id: NodeId, draining: bool) -> Option<Change> {
        self.record_drain(now, id, draining, false)
    }

    /// For a node that has been told to stop, each time that it asks whether it may.
    #[must_use]
    pub fn note_stopping(&mut self, now: Duration, id: NodeId, has_saved: bool) -> Option<Change> {
        let node = self.node_mut(id);
        (node.drain.is_stopping, node.drain.has_saved) = (true, has_saved);
        if node.member.draining {
            return None;
        }
        tracing::info!("{} has been told to stop, and is draining", node.member.spec.name);
        self.record_drain(now, id, true, true)
    }

    fn record_drain(
        &mut self,
        now: Duration,
        id: NodeId,
        draining: bool,
        is_its_own: bool,
    ) -> Option<Change> {
        let node = self.node_mut(id);
        if (node.member.draining, node.drain.is_its_own) == (draining, is_its_own) {
            return None;
        }
        (node.member.draining, node.drain.is_its_own) = (draining, is_its_own);
        node.last_ordered = now;
        Some(self.note_change(id))
    }

    /// What a stopping node is told if no node could take its threads.
    pub fn impossible_drain(&self) -> Option<DrainProgress> {
        let is_saving =
            |it: &Node| it.member.session.is_some() && it.drain.is_stopping && !it.drain.has_saved;
        (!self.nodes().any(Node::is_usable))
            .then(|| DrainProgress::Impossible { have_all_saved: !self.nodes().any(is_saving) })
    }

    /// A drain is not stuck while threads are being suspended.
    pub fn note_room_being_made(&mut self, now: Duration) {
        self.nodes.values_mut().for_each(|node| node.drain.room_made_at = now);
    }

    /// Takes in what is left on a draining node, and says why if the drain is stuck.
    pub fn judge_drain(
        &mut self,
        now: Duration,
        id: NodeId,
        threads_left: u64,
        copies_left: u64,
    ) -> Option<String> {
        let seen = &mut self.node_mut(id).drain.copies_left;
        if seen.0 != copies_left {
            *seen = (copies_left, now);
        }
        let node = &self[id];
        let others = || self.nodes().filter(|other| other.is_usable());
        if threads_left == 0 && (copies_left == 0 || others().next().is_some()) {
            let changed_at = node.drain.copies_left.1.max(node.last_ordered);
            (copies_left > 0 && now > changed_at + COPIES_PATIENCE).then(|| COPIES_STAY.into())
        } else if others().next().is_none() {
            Some("no other node can take them; start or undrain one".into())
        } else if now > node.last_ordered.max(node.drain.room_made_at) + DRAIN_PATIENCE {
            Some(format!(
                "they need {}, and no node that can run them has room ({} is free in all); add a \
                 node, or wait for a job to end",
                Size(node.report.memory.used_bytes),
                Size(others().map(Node::free_bytes).sum())
            ))
        } else {
            None
        }
    }

    /// The nodes that drained themselves, and have stayed away for `at_least`.
    pub fn departed(&self, now: Duration, at_least: Duration) -> impl Iterator<Item = NodeId> {
        let has_departed = move |node: &&Node| {
            node.drain.is_its_own && node.member.session.is_none() && now >= node.since + at_least
        };
        // In a cluster that has been stopped as a whole, no node has left the others.
        self.nodes().filter(|_| !self.sessions.is_empty()).filter(has_departed).map(Node::id)
    }
}
