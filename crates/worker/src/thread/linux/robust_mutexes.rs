//! Marks the robust mutexes that a fibre still holds when it ends, as Linux does.
//!
//! ```text
//! head:   next entry | offset from an entry to its futex | entry being locked or unlocked
//! entry:  next entry
//! ```
//!
//! The last entry leads back to the head. The lowest bit of each link is a flag.

use crate::thread::{Outcome, Stop, Thread};

/// The list may have a loop. Linux gives up at the same length.
const MOST_ENTRIES: usize = 2048;

impl Thread {
    /// Returns the futexes that `owner` held. It changes nothing until it has read them all.
    pub(super) fn abandon_mutexes(&mut self, head: u64, owner: u32) -> Outcome<Vec<u64>> {
        let mut held = Vec::new();
        // As on Linux, a bad address just ends the list.
        if let Err(missing @ Stop::Missing(_)) = self.find_held(head, owner, &mut held) {
            return Err(missing);
        }
        for &(word, _) in held.iter().filter(|(_, value)| *value != 0) {
            // Another fibre may be marking it as wanted just now.
            let _ =
                self.space.update_u32(word, |it| it & libc::FUTEX_WAITERS | libc::FUTEX_OWNER_DIED);
        }
        Ok(held.into_iter().map(|(word, _)| word).collect())
    }

    fn find_held(&self, head: u64, owner: u32, held: &mut Vec<(u64, u32)>) -> Outcome<()> {
        let [mut entry, offset, pending] = self.space.words(head)?;
        let mut look_at = |entry: u64, may_be_unlocked: bool| -> Outcome<()> {
            let word = (entry & !1).wrapping_add(offset);
            let value = self.space.load_u32(word)?;
            let is_held = value & libc::FUTEX_TID_MASK == owner || may_be_unlocked && value == 0;
            held.extend(is_held.then_some((word, value)));
            Ok(())
        };
        for _ in 0..MOST_ENTRIES {
            if entry & !1 == head {
                break;
            }
            look_at(entry, false)?;
            [entry] = self.space.words(entry & !1)?;
        }
        // It may have been ended between unlocking a mutex and waking its waiter.
        if pending == 0 { Ok(()) } else { look_at(pending, self.is_parallel() && pending & 1 == 0) }
    }
}
