//! The cluster at one instant, laid out for arithmetic: sites (nodes) by standings (tenants), with
//! a cell wherever a tenant has threads. All refer to one another by index.

use super::balance::is_small_job;
use super::books::{Books, NodeBook};
use super::lockstep;
use super::orders::Orders;
use crate::{Claim, MaxMin};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{Cpu, CpuNeed, NodeId, TenantId};

/// One worker holds a job's threads on a node, and the kernel limits its mappings.
pub const MOST_THREADS_OF_A_JOB: u64 = 15_000;
/// This many threads on a node can be divided finely.
pub const MANY_THREADS: u64 = 16;
/// What a link is taken to carry if its operator did not say.
const USUAL_LINK_BITS_PER_S: u64 = 10_000_000_000;

/// The demand of each tenant for each kind of processor.
type Demands = BTreeMap<CpuNeed, BTreeMap<usize, f64>>;

/// What a survey is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Aim {
    /// Every new thread is presumed busy, so that they are not all put in one place.
    Placing,
    #[default]
    Planning,
}

#[derive(Debug, Default)]
pub struct Survey {
    pub aim: Aim,
    /// In order of id.
    pub sites: Vec<Site>,
    /// In order of id.
    pub tenants: Vec<Standing>,
    /// In order of site.
    pub cells: Vec<Cell>,
    pub cpus: f64,
    /// The mean CPUs of a machine.
    pub machine_cpus: f64,
    /// Somebody's call on the cluster has just changed by a lot.
    pub after_jump: bool,
}

#[derive(Debug)]
pub struct Site {
    pub id: NodeId,
    pub machine: u32,
    pub rack: u32,
    pub cpu: Cpu,
    pub draining: bool,
    /// Zero while draining.
    pub cpus: f64,
    pub memory_bytes: u64,
    pub free_bytes: u64,
    pub link_bytes_per_s: f64,
    /// What orders under way will bring here.
    pub inbound_bytes: u64,
    pub inbound_cpus: f64,
    pub cells: Range<usize>,
}

#[derive(Debug, Default)]
pub struct Standing {
    pub id: TenantId,
    pub weight: f64,
    pub cells: Vec<usize>,
    pub threads: u64,
    /// Those of its jobs that are not yet established.
    pub young_threads: u64,
    /// How many of its threads want a CPU.
    pub demand: f64,
    /// The most that each can have: one, unless every node has less.
    pub thread_cpus: f64,
    pub jobs: usize,
    /// The threads of its jobs that are on several nodes.
    pub split_threads: u64,
    /// The threads of its jobs that never seem to wait.
    pub free_threads: u64,
    /// How much of its demand is of threads that are waiting for slower ones.
    pub held_demand: f64,
    /// Its threads have lately been seen to wait for one another.
    pub coupled: bool,
    /// Its entitlement keeps falling and rebounding.
    pub volatile: bool,
    /// It does so because its own threads all sleep and wake.
    pub naps: bool,
    /// Many of its threads have just woken or gone to sleep, and some nodes may not have said so yet.
    pub stirring: bool,
    /// It has had so much more than its share that it must have no more.
    pub overdrawn: bool,
    /// It is leaving machines, or may be about to.
    pub yielding: bool,
    /// Some job of its is established.
    pub established: bool,
    /// The CPU that each thread has been getting, on its best node and on its worst.
    pub fastest_pace: f64,
    pub slowest_pace: f64,
    /// The part of its demand that nodes have seen for themselves.
    pub reported_demand: f64,
    /// Its weighted max-min share.
    pub entitled: f64,
    /// Its entitlement if it wanted everything.
    pub potential: f64,
    /// Its entitlement with others' short bursts averaged out.
    pub steady: f64,
    /// About the most that it has lately been entitled to.
    pub peak: f64,
    /// The most threads that it may have.
    pub quota: f64,
    /// Its entitlement, corrected for what it has lately had too much or too little of.
    pub target: f64,
    /// Its target if it wanted everything.
    pub potential_target: f64,
    /// What the weights will give it where its threads now are.
    pub given: f64,
}

