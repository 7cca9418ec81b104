//! Everything around a job's threads, on virtual time: a bad network, slow disks, moves and crashes.
//!
//! It panics as soon as a thread takes back anything that it let out, passes a bound, or hangs.

use super::program::Program;
use crate::recovery::{Watermark, lost_state};
use crate::thread_io::{Effects, Luggage, Note, ThreadIo};
use crate::wire::worker::{Command, Event, Loan, Need, Packet, Purpose};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{Epoch, SessionId, ThreadId};

pub struct World {
    pub weather: Weather,
    pub now: Duration,
    pub threads: BTreeMap<ThreadId, Thread>,
    pub counts: Counts,
    pub broken: Option<String>,
    rng: StdRng,
    ranks: u64,
    agenda: BTreeMap<(Duration, u64), (ThreadId, Due)>,
    serial: u64,
    recoveries: u64,
    inline: BTreeMap<ThreadId, (ThreadIo, Program)>,
    /// Every fragment that has left a thread, by sender, receiver, port and number.
    fragments: BTreeMap<(ThreadId, ThreadId, u64, u64), Bytes>,
}

/// Chances for each packet, and for each thing that happens to a thread.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    pub straggle: f64,
    pub moves: f64,
    pub crashes: f64,
    pub captures: f64,
    /// A planted bug: a crash loses the log.
    pub forgetful_log: bool,
    /// The programs escape the log, so it is for the threads to notice that messages changed.
    pub escapes: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub packets: u64,
    pub payload_bytes: u64,
    pub log_bytes: u64,
    pub checkpoints: u64,
    pub moves: u64,
    pub crashes: u64,
    pub inlined: u64,
    pub largest_inbox_bytes: u64,
    pub largest_outbox_bytes: u64,
    pub longest_log_bytes: u64,
}

pub struct Thread {
    /// `None` while it waits to be restored, and once it has retired.
    pub io: Option<ThreadIo>,
    pub program: Program,
    pub output: Vec<u8>,
    pub children: Vec<ThreadId>,
    pub retired: bool,
    parent: Option<ThreadId>,
    epoch: Epoch,
    blocked: bool,
    alarm: Option<Duration>,
    saved: Checkpoint,
    /// From the thread's birth. What is before `saved.log_end` means nothing.
    log: Vec<u8>,
    saving: bool,
    wants_save: bool,
    luggage: Luggage,
    watermark: Watermark,
}

#[derive(Clone)]
struct Checkpoint {
    /// `None`: its birth.
    record: Option<Vec<u8>>,
    program: Program,
    log_end: usize,
}

enum Due {
    Packet(Packet),
    Gone(ThreadId),
    Recoveries,
    Restore,
    /// Cancelled if the thread has moved or crashed since this epoch.
    Local(Epoch, Local),
}

enum Local {
    Run,
    Tick,
    RunInline(ThreadId),
    Request(Event),
    Answer(Command),
    Written(Box<Checkpoint>),
}

impl World {
    pub fn new(seed: u64, weather: Weather, programs: impl IntoIterator<Item = Program>) -> Self {
        let programs = Vec::from_iter(programs);
        let mut world = Self {
            weather,
            now: Duration::ZERO,
            threads: BTreeMap::new(),
            counts: Counts::default(),
            broken: None,
            rng: StdRng::seed_from_u64(seed),
            ranks: programs.len() as u64,
            agenda: BTreeMap::new(),
            serial: 0,
            recoveries: 0,
            inline: BTreeMap::new(),
            fragments: BTreeMap::new(),
        };
        for (rank, program) in (0..).zip(programs) {
            world.bear(ThreadId(rank), None, program);
        }
        world
    }

