//! Gives whole nodes to each contender whose threads are [tiny](crate::planner::survey::Work::is_tiny).
//!
//! To move one CPU's worth of them takes seconds of CPU, and each worker that they have uses some which no weight holds
//! back. So they neither share nodes, nor follow the price. Their tenant has the number of nodes that is nearest to its
//! share, and they lie evenly on those.
//!
//! Invariant: the nodes follow from the shares and from where threads are, and nothing else is remembered. So new and
//! lost threads start where later plans want them, and a new leader wants what the last one did.

use super::layout::Layout;
use crate::parameters::{
    DEAD_BAND, MANY_THREADS, MEMORY_S, TOLERANCE, USABLE_MEMORY, WIDTH, ratio,
};
use crate::planner::survey::{Lot, Survey, Work};
use crate::{Claim, MaxMin};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

const TINY_BYTES: f64 = 1e6;
const TINY_THREADS_PER_CPU: f64 = 500.0;
/// A share of fewer nodes would be rounded by more than P4 can spare.
const LEAST_NODES: f64 = 8.0;
/// A tenant keeps its nodes while they are within this part of one of its share.
const KEPT_WITHIN: f64 = 0.6;
/// It takes more only if it lacks this part of its share too.
const LEAST_GROWTH: f64 = 0.02;
/// A tenant that has used less than this part of the nodes that it is on would gain nothing from more.
const BUSY: f64 = 0.8;
/// While more than this part of the nodes are silent, they have failed or fallen behind, and moves wait.
const MOST_SILENT: f64 = 0.02;
/// Moves end this close to even.
const EVEN_WITHIN: f64 = DEAD_BAND / 3.0;

const LEAVING: &str = "its tenant's share fits on fewer machines";
const UNEVEN: &str = "the node has more than its part of the threads";

/// Where the threads of one job that have no node are to start: so many on each site.
#[derive(Debug, Default)]
pub struct Openings {
    job: usize,
    places: VecDeque<(usize, u64)>,
}

/// One tenant's tiny threads.
#[derive(Default)]
struct Holding {
    /// By site.
    threads: BTreeMap<usize, u64>,
    own_sites: Vec<usize>,
    is_young: bool,
    has_lost_ranks: bool,
}

/// Says which jobs are tiny, and which of those have nodes of their own. The cluster must have been divided.
pub fn choose_tiny_jobs(survey: &mut Survey) {
    let count = survey.sites.len();
    let node_cpus = ratio(survey.cpus, count as f64);
    let least_bytes = survey.sites.iter().map(|it| it.memory_bytes).fold(f64::MAX, f64::min);
    // For each tenant, its tiny threads, their memory and their demand.
    let mut sums = vec![(0.0, 0.0, 0.0); survey.tenants.len()];
    for job in survey.jobs.iter_mut().filter(|_| count > 2 * WIDTH) {
        let threads = (job.threads + job.lost_ranks) as f64;
        let due_nodes = ratio(survey.tenants[job.tenant].potential, node_cpus);
        // One that has been scattered must still be known, so that it is gathered again.
        let nodes = match job.nodes as f64 {
            0.0 => due_nodes,
            nodes if due_nodes >= LEAST_NODES => nodes.min(due_nodes),
            nodes => nodes,
        };
        job.is_tiny = !job.fleeting
            && job.thread_bytes <= TINY_BYTES
            && threads >= nodes.max(1.0) * MANY_THREADS.max(TINY_THREADS_PER_CPU * node_cpus);
        if job.is_tiny {
            let sum = &mut sums[job.tenant];
            *sum = (sum.0 + threads, sum.1 + threads * job.thread_bytes, sum.2 + job.demand);
        }
    }
    for job in &mut survey.jobs {
        let (tenant, (threads, bytes, demand)) = (&survey.tenants[job.tenant], sums[job.tenant]);
        let nodes = ratio(tenant.potential, node_cpus);
        job.has_own_nodes = job.is_tiny
            && (tenant.entitled < tenant.demand || job.threads == 0)
            && (job.threads == 0 || demand >= (1.0 - DEAD_BAND) * tenant.demand)
            && (LEAST_NODES..=threads / MANY_THREADS).contains(&nodes)
            && bytes <= nodes * least_bytes * USABLE_MEMORY / 2.0;
    }
}

