//! A stand-in for the node's driver: the lease, the directory, and running threads.

use crate::Bug;
use crate::chains::{Disk, Writes};
use crate::checker::Violation;
use crate::dispatch::Outgoing;
use crate::guest::Guest;
use crate::stewards::Advice;
use crate::world::{LEASE, NODES, RANKS, TIMEOUT, World, key, ms};
use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;
use tidewater_model::{Cpu, Epoch, Exit, NodeId, NodeSpec, ThreadId, ThreadKey};
use tidewater_protocol::custody::{Custody, Petition, Phase, Verdict};
use tidewater_protocol::durability::{History, Keeper};
use tidewater_protocol::entry::{Entry, Op, Seat};
use tidewater_protocol::holders::Roster;
use tidewater_protocol::job_recovery::Agent;
use tidewater_protocol::thread_io::{Effects, ThreadIo};
use tidewater_protocol::wire::control::{Location, OutputChunk};
use tidewater_protocol::wire::worker::{Command, Event, Need, Packet};

const TICK: Duration = ms(25);

pub struct Node {
    id: NodeId,
    pub up: bool,
    pub paused_until: Duration,
    pub boot: u64,
    pub disk: Disk,
    pub clock_rate: f64,
    next_heartbeat: Duration,
    pub session: Option<Session>,
}

pub struct Session {
    pub seat: Seat,
    /// On the node's own clock.
    pub deadline: Duration,
    pub roster: Roster,
    recoveries: u64,
    pub threads: BTreeMap<ThreadId, Resident>,
    pub outgoing: Outgoing,
    ops: Vec<(ThreadKey, Epoch, Op)>,
    /// The request in flight: its sequence, when it was sent, and how many ops it has.
    syncing: Option<(u64, Duration, usize)>,
    missed_reply: bool,
}

pub struct Resident {
    pub custody: Custody,
    pub entry: Option<Entry>,
    pub copy: Option<Copy>,
    /// The ticket of the move or restore under way, and when it is given up on.
    pub errand: Option<(u64, Duration)>,
}

pub struct Copy {
    pub guest: Guest,
    pub frozen: bool,
    pub keeper: Keeper,
    pub writes: Writes,
    /// What the guest has asked for. It asks again after a move.
    pub wishes: Wishes,
}

#[derive(Default)]
pub struct Wishes {
    children: Vec<(u64, ThreadId)>,
    output: Vec<OutputChunk>,
    exit: Option<Exit>,
    drained: bool,
    watermarks: Option<Op>,
    pub agent: Agent,
}

impl Node {
    pub fn new(at: usize, clock_rate: f64) -> Self {
        let (id, never) = (NodeId(at as u32), Duration::ZERO);
        Self {
            id,
            up: true,
            paused_until: never,
            boot: 0,
            disk: Disk::default(),
            clock_rate,
            next_heartbeat: never,
            session: None,
        }
    }

    fn spec(&self) -> NodeSpec {
        NodeSpec {
            name: String::new(),
            address: String::new(),
            machine: self.id.to_string(),
            rack: String::new(),
            cpus: 1.0,
            memory_bytes: 0,
            link_bits_per_s: None,
            cpu: Cpu { kind: 0, level: 1, can_mask: false },
            pid: 0,
            disk: self.disk.id,
            boot: self.boot,
        }
    }
}

impl Session {
    pub fn petition(&mut self, thread: ThreadId, (epoch, op): Petition) {
        self.ops.push((key(thread), epoch, op));
    }

    pub fn admit(&mut self, thread: ThreadId) -> &mut Resident {
        self.threads.entry(thread).or_insert(Resident {
            custody: Custody::new(self.seat),
            entry: None,
            copy: None,
            errand: None,
        })
    }

    pub fn lose(&mut self, thread: ThreadId) {
        self.lose_as(thread, Op::Lost);
    }

    pub fn lose_as(&mut self, thread: ThreadId, op: Op) {
        let resident = self.admit(thread);
        (resident.copy, resident.errand) = (None, None);
        if let Some(petition) = resident.custody.lose_copy_as(op) {
            self.petition(thread, petition);
        }
    }
}

