//! Brings a tenant's threads to their goal on each node: narrow for a borrower, and otherwise wide.
//!
//! Threads go first to where they have a checkpoint, as far as the dead band allows. A checkpoint lies
//! at a thread's place in each layout, so both the shrink and the way back send only what has changed.

use super::{Layout, least};
use crate::parameters::{DEAD_BAND, MANY_THREADS, READING_S, TOLERANCE, WIDTH, ratio};
use crate::planner::retreat::FAN_OUT;
use crate::planner::survey::{Lot, Site, Standing, Survey, Work};
use std::collections::BTreeSet;

const PACKED: &str = "its tenant's share fits on fewer machines";
const SPREAD: &str = "the node has more than its part of the tenant's threads";
const SPREAD_MEMORY: &str = "the node has more than its part of the tenant's memory";
/// Senders divide about this many orders among them.
const ORDERS: usize = 400;

/// How much of a tenant each site has and should have, in units of an average thread.
struct Goal {
    has: Vec<f64>,
    wants: Vec<f64>,
    /// The tenant's lots that count, each with the size of one thread.
    lots: Vec<(usize, f64)>,
    reason: &'static str,
}

/// A contender's free threads are spread if there is one for every node, and they want twice their share.
/// Weights can then give it its share whatever others do, and whichever nodes are lost. Beside a packed
/// borrower the nodes are not alike, and threads go where they are due instead.
pub fn choose_spread_jobs(survey: &mut Survey, is_any_packed: bool) {
    // A job is only presumed to be coupled until it has run and waited. A new leader may wait seconds to see that.
    let has_run = |job: &Work| job.has_waited && job.used >= TOLERANCE / 10.0 * job.demand;
    let is_presumed = |job: &Work| job.young || (job.is_unmeasured && !has_run(job));
    let is_free = |job: &Work| !((job.coupled && !is_presumed(job)) || job.fleeting || job.pinned);
    let mut free = vec![(0, 0.0); survey.tenants.len()];
    for job in survey.jobs.iter().filter(|job| is_free(job)) {
        free[job.tenant].0 += job.threads + job.lost_ranks;
        free[job.tenant].1 += job.awake_thread_demand() * (job.threads + job.lost_ranks) as f64;
    }
    let nodes = survey.sites.iter().filter(|site| !site.draining).count();
    let is_sliver = |it: &&Standing| it.contends() && it.potential <= TOLERANCE * survey.cpus;
    let slivers_cpus: f64 = survey.tenants.iter().filter(is_sliver).map(|it| it.entitled).sum();
    let is_spread = |job: &Work| {
        let (tenant, (threads, demand)) = (&survey.tenants[job.tenant], free[job.tenant]);
        // Each node that it is on costs a worker, so a sliver of a large cluster is not spread over it all.
        let least_part = if survey.is_sparse(job) { 0.5 } else { TOLERANCE };
        // Nor is one that slivers outweigh. It would share every node, and nearly all its threads would move when it shrank.
        let is_wide =
            nodes <= WIDTH || tenant.potential > (least_part * survey.cpus).max(slivers_cpus);
        let is_busy = job.awake_thread_demand() > TOLERANCE * ratio(demand, threads as f64);
        // Demand dips while threads start or are restored, which is just when they must stay spread.
        let least_cpus = if job.is_spread { survey.cpus / 2.0 } else { survey.cpus };
        let least_shares = if job.is_spread { 2.0 * (1.0 - TOLERANCE) } else { 2.0 };
        let is_hungry = demand >= (least_shares * tenant.potential).max(least_cpus);
        is_free(job) && is_busy && is_hungry && is_wide && threads >= nodes as u64 && !is_any_packed
    };
    let chosen = Vec::from_iter(survey.jobs.iter().map(is_spread));
    survey.jobs.iter_mut().zip(chosen).for_each(|(job, is_spread)| job.is_spread = is_spread);
    // A large job whose demand is not yet believed may be about to push another back, and stay where it is.
    let is_small = |job: &Work| survey.is_sparse(job) || job.threads <= WIDTH as u64;
    let is_settled = |job: &Work| is_small(job) || survey.tenants[job.tenant].will_contend();
    let spread =
        survey.jobs.iter().filter(|job| job.is_spread && is_settled(job)).map(|job| job.tenant);
    let rivals = BTreeSet::from_iter(spread.filter(|&tenant| survey.tenants[tenant].contends()));
    survey.spread_rivals = if rivals.len() > 1 { rivals.into_iter().collect() } else { Vec::new() };
}

