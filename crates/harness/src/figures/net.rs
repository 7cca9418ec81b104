//! The net figures: shares by [`Ledger::net`], and the overhead that keeps waste from passing as service.

use super::lost::{Causes, Losses};
use super::{fairness, ledger::Ledger, share};
use crate::trace::{Overhead, Span, Trace};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize)]
pub struct NetFigures {
    pub net_handover_s: Option<f64>,
    pub net_share_s: Option<f64>,
    pub net_share_first_s: Option<f64>,
    pub net_lapses: Option<f64>,
    pub net_error: Option<f64>,
    pub net_error_tenant: Option<String>,
    /// When the worst window ended.
    pub net_error_at_s: Option<f64>,
    /// That tenant got too much, and not too little.
    pub net_error_is_excess: bool,
    pub contended_error: Option<f64>,
    pub contended_error_tenant: Option<String>,
    pub contended_error_at_s: Option<f64>,
    pub contended_error_is_excess: bool,
    /// For each tenant, its shortfall in the cycle by cause.
    pub lost_cpu_s: Option<BTreeMap<String, Causes>>,
    pub overhead: Option<f64>,
    /// Its two parts: the nodes' own processes, and the workers' control threads.
    pub node_overhead: Option<f64>,
    pub control_overhead: Option<f64>,
}

impl NetFigures {
    pub fn of(trace: &Trace, working_s: Option<f64>) -> Self {
        let ledger = Ledger::net(trace);
        let gained =
            trace.spike.map(|it| share::gained(trace, &ledger, &share::spiking(trace), it));
        let (gained, unfair) = (gained.unwrap_or_default(), fairness::worst(trace, &ledger));
        let node_overhead = part_of_capacity(trace, &ledger, |it| it.nodes_cpu_s);
        // Nodes of 0.3.0 do not report it.
        let control_overhead = part_of_capacity(trace, &ledger, |it| it.control_cpu_s)
            .filter(|&part| part > 0.0 || !trace.is_on_separate_machines());
        let losses = Losses::of(trace, &ledger);
        let contended =
            losses.as_ref().and_then(|it| fairness::worst_contended(trace, &ledger, it));
        let lost_cpu_s = losses.map(|losses| {
            let tenants = trace.tenants.iter().zip(0..);
            tenants.map(|(it, at)| (it.name.clone(), losses.causes(at, trace.cycle))).collect()
        });
        Self {
            contended_error: contended.map(|worst| worst.error.abs()),
            contended_error_tenant: contended.map(|worst| trace.tenants[worst.tenant].name.clone()),
            contended_error_at_s: contended.map(|worst| worst.window.until),
            contended_error_is_excess: contended.is_some_and(|worst| worst.error > 0.0),
            lost_cpu_s,
            net_handover_s: working_s.zip(gained.kept_s).map(|(working, share)| working.max(share)),
            net_share_s: gained.kept_s,
            net_share_first_s: gained.first_s,
            net_lapses: gained.lapses,
            net_error: unfair.map(|worst| worst.error.abs()),
            net_error_tenant: unfair.map(|worst| trace.tenants[worst.tenant].name.clone()),
            net_error_at_s: unfair.map(|worst| worst.window.until),
            net_error_is_excess: unfair.is_some_and(|worst| worst.error > 0.0),
            overhead: node_overhead.zip(control_overhead).map(|(nodes, control)| nodes + control),
            node_overhead,
            control_overhead,
        }
    }
}

/// In the cycle.
fn part_of_capacity(trace: &Trace, ledger: &Ledger, total: fn(Overhead) -> f64) -> Option<f64> {
    let (first, last) = (trace.sample_at(trace.cycle.from), trace.sample_at(trace.cycle.until));
    let capacity_cpu_s = ledger.supply(Span { from: first.at, until: last.at }).capacity_cpu_s;
    let cpu_s = total(last.overhead?) - total(first.overhead?);
    (capacity_cpu_s > 0.0).then(|| cpu_s / capacity_cpu_s)
}
