//! The order in which a tenant gives up machines, and how many of them a borrower keeps.
//!
//! A tenant uses all that it can until rivals press it. If that takes away share which it was used to,
//! it is a *borrower*, and its *home* binds: the first machines of its order that hold its share and its
//! memory, with about half a machine to spare. It leaves what is spare on the last two, so that it
//! shares those with its rivals and weights have something to trade.
//!
//! ```text
//!  │████│████│████│████│██░░│██░░│░░░░│░░░░│░░░░│     █ booked by the borrower
//! ```
//!
//! The order hardly changes, so checkpoints can be put in advance on the machines that will be kept.

use super::survey::{Standing, Survey, Work};
use crate::parameters::{
    CONFIRM_S, DEAD_BAND, HORIZON_S, LAG_BOUND_S, MANY_THREADS, MEMORY_S, READING_S, TOLERANCE,
    USABLE_MEMORY, WIDTH, ratio, smooth,
};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tidewater_model::Cpu;

/// The part of a machine that a home has beyond the share, at least.
const SPARE: f64 = 0.4;
/// It grows when it holds less than this part of the share.
const ENOUGH: f64 = 1.0 - TOLERANCE / 2.0;
/// Packing a tenant with no more machines or threads than this frees little, and leaves its share
/// to the luck of a few nodes.
const FEW_MACHINES: f64 = 2.5;
const FEW_THREADS: u64 = 7;
/// A packing is undone once large jobs have waited much for this long.
const WAITERS_S: f64 = MEMORY_S / 4.0;

#[derive(Clone, Debug, Default)]
pub struct Home {
    /// The one to keep longest is first. Unless the home binds, these are all that have its threads.
    pub machines: Vec<u32>,
    /// If it binds, the CPUs that the tenant counts on at each.
    pub booked_cpus: Vec<f64>,
    pub binds: bool,
    /// Whether most of its threads have a checkpoint on another node.
    pub is_warm: bool,
    is_large: bool,
    /// The part of the cluster that the tenant has been used to.
    pub usual_part: f64,
    /// For how long its share has been far from the forecast.
    unforeseen_s: f64,
    /// After that has undone its packing, it is not packed again for so long.
    cooldown_s: f64,
    /// How often its packing has lately been undone. Each time after the first adds to the wait.
    unpackings: f64,
    /// For how long large jobs have [waited much](wait_much), less the time since.
    waiters_s: f64,
    /// For how long its machines have had too few CPUs.
    short_s: f64,
    /// What it has proved to need beyond its share, since fair share comes before packing.
    extra_cpus: f64,
}

/// The nodes of one machine that take threads.
#[derive(Default)]
struct Machine {
    id: u32,
    rack: u32,
    cpu: Option<Cpu>,
    cpus: f64,
    memory_bytes: f64,
    /// The CPUs that all the threads there are due.
    due_cpus: f64,
    /// What is left by borrowers, and by tenants that get all they want.
    free_cpus: f64,
    /// How many tenants have it in their cores.
    claims: usize,
}

/// What one tenant has on one machine.
#[derive(Clone, Copy, Default)]
struct Holding {
    due_cpus: f64,
    bytes: f64,
    threads: u64,
    checkpoints: u64,
}

/// One tenant's home while it is being redrawn. Machines are named by their places in the list of all.
#[derive(Default)]
struct Draft {
    holdings: BTreeMap<usize, Holding>,
    kept: Vec<usize>,
    booked_cpus: Vec<f64>,
    share_cpus: f64,
    /// The threads that are under no order. Only their checkpoints are counted.
    staying_threads: u64,
    bytes: f64,
    /// The time that all its threads would take to cross a link.
    crossing_s: f64,
}

