//! One thread: a private instance of the job's program, and the answers to all that it asks.
//!
//! Invariants: a thread is its present pages and its record, and nothing else. Every call can be
//! stopped where it would block and made again from the start, here or on another machine, so the
//! record is whole whenever no method is running. Every answer follows from the thread's own
//! history or goes through its log.
//!
//! Nothing here knows about runners, queues or the node's socket.

mod allowance;
mod arrival;
mod backtrace;
mod birth;
mod budget;
mod faults;
mod gate;
mod linux;
mod notices;
mod start;
mod template;
mod wait_state;
mod xsave;

use crate::cpu::{Reg, Registers, Station, Trap};
use crate::job_files::JobFiles;
use crate::kernel::counter;
use crate::record::{Reader, Writer};
use crate::shared_page::SharedPage;
use crate::space::{Backing, BadAddress, FixedRange, Layout, SavedFamilies, Space, Window};
use arrival::Stalls;
use budget::Budget;
use linux::Lock;
pub use linux::{Demand, Loaded};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;
use std::{io, mem};
use tidewater_model::{Behaviour, Exit, Extent, Job, PageSet};
use tidewater_protocol::thread_io::{Effects, Luggage, ThreadIo};
use tidewater_protocol::wire::worker::{Capture, Event, Purpose};

/// In every record, after the charge. A record grows without a new version: see [`Trailer`].
pub const RECORD_VERSION: u32 = 14;

/// What all the threads of a worker have in common.
pub struct Program {
    pub job: Job,
    pub files: JobFiles,
    pub page: &'static SharedPage,
    pub templates: template::Templates,
}

impl Program {
    /// How many each of its threads has.
    pub fn cpus(&self) -> usize {
        self.job.spec.cpus as usize
    }

    pub fn is_wide(&self) -> bool {
        self.job.spec.is_wide()
    }
}

pub struct Thread {
    program: &'static Program,
    pub io: ThreadIo,
    space: Space,
    state: State,
    counter: linux::Counter,
    modes: linux::Modes,
    system: Box<linux::System>,
    evicted: linux::Evicted,
    launches: linux::Launches,
    runs: linux::Runs,
    /// Set once it has begun to deliver its files after a stop.
    undelivered: Option<Box<linux::Undelivered>>,
    /// The real path of the program that it last executed. `None` while it is in the job's static program.
    executable: Option<String>,
    /// Extents that are the thread's but hold nothing. A replay never looks here.
    spare_extents: Vec<Extent>,
    prelude: Option<Box<template::Prelude>>,
    stalls: Stalls,
    /// Any exit has come during [`Self::replay_mail`], and so has not begun.
    is_exit_held: bool,
    /// Set while it waits for a range of a remote input, to how much its call has read.
    remote_wait: Option<u64>,
    /// How many of the ranges that its call needs have come. A small cache may have lost them again.
    remote_ranges_seen: usize,
    spins: linux::SpinDetector,
    parallel: Box<linux::Parallel>,
    /// It last stopped running to make a call.
    has_made_call: bool,
    /// Work reported since it was last collected.
    pub progress: u64,
}

/// All of a record but its messages' payloads. It borrows its large parts when it is written.
///
/// New state goes at the end of this struct, and not into those inside it: see [`tidewater_model::stored`].
#[derive(Serialize, Deserialize)]
struct Trailer<
    S = State,
    L = Layout,
    I = ThreadIo,
    M = linux::Modes,
    Y = Box<linux::System>,
    E = linux::Evicted,
    A = linux::Additions,
    V = linux::AdditionsV4,
