//! A stand-in for the controller's driver, around the shipped directory and leases.

use crate::stewards::Advice;
use crate::world::{CONTROLLER, JOB, LEASE, RANKS, World};
use crate::{Bug, Violation};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{
    Epoch, MIN_EXTENT_BYTES, Member, NodeId, NodeSpec, SessionId, ThreadId, ThreadKey,
};
use tidewater_protocol::directory::{Directory, Outcome, Shown};
use tidewater_protocol::entry::{Entry, Op, Seat};
use tidewater_protocol::leases::Leases;
use tidewater_protocol::warrants::RoundId;

pub struct Controller {
    pub up: bool,
    /// Counts takeovers. A request reaches only the leader that it was sent to.
    pub term: u64,
    pub directory: Directory,
    pub members: BTreeMap<NodeId, Member>,
    pub outcome: Option<Outcome>,
    clock_rate: f64,
    leases: Leases,
    sequences: BTreeMap<Seat, u64>,
    /// What the catalog holds, besides `members`.
    saved: BTreeMap<ThreadId, Entry>,
    pub recoveries: u64,
    last_session: SessionId,
}

impl Controller {
    pub fn new(clock_rate: f64) -> Self {
        let mut directory = Directory::default();
        directory.add_job(JOB, RANKS, MIN_EXTENT_BYTES).expect("the ranks are few");
        let leases = Leases::new(LEASE, SessionId(0), Duration::ZERO);
        let (members, outcome, sequences, saved) = Default::default();
        let mut controller = Self {
            up: true,
            term: 0,
            directory,
            members,
            outcome,
            clock_rate,
            leases,
            sequences,
            saved,
            recoveries: 0,
            last_session: SessionId(0),
        };
        controller.save();
        controller
    }

    fn seats(&self) -> impl Iterator<Item = Seat> + Clone {
        self.members
            .values()
            .filter_map(|member| Some(Seat { node: member.id, session: member.session? }))
    }

    pub fn save(&mut self) {
        let changes = self.directory.take_changes();
        for (key, entry) in changes.entries {
            match entry {
                Some(entry) => self.saved.insert(key.thread, entry),
                None => self.saved.remove(&key.thread),
            };
        }
        self.recoveries =
            changes.tallies.last().map_or(self.recoveries, |(_, tally)| tally.recoveries);
        self.outcome =
            self.outcome.take().or(changes.ended.into_iter().next().map(|(_, outcome)| outcome));
    }

    /// Starts again from the catalog alone.
    pub fn take_over(&mut self, now: Duration) {
        (self.up, self.term) = (true, self.term + 1);
        self.leases = Leases::new(LEASE, self.last_session, now.mul_f64(self.clock_rate));
        (self.directory, self.sequences) = Default::default();
        for seat in Vec::from_iter(self.seats()) {
            self.leases.inherit(seat, LEASE);
            self.directory.open_session(seat);
        }
        self.directory
            .load_job(JOB, MIN_EXTENT_BYTES, self.recoveries, self.saved.clone())
            .expect("no extent is listed twice");
    }

    pub fn join(&mut self, id: NodeId, spec: NodeSpec, now: Duration) -> Option<Seat> {
        let seat = self.leases.join(id, now.mul_f64(self.clock_rate)).ok()?;
        self.last_session = seat.session;
        self.members.insert(
            id,
            Member { id, spec, session: Some(seat.session), draining: false, forgotten: false },
        );
        self.directory.open_session(seat);
        Some(seat)
    }

    pub fn renew(&mut self, seat: Seat, now: Duration) -> bool {
        self.leases.renew(seat, now.mul_f64(self.clock_rate))
    }

    pub fn advice(&self) -> Advice {
        (self.members.clone(), self.recoveries)
    }

    /// Gives the warrants, each with the length of its leases.
    pub fn round(
        &mut self,
        round: RoundId,
        asked: &BTreeSet<Seat>,
        returned: &[Seat],
        now: Duration,
        bug: Option<Bug>,
    ) -> Vec<(Seat, Duration)> {
        let (leases, now) = (&mut self.leases, now.mul_f64(self.clock_rate));
        returned.iter().for_each(|&seat| leases.take_back(seat, round));
        let warrant = |&seat: &Seat| match bug {
            Some(Bug::ForgetWarrants) => leases.renew(seat, now).then_some((seat, LEASE)),
            _ => Some((seat, leases.warrant(seat, round, now)?)),
        };
        asked.iter().filter_map(warrant).collect()
    }

    pub fn sync(
        &mut self,
        seat: Seat,
        sequence: u64,
        everything: bool,
        ops: &[(ThreadKey, Epoch, Op)],
    ) -> Option<Shown> {
        if self.sequences.get(&seat).is_some_and(|seen| *seen >= sequence) {
            return None;
        }
        self.sequences.insert(seat, sequence);
        let shown = self.directory.sync(seat, ops, everything);
        self.save();
        shown
    }
}

impl World {
    pub fn tick_controller(&mut self) {
        self.after(self.controller.leases.tick() / 2, World::tick_controller);
        let controller = &mut self.controller;
        if !controller.up {
            return;
        }
        for seat in controller.leases.expire(self.now.mul_f64(controller.clock_rate)) {
            let node = &self.nodes[seat.node.0 as usize];
            let session = node.session.as_ref().filter(|session| session.seat == seat);
            let is_over = session.is_none_or(|it| it.deadline <= self.now.mul_f64(node.clock_rate));
            self.checker.require(is_over, || Violation::P1(format!("{seat:?} ended in its lease")));
            controller.members.get_mut(&seat.node).expect("it has joined").session = None;
            controller.directory.end_session(seat);
        }
        for key in controller.directory.unplaced().clone() {
            if let Some(seat) = controller.seats().choose(&mut self.rng) {
                controller.directory.place(key, seat);
            }
        }
        controller.save();
    }

    /// Sends a node's request to the leader, and the reply, if there is one, back to that process.
    pub fn ask_controller<R: Clone + 'static>(
        &mut self,
        from: usize,
        request: impl Fn(&mut World) -> Option<R> + 'static,
        on_reply: impl Fn(&mut World, R) + Clone + 'static,
    ) {
        let term = self.controller.term;
        self.call(
            from,
            CONTROLLER,
            move |world| (world.controller.term == term).then(|| request(world))?,
            on_reply,
        );
    }

    pub fn call<R: Clone + 'static>(
        &mut self,
        from: usize,
        to: usize,
        request: impl Fn(&mut World) -> Option<R> + 'static,
        on_reply: impl Fn(&mut World, R) + Clone + 'static,
    ) {
        let boot = self.nodes[from].boot;
        self.send(from, to, move |world| {
            let (Some(reply), on_reply) = (request(world), on_reply.clone()) else { return };
            world.send(to, from, move |world| {
                if world.nodes[from].boot == boot {
                    on_reply(world, reply.clone());
                }
            });
        });
    }
}
