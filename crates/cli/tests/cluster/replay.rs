//! P3 across crashes: whatever a restored thread had let out, it does again, and nobody sees twice.

use crate::support::programs::{behave, rust};
use crate::support::{TestCluster, launch, sorted_lines, until};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_client::Launch;
use tidewater_model::{JobId, Recovery, api::JobState};

/// Runs the job again and again, until nodes have crashed under it this often. `check` is given
/// each run's output.
fn survives_crashes(job: &Launch, crashes: usize, check: impl Fn(&str)) {
    let cluster = TestCluster::start(4);
    let mut crashed = 0;
    while crashed < crashes {
        let id = cluster.submit(job);
        let mut progress = 0;
        while crashed < crashes {
            // Every third crash strikes as soon as the last one's victims have somewhere to replay.
            until("the job gets on", || {
                let info = cluster.client().job(id).unwrap();
                info.state.has_ended()
                    || info.progress > progress
                    || crashed % 3 == 2 && progress > 0
            });
            // And every third takes two nodes, so that senders and receivers die together.
            if !crash_hosts(&cluster, id, if crashed % 3 == 1 { 2 } else { 1 }) {
                break;
            }
            crashed += 1;
            progress = cluster.client().job(id).unwrap().progress;
        }
        check(&cluster.succeeded(id));
    }
}

/// Crashes and restarts nodes that have threads of the job, unless it has ended.
fn crash_hosts(cluster: &TestCluster, job: JobId, count: usize) -> bool {
    let mut hosts = BTreeSet::new();
    until("the job has a node or has ended", || {
        let threads = cluster.client().threads(job).unwrap();
        hosts = threads.into_iter().filter_map(|thread| thread.node).collect();
        !hosts.is_empty() || cluster.client().job(job).unwrap().state.has_ended()
    });
    let victims = hosts.iter().choose_multiple(&mut tidewater_seed::rng(), count);
    victims.iter().for_each(|node| cluster.kill(node).unwrap());
    victims.iter().for_each(|node| cluster.restart(node).unwrap());
    cluster.wait_until_up().unwrap();
    !victims.is_empty()
}

/// Each rank's steps must form one unbroken chain of states, and each child must speak once.
fn check_gossip(stdout: &str, ranks: usize, hops: usize) {
    let mut chains: BTreeMap<&str, (usize, &str)> = BTreeMap::new();
    let (mut children, mut done) = (BTreeSet::new(), 0);
    for line in stdout.lines() {
        match Vec::from_iter(line.split(' '))[..] {
            ["rank", rank, "step", step, before, after] => {
                let chain = chains.entry(rank).or_insert((0, "0"));
                assert_eq!((step.parse().unwrap(), before), *chain, "{line}");
                *chain = (chain.0 + 1, after);
            }
            ["child", ..] => assert!(children.insert(line), "twice: {line}"),
            ["rank", _, "done"] => done += 1,
            _ => panic!("a torn line: {line}"),
        }
    }
    let steps: usize = chains.values().map(|(steps, _)| steps).sum();
    assert_eq!((done, steps), (ranks, ranks * (hops + 1 + ranks)));
}

#[test]
fn sends_that_depend_on_order_timeouts_clocks_and_chance_are_never_taken_back() {
    survives_crashes(&launch(&rust("gossip"), 8, &["600"]), 9, |out| check_gossip(out, 8, 600));
}

#[test]
fn such_sends_hold_across_moves_too() {
    let cluster = TestCluster::start(4);
    let job = cluster.submit(&launch(&rust("gossip"), 8, &["200"]));
    cluster.shuffle(job);
    check_gossip(&cluster.succeeded(job), 8, 200);
}

#[test]
fn every_message_of_a_storm_arrives_once_and_in_order_while_nodes_crash() {
    survives_crashes(&launch(&rust("storm"), 6, &["2000"]), 6, |stdout| {
        let received = (0..6).map(|rank| format!("rank {rank} received 12000"));
        assert_eq!(sorted_lines(stdout), Vec::from_iter(received));
    });
}

#[test]
fn a_heap_that_is_checkpointed_at_every_step_comes_back_whole() {
    survives_crashes(&launch(&rust("counter"), 4, &["300", "4"]), 6, |stdout| {
        for rank in 0..4 {
            let prefix = format!("rank {rank} saved ");
            let steps = stdout.lines().filter_map(|line| line.strip_prefix(&prefix));
            assert!(steps.map(|step| step.parse::<u64>().unwrap()).eq(1..=300), "{stdout}");
        }
    });
}

