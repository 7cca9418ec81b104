//! Threads spawn threads, learn how they ended, and leave nothing behind.

use crate::support::{TestCluster, launch, programs::rust, sorted_lines, until};

#[test]
fn a_tree_of_spawns_is_born_once_and_reports_on_one_channel_while_its_roots_move() {
    let cluster = TestCluster::start(3);
    let job = cluster.submit(&launch(&rust("tree"), 2, &["4", "3"]));
    cluster.shuffle(job);

    let stdout = cluster.succeeded(job);
    let mut lines = sorted_lines(&stdout);
    assert_eq!(lines[..2], ["rank 0 counted 121", "rank 1 counted 121"]);
    assert_eq!(lines.len(), 2 + 2 * 121);
    lines.dedup();
    assert_eq!(lines.len(), 2 + 2 * 121);
}

#[test]
fn a_join_says_how_the_child_ended_and_the_job_goes_on() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&rust("joins"), 1, &[]));
    let expected = [
        "return: Ok(())",
        "panic: Err(Panicked(\"on purpose\"))",
        "exit: Err(Exited { status: 7, reason: None })",
        "segfault: true",
        "overflow: true",
        "last words: last",
        "ended: true",
        "mail to the ended: dropped",
        "channel of a panicked thread: Err(RecvError)",
        "detached: reaped",
        "timeout: None",
    ];
    assert_eq!(Vec::from_iter(cluster.succeeded(job).lines()), expected);
}

#[test]
fn thousands_of_threads_from_64_kib_to_2_gib_come_and_go_while_their_parents_move() {
    let cluster = TestCluster::with(4, |layout| {
        // The heaps are charged in full, but hardly touched.
        layout.nodes.iter_mut().for_each(|node| node.memory_bytes = 64 << 30);
    });
    let job = cluster.submit(&launch(&rust("churn"), 4, &["500", "8", "2048"]));
    cluster.shuffle(job);

    let joined = Vec::from_iter((0..4).map(|rank| format!("rank {rank} joined 500")));
    assert_eq!(sorted_lines(&cluster.succeeded(job)), joined);
    assert_eq!(cluster.threads_restored(), 0);
    until("every node is empty", || {
        let nodes = cluster.client().nodes().unwrap();
        nodes.iter().all(|node| (node.threads, node.memory_bytes) == (0, 0))
    });
}