/// Orders the moves that bring such threads onto their own nodes, and keeps the price from making others.
pub fn arrange(layout: &mut Layout) {
    if !layout.survey.jobs.iter().any(|job| job.is_tiny) {
        return;
    }
    let silent = layout.survey.sites.iter().filter(|site| site.silent).count();
    if silent as f64 <= (MOST_SILENT * layout.loads.len() as f64).max(1.0) {
        for (tenant, holding) in allot(layout, None) {
            if !holding.has_lost_ranks && layout.allowance.has_room_for(tenant) {
                even_out(layout, tenant, holding);
            }
        }
    }
    for lots in layout.lots_of.clone() {
        let sites = lots.iter().map(|&lot| layout.survey.lots[lot].from);
        let is_busy = is_busy(&layout.survey, sites);
        for lot in lots {
            let job = layout.job_of(lot);
            // A backlog that wanders among half-idle nodes would be chased for ever.
            let is_spent = job.is_tiny && !is_busy && job.moves > TOLERANCE;
            layout.survey.lots[lot].is_fixed |= job.has_own_nodes || is_spent;
        }
    }
}

impl Layout {
    /// Finds places on its tenant's own nodes for so many threads of a job, if it is to have such nodes.
    pub fn open_own_nodes(&mut self, job: usize, threads: u64) {
        let tenant = self.survey.jobs[job].tenant;
        if !self.survey.jobs[job].has_own_nodes {
            return;
        }
        let Some(holding) = allot(self, Some(tenant)).remove(&tenant) else { return };
        let evens = holding.even_counts(&self.survey, holding.count() + threads);
        let lacks = evens.iter().map(|&(at, even)| (at, (even - holding.at(at)).max(0.0)));
        let lacks = Vec::from_iter(lacks);
        let scale = ratio(threads as f64, lacks.iter().map(|it| it.1).sum());
        let places = round_all(lacks.into_iter().map(|(at, lack)| (at, lack * scale)));
        self.openings = Openings { job, places: places.into() };
    }

    /// Takes up to so many places on one site. Each site is filled before the next, so neighbours in rank stay together.
    pub(super) fn take_opening(&mut self, like: &Lot, most: u64) -> Option<(usize, u64)> {
        while self.openings.job == like.job && most > 0 {
            let (at, places) = *self.openings.places.front()?;
            let taken = places.min(most).min(self.room(like, at));
            if taken > 0 {
                self.openings.places[0].1 -= taken;
                return Some((at, taken));
            }
            self.openings.places.pop_front();
        }
        None
    }
}

impl Holding {
    fn at(&self, site: usize) -> f64 {
        self.threads.get(&site).copied().unwrap_or(0) as f64
    }

    fn count(&self) -> u64 {
        self.threads.values().sum()
    }

    fn cpus(&self, survey: &Survey) -> f64 {
        self.own_sites.iter().map(|&at| survey.sites[at].steady_cpus).sum()
    }

    /// Each own site's part of so many threads.
    fn even_counts(&self, survey: &Survey, threads: u64) -> Vec<(usize, f64)> {
        let each_cpu = ratio(threads as f64, self.cpus(survey));
        self.own_sites.iter().map(|&at| (at, each_cpu * survey.sites[at].steady_cpus)).collect()
    }
}

fn is_busy(survey: &Survey, sites: impl Iterator<Item = usize>) -> bool {
    let sites = sites.map(|at| &survey.sites[at]);
    sites.map(|site| site.used_cpus - BUSY * site.cpus).sum::<f64>() >= 0.0
}

