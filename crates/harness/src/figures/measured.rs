//! Capacity and demand as `fair_error` takes them: what the machines delivered, and what the jobs
//! could have used of it.

use crate::trace::{Host, Sample, Span, Trace};

/// Use is believed to show a greater demand only if it lasted about this long.
const STEADY_S: f64 = 1.0;

/// What one step between samples had to give, and who wanted it.
pub struct Step {
    pub capacity_cpus: f64,
    /// What the runtime used of that.
    pub runtime_cpus: f64,
    /// For each part of the step in which no demand began or ended: its length over the step's, and
    /// what each tenant wanted. A job that lives through half a step is due its share for only half.
    pub wanted: Vec<(f64, Vec<f64>)>,
    /// By tenant, what its light jobs demand on top of that, throughout the step.
    pub light_cpus: Vec<f64>,
    /// By tenant, without the time that the runtime spun for its threads.
    pub served_cpus: Vec<f64>,
}

impl Step {
    pub fn new(trace: &Trace, earlier: &Sample, later: &Sample, light_cpus: Vec<f64>) -> Self {
        let span = Span { from: earlier.at, until: later.at };
        let middle = span.from.midpoint(span.until);
        let around = [-0.5, 0.5].map(|side| trace.sample_at(middle + side * STEADY_S));
        let served = |tenant, from: &Sample, until: &Sample| {
            (until.served_s(tenant) - from.served_s(tenant)) / (until.at - from.at).max(1e-9)
        };
        let tenants = 0..trace.tenants.len();
        let served_cpus = Vec::from_iter(tenants.map(|it| served(it, earlier, later)));

        let view = trace.view_at(middle);
        let rate = |total: fn(Host) -> f64| {
            let seconds = (around[1].at - around[0].at).max(1e-9);
            Some((total(around[1].host?) - total(around[0].host?)) / seconds)
        };
        let usable = (0..trace.nodes.len()).filter(|&node| trace.usable(view, node));
        let nodes = Vec::from_iter(usable.map(|node| match trace.has_stranger(node, middle) {
            // Its cores are never idle.
            true => trace.nodes[node].cpus.min(rate(|it| it.crowded_cpu_s).unwrap_or(0.0)),
            false => trace.nodes[node].delivered_cpus(),
        }));
        let (mut capacity_cpus, mut runtime_cpus) = (nodes.iter().sum::<f64>(), 0.0);
        // The kernel counts idle time in coarse ticks, so these are means over a longer span.
        if let Some(free) = rate(|it| it.workers_cpu_s + it.idle_s) {
            capacity_cpus = capacity_cpus.min(free + rate(|it| it.runtime_cpu_s).unwrap_or(0.0));
            // On a machine with cores to spare, the runtime takes nothing from tenants but quota.
            runtime_cpus = (capacity_cpus - free).max(rate(|it| it.throttled_cpu_s).unwrap_or(0.0));
        }

        let edges = trace.demands.iter().flat_map(|it| [it.during.from, it.during.until]);
        let mut edges = Vec::from_iter(edges.filter(|&at| span.from < at && at < span.until));
        edges.extend([span.from, span.until]);
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        let wanted = edges.windows(2).map(|pair| {
            let part = Span { from: pair[0], until: pair[1] };
            let mut wanted_cpus = wanted_cpus(trace, part, &nodes);
            for (tenant, wanted) in wanted_cpus.iter_mut().enumerate().filter(|it| *it.1 > 0.0) {
                // A tenant wanted at least what it used, whatever its jobs used alone.
                let steady_cpus = served_cpus[tenant].min(served(tenant, around[0], around[1]));
                *wanted = wanted.max(steady_cpus - light_cpus[tenant]);
            }
            (part.seconds() / span.seconds(), wanted_cpus)
        });
        Self { capacity_cpus, runtime_cpus, wanted: wanted.collect(), light_cpus, served_cpus }
    }
}

fn wanted_cpus(trace: &Trace, span: Span, nodes: &[f64]) -> Vec<f64> {
    // For each tenant: the threads that run free, and the CPUs that its other jobs want.
    let mut wants = vec![(0.0, 0.0); trace.tenants.len()];
    for demand in trace.demands.iter().filter(|it| it.during.overlap_s(span) > 0.0) {
        let part = demand.during.overlap_s(span) / span.seconds();
        match demand.coupled_cpus {
            Some(cpus) => wants[demand.tenant].1 += part * cpus,
            None if demand.free_threads > 0 => {
                wants[demand.tenant].0 += part * demand.free_threads as f64
            }
            None => wants[demand.tenant].1 += part * demand.cpus,
        }
    }
    let whole: f64 = nodes.iter().map(|cpus| cpus.floor()).sum();
    let mut fractions = Vec::from_iter(nodes.iter().map(|cpus| cpus.fract()));
    fractions.sort_by(|a, b| b.total_cmp(a));
    let wanted = wants.into_iter().enumerate().map(|(tenant, (threads, others))| {
        // A thread runs on one node at a time, so beyond the whole CPUs it gets only a node's remainder.
        let rest = fractions
            .iter()
            .zip(0..)
            .map(|(cpus, nth)| cpus * (threads - whole - f64::from(nth)).clamp(0.0, 1.0));
        let cpus = others + whole.min(threads) + if threads > whole { rest.sum() } else { 0.0 };
        trace.within_quota(tenant, cpus)
    });
    wanted.collect()
}
