//! A program's own OS threads, run as fibres that take turns inside its one thread.
//!
//! Invariant: which fibre runs follows from the program's calls and its log alone, so a replay
//! interleaves them in the same way. A turn therefore ends only at a call: a wait for a lock, the
//! release of one that another fibre is starved of, a sleep, a yield, an exit, or one of many readings
//! of the clock. Any other call that blocks, blocks all. It also ends at a spin lock that is taken: see `spin_locks`.
//!
//! The running fibre's registers are the thread's. The others' are here, and so in the record.

use super::{Args, fail};
use crate::cpu::{Reg, Registers};
use crate::space::{BadAddress, Space};
use crate::thread::{Next, Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, mem};
use syscalls::Sysno;
use tidewater_model::EXTENT_SPACE;
use tidewater_protocol::thread_io::Effects;

/// They are in the record, which is not charged.
const MOST_FIBRES: usize = 1024;
/// A fibre that works until some time comes must let the one that keeps the time run.
const CLOCK_READS_PER_TURN: u32 = 64;
/// What a fibre that wants an `flock` waits on. No futex can have this address.
const FILE_LOCKS: u64 = 0;
const SYSCALL_INSTRUCTION_BYTES: u64 = 2;
const THREAD_FLAGS: i32 = libc::CLONE_VM | libc::CLONE_THREAD | libc::CLONE_SETTLS;

#[derive(Default, Serialize, Deserialize)]
pub struct Fibres {
    running: Fibre,
    /// The one that has waited longest for a turn is first.
    others: VecDeque<(Fibre, Registers)>,
    started: u32,
    clock_reads: u32,
    /// Why the running fibre is giving up its turn, until it has.
    pub leaving: Option<Leaving>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Leaving {
    ForNow,
    ForGood,
}

#[derive(Default, Serialize, Deserialize)]
struct Fibre {
    /// Its thread id, less the process's.
    number: u32,
    /// The word that is cleared and woken when it ends, or 0.
    id_address: u64,
    /// The head of its list of the robust mutexes that it holds, or 0.
    robust_list: u64,
    wait: Option<Wait>,
    /// What the futex held when it last began to wait on one.
    waited_at: u32,
    /// The futex on which the running fibre has woken it, and what that held then.
    woken_on: Option<(u64, u32)>,
    /// The lock that was last taken back by the fibre that had woken it.
    starved_of: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Wait {
    /// The futex, or `None` for a sleep.
    word: Option<u64>,
    until_ns: Option<u64>,
}

impl Fibres {
    /// What the running fibre clears when it ends.
    pub fn id_address(&self) -> u64 {
        self.running.id_address
    }

    pub fn are_several(&self) -> bool {
        !self.others.is_empty()
    }

    pub fn wake_for_file_lock(&mut self) {
        if self.wake(FILE_LOCKS, None, usize::MAX) > 0 {
            self.leaving = Some(Leaving::ForNow);
        }
    }

    /// The waker keeps its turn, since it may hold a spin lock that the woken fibre takes next. But it
    /// gives way to one that is starved, or it could take the lock back every time.
    fn wake(&mut self, word: u64, value: Option<u32>, most: usize) -> u64 {
        let waits = |fibre: &Fibre| fibre.wait.is_some_and(|wait| wait.word == Some(word));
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

    fn wait(&mut self, wait: Wait) {
        (self.running.wait, self.leaving) = (Some(wait), Some(Leaving::ForNow));
    }

    fn all(&self) -> impl Iterator<Item = &Fibre> {
        let running = (self.leaving != Some(Leaving::ForGood)).then_some(&self.running);
        self.others.iter().map(|(fibre, _)| fibre).chain(running)
    }
}

impl Fibre {
    fn time_out(&mut self, registers: &mut Registers, now_ns: u64) {
        let due = self.wait.take_if(|wait| wait.until_ns.is_some_and(|ns| ns <= now_ns));
        if due.is_some_and(|wait| wait.word.is_some()) {
            registers[Reg::Rax] = -libc::ETIMEDOUT as u64;
        }
    }
}

impl Thread {
    /// Leaves to the other families all that a program of one fibre asks, but for starting another.
    pub(super) fn fibre_call(
        &mut self,
        call: Sysno,
        args: Args,
        fx: &mut Effects,
    ) -> Option<Outcome> {
        let [a, b, c, d, ..] = args;
        let fibres = &mut self.state.process.fibres;
        Some(match call {
            Sysno::clone if a as i32 & THREAD_FLAGS == THREAD_FLAGS => self.start_fibre(args),
            Sysno::gettid => Ok(self.fibre_id()),
            Sysno::set_tid_address => {
                fibres.running.id_address = a;
                Ok(self.fibre_id())
            }
            Sysno::set_robust_list => {
                fibres.running.robust_list = a;
                Ok(0)
            }
            _ if fibres.others.is_empty() => return None,
            Sysno::exit => self.end_fibre(),
            Sysno::futex => self.futex_among_fibres(a, b as i32, c as u32, d, fx),
            Sysno::clock_nanosleep if b as i32 & libc::TIMER_ABSTIME != 0 => {
                self.timeout(c).and_then(|at_ns| self.wait_as_fibre(None, at_ns, true, fx))
            }
            Sysno::pause => self.wait_as_fibre(None, None, false, fx),
            Sysno::sched_yield => {
                fibres.leaving = Some(Leaving::ForNow);
                return None;
            }
            Sysno::clock_gettime
            | Sysno::gettimeofday
            | Sysno::time
            | Sysno::times
            | Sysno::getrusage => self.clock_call(call, args, fx)?.inspect(|_| {
                let fibres = &mut self.state.process.fibres;
                fibres.clock_reads = (fibres.clock_reads + 1) % CLOCK_READS_PER_TURN;
                fibres.leaving = (fibres.clock_reads == 0).then_some(Leaving::ForNow);
            }),
            _ => return None,
        })
    }

