//! A program's own OS threads, run as fibres that take turns inside its one thread.
//!
//! Invariant: which fibre runs follows from the program's calls and its log alone, so a replay
//! interleaves them in the same way. A turn therefore ends only at a call: a wait for a lock, a pipe or a child, the
//! release of one that another fibre is starved of, a sleep, a yield, an exit, the start of one fibre too many, or the last of many
//! calls. Any other call that blocks, blocks all, but see `receiving`. It also ends in a loop that only another fibre can end: see `spinning`.
//! The one exception is a turn that lasts too long, which is never replayed: see `preemption`.
//!
//! In a job with `--cpus` they run in [`parallel`](super::parallel) instead, and only wait and wake as here.
//!
//! The running fibre's registers are the thread's. The others' are here, and so in the record.

use super::parallel::Activity;
use super::preemption::{TimeSlice, Watched};
use super::processes::Life;
use super::receiving::Deadline;
use super::signals::FibreSignals;
use super::waiting::Task;
use super::{Args, fail};
use crate::cpu::{Reg, Registers};
use crate::space::{BadAddress, Space};
use crate::thread::{Next, Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, mem, time::Duration};
use syscalls::Sysno;
use tidewater_model::{Behaviour, EXTENT_SPACE};
use tidewater_protocol::thread_io::Effects;

/// They are in the record, which is not charged.
const MOST_FIBRES: usize = 1024;
/// A fibre that works until some time comes must let the one that keeps the time run.
const CLOCK_READS_PER_TURN: u32 = 64;
/// So must one that does nothing but look for a change.
const LOOKS_PER_TURN: u32 = 64;
/// So must one that works until it is told to stop, whatever calls it makes.
const CALLS_PER_TURN: u32 = 256;
/// Turns that were all as long could each end at one place in a loop, and under a lock that others need, such
/// as Python's. So those of a busy fibre go through every length, by this step.
const CALLS_STRIDE: u32 = 97;
/// But it may hold a lock that the next one spins on. So that bound is multiplied by this when another
/// fibre has to be preempted, and each turn that it ends takes an eighth off again.
const MORE_CALLS_FACTOR: u32 = 16;
pub(super) const SYSCALL_INSTRUCTION_BYTES: u64 = 2;
pub(super) const THREAD_FLAGS: i32 = libc::CLONE_VM | libc::CLONE_THREAD | libc::CLONE_SETTLS;

