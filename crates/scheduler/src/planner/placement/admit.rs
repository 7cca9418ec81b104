//! Chooses nodes for threads that have none: a new job's, spawned ones and recovered ones.
//!
//! They go where they are least crowded, in the cluster as it will be once every borrower has withdrawn
//! to its home. So an owner's new threads start where the borrower is about to leave.

use super::layout::{Layout, Load, MOST_THREADS_OF_A_JOB};
use super::{exclusive, least};
use crate::parameters::{CONFIRM_S, DEAD_BAND, TOLERANCE, USABLE_MEMORY, WIDTH, ratio};
use crate::planner::survey::Lot;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use tidewater_model::units::Size;

/// The part of its pace that a job is taken to lose once its messages must cross a link.
const SPLIT_LOSS: f64 = TOLERANCE;
/// Links that are faster than this are all alike to coupled ranks.
const AMPLE_LINK_BYTES_PER_S: f64 = 5e8;

/// Why threads cannot be placed yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    #[error(
        "none of the {up} nodes that are up can take it, since each is draining or has a processor \
         of another kind; add or undrain one (see `tidewater nodes`)"
    )]
    NoNode { up: usize },
    #[error(
        "{threads} threads need {each} each, and the nodes have room for only {fit} (each takes \
         {MOST_THREADS_OF_A_JOB} of a job at most, and no more than its vm.max_map_count allows, or 512 \
         if the program is at a fixed address, and fewer if it may open few files); it \
         goes on when memory is freed (see `tidewater jobs`), threads end or a node is added"
    )]
    NoMemory { threads: u64, each: Size, fit: u64 },
    #[error("other large jobs are arriving, and it is placed with them within two seconds")]
    Crowd,
    #[error(
        "they found no room, and a lost copy of a checkpoint is being made again before the next try"
    )]
    Repair,
    #[error("the job or its tenant is not known to the planner")]
    Unknown,
}

/// Places so many threads like those of an empty lot, and returns how many each site gets.
pub fn place_many(layout: &mut Layout, like: &Lot, mut threads: u64) -> Result<Vec<u64>, Wait> {
    let fit = layout.sites().map(|site| layout.room(like, site)).sum();
    if fit < threads {
        return Err(why_not(layout, like, threads, fit));
    }
    let before = Vec::from_iter(layout.sites().map(|site| layout.threads_at(like.job, site)));
    let each = layout.load_of_one(like);
    while let Some((at, taken)) = layout.take_opening(like, threads) {
        layout.admit(like, &each, at, taken);
        threads -= taken;
    }
    let job = &layout.survey.jobs[like.job];
    let left = match (job.coupled, layout.survey.tenants[job.tenant].will_contend()) {
        _ if threads == 0 => 0,
        (true, false) => place_together(layout, like, &each, threads),
        (true, true) if job.is_exclusive => match exclusive::place(layout, like, &each, threads) {
            0 => 0,
            left => place_whole(layout, like, &each, left),
        },
        (true, true) if !job.is_major => place_whole(layout, like, &each, threads),
        _ => threads,
    };
    place_apart(layout, like, &each, left);
    Ok(layout.sites().map(|site| layout.threads_at(like.job, site) - before[site]).collect())
}

