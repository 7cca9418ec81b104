//! Gives nodes of their own to coupled jobs that are each due one or two, and are many.
//!
//! Scattered, such a job waits for the network and for its neighbours' turns on every node, and much of the
//! CPU stands idle. Its tenant does not need all its jobs to run at one pace. So each has one node, or two
//! with half of its ranks on each, where one rank computes while another's message travels.
//!
//! ```text
//!  │ AAAA │ BB │ BB │ CCCC │ DD │ DD │      and not      │ ABC │ ABD │ ACD │ BCD │ AB │ CD │
//! ```

use super::layout::{Layout, Load};
use super::least;
use crate::parameters::{CONFIRM_S, DEAD_BAND, TOLERANCE};
use crate::planner::survey::Lot;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A node that has stood idle for this long is not just between two jobs.
const VACANT_S: f64 = 4.0 * CONFIRM_S;

/// One of a tenant's [exclusive](crate::planner::survey::Work::is_exclusive) jobs.
#[derive(Default)]
struct Member {
    /// In the order of their ranks.
    lots: Vec<usize>,
    /// Where it is and with how many threads, most first.
    sites: Vec<(usize, u64)>,
    /// Where it is to be.
    claims: Vec<usize>,
    may_move: bool,
}

/// A site as one tenant's exclusive jobs see it.
#[derive(Clone, Copy, Default)]
struct Offer {
    /// The part of it that borrowers and long jobs leave.
    part: f64,
    has_member: bool,
    is_claimed: bool,
    /// The CPUs that other threads are due there, but for those of borrowers that are to leave.
    others_cpus: f64,
}

impl Offer {
    fn is_open(&self) -> bool {
        self.part > DEAD_BAND && !self.is_claimed
    }

    /// Half a job on a node that is not would slow the other half.
    fn is_entire(&self) -> bool {
        self.part > 1.0 - 2.0 * DEAD_BAND
    }
}

/// Places a new exclusive job, if a node has none yet. Returns how many threads are left.
pub fn place(layout: &mut Layout, like: &Lot, each: &Load, threads: u64) -> u64 {
    let (survey, tenant) = (&layout.survey, layout.survey.jobs[like.job].tenant);
    let offers = offers(layout, tenant);
    let mut vacant = Vec::from_iter(layout.sites().filter(|&at| {
        offers[at].is_open() && !offers[at].has_member && layout.room(like, at) >= threads
    }));
    // Only a whole job can use what a borrower leaves of a node, and weights need one there to trade with.
    if let Some(&at) = vacant.iter().find(|&&at| layout.loads[at].booked > 0.0) {
        layout.admit(like, each, at, threads);
        return 0;
    }
    // While jobs are arriving in numbers, the second node is needed for the next.
    let own = survey.jobs.iter().filter(|job| job.tenant == tenant);
    if 4 * own.clone().filter(|job| job.young).count() > own.count() {
        return threads;
    }
    vacant.retain(|&at| is_empty(layout, &offers, at) && fills_two(layout, like.job, at));
    vacant.sort_by_key(|&at| (survey.sites[at].rack, survey.sites[at].machine));
    let pairs = vacant.windows(2).map(|pair| (pair[0], pair[1]));
    let Some((first, second)) = least(pairs, |it| layout.hops(it.0, it.1), |_| true) else {
        return threads;
    };
    layout.admit(like, each, first, threads / 2);
    layout.admit(like, each, second, threads.div_ceil(2));
    0
}

/// Gathers the tenant's exclusive jobs that are scattered or share a node, and halves others to use vacant ones.
pub fn arrange(layout: &mut Layout, tenant: usize) {
    let mut members = members(layout, tenant);
    if members.is_empty() {
        return;
    }
    let mut offers = offers(layout, tenant);
    claim_first_nodes(layout, &mut members, &mut offers);
    for member in members.iter_mut().filter(|it| it.claims.len() == 1) {
        let first = member.claims[0];
        let suits = |at: usize| offers[at].is_entire() && offers[first].is_entire();
        let will_do = |at: usize| offers[at].is_open() && (suits(at) || !member.may_move);
        let own = member.sites.iter().map(|it| it.0);
        member.claim(least(own, |at| layout.hops(first, at), will_do), &mut offers);
    }
    claim_vacant_nodes(layout, tenant, &mut members, &mut offers);
    members.iter().filter(|it| it.may_move).for_each(|member| member.go(layout));
}

