//! The machines that a tenant keeps to, in the order in which it keeps them.
//!
//! A contender's *home* is the fewest machines that hold its lasting share and its memory, with about
//! half a machine to spare. The objective charges it for threads elsewhere, which is what packs a
//! borrower when an owner returns. The order hardly changes, so checkpoints can be put in advance on
//! the machines that will be kept. A tenant that has all it wants is at home wherever it is.

use super::survey::{Survey, Work};
use crate::parameters::{
    HORIZON_S, LAG_BOUND_S, MEMORY_S, READING_S, TOLERANCE, USABLE_MEMORY, ratio, smooth,
};
use std::collections::BTreeMap;
use tidewater_model::Cpu;

/// The part of a machine that a home has beyond the share when it shrinks.
const SPARE: f64 = 0.4;

#[derive(Clone, Debug, Default)]
pub struct Home {
    /// The one to keep longest is first.
    pub machines: Vec<u32>,
    /// Whether threads elsewhere are charged for.
    pub binds: bool,
    /// Whether most of its threads have a checkpoint on another node.
    pub is_warm: bool,
    /// Whether its share is clearly less than it has been used to.
    pub is_pushed_back: bool,
    /// The share that the tenant has been used to.
    usual_cpus: f64,
    /// The share that it had when it last started a large job.
    spread_cpus: f64,
    /// How far its share rises above the forecast while neighbours that come and go are away.
    swell: f64,
    /// For how long there has been a far better machine outside.
    envious_s: f64,
}

/// The nodes of one machine that take threads.
#[derive(Default)]
struct Machine {
    id: u32,
    rack: u32,
    cpu: Option<Cpu>,
    cpus: f64,
    memory_bytes: f64,
    /// The CPUs that all the tenants expect to have there.
    taken: f64,
    /// The part of that which goes to threads whose tenants get all they want.
    sated: f64,
}

/// What one tenant has on one machine.
#[derive(Clone, Copy, Default)]
struct Holding {
    tickets: f64,
    bytes: f64,
    threads: u64,
    checkpoints: u64,
}

/// One tenant's home while it is being redrawn. Machines are named by their places in `machines`.
struct Draft<'a> {
    machines: &'a mut [Machine],
    holdings: &'a [Holding],
    kept: Vec<usize>,
    share: f64,
    bytes: f64,
}