    /// Runs until every thread has retired and nothing is left to happen, or one is broken.
    pub fn run(&mut self) {
        self.run_for(Duration::from_secs(100_000));
        let stuck = self.threads.iter().filter(|(_, thread)| !thread.retired);
        let stuck = Vec::from_iter(stuck.map(|(id, thread)| (id, thread.program.calls.front())));
        assert!(self.broken.is_some() || stuck.is_empty(), "these never retired: {stuck:?}");
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= end)
            && self.broken.is_none()
        {
            let ((at, _), (id, due)) = entry.remove_entry();
            self.now = at;
            self.happen(id, due);
        }
    }

    pub fn crash(&mut self, id: ThreadId) {
        let thread = self.thread(id);
        if thread.io.take().is_some() {
            thread.epoch = thread.epoch.settled();
            let returned = thread.program.checkpoints_returned;
            assert!(
                returned <= thread.saved.program.checkpoints_returned + 1,
                "rolled back too far"
            );
            self.counts.crashes += 1;
            self.recoveries += 1;
            self.within(300_000, id, Due::Restore);
            for other in Vec::from_iter(self.threads.keys().copied()) {
                self.within(500_000, other, Due::Recoveries);
            }
        }
    }

    fn happen(&mut self, id: ThreadId, due: Due) {
        let recoveries = self.recoveries;
        match due {
            Due::Packet(packet) if self.thread(id).retired => {
                self.within(5_000, packet.from, Due::Gone(id));
            }
            Due::Packet(packet) => self.act(id, |io, _, fx| io.packet(packet, fx)),
            Due::Gone(peer) => self.act(id, |io, _, fx| io.gone(peer, fx)),
            Due::Recoveries => self.act(id, |io, _, fx| io.recoveries(recoveries, fx)),
            Due::Restore => {
                let thread = self.threads.get_mut(&id).unwrap();
                let Checkpoint { record, program, log_end } = thread.saved.clone();
                if self.weather.forgetful_log {
                    thread.log.truncate(log_end);
                }
                let replay = Bytes::copy_from_slice(&thread.log[log_end..]);
                thread.program = program;
                self.start(id, record, Some(replay));
            }
            Due::Local(epoch, _) if epoch != self.thread(id).epoch => {}
            Due::Local(_, Local::Run) => self.run_thread(id),
            Due::Local(_, Local::RunInline(child)) => self.run_inline(id, child),
            Due::Local(_, Local::Tick) => {
                let now = self.now;
                if self.thread(id).alarm.take_if(|at| *at <= now).is_some() {
                    self.act(id, |io, _, fx| io.tick(fx));
                }
            }
            Due::Local(_, Local::Request(event)) => self.serve(id, event),
            Due::Local(_, Local::Written(checkpoint)) => {
                let thread = self.thread(id);
                thread.log.resize(thread.log.len().max(checkpoint.log_end), 0);
                thread.saved = *checkpoint;
                self.local(3_000, id, Local::Answer(Command::Saved));
            }
            Due::Local(_, Local::Answer(command)) => {
                let saved = matches!(command, Command::Saved);
                self.act(id, |io, _, fx| io.command(command, fx));
                if saved {
                    self.thread(id).saving = false;
                    self.save_if_wanted(id);
                }
            }
        }
        self.strike(id);
    }

    /// Perhaps moves, captures or crashes a thread to which something has just happened.
    fn strike(&mut self, id: ThreadId) {
        let now = self.now;
        if self.thread(id).io.is_none() {
            return;
        }
        if self.rng.random_bool(self.weather.crashes) {
            self.crash(id);
            let neighbour = ThreadId(self.rng.random_range(0..2 * self.ranks));
            if self.threads.contains_key(&neighbour) {
                self.crash(neighbour);
            }
        } else if self.rng.random_bool(self.weather.moves) {
            self.act(id, |io, _, fx| io.stop_inlining(fx));
            let thread = self.thread(id);
            let mut io = thread.io.take().unwrap();
            io.capture(Purpose::Move, now);
            thread.epoch = thread.epoch.moved();
            self.counts.moves += 1;
            self.start(
                id,
                Some(postcard::to_stdvec(&io.without_luggage().unwrap_or(io)).unwrap()),
                None,
            );
        } else if self.rng.random_bool(self.weather.moves) {
            let thread = self.thread(id);
            thread.luggage = thread.io.as_mut().unwrap().pack();
        } else if self.rng.random_bool(self.weather.captures) {
            self.checkpoint(id);
        }
    }

    pub fn checkpoint(&mut self, id: ThreadId) {
        self.thread(id).wants_save = true;
        self.save_if_wanted(id);
    }

    fn run_thread(&mut self, id: ThreadId) {
        let mut blocked = false;
        self.act(id, |io, program, fx| {
            blocked = program.step(io, fx).is_pending();
            blocked &= !std::mem::take(&mut fx.wake);
        });
        self.thread(id).blocked = blocked;
        if !blocked {
            self.local(100, id, Local::Run);
        }
    }

    fn run_inline(&mut self, parent: ThreadId, child: ThreadId) {
        let mut fx = Effects { now: self.now, ..Effects::default() };
        let Some((io, program)) = self.inline.get_mut(&child) else { return };
        _ = program.step(io, &mut fx);
        assert!(fx.events.is_empty() && fx.packets.is_empty(), "an inline child was heard of");
        fx.notes.into_iter().for_each(|(to, note)| self.pass_note(to, note));
        self.local(500, parent, Local::RunInline(child));
    }

    fn pass_note(&mut self, to: ThreadId, note: Note) {
        let fx = &mut Effects { now: self.now, ..Effects::default() };
        match note {
            Note::Start { parent, most_bytes } => {
                let io = ThreadIo::new_inline(to, self.ranks, parent, most_bytes, fx);
                self.inline.insert(to, (io, Program::child_of(parent)));
                self.local(500, parent, Local::RunInline(to));
            }
            Note::Cancel => _ = self.inline.remove(&to),
            Note::Mail { .. } => _ = self.inline.get_mut(&to).map(|(io, _)| io.note(note, fx)),
            _ => {
                self.counts.inlined += u64::from(matches!(note, Note::Finished { .. }));
                self.act(to, |io, _, fx| io.note(note, fx))
            }
        }
    }

    /// Does what a thread asked of its node.
    fn serve(&mut self, id: ThreadId, event: Event) {
        let grant = self.rng.random_bool(0.8).then_some(()).ok_or_else(|| "no quota".to_string());
        let fresh_id = ThreadId::spawned(SessionId(1), self.serial);
        let thread = self.threads.get_mut(&id).unwrap();
        let answer = match event {
            Event::Log { from, bytes } => {
                let known = thread.log.len().checked_sub(from as usize).expect("a gap in the log");
                thread.log.extend(bytes.get(known..).unwrap_or_default());
                self.counts.log_bytes += bytes.len() as u64;
                Command::Logged(from + bytes.len() as u64)
            }
            Event::Output(chunk) => {
                for (at, &byte) in (chunk.offset as usize..).zip(&chunk.bytes) {
                    if at == thread.output.len() {
                        thread.output.push(byte);
                    }
                    assert_eq!(thread.output.get(at), Some(&byte), "output changed, or has a gap");
                }
                Command::Stored(crate::wire::control::Mark::default().after(&thread.output))
            }
            Event::Spawn { ordinal, child } => {
                if ordinal == thread.children.len() as u64 {
                    thread.children.push(child);
                    self.bear(child, Some(id), Program::child_of(id));
                }
                let children = &self.thread(id).children;
                assert_eq!(children.get(ordinal as usize), Some(&child), "a spawn was taken back");
                Command::Spawned(children.len() as u64)
            }
            Event::Need(Need::Child) => Command::Child(grant.map(|()| fresh_id)),
            Event::Need(Need::Loan(size)) => {
                self.serial += 20;
                let loan = Loan { size, ids: fresh_id.0..fresh_id.0 + 20, node_cpus: 2.0 };
                Command::Loan(self.rng.random_bool(0.98).then_some(loan))
            }
            Event::Need(Need::Regain { .. }) => Command::Memory(Ok(())),
            Event::Need(_) => Command::Memory(grant),
            Event::WantSave { .. } => {
                thread.wants_save = true;
                return self.save_if_wanted(id);
            }
            Event::Exited { .. } => Command::TellParent,
            Event::Watermarks(peers) => {
                for (peer, mark) in peers {
                    self.thread(peer).watermark = self.thread(peer).watermark.join(mark);
                }
                return;
            }
            Event::Drained => {
                (thread.io, thread.retired, thread.epoch) = (None, true, thread.epoch.settled());
                return;
            }
            Event::Broken(reason) => return self.broken = Some(reason),
            _ => return,
        };
        self.local(3_000, id, Local::Answer(answer));
    }

    /// Crashes a thread whose holders have gone back to its birth.
    pub fn lose_checkpoint(&mut self, id: ThreadId, program: Program) {
        self.thread(id).saved = Checkpoint { record: None, program, log_end: 0 };
        self.crash(id);
    }

    fn save_if_wanted(&mut self, id: ThreadId) {
        let now = self.now;
        let thread = self.thread(id);
        let Some(io) = thread.io.as_mut().filter(|_| thread.wants_save && !thread.saving) else {
            return;
        };
        (thread.wants_save, thread.saving) = (false, true);
        let log_end = io.capture(Purpose::Checkpoint, now) as usize;
        let record = Some(postcard::to_stdvec(io).unwrap());
        let checkpoint = Checkpoint { record, program: thread.program.clone(), log_end };
        self.counts.checkpoints += 1;
        self.local(20_000, id, Local::Written(Box::new(checkpoint)));
    }

    fn bear(&mut self, id: ThreadId, parent: Option<ThreadId>, program: Program) {
        let thread = Thread {
            io: None,
            saved: Checkpoint { record: None, program: program.clone(), log_end: 0 },
            program,
            output: Vec::new(),
            children: Vec::new(),
            retired: false,
            parent,
            epoch: Epoch(2),
            blocked: true,
            alarm: None,
            log: Vec::new(),
            saving: false,
            wants_save: false,
            luggage: Luggage::default(),
            watermark: Watermark::default(),
        };
        assert!(self.threads.insert(id, thread).is_none(), "thread {id} was born twice");
        self.start(id, None, None);
    }

    /// Starts a thread on a node that knows nothing of what it had asked for.
    fn start(&mut self, id: ThreadId, record: Option<Vec<u8>>, replay: Option<Bytes>) {
        let (mut fx, ranks) = (Effects { now: self.now, ..Effects::default() }, self.ranks);
        let recoveries = self.recoveries;
        let thread = self.thread(id);
        let mut io = match record {
            None => ThreadIo::new(id, ranks, thread.parent, thread.epoch, replay, &mut fx),
            Some(record) => {
                let mut io: ThreadIo = postcard::from_bytes(&record).unwrap();
                let luggage = std::mem::take(&mut thread.luggage);
                io.unpack(&if replay.is_some() { Luggage::default() } else { luggage }).unwrap();
                io.land(thread.epoch, replay, &mut fx);
                io
            }
        };
        if !io.watermark().covers(thread.watermark) {
            fx.events.push(Event::Broken(lost_state(id)));
        }
        io.recoveries(recoveries, &mut fx);
        (thread.io, thread.alarm, thread.blocked) = (Some(io), None, true);
        (thread.saving, thread.wants_save, fx.wake) = (false, false, true);
        self.carry_out(id, fx);
    }

    fn act(&mut self, id: ThreadId, act: impl FnOnce(&mut ThreadIo, &mut Program, &mut Effects)) {
        let mut fx = Effects { now: self.now, ..Effects::default() };
        let thread = self.thread(id);
        if let Some(io) = &mut thread.io {
            act(io, &mut thread.program, &mut fx);
            self.carry_out(id, fx);
        }
    }

    fn carry_out(&mut self, id: ThreadId, fx: Effects) {
        let (thread, counts) = (self.threads.get_mut(&id).unwrap(), &mut self.counts);
        let (io, epoch) = (thread.io.as_ref().unwrap(), thread.epoch);
        counts.largest_inbox_bytes = counts.largest_inbox_bytes.max(io.inbox.bytes());
        counts.largest_outbox_bytes = counts.largest_outbox_bytes.max(io.outbox.bytes());
        counts.longest_log_bytes = counts.longest_log_bytes.max(io.log.bytes_since_checkpoint());

        let alarm = io.timer().filter(|&at| thread.alarm.is_none_or(|armed| at < armed));
        thread.alarm = alarm.or(thread.alarm);
        if fx.wake && std::mem::take(&mut thread.blocked) {
            self.local(100, id, Local::Run);
        }
        if let Some(at) = alarm {
            self.at(at.max(self.now), id, Due::Local(epoch, Local::Tick));
        }
        // A worker's events reach its node in order.
        for event in fx.events {
            self.at(
                self.now + Duration::from_millis(1),
                id,
                Due::Local(epoch, Local::Request(event)),
            );
        }
        fx.packets.into_iter().for_each(|packet| self.transmit(packet));
        fx.notes.into_iter().for_each(|(to, note)| self.pass_note(to, note));
    }

    fn transmit(&mut self, packet: Packet) {
        assert!(self.threads.contains_key(&packet.to), "mail for no recorded child: {packet:?}");
        if let Some(offer) = packet.head.offer.filter(|offer| offer.fragment.is_some()) {
            let key = (packet.from, packet.to, offer.port, offer.number);
            let first = self.fragments.entry(key).or_insert_with(|| packet.body.clone());
            assert!(self.weather.escapes || *first == packet.body, "a message was taken back");
        }
        self.counts.packets += 1;
        self.counts.payload_bytes += packet.body.len() as u64;
        if self.rng.random_bool(self.weather.repeat) {
            self.within(3_000_000, packet.to, Due::Packet(packet.clone()));
        }
        if self.rng.random_bool(self.weather.straggle) {
            self.within(200_000, packet.to, Due::Packet(packet));
        } else if !self.rng.random_bool(self.weather.loss) {
            self.at(self.now + Duration::from_micros(200), packet.to, Due::Packet(packet));
        }
    }

    fn local(&mut self, most_micros: u64, id: ThreadId, local: Local) {
        let epoch = self.thread(id).epoch;
        self.within(most_micros, id, Due::Local(epoch, local));
    }

    fn within(&mut self, most_micros: u64, id: ThreadId, due: Due) {
        let delay = Duration::from_micros(self.rng.random_range(1..=most_micros));
        self.at(self.now + delay, id, due);
    }

    fn at(&mut self, at: Duration, id: ThreadId, due: Due) {
        self.serial += 1;
        self.agenda.insert((at, self.serial), (id, due));
    }

    fn thread(&mut self, id: ThreadId) -> &mut Thread {
        self.threads.get_mut(&id).unwrap()
    }
}
