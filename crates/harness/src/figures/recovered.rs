//! When a borrower that has been packed is really back at work, and back in memory.
//!
//! A thread may run before all its pages are loaded, so being packed proves neither.

use super::ledger::Ledger;
use crate::trace::{Span, Trace, View};

const ENOUGH_WORK: f64 = 0.9;
/// Progress is reported only a few times a second, so its rate is taken over this long.
const RATE_OVER_S: f64 = 1.0;
const STEP_S: f64 = 0.05;
/// Each worker has a little memory of its own, and there are fewer of them afterwards.
const ENOUGH_MEMORY: f64 = 0.98;

/// The first moment, from `packed_at` on, after which the tenant works at 90% of its later rate.
/// Rates are for each CPU that it was entitled to, since other tenants come and go.
pub fn working_at(
    trace: &Trace,
    ledger: &Ledger,
    tenant: usize,
    spike: Span,
    packed_at: f64,
) -> Option<f64> {
    let jobs = Vec::from_iter(
        trace.jobs.iter().filter(|it| it.tenant == tenant && !it.progress.is_empty()),
    );
    let rate = |span: Span| {
        let account = ledger.account(tenant, span);
        let counted = jobs.iter().map(|job| {
            let unit_s =
                job.worth_cpu_s.map_or(1.0, |cpu_s| cpu_s / job.progress_at(f64::INFINITY));
            unit_s * (job.progress_at(span.until) - job.progress_at(span.from))
        });
        // A program that counts no work is judged by its CPU time.
        (if jobs.is_empty() { account.used_cpu_s } else { counted.sum() }) / account.entitled_cpu_s
    };
    let later = Span { from: packed_at.midpoint(spike.until), until: spike.until };
    let (enough, starts) =
        (ENOUGH_WORK * rate(later), (0..).map(|nth| packed_at + f64::from(nth) * STEP_S));
    let mut starts = starts.take_while(|&from| from < spike.until);
    starts.find(|&from| rate(Span { from, until: spike.until.min(from + RATE_OVER_S) }) >= enough)
}

/// The first moment, from `from` on, at which no node has pages left to load. Where the kernel can be
/// asked, it must agree that the tenant's workers hold what they did before the spike.
pub fn resident_at(trace: &Trace, tenant: usize, spike: Span, from: f64) -> Option<f64> {
    let bytes_at = |at| {
        let nodes = trace.sample_at(at).memory.iter();
        nodes.filter_map(|it| it.workers_bytes.get(&tenant)).sum::<u64>() as f64
    };
    let is_resident = |&at: &f64| {
        let view = trace.view_at(at);
        let mut usable = (0..trace.nodes.len()).filter(|&node| trace.usable(view, node));
        usable.all(|node| view.nodes[node].unloaded_bytes == Some(0))
            && bytes_at(at) >= ENOUGH_MEMORY * bytes_at(spike.from)
    };
    let later = trace.views_during(Span { from, ..spike }).iter().map(|view| view.at);
    [from].into_iter().chain(later).find(is_resident)
}

/// The first moment after the spike from which no thread is suspended, and at which all have their pages loaded.
pub fn all_back_at(trace: &Trace, spike: Span) -> Option<f64> {
    let views = trace.views_during(Span { from: spike.until, until: trace.cycle.until });
    let resumed = views.rsplit(|view| view.suspended_threads > 0).next()?;
    let is_loaded = |view: &&View| {
        let loads = view.nodes.iter().flat_map(|node| node.loads.values());
        loads.map(|load| load.threads).sum::<u64>() >= view.threads.iter().sum()
            && view.nodes.iter().all(|node| !node.up || node.unloaded_bytes == Some(0))
    };
    resumed.iter().find(is_loaded).map(|view| view.at)
}
