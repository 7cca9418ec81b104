//! Says what else went on while the owner fell short, since its last lapse decides `net_handover_s`.

use super::{ledger::Ledger, share};
use crate::trace::{Sample, Span, Trace};

const MOST_LISTED: usize = 6;
/// Nodes report what they have sent, and clients hear of an end, up to this much later.
const NEWS_S: f64 = 0.3;

/// One line for each of the last runs of short windows, about the worst window in it.
pub fn last_lapses(trace: &Trace) -> Vec<String> {
    let Some(spike) = trace.spike else { return Vec::new() };
    let (ledger, owners) = (Ledger::net(trace), share::spiking(trace));
    let part = |window| {
        let account = ledger.joint_account(&owners, window);
        account.used_cpu_s / account.entitled_cpu_s
    };
    let judged = share::judged(trace, &ledger, &owners, spike);
    let runs = judged.chunk_by(|a, b| a.1 == b.1).filter(|run| !run[0].1);
    let worst = runs
        .filter_map(|run| run.iter().map(|it| it.0).min_by(|a, b| part(*a).total_cmp(&part(*b))));
    let describe = |window: Span| {
        let (first, last) = (trace.sample_at(window.from), trace.sample_at(window.until));
        let cpus = |total_s: &dyn Fn(&Sample) -> f64| {
            (total_s(last) - total_s(first)) / (last.at - first.at).max(f64::MIN_POSITIVE)
        };
        let around = Span { until: window.until + NEWS_S, ..window };
        let [before, after] = [around.from, around.until].map(|at| trace.view_at(at).sent());
        let own_jobs = trace.jobs.iter().filter(|job| owners.contains(&job.tenant));
        format!(
            "at {:.2} s: {:.0}% of its share; CPUs: all tenants {:.1}, nodes {:.1}, idle {:.1}; \
             {} of its jobs ended, {} of its threads moved, {} MB replicated",
            window.until - spike.from,
            100.0 * part(window),
            cpus(&|it| it.cpu_s.iter().sum()),
            cpus(&|it| it.overhead.map_or(0.0, |it| it.nodes_cpu_s)),
            cpus(&|it| it.host.map_or(0.0, |it| it.idle_s)),
            own_jobs.filter(|job| around.contains(job.lived.until)).count(),
            (trace.moves.iter())
                .filter(|it| owners.contains(&it.tenant) && around.contains(it.landed_at))
                .count(),
            after.bytes_replicated.saturating_sub(before.bytes_replicated) / 1_000_000,
        )
    };
    let worst = Vec::from_iter(worst);
    worst[worst.len().saturating_sub(MOST_LISTED)..].iter().copied().map(describe).collect()
}
