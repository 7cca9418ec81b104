//! Plans for the whole cluster, in terms of tenants, jobs and nodes, and never of single threads.
//!
//! ```text
//! reports ─▶ books ─▶ survey ─▶ account ───▶ fit ───┬─▶ room ─▶ placement
//!                  entitlements   debts   what each │
//!                                      tenant gets  └─▶ reasons to move ─▶ balance ─▶ routes
//! ```
//!
//! | reason | moves threads when |
//! |---|---|
//! | `shrink` | a tenant's entitlement has fallen, and it is on more machines than it needs |
//! | `grow` | no weights can give a tenant its share where its threads are |
//! | `glut` | a small tenant has a node to itself, and so far more than its share |
//! | `fill` | a node has run dry while others have threads waiting |
//! | `bridge` | an owner and a shrunk borrower have no node in common |
//! | `gather` | a small job is split, and one node could now serve it |
//! | `roam` | a tenant with few threads is in a crowd |
//! | `pace` | threads that wait for one another run far more slowly on some nodes |
//! | `level` | a large tenant's memory is uneven |
//! | `relief` | a node drains, or lacks memory |
//!
//! CPU comes first and bytes second: weights give each tenant its share wherever its threads are,
//! and threads move only to make possible what weights cannot do. Nothing here is durable. A new
//! planner learns it all again from one round of reports.

mod account;
mod backlog;
mod balance;
mod books;
mod bridge;
mod crowd;
mod debts;
mod fill;
mod fit;
mod gather;
mod glut;
mod grow;
mod level;
mod lockstep;
mod lodging;
mod minute;
mod orders;
mod pace;
mod patience;
mod placement;
mod pressure;
mod queue;
mod relief;
mod retreat;
mod roam;
mod room;
mod routes;
mod shrink;
mod spread;
mod survey;
mod tally;
mod temper;
mod unhoused;
mod weights;

pub use orders::Issued;
pub use placement::Wait;

use books::{Books, JobBook};
use orders::{Orders, Purpose};
use placement::Newcomers;
use std::collections::BTreeMap;
use std::time::Duration;
use survey::{Aim, Survey};
use tidewater_model::{Job, JobId, Member, NodeId, TenantId};
use tidewater_protocol::wire::control::{Order, Report};

/// How often to plan: while a move is about to fall due, while jobs run, and while none does.
const WATCHFUL_PERIOD: Duration = Duration::from_millis(40);
const BUSY_PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_millis(500);
/// Keeps planning to a small part of a core, however many tenants share however many nodes.
const PERIOD_PER_CELL: Duration = Duration::from_micros(6);
/// A new planner moves nothing for shares' sake until every node has had time to report.
const WARM_UP: Duration = Duration::from_millis(1500);
/// How long a job stays where a user put it.
const PIN: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub struct Planner {
    books: Books,
    orders: Orders,
    started_at: Duration,
    planned_at: Duration,
    /// The cluster as it was then.
    planned: Survey,
    weights: BTreeMap<NodeId, Vec<(TenantId, f64)>>,
    ceilings: BTreeMap<NodeId, Vec<(TenantId, f64)>>,
    /// Places for single threads, worked out in batches and good until the next plan.
    slots: BTreeMap<(JobId, u64), Slots>,
}

#[derive(Debug, Default)]
struct Slots {
    /// The next to use is the last.
    nodes: Vec<NodeId>,
    used: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plan {
    /// Nodes whose orders or weights have changed in a way that should not wait for a heartbeat.
    pub poke: Vec<NodeId>,
    pub issued: Vec<Issued>,
    /// When to plan again.
    pub next: Duration,
}

/// A tenant's CPUs: the means over the last minute, and the figures now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Share {
    pub tenant: TenantId,
    pub weight: f64,
    pub entitled_cpus: f64,
    pub used_cpus: f64,
    pub entitled_now_cpus: f64,
    pub demand_now_cpus: f64,
}

impl Planner {
    /// Orders are numbered from `first_order_id`, which must be above any earlier planner's.
    pub fn new(now: Duration, first_order_id: u64) -> Self {
        Self {
            books: Books::default(),
            orders: Orders::new(first_order_id),
            started_at: now,
            planned_at: now,
            planned: Survey::default(),
            weights: BTreeMap::new(),
            ceilings: BTreeMap::new(),
            slots: BTreeMap::new(),
        }
    }

