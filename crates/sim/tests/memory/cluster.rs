//! Stand-ins for the drivers. Each node talks to the leader only now and then, so the ledger's view is stale.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{Amount, JobId, NodeId, SessionId, TenantId, ThreadId};
use tidewater_protocol::ledger::{Capacity, Entries, Ledger};
use tidewater_protocol::purse::Purse;
use tidewater_protocol::reservation::Class;
use tidewater_protocol::wire::control::{Grant, Shortage, Want};
use tidewater_scheduler::memory::{self, Group, MemoryShares, Snapshot, SuspendedThread};

const NODES: usize = 4;
const NODE_BYTES: u64 = 240 << 20;
const TENANTS: [TenantId; 3] = [TenantId(0), TenantId(1), TenantId(2)];
const TICK: Duration = Duration::from_millis(250);
const LIMIT: Duration = Duration::from_secs(3 * 3600);
/// Each thread allocates so often, and goes on only when it has heard that the next in its job has got as far.
const STEPS: u64 = 3;

pub struct Cluster {
    seed: u64,
    rng: SmallRng,
    now: Duration,
    /// The weight and the quota of each.
    tenants: BTreeMap<TenantId, (f64, u64)>,
    threads: Vec<Thread>,
    purses: [BTreeMap<TenantId, Purse>; NODES],
    ledger: Ledger,
    shares: MemoryShares,
    saved_bounds: BTreeMap<TenantId, Amount>,
    suspensions: u64,
}

#[derive(Clone, Copy, Debug)]
struct Thread {
    tenant: TenantId,
    job: JobId,
    id: ThreadId,
    is_coupled: bool,
    step_bytes: u64,
    steps: u64,
    /// It hears only while both are in memory.
    heard_steps: u64,
    /// Ticks of work that it has yet to do before its next step.
    work: u32,
    /// `None` while it is suspended or unborn.
    node: Option<usize>,
    is_unborn: bool,
    is_ordered: bool,
    order: u64,
    is_asking: bool,
}

impl Thread {
    fn bytes(&self) -> u64 {
        self.steps * self.step_bytes
    }
}

