//! Decides which fibre gets a CPU that is free, and how many CPUs the thread wants.
//!
//! As on Linux, it is the ready one that has run least, and a wait earns at most a slice. A process whose addresses
//! another has in use is passed over until that one's turn in memory ends.

use super::super::fibres::{Awaited, Fibre};
use super::super::processes::Life;
use super::Activity;
use crate::cpu::Reg;
use crate::kernel::lease_clock;
use crate::thread::{Next, Outcome, Stop, Thread};
use std::{mem, time::Duration};
use tidewater_model::thread_time::State;
use tidewater_protocol::thread_io::Effects;

const SLICE: Duration = Duration::from_millis(6);
/// A fibre is taken back more often than this, so the rest was time for which its runner had no core.
const LONGEST_RUN: Duration = Duration::from_millis(4);
const PAUSE: [u8; 2] = [0xf3, 0x90];
/// Fibres are expected to spin for this long after one has.
const SPIN_MEMORY: Duration = Duration::from_millis(20);
const LEAST_TURN_IN_MEMORY: Duration = Duration::from_millis(20);
/// A turn in memory is at least this many times as long as it took to begin.
const TURN_PER_EXCHANGE: u32 = 10;
/// Processes have waited this long for their turns, while a CPU was free, before the user is told.
const NOTICED_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Fairness {
    /// No fibre counts as having run less.
    floor: Duration,
    may_spin_until: Duration,
    turn_in_memory_ends: Duration,
    /// For how long a process has been kept out of memory, and fibres have [run alone](Thread::run_alone).
    time_displaced: Duration,
    pub time_alone: Duration,
}

/// What a thread's fibres are doing.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub running: usize,
    pub ready: usize,
    /// They wait for their processes' turns in memory.
    pub displaced: usize,
    /// How many are blocked, and what the first of them is blocked for.
    pub blocked: Option<(State, usize)>,
}

fn is_ready(fibre: &Fibre) -> bool {
    fibre.wait.is_none() && fibre.activity == Activity::Idle
}

impl Thread {
    /// In place of `switch_fibres`.
    pub(in crate::thread) fn pick_fibre(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.parallel.is_held_up = false;
        self.interrupt_new_wait();
        self.end_due_waits();
        let all_wait = self.state.process.fibres.all().all(|it| it.wait.is_some());
        if self.system.processes.are_leftovers
            && self.system.v4.parallel.locks.are_free()
            && (all_wait || self.is_grace_over())
        {
            self.recall_fibres();
            self.system.v4.parallel.endings = Default::default();
            self.end_leftovers();
            return Ok(());
        } else if all_wait {
            self.notice_deadlock();
        }
        let yields = mem::take(&mut self.state.process.yielded);
        let has_cpu = self.parallel.has_runner && self.space.cpus.len() < self.cpus();
        let number = self.choose_fibre(yields, fx.now).filter(|_| has_cpu).ok_or(Stop::Blocked)?;
        self.make_current(number);
        let (fibre, floor) =
            (&mut self.state.process.fibres.running, &mut self.parallel.fairness.floor);
        fibre.run_time = fibre.run_time.max(*floor);
        *floor = fibre.run_time.saturating_sub(SLICE).max(*floor);
        self.state.next = Next::BeginTurn;
        Ok(())
    }

    /// Of those that are equal, the one that has waited longest.
    fn choose_fibre(&self, yields: bool, now: Duration) -> Option<u32> {
        let (fibres, floor) = (&self.state.process.fibres, self.parallel.fairness.floor);
        let mut ready = fibres.all().filter(|it| is_ready(it) && !self.is_displaced(it, now));
        let rank = |it: &&Fibre| {
            let head_start =
                if it.number == fibres.running.number { SLICE / 2 } else { Duration::ZERO };
            let is_in_a_step = self.system.v4.parallel.unfinished.contains_key(&it.number);
            (!is_in_a_step).then(|| it.run_time.max(floor).saturating_sub(head_start))
        };
        if yields { ready.next() } else { ready.min_by_key(rank) }.map(|it| it.number)
    }

    /// The current fibre runs again only after those that are ready now.
    pub(in crate::thread) fn go_last_if_parallel(&mut self) {
        let (fibres, floor) = (&mut self.state.process.fibres, self.parallel.fairness.floor);
        if fibres.are_parallel {
            let most = fibres.all().filter(|it| is_ready(it)).map(|it| it.run_time).max();
            fibres.running.run_time = most.unwrap_or_default().max(floor) + SLICE;
        }
    }

    /// A loop that waits spends nearly all its time in `pause`. The fibre that it waits for may be one that has no CPU.
    pub(super) fn yield_if_spinning(&mut self, now: Duration) {
        let is_pause = |address| self.space.bytes(address, 2).is_ok_and(|code| code == PAUSE);
        let at = self.state.registers[Reg::Rip];
        if self.state.process.fibres.others.iter().any(|it| is_ready(&it.0))
            && (is_pause(at.wrapping_sub(2)) || is_pause(at))
        {
            self.state.process.yielded = true;
            self.parallel.fairness.may_spin_until = now + SPIN_MEMORY;
        }
    }

    pub(super) fn has_lately_spun(&self, now: Duration) -> bool {
        now < self.parallel.fairness.may_spin_until
    }

