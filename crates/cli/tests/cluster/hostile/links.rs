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

/// The process's mappings of links' memory: each one's inode, and whether any of it is resident.
fn rings(pid: u32) -> Vec<(String, bool)> {
    let maps = fs::read_to_string(format!("/proc/{pid}/smaps")).unwrap_or_default();
    let lines = Vec::from_iter(maps.lines());
    let word = |line: &str, nth| line.split_whitespace().nth(nth).unwrap().to_owned();
    let describe = |at: usize| {
        let resident = lines[at..].iter().find(|line| line.starts_with("Rss:"))?;
        Some((word(lines[at], 4), word(resident, 1) != "0"))
    };
    (0..lines.len())
        .filter(|&at| lines[at].contains("tidewater-link"))
        .filter_map(describe)
        .collect()
}

#[test]
fn memory_that_two_workers_share_is_theirs_alone_and_cannot_be_hoarded() {
    let scene = Scene::with(3, "--max-threads 8", |layout| {
        layout.nodes[1].machine = layout.nodes[0].machine.clone();
    });
    let cluster = &scene.cluster;
    let job = cluster.submit(&Launch { ranks: 2, ..hostile(&["rings"]) });
    cluster.running(job);
    for (rank, node) in [(0, "node-0"), (1, "node-1")] {
        cluster.client().move_threads(job, node, Some(vec![rank])).unwrap();
    }
    until("they have talked on after the noise", || {
        cluster.alive(job);
        cluster.stdout(job).matches("done\n").count() == 2
    });
    let report = String::from_utf8(cluster.stdout_of(job, 0)).unwrap();
    assert!(report.lines().all(|line| line == "done" || line.starts_with("refused")), "{report}");

    until("they share new memory, and the mapping that one kept is empty", || {
        let mut held = Vec::from_iter(scene.workers(job).into_iter().flat_map(rings));
        held.sort_by_key(|(_, is_resident)| *is_resident);
        matches!(&held[..], [(_, false), one, other] if one == other && one.1)
    });
    let nodes = ["node-0", "node-1", "node-2"].map(|node| cluster.pid(node).unwrap());
    let others = scene.workers(scene.bystander).into_iter().chain(nodes);
    assert_eq!(Vec::from_iter(others.flat_map(rings)), []);
    scene.assert_unharmed();
}
