//! Shares in the light of what threads were doing: whose excess cost anybody anything, and why others fell short.
//!
//! Invariant: how much a tenant got is the kernel's account, by [`Ledger::net`]. The cluster's own account of threads'
//! states only says when and why.

use super::ledger::Ledger;
use crate::trace::{Span, Trace};
use std::collections::BTreeMap;
use tidewater_model::thread_time::{ByState, State};

/// Use is compared with entitlement over spans of this length, which hold several of each node's reports.
const STEP_S: f64 = 1.0;
/// A smaller shortfall is rounding.
const LEAST_CPU_S: f64 = 1e-6;
/// The cause of a shortfall in a step in which none of the tenant's threads is known to have waited.
const UNKNOWN: &str = "unknown";

/// CPU seconds by the name of their cause.
pub type Causes = BTreeMap<String, f64>;

/// The cycle, step by step.
pub struct Losses(Vec<(Span, Vec<Step>)>);

/// One tenant in one step.
struct Step {
    /// What it got beyond its due while nobody else was kept waiting.
    uncontended_cpu_s: f64,
    lost: Causes,
}

impl Losses {
    /// `None` if the cluster said nothing of its threads' states, as releases before 0.4.0 do not.
    pub fn of(trace: &Trace, ledger: &Ledger) -> Option<Self> {
        trace.thread_times.last().filter(|it| it.total_s.iter().any(|it| !it.is_empty()))?;
        let starts = (0..).map(|nth| trace.cycle.from + f64::from(nth) * STEP_S);
        let spans = starts
            .take_while(|&from| from < trace.cycle.until)
            .map(|from| Span { from, until: trace.cycle.until.min(from + STEP_S) });
        Some(Self(spans.map(|span| (span, steps(trace, ledger, span))).collect()))
    }

    pub fn uncontended_cpu_s(&self, tenant: usize, window: Span) -> f64 {
        self.within(tenant, window).map(|(part, step)| part * step.uncontended_cpu_s).sum()
    }

    /// A shortfall counts even if it was repaid later.
    pub fn causes(&self, tenant: usize, window: Span) -> Causes {
        let mut sum = Causes::new();
        for (part, step) in self.within(tenant, window) {
            for (cause, cpu_s) in &step.lost {
                *sum.entry(cause.clone()).or_default() += part * cpu_s;
            }
        }
        sum
    }

    /// The tenant's steps, each with the part of it that lies in the window.
    fn within(&self, tenant: usize, window: Span) -> impl Iterator<Item = (f64, &Step)> {
        let later = &self.0[self.0.partition_point(|it| it.0.until <= window.from)..];
        let inside = later.iter().take_while(move |it| it.0.from < window.until);
        inside.map(move |(span, steps)| (span.overlap_s(window) / span.seconds(), &steps[tenant]))
    }
}

/// The largest first, as in `spawn 12.1, log 3.0`.
pub fn listed(causes: &Causes, most: usize) -> String {
    let mut causes = Vec::from_iter(causes.iter().filter(|it| *it.1 >= 0.05));
    causes.sort_by(|a, b| b.1.total_cmp(a.1));
    let shown = causes.iter().take(most).map(|(cause, cpu_s)| format!("{cause} {cpu_s:.1}"));
    Vec::from_iter(shown).join(", ")
}

fn steps(trace: &Trace, ledger: &Ledger, span: Span) -> Vec<Step> {
    let tenants = Vec::from_iter((0..trace.tenants.len()).map(|tenant| {
        let account = ledger.account(tenant, span);
        (account, account.used_cpu_s - account.entitled_cpu_s, trace.thread_s(tenant, span))
    }));
    let is_held_back = |it: State| it.is_queued() || matches!(it, State::Move | State::Suspended);
    let held_back = tenants.iter().filter(|it| it.1 < -LEAST_CPU_S).flat_map(|it| &it.2);
    let held_back_s: f64 = held_back.filter(|it| is_held_back(*it.0)).map(|it| it.1).sum();
    // The waits are taken not to overlap, and the tenant that is not watched to wait throughout.
    // So is every tenant while the cluster says nothing.
    let is_heard = tenants.iter().flat_map(|it| it.2.values()).any(|&time_s| time_s > 0.0);
    let is_watched = trace.witness_weight == 0.0 && is_heard;
    let calm = if is_watched { (1.0 - held_back_s / span.seconds()).max(0.0) } else { 0.0 };

    let steps = tenants.into_iter().enumerate().map(|(tenant, (account, excess_cpu_s, times))| {
        let mut lost = Causes::new();
        if excess_cpu_s < -LEAST_CPU_S {
            let views = trace.views_during(span);
            let threads = views.iter().map(|view| view.threads[tenant]).sum::<u64>() as f64;
            let alive_s =
                (!views.is_empty()).then(|| threads / views.len() as f64 * span.seconds());
            let waits =
                avoidable_waits(times, alive_s, account.wanted_cpu_s, account.entitled_cpu_s);
            let total_s: f64 = waits.values().sum();
            let part = |(state, time_s): (State, f64)| (state.to_string(), time_s / total_s);
            lost = waits.into_iter().map(part).collect();
            if lost.is_empty() {
                lost.insert(UNKNOWN.into(), 1.0);
            }
            lost.values_mut().for_each(|part| *part *= -excess_cpu_s);
        }
        Step { uncontended_cpu_s: calm * excess_cpu_s.max(0.0), lost }
    });
    steps.collect()
}

/// Leaves out the waits that a tenant would have had with its full share: those of threads beyond its demand, and
/// those of its demand beyond its due. `alive_s` is its threads' time by the directory.
fn avoidable_waits(mut times: ByState, alive_s: Option<f64>, wanted_s: f64, due_s: f64) -> ByState {
    use State::*;
    let reported_s: f64 = times.values().sum();
    times.remove(&Running);
    // Demand that has no thread is a job that is being submitted, or whose end has yet to be seen.
    *times.entry(Start).or_default() += (wanted_s - alive_s.unwrap_or(reported_s)).max(0.0);
    let mut waits = times.clone();
    for (mut excused_s, states) in [
        (
            reported_s - wanted_s,
            &[Exit, Sleep, Peer, BehindOwnThreads, Spawn, BehindOtherTenant][..],
        ),
        (wanted_s - due_s, &[BehindOwnThreads, BehindOtherTenant, Peer, CpuFreeElsewhere]),
    ] {
        for state in states {
            if let Some(time_s) = waits.get_mut(state) {
                let taken_s = time_s.min(excused_s.max(0.0));
                (*time_s, excused_s) = (*time_s - taken_s, excused_s - taken_s);
            }
        }
    }
    // Reports that were late can make all of them seem excused.
    let mut waits = if waits.values().any(|&it| it > LEAST_CPU_S) { waits } else { times };
    waits.retain(|_, time_s| *time_s > LEAST_CPU_S);
    waits
}