impl Cluster {
    /// Each job fits the cluster alone, and each quota is just enough for all its tenant's jobs.
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut tenants = BTreeMap::from(TENANTS.map(|id| (id, (rng.random_range(1.0..10.0), 0))));
        let mut threads = Vec::new();
        for job in (0..rng.random_range(2..10)).map(JobId) {
            let (tenant, is_coupled) = (TENANTS[rng.random_range(0..TENANTS.len())], rng.random());
            let ranks = rng.random_range(1..=12_u64);
            let most_bytes = NODE_BYTES * 9 / 10 / ranks.div_ceil(NODES as u64) / STEPS;
            let step_bytes = rng.random_range(most_bytes / 8..=most_bytes);
            tenants.entry(tenant).and_modify(|it| it.1 += ranks * STEPS * step_bytes);
            let first_node = rng.random_range(0..NODES);
            threads.extend((0..ranks).map(|rank| Thread {
                tenant,
                job,
                id: ThreadId(rank),
                is_coupled,
                step_bytes,
                steps: 0,
                heard_steps: 0,
                work: rng.random_range(0..40),
                node: Some((first_node + rank as usize) % NODES),
                is_unborn: false,
                is_ordered: false,
                order: 0,
                is_asking: false,
            }));
        }
        let (now, purses, ledger, shares, saved_bounds, suspensions) = Default::default();
        Self { seed, rng, now, tenants, threads, purses, ledger, shares, saved_bounds, suspensions }
    }

    /// Every other job reserves its first steps, and starts only when all its ranks have room.
    pub fn with_reserves(mut self) -> Self {
        for it in self.threads.iter_mut().filter(|it| it.job.0 % 2 == 1) {
            (it.node, it.is_unborn, it.steps, it.work) =
                (None, true, 1 + it.job.0 % STEPS, it.work + 1);
        }
        self
    }

    /// Returns how many threads were suspended, and how often the leader changed.
    pub fn run(mut self) -> (u64, u64) {
        let mut takeovers = 0;
        self.take_over();
        while !self.threads.is_empty() {
            self.now += TICK;
            assert!(self.now < LIMIT, "seed {}: stuck with {:?}", self.seed, self.threads);
            if self.rng.random_bool(0.001) {
                takeovers += 1;
                self.take_over();
            }
            (0..self.threads.len()).for_each(|index| self.run_thread(index));
            self.end_finished_jobs();
            for node in 0..NODES {
                if self.rng.random_bool(0.7) {
                    self.talk_to_leader(node);
                }
            }
            self.ledger.expire(self.now);
            self.ledger.audit();
            if self.ledger.have_all_reported() {
                self.share_memory();
            }
            for (tenant, (_, quota_bytes)) in &self.tenants {
                let leased =
                    self.purses.iter().filter_map(|it| it.get(tenant)).map(|it| it.leased().bytes);
                let on_disk_bytes = self.bytes(|it| it.tenant == *tenant && it.node.is_none());
                assert!(leased.sum::<u64>() + on_disk_bytes <= *quota_bytes, "seed {}", self.seed);
            }
            assert!((0..NODES).all(|node| self.free_bytes(node) >= 0), "seed {}", self.seed);
        }
        (self.suspensions, takeovers)
    }

    fn take_over(&mut self) {
        (self.ledger, self.shares) = Default::default();
        let (nodes, usable_bytes) = (NODES as u64, NODES as u64 * NODE_BYTES);
        let capacity =
            Capacity { usable_bytes, largest_node_bytes: NODE_BYTES, nodes, ..Capacity::default() };
        self.ledger.set_capacity(capacity);
        for (&tenant, &(_, quota_bytes)) in &self.tenants {
            self.ledger.set_tenant(tenant, "", Amount::bytes(quota_bytes));
        }
        self.saved_bounds.iter().for_each(|(&tenant, &it)| self.ledger.inherit_bound(tenant, it));
        (0..NODES as u32).for_each(|node| self.ledger.inherit(SessionId(node), NODE_BYTES));
        self.threads.clone().iter().for_each(|thread| self.count_entries(thread));
    }

    fn run_thread(&mut self, index: usize) {
        let it = self.threads[index];
        let Some(node) = it.node else { return };
        if it.is_ordered {
            if self.rng.random_bool(0.3) {
                self.finish_suspension(it);
            }
            return;
        }
        let ranks = Vec::from_iter(self.threads.iter().filter(|other| other.job == it.job));
        let next = ranks[(it.id.0 as usize + 1) % ranks.len()];
        let it = Thread { heard_steps: next.node.map_or(it.heard_steps, |_| next.steps), ..it };
        let is_due = it.work == 0 && it.steps < STEPS && it.heard_steps >= it.steps;
        self.threads[index] = it;
        (self.threads[index].work, self.threads[index].is_asking) =
            (it.work.saturating_sub(1), is_due);
        let price = Amount::bytes(it.step_bytes);
        if !is_due || !price.fits_in(self.purse(node, &it).spare()) {
            return;
        }
        let holds_it = |&to: &usize| self.free_bytes(to) >= (it.bytes() + it.step_bytes) as i64;
        if self.free_bytes(node) >= it.step_bytes as i64 {
            self.purse(node, &it).spend(it.job, price);
            let work = self.rng.random_range(1..80);
            self.threads[index] = Thread { steps: it.steps + 1, work, is_asking: false, ..it };
        } else if let Some(to) = (0..NODES).find(holds_it) {
            self.relocate(index, Some(to));
        }
    }

    fn finish_suspension(&mut self, saved: Thread) {
        for index in 0..self.threads.len() {
            let it = self.threads[index];
            if it.job == saved.job && (it.is_coupled || it.id == saved.id) {
                self.suspensions += 1;
                self.threads[index] = Thread { is_ordered: false, order: self.suspensions, ..it };
                self.relocate(index, None);
            }
        }
    }

    /// Whoever takes over a thread's charge tells the leader before the other gives it up.
    fn relocate(&mut self, index: usize, to: Option<usize>) {
        let (it, from) =
            (self.threads[index], std::mem::replace(&mut self.threads[index].node, to));
        if let Some(to) = to {
            self.purse(to, &it).bring(it.job, Amount::bytes(it.bytes()));
            self.sync(to, &[]);
        }
        self.count_entries(&it);
        if let Some(from) = from {
            self.purse(from, &it).hand_over(it.job, Amount::bytes(it.bytes()));
            self.sync(from, &[]);
        }
    }

    fn end_finished_jobs(&mut self) {
        let all = self.threads.clone();
        let has_ended =
            |job| all.iter().all(|it| it.job != job || (it.steps, it.work) == (STEPS, 0));
        self.threads.retain(|it| !has_ended(it.job));
        for it in all.iter().filter(|it| has_ended(it.job)) {
            self.ledger.remove_job(it.job);
            if let Some(node) = it.node {
                self.purse(node, it).hand_over(it.job, Amount::bytes(it.bytes()));
            }
        }
    }

    fn talk_to_leader(&mut self, node: usize) {
        for (tenant, class) in self.ledger.heartbeat(SessionId(node as u32), true, self.now) {
            self.purses[node]
                .get_mut(&tenant)
                .filter(|_| class == Class::Spare)
                .into_iter()
                .for_each(Purse::trim);
        }
        self.sync(node, &[]);
        for index in 0..self.threads.len() {
            let it = self.threads[index];
            let need = Amount::bytes(it.step_bytes) - self.purse(node, &it).spare();
            if it.node == Some(node) && it.is_asking && !it.is_ordered && need != Amount::ZERO {
                let (Thread { tenant, job, .. }, extra) = (it, Amount::bytes(64 << 20));
                let first_asked = (job.0 << 32 | it.id.0) * STEPS + it.steps;
                self.sync(
                    node,
                    &[Want { tenant, job, need, extra, first_asked, is_essential: true }],
                );
                self.run_thread(index);
            }
        }
    }

    fn sync(&mut self, node: usize, wants: &[Want]) {
        let rows = |(&tenant, purse): (&TenantId, &Purse)| {
            purse.reservations(tenant, Class::Spare, &BTreeMap::new())
        };
        let held = Vec::from_iter(self.purses[node].iter().flat_map(rows));
        let grants = self.ledger.sync(SessionId(node as u32), &held, wants, self.now);
        self.saved_bounds.extend(self.ledger.take_changed_bounds());
        for (want, grant) in wants.iter().zip(grants) {
            match grant {
                Grant::Granted(amount) => {
                    self.purses[node].entry(want.tenant).or_default().deposit(amount)
                }
                Grant::Later(_) => {}
                Grant::Refused(why) => panic!("seed {}: {why}", self.seed),
            }
        }
    }

    fn share_memory(&mut self) {
        let snapshot = self.snapshot();
        let plan = self.shares.plan(&snapshot);
        assert!(plan.hopeless.is_empty(), "seed {}: {plan:?} for {:?}", self.seed, self.threads);
        for group in plan.suspend.iter().map(|&(index, _)| &snapshot.groups[index]) {
            let is_meant =
                |it: &Thread| it.job == group.job && (it.is_coupled || Some(it.id) == group.thread);
            self.threads.iter_mut().for_each(|it| it.is_ordered |= is_meant(it));
        }
        for (&job, places) in &plan.resume {
            for &(id, node) in places {
                let index =
                    self.threads.iter().position(|it| (it.job, it.id) == (job, id)).unwrap();
                self.relocate(index, Some(node.0 as usize));
            }
        }
        self.ledger.set_earmarks(plan.earmarks);
        for (&job, it) in snapshot.jobs.iter().filter(|it| it.1.unborn_threads > 0) {
            if self.rng.random_bool(0.1) && it.unborn_bytes <= self.ledger.soon_free_bytes_for(job)
            {
                self.place_ranks(job, it.unborn_threads, it.unborn_bytes / it.unborn_threads);
            }
        }
    }

    fn place_ranks(&mut self, job: JobId, ranks: u64, each_bytes: u64) {
        let places =
            |node| std::iter::repeat_n(node, self.free_bytes(node) as usize / each_bytes as usize);
        let places = Vec::from_iter((0..NODES).flat_map(places));
        if places.len() as u64 >= ranks {
            let first = self.threads.iter().position(|it| it.job == job).unwrap();
            for (index, node) in (first..first + ranks as usize).zip(places) {
                self.threads[index].is_unborn = false;
                self.relocate(index, Some(node));
            }
        }
    }

    fn snapshot(&self) -> Snapshot {
        let node = |at: usize| memory::Node {
            id: NodeId(at as u32),
            memory_bytes: NODE_BYTES,
            free_bytes: self.free_bytes(at),
            suspending_bytes: self.bytes(|it| it.node == Some(at) && it.is_ordered),
            is_open: true,
            has_orders: false,
        };
        let (pool_bytes, spare) = (self.ledger.pool_bytes(), self.ledger.usage(None)[Class::Spare]);
        let mut snapshot = Snapshot {
            now_s: self.now.as_secs_f64(),
            pool_bytes,
            free_bytes: (pool_bytes + spare.bytes) as i64 - self.ledger.taken_bytes() as i64,
            nodes: (0..NODES).map(node).collect(),
            ..Snapshot::default()
        };
        let mut threads = self.threads.clone();
        threads.sort_by_key(|it| it.order);
        for it in threads {
            let job = snapshot
                .jobs
                .entry(it.job)
                .or_insert(memory::Job { is_idle: true, ..<_>::default() });
            (job.tenant, job.weight) = (it.tenant, self.tenants[&it.tenant].0);
            (job.is_coupled, job.may_suspend) = (it.is_coupled, true);
            job.is_suspending |= it.is_ordered;
            match it.node {
                None if it.is_unborn => {
                    job.unborn_threads += 1;
                    job.unborn_bytes += it.bytes();
                }
                None => {
                    job.suspended.push(SuspendedThread {
                        id: it.id,
                        bytes: it.bytes(),
                        holders: Vec::new(),
                    });
                    job.suspended_bytes += it.bytes().max(1);
                }
                Some(node) if !it.is_ordered => {
                    job.resident_bytes += it.bytes();
                    job.is_idle &= it.work == 0;
                    let thread = Some((it.id, it.bytes()));
                    let shortage =
                        Shortage { job: it.job, thread, bytes: it.step_bytes, has_quota: false };
                    job.shortages.extend(it.is_asking.then_some((node, shortage)));
                    let (thread, each_bytes, is_idle) = (Some(it.id), it.bytes(), it.work == 0);
                    snapshot.groups.push(Group {
                        job: it.job,
                        node,
                        thread,
                        threads: 1,
                        each_bytes,
                        worker_bytes: 0,
                        is_idle,
                    });
                }
                Some(_) => {}
            }
        }
        snapshot.jobs.values_mut().for_each(|job| job.awaits_peers = job.is_idle);
        snapshot
    }

    fn count_entries(&mut self, of: &Thread) {
        let on_disk_bytes = self.bytes(|it| it.job == of.job && it.node.is_none());
        let entries =
            Entries { born: Amount::ZERO, suspended: Amount::bytes(on_disk_bytes), on_disk_bytes };
        self.ledger.set_job(of.job, of.tenant, entries, 0);
    }

    fn purse(&mut self, node: usize, of: &Thread) -> &mut Purse {
        self.purses[node].entry(of.tenant).or_default()
    }

    fn free_bytes(&self, node: usize) -> i64 {
        NODE_BYTES as i64 - self.bytes(|it| it.node == Some(node)) as i64
    }

    fn bytes(&self, counts: impl Fn(&Thread) -> bool) -> u64 {
        self.threads.iter().filter(|it| counts(it)).map(Thread::bytes).sum()
    }
}