> {
    state: S,
    layout: L,
    io: I,
    #[serde(default)]
    counter: linux::Counter,
    #[serde(default)]
    modes: M,
    #[serde(default)]
    executable: Option<String>,
    #[serde(default)]
    windows: Vec<Window>,
    #[serde(default)]
    executable_stack: bool,
    #[serde(default)]
    system: Y,
    #[serde(default)]
    tasks: Vec<linux::Task>,
    #[serde(default)]
    families: SavedFamilies,
    #[serde(default)]
    fixed: FixedRange,
    #[serde(default)]
    evicted: E,
    #[serde(default)]
    launches: linux::Launches,
    #[serde(default)]
    runs: linux::Runs,
    #[serde(default)]
    additions: A,
    #[serde(default)]
    layer: linux::Layer,
    #[serde(default)]
    v4: V,
    #[serde(default)]
    commits: Option<tidewater_protocol::thread_io::Commits>,
}

#[derive(Serialize, Deserialize)]
struct State {
    registers: Registers,
    next: Next,
    budget: Budget,
    process: linux::Process,
    /// The runtime's lines for standard error, written before the thread does anything else.
    notices: Vec<u8>,
    /// What has been said, so that it is said once.
    noticed: BTreeSet<String>,
}

/// What must be done before the thread's own code runs again.
#[derive(Clone, Serialize, Deserialize)]
enum Next {
    Resume,
    Gate,
    Syscall,
    /// The stack must grow to hold this address.
    GrowStack(u64),
    /// It touched a page that had not arrived.
    AwaitPage(u64),
    /// The fibre that ran is to lose its turn, once the thread has been saved.
    Preempt,
    /// The fibre that ran has given up its turn.
    Switch,
    /// The fibre that has the turn was cancelled while it waited for one.
    Cancel,
    /// Hand over the written files, and end.
    Exit(Exit),
    Nothing,
    /// Its job is ending, so it never runs again. Its files are to follow its output.
    Stop,
    /// Hand over the written files as they stand.
    Deliver,
    Stopped,
    Syscall32,
    /// `rdtsc`, or `rdtscp`, which also gives the core's number.
    ReadCounter {
        with_core: bool,
    },
    /// It is newly born, and must execute the command of its job's image.
    Execute,
    /// A fibre has been given the turn, and its process's memory must be put in place.
    BeginTurn,
    /// The fibre that has the turn must act on a signal.
    Signal,
    /// One of several processes ends, with this status for `wait`.
    EndProcess(i32),
    /// It has used a hidden view. If it is stuck, the same instruction has hidden that.
    ShowViews {
        is_stuck: bool,
    },
}

impl Next {
    /// Whether the worker may read the process's memory for it, or give the turn to another.
    fn may_use_memory(&self) -> bool {
        use Next::{AwaitPage, Deliver, Nothing, Resume, Stop, Stopped};
        !matches!(self, Resume | AwaitPage(_) | Nothing | Stop | Deliver | Stopped)
    }
}

/// Where a thread stands once its calls have been answered as far as they can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Ready,
    /// Ready, but it has offered the CPU to others.
    Yielded,
    /// Until `Effects::wake`, or its alarm.
    Blocked,
}

/// Why a call has no result.
enum Stop {
    /// It returns this number, negated.
    Errno(i32),
    /// It will be made again.
    Blocked,
    /// It will be made again once pages have arrived.
    Missing(Range<u64>),
    /// It will be made again once its fibre has been woken.
    Waits,
    /// The process ends.
    Exit(Exit),
    /// The kernel failed the worker. That is not the same on every machine, so the thread must
    /// not learn of it.
    Broken(io::Error),
}

type Outcome<T = u64> = Result<T, Stop>;

impl From<BadAddress> for Stop {
    fn from(bad: BadAddress) -> Self {
        match bad {
            BadAddress::Forbidden => Self::Errno(libc::EFAULT),
            BadAddress::Missing(wanted) => Self::Missing(wanted),
        }
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        Self::Broken(error)
    }
}

fn ready<T>(poll: Poll<T>) -> Outcome<T> {
    match poll {
        Poll::Ready(value) => Ok(value),
        Poll::Pending => Err(Stop::Blocked),
    }
}

/// Says why the kernel's refusal ends the job, and what to do about it.
pub fn broken(doing: &str, error: &io::Error) -> Event {
    let advice = match error.raw_os_error() {
        Some(libc::ENOMEM) => "; raise vm.max_map_count, or spread the job over more nodes",
        _ => "",
    };
    Event::Broken(format!("its worker could not {doing}: {error}{advice}"))
}

