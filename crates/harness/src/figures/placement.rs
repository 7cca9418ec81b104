//! When a borrower had shrunk, and when it had spread again.

use super::borrower::{Borrower, Machine, machines};
use crate::trace::{Memory, Span, Trace, View};

const SPARE_MACHINES: usize = 1;
const EVEN_WITHIN: f64 = 0.2;

/// A worker with no threads may linger with a fiftieth of what it had, or 4 MiB.
const WORKER_SLACK_PARTS: u64 = 50;
const WORKER_SLACK_BYTES: u64 = 4 << 20;

/// From outside, what a node holds for other tenants cannot be told from the borrower's remains.
/// So it may have grown by a fiftieth of what the borrower had there, or by 64 MiB.
const SLACK_PARTS: u64 = 50;
const SLACK_BYTES: u64 = 64 << 20;

/// The first moment at which a borrower is whole, has left nothing behind, and is on few enough
/// machines, never to be on more for the rest of the spike.
pub fn packed_at(trace: &Trace, borrower: &Borrower, spike: Span) -> Option<f64> {
    shrunk_at(trace, borrower, spike, is_gone)
}

/// The same, but heeding only its workers' memory. The difference is the nodes' own doing.
pub fn emptied_at(trace: &Trace, borrower: &Borrower, spike: Span) -> Option<f64> {
    shrunk_at(trace, borrower, spike, is_gone_from_workers)
}

fn shrunk_at(
    trace: &Trace,
    borrower: &Borrower,
    spike: Span,
    is_gone: fn(&Memory, &Memory, usize) -> bool,
) -> Option<f64> {
    let machines = machines(trace);
    let views = trace.views_during(spike);
    let too_wide = views.iter().rposition(|view| {
        parts(trace, &machines, view, borrower.tenant).len() > borrower.fewest + SPARE_MACHINES
    });
    let narrow_from = views.get(too_wide.map_or(0, |last| last + 1))?.at;

    // Once a node has been seen clear, later growth is someone else's, unless the borrower is back.
    let before = &trace.sample_at(spike.from).memory;
    let mut clear = vec![false; before.len()];
    let packed = views.iter().find(|view| {
        let mut all_gone = true;
        for (node, now) in trace.sample_at(view.at).memory.iter().enumerate() {
            let load = view.nodes[node].loads.get(&borrower.tenant);
            let stays = load.is_some_and(|load| load.threads > 0);
            let has_left = || {
                is_gone(&before[node], now, borrower.tenant)
                    && !still_sends(trace, borrower.tenant, node, view.at)
            };
            clear[node] = !stays && (clear[node] || has_left());
            all_gone &= stays || clear[node] || !trace.usable(view, node);
        }
        all_gone && view.at >= narrow_from && trace.is_whole(view, borrower.tenant)
    });
    packed.map(|view| view.at)
}

/// Whether a node that has none of the tenant's threads has yet to send some thread's pages, as it
/// does from its disk for one that it has parked.
fn still_sends(trace: &Trace, tenant: usize, node: usize, at: f64) -> bool {
    let later = trace.moves.iter().filter(|it| it.tenant == tenant && it.landed_at > at);
    let next = later
        .filter(|it| it.from == node || it.to == node)
        .min_by(|a, b| a.landed_at.total_cmp(&b.landed_at));
    // A thread that is born there later, and then leaves, was not there at the time.
    let is_back = |until| {
        trace
            .views_during(Span { from: at, until })
            .iter()
            .any(|view| view.nodes[node].loads.get(&tenant).is_some_and(|load| load.threads > 0))
    };
    next.is_some_and(|next| next.from == node && !is_back(next.landed_at))
}

/// The first moment after the spike at which a borrower is evenly on enough machines.
pub fn spread_at(trace: &Trace, borrower: &Borrower, spike: Span) -> Option<f64> {
    let machines = machines(trace);
    let views = trace.views_during(Span { from: spike.until, until: trace.cycle.until });
    let giants = giants(trace, &machines, borrower);
    let spread = views.iter().find(|view| {
        let parts = parts(trace, &machines, view, borrower.tenant);
        let Some(parts) = without(parts, &giants) else { return false };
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

/// The sizes of the borrower's threads that no machine could hold and be even, however few it took. The largest is first.
fn giants(trace: &Trace, machines: &[Machine], borrower: &Borrower) -> Vec<u64> {
    let threads = trace.before.iter().filter(|thread| thread.tenant == borrower.tenant);
    let mut sizes = Vec::from_iter(threads.map(|thread| thread.bytes));
    let mut cpus = Vec::from_iter(machines.iter().map(|machine| machine.cpus));
    cpus.sort_by(f64::total_cmp);
    // No part is greater than that of the largest machine among the smallest.
    let largest = cpus.pop().unwrap_or(0.0);
    let others: f64 = cpus.iter().take(borrower.fewest_after.saturating_sub(1)).sum();
    let even_bytes = sizes.iter().sum::<u64>() as f64 * largest / (largest + others);
    sizes.retain(|&bytes| bytes as f64 > (1.0 + EVEN_WITHIN) * even_bytes);
    sizes.sort_by(|a, b| b.cmp(a));
    sizes
}

/// Takes each of those threads off the fullest machine, so that all the rest is judged, on its machine too.
/// `None` if even that machine is too empty to have it.
fn without(mut parts: Vec<Part>, giants: &[u64]) -> Option<Vec<Part>> {
    for &bytes in giants {
        let fullest = parts.iter_mut().max_by_key(|part| part.bytes)?;
        // It may have freed a little since it was listed.
        (fullest.bytes >= bytes - bytes / SLACK_PARTS).then_some(())?;
        (fullest.threads, fullest.bytes) =
            (fullest.threads - 1, fullest.bytes.saturating_sub(bytes));
        parts.retain(|part| part.threads > 0);
    }
    Some(parts)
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

/// Whether the kernel agrees that the tenant's memory is gone from a node.
fn is_gone(before: &Memory, now: &Memory, tenant: usize) -> bool {
    let had = in_workers(before, tenant);
    let slack = (had / SLACK_PARTS).max(SLACK_BYTES);
    let in_node = now.node_bytes.saturating_sub(before.node_bytes);
    is_gone_from_workers(before, now, tenant)
        && (had == 0 || now.files_bytes.is_some_and(|files| in_node + files <= slack))
}

fn is_gone_from_workers(before: &Memory, now: &Memory, tenant: usize) -> bool {
    let slack = (in_workers(before, tenant) / WORKER_SLACK_PARTS).max(WORKER_SLACK_BYTES);
    in_workers(now, tenant) <= slack
}

fn in_workers(memory: &Memory, tenant: usize) -> u64 {
    memory.workers_bytes.get(&tenant).copied().unwrap_or(0)
}
