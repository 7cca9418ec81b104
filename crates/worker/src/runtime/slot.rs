//! A thread's place in the worker, and what each of the node's commands does to it.
//!
//! Invariant: only whoever holds a slot's seat touches its thread, and a runner holds it for as
//! long as the thread runs. Everyone else leaves an [`Input`] in the inbox and moves on, and whoever
//! leaves the seat empties the inbox first. So inputs take effect in order, always at a point where
//! the thread can be captured, and the control thread never waits for a busy one.
//!
//! A thread of several cores runs with its seat free, so its fibres are recalled before anything takes them for stopped.

use super::World;
use super::export::Export;
use super::run_queue::Turn;
use super::width::{Hints, Width};
use crate::record::Reader;
use crate::shared_page::SharedPage;
use crate::space::Backing;
use crate::thread::{Thread, broken};
use crate::thread_times::Stopwatch;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::*};
use std::{io, mem, time::Duration};
use tidewater_model::thread_time::State;
use tidewater_model::{FIXED_EXTENT, PageSet, ThreadId};
use tidewater_protocol::thread_io::{Effects, Luggage, Note, ThreadIo, Waiting};
use tidewater_protocol::wire::worker::{Command, Event, Packet, Purpose, Stop};

pub struct Slot {
    pub id: ThreadId,
    /// Bounded by the senders' windows, and by the node's few commands.
    inbox: Mutex<VecDeque<Input>>,
    /// Whether the inbox has anything, to be read without its lock.
    has_input: AtomicBool,
    pub seat: Mutex<Seat>,
    /// The runner that holds the seat, or [`Slot::NO_RUNNER`].
    pub runner: AtomicUsize,
    pub hints: Hints,
}

impl Slot {
    pub const NO_RUNNER: usize = usize::MAX;

    pub fn new(id: ThreadId) -> Self {
        let (inbox, has_input, seat, hints) = Default::default();
        Self { id, inbox, has_input, seat, runner: Self::NO_RUNNER.into(), hints }
    }

    /// The caller must then try for the seat. Either that succeeds, or its holder sees the input.
    pub fn push(&self, input: Input) {
        let mut inbox = self.inbox.lock();
        inbox.push_back(input);
        self.has_input.store(true, SeqCst);
    }

    pub fn has_input(&self) -> bool {
        self.has_input.load(SeqCst)
    }

    pub fn pop(&self) -> Option<Input> {
        let mut inbox = self.has_input().then(|| self.inbox.lock())?;
        let input = inbox.pop_front();
        self.has_input.store(!inbox.is_empty(), Release);
        input
    }
}

pub enum Input {
    Command(Command),
    Packet(Packet),
    Note(Note),
    Gone(ThreadId),
    Recoveries,
    Cramped,
    Stalled,
    /// A packet was dropped, because its message needs this much room.
    NoRoom {
        from: ThreadId,
        port: u64,
        least_bytes: u64,
    },
    Timer,
    RangeHasCome,
}

#[derive(Default)]
pub struct Seat {
    pub occupant: Occupant,
    /// Set while an inline child has the seat.
    pub home: Option<super::inline::Home>,
    frozen: Option<Purpose>,
    is_paused: bool,
    /// What was sent ahead of the thread that is expected, and the record that is arriving.
    luggage: Luggage,
    arriving: Reader,
    pub export: Export,
    /// Nothing has happened that could let its call go ahead.
    pub blocked: bool,
    /// It is in the run queue, though it may no longer want to run.
    pub queued: bool,
    pub turn: Turn,
    /// The run queue counts it as waiting for pages.
    pub counted_parked: bool,
    /// Rises each time that it blocks straight after waking another thread, and falls otherwise.
    pub handoffs: u8,
    pub timer: Option<Duration>,
    /// What it has contributed to the shared page.
    pub counted_runnable: u64,
    counted_wait: Option<State>,
    pub counted_mail_bytes: u64,
    pub counted_received_bytes: u64,
    counted_mappings: u64,
    counted_active: bool,
    counted_blocked_sender: bool,
    counted_expectant: bool,
    seen_mail_changes: u64,
    pub counted_buffered_bytes: u64,
    /// What the node was last told of its mail.
    pub reported_mail_bytes: u64,
    /// The most that it has had since the heap was last trimmed for it.
    pub most_mail_bytes: u64,
    pub stopwatch: Stopwatch,
    pub width: Width,
}

