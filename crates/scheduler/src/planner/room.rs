//! Finds the nodes where a tenant's share is, or will be once others are down to theirs.
//!
//! Room is idle CPU, or CPU that another tenant has beyond its entitlement, counted off that
//! tenant's machines in the order in which it will give them up. So a tenant that spikes starts its
//! threads on the very machines that the borrower is about to leave, and they never have to move.

use super::balance::{Part, typical};
use super::books::Books;
use super::retreat::is_warm;
use super::survey::{Cell, MOST_THREADS_OF_A_JOB, Survey};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::CpuNeed;

/// Less than this part of a node is not worth a large tenant's spreading onto.
pub const SLIVER: f64 = 0.25;
/// A node may be given this part of a thread more than it has the CPU for.
pub const SQUEEZE: f64 = 0.1;

/// What a tenant is looking for.
#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub tenant: usize,
    pub need: CpuNeed,
    /// The tenant's demand, with the threads to be housed.
    pub demand: f64,
    /// The CPUs that it should have.
    pub goal: f64,
    /// It makes do with this many fewer.
    pub tolerance: f64,
    /// The demand and the size of one thread.
    pub thread_demand: f64,
    pub thread_bytes: u64,
    pub housing: Housing,
    /// Room that is less than a thread is due is useful all the same.
    pub fluid: bool,
    /// The threads are the first of their job.
    pub new_job: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Housing {
    /// This many threads have no node yet.
    New(u64),
    /// This many must leave their nodes.
    Evicted(u64),
    /// Threads that are short of CPU where they are may move.
    Crowded,
}

/// What a tenant has, or may have, on one site.
#[derive(Clone, Copy, Debug, Default)]
pub struct Berth {
    pub cpus: f64,
    /// The demand of its threads that are there already.
    pub demand: f64,
    /// So much of that stays, unless the site is to be emptied.
    pub least_demand: f64,
    /// How many more there is room for.
    pub fit: u64,
}

/// The sites that a search has found so far.
pub struct Found {
    search: Search,
    pub berths: BTreeMap<usize, Berth>,
    /// The demand that still has nowhere to run at the tenant's rate.
    missing: f64,
    fit: u64,
}

impl Search {
    /// For threads like these parts', which have nodes already.
    pub fn for_parts(
        survey: &Survey,
        tenant: usize,
        need: CpuNeed,
        parts: &[Part],
        goal: f64,
        housing: Housing,
    ) -> Self {
        let (standing, (thread_demand, thread_bytes, _)) =
            (&survey.tenants[tenant], typical(parts));
        Self {
            tenant,
            need,
            demand: standing.demand,
            goal,
            tolerance: tolerance(survey, goal),
            thread_demand,
            thread_bytes,
            housing,
            fluid: standing.is_fluid(),
            new_job: false,
        }
    }

    /// The part of a CPU that each runnable thread is due.
    fn rate(&self) -> f64 {
        if self.goal < self.demand { (self.goal / self.demand).max(1e-9) } else { 1.0 }
    }

    /// The demand that a berth can serve.
    pub fn serves(&self, berth: &Berth) -> f64 {
        let threads = berth.cpus / self.rate() / self.thread_demand;
        let threads = if self.fluid { threads } else { (threads + SQUEEZE).floor() };
        (threads * self.thread_demand).min(berth.demand + berth.fit as f64 * self.thread_demand)
    }

    /// Whether one thread is a good part of a machine.
    fn is_coarse(&self, survey: &Survey) -> bool {
        self.rate() * self.thread_demand > SLIVER * survey.machine_cpus
    }

    /// Whether it plans for the time after small tenants' short jobs.
    fn looks_ahead(&self, survey: &Survey) -> bool {
        self.is_large(survey) && self.goal < self.demand
    }

    fn given(&self, survey: &Survey, cell: &Cell) -> f64 {
        if self.looks_ahead(survey) { cell.lasting } else { cell.given }
    }

