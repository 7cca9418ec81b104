//! What the leader knows of the nodes' disks: which are bad, and which have lost nothing to a restart.

use super::State;
use crate::records::Key;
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
    pub crowded: BTreeSet<NodeId>,
    histories: BTreeMap<NodeId, DiskHistory>,
    unsaved: BTreeSet<NodeId>,
    next_save: Duration,
}

impl Disks {
    pub fn inherit(&mut self, node: NodeId, history: DiskHistory) {
        self.histories.insert(node, history);
    }

    pub fn hear(&mut self, node: NodeId, boot: u64, report: &ReplicaReport) {
        match report.is_disk_bad() {
            true => self.bad.insert(node),
            false => self.bad.remove(&node),
        };
        match report.is_disk_crowded {
            true => self.crowded.insert(node),
            false => self.crowded.remove(&node),
        };
        if self.histories.entry(node).or_default().hear(boot, report.journal) {
            self.unsaved.insert(node);
        }
    }

    pub fn bad(&self) -> impl Iterator<Item = NodeId> {
        self.bad.iter().copied()
    }
}

impl State {
    pub(super) fn save_disk_histories(&mut self) {
        let disks = &mut self.disks;
        if self.now >= disks.next_save {
            let pause_s = disks.unsaved.len().div_ceil(SAVES_PER_S);
            disks.next_save = self.now + Duration::from_secs(pause_s as u64);
            for node in std::mem::take(&mut disks.unsaved) {
                self.writes.put(Key::Disk(node), &disks.histories[&node]);
            }
        }
    }

    pub(super) fn forget_disk(&mut self, node: NodeId) {
        self.disks.bad.remove(&node);
        self.disks.crowded.remove(&node);
        self.disks.histories.remove(&node);
        self.disks.unsaved.remove(&node);
        self.writes.delete(Key::Disk(node));
    }

    /// Whether the holder has restarted, and cannot show that its disk has all that it had.
    pub(super) fn may_have_old_disk(&self, holder: &Holder) -> bool {
        let present_boot = self.nodes[&holder.node].member.spec.boot;
        let unknown = DiskHistory::default();
        let history = self.disks.histories.get(&holder.node).unwrap_or(&unknown);
        !history.has_writes_of(holder.boot, present_boot)
    }
}