#[derive(Default)]
pub enum Occupant {
    #[default]
    Nobody,
    /// The node is writing a thread's pages.
    Expected(Backing),
    Thread(Box<Thread>),
}

impl Seat {
    pub fn wants_cpu(&self) -> bool {
        self.may_run() && !self.blocked
    }

    pub fn may_run(&self) -> bool {
        let alive = matches!(&self.occupant, Occupant::Thread(thread) if thread.is_alive());
        alive && self.frozen.is_none() && !self.is_paused
    }

    /// How many mappings the other threads leave. The counts are rough, so a thread that is alone may try.
    fn spare_mappings(&self, page: &SharedPage) -> u64 {
        match page.mappings.load(Relaxed).saturating_sub(self.counted_mappings) {
            0 => u64::MAX,
            others => crate::max_map_count().saturating_sub(others),
        }
    }

    pub fn publish_mappings(&mut self, page: &SharedPage) {
        let now = match &mut self.occupant {
            Occupant::Thread(thread) => thread.mappings().max(1),
            _ => 0,
        };
        let before = mem::replace(&mut self.counted_mappings, now);
        if now != before {
            page.mappings.fetch_add(now.wrapping_sub(before), Relaxed);
            page.mapped_threads.fetch_add(now.min(1).wrapping_sub(before.min(1)), Relaxed);
        }
    }

    pub fn wait_state(&self) -> Option<State> {
        match &self.occupant {
            // The node times a thread that is moving or has exited.
            Occupant::Thread(it) if it.is_alive() && self.frozen != Some(Purpose::Move) => {
                if self.is_paused {
                    Some(State::Suspended)
                } else if self.frozen.is_some() {
                    Some(State::Checkpoint)
                } else {
                    self.blocked.then(|| it.wait_state())
                }
            }
            Occupant::Thread(it) if !it.is_alive() && !it.io.has_exited() => Some(State::Exit),
            _ => None,
        }
    }

    pub fn publish_wait_state(&mut self, page: &SharedPage, now: Duration) {
        let wait = self.wait_state();
        let before = mem::replace(&mut self.counted_wait, wait);
        if before != wait {
            page.wait_times.change(before.zip(Some(1)), wait.zip(Some(1)), now);
        }
    }

    pub fn publish_waiting(&mut self, page: &SharedPage) {
        let (is_active, is_blocked_sender, is_expectant, changes) = match &self.occupant {
            Occupant::Thread(thread) => {
                let waiting = thread.io.waiting();
                let can_be_helped = matches!(waiting, Some(Waiting::ToSend | Waiting::ForStall));
                let is_expectant = waiting.is_some() && thread.io.awaits_answer();
                (waiting.is_none(), can_be_helped, is_expectant, thread.io.mail_changes())
            }
            _ => (false, false, false, 0),
        };
        if mem::replace(&mut self.seen_mail_changes, changes) != changes
            && !page.has_mail_moved.load(Relaxed)
        {
            page.has_mail_moved.store(true, Relaxed);
        }
        for (count, counted, now) in [
            (&page.active_threads, &mut self.counted_active, is_active),
            (&page.blocked_senders, &mut self.counted_blocked_sender, is_blocked_sender),
            (&page.expectant_threads, &mut self.counted_expectant, is_expectant),
        ] {
            if mem::replace(counted, now) != now {
                count.fetch_add(u64::from(now).wrapping_sub(u64::from(!now)), Relaxed);
            }
        }
    }

    /// The thread, unless it has been captured for a move, after which nothing may change it.
    pub fn thread(&mut self) -> Option<&mut Thread> {
        match &mut self.occupant {
            Occupant::Thread(thread) if self.frozen != Some(Purpose::Move) => Some(thread),
            _ => None,
        }
    }

