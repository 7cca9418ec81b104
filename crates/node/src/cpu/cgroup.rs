//! Reads whether a quota of CPU has held the node back, under either version of cgroups.

use procfs::process::{MountInfo, Process};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// How often the node's cgroup has run out of its quota.
pub fn throttlings() -> Option<u64> {
    static FOLDER: LazyLock<Option<PathBuf>> = LazyLock::new(own_folder);
    let stat = std::fs::read_to_string(FOLDER.as_ref()?.join("cpu.stat")).ok()?;
    stat.lines().find_map(|line| line.strip_prefix("nr_throttled ")?.parse().ok())
}

/// In the hierarchy that has the `cpu` controller.
fn own_folder() -> Option<PathBuf> {
    let process = Process::myself().ok()?;
    let cgroups = process.cgroups().ok()?.0;
    let of_v1 = cgroups.iter().find(|it| it.controllers.iter().any(|name| name == "cpu"));
    let path = Path::new(&of_v1.or(cgroups.iter().find(|it| it.hierarchy == 0))?.pathname);
    let has_cpu = |mount: &&MountInfo| match of_v1 {
        Some(_) => mount.fs_type == "cgroup" && mount.super_options.contains_key("cpu"),
        None => mount.fs_type == "cgroup2",
    };
    (process.mountinfo().ok()?.0.iter().filter(has_cpu))
        .filter_map(|mount| Some(mount.mount_point.join(path.strip_prefix(&mount.root).ok()?)))
        .find(|folder| folder.join("cgroup.procs").exists())
}
