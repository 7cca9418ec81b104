//! What the leader knows of the nodes' disks.

use std::collections::BTreeSet;
use tidewater_model::NodeId;
use tidewater_protocol::wire::control::ReplicaReport;

#[derive(Default)]
pub(super) struct Disks {
    bad: BTreeSet<NodeId>,
}

impl Disks {
    pub fn hear(&mut self, node: NodeId, report: &ReplicaReport) {
        match report.is_disk_bad() {
            true => self.bad.insert(node),
            false => self.bad.remove(&node),
        };
    }

    pub fn bad(&self) -> impl Iterator<Item = NodeId> {
        self.bad.iter().copied()
    }

    pub fn forget(&mut self, node: NodeId) {
        self.bad.remove(&node);
    }
}