/// `homes` has one for each tenant. A `newcomer` is about to have threads, if it has none yet.
pub fn redraw(survey: &Survey, homes: &mut [Home], newcomer: Option<usize>, elapsed_s: f64) {
    let (mut machines, machine_of) = machines(survey);
    let machine_cpus = ratio(survey.cpus, machines.len() as f64);
    let mut holdings = vec![Vec::new(); homes.len()];
    let mut crossings = vec![(0.0, 0.0); homes.len()];
    for lot in &survey.lots {
        let (demand, crossing_s) = &mut crossings[survey.jobs[lot.job].tenant];
        *demand += lot.demand * lot.threads as f64;
        *crossing_s += survey.crossing_s(lot) * lot.threads as f64;
        let held = &mut holdings[survey.jobs[lot.job].tenant];
        held.resize(machines.len(), Holding::default());
        if let Some(at) = machine_of[lot.at] {
            held[at].tickets += survey.ticket(lot) * lot.threads as f64;
            held[at].bytes += (lot.bytes + lot.wanted_bytes) * lot.threads as f64;
            held[at].threads += lot.threads;
            if !survey.tenants[survey.jobs[lot.job].tenant].will_contend() {
                machines[at].sated += survey.ticket(lot) * lot.threads as f64;
            }
        }
        for &(site, count) in lot.warm.iter().filter(|_| lot.order.is_none()) {
            machine_of[site].into_iter().for_each(|at| held[at].checkpoints += count);
        }
    }
    newcomer.into_iter().for_each(|at| holdings[at].resize(machines.len(), Holding::default()));

    // Every tenant gives machines up before any takes more, and those that are cheapest to move
    // are the first to give way.
    let bytes = |tenant: usize| holdings[tenant].iter().map(|held| held.bytes).sum::<f64>();
    let mut order = Vec::from_iter((0..homes.len()).map(|tenant| (bytes(tenant), tenant)));
    order.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut kept = vec![Vec::new(); homes.len()];
    for stage in [Stage::Adopt, Stage::Shrink, Stage::Grow] {
        for &(bytes, tenant) in &order {
            let (standing, home) = (&survey.tenants[tenant], &mut homes[tenant]);
            if holdings[tenant].is_empty() {
                continue;
            }
            let mut draft = Draft {
                machines: &mut machines,
                holdings: &holdings[tenant],
                kept: std::mem::take(&mut kept[tenant]),
                share: standing.lasting * home.swell.max(1.0),
                bytes,
            };
            if stage == Stage::Adopt {
                let swell = if standing.contends() && standing.peak.is_none() {
                    ratio(standing.entitled, standing.lasting).min(4.0)
                } else {
                    1.0
                };
                let memory_s = if swell > home.swell { 2.0 * READING_S } else { MEMORY_S };
                smooth(&mut home.swell, swell, elapsed_s, memory_s);
                // A small tenant gains little by packing, and needs room to trade CPU by weights.
                let memory_s =
                    if standing.lasting > home.usual_cpus { READING_S } else { 5.0 * HORIZON_S };
                smooth(&mut home.usual_cpus, standing.lasting, elapsed_s, memory_s);
                // New threads are spread for the share of that instant, however briefly it lasts.
                smooth(&mut home.spread_cpus, standing.lasting, elapsed_s, 5.0 * HORIZON_S);
                let is_new = |job: &Work| job.tenant == tenant && job.young && job.is_major;
                if standing.contends() && survey.jobs.iter().any(is_new) {
                    home.spread_cpus = home.spread_cpus.max(standing.entitled);
                }
                let had_cpus = home.usual_cpus.max(home.spread_cpus);
                home.is_pushed_back = had_cpus - standing.lasting
                    > (1.5 * TOLERANCE * had_cpus).min(2.5 * machine_cpus);
                let is_large = standing.lasting.max(home.usual_cpus) >= 2.5 * machine_cpus;
                // Nor is one packed whose threads are so large that it would miss its share on the way back.
                let (demand, crossing_s) = crossings[tenant];
                let is_nimble = ratio(crossing_s, demand) * machine_cpus <= LAG_BOUND_S;
                draft.adopt(home, is_large && is_nimble && standing.will_contend());
                draft.book(home.binds, 1.0);
            } else if home.binds {
                draft.book(true, -1.0);
                if stage == Stage::Grow {
                    let jobs = survey.jobs.iter().filter(|job| job.tenant == tenant);
                    let largest = jobs.max_by_key(|job| job.threads);
                    let suits = |cpu: Cpu| largest.is_none_or(|job| cpu.meets(job.need));
                    let is_envious = draft.grow(suits, home.envious_s >= MEMORY_S / 4.0);
                    home.envious_s = if is_envious { home.envious_s + elapsed_s } else { 0.0 };
                }
                // It gives up nothing that it is still entitled to, whatever is forecast.
                draft.shrink(home.is_warm, draft.share.max(standing.entitled));
                draft.book(true, 1.0);
            }
            kept[tenant] = draft.kept;
        }
    }
    for (home, kept) in homes.iter_mut().zip(kept) {
        home.binds &= !kept.is_empty();
        home.machines = kept.into_iter().map(|at| machines[at].id).collect();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Adopt,
    Shrink,
    Grow,
}

/// The machines in order of their ids, and each site's place among them unless it is draining.
fn machines(survey: &Survey) -> (Vec<Machine>, Vec<Option<usize>>) {
    let mut by_id: BTreeMap<u32, Machine> = BTreeMap::new();
    for site in survey.sites.iter().filter(|site| !site.draining) {
        let machine = by_id.entry(site.machine).or_default();
        (machine.id, machine.rack, machine.cpu) = (site.machine, site.rack, Some(site.cpu));
        machine.cpus += site.cpus;
        machine.taken += site.kept_tickets + site.kept_sated;
        machine.memory_bytes += site.memory_bytes;
    }
    let machines = Vec::from_iter(by_id.into_values());
    let find = |id| machines.binary_search_by_key(&id, |machine| machine.id).ok();
    let places = survey.sites.iter().map(|site| find(site.machine).filter(|_| !site.draining));
    let places = places.collect();
    (machines, places)
}

impl Machine {
    fn open_cpus(&self) -> f64 {
        (self.cpus - self.sated).max(0.0)
    }
}

impl Draft<'_> {
    /// Starts from the home as it was. One that did not bind follows the tenant's threads. After a
    /// change of leader, the checkpoints show what the order was.
    fn adopt(&mut self, home: &mut Home, binds: bool) {
        let (threads, checkpoints) = self
            .holdings
            .iter()
            .fold((0, 0), |sum, it| (sum.0 + it.threads, sum.1 + it.checkpoints));
        let find = |id: &u32| self.machines.binary_search_by_key(id, |machine| machine.id).ok();
        self.kept = home.machines.iter().filter_map(find).collect();
        if !(home.binds && binds) {
            home.envious_s = f64::INFINITY;
            self.kept.retain(|&at| self.holdings[at].threads > 0);
            let mut new = self.outside(|at| self.holdings[at].threads > 0);
            let open = |at: usize| {
                (self.machines[at].open_cpus() / self.machines[at].cpus / TOLERANCE).round() as u64
            };
            new.sort_by_key(|&at| std::cmp::Reverse((self.holdings[at].checkpoints, open(at))));
            self.append(new);
        }
        (home.binds, home.is_warm) = (binds, 2 * checkpoints > threads);
    }

    /// Adds what the tenant expects of each machine to what is taken there, or takes it off again.
    fn book(&mut self, binds: bool, sign: f64) {
        let part = ratio(self.share, self.total().0);
        for &at in &self.kept {
            let machine = &mut self.machines[at];
            let cpus =
                if binds { part.min(1.0) * machine.open_cpus() } else { self.holdings[at].tickets };
            machine.taken += sign * cpus;
        }
    }

    /// Gives up the last machines for as long as the rest would do. With no checkpoints at stake
    /// the order means nothing, and those of least use go first.
    fn shrink(&mut self, is_warm: bool, share: f64) {
        let mut total = self.total();
        let can_go = |total: (f64, f64), last: &Machine, spare: f64| {
            total.0 - last.open_cpus() >= share + spare * last.cpus
                && (total.1 - last.memory_bytes) * (USABLE_MEMORY - TOLERANCE) >= self.bytes
        };
        // It takes a clear excess to begin, so that a share on the edge does not flap.
        if !self.kept.iter().any(|&at| can_go(total, &self.machines[at], 2.0 * SPARE)) {
            return;
        }
        let mut kept = std::mem::take(&mut self.kept);
        if !is_warm {
            let worth = |at: usize| ((self.worth(at) * 1e2).round(), self.holdings[at].bytes);
            kept.sort_by(|&a, &b| worth(b).partial_cmp(&worth(a)).expect("they are finite"));
            kept = self.striped(kept);
        }
        while let Some(last) = kept.pop_if(|&mut at| can_go(total, &self.machines[at], SPARE)) {
            total.0 -= self.machines[last].open_cpus();
            total.1 -= self.machines[last].memory_bytes;
        }
        self.kept = kept;
    }

    /// Takes the best machines outside until there are enough, and then if `exchange` for far worse
    /// ones. Returns whether it has left any of those.
    fn grow(&mut self, suits: impl Fn(Cpu) -> bool, exchange: bool) -> bool {
        let mut outside = self.outside(|at| self.machines[at].cpu.is_some_and(&suits));
        outside.retain(|&at| self.machines[at].open_cpus() > TOLERANCE * self.machines[at].cpus);
        let mut inside = self.kept.clone();
        let best = outside.iter().map(|&at| self.worth(at)).fold(f64::MIN, f64::max);
        inside.retain(|&at| self.is_far_worse(at, best));
        let is_envious = !exchange && !inside.is_empty();
        inside.retain(|_| exchange);
        let (mut total, mut new) = (self.total(), Vec::new());
        let is_enough = |total: (f64, f64), next: &Machine| {
            total.0 >= self.share + SPARE / 2.0 * next.cpus && total.1 * USABLE_MEMORY >= self.bytes
        };
        if inside.is_empty()
            && outside.first().is_none_or(|&at| is_enough(total, &self.machines[at]))
        {
            return is_envious;
        }
        outside.sort_by(|&a, &b| self.worth(a).total_cmp(&self.worth(b)).then(b.cmp(&a)));
        inside.sort_by(|&a, &b| self.worth(b).total_cmp(&self.worth(a)));
        while let Some(next) = outside.pop() {
            if is_enough(total, &self.machines[next]) {
                let Some(worst) = inside.pop_if(|&mut at| self.is_far_worse(at, self.worth(next)))
                else {
                    break;
                };
                self.kept.retain(|&at| at != worst);
                total.0 -= self.machines[worst].open_cpus();
                total.1 -= self.machines[worst].memory_bytes;
            }
            total.0 += self.machines[next].open_cpus();
            total.1 += self.machines[next].memory_bytes;
            new.push(next);
        }
        self.append(new);
        is_envious
    }

    /// The CPUs that the others leave on a machine. Having threads there already counts for something.
    fn worth(&self, at: usize) -> f64 {
        let machine = &self.machines[at];
        let free = (machine.cpus - machine.taken).min(self.share);
        free + self.holdings[at].tickets.min(machine.cpus) / 2.0
    }

    fn is_far_worse(&self, at: usize, than: f64) -> bool {
        self.worth(at) + self.machines[at].cpus.min(self.share) / 4.0 < than
    }

    /// The CPUs and the memory of the machines that are kept.
    fn total(&self) -> (f64, f64) {
        let kept = self.kept.iter().map(|&at| &self.machines[at]);
        kept.fold((0.0, 0.0), |sum, machine| {
            (sum.0 + machine.open_cpus(), sum.1 + machine.memory_bytes)
        })
    }

    fn outside(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut is_kept = vec![false; self.machines.len()];
        self.kept.iter().for_each(|&at| is_kept[at] = true);
        (0..self.machines.len()).filter(|&at| !is_kept[at] && is_wanted(at)).collect()
    }

    fn append(&mut self, new: Vec<usize>) {
        let new = self.striped(new);
        self.kept.extend(new);
    }

    /// Interleaves the racks and keeps the order within each, so that any shrink takes the same part
    /// of every rack, and few bytes need cross an uplink.
    fn striped(&self, machines: Vec<usize>) -> Vec<usize> {
        let mut racks: BTreeMap<u32, (f64, f64)> = BTreeMap::new();
        machines.iter().for_each(|&at| racks.entry(self.machines[at].rack).or_default().1 += 1.0);
        let place = |at: usize| {
            let (seen, all) = racks.entry(self.machines[at].rack).or_default();
            *seen += 1.0;
            ((*seen - 0.5) / *all, at)
        };
        let mut placed = Vec::from_iter(machines.into_iter().map(place));
        placed.sort_by(|a, b| a.0.total_cmp(&b.0));
        placed.into_iter().map(|(_, at)| at).collect()
    }
}
