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

use super::placement::RENT;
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
/// A rival with less of the cluster than this has its share by weights. It cannot be why a borrower's share fell by much.
const LEAST_RIVAL: f64 = 0.04;
/// The way back may use up this much of a tenant's tolerance. The rest is for the way out, and for all other errors.
const MOST_RETURN_ERROR: f64 = TOLERANCE / 2.0;
/// This part of the cluster may stand idle beside packed borrowers, and so many seconds of all of it beyond that.
const BEARABLE_WASTE: f64 = TOLERANCE / 2.0;
const MOST_WASTE_S: f64 = 0.3;
/// A whole spare machine is kept if the way back then costs this much less.
const SPARE_SAVING: f64 = TOLERANCE / 10.0;
const WHOLE_SPARE: f64 = 0.99;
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
    /// Set in one plan, when it has just been left unpacked: the part of its share that the way back would cost it.
    pub left_unpacked: Option<f64>,
    is_large: bool,
    /// The part of a machine that it keeps beyond its share. That is chosen once for each packing.
    spare_part: f64,
    /// For how much longer it is spread evenly, now that it is no longer packed.
    growing_back_s: f64,
    /// The part of the cluster that the tenant has been used to.
    pub usual_part: f64,
    /// For how long its share has been far from the forecast.
    unforeseen_s: f64,
    /// After that has undone its packing, it is not packed again for so long.
    cooldown_s: f64,
    /// For how long rivals have pressed it, and how long they must before it is packed.
    pressed_s: f64,
    patience_s: f64,
    /// How often its packing has lately been undone. Each time after the first adds to the wait.
    unpackings: f64,
    /// For how long large jobs have [waited much](wait_much), less the time since.
    waiters_s: f64,
    /// The seconds of the whole cluster that have stood idle since it was packed, beyond what is bearable.
    wasted_s: f64,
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
    /// With less than this left, it is not worth holding.
    least_cpus: f64,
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
    /// Its tiny threads are kept to their share of the nodes without a home.
    has_own_nodes: bool,
    /// The time that all its threads would take to cross a link.
    crossing_s: f64,
}

/// `homes` has one for each tenant. A home is only a goal: the objective lets threads stay outside it where that pays.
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

    count_waste(survey, homes, &drafts, elapsed_s);

    // Every borrower gives machines up before any takes more.
    for (tenant, (home, draft)) in homes.iter_mut().zip(&mut drafts).enumerate() {
        let (standing, was_binding) = (&survey.tenants[tenant], home.binds);
        home.follow_share(survey, tenant, machine_cpus, elapsed_s);
        let crossing_s = draft.each_cpu_s(standing);
        home.doubt_the_forecast(standing, crossing_s, elapsed_s);
        home.waiters_s = (home.waiters_s + waited_s).clamp(0.0, WAITERS_S);
        // Enough threads to fill a machine get back to it before the tenant has missed its share.
        let is_quick = draft.each_cpu_s(standing) * machine_cpus <= TOLERANCE * HORIZON_S;
        let usual_cpus = home.usual_part * survey.cpus;
        let [return_error, with_spare] = [SPARE, WHOLE_SPARE]
            .map(|it| draft.return_error(standing, usual_cpus, machine_cpus, it));
        if !was_binding {
            let frees_enough =
                survey.cpus - standing.lasting >= (1.0 + FEW_MACHINES) * machine_cpus;
            let pays = frees_enough && return_error - with_spare > SPARE_SAVING;
            home.spare_part = if pays { WHOLE_SPARE } else { SPARE };
        }
        let can_return = is_quick || return_error <= MOST_RETURN_ERROR;
        // A rival that is only expected back starts no packing.
        let is_there =
            was_binding || standing.entitled < (1.0 + 2.0 * DEAD_BAND) * standing.lasting;
        let is_pressed = is_there && home.must_bind(survey, standing, &rivals, machine_cpus);
        home.binds = !draft.holdings.is_empty()
            && !draft.has_own_nodes
            && can_return
            && is_pressed
            && (was_binding || home.pressed_s >= home.patience_s);
        if was_binding && !home.binds {
            home.cooldown_s = home.cooldown_s.max(MEMORY_S / 2.0 * (home.unpackings - 0.5));
            home.unpackings += 1.0;
            // A packing that was soon undone cost more than it freed.
            if home.pressed_s - home.patience_s < MEMORY_S {
                home.patience_s = (2.0 * home.pressed_s.max(READING_S)).min(MEMORY_S);
            }
        }
        home.growing_back_s = if home.binds { MEMORY_S } else { home.growing_back_s - elapsed_s };
        let is_news =
            is_pressed && (home.pressed_s..home.pressed_s + elapsed_s).contains(&READING_S);
        home.left_unpacked = (is_news && !can_return).then_some(return_error);
        home.pressed_s = if is_pressed { home.pressed_s + elapsed_s } else { 0.0 };
        home.patience_s = (home.patience_s - TOLERANCE * elapsed_s).max(0.0);
        smooth(&mut home.unpackings, 0.0, elapsed_s, HORIZON_S);
        draft.share_cpus = standing.lasting + home.extra_cpus;
        draft.adopt(&machines, home, was_binding && home.binds);
        if home.binds {
            if !was_binding {
                home.short_s = f64::INFINITY;
                draft.choose(&machines, home.is_warm);
            }
            // It gives up nothing that it is still entitled to, whatever is forecast.
            let share_cpus = draft.share_cpus.max(standing.entitled);
            draft.shrink(&machines, share_cpus, home.spare_part, was_binding);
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
            let crossing_s = draft.each_cpu_s(&survey.tenants[tenant]);
            if is_short && home.short_s < (2.0 * READING_S).max(crossing_s / TOLERANCE) {
                draft.share_cpus = draft.booked_cpus.iter().sum();
            }
            draft.grow(&mut machines, |cpu| largest.is_none_or(|job| cpu.meets(job.need)));
        }
        home.binds &= !draft.kept.is_empty();
        home.machines = draft.kept.into_iter().map(|at| machines[at].id).collect();
        home.booked_cpus = draft.booked_cpus;
    }
}

