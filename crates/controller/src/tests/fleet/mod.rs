//! The shipped `State` and planner among stand-in nodes, with no sockets, disks or sleeps.
//!
//! It does what [`Leader`](crate::leader::Leader) does. The lock has a core, the planner another, and a commit takes 3 ms.
//! Replies do not wait for their commits, and nothing is encoded for the wire, so every rate is an upper bound.

mod clock;
mod measure;
mod node;
mod stories;

use crate::clock::Clock;
use crate::records::{Key, Writes};
use crate::state::{Admission, Batch, Scope, Settings, State};
use clock::VirtualClock;
use node::{News, Node};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Change;
use tidewater_model::api::TenantChange;
use tidewater_model::{
    Digest, Exit, Extent, JobId, JobSpec, NodeId, NodeSpec, Recovery, TenantId, ThreadKey,
};
use tidewater_protocol::cells::DEFAULT_CELL_NODES;
use tidewater_protocol::entry::Op;
use tidewater_protocol::lineage::ClusterId;
use tidewater_protocol::wire::control::Reply;
use tidewater_protocol::wire::peer::Notice;
use tidewater_scheduler::{Plan, Planner};
use tidewater_worker::program::Footprint;

const SECOND: Duration = Duration::from_secs(1);
const COMMIT_TAKES: Duration = Duration::from_millis(3);
const TICK: Duration = Duration::from_millis(20);
/// Each of three controllers is swept every 5 s.
const SWEEP_EVERY: Duration = Duration::from_millis(1667);
/// Twice as often in the leader's own cell.
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// So long that a leader which falls behind is measured, and does not lose its nodes.
const LEASE: Duration = Duration::from_secs(60);
const SUBMISSIONS_AT_ONCE: usize = 64;
const RACK_NODES: usize = 40;
const THREAD_BYTES: u64 = 8 << 20;

/// A job, as its client submits it and as nodes pretend to run it.
#[derive(Clone, Copy)]
struct Load {
    tenant: TenantId,
    ranks: u64,
    is_busy: bool,
    /// `None`: for ever.
    lasts: Option<Duration>,
    due_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    count: u32,
    total: Duration,
    longest: Duration,
}

/// What has happened since it was last taken.
#[derive(Default)]
struct Record {
    costs: BTreeMap<&'static str, Cost>,
    lock_held: Duration,
    /// How long each thread of a job that ends had waited to start.
    waits: Vec<Duration>,
}

struct Planning {
    began: Duration,
    ends: Duration,
    planner: Box<Planner>,
    plan: Plan,
}

struct Fleet {
    state: State,
    settings: Settings,
    term: u64,
    clock: Arc<VirtualClock>,
    catalog: BTreeMap<Vec<u8>, Vec<u8>>,
    commit: Option<(Duration, Vec<Change>, Batch)>,
    planning: Option<Planning>,
    next_tick: Duration,
    next_sweep: Duration,
    /// In the order of their ids.
    nodes: Vec<Node>,
    places: BTreeMap<String, usize>,
    to_report: BTreeSet<usize>,
    to_sync: BTreeSet<usize>,
    unsubmitted: VecDeque<Load>,
    loads: BTreeMap<JobId, Load>,
    exits: BTreeSet<(Duration, usize, ThreadKey)>,
    /// How many times a thread has come to a node, and how many are on one now.
    arrivals: u64,
    threads: u64,
    record: Record,
}

