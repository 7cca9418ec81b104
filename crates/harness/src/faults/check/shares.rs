//! P4, from the kernel's accounting of the tenants whose threads only spin.
//!
//! They always want more than there is, so each is owed its weight's part of what they got between
//! them. That is the capacity that was left, whatever faults and other work on the machine took.
//! Time in which a thread was lost or held up is left out, and reported. Time in which this machine
//! was so busy that workers queued for its cores is reported too, but is judged like any other.

use super::{Promise, Verdict};
use crate::faults::history::{Entry, Event, Role};
use std::collections::BTreeMap;

const WINDOW_S: f64 = 60.0;
/// A short campaign is judged on all the time that it has, if that is at least this.
const SHORTEST_S: f64 = 20.0;
/// A worker that queues for a core for this part of the time may not reach the rate that it is given.
const STARVED: f64 = 0.5;
pub const ALLOWED_ERROR: f64 = 0.10;

pub fn check(history: &[Entry], verdict: &mut Verdict) {
    let (mut weights, mut spans) = (BTreeMap::new(), Vec::new());
    let (mut lost_s, mut starved_s) = (0.0, 0.0);
    for entry in history {
        match &entry.event {
            Event::Submitted { role: Role::Spinner { tenant, weight }, .. }
            | Event::Contends { tenant, weight } => {
                weights.insert(tenant, *weight);
            }
            Event::Delivered { seconds, whole: false, .. } => lost_s += seconds,
            Event::Delivered { seconds, cpu_s, queued_s, .. } => {
                starved_s += if *queued_s > STARVED * seconds { *seconds } else { 0.0 };
                spans.push((entry.at_s, *seconds, cpu_s));
            }
            _ => {}
        }
    }
    let counted_s: f64 = spans.iter().map(|(_, seconds, _)| seconds).sum();
    let times =
        [("s counted", counted_s), ("s with threads lost", lost_s), ("s starved", starved_s)];
    verdict.evidence.extend(times.map(|(kind, it)| ((Promise::FairShare, kind), it as u64)));
    let window_s = WINDOW_S.min(counted_s - 1e-6).max(SHORTEST_S);
    let mut worst = None;
    for first in 0..spans.len() {
        let (mut seconds, mut used) = (0.0, BTreeMap::new());
        for (at_s, span_s, cpu_s) in &spans[first..] {
            cpu_s.iter().for_each(|(tenant, cpu_s)| *used.entry(tenant).or_insert(0.0) += cpu_s);
            seconds += span_s;
            if seconds >= window_s {
                let error = error(&weights, &used);
                if worst.as_ref().is_none_or(|(worst, _)| error > *worst) {
                    let from_s = spans[first].0;
                    worst = Some((error, format!("{from_s:.0} to {at_s:.0} s: {used:.2?}")));
                }
                break;
            }
        }
    }
    let Some((error, window)) = worst else { return };
    verdict.share_error = Some(error);
    verdict.judge(Promise::FairShare, "worst windows", error <= ALLOWED_ERROR, || {
        format!("a share was off by {:.1}% from {window}, for {weights:?}", 100.0 * error)
    });
}

fn error(weights: &BTreeMap<&String, f64>, used: &BTreeMap<&String, f64>) -> f64 {
    let per_weight = used.values().sum::<f64>() / weights.values().sum::<f64>();
    let error = |(tenant, weight): (&&String, &f64)| {
        (used.get(tenant).unwrap_or(&0.0) / (weight * per_weight) - 1.0).abs()
    };
    weights.iter().map(error).fold(0.0, f64::max)
}
