//! A thread runs while pages of it are still only on its node's disk, and never knows.

use crate::support::{
    TestCluster, eventually, launch,
    programs::{compiled, rust},
    until,
};
use std::{fs::File, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{JobId, api::ArrivalInfo};

const MIB: u64 = 1 << 20;

fn arrivals(cluster: &TestCluster) -> Vec<ArrivalInfo> {
    let nodes = cluster.layout().nodes.iter();
    nodes.flat_map(|node| cluster.client().arrivals(&node.name, 0).unwrap()).collect()
}

/// A thread of 128 MiB that keeps to one of them, but for reading them all every few seconds.
fn mostly_cold(cluster: &TestCluster) -> JobId {
    let job = cluster.submit(&Launch {
        checkpoint_every: Some(Duration::from_millis(500)),
        ..launch(&rust("scribble"), 1, &["128", "1", "64", "random"])
    });
    cluster.lines(job, 1);
    await_checkpoint(cluster);
    job
}

fn await_checkpoint(cluster: &TestCluster) {
    let checkpoints = || -> u64 {
        cluster.client().nodes().unwrap().iter().map(|node| node.counters.checkpoints).sum()
    };
    let before = checkpoints();
    until("there is a fresh checkpoint", || checkpoints() > before + 1);
}

#[test]
fn unloaded_pages_can_be_unmapped_discarded_remapped_saved_and_sent_on() {
    // With two nodes every move is warm. With three, some read unloaded pages to send them.
    for (nodes, method) in [(2, "auto"), (2, "post"), (3, "auto")] {
        let cluster = TestCluster::with(nodes, |layout| {
            layout.nodes.iter_mut().for_each(|it| it.args.push(format!("--move-method={method}")));
        });
        let job = cluster.submit(&launch(&compiled("sparse.c"), 4, &["1000"]));
        cluster.shuffle(job);
        assert_eq!(cluster.succeeded(job), "intact\n".repeat(4));
        assert!(arrivals(&cluster).iter().any(|it| it.resident_at.is_none()));
        assert_eq!(cluster.threads_restored(), 0);
    }
}

#[test]
fn a_thread_is_restored_from_its_own_disk_before_its_pages_are_loaded() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&compiled("sparse.c"), 4, &["2000"]));
    cluster.running(job);
    let mut kills = 0;
    while kills < 3 && !cluster.client().job(job).unwrap().state.has_ended() {
        await_checkpoint(&cluster);
        for pid in cluster.workers(&format!("node-{}", kills % 2)) {
            let pid = rustix::process::Pid::from_raw(pid as i32).unwrap();
            let _ = rustix::process::kill_process(pid, rustix::process::Signal::KILL);
        }
        kills += 1;
    }
    assert_eq!(cluster.succeeded(job), "intact\n".repeat(4));
    assert!(cluster.threads_restored() > 0);
}

#[test]
fn pages_that_were_never_loaded_cost_nothing_on_the_way_back_and_the_rest_load_in_time() {
    let cluster = TestCluster::start(2);
    let job = mostly_cold(&cluster);
    let was_there_briefly = |it: &ArrivalInfo| it.resident_at.is_none();
    until("it has left a node before it was loaded", || {
        cluster.move_on(job);
        arrivals(&cluster).iter().any(was_there_briefly)
    });
    let moves = cluster.alive(job).moves as usize;
    until("the last move is listed", || arrivals(&cluster).len() >= moves);
    assert!(
        arrivals(&cluster).iter().all(|it| it.size_bytes > 128 * MIB && it.sent_bytes < 8 * MIB)
    );
    until("no page is left on a disk", || {
        cluster.client().nodes().unwrap().iter().all(|node| node.unloaded_bytes == 0)
    });
    cluster.next_lines(job, 2);
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn a_disk_that_is_lost_under_a_running_thread_costs_a_restore_and_no_answer() {
    let cluster = TestCluster::start(2);
    let job = mostly_cold(&cluster);
    // The thread may be quick enough to load everything first.
    eventually("the thread has been restored", || {
        let to = cluster.move_on(job);
        let heap = File::options().write(true).open(cluster.dir_of(&to).join("chains/heap"));
        heap.unwrap().set_len(0).unwrap();
        cluster.next_lines(job, 2);
        until("it has two copies again", || cluster.client().health().unwrap().safe);
        await_checkpoint(&cluster);
        (cluster.threads_restored() > 0).then_some(())
    });
}

#[test]
fn a_page_that_is_written_during_the_move_is_not_overwritten_by_the_preload() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&Launch {
        checkpoint_every: Some(Duration::from_secs(1)),
        ..launch(&rust("scribble"), 1, &["64", "64", "4", "random"])
    });
    cluster.lines(job, 1);
    until("three moves have been warm", || {
        await_checkpoint(&cluster);
        cluster.move_on(job);
        arrivals(&cluster).iter().filter(|it| it.sent_bytes < it.size_bytes).count() >= 3
    });
    cluster.next_lines(job, 2);
    assert_eq!(cluster.threads_restored(), 0);
}