/// One tenant on one site.
#[derive(Debug, Default)]
pub struct Cell {
    pub site: usize,
    pub tenant: usize,
    pub threads: u64,
    pub largest_job_threads: u64,
    /// Some job here is too large to be kept on one node.
    pub has_large_job: bool,
    pub bytes: u64,
    pub largest_thread_bytes: u64,
    /// How many of the threads want a CPU, or would if no other node held them back.
    pub demand: f64,
    /// How many do as things are.
    pub runnable: f64,
    /// How many are awake in jobs that have been short of memory, whose others are presumed busy.
    pub stragglers: f64,
    /// The least CPU that it is given, and the most that would do its tenant any good.
    pub floor: f64,
    pub ceiling: f64,
    /// Its part of what its tenant would be entitled to if all its threads woke.
    pub rightful: f64,
    pub given: f64,
    /// What it would be given once the short jobs here have ended.
    pub lasting: f64,
    /// How many of the threads have a checkpoint on another node.
    pub warm: u64,
    /// Some job here is established.
    pub established: bool,
    pub pinned: bool,
    /// Every thread here has been ordered away.
    pub leaving: bool,
}

impl Survey {
    /// Fills in all but what `account::aim` and `fit::fit` do.
    pub fn take(now: Duration, books: &Books, orders: &Orders, aim: Aim) -> Self {
        let thread_cpus =
            books.nodes.values().map(|node| node.spec.cpus).fold(0.0, f64::max).min(1.0);
        let standing = |(&id, book): (&TenantId, &super::books::TenantBook)| Standing {
            id,
            weight: book.weight,
            thread_cpus,
            coupled: book.account.temper.is_coupled(now),
            slowest_pace: f64::INFINITY,
            quota: book.max_threads.map_or(f64::INFINITY, |threads| threads as f64),
            ..Standing::default()
        };
        let mut survey =
            Self { tenants: books.tenants.iter().map(standing).collect(), aim, ..Self::default() };
        let mut demands = BTreeMap::new();
        for (&id, node) in &books.nodes {
            survey.add_site(now, books, id, node, &mut demands);
        }
        let usable = survey.sites.iter().filter(|site| !site.draining);
        let machines: BTreeSet<u32> = usable.map(|site| site.machine).collect();
        survey.machine_cpus = survey.cpus / machines.len().max(1) as f64;
        for job in books.jobs.values() {
            if let Some(at) = survey.tenant(job.tenant) {
                survey.tenants[at].jobs += 1;
            }
        }
        survey.note_orders(orders);
        survey.sum_demands(demands);
        survey.entitle();
        survey
    }

    fn add_site(
        &mut self,
        now: Duration,
        books: &Books,
        id: NodeId,
        node: &NodeBook,
        demands: &mut Demands,
    ) {
        let (site, first) = (self.sites.len(), self.cells.len());
        for (job, load) in node.loads.iter().filter(|(_, load)| load.threads() > 0) {
            let book = &books.jobs[job];
            let Some(tenant) = self.tenant(book.tenant) else { continue };
            let demand = match self.aim {
                Aim::Placing => load.demand(now),
                Aim::Planning => books.likely_demand(now, *job, load),
            };
            let is_coupled = self.tenants[tenant].coupled;
            let appetite = demand
                .max(load.reported.threads as f64 * lockstep::appetite(book, load, is_coupled));
            *demands.entry(book.need).or_default().entry(tenant).or_default() += appetite;
            let standing = &mut self.tenants[tenant];
            let at =
                standing.cells.last().copied().filter(|&at| at >= first).unwrap_or_else(|| {
                    standing.cells.push(self.cells.len());
                    self.cells.push(Cell { site, tenant, ..Cell::default() });
                    self.cells.len() - 1
                });
            let cell = &mut self.cells[at];
            let warm: u64 = load.reported.warm.iter().map(|&(_, threads)| threads).sum();
            cell.threads += load.threads();
            cell.largest_job_threads = cell.largest_job_threads.max(load.threads());
            cell.bytes += load.reported.memory_bytes;
            cell.largest_thread_bytes =
                cell.largest_thread_bytes.max(load.reported.largest_thread_bytes);
            cell.demand += appetite;
            cell.has_large_job |= !is_small_job(book.threads, node.spec.cpus);
            cell.runnable += demand;
            cell.stragglers += if now < book.cramped_until { load.reported.runnable } else { 0.0 };
            cell.warm += warm.min(load.reported.threads);
            cell.established |= book.is_established(now);
            cell.pinned |= book.is_pinned(now);
            standing.threads += load.threads();
            standing.young_threads += if book.is_established(now) { 0 } else { load.threads() };
            standing.split_threads +=
                if load.threads() < book.threads { load.threads() } else { 0 };
            standing.free_threads += if book.appetite.runs_free() { load.threads() } else { 0 };
            standing.held_demand += appetite - demand;
            standing.reported_demand +=
                if now < book.cramped_until { demand } else { load.reported.runnable };
        }
        for cell in &mut self.cells[first..] {
            let tenant = &mut self.tenants[cell.tenant];
            tenant.established |= cell.established;
            let Some(meter) = node.meters.get(&tenant.id) else { continue };
            tenant.fastest_pace = tenant.fastest_pace.max(meter.cpus / cell.threads as f64);
            tenant.slowest_pace = tenant.slowest_pace.min(meter.cpus / cell.threads as f64);
        }
        let cpus = if node.draining { 0.0 } else { node.spec.cpus };
        self.cpus += cpus;
        let link = node.spec.link_bits_per_s.unwrap_or(USUAL_LINK_BITS_PER_S).max(1);
        self.sites.push(Site {
            id,
            machine: node.machine,
            rack: node.rack,
            cpu: node.spec.cpu,
            draining: node.draining,
            cpus,
            memory_bytes: node.spec.memory_bytes,
            free_bytes: node.free_bytes(),
            link_bytes_per_s: link as f64 / 8.0,
            inbound_bytes: 0,
            inbound_cpus: 0.0,
            cells: first..self.cells.len(),
        });
    }

