//! Virtual time, and a network that loses, delays and repeats.

use crate::Bug;
use crate::checker::{Checker, Coverage, Violation};
use crate::controller::Controller;
use crate::node::Node;
use crate::stewards::Steward;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;
use tidewater_model::{JobId, ThreadId, ThreadKey};

pub const JOB: JobId = JobId(1);
pub const RANKS: u64 = 3;
pub const NODES: usize = 4;
/// The controller's place on the network.
pub const CONTROLLER: usize = NODES;
pub const LEASE: Duration = ms(400);
/// How long anyone waits for a reply.
pub const TIMEOUT: Duration = ms(150);
/// After this there are no new faults, and the job must finish.
pub const STORM: Duration = ms(6_000);
const LIMIT: Duration = ms(180_000);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn key(thread: ThreadId) -> ThreadKey {
    ThreadKey { job: JOB, thread }
}

type Event = Rc<dyn Fn(&mut World)>;

pub struct World {
    pub now: Duration,
    pub rng: SmallRng,
    pub bug: Option<Bug>,
    pub nodes: Vec<Node>,
    pub controller: Controller,
    pub stewards: Vec<Steward>,
    pub checker: Checker,
    /// Directions in which nothing gets through.
    pub cut: BTreeSet<(usize, usize)>,
    /// The node whose disk may be wiped or turned back.
    pub unlucky: usize,
    /// The tickets of the offers that have been delivered.
    pub offers: BTreeSet<u64>,
    /// Threads move on orders, by way of the dispatcher, and not one by one.
    pub has_orders: bool,
    pub tentative: BTreeMap<ThreadId, crate::wide::Store>,
    loss: f64,
    events: BTreeMap<(Duration, u64), Event>,
    serial: u64,
}

impl World {
    pub fn new(seed: u64, bug: Option<Bug>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            now: Duration::ZERO,
            bug,
            nodes: (0..NODES).map(|at| Node::new(at, rng.random_range(0.96..1.04))).collect(),
            controller: Controller::new(rng.random_range(0.96..1.04)),
            stewards: Vec::new(),
            checker: Checker::default(),
            cut: BTreeSet::new(),
            offers: BTreeSet::new(),
            has_orders: false,
            tentative: BTreeMap::new(),
            unlucky: rng.random_range(0..NODES),
            loss: [0.0, 0.01, 0.05][rng.random_range(0..3)],
            events: BTreeMap::new(),
            serial: 0,
            rng,
        }
    }

    pub fn run(mut self) -> Result<Coverage, Violation> {
        (0..NODES).for_each(|at| self.tick_node(at));
        self.tick_controller();
        self.schedule_fault();
        while self.controller.outcome.is_none() && self.now < LIMIT {
            let ((when, _), event) = self.events.pop_first().expect("ticks never end");
            self.now = when;
            event(&mut self);
            self.checker.verdict()?;
        }
        self.checker.finish(self.controller.outcome.as_ref())
    }

    pub fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn after(&mut self, delay: Duration, event: impl Fn(&mut World) + 'static) {
        self.schedule(delay, Rc::new(event));
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        let serial = self.serial();
        self.events.insert((self.now + delay, serial), event);
    }

    /// Runs `handler` at `to` no times, once or twice, some time from now.
    pub fn send(&mut self, from: usize, to: usize, handler: impl Fn(&mut World) + 'static) {
        let stormy = self.now < STORM && from != to;
        if self.cut.contains(&(from, to)) || (stormy && self.rng.random_bool(self.loss)) {
            return;
        }
        let handler: Event = Rc::new(handler);
        for _ in 0..1 + u32::from(stormy && self.rng.random_bool(self.loss)) {
            let longest_us =
                if stormy && self.rng.random_bool(self.loss) { 900_000 } else { 12_000 };
            let (delay, handler) =
                (Duration::from_micros(self.rng.random_range(100..longest_us)), handler.clone());
            self.after(delay, move |world| world.deliver(to, handler.clone()));
        }
    }

    fn deliver(&mut self, to: usize, handler: Event) {
        match self.nodes.get(to) {
            None if self.controller.up || to > CONTROLLER => handler(self),
            Some(node) if node.up && node.paused_until > self.now => {
                self.after(node.paused_until - self.now, move |world| {
                    world.deliver(to, handler.clone())
                });
            }
            Some(node) if node.up => {
                handler(self);
                self.poll(to);
            }
            _ => {}
        }
    }
}
