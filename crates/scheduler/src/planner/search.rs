//! Looks for moves that lower the objective, from the costliest nodes first and on a fixed budget.
//!
//! It has two steps. One sends a batch of threads to another node. The other does so at a loss, if a
//! second batch that then leaves that node more than makes up for it. What the budget leaves undone,
//! the next plan takes up.

use super::allowance::Allowance;
use super::layout::{Change, Layout, Step};
use super::objective::{Cost, link_price};
use super::retreat::FAN_OUT;
use crate::parameters::{HORIZON_S, ORDER_S};
use std::collections::{BTreeMap, VecDeque};

/// How many steps one plan may try.
const BUDGET: usize = 40_000;
/// It ends sooner if so many in a row bring nothing, since the costliest nodes come first.
const PATIENCE: usize = BUDGET / 5;
/// In a larger cluster than this, only a sample of the nodes is tried as a destination.
const DESTINATIONS: usize = 24;

pub struct Search<'a> {
    layout: &'a mut Layout,
    tries: usize,
    allowance: Allowance,
    luck: u64,
    /// The sites, the least loaded first; and those with the most memory free first.
    emptiest: Vec<usize>,
    roomiest: Vec<usize>,
    /// For each tenant whose home binds, the sites of its home in the order of `emptiest`.
    homes: Vec<Vec<usize>>,
    outcome: Outcome,
}

#[derive(Default)]
pub struct Outcome {
    /// For each lot that threads were sent to, why.
    pub reasons: BTreeMap<usize, &'static str>,
    /// The budget ran out while there were still moves to make.
    pub is_unfinished: bool,
}

impl<'a> Search<'a> {
    /// The same `seed` gives the same search.
    pub fn new(layout: &'a mut Layout, seed: u64, allowance: Allowance) -> Self {
        let sites = &layout.survey.sites;
        let sorted = |key: &dyn Fn(usize) -> f64| {
            let mut keyed = Vec::from_iter((0..sites.len()).map(|at| (key(at), at)));
            keyed.sort_by(|a, b| a.0.total_cmp(&b.0));
            Vec::from_iter(keyed.into_iter().map(|(_, at)| at))
        };
        let loads = &layout.loads;
        let emptiest = sorted(&|at| {
            (loads[at].tickets
                + loads[at].sated
                + loads[at].firm
                + loads[at].appetite.min(sites[at].cpus))
                / sites[at].cpus
        });
        let roomiest = sorted(&|at| loads[at].bytes - sites[at].memory_bytes);
        let home = |depths: &Vec<Option<f32>>| {
            emptiest
                .iter()
                .copied()
                .filter(|&at| depths.get(at).is_some_and(Option::is_some))
                .collect()
        };
        let homes = layout.homes.iter().map(home).collect();
        Self {
            layout,
            tries: 0,
            allowance,
            luck: seed,
            emptiest,
            roomiest,
            homes,
            outcome: Outcome::default(),
        }
    }

    pub fn run(mut self) -> Outcome {
        // Chance has a part in the order, so that nodes which cannot be mended do not use up every budget.
        let mut worst = Vec::new();
        for site in 0..self.layout.loads.len() {
            let cost = self.layout.cost_at(site);
            worst.push(((cost.lasting() + cost.overload) * self.random(), site));
        }
        worst.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut queue = VecDeque::from_iter(worst.iter().map(|&(_, site)| site));
        let mut is_queued = vec![true; worst.len()];
        let mut last_gain_at = 0;
        while self.tries < BUDGET.min(last_gain_at + PATIENCE)
            && let Some(site) = queue.pop_front()
        {
            is_queued[site] = false;
            let Some(change) = self.best_batch(site) else { continue };
            self.commit(&change, change.cost);
            last_gain_at = self.tries;
            for site in [site, change.step.to] {
                if !std::mem::replace(&mut is_queued[site], true) {
                    // A few nodes take turns, so that they share the best destinations.
                    queue.insert(queue.len().min(DESTINATIONS), site);
                }
            }
        }
        self.outcome.is_unfinished = !queue.is_empty() && self.tries >= BUDGET;
        for (_, site) in worst.into_iter().take(FAN_OUT) {
            self.try_pair(site);
        }
        self.outcome
    }