/// Gives threads that are due all they want the fewest nodes with CPUs for them, on the fewest machines
/// with fast links. Returns how many are left.
fn place_together(layout: &mut Layout, like: &Lot, each: &Load, all: u64) -> u64 {
    let (mut left, mut begun) = (all, BTreeSet::new());
    while left > 0 {
        let fitting = |at: usize| {
            let (site, load) = (&layout.survey.sites[at], &layout.loads[at]);
            let taken_cpus = load.firm + load.booked;
            let threads = (site.cpus - taken_cpus) / each.firm;
            let holds_all = threads >= (1.0 - SPLIT_LOSS) * all as f64
                || taken_cpus < TOLERANCE && site.has_cores_for(each.firm * all as f64);
            let threads = if holds_all { all } else { (threads + TOLERANCE) as u64 };
            threads.min(layout.room(like, at)).min(left)
        };
        let machine = |at: usize| layout.survey.sites[at].machine;
        let mut machines = BTreeMap::<u32, u64>::new();
        layout.sites().for_each(|at| *machines.entry(machine(at)).or_default() += fitting(at));
        // Ranks that are parted all wait for the slowest link between them.
        let link = |at: usize| layout.survey.sites[at].link_bytes_per_s.min(AMPLE_LINK_BYTES_PER_S);
        let fastest = layout.sites().filter(|&at| fitting(at) > 0).map(link).fold(0.0, f64::max);
        let is_fast = |at: usize| link(at) >= fastest / 2.0;
        let need_slow = layout.sites().filter(|&at| is_fast(at)).map(fitting).sum::<u64>() < left;
        let merit = |at: usize| {
            let (threads, machine) = (fitting(at), machine(at));
            let is_quick = need_slow || machines[&machine] >= all || is_fast(at);
            (threads, is_quick, begun.contains(&machine), machines[&machine].min(left))
        };
        let best @ (most, ..) = layout.sites().map(merit).max().unwrap_or_default();
        let sites = layout.sites().filter(|&at| most > 0 && merit(at) == best);
        let crowding = |at| layout.crowding(like, each, at, most as f64);
        let Some(at) = least(sites, crowding, |_| true) else { break };
        begun.insert(machine(at));
        layout.admit(like, each, at, most);
        left -= most;
    }
    left
}

/// Puts all the threads on one node, if any has room. Returns how many are left.
fn place_whole(layout: &mut Layout, like: &Lot, each: &Load, threads: u64) -> u64 {
    layout.overlook_split_jobs(layout.survey.jobs[like.job].tenant);
    let crowding = |at| layout.crowding(like, each, at, threads as f64);
    let at = least(layout.sites(), crowding, |at| layout.room(like, at) >= threads);
    at.inspect(|&at| layout.admit(like, each, at, threads)).map_or(threads, |_| 0)
}

/// Deals threads out to the least crowded nodes, and to no more of a large cluster than they need.
fn place_apart(layout: &mut Layout, like: &Lot, each: &Load, mut left: u64) {
    let offer = |layout: &Layout, at: usize| {
        let crowding = (layout.crowding(like, each, at, 1.0) * 1e9) as i64;
        (layout.room(like, at) > 0).then_some(Reverse((crowding, at)))
    };
    let mut all = BinaryHeap::from_iter(layout.sites().filter_map(|at| offer(layout, at)));
    let mut offers = BinaryHeap::new();
    let due_cpus =
        if layout.survey.jobs[like.job].is_spread { f64::INFINITY } else { left as f64 * each.due };
    let (mut cpus, mut room) = (0.0, 0);
    // A share that whole nodes hold within the tolerance needs no more. It would leave scraps on each, for others to be scattered over.
    let due_nodes = ratio(due_cpus, layout.survey.cpus) * layout.loads.len() as f64;
    let width = if all.len() > 2 * WIDTH && due_nodes * TOLERANCE > 1.0 { 0 } else { WIDTH };
    while (offers.len() < width || cpus < due_cpus || room < left)
        && let Some(Reverse((crowding, at))) = all.pop()
    {
        let site_cpus = layout.survey.sites[at].cpus;
        let free_cpus = (site_cpus - layout.loads[at].due).max(TOLERANCE * site_cpus);
        cpus += free_cpus - free_cpus % each.firm.max(1e-9);
        room += layout.room(like, at);
        offers.push(Reverse((crowding, at)));
    }
    let batch = left.div_ceil(64 * offers.len().max(1) as u64);
    while left > 0 {
        let Reverse((_, at)) = offers.pop().expect("there is room for all");
        let threads = batch.min(left).min(layout.room(like, at));
        layout.admit(like, each, at, threads);
        left -= threads;
        offers.extend(offer(layout, at));
    }
}

