//! What a process does with each signal, which its fibres block, and which are pending.
//!
//! Invariant: a signal is taken only at the end of a call, at a fault or at the start of a turn. A replay
//! comes to the same places.

use super::fibres::Awaited;
use super::waiting::Timeout;
use super::{fail, v1};
use crate::cpu::{Reg, Registers};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

pub const SIGNAL_COUNT: i32 = 64;
pub const UNBLOCKABLE: u64 = bit(libc::SIGKILL) | bit(libc::SIGSTOP);
pub const STOPPING: u64 =
    bit(libc::SIGSTOP) | bit(libc::SIGTSTP) | bit(libc::SIGTTIN) | bit(libc::SIGTTOU);
const FAULTS: u64 = bit(libc::SIGSEGV)
    | bit(libc::SIGBUS)
    | bit(libc::SIGILL)
    | bit(libc::SIGTRAP)
    | bit(libc::SIGFPE);
const HARMLESS: u64 =
    bit(libc::SIGCHLD) | bit(libc::SIGCONT) | bit(libc::SIGURG) | bit(libc::SIGWINCH);

/// The kernel's `sigaction`: the handler, flags, where the handler returns to, and a mask.
pub type Action = [u64; 4];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Signals {
    pub actions: BTreeMap<u8, Action>,
    pub v1: v1::Signals,
}

#[derive(Default, Serialize, Deserialize)]
pub struct FibreSignals {
    pub mask: u64,
    pub v1: v1::FibreSignals,
}

/// What matters of a `siginfo_t`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Info {
    pub signal: i32,
    pub code: i32,
    /// The sender, the timer or the address; and then a value or a status.
    pub fields: [u64; 2],
}

#[derive(Clone, Copy, PartialEq)]
pub enum Disposition {
    Ignore,
    Stop,
    Terminate,
    Handle(Action),
}

pub const fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// Calls that take a set of signals also take its size.
pub fn check_set_size(bytes: u64) -> Outcome<()> {
    if bytes == 8 { Ok(()) } else { fail(libc::EINVAL) }
}

impl Info {
    pub fn words(self) -> [u64; 16] {
        let mut words = [0; 16];
        words[..2].copy_from_slice(&[self.signal as u64, u64::from(self.code as u32)]);
        words[2..4].copy_from_slice(&self.fields);
        words
    }
}

impl Signals {
    /// For `execve`, which leaves ignored signals ignored.
    pub fn forget_handlers(&mut self) {
        self.actions.retain(|_, action| action[0] == libc::SIG_IGN as u64);
        self.actions.values_mut().for_each(|action| action[1..].fill(0));
    }

    pub fn action(&self, signal: i32) -> Action {
        self.actions.get(&(signal as u8)).copied().unwrap_or_default()
    }

    pub fn disposition(&self, signal: i32) -> Disposition {
        let action = self.action(signal);
        match action[0] as usize {
            libc::SIG_IGN => Disposition::Ignore,
            libc::SIG_DFL if bit(signal) & HARMLESS != 0 => Disposition::Ignore,
            libc::SIG_DFL if bit(signal) & STOPPING != 0 => Disposition::Stop,
            libc::SIG_DFL => Disposition::Terminate,
            _ => Disposition::Handle(action),
        }
    }
}

/// The kernel's `stack_t`, for a fibre with these registers.
pub fn describe_alternate_stack(stack: Option<[u64; 2]>, registers: &Registers) -> [u64; 3] {
    let [start, len] = stack.unwrap_or_default();
    let is_on_it = registers[Reg::Rsp].wrapping_sub(start).wrapping_sub(1) < len;
    let state = if len == 0 { libc::SS_DISABLE } else { libc::SS_ONSTACK * i32::from(is_on_it) };
    [start, state as u64, len]
}

impl Thread {
    pub(super) fn sigaction(&mut self, signal: i32, new: u64, old: u64) -> Outcome {
        if !(1..=SIGNAL_COUNT).contains(&signal) || new != 0 && bit(signal) & UNBLOCKABLE != 0 {
            return fail(libc::EINVAL);
        }
        let signals = &mut self.state.process.signals;
        let before = signals.action(signal);
        if new != 0 {
            signals.actions.insert(signal as u8, self.space.words(new)?);
            if signals.disposition(signal) == Disposition::Ignore {
                self.discard_signals(self.system.processes.running.number, bit(signal));
            }
        }
        self.put_if_wanted(old, &before)
    }

    pub(super) fn sigprocmask(&mut self, how: i32, new: u64, old: u64) -> Outcome {
        let mask = &mut self.state.process.fibres.running.signals.mask;
        let before = *mask;
        if new != 0 {
            *mask = changed_mask(before, how, self.space.words(new)?)? & !UNBLOCKABLE;
        }
        self.put_if_wanted(old, &[before])
    }

    /// Has the mask at `address`, unless that is null, stand in for the usual one until the call ends.
    pub(super) fn mask_during_call(&mut self, address: u64, bytes: u64) -> Outcome<()> {
        if address != 0 {
            check_set_size(bytes)?;
            let ([mask], fibre) =
                (self.space.words(address)?, &mut self.state.process.fibres.running);
            fibre.task.usual_mask.get_or_insert(fibre.signals.mask);
            fibre.signals.mask = mask & !UNBLOCKABLE;
        }
        Ok(())
    }

