//! When a borrower had shrunk, and when it had spread again.

use super::borrower::{Borrower, Machine, machines};
use crate::trace::{Span, Trace, View};

const SPARE_MACHINES: usize = 1;
const EVEN_WITHIN: f64 = 0.2;

/// A node's buffers and its other tenants' writes cannot be told from the borrower's remains, so
/// this much of them is let pass: a fiftieth of what the borrower had there, or 32 MiB.
const SLACK_PARTS: u64 = 50;
const SLACK_BYTES: u64 = 32 << 20;

/// The first moment at which a borrower is whole, has left nothing behind, and is on few enough
/// machines, never to be on more for the rest of the spike.
pub fn packed_at(trace: &Trace, borrower: &Borrower, spike: Span) -> Option<f64> {
    let machines = machines(trace);
    let views = trace.views_during(spike);
    let too_wide = views.iter().rposition(|view| {
        parts(trace, &machines, view, borrower.tenant).len() > borrower.fewest + SPARE_MACHINES
    });
    let packed = views[too_wide.map_or(0, |last| last + 1)..].iter().find(|view| {
        trace.is_whole(view, borrower.tenant) && left_nothing(trace, view, borrower.tenant, spike)
    });
    packed.map(|view| view.at)
}

/// The first moment after the spike at which a borrower is evenly on enough machines.
pub fn spread_at(trace: &Trace, borrower: &Borrower, spike: Span) -> Option<f64> {
    let machines = machines(trace);
    let views = trace.views_during(Span { from: spike.until, until: trace.cycle.until });
    let spread = views.iter().find(|view| {
        let parts = parts(trace, &machines, view, borrower.tenant);
        let cpus: f64 = parts.iter().map(|part| part.cpus).sum();
        let even = |amount: fn(&Part) -> u64| {
            let total = parts.iter().map(amount).sum::<u64>() as f64;
            let ratio = |part| amount(part) as f64 / (total * part.cpus / cpus);
            parts.iter().all(|part| (ratio(part) - 1.0).abs() <= EVEN_WITHIN)
        };
        parts.len() >= borrower.fewest_after
            && trace.is_whole(view, borrower.tenant)
            && even(|part| part.threads)
            && even(|part| part.bytes)
    });
    spread.map(|view| view.at)
}

pub fn machines_at(trace: &Trace, tenant: usize, at: f64) -> usize {
    parts(trace, &machines(trace), trace.view_at(at), tenant).len()
}

/// What one machine has of a tenant.
struct Part {
    cpus: f64,
    threads: u64,
    bytes: u64,
}

fn parts(trace: &Trace, machines: &[Machine], view: &View, tenant: usize) -> Vec<Part> {
    let parts = machines.iter().map(|machine| {
        let nodes = machine.nodes.iter().filter(|&&node| trace.usable(view, node));
        let loads = nodes.filter_map(|&node| view.nodes[node].loads.get(&tenant));
        loads.fold(Part { cpus: machine.cpus, threads: 0, bytes: 0 }, |part, load| Part {
            threads: part.threads + load.threads,
            bytes: part.bytes + load.bytes,
            ..part
        })
    });
    parts.filter(|part| part.threads > 0).collect()
}

/// Whether the kernel agrees that the tenant's memory is gone from the nodes that it has left.
fn left_nothing(trace: &Trace, view: &View, tenant: usize, spike: Span) -> bool {
    let (before, now) = (trace.sample_at(spike.from), trace.sample_at(view.at));
    before.memory.iter().zip(&now.memory).enumerate().all(|(node, (before, now))| {
        let stays = view.nodes[node].loads.get(&tenant).is_some_and(|load| load.threads > 0);
        if stays || !trace.usable(view, node) {
            return true;
        }
        let had = before.workers_bytes.get(&tenant).copied().unwrap_or(0);
        let slack = (had / SLACK_PARTS).max(SLACK_BYTES);
        let in_workers = now.workers_bytes.get(&tenant).copied().unwrap_or(0);
        if had == 0 {
            return in_workers <= slack;
        }
        let in_node = now.node_bytes.saturating_sub(before.node_bytes);
        in_workers <= had / SLACK_PARTS
            && now.files_bytes.is_some_and(|in_files| in_workers + in_node + in_files <= slack)
    })
}
