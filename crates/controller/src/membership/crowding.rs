//! Finds the disks that are filling up ahead of the rest, so that new copies go elsewhere.
//!
//! Invariant: disks with the same free space are never crowded, however full they are. Their copies then lie
//! where moves will want them, since to turn those away would make no room.

use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::NodeId;
use tidewater_protocol::wire::control::DiskSpace;

#[derive(Default)]
pub(super) struct Crowding {
    free_bytes: BTreeMap<NodeId, u64>,
    median_free_bytes: u64,
    /// The median is found again once there have been as many reports as there are disks.
    reports_since_median: usize,
    crowded: BTreeSet<NodeId>,
}

impl Crowding {
    pub fn hear(&mut self, node: NodeId, space: Option<DiskSpace>) {
        match space {
            Some(space) => self.free_bytes.insert(node, space.free_bytes),
            None => self.free_bytes.remove(&node),
        };
        self.reports_since_median += 1;
        if self.reports_since_median >= self.free_bytes.len() {
            let mut all = Vec::from_iter(self.free_bytes.values().copied());
            all.sort_unstable();
            self.median_free_bytes = all.get(all.len() / 2).copied().unwrap_or(0);
            self.reports_since_median = 0;
        }
        match space.is_some_and(|it| self.is_crowded(it)) {
            true => self.crowded.insert(node),
            false => self.crowded.remove(&node),
        };
    }

    /// A checkpoint needs as much room again to be replaced, and more copies come before others hear of this.
    /// Until that could fill a disk, it does not matter that others are larger.
    fn is_crowded(&self, DiskSpace { checkpoint_bytes, free_bytes }: DiskSpace) -> bool {
        free_bytes / 3 < checkpoint_bytes && free_bytes < self.median_free_bytes / 4 * 3
    }

    pub fn crowded(&self) -> impl Iterator<Item = NodeId> {
        self.crowded.iter().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each disk has so many GiB of checkpoints and so many free, and reports twice.
    fn crowded_after(crowding: &mut Crowding, disks: &[(u64, u64)]) -> Vec<u32> {
        let reports = || disks.iter().zip(0..);
        for (&(held, free), node) in reports().chain(reports()) {
            let space = DiskSpace { checkpoint_bytes: held << 30, free_bytes: free << 30 };
            crowding.hear(NodeId(node), Some(space));
        }
        crowding.crowded().map(|node| node.0).collect()
    }

    #[test]
    fn disks_that_are_all_well_filled_still_take_copies() {
        assert!(crowded_after(&mut Crowding::default(), &[(16, 8), (17, 7), (15, 9)]).is_empty());
    }

    #[test]
    fn a_disk_that_fills_first_is_crowded_until_the_others_have_caught_up() {
        let crowding = &mut Crowding::default();
        assert_eq!(crowded_after(crowding, &[(8, 16), (14, 10), (7, 17)]), [1]);
        assert!(crowded_after(crowding, &[(13, 11), (14, 10), (12, 12)]).is_empty());
    }

    #[test]
    fn a_small_disk_with_room_to_spare_is_not_crowded() {
        assert!(
            crowded_after(&mut Crowding::default(), &[(5, 4000), (5, 95), (5, 4000)]).is_empty()
        );
    }
}
