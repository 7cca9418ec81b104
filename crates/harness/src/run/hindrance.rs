//! Slows a node down without telling anybody, for the rest of the run.

use super::{Stage, faults::choose};
use crate::{
    observe::{disk_bytes, process},
    scenario::{Hindrance, Label},
    testbed::Testbed,
    trace::Hindered,
};
use anyhow::{Context, Result};
use rustix::{process::Pid, thread::sched_setaffinity};
use std::thread;
use tidewater_local::cores::{allowed, confine_to, set_of};

/// What is left of a slow link.
const LINK_PART: u64 = 10;

pub(super) fn inflict(stage: &Stage, hindrance: Hindrance, node: &Label) -> Result<()> {
    let recorder = stage.recorder;
    let testbed =
        stage.testbed.context("only a cluster that the harness started can be hindered")?;
    let sizes = Vec::from_iter(
        (0..stage.nodes.len())
            .map(|node| disk_bytes(&testbed.cluster.dir_of(testbed.node_name(node)))),
    );
    let (node, spec) = {
        let mut trace = recorder.trace();
        let node = if *node == Label::Name("fullest-disk".into()) {
            let others =
                (0..sizes.len()).filter(|&node| trace.hindered.iter().all(|it| it.node != node));
            others.max_by_key(|&node| sizes[node]).context("every node is hindered already")?
        } else {
            choose(&trace, node)?
        };
        trace.hindered.push(Hindered { node, hindrance, from: recorder.now() });
        (node, trace.nodes[node].clone())
    };
    recorder.note(format!("{hindrance:?} for {} from {:.1} s", spec.name, recorder.now()));
    match hindrance {
        Hindrance::SlowLink => testbed
            .reshape(node, spec.link_bits_per_s.context("it has no `link_mbit`")? / LINK_PART),
        Hindrance::Stranger => {
            let mut cores = testbed.cluster.layout().nodes[node].cores.clone();
            if cores.is_empty() {
                cores.extend(allowed()?.into_iter().rev().take(spec.cpus.ceil() as usize));
            }
            crowd(stage, testbed, &spec.name, &cores);
            Ok(())
        }
    }
}

/// Confines the node to these cores, and keeps a busy thread on each until the timeline ends.
fn crowd(stage: &Stage, testbed: &Testbed, node: &str, cores: &[usize]) {
    // Later threads and workers inherit the confinement.
    let pids = testbed.cluster.pid(node).into_iter().chain(testbed.cluster.workers(node));
    for task in pids.flat_map(process::tasks) {
        _ = sched_setaffinity(Pid::from_raw(task as i32), &set_of(cores));
    }
    thread::scope(|scope| {
        for core in cores.chunks(1) {
            scope.spawn(move || {
                _ = confine_to(core);
                while !stage.recorder.is_stopped() && stage.recorder.now() < stage.end_s {}
            });
        }
    });
}
