//! The figures of `scenarios/MEASURING.md`, worked out from a [`Trace`] and nothing else.
//!
//! Invariant: what was never reached, or could not be observed, is `None` and never a number.

mod activity;
mod borrower;
mod costs;
mod delays;
mod explain;
mod fairness;
mod floor;
mod lapses;
mod ledger;
mod lost;
mod measured;
mod net;
mod placement;
mod recovered;
mod share;
mod steady;
mod summary;
#[cfg(test)]
mod tests;
mod verdict;
mod work;

pub use activity::activity;
pub use delays::{Pauses, percentile};
pub use explain::explain;
pub use lapses::last_lapses;
pub use ledger::Ledger;
pub use share::recoveries;
pub use summary::shown;

use crate::{
    scenario::Bystander,
    trace::{Conditions, Coupled, Outcome, Span, Trace},
};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    #[serde(flatten)]
    pub conditions: Conditions,
    #[serde(flatten)]
    pub spike: SpikeFigures,
    #[serde(flatten)]
    pub net: net::NetFigures,
    #[serde(flatten)]
    pub costs: costs::Costs,
    pub useful_work: Option<f64>,
    pub paired_useful_work: Option<f64>,
    /// Tenants for which the native yardstick was too slow to be believed.
    pub faster_than_native: Vec<String>,
    pub pause_p99_ms: Option<f64>,
    pub pause_max_ms: Option<f64>,
    pub pause_up_to_8mib_p99_ms: Option<f64>,
    pub pauses_by_size: Vec<Pauses>,
    pub share_error: Option<f64>,
    pub share_error_tenant: Option<String>,
    pub share_error_uncontended: Option<f64>,
    pub fair_error: Option<f64>,
    pub fair_error_tenant: Option<String>,
    /// When the worst window ended.
    pub fair_error_at_s: Option<f64>,
    /// That tenant got too much, and not too little.
    pub fair_error_is_excess: bool,
    pub coupled_jobs: Vec<Coupled>,
    /// For each tenant, its mean CPUs in the cycle, without the runtime's spinning.
    pub served_cpus: BTreeMap<String, f64>,
    pub idle: Option<f64>,
    pub short_job_delay_p99_s: Option<f64>,
    pub moves_per_thread: Option<f64>,
    pub steady_moves: Option<u64>,
    /// For each fault, the time that the share figures leave out.
    pub recovery_s: Vec<f64>,
    pub nodes: usize,
    pub threads: u64,
    pub threads_moved: u64,
    pub bytes_moved: u64,
    pub bytes_replicated: u64,
    pub right_answers: usize,
    pub unchecked_answers: usize,
    pub cancelled_jobs: usize,
    pub refused_jobs: usize,
    pub wrong_answers: usize,
}

/// The figures that only a scenario with a spike has.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SpikeFigures {
    pub handover_s: Option<f64>,
    pub resident_s: Option<f64>,
    /// Until the packed borrower was back at work.
    pub working_s: Option<f64>,
    pub floor_s: Option<f64>,
    pub share_s: Option<f64>,
    pub regrow_s: Option<f64>,
    /// The most threads that were on disk at once, and how long after the spike all were in memory again.
    pub most_suspended: u64,
    pub all_back_s: Option<f64>,
    /// The part of the handover that is about placement and memory.
    pub packed_s: Option<f64>,
    /// The same, overlooking what the nodes' own processes and files hold.
    pub emptied_s: Option<f64>,
    pub share_first_s: Option<f64>,
    pub share_lapses: Option<f64>,
    pub displaced_bytes: u64,
    pub handover_bytes_moved: u64,
    pub borrowers: Vec<BorrowerFigures>,
    pub bystander_p99_ms: Option<f64>,
    pub bystander_quiet_p99_ms: Option<f64>,
    pub bystander_logged_p99_ms: Option<f64>,
    pub bystander_logged_quiet_p99_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BorrowerFigures {
    pub tenant: String,
    pub machines_before: usize,
    pub fewest_machines: usize,
    pub machines_at_spike_end: usize,
    pub machines_at_cycle_end: usize,
}