/// `homes` has one for each tenant.
pub fn redraw(survey: &Survey, homes: &mut [Home], elapsed_s: f64) {
    let (mut machines, mut drafts) = take_stock(survey);
    let machine_cpus = ratio(survey.cpus, machines.len() as f64);
    for id in homes.iter().flat_map(Home::core) {
        find(&machines, *id).into_iter().for_each(|at| machines[at].claims += 1);
    }
    let rivals = Vec::from_iter(survey.tenants.iter().filter(|it| it.lasting > machine_cpus));
    let waited_s = match wait_much(survey) {
        true => elapsed_s,
        // Those that waited have been joined by many, and will be gathered on nodes that they can keep busy.
        false if survey.jobs.iter().any(|job| job.is_exclusive) => -WAITERS_S,
        false => -elapsed_s,
    };

    // Every borrower gives machines up before any takes more.
    for (tenant, (home, draft)) in homes.iter_mut().zip(&mut drafts).enumerate() {
        let (standing, was_binding) = (&survey.tenants[tenant], home.binds);
        home.follow_share(survey, tenant, machine_cpus, elapsed_s);
        home.waiters_s = (home.waiters_s + waited_s).clamp(0.0, WAITERS_S);
        home.binds = !draft.holdings.is_empty()
            && draft.can_return(standing, machine_cpus)
            && home.must_bind(survey, standing, &rivals, machine_cpus)
            && !home.cramps_ranks(survey, tenant, &machines);
        if was_binding && !home.binds {
            home.cooldown_s = home.cooldown_s.max(MEMORY_S / 2.0 * (home.unpackings - 0.5));
            home.unpackings += 1.0;
        }
        smooth(&mut home.unpackings, 0.0, elapsed_s, HORIZON_S);
        draft.share_cpus = standing.lasting + home.extra_cpus;
        draft.adopt(&machines, home, was_binding && home.binds);
        if home.binds {
            if !was_binding {
                home.short_s = f64::INFINITY;
                draft.choose(&machines, home.is_warm);
            }
            // It gives up nothing that it is still entitled to, whatever is forecast.
            draft.shrink(&machines, draft.share_cpus.max(standing.entitled), was_binding);
            draft.book(&mut machines);
        }
    }
    for (tenant, (home, mut draft)) in homes.iter_mut().zip(drafts).enumerate() {
        if home.binds {
            let jobs = survey.jobs.iter().filter(|job| job.tenant == tenant);
            let largest = jobs.max_by_key(|job| job.threads);
            // A rival that is leaving goes bit by bit, and soon the home will not bind at all.
            let is_short = draft.booked_cpus.iter().sum::<f64>() < ENOUGH * draft.share_cpus;
            home.short_s = if is_short { home.short_s + elapsed_s } else { 0.0 };
            if is_short && home.short_s < 2.0 * READING_S {
                draft.share_cpus = draft.booked_cpus.iter().sum();
            }
            draft.grow(&mut machines, |cpu| largest.is_none_or(|job| cpu.meets(job.need)));
        }
        home.binds &= !draft.kept.is_empty();
        home.machines = draft.kept.into_iter().map(|at| machines[at].id).collect();
        home.booked_cpus = draft.booked_cpus;
    }
}

/// Whether much of the cluster is due to threads that often wait for others. They can neither keep machines of their own busy,
/// nor have their share on just enough of them. So beside them nobody is packed, and weights alone hand CPU over.
fn wait_much(survey: &Survey) -> bool {
    let due_cpus = |job: &Work| job.demand * survey.tenants[job.tenant].pace();
    // With many ranks for each CPU, one fills another's gaps.
    let waits = |job: &&Work| {
        let are_few = (job.threads as f64) < 6.0 * due_cpus(job);
        are_few
            && (job.fleeting
                || (job.is_wide() && !job.is_resting() && job.busy_part < 1.0 - 2.0 * TOLERANCE))
    };
    survey.jobs.iter().filter(waits).map(|job| job.demand).sum::<f64>() > DEAD_BAND * survey.cpus
}

/// Divides a share among the fewest of these machines' CPUs that hold it, with some to spare.
pub fn narrow_layout(share_cpus: f64, machines_cpus: &[f64]) -> Vec<f64> {
    taper(share_cpus, fewest(share_cpus, SPARE, machines_cpus))
}

/// The first of these machines' CPUs that hold a share, and this part of the last machine more.
pub fn fewest(share_cpus: f64, spare: f64, machines_cpus: &[f64]) -> &[f64] {
    let mut sum = 0.0;
    let is_enough = |cpus: &f64| {
        sum += cpus;
        sum >= share_cpus + spare * cpus
    };
    let count = machines_cpus.iter().position(is_enough).map_or(machines_cpus.len(), |at| at + 1);
    &machines_cpus[..count]
}

/// Takes all of each machine but the last few, which are left at least a third full.
fn taper(share_cpus: f64, machines_cpus: &[f64]) -> Vec<f64> {
    let spare_cpus = (machines_cpus.iter().sum::<f64>() - share_cpus).max(0.0);
    let (mut whole, mut last_cpus) = (machines_cpus.len(), 0.0);
    while whole > 0 && (whole + 2 > machines_cpus.len() || spare_cpus > last_cpus * 2.0 / 3.0) {
        whole -= 1;
        last_cpus += machines_cpus[whole];
    }
    let part = |nth: usize| if nth < whole { 1.0 } else { 1.0 - ratio(spare_cpus, last_cpus) };
    machines_cpus.iter().enumerate().map(|(nth, cpus)| (part(nth) * cpus).max(1e-9)).collect()
}

