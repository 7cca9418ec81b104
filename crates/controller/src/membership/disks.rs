//! What the leader knows of the nodes' disks: which are bad or crowded, and which have lost nothing to a restart.

use super::Membership;
use super::crowding::Crowding;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::disk_history::DiskHistory;
use tidewater_protocol::entry::Holder;
use tidewater_protocol::wire::control::ReplicaReport;

/// Histories change with nearly every report, so they are saved together, and no more than this many a second.
const SAVES_PER_S: usize = 100;

#[derive(Default)]
pub(super) struct Disks {
    bad: BTreeSet<NodeId>,
    crowding: Crowding,
    histories: BTreeMap<NodeId, DiskHistory>,
    unsaved: BTreeSet<NodeId>,
    next_save: Duration,
}

impl Disks {
    pub fn hear(&mut self, node: NodeId, boot: u64, report: &ReplicaReport) {
        match report.is_disk_bad() {
            true => self.bad.insert(node),
            false => self.bad.remove(&node),
        };
        self.crowding.hear(node, report.disk_space);
        if self.histories.entry(node).or_default().hear(boot, report.journal) {
            self.unsaved.insert(node);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.bad.remove(&node);
        self.crowding.hear(node, None);
        self.histories.remove(&node);
        self.unsaved.remove(&node);
    }
}

impl Membership {
    pub fn inherit_disk(&mut self, node: NodeId, history: DiskHistory) {
        self.disks.histories.insert(node, history);
    }

    pub fn bad_disks(&self) -> impl Iterator<Item = NodeId> {
        self.disks.bad.iter().copied()
    }

    pub fn crowded_disks(&self) -> impl Iterator<Item = NodeId> {
        self.disks.crowding.crowded()
    }

    /// Has the roster allow for what nodes have reported of their disks.
    pub fn review_disks(&mut self) {
        self.roster.set_bad_disks(self.bad_disks().collect());
        self.roster.set_may_be_alone(self.is_single_machine());
    }

    /// The histories that are due to be saved.
    pub fn take_disk_histories(&mut self, now: Duration) -> Vec<(NodeId, &DiskHistory)> {
        let Disks { histories, unsaved, next_save, .. } = &mut self.disks;
        if now < *next_save {
            return Vec::new();
        }
        *next_save = now + Duration::from_secs(unsaved.len().div_ceil(SAVES_PER_S) as u64);
        std::mem::take(unsaved).into_iter().map(|node| (node, &histories[&node])).collect()
    }

    /// Whether the holder has restarted, and cannot show that its disk has all that it had.
    pub fn may_have_old_disk(&self, holder: &Holder) -> bool {
        let present_boot = self[holder.node].member.spec.boot;
        let unknown = DiskHistory::default();
        let history = self.disks.histories.get(&holder.node).unwrap_or(&unknown);
        !history.has_writes_of(holder.boot, present_boot)
    }
}