/// Divides the nodes. While a `newcomer` tenant's threads are being placed, those that others wait to place count too.
fn allot(layout: &Layout, newcomer: Option<usize>) -> BTreeMap<usize, Holding> {
    let survey = &layout.survey;
    let is_awaited = |job: &Work| newcomer.is_some() && job.has_own_nodes;
    let mut claims = Vec::from_iter(
        survey.tenants.iter().map(|it| Claim { weight: it.weight, demand: it.believed }),
    );
    let mut holdings = BTreeMap::<usize, Holding>::new();
    for job in survey.jobs.iter().filter(|it| is_awaited(it) || it.has_own_nodes && it.threads > 0)
    {
        claims[job.tenant].demand +=
            f64::from(is_awaited(job)) * job.lost_ranks as f64 * job.thread_cpus;
        let holding = holdings.entry(job.tenant).or_default();
        holding.is_young |= job.age_s < MEMORY_S / 4.0;
        holding.has_lost_ranks |= job.lost_ranks > 0;
    }
    // Each site is first of all the tenant's that has most there.
    let (mut most, mut all) = (vec![(0, 0); survey.sites.len()], vec![0; survey.sites.len()]);
    let mut others_cpus = vec![0.0; survey.sites.len()];
    for (lot, each) in survey.lots.iter().zip(&layout.each).filter(|it| it.0.threads > 0) {
        let job = &survey.jobs[lot.job];
        match holdings.get_mut(&job.tenant).filter(|_| job.has_own_nodes) {
            Some(holding) => {
                let threads = holding.threads.entry(lot.at).or_default();
                *threads += lot.threads;
                most[lot.at] = most[lot.at].max((*threads, job.tenant));
                all[lot.at] += lot.threads;
            }
            None => others_cpus[lot.at] += each.due * lot.threads as f64,
        }
    }
    let is_open =
        |&at: &usize| !(survey.sites[at].draining || survey.sites[at].silent && newcomer.is_some());
    let mut free = Vec::new();
    for at in layout.sites().filter(is_open) {
        match holdings.get_mut(&most[at].1).filter(|_| most[at].0 > 0) {
            Some(holding) => holding.own_sites.push(at),
            None => free.push(at),
        }
    }
    let cpus_of = |at: usize| survey.sites[at].steady_cpus;
    let others_part = |at: usize| (ratio(others_cpus[at], cpus_of(at)) / TOLERANCE) as u64;

    let cpus: f64 = layout.sites().filter(is_open).map(cpus_of).sum();
    let node_cpus = ratio(cpus, layout.sites().filter(is_open).count() as f64);
    let fair = MaxMin::new(cpus, claims.iter().copied());
    let mut shares = Vec::from_iter(holdings.keys().map(|&it| (it, fair.share(claims[it]))));
    // The largest come last, and so make up for what the others have rounded up.
    shares.sort_by(|a, b| a.1.total_cmp(&b.1));
    let mut left_share: f64 = shares.iter().map(|it| it.1).sum();
    let (mut left_cpus, mut lacks) = (left_share, Vec::new());
    for (tenant, share) in shares {
        let holding = holdings.get_mut(&tenant).expect("it has a share");
        let held = holding.cpus(survey);
        let mut wanted =
            share * ratio(left_cpus, left_share).clamp(1.0 - TOLERANCE, 1.0 + TOLERANCE);
        wanted = wanted.min((share / node_cpus).ceil() * node_cpus);
        let is_placed = newcomer.is_some() && (newcomer == Some(tenant) || holding.has_lost_ranks);
        let sites = || holding.threads.keys().copied();
        if !is_placed && (holding.is_young || !is_busy(survey, sites())) {
            wanted = wanted.min(sites().map(cpus_of).sum());
        }
        let slack = KEPT_WITHIN * node_cpus;
        let growth = f64::from(!is_placed) * LEAST_GROWTH * wanted;
        let is_kept = (wanted - slack.max(growth)..=wanted + slack).contains(&held) && held > 0.0;
        let wanted = if is_kept { held } else { (wanted / node_cpus).round() * node_cpus };
        (left_cpus, left_share) = (left_cpus - wanted, left_share - share);

        let mut own = std::mem::take(&mut holding.own_sites);
        own.sort_by_cached_key(|&at| {
            (all[at] > holding.threads[&at], others_part(at), Reverse(holding.threads[&at]))
        });
        let mut lack = wanted - held;
        while let Some(at) = own.pop_if(|at| -lack > cpus_of(*at) / 2.0) {
            lack += cpus_of(at);
            free.push(at);
        }
        holding.own_sites = own;
        lacks.push((tenant, lack));
    }

    // Every tenant takes the free sites that it is on, before any takes others.
    free.sort_by_key(|&at| (others_part(at), at));
    for must_be_there in [true, false] {
        for (tenant, lack) in lacks.iter_mut().filter(|it| it.1 > 0.0) {
            let holding = holdings.get_mut(tenant).expect("it has a share");
            let jobs = || survey.jobs.iter().filter(|it| it.tenant == *tenant && it.has_own_nodes);
            free.retain(|&at| {
                let site = &survey.sites[at];
                let is_taken = *lack > cpus_of(at) / 2.0
                    && (holding.threads.contains_key(&at) || !must_be_there && !site.silent)
                    && jobs().all(|it| site.cpu.meets(it.need) && !site.unfit_for.contains(&it.id));
                *lack -= f64::from(is_taken) * cpus_of(at);
                holding.own_sites.extend(is_taken.then_some(at));
                !is_taken
            });
        }
    }
    holdings.values_mut().for_each(|holding| holding.own_sites.sort_unstable());
    holdings
}