/// Places one thread. It stays on a `near` site unless another is less crowded by more than `attachment`.
/// `turn` counts the calls, so that in a large cluster each can try a different part of it.
pub fn place_one(
    layout: &mut Layout,
    like: &Lot,
    (near, attachment): (&[usize], f64),
    turn: usize,
) -> Result<usize, Wait> {
    const SAMPLE: usize = 64;
    let (each, tenant) = (layout.load_of_one(like), layout.survey.jobs[like.job].tenant);
    if let Some((at, _)) = layout.take_opening(like, 1) {
        layout.admit(like, &each, at, 1);
        return Ok(at);
    }
    // With so few threads on a node, which ones are there matters more than where small checkpoints lie.
    let job = &layout.survey.jobs[like.job];
    let is_sparse = job.is_spread && layout.survey.is_sparse(job);
    let near = if is_sparse && layout.survey.crossing_s(like) < CONFIRM_S { &[] } else { near };
    let key = |at: usize| {
        let has_idle_cpu = layout.loads[at].demand + each.demand <= layout.survey.sites[at].cpus;
        let pull = if has_idle_cpu { attachment.max(1.0) } else { attachment };
        let is_near = near.contains(&at) && layout.is_at_home(tenant, at);
        layout.crowding(like, &each, at, 1.0) - f64::from(is_near) * pull
    };
    let has_room = |at: usize| layout.room(like, at) > 0;
    let stride = layout.loads.len().div_ceil(SAMPLE).max(1);
    let sample = layout.sites().skip(turn % stride).step_by(stride).chain(near.iter().copied());
    let at = least(sample, key, has_room).or_else(|| least(layout.sites(), key, has_room));
    let at = at.ok_or_else(|| why_not(layout, like, 1, 0))?;
    layout.admit(like, &each, at, 1);
    Ok(at)
}

impl Layout {
    /// How poor a place a site is for so many more threads like a lot's. It is about 1 for a full node.
    pub(super) fn crowding(&self, like: &Lot, each: &Load, at: usize, threads: f64) -> f64 {
        let (survey, load) = (&self.survey, &self.loads[at]);
        let (site, job) = (&survey.sites[at], &survey.jobs[like.job]);
        let own = |of: fn(&Load) -> f64| -> f64 {
            let lots =
                self.lots_at[at].iter().filter(|&&lot| self.job_of(lot).tenant == job.tenant);
            lots.map(|&lot| of(&self.each[lot]) * survey.lots[lot].threads as f64).sum()
        };
        let tenant = &survey.tenants[job.tenant];
        let level = if job.is_spread {
            let even = tenant.demand * self.open_cpus(at).unwrap_or(0.0).max(site.cpus / 100.0)
                / survey.cpus;
            ratio(own(|it| it.demand) + threads * each.demand / 2.0, even)
        } else if tenant.will_contend() {
            // Tenants mix, unless a borrower has already left just the room for that.
            let mixing = if self.homes.iter().all(Vec::is_empty) { DEAD_BAND } else { 0.0 };
            // Weights cannot trade with a large coupled job, so it leaves that room to short jobs.
            let shunned = if job.rigid && load.booked > 0.0 { site.cpus / 2.0 } else { 0.0 };
            (load.due + threads * each.due / 2.0 + mixing * own(|it| it.due) + shunned) / site.cpus
        } else {
            let booked = if job.threads > 1 { load.booked } else { 0.0 };
            (load.firm + booked + threads * each.firm / 2.0) / site.cpus
                + DEAD_BAND * self.disturbance(at, threads * each.demand)
        };
        // The part of their CPU that they would lack there, beside threads that cannot give way.
        let firm = load.firm + threads * each.firm.max(each.due);
        // A large coupled job would lack it on all its other nodes too.
        let is_rigid = |&lot: &usize| self.job_of(lot).rigid && survey.lots[lot].job != like.job;
        // Weights would starve a small job on a machine that a borrower keeps, to give the borrower its share.
        // Only a small cluster needs such jobs there, for weights to trade with.
        let is_starved = job.coupled && tenant.will_contend() && self.loads.len() > 2 * WIDTH;
        let asked = firm + f64::from(is_starved) * load.booked;
        let overload = match ratio(asked - site.cpus, asked) {
            _ if job.is_spread => 0.0,
            ..=0.0 => 0.0,
            part if self.lots_at[at].iter().any(is_rigid) => 2.0 * part,
            part => part,
        };
        // A contender can be repaid later for making way. A tenant that is due all it wants cannot.
        let urgent = load.urgent + firm - load.firm;
        let overload = match job.is_spread || tenant.will_contend() {
            true => overload,
            false => 0.4 * overload + 2.0 * ratio(urgent - site.cpus, urgent).max(0.0),
        };
        let held_bytes = load.bytes - self.reclaimable_bytes(job.tenant, at);
        let fullness = (held_bytes + threads * each.bytes) / site.memory_bytes;
        let tightness = (fullness - USABLE_MEMORY).max(0.0);
        let is_away = !self.is_at_home(job.tenant, at);
        level
            + (overload + tightness + f64::from(is_away)) / TOLERANCE
            + TOLERANCE / 10.0 * self.fullness(at)
    }

