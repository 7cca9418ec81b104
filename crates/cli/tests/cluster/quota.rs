//! Nothing is overcommitted however many race for it, and what is freed can be used again.

use crate::support::{
    TestCluster, eventually, launch,
    programs::{behave, rust},
    until,
};
use std::{thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{JobId, api::ThreadPhase};

const MIB: u64 = 1 << 20;
const RANKS: u64 = 8;

fn greedy(args: &[&str]) -> Launch {
    launch(&rust("greedy"), RANKS, args)
}

/// Waits until every rank has been refused, and returns how much they got between them.
#[track_caller]
fn total_taken(cluster: &TestCluster, job: JobId) -> u64 {
    let lines = cluster.lines(job, RANKS as usize);
    lines.iter().map(|line| line.split(' ').nth(3).unwrap().parse::<u64>().unwrap()).sum()
}

/// Until its last page has gone, both of its nodes hold quota for it.
#[test]
fn a_thread_that_has_just_moved_is_refused_nothing_within_its_quota() {
    let cluster = TestCluster::with(2, |layout| {
        for node in &mut layout.nodes {
            node.args.extend(["--move-method=post", "--link=400Mbit"].map(String::from));
        }
    });
    cluster.tidewater("tenant set default --max-memory 280MiB").ok();
    let gulp = launch(&behave(), 1, &["gulp", "150"]);
    let job = cluster.submit(&Launch { checkpoint_every: None, ..gulp });
    cluster.lines(job, 1);
    cluster.move_on(job);
    cluster.next_lines(job, 2);
}

#[test]
fn of_many_jobs_that_race_for_a_quota_exactly_those_that_fit_are_admitted() {
    let cluster = TestCluster::start(3);
    cluster.tidewater("tenant set default --max-threads 10").ok();
    let job = launch(&behave(), 3, &["idle"]);
    for _ in 0..3 {
        let outcomes = thread::scope(|scope| {
            let racers = [(); 16].map(|()| scope.spawn(|| cluster.client().start(&job)));
            racers.map(|racer| racer.join().unwrap())
        });
        assert_eq!(outcomes.iter().flatten().count(), 3, "{outcomes:?}");
        for outcome in outcomes {
            match outcome {
                Ok(admitted) => drop(cluster.client().cancel(admitted.id).unwrap()),
                Err(refusal) => {
                    let numbers = "asked for 3 more threads but has quota left for 1 of 10";
                    assert!(refusal.to_string().contains(numbers), "{refusal}");
                }
            }
        }
    }
}

#[test]
fn spawns_that_race_from_every_node_get_the_whole_quota_and_no_more() {
    let cluster = TestCluster::start(4);
    cluster.tidewater("tenant set default --max-threads 300").ok();
    for _ in 0..2 {
        let job = cluster.submit(&greedy(&["threads"]));
        assert_eq!(RANKS + total_taken(&cluster, job), 300);
        until("every child is recorded", || cluster.alive(job).threads == 300);
        let refusal = cluster.stdout(job);
        assert!(refusal.contains("of 300") && refusal.contains("--max-threads"), "{refusal}");
        cluster.client().cancel(job).unwrap();
    }
}

/// A restored thread spawns the children that its log names, and they must have been kept room for.
#[test]
fn spawns_that_are_replayed_still_count_against_the_quota() {
    let cluster = TestCluster::start(3);
    cluster.tidewater("tenant set default --max-threads 300").ok();
    for node in ["node-0", "node-1", "node-2"].repeat(2) {
        let job = cluster.submit(&greedy(&["threads"]));
        until("spawning is under way", || cluster.alive(job).threads > 3 * RANKS);
        cluster.restart(node).unwrap();
        assert_eq!(RANKS + total_taken(&cluster, job), 300);
        cluster.client().cancel(job).unwrap();
        cluster.wait_until_up().unwrap();
    }
}

#[test]
fn allocations_that_race_from_every_node_get_nearly_the_whole_quota_and_no_more() {
    let cluster = TestCluster::start(4);
    cluster.tidewater("tenant set default --max-memory 2GiB").ok();
    for _ in 0..2 {
        let job = cluster.submit(&greedy(&["memory", "16"]));
        let taken_mib = 16 * total_taken(&cluster, job);
        // Each rank may have been refused while its node held part of one more piece.
        assert!((2048 - RANKS * 32..=2048).contains(&taken_mib), "{taken_mib} MiB");
        cluster.client().cancel(job).unwrap();
    }
}

#[test]
fn a_job_beyond_what_the_cluster_can_hold_is_refused_whatever_its_quota() {
    let cluster = TestCluster::with(2, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.memory_bytes = 512 * MIB);
    });
    let run = |n: u64| cluster.tidewater(&format!("run -d -n {n} '{}' idle", behave().display()));
    run(100_000).refused(&["cluster has room for", "add nodes"]);

    let job = cluster.submit(&greedy(&["memory", "16"]));
    let taken_mib = 16 * total_taken(&cluster, job);
    assert!((512..1024).contains(&taken_mib), "{taken_mib} MiB");
    for node in cluster.client().nodes().unwrap() {
        assert!(node.memory_bytes <= node.memory_capacity_bytes, "{node:?}");
    }
    let queued = cluster.client().job(run(1_000).job()).unwrap();
    assert!(queued.threads == 0 && queued.waiting.is_some(), "{queued:?}");
    cluster.client().cancel(job).unwrap();
    cluster.running(queued.id);
}

