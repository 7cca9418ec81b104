//! The cluster at one instant, laid out for arithmetic: sites (nodes) by standings (tenants), with
//! a cell wherever a tenant has threads. All refer to one another by index.

use super::books::{Books, Load, NodeBook};
use super::orders::Orders;
use crate::{Claim, MaxMin};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{Cpu, CpuNeed, JobId, NodeId, TenantId};

/// What a link is taken to carry if its operator did not say.
const USUAL_LINK_BITS_PER_S: u64 = 10_000_000_000;

#[derive(Debug, Default)]
pub struct Survey {
    /// In order of id.
    pub sites: Vec<Site>,
    /// In order of id.
    pub tenants: Vec<Standing>,
    /// In order of site.
    pub cells: Vec<Cell>,
    pub cpus: f64,
    /// The mean CPUs of a machine.
    pub machine_cpus: f64,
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
    /// The CPUs that it could use.
    pub demand: f64,
    /// The part of its demand that nodes have seen for themselves.
    pub reported_demand: f64,
    /// Its weighted max-min share.
    pub entitled: f64,
    /// Its entitlement if it wanted everything.
    pub potential: f64,
    /// Its entitlement with others' short bursts averaged out.
    pub steady: f64,
    /// Its entitlement, corrected for what it has lately had too much or too little of.
    pub target: f64,
    /// What the weights will give it where its threads now are.
    pub given: f64,
}

/// One tenant on one site.
#[derive(Debug, Default)]
pub struct Cell {
    pub site: usize,
    pub tenant: usize,
    pub threads: u64,
    pub bytes: u64,
    pub demand: f64,
    pub given: f64,
    /// How many of the threads have a checkpoint on another node.
    pub warm: u64,
    /// Some job here is established.
    pub established: bool,
    pub pinned: bool,
    /// Every thread here has been ordered away.
    pub leaving: bool,
}

/// One job's load, summed over its nodes.
#[derive(Default)]
struct JobDemand {
    threads: u64,
    demand: f64,
    /// The greatest part of its threads that is runnable on any node that holds it back.
    held_back: f64,
}

impl Survey {
    /// Fills in all but `steady`, `target` and `given`.
    pub fn take(now: Duration, books: &Books, orders: &Orders) -> Self {
        let standing = |(&id, book): (&TenantId, &super::books::TenantBook)| Standing {
            id,
            weight: book.weight,
            ..Standing::default()
        };
        let mut survey =
            Self { tenants: books.tenants.iter().map(standing).collect(), ..Self::default() };
        let mut jobs = BTreeMap::new();
        for (&id, node) in &books.nodes {
            survey.add_site(now, books, id, node, &mut jobs);
        }
        let usable = survey.sites.iter().filter(|site| !site.draining);
        let machines: BTreeSet<u32> = usable.map(|site| site.machine).collect();
        survey.machine_cpus = survey.cpus / machines.len().max(1) as f64;
        survey.note_orders(orders);
        survey.sum_demands(books, &jobs);
        survey.entitle();
        survey
    }

    fn add_site(
        &mut self,
        now: Duration,
        books: &Books,
        id: NodeId,
        node: &NodeBook,
        jobs: &mut BTreeMap<JobId, JobDemand>,
    ) {
        let (site, first) = (self.sites.len(), self.cells.len());
        for (job, load) in node.loads.iter().filter(|(_, load)| load.threads() > 0) {
            let book = &books.jobs[job];
            let Some(tenant) = self.tenant(book.tenant) else { continue };
            let standing = &mut self.tenants[tenant];
            let at =
                standing.cells.last().copied().filter(|&at| at >= first).unwrap_or_else(|| {
                    standing.cells.push(self.cells.len());
                    self.cells.push(Cell { site, tenant, ..Cell::default() });
                    self.cells.len() - 1
                });
            let (cell, demand) = (&mut self.cells[at], load.demand(now));
            let warm: u64 = load.reported.warm.iter().map(|&(_, threads)| threads).sum();
            cell.threads += load.threads();
            cell.bytes += load.reported.memory_bytes;
            cell.demand += demand;
            cell.warm += warm.min(load.reported.threads);
            cell.established |= book.is_established(now);
            cell.pinned |= book.is_pinned(now);
            standing.threads += load.threads();
            standing.reported_demand += load.reported.runnable;
            let used = node.meters.get(&book.tenant).map_or(0.0, |meter| meter.cpus);
            jobs.entry(*job).or_default().add(load, demand, used);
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
            }
        }
    }

    /// A tenant cannot use more CPUs than its quota has threads, nor CPUs that its jobs cannot run on.
    fn sum_demands(&mut self, books: &Books, jobs: &BTreeMap<JobId, JobDemand>) {
        let mut by_need: BTreeMap<CpuNeed, BTreeMap<TenantId, f64>> = BTreeMap::new();
        for (job, sum) in jobs {
            let job = &books.jobs[job];
            *by_need.entry(job.need).or_default().entry(job.tenant).or_default() += sum.demand();
        }
        for (need, demands) in by_need {
            let fit = self.sites.iter().filter(|site| site.accepts(need));
            let fit_cpus: f64 = fit.map(|site| site.cpus).sum();
            let most = if fit_cpus < self.cpus { fit_cpus } else { f64::INFINITY };
            for (id, demand) in demands {
                let quota = books.tenants[&id].max_threads.map_or(f64::INFINITY, |n| n as f64);
                if let Some(at) = self.tenant(id) {
                    self.tenants[at].demand = quota.min(self.tenants[at].demand + demand.min(most));
                }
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
        claims[tenant].demand = demand;
        shares(self.cpus, &claims)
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
        Claim { weight: self.weight, demand: self.demand }
    }

    /// Whether it wants more than it is entitled to.
    pub fn contends(&self) -> bool {
        self.demand > self.entitled
    }

    /// Whether it has many more threads than CPUs, nearly all ready to run. Such threads do not
    /// wait for one another, so it loses nothing if some get less CPU than others.
    pub fn has_threads_to_spare(&self) -> bool {
        self.demand >= 4.0 * self.entitled && self.demand >= 0.8 * self.threads as f64
    }
}

impl JobDemand {
    fn add(&mut self, load: &Load, demand: f64, tenant_used: f64) {
        self.threads += load.threads();
        self.demand += demand;
        let busy = load.reported.runnable / load.reported.threads.max(1) as f64;
        if busy > 0.5 && load.reported.runnable > 1.2 * tenant_used {
            self.held_back = self.held_back.max(busy);
        }
    }

    /// Threads in lockstep sleep while they wait for the ones on their slowest node, so counting
    /// runnable threads understates what the job could use. The slowest node shows the truth. The
    /// guess is bounded, since the job may simply have idle threads.
    fn demand(&self) -> f64 {
        (self.held_back * self.threads as f64).clamp(self.demand, 2.0 * self.demand)
    }
}