    /// Returns a packet that must go to the node instead.
    pub fn take(
        &mut self,
        id: ThreadId,
        input: Input,
        world: &'static World,
        fx: &mut Effects,
    ) -> Option<Packet> {
        if let Input::Timer = input {
            self.timer = None;
        }
        match (input, self.thread()) {
            (Input::Command(command), _) => self.obey(id, command, world, fx),
            (Input::Note(note), _) => self.take_note(id, note, world, fx),
            (Input::Packet(packet), None) => return Some(packet),
            (Input::RangeHasCome, _) => fx.wake = true,
            (_, None) => {}
            (Input::Packet(packet), Some(thread)) => thread.io.packet(packet, fx),
            (Input::Gone(peer), Some(thread)) => thread.io.gone(peer, fx),
            (Input::Recoveries, Some(thread)) => {
                thread.io.recoveries(world.recoveries.load(SeqCst), fx)
            }
            (Input::Cramped, Some(thread)) => thread.io.cramped(fx),
            (Input::Stalled, Some(thread)) => thread.io.break_stall(fx),
            (Input::NoRoom { from, port, least_bytes }, Some(thread)) => {
                let event = Event::NoRoom { least_bytes, waited: Duration::ZERO };
                fx.events.extend(thread.io.waits_for(from, port).then_some(event));
            }
            (Input::Timer, Some(thread)) => {
                thread.io.tick(fx);
                fx.wake |= thread.alarm() == Some(Duration::ZERO);
            }
        }
        None
    }

    fn obey(&mut self, id: ThreadId, command: Command, world: &'static World, fx: &mut Effects) {
        let program = &world.program;
        if let (
            Command::Drop
            | Command::Pause(true)
            | Command::Stop(Stop::Now { .. } | Stop::AfterReplay)
            | Command::Freeze(Purpose::Move),
            Some(thread),
        ) = (&command, self.thread())
        {
            thread.recall_fibres();
            thread.io.stop_inlining(fx);
        }
        if matches!(command, Command::Prepare { .. } | Command::Birth { .. } | Command::Extents(_))
        {
            world.reclaimer.finish(&world.uplink);
        }
        match command {
            Command::Prepare { extents, huge } => {
                let mut backing = self.vacate(world);
                let fixed = program.job.spec.has_fixed_programs().then_some(FIXED_EXTENT);
                let mapped =
                    extents.into_iter().chain(fixed).try_for_each(|extent| backing.add(extent));
                backing.expect_huge_pages(&huge);
                self.occupant = Occupant::Expected(backing);
                fx.events.push(
                    mapped.map_or_else(
                        |error| broken("make room for it", &error),
                        |()| Event::Prepared,
                    ),
                );
            }
            Command::Birth { .. } | Command::Land { .. } if !program.has_room_for_a_thread() => {
                (self.luggage, self.arriving) = Default::default();
                drop(self.vacate(world));
                fx.events = vec![Event::OutOfMappings];
            }
            Command::Birth { epoch, extents, parent, progress, replay, stop } => {
                let mut backing = self.vacate(world);
                backing.keep_only(&[]);
                let mut io = ThreadIo::new(id, program.job.spec.ranks, parent, epoch, replay, fx);
                if program.job.spec.is_wide() {
                    io.forgo_replay();
                }
                if let Some(job) = progress {
                    io.command(Command::Progress(job), fx);
                }
                self.start(Thread::birth(program, backing, extents, io), stop, world, fx);
            }
            Command::Land {
                epoch,
                extents,
                record,
                present,
                missing,
                replay,
                stop,
                is_planned,
            } => {
                self.arriving.push(&record);
                let (luggage, record) =
                    (mem::take(&mut self.luggage), mem::take(&mut self.arriving));
                let (spare, backing) = (self.spare_mappings(world.page), self.vacate(world));
                let landed =
                    Thread::land(program, backing, extents, record, &present, &missing, spare);
                let landed = landed.and_then(|mut thread| {
                    thread.io.unpack(&luggage).map_err(io::Error::other)?;
                    thread.io.land(epoch, replay, fx);
                    thread.rewind_old_delivery(fx);
                    // Its pages can be loaded while those ahead of it run.
                    if is_planned && !missing.is_empty() && thread.is_computing() {
                        self.turn = Turn::of_newcomer();
                    }
                    Ok(thread)
                });
                match landed {
                    Err(error) if error.raw_os_error() == Some(libc::ENOMEM) => {
                        fx.events = vec![Event::OutOfMappings];
                    }
                    landed => self.start(landed, stop, world, fx),
                }
            }
            Command::Part(part) if !part.is_empty() => self.arriving.push(&part),
            // If it is garbled, the landing fails for want of it.
            Command::Part(_) => {
                let (bodies, packing) = mem::take(&mut self.arriving).finish().unwrap_or_default();
                self.luggage = Luggage { packing, bodies };
            }
            Command::NextPart => self.export.send_part(&mut fx.events),
            Command::DropCapture => self.export = Export::default(),
            Command::Drop => {
                (self.luggage, self.arriving, self.export, self.is_paused) = Default::default();
                let occupant = mem::take(&mut self.occupant);
                let empty = self.vacate(world);
                let (backing, pages) = match occupant {
                    Occupant::Thread(thread) => thread.into_memory(),
                    Occupant::Expected(backing) => (backing, PageSet::default()),
                    Occupant::Nobody => (empty, PageSet::default()),
                };
                // The node may end this process at the answer, and the count outlasts it.
                world
                    .mail_page
                    .mail_bytes
                    .fetch_sub(mem::take(&mut self.counted_mail_bytes), Relaxed);
                world.reclaimer.add(id, backing, &pages);
                world.uplink.ring_control();
            }
            Command::Freeze(purpose) => {
                if let Occupant::Thread(thread) = &mut self.occupant {
                    self.frozen = match (self.frozen, purpose) {
                        (was @ Some(Purpose::Move), _) | (was, Purpose::Luggage) => was,
                        _ => Some(purpose),
                    };
                    let (capture, rest) = thread.capture(purpose, fx.now);
                    let must_flush = capture.has_output
                        && self.is_paused
                        && self.frozen == Some(Purpose::Checkpoint);
                    fx.events.push(Event::Frozen(capture));
                    self.export = Export::start(rest, thread.io.mail_bytes(), &mut fx.events);
                    if must_flush {
                        thread.io.flush_for_suspension(fx);
                    }
                }
            }
            Command::Pause(is_paused) => self.is_paused = is_paused,
            Command::Thaw => {
                if let (Some(Purpose::Move), Some(thread)) = (self.frozen.take(), self.thread()) {
                    thread.io.thaw(fx);
                    thread.repeat_chunk_requests();
                    thread.io.recoveries(world.recoveries.load(SeqCst), fx);
                }
            }
            Command::Epoch(epoch) => {
                if let Occupant::Thread(thread) = &mut self.occupant {
                    thread.io.set_epoch(epoch);
                }
            }
            Command::Stop(stop) => {
                if let Some(thread) = self.thread() {
                    obey_stop(thread, stop, fx);
                }
            }
            Command::Chunks(command) => {
                if let Some(thread) = self.thread() {
                    thread.hear_of_chunks(command, fx);
                }
            }
            Command::Delivered(pages) => {
                // Which pages have arrived is not in the record, so a freeze does not hold this up.
                if let Occupant::Thread(thread) = &mut self.occupant {
                    thread.deliver(&pages, self.frozen.is_some(), fx);
                }
            }
            answer => {
                if let Some(thread) = self.thread() {
                    thread.io.command(answer, fx);
                }
            }
        }
    }

