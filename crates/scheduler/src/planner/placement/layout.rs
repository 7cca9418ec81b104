//! A survey with every node's load, on which moves are made.

use super::{Allowance, memory, own_nodes};
use crate::parameters::{CONFIRM_S, DEAD_BAND, MEMORY_S, READING_S, TOLERANCE, USABLE_MEMORY};
use crate::planner::home::Home;
use crate::planner::survey::{Lot, Site, Survey, Work};
use std::collections::BTreeMap;
use std::ops::Range;

/// A worker runs out of memory mappings not far beyond this many threads, even if they are plain.
pub const MOST_THREADS_OF_A_JOB: u64 = 15_000;

#[derive(Debug, Default)]
pub struct Layout {
    pub survey: Survey,
    /// How many threads each lot had when it was surveyed.
    pub surveyed: Vec<u64>,
    /// For each lot that threads were sent to, why.
    pub reasons: BTreeMap<usize, &'static str>,
    pub allowance: Allowance,
    pub(super) openings: own_nodes::Openings,
    pub(super) loads: Vec<Load>,
    /// For each lot, the load of one thread.
    pub(super) each: Vec<Load>,
    /// The lots that are on each site or are bound for it, and those of each tenant.
    pub(super) lots_at: Vec<Vec<usize>>,
    pub(super) lots_of: Vec<Vec<usize>>,
    /// For each tenant whose home binds, the CPUs that it has booked on each site. Otherwise empty.
    pub(super) homes: Vec<Vec<f64>>,
    /// For each tenant, whether it has lately been packed, and no longer is.
    pub(super) is_growing_back: Vec<bool>,
    /// For each site, whether some large tenant would keep it if it had to shrink.
    pub(super) is_kept: Vec<bool>,
    /// The least [burden](crate::planner::survey::Standing::burden) of any contender.
    pub(super) least_burden: f64,
    /// See [`memory::bytes_per_weight`].
    pub(super) bytes_per_weight: Vec<f64>,
    /// For a job and a site, its threads that are there or are bound for it, those leaving included.
    mapped: BTreeMap<(usize, usize), u64>,
    /// For each move so far, the lot that it took threads from, and how many of those were warm.
    origins: Vec<(usize, u64)>,
}

/// Sums over the threads that are on one node, or are bound for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The CPUs that they are due for as long as the forecast holds, unless they are spread.
    pub due: f64,
    /// The CPUs that they are due now, and could not make up for on another node.
    pub firm: f64,
    /// The part of that which they could not make up for later either, since they are due nearly all that they want.
    pub urgent: f64,
    /// The part of it which belongs to jobs that have run for long.
    pub settled: f64,
    /// The CPUs that they could keep busy.
    pub demand: f64,
    /// While threads are being placed, the CPUs that borrowers will withdraw to.
    pub booked: f64,
    /// The memory that they have or wait for.
    pub bytes: f64,
    /// Memory that is still held by threads that are bound for other nodes.
    pub leaving_bytes: f64,
    /// The memory of threads that have yet to arrive.
    pub arriving_bytes: f64,
}

impl Load {
    pub fn add(&mut self, times: f64, other: &Self) {
        self.due += times * other.due;
        self.firm += times * other.firm;
        self.urgent += times * other.urgent;
        self.settled += times * other.settled;
        self.demand += times * other.demand;
        self.bytes += times * other.bytes;
    }
}

impl Layout {
    pub fn new(mut survey: Survey, homes: &[Home]) -> Self {
        let empty = |site: &Site| Load { bytes: site.other_bytes, ..Load::default() };
        let mut machines = BTreeMap::<u32, (f64, bool)>::new();
        for site in survey.sites.iter().filter(|site| !site.draining) {
            machines.entry(site.machine).or_default().0 += site.cpus;
        }
        for &machine in homes.iter().flat_map(Home::core) {
            machines.entry(machine).or_default().1 = true;
        }
        let bookings = |home: &Home| {
            let booked = BTreeMap::from_iter(home.machines.iter().zip(&home.booked_cpus));
            let on = |site: &Site| match booked.get(&site.machine) {
                Some(&cpus) if !site.draining => cpus * site.cpus / machines[&site.machine].0,
                _ => 0.0,
            };
            if home.binds { survey.sites.iter().map(on).collect() } else { Vec::new() }
        };
        let is_kept = |site: &Site| machines.get(&site.machine).is_some_and(|it| it.1);
        let lots = std::mem::take(&mut survey.lots);
        let burdens = survey.tenants.iter().filter(|it| it.contends()).map(|it| it.burden());
        let mut layout = Self {
            least_burden: burdens.fold(f64::INFINITY, f64::min),
            homes: homes.iter().map(bookings).collect(),
            is_growing_back: homes.iter().map(Home::is_growing_back).collect(),
            is_kept: survey.sites.iter().map(is_kept).collect(),
            bytes_per_weight: memory::bytes_per_weight(&survey),
            loads: survey.sites.iter().map(empty).collect(),
            lots_at: vec![Vec::new(); survey.sites.len()],
            lots_of: vec![Vec::new(); homes.len()],
            surveyed: lots.iter().map(|lot| lot.threads).collect(),
            survey,
            ..Self::default()
        };
        for lot in lots {
            layout.push(layout.load_of_one(&lot), lot);
        }
        layout
    }

