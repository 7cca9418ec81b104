//! The cluster's nodes: who they are, who has a session, and what each last reported.
//!
//! It knows nothing of jobs, threads or the catalog, and reads no clock. Where a rule needs a fact about those,
//! the caller passes it in.
//!
//! Invariant: a [`Node`] changes only here, and whatever changes one in a way that must outlive the leader
//! returns a [`Change`] to save. A forgotten node's id is never used again.

mod clocks;
mod crowding;
mod disks;
mod drains;
mod heartbeats;
mod node;
mod reachability;
mod routes;
mod sessions;
#[cfg(test)]
mod tests;

pub use heartbeats::{Heard, RollCall};
pub use node::Node;
pub use routes::Route;
pub use sessions::Joining;

use crate::error::{Error, Result};
use crate::lease_table::LeaseTable;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Member, NodeId, SessionId};
use tidewater_protocol::cells::Cells;
use tidewater_protocol::holders::Roster;
use tidewater_protocol::leases::Leases;
use tidewater_protocol::ledger::Capacity;

pub struct Membership {
    nodes: BTreeMap<NodeId, Node>,
    names: BTreeMap<String, NodeId>,
    sessions: BTreeMap<SessionId, NodeId>,
    /// The same nodes, for judging and choosing holders as they do.
    roster: Roster,
    leases: Arc<LeaseTable>,
    cells: Cells,
    /// Nothing is placed before this, because most of the cluster is expected back.
    gather_until: Duration,
    reachability: reachability::Reachability,
    clocks: clocks::Clocks,
    disks: disks::Disks,
}

/// What a node has become.
#[derive(Debug)]
#[must_use = "the catalog and the planner must hear of it"]
pub struct Change {
    pub member: Member,
    pub lease: Duration,
    /// It is draining only because it was told to stop.
    pub drains_itself: bool,
}

impl Membership {
    /// For a leader that takes over at `now`.
    pub fn new(now: Duration, term: u64, lease: Duration, cell_nodes: NonZeroU32) -> Self {
        Self {
            nodes: BTreeMap::new(),
            names: BTreeMap::new(),
            sessions: BTreeMap::new(),
            roster: Roster::default(),
            leases: Arc::new(LeaseTable::new(Leases::new(lease, SessionId::default(), now))),
            cells: Cells::new(cell_nodes),
            gather_until: now,
            reachability: Default::default(),
            clocks: clocks::Clocks::starting(term, now),
            disks: Default::default(),
        }
    }

    /// In the order of their ids, whether up or down.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &Node> + Clone {
        self.nodes.values()
    }

    /// The nodes that have a session, the oldest session first.
    pub fn live(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.sessions.values().copied()
    }

    pub fn get(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get(&id)
    }

    pub fn node_of(&self, session: SessionId) -> Option<NodeId> {
        self.sessions.get(&session).copied()
    }

    pub fn named(&self, name: &str) -> Result<&Node> {
        self.names.get(name).map(|id| &self.nodes[id]).ok_or_else(|| {
            Error::NotFound(format!("there is no node named {name}; `tidewater nodes` lists them"))
        })
    }

    pub fn is_named(&self, id: NodeId, name: &str) -> bool {
        self.names.get(name) == Some(&id)
    }

    pub fn name_of(&self, id: NodeId) -> String {
        self.get(id).map_or_else(|| id.to_string(), |node| node.member.spec.name.clone())
    }

    /// `None` while the node is down.
    pub fn contact_of(&self, id: NodeId) -> Option<String> {
        let member = &self.get(id)?.member;
        member.session.map(|_| member.spec.contact())
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Whether the cluster is one machine, and is meant to be.
    pub fn is_single_machine(&self) -> bool {
        self.machines() == 1 && self.nodes().any(|it| it.report.replicas.accepts_one_copy)
    }

    pub fn capacity(&self, now: Duration) -> Capacity {
        let mut capacity = Capacity::default();
        for node in self.nodes() {
            let bytes = node.member.spec.memory_bytes;
            if node.member.is_away() {
                capacity.away_bytes += bytes;
                capacity.largest_away_bytes = capacity.largest_away_bytes.max(bytes);
            }
            if node.is_usable() {
                capacity.usable_bytes += bytes;
            } else if node.is_absent(now) {
                capacity.absent_bytes += bytes;
            } else {
                continue;
            }
            capacity.nodes += 1;
            capacity.largest_node_bytes = capacity.largest_node_bytes.max(bytes);
        }
        capacity
    }

    /// The node must be down. If its machine turns up after all, it joins as a new node.
    pub fn forget(&mut self, id: NodeId) -> Change {
        self.node_mut(id).member.forgotten = true;
        let change = self.note_change(id);
        tracing::warn!("{} is forgotten", change.member.spec.name);
        self.nodes.remove(&id);
        self.names.remove(&change.member.spec.name);
        self.disks.forget(id);
        change
    }

    fn machines(&self) -> usize {
        BTreeSet::from_iter(self.nodes().map(|it| &it.member.spec.machine)).len()
    }

    fn node_mut(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("it is a member")
    }

    fn note_change(&mut self, id: NodeId) -> Change {
        let Node { member, lease, drain, .. } = &self.nodes[&id];
        self.leases.set_member(member, *lease);
        self.roster.update([member.clone()]);
        Change { member: member.clone(), lease: *lease, drains_itself: drain.is_its_own }
    }
}

impl Index<NodeId> for Membership {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.nodes[&id]
    }
}