    pub fn is_large(&self, survey: &Survey) -> bool {
        survey.is_large(self.goal)
    }

    /// Returns the tenant's own sites and the fewest others that serve it, as far as any can.
    /// A job of one machine or less is shown every site with room, so that it can pick.
    pub fn run(self, survey: &Survey, books: &Books) -> Found {
        let mut found = Found::own(self, survey);
        let new_cpus = self.threads() as f64 * self.thread_demand * self.rate();
        let browsing = matches!(self.housing, Housing::New(_))
            && new_cpus <= survey.machine_cpus
            && !survey.tenants[self.tenant].contends();
        // Small jobs come and go before anything moves, so they follow the order that will last.
        let may_follow_cost = new_cpus > survey.machine_cpus || self.is_large(survey);
        let offers = |demand| self.offers(survey, books, demand, may_follow_cost);

        let due = offers(self.demand);
        for &(site, cpus) in &due {
            if found.berths.contains_key(&site) {
                found.raise(survey, site, cpus);
            }
        }
        let worthwhile = |&(site, cpus): &(usize, f64)| {
            !self.is_large(survey) || cpus >= SLIVER * survey.sites[site].cpus
        };
        // Its own sites may have room for new threads, and yet more CPU be had elsewhere for nothing.
        let tenant = &survey.tenants[self.tenant];
        let is_short = matches!(self.housing, Housing::New(_))
            && tenant.contends()
            && tenant.given < self.goal - self.tolerance;
        let is_idle = |site: usize| survey.idle_cpus(site) >= SLIVER * survey.sites[site].cpus;
        for (site, cpus) in due.iter().copied().filter(worthwhile) {
            if browsing || !found.is_enough() || (is_short && is_idle(site)) {
                found.raise(survey, site, cpus);
            }
        }
        // Room in scraps is no use to a thread that wants a whole CPU. Look to the contender that
        // can best spare one, and to the nodes that the tenant could claim if it wanted more.
        if !found.is_enough() {
            let mut more = offers(survey.cpus.max(self.demand));
            if !self.is_large(survey) {
                more.splice(..0, self.borrowed(survey, books));
            } else if self.housing == Housing::Crowded && self.is_coarse(survey) {
                more.extend(self.borrowed(survey, books));
            }
            if self.housing == Housing::Crowded && self.goal >= self.demand * (1.0 - SQUEEZE) {
                more.extend(self.swappable(survey));
            }
            for (site, cpus) in more.into_iter().filter(worthwhile) {
                if !found.is_enough() {
                    found.raise(survey, site, cpus);
                }
            }
        }
        for (site, cpus) in due {
            if self.housing == Housing::Crowded
                && found.missing * self.rate() > 2.0 * self.tolerance
            {
                found.raise(survey, site, cpus);
            }
        }
        found.add_memory(survey);
        found
    }

    fn threads(&self) -> u64 {
        match self.housing {
            Housing::New(threads) | Housing::Evicted(threads) => threads,
            Housing::Crowded => 0,
        }
    }