    /// A job's threads are firm as far as its tenant cannot use other nodes instead: because they are
    /// coupled, are awaited by their parents, or run at nearly full speed already.
    pub(super) fn load_of_one(&self, lot: &Lot) -> Load {
        let job = &self.survey.jobs[lot.job];
        let tenant = &self.survey.tenants[job.tenant];
        let pace = tenant.waking_pace();
        // A coupled job cannot use a node's idle CPU while it waits for another node.
        let demand = lot.demand * if job.keeps_one_pace() { pace } else { 1.0 };
        let load = Load { demand, bytes: lot.bytes + lot.wanted_bytes, ..Load::default() };
        if lot.is_passing || job.is_spread {
            return load;
        }
        let is_firm = job.rigid || job.fleeting || tenant.peak.is_some();
        let urgent_part = (2.0 * pace - 1.0).max(0.0);
        let firm_part = if is_firm { 1.0 } else { urgent_part };
        let firm = lot.demand.max(job.waking_demand) * pace * firm_part;
        let due = self.survey.due(lot);
        // Threads that are being spread must not make a node seem full to themselves.
        let is_settled = job.age_s > MEMORY_S && !job.pinned && !self.is_growing_back[job.tenant];
        let settled = if is_settled { firm.min(due) } else { 0.0 };
        Load { due, firm, urgent: firm * urgent_part, settled, ..load }
    }

    /// Adds so many new threads like a lot's to a site.
    pub(super) fn admit(&mut self, like: &Lot, each: &Load, at: usize, threads: u64) {
        let is_alike = |lot: &Lot| (lot.job, lot.bytes) == (like.job, like.bytes);
        let last = self.lots_at[at].last().filter(|&&lot| lot >= self.surveyed.len());
        match last.filter(|&&lot| is_alike(&self.survey.lots[lot])) {
            Some(&admitted) => self.grow(admitted, threads as i64),
            None => _ = self.push(*each, Lot { from: at, at, threads, ..like.clone() }),
        }
    }

    /// One thread like a lot's wants no more of a site's CPU, though it still has its memory.
    pub fn release_cpu(&mut self, like: &Lot, at: usize) {
        let cpu = Load { bytes: 0.0, ..self.load_of_one(like) };
        self.loads[at].add(-1.0, &cpu);
    }

    fn push(&mut self, each: Load, lot: Lot) -> usize {
        let (index, threads) = (self.survey.lots.len(), lot.threads);
        self.lots_at[lot.at].push(index);
        self.lots_of[self.survey.jobs[lot.job].tenant].push(index);
        self.each.push(each);
        self.survey.lots.push(Lot { threads: 0, ..lot });
        self.grow(index, threads as i64);
        index
    }

    fn grow(&mut self, index: usize, threads: i64) {
        let lot = &mut self.survey.lots[index];
        lot.threads = lot.threads.strict_add_signed(threads);
        self.loads[lot.at].add(threads as f64, &self.each[index]);
        if lot.at != lot.from {
            self.loads[lot.from].leaving_bytes += threads as f64 * lot.bytes;
            self.loads[lot.at].arriving_bytes += threads as f64 * lot.bytes;
        }
        for site in std::iter::once(lot.at).chain((lot.at != lot.from).then_some(lot.from)) {
            let mapped = self.mapped.entry((lot.job, site)).or_default();
            *mapped = mapped.strict_add_signed(threads);
        }
    }

    /// Sends so many threads of a lot to a site. If that is where they still are, their move is called off.
    pub(super) fn send(&mut self, index: usize, to: usize, threads: u64, reason: &'static str) {
        self.grow(index, -(threads as i64));
        let lot = &mut self.survey.lots[index];
        let mut warm = 0;
        if let Some((_, count)) = lot.warm.iter_mut().find(|(site, _)| *site == to) {
            warm = threads.min(*count);
            *count -= warm;
        }
        self.origins.push((index, warm));
        let sent = Lot { at: to, threads, order: None, ..lot.clone() };
        if to != sent.from {
            self.allowance.charge(self.survey.jobs[sent.job].tenant);
        }
        let sent = self.push(self.each[index], sent);
        self.reasons.insert(sent, reason);
    }