pub fn pack(layout: &mut Layout, tenant: usize) {
    // It is not yet known whether such a job could do with fewer machines.
    let is_unmeasured = |&lot: &usize| layout.job_of(lot).is_unmeasured && layout.job_of(lot).rigid;
    if layout.homes[tenant].is_empty() || layout.lots_of[tenant].iter().any(is_unmeasured) {
        return;
    }
    // A thread counts half for its work and half for its memory, so that no link has far more to carry.
    let own = &layout.lots_of[tenant];
    let (due, bytes) = (|it: usize| layout.each[it].due, |it: usize| layout.each[it].bytes);
    let (mean_due, mean_bytes) = (mean(layout, own, due), mean(layout, own, bytes));
    let size = |it| ratio(due(it), mean_due).midpoint(ratio(bytes(it), mean_bytes)).max(1e-3);
    let booked = layout.homes[tenant].iter().zip(&layout.survey.sites);
    // Where copying takes long, the machines that it shares take as much as the others, so all links carry alike.
    let threads: u64 = own.iter().map(|&lot| layout.survey.lots[lot].threads).sum();
    let cold_s = |lot: &Lot| f64::from(lot.warm.is_empty()) * layout.survey.crossing_s(lot);
    let copying_s = threads as f64 * mean(layout, own, |lot| cold_s(&layout.survey.lots[lot]));
    let is_slow = copying_s > READING_S * layout.loads.len() as f64;
    let part = |(&cpus, site): (&f64, &Site)| match is_slow {
        _ if site.is_closed() => 0.0,
        true => site.steady_cpus.min(2.0 * cpus),
        false => cpus,
    };
    let parts = Vec::from_iter(booked.map(part));
    let mut goal = Goal::new(layout, own, size, &parts, PACKED);
    // Within its home, threads are moved only to a machine that has just been added to it.
    let has_grown = layout.sites().any(|site| goal.has[site] == 0.0 && goal.wants[site] >= 2.0);
    let gives = |site| !layout.is_at_home(tenant, site) || (has_grown && goal.excess(site) > 0.0);
    let gives = Vec::from_iter(layout.sites().map(gives));
    goal.call_off(layout, &gives);
    goal.send_warm(layout, &gives, |_| true);
    goal.send_cold(layout, &gives);
}

pub fn spread(layout: &mut Layout, tenant: usize) {
    let counts = |&index: &usize| {
        let lot = &layout.survey.lots[index];
        layout.survey.jobs[lot.job].is_spread && layout.open_cpus(lot.at).is_some()
    };
    let own = Vec::from_iter(layout.lots_of[tenant].iter().copied().filter(counts));
    let Some(job) = own.iter().map(|&lot| layout.job_of(lot)).max_by_key(|job| job.threads) else {
        return;
    };
    let standing = &layout.survey.tenants[tenant];
    if !(standing.will_contend()
        || (standing.contends() && (!job.young || job.used > standing.entitled / 4.0)))
    {
        return;
    }
    if job.is_dwindling {
        return;
    }
    // Reports are a moment behind the moves, and until then a large thread counts as one of the usual size.
    let are_sizes_known = !(job.is_growing || job.is_disturbed);
    let open_cpus = |at| {
        layout.open_cpus(at).unwrap_or(0.0) * f64::from(layout.survey.sites[at].cpu.meets(job.need))
    };
    let parts = Vec::from_iter(layout.sites().map(open_cpus));
    let mut goal = Goal::new(layout, &own, |_| 1.0, &parts, SPREAD);
    if goal.is_met() {
        if are_sizes_known && goal.wants.iter().any(|&threads| threads >= MANY_THREADS) {
            even_out_memory(layout, &own, &parts, goal);
        }
        return;
    }
    let gives = Vec::from_iter(layout.sites().map(|site| goal.excess(site) > 0.0));
    for site in layout.sites().filter(|&site| must_follow(layout, tenant, site)) {
        goal.wants[site] = goal.wants[site].min(goal.has[site]);
    }
    goal.call_off(layout, &gives);
    // If the way back restores the old layout, no other thread need move.
    let is_refilled = goal.refilled();
    goal.send_warm(layout, &gives, |to| is_refilled[to]);
    if !goal.is_met() || !is_refilled.contains(&true) {
        goal.send_warm(layout, &gives, |to| !is_refilled[to]);
    }
    if !goal.is_met() {
        goal.send_cold(layout, &gives);
    }
}