    /// The batch from a site that gains most. Of a lot's batches, that is the one that gains most for
    /// each thread, so a large lot goes in several, each to whichever site is then the best.
    fn best_batch(&mut self, site: usize) -> Option<Change> {
        let mut best: Option<(f64, Change)> = None;
        for lot in self.movable(site) {
            let (threads, job) =
                (self.layout.survey.lots[lot].threads, self.layout.survey.lots[lot].job);
            let usual = self.layout.survey.jobs[job].threads / self.layout.loads.len() as u64;
            let batch = threads.max(usual).div_ceil(FAN_OUT as u64 + 2).min(threads);
            let mut steepest: Option<(f64, Change)> = None;
            for to in self.destinations(lot) {
                let room = self.room(lot, to);
                let warm = self.layout.survey.lots[lot].warm.iter().find(|(site, _)| *site == to);
                let mut sizes =
                    [batch, warm.map_or(0, |it| it.1).min(2 * batch), threads, batch / 3, 1]
                        .map(|size| size.min(room));
                // Smaller batches are tried only if the usual one does not pay.
                let mut pays = false;
                for nth in 0..sizes.len() {
                    let size = std::mem::take(&mut sizes[nth]);
                    sizes.iter_mut().filter(|other| **other == size).for_each(|other| *other = 0);
                    if size == 0 || (pays && nth > 2) {
                        continue;
                    }
                    let change = self.try_step(Step { lot, to, threads: size });
                    let slope = self.total(change.cost, [site, to]) / size as f64;
                    pays |= slope < 0.0;
                    if slope < steepest.as_ref().map_or(-1e-12, |(slope, _)| *slope) {
                        steepest = Some((slope, change));
                    }
                }
            }
            if let Some((slope, change)) = steepest {
                let total = slope * change.step.threads as f64;
                if best.as_ref().is_none_or(|(best, _)| total < *best) {
                    best = Some((total, change));
                }
            }
        }
        best.map(|(_, change)| change)
    }

    /// Sends a batch, chosen by chance, to a few sites in turn, and looks for one to leave each.
    fn try_pair(&mut self, site: usize) {
        let (cost, lots) = (self.layout.cost_at(site), self.movable(site));
        let price = link_price(&self.layout.survey.sites[site]);
        if lots.is_empty() || HORIZON_S * (cost.lasting() + cost.overload) < 10.0 * ORDER_S * price
        {
            return;
        }
        let lot = pick(&mut self.luck, &lots, 1);
        let all = self.layout.survey.lots[lot].threads;
        let threads = pick(&mut self.luck, &[1, all.div_ceil(2), all], 1);
        let mut firsts = Vec::new();
        for to in self.destinations(lot) {
            if self.room(lot, to) >= threads {
                let change = self.try_step(Step { lot, to, threads });
                firsts.push((self.total(change.cost, [site, to]) * (0.5 + self.random()), change));
            }
        }
        firsts.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (_, first) in firsts.into_iter().take(3) {
            let (joined, undo) = self.layout.apply(&first);
            let mut best: Option<(f64, Change)> = None;
            for lot in self.movable(first.step.to).into_iter().filter(|&lot| lot != joined) {
                let elsewhere = pick(&mut self.luck, &self.emptiest, 3);
                for to in [site, elsewhere].into_iter().filter(|&to| to != first.step.to) {
                    let mut threads = self.room(lot, to);
                    while threads > 0 {
                        let second = self.try_step(Step { lot, to, threads });
                        let both = first.cost + second.cost;
                        let total = self
                            .total(Cost { less_even: both.uneven.max(0.0), ..both }, [site, to]);
                        if total < best.as_ref().map_or(-1e-12, |(best, _)| *best) {
                            best = Some((total, second));
                        }
                        threads = threads * 2 / 3;
                    }
                }
            }
            if let Some((_, second)) = best {
                let cost = first.cost + second.cost;
                self.outcome.reasons.entry(joined).or_insert(cost.reason());
                return self.commit(&second, cost);
            }
            self.layout.undo(undo);
        }
    }

