//! P4, from the kernel's accounting of the tenants whose threads only spin.
//!
//! They always want more than there is, so each is owed its weight's part of what they got between
//! them. That is the capacity that was left, whatever faults and other work on the machine took.
//! That would pass if all were starved alike, so in a campaign they must also get something between them.
//!
//! A campaign is judged in every sliding minute, with no time left out, as P4 is worded. Two more
//! errors are worked out, and shown. A scenario's history is judged by these, with the same limit:
//!
//! - in every minute of the clock, leaving out only the time until a struck node's threads are back;
//! - in every minute's worth of the time in which all threads ran.
//!
//! What a restore costs a tenant is an open bug (`journal/bugs/held-up-restore-costs-a-share.md`). So a campaign's
//! minute may pass the limit, up to a ceiling, if the history shows that restores are the cause: see [`is_cost_of_restores`].
//!
//! Time in which this machine was so busy that workers queued for its cores is judged like any other.

use super::{Promise, Verdict};
use crate::faults::history::{Entry, Event, Role};
use std::collections::{BTreeMap, BTreeSet};

const WINDOW_S: f64 = 60.0;
/// An error is taken over this much of a tenant's share at least.
const SHORTEST_S: f64 = 20.0;
/// A worker that queues for a core for this part of the time may not reach the rate that it is given.
const CROWDED: f64 = 0.5;
/// A fault excuses its node's threads for this many leases after it is healed, at most. Only a leader
/// can restore them, so if it is lost meanwhile, the next has as long.
const LEASES_TO_RESTORE: f64 = 2.0;
/// An election counts only within this many leases of a fault on a controller or on etcd, or of its end.
const LEASES_TO_ELECT: f64 = 5.0;
/// A third of what a campaign's spinners are due while all other tenants are busy. Faults may take the rest.
const LEAST_CPUS: f64 = 0.1;
pub const ALLOWED_ERROR: f64 = 0.10;
/// No larger error is put down to restores.
const MOST_COST_OF_RESTORES: f64 = 0.20;

type Weights<'a> = BTreeMap<&'a String, f64>;

#[derive(Clone, Copy)]
struct Span<'a> {
    until_s: f64,
    seconds: f64,
    cpu_s: &'a BTreeMap<String, f64>,
    /// Threads were missing from a node that had been struck, and their restore was not overdue.
    awaits_restore: bool,
}