impl World {
    pub fn session(&mut self, at: usize) -> &mut Session {
        self.nodes[at].session.as_mut().expect("the caller has seen it")
    }

    pub fn resident(&mut self, at: usize, thread: ThreadId) -> Option<&mut Resident> {
        self.nodes[at].session.as_mut()?.threads.get_mut(&thread)
    }

    pub fn copy(&mut self, at: usize, thread: ThreadId) -> Option<&mut Copy> {
        self.resident(at, thread)?.copy.as_mut()
    }

    pub fn clock(&self, at: usize) -> Duration {
        self.now.mul_f64(self.nodes[at].clock_rate)
    }

    fn threads_at(&self, at: usize) -> Vec<ThreadId> {
        self.nodes[at].session.iter().flat_map(|session| session.threads.keys().copied()).collect()
    }

    pub fn tick_node(&mut self, at: usize) {
        self.after(TICK, move |world| world.tick_node(at));
        if !self.nodes[at].up || self.nodes[at].paused_until > self.now {
            return;
        }
        if self.now >= self.nodes[at].next_heartbeat {
            self.nodes[at].next_heartbeat = self.now + LEASE / 5;
            self.heartbeat(at);
        }
        for thread in self.threads_at(at) {
            self.run_thread(at, thread);
            self.serve_wishes(at, thread);
            if !self.has_orders {
                self.consider_moving(at, thread);
            }
        }
        if self.has_orders {
            self.dispatch(at);
        }
        self.poll(at);
        self.sync(at);
    }

    /// Takes the node's threads as far as they can go without running.
    pub fn poll(&mut self, at: usize) {
        for thread in self.threads_at(at) {
            self.expire_errand(at, thread);
            self.start_if_due(at, thread);
            self.serve_suspension(at, thread);
            self.serve_job_recovery(at, thread);
            self.write_if_due(at, thread);
            self.release_if_ready(at, thread);
        }
    }

    fn heartbeat(&mut self, at: usize) {
        let (sent, node) = (self.clock(at), &self.nodes[at]);
        let Some(seat) = node.session.as_ref().map(|session| session.seat) else {
            let (id, spec) = (node.id, node.spec());
            return self.ask_controller(
                at,
                move |world| world.controller.join(id, spec.clone(), world.now),
                move |world, seat| {
                    let (roster, threads, ops, syncing) = Default::default();
                    let session = Session {
                        seat,
                        deadline: Duration::ZERO,
                        roster,
                        recoveries: 0,
                        threads,
                        outgoing: Outgoing::default(),
                        ops,
                        syncing,
                        missed_reply: true,
                    };
                    world.nodes[at].session.get_or_insert(session);
                },
            );
        };
        if self.try_steward(at, seat, sent) {
            return;
        }
        let renew = move |world: &mut World| {
            Some(world.controller.renew(seat, world.now).then(|| world.controller.advice()))
        };
        self.ask_controller(at, renew, move |world, advice| {
            world.on_renewal(at, seat, sent + LEASE, advice)
        });
    }

    /// With no advice, the session is over.
    pub fn on_renewal(&mut self, at: usize, seat: Seat, until: Duration, advice: Option<Advice>) {
        let slot = &mut self.nodes[at].session;
        let Some(session) = slot.as_mut().filter(|it| it.seat == seat && it.deadline < until)
        else {
            return;
        };
        let Some((members, recoveries)) = advice else { return *slot = None };
        session.roster.update(members.into_values());
        (session.deadline, session.recoveries) = (until, recoveries);
    }

