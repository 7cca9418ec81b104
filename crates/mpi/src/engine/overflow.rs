//! A rank that polls in vain takes in messages that it has no receive for, if their senders wait.
//!
//! What it polls for may come only after those sends, in a program that counts on their being
//! buffered. That cannot be told from a right program which will receive them in an hour. So it begins
//! late, goes slowly, and starts again whenever the rank receives anything of that sender's.
//!
//! Invariant: a rank holds at most [`MOST_BYTES`] of such messages, and never fails for want of memory for them.

use super::Engine;
use super::stall::TINY_BYTES;
use crate::process::bytes_in;
use crate::wire::{Frame, Serial};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;

const PATIENCE: Duration = Duration::from_secs(3);
const BYTES_A_SECOND: u64 = 1_000_000;
const MOST_BYTES: usize = 64 << 20;
/// The most that is on its way from one sender, since the rank may stop polling and leave that in the mail.
const STEP_BYTES: usize = 1 << 20;

/// One sender's offers that are unmatched here, and that it has waited for.
#[derive(Default)]
pub struct Overflow {
    offers: BTreeMap<Serial, Stalled>,
    /// When a poll first found one, since the sender's last message was received.
    ignored_since: Option<Duration>,
}

struct Stalled {
    len: usize,
    /// How much of it the sender has been told that there is room for.
    room_bytes: usize,
}

impl Overflow {
    pub fn note_match(&mut self, serial: Serial) {
        self.offers.remove(&serial);
    }

    pub fn note_receipt(&mut self) {
        self.ignored_since = None;
    }

    fn reserved_bytes(&self) -> usize {
        self.offers.values().filter(|offer| offer.room_bytes > 0).map(|offer| offer.len).sum()
    }
}

impl Engine {
    /// Tiny messages have a faster way: see [`super::stall`].
    pub(super) fn note_stalled(&mut self, sender: u32, serial: Serial) {
        let len = self.find_offer(sender, serial).map_or(0, |at| self.unexpected[at].len);
        if len > TINY_BYTES && len <= MOST_BYTES {
            let offers = &mut self.link(sender).overflow.offers;
            offers.entry(serial).or_insert(Stalled { len, room_bytes: 0 });
        }
    }

    pub(super) fn has_overflow(&self) -> bool {
        self.links.values().any(|link| !link.overflow.offers.is_empty())
    }

    /// A poll has failed for some time.
    pub(super) fn take_in_overflow(&mut self, now: Duration) {
        let stalled = self.links.iter().filter(|(_, link)| !link.overflow.offers.is_empty());
        let senders = Vec::from_iter(stalled.map(|(&sender, _)| sender));
        let reserved_bytes = senders.iter().map(|it| self.links[it].overflow.reserved_bytes());
        let mut free_bytes = MOST_BYTES - reserved_bytes.sum::<usize>();
        for sender in senders {
            if let Some(frame) = self.make_room_for_overflow(sender, now, &mut free_bytes) {
                self.post(sender, frame, &[]);
            }
        }
    }

    fn make_room_for_overflow(
        &mut self,
        sender: u32,
        now: Duration,
        free_bytes: &mut usize,
    ) -> Option<Frame> {
        let link = self.link(sender);
        let Overflow { offers, ignored_since } = &mut link.overflow;
        let waited = now.saturating_sub(*ignored_since.get_or_insert(now) + PATIENCE);
        let taken_bytes: usize = offers.values().map(|offer| offer.room_bytes).sum();
        let earned_bytes = bytes_in(waited, BYTES_A_SECOND).saturating_sub(taken_bytes);
        let (&serial, offer) = offers.iter_mut().find(|(_, it)| it.room_bytes < it.len)?;
        let step_bytes = STEP_BYTES.min(offer.len - offer.room_bytes);
        if step_bytes > earned_bytes || (offer.room_bytes == 0 && offer.len > *free_bytes) {
            return None;
        }
        let early = link.early.entry(serial).or_default();
        if early.len() < offer.room_bytes {
            return None;
        }
        if offer.room_bytes == 0 {
            if early.try_reserve_exact(offer.len - early.len()).is_err() {
                offers.remove(&serial);
                return None;
            }
            *free_bytes -= offer.len;
        }
        offer.room_bytes += step_bytes;
        Some(Frame::Room { serial, upto: offer.room_bytes })
    }
}
