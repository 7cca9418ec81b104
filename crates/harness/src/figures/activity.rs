//! What the whole cluster did in each second of a run, its warm-up included.

use crate::trace::{Host, Span, Trace};
use std::collections::BTreeMap;
use std::fmt::Write;

/// A row names this many reasons, those of the most threads first.
const MOST_REASONS: usize = 3;

/// CPU by kind, what was sent, and the planner's orders. `others` is the CPU that was offered and that neither
/// tenants nor nodes used, and that did not stand idle: the kernel's, the hypervisor's and other programs'.
pub fn activity(trace: &Trace) -> String {
    let mut text = String::from(
        "   s  threads | CPUs: tenants  nodes   idle others | moves  MB moved replicated | threads ordered\n",
    );
    let ended_s = trace.view_at(f64::INFINITY).at;
    for second in 0..ended_s as u32 {
        let span = Span { from: second.into(), until: (second + 1).into() };
        let [earlier, later] = [span.from, span.until].map(|at| trace.view_at(at));
        _ = write!(text, "{second:>4} {:>8} | ", later.threads.iter().sum::<u64>());
        _ = match cpus(trace, span) {
            Some([tenants, nodes, idle, others]) => {
                write!(text, "{tenants:>13.1} {nodes:>6.1} {idle:>6.1} {others:>6.1}")
            }
            None => write!(text, "{:>34}", "-"),
        };
        let (before, after) = (earlier.sent(), later.sent());
        let reasons = Vec::from_iter(ordered(trace, span).into_iter().take(MOST_REASONS));
        _ = writeln!(
            text,
            " | {:>5} {:>9} {:>10} | {}",
            after.threads_moved - before.threads_moved,
            (after.bytes_moved - before.bytes_moved) / 1_000_000,
            (after.bytes_replicated - before.bytes_replicated) / 1_000_000,
            reasons.join("; ")
        );
    }
    text.push_str("\nThreads ordered to move in the whole run:\n");
    let whole = Span { from: 0.0, until: f64::INFINITY };
    ordered(trace, whole).iter().for_each(|line| _ = writeln!(text, "  {line}"));
    text + "\n"
}

fn cpus(trace: &Trace, span: Span) -> Option<[f64; 4]> {
    let [earlier, later] = [span.from, span.until].map(|at| trace.sample_at(at));
    let (before, after) = earlier.host.zip(later.host).filter(|_| later.at > earlier.at)?;
    let rate = |total: fn(Host) -> f64| (total(after) - total(before)) / (later.at - earlier.at);
    let [tenants, nodes, idle] =
        [rate(|it| it.workers_cpu_s), rate(|it| it.runtime_cpu_s), rate(|it| it.idle_s)];
    let offered = super::ledger::capacity_cpus(trace, span.until);
    Some([tenants, nodes, idle, (offered - tenants - nodes - idle).max(0.0)])
}

/// For each group of tenants and each reason, how many threads were ordered to move. The most come first.
fn ordered(trace: &Trace, span: Span) -> Vec<String> {
    let mut threads = BTreeMap::<_, u64>::new();
    for order in trace.orders.iter().filter(|it| (span.from..span.until).contains(&it.at)) {
        let group = &trace.tenants[order.tenant].group;
        *threads.entry((group, without_numbers(&order.reason))).or_default() += order.threads;
    }
    let mut threads = Vec::from_iter(threads);
    threads.sort_by_key(|it| std::cmp::Reverse(it.1));
    threads
        .into_iter()
        .map(|((group, reason), count)| format!("{count} {group}: {reason}"))
        .collect()
}

/// Reasons that differ only in their figures and their nodes' names are one.
fn without_numbers(reason: &str) -> String {
    let words = reason.split(' ').map(|it| if it.contains(char::is_numeric) { "#" } else { it });
    Vec::from_iter(words).join(" ")
}

#[test]
fn orders_are_summed_by_group_and_reason_in_the_second_that_they_were_given() {
    use crate::trace::{Order, Tenant};
    let tenant = |group: &str| Tenant { group: group.into(), ..Tenant::default() };
    let order = |(at, tenant, threads, reason): (f64, usize, u64, &str)| Order {
        at,
        tenant,
        from: 0,
        to: 1,
        threads,
        reason: reason.into(),
    };
    let orders = [
        (1.0, 0, 4, "n1 is 0.5 CPUs short"),
        (1.2, 1, 3, "n2 is 0.7 CPUs short"),
        (1.9, 2, 5, "packing"),
        (2.0, 2, 9, "packing"),
    ];
    let trace = Trace {
        tenants: ["small", "small", "large"].map(tenant).into(),
        orders: orders.map(order).into(),
        ..Trace::default()
    };
    let second = Span { from: 1.0, until: 2.0 };
    assert_eq!(ordered(&trace, second), ["7 small: # is # CPUs short", "5 large: packing"]);
}