    /// Adds or updates a node. If its session has ended, its load and its orders are forgotten.
    pub fn set_member(&mut self, member: &Member) {
        let joined = member.session.is_some() && !self.books.nodes.contains_key(&member.id);
        let ended = self.books.set_member(member);
        if joined || ended {
            self.books.tenants.values_mut().for_each(|book| book.pressure.start_afresh());
        }
        if ended {
            self.books.disturbed_at = Some(self.planned_at);
        }
        let node = member.id;
        if ended || member.draining {
            // A shrink that has lost a destination is planned afresh, all at once as before.
            let cut =
                |open: &&orders::Open| open.order.to == node && open.purpose == Purpose::Shrink;
            let mut cut: Vec<_> = self.orders.all().filter(cut).map(|open| open.tenant).collect();
            cut.dedup();
            self.orders.forget(|open| {
                let replanned = open.purpose == Purpose::Shrink && cut.contains(&open.tenant);
                open.order.to == node || (ended && open.from == node) || replanned
            });
            self.slots.clear();
        } else if !self.orders.from(node).is_empty() {
            self.orders.forget(|open| open.from == node && open.purpose == Purpose::Drain);
        }
    }

    /// Adds or updates a tenant.
    pub fn set_tenant(&mut self, id: TenantId, name: &str, weight: f64, max_threads: Option<u64>) {
        let book = self.books.tenants.entry(id).or_default();
        let weight = weight.clamp(1e-9, 1e9);
        if book.weight != 0.0 && book.weight != weight {
            book.account.note_jump(self.planned_at);
        }
        (book.name, book.weight, book.max_threads) = (name.to_owned(), weight, max_threads);
    }

    pub fn remove_tenant(&mut self, id: TenantId) {
        self.books.tenants.remove(&id);
    }

    /// Reports about a job are ignored until it has been added.
    pub fn add_job(&mut self, job: &Job) {
        self.books.jobs.entry(job.id).or_insert(JobBook {
            tenant: job.tenant,
            need: job.cpu,
            birth_bytes: job.birth_bytes,
            threads: 0,
            appetite: Default::default(),
            thread_bytes: job.birth_bytes,
            placed_at: None,
            pinned_until: Duration::ZERO,
            cramped_until: Duration::ZERO,
        });
    }

    pub fn remove_job(&mut self, job: JobId) {
        self.books.remove_job(self.planned_at, job);
        self.orders.forget(|open| open.order.job == job);
    }

    /// Leaves a job where it is for some minutes, unless its node drains or runs out of memory.
    pub fn pin(&mut self, now: Duration, job: JobId) {
        if let Some(book) = self.books.jobs.get_mut(&job) {
            book.pinned_until = now + PIN;
            self.orders.cancel(now, |open| open.order.job == job && open.purpose != Purpose::Drain);
        }
    }

    pub fn report(&mut self, now: Duration, node: NodeId, report: &Report) {
        self.books.report(now, node, report);
        self.orders.finish(now, node, &report.orders_done);
    }

    /// Places all of a new job's ranks or none. Neighbouring nodes are listed together, and
    /// consecutive ranks should be given to them in that order.
    pub fn place_ranks(
        &mut self,
        now: Duration,
        job: JobId,
        count: u64,
    ) -> Result<Vec<(NodeId, u64)>, Wait> {
        let &JobBook { birth_bytes: bytes, tenant, .. } =
            self.books.jobs.get(&job).ok_or(Wait::Unknown)?;
        if self.books.crowd.holds_back(now, job, tenant, count) {
            return Err(Wait::Crowd);
        }
        let mut counts: BTreeMap<NodeId, u64> = BTreeMap::new();
        for node in self.place(now, job, count, bytes, None)? {
            *counts.entry(node).or_default() += 1;
        }
        let mut counts = Vec::from_iter(counts);
        counts
            .sort_by_key(|(node, _)| (self.books.nodes[node].rack, self.books.nodes[node].machine));
        for &(node, threads) in &counts {
            self.books.book(now, job, node, threads, bytes);
        }
        self.books.jobs.entry(job).and_modify(|book| book.placed_at = Some(now));
        Ok(counts)
    }

    /// Places a spawned thread: beside its parent, if there is CPU for it there.
    pub fn place_spawn(
        &mut self,
        now: Duration,
        job: JobId,
        parent_at: NodeId,
    ) -> Result<NodeId, Wait> {
        let bytes = self.books.jobs.get(&job).ok_or(Wait::Unknown)?.birth_bytes;
        self.place_one(now, job, bytes, Some(parent_at))
    }