/// Empties the sites that are not the tenant's, in few orders, and leaves its own about even.
fn even_out(layout: &mut Layout, tenant: usize, mut holding: Holding) {
    let standing = &layout.survey.tenants[tenant];
    // Its demand is not believed yet, or no longer.
    if !standing.will_contend() || holding.own_sites.is_empty() {
        return;
    }
    let evens = BTreeMap::from_iter(holding.even_counts(&layout.survey, holding.count()));
    let is_off = |(&at, even): (&usize, &f64)| (holding.at(at) - even).abs() > DEAD_BAND * even;
    if holding.threads.keys().all(|at| evens.contains_key(at)) && !evens.iter().any(is_off) {
        return;
    }
    let even = |at: usize| evens.get(&at).copied().unwrap_or(0.0);
    let (low, high) = (1.0 - EVEN_WITHIN, 1.0 + EVEN_WITHIN);
    // Sites above the first level give down to the second, and those below the third take up to the fourth.
    let rounds = [[high, 1.0, low, 1.0], [f64::MAX, 1.0, high, high], [low, low, low, low]];
    for [above, down_to, below, up_to] in rounds {
        let givers = holding.threads.keys().filter(|&&at| holding.at(at) > above * even(at));
        let givers = givers.map(|&at| (at, holding.at(at) - down_to * even(at)));
        let takers = evens.keys().filter(|&&at| holding.at(at) < below * even(at));
        let takers = takers.map(|&at| (at, up_to * even(at) - holding.at(at)));
        let [mut givers, mut takers] = [round_all(givers), round_all(takers)];
        // The last go first: sites that are to be emptied, and then those that are furthest out.
        givers.sort_by_key(|&(at, threads)| (!evens.contains_key(&at), threads));
        takers.sort_by_key(|&(_, threads)| threads);
        while let Some((giver, taker)) = givers.last_mut().zip(takers.last_mut()) {
            let (from, to, threads) = (giver.0, taker.0, giver.1.min(taker.1));
            let reason = if evens.contains_key(&from) { UNEVEN } else { LEAVING };
            let sent = send(layout, tenant, (from, to), threads, reason);
            *holding.threads.entry(from).or_default() -= sent;
            *holding.threads.entry(to).or_default() += sent;
            (giver.1, taker.1) = (giver.1 - threads, taker.1 - threads);
            givers.pop_if(|it| it.1 == 0);
            takers.pop_if(|it| it.1 == 0);
        }
    }
}

/// Returns how many of the threads could go.
fn send(
    layout: &mut Layout,
    tenant: usize,
    (from, to): (usize, usize),
    threads: u64,
    reason: &'static str,
) -> u64 {
    let mut left = threads;
    for lot in Vec::from_iter(layout.staying(from)) {
        let (job, count) = (layout.job_of(lot), left.min(layout.room_to_grow(lot, to)));
        if job.tenant == tenant && job.has_own_nodes && !job.pinned && count > 0 {
            layout.survey.jobs[layout.survey.lots[lot].job].is_exact = true;
            layout.send(lot, to, count, reason);
            left -= count;
        }
    }
    threads - left
}

/// Rounds amounts so that their sum stays as it is, and leaves out those that come to nothing.
fn round_all(amounts: impl Iterator<Item = (usize, f64)>) -> Vec<(usize, u64)> {
    let rounded = amounts.scan(0.0, |sum: &mut f64, (at, amount)| {
        let before = sum.round();
        *sum += amount;
        Some((at, (sum.round() - before) as u64))
    });
    rounded.filter(|it| it.1 > 0).collect()
}
