//! How soon, and how exactly, tenants got their CPU.

use super::ledger::Ledger;
use crate::trace::{Span, Trace};

const WINDOW_S: f64 = 0.25;
const ENOUGH: f64 = 0.9;

/// Jobs that run to their end want less as their threads finish, which the scenario cannot
/// foresee. This last part of such a spike is not judged.
const WINDING_DOWN: f64 = 0.1;

/// When the spiking tenants had their share, counted from the spike's start to a window's *end*.
#[derive(Default)]
pub struct Gained {
    pub first_s: Option<f64>,
    /// Not one later window of the spike fell short.
    pub kept_s: Option<f64>,
    /// The fraction of windows after the first good one that fell short.
    pub lapses: Option<f64>,
}

/// The tenants whose spike it is.
pub fn spiking(trace: &Trace) -> Vec<usize> {
    let demands = trace.demands.iter().filter(|demand| demand.spike);
    let mut tenants = Vec::from_iter(demands.map(|demand| demand.tenant));
    tenants.sort_unstable();
    tenants.dedup();
    tenants
}

/// Each window from the first in which these tenants had their share, and whether they had it.
pub fn judged(trace: &Trace, ledger: &Ledger, spiking: &[usize], spike: Span) -> Vec<(Span, bool)> {
    let winding_down_s = if trace.spike_ran_out { WINDING_DOWN * spike.seconds() } else { 0.0 };
    let wanting = Span { until: spike.until - winding_down_s, ..spike };
    let judged = ledger.windows(wanting, WINDOW_S).filter_map(|window| {
        let account = ledger.joint_account(spiking, window);
        let enough = account.used_cpu_s >= ENOUGH * account.entitled_cpu_s;
        (account.entitled_cpu_s > 0.0).then_some((window, enough))
    });
    judged.skip_while(|&(_, enough)| !enough).collect()
}

pub fn gained(trace: &Trace, ledger: &Ledger, spiking: &[usize], spike: Span) -> Gained {
    let judged = judged(trace, ledger, spiking, spike).into_iter();
    let judged = Vec::from_iter(judged.map(|(window, enough)| (window.until - spike.from, enough)));
    let lapses = judged.iter().filter(|&&(_, enough)| !enough).count();
    Gained {
        first_s: judged.first().map(|&(at, _)| at),
        kept_s: judged.iter().rev().take_while(|&&(_, enough)| enough).last().map(|&(at, _)| at),
        lapses: (!judged.is_empty()).then(|| lapses as f64 / judged.len() as f64),
    }
}

/// The largest relative error seen, and whose it was.
#[derive(Clone, Copy)]
pub struct Worst {
    pub error: f64,
    pub tenant: usize,
}

/// The worst error among contending tenants, and the worst among the others.
///
/// A tenant contends in a window if it wanted CPU throughout, or wanted more than it was entitled
/// to. Any other ran only short jobs with all the CPU that they could use, so its error is the
/// time that they took to start and to be seen to end.
pub fn worst_errors(trace: &Trace, ledger: &Ledger) -> (Option<Worst>, Option<Worst>) {
    // A cycle shorter than the window is judged whole.
    let seconds = trace.share_window_s.min(trace.cycle.seconds());
    let last = Span { from: trace.cycle.until - seconds, until: trace.cycle.until };
    let (mut contending, mut others): (Option<Worst>, Option<Worst>) = (None, None);
    for window in ledger.windows(trace.cycle, seconds).chain([last]) {
        for tenant in 0..trace.tenants.len() {
            let account = ledger.account(tenant, window);
            if account.entitled_cpu_s < 1e-6 {
                continue;
            }
            let error = (account.used_cpu_s / account.entitled_cpu_s - 1.0).abs();
            let held_back = account.wanted_cpu_s > account.entitled_cpu_s + 1e-6;
            let worst =
                if held_back || account.idle_s < 1e-6 { &mut contending } else { &mut others };
            if worst.is_none_or(|worst| error > worst.error) {
                *worst = Some(Worst { error, tenant });
            }
        }
    }
    (contending, others)
}

/// For each fault, the time until the threads that it struck were all on usable nodes again.
pub fn recoveries(trace: &Trace) -> Vec<Span> {
    let faults = trace.outages.chunk_by(|a, b| a.during.from == b.during.from);
    let spans = faults.map(|outages| {
        let from = outages[0].during.from;
        let struck = outages.iter().map(|outage| &trace.view_at(from).nodes[outage.node]);
        let mut waiting: std::collections::BTreeSet<_> =
            struck.flat_map(|node| node.loads.keys()).collect();
        let later = trace.views_during(Span { from, until: f64::INFINITY });
        let restored = later.iter().find(|view| {
            waiting.retain(|&&tenant| !trace.is_whole(view, tenant));
            waiting.is_empty()
        });
        Span { from, until: restored.map_or(trace.cycle.until, |view| view.at) }
    });
    spans.collect()
}