#[test]
fn children_that_have_exited_are_still_joined_by_a_parent_that_rolled_back() {
    survives_crashes(&launch(&rust("churn"), 4, &["1000", "8", "128"]), 6, |stdout| {
        let joined = (0..4).map(|rank| format!("rank {rank} joined 1000"));
        assert_eq!(sorted_lines(stdout), Vec::from_iter(joined));
    });
}

#[test]
fn a_long_sleep_keeps_its_deadline_through_crashes() {
    ends_though_never_left_to_sleep_it_all(&["count", "1", "25000"], "0\n");
}

#[test]
fn short_sleeps_that_were_over_are_not_all_slept_again() {
    let expected = String::from_iter((0..250).map(|n| format!("{n}\n")));
    ends_though_never_left_to_sleep_it_all(&["count", "250", "100"], &expected);
}

/// The job sleeps for 25 s in all, and loses its node at least every 14. Two crashes should do.
fn ends_though_never_left_to_sleep_it_all(args: &[&str], expected: &str) {
    let cluster = TestCluster::start(3);
    let job = cluster.submit(&Launch { checkpoint_every: None, ..launch(&behave(), 1, args) });
    let ended = (0..12).any(|_| {
        let info = cluster.client().wait_for(job, Duration::from_secs(14)).unwrap();
        info.state.has_ended() || !crash_hosts(&cluster, job, 1)
    });
    assert!(ended, "each crash made it begin its sleep again");
    assert_eq!(cluster.succeeded(job), expected);
}

#[test]
fn a_program_that_escapes_the_log_fails_loudly_when_it_is_replayed() {
    fails_loudly(&[]);
}

#[test]
fn so_does_one_that_only_prints_what_escaped() {
    fails_loudly(&["print"]);
}

fn fails_loudly(args: &[&str]) {
    let cluster = TestCluster::start(3);
    // If both ranks rolled back with nothing printed, nobody would have seen what escaped.
    let recovery = args.is_empty().then_some(Recovery::Thread);
    let escaping = launch(&rust("escape"), 2, args);
    let job = cluster.submit(&Launch { checkpoint_every: None, recovery, ..escaping });
    for (rank, node) in [(0, "node-0"), (1, "node-1")] {
        cluster.running(job);
        cluster.client().move_threads(job, node, Some(vec![rank])).unwrap();
    }
    let progress = cluster.alive(job).progress;
    until("both have gone on", || cluster.alive(job).progress > progress + 200);

    cluster.kill("node-0").unwrap();

    let info = cluster.ended(job);
    assert_eq!(info.state, JobState::Failed);
    assert!(info.reason.as_ref().is_some_and(|reason| reason.contains("rdtsc")), "{info:?}");
}

/// The steps that a witness's rank has printed, which must form one unbroken chain of states.
fn unbroken_steps(cluster: &TestCluster, job: JobId, rank: u64) -> usize {
    let stdout = String::from_utf8(cluster.stdout_of(job, rank)).unwrap();
    let steps = stdout.lines().filter_map(|line| line.strip_prefix("step "));
    let steps = Vec::from_iter(steps.map(|line| Vec::from_iter(line.split(' '))));
    assert!(steps.windows(2).all(|pair| pair[0][2] == pair[1][1]), "{stdout}");
    steps.len()
}

#[test]
fn a_job_whose_ranks_keep_in_step_comes_to_recover_as_a_whole_and_can_still_spawn() {
    let cluster = TestCluster::start(3);
    let endless = launch(&rust("witness"), 3, &["talk-in-step", "1000000"]);
    let told = cluster.submit(&Launch { recovery: Some(Recovery::Thread), ..endless.clone() });
    let untold = cluster.submit(&endless);
    let spawning = cluster.submit(&launch(&rust("witness"), 3, &["talk-in-step", "120"]));
    until("it recovers as a whole", || cluster.alive(untold).recovery == Recovery::Job);
    assert_eq!(cluster.alive(told).recovery, Recovery::Thread);

    assert!(crash_hosts(&cluster, untold, 1));
    let steps = || (0..3).map(|rank| unbroken_steps(&cluster, untold, rank)).min().unwrap();
    let before = steps();
    until("every rank has gone on", || steps() > before + 20);

    assert!(cluster.succeeded(spawning).contains("homes "));
    assert!((0..3).all(|rank| unbroken_steps(&cluster, spawning, rank) == 120));
}
