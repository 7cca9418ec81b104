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
            libc::FUTEX_TRYLOCK_PI => self.take_mutex(word, false),
            libc::FUTEX_UNLOCK_PI => self.unlock_mutex(word),
            _ => return None,
        })
    }

    fn lock_mutex(&mut self, word: u64, until_ns: Option<u64>, fx: &mut Effects) -> Outcome {
        match self.take_mutex(word, true) {
            Err(Stop::Errno(libc::EAGAIN)) => self.wait_as_fibre(
                Awaited::Ownership(self.original_address(word)),
                until_ns,
                true,
                fx,
            ),
            outcome => outcome,
        }
    }

    /// Its owner may be unlocking it meanwhile, and makes no call unless it is marked first.
    fn take_mutex(&mut self, word: u64, will_wait: bool) -> Outcome {
        loop {
            let (value, me) = (self.mutex(word)?, self.fibre_id() as u32);
            let (new, outcome) = match value & FUTEX_TID_MASK {
                0 => (value | me, Ok(0)),
                owner if owner == me => return fail(libc::EDEADLK),
                _ if will_wait => (value | FUTEX_WAITERS, fail(libc::EAGAIN)),
                _ => return fail(libc::EAGAIN),
            };
            if self.space.swap_u32_if(word, value, new)? {
                return outcome;
            }
        }
    }

    fn unlock_mutex(&mut self, word: u64) -> Outcome {
        let value = self.mutex(word)?;
        if value & FUTEX_TID_MASK != self.fibre_id() as u32 {
            return fail(libc::EPERM);
        }
        self.space.bytes_mut(word, 4)?;
        // It is never free on its way to an heir, or a third fibre could take it.
        if !self.hand_mutex_over(word, 0)? {
            self.space.update_u32(word, |_| 0)?;
        }
        Ok(0)
    }

    /// Gives a mutex to the fibre that has waited longest for it, and says whether there is one.
    pub(super) fn hand_mutex_over(&mut self, word: u64, flags: u32) -> Outcome<bool> {
        let (shares, awaited) =
            (self.sharers_of(word), Awaited::Ownership(self.original_address(word)));
        let mut others = self.state.process.fibres.others.iter_mut().map(|(fibre, _)| fibre);
        let Some(heir) = others.find(|it| it.awaits(awaited) && shares(it)) else {
            return Ok(false);
        };
        heir.wait = None;
        let id = heir.number + self.pid() as u32;
        self.space.update_u32(word, |_| id | FUTEX_WAITERS | (flags & FUTEX_OWNER_DIED))?;
        Ok(true)
    }

    fn mutex(&self, word: u64) -> Outcome<u32> {
        futex_value(&self.space, word)?.ok_or(Stop::Errno(libc::EFAULT))
    }
}