impl Thread {
    /// Rebuilds a thread around its pages. The caller must then unpack and land its `io`.
    pub fn land(
        program: &'static Program,
        backing: Backing,
        extents: Vec<Extent>,
        record: Reader,
        present: &PageSet,
        missing: &PageSet,
        spare_mappings: u64,
    ) -> io::Result<Self> {
        let (payloads, trailer) = record.finish::<Trailer>()?;
        let Trailer { state, mut layout, mut io, counter, modes, executable, system, .. } = trailer;
        layout.restore_windows(trailer.windows);
        layout.restore_families(trailer.families);
        layout.executable_stack = trailer.executable_stack;
        layout.fixed = trailer.fixed;
        io.attach(payloads).map_err(io::Error::other)?;
        io.set_commits(trailer.commits);
        if !layout.extents().iter().all(|extent| extents.contains(extent)) {
            return Err(io::Error::other("it uses addresses that are no longer its own"));
        }
        let kept = trailer.additions.kept_addresses().collect();
        let space =
            Space::land(&program.files, backing, layout, present, missing, &kept, spare_mappings)?;
        let mut this = Self {
            counter,
            modes,
            executable,
            system,
            evicted: trailer.evicted,
            launches: trailer.launches,
            runs: trailer.runs,
            ..Self::assemble(program, io, space, state, extents)
        };
        this.system.additions = trailer.additions;
        *this.state.process.layer() = trailer.layer;
        this.system.v4 = trailer.v4;
        this.restore_tasks(trailer.tasks);
        Ok(this)
    }

    /// Forgets all but its mappings, which are returned with the places that it is charged for.
    pub fn into_memory(self) -> (Backing, PageSet) {
        self.space.into_memory()
    }

    fn assemble(
        program: &'static Program,
        io: ThreadIo,
        space: Space,
        state: State,
        extents: Vec<Extent>,
    ) -> Self {
        let (counter, modes, spare_extents, stalls, spins) = Default::default();
        let mut this = Self {
            program,
            io,
            space,
            state,
            counter,
            modes,
            system: Box::default(),
            evicted: Default::default(),
            launches: Default::default(),
            runs: Default::default(),
            undelivered: None,
            prelude: None,
            has_made_call: false,
            executable: None,
            spare_extents,
            stalls,
            is_exit_held: false,
            remote_wait: None,
            remote_ranges_seen: 0,
            spins,
            parallel: Box::default(),
            progress: 0,
        };
        this.io.set_behaviour(program.job.behaviour);
        this.choose_how_to_run();
        this.set_extents(extents);
        this
    }

    /// Whether its job was admitted at this level or a later one.
    fn behaves_as(&self, level: Behaviour) -> bool {
        self.program.job.behaviour >= level
    }