    fn sync(&mut self, at: usize) {
        let (now, sequence) = (self.now, self.serial());
        let Some(session) = &mut self.nodes[at].session else { return };
        session.missed_reply |=
            session.syncing.take_if(|(_, sent, _)| now > *sent + TIMEOUT).is_some();
        if session.syncing.is_some() {
            return;
        }
        session.syncing = Some((sequence, now, session.ops.len()));
        let (seat, everything, ops) = (session.seat, session.missed_reply, session.ops.clone());
        self.ask_controller(
            at,
            move |world| world.controller.sync(seat, sequence, everything, &ops),
            move |world, shown| {
                let Some(session) = &mut world.nodes[at].session else { return };
                let Some((.., ops)) = session.syncing.take_if(|(asked, ..)| *asked == sequence)
                else {
                    return;
                };
                session.ops.drain(..ops);
                session.missed_reply = false;
                if shown.everything {
                    session.ops.extend(
                        session.threads.keys().map(|thread| (key(*thread), Epoch(0), Op::Ask)),
                    );
                }
                shown
                    .entries
                    .into_iter()
                    .for_each(|(key, entry)| world.on_entry(at, key.thread, entry));
            },
        );
    }

    fn on_entry(&mut self, at: usize, thread: ThreadId, entry: Option<Entry>) {
        let seat = self.session(at).seat;
        let resident = self.session(at).admit(thread);
        match resident.custody.observe(entry.as_ref()) {
            Some(Verdict::Keep) => {
                let epoch = resident.custody.epoch();
                let copy = resident.copy.as_mut().expect("only a copy is kept");
                copy.guest.io.set_epoch(epoch);
                copy.wishes.agent.repeat();
                self.checker.coverage.settled += 1;
                self.stay(at, thread);
            }
            Some(Verdict::Start | Verdict::Discard) => {
                (resident.copy, resident.errand) = (None, None)
            }
            None => {}
        }
        let resident = self.session(at).admit(thread);
        if resident.custody.phase() == Phase::Absent {
            self.session(at).threads.remove(&thread);
        } else if let Some(entry) = entry
            .filter(|entry| entry.owner == Some(seat) && entry.epoch == resident.custody.epoch())
        {
            let safe = resident.copy.as_mut().and_then(|copy| copy.keeper.observe(&entry));
            resident.entry = Some(entry);
            safe.into_iter().for_each(|safe| self.confirm(at, thread, safe));
        }
    }

    /// Starts a thread from `main`, or from `saved`.
    pub fn start(
        &mut self,
        at: usize,
        thread: ThreadId,
        history: History,
        saved: Option<Guest>,
        log: Option<Vec<u8>>,
    ) {
        let (mut fx, serial) =
            (Effects { now: self.clock(at), ..Effects::default() }, self.serial());
        let is_wide = self.checker.is_wide;
        let resident = self.session(at).admit(thread);
        let (entry, log) = (resident.entry.clone().expect("it is the owner"), log.map(Into::into));
        let guest = match saved {
            Some(mut guest) => {
                guest.io.land(entry.epoch, log, &mut fx);
                guest
            }
            None => {
                let mut io = ThreadIo::new(thread, RANKS, entry.parent, entry.epoch, log, &mut fx);
                if is_wide {
                    io.forgo_replay();
                }
                Guest { io, program: Default::default() }
            }
        };
        let is_behind = !guest.io.watermark().covers(entry.watermark);
        let mut keeper = Keeper::new(history.starting_under(&entry));
        keeper.observe(&entry);
        resident.custody.started();
        resident.errand = None;
        resident.copy = Some(Copy {
            guest,
            frozen: false,
            keeper,
            writes: Writes::new(serial, 0),
            wishes: Wishes::default(),
        });
        self.checker
            .require(!is_behind, || Violation::P2(format!("{thread} is behind its watermark")));
        self.carry_out(at, thread, fx);
        self.serve_job_recovery(at, thread);
    }

    fn may_run(&self, at: usize, thread: ThreadId) -> bool {
        let Some(session) = &self.nodes[at].session else { return false };
        let leased = self.clock(at) < session.deadline || self.bug == Some(Bug::SkipFence);
        leased
            && session
                .threads
                .get(&thread)
                .is_some_and(|it| it.copy.as_ref().is_some_and(|copy| !copy.frozen))
    }