/// Alone on a node, a light tenant would have many times its part. So it waits for heavier ones to get there.
fn must_follow(layout: &Layout, tenant: usize, site: usize) -> bool {
    let survey = &layout.survey;
    let is_there =
        |other: usize| layout.staying(site).any(|lot| layout.job_of(lot).tenant == other);
    let is_heavier = |other: usize| survey.tenants[other].weight > survey.tenants[tenant].weight;
    let coming = layout.lots_at[site].iter().filter(|&&lot| survey.lots[lot].threads > 0);
    let mut coming = coming.map(|&lot| layout.job_of(lot)).filter(|job| job.is_spread);
    coming.any(|job| is_heavier(job.tenant) && !is_there(job.tenant))
}

/// A handover lasts as long as its fullest node takes to empty. The count of threads stays in its band.
fn even_out_memory(layout: &mut Layout, own: &[usize], parts: &[f64], mut counts: Goal) {
    // The sizes of threads that are on their way are only guesses.
    if own.iter().any(|&lot| layout.survey.lots[lot].at != layout.survey.lots[lot].from) {
        return;
    }
    let mean_bytes = mean(layout, own, |lot| layout.each[lot].bytes);
    let size = |lot: usize| ratio(layout.each[lot].bytes, mean_bytes).max(1e-3);
    let mut goal = Goal::new(layout, own, size, parts, SPREAD_MEMORY);
    let mut open =
        Vec::from_iter(layout.sites().filter(|&site| counts.wants[site] >= MANY_THREADS));
    loop {
        let level = |site: usize| goal.excess(site) / goal.wants[site];
        open.sort_by(|&a, &b| level(a).total_cmp(&level(b)));
        let (emptiest, fullest) = (open[0], open[open.len() - 1]);
        let from_fullest =
            open.iter().map(|&to| (fullest, to)).filter(|_| level(fullest) > DEAD_BAND);
        let to_emptiest = open
            .iter()
            .rev()
            .map(|&from| (from, emptiest))
            .filter(|_| level(emptiest) < -DEAD_BAND);
        let largest_batch = |(from, to): (usize, usize)| {
            let gap = (level(from) - level(to)) / (1.0 / goal.wants[from] + 1.0 / goal.wants[to]);
            let most = (counts.excess(from) + counts.slack(from))
                .min(counts.slack(to) - counts.excess(to));
            let there = goal
                .lots
                .iter()
                .filter(|it| layout.survey.lots[it.0].at == from && layout.may_move(it.0));
            let batch = |&(lot, size): &(usize, f64)| {
                let threads = ((gap / size + 0.4).min(most) as u64).min(layout.spare_room(lot, to));
                (threads > 0).then_some((lot, size, threads, from, to))
            };
            least(there.filter_map(batch), |it| -it.1, |_| true)
        };
        let mut pairs = from_fullest.take(FAN_OUT).chain(to_emptiest.take(FAN_OUT));
        let Some((lot, size, threads, from, to)) = pairs.find_map(largest_batch) else { return };
        goal.send(layout, (lot, size), to, threads);
        counts.has[from] -= threads as f64;
        counts.has[to] += threads as f64;
    }
}

fn mean(layout: &Layout, lots: &[usize], of: impl Fn(usize) -> f64) -> f64 {
    let threads = |lot: usize| layout.survey.lots[lot].threads as f64;
    let sum = lots.iter().map(|&lot| of(lot) * threads(lot)).sum();
    ratio(sum, lots.iter().map(|&lot| threads(lot)).sum())
}

impl Goal {
    /// The sites should have the threads in proportion to `parts`.
    fn new(
        layout: &Layout,
        lots: &[usize],
        size: impl Fn(usize) -> f64,
        parts: &[f64],
        reason: &'static str,
    ) -> Self {
        let lots = Vec::from_iter(lots.iter().map(|&lot| (lot, size(lot))));
        let mut has = vec![0.0; parts.len()];
        for &(lot, size) in &lots {
            has[layout.survey.lots[lot].at] += size * layout.survey.lots[lot].threads as f64;
        }
        let scale = ratio(has.iter().sum(), parts.iter().sum());
        Self { has, wants: parts.iter().map(|part| scale * part).collect(), lots, reason }
    }

    fn excess(&self, site: usize) -> f64 {
        self.has[site] - self.wants[site]
    }

    fn slack(&self, site: usize) -> f64 {
        (DEAD_BAND * self.wants[site]).max(0.5)
    }

    /// Moves may use up the slack, so a little more is let pass.
    fn is_met(&self) -> bool {
        (0..self.has.len())
            .all(|site| self.excess(site).abs() <= (1.2 * self.slack(site)).max(0.99))
    }

    /// How many of a lot's threads may go to a site. One that should have none keeps those that it needs.
    fn most(&self, layout: &Layout, lot: usize, to: usize) -> u64 {
        let is_left = self.wants[layout.survey.lots[lot].at] == 0.0;
        layout.spare_room(lot, to).min(if is_left { layout.surplus(lot) } else { u64::MAX })
    }

