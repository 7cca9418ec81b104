//! What it cost to run the cluster, which shows what grows faster than the work does.

use crate::trace::{Cost, Trace};
use serde::Serialize;
use tidewater_model::api::Effort;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Costs {
    pub up_s: Option<f64>,
    pub running_s: Option<f64>,
    pub leases_lapsed: usize,
    pub leases_lost: usize,
    pub idle_node_cpus: Option<f64>,
    pub idle_node_bytes: Option<u64>,
    pub node_cpus: Option<f64>,
    pub node_bytes: Option<u64>,
    pub node_sockets: Option<f64>,
    pub controller_cpus: Option<f64>,
    pub busiest_controller_cpus: Option<f64>,
    pub controller_bytes: Option<u64>,
    pub leader_busy: Option<f64>,
    pub longest_decision_ms: Option<f64>,
    pub plan_ms: Option<f64>,
    pub commits_per_s: Option<f64>,
    pub records_per_s: Option<f64>,
}

impl Costs {
    pub fn of(trace: &Trace) -> Self {
        let first_job_at = trace.jobs.iter().map(|job| job.lived.from).fold(f64::MAX, f64::min);
        let (idle, led) =
            trace.costs.split_at(trace.costs.partition_point(|it| it.at < first_job_at));
        let were_seen = trace.costs.iter().any(|it| !it.node_sockets.is_empty());
        let (idle, busy) = if were_seen { (idle, led) } else { Default::default() };
        // Nodes are still learning of one another in the first period.
        let idle = idle.get(1..).unwrap_or_default();
        let nodes = trace.nodes.len();
        let node_cpus = |costs| Some(rate(costs, |it| Some(it.nodes_cpu_s))? / nodes as f64);
        let node_bytes =
            |costs: &[Cost]| costs.iter().map(|it| it.nodes_bytes / nodes as u64).max();
        let effort = |field: fn(Effort) -> f64| rate(led, |it| it.effort.map(field));
        let sockets = |it: &Cost| {
            it.node_sockets.iter().sum::<usize>() as f64 / it.node_sockets.len().max(1) as f64
        };
        let starts = trace.jobs.iter().filter_map(|job| Some(job.running_at? - job.lived.from));
        let longest = led.iter().filter_map(|it| Some(it.effort?.longest_decision_s * 1e3));
        let plans = effort(|it| it.plans as f64).filter(|&plans| plans > 0.0);
        Self {
            up_s: trace.up_s,
            running_s: starts.reduce(f64::max),
            leases_lapsed: trace.leases_lapsed,
            leases_lost: trace.leases_lost,
            idle_node_cpus: node_cpus(idle),
            idle_node_bytes: node_bytes(idle),
            node_cpus: node_cpus(busy),
            node_bytes: node_bytes(busy),
            node_sockets: busy.iter().map(sockets).reduce(f64::max),
            controller_cpus: rate(busy, |it| Some(it.controllers_cpu_s)),
            busiest_controller_cpus: rate(busy, |it| Some(it.busiest_controller_cpu_s)),
            controller_bytes: busy.iter().map(|it| it.controller_bytes).max(),
            leader_busy: effort(|it| it.deciding_s),
            longest_decision_ms: longest.reduce(f64::max),
            plan_ms: effort(|it| it.planning_s).zip(plans).map(|(s, plans)| 1e3 * s / plans),
            commits_per_s: effort(|it| it.commits as f64),
            records_per_s: effort(|it| it.records as f64),
        }
    }
}

/// How fast a running total grew. A step in which it fell, because a process died, is left out.
fn rate(costs: &[Cost], total: impl Fn(&Cost) -> Option<f64>) -> Option<f64> {
    let steps = costs
        .windows(2)
        .filter_map(|pair| Some((total(&pair[1])? - total(&pair[0])?, pair[1].at - pair[0].at)));
    let (grown, seconds) =
        steps.filter(|step| step.0 >= 0.0).reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
    Some(grown / seconds)
}
