//! Runs the shipped ledger, purses and memory shares against seeded jobs that want more than there is.
//!
//! No quota and no node may be passed, no request that can come to fit may be refused, and every job must end.

mod cluster;
mod queue;

use cluster::Cluster;
use rayon::prelude::*;

const SEEDS: u64 = 1_000;

#[test]
fn every_job_ends_and_no_limit_is_passed_while_memory_is_short_and_leaders_change() {
    let runs: Vec<_> = (0..SEEDS).into_par_iter().map(|seed| Cluster::new(seed).run()).collect();
    let (suspensions, takeovers) = runs.iter().fold((0, 0), |all, it| (all.0 + it.0, all.1 + it.1));
    assert!(
        suspensions > SEEDS && takeovers > SEEDS / 4,
        "{suspensions} and {takeovers} are too few"
    );
}

#[test]
fn every_job_ends_if_some_must_have_room_on_the_nodes_before_they_start() {
    (0..SEEDS).into_par_iter().for_each(|seed| _ = Cluster::new(seed).with_reserves().run());
}

#[test]
fn every_queued_job_that_fits_its_quota_alone_ends_through_crashes_and_no_other_does() {
    let waits: u64 = (0..SEEDS).into_par_iter().map(queue::run).sum();
    assert!(waits > SEEDS, "{waits} are too few");
}