/// All packings are undone for some minutes if rivals prove unable to use the machines that were freed, since fair share
/// comes first. That is no help to a borrower that is ahead of its share, and it costs one of slow threads more.
fn count_waste(survey: &Survey, homes: &mut [Home], drafts: &[Draft], elapsed_s: f64) {
    let is_ahead = |it: &Standing| it.lag_s < -LAG_BOUND_S / 6.0;
    let (part, mut is_too_much) = (survey.wasted_part(), false);
    for ((home, draft), standing) in homes.iter_mut().zip(drafts).zip(&survey.tenants) {
        let counts = home.binds && !is_ahead(standing);
        let more_s = (f64::from(counts) * part - BEARABLE_WASTE) * elapsed_s;
        home.wasted_s = (home.wasted_s + more_s).max(0.0);
        is_too_much |= home.wasted_s > MOST_WASTE_S + draft.each_cpu_s(standing);
    }
    let each = homes.iter_mut().zip(&survey.tenants);
    for (home, _) in each.filter(|it| is_too_much && !is_ahead(it.1)) {
        (home.wasted_s, home.cooldown_s) = (0.0, 2.0 * HORIZON_S);
    }
}

/// Whether much of the cluster is due to threads that often wait for others. They can neither keep machines of their own busy,
/// nor have their share on just enough of them. So beside them nobody is packed, and weights alone hand CPU over.
/// The objective prices the gaps that ranks leave, but knows nothing of threads that have yet to be spawned.
fn wait_much(survey: &Survey) -> bool {
    let due_cpus = |job: &Work| job.demand * survey.tenants[job.tenant].pace();
    // With many ranks for each CPU, one fills another's gaps.
    let waits = |job: &&Work| job.fleeting && (job.threads as f64) < 6.0 * due_cpus(job);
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

    pub fn is_growing_back(&self) -> bool {
        !self.binds && self.growing_back_s > 0.0
    }

    /// A packing is undone if the share stays far from the forecast. That takes longer for threads that are slow to
    /// cross, since a dip in a rival's demand would be over before they had gone there and back.
    fn doubt_the_forecast(&mut self, standing: &Standing, crossing_s: f64, elapsed_s: f64) {
        let foreseen = standing.lasting / 2.0..(1.0 + 2.0 * DEAD_BAND) * standing.lasting;
        let is_unforeseen = self.binds && !foreseen.contains(&standing.entitled);
        self.unforeseen_s = if is_unforeseen { self.unforeseen_s + elapsed_s } else { 0.0 };
        self.cooldown_s = if self.unforeseen_s > 3.0 * CONFIRM_S.max(crossing_s) {
            MEMORY_S
        } else {
            self.cooldown_s - elapsed_s
        };
    }

    fn follow_share(&mut self, survey: &Survey, tenant: usize, machine_cpus: f64, elapsed_s: f64) {
        let standing = &survey.tenants[tenant];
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
        } else if standing.are_weights_failing()
            && standing.lag_s > LAG_BOUND_S / 2.0
            && standing.treatment.shortfall() > TOLERANCE
        {
            self.extra_cpus += machine_cpus * elapsed_s / (MEMORY_S / 4.0);
        }
    }

    /// Rivals press once a large one contends, or they are due a third of the cluster, until that is a quarter.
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
        let is_contended =
            rivals().any(|it| it.will_contend() && it.lasting > LEAST_RIVAL * survey.cpus);
        let has_it_back = own.lasting > ENOUGH * usual_cpus && !is_contended;
        let most_cpus = survey.cpus / if self.binds { 4.0 } else { 3.0 };
        // Threads that run most of the time are too few for a node to be evened out on just enough machines.
        own.believed > own.lasting * if self.binds { 1.0 + DEAD_BAND } else { 1.5 }
            && self.cooldown_s <= 0.0
            && (is_pushed_back || (self.binds && !has_it_back))
            && (is_contended || rivals().map(|it| it.lasting).sum::<f64>() > most_cpus)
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
        machine.least_cpus += RENT * site.steady_cpus;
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
        draft.has_own_nodes |= survey.jobs[lot.job].has_own_nodes;
        draft.crossing_s += survey.crossing_s(lot) * threads;
        if let Some(at) = places[lot.at] {
            let held = draft.holdings.entry(at).or_default();
            held.due_cpus += due_cpus;
            held.bytes += bytes;
            held.threads += lot.threads;
            machines[at].due_cpus += due_cpus;
            // One that wants about its share contends now and then, and a home must not change each time.
            let it = &survey.tenants[tenant];
            let ease = ratio(it.potential - it.believed, 2.0 * DEAD_BAND * it.potential);
            let part = ease.clamp(0.0, 1.0);
            let taken_cpus = f64::from(!it.will_contend()) * part * due_cpus;
            machines[at].free_cpus = (machines[at].free_cpus - taken_cpus).max(0.0);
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
    // Threads that are suspended or lost will want their memory again.
    for job in survey.jobs.iter().filter(|job| !job.young) {
        drafts[job.tenant].bytes += job.lost_ranks as f64 * ratio(job.bytes, job.threads as f64);
    }
    (machines, drafts)
}

