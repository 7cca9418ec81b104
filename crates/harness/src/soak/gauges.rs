//! What a soak watches. All but the addresses is read from the kernel.

use super::level::Gauge;
use super::{NODES, VICTIMS};
use crate::observe::process;
use std::{fs, os::unix::fs::MetadataExt, path::Path};
use tidewater_local::Cluster;

const MIB: f64 = (1 << 20) as f64;

/// Each gauge is a sum over the processes of one kind, or the largest if only one of them works.
pub fn read(cluster: &Cluster, address_bytes: u64) -> Vec<(Gauge, f64)> {
    let tier = |kind: &str, count| Vec::from_iter((0..count).map(|at| format!("{kind}-{at}")));
    let (nodes, controllers, etcd) = (tier("node", NODES), tier("controller", 3), tier("etcd", 3));
    let spared = || nodes.iter().filter(|name| !VICTIMS.contains(&name.as_str()));
    let node_pids = Vec::from_iter(spared().filter_map(|name| cluster.pid(name)));
    let workers = Vec::from_iter(nodes.iter().flat_map(|name| cluster.workers(name)));
    let heads = Vec::from_iter(controllers.iter().filter_map(|name| cluster.pid(name)));
    let members = Vec::from_iter(etcd.iter().flat_map(|name| cluster.workers(name)));

    let sum = |pids: &[u32], of: fn(u32) -> f64| pids.iter().copied().map(of).sum();
    let most = |pids: &[u32], of: fn(u32) -> f64| pids.iter().copied().map(of).fold(0.0, f64::max);
    let disk = |names: &[String], only: fn(&Path) -> bool| {
        names.iter().map(|name| disk_mib(&cluster.dir_of(name), only)).sum()
    };
    let logs = [&nodes[..], &controllers, &etcd].concat();
    let logs = logs.iter().filter_map(|name| Some(fs::metadata(cluster.log_of(name)).ok()?.len()));
    let held = |name, slack, value| (Gauge { name, slack, is_total: false }, value);
    vec![
        held("nodes: memory MiB", 3.0, sum(&node_pids, memory_mib)),
        held("nodes: descriptors", 12.0, sum(&node_pids, descriptors)),
        held("nodes: kernel threads", 6.0, sum(&node_pids, kernel_threads)),
        held("nodes: mappings", 30.0, sum(&node_pids, mappings)),
        held("nodes: disk MiB", 16.0, disk(&nodes, |_| true)),
        held("workers", 2.0, workers.len() as f64),
        held("workers: memory MiB", 8.0, sum(&workers, memory_mib)),
        held("workers: descriptors", 20.0, sum(&workers, descriptors)),
        held("workers: mappings", 100.0, sum(&workers, mappings)),
        held("leader: memory MiB", 2.0, most(&heads, memory_mib)),
        held("leader: descriptors", 4.0, most(&heads, descriptors)),
        held("leader: kernel threads", 4.0, most(&heads, kernel_threads)),
        // The output of ended jobs is kept for two weeks.
        held("controllers: disk MiB", 4.0, disk(&controllers, |_| true)),
        held("etcd: memory MiB", 8.0, most(&members, memory_mib)),
        held("etcd: catalog MiB", 2.0, disk(&etcd, |path| path.ends_with("snap/db"))),
        // Its own log grows by whole files of this size.
        held("etcd: disk MiB", 64.0, disk(&etcd, |_| true)),
        held("a job's addresses: MiB", 16.0, address_bytes as f64 / MIB),
        (
            Gauge { name: "logs: bytes a second", slack: 20.0, is_total: true },
            logs.sum::<u64>() as f64,
        ),
    ]
}

fn memory_mib(pid: u32) -> f64 {
    (process::memory_bytes(pid).unwrap_or(0) + process::anonymous_file_bytes(pid)) as f64 / MIB
}

fn descriptors(pid: u32) -> f64 {
    fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count) as f64
}

fn kernel_threads(pid: u32) -> f64 {
    fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count) as f64
}

fn mappings(pid: u32) -> f64 {
    fs::read_to_string(format!("/proc/{pid}/maps")).map_or(0, |maps| maps.lines().count()) as f64
}

fn disk_mib(path: &Path, only: fn(&Path) -> bool) -> f64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_mib(&entry.path(), only)).sum(),
        Err(_) if only(path) => fs::metadata(path).map_or(0, |it| it.blocks() * 512) as f64 / MIB,
        Err(_) => 0.0,
    }
}
