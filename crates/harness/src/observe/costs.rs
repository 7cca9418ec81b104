//! Samples what a cluster's own processes cost, apart from its tenants' workers.
//!
//! Of a cluster on several machines it sees only the processes on this one, and takes those nodes
//! to be like the rest.

use super::{Recorder, process};
use crate::{testbed::Testbed, trace::Cost};
use std::fs;
use tidewater_client::Client;

const PERIOD_S: f64 = 2.0;
/// Descriptors are slow to count, so only about this many nodes' are.
const NODES_COUNTED: usize = 20;

pub fn watch(recorder: &Recorder, client: &Client, testbed: Option<&Testbed>) {
    let cpu_s = |pid: &u32| process::cpu_time(*pid).unwrap_or_default().as_secs_f64();
    let bytes = |pid: &u32| process::memory_bytes(*pid).unwrap_or(0);
    let all_nodes = recorder.trace().nodes.len();
    let found = testbed.is_none().then(|| ["node", "controller"].map(process::running_as));
    recorder.every(PERIOD_S, || {
        let Some([nodes, controllers]) = testbed.map(pids).or(found.clone()) else { return };
        let each_for = if testbed.is_some() { 1.0 } else { all_nodes as f64 / nodes.len() as f64 };
        let effort = || client.cluster().ok().and_then(|info| info.effort);
        if nodes.is_empty() || controllers.is_empty() {
            let cost = Cost { at: recorder.now(), effort: effort(), ..Cost::default() };
            return recorder.trace().costs.extend(testbed.is_none().then_some(cost));
        }
        let (at, nodes_cpu_s) = (recorder.now(), nodes.iter().map(cpu_s).sum::<f64>());
        let counted = nodes.iter().step_by(nodes.len().div_ceil(NODES_COUNTED));
        let cost = Cost {
            at,
            nodes_cpu_s: each_for * nodes_cpu_s,
            controllers_cpu_s: controllers.iter().map(cpu_s).sum(),
            busiest_controller_cpu_s: controllers.iter().map(cpu_s).fold(0.0, f64::max),
            nodes_bytes: (each_for * nodes.iter().map(bytes).sum::<u64>() as f64) as u64,
            controller_bytes: controllers.iter().map(bytes).max().unwrap_or(0),
            node_sockets: counted.map(|&pid| process::sockets(pid)).collect(),
            effort: effort(),
        };
        recorder.trace().costs.push(cost);
    });
    testbed.into_iter().for_each(|testbed| count_lease_troubles(recorder, testbed));
}

/// Those of the nodes, and those of the controllers.
pub fn pids(testbed: &Testbed) -> [Vec<u32>; 2] {
    let (cluster, layout) = (&testbed.cluster, testbed.cluster.layout());
    let controllers = (0..layout.controllers).map(|nth| format!("controller-{nth}"));
    [
        layout.nodes.iter().filter_map(|node| cluster.pid(&node.name)).collect(),
        controllers.filter_map(|name| cluster.pid(&name)).collect(),
    ]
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
