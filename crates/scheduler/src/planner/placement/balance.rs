//! Moves threads that are neither packed nor spread, so that each node can give them what they are due.
//!
//! An imbalance is mended only once it has cost about as much as the move will. So a passing one
//! moves nothing, and a lasting one costs at most twice what it had to.

use super::gaps::Gaps;
use super::layout::{Layout, Load};
use super::{least, payoff, redress};
use crate::parameters::{
    CONFIRM_S, DEAD_BAND, MEMORY_S, MOVE_CPU_S, MOVE_CPU_S_PER_BYTE, PAYBACK_S, READING_S,
    TOLERANCE, USABLE_MEMORY, WIDTH, ratio, smooth,
};
use crate::planner::survey::{Site, Work};
use std::collections::{BTreeSet, VecDeque};

/// The dead band for threads that cannot catch up elsewhere, and for all while weights are failing.
const NARROW_BAND: f64 = TOLERANCE / 3.0;
/// One plan gives up after this many nodes that no move would help.
const MOST_FAILURES: usize = 64;

/// The part of its CPUs by which a node has been out of balance, summed over the time since it was not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Imbalance {
    overload_s: f64,
    uneven_s: f64,
    /// Its threads have been due far more than it has.
    crowded_s: f64,
    pub(super) idle_s: f64,
    /// The part of it that firm threads have lately taken.
    pub(super) usual_firm: f64,
    /// The same for those of jobs that have run for long.
    pub(super) usual_settled: f64,
    pub(super) gaps: Gaps,
}

/// A measure of load, and the part of its CPUs by which a node may be off before that counts.
struct Scale {
    is_firm: bool,
    band: f64,
    /// The level of an empty node.
    base: f64,
}

/// Threads that move together: some of one lot, or all that a small coupled job has on a node.
struct Batch {
    lots: Vec<(usize, u64)>,
    to: usize,
    /// Seconds of pause for each CPU that is moved.
    price: f64,
}

impl Imbalance {
    /// Brings every site's up to date.
    pub fn note(layout: &mut Layout, elapsed_s: f64) {
        let [firm, due] = [Scale::firm(), Scale::due(layout)];
        let is_contended = layout.survey.tenants.iter().any(|tenant| tenant.will_contend());
        for site in layout.sites() {
            let (firm_level, due_level) = (firm.level(layout, site), due.level(layout, site));
            let add = |sum_s: f64, off: f64, band: f64| {
                if off > band { sum_s + off * elapsed_s } else { 0.0 }
            };
            let idle = 1.0 - layout.loads[site].demand / layout.survey.sites[site].cpus;
            let is_spread = |lot: usize| layout.job_of(lot).is_spread;
            let is_taken_up = due.band >= DEAD_BAND && layout.staying(site).any(is_spread);
            let settled = layout.loads[site].settled / layout.survey.sites[site].steady_cpus;
            let it = &mut layout.survey.sites[site].imbalance;
            smooth(&mut it.usual_settled, settled.min(1.0), elapsed_s, MEMORY_S / 4.0);
            it.idle_s = add(it.idle_s, f64::from(is_contended) * idle, NARROW_BAND);
            it.overload_s = add(it.overload_s, firm_level - 1.0, firm.band);
            let off = if is_taken_up { due_level - 1.0 } else { (due_level - 1.0).abs() };
            it.uneven_s = add(it.uneven_s, f64::from(is_contended) * off, due.band);
            it.note_crowding(due_level - due.base, elapsed_s);
            smooth(&mut it.usual_firm, firm_level.min(1.0), elapsed_s, MEMORY_S);
        }
        Gaps::note(layout, elapsed_s);
    }

    fn note_crowding(&mut self, level: f64, elapsed_s: f64) {
        let off = level - 1.0;
        self.crowded_s = if off > 3.0 * DEAD_BAND { self.crowded_s + off * elapsed_s } else { 0.0 };
    }

    fn has_been_crowded(&self) -> bool {
        self.crowded_s >= READING_S
    }
}