    /// Undoes the last [`send`](Self::send).
    pub(super) fn take_back(&mut self) {
        let (origin, warm) = self.origins.pop().expect("threads were sent");
        let sent = self.each.len() - 1;
        let &Lot { from, at: to, threads, .. } = &self.survey.lots[sent];
        let tenant = self.job_of(sent).tenant;
        self.grow(sent, -(threads as i64));
        self.grow(origin, threads as i64);
        let counts = self.survey.lots[origin].warm.iter_mut().filter(|(site, _)| *site == to);
        counts.for_each(|(_, count)| *count += warm);
        if to != from {
            self.allowance.refund(tenant);
        }
        self.survey.lots.pop();
        self.each.pop();
        self.lots_at[to].pop();
        self.lots_of[tenant].pop();
        self.reasons.remove(&sent);
    }

    /// Counts every borrower but this tenant as having withdrawn to its home already.
    pub fn withdraw_borrowers(&mut self, newcomer: usize) {
        for (tenant, home) in self.homes.iter().enumerate() {
            if tenant == newcomer || home.is_empty() {
                continue;
            }
            for &index in &self.lots_of[tenant] {
                let (lot, cpu) =
                    (&self.survey.lots[index], Load { bytes: 0.0, ..self.each[index] });
                self.loads[lot.at].add(-(lot.threads as f64), &cpu);
            }
            for (load, cpus) in self.loads.iter_mut().zip(home) {
                load.due += cpus;
                load.booked += cpus;
            }
        }
    }

    /// Leaves out the tenant's small coupled jobs that lie on several nodes. Those run at the pace of the slowest
    /// and keep none of them busy, so its whole jobs must cover all its nodes by themselves.
    pub(super) fn overlook_split_jobs(&mut self, tenant: usize) {
        for &index in &self.lots_of[tenant] {
            let (lot, job) = (&self.survey.lots[index], self.job_of(index));
            if job.keeps_one_pace() && !job.rigid && !job.is_exclusive {
                self.loads[lot.at].due -= lot.threads as f64 * self.each[index].due;
                self.each[index].due = 0.0;
            }
        }
    }

    pub(super) fn sites(&self) -> Range<usize> {
        0..self.loads.len()
    }

    pub(super) fn job_of(&self, lot: usize) -> &Work {
        &self.survey.jobs[self.survey.lots[lot].job]
    }

    pub(super) fn threads_at(&self, job: usize, site: usize) -> u64 {
        self.mapped.get(&(job, site)).copied().unwrap_or(0)
    }

    pub(super) fn is_at_home(&self, tenant: usize, site: usize) -> bool {
        self.homes[tenant].get(site).is_none_or(|&cpus| cpus > 0.0)
    }

    /// The part of the site's CPUs that firm threads are due.
    pub fn firm_level(&self, site: usize) -> f64 {
        self.loads[site].firm / self.survey.sites[site].cpus
    }

    /// The part of the site's memory that is used or waited for.
    pub(super) fn fullness(&self, site: usize) -> f64 {
        self.loads[site].bytes / self.survey.sites[site].memory_bytes
    }

    /// The CPUs by which threads are spread. A node counts whole, so that jobs which come and go on it
    /// move nobody, unless long jobs leave next to none of it. If they leave little, it keeps what it has.
    pub(super) fn open_cpus(&self, at: usize) -> Option<f64> {
        let site = &self.survey.sites[at];
        match 1.0 - (self.loads[at].settled / site.steady_cpus).min(site.usage.usual_settled) {
            _ if site.is_closed() => None,
            left if left < TOLERANCE / 2.0 => Some(0.0),
            left if left < 2.0 * DEAD_BAND => None,
            _ => Some(site.steady_cpus),
        }
    }

    /// The lots on a site that a new order could move.
    pub(super) fn staying(&self, site: usize) -> impl Iterator<Item = usize> + Clone {
        self.lots_at[site].iter().copied().filter(|&lot| self.survey.lots[lot].is_staying())
    }

    /// Whether a lot may be moved for the sake of CPU. A job that a user has placed by hand may not.
    pub(super) fn may_move(&self, index: usize) -> bool {
        let job = self.job_of(index);
        self.survey.lots[index].is_staying()
            && !(job.pinned || job.fleeting)
            && self.allowance.has_room_for(job.tenant)
    }

