//! Decides how much of a tenant's present demand will last, and so is worth moving threads for.
//!
//! A change is believed at once, unless the tenant has lately been at the new level and soon left it
//! again. Then it must stay twice as long as it did before. Meanwhile the belief drifts towards the
//! average, so the neighbours of a load that flaps spread out once and stay.

use super::cluster::Job;
use crate::parameters::{CONFIRM_S, HORIZON_S, MEMORY_S, READING_S, TOLERANCE, ratio, smooth};
use std::collections::VecDeque;

#[derive(Debug, Default)]
pub struct Forecast {
    /// When its demand changed, and to what, over the last minute.
    history: VecDeque<(f64, f64)>,
    /// For how long its demand has been above the belief or, if negative, below it.
    departed_s: f64,
    /// Since when a large change has been waiting only to be confirmed.
    confirming_since_s: Option<f64>,
    /// While its demand is in doubt, the most that it has lately been entitled to.
    pub peak: Option<f64>,
    /// Demand that is still believed in, though the jobs that made it have ended.
    pub ended: f64,
}

/// A tenant as it is now, in CPUs.
pub struct Present {
    pub demand: f64,
    /// What it would be entitled to if it wanted everything. Demands above this are all alike.
    pub potential: f64,
    pub served: f64,
    /// What an average node has.
    pub node_cpus: f64,
}

impl Forecast {
    /// Revises `believed` in each of the tenant's jobs.
    pub fn update(&mut self, now_s: f64, elapsed_s: f64, present: Present, jobs: &mut [&mut Job]) {
        self.remember(now_s, present.demand);
        let believed = jobs.iter().map(|job| job.believed).sum::<f64>() + self.ended;
        let (level, expected) =
            (present.demand.min(present.potential), believed.min(present.potential));

        // Threads that sleep as soon as they have started seem busy at first, but use no CPU.
        let is_cramped = jobs.iter().any(|job| now_s < job.disturbed_until_s);
        let proof = if is_cramped { 1.0 } else { ratio(2.0 * present.served, level).min(1.0) };
        self.departed_s = match level > expected {
            _ if are_alike(level, expected) => 0.0,
            true => self.departed_s.max(0.0) + proof * elapsed_s,
            false => self.departed_s.min(0.0) - elapsed_s,
        };
        // A change of less than a few nodes is in no hurry, and is often a short job.
        let smallness = 1.0 - ratio((level - expected).abs(), 2.5 * present.node_cpus);
        let is_confirmed = self.departed_s.abs() >= CONFIRM_S.max(2.0 * READING_S * smallness);
        let will_last =
            !are_alike(level, expected) && self.will_last(now_s, level, present.potential);
        let is_confirming = will_last && !is_confirmed && smallness <= 0.0;
        self.confirming_since_s = is_confirming.then(|| self.confirming_since_s.unwrap_or(now_s));
        if are_alike(level, expected) || (is_confirmed && will_last) {
            jobs.iter_mut().for_each(|job| job.believed = job.demand);
            self.ended = 0.0;
            self.peak = None;
            return;
        }
        let peak = self.peak.get_or_insert(expected);
        smooth(peak, level, elapsed_s, if level > *peak { CONFIRM_S } else { HORIZON_S });
        let (kept, wanted) =
            (ratio(2.0 * present.potential, believed).min(1.0), ratio(level, present.demand));
        let drift = |belief: &mut f64, demand: f64| {
            *belief *= kept;
            smooth(belief, demand * wanted, elapsed_s, MEMORY_S);
        };
        jobs.iter_mut().for_each(|job| drift(&mut job.believed, job.demand));
        drift(&mut self.ended, 0.0);
    }

    /// Whether the forecast is about to change so much that any move made now would be the wrong one.
    pub fn is_about_to_change(&self, now_s: f64) -> bool {
        self.confirming_since_s.is_some_and(|since_s| now_s < since_s + 2.0 * CONFIRM_S)
    }

    fn remember(&mut self, now_s: f64, demand: f64) {
        while self.history.get(1).is_some_and(|next| next.0 < now_s - HORIZON_S) {
            self.history.pop_front();
        }
        let is_news = |last: &(f64, f64)| (last.1 - demand).abs() > TOLERANCE / 2.0 * last.1;
        if self.history.back().is_none_or(is_news) {
            self.history.push_back((now_s, demand));
        }
    }

    fn will_last(&self, now_s: f64, level: f64, potential: f64) -> bool {
        let ends = self.history.iter().skip(1).map(|next| next.0).chain([now_s]);
        let (mut arrived_at_s, mut has_been_away) = (None, false);
        let (mut longest_visit_s, mut recently_s) = (0.0, 0.0);
        for (&(from_s, demand), until_s) in self.history.iter().zip(ends) {
            if are_alike(demand.min(potential), level) {
                arrived_at_s = arrived_at_s.or(has_been_away.then_some(from_s));
                recently_s += (until_s - from_s.max(now_s - MEMORY_S)).max(0.0);
                continue;
            }
            has_been_away = true;
            let visit_s = arrived_at_s.take().map_or(0.0, |at_s| from_s - at_s);
            if visit_s < MEMORY_S {
                longest_visit_s = visit_s.max(longest_visit_s);
            }
        }
        let is_usual = recently_s > 0.75 * MEMORY_S;
        let stayed_s = now_s - arrived_at_s.unwrap_or(0.0);
        is_usual || stayed_s >= 2.0 * longest_visit_s
    }
}

fn are_alike(a: f64, b: f64) -> bool {
    (a - b).abs() <= TOLERANCE * (a + b) + 1e-9
}
