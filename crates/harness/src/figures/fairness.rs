//! P4, judged against the capacity and the demand that were measured in the same run.
//!
//! Invariant: every tenant is judged in every window, for too much as for too little, and no time
//! is left out.

use super::{delays::percentile, ledger::Ledger, lost::Losses};
use crate::trace::{Outcome, Span, Trace};

/// A tenant that wants CPU for less of a window has its error taken over this much of its share.
const SHORTEST_S: f64 = 20.0;
/// Idle time is summed over spans of this length, in which a sample's jitter cancels out.
const IDLE_STEP_S: f64 = 1.0;
const SHORT_JOB_CPU_S: f64 = 2.0;

/// The largest error of any tenant in any window.
#[derive(Clone, Copy, Debug)]
pub struct Unfairness {
    pub tenant: usize,
    /// It is negative if the tenant got too little.
    pub error: f64,
    pub window: Span,
}

/// `None` if nobody was entitled to anything.
pub fn worst(trace: &Trace, ledger: &Ledger) -> Option<Unfairness> {
    let each = (0..trace.tenants.len()).filter_map(|tenant| worst_of(trace, ledger, tenant));
    each.max_by(|a, b| a.error.abs().total_cmp(&b.error.abs()))
}

/// The same, but an excess counts only as far as it came while another tenant was held back.
pub fn worst_contended(trace: &Trace, ledger: &Ledger, losses: &Losses) -> Option<Unfairness> {
    let each = (0..trace.tenants.len()).filter_map(|tenant| {
        worst_window(trace, ledger, tenant, |window| losses.uncontended_cpu_s(tenant, window))
    });
    each.max_by(|a, b| a.error.abs().total_cmp(&b.error.abs()))
}

pub fn worst_of(trace: &Trace, ledger: &Ledger, tenant: usize) -> Option<Unfairness> {
    worst_window(trace, ledger, tenant, |_| 0.0)
}

/// `excused_cpu_s` is taken off a window's excess, and never makes a shortfall of it.
fn worst_window(
    trace: &Trace,
    ledger: &Ledger,
    tenant: usize,
    excused_cpu_s: impl Fn(Span) -> f64,
) -> Option<Unfairness> {
    let seconds = trace.share_window_s.min(trace.cycle.seconds());
    // A shortened run has shorter windows.
    let shortest_s = SHORTEST_S * (trace.share_window_s / 60.0).min(1.0);
    let last = Span { from: trace.cycle.until - seconds, until: trace.cycle.until };
    let judged = ledger.windows(trace.cycle, seconds).chain([last]).filter_map(|window| {
        let account = ledger.account(tenant, window);
        // The share is taken from a wider span if the window holds just the edge of a job.
        let wider = Span { from: window.from - shortest_s, until: window.until + shortest_s };
        let basis = if account.wanting_s < 1.0 { ledger.account(tenant, wider) } else { account };
        let share_cpus = basis.entitled_wanting_cpu_s / basis.wanting_s;
        let due_cpu_s = account.entitled_cpu_s.max(shortest_s * share_cpus);
        let excess_cpu_s = account.used_cpu_s - account.entitled_cpu_s;
        let error = (excess_cpu_s - excused_cpu_s(window).min(excess_cpu_s.max(0.0))) / due_cpu_s;
        (account.entitled_cpu_s > 1e-6).then_some(Unfairness { tenant, error, window })
    });
    judged.max_by(|a, b| a.error.abs().total_cmp(&b.error.abs()))
}

/// The part of the capacity that stood idle while tenants wanted it.
pub fn idle(trace: &Trace, ledger: &Ledger) -> Option<f64> {
    let (mut idle_cpu_s, mut capacity_cpu_s) = (0.0, 0.0);
    let starts = (0..).map(|nth| trace.cycle.from + f64::from(nth) * IDLE_STEP_S);
    for from in starts.take_while(|&from| from < trace.cycle.until) {
        let step = Span { from, until: trace.cycle.until.min(from + IDLE_STEP_S) };
        let accounts = Vec::from_iter((0..trace.tenants.len()).map(|it| ledger.account(it, step)));
        let unmet: f64 = accounts.iter().map(|it| (it.wanted_cpu_s - it.used_cpu_s).max(0.0)).sum();
        let used: f64 = accounts.iter().map(|it| it.used_cpu_s).sum();
        let supply = ledger.supply(step);
        idle_cpu_s += (supply.capacity_cpu_s - supply.other_cpu_s - used).max(0.0).min(unmet);
        capacity_cpu_s += supply.capacity_cpu_s;
    }
    (capacity_cpu_s > 0.0).then(|| idle_cpu_s / capacity_cpu_s)
}

/// How much longer short jobs took than their work takes at their tenant's entitlement.
pub fn short_job_delay_p99_s(trace: &Trace, ledger: &Ledger, left_out: &[Span]) -> Option<f64> {
    let delays = trace.jobs.iter().filter_map(|job| {
        let cpu_s = job.worth_cpu_s.filter(|cpu_s| (1e-6..SHORT_JOB_CPU_S).contains(cpu_s))?;
        let finished = matches!(job.outcome, Outcome::Right | Outcome::Unchecked);
        let account = ledger.account(job.tenant, job.lived);
        let cpus = (account.entitled_cpu_s / account.wanting_s).min(job.threads as f64);
        let recovering_s: f64 = left_out.iter().map(|span| span.overlap_s(job.lived)).sum();
        let delay_s = job.lived.seconds() - recovering_s - cpu_s / cpus;
        (finished && trace.cycle.contains(job.lived.from)).then_some(delay_s.max(0.0))
    });
    percentile(delays, 0.99)
}
