//! What the scheduler does with nobody calling `move`. Nodes have a small part of a CPU each, so
//! that even a small, busy machine can deliver all that they declare.

use crate::support::{TestCluster, eventually, launch, programs::behave, system::cpu_time, until};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs, thread,
    time::{Duration, Instant},
};
use tidewater_client::Launch;
use tidewater_model::{JobId, api::ThreadInfo};

fn cluster(nodes: usize, cpus: f64, tenants: &[(&str, f64)]) -> TestCluster {
    let cluster =
        TestCluster::with(nodes, |layout| layout.nodes.iter_mut().for_each(|n| n.cpus = cpus));
    for (name, weight) in tenants {
        cluster.tidewater(&format!("tenant add {name} --weight {weight}")).ok();
    }
    cluster
}

fn spinners(tenant: &str, ranks: u64) -> Launch {
    Launch { tenant: Some(tenant.into()), ..launch(&behave(), ranks, &["spin"]) }
}

/// How many of the job's threads each node has.
fn spread(cluster: &TestCluster, job: JobId) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for thread in cluster.running(job) {
        *counts.entry(thread.node.unwrap()).or_default() += 1;
    }
    counts
}

/// The CPU seconds of the job's workers, by the kernel's accounting.
fn cpu_s(cluster: &TestCluster, job: JobId) -> f64 {
    let is_its = |pid: &u32| {
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command.contains(&job.to_string())
    };
    let workers = cluster.layout().nodes.iter().flat_map(|node| cluster.workers(&node.name));
    workers.filter(is_its).map(|pid| cpu_time(pid).as_secs_f64()).sum()
}

/// Each job must get within 10% of these CPUs, in the one window that begins a moment from now.
#[track_caller]
fn assert_each_gets(cluster: &TestCluster, shares: &[(JobId, f64)]) {
    const SETTLING: Duration = Duration::from_secs(2);
    const WINDOW: Duration = Duration::from_secs(20);
    let read = || Vec::from_iter(shares.iter().map(|&(job, _)| cpu_s(cluster, job)));
    shares.iter().for_each(|&(job, _)| drop(cluster.running(job)));
    thread::sleep(SETTLING);
    let (since, before) = (Instant::now(), read());
    thread::sleep(WINDOW);
    let (elapsed_s, after) = (since.elapsed().as_secs_f64(), read());
    let got = Vec::from_iter(after.iter().zip(&before).map(|(a, b)| (a - b) / elapsed_s));
    let is_fair = got.iter().zip(shares).all(|(got, (_, due))| (got / due - 1.0).abs() <= 0.1);
    assert!(is_fair, "the jobs got {got:.3?} CPUs, and were due {shares:?}");
}

#[test]
fn idle_cpu_is_lent_and_taken_back_by_weight_whatever_the_thread_counts() {
    let cluster = cluster(2, 0.15, &[("borrower", 1.0), ("owner", 2.0)]);
    let borrower = cluster.submit(&spinners("borrower", 200));
    assert_each_gets(&cluster, &[(borrower, 0.3)]);
    let owner = cluster.submit(&spinners("owner", 2));
    assert_each_gets(&cluster, &[(borrower, 0.1), (owner, 0.2)]);
    cluster.client().cancel(owner).unwrap();
    assert_each_gets(&cluster, &[(borrower, 0.3)]);
}

#[test]
fn a_borrower_retreats_to_its_checkpoints_and_grows_back_with_no_thread_restarted() {
    let cluster = cluster(6, 0.05, &[("borrower", 1.0), ("owner", 1.0)]);
    let checkpoint_every = Some(Duration::from_secs(2));
    let borrower = cluster.submit(&Launch { checkpoint_every, ..spinners("borrower", 36) });

    let warm_nodes = |threads: &[ThreadInfo], node: &String| -> BTreeSet<String> {
        let there = threads.iter().filter(|thread| thread.node.as_ref() == Some(node));
        there.flat_map(|thread| thread.holders.clone()).filter(|holder| holder != node).collect()
    };
    let before = eventually("every thread has a checkpoint", || {
        Some(cluster.running(borrower))
            .filter(|all| all.iter().all(|t| t.checkpoint_age_s.is_some()))
    });
    assert_eq!(Vec::from_iter(spread(&cluster, borrower).into_values()), [6; 6]);

    let owner = cluster.submit(&spinners("owner", 12));
    until("the borrower is on half the nodes and a spare", || {
        spread(&cluster, borrower).len() <= 4
    });
    let kept = BTreeSet::from_iter(spread(&cluster, borrower).into_keys());
    let owners = BTreeSet::from_iter(spread(&cluster, owner).into_keys());
    assert!(owners.intersection(&kept).count() <= 2, "{owners:?} and {kept:?}");
    for taken in owners.difference(&kept) {
        assert!(warm_nodes(&before, taken).is_subset(&kept), "{before:?}");
    }
    assert!(cluster.running(owner).iter().all(|thread| thread.moves == 0));

    cluster.client().cancel(owner).unwrap();
    until("the borrower is spread again", || {
        let counts = spread(&cluster, borrower);
        counts.len() == 6 && counts.values().all(|count| (5..=7).contains(count))
    });
    assert_eq!(cluster.lines(borrower, 36), ["spinning"; 36]);
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn a_job_of_sleepers_displaces_nobody_but_a_node_that_returns_is_fed() {
    let cluster = cluster(4, 0.05, &[("busy", 1.0)]);
    let busy = cluster.submit(&spinners("busy", 24));
    cluster.running(busy);
    let sleepers = cluster.submit(&launch(&behave(), 2, &["nap", "1000"]));
    cluster.lines(sleepers, 10);
    assert!(cluster.running(busy).iter().all(|thread| thread.moves == 0));

    let node = &cluster.layout().nodes[0].name;
    cluster.tidewater(&format!("drain {node}")).ok();
    assert!(!spread(&cluster, busy).contains_key(node));
    cluster.tidewater(&format!("undrain {node}")).ok();
    until("the node has threads again", || spread(&cluster, busy).contains_key(node));
}

#[test]
fn threads_that_outgrow_their_node_together_are_spread_until_all_fit() {
    let cluster = TestCluster::with(3, |layout| {
        layout.nodes.iter_mut().for_each(|node| (node.cpus, node.memory_bytes) = (8.0, 256 << 20));
    });
    // One node has the CPUs for all six, so they start together. Each node can hold three.
    let job = cluster.submit(&launch(&behave(), 6, &["hold", "64"]));
    until("every thread has its memory", || {
        cluster.alive(job);
        (0..6).all(|rank| !cluster.stdout_of(job, rank).is_empty())
    });
    assert!(cluster.running(job).iter().any(|thread| thread.moves > 0));
    for node in cluster.client().nodes().unwrap() {
        assert!(node.memory_bytes <= node.memory_capacity_bytes, "{node:?}");
    }
}
