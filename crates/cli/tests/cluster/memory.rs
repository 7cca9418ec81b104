//! A node holds no more memory than it declared, and an owner gets the memory that it is due.

use crate::support::{
    TestCluster, launch,
    programs::{behave, compiled, rust},
    system::{page_faults, read_bytes, status_number},
    until,
};
use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};
use tidewater_client::Launch;
use tidewater_model::PAGE_BYTES;

const MIB: u64 = 1 << 20;

/// What the node and its workers cost the machine, by the kernel's count. Workers map the node's own
/// executable, and each of their threads the same program, so their files are not counted again.
fn held_bytes(cluster: &TestCluster, node: &str) -> u64 {
    let kib = |pid, field| status_number(pid, field).unwrap_or(0);
    let own = |pid| ["RssAnon", "RssShmem", "VmPTE"].map(|field| kib(pid, field));
    let Some(pid) = cluster.pid(node) else { return 0 };
    let processes = cluster.workers(node).into_iter().chain([pid]);
    (processes.flat_map(own).sum::<u64>() + kib(pid, "RssFile")) << 10
}

/// Runs `work`, and returns the most that any of the nodes held meanwhile.
fn peak_bytes(cluster: &TestCluster, nodes: &[&str], work: impl FnOnce() + Send) -> u64 {
    thread::scope(|scope| {
        let (work, mut peak) = (scope.spawn(work), 0);
        while !work.is_finished() {
            peak = nodes.iter().map(|node| held_bytes(cluster, node)).fold(peak, u64::max);
            thread::sleep(Duration::from_millis(1));
        }
        peak
    })
}

#[test]
fn a_full_node_stays_within_its_memory_while_large_heaps_come_and_go() {
    const DECLARED_BYTES: u64 = 1200 * MIB;
    let cluster = TestCluster::with(3, |layout| layout.nodes[0].memory_bytes = DECLARED_BYTES);
    cluster.tidewater("drain node-0").ok();
    let start = |ranks: u64, mib: &str| {
        let checkpoint_every = Some(Duration::from_secs(2));
        let job = cluster
            .submit(&Launch { checkpoint_every, ..launch(&behave(), ranks, &["hold", mib]) });
        until("it is full", || (0..ranks).all(|rank| !cluster.stdout_of(job, rank).is_empty()));
        job
    };
    let (large, lone, small) = (start(2, "500"), start(1, "500"), start(60, "4"));
    let goes = |job, rank, to| cluster.client().move_threads(job, to, Some(vec![rank])).is_ok();
    // The planner leaves alone a job that has been moved by hand. Otherwise it might fill the node first.
    for job in [large, lone, small] {
        until("it has been moved", || goes(job, 0, "node-1") && goes(job, 0, "node-2"));
    }
    cluster.tidewater("undrain node-0").ok();

    let peak = peak_bytes(&cluster, &["node-0"], || {
        assert!(goes(large, 0, "node-0") && goes(large, 1, "node-0"));
        assert!((0..60).any(|rank| !goes(small, rank, "node-0")), "the node never filled");
        // Three threads compete for two places, so one is always knocking when another leaves.
        let (visits, done) = (AtomicU64::new(0), AtomicBool::new(false));
        thread::scope(|scope| {
            for (job, rank, home) in
                [(large, 0, "node-1"), (large, 1, "node-2"), (lone, 0, "node-2")]
            {
                let (visits, done) = (&visits, &done);
                scope.spawn(move || {
                    while !done.load(Relaxed) {
                        if goes(job, rank, "node-0") {
                            thread::sleep(Duration::from_millis(500));
                            goes(job, rank, home);
                            done.store(visits.fetch_add(1, Relaxed) >= 12, Relaxed);
                        }
                    }
                });
            }
        });
    });
    assert!(peak <= DECLARED_BYTES, "the node held {} MiB", peak / MIB);
    assert!(peak > DECLARED_BYTES / 10 * 9, "only {} MiB were used", peak / MIB);
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn mail_and_its_checkpoints_stay_within_a_nodes_memory() {
    const DECLARED_BYTES: u64 = 400 * MIB;
    for (ranks, pieces, kib) in [(100, "200", "64"), (5, "20", "20000")] {
        let cluster = TestCluster::with(2, |layout| {
            layout.nodes.iter_mut().for_each(|node| node.memory_bytes = DECLARED_BYTES);
        });
        let spray = launch(&rust("spray"), ranks, &[pieces, kib]);
        let job =
            cluster.submit(&Launch { checkpoint_every: Some(Duration::from_millis(500)), ..spray });
        let peaks = thread::scope(|scope| {
            let watch = |node| {
                let cluster = &cluster;
                scope.spawn(move || peak_bytes(cluster, &[node], || drop(cluster.succeeded(job))))
            };
            ["node-0", "node-1"].map(watch).map(|peak| peak.join().unwrap())
        });
        eprintln!("the nodes held {:?} MiB", peaks.map(|peak| peak / MIB));
        assert!(peaks.iter().all(|&peak| peak <= DECLARED_BYTES), "the nodes held {peaks:?}");
        assert_eq!(cluster.threads_restored(), 0);
    }
}

/// The mail would not fit three times, nor twice beside the heap that it is sent from.
#[test]
fn a_thread_whose_mail_fills_its_node_is_saved_moved_and_restored_within_that_memory() {
    const DECLARED_BYTES: u64 = 600 * MIB;
    let cluster = TestCluster::with(4, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.memory_bytes = DECLARED_BYTES);
    });
    let checkpoint_every = Some(Duration::from_millis(500));
    let job = cluster.submit(&Launch { checkpoint_every, ..launch(&rust("unread"), 2, &["230"]) });
    let await_checkpoint = || {
        let checkpoints = || {
            let node = cluster.running(job).into_iter().find(|it| it.rank == Some(0))?.node;
            let nodes = cluster.client().nodes().unwrap();
            Some(nodes.iter().find(|it| Some(&it.name) == node.as_ref())?.counters.checkpoints)
        };
        let before = checkpoints().unwrap();
        until("its node has saved more", || checkpoints() > Some(before + 2));
    };
    let work = || {
        cluster.lines(job, 1);
        cluster.tidewater(&format!("move {job} --rank 1 --to node-3")).ok();
        cluster.tidewater(&format!("move {job} --rank 0 --to node-0")).ok();
        for to in ["node-1", "node-2"] {
            await_checkpoint();
            cluster.tidewater(&format!("move {job} --rank 0 --to {to}")).ok();
        }
        cluster.kill("node-2").unwrap();
        until("it has been restored", || cluster.threads_restored() > 0);
        await_checkpoint();
    };
    let peak = peak_bytes(&cluster, &["node-0", "node-1", "node-2", "node-3"], work);
    assert!(peak <= DECLARED_BYTES, "a node held {} MiB", peak / MIB);
    assert_eq!(cluster.threads_restored(), 1);
}

