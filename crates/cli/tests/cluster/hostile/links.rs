//! What a worker can do with the connections that its node hands it.

use super::{Scene, hostile};
use crate::support::until;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use tidewater_client::Launch;

/// The inodes of the process's TCP sockets that are connected.
fn connections(pid: u32) -> Vec<String> {
    let table = fs::read_to_string(format!("/proc/{pid}/net/tcp")).unwrap_or_default();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    let connected =
        Vec::from_iter(rows.filter(|row| row[3] == "01").map(|row| format!("socket:[{}]", row[9])));
    let held = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let held = held.filter_map(|it| Some(fs::read_link(it.path()).ok()?.display().to_string()));
    held.filter(|target| connected.contains(target)).collect()
}

#[test]
fn a_link_leads_to_its_own_job_alone_and_ends_when_the_node_says() {
    let scene = Scene::with(2, "--max-threads 8", |_| ());
    let cluster = &scene.cluster;
    let job = cluster.submit(&Launch { ranks: 2, ..hostile(&["link"]) });
    cluster.running(job);
    for (rank, node) in [(0, "node-0"), (1, "node-1")] {
        cluster.client().move_threads(job, node, Some(vec![rank])).unwrap();
    }
    let links = || Vec::from_iter(scene.workers(job).into_iter().map(connections));
    let mut first = Vec::new();
    until("each worker has one link", || {
        first = links();
        first.len() == 2 && first.iter().all(|links| links.len() == 1)
    });

    until("both have tried everything", || {
        cluster.alive(job);
        cluster.stdout(job).matches("done\n").count() == 2
    });
    let report =
        String::from_utf8([0, 1].map(|rank| cluster.stdout_of(job, rank)).concat()).unwrap();
    assert!(report.lines().all(|line| line == "done" || line.starts_with("refused")), "{report}");
    until("the rubbish has cost them that link, and they have another", || {
        links().iter().all(|links| links.len() == 1 && !first.contains(links))
    });
    scene.assert_unharmed();

    // The worker of a node that has stopped still answers on its link, until its lease is over.
    let node = cluster.pid("node-1").unwrap() as i32;
    let signal = |signal| kill_process(Pid::from_raw(node).unwrap(), signal).unwrap();
    signal(Signal::STOP);
    until("the other node has ended the link", || links().iter().all(Vec::is_empty));
    signal(Signal::CONT);
}