    /// Returns the capture, and the rest of its record.
    pub fn capture(&mut self, purpose: Purpose, now: Duration) -> (Capture, Writer) {
        if purpose != Purpose::Luggage {
            self.recall_fibres();
        }
        self.keep_time();
        let (log_end, charge_bytes) = (self.io.capture(purpose, now), self.charge_bytes());
        let mut rest = if purpose == Purpose::Luggage {
            let Luggage { packing, bodies } = self.io.pack();
            Writer::new(charge_bytes, bodies, &packing)
        } else {
            self.swap_undelivered();
            let (tasks, layer) = (self.tasks(), self.state.process.layer().clone());
            let mut light = (purpose == Purpose::Move).then(|| self.io.without_luggage()).flatten();
            let io = light.as_mut().unwrap_or(&mut self.io);
            let payloads = io.detach();
            let trailer = Trailer {
                state: &self.state,
                layout: self.space.layout(),
                io: &*io,
                counter: self.counter,
                modes: &self.modes,
                executable: self.executable.clone(),
                windows: self.space.windows().to_vec(),
                executable_stack: self.space.layout().executable_stack,
                system: &self.system,
                tasks,
                launches: self.launches.clone(),
                runs: self.runs.clone(),
                families: self.space.layout().save_families(),
                fixed: self.space.layout().fixed.clone(),
                evicted: &self.evicted,
                additions: &self.system.additions,
                layer,
                v4: &self.system.v4,
                commits: io.commits(),
            };
            let writer = Writer::new(charge_bytes, payloads.clone(), &trailer);
            io.attach(payloads).expect("they are its own");
            self.swap_undelivered();
            writer
        };
        let (record, rest_bytes) = (rest.next_part(), rest.left_bytes());
        let unused =
            if purpose == Purpose::Checkpoint { self.give_up_extents() } else { Vec::new() };
        let (exited, mappings) = (self.io.has_exited(), self.mappings());
        let has_output = self.io.has_unstored_output();
        let chunks =
            if purpose == Purpose::Checkpoint { self.needed_chunks() } else { Default::default() };
        (
            Capture { record, rest_bytes, log_end, unused, exited, has_output, mappings, chunks },
            rest,
        )
    }

    /// Whether it may ever run again.
    pub fn is_alive(&self) -> bool {
        !matches!(self.state.next, Next::Nothing)
    }

    /// Its job is ending. A thread that is exiting delivers its files anyway, once their chunks are stored.
    pub fn stop(&mut self, deliver: bool, fx: &mut Effects) {
        self.recall_fibres();
        let is_exiting = !mem::take(&mut self.is_exit_held)
            && matches!(self.state.next, Next::Exit(_))
            && !self.io.is_broken()
            && !self.must_store_before_delivery();
        let is_under_way = is_exiting || self.io.has_exited() || self.io.is_stopped();
        if self.io.has_exited() {
            self.state.next = Next::Stopped;
        }
        self.io.stop(is_exiting, fx);
        self.undelivered.take_if(|_| !deliver);
        // It was saved or moved as it was before its delivery, and another copy has finished that since.
        let is_overtaken = !deliver && matches!(self.state.next, Next::Stop | Next::Deliver);
        if is_under_way && !is_overtaken {
            return;
        }
        self.state.notices.clear();
        self.system.additions.held_notices.clear();
        self.state.next = if deliver { Next::Stop } else { Next::Stopped };
        if !deliver {
            self.io.finish_stopping(fx);
        }
    }

    /// An exit would deliver its files where an earlier copy's stop has voided them, so it begins none.
    pub fn replay_mail(&mut self, fx: &mut Effects) {
        self.is_exit_held |= !matches!(self.state.next, Next::Exit(_));
        self.io.replay_mail(fx);
    }

    /// How long it has left to sleep, if it is asleep.
    pub fn alarm(&self) -> Option<Duration> {
        self.sleep_left()
            .filter(|_| !self.is_parked() && !self.awaits_input() && !self.io.is_stopped())
    }

    pub fn awaits_input(&self) -> bool {
        self.remote_wait.is_some()
    }

    pub fn add_cpu_time(&mut self, time: Duration) {
        self.state.process.add_cpu_time(time);
        self.space.tend_tables(time);
        self.space.promote_pages(time, &self.program.page.clean_spans);
        self.use_time_slice(time);
    }

    /// Runs the thread's own code until it asks for something or is interrupted. It must be ready.
    #[inline(always)]
    pub fn run(&mut self, station: &Station) {
        assert!(matches!(self.state.next, Next::Resume), "a thread ran in the middle of a call");
        self.allow_preemption();
        counter::set_faulting(self.counter.is_logged());
        let trap = self.run_until_trap(station);
        self.take_trap(trap);
    }