impl Fleet {
    /// In one that `is_measured`, work takes its CPU time, and no audits run. Otherwise it takes none.
    fn new(nodes: usize, is_measured: bool) -> Self {
        let clock = Arc::new(VirtualClock::new(is_measured));
        let settings = Settings {
            address: "leader".into(),
            lease: LEASE,
            cell_nodes: NonZeroU32::MAX,
            keep_ended_jobs: None,
            forget_after: 3600 * SECOND,
            clock: clock.clone(),
            audits: !is_measured,
        };
        let mut founding = Writes::default();
        founding.put(Key::Cluster, &ClusterId(1));
        let saved = Vec::from_iter(founding.take().into_iter().map(|(key, it)| (key, it.unwrap())));
        let mut fleet = Self {
            state: State::load(&saved, 1, &settings, clock.now()).unwrap(),
            settings,
            term: 1,
            catalog: saved.into_iter().collect(),
            commit: None,
            planning: None,
            next_tick: clock.now(),
            next_sweep: clock.now(),
            clock,
            nodes: Vec::new(),
            places: BTreeMap::new(),
            to_report: BTreeSet::new(),
            to_sync: BTreeSet::new(),
            unsubmitted: VecDeque::new(),
            loads: BTreeMap::new(),
            exits: BTreeSet::new(),
            arrivals: 0,
            threads: 0,
            record: Record::default(),
        };
        (0..nodes).for_each(|at| fleet.add_node(REPORT_EVERY.mul_f64(at as f64 / nodes as f64)));
        fleet
    }

    fn add_node(&mut self, first_report_in: Duration) {
        let at = self.nodes.len();
        let spec = NodeSpec {
            cpus: 128.0,
            memory_bytes: 256 << 30,
            disk: at as u64 + 1,
            rack: format!("r{}", at / RACK_NODES),
            ..super::spec(&format!("n{at}"), 1)
        };
        self.places.insert(spec.contact(), at);
        let reply = self.decide("join", |state| state.join(spec.clone(), &Default::default()));
        let Reply::Joined { seat, position, .. } = reply else { panic!("{reply:?}") };
        let reported_at = self.clock.now() + first_report_in - REPORT_EVERY;
        self.nodes.push(Node::new(spec, seat, position, reported_at));
        self.to_sync.insert(at);
    }

    /// Returns a busy job of one rank, which is due now and never ends.
    fn add_tenant(&mut self, name: &str, weight: f64) -> Load {
        let change = TenantChange { weight: Some(weight), ..Default::default() };
        let tenant = self.decide("add a tenant", |state| {
            state.add_tenant(name, &change).unwrap();
            state.tenant_for(Scope::Admin, Some(name)).unwrap()
        });
        Load { tenant, ranks: 1, is_busy: true, lasts: None, due_at: self.clock.now() }
    }

    /// Returns whether `is_done` before the time was up.
    fn run_until(&mut self, most: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.clock.now() + most;
        while self.clock.now() < deadline && !is_done(self) {
            self.step();
        }
        is_done(self)
    }

    fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    fn is_saved_and_synced(&self) -> bool {
        self.to_sync.is_empty() && self.commit.is_none() && !self.state.has_unsaved()
    }

    /// Replaces the leader by one that has only the catalog. Call it when all that nodes were shown is saved.
    fn fail_over(&mut self) {
        (self.commit, self.planning, self.term) = (None, None, self.term + 1);
        let (saved, now) = (Vec::from_iter(self.catalog.clone()), self.clock.now());
        let (settings, term) = (self.settings.clone(), self.term);
        self.state = self.lock("load", |_| State::load(&saved, term, &settings, now).unwrap());
        self.to_sync.extend(0..self.nodes.len());
    }

    /// The node says nothing more. Returns how many threads it had.
    fn silence(&mut self, at: usize) -> u64 {
        self.nodes[at].is_silent = true;
        let lost = take(&mut self.nodes[at].threads).values().map(|it| it.len() as u64).sum();
        self.threads -= lost;
        lost
    }

    /// Returns how many of the job's threads have begun to move.
    fn begin_moves(&mut self, from: usize, job: JobId, NodeId(to): NodeId, most: u64) -> u64 {
        let to = self.nodes[to as usize - 1].seat;
        self.to_sync.insert(from);
        self.nodes[from].begin_moves(job, to, most)
    }

