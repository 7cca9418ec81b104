//! Losing one controller stops no thread: another takes over before any lease lapses.
//!
//! Slow syncs under etcd let leases lapse with no fault at all, which is a known issue. So these
//! clusters lie in `TMPDIR`, where the suite gives this step a disk of its own. `controllers` has the
//! same faults on a real disk.

use crate::controllers::{
    a_lease_lapsed, in_cells, lose_each_in_turn, lose_stewards_and_leaders_in_turn,
};
use crate::support::TestCluster;
use tempfile::tempdir;

#[test]
fn losing_any_one_controller_or_etcd_member_stops_no_thread() {
    let cluster = TestCluster::in_folder(tempdir().unwrap(), 3, |layout| layout.controllers = 3);
    lose_each_in_turn(&cluster);
    assert!(!a_lease_lapsed(&cluster));
}

#[test]
fn in_cells_losing_any_one_controller_stops_no_thread() {
    let cluster = in_cells(tempdir().unwrap());
    lose_stewards_and_leaders_in_turn(&cluster);
    assert!(!a_lease_lapsed(&cluster));
}