#[test]
fn quota_is_neither_forgotten_nor_leaked_when_the_controller_and_then_a_node_die() {
    let cluster = TestCluster::start(4);
    cluster.tidewater("tenant set default --max-memory 2GiB").ok();
    let first = cluster.submit(&greedy(&["memory", "32"]));
    let first_mib = 32 * total_taken(&cluster, first);
    // There is room for the second job to start, and for little else.
    cluster.tidewater("tenant set default --max-memory 2560MiB").ok();

    cluster.restart("controller-0").unwrap();
    let victim = cluster.running(first).remove(0).node.unwrap();
    cluster.kill(&victim).unwrap();
    let second =
        eventually("a job is admitted", || cluster.client().start(&greedy(&["memory", "8"])).ok());
    let both_mib = first_mib + 8 * total_taken(&cluster, second.id);
    assert!((2560 - RANKS * 32..=2560).contains(&both_mib), "{both_mib} MiB");
    cluster.alive(first);
}

#[test]
fn a_thread_that_would_outgrow_every_node_is_refused_instead_of_waiting() {
    let cluster = TestCluster::with(3, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.memory_bytes = 256 * MIB);
    });
    let job = cluster.submit(&launch(&rust("greedy"), 1, &["memory", "16"]));
    // A node of that size keeps 52 MiB for itself.
    assert_eq!(cluster.lines(job, 1), ["rank 0 got 12"]);
    until("it is told why", || cluster.stderr(job).contains("the largest node has 204MiB"));
}

/// Nodes of these sizes, each with a job whose rank 0 has reserved so much. The first job has
/// small ranks too, so that its average misleads.
fn furnished(nodes: &[(u64, u64)], every: Option<Duration>) -> (TestCluster, Vec<JobId>) {
    let cluster = TestCluster::with(nodes.len(), |layout| {
        layout.nodes.iter_mut().zip(nodes).for_each(|(node, it)| node.memory_bytes = it.0 * MIB);
    });
    let furnish = |(at, (_, mib)): (usize, &(u64, u64))| {
        let ranks = if at == 0 { 10 } else { 1 };
        let job = launch(&behave(), ranks, &["reserve", &mib.to_string(), "0"]);
        let job = cluster.submit(&Launch { checkpoint_every: every, ..job });
        cluster.running(job);
        cluster.client().move_threads(job, &format!("node-{at}"), None).unwrap();
        job
    };
    // They grow only once all are in place.
    cluster.tidewater("tenant set default --max-memory 64MiB").ok();
    let jobs = Vec::from_iter(nodes.iter().enumerate().map(furnish));
    cluster.tidewater("tenant set default --max-memory 4GiB").ok();
    until("all have grown", || jobs.iter().all(|&job| !cluster.stdout_of(job, 0).is_empty()));
    (cluster, jobs)
}