    fn step(&mut self) {
        let began = self.clock.now();
        self.keep_planning();
        self.keep_saving();
        if self.clock.now() >= self.next_tick {
            self.decide("tick", State::tick);
            self.next_tick = self.clock.now() + TICK;
        }
        if self.clock.now() >= self.next_sweep {
            self.decide("sweep", |state| state.stored_items());
            self.next_sweep = self.clock.now() + SWEEP_EVERY;
        }
        let now = self.clock.now();
        while let Some(&(_, at, key)) = self.exits.first().filter(|(due, ..)| *due <= now) {
            self.exits.pop_first();
            let node = &mut self.nodes[at];
            if let Some(&epoch) = node.threads.get(&key.job).and_then(|it| it.get(&key.thread)) {
                node.ops.push((key, epoch, Op::Exit(Exit { status: 0, reason: None })));
                self.to_sync.insert(at);
            }
        }
        self.to_report.extend((0..self.nodes.len()).filter(|&at| {
            let is_leaders = at < DEFAULT_CELL_NODES.get() as usize;
            now >= self.nodes[at].reported_at + REPORT_EVERY / if is_leaders { 2 } else { 1 }
        }));
        take(&mut self.to_report).into_iter().for_each(|at| self.report(at));
        take(&mut self.to_sync).into_iter().for_each(|at| self.sync(at));
        // A submission waits for the planner.
        for _ in 0..if self.planning.is_none() { SUBMISSIONS_AT_ONCE } else { 0 } {
            let Some(load) = self.unsubmitted.pop_front_if(|it| it.due_at <= now) else { break };
            self.submit(load);
        }
        if self.clock.now() == began {
            self.clock.advance(Duration::from_millis(1));
        }
    }

    fn time<T>(&mut self, what: &'static str, work: impl FnOnce(&mut State) -> T) -> (T, Duration) {
        let (value, took) = self.clock.time(|| work(&mut self.state));
        let Cost { count, total, longest } = self.record.costs.entry(what).or_default();
        (*count, *total, *longest) = (*count + 1, *total + took, took.max(*longest));
        (value, took)
    }

    fn lock<T>(&mut self, what: &'static str, work: impl FnOnce(&mut State) -> T) -> T {
        let (value, took) = self.time(what, work);
        self.record.lock_held += took;
        self.clock.advance(took);
        value
    }

    fn decide<T>(&mut self, what: &'static str, decision: impl FnOnce(&mut State) -> T) -> T {
        self.state.set_time(self.clock.now());
        let value = self.lock(what, decision);
        let pokes = self.lock("settle", |state| {
            state.settle();
            state.take_pokes()
        });
        for (contact, notice) in pokes.into_values().flatten() {
            let Notice::Poke { heartbeat, sync } = notice else { panic!("{notice:?}") };
            self.to_report.extend(heartbeat.then_some(self.places[&contact]));
            self.to_sync.extend(sync.then_some(self.places[&contact]));
        }
        value
    }

    fn keep_planning(&mut self) {
        let now = self.clock.now();
        if let Some(Planning { began, mut planner, plan, .. }) =
            self.planning.take_if(|it| it.ends <= now)
        {
            let missed = self.state.take_missed_inputs();
            self.time("catch up (no lock)", |_| missed.into_iter().for_each(|it| it(&mut planner)));
            self.decide("apply a plan", |state| state.apply_plan(planner, plan, began));
        } else if self.state.is_plan_due() {
            let mut planner = self.state.lend_planner();
            let (plan, took) = self.time("plan (no lock)", |_| planner.plan(now));
            self.planning = Some(Planning { began: now, ends: now + took, planner, plan });
        }
    }

    fn keep_saving(&mut self) {
        let now = self.clock.now();
        if let Some((_, writes, batch)) = self.commit.take_if(|(ends, ..)| *ends <= now) {
            for (key, value) in writes {
                match value {
                    Some(value) => self.catalog.insert(key, value),
                    None => self.catalog.remove(&key),
                };
            }
            self.decide("publish", |state| state.publish(batch));
        }
        if self.commit.is_none() && self.state.has_unsaved() {
            let (writes, batch) = self.lock("take a batch", State::take_batch).unwrap();
            self.commit = Some((self.clock.now() + COMMIT_TAKES, writes, batch));
        }
    }

