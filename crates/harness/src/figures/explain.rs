//! Each tenant's service beside its net entitlement, for a person who is looking into a miss.

use super::lost::{Losses, listed};
use super::{fairness, ledger::Ledger};
use crate::trace::{Span, Trace};
use std::fmt::Write;

/// The table has a column for this many tenants, the worst served first.
const MOST_COLUMNS: usize = 8;

pub fn explain(trace: &Trace) -> String {
    let ledger = Ledger::net(trace);
    let tenants = 0..trace.tenants.len();
    let mut worst = Vec::from_iter(tenants.filter_map(|it| fairness::worst_of(trace, &ledger, it)));
    worst.sort_by(|a, b| b.error.abs().total_cmp(&a.error.abs()));
    let losses = Losses::of(trace, &ledger);
    let mut text = String::new();
    for it in &worst {
        let (tenant, until) = (&trace.tenants[it.tenant], it.window.until);
        let (name, weight) = (&tenant.name, tenant.weight);
        _ = writeln!(
            text,
            "{name} (weight {weight}): {:+.3} in the window to {until:.1} s",
            it.error
        );
        let causes =
            losses.as_ref().map(|all| listed(&all.causes(it.tenant, it.window), usize::MAX));
        causes
            .filter(|it| !it.is_empty())
            .map(|it| writeln!(text, "  CPU seconds lost in it: {it}"));
    }
    for it in &trace.coupled {
        let (kind, alone, native) = (&it.kind, it.alone_cpus, it.native_cpus);
        _ = writeln!(text, "{kind} uses {alone:.2} CPUs alone, and {native:.2} natively");
    }
    worst.truncate(MOST_COLUMNS);
    text.push_str("\nCPUs served/entitled/wanted @nodes\n   s capacity   used  moved");
    worst.iter().for_each(|it| _ = write!(text, " | {:<24}", trace.tenants[it.tenant].name));
    let everyone = Vec::from_iter(0..trace.tenants.len());
    for second in trace.cycle.from as u32..trace.cycle.until as u32 {
        let span = Span { from: second.into(), until: (second + 1).into() };
        let (view, capacity) = (trace.view_at(span.until), ledger.supply(span).capacity_cpu_s);
        let moved = view.sent().threads_moved - trace.view_at(span.from).sent().threads_moved;
        let used = ledger.joint_account(&everyone, span).used_cpu_s;
        _ = write!(text, "\n{second:>4} {capacity:>8.2} {used:>6.2} {moved:>6}");
        for tenant in worst.iter().map(|it| it.tenant) {
            let it = ledger.account(tenant, span);
            let loads = view.nodes.iter().filter_map(|node| node.loads.get(&tenant));
            let nodes = loads.filter(|load| load.threads > 0).count();
            let (used, entitled, wanted) = (it.used_cpu_s, it.entitled_cpu_s, it.wanted_cpu_s);
            _ = write!(text, " | {used:>6.2}/{entitled:>6.2}/{wanted:>6.2} @{nodes:<2}");
        }
        for (losses, it) in losses.iter().flat_map(|all| worst.iter().map(move |it| (all, it))) {
            let causes = listed(&losses.causes(it.tenant, span), 2);
            if !causes.is_empty() {
                _ = write!(text, " | {} lost {causes}", trace.tenants[it.tenant].name);
            }
        }
    }
    text + "\n\n"
}