pub fn relieve(layout: &mut Layout) {
    const SHORT: &str = "the node cannot give its threads their shares";
    let firm = Scale::firm();
    firm.level_out(layout, SHORT, |job| !job.rigid);
    let overloaded = layout.sites().filter(|&site| firm.lost_s(layout, site) > 0.0);
    let lots = overloaded.flat_map(|site| layout.staying(site));
    let rigid = lots.filter(|&lot| layout.job_of(lot).rigid && firm.may_move(layout, lot));
    let mut jobs =
        Vec::from_iter(BTreeSet::from_iter(rigid.map(|lot| layout.survey.lots[lot].job)));
    jobs.sort_by(|&a, &b| layout.survey.jobs[a].bytes.total_cmp(&layout.survey.jobs[b].bytes));
    for job in jobs {
        let (id, first) = (layout.survey.jobs[job].id, layout.each.len());
        firm.level_out(layout, SHORT, |job| job.id == id);
        payoff::keep_what_pays(layout, job, first);
    }
    let reason = "the node's threads are due more of its CPUs than the other's are";
    let (due, first) = (Scale::due(layout), layout.each.len());
    due.level_out(layout, reason, |_| true);
    if due.band < DEAD_BAND {
        redress::keep_if_harmless(layout, first);
    }
}

impl Scale {
    fn firm() -> Self {
        Self { is_firm: true, band: NARROW_BAND, base: 0.0 }
    }

    /// While weights are failing, what is due to threads that come and go is taken to fall on all nodes alike.
    fn due(layout: &Layout) -> Self {
        let survey = &layout.survey;
        if !survey.tenants.iter().any(|tenant| tenant.are_weights_failing()) {
            return Self { is_firm: false, band: DEAD_BAND, base: 0.0 };
        }
        let lasting = survey.lots.iter().map(|lot| survey.due(lot) * lot.threads as f64);
        Self { is_firm: false, band: NARROW_BAND, base: 1.0 - ratio(lasting.sum(), survey.cpus) }
    }

    fn of(&self, load: &Load) -> f64 {
        if self.is_firm { load.firm } else { load.due }
    }

    fn level(&self, layout: &Layout, site: usize) -> f64 {
        let load = &layout.loads[site];
        let cpus = self.of(load) - if self.is_firm { 0.0 } else { load.overbooked };
        self.base + cpus / layout.survey.sites[site].cpus
    }

    fn lost_s(&self, layout: &Layout, site: usize) -> f64 {
        let it = &layout.survey.sites[site].imbalance;
        if self.is_firm { it.overload_s } else { it.uneven_s }
    }

    fn level_out(
        &self,
        layout: &mut Layout,
        reason: &'static str,
        is_chosen: impl Fn(&Work) -> bool,
    ) {
        let is_off = |site: usize| self.lost_s(layout, site) > 0.0;
        let is_high = |layout: &Layout, site| self.level(layout, site) > 1.0 + NARROW_BAND / 3.0;
        let is_any_low = layout.sites().any(|site| {
            is_off(site) && !is_high(layout, site) && !layout.survey.sites[site].is_closed()
        });
        let high =
            layout.sites().filter(|&site| is_high(layout, site) && (is_any_low || is_off(site)));
        let mut high = Vec::from_iter(high);
        high.sort_by(|&a, &b| self.level(layout, b).total_cmp(&self.level(layout, a)));
        // The nodes take turns, so that they share the best destinations.
        let (mut queue, mut failures) = (VecDeque::from(high), 0);
        while let Some(from) = queue.pop_front().filter(|_| failures < MOST_FAILURES) {
            let lots = layout.staying(from).filter(|&lot| is_chosen(layout.job_of(lot)));
            let lots = Vec::from_iter(lots.filter(|&lot| self.may_move(layout, lot)));
            let batches = lots.iter().filter_map(|&lot| self.batch(layout, lot));
            if let Some(batch) = batches.min_by(|a, b| a.price.total_cmp(&b.price)) {
                for (lot, threads) in batch.lots {
                    layout.send(lot, batch.to, threads, reason);
                }
            } else if let Some((lot, other)) = self.exchange(layout, from, &lots, &is_chosen) {
                layout.send(lot, layout.survey.lots[other].at, 1, reason);
                layout.send(other, from, 1, reason);
            } else {
                failures += usize::from(!lots.is_empty());
                continue;
            }
            queue.extend(is_high(layout, from).then_some(from));
        }
    }

