//! Samples what a local cluster's own processes cost, apart from its tenants' workers.

use super::{Recorder, process};
use crate::{testbed::Testbed, trace::Cost};
use std::fs;

const PERIOD_S: f64 = 2.0;
/// Descriptors are slow to count, so only about this many nodes' are.
const NODES_COUNTED: usize = 20;

pub fn watch(recorder: &Recorder, testbed: &Testbed) {
    let (cluster, layout) = (&testbed.cluster, testbed.cluster.layout());
    let cpu_s = |pids: &[u32]| -> f64 {
        pids.iter().filter_map(|&pid| process::cpu_time(pid)).map(|it| it.as_secs_f64()).sum()
    };
    let bytes = |pid: &u32| process::memory_bytes(*pid).unwrap_or(0);
    recorder.every(PERIOD_S, || {
        let nodes = Vec::from_iter(layout.nodes.iter().filter_map(|node| cluster.pid(&node.name)));
        let controllers = (0..layout.controllers).map(|nth| format!("controller-{nth}"));
        let controllers = Vec::from_iter(controllers.filter_map(|name| cluster.pid(&name)));
        let (at, nodes_cpu_s) = (recorder.now(), cpu_s(&nodes));
        let counted = nodes.iter().step_by(nodes.len().div_ceil(NODES_COUNTED).max(1));
        let cost = Cost {
            at,
            nodes_cpu_s,
            controllers_cpu_s: cpu_s(&controllers),
            nodes_bytes: nodes.iter().map(bytes).sum(),
            controller_bytes: controllers.iter().map(bytes).max().unwrap_or(0),
            node_sockets: counted.map(|&pid| process::sockets(pid)).collect(),
            effort: cluster.client().cluster().ok().and_then(|info| info.effort),
        };
        recorder.trace().costs.push(cost);
    });
    count_lease_troubles(recorder, testbed);
}

/// Reads the logs of the nodes that no fault struck.
fn count_lease_troubles(recorder: &Recorder, testbed: &Testbed) {
    let mut trace = recorder.trace();
    for node in 0..trace.nodes.len() {
        if trace.outages.iter().all(|outage| outage.node != node) {
            let log = testbed.cluster.log_of(testbed.node_name(node));
            let log = fs::read_to_string(log).unwrap_or_default();
            trace.leases_lapsed += log.matches("the lease lapsed").count();
            trace.leases_lost += log.matches("has expired").count();
        }
    }
}