    fn run_thread(&mut self, at: usize, thread: ThreadId) {
        if !self.may_run(at, thread) {
            return;
        }
        let runs = |at: usize| {
            let copy = || self.nodes[at].session.as_ref()?.threads.get(&thread)?.copy.as_ref();
            self.may_run(at, thread) && copy().is_some_and(|it| !it.writes.suspension.is_paused())
        };
        let rival = (0..NODES).find(|&other| other != at && runs(at) && runs(other));
        self.checker.require(rival.is_none(), || {
            Violation::P1(format!("{thread} runs on both {at} and {rival:?}"))
        });
        let (mut fx, wall_ns) = (
            Effects { now: self.clock(at), ..Effects::default() },
            self.clock(at).as_nanos() as u64,
        );
        let session = self.nodes[at].session.as_mut().expect("it may run");
        let copy =
            session.threads.get_mut(&thread).and_then(|it| it.copy.as_mut()).expect("it may run");
        let is_paused = copy.writes.suspension.is_paused();
        if !is_paused {
            self.checker.on_run(thread, &copy.guest.program, copy.keeper.history().incarnation);
        }
        copy.guest.io.recoveries(session.recoveries, &mut fx);
        copy.guest.io.tick(&mut fx);
        if !is_paused
            && let Poll::Ready(page) = copy.guest.step(wall_ns, &mut fx, &mut self.checker)
            && (self.bug != Some(Bug::LoseWrite) || copy.guest.program.step != 50)
        {
            copy.writes.mark(page);
        }
        self.carry_out(at, thread, fx);
    }

    /// Calls the thread's mailbox, unless it is frozen or gone, and does what it asks.
    pub fn with_io(
        &mut self,
        at: usize,
        thread: ThreadId,
        call: impl FnOnce(&mut ThreadIo, &mut Effects),
    ) {
        let mut fx = Effects { now: self.clock(at), ..Effects::default() };
        let Some(copy) = self.copy(at, thread).filter(|copy| !copy.frozen) else { return };
        call(&mut copy.guest.io, &mut fx);
        self.carry_out(at, thread, fx);
    }

    pub fn command(&mut self, at: usize, thread: ThreadId, command: Command) {
        self.with_io(at, thread, |io, fx| io.command(command, fx));
    }

    fn carry_out(&mut self, at: usize, thread: ThreadId, fx: Effects) {
        fx.packets.into_iter().for_each(|packet| self.route(at, packet));
        let (mut needs_child, may_change_recovery) = (false, self.checker.may_change_recovery);
        let mut needs_loan = false;
        let seat = self.session(at).seat;
        let is_replaced = !self.controller.directory.is_live(seat);
        let blames_a_sender = |why: &str| {
            why.contains("sent fewer") && !why.starts_with(&format!("thread {thread} "))
        };
        for event in fx.events {
            let copy = self.copy(at, thread).expect("it has just acted");
            match event {
                Event::Log { from, bytes } => {
                    assert!(copy.keeper.log(from, &bytes), "the log has a gap")
                }
                Event::WantSave { .. } => copy.writes.wanted = true,
                Event::Need(Need::Child) => needs_child = true,
                Event::Need(Need::Loan(_)) => needs_loan = true,
                Event::Spawn { ordinal, child } => copy.wishes.children.push((ordinal, child)),
                Event::Output(chunk) => copy.wishes.output.push(chunk),
                Event::Exited { exit, holds_mail } => {
                    (copy.wishes.exit, copy.wishes.drained) = (Some(exit), !holds_mail)
                }
                Event::Reached { round, log_end } => copy.wishes.agent.on_reached(round, log_end),
                Event::WantRound { after } => copy.wishes.agent.on_want_round(after),
                Event::Vote if may_change_recovery => copy.wishes.agent.on_vote(),
                Event::Vote | Event::Replayed | Event::Shrunk { .. } => {}
                Event::Veto(veto) => copy.wishes.agent.on_veto(veto),
                // A sender may have retired on the word of a newer copy. This one cannot fail the job.
                Event::Broken(why) if is_replaced && blames_a_sender(&why) => {}
                Event::Watermarks(peers) => {
                    copy.wishes.watermarks = Some(Op::RaiseWatermarks(peers))
                }
                Event::Drained => copy.wishes.drained = true,
                other => self
                    .checker
                    .require(false, || Violation::P3(format!("{thread} says {other:?}"))),
            }
        }
        if needs_loan {
            self.command(at, thread, Command::Loan(None));
        }
        if needs_child {
            let child = ThreadId::spawned(self.session(at).seat.session, self.serial());
            self.command(at, thread, Command::Child(Ok(child)));
        }
    }