    fn may_move(&self, layout: &Layout, index: usize) -> bool {
        let (job, site) = (layout.job_of(index), layout.survey.lots[index].at);
        if !layout.may_move(index)
            || job.young
            || (job.rigid && job.is_unmeasured)
            || self.of(&layout.each[index]) < 1e-9
            || is_dormant(layout, index)
        {
            return false;
        }
        // A large job that is still filling its memory has yet to show how it runs.
        if job.is_growing && job.is_dense() {
            return false;
        }
        if self.is_firm {
            return job.rigid || !job.is_resting();
        }
        // Firm threads get what they are due where they are, so they make way only for a borrower,
        // or while weights are failing.
        let is_in_the_way = layout.homes.iter().enumerate().any(|(tenant, home)| {
            tenant != job.tenant && home.get(site).is_some_and(|&cpus| cpus > 0.0)
        });
        let tenant = &layout.survey.tenants[job.tenant];
        tenant.will_contend()
            && !job.is_exclusive
            && !job.is_resting()
            && (!job.rigid || (!tenant.is_short() && (is_in_the_way || self.band < DEAD_BAND)))
    }

    /// Whether moving so many CPUs of load would leave both sites clearly lower than the first is now.
    fn helps(&self, layout: &Layout, from: usize, to: usize, cpus: f64) -> bool {
        let rise = cpus / layout.survey.sites[to].cpus;
        self.level(layout, to) + rise
            < self.level(layout, from) - NARROW_BAND.max(self.band.min(rise / 2.0))
    }

    fn is_overdue(&self, layout: &Layout, lot: usize, from: usize, to: usize) -> bool {
        let lost_s = self.lost_s(layout, from).max(self.lost_s(layout, to));
        // A borrower is where its checkpoints are, and stays unless its threads go on starving.
        let job = layout.job_of(lot);
        let is_anchored = !layout.homes[job.tenant].is_empty() && !self.is_firm;
        // While a rival's jobs are ending, their share seems for a moment to fall on what is left.
        let suffers = layout.survey.sites[from].imbalance.has_been_crowded();
        lost_s >= pause_s(layout, lot) && (!is_anchored || suffers)
    }

    fn batch(&self, layout: &Layout, index: usize) -> Option<Batch> {
        let (lot, each, job) =
            (&layout.survey.lots[index], &layout.each[index], layout.job_of(index));
        let (from, sites, loads) = (lot.at, &layout.survey.sites, &layout.loads);
        let is_whole = job.coupled && !job.rigid && !self.is_firm;
        let fellows = layout.staying(from).filter(|&it| layout.survey.lots[it].job == lot.job);
        let mut lots = match is_whole {
            true => fellows.map(|it| (it, layout.survey.lots[it].threads)).collect(),
            false => vec![(index, 1)],
        };
        let mut unit = Load::default();
        lots.iter().for_each(|&(it, threads)| unit.add(threads as f64, &layout.each[it]));

        let key = |to: usize| {
            // A coupled job keeps to few nodes. Free threads mix, which gives weights more to trade.
            let is_new = layout.threads_at(lot.job, to) == 0;
            let wants_new = !job.coupled && job.nodes < WIDTH;
            let level = self.level(layout, to) + self.of(&unit) / sites[to].cpus;
            let taste = layout.distance(lot, to) + DEAD_BAND * f64::from(is_new != wants_new);
            level + if level <= 1.0 + self.band { taste - 1.0 } else { 0.0 }
        };
        // Threads that are short of their share may take the memory that is kept for growth.
        let fullness = if self.is_firm { 1.0 } else { USABLE_MEMORY };
        let most_firm = if job.rigid && !self.is_firm { layout.usable_part(lot.job) } else { 1.0 };
        let will_do = |to: usize| {
            let overloads = !self.is_firm
                && unit.firm > 0.0
                && loads[to].firm + unit.firm > most_firm * sites[to].cpus;
            let idles =
                (!job.coupled || !self.is_firm) && busy_gain(layout, from, to, unit.demand) < -1e-9;
            self.helps(layout, from, to, self.of(&unit))
                && self.is_overdue(layout, index, from, to)
                && !(overloads || idles)
                && (job.coupled || layout.link_room(index, to) > 0)
                && layout.has_room(&lots, to, fullness)
        };
        let to = least(layout.sites(), key, will_do)?;
        if !is_whole {
            let off = |site: usize| (self.level(layout, site) - 1.0) * sites[site].cpus;
            let even = (self.level(layout, from) - self.level(layout, to))
                / (1.0 / sites[from].cpus + 1.0 / sites[to].cpus);
            let cpus = if off(to) < -self.of(each) { off(from).min(-off(to)) } else { even };
            let most = layout.spare_room(index, to).min(layout.link_room(index, to));
            lots[0].1 = ((cpus / self.of(each)) as u64).min(most).max(1);
        }
        // Its tenant's last thread on a node is the last to go.
        let mixing = 1.0 + 1.0 / layout.threads_at(lot.job, from) as f64;
        Some(Batch { lots, to, price: mixing * pause_s(layout, index) / self.of(&unit) })
    }