impl Figures {
    /// The trace must have at least one sample and one view.
    pub fn of(trace: &Trace) -> Self {
        let recoveries = share::recoveries(trace);
        let fault_free = Ledger::new(trace, &recoveries);
        let (contending, others) = share::worst_errors(trace, &fault_free);
        let pauses = delays::pauses(trace, "any", |_| true);
        let small_pauses = delays::pauses(trace, "small", |bytes| bytes <= 8 << 20);
        let sent = trace.view_at(f64::INFINITY).sent();
        let work = work::work(trace);
        let measured = Ledger::measured(trace, &recoveries);
        let unfair = fairness::worst(trace, &Ledger::measured(trace, &[]));
        let threads = trace.views.iter().map(|view| view.threads.iter().sum()).max().unwrap_or(0);
        let jobs =
            |test: fn(&Outcome) -> bool| trace.jobs.iter().filter(|it| test(&it.outcome)).count();
        let spike = trace.spike.map(|it| SpikeFigures::of(trace, &recoveries, it));
        let spike = spike.unwrap_or_default();
        Self {
            conditions: trace.conditions.clone(),
            net: net::NetFigures::of(trace, spike.working_s),
            spike,
            costs: costs::Costs::of(trace),
            useful_work: work.as_ref().map(|work| work.useful),
            paired_useful_work: work::paired_work(trace).map(|work| work.useful),
            faster_than_native: work.map(|work| work.faster_than_native).unwrap_or_default(),
            pause_p99_ms: pauses.as_ref().map(|pauses| pauses.p99_ms),
            pause_max_ms: pauses.map(|pauses| pauses.max_ms),
            pause_up_to_8mib_p99_ms: small_pauses.map(|pauses| pauses.p99_ms),
            pauses_by_size: delays::pauses_by_size(trace),
            share_error: contending.map(|worst| worst.error),
            share_error_tenant: contending.map(|worst| trace.tenants[worst.tenant].name.clone()),
            share_error_uncontended: others.map(|worst| worst.error),
            fair_error: unfair.map(|worst| worst.error.abs()),
            fair_error_tenant: unfair.map(|worst| trace.tenants[worst.tenant].name.clone()),
            fair_error_at_s: unfair.map(|worst| worst.window.until),
            fair_error_is_excess: unfair.is_some_and(|worst| worst.error > 0.0),
            coupled_jobs: trace.coupled.clone(),
            served_cpus: BTreeMap::from_iter(trace.tenants.iter().zip(0..).map(|(it, tenant)| {
                let cpu_s = measured.account(tenant, trace.cycle).used_cpu_s;
                (it.name.clone(), cpu_s / trace.cycle.seconds())
            })),
            idle: fairness::idle(trace, &measured),
            short_job_delay_p99_s: fairness::short_job_delay_p99_s(trace, &measured, &recoveries),
            moves_per_thread: (threads > 0).then(|| sent.threads_moved as f64 / threads as f64),
            steady_moves: steady::steady_moves(trace),
            recovery_s: recoveries.iter().map(|span| span.seconds()).collect(),
            nodes: trace.nodes.len(),
            threads,
            threads_moved: sent.threads_moved,
            bytes_moved: sent.bytes_moved,
            bytes_replicated: sent.bytes_replicated,
            right_answers: jobs(|outcome| *outcome == Outcome::Right),
            unchecked_answers: jobs(|outcome| *outcome == Outcome::Unchecked),
            cancelled_jobs: jobs(|outcome| *outcome == Outcome::Cancelled),
            refused_jobs: jobs(|outcome| *outcome == Outcome::Refused),
            wrong_answers: jobs(|outcome| matches!(outcome, Outcome::Wrong(_) | Outcome::Running)),
        }
    }
}

impl SpikeFigures {
    fn of(trace: &Trace, recoveries: &[Span], spike: Span) -> Self {
        let ledger = if trace.is_as_declared() { Ledger::new } else { Ledger::measured };
        let spiking = share::spiking(trace);
        let whole = ledger(trace, &[]);
        let borrowers = borrower::borrowers(trace, &whole, &spiking, spike);
        let gained = share::gained(trace, &ledger(trace, recoveries), &spiking, spike);
        let floor = floor::floor(trace, &borrowers, spike);

        let last_borrower = |reached: fn(_, _, _) -> Option<f64>, from: f64| {
            let mut times = borrowers.iter().map(|borrower| reached(trace, borrower, spike));
            times.try_fold(0.0_f64, |latest, at| Some(latest.max(at? - from)))
        };
        let packed_s = last_borrower(placement::packed_at, spike.from);

        let emptied_s = last_borrower(placement::emptied_at, spike.from);

        let latest = |reached: &dyn Fn(usize) -> Option<f64>| {
            let mut times = borrowers.iter().map(|borrower| reached(borrower.tenant));
            times.try_fold(0.0_f64, |latest, at| Some(latest.max(at? - spike.from)))
        };
        let working_s = packed_s.and_then(|packed_s| {
            latest(&|it| recovered::working_at(trace, &whole, it, spike, spike.from + packed_s))
        });
        let handover_s = working_s.zip(gained.kept_s).map(|(working, share)| working.max(share));
        let resident_s = handover_s.and_then(|handover_s| {
            let loaded_s =
                latest(&|it| recovered::resident_at(trace, it, spike, spike.from + handover_s));
            Some(loaded_s?.max(handover_s))
        });

        // The links are busy until the borrower has left. Any later time would dilute the trips.
        let storm = Span { until: emptied_s.map_or(spike.until, |it| spike.from + it), ..spike };
        let quiet = Span { from: trace.cycle.from, until: spike.from };
        let busy = delays::busy_nodes(trace, storm);
        let trips = |kind, span| delays::bystander_p99_ms(trace, kind, &busy, span);
        let moved_by = |at| trace.view_at(at).sent().bytes_moved;

        let most_suspended = trace.views.iter().map(|it| it.suspended_threads).max().unwrap_or(0);
        let back_at = recovered::all_back_at(trace, spike).filter(|_| most_suspended > 0);

        let describe = |borrower: &borrower::Borrower| BorrowerFigures {
            tenant: trace.tenants[borrower.tenant].name.clone(),
            machines_before: borrower.machines_before,
            fewest_machines: borrower.fewest,
            machines_at_spike_end: placement::machines_at(trace, borrower.tenant, spike.until),
            machines_at_cycle_end: placement::machines_at(
                trace,
                borrower.tenant,
                trace.cycle.until,
            ),
        };
        Self {
            handover_s,
            resident_s,
            working_s,
            floor_s: floor.seconds,
            share_s: gained.kept_s,
            regrow_s: last_borrower(placement::spread_at, spike.until),
            most_suspended,
            all_back_s: back_at.map(|at| at - spike.until),
            packed_s,
            emptied_s,
            share_first_s: gained.first_s,
            share_lapses: gained.lapses,
            displaced_bytes: floor.displaced_bytes,
            handover_bytes_moved: moved_by(storm.until) - moved_by(storm.from),
            borrowers: borrowers.iter().map(describe).collect(),
            bystander_p99_ms: trips(Bystander::Named, storm),
            bystander_quiet_p99_ms: trips(Bystander::Named, quiet),
            bystander_logged_p99_ms: trips(Bystander::Logged, storm),
            bystander_logged_quiet_p99_ms: trips(Bystander::Logged, quiet),
        }
    }
}