impl Home {
    /// The machines that the tenant is likely to keep if it has to shrink.
    pub fn core(&self) -> &[u32] {
        let halves = if self.binds { 2 } else { usize::from(self.is_large) };
        &self.machines[..self.machines.len() * halves / 2]
    }

    fn follow_share(&mut self, survey: &Survey, tenant: usize, machine_cpus: f64, elapsed_s: f64) {
        let standing = &survey.tenants[tenant];
        let foreseen = standing.lasting / 2.0..(1.0 + 2.0 * DEAD_BAND) * standing.lasting;
        let is_unforeseen = self.binds && !foreseen.contains(&standing.entitled);
        self.unforeseen_s = if is_unforeseen { self.unforeseen_s + elapsed_s } else { 0.0 };
        self.cooldown_s = if self.unforeseen_s > 3.0 * CONFIRM_S {
            MEMORY_S
        } else {
            self.cooldown_s - elapsed_s
        };

        // One of many jobs that arrive together is entitled to more, for a moment, than the nodes that it starts on.
        let own = || survey.jobs.iter().filter(|it| it.tenant == tenant);
        let held_part = ratio(own().map(|it| it.nodes as f64).sum(), survey.sites.len() as f64);
        let most_part = if survey.sites.len() > 2 * WIDTH { held_part } else { 1.0 };
        let part = ratio(standing.lasting, survey.cpus).min(most_part);
        let memory_s = if part > self.usual_part { READING_S } else { 5.0 * HORIZON_S };
        smooth(&mut self.usual_part, part, elapsed_s, memory_s);
        // A large job starts on the machines that are its share at that instant, however briefly.
        let is_new = |job: &Work| {
            job.tenant == tenant && job.young && job.threads >= 4 * job.nodes as u64 && job.is_major
        };
        if standing.contends() && survey.jobs.iter().any(is_new) {
            self.usual_part =
                self.usual_part.max(ratio(standing.entitled, survey.cpus).min(most_part));
        }
        let threads: u64 = own().map(|it| it.threads).sum();
        self.is_large =
            self.usual_part * survey.cpus > FEW_MACHINES * machine_cpus && threads > FEW_THREADS;

        if !self.binds {
            self.extra_cpus = 0.0;
        } else if standing.are_weights_failing() && standing.lag_s > LAG_BOUND_S / 2.0 {
            self.extra_cpus += machine_cpus * elapsed_s / (MEMORY_S / 4.0);
        }
    }

    /// Whether a large coupled job cannot have its CPU on the machines that hold its tenant's share. Ranks come whole, and all
    /// keep the pace of those on the fullest machine. A packing is undone for that only once the tenant is short.
    fn cramps_ranks(&self, survey: &Survey, tenant: usize, machines: &[Machine]) -> bool {
        let standing = &survey.tenants[tenant];
        let is_cramped = |job: &Work| {
            let own = self.machines.iter().filter_map(|&id| find(machines, id));
            let mut cpus = Vec::from_iter(own.map(|at| machines[at].cpus));
            let kept = if self.binds { cpus.len() } else { 0 };
            cpus.resize(machines.len(), ratio(survey.cpus, machines.len() as f64));
            let count = fewest(standing.lasting, SPARE, &cpus).len().max(kept);
            let rank_cpus = (1.0 - TOLERANCE) * survey.job_due(job) / job.threads as f64;
            let places = cpus[..count].iter().map(|cpus| (cpus / rank_cpus).floor());
            places.sum::<f64>() < job.threads as f64
        };
        let mut wide = survey.jobs.iter().filter(|job| job.tenant == tenant && job.is_wide());
        (!self.binds || standing.is_short()) && wide.any(is_cramped)
    }

    /// Rivals press once one of them contends, or they are due a third of the cluster, until that is a quarter.
    /// One whose demand is in doubt starts no packing.
    fn must_bind(
        &self,
        survey: &Survey,
        own: &Standing,
        rivals: &[&Standing],
        machine_cpus: f64,
    ) -> bool {
        let usual_cpus = self.usual_part * survey.cpus;
        let is_pushed_back = self.is_large
            && usual_cpus - own.lasting > (DEAD_BAND * usual_cpus).min(FEW_MACHINES * machine_cpus);
        let rivals =
            || rivals.iter().filter(|it| it.id != own.id && (self.binds || it.peak.is_none()));
        let has_it_back =
            own.lasting > ENOUGH * usual_cpus && !rivals().any(|it| it.will_contend());
        let most_cpus = survey.cpus / if self.binds { 4.0 } else { 3.0 };
        // Threads that run most of the time are too few for a node to be evened out on just enough machines.
        own.believed > own.lasting * if self.binds { 1.0 + DEAD_BAND } else { 1.5 }
            && self.cooldown_s <= 0.0
            && (is_pushed_back || (self.binds && !has_it_back))
            && (rivals().any(|it| it.will_contend())
                || rivals().map(|it| it.lasting).sum::<f64>() > most_cpus)
            && if self.binds { self.waiters_s < WAITERS_S } else { self.waiters_s == 0.0 }
    }
}