    /// Goes by the directory, and so is often wrong while a thread moves.
    fn route(&mut self, at: usize, mut packet: Packet) {
        if self.bug == Some(Bug::DropMailInFlight) {
            packet.head.position.iter_mut().for_each(|position| position.captured_cut = 0);
        }
        let (from, to) = (packet.from, packet.to);
        match self.controller.directory.locate(key(to)) {
            Location::At(node, _) => {
                let there = node.0 as usize;
                self.send(at, there, move |world| {
                    world.with_io(there, to, |io, fx| io.packet(packet.clone(), fx))
                });
            }
            Location::Gone => {
                self.send(at, at, move |world| world.with_io(at, from, |io, fx| io.gone(to, fx)))
            }
            Location::Nowhere => {}
        }
    }

    /// Asks, at every tick, for whatever the thread still waits for.
    fn serve_wishes(&mut self, at: usize, thread: ThreadId) {
        let Some(Resident { custody, entry: Some(entry), copy: Some(copy), .. }) =
            self.resident(at, thread)
        else {
            return;
        };
        if !custody.is_settled() {
            return;
        }
        let (epoch, spawned, wishes) = (custody.epoch(), entry.spawned, &mut copy.wishes);
        let recorded = wishes.children.extract_if(.., |(ordinal, _)| *ordinal < spawned).count();
        let mut ops: Vec<_> =
            wishes.children.iter().map(|&(ordinal, child)| Op::Spawn { ordinal, child }).collect();
        ops.extend(
            wishes
                .exit
                .clone()
                .filter(|_| {
                    !entry.exited
                        && entry.committed().is_none()
                        && (wishes.drained || copy.writes.exit_saved)
                })
                .map(Op::Exit),
        );
        ops.extend(wishes.exit.as_ref().filter(|exit| exit.status == 0).map(|_| Op::Finish));
        ops.extend(wishes.watermarks.clone());
        ops.extend(wishes.drained.then_some(Op::Retire));
        // Real nodes let the parents of some children know before the directory does.
        let is_early = wishes.exit.is_some() && entry.parent.is_some() && thread.0 % 2 == 1;
        let (chunks, serial) = (wishes.output.clone(), copy.writes.serial);
        let exited = entry.exited || is_early;
        ops.into_iter().for_each(|op| self.session(at).petition(thread, (epoch, op)));
        if recorded > 0 {
            self.command(at, thread, Command::Spawned(spawned));
        }
        if exited {
            self.command(at, thread, Command::TellParent);
        }
        if chunks.is_empty() {
            return;
        }
        let store = move |world: &mut World| {
            world.controller.directory.entry(key(thread)).filter(|entry| entry.epoch == epoch)?;
            chunks.iter().fold(None, |_, chunk| {
                Some(match world.checker.is_wide {
                    true => world.store_tentative(thread, chunk),
                    false => world.checker.on_output(thread, chunk.offset, &chunk.bytes),
                })
            })
        };
        self.ask_controller(at, store, move |world, stored| {
            let Some(copy) = world.copy(at, thread).filter(|copy| copy.writes.serial == serial)
            else {
                return;
            };
            copy.wishes
                .output
                .retain(|chunk| chunk.offset + chunk.bytes.len() as u64 > stored.offset);
            world.command(at, thread, Command::Stored(stored));
        });
    }
}