    /// The room on each site if the tenant had this demand, the best first.
    fn offers(
        &self,
        survey: &Survey,
        books: &Books,
        demand: f64,
        by_cost: bool,
    ) -> Vec<(usize, f64)> {
        let idle = |site: usize| {
            let taken: f64 = survey.cells_at(site).iter().map(|it| self.given(survey, it)).sum();
            ((survey.sites[site].cpus - taken).max(0.0), 0)
        };
        let mut rooms: Vec<(f64, usize)> = (0..survey.sites.len()).map(idle).collect();
        // Where a tenant is crowded already, weights have given it all that others can yield.
        let mut crowded = vec![false; survey.sites.len()];
        if self.housing == Housing::Crowded {
            survey
                .cells_of(self.tenant)
                .filter(|c| c.given < c.demand)
                .for_each(|cell| crowded[cell.site] = true);
        }
        let entitlements = match self.looks_ahead(survey) {
            true => survey.outlook(self.tenant, demand),
            false => survey.entitlements_if(self.tenant, demand),
        };
        for (other, (standing, entitled)) in survey.tenants.iter().zip(entitlements).enumerate() {
            let mut surplus =
                survey.cells_of(other).map(|it| self.given(survey, it)).sum::<f64>() - entitled;
            if other == self.tenant || surplus <= 0.0 {
                continue;
            }
            for (turn, at) in vacating(survey, books, other, by_cost).into_iter().enumerate() {
                let cell = &survey.cells[at];
                // A floor is given up only by leaving, which a small tenant may never do.
                let yields = self.given(survey, cell)
                    - if survey.is_large(standing.given) { 0.0 } else { cell.floor };
                let real = !crowded[cell.site] || entitled == 0.0;
                if surplus > 0.0
                    && yields > 0.0
                    && real
                    && survey.sites[cell.site].accepts(self.need)
                {
                    let (cpus, _) = rooms[cell.site];
                    rooms[cell.site] = (cpus + yields.min(surplus), 1 + turn);
                    surplus -= yields;
                }
            }
        }
        let warm = self.warm_sites(survey, books);
        let mut offers: Vec<(usize, f64)> = (survey.sites.iter().zip(&rooms).enumerate())
            .map(|(at, (site, (cpus, _)))| (at, cpus - site.inbound_cpus))
            .filter(|&(at, cpus)| cpus > 1e-6 && survey.sites[at].accepts(self.need))
            .collect();
        let grain = (survey.cpus / survey.sites.len() as f64).min(self.goal).max(1e-6) / 4.0;
        offers.sort_by_cached_key(|&(at, cpus)| {
            let site = &survey.sites[at];
            let size = (cpus / grain).round() as u64;
            (
                !(warm[at] && cpus >= SLIVER * site.cpus),
                Reverse(size),
                rooms[at].1,
                site.rack,
                site.machine,
            )
        });
        offers
    }

    /// Which sites hold checkpoints of threads that might move there.
    fn warm_sites(&self, survey: &Survey, books: &Books) -> Vec<bool> {
        let mut warm = vec![false; survey.sites.len()];
        if !matches!(self.housing, Housing::New(_)) {
            let id = survey.tenants[self.tenant].id;
            let nodes =
                survey.cells_of(self.tenant).map(|c| &books.nodes[&survey.sites[c.site].id]);
            let loads = nodes.flat_map(|node| &node.loads);
            for (_, load) in loads.filter(|(job, _)| books.jobs[job].tenant == id) {
                let holders = load.reported.warm.iter().filter_map(|&(node, _)| survey.site(node));
                holders.for_each(|site| warm[site] = true);
            }
        }
        warm
    }

    /// Sites where contenders have a whole thread's CPU between them. They can spread onto the
    /// scraps that such a thread leaves behind, which it cannot use and they can.
    fn swappable(&self, survey: &Survey) -> Vec<(usize, f64)> {
        let room = |site: usize| {
            let cells = survey.cells_at(site).iter();
            let lent = cells.filter(|cell| survey.tenants[cell.tenant].contends());
            (site, lent.map(|cell| cell.given).sum::<f64>() + survey.idle_cpus(site))
        };
        let is_new = |&site: &usize| {
            survey.sites[site].accepts(self.need)
                && survey.cells_at(site).iter().all(|cell| cell.tenant != self.tenant)
        };
        let mut rooms = Vec::from_iter((0..survey.sites.len()).filter(is_new).map(room));
        rooms.retain(|&(_, cpus)| cpus >= (1.0 - SQUEEZE) * self.thread_demand);
        rooms.sort_by(|a, b| b.1.total_cmp(&a.1));
        rooms
    }

