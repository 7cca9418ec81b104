//! Mutexes with priority inheritance, whose owner the kernel chooses. Fibres have no priorities.
//!
//! Invariant: the futex holds its owner's id, and has `FUTEX_WAITERS` set while another fibre waits.

use super::fail;
use super::fibres::{Awaited, futex_value};
use crate::thread::{Outcome, Stop, Thread};
use libc::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};
use tidewater_protocol::thread_io::Effects;

impl Thread {
    /// `None` for the other operations on a futex.
    pub(super) fn inheriting_mutex_call(
        &mut self,
        word: u64,
        operation: i32,
        timeout: u64,
        fx: &mut Effects,
    ) -> Option<Outcome> {
        Some(match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_LOCK_PI | libc::FUTEX_LOCK_PI2 => {
                self.futex_timeout(operation, timeout).and_then(|it| self.lock_mutex(word, it, fx))
            }
            libc::FUTEX_TRYLOCK_PI => self.try_lock_mutex(word),
            libc::FUTEX_UNLOCK_PI => self.unlock_mutex(word),
            _ => return None,
        })
    }

    fn lock_mutex(&mut self, word: u64, until_ns: Option<u64>, fx: &mut Effects) -> Outcome {
        match self.try_lock_mutex(word) {
            Err(Stop::Errno(libc::EAGAIN)) => {
                self.set_mutex(word, self.mutex(word)? | FUTEX_WAITERS)?;
                self.wait_as_fibre(Awaited::Ownership(word), until_ns, true, fx)
            }
            outcome => outcome,
        }
    }

    fn try_lock_mutex(&mut self, word: u64) -> Outcome {
        let (value, me) = (self.mutex(word)?, self.fibre_id() as u32);
        match value & FUTEX_TID_MASK {
            0 => self.set_mutex(word, value | me),
            owner if owner == me => fail(libc::EDEADLK),
            _ => fail(libc::EAGAIN),
        }
    }

    fn unlock_mutex(&mut self, word: u64) -> Outcome {
        if self.mutex(word)? & FUTEX_TID_MASK != self.fibre_id() as u32 {
            return fail(libc::EPERM);
        }
        self.set_mutex(word, 0)?;
        self.hand_mutex_over(word, 0)
    }

    /// Gives a mutex that is free to the fibre that has waited longest for it, if there is one.
    pub(super) fn hand_mutex_over(&mut self, word: u64, flags: u32) -> Outcome {
        let shares = self.sharers_of(word);
        let mut others = self.state.process.fibres.others.iter_mut().map(|(fibre, _)| fibre);
        let Some(heir) = others.find(|it| it.awaits(Awaited::Ownership(word)) && shares(it)) else {
            return Ok(0);
        };
        heir.wait = None;
        let id = heir.number + self.pid() as u32;
        self.set_mutex(word, id | FUTEX_WAITERS | (flags & FUTEX_OWNER_DIED))
    }

    fn mutex(&self, word: u64) -> Outcome<u32> {
        futex_value(&self.space, word)?.ok_or(Stop::Errno(libc::EFAULT))
    }

    fn set_mutex(&mut self, word: u64, value: u32) -> Outcome {
        self.space.put(word, &value.to_le_bytes())?;
        Ok(0)
    }
}