/// The machines in order of their ids, and what each tenant has on them.
fn take_stock(survey: &Survey) -> (Vec<Machine>, Vec<Draft>) {
    let mut by_id: BTreeMap<u32, Machine> = BTreeMap::new();
    for site in survey.sites.iter().filter(|site| !site.draining) {
        let machine = by_id.entry(site.machine).or_default();
        (machine.id, machine.rack, machine.cpu) = (site.machine, site.rack, Some(site.cpu));
        machine.cpus += site.steady_cpus;
        machine.free_cpus += site.steady_cpus;
        machine.memory_bytes += site.memory_bytes;
    }
    let mut machines = Vec::from_iter(by_id.into_values());
    let places = survey.sites.iter().map(|it| find(&machines, it.machine).filter(|_| !it.draining));
    let places = Vec::from_iter(places);
    let mut drafts = Vec::from_iter(survey.tenants.iter().map(|_| Draft::default()));
    for lot in &survey.lots {
        let tenant = survey.jobs[lot.job].tenant;
        let (draft, threads) = (&mut drafts[tenant], lot.threads as f64);
        let (due_cpus, bytes) =
            (survey.due(lot) * threads, (lot.bytes + lot.wanted_bytes) * threads);
        draft.bytes += bytes;
        draft.crossing_s += survey.crossing_s(lot) * threads;
        if let Some(at) = places[lot.at] {
            let held = draft.holdings.entry(at).or_default();
            held.due_cpus += due_cpus;
            held.bytes += bytes;
            held.threads += lot.threads;
            machines[at].due_cpus += due_cpus;
            if !survey.tenants[tenant].will_contend() {
                machines[at].free_cpus = (machines[at].free_cpus - due_cpus).max(0.0);
            }
        }
        if lot.order.is_some() {
            continue;
        }
        draft.staying_threads += lot.threads;
        for &(site, count) in &lot.warm {
            if let Some(at) = places[site] {
                draft.holdings.entry(at).or_default().checkpoints += count;
            }
        }
    }
    (machines, drafts)
}

fn find(machines: &[Machine], id: u32) -> Option<usize> {
    machines.binary_search_by_key(&id, |machine| machine.id).ok()
}

impl Machine {
    fn is_taken(&self) -> bool {
        self.free_cpus < TOLERANCE * self.cpus
    }

    /// In tenths of the machine, so that slight differences count for nothing.
    fn tenths(&self, cpus: f64) -> i64 {
        (10.0 * cpus / self.cpus).round() as i64
    }
}

impl Draft {
    fn held(&self, at: usize) -> Holding {
        self.holdings.get(&at).copied().unwrap_or_default()
    }

    /// Whether enough threads to fill a machine can get back to it before the tenant has missed its share.
    fn can_return(&self, standing: &Standing, machine_cpus: f64) -> bool {
        ratio(self.crossing_s, standing.believed.max(standing.waking_demand)) * machine_cpus
            <= TOLERANCE * HORIZON_S
    }

    /// Starts from the order as it was. One that does not bind follows the tenant's threads. After a
    /// change of leader, the checkpoints show what the order was.
    fn adopt(&mut self, machines: &[Machine], home: &mut Home, is_fixed: bool) {
        let checkpoints: u64 = self.holdings.values().map(|it| it.checkpoints).sum();
        home.is_warm = 2 * checkpoints > self.staying_threads;
        self.kept = home.machines.iter().filter_map(|&id| find(machines, id)).collect();
        if is_fixed {
            return;
        }
        let mut new = self.holdings.clone();
        new.retain(|_, held| held.threads > 0);
        self.kept.retain(|at| new.remove(at).is_some());
        let mut new = Vec::from_iter(new.into_keys());
        new.sort_by_key(|&at| {
            let machine = &machines[at];
            (
                Reverse((self.held(at).checkpoints, machine.tenths(machine.free_cpus))),
                machine.claims,
            )
        });
        self.kept.extend(striped(machines, new));
    }