    fn note_orders(&mut self, orders: &Orders) {
        for open in orders.all() {
            if let Some(to) = self.site(open.order.to) {
                self.sites[to].inbound_cpus += open.cpus;
                self.sites[to].inbound_bytes += if open.is_done() { 0 } else { open.bytes };
            }
            if open.purpose.empties_the_source()
                && let (Some(from), Some(tenant)) = (self.site(open.from), self.tenant(open.tenant))
            {
                let cells = &mut self.cells[self.sites[from].cells.clone()];
                cells.iter_mut().filter(|c| c.tenant == tenant).for_each(|c| c.leaving = true);
                self.tenants[tenant].yielding = true;
            }
        }
    }

    /// A tenant cannot use more CPUs than its quota has threads, nor CPUs that its jobs cannot run on.
    fn sum_demands(&mut self, demands: Demands) {
        for (need, demands) in demands {
            let fit = self.sites.iter().filter(|site| site.accepts(need));
            let fit_cpus: f64 = fit.map(|site| site.cpus).sum();
            let most = if fit_cpus < self.cpus { fit_cpus } else { f64::INFINITY };
            for (at, demand) in demands {
                let tenant = &mut self.tenants[at];
                tenant.demand = tenant.quota.min(tenant.demand + demand.min(most));
            }
        }
    }

    fn entitle(&mut self) {
        let split = MaxMin::new(self.cpus, self.tenants.iter().map(Standing::claim));
        for tenant in &mut self.tenants {
            tenant.entitled = split.share(tenant.claim());
            tenant.potential = split.potential(tenant.claim());
        }
    }

    /// Every tenant's entitlement if one had this demand instead of its own.
    pub fn entitlements_if(&self, tenant: usize, demand: f64) -> Vec<f64> {
        let mut claims: Vec<Claim> = self.tenants.iter().map(Standing::claim).collect();
        claims[tenant].demand = self.tenants[tenant].usable_cpus(demand);
        shares(self.cpus, &claims)
    }

    /// The same, as that tenant should plan for them. A large one looks past the short jobs of small
    /// ones, since it will be due their CPUs too before it could move there.
    pub fn outlook(&self, tenant: usize, demand: f64) -> Vec<f64> {
        let mut claims: Vec<Claim> = self.tenants.iter().map(Standing::claim).collect();
        claims[tenant].demand = self.tenants[tenant].usable_cpus(demand);
        let now = shares(self.cpus, &claims);
        if !self.is_large(now[tenant]) || now[tenant] >= demand {
            return now;
        }
        for at in (0..claims.len()).filter(|&at| at != tenant && self.is_passing(at)) {
            claims[at].demand = 0.0;
        }
        shares(self.cpus, &claims)
    }

    /// Whether a tenant has only a small job or two, which have just begun and may soon be over.
    pub fn is_passing(&self, tenant: usize) -> bool {
        let standing = &self.tenants[tenant];
        !standing.established
            && standing.demand <= standing.entitled.min(self.machine_cpus.max(1.0))
    }

    /// Whether a tenant with these CPUs is one that is dealt whole machines.
    pub fn is_large(&self, cpus: f64) -> bool {
        cpus > self.large_cpus()
    }

    pub fn large_cpus(&self) -> f64 {
        2.0 * self.machine_cpus
    }