    /// Gives the turn to the next fibre that can use it. If none can, waits for the first timeout.
    pub(in crate::thread) fn switch_fibres(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.note_starved_fibres()?;
        let fibres = &self.state.process.fibres;
        let first_timeout = fibres.all().filter_map(|fibre| fibre.wait?.until_ns).min();
        let any_is_ready = fibres.all().any(|fibre| fibre.wait.is_none());
        let now_ns = match (first_timeout, any_is_ready) {
            (None, true) => 0,
            (Some(_), true) => self.now_ns(fx)?,
            (Some(at_ns), false) => self.sleep_until(at_ns, fx).and(Ok(at_ns))?,
            (None, false) => {
                self.notice("futex", || "its OS threads all wait for one another, for ever".into());
                return Err(Stop::Blocked);
            }
        };
        let (fibres, registers) = (&mut self.state.process.fibres, &mut self.state.registers);
        fibres.running.time_out(registers, now_ns);
        fibres.others.iter_mut().for_each(|(fibre, theirs)| fibre.time_out(theirs, now_ns));
        let next = fibres.others.iter().position(|(fibre, _)| fibre.wait.is_none());
        if let Some((fibre, theirs)) = next.and_then(|at| fibres.others.remove(at)) {
            let left = (mem::replace(&mut fibres.running, fibre), mem::replace(registers, theirs));
            fibres.others.extend(Some(left).filter(|_| fibres.leaving == Some(Leaving::ForNow)));
        }
        (fibres.leaving, self.state.next) = (None, Next::Resume);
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

    fn fibre_id(&self) -> u64 {
        self.pid() + u64::from(self.state.process.fibres.running.number)
    }

    fn start_fibre(&mut self, [flags, stack, parent_copy, own_copy, locals, _]: Args) -> Outcome {
        let has = |flag: i32| flags as i32 & flag != 0;
        if locals >= EXTENT_SPACE.end {
            return fail(libc::EINVAL);
        }
        if self.state.process.fibres.others.len() + 1 >= MOST_FIBRES {
            return self
                .unsupported(&format!("having over {MOST_FIBRES} OS threads"), libc::EAGAIN);
        }
        // A mutex keeps its owner's id in 30 bits.
        let number = self.state.process.fibres.started % (1 << 29) + 1;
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
        let fibres = &mut self.state.process.fibres;
        fibres.started = number;
        fibres.others.push_back((Fibre { number, id_address, ..Fibre::default() }, registers));
        Ok(id)
    }

    fn end_fibre(&mut self) -> Outcome {
        let list = self.state.process.fibres.running.robust_list;
        for word in self.abandon_mutexes(list, self.fibre_id() as u32)? {
            self.state.process.fibres.wake(word, None, 1);
        }
        let fibres = &mut self.state.process.fibres;
        // As on Linux, a bad address is ignored.
        if self.space.put(fibres.running.id_address, &[0; 4]).is_ok() {
            fibres.wake(fibres.running.id_address, None, usize::MAX);
        }
        fibres.leaving = Some(Leaving::ForGood);
        Ok(0)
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
            operation @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
                if self.space.bytes(word, 4)? != value.to_le_bytes() {
                    return fail(libc::EAGAIN);
                }
                let time_ns = self.timeout(timeout)?;
                self.state.process.fibres.running.waited_at = value;
                self.wait_as_fibre(Some(word), time_ns, operation == libc::FUTEX_WAIT_BITSET, fx)
            }
            libc::FUTEX_WAKE => self.wake_futex(word, value as usize),
            libc::FUTEX_WAKE_BITSET | libc::FUTEX_REQUEUE | libc::FUTEX_CMP_REQUEUE => {
                self.wake_futex(word, usize::MAX)
            }
            _ => self.unsupported("a priority-inheriting or combined futex call", libc::ENOSYS),
        }
    }

    fn wake_futex(&mut self, word: u64, most: usize) -> Outcome {
        let value = futex_value(&self.space, word)?;
        Ok(self.state.process.fibres.wake(word, value, most))
    }

    /// The fibre makes its call again once some lock has been given up.
    pub(super) fn wait_for_file_lock(&mut self) -> Outcome {
        self.state.process.fibres.wait(Wait { word: Some(FILE_LOCKS), until_ns: None });
        self.state.registers[Reg::Rip] -= SYSCALL_INSTRUCTION_BYTES;
        Ok(self.state.registers[Reg::Rax])
    }

    /// Returns what the call gives a fibre that is woken, or that has slept its time.
    pub(super) fn wait_as_fibre(
        &mut self,
        word: Option<u64>,
        time_ns: Option<u64>,
        is_absolute: bool,
        fx: &mut Effects,
    ) -> Outcome {
        let until_ns = match time_ns {
            Some(ns) if !is_absolute => Some(self.now_ns(fx)?.saturating_add(ns)),
            until_ns => until_ns,
        };
        self.state.process.fibres.wait(Wait { word, until_ns });
        Ok(0)
    }
}

/// `None` if it has been unmapped, as a lock may be once it is released.
fn futex_value(space: &Space, word: u64) -> Outcome<Option<u32>> {
    match space.bytes(word, 4) {
        Err(BadAddress::Forbidden) => Ok(None),
        bytes => Ok(Some(u32::from_le_bytes(bytes?.as_chunks().0[0]))),
    }
}