    /// The first two sites that would be given up by the contender best able to bear the loss.
    fn borrowed(&self, survey: &Survey, books: &Books) -> Vec<(usize, f64)> {
        let entitled = survey.entitlements_if(self.tenant, self.demand);
        let wanted = self.rate() * self.thread_demand;
        let part_left = |at: usize| (survey.tenants[at].given - wanted) / entitled[at];
        let lender = (0..survey.tenants.len())
            .filter(|&at| at != self.tenant && survey.tenants[at].contends())
            .filter(|&at| entitled[at] > 3.0 * wanted)
            .max_by(|&a, &b| part_left(a).total_cmp(&part_left(b)));
        let cells = lender.map(|at| vacating(survey, books, at, false)).unwrap_or_default();
        (cells.into_iter().map(|at| &survey.cells[at]))
            .map(|cell| (cell.site, (cell.given + survey.idle_cpus(cell.site)).min(self.goal)))
            .filter(|&(site, cpus)| {
                let site = &survey.sites[site];
                site.accepts(self.need) && cpus >= (1.0 - SQUEEZE) * wanted.min(site.cpus)
            })
            .take(2)
            .collect()
    }
}

/// A tenant's cells, in the order in which it would give them up.
pub fn vacating(
    survey: &Survey,
    books: &Books,
    tenant: usize,
    may_follow_cost: bool,
) -> Vec<usize> {
    let retreat = &books.tenants[&survey.tenants[tenant].id].retreat;
    let mut machines =
        retreat.holdings(survey, tenant, may_follow_cost && !is_warm(survey, tenant));
    machines.sort_by_key(|held| (!held.pinned, held.leaving, held.given < held.cpus / 2.0));
    machines.into_iter().rev().flat_map(|held| held.cells).collect()
}

impl Found {
    fn own(search: Search, survey: &Survey) -> Self {
        let missing = search.threads() as f64 * search.thread_demand;
        let mut found = Self { search, berths: BTreeMap::new(), missing, fit: 0 };
        for cell in survey.cells_of(search.tenant) {
            let site = &survey.sites[cell.site];
            if site.accepts(search.need) && !cell.leaving {
                let fit = found.fit_at(survey, cell.site);
                found.put(
                    cell.site,
                    Berth {
                        cpus: search.given(survey, cell),
                        demand: cell.demand,
                        fit,
                        ..Berth::default()
                    },
                );
            }
        }
        found
    }

    fn fit_at(&self, survey: &Survey, at: usize) -> u64 {
        let site = &survey.sites[at];
        let own = survey.cells_at(at).iter().find(|cell| cell.tenant == self.search.tenant);
        let own = own.filter(|_| !self.search.new_job).map_or(0, |cell| cell.largest_job_threads);
        let bytes = match self.search.housing {
            Housing::New(_) => site.free_bytes,
            Housing::Evicted(_) => site.spare_bytes(),
            // A move that is only for CPU must not be the cause of one for memory.
            Housing::Crowded => site.spare_bytes().saturating_sub(site.memory_bytes / 20),
        };
        (bytes / self.search.thread_bytes.max(1)).min(MOST_THREADS_OF_A_JOB.saturating_sub(own))
    }

    /// Adds room on a site to what the tenant is given there, in place of any room added before.
    pub fn raise(&mut self, survey: &Survey, site: usize, room: f64) {
        let own = survey.cells_at(site).iter().find(|cell| cell.tenant == self.search.tenant);
        let (given, demand) =
            own.map_or((0.0, 0.0), |cell| (self.search.given(survey, cell), cell.demand));
        let berth = Berth {
            cpus: given + room,
            demand,
            fit: self.fit_at(survey, site),
            ..Berth::default()
        };
        let better = self.berths.get(&site).is_none_or(|known| known.cpus < berth.cpus);
        if better && berth.fit > 0 && !own.is_some_and(|cell| cell.leaving) {
            self.put(site, berth);
        }
    }

