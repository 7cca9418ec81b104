//! Watches for what would make a local run's figures mean less, and notes it beside them.

use super::{Recorder, process::TICKS_PER_S};
use crate::{
    faults::Witnesses, figures::percentile, scenario::Fault, testbed::Testbed, trace::Outage,
};
use std::{fs, thread};

const PERIOD_S: f64 = 0.5;
const FULL_BYTES: u64 = 1 << 30;

/// The part of the machine's process ids that a run may let be used.
const TASKS_USED: f64 = 0.85;

/// Runnable tasks for each core, beyond which nodes cannot have had the CPUs that they declare.
const CROWDED: f64 = 1.25;

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// How long these cores have been idle, together.
pub fn idle_s(cores: &[usize]) -> Option<f64> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let ticks = stat.lines().filter_map(|line| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        // After user, nice and system time come idle time and waiting for a disk.
        let idle = times.split(' ').skip(3).take(2).filter_map(|it| it.parse::<f64>().ok());
        cores.contains(&core.parse().ok()?).then(|| idle.sum::<f64>())
    });
    Some(ticks.sum::<f64>() / TICKS_PER_S)
}

pub fn watch(recorder: &Recorder, testbed: &Testbed, witnesses: Option<&Witnesses>) {
    let declared: f64 = testbed.cluster.layout().nodes.iter().map(|node| node.cpus).sum();
    if declared > cores() as f64 && testbed.pinned_cores().is_empty() {
        recorder.note(format!("the nodes declare {declared} CPUs, but there are only {}", cores()));
    }
    let most_tasks = fs::read_to_string("/proc/sys/kernel/pid_max").unwrap_or_default();
    let most_tasks = most_tasks.trim().parse::<f64>().ok();
    let mut runnable = Vec::new();
    recorder.every(PERIOD_S, || {
        for (name, status) in testbed.cluster.take_exits() {
            let had_notice =
                |it: &Outage| it.fault == Fault::Preempt && testbed.node_name(it.node) == name;
            if status.success() && recorder.trace().outages.iter().any(had_notice) {
                continue;
            }
            recorder
                .note(format!("{name} DIED unasked ({status}); its log is in target/bench/logs"));
            witnesses.inspect(|it| it.note_death(name, status.to_string()));
        }
        let disk = rustix::fs::statvfs(&testbed.cluster.layout().dir);
        if disk.is_ok_and(|disk| disk.f_bavail * disk.f_frsize < FULL_BYTES) {
            recorder.note("the disk was FULL, or within 1 GiB of it".into());
        }
        let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
        let tasks = |nth| load.split([' ', '/']).nth(nth).and_then(|it| it.parse::<f64>().ok());
        runnable.extend(tasks(3));
        if tasks(4).zip(most_tasks).is_some_and(|(all, most)| all > TASKS_USED * most) {
            recorder.note(
                "GAVE UP: the machine is running out of process ids; raise kernel.pid_max".into(),
            );
            recorder.stop();
        }
    });
    let usual = percentile(runnable, 0.5).unwrap_or(0.0);
    // The count is of the whole machine's tasks, even if this process may use only part of it.
    let processors = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let all_cores = processors.lines().filter(|line| line.starts_with("processor")).count();
    if usual > CROWDED * all_cores as f64 {
        recorder.note(format!("the machine was crowded: {usual} tasks wanted {all_cores} cores"));
    }
}