fn find(machines: &[Machine], id: u32) -> Option<usize> {
    machines.binary_search_by_key(&id, |machine| machine.id).ok()
}

impl Machine {
    fn is_taken(&self) -> bool {
        self.free_cpus < self.least_cpus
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

    /// The time that a link takes over enough of its threads to keep a CPU busy.
    fn each_cpu_s(&self, standing: &Standing) -> f64 {
        ratio(self.crossing_s, standing.believed.max(standing.waking_demand))
    }

    /// The part of its share that a packed tenant would miss in the window that ends when it has grown back.
    /// It has all of its own machines at once, and gains the other CPUs one by one as threads land.
    fn return_error(
        &self,
        standing: &Standing,
        usual_cpus: f64,
        machine_cpus: f64,
        spare_part: f64,
    ) -> f64 {
        let demand = standing.believed.max(standing.waking_demand);
        let kept = (ratio(standing.lasting, machine_cpus) + spare_part).ceil();
        let lacking_cpus = (usual_cpus.min(demand) - kept * machine_cpus).max(0.0);
        let links = kept.min(ratio(lacking_cpus, machine_cpus).ceil());
        let each_cpu_s = self.each_cpu_s(standing);
        let return_s = (each_cpu_s * ratio(lacking_cpus, links)).min(HORIZON_S);
        let lost_cpu_s = lacking_cpus * return_s.midpoint(each_cpu_s);
        ratio(lost_cpu_s, standing.lasting * (HORIZON_S - return_s) + usual_cpus * return_s)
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
        let others_cpus = others_cpus.min(machine.cpus - machine.least_cpus);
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
    fn shrink(&mut self, machines: &[Machine], share_cpus: f64, spare_part: f64, is_packed: bool) {
        let (mut cpus, mut bytes) = self.total(machines);
        let mut spare = spare_part + f64::from(is_packed) * SPARE;
        while let Some((last, held)) = self.kept.last().map(|&at| (&machines[at], self.held(at))) {
            if held.checkpoints as f64 >= MANY_THREADS {
                spare = spare_part + SPARE;
            }
            (cpus, bytes) = (cpus - last.free_cpus, bytes - last.memory_bytes);
            if cpus < share_cpus + spare * last.cpus
                || bytes * (USABLE_MEMORY - TOLERANCE) < self.bytes
            {
                break;
            }
            self.kept.pop();
            spare = spare_part;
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