    /// Places a thread that must be restored: on a node of `prefer`, which hold its checkpoint,
    /// unless that would spread a contending tenant onto a machine that it does not have.
    pub fn place_recovered(
        &mut self,
        now: Duration,
        job: JobId,
        prefer: &[NodeId],
    ) -> Result<NodeId, Wait> {
        let book = self.books.jobs.get(&job).ok_or(Wait::Unknown)?;
        let (bytes, survey) = (book.thread_bytes, &self.planned);
        let tenant = survey.tenant(book.tenant);
        let rank = |id: &NodeId| {
            let node = self.books.nodes.get(id)?;
            let site = survey.site(*id);
            let cell =
                site.and_then(|at| survey.cells_at(at).iter().find(|c| Some(c.tenant) == tenant));
            let at_home = cell.is_some_and(|cell| !cell.leaving);
            let welcome = at_home || !tenant.is_some_and(|at| survey.tenants[at].contends());
            let fits =
                !node.draining && node.spec.cpu.meets(book.need) && node.has_room(job, bytes);
            let threads = node.loads.get(&job).map_or(0, |load| load.threads());
            (welcome && fits).then_some((threads, *id))
        };
        let holder = || prefer.iter().filter_map(rank).min().map(|(_, node)| node);
        match roam::refuge(now, &self.books, job, prefer).or_else(holder) {
            Some(node) => {
                self.books.book(now, job, node, 1, bytes);
                Ok(node)
            }
            // The survivors' size is only a guess at its own. If it is too large, its node will say.
            None => (self.place_one(now, job, bytes, None))
                .or_else(|_| self.place_one(now, job, self.books.jobs[&job].birth_bytes, None)),
        }
    }

    /// Batches double, so that placing many threads one by one takes few surveys.
    fn place_one(
        &mut self,
        now: Duration,
        job: JobId,
        bytes: u64,
        near: Option<NodeId>,
    ) -> Result<NodeId, Wait> {
        let mut slots = self.slots.remove(&(job, bytes)).unwrap_or_default();
        let has_room = |node: &NodeId| self.books.nodes[node].has_room(job, bytes);
        if !slots.nodes.last().is_some_and(has_room) {
            let batch = slots.used.max(self.books.nodes.len() as u64 / 16).max(1);
            slots.nodes = match self.place(now, job, batch, bytes, near) {
                Err(Wait::NoMemory { fit, .. }) if batch > 1 => {
                    self.place(now, job, fit.max(1), bytes, near)?
                }
                placed => placed?,
            };
            slots.nodes.reverse();
        }
        let node =
            slots.nodes.pop().expect("a placement that succeeds names a node for each thread");
        slots.used += 1;
        self.slots.insert((job, bytes), slots);
        self.books.book(now, job, node, 1, bytes);
        Ok(node)
    }

    fn place(
        &mut self,
        now: Duration,
        job: JobId,
        threads: u64,
        thread_bytes: u64,
        near: Option<NodeId>,
    ) -> Result<Vec<NodeId>, Wait> {
        let survey = self.survey(now, Aim::Placing);
        let book = self.books.jobs.get(&job).ok_or(Wait::Unknown)?;
        let tenant = survey.tenant(book.tenant).ok_or(Wait::Unknown)?;
        let first = self.books.nodes.values().all(|node| !node.loads.contains_key(&job));
        let new = Newcomers { tenant, need: book.need, threads, thread_bytes, first, near };
        let sites = placement::place(&survey, &self.books, new)?;
        Ok(sites.into_iter().map(|site| survey.sites[site].id).collect())
    }

    fn survey(&mut self, now: Duration, aim: Aim) -> Survey {
        self.books.tidy(now);
        self.orders.tidy(now);
        backlog::pool(&mut self.books);
        let mut survey = Survey::take(now, &self.books, &self.orders, aim);
        account::aim(now, &mut survey, &mut self.books);
        fit::fit(&mut survey);
        survey
    }

