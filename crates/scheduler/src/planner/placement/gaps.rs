//! Keeps a few threads that only compute on every node whose other threads leave gaps.
//!
//! Ranks that wait for one another, and parents that wait for children, leave CPU idle however much they
//! seem to want. So a borrower's last threads stay on such a node, or come back to it, even outside its
//! home. Nearly all of its memory still leaves.

use super::{Layout, least};
use crate::parameters::{CONFIRM_S, MEMORY_S, TOLERANCE, ratio, smooth};
use crate::planner::survey::{Lot, Site};

/// Threads are sent to a node once it has lost this many seconds of all its CPUs, and the time of a move.
const LOSS_S: f64 = 2.0 * CONFIRM_S;

/// Idle time is remembered for about this long.
const RECENT_S: f64 = MEMORY_S / 2.0;
/// A borrower stays packed while contenders lose less than this part of their shares to gaps.
const BEARABLE: f64 = 0.7 * TOLERANCE;
/// One plan sends threads to no more nodes than this.
const MOST_SITES: usize = 64;

/// What has been measured of one node's gaps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gaps {
    /// The part of its CPUs that has recently stood idle, summed over the time since little did.
    idle_s: f64,
    /// Its threads that wait have shown that they cannot keep it busy.
    are_proven: bool,
    /// The part of its CPUs that those have recently used.
    waiters_part: f64,
}

impl Gaps {
    /// Brings every site's up to date.
    pub fn note(layout: &mut Layout, elapsed_s: f64) {
        for at in layout.sites() {
            let (load, jobs) = (layout.loads[at], &layout.survey.jobs);
            let lots = || layout.lots_at[at].iter().map(|&lot| &layout.survey.lots[lot]);
            // Moves take CPU that no tenant is seen to use, and a new job has yet to show what it leaves.
            let is_unsure = |lot: &Lot| {
                let job = &jobs[lot.job];
                let is_new = (job.young || job.is_unmeasured) && !lot.is_passing;
                lot.at != lot.from || is_new || (job.coupled && job.is_disturbed)
            };
            let is_changing = load.leaving_bytes > 0.0 || lots().any(is_unsure);
            let is_covered = layout.open_cpus(at).is_some_and(|cpus| cpus > 0.0)
                && lots().any(|lot| jobs[lot.job].is_spread);

            let site = &mut layout.survey.sites[at];
            // CPU that goes unused while threads queue for it has been taken by the node or by strangers.
            let idle = 1.0 - site.used_cpus.max(site.queued_cpus) / site.cpus;
            let gaps = &mut site.imbalance.gaps;
            if is_covered {
                *gaps = Self::default();
                continue;
            }
            let lost_s = if is_changing { 0.0 } else { idle * elapsed_s };
            gaps.idle_s = if idle > TOLERANCE / 2.0 { gaps.idle_s + lost_s } else { 0.0 };
            smooth(&mut gaps.idle_s, 0.0, elapsed_s, RECENT_S);
            smooth(&mut gaps.waiters_part, site.waiters_cpus / site.cpus, elapsed_s, RECENT_S);
            let has_waiters = load.demand > load.free + 1e-6;
            gaps.are_proven &= has_waiters && gaps.waiters_part < 1.0 - TOLERANCE / 2.0;
        }
    }
}

impl Layout {
    /// The demand on a site beyond what keeps it busy. It is negative if CPU would stand idle.
    fn surplus_cpus(&self, at: usize) -> f64 {
        let (site, load) = (&self.survey.sites[at], &self.loads[at]);
        let dependable = if site.imbalance.gaps.are_proven { load.free } else { load.demand };
        dependable - (1.0 - TOLERANCE) * site.cpus
    }

    /// How much of a node a coupled job can count on. If it leaves gaps, that is no more than it now has of any.
    pub(super) fn usable_part(&self, job: usize) -> f64 {
        let lots =
            self.lots_of[self.survey.jobs[job].tenant].iter().map(|&it| &self.survey.lots[it]);
        let sites = lots.filter(|lot| lot.job == job && lot.threads > 0).map(|lot| lot.at);
        match sites.clone().any(|at| self.survey.sites[at].imbalance.gaps.are_proven) {
            true => sites.map(|at| self.firm_level(at)).fold(0.0, f64::max).min(1.0),
            false => 1.0,
        }
    }

    /// How many of a lot's threads its site can do without.
    pub(super) fn surplus(&self, index: usize) -> u64 {
        let (lot, each) = (&self.survey.lots[index], self.each[index].free);
        match each > TOLERANCE {
            true => lot.threads.min((self.surplus_cpus(lot.at) / each) as u64),
            false => lot.threads,
        }
    }
}

/// Other tenants' threads are sent to idle CPUs by [`super::balance::fill`].
pub fn fill(layout: &mut Layout) {
    let lost_cpu_s = |site: &Site| site.imbalance.gaps.idle_s * site.cpus;
    let contenders = layout.survey.tenants.iter().filter(|tenant| tenant.will_contend());
    let contended_cpus: f64 = contenders.map(|tenant| tenant.lasting).sum();
    if contended_cpus == 0.0
        || layout.survey.sites.iter().map(lost_cpu_s).sum::<f64>()
            < BEARABLE * RECENT_S * contended_cpus
    {
        return;
    }
    let is_due = |&at: &usize| layout.survey.sites[at].imbalance.gaps.idle_s >= LOSS_S;
    let mut idle = Vec::from_iter(layout.sites().filter(is_due));
    idle.iter().for_each(|&at| layout.survey.sites[at].imbalance.gaps.are_proven = true);
    idle.retain(|&at| layout.surplus_cpus(at) < 0.0);
    idle.truncate(MOST_SITES);
    let can_fill = |&lot: &usize| {
        let job = layout.job_of(lot);
        (job.is_spread || !layout.homes[job.tenant].is_empty())
            && layout.survey.tenants[job.tenant].will_contend()
            && layout.each[lot].free > TOLERANCE
    };
    let lots = Vec::from_iter((0..layout.each.len()).filter(|_| !idle.is_empty()).filter(can_fill));
    for to in idle {
        let is_wanted = |lot: usize| match layout.job_of(lot).is_spread {
            true => layout.open_cpus(to).is_none_or(|cpus| cpus == 0.0),
            false => !layout.is_at_home(layout.job_of(lot).tenant, to),
        };
        let crossing_s = |lot: usize| layout.survey.crossing_s(&layout.survey.lots[lot]);
        let most = |lot: usize| layout.surplus(lot).min(layout.room_to_grow(lot, to));
        let will_do = |lot: usize| {
            is_wanted(lot)
                && layout.may_move(lot)
                && layout.survey.sites[to].imbalance.gaps.idle_s >= LOSS_S + crossing_s(lot)
                && most(lot) > 0
        };
        // The larger a share, the less the gaps add to it.
        let key = |lot: usize| {
            let entitled = layout.survey.tenants[layout.job_of(lot).tenant].entitled;
            ratio(1.0 + layout.distance(&layout.survey.lots[lot], to) + crossing_s(lot), entitled)
        };
        if let Some(lot) = least(lots.iter().copied(), key, will_do) {
            let wanted = (-layout.surplus_cpus(to) / layout.each[lot].free).ceil() as u64;
            layout.send(lot, to, wanted.min(most(lot)), "the other node's threads leave gaps");
            layout.survey.sites[to].imbalance.gaps.idle_s = 0.0;
        }
    }
}