pub fn check(history: &[Entry], lease_s: f64, verdict: &mut Verdict) {
    let (mut weights, mut judged, mut all_ran) = (Weights::new(), Vec::new(), Vec::new());
    let (mut restoring_s, mut starved_s, mut crowded_s) = (0.0, 0.0, 0.0);
    let excuses = excuses(history, lease_s);
    // A scenario submits no spinners, and has itself worked out when its threads were lost.
    let (mut all, mut started_by_s, mut is_campaign) = (Vec::new(), f64::INFINITY, false);
    for Entry { at_s, event } in history {
        match event {
            Event::Submitted { role: Role::Spinner { tenant, weight }, .. } => {
                weights.insert(tenant, *weight);
                is_campaign = true;
                started_by_s = at_s + LEASES_TO_RESTORE * lease_s;
            }
            Event::Contends { tenant, weight } => {
                weights.insert(tenant, *weight);
            }
            &Event::Delivered { seconds, whole, ref missing_from, queued_s, ref cpu_s } => {
                let is_struck = !whole && is_excused(&excuses, missing_from, *at_s);
                let awaits_restore = is_struck && !missing_from.is_empty();
                let span = Span { until_s: *at_s, seconds, cpu_s, awaits_restore };
                all.push(span);
                let is_starting = missing_from.is_empty() && *at_s <= started_by_s;
                if is_struck || (!whole && is_starting) {
                    restoring_s += seconds;
                    continue;
                }
                judged.push(span);
                all_ran.extend(whole.then_some(span));
                starved_s += f64::from(!whole) * seconds;
                crowded_s += f64::from(queued_s > CROWDED * seconds) * seconds;
            }
            _ => {}
        }
    }
    let restoring = match is_campaign {
        true => "s of them until threads were restored",
        false => "s left out until threads were restored",
    };
    let times = [
        ("s judged", seconds(if is_campaign { &all } else { &judged })),
        ("s of them with threads starved", starved_s),
        ("s of them on a crowded machine", crowded_s),
        (restoring, restoring_s),
    ];
    verdict.evidence.extend(times.map(|(kind, it)| ((Promise::FairShare, kind), it as u64)));

    let window_s = WINDOW_S.min(seconds(&all_ran) - 1e-6).max(SHORTEST_S);
    let by_running_time = (0..all_ran.len()).filter_map(|first| {
        let mut windows = (first..all_ran.len()).map(|last| &all_ran[first..=last]);
        windows.find(|window| seconds(window) >= window_s)
    });
    let worst = [
        worst(&weights, by_the_clock(&all)),
        worst(&weights, by_the_clock(&judged)),
        worst(&weights, by_running_time),
    ];
    [verdict.error_with_all_time, verdict.fair_error, verdict.share_error] =
        worst.map(|it| it.map(|(error, _)| error));
    let cpus = |window: &[Span]| used(window).values().sum::<f64>() / seconds(window);
    let minutes = by_the_clock(&all).filter(|it| is_campaign && seconds(it) >= SHORTEST_S);
    if let Some(cpus) = minutes.map(cpus).reduce(f64::min) {
        verdict.judge(Promise::FairShare, "leanest windows", cpus >= LEAST_CPUS, || {
            format!("for a minute the tenants that spin had {cpus:.2} CPUs between them")
        });
    }
    let binding = match is_campaign {
        true => vec![worst_unexcused(&weights, &all, verdict)],
        false => worst[1..].to_vec(),
    };
    for (error, window) in binding.into_iter().flatten() {
        judge(&weights, error, window, verdict);
    }
}

/// The worst minute that restores do not explain. The others are counted.
fn worst_unexcused<'a>(
    weights: &Weights,
    all: &'a [Span<'a>],
    verdict: &mut Verdict,
) -> Option<(f64, &'a [Span<'a>])> {
    let (excused, binding): (Vec<_>, Vec<_>) = by_the_clock(all).partition(|window| {
        error(weights, window) > ALLOWED_ERROR && is_cost_of_restores(weights, window)
    });
    if !excused.is_empty() {
        let kind = "windows MISSED by the known cost of restores";
        verdict.evidence.insert((Promise::FairShare, kind), excused.len() as u64);
    }
    worst(weights, binding.into_iter())
}

/// Whether each tenant that is off in the window is under the ceiling, and was off that way only while threads awaited
/// their restores. In the rest of the window it may be off the other way, since that is how it is repaid.
fn is_cost_of_restores(weights: &Weights, window: &[Span]) -> bool {
    let rest = Vec::from_iter(window.iter().copied().filter(|it| !it.awaits_restore));
    let mut errors = errors(weights, window).zip(errors(weights, &rest));
    errors.all(|(error, in_the_rest)| {
        error.abs() <= ALLOWED_ERROR
            || error.abs() <= MOST_COST_OF_RESTORES && in_the_rest * error.signum() <= ALLOWED_ERROR
    })
}