fn claim_first_nodes(layout: &Layout, members: &mut [Member], offers: &mut [Offer]) {
    for member in &mut *members {
        let will_do = |&at: &usize| offers[at].is_open() && member.could_gather(layout, at);
        let own = member.sites.iter().map(|it| it.0).find(will_do);
        member.claim(own, offers);
    }
    for member in members.iter_mut().filter(|it| it.claims.is_empty() && it.may_move) {
        let key = |at: usize| layout.loads[at].due / layout.survey.sites[at].cpus;
        let will_do = |at: usize| offers[at].is_open() && member.fits(layout, at);
        member.claim(least(layout.sites(), key, will_do), offers);
    }
}

/// Nodes that nobody is due are taken in any case. Those of rivals are taken only as far as the tenant needs them.
fn claim_vacant_nodes(
    layout: &Layout,
    tenant: usize,
    members: &mut [Member],
    offers: &mut [Offer],
) {
    let (sites, standing) = (&layout.survey.sites, &layout.survey.tenants[tenant]);
    let lots = members.iter().flat_map(|member| &member.lots);
    let due = lots.map(|&lot| layout.each[lot].due * layout.survey.lots[lot].threads as f64);
    let claimed = offers.iter().zip(sites).filter(|it| it.0.is_claimed);
    let mut lacking_cpus = (1.0 + DEAD_BAND) * due.sum::<f64>()
        - claimed.map(|(offer, site)| offer.part * site.cpus).sum::<f64>();

    let mut vacant =
        Vec::from_iter(layout.sites().filter(|&at| offers[at].is_open() && offers[at].is_entire()));
    vacant.sort_by(|&a, &b| offers[a].others_cpus.total_cmp(&offers[b].others_cpus));
    // Jobs of the same machine have the first choice.
    for (is_near, &at) in
        [true, false].into_iter().flat_map(|it| vacant.iter().map(move |at| (it, at)))
    {
        let is_idle = layout.loads[at].demand < sites[at].cpus / 2.0 && !offers[at].has_member;
        let is_spread_over = layout.staying(at).any(|lot| layout.job_of(lot).is_spread);
        let is_wanted = match is_empty(layout, offers, at) && !is_spread_over {
            true => !is_idle || sites[at].usage.idle_s >= VACANT_S,
            false => lacking_cpus > 0.0 && standing.shortfall > TOLERANCE / 3.0,
        };
        if !is_wanted || offers[at].is_claimed {
            continue;
        }
        let will_do = |member: &&mut Member| {
            let &[first] = &member.claims[..] else { return false };
            member.may_move
                && offers[first].is_entire()
                && (!is_near || sites[first].machine == sites[at].machine)
                && fills_two(layout, layout.survey.lots[member.lots[0]].job, first)
                && member.fits(layout, at)
        };
        if let Some(member) = members.iter_mut().find(will_do) {
            member.claim(Some(at), offers);
            lacking_cpus -= sites[at].cpus;
        }
    }
}

fn is_empty(layout: &Layout, offers: &[Offer], at: usize) -> bool {
    offers[at].is_entire() && offers[at].others_cpus < layout.survey.sites[at].cpus / 2.0
}

fn fills_two(layout: &Layout, job: usize, at: usize) -> bool {
    layout.survey.jobs[job].threads as f64 >= (1.5 * layout.survey.sites[at].cpus).max(2.0)
}

