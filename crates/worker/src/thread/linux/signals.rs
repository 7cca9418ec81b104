//! Signals. A thread may set handlers and masks, and reads back what it set, but no handler ever
//! runs: a fault, or a signal that it sends itself, ends it with a reason.

use super::fail;
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SIGNAL_COUNT: i32 = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Signals {
    /// The kernel's `sigaction`, whose first word is the handler.
    actions: BTreeMap<u8, [u64; 4]>,
    mask: u64,
    /// The kernel's `stack_t`. All zeros says that there is one, which keeps Rust from making its
    /// own, with a guard page that would cost every thread two more of the worker's mappings.
    alternate_stack: [u64; 3],
}

impl Thread {
    pub(super) fn sigaction(&mut self, signal: u64, new: u64, old: u64) -> Outcome {
        if !(1..=SIGNAL_COUNT).contains(&(signal as i32)) {
            return fail(libc::EINVAL);
        }
        let actions = &mut self.state.process.signals.actions;
        let before = actions.get(&(signal as u8)).copied().unwrap_or_default();
        if new != 0 {
            actions.insert(signal as u8, self.space.words(new)?);
        }
        self.put_if_wanted(old, &before)
    }

    pub(super) fn sigprocmask(&mut self, how: i32, new: u64, old: u64) -> Outcome {
        let mask = &mut self.state.process.signals.mask;
        let before = *mask;
        if new != 0 {
            let [set] = self.space.words(new)?;
            *mask = match how {
                libc::SIG_BLOCK => before | set,
                libc::SIG_UNBLOCK => before & !set,
                libc::SIG_SETMASK => set,
                _ => return fail(libc::EINVAL),
            };
        }
        self.put_if_wanted(old, &[before])
    }

    pub(super) fn sigaltstack(&mut self, new: u64, old: u64) -> Outcome {
        let stack = &mut self.state.process.signals.alternate_stack;
        let before = *stack;
        if new != 0 {
            *stack = self.space.words(new)?;
        }
        self.put_if_wanted(old, &before)
    }

    pub(super) fn kill(&mut self, target: u64, signal: i32) -> Outcome {
        if target as u32 != self.pid() as u32 && target as u32 != 0 {
            return self.unsupported("a signal to another process", libc::EPERM);
        }
        let action = self.state.process.signals.actions.get(&(signal as u8));
        let ignored = action.is_some_and(|action| action[0] == libc::SIG_IGN as u64);
        let what = match signal {
            libc::SIGABRT => "aborted".into(),
            0 | libc::SIGCHLD | libc::SIGCONT | libc::SIGURG | libc::SIGWINCH => return Ok(0),
            1..=SIGNAL_COUNT if ignored && signal != libc::SIGKILL => return Ok(0),
            1..=SIGNAL_COUNT => format!("it sent itself signal {signal}, and handlers are not run"),
            _ => return fail(libc::EINVAL),
        };
        Err(Stop::Exit(killed(signal, format!("{what}, {}", self.whereabouts()))))
    }
}
