//! The receiver's end of one stream.
//!
//! Invariant: fragments are admitted in order, and one that was admitted is lost only by a
//! rollback. A checkpoint holds the unread ones too, so it covers all that were `received`.

use super::limits::{
    ACK_DELAY, ACK_EVERY_BYTES, Backoff, FIRST_WINDOW_BYTES, FRAGMENT_BYTES,
    FRAGMENT_OVERHEAD_BYTES, INBOX_STREAM_BYTES, TRICKLE_ACK_DELAY, WINDOW_BYTES, is_trickle,
};
use super::luggage::Body;
use super::post::{Diverged, Key, cost};
use crate::wire::mail::{Ack, Ask, Offer};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::Epoch;
use tidewater_sabotage::{Bug, planted};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incoming {
    unread: VecDeque<Piece>,
    /// The cost of `unread`, and how many whole messages are in it.
    pub bytes: u64,
    messages: u64,
    /// Counts of fragments: in the confirmed checkpoint, in the newest capture, admitted, offered.
    saved: u64,
    captured: u64,
    received: u64,
    offered: u64,
    /// How many the sender's log is known to have a hash of.
    logged: u64,
    /// How many had been admitted when the thread exited.
    received_at_exit: Option<u64>,
    /// The count at which the stream ends, once the sender has said.
    end: Option<u64>,
    farewell: Farewell,
    hash: u32,
    sender_epoch: Epoch,
    pub sender_departed: bool,
    round: u64,
    /// The thread has waited for the next message, so that one is admitted whatever its size.
    pub awaited: bool,
    /// The port's other mail cannot be taken before this stream's, so that mail does not use up its room.
    #[serde(skip)]
    pub is_due: bool,
    /// The room that the sender was last told of, and how much of it has been used.
    told_room: Option<u64>,
    used_room: u64,
    gap_told: bool,
    /// The thread has taken a message since the sender's last chase.
    pub is_read: bool,
    /// Something has been admitted since the last ack.
    pub owed: bool,
    /// The inbox will look at `owed` when its timer is due.
    pub listed: bool,
    /// If receives have timed out since the last fragment: when to poll next, and how many polls there have been.
    #[serde(skip)]
    next_poll: Option<(Duration, u32)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    bytes: Body,
    rest: u32,
    arrival: u64,
}

/// How safe the sender's word is that the stream has ended. It retires only once that is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Farewell {
    #[default]
    Unheard,
    Heard,
    Captured,
    /// Or it need not be.
    Saved,
}

/// How to answer an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Not,
    Later,
    Now,
    Resend,
}

impl Incoming {
    /// When the next whole message began to arrive, and its length.
    pub fn next(&self) -> Option<(u64, usize)> {
        let first = self.unread.front().filter(|_| self.messages > 0)?;
        Some((first.arrival, first.bytes.len() + first.rest as usize))
    }

    /// What its messages, which must be whole, would cost in one piece each. A replay repeats this answer.
    pub fn uncut_bytes(&self) -> u64 {
        self.bytes - (self.unread.len() as u64 - self.messages) * FRAGMENT_OVERHEAD_BYTES
    }

    pub fn set_arrivals(&mut self, arrival: u64) {
        self.unread.iter_mut().for_each(|piece| piece.arrival = arrival);
    }

    pub fn next_begins_with(&self, prefix: &[u8]) -> bool {
        self.unread.front().is_some_and(|first| first.bytes.starts_with(prefix))
    }

    /// Whether fewer than `count` fragments have been admitted, and more can be.
    pub fn is_short_of(&self, count: u64) -> bool {
        self.received < count.min(self.end.unwrap_or(count))
    }

    /// Consumes the next whole message.
    pub fn take(&mut self, mut into: &mut [u8]) {
        assert_eq!(self.next().map(|(_, len)| len), Some(into.len()), "no such message to take");
        while let Some(piece) = self.unread.pop_front() {
            let (part, rest) = into.split_at_mut(piece.bytes.len());
            part.copy_from_slice(&piece.bytes);
            into = rest;
            self.bytes -= cost(&piece.bytes);
            if piece.rest == 0 {
                break;
            }
        }
        (self.messages, self.is_read) = (self.messages - 1, true);
        if self.unread.is_empty() {
            self.unread.shrink_to(64);
        }
    }