    fn put(&mut self, site: usize, berth: Berth) {
        let search = self.search;
        let spare = |berth: &Berth| {
            let spare = search.serves(berth) - berth.demand;
            if search.housing == Housing::Crowded { spare } else { spare.max(0.0) }
        };
        let old = self.berths.insert(site, berth).unwrap_or_default();
        self.missing -= spare(&berth) - spare(&old);
        self.fit = self.fit - old.fit + berth.fit;
    }

    fn is_enough(&self) -> bool {
        self.missing * self.search.rate() <= self.search.tolerance + 1e-9
    }

    /// Threads must go somewhere, CPU or no CPU.
    fn add_memory(&mut self, survey: &Survey) {
        if self.fit >= self.search.threads() {
            return;
        }
        let mut others = self.other_sites(survey);
        others.sort_by_key(|&at| Reverse(survey.sites[at].free_bytes));
        for at in others {
            let site = &survey.sites[at];
            if self.fit < self.search.threads() {
                let cpus = survey.idle_cpus(at).max(SLIVER * site.cpus / 2.0);
                self.put(at, Berth { cpus, fit: self.fit_at(survey, at), ..Berth::default() });
            }
        }
    }

    /// How many more threads the sites found have the memory for.
    pub fn fit(&self) -> u64 {
        self.fit
    }

    /// Lets go of the new sites with the least room, until the tenant is on no more machines than this.
    pub fn confine(&mut self, survey: &Survey, most_machines: usize) {
        let machine = |site: usize| survey.sites[site].machine;
        let mut kept: BTreeSet<u32> =
            survey.cells_of(self.search.tenant).map(|c| machine(c.site)).collect();
        let mut roomiest: Vec<(&usize, &Berth)> = self.berths.iter().collect();
        roomiest.sort_by(|a, b| b.1.cpus.total_cmp(&a.1.cpus));
        for (&site, _) in roomiest {
            if kept.len() < most_machines {
                kept.insert(machine(site));
            }
        }
        self.berths.retain(|&site, _| kept.contains(&machine(site)));
    }

    /// Sees that a fluid tenant has threads on every site found, however small its room there.
    pub fn keep_a_foothold(&mut self, survey: &Survey) {
        let thread_cpus = self.search.rate() * self.search.thread_demand;
        for (&site, berth) in &mut self.berths {
            berth.cpus = berth.cpus.max(1.2 * thread_cpus);
            berth.least_demand = survey.sites[site].cpus.min(self.search.goal).ceil();
        }
    }

    /// Adds sites, whether they have room just now or not, until the tenant spans this many CPUs.
    /// A tenant whose room keeps changing places must already be wherever it will next appear.
    pub fn widen(&mut self, survey: &Survey, cpus: f64) {
        let mut spanned: f64 = self.berths.keys().map(|&at| survey.sites[at].cpus).sum();
        let mut others = self.other_sites(survey);
        others.sort_by_key(|&at| survey.cells_at(at).len());
        for at in others {
            let site = &survey.sites[at];
            if spanned < cpus && self.fit_at(survey, at) > 0 {
                spanned += site.cpus;
                self.put(at, Berth { fit: self.fit_at(survey, at), ..Berth::default() });
            }
        }
        self.even_out(survey);
    }

    /// Has threads spread by each node's size, not by the tenant's part of it. That keeps its
    /// memory even, and costs nothing if it has threads to spare.
    pub fn even_out(&mut self, survey: &Survey) {
        self.berths.iter_mut().for_each(|(&site, berth)| berth.cpus = survey.sites[site].cpus);
    }

    fn other_sites(&self, survey: &Survey) -> Vec<usize> {
        let fit = (0..survey.sites.len()).filter(|&at| survey.sites[at].accepts(self.search.need));
        fit.filter(|at| !self.berths.contains_key(at)).collect()
    }
}

/// What a tenant makes do without, sooner than take up another machine.
pub fn tolerance(survey: &Survey, goal: f64) -> f64 {
    (0.03 * goal).min(survey.machine_cpus / 4.0)
}
