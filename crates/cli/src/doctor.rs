//! `tidewater doctor`: whether this machine can be a node, and what it would go without.

use crate::show;
use anyhow::{Result, bail};
use rustix::process::{Resource, getrlimit};
use std::fs;

/// Each worker and each connection takes a few.
const ENOUGH_DESCRIPTORS: u64 = 8192;
/// The kernel's default, which is enough for some thousands of one job's threads on a node.
const ENOUGH_MAPPINGS: u64 = 65_530;

pub fn run() -> Result<()> {
    let features = tidewater_worker::probe();
    let descriptors = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let checks = [
        (
            features.dirty_tracking,
            "dirty page tracking",
            "every move and checkpoint will copy a thread's whole memory; it takes Linux 6.7, \
             and in a container a profile that allows userfaultfd",
        ),
        (
            features.userfault,
            "loading programs on demand",
            "each worker will hold all of its code and constants in memory, and load mapped inputs more slowly; \
             it takes a kernel and a container that allow userfaultfd",
        ),
        (
            features.landlock,
            "Landlock",
            "seccomp alone will keep workers from this machine's files; it takes Linux 5.13, \
             with `landlock` in the `lsm=` boot option",
        ),
        (
            features.cpu.can_mask,
            "CPUID faulting",
            "a job that starts here can move only to identical processors",
        ),
        (
            descriptors >= ENOUGH_DESCRIPTORS,
            "at least 8192 open files",
            "a busy node may run out; raise `ulimit -Hn`, or LimitNOFILE under systemd",
        ),
        (
            getrlimit(Resource::Fsize).current.is_none(),
            "files of any size",
            "the node's disk will count as full once a file reaches the limit; lift `ulimit -f`, or LimitFSIZE under systemd",
        ),
        (
            setting("vm/max_map_count").is_none_or(|most| most >= ENOUGH_MAPPINGS),
            "enough memory mappings",
            "fewer threads will fit; run `sysctl vm.max_map_count=1048576`",
        ),
        (
            setting("vm/overcommit_memory") != Some(2) && getrlimit(Resource::As).current.is_none(),
            "unlimited address space",
            "workers reserve far more addresses than they use; \
             run `sysctl vm.overcommit_memory=0`, and lift `ulimit -v`",
        ),
        (
            tidewater_worker::can_leave_idle_class(),
            "the right to restore a priority",
            "a node will pace its workers, which leaves some CPU idle; \
             raise `ulimit -e` to 20, as the supplied systemd unit does",
        ),
    ];
    for (present, what, otherwise) in checks {
        match present {
            true => show::line(format_args!("ok       {what}"))?,
            false => show::line(format_args!("missing  {what}: {otherwise}"))?,
        }
    }
    show_cpu_shares()?;
    if let Some(missing) = features.missing {
        bail!("this machine cannot be a node, because it lacks {missing}");
    }
    show::line(format_args!("This machine can be a node. It is x86-64-v{}.", features.cpu.level))
}

fn show_cpu_shares() -> Result<()> {
    use tidewater_node::Sharing;
    for (pid, sharing) in tidewater_node::running_nodes() {
        let way = match sharing {
            Sharing::Arbiter => "has an arbiter hand out its cores",
            Sharing::Pacing => "paces its workers; its log says why",
        };
        show::line(format_args!("running  the node with pid {pid} {way}"))?;
    }
    Ok(())
}

fn setting(name: &str) -> Option<u64> {
    fs::read_to_string(format!("/proc/sys/{name}")).ok()?.trim().parse().ok()
}