    /// Each of a tenant's cells, and the part by which it has more or fewer threads than is even.
    /// `None` if an even number is so few that one more would matter.
    pub fn unevenness(&self, tenant: usize) -> impl Iterator<Item = (&Cell, Option<f64>)> {
        let cpus: f64 = self.cells_of(tenant).map(|cell| self.sites[cell.site].cpus).sum();
        self.cells_of(tenant).map(move |cell| {
            let even = self.tenants[tenant].threads as f64 * self.sites[cell.site].cpus / cpus;
            (cell, (even >= 16.0).then(|| (cell.threads as f64 / even - 1.0).abs()))
        })
    }

    /// How long all a tenant's threads would keep one link busy for.
    pub fn link_s(&self, tenant: usize) -> f64 {
        let link_s = |cell: &Cell| cell.bytes as f64 / self.sites[cell.site].link_bytes_per_s;
        self.cells_of(tenant).map(link_s).sum()
    }

    /// Whether one of its threads, on average, would keep a link busy for over a second.
    pub fn is_dear_to_move(&self, tenant: usize) -> bool {
        self.link_s(tenant) > self.tenants[tenant].threads as f64
    }

    /// Whether a tenant wants more than it is due, and is due so little that a moment counts.
    pub fn is_light(&self, tenant: &Standing) -> bool {
        tenant.contends() && !self.is_large(tenant.entitled) && tenant.entitled < self.cpus / 5.0
    }

    pub fn site(&self, id: NodeId) -> Option<usize> {
        self.sites.binary_search_by_key(&id, |site| site.id).ok()
    }

    pub fn tenant(&self, id: TenantId) -> Option<usize> {
        self.tenants.binary_search_by_key(&id, |tenant| tenant.id).ok()
    }

    pub fn cells_at(&self, site: usize) -> &[Cell] {
        &self.cells[self.sites[site].cells.clone()]
    }

    pub fn cells_of(&self, tenant: usize) -> impl Iterator<Item = &Cell> + Clone {
        self.tenants[tenant].cells.iter().map(|&at| &self.cells[at])
    }

    pub fn idle_cpus(&self, site: usize) -> f64 {
        let given: f64 = self.cells_at(site).iter().map(|cell| cell.given).sum();
        (self.sites[site].cpus - given).max(0.0)
    }
}

/// Each claim's weighted max-min share.
pub fn shares(cpus: f64, claims: &[Claim]) -> Vec<f64> {
    let split = MaxMin::new(cpus, claims.iter().copied());
    claims.iter().map(|&claim| split.share(claim)).collect()
}

impl Site {
    pub fn accepts(&self, need: CpuNeed) -> bool {
        !self.draining && self.cpu.meets(need)
    }

    /// The memory that further moves may count on.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.inbound_bytes)
    }
}

impl Standing {
    pub fn claim(&self) -> Claim {
        Claim { weight: self.weight, demand: self.usable_cpus(self.demand) }
    }

    /// The CPUs that it should have wherever others' bursts may go.
    pub fn lasting_cpus(&self) -> f64 {
        self.entitled.min(self.steady)
    }

    /// The CPUs that it could use if it had this demand.
    pub fn usable_cpus(&self, demand: f64) -> f64 {
        demand.min(demand.max(self.threads as f64) * self.thread_cpus)
    }

    /// Whether it wants more than it is entitled to.
    pub fn contends(&self) -> bool {
        self.claim().demand > self.entitled
    }

    /// Whether nearly all its threads can run only as fast as the slowest, which is throttled.
    /// While it makes way for another, that cannot be allowed for.
    pub fn is_in_step(&self) -> bool {
        let is_mixed = (self.threads / 3..self.threads).contains(&self.free_threads);
        self.coupled
            && !(is_mixed && self.free_threads > 0)
            && 5 * self.split_threads >= 4 * self.threads
            && self.contends()
            && !self.yielding
    }

    /// Whether all its threads are ready to run, and so wait for nothing but CPU, of which each gets
    /// well under one. Then it can use any scrap of CPU that one of its threads is beside.
    pub fn is_fluid(&self) -> bool {
        !self.coupled && self.demand >= (1.5 * self.entitled).max(0.8 * self.threads as f64)
    }

    /// Whether it has a crowd of threads, some waiting for CPU and some for one another, but not in
    /// lockstep. It can then use any CPU, and yet its slowest threads hold up the rest in the end.
    pub fn is_talkative(&self) -> bool {
        self.threads >= MANY_THREADS * self.cells.len() as u64
            && self.demand >= 4.0 * self.entitled
            && !self.is_fluid()
            && !self.coupled
    }

    /// Whether it is fluid with many more threads than CPUs, so that it loses nothing if some of
    /// them get far less CPU than others.
    pub fn has_threads_to_spare(&self) -> bool {
        self.is_fluid() && self.demand >= 4.0 * self.entitled
    }
}