    /// The current fibre has had a runner for so long.
    pub(super) fn count_run_time(&mut self, time: Duration) {
        let time = time.min(LONGEST_RUN);
        self.state.process.fibres.running.run_time += time;
        if self.parallel.fairness.time_displaced >= NOTICED_WAIT {
            return;
        }
        // Whether or not their time has come.
        if self.space.cpus.len() + 1 < self.cpus()
            && !self.system.processes.others.is_empty()
            && self
                .state
                .process
                .fibres
                .all()
                .any(|it| is_ready(it) && self.is_displaced(it, Duration::ZERO))
        {
            self.parallel.fairness.time_displaced += time / (self.space.cpus.len() + 1) as u32;
        }
        if self.parallel.fairness.time_displaced >= NOTICED_WAIT {
            self.notice("turns", || {
                "some of its processes need the same addresses, so they take turns and leave CPUs idle: \
                 those that `fork` made and that execute no program, and programs that are linked at \
                 fixed addresses; use OS threads, or the tasks of an array"
                    .into()
            });
        }
    }

    /// Whether its memory is out of place, for a process that is using its turn there.
    fn is_displaced(&self, fibre: &Fibre, now: Duration) -> bool {
        let processes = &self.system.processes;
        if processes.others.is_empty() || now >= self.parallel.fairness.turn_in_memory_ends {
            return false;
        }
        let space_of = |it: &Fibre| {
            self.system.address_spaces.get(processes.get(it.task.process)?.address_space)
        };
        let Some(own) = space_of(fibre) else { return false };
        let rivals = [
            own.is_set_aside().then_some(own.family),
            self.space.layout().fixed.occupant().filter(|_| self.evicted.contains_key(&own.family)),
        ];
        let is_active = |it: &&Fibre| is_ready(it) || it.activity == Activity::OnCpu;
        let mut active = self.state.process.fibres.all().filter(is_active).filter_map(space_of);
        rivals != [None; 2]
            && active.any(|it| {
                rivals.contains(&Some(it.family))
                    && !it.is_set_aside()
                    && !self.evicted.contains_key(&it.family)
            })
    }

    pub(super) fn take_turn_in_memory(&mut self, fx: &mut Effects) -> Outcome<()> {
        let began = lease_clock();
        self.put_memory_in_place(fx)?;
        self.begin_turn_in_memory(began);
        Ok(())
    }

    /// The running process's memory has been put in place, which began then.
    pub(in crate::thread) fn begin_turn_in_memory(&mut self, began: Duration) {
        if self.is_parallel() {
            let now = lease_clock();
            let length = LEAST_TURN_IN_MEMORY.max(TURN_PER_EXCHANGE * now.saturating_sub(began));
            self.parallel.fairness.turn_in_memory_ends = now + length;
        }
    }

    /// A signal that came while the call was put aside found no wait to end.
    fn interrupt_new_wait(&mut self) {
        let fibre = &self.state.process.fibres.running;
        if fibre.wait.is_some()
            && self.system.processes.running.life == Life::Living
            && let (number, Some([_, flags, ..])) = (fibre.number, self.next_handler())
        {
            self.interrupt(number, flags as i32 & libc::SA_RESTART != 0);
        } else if let Life::Killed(_) = self.system.processes.running.life {
            self.state.process.fibres.running.wait = None;
        }
    }

    fn notice_deadlock(&mut self) {
        let fibres = &self.state.process.fibres;
        let only_pauses = fibres.all().all(|it| it.awaits(Awaited::Time));
        if !only_pauses && fibres.timeouts().next().is_none() {
            self.notice_at_once("futex", || {
                "its OS threads all wait for one another, for ever".into()
            });
        }
    }

    pub(super) fn end_due_waits(&mut self) {
        let Some(first_ns) = self.state.process.fibres.timeouts().min() else { return };
        let now_ns = self.peek_ns();
        if first_ns <= now_ns {
            self.expire_timers(now_ns);
            let fibres = &mut self.state.process.fibres;
            fibres.running.time_out(&mut self.state.registers, now_ns);
            fibres.others.iter_mut().for_each(|(fibre, theirs)| fibre.time_out(theirs, now_ns));
        }
    }

    pub(super) fn set_alarm(&mut self) {
        // Nothing ends that timer, and the step that holds the thread up ends with a wake.
        let is_wanted = matches!(self.state.next, Next::Switch) && !self.is_grace_over();
        let process = &mut self.state.process;
        process.clocks.wake_at_ns = process.fibres.timeouts().min().filter(|_| is_wanted);
    }

    pub fn demand(&self, now: Duration) -> Demand {
        let mut demand = Demand { running: self.space.cpus.len(), ..Demand::default() };
        if self.parallel.is_held_up {
            demand.blocked = Some((self.wait_state(), self.cpus()));
        } else if matches!(self.state.next, Next::Switch) {
            for fibre in self.state.process.fibres.all().filter(|it| it.wait.is_none()) {
                match fibre.activity {
                    Activity::OnCpu => {}
                    Activity::Idle if self.is_displaced(fibre, now) => demand.displaced += 1,
                    Activity::Idle => demand.ready += 1,
                    Activity::Blocked(state) => demand.blocked.get_or_insert((state, 0)).1 += 1,
                    Activity::Parked(..) => demand.blocked.get_or_insert((State::Move, 0)).1 += 1,
                }
            }
        } else {
            demand.ready = 1;
        }
        if self.parallel.is_woken && demand.running == 0 {
            demand.ready = demand.ready.max(1);
        }
        demand
    }
}