/// Those on the fewest nodes come first, and then those that cannot move.
fn members(layout: &Layout, tenant: usize) -> Vec<Member> {
    let lots = &layout.survey.lots;
    let mut by_job = BTreeMap::<usize, Member>::new();
    for &lot in &layout.lots_of[tenant] {
        if layout.job_of(lot).is_exclusive && lots[lot].threads > 0 {
            by_job.entry(lots[lot].job).or_default().lots.push(lot);
        }
    }
    let mut members = Vec::from_iter(by_job.into_values());
    for member in &mut members {
        member.lots.sort_by_key(|&lot| (lots[lot].thread, lots[lot].at));
        let mut sites = BTreeMap::<usize, u64>::new();
        member
            .lots
            .iter()
            .for_each(|&it| *sites.entry(lots[it].at).or_default() += lots[it].threads);
        member.sites = sites.into_iter().collect();
        member.sites.sort_by_key(|it| Reverse(it.1));
        let job = layout.job_of(member.lots[0]);
        // A scattered job loses more than any pause would cost it.
        let is_resting = job.is_resting() && !job.keeps_one_pace();
        member.may_move =
            !job.young && !is_resting && member.lots.iter().all(|&it| layout.may_move(it));
    }
    members.sort_by_key(|member| (member.sites.len(), member.may_move));
    members
}

fn offers(layout: &Layout, tenant: usize) -> Vec<Offer> {
    let offer = |at: usize| {
        let site = &layout.survey.sites[at];
        let homes = layout.homes.iter().enumerate().filter(|it| it.0 != tenant);
        let mut taken_cpus: f64 = homes.filter_map(|(_, home)| home.get(at)).sum();
        let mut offer = Offer::default();
        for &lot in &layout.lots_at[at] {
            let (job, threads) = (layout.job_of(lot), layout.survey.lots[lot].threads as f64);
            if job.is_exclusive && job.tenant == tenant {
                offer.has_member |= threads > 0.0;
            } else if job.is_exclusive && threads > 0.0 {
                taken_cpus = site.cpus;
            } else if layout.is_at_home(job.tenant, at) {
                taken_cpus += threads * layout.each[lot].settled;
                offer.others_cpus += threads * layout.each[lot].due;
            }
        }
        let is_allowed = !site.draining && layout.is_at_home(tenant, at);
        Offer { part: f64::from(is_allowed) * (1.0 - taken_cpus / site.cpus), ..offer }
    };
    layout.sites().map(offer).collect()
}

impl Member {
    fn claim(&mut self, site: Option<usize>, offers: &mut [Offer]) {
        self.claims.extend(site.inspect(|&at| offers[at].is_claimed = true));
    }

    /// Whether all of it could go to a site.
    fn fits(&self, layout: &Layout, to: usize) -> bool {
        let lots = self.lots.iter().map(|&lot| (lot, &layout.survey.lots[lot]));
        let away = lots.filter(|it| it.1.at != to).map(|it| (it.0, it.1.threads));
        layout.has_room(&Vec::from_iter(away), to, 1.0)
    }

    fn could_gather(&self, layout: &Layout, at: usize) -> bool {
        self.sites.len() <= 2 || self.fits(layout, at)
    }

    fn go(&self, layout: &mut Layout) {
        let (Some(&first), Some(&last)) = (self.claims.first(), self.claims.last()) else { return };
        let is_there = self.sites.len() == self.claims.len()
            && self
                .sites
                .iter()
                .all(|it| self.claims.contains(&it.0) && it.1 + 1 >= self.sites[0].1);
        if is_there || !self.claims.iter().all(|&to| self.fits(layout, to)) {
            return;
        }
        let ways = [[first, last], [last, first]].map(|sites| self.moves(layout, sites));
        let shortest = ways.into_iter().min_by_key(|it| it.iter().map(|it| it.2).sum::<u64>());
        for (lot, to, threads) in shortest.into_iter().flatten() {
            layout.send(lot, to, threads, "its ranks run best on one or two nodes of their own");
        }
    }

    /// The lots, destinations and counts that put the lower ranks on one site, and the higher on the other.
    fn moves(&self, layout: &Layout, [low, high]: [usize; 2]) -> Vec<(usize, usize, u64)> {
        let mut lower = self.sites.iter().map(|it| it.1).sum::<u64>() / 2;
        let parts = self.lots.iter().flat_map(|&lot| {
            let threads = layout.survey.lots[lot].threads;
            let below = threads.min(lower);
            lower -= below;
            [(lot, low, below), (lot, high, threads - below)]
        });
        parts
            .filter(|&(lot, to, threads)| threads > 0 && layout.survey.lots[lot].at != to)
            .collect()
    }
}
