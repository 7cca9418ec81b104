//! Chooses how a node keeps its tenants' shares, and tells `tidewater doctor` which way each running node has.

use super::arbiter::{Driver, TICKER_NAME};
use crate::Args;
use anyhow::{Context, ensure};
use procfs::process::{Process, Task};
use std::sync::Arc;
use tidewater_worker::{allowed_cores, can_leave_idle_class};

#[derive(Clone, Copy, Debug)]
pub enum Sharing {
    Arbiter,
    Pacing,
}

/// With `None` the node paces its workers, and has logged why.
pub fn start_arbiter(cpus: f64, args: &Args) -> Option<Arc<Driver>> {
    if args.cgroups {
        tracing::warn!("--cgroups has no effect, since an arbiter now divides whole cores");
    }
    let start = || {
        let cores = allowed_cores().len();
        ensure!(!args.no_arbiter, "it was started with --no-arbiter");
        ensure!(cpus == cores as f64, "it offers {cpus} CPUs, and runs on {cores}");
        ensure!(
            args.arbiter || can_leave_idle_class(),
            "it could not give runners their priority back; raise its `ulimit -e` to 20"
        );
        Driver::start().context("its arbiter could not start")
    };
    start()
        .inspect(|_| tracing::info!("an arbiter hands out this node's cores"))
        .inspect_err(|why| tracing::info!("this node paces its workers, since {why:#}"))
        .ok()
}

/// The process id of each node that is running on this machine, and how it keeps shares.
pub fn running_nodes() -> Vec<(i32, Sharing)> {
    let describe = |process: Process| {
        let words = process.cmdline().ok()?;
        let is_node = words.first()?.ends_with("tidewater") && words.get(1)? == "node";
        let is_arbiter = |task: Task| task.stat().is_ok_and(|it| it.comm == TICKER_NAME);
        let has_arbiter = is_node.then(|| process.tasks().ok())??.flatten().any(is_arbiter);
        Some((process.pid, if has_arbiter { Sharing::Arbiter } else { Sharing::Pacing }))
    };
    procfs::process::all_processes().into_iter().flatten().flatten().filter_map(describe).collect()
}