    fn send(&mut self, layout: &mut Layout, (lot, size): (usize, f64), to: usize, threads: u64) {
        if threads > 0 {
            self.has[layout.survey.lots[lot].at] -= size * threads as f64;
            self.has[to] += size * threads as f64;
            layout.send(lot, to, threads, self.reason);
        }
    }

    /// Calls off the orders that lead away from the goal.
    fn call_off(&mut self, layout: &mut Layout, gives: &[bool]) {
        for (index, size) in self.lots.clone() {
            let lot = &layout.survey.lots[index];
            let is_open = lot.order.is_some() && !lot.is_fixed;
            let is_wanted = !gives[lot.from] && self.wants[lot.from] > 0.0;
            let is_surplus = gives[lot.at] && self.excess(lot.at) > self.excess(lot.from);
            let fills_gaps = self.wants[lot.at] == 0.0 && layout.surplus(index) == 0;
            if is_open && is_wanted && is_surplus && !fills_gaps && layout.can_keep(index) {
                self.send(layout, (index, size), lot.from, lot.threads);
            }
        }
    }

    /// Which sites have far less than they should.
    fn refilled(&self) -> Vec<bool> {
        self.has.iter().zip(&self.wants).map(|(has, wants)| *has < wants / 2.0).collect()
    }

    fn send_warm(&mut self, layout: &mut Layout, gives: &[bool], takes: impl Fn(usize) -> bool) {
        // Only a change of layout may use up the dead band. A correction that did would lead to another.
        let is_refilled = self.refilled();
        // One cold move costs as much as ten warm ones, so a packing may leave machines twice as uneven.
        // One that the tenant shares may also take twice its part of many threads, so that all links carry alike.
        let fullest = self.wants.iter().copied().fold(0.0, f64::max);
        let packing_slack = |wants: f64| {
            let shared = if wants >= MANY_THREADS { wants.min(fullest - wants) } else { 0.0 };
            (2.0 * DEAD_BAND * fullest + shared).max(0.5)
        };
        for (index, size) in self.lots.clone() {
            let from = layout.survey.lots[index].at;
            if !gives[from] {
                continue;
            }
            for (to, warm) in layout.survey.lots[index].warm.clone() {
                let slack = |site: usize| match is_refilled[to] {
                    _ if self.wants[from] == 0.0 => packing_slack(self.wants[site]),
                    true => self.slack(site),
                    false => 0.5,
                };
                let amount = (self.excess(from) + slack(from)).min(slack(to) - self.excess(to));
                if takes(to) && !gives[to] && self.wants[to] > 0.0 && layout.may_move(index) {
                    let threads =
                        warm.min((amount / size) as u64).min(self.most(layout, index, to));
                    self.send(layout, (index, size), to, threads);
                }
            }
        }
    }

    fn send_cold(&mut self, layout: &mut Layout, gives: &[bool]) {
        let mut lots = self.lots.clone();
        lots.retain(|&(lot, _)| gives[layout.survey.lots[lot].at]);
        // The largest go first, while every site has room. Among equals, the cheapest do.
        let bytes = |lot: usize| layout.each[lot].bytes;
        lots.sort_by(|a, b| b.1.total_cmp(&a.1).then(bytes(a.0).total_cmp(&bytes(b.0))));
        let senders = layout.sites().filter(|&site| gives[site] && self.has[site] > 0.0).count();
        let streams = (ORDERS / senders.max(1)).clamp(1, FAN_OUT) as f64;
        let takers = Vec::from_iter(layout.sites().filter(|&site| self.wants[site] > 0.0));
        for (index, size) in lots {
            let from = layout.survey.lots[index].at;
            let batch = (self.excess(from) / size / streams).ceil();
            while layout.may_move(index) && self.excess(from) > 0.0 {
                let sites = &layout.survey.sites;
                let key = |to: usize| {
                    let is_near =
                        sites[to].rack == sites[from].rack && self.excess(to) < -size / 2.0;
                    (self.excess(to) + size / 2.0) / self.wants[to] - f64::from(is_near)
                };
                let helps = |to: usize| {
                    let is_evener = self.excess(from) - self.excess(to) > size * (1.0 + DEAD_BAND);
                    (is_evener || self.wants[from] == 0.0) && self.most(layout, index, to) > 0
                };
                let Some(to) = least(takers.iter().copied(), key, helps) else { break };
                let threads = (self.excess(from).min(-self.excess(to)) / size).round().min(batch);
                let threads = (threads as u64).clamp(1, self.most(layout, index, to));
                self.send(layout, (index, size), to, threads);
            }
        }
    }
}