    /// There is none if the fibre was found to spin.
    #[inline(always)]
    fn take_trap(&mut self, trap: Option<Trap>) {
        self.state.next = match trap {
            Some(Trap::Fault(fault)) => self.on_fault(fault),
            _ if self.has_leapt_to_a_neighbour() => self.on_leap(),
            None => self.on_spin(),
            Some(Trap::Interrupt) => self.on_interrupt(),
            Some(Trap::Gate)
                if self.behaves_as(Behaviour::V2)
                    && crate::cpu::vdso::take_call(&mut self.state.registers) =>
            {
                Next::Syscall
            }
            Some(Trap::Gate) => Next::Gate,
            Some(Trap::Syscall32) if self.behaves_as(Behaviour::V2) => Next::Syscall32,
            Some(Trap::Syscall | Trap::Syscall32) => Next::Syscall,
        };
        self.has_made_call =
            matches!(self.state.next, Next::Gate | Next::Syscall | Next::Syscall32);
        if self.has_made_call {
            self.count_stores_to_files();
        }
        if self.prelude.is_some() && !matches!(self.state.next, Next::Resume) {
            self.end_prelude();
        }
    }

    /// Answers whatever the thread is waiting for, as far as that is possible now.
    pub fn advance(&mut self, fx: &mut Effects) -> Standing {
        loop {
            match self.step(fx) {
                Ok(true) if mem::take(&mut self.state.process.yielded) => return Standing::Yielded,
                Ok(true) => return Standing::Ready,
                Ok(false) => {}
                Err(Stop::Blocked) if self.state.notices.is_empty() => return Standing::Blocked,
                Err(Stop::Blocked) => {
                    if self.write_notices(fx).is_err() {
                        return Standing::Blocked;
                    }
                }
                Err(Stop::Missing(wanted)) => self.park(wanted, fx),
                Err(Stop::Errno(errno)) => self.finish_call(-i64::from(errno) as u64),
                Err(Stop::Waits) => self.state.next = Next::Switch,
                Err(Stop::Exit(exit)) => self.state.next = self.on_exit(exit),
                Err(Stop::Broken(error)) => {
                    fx.events.push(self.on_refused_change(&error));
                    self.state.next = Next::Nothing;
                }
            }
        }
    }

    /// Does one thing, and says whether nothing was left to do.
    fn step(&mut self, fx: &mut Effects) -> Outcome<bool> {
        if self.io.take_due_stop(fx) {
            self.stop(true, fx);
        }
        if self.is_parallel() {
            // They hold up no fibre.
            let _ = self.write_notices(fx);
            self.prepare_parallel_step()?;
        } else {
            self.write_notices(fx)?;
        }
        self.space.finish_arriving()?;
        self.require_view()?;
        let was_shedding = self.system.additions.must_shed_cache;
        let is_between_tries = self.is_parallel() && self.only_prepares_another_try();
        let outcome = self.try_next(fx);
        self.note_writes_to_views();
        if is_between_tries && outcome.is_ok() {
            return outcome;
        }
        if was_shedding != self.system.additions.must_shed_cache
            && !matches!(outcome, Err(Stop::Broken(_)))
        {
            return Ok(false);
        }
        // A replay may need more tries or fewer, so nothing that it repeats may happen between two.
        if !matches!(outcome, Err(Stop::Blocked | Stop::Missing(_)))
            && self.behaves_as(Behaviour::V3)
        {
            if !self.is_locked(Lock::Files) {
                self.system.v4.storage.end_call();
            }
            self.unlock();
            self.release_notices();
            self.note_peak();
        }
        outcome
    }