    /// Queues a fragment. A thread's messages to itself come straight here.
    pub fn queue(&mut self, bytes: Bytes, rest: u32, arrival: u64) {
        self.bytes += cost(&bytes);
        self.unread.push_back(Piece { bytes: bytes.into(), rest, arrival });
        if rest == 0 {
            self.messages += 1;
            self.awaited = false;
        }
    }

    pub fn bodies(&mut self) -> impl Iterator<Item = &mut Body> {
        self.unread.iter_mut().map(|piece| &mut piece.bytes)
    }

    /// The thread has exited, so what is admitted from now on makes no difference to it.
    pub fn close(&mut self) {
        self.received_at_exit.get_or_insert(self.received);
        self.discard();
    }

    /// How many fragments may have made a difference to the thread.
    pub fn used(&self) -> u64 {
        self.received_at_exit.unwrap_or(self.received)
    }

    /// Whether a replay of the sender could change those with nobody else to notice.
    pub fn is_unlogged(&self) -> bool {
        self.logged < self.used()
    }

    /// Whether that is so, and an honest sender cannot have retired.
    pub fn awaits_farewell(&self) -> bool {
        self.is_unlogged() && self.farewell == Farewell::Unheard
    }

    pub fn has_uncaptured_farewell(&self) -> bool {
        self.farewell == Farewell::Heard
    }

    pub fn discard(&mut self) {
        (self.unread, self.bytes, self.messages) = (VecDeque::new(), 0, 0);
    }

    /// Notes what an offer says of its stream. Returns false if a stale copy sent it.
    pub fn note(&mut self, key: Key, epoch: Epoch, offer: &Offer) -> bool {
        if epoch < self.sender_epoch {
            return false;
        }
        self.sender_epoch = epoch;
        self.offered = self.offered.max(offer.end);
        self.round = self.round.max(offer.round);
        self.end = self.end.or(offer.last.then_some(offer.end));
        if offer.last && self.farewell == Farewell::Unheard {
            let is_needless = key.is_join() || offer.end == 0;
            self.farewell = if is_needless { Farewell::Saved } else { Farewell::Heard };
        }
        true
    }

    /// Admits an offer's fragment if it is the next, and there is room.
    pub fn admit(
        &mut self,
        offer: &Offer,
        body: Bytes,
        free_bytes: u64,
        arrival: u64,
    ) -> Result<Answer, Diverged> {
        if offer.last && offer.end < self.received {
            return Err(Diverged);
        }
        let gap = offer.number > self.received;
        let Some(head) = offer.fragment else {
            self.logged = self.logged.max(offer.logged);
            return Ok(if gap { Answer::Resend } else { Answer::Now });
        };
        if gap {
            let told = std::mem::replace(&mut self.gap_told, true);
            return Ok(if told { Answer::Not } else { Answer::Resend });
        }
        if offer.number < self.received {
            if planted(Bug::SkipMailDedup) {
                self.queue(body, head.rest, arrival);
            }
            return Ok(Answer::Now);
        }
        if !self.awaited && self.free_bytes(free_bytes) == 0 {
            return Ok(if self.told_room == Some(0) { Answer::Not } else { Answer::Resend });
        }
        if head.hash_before != self.hash {
            return Err(Diverged);
        }
        (self.received, self.hash, self.gap_told) = (self.received + 1, head.hash_after, false);
        self.logged = self.logged.max(offer.logged.min(self.received));
        self.used_room += cost(&body);
        self.next_poll = None;
        self.queue(body, head.rest, arrival);
        let room = self.told_room.unwrap_or(FIRST_WINDOW_BYTES);
        Ok(if self.used_room >= room.min(ACK_EVERY_BYTES) { Answer::Now } else { Answer::Later })
    }

    pub fn ack_delay(&self) -> Duration {
        if is_trickle(self.received, self.used_room) { TRICKLE_ACK_DELAY } else { ACK_DELAY }
    }