    /// Leaves out what others have taken. With no checkpoints at stake the order means nothing, and the
    /// machines of most use come first.
    fn choose(&mut self, machines: &[Machine], is_warm: bool) {
        let mut kept = std::mem::take(&mut self.kept);
        kept.retain(|&at| !machines[at].is_taken());
        if !is_warm {
            kept.sort_by_key(|&at| self.usefulness(machines, at));
            kept = striped(machines, kept);
        }
        self.kept = kept;
    }

    /// The least is the machine of which others have least, and then the one where the tenant has most.
    fn usefulness(&self, machines: &[Machine], at: usize) -> impl Ord + use<> {
        let (machine, held) = (&machines[at], self.held(at));
        let others_cpus = (machine.due_cpus - held.due_cpus).max(machine.cpus - machine.free_cpus);
        (machine.tenths(others_cpus), Reverse(held.bytes as u64))
    }

    /// The free CPUs and the memory of the machines that are kept.
    fn total(&self, machines: &[Machine]) -> (f64, f64) {
        let kept = self.kept.iter().map(|&at| &machines[at]);
        kept.fold((0.0, 0.0), |sum, it| (sum.0 + it.free_cpus, sum.1 + it.memory_bytes))
    }

    /// Gives up the last machines for as long as the rest would do. Once packed it takes a clear excess
    /// to begin, so that a share on the edge does not flap. So it does to give up a machine on which many
    /// other threads have their checkpoints, since those would all go cold.
    fn shrink(&mut self, machines: &[Machine], share_cpus: f64, is_packed: bool) {
        let (mut cpus, mut bytes) = self.total(machines);
        let mut spare = if is_packed { 2.0 * SPARE } else { SPARE };
        while let Some((last, held)) = self.kept.last().map(|&at| (&machines[at], self.held(at))) {
            if held.checkpoints as f64 >= MANY_THREADS {
                spare = 2.0 * SPARE;
            }
            (cpus, bytes) = (cpus - last.free_cpus, bytes - last.memory_bytes);
            if cpus < share_cpus + spare * last.cpus
                || bytes * (USABLE_MEMORY - TOLERANCE) < self.bytes
            {
                break;
            }
            self.kept.pop();
            spare = SPARE;
        }
    }

    fn book(&mut self, machines: &mut [Machine]) {
        let free = Vec::from_iter(self.kept.iter().map(|&at| machines[at].free_cpus));
        self.booked_cpus = taper(self.share_cpus, &free);
        self.kept
            .iter()
            .zip(&self.booked_cpus)
            .for_each(|(&at, cpus)| machines[at].free_cpus -= cpus);
    }

    /// Takes the most useful machines outside until there are enough.
    fn grow(&mut self, machines: &mut [Machine], suits: impl Fn(Cpu) -> bool) {
        self.kept
            .iter()
            .zip(&self.booked_cpus)
            .for_each(|(&at, cpus)| machines[at].free_cpus += cpus);
        let (mut cpus, mut bytes) = self.total(machines);
        let is_enough = |cpus: f64, bytes: f64| {
            cpus >= ENOUGH * self.share_cpus && bytes * USABLE_MEMORY >= self.bytes
        };
        if !is_enough(cpus, bytes) {
            let lacks_memory = !is_enough(f64::INFINITY, bytes);
            let mut outside = Vec::from_iter((0..machines.len()).filter(|at| {
                let machine = &machines[*at];
                (lacks_memory || !machine.is_taken())
                    && machine.cpu.is_some_and(&suits)
                    && !self.kept.contains(at)
            }));
            outside.sort_by_cached_key(|&at| self.usefulness(machines, at));
            let is_needed = |&at: &usize| {
                let was_enough = is_enough(cpus, bytes);
                (cpus, bytes) = (cpus + machines[at].free_cpus, bytes + machines[at].memory_bytes);
                !was_enough
            };
            let new = outside.into_iter().take_while(is_needed).collect();
            self.kept.extend(striped(machines, new));
        }
        self.book(machines);
    }
}

/// Interleaves the racks and keeps the order within each, so that any shrink takes the same part
/// of every rack, and few bytes need cross an uplink.
fn striped(machines: &[Machine], order: Vec<usize>) -> Vec<usize> {
    let mut racks: BTreeMap<u32, (f64, f64)> = BTreeMap::new();
    order.iter().for_each(|&at| racks.entry(machines[at].rack).or_default().1 += 1.0);
    let place = |at: usize| {
        let (seen, all) = racks.entry(machines[at].rack).or_default();
        *seen += 1.0;
        ((*seen - 0.5) / *all, at)
    };
    let mut placed = Vec::from_iter(order.into_iter().map(place));
    placed.sort_by(|a, b| a.0.total_cmp(&b.0));
    placed.into_iter().map(|(_, at)| at).collect()
}