    /// Revises weights and orders. Call it at `Plan::next`, and after any change but a report.
    pub fn plan(&mut self, now: Duration) -> Plan {
        let elapsed = now.saturating_sub(self.planned_at);
        debts::settle(self.planned_at, now, &self.planned, &mut self.books);
        account::remember(elapsed, &self.planned, &mut self.books);
        self.books.learn_habits(elapsed);
        lockstep::learn(&mut self.books, elapsed, &self.orders.unsettled_tenants());
        let mut survey = self.survey(now, Aim::Planning);
        let (books, orders) = (&mut self.books, &mut self.orders);

        // A new job's map is drawn at once. After a failover it waits for every node's report.
        let warmed_up = now >= self.started_at + WARM_UP;
        let unsettled = orders.unsettled_tenants();
        retreat::update(now, &survey, books, |at| {
            let is_new = || survey.cells_of(at).all(|cell| !cell.established);
            !unsettled.contains(&survey.tenants[at].id) && (warmed_up || is_new())
        });
        relief::drain(&mut survey, books, orders);

        if warmed_up || books.nodes.values().all(|node| node.has_reported()) {
            roam::review(now, &mut survey, books, orders);
        }
        let mut watchful = false;
        if warmed_up {
            shrink::review(now, &mut survey, books, orders);
            watchful = fill::review(now, &mut survey, books, orders);
            grow::review(now, elapsed, &mut survey, books, orders);
            bridge::review(now, &mut survey, books, orders);
            gather::review(now, &mut survey, books, orders);
            pace::review(now, &mut survey, books, orders);
            level::review(now, &mut survey, books, orders);
        }
        relief::make_room(now, &mut survey, books, orders);

        let (issued, mut poke) = orders.take_news();
        let ids = survey.sites.iter().map(|site| site.id);
        let mut weights = weights::advise(&survey);
        weights::expect(&survey, orders, &mut weights);
        let weights: BTreeMap<_, _> = ids.zip(weights).collect();
        for (node, new) in &weights {
            if weights::differ(self.weights.get(node).map_or(&[], Vec::as_slice), new) {
                poke.insert(*node);
            }
        }
        let ceilings = weights::ceilings(&survey, orders);
        for (node, new) in &ceilings {
            if weights::are_lower(self.ceilings.get(node).map_or(&[], Vec::as_slice), new) {
                poke.insert(*node);
            }
        }
        self.ceilings = ceilings;
        poke.retain(|node| weights.contains_key(node));
        watchful |= books.tenants.values().any(|book| book.patience.is_watching(now));
        let period = match books.jobs.is_empty() {
            true => IDLE_PERIOD,
            false if watchful => WATCHFUL_PERIOD,
            false => BUSY_PERIOD,
        };
        let period = period.max(PERIOD_PER_CELL * survey.cells.len() as u32);
        (self.planned_at, self.planned, self.weights) = (now, survey, weights);
        self.slots.clear();
        Plan { poke: poke.into_iter().collect(), issued, next: now + period }
    }

    pub fn weights(&self, node: NodeId) -> Vec<(TenantId, f64)> {
        self.weights.get(&node).cloned().unwrap_or_default()
    }

    /// The most CPUs that these tenants may have on the node for now, even if the rest stand idle.
    pub fn ceilings(&self, node: NodeId) -> Vec<(TenantId, f64)> {
        self.ceilings.get(&node).cloned().unwrap_or_default()
    }

    pub fn orders(&self, node: NodeId) -> Vec<Order> {
        let under_way = self.orders.from(node).iter().filter(|open| !open.is_done());
        under_way.map(|open| open.order.clone()).collect()
    }

    /// Where the job's threads on a node would go if its tenant shrank, with each node's part.
    /// Empty if they would stay, or if their checkpoints are best left where they are.
    pub fn retreat(&self, node: NodeId, job: JobId) -> Vec<(NodeId, f64)> {
        let Some(job) = self.books.jobs.get(&job) else { return Vec::new() };
        let tenant = self.books.tenants.get(&job.tenant);
        let mut retreat = tenant.map(|tenant| tenant.retreat.of(node)).unwrap_or_default();
        retreat.retain(|(to, _)| {
            self.books.nodes.get(to).is_some_and(|to| !to.draining && to.spec.cpu.meets(job.need))
        });
        retreat
    }

    pub fn shares(&self) -> Vec<Share> {
        let share = |(&tenant, book): (&TenantId, &books::TenantBook)| {
            let (entitled_cpus, used_cpus) = book.account.debt.minute.means();
            let now = self.planned.tenant(tenant).map(|at| &self.planned.tenants[at]);
            Share {
                tenant,
                weight: book.weight,
                entitled_cpus,
                used_cpus,
                entitled_now_cpus: now.map_or(0.0, |now| now.entitled),
                demand_now_cpus: now.map_or(0.0, |now| now.demand),
            }
        };
        self.books.tenants.iter().map(share).collect()
    }
}
