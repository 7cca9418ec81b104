//! Decides how many of the moves that are proposed for a large coupled job are worth its pause.
//!
//! Such a job runs at the pace of its most crowded node, so relieving all but one gains nothing. And all
//! of it waits while any rank moves, so moves made together cost little more than one.

use super::layout::{Layout, Move};
use crate::parameters::{CONFIRM_S, MEMORY_S, TOLERANCE, ratio};
use std::collections::BTreeMap;

/// Moves must win back their cost within this time.
const PAYOFF_S: f64 = MEMORY_S / 2.0;
/// The part of its pace that a job is taken to lose once its messages must cross a link.
pub const SPLIT_LOSS: f64 = TOLERANCE;

/// The job's moves are the lots from `first` on. This takes back all that follow the most gainful run of them.
pub fn keep_what_pays(layout: &mut Layout, job: usize, first: usize) {
    let work = &layout.survey.jobs[job];
    let due_cpus = work.demand * layout.survey.tenants[work.tenant].waking_pace();
    // A job that has just been paused is likely to be measured wrongly, and can least afford more.
    let least_pause_s = CONFIRM_S / 2.0 + work.paused_s;
    let is_whole = work.nodes == 1;
    let (mut undone, mut best) = (Vec::new(), (f64::INFINITY, 0));
    loop {
        let moves = layout.each.len() - first;
        let made = layout.survey.lots.iter().enumerate().skip(first);
        let made = made.map(|(lot, it)| Move { lot, to: it.at, threads: it.threads, reason: "" });
        let pause_s = if moves > 0 { least_pause_s + crossing_s(layout, made) } else { 0.0 };
        let split_cpus = f64::from(is_whole && moves > 0) * SPLIT_LOSS * due_cpus;
        let cost = PAYOFF_S * (lacking_cpus(layout) + split_cpus) + pause_s * due_cpus;
        if cost <= best.0 {
            best = (cost, moves);
        }
        if moves == 0 {
            break;
        }
        undone.push(layout.take_back());
    }
    for it in undone.into_iter().rev().take(best.1) {
        layout.make(&it);
    }
}

/// How long the busiest link takes over these moves.
pub fn crossing_s(layout: &Layout, moves: impl Iterator<Item = Move>) -> f64 {
    let mut links = BTreeMap::<(usize, bool), f64>::new();
    for it in moves {
        let lot = &layout.survey.lots[it.lot];
        for (site, is_inward) in [(lot.from, false), (it.to, true)] {
            *links.entry((site, is_inward)).or_default() +=
                it.threads as f64 * lot.bytes / layout.survey.sites[site].link_bytes_per_s;
        }
    }
    links.into_values().fold(0.0, f64::max)
}

/// What firm threads are due and cannot have where they are.
fn lacking_cpus(layout: &Layout) -> f64 {
    let mut worst_parts = BTreeMap::<usize, f64>::new();
    let mut lacking = 0.0;
    for (at, load) in layout.loads.iter().enumerate() {
        let part = ratio(load.firm - layout.survey.sites[at].cpus, load.firm);
        for &index in layout.lots_at[at].iter().take_while(|_| part > 0.0) {
            let lot = &layout.survey.lots[index];
            if !layout.job_of(index).rigid {
                lacking += part * lot.threads as f64 * layout.each[index].firm;
            } else if lot.threads > 0 {
                let worst = worst_parts.entry(lot.job).or_default();
                *worst = worst.max(part);
            }
        }
    }
    let of_job = |(job, part): (usize, f64)| {
        let job = &layout.survey.jobs[job];
        part * job.demand * layout.survey.tenants[job.tenant].waking_pace()
    };
    lacking + worst_parts.into_iter().map(of_job).sum::<f64>()
}