    #[inline(always)]
    fn try_next(&mut self, fx: &mut Effects) -> Outcome<bool> {
        match self.state.next.clone() {
            _ if self.is_parked() => return Err(Stop::Blocked),
            ref next
                if next.may_use_memory()
                    && let Err(stop) = self.require_mirrors() =>
            {
                return Err(stop);
            }
            _ if self.has_hidden_views() && self.state.next.may_use_memory() => {
                self.show_views(fx)?
            }
            _ if self.system.additions.must_shed_cache
                && self.may_shed_cache()
                && !self.is_locked(Lock::Files) =>
            {
                self.shed_cache(fx)?
            }
            Next::Resume if self.check_cpu_limits(fx)? => self.state.next = self.signal_or_resume(),
            Next::Resume => {
                self.draw_for_stores(fx)?;
                self.refresh_views(fx)?;
                self.charge_holes(fx)?;
                self.space.apply_guards()?;
                if self.behaves_as(Behaviour::V3) {
                    self.space.fence_freed(self.behaves_as(Behaviour::V4))?;
                }
                return Ok(true);
            }
            Next::AwaitPage(address) => {
                self.load_remote_page(address)?;
                self.require_late_at(address)?;
                self.state.next = Next::Resume;
                self.require(address, 1)?;
            }
            Next::ShowViews { is_stuck } => {
                if is_stuck {
                    self.require(0, u64::MAX)?;
                    self.copy_between_aliases()?;
                }
                self.state.next = Next::Resume;
            }
            Next::Nothing => return Err(Stop::Blocked),
            Next::Stopped if self.undelivered.is_some() => return Err(Stop::Blocked),
            Next::Stopped => {
                self.make_way(fx)?;
                return Err(Stop::Blocked);
            }
            Next::Stop => {
                ready(self.io.try_restart_files(fx))?;
                self.begin_delivery();
            }
            Next::Deliver => {
                self.require_files()?;
                self.hand_over_files(fx)?;
                self.io.finish_stopping(fx);
                self.state.next = Next::Stopped;
            }
            Next::Gate => {
                let result = self.gate_call(fx)?;
                self.finish_call(result as u64);
            }
            Next::Syscall => {
                self.cover_red_zone(fx)?;
                let result = self.syscall(fx)?;
                self.finish_call(result);
            }
            Next::Syscall32 => {
                let result = self.syscall_32(fx)?;
                self.finish_call(result);
            }
            Next::ReadCounter { with_core } => self.read_counter(with_core, fx)?,
            Next::Execute => self.execute_command(fx)?,
            Next::Preempt => self.preempt(fx)?,
            Next::Switch if self.is_parallel() => self.pick_fibre(fx)?,
            Next::BeginTurn if self.is_parallel() => self.resume_fibre(fx)?,
            Next::Switch => self.switch_fibres(fx)?,
            Next::BeginTurn => self.begin_turn(fx)?,
            Next::Signal => self.act_on_signal(fx)?,
            Next::EndProcess(status) => self.end_process(status, fx)?,
            Next::Cancel => self.enter_cancel_handler(fx)?,
            Next::GrowStack(address) => {
                self.grow_stack(address, fx)?;
                self.state.next = Next::Resume;
            }
            Next::Exit(_) if self.io.replays_mail() => return Err(Stop::Blocked),
            Next::Exit(exit) => {
                self.require(0, u64::MAX)?;
                ready(self.io.try_mark_unpreempted(fx))?;
                let exit = self.fail_if_removals_are_dropped(exit)?;
                if exit.status == 0 {
                    self.copy_up_renamed(fx)?;
                    self.hand_over_order(fx)?;
                }
                self.explain_death(&exit);
                self.explain_refused_file();
                self.explain_unchanged_shared_inputs();
                self.explain_undelivered_link();
                self.explain_undelivered_fifos();
                if exit.status != 0 {
                    self.explain_missed_file();
                }
                self.write_notices(fx)?;
                self.store_before_delivery(fx)?;
                self.release_notices();
                self.write_notices(fx)?;
                self.hand_over_files(fx)?;
                self.space.clear();
                self.spare_extents.clear();
                self.state.next = if self.io.is_stopped() { Next::Stopped } else { Next::Nothing };
                self.io.set_size(0);
                self.io.exit(exit, fx);
            }
        }
        Ok(false)
    }

    fn finish_call(&mut self, result: u64) {
        self.state.registers[Reg::Rax] = result;
        let is_leaving = self.state.process.fibres.leaving.is_some();
        self.state.next = if is_leaving { Next::Switch } else { self.signal_or_resume() };
        self.expect_stores_to_files();
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<Trailer>("trailer")
        .assert_reads_released("record");
}