    fn commit(&mut self, change: &Change, gain: Cost) {
        let (joined, _) = self.layout.apply(change);
        self.layout.note_pause(change);
        let survey = &self.layout.survey;
        self.allowance.charge(survey.jobs[survey.lots[joined].job].tenant);
        // Threads that are only sent somewhere better still leave for the first reason.
        let reason = self.outcome.reasons.get(&change.step.lot).copied().unwrap_or(gain.reason());
        self.outcome.reasons.entry(joined).or_insert(reason);
    }

    fn try_step(&mut self, step: Step) -> Change {
        self.tries += 1;
        self.layout.try_step(step)
    }

    fn total(&self, cost: Cost, sites: [usize; 2]) -> f64 {
        let [a, b] = sites.map(|site| &self.layout.survey.sites[site]);
        cost.total(a.trouble_s.max(b.trouble_s), a.uneven_s.max(b.uneven_s))
    }

    /// How many of a lot's threads could go to a site.
    fn room(&self, lot: usize, to: usize) -> u64 {
        let it = &self.layout.survey.lots[lot];
        if to == it.from { it.threads } else { self.layout.room(lot, to).min(it.threads) }
    }

    /// A job that a user has placed by hand moves only if it must.
    fn movable(&self, site: usize) -> Vec<usize> {
        let survey = &self.layout.survey;
        let must = survey.sites[site].draining
            || self.layout.loads[site].bytes > survey.sites[site].memory_bytes;
        let is_movable = |&index: &usize| {
            let (lot, job) = (&survey.lots[index], &survey.jobs[survey.lots[index].job]);
            // A node that only seems full, as it does while threads arrive, is no reason to overrule a user.
            let must = must
                && (!job.pinned || survey.sites[site].draining || survey.sites[site].is_cramped);
            lot.threads > 0
                && !lot.is_fixed
                && (must
                    || !(job.pinned
                        || !self.allowance.has_room_for(job.tenant)
                        || job.fleeting
                        || ((job.young || job.is_resting)
                            && !(job.is_pushed_back && self.layout.is_stray(lot, site)))))
        };
        self.layout.lots_at[site].iter().copied().filter(is_movable).collect()
    }

    fn destinations(&mut self, lot: usize) -> Vec<usize> {
        let survey = &self.layout.survey;
        let (lot, count) = (&survey.lots[lot], survey.sites.len());
        let (at, tenant) = (lot.at, survey.jobs[lot.job].tenant);
        let mut sites = Vec::new();
        if count <= DESTINATIONS {
            sites.extend(0..count);
        } else {
            sites.push(lot.from);
            sites.extend(lot.warm.iter().take(2 * FAN_OUT).map(|&(site, _)| site));
            let lists = [&self.homes[tenant], &self.homes[tenant], &self.emptiest, &self.roomiest];
            for nth in 0..DESTINATIONS / 2 {
                let list =
                    Some(lists[nth % 4]).filter(|it| !it.is_empty()).unwrap_or(&self.emptiest);
                sites.push(pick(&mut self.luck, list, 2));
            }
            // Few of those are in the same rack, where a move is cheapest.
            let list =
                Some(&self.homes[tenant]).filter(|it| !it.is_empty()).unwrap_or(&self.emptiest);
            let picks = (0..2 * DESTINATIONS).map(|_| pick(&mut self.luck, list, 1));
            let rack = survey.sites[lot.from].rack;
            let is_far = |site: &usize| survey.sites[*site].rack != rack;
            if sites.iter().any(is_far) {
                sites.extend(picks.filter(|site| !is_far(site)).take(FAN_OUT));
            }
            sites.sort_unstable();
            sites.dedup();
        }
        sites.retain(|&site| site != at);
        sites
    }

    fn random(&mut self) -> f64 {
        next(&mut self.luck)
    }
}

/// One of `choices`. The higher the `bias`, the likelier it is to be an early one.
fn pick<T: Copy>(luck: &mut u64, choices: &[T], bias: i32) -> T {
    choices[(next(luck).powi(bias) * choices.len() as f64) as usize]
}

/// A number from 0 up to 1, by SplitMix64.
fn next(state: &mut u64) -> f64 {
    *state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (*state ^ (*state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    ((mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb) >> 11) as f64 / (1u64 << 53) as f64
}