    /// Frees any thread, and returns the memory that was prepared for the next, or else none.
    pub fn vacate(&mut self, world: &'static World) -> Backing {
        (self.frozen, self.blocked, self.reported_mail_bytes) = (None, false, 0);
        world.page.thread_times.release(&mut self.stopwatch);
        let backing = match mem::take(&mut self.occupant) {
            Occupant::Expected(backing) => backing,
            _ => Backing::new(world.tracker.as_ref()),
        };
        self.home = None;
        backing
    }

    fn start(
        &mut self,
        thread: io::Result<Thread>,
        stop: Option<Stop>,
        world: &World,
        fx: &mut Effects,
    ) {
        match thread {
            Ok(mut thread) => {
                thread.io.recoveries(world.recoveries.load(SeqCst), fx);
                if let Some(stop) = stop {
                    obey_stop(&mut thread, stop, fx);
                }
                // The node must hear of the thread before it hears what the thread wants.
                let (charge_bytes, children) =
                    (thread.charge_bytes(), thread.io.promised_children());
                let (final_bytes, peak_bytes) = (thread.io.final_charge(), thread.io.peak_charge());
                let watermark = thread.io.watermark();
                let started =
                    Event::Started { charge_bytes, final_bytes, peak_bytes, children, watermark };
                fx.events.insert(0, started);
                self.occupant = Occupant::Thread(Box::new(thread));
            }
            Err(error) => fx.events = vec![broken("start it", &error)],
        }
    }
}

fn obey_stop(thread: &mut Thread, stop: Stop, fx: &mut Effects) {
    match stop {
        Stop::Soon => thread.io.begin_catching_up(fx),
        Stop::Now { deliver } => thread.stop(deliver, fx),
        Stop::AfterMail => thread.replay_mail(fx),
        Stop::AfterReplay if thread.io.put_off_stop(fx) => {}
        Stop::AfterReplay => thread.stop(true, fx),
    }
}