    pub(super) fn sigsuspend(&mut self, mask: u64, bytes: u64, fx: &mut Effects) -> Outcome {
        self.space.bytes(mask, 8)?;
        self.mask_during_call(mask, bytes)?;
        self.pause(fx)
    }

    pub(super) fn sigaltstack(&mut self, new: u64, old: u64) -> Outcome {
        const AUTODISARM: i32 = 1 << 31;
        let stack = self.task().alternate_stack;
        let may_be_rust = self.system.v4.is_rust || !self.behaves_as(Behaviour::V4);
        let before = match stack {
            // Zeros say that there is one. That keeps Rust from making its own, with a guard page that
            // would cost every thread of a static program two more of the worker's mappings.
            None if self.executable.is_none() && may_be_rust => [0; 3],
            _ => describe_alternate_stack(stack, &self.state.registers),
        };
        if new != 0 {
            let [start, flags, len] = self.space.words(new)?;
            if flags as i32 & AUTODISARM != 0 && self.behaves_as(Behaviour::V3) {
                return self.unsupported("`SS_AUTODISARM`", libc::EINVAL);
            }
            self.task().alternate_stack = Some(match flags as i32 & !AUTODISARM {
                _ if before[1] == libc::SS_ONSTACK as u64 => return fail(libc::EPERM),
                libc::SS_DISABLE => [0, 0],
                0 | libc::SS_ONSTACK if len < libc::MINSIGSTKSZ as u64 => {
                    return fail(libc::ENOMEM);
                }
                0 | libc::SS_ONSTACK => [start, len],
                _ => return fail(libc::EINVAL),
            });
        }
        self.put_if_wanted(old, &before)
    }

    pub(super) fn sigpending(&mut self, into: u64) -> Outcome {
        self.space.put_words(into, &[self.pending_signals()])?;
        Ok(0)
    }

    pub(super) fn sigtimedwait(
        &mut self,
        set: u64,
        into: u64,
        timeout: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let ([set], timeout) = (self.space.words(set)?, Timeout::from(self.timeout(timeout)?));
        match self.take_signal(set & !UNBLOCKABLE) {
            Some(info) => self.put_if_wanted(into, &info.words()).and(Ok(info.signal as u64)),
            None => {
                if self.behaves_as(Behaviour::V3) {
                    self.call_in_hand().progress = Some(set);
                }
                self.wait(Awaited::Signal, timeout, libc::EINTR, fx).and(fail(libc::EAGAIN))
            }
        }
    }

    fn pending(&self) -> impl Iterator<Item = &Info> {
        let own = &self.state.process.fibres.running.task.pending;
        own.iter().chain(&self.system.processes.running.pending)
    }

    /// Those that the running fibre could take.
    pub(super) fn pending_signals(&self) -> u64 {
        self.pending().fold(0, |set, info| set | bit(info.signal))
    }

    /// The one of the set that the running fibre takes next: its own before its process's, faults first, and then the lowest.
    pub(super) fn first_signal(&self, set: u64) -> Option<Info> {
        let own_count = self.state.process.fibres.running.task.pending.len();
        let is_v3 = self.behaves_as(Behaviour::V3);
        let meant = self.pending().enumerate().filter(|(_, it)| set & bit(it.signal) != 0);
        let rank =
            |nth, signal| (is_v3.then_some((nth >= own_count, bit(signal) & FAULTS == 0)), signal);
        meant.min_by_key(|&(nth, it)| rank(nth, it.signal)).map(|(_, it)| *it)
    }

    pub(super) fn take_signal(&mut self, set: u64) -> Option<Info> {
        let signal = self.first_signal(set)?.signal;
        let own = &mut self.state.process.fibres.running.task.pending;
        let info =
            [own, &mut self.system.processes.running.pending].into_iter().find_map(|queue| {
                Some(queue.remove(queue.iter().position(|info| info.signal == signal)?))
            })?;
        self.note_overruns(info);
        Some(info)
    }

    /// The action for a signal that must cut the call in hand short, if one has come.
    pub(super) fn next_handler(&mut self) -> Option<Action> {
        loop {
            let signal = self.first_signal(!self.state.process.fibres.running.signals.mask)?.signal;
            match self.state.process.signals.disposition(signal) {
                Disposition::Ignore => self.take_signal(bit(signal)),
                _ => return Some(self.state.process.signals.action(signal)),
            };
        }
    }

    /// Each queue of signals that the process or one of its fibres has.
    pub(super) fn signal_queues(&mut self, process: u32) -> impl Iterator<Item = &mut Vec<Info>> {
        let tasks = self.state.process.fibres.all_mut().map(|fibre| &mut fibre.task);
        let own = tasks.filter(move |task| task.process == process).map(|task| &mut task.pending);
        own.chain([&mut self.system.processes.get_mut(process).pending])
    }

    pub(super) fn discard_signals(&mut self, process: u32, set: u64) {
        self.signal_queues(process).for_each(|queue| queue.retain(|it| set & bit(it.signal) == 0));
    }
}

pub fn changed_mask(mask: u64, how: i32, [set]: [u64; 1]) -> Outcome {
    match how {
        libc::SIG_BLOCK => Ok(mask | set),
        libc::SIG_UNBLOCK => Ok(mask & !set),
        libc::SIG_SETMASK => Ok(set),
        _ => fail(libc::EINVAL),
    }
}