#[derive(Default, Serialize, Deserialize)]
pub struct Fibres {
    pub(super) running: Fibre,
    /// The one that has waited longest for a turn is first.
    pub(super) others: VecDeque<(Fibre, Registers)>,
    started: u32,
    clock_reads: u32,
    /// How many of the latest calls in a row have changed nothing.
    looks: u32,
    /// How many calls the running fibre has made in this turn.
    calls: u32,
    /// How many it may make beyond [`CALLS_PER_TURN`].
    extra_calls: u32,
    pub(super) slice: TimeSlice,
    /// Some fibre has been preempted, now or earlier.
    pub(super) has_preempted: bool,
    /// Why the running fibre is giving up its turn, until it has.
    pub leaving: Option<Leaving>,
    /// When the first of the [timers](super::timers) expires.
    #[serde(skip)]
    pub(super) expiry_ns: Option<u64>,
    #[serde(skip)]
    pub(super) are_parallel: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Leaving {
    ForNow,
    ForGood,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Fibre {
    /// Its thread id, less the process's.
    pub number: u32,
    /// The word that is cleared and woken when it ends, or 0.
    id_address: u64,
    /// The head of its list of the robust mutexes that it holds, or 0.
    robust_list: u64,
    pub wait: Option<Wait>,
    pub signals: FibreSignals,
    /// The time that it has had a runner.
    pub cpu_ns: u64,
    /// What the futex held when it last began to wait on one.
    waited_at: u32,
    /// The futex on which the running fibre has woken it, and what that held then.
    woken_on: Option<(u64, u32)>,
    /// The lock that was last taken back by the fibre that had woken it.
    starved_of: Option<u64>,
    /// Its last turn ended only because it had made many calls, or in a wait for one whose turn had.
    is_cut_short: bool,
    /// Set if its last turn ended only because it had lasted too long.
    pub preempted: Option<Watched>,
    /// Its last turn ended in a wait that has timed out since.
    has_timed_out: bool,
    /// That of the receive in hand.
    pub deadline: Option<Deadline>,
    /// Its last turn ended in a receive that has no timeout, and no fibre has waited for news since.
    pub has_looked_in_vain: bool,
    /// If it is in such a receive from its own thread, how many messages the thread had sent itself when it last looked.
    /// It need not be saved, since it sways only answers that are logged, and the fibre soon looks again.
    #[serde(skip)]
    pub awaits_own_mail: Option<u64>,
    /// It has given up its turn in the call in hand, to make room for another fibre.
    has_made_way: bool,
    #[serde(skip)]
    pub task: Task,
    /// These two are for fibres that run in parallel.
    #[serde(skip)]
    pub activity: Activity,
    #[serde(skip)]
    pub run_time: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Wait {
    pub on: Awaited,
    pub until_ns: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Awaited {
    Time,
    Futex(u64),
    /// To be made the owner of the mutex with this futex.
    Ownership(u64),
    FileLock,
    Signal,
    /// A change in one that its call watches.
    Objects,
    Child,
    /// For this child to execute a program or end.
    Vfork(u32),
    /// For its stopped process to be continued.
    Continue,
}

impl Fibres {
    /// What the running fibre clears when it ends.
    pub fn id_address(&self) -> u64 {
        self.running.id_address
    }

    /// The fibre with this number, unless the program has only ever had one.
    pub(super) fn among_several(&mut self, number: u64) -> Option<&mut Fibre> {
        let mut all = self.others.iter_mut().map(|(fibre, _)| fibre).chain([&mut self.running]);
        all.find(|fibre| u64::from(fibre.number) == number).filter(|_| self.started > 0)
    }

    /// Whether the running fibre has to take turns: with another, or with a timer. One of a thread of several cores always waits as if so.
    pub fn are_several(&self) -> bool {
        !self.others.is_empty() || self.expiry_ns.is_some() || self.are_parallel
    }

    /// When each wait ends at the latest, and when the first timer expires.
    pub(super) fn timeouts(&self) -> impl Iterator<Item = u64> {
        self.all().filter_map(|fibre| fibre.wait?.until_ns).chain(self.expiry_ns)
    }

    pub(super) fn begin_parallel_turn(&mut self) {
        (self.leaving, self.calls) = (None, 0);
        (self.running.is_cut_short, self.running.has_looked_in_vain) = (false, false);
    }

    /// Whether the running process has another.
    pub(super) fn has_siblings(&self) -> bool {
        self.others.iter().any(|(fibre, _)| fibre.task.process == self.running.task.process)
    }

    pub(super) fn is_full(&self) -> bool {
        self.others.len() + 1 >= MOST_FIBRES
    }

    pub(super) fn has_had(&self, number: u32) -> bool {
        number <= self.started
    }

    pub(super) fn wake_all(&mut self, is_meant: impl Fn(&Fibre) -> bool) {
        self.all_mut().filter(|fibre| is_meant(fibre)).for_each(|fibre| fibre.wait = None);
    }

    /// Whether another fibre could use the turn, now or once its time has come.
    pub(super) fn has_rival(&self) -> bool {
        self.has_rival_by(u64::MAX)
    }

    pub(super) fn has_rival_by(&self, at_ns: u64) -> bool {
        let is_over = |wait: Wait| wait.until_ns.is_some_and(|ns| ns <= at_ns);
        self.others.iter().any(|(fibre, _)| fibre.wait.is_none_or(is_over))
            || self.expiry_ns.is_some_and(|ns| ns <= at_ns)
    }

    /// Whether another fibre gave up its turn to wait for some time that has come, or to look for mail again.
    pub(super) fn is_one_overdue(&self, now_ns: u64) -> bool {
        self.expiry_ns.is_some_and(|ns| ns <= now_ns)
            || self.others.iter().any(|(fibre, _)| match fibre.wait {
                Some(wait) => wait.until_ns.is_some_and(|ns| ns <= now_ns),
                None => fibre.has_timed_out || fibre.has_looked_in_vain || fibre.deadline.is_some(),
            })
    }

    /// Whether another fibre has been woken in a call, or lost its turn only for making many.
    pub(super) fn has_one_making_calls(&self) -> bool {
        let is_meant =
            |it: &Fibre| it.wait.is_none() && (it.is_cut_short || it.task.call.is_some());
        self.others.iter().any(|(fibre, _)| is_meant(fibre))
    }

    /// The place among the others of the fibre that has the next turn.
    fn choose_next(&self, has_favour: bool) -> Option<usize> {
        let is_favoured = |it: &Fibre| it.wait.is_none() && it.preempted.is_none();
        match has_favour && self.all().any(is_favoured) {
            true => self.others.iter().position(|(fibre, _)| is_favoured(fibre)),
            false => self.others.iter().position(|(fibre, _)| fibre.wait.is_none()),
        }
    }

    /// Whether another fibre is ready, and might have run by now if no turn had been ended early. A
    /// preemption can delay any fibre, through the locks that it leaves held.
    pub(super) fn is_one_delayed(&self) -> bool {
        let is_delayed = |it: &Fibre| it.wait.is_none() && (it.is_cut_short || self.has_preempted);
        self.others.iter().any(|(fibre, _)| is_delayed(fibre))
    }

    /// Whether nothing but mail, or the running fibre, can give another anything to do.
    pub(super) fn others_need_mail(&self, spins: impl Fn(&Fibre) -> bool) -> bool {
        self.expiry_ns.is_none()
            && self.others.iter().all(|(fibre, _)| match fibre.wait {
                Some(wait) => wait.until_ns.is_none(),
                None => spins(fibre) || fibre.has_looked_in_vain && !fibre.is_cancelled(),
            })
    }

    /// Whether each of the others waits for nothing but a fibre, or for mail that its thread has yet to send itself.
    pub(super) fn others_cannot_send(&self, own_sends: u64) -> bool {
        let is_stuck = |it: &Fibre| match it.wait {
            Some(wait) => wait.until_ns.is_none(),
            None => it.awaits_own_mail == Some(own_sends) && !it.is_cancelled(),
        };
        self.expiry_ns.is_none() && self.others.iter().all(|(fibre, _)| is_stuck(fibre))
    }

    /// When a timer, or one of the other fibres that `counts`, next needs the turn. It is 0 if one is ready.
    pub(super) fn next_need_ns(&self, counts: impl Fn(&Fibre) -> bool) -> Option<u64> {
        let others = self.others.iter().map(|(fibre, _)| fibre);
        others
            .filter(|it| counts(it) && !it.has_looked_in_vain)
            .filter_map(|it| it.wait.map_or(Some(0), |wait| wait.until_ns))
            .chain(self.expiry_ns)
            .min()
    }

    pub(super) fn is_one_preempted(&self) -> bool {
        self.others.iter().any(|(fibre, _)| fibre.preempted.is_some())
    }

    /// The running fibre has had to be preempted, perhaps because another was cut short under a lock.
    pub(super) fn allow_more_calls(&mut self) {
        if self.others.iter().any(|(fibre, _)| fibre.is_cut_short && fibre.wait.is_none()) {
            self.extra_calls = self.most_calls().saturating_mul(MORE_CALLS_FACTOR) - CALLS_PER_TURN;
        }
    }

    fn most_calls(&self) -> u32 {
        CALLS_PER_TURN + self.extra_calls
    }

    pub fn wake_for_file_lock(&mut self) {
        if self.repeat_calls(Awaited::FileLock, Sysno::flock) {
            self.leaving = Some(Leaving::ForNow);
        }
    }

    /// Has each fibre that waits for this make its call again. Says whether there was one.
    pub(super) fn repeat_calls(&mut self, on: Awaited, call: Sysno) -> bool {
        let mut has_woken = false;
        for (fibre, registers) in self.others.iter_mut().filter(|(fibre, _)| fibre.awaits(on)) {
            if fibre.task.call.is_none() {
                registers[Reg::Rip] -= SYSCALL_INSTRUCTION_BYTES;
                registers[Reg::Rax] = call.id() as u64;
            }
            (fibre.wait, has_woken) = (None, true);
        }
        has_woken
    }

    /// A call has ended.
    pub fn count_call(&mut self, has_only_looked: bool) {
        if self.running.task.free_calls > 0 {
            return self.running.task.free_calls -= 1;
        }
        self.looks = if has_only_looked { (self.looks + 1) % LOOKS_PER_TURN } else { 0 };
        self.calls = self.calls.saturating_add(u32::from(self.are_several()));
        let is_due = (has_only_looked && self.looks == 0) || self.calls >= self.most_calls();
        if is_due && self.are_several() && self.leaving.is_none() {
            (self.leaving, self.running.is_cut_short) = (Some(Leaving::ForNow), true);
            self.extra_calls -= self.extra_calls.div_ceil(8);
        }
    }

    pub(super) fn count_clock_read(&mut self) {
        if self.are_several() && self.running.task.free_calls == 0 {
            self.clock_reads = (self.clock_reads + 1) % CLOCK_READS_PER_TURN;
            self.leaving = (self.clock_reads == 0).then_some(Leaving::ForNow);
        }
    }

    /// The waker keeps its turn, since it may hold a spin lock that the woken fibre takes next. But it
    /// gives way to one that is starved, or it could take the lock back every time.
    fn wake(
        &mut self,
        word: u64,
        value: Option<u32>,
        most: usize,
        shares: impl Fn(&Fibre) -> bool,
    ) -> u64 {
        let waits = |fibre: &Fibre| fibre.awaits(Awaited::Futex(word)) && shares(fibre);
        let mut woken = 0;
        for (fibre, _) in self.others.iter_mut().filter(|(fibre, _)| waits(fibre)).take(most) {
            (fibre.wait, fibre.woken_on) = (None, value.map(|value| (word, value)));
            if fibre.starved_of == Some(word) {
                self.leaving = Some(Leaving::ForNow);
            }
            woken += 1;
        }
        woken
    }

    pub(super) fn wait(&mut self, wait: Wait) {
        self.running.is_cut_short =
            wait.on != Awaited::Time && self.others.iter().any(|(fibre, _)| fibre.is_cut_short);
        (self.running.wait, self.leaving) = (Some(wait), Some(Leaving::ForNow));
    }

    /// This includes one that has ended, until its turn has.
    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut Fibre> {
        self.others.iter_mut().map(|(fibre, _)| fibre).chain([&mut self.running])
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Fibre> {
        let running = (self.leaving != Some(Leaving::ForGood)).then_some(&self.running);
        self.others.iter().map(|(fibre, _)| fibre).chain(running)
    }
}

impl Fibre {
    pub fn awaits(&self, on: Awaited) -> bool {
        self.wait.is_some_and(|wait| wait.on == on)
    }

    /// The set of its `sigtimedwait`, which that call keeps as its progress.
    pub fn awaited_signals(&self) -> u64 {
        let call = self.task.call.as_ref().filter(|_| self.awaits(Awaited::Signal));
        call.and_then(|it| it.progress).unwrap_or(0)
    }

    pub fn watches(&self, object: u64) -> bool {
        self.awaits(Awaited::Objects)
            && self.task.call.as_ref().is_some_and(|call| call.watched.contains(&object))
    }

    /// A fibre that this one starts in its own process.
    pub fn offspring(&self, number: u32, id_address: u64) -> Self {
        let mut new = Self { number, id_address, ..Self::default() };
        (new.signals.mask, new.task.process) = (self.signals.mask, self.task.process);
        new
    }

    pub fn time_out(&mut self, registers: &mut Registers, now_ns: u64) {
        let due = self.wait.take_if(|wait| wait.until_ns.is_some_and(|ns| ns <= now_ns));
        self.has_timed_out |= due.is_some();
        match due.map(|wait| wait.on) {
            Some(_) if let Some(call) = &mut self.task.call => call.has_timed_out = true,
            None | Some(Awaited::Time) => {}
            Some(Awaited::Signal) => registers[Reg::Rax] = -libc::EAGAIN as u64,
            Some(_) => registers[Reg::Rax] = -libc::ETIMEDOUT as u64,
        }
    }
}

impl Thread {
    pub(super) fn set_tid_address(&mut self, address: u64) -> Outcome {
        self.state.process.fibres.running.id_address = address;
        Ok(self.fibre_id())
    }

    pub(super) fn set_robust_list(&mut self, head: u64) -> Outcome {
        self.state.process.fibres.running.robust_list = head;
        Ok(0)
    }

    pub(super) fn sched_yield(&mut self) -> Outcome {
        if self.state.process.fibres.are_several() {
            self.give_way();
        }
        self.state.process.yielded = true;
        Ok(0)
    }

    pub(super) fn count_clock_read(&mut self) {
        self.state.process.fibres.count_clock_read();
    }

    pub(super) fn futex_call(
        &mut self,
        [word, operation, value, timeout, ..]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let (operation, value) = (operation as i32, value as u32);
        match self.inheriting_mutex_call(word, operation, timeout, fx) {
            Some(outcome) => outcome,
            None if self.state.process.fibres.are_several() => {
                self.futex_among_fibres(word, operation, value, timeout, fx)
            }
            None => self.futex(word, operation, value, timeout, fx),
        }
    }

    /// Gives the turn to the next fibre that can use it. If none can, waits for the first timeout.
    pub(in crate::thread) fn switch_fibres(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.note_starved_fibres()?;
        let has_favour = self.decide_favour(fx)?;
        let fibres = &self.state.process.fibres;
        let (first_timeout, has_timers) = (fibres.timeouts().min(), fibres.expiry_ns.is_some());
        let any_is_ready = fibres.all().any(|fibre| fibre.wait.is_none());
        let now_ns = match (first_timeout, any_is_ready) {
            (None, true) => 0,
            (Some(_), true) => self.now_ns(fx)?,
            _ if self.system.processes.are_leftovers => {
                self.end_leftovers();
                return Ok(());
            }
            (Some(at_ns), false) => {
                self.sleep_until(at_ns, fx)?;
                if has_timers { self.now_ns(fx)?.max(at_ns) } else { at_ns }
            }
            (None, false) => {
                let who = if self.system.processes.others.is_empty() {
                    "OS threads"
                } else {
                    "processes"
                };
                self.notice_at_once("futex", || {
                    format!("its {who} all wait for one another, for ever")
                });
                return Err(Stop::Blocked);
            }
        };
        if self.use_up_grace(now_ns) {
            self.end_leftovers();
            return Ok(());
        } else if has_timers {
            self.expire_timers(now_ns);
        }
        let (fibres, registers) = (&mut self.state.process.fibres, &mut self.state.registers);
        let is_v2 = self.program.job.behaviour >= Behaviour::V2;
        let Fibre { task, wait, .. } = &mut fibres.running;
        task.busy_turns = task.busy_turns.wrapping_add((is_v2 && wait.is_none()).into());
        fibres.running.time_out(registers, now_ns);
        fibres.others.iter_mut().for_each(|(fibre, theirs)| fibre.time_out(theirs, now_ns));
        let next = fibres.choose_next(has_favour);
        if let Some((fibre, theirs)) = next.and_then(|at| fibres.others.remove(at)) {
            let left = (mem::replace(&mut fibres.running, fibre), mem::replace(registers, theirs));
            fibres.others.extend(Some(left).filter(|_| fibres.leaving == Some(Leaving::ForNow)));
        } else if fibres.all().all(|fibre| fibre.wait.is_some()) {
            // A timer has expired, and has woken nobody.
            return Ok(());
        }
        let running = &mut fibres.running;
        (running.is_cut_short, running.has_looked_in_vain, running.has_timed_out) =
            Default::default();
        running.task.free_calls = 0;
        self.system.additions.spinners.remove(&running.number);
        let forfeited = running.task.busy_turns.wrapping_mul(CALLS_STRIDE) % CALLS_PER_TURN;
        (fibres.leaving, fibres.calls, self.state.next) = (None, forfeited, Next::BeginTurn);
        self.count_stores_to_files();
        self.enter_process(self.state.process.fibres.running.task.process);
        self.begin_turn(fx)
    }

    pub(in crate::thread) fn begin_turn(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.put_memory_in_place(fx)?;
        if self.behaves_as(Behaviour::V4) {
            self.refresh_views(fx)?;
        }
        self.begin_time_slice();
        self.expect_stores_to_files();
        let fibre = &self.state.process.fibres.running;
        self.state.next = match self.system.processes.running.life {
            _ if fibre.is_cancelled() => Next::Cancel,
            Life::Living if fibre.task.call.is_some() => Next::Syscall,
            _ => self.signal_or_resume(),
        };
        Ok(())
    }

    /// A lock that is taken back goes towards the value at which its waiter slept. The count of a
    /// semaphore or a condition that is only signalled goes further away.
    fn note_starved_fibres(&mut self) -> Outcome<()> {
        for (fibre, _) in &mut self.state.process.fibres.others {
            let Some((word, then)) = fibre.woken_on else { continue };
            let distance = |value: u32| value.abs_diff(fibre.waited_at);
            if futex_value(&self.space, word)?.is_some_and(|now| distance(now) < distance(then)) {
                fibre.starved_of = Some(word);
            }
            fibre.woken_on = None;
        }
        Ok(())
    }

    pub(super) fn fibre_id(&self) -> u64 {
        self.pid() + u64::from(self.state.process.fibres.running.number)
    }

    pub(super) fn start_fibre(
        &mut self,
        [flags, stack, parent_copy, own_copy, locals, _]: Args,
    ) -> Outcome {
        let has = |flag: i32| flags as i32 & flag != 0;
        if locals >= EXTENT_SPACE.end {
            return fail(libc::EINVAL);
        }
        let fibres = &mut self.state.process.fibres;
        let has_made_way = mem::take(&mut fibres.running.has_made_way);
        // Room is kept for those that have made way.
        let ahead = fibres.others.iter().filter(|(it, _)| it.has_made_way && !has_made_way).count();
        if fibres.others.len() + 1 + ahead >= MOST_FIBRES {
            if !has_made_way {
                // Many of them may only need a turn to end, so the call is made again after that.
                (fibres.running.has_made_way, fibres.leaving) = (true, Some(Leaving::ForNow));
                self.go_last_if_parallel();
                self.state.registers[Reg::Rip] -= SYSCALL_INSTRUCTION_BYTES;
                return Ok(Sysno::clone.id() as u64);
            }
            return self.refuse_another_fibre();
        }
        let number = self.next_fibre_number();
        let id = self.pid() + u64::from(number);
        for (flag, address) in
            [(libc::CLONE_PARENT_SETTID, parent_copy), (libc::CLONE_CHILD_SETTID, own_copy)]
        {
            if has(flag) {
                self.space.put(address, &(id as u32).to_le_bytes())?;
            }
        }
        let mut registers = self.state.registers.clone();
        (registers[Reg::Rax], registers[Reg::Rsp], registers.fs_base) = (0, stack, locals);
        let id_address = if has(libc::CLONE_CHILD_CLEARTID) { own_copy } else { 0 };
        self.count_fibre(number);
        let fibres = &mut self.state.process.fibres;
        fibres.others.push_back((fibres.running.offspring(number, id_address), registers));
        if fibres.others.len() + 1 == MOST_FIBRES {
            // This one has taken the room that they made way for, so they may do so again.
            fibres.others.iter_mut().for_each(|(fibre, _)| fibre.has_made_way = false);
        }
        Ok(id)
    }

    pub(super) fn refuse_another_fibre(&mut self) -> Outcome {
        let and = if self.system.processes.others.is_empty() { "" } else { " and processes" };
        self.unsupported(&format!("having over {MOST_FIBRES} OS threads{and}"), libc::EAGAIN)
    }

    pub(super) fn next_fibre_number(&self) -> u32 {
        // A mutex keeps its owner's id in 30 bits.
        let mut numbers = (self.state.process.fibres.started..).map(|last| last % (1 << 29) + 1);
        numbers
            .find(|&number| self.system.processes.get(number).is_none())
            .expect("processes are far fewer")
    }

    pub(super) fn count_fibre(&mut self, number: u32) {
        self.pass_name_on(number);
        let fibres = &mut self.state.process.fibres;
        if fibres.started == 0 {
            // Until now it has been shown the whole thread's time, and must not go back from that.
            fibres.running.cpu_ns = self.state.process.clocks.cpu_ns;
        }
        fibres.started = number;
    }

    pub(super) fn end_fibre(&mut self) -> Outcome {
        let Fibre { number, robust_list, id_address, .. } = self.state.process.fibres.running;
        self.release_mutexes(number, robust_list)?;
        // As on Linux, a bad address is ignored.
        if self.space.update_u32(id_address, |_| 0).is_ok() {
            self.wake_sharers(id_address, None, usize::MAX);
        }
        self.state.process.fibres.leaving = Some(Leaving::ForGood);
        Ok(0)
    }

    fn release_mutexes(&mut self, fibre: u32, robust_list: u64) -> Outcome<()> {
        for word in self.abandon_mutexes(robust_list, self.id_of(fibre) as u32)? {
            self.wake_sharers(word, None, 1);
            self.hand_mutex_over(word, libc::FUTEX_OWNER_DIED)?;
        }
        Ok(())
    }

    /// Ends those of the running process, which must still have its memory.
    pub(super) fn end_other_fibres(&mut self) -> Outcome<()> {
        self.forget_siblings();
        let Fibres { running, others, .. } = &mut self.state.process.fibres;
        let ended: VecDeque<_>;
        (ended, *others) =
            others.drain(..).partition(|it| it.0.task.process == running.task.process);
        let lists =
            ended.iter().map(|it| &it.0).chain([&*running]).map(|it| (it.number, it.robust_list));
        Vec::from_iter(lists)
            .into_iter()
            .try_for_each(|(number, list)| self.release_mutexes(number, list))
    }

    /// For `execve`. The running fibre becomes its process's first, and keeps only its signals and its CPU time.
    pub(super) fn reset_fibres(&mut self) {
        let fibres = &mut self.state.process.fibres;
        let Fibre { signals, cpu_ns, mut task, .. } = mem::take(&mut fibres.running);
        (task.alternate_stack, task.last_fault) = (None, None);
        let number = task.process;
        self.system.additions.options.names.remove(&number);
        fibres.running = Fibre { number, signals, cpu_ns, task, ..Fibre::default() };
        fibres.wake_all(|fibre| fibre.awaits(Awaited::Vfork(number)));
        // Its parent is likely to need only a moment, and would otherwise get that by a preemption.
        fibres.leaving = fibres.has_rival_by(0).then_some(Leaving::ForNow);
    }

    /// Tells which fibres see the same memory at `word` as the running one.
    pub(super) fn sharers_of(&self, word: u64) -> impl Fn(&Fibre) -> bool + use<> {
        let processes = &self.system.processes;
        let is_shared = self.shared_mapping(&(word..word.saturating_add(1))).is_some()
            || self.original_address(word) != word;
        let apart = processes
            .others
            .values()
            .filter(|it| !is_shared && it.address_space != processes.running.address_space);
        let apart = Vec::from_iter(apart.map(|it| it.number));
        move |fibre| apart.binary_search(&fibre.task.process).is_err()
    }

    fn wake_sharers(&mut self, word: u64, value: Option<u32>, most: usize) -> u64 {
        let (shares, word) = (self.sharers_of(word), self.original_address(word));
        self.state.process.fibres.wake(word, value, most, shares)
    }

    /// A waiter must expect to be woken for nothing, so bit sets and requeueing just wake all.
    fn futex_among_fibres(
        &mut self,
        word: u64,
        operation: i32,
        value: u32,
        timeout: u64,
        fx: &mut Effects,
    ) -> Outcome {
        match operation & libc::FUTEX_CMD_MASK {
            command @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
                if self.space.load_u32(word)? != value {
                    return fail(libc::EAGAIN);
                }
                let time_ns = self.futex_timeout(operation, timeout)?;
                self.state.process.fibres.running.waited_at = value;
                self.wait_as_fibre(
                    Awaited::Futex(self.original_address(word)),
                    time_ns,
                    command == libc::FUTEX_WAIT_BITSET,
                    fx,
                )
            }
            libc::FUTEX_WAKE => self.wake_futex(word, value as usize),
            libc::FUTEX_WAKE_BITSET | libc::FUTEX_REQUEUE | libc::FUTEX_CMP_REQUEUE => {
                self.wake_futex(word, usize::MAX)
            }
            _ => self.unsupported("a combined futex call", libc::ENOSYS),
        }
    }

    fn wake_futex(&mut self, word: u64, most: usize) -> Outcome {
        let value = futex_value(&self.space, word)?;
        Ok(self.wake_sharers(word, value, most))
    }

    /// Returns what the call gives a fibre that is woken, or that has slept its time.
    pub(super) fn wait_as_fibre(
        &mut self,
        on: Awaited,
        time_ns: Option<u64>,
        is_absolute: bool,
        fx: &mut Effects,
    ) -> Outcome {
        let until_ns = match time_ns {
            Some(ns) if !is_absolute => Some(self.now_ns(fx)?.saturating_add(ns)),
            until_ns => until_ns,
        };
        self.state.process.fibres.wait(Wait { on, until_ns });
        Ok(0)
    }
}

/// `None` if it has been unmapped, as a lock may be once it is released.
pub(super) fn futex_value(space: &Space, word: u64) -> Outcome<Option<u32>> {
    match space.load_u32(word) {
        Err(BadAddress::Forbidden) => Ok(None),
        value => Ok(Some(value?)),
    }
}