    fn report(&mut self, at: usize) {
        let (nodes, node) = (self.nodes.len() as u64, &mut self.nodes[at]);
        if node.is_silent {
            return;
        }
        let (name, heartbeat) =
            (node.spec.name.clone(), node.heartbeat(self.clock.now(), &self.loads, nodes));
        let advice = self.decide("heartbeat", |state| state.heartbeat(&name, heartbeat));
        let advice = advice.expect("a node that reports keeps its lease");
        self.to_sync.extend(advice.has_news.then_some(at));
        for (job, to, threads) in self.nodes[at].follow(advice) {
            if self.loads[&job].lasts.is_none() {
                self.begin_moves(at, job, to, threads);
            }
        }
    }

    fn sync(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        if node.is_silent {
            return;
        }
        let (name, sync) = (node.spec.name.clone(), node.sync());
        let reply = self.decide("sync", |state| state.sync(&name, &sync));
        let Reply::Sync(synced) = reply else { panic!("{reply:?}") };
        let now = self.clock.now();
        for (key, entry) in synced.entries {
            let Load { lasts, due_at, .. } = self.loads[&key.job];
            let other = (at + RACK_NODES + 1 + key.thread.0 as usize % 4) % self.nodes.len();
            let holders = lasts.is_none().then(|| [at, other].map(|it| self.nodes[it].as_holder()));
            match self.nodes[at].learn(key, entry, holders) {
                Some(News::Arrived) => {
                    (self.arrivals, self.threads) = (self.arrivals + 1, self.threads + 1);
                    self.record.waits.extend(lasts.map(|_| now - due_at));
                    self.exits.extend(lasts.map(|lasts| (now + lasts, at, key)));
                }
                Some(News::Left) => {
                    self.threads -= 1;
                    // The job's success is held until the node has let go of it.
                    self.to_sync.extend(lasts.map(|_| at));
                }
                None => {}
            }
        }
        self.to_sync.extend((!self.nodes[at].ops.is_empty()).then_some(at));
    }

    fn submit(&mut self, load: Load) {
        let admission = admission(load, self.loads.len() as u64);
        let admitted = self.decide("admit", |state| {
            state.check_records(load.tenant, 1, 0)?;
            state.admit(&admission, false)
        });
        match admitted {
            Ok(id) => {
                self.loads.insert(id, load);
                self.decide("show a job", |state| state.job(id));
            }
            Err(crate::error::Error::Unavailable(_)) => self.unsubmitted.push_front(load),
            Err(refusal) => panic!("{refusal}"),
        }
    }
}

fn admission(load: Load, serial: u64) -> Admission {
    let spec = JobSpec {
        name: "program".into(),
        program: Digest([7; 32]),
        args: [].into(),
        env: [].into(),
        inputs: [].into(),
        ranks: load.ranks,
        memory_cap_bytes: None,
        checkpoint_every: Some(600 * SECOND),
        recovery: Some(Recovery::Thread),
        has_remote_inputs: false,
        cpus: 1,
        publishes: false,
    };
    let footprint = Footprint {
        birth_bytes: 1 << 20,
        home_bytes: Extent::class_for(2 * THREAD_BYTES).unwrap(),
        uses_mpi_alone: false,
        is_dynamic: false,
        is_fixed: false,
    };
    Admission {
        tenant: load.tenant,
        key: format!("{serial:032x}"),
        spec,
        footprint,
        reserve_bytes: 0,
        seed: blake3::hash(&serial.to_le_bytes()).into(),
        one_cpu_kind: false,
        terms: Default::default(),
        queues: false,
        after: Vec::new(),
        stores: None,
    }
}