    /// How many more threads like a lot's a site can take. Memory and mappings that are yet to be freed
    /// do not count, since the moves that would free them may fail.
    pub(super) fn room(&self, lot: &Lot, at: usize) -> u64 {
        let (site, load) = (&self.survey.sites[at], &self.loads[at]);
        fitting(site.memory_bytes - load.bytes - load.leaving_bytes, lot.bytes)
            .min(self.places(lot, at))
    }

    /// The same if it had any amount of memory.
    pub(super) fn places(&self, lot: &Lot, at: usize) -> u64 {
        let (job, site) = (&self.survey.jobs[lot.job], &self.survey.sites[at]);
        let is_full = job.full_nodes.binary_search(&site.id).is_ok();
        let is_unfit = !site.cpu.meets(job.need) || site.unfit_for.contains(&job.id);
        if site.is_closed() || is_full || is_unfit {
            return 0;
        }
        let most = (job.most_threads as u64).min(MOST_THREADS_OF_A_JOB);
        most.saturating_sub(self.threads_at(lot.job, at))
    }

    /// How many of a lot's threads could go to a site, get what they wait for, and leave it no fuller than this.
    pub(super) fn room_up_to(&self, index: usize, at: usize, fullness: f64) -> u64 {
        let lot = &self.survey.lots[index];
        let free_bytes = fullness * self.survey.sites[at].memory_bytes - self.loads[at].bytes;
        fitting(free_bytes, self.each[index].bytes).min(self.room(lot, at)).min(lot.threads)
    }

    pub(super) fn room_to_grow(&self, index: usize, at: usize) -> u64 {
        self.room_up_to(index, at, USABLE_MEMORY - self.expected_part(index, at))
    }

    /// Whether so many threads of each of these lots may go to a site, and would leave it no fuller than this.
    pub(super) fn has_room(&self, lots: &[(usize, u64)], at: usize, fullness: f64) -> bool {
        let bytes: f64 = lots.iter().map(|&(lot, n)| self.each[lot].bytes * n as f64).sum();
        let fits = |&(lot, threads): &(usize, u64)| {
            self.is_at_home(self.job_of(lot).tenant, at)
                && self.room_up_to(lot, at, fullness) >= threads
        };
        self.loads[at].bytes + bytes <= fullness * self.survey.sites[at].memory_bytes
            && lots.iter().all(fits)
    }

    /// How many of a lot's threads the links to a site could begin on soon. Threads that share a link all
    /// land late, so where CPU waits for them they take turns.
    pub(super) fn link_room(&self, index: usize, to: usize) -> u64 {
        let (lot, sites) = (&self.survey.lots[index], &self.survey.sites);
        let busy_s = (self.loads[lot.at].leaving_bytes / sites[lot.at].link_bytes_per_s)
            .max(self.loads[to].arriving_bytes / sites[to].link_bytes_per_s);
        match self.survey.crossing_s(lot) {
            crossing_s if crossing_s > 2.0 * CONFIRM_S => {
                ((READING_S - busy_s) / crossing_s).ceil() as u64
            }
            _ => u64::MAX,
        }
    }

    /// Whether the node that a lot is leaving has the memory to keep it after all.
    pub(super) fn can_keep(&self, index: usize) -> bool {
        let lot = &self.survey.lots[index];
        self.loads[lot.from].bytes + self.each[index].bytes * lot.threads as f64
            <= USABLE_MEMORY * self.survey.sites[lot.from].memory_bytes
    }

    /// How far a message goes: 0 within a machine, 1 within a rack, and otherwise 2.
    pub(super) fn hops(&self, from: usize, to: usize) -> f64 {
        let (from, to) = (&self.survey.sites[from], &self.survey.sites[to]);
        f64::from(from.machine != to.machine) + f64::from(from.rack != to.rack)
    }

    /// How much emptier a site must be to make up for the way there: with no checkpoint, or to another rack.
    pub(super) fn distance(&self, lot: &Lot, to: usize) -> f64 {
        let is_warm = lot.warm.iter().any(|&(site, count)| site == to && count > 0);
        let is_far = self.survey.sites[lot.from].rack != self.survey.sites[to].rack;
        DEAD_BAND * (2.0 * f64::from(!is_warm) + f64::from(is_far))
    }
}

fn fitting(free_bytes: f64, each_bytes: f64) -> u64 {
    (free_bytes / each_bytes.max(1.0) + 1e-9) as u64
}
