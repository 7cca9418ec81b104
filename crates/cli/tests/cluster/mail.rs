//! Messages arrive once and in order while both ends keep moving, in bounded memory.
//!
//! The programs check every byte that they receive, and panic on a wrong one.

use crate::support::programs::{compiled, rust};
use crate::support::{TestCluster, launch, sorted_lines, system, until};
use tidewater_client::Launch;

/// Runs the job under forced moves until there have been `moves`. Each rank must print `line`.
fn while_moving(job: &Launch, moves: u64, line: impl Fn(u64) -> String) {
    let cluster = TestCluster::start(4);
    let mut moved = 0;
    while moved < moves {
        let id = cluster.submit(job);
        moved += cluster.shuffle(id).moves;
        assert_eq!(sorted_lines(&cluster.succeeded(id)), Vec::from_iter((0..job.ranks).map(&line)));
    }
    // A thread that was lost and run again would have printed the same.
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn every_message_of_a_storm_arrives_once_and_in_order_while_all_its_ranks_move() {
    let storm = launch(&rust("storm"), 8, &["200"]);
    while_moving(&storm, 1000, |rank| format!("rank {rank} received 1600"));
}

#[test]
fn a_move_in_the_middle_of_a_large_message_loses_none_of_it() {
    let swap = launch(&rust("swap"), 2, &["6", "10"]);
    while_moving(&swap, 40, |rank| format!("rank {rank} swapped 10"));
}

#[test]
fn two_threads_that_each_send_hundreds_of_megabytes_and_then_receive_both_finish() {
    let cluster = TestCluster::start(3);
    let job = cluster.submit(&launch(&rust("swap"), 2, &["300", "2"]));
    cluster.running(job);
    for (rank, node) in [(0, "node-0"), (1, "node-1"), (0, "node-2"), (1, "node-0")] {
        if let Err(error) = cluster.client().move_threads(job, node, Some(vec![rank])) {
            assert!(cluster.client().job(job).unwrap().state.has_ended(), "{error}");
        }
    }
    assert_eq!(sorted_lines(&cluster.succeeded(job)), ["rank 0 swapped 2", "rank 1 swapped 2"]);
}

#[test]
fn a_slow_receiver_blocks_its_senders_and_still_gets_the_message_that_it_waits_for() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&rust("flood"), 6, &["400"]));
    let mut peak_kib = 0;
    until("the job ends", || {
        let workers = ["node-0", "node-1"].into_iter().flat_map(|node| cluster.workers(node));
        let resident = workers.filter_map(|worker| system::status_number(worker, "RssAnon"));
        peak_kib = peak_kib.max(resident.sum());
        cluster.client().job(job).unwrap().state.has_ended()
    });
    assert_eq!(cluster.succeeded(job), "received 1600 MiB\n");
    assert!(peak_kib < 800 << 10, "the workers held {peak_kib} KiB");
}

#[test]
fn replies_that_wait_for_the_log_arrive_too() {
    let cluster = TestCluster::start(3);
    let job = cluster.submit(&launch(&rust("pingpong"), 4, &["100", "8", "any"]));
    cluster.shuffle(job);
    assert_eq!(cluster.succeeded(job).matches("round trip").count(), 2);
}

#[test]
fn a_c_program_gets_the_same_through_the_header() {
    while_moving(&launch(&compiled("ring.c"), 4, &["500"]), 20, |rank| format!("rank {rank} ok"));
}

#[test]
fn a_program_that_needs_the_cluster_says_so_when_started_directly() {
    let output = std::process::Command::new(rust("storm")).arg("1").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("start it with `tidewater run`"));
}

#[test]
fn mail_stays_within_its_tenants_quota_and_gives_it_back() {
    const QUOTA_BYTES: u64 = 64 << 20;
    let cluster = TestCluster::start(2);
    cluster.tidewater("tenant set default --max-memory 64MiB").ok();
    let charged =
        || cluster.client().nodes().unwrap().iter().map(|node| node.memory_bytes).sum::<u64>();
    // Left alone, 4 MiB would wait in each of 39 inboxes, and as much again with their sender.
    let job = cluster.submit(&launch(&rust("spray"), 40, &["96", "64"]));
    let (mut peak_kib, mut peak_charge) = (0, 0);
    until("the job ends", || {
        let workers = ["node-0", "node-1"].into_iter().flat_map(|node| cluster.workers(node));
        let resident = workers.filter_map(|worker| system::status_number(worker, "RssAnon"));
        (peak_kib, peak_charge) = (peak_kib.max(resident.sum()), peak_charge.max(charged()));
        cluster.client().job(job).unwrap().state.has_ended()
    });
    assert_eq!(cluster.succeeded(job).lines().count(), 39);
    assert!(peak_charge > QUOTA_BYTES / 2, "the nodes counted only {peak_charge} bytes");
    assert!(peak_kib << 10 < 3 * QUOTA_BYTES, "the workers held {peak_kib} KiB");
    until("nothing is charged", || charged() == 0);
}

#[test]
fn a_broadcast_far_beyond_the_quota_leaves_its_receivers_memory_to_receive_it_in() {
    let cluster = TestCluster::start(3);
    cluster.tidewater("tenant set default --max-memory 512MiB").ok();
    let job = cluster.submit(&launch(&rust("spray"), 5, &["20", "20000"]));
    assert_eq!(cluster.succeeded(job).lines().count(), 4);
}

#[test]
fn a_message_that_the_quota_could_never_hold_fails_the_job_and_says_so() {
    let cluster = TestCluster::start(1);
    cluster.tidewater("tenant set default --max-memory 256MiB").ok();
    let run = format!("run -n 2 '{}' 100 1", rust("swap").display());
    cluster.tidewater(&run).refused(&["no room for a message of 100"]);
}