    /// One of these lots and a lighter one elsewhere, of which one thread each should change places.
    fn exchange(
        &self,
        layout: &Layout,
        from: usize,
        lots: &[usize],
        is_chosen: impl Fn(&Work) -> bool,
    ) -> Option<(usize, usize)> {
        if self.band > NARROW_BAND || lots.is_empty() {
            return None;
        }
        let mut lowest =
            Vec::from_iter(layout.sites().filter(|&to| self.helps(layout, from, to, 0.0)));
        if lowest.len() > WIDTH {
            lowest.select_nth_unstable_by(WIDTH, |&a, &b| {
                self.level(layout, a).total_cmp(&self.level(layout, b))
            });
        }
        let others = lowest.iter().take(WIDTH).flat_map(|&to| layout.staying(to));
        let may_swap = |job: &Work| !job.rigid || is_chosen(job);
        let others = others.filter(|&it| may_swap(layout.job_of(it)) && self.may_move(layout, it));
        let pairs = others.flat_map(|other| lots.iter().map(move |&lot| (lot, other)));
        let worst = |(lot, other): (usize, usize)| {
            let (to, sites) = (layout.survey.lots[other].at, &layout.survey.sites);
            let cpus = self.of(&layout.each[lot]) - self.of(&layout.each[other]);
            (self.level(layout, from) - cpus / sites[from].cpus)
                .max(self.level(layout, to) + cpus / sites[to].cpus)
        };
        let will_do = |(lot, other): (usize, usize)| {
            let to = layout.survey.lots[other].at;
            worst((lot, other)) < self.level(layout, from) - 2.0 * NARROW_BAND
                && self.lost_s(layout, from) >= pause_s(layout, lot) + pause_s(layout, other)
                && layout.spare_room(lot, to) > 0
                && layout.spare_room(other, from) > 0
        };
        least(pairs, worst, will_do)
    }
}

/// What moving one of a lot's threads costs, in seconds of its node. It pauses all of a coupled job.
fn pause_s(layout: &Layout, index: usize) -> f64 {
    let crossing_s = layout.survey.crossing_s(&layout.survey.lots[index]);
    let job = layout.job_of(index);
    (CONFIRM_S + crossing_s) * if job.coupled { 1.0 } else { 0.5 } * job.restlessness()
}