/// The minutes that end with each span. A short campaign is judged on all the time that it has.
fn by_the_clock<'a>(spans: &'a [Span<'a>]) -> impl Iterator<Item = &'a [Span<'a>]> {
    let windows = (0..spans.len()).map(|last| {
        let first = spans.partition_point(|it| it.until_s <= spans[last].until_s - WINDOW_S);
        &spans[first..=last]
    });
    let first_end_s = spans
        .first()
        .zip(spans.last())
        .map(|(first, last)| last.until_s.min(first.until_s - first.seconds + WINDOW_S));
    windows.filter(move |it| it.last().map(|it| it.until_s) >= first_end_s)
}

/// For each fault and victim, from when and until when its threads may be missing.
fn excuses(history: &[Entry], lease_s: f64) -> Vec<(&String, f64, f64)> {
    let mut excuses: Vec<(&String, f64, f64)> = Vec::new();
    let mut heads_touched_s = f64::NEG_INFINITY;
    for Entry { at_s, event } in history {
        let until_s = at_s + LEASES_TO_RESTORE * lease_s;
        if let Event::Struck { victims, .. } | Event::Healed { victims } = event
            && victims.iter().any(|it| it.starts_with("controller") || it.starts_with("etcd"))
        {
            heads_touched_s = *at_s;
        }
        match event {
            Event::Struck { victims, .. } => {
                excuses.extend(victims.iter().map(|it| (it, *at_s, until_s)))
            }
            Event::Healed { victims } => {
                for victim in victims {
                    excuses
                        .iter_mut()
                        .rfind(|it| it.0 == victim)
                        .into_iter()
                        .for_each(|it| it.2 = until_s);
                }
            }
            &Event::Elected { unled_from_s }
                if at_s - heads_touched_s <= LEASES_TO_ELECT * lease_s =>
            {
                let interrupted = excuses.iter_mut().filter(|it| it.2 > unled_from_s);
                interrupted.for_each(|it| it.2 = until_s);
            }
            _ => {}
        }
    }
    excuses
}

/// Threads that have yet to start name no node, so any fault excuses them.
fn is_excused(excuses: &[(&String, f64, f64)], missing_from: &BTreeSet<String>, at_s: f64) -> bool {
    let covers = |&(node, from_s, until_s): &(&String, f64, f64)| {
        (missing_from.is_empty() || missing_from.contains(node))
            && (from_s..=until_s).contains(&at_s)
    };
    excuses.iter().any(covers)
}

/// The largest error, and its window.
fn worst<'a>(
    weights: &Weights,
    windows: impl Iterator<Item = &'a [Span<'a>]>,
) -> Option<(f64, &'a [Span<'a>])> {
    windows.map(|window| (error(weights, window), window)).max_by(|a, b| a.0.total_cmp(&b.0))
}

fn judge(weights: &Weights, error: f64, window: &[Span], verdict: &mut Verdict) {
    verdict.judge(Promise::FairShare, "worst windows", error <= ALLOWED_ERROR, || {
        let (from_s, until_s) = (window[0].until_s, window[window.len() - 1].until_s);
        let (percent, used) = (100.0 * error, used(window));
        format!("a share was off by {percent:.1}% from {from_s:.0} to {until_s:.0} s: {used:.2?}, for {weights:?}")
    });
}

fn seconds(spans: &[Span]) -> f64 {
    spans.iter().map(|span| span.seconds).sum()
}

fn used<'a>(window: &[Span<'a>]) -> BTreeMap<&'a String, f64> {
    let mut used = BTreeMap::new();
    for (tenant, cpu_s) in window.iter().flat_map(|span| span.cpu_s) {
        *used.entry(tenant).or_insert(0.0) += cpu_s;
    }
    used
}

fn error(weights: &Weights, window: &[Span]) -> f64 {
    errors(weights, window).map(f64::abs).fold(0.0, f64::max)
}

/// For each tenant, the part of its share that it got too much. It is negative if it got too little.
fn errors<'a>(weights: &'a Weights, window: &[Span<'a>]) -> impl Iterator<Item = f64> + use<'a> {
    let (used, scale) = (used(window), (seconds(window) / SHORTEST_S).min(1.0));
    let per_weight = used.values().sum::<f64>() / weights.values().sum::<f64>();
    weights.iter().map(move |(tenant, weight)| match per_weight > 0.0 {
        true => (used.get(tenant).unwrap_or(&0.0) / (weight * per_weight) - 1.0) * scale,
        false => 0.0,
    })
}
