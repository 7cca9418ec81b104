//! The tenants that the spike pushes back, and how few machines could hold them.

use super::ledger::Ledger;
use crate::trace::{Span, Trace};
use std::collections::BTreeMap;

/// A tenant borrowed if the spike leaves it less than this part of its former entitlement.
const PUSHED_BACK: f64 = 0.9;

pub struct Borrower {
    pub tenant: usize,
    /// The fewest machines that hold its share and its memory during the spike.
    pub fewest: usize,
    /// The same afterwards, but no more than it was on before.
    pub fewest_after: usize,
    pub machines_before: usize,
}

/// Nodes that fail together.
#[derive(Default)]
pub struct Machine {
    pub nodes: Vec<usize>,
    pub cpus: f64,
    pub memory_bytes: u64,
}

pub fn machines(trace: &Trace) -> Vec<Machine> {
    let mut machines = BTreeMap::<&str, Machine>::new();
    for (index, node) in trace.nodes.iter().enumerate() {
        let machine = machines.entry(&node.machine).or_default();
        machine.nodes.push(index);
        machine.cpus += node.cpus;
        machine.memory_bytes += node.memory_bytes;
    }
    machines.into_values().collect()
}

pub fn borrowers(trace: &Trace, ledger: &Ledger, spiking: &[usize], spike: Span) -> Vec<Borrower> {
    let machines = machines(trace);
    let before = Span { from: trace.cycle.from, until: spike.from };
    let after = Span { from: spike.until, until: trace.cycle.until };
    let others = (0..trace.tenants.len()).filter(|tenant| !spiking.contains(tenant));
    let borrowers = others.filter_map(|tenant| {
        // Short jobs end by themselves, and sleepers are in nobody's way.
        let stays = trace.demands.iter().any(|demand| {
            demand.tenant == tenant
                && demand.cpus > 0.0
                && demand.during.from < spike.from
                && demand.during.until > spike.from.midpoint(spike.until)
        });
        let had = Span { from: before.from.max(first_demand(trace, tenant)), ..before };
        let cpus = ledger.mean_entitled_cpus(tenant, spike);
        if !stays || cpus >= PUSHED_BACK * ledger.mean_entitled_cpus(tenant, had) {
            return None;
        }
        let threads = || trace.before.iter().filter(|thread| thread.tenant == tenant);
        let bytes = threads().map(|thread| thread.bytes).sum();
        let hosts = |machine: &&Machine| threads().any(|it| machine.nodes.contains(&it.node));
        let machines_before = machines.iter().filter(hosts).count();
        let fewest_after = fewest(&machines, ledger.mean_entitled_cpus(tenant, after), bytes);
        Some(Borrower {
            tenant,
            fewest: fewest(&machines, cpus, bytes),
            fewest_after: fewest_after.min(machines_before),
            machines_before,
        })
    });
    borrowers.collect()
}

fn first_demand(trace: &Trace, tenant: usize) -> f64 {
    let demands = trace.demands.iter().filter(|demand| demand.tenant == tenant);
    demands.map(|demand| demand.during.from).fold(f64::INFINITY, f64::min)
}

/// Each resource is counted on the machines richest in it, so this never says too many.
fn fewest(machines: &[Machine], cpus: f64, bytes: u64) -> usize {
    let count = |mut sizes: Vec<f64>, mut needed: f64| {
        sizes.sort_by(|a, b| b.total_cmp(a));
        let taken = sizes.iter().take_while(|&size| {
            let more = needed > 1e-6;
            needed -= size;
            more
        });
        taken.count()
    };
    let for_cpus = count(machines.iter().map(|it| it.cpus).collect(), cpus);
    for_cpus.max(count(machines.iter().map(|it| it.memory_bytes as f64).collect(), bytes as f64))
}