    /// Describes the stream to its sender. `free_bytes` is what the whole inbox has left.
    pub fn ack(&mut self, port: u64, serial: u64, free_bytes: u64) -> Ack {
        let room = self.room(free_bytes);
        (self.told_room, self.used_room, self.owed) = (Some(room), 0, false);
        Ack {
            port,
            serial,
            received: self.received,
            hash: Some(self.hash),
            saved: self.saved,
            is_end_saved: self.farewell == Farewell::Saved,
            room: room as u32,
            round: self.round,
            resend: false,
            waiting: false,
            wants_logged: 0,
            is_held_up: false,
            was_restored: false,
        }
    }

    pub fn room(&self, free_bytes: u64) -> u64 {
        let free = self.free_bytes(free_bytes);
        // Small windows would cost an ack for every few bytes.
        let free = if free < FIRST_WINDOW_BYTES { 0 } else { free };
        let rest = self.unread.back().map_or(0, |piece| u64::from(piece.rest));
        let awaited = rest + rest / FRAGMENT_BYTES * FRAGMENT_OVERHEAD_BYTES + 1;
        free.max(if self.awaited { awaited } else { 0 }).min(WINDOW_BYTES)
    }

    /// What the stream has left, if the whole inbox has this much.
    fn free_bytes(&self, shared_bytes: u64) -> u64 {
        let own_bytes = INBOX_STREAM_BYTES.saturating_sub(self.bytes);
        if self.is_due { own_bytes } else { own_bytes.min(shared_bytes) }
    }

    /// Whether the sender is known to have more.
    pub fn is_behind(&self) -> bool {
        self.offered > self.received
    }

    /// Whether the sender has been told to stop.
    pub fn is_shut(&self) -> bool {
        self.told_room == Some(0)
    }

    pub fn is_unheard(&self) -> bool {
        self.offered == 0
    }

    /// Whether the sender has never been spoken to or heard from.
    pub fn is_new(&self) -> bool {
        self.told_room.is_none() && self.offered == 0
    }

    /// A receive has timed out. Returns whether to ask the sender again if it has ended.
    pub fn note_timeout(&mut self, now: Duration) -> bool {
        let (at, polls) = self.next_poll.get_or_insert((now + Backoff::TIMING_OUT.after(0), 0));
        let is_due = *at <= now;
        if is_due {
            *polls = polls.saturating_add(1);
            *at = now + Backoff::TIMING_OUT.after(*polls);
        }
        is_due
    }

    /// A sender that has retired has nothing left that a checkpoint here does not cover.
    pub fn sender_retired(&mut self) {
        (self.end, self.sender_departed, self.logged) = (Some(self.received), true, self.received);
        self.farewell = Farewell::Saved;
    }

    pub fn has_ended(&self) -> bool {
        self.messages == 0 && self.end.is_some_and(|end| end <= self.received)
    }

    /// Whether nothing can ever happen on the stream again.
    pub fn is_spent(&self) -> bool {
        let is_saved = self.saved == self.received && self.farewell == Farewell::Saved;
        self.sender_departed && self.has_ended() && is_saved
    }

    pub fn needs_checkpoint_for(&self, ask: Ask) -> bool {
        self.captured < ask.upto.min(self.received)
    }

    pub fn capture(&mut self) {
        self.captured = self.received;
        self.advance_farewell(Farewell::Heard, Farewell::Captured);
    }

    pub fn abandon_capture(&mut self) {
        self.captured = self.saved;
        self.advance_farewell(Farewell::Captured, Farewell::Heard);
    }

    /// Counts the newest capture's fragments as safe. Returns whether that is news.
    pub fn assume_saved(&mut self) -> bool {
        std::mem::replace(&mut self.saved, self.captured) < self.captured
    }

    /// Returns whether the sender has anything to let go of.
    pub fn confirm_capture(&mut self) -> bool {
        self.assume_saved() | self.advance_farewell(Farewell::Captured, Farewell::Saved)
    }

    fn advance_farewell(&mut self, from: Farewell, to: Farewell) -> bool {
        let is_due = self.farewell == from;
        if is_due {
            self.farewell = to;
        }
        is_due
    }
}