/// Whether a lot's threads sleep so much that moving one would take more CPU than it frees. Moves also wake
/// threads and slow their nodes, so they would call for more of themselves.
fn is_dormant(layout: &Layout, index: usize) -> bool {
    let (lot, job) = (&layout.survey.lots[index], layout.job_of(index));
    // On one node, a single thread that wakes makes all the others seem busy.
    let usual = ratio(job.demand, job.threads as f64).max(job.waking_demand / 4.0);
    let demand = if lot.thread.is_some() { lot.demand.max(usual) } else { usual };
    demand < ((MOVE_CPU_S + lot.bytes * MOVE_CPU_S_PER_BYTE) / PAYBACK_S).min(TOLERANCE / 4.0)
}

/// How many more CPUs would be busy if so much demand went from one site to another.
fn busy_gain(layout: &Layout, from: usize, to: usize, demand: f64) -> f64 {
    let change = |site: usize, more: f64| {
        let (had, cpus) = (layout.loads[site].demand, layout.survey.sites[site].cpus);
        (had + more).min(cpus) - had.min(cpus)
    };
    change(from, -demand) + change(to, demand)
}

/// Gives a node with idle CPU threads from nodes where others would take their place, however unlike
/// the nodes are.
pub fn fill(layout: &mut Layout) {
    let queued =
        |layout: &Layout, site: usize| layout.loads[site].demand - layout.survey.sites[site].cpus;
    let room = |layout: &Layout, lot, to| layout.spare_room(lot, to).min(layout.link_room(lot, to));
    let may_go = |&lot: &usize| {
        let job = layout.job_of(lot);
        let is_worth_it = match job.coupled {
            true => job.is_wide() && !job.is_resting() && !job.is_unmeasured,
            false => {
                !job.is_spread && (job.is_major || layout.survey.tenants[job.tenant].will_contend())
            }
        };
        layout.may_move(lot)
            && !is_dormant(layout, lot)
            && !job.young
            && is_worth_it
            && job.believed >= job.demand / 2.0
    };
    let crowded = layout.sites().filter(|&site| queued(layout, site) > 0.0);
    let lots = Vec::from_iter(crowded.flat_map(|site| layout.staying(site)).filter(may_go));
    let is_idle = |site: &Site| site.imbalance.idle_s > 0.0 && !site.is_closed();
    let mut queue =
        VecDeque::from_iter(layout.sites().filter(|&at| is_idle(&layout.survey.sites[at])));
    let mut failures = 0;
    while let Some(to) = queue.pop_front().filter(|_| failures < MOST_FAILURES) {
        let site = &layout.survey.sites[to];
        let from = |lot: usize| layout.survey.lots[lot].at;
        let will_do = |lot: usize| {
            let each = &layout.each[lot];
            let least_gain = (DEAD_BAND * site.cpus.min(1.0)).min((1.0 - TOLERANCE) * each.demand);
            let is_slowed =
                layout.job_of(lot).coupled && layout.loads[to].firm + each.firm > site.cpus;
            busy_gain(layout, from(lot), to, each.demand) > least_gain
                && !is_slowed
                && site.imbalance.idle_s >= pause_s(layout, lot)
                && layout.may_move(lot)
                && room(layout, lot, to) > 0
        };
        let level = |lot| layout.loads[from(lot)].due / layout.survey.sites[from(lot)].cpus;
        let Some(lot) = least(lots.iter().copied(), |lot| -level(lot), will_do) else {
            failures += 1;
            continue;
        };
        let least_cpus = NARROW_BAND * site.cpus;
        let cpus = (-queued(layout, to)).min(queued(layout, from(lot)));
        let threads = ((cpus / layout.each[lot].demand) as u64).clamp(1, room(layout, lot, to));
        layout.send(lot, to, threads, "CPU stands idle on the other node");
        queue.extend((-queued(layout, to) > least_cpus).then_some(to));
    }
}

#[test]
fn a_node_that_has_long_been_a_little_uneven_is_not_crowded_by_a_moments_load() {
    let mut node = Imbalance { uneven_s: 18.0, ..Imbalance::default() };
    node.note_crowding(1.3, 60.0);
    node.note_crowding(3.0, 0.3);
    assert!(!node.has_been_crowded());
    node.note_crowding(1.5, 2.0);
    assert!(node.has_been_crowded());
}
