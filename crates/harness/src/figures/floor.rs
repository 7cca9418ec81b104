//! The least time in which the links could carry the displaced threads, sent whole.
//!
//! Invariant: it reads only the scenario and the placement before the spike. Targets are multiples
//! of the floor, so wherever there is a choice it takes the one that makes the floor lower.

use super::borrower::{Borrower, machines};
use crate::trace::{Span, Trace};
use std::collections::BTreeSet;

pub struct Floor {
    pub displaced_bytes: u64,
    /// `None` if some link has no stated speed.
    pub seconds: Option<f64>,
}

pub fn floor(trace: &Trace, borrowers: &[Borrower], spike: Span) -> Floor {
    let link = |node: usize| trace.nodes[node].link_bits_per_s.map(|bits| bits as f64 / 8.0);
    let machines = machines(trace);
    let (mut senders, mut receivers) = (BTreeSet::new(), BTreeSet::new());
    let (mut displaced_bytes, mut slowest_thread_s) = (0.0, 0.0_f64);
    for borrower in borrowers {
        let sizes = sizes_by_node(trace, borrower.tenant, spike);

        // It stays on the machines where it has the most.
        let mut held: Vec<_> = machines
            .iter()
            .map(|it| (it.nodes.iter().flat_map(|&node| &sizes[node]).sum::<f64>(), &it.nodes))
            .collect();
        held.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (kept, left) = held.split_at(borrower.fewest.min(held.len()));
        receivers.extend(kept.iter().flat_map(|(_, nodes)| *nodes));
        senders.extend(left.iter().filter(|(bytes, _)| *bytes > 0.0).flat_map(|(_, nodes)| *nodes));
        displaced_bytes += left.iter().map(|(bytes, _)| bytes).sum::<f64>();

        // A thread *must* move only if no choice of machines would let it stay.
        let on_wire_s = |&node: &usize| {
            let largest = sizes[node].iter().copied().fold(0.0, f64::max);
            link(node).map_or(0.0, |speed| largest / speed)
        };
        let mut slowest: Vec<_> =
            machines.iter().map(|it| it.nodes.iter().map(on_wire_s).fold(0.0, f64::max)).collect();
        slowest.sort_by(|a, b| b.total_cmp(a));
        slowest_thread_s = slowest_thread_s.max(*slowest.get(borrower.fewest).unwrap_or(&0.0));
    }
    let speed = |nodes: &BTreeSet<usize>| nodes.iter().map(|&node| link(node)).sum::<Option<f64>>();
    let seconds = speed(&senders).zip(speed(&receivers)).map(|(out, into)| {
        let spread_s = if senders.is_empty() { 0.0 } else { displaced_bytes / out.min(into) };
        spread_s.max(slowest_thread_s)
    });
    Floor { displaced_bytes: displaced_bytes as u64, seconds }
}

/// Threads are charged for pages that they have never touched and that no move would send, so
/// their sizes are scaled down to what the kernel says is resident.
fn sizes_by_node(trace: &Trace, tenant: usize, spike: Span) -> Vec<Vec<f64>> {
    let mut sizes = vec![Vec::new(); trace.nodes.len()];
    for thread in trace.before.iter().filter(|thread| thread.tenant == tenant) {
        sizes[thread.node].push(thread.bytes as f64);
    }
    for (sizes, memory) in sizes.iter_mut().zip(&trace.sample_at(spike.from).memory) {
        let resident = memory.workers_bytes.get(&tenant).copied().unwrap_or(0) as f64;
        let touched = (resident / sizes.iter().sum::<f64>()).min(1.0);
        sizes.iter_mut().for_each(|size| *size *= touched);
    }
    sizes
}