#[track_caller]
fn assert_nothing_is_overcommitted(cluster: &TestCluster) {
    for node in cluster.client().nodes().unwrap() {
        assert!(node.memory_bytes <= node.memory_capacity_bytes, "{node:?}");
    }
}

/// Waits until rank 0 prints again after the loss of the first node, and returns where it is.
#[track_caller]
fn comes_back(cluster: &TestCluster, job: JobId) -> String {
    until("it is restored", || {
        assert_nothing_is_overcommitted(cluster);
        let threads = cluster.client().threads(job).unwrap();
        cluster.threads_restored() > 0 && threads.iter().all(|it| it.state == ThreadPhase::Running)
    });
    let before = cluster.stdout_of(job, 0).len();
    until("it goes on", || {
        assert_nothing_is_overcommitted(cluster);
        cluster.stdout_of(job, 0).len() > before + 50
    });
    cluster.running(job).remove(0).node.unwrap()
}

#[test]
fn a_lost_thread_that_fits_nowhere_waits_until_it_does_and_overcommits_no_node() {
    // Its charge is in its log, or in its checkpoint. Either way it has hardly any pages.
    for every in [None, Some(Duration::from_secs(1))] {
        let (cluster, jobs) = furnished(&[(512, 300), (512, 300), (512, 300)], every);
        thread::sleep(Duration::from_secs(2));
        cluster.kill("node-0").unwrap();
        until("the node is given up", || cluster.client().nodes().unwrap()[0].session.is_none());
        for _ in 0..50 {
            assert_nothing_is_overcommitted(&cluster);
            thread::sleep(Duration::from_millis(100));
        }
        cluster.client().cancel(jobs[2]).unwrap();
        comes_back(&cluster, jobs[0]);
    }
}

#[test]
fn small_threads_are_restored_although_only_a_large_one_outlived_them() {
    let (cluster, jobs) = furnished(&[(512, 300), (256, 1), (256, 1)], None);
    cluster.client().move_threads(jobs[0], "node-1", Some((1..10).collect())).unwrap();
    cluster.kill("node-1").unwrap();
    comes_back(&cluster, jobs[0]);
}

#[test]
fn a_lost_thread_finds_the_one_node_that_is_large_enough() {
    let (cluster, jobs) = furnished(&[(512, 300), (256, 1), (256, 1), (512, 100)], None);
    cluster.kill("node-0").unwrap();
    assert_eq!(comes_back(&cluster, jobs[0]), "node-3");
}

#[test]
fn room_is_made_for_a_lost_thread_when_free_memory_is_scattered() {
    let (cluster, jobs) = furnished(&[(512, 350), (512, 200), (512, 200)], None);
    cluster.kill("node-0").unwrap();
    comes_back(&cluster, jobs[0]);
}

#[test]
fn once_join_or_wait_returns_that_quota_is_free() {
    let cluster = TestCluster::start(3);
    // Exactly four ranks and eight children fit, and the heaps of eight children but not of nine.
    cluster.tidewater("tenant set default --max-threads 12 --max-memory 4GiB").ok();
    for (jobs, args) in [(1, ["100", "0"]), (1, ["30", "420"]), (10, ["1", "420"])] {
        for _ in 0..jobs {
            cluster.succeeded(cluster.submit(&launch(&rust("relay"), 4, &args)));
        }
    }
}