    /// How much the contenders on a site would miss so many CPUs. Where several meet, weights divide the loss
    /// among them at once. Otherwise it should fall on one that has too much, and then on each in proportion to its
    /// share, so that weights have least to make up. It keeps away from the machines that a borrower would
    /// shrink to, and does not always fall on the same threads.
    fn disturbance(&self, at: usize, cpus: f64) -> f64 {
        let lots = self.lots_at[at].iter().filter(|&&lot| self.survey.lots[lot].threads > 0);
        let waiting =
            lots.clone().filter(|&&lot| self.job_of(lot).may_be_coupled && !self.job_of(lot).rigid);
        let waiting_cpus: f64 =
            waiting.map(|&lot| self.each[lot].due * self.survey.lots[lot].threads as f64).sum();
        if waiting_cpus > 0.0 && waiting_cpus + cpus > self.survey.sites[at].cpus {
            return 1.0 / DEAD_BAND / TOLERANCE * waiting_cpus / self.survey.sites[at].cpus;
        }
        let mut tenants = Vec::from_iter(lots.map(|&lot| self.job_of(lot).tenant));
        tenants.retain(|&tenant| self.survey.tenants[tenant].contends());
        tenants.dedup();
        let lack = |&tenant: &usize| {
            let it = &self.survey.tenants[tenant];
            (ratio(it.lacking_cpus, it.target) / TOLERANCE).clamp(-1.0, 1.0)
        };
        let Some(lack) = tenants.iter().map(lack).reduce(f64::max) else { return -2.0 };
        let usual_firm = self.survey.sites[at].usage.usual_firm;
        let burden = match tenants[..] {
            [only] => 1.0 - self.least_burden / self.survey.tenants[only].burden(),
            _ => -1.0,
        };
        let is_refuge = self.is_kept[at] && tenants.iter().all(|&it| self.homes[it].is_empty());
        lack + burden + (f64::from(is_refuge) + usual_firm) / 4.0
    }
}

fn why_not(layout: &Layout, lot: &Lot, threads: u64, fit: u64) -> Wait {
    let survey = &layout.survey;
    let need = survey.jobs[lot.job].need;
    match survey.sites.iter().any(|site| !site.draining && site.cpu.meets(need)) {
        true => Wait::NoMemory { threads, each: Size(lot.bytes as u64), fit },
        false => Wait::NoNode { up: survey.sites.len() },
    }
}