/// Packing the mail for each try would take all the worker's CPU, and the thread would never run.
#[test]
fn a_node_with_no_room_for_a_threads_mail_says_so_before_any_is_packed() {
    let cluster = TestCluster::with(3, |layout| layout.nodes[0].memory_bytes = 240 * MIB);
    cluster.tidewater("drain node-0").ok();
    let job =
        cluster.submit(&Launch { checkpoint_every: None, ..launch(&rust("unread"), 2, &["200"]) });
    cluster.lines(job, 1);
    let go = |to: &str| cluster.spawn(&format!("move {job} --rank 0 --to {to}"));
    go("node-1").finish().ok();
    cluster.tidewater("undrain node-0").ok();

    let source = cluster.pid("node-1").unwrap();
    let workers = cluster.workers("node-1");
    let faults = || workers.iter().map(|&pid| page_faults(pid)).sum::<u64>();
    let (before, faults_before) = (read_bytes(source), faults());
    for _ in 0..20 {
        go("node-0").finish().refused(&["node-0", "no room for thread 0's mail"]);
    }
    let copies = (read_bytes(source) - before) / (200 * MIB);
    assert!(copies < 5, "the node took the mail from its worker {copies} times");
    let copies = (faults() - faults_before) * PAGE_BYTES / (200 * MIB);
    assert!(copies < 5, "the worker copied the mail {copies} times");
    go("node-2").finish().ok();
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn a_thread_that_fits_does_not_wait_for_the_step_that_it_asks_for_ahead_of_need() {
    let cluster = TestCluster::with(2, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.memory_bytes = 1024 * MIB);
    });
    let capacity_mib = cluster.client().nodes().unwrap()[0].memory_capacity_bytes / MIB;
    // Each has a node to itself, with room for its last megabyte, but not for a step of 64.
    let mib = capacity_mib - 100;
    let ballast = cluster.submit(&launch(&behave(), 2, &["hold", "60"]));
    for rank in 0..2 {
        cluster.client().move_threads(ballast, &format!("node-{rank}"), Some(vec![rank])).unwrap();
    }
    until("they are full", || (0..2).all(|rank| !cluster.stdout_of(ballast, rank).is_empty()));
    let job = cluster.submit(&launch(&compiled("hold.c"), 1, &[&mib.to_string()]));
    until("it has its last megabyte", || cluster.running(job)[0].memory_bytes > (mib + 1) * MIB);
    let decisions = cluster.client().decisions(0).unwrap();
    assert!(!decisions.iter().any(|it| it.reason.contains("wait for")), "{decisions:?}");
}

#[test]
fn an_owners_large_threads_get_their_memory_from_a_borrower_that_has_most_of_every_node() {
    let cluster = TestCluster::with(4, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.memory_bytes = 2048 * MIB);
    });
    let start = |tenant: &str, ranks: u64, mib: u64| {
        cluster.tidewater(&format!("tenant add {tenant}")).ok();
        let hold = launch(&compiled("hold.c"), ranks, &[&mib.to_string()]);
        let job = cluster.submit(&Launch { tenant: Some(tenant.into()), ..hold });
        // Each takes one more megabyte once it has filled the rest.
        until(&format!("the {tenant} has its memory"), || {
            cluster.running(job).iter().all(|thread| thread.memory_bytes > (mib + 1) * MIB)
        });
        job
    };
    start("borrower", 16, 300);
    let owner = start("owner", 2, 800);
    let moves = cluster.alive(owner).moves;
    assert!(moves <= 4, "its threads were moved {moves} times on the way");
}
