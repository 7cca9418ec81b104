//! Makes room for the threads of a draining node, once moves alone have failed to.
//!
//! A tenant within its share has borrowers suspended on other nodes, and the planner then moves its threads
//! there. A borrower's own threads are suspended where they are.
//!
//! Invariant: nothing is suspended for the sake of a thread, or a tenant, that the nodes which stay could not hold even alone.

use super::Snapshot;
use super::room::Room;
use super::victims::{Claimant, Ground};

/// One plan finds room for so many threads of a group.
const MOST_THREADS: u64 = 256;

pub(super) fn make_room(room: &mut Room, claimant: &Claimant, snapshot: &Snapshot) {
    for &index in &claimant.job.stranded {
        let bytes = snapshot.groups[index].each_bytes;
        let is_large_enough =
            |at| snapshot.takes(claimant.job, at) && snapshot.nodes[at].memory_bytes >= bytes;
        if !claimant.fits_alone || !(0..snapshot.nodes.len()).any(is_large_enough) {
            continue;
        }
        for _ in 0..room.threads_of(index).min(MOST_THREADS) {
            let mut claimant = claimant.asking(room, 0, false, 0.0);
            (claimant.is_urgent, claimant.may_take_turn) = (true, false);
            if room.threads_of(index) > 0
                && room.house(&claimant, bytes, &[]).is_none()
                && claimant.job.may_suspend
                && claimant.excess_bytes(room, claimant.job) > 0
            {
                room.suspend(&claimant, index, Ground::Turn, bytes);
            }
        }
    }
}
