//! The sender's end of one stream.
//!
//! ```text
//!   let go   │  received  │ in flight │ beyond the window │ held for the log │
//! ───────── saved ────── acked ───── sent ──────────── released ─────────── end
//! ```
//!
//! Invariant: every fragment from `saved` to `end` is kept. `acked` falls when the receiver rolls
//! back. While the sender replays, `saved`, `acked` and `sent` may all lie beyond `end`.

use super::limits::{
    BACKLOG_STREAM_BYTES, Backoff, FIRST_WINDOW_BYTES, FRAGMENT_BYTES, INBOX_STREAM_BYTES,
    LISTENING_PATIENCE, is_trickle,
};
use super::luggage::Body;
use super::post::{Diverged, Key, Post, cost};
use crate::wire::mail::{Ack, Ask, FragmentHead, Haste, Offer};
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::Epoch;
use twox_hash::XxHash3_64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outgoing {
    kept: VecDeque<Fragment>,
    saved: u64,
    acked: u64,
    sent: u64,
    released: u64,
    end: u64,
    /// The highest that `acked` has been.
    most_acked: u64,
    /// The cost and the running hash of all `end` fragments.
    total_bytes: u64,
    hash: u32,
    /// How many fragments the sender's safe log has a hash of.
    logged: u64,
    /// A checkpoint of the receiver knows where the stream ends.
    is_end_saved: bool,
    /// The latest message that is larger than the backlog's bound: where it ends, and its cost.
    oversize: (u64, u64),
    /// For how long a thread that only listens has held the sender back, since the receiver last read.
    pub ignored_for: Duration,
    /// The newest ack, and its epoch.
    heard: Option<(Epoch, Ack)>,
    ask: Option<Ask>,
    /// The receiver knows that there is more for it than it has room for.
    stall_told: bool,
    /// How many probes in a row have had no answer.
    unanswered: u8,
    /// Where the next small fragments go.
    #[serde(skip)]
    sheet: BytesMut,
    #[serde(skip)]
    tries: u32,
    #[serde(skip)]
    pub probe_at: Option<Duration>,
    /// When the outbox will next look at `probe_at`.
    #[serde(skip)]
    pub alarm_at: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Fragment {
    head: FragmentHead,
    /// The cost of all the fragments before it.
    position: u64,
    bytes: Body,
}

/// What an offer says that is the same for all a sender's streams.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub round: u64,
    pub finished: bool,
}

impl Outgoing {
    /// The cost of what the receiver has yet to admit.
    pub fn backlog_bytes(&self) -> u64 {
        self.total_bytes - self.position(self.acked)
    }

    /// The cost of what it has admitted, but would lose in a crash.
    pub fn unsaved_bytes(&self) -> u64 {
        self.position(self.acked) - self.position(0)
    }

    /// The cost of what is kept only for the receiver's replay. After a rollback that includes what it
    /// must have read before, since it will read that again. But it may take another path once its log has ended,
    /// so that part is not counted on while it waits for something else. A receiver that is silent, or has been
    /// restored, might have read everything but for the fault, so all is counted on in the same way.
    pub fn replay_bytes(&self) -> u64 {
        let is_silent = self.unanswered > 1;
        if !is_silent && self.heard.is_some_and(|(_, ack)| ack.is_held_up && ack.room == 0) {
            return self.unsaved_bytes();
        } else if is_silent || self.heard.is_some_and(|(_, ack)| ack.was_restored) {
            return self.unsaved_bytes() + self.backlog_bytes();
        }
        let once_admitted_bytes = self.position(self.most_acked) - self.position(0);
        self.unsaved_bytes().max(once_admitted_bytes.saturating_sub(INBOX_STREAM_BYTES))
    }

    /// One huge message does not count, so that two threads can each send one and then receive.
    pub fn has_room_for(&self, len: u64) -> bool {
        let (until, huge_bytes) = self.oversize;
        if self.acked >= until {
            return self.backlog_bytes() < BACKLOG_STREAM_BYTES;
        }
        len <= BACKLOG_STREAM_BYTES && self.backlog_bytes() < BACKLOG_STREAM_BYTES + huge_bytes
    }

    /// By how much a backlog may pass its bound, for the time that the stream has been ignored.
    pub fn earned_bytes(&self) -> u64 {
        self.ignored_for.as_secs() / LISTENING_PATIENCE.as_secs() * BACKLOG_STREAM_BYTES
    }

    /// Numbers and keeps a message, whose hash is `digest`. Returns the count of fragments that
    /// releases it.
    pub fn push(&mut self, message: &[u8], digest: u64) -> Result<u64, Diverged> {
        let start = self.total_bytes;
        let mut rest = message;
        loop {
            let (bytes, after) = rest.split_at(rest.len().min(FRAGMENT_BYTES as usize));
            rest = after;
            let seed = u64::from(self.hash) << 32 | rest.len() as u64;
            let head = FragmentHead {
                rest: rest.len() as u32,
                hash_before: self.hash,
                hash_after: XxHash3_64::oneshot_with_seed(seed, &digest.to_le_bytes()) as u32,
            };
            if self.end >= self.saved {
                let bytes = self.copy(bytes).into();
                self.kept.push_back(Fragment { head, position: self.total_bytes, bytes });
            }
            self.end += 1;
            self.total_bytes += cost(bytes);
            self.hash = head.hash_after;
            if self.end == self.acked {
                self.compare_hashes()?;
            }
            if rest.is_empty() {
                break;
            }
        }
        if message.len() as u64 > BACKLOG_STREAM_BYTES {
            self.oversize = (self.end, self.total_bytes - start);
        }
        Ok(self.end)
    }

    /// A large fragment is a copy of its own, so that memory comes back as each is let go. Small ones
    /// share sheets, which are never larger than what the stream keeps already.
    fn copy(&mut self, bytes: &[u8]) -> Bytes {
        const SHEET_BYTES: usize = 4096;
        if bytes.len() > SHEET_BYTES / 16 {
            return Bytes::copy_from_slice(bytes);
        }
        if self.sheet.capacity() < bytes.len() {
            self.sheet =
                BytesMut::with_capacity(SHEET_BYTES.min(bytes.len() * (self.kept.len() + 1)));
        }
        self.sheet.extend_from_slice(bytes);
        self.sheet.split().freeze()
    }

    pub fn bodies(&mut self) -> impl Iterator<Item = &mut Body> {
        self.kept.iter_mut().map(|fragment| &mut fragment.bytes)
    }

    pub fn release(&mut self, upto: u64) {
        self.released = upto;
    }

    pub fn logged_and_end(&self) -> (u64, u64) {
        (self.logged, self.end)
    }

    pub fn set_logged(&mut self, upto: u64) {
        self.logged = self.logged.max(upto);
    }

    pub fn hear(&mut self, epoch: Epoch, ack: Ack) -> Result<(), Diverged> {
        if self.heard.is_some_and(|(e, old)| (epoch, ack.serial) <= (e, old.serial)) {
            return Ok(());
        }
        if ack.received != self.acked || (self.room() == 0 && ack.room > 0) {
            (self.tries, self.probe_at, self.stall_told) = (0, None, false);
        }
        (self.heard, self.unanswered) = (Some((epoch, ack)), 0);
        self.saved = self.saved.max(ack.saved);
        self.is_end_saved |= ack.is_end_saved;
        self.acked = ack.received.max(self.saved);
        self.most_acked = self.most_acked.max(self.acked);
        if self.acked >= self.end {
            self.ignored_for = Duration::ZERO;
        }
        // What was in flight when the receiver ran out of room has been refused.
        let rewind = ack.resend || ack.room == 0;
        self.sent = if rewind { self.acked } else { self.sent.max(self.acked) };
        self.compare_hashes()?;

        let needless = self.saved.min(self.end) - self.first();
        if needless > 0 {
            self.kept.drain(..needless as usize);
            self.kept.shrink_to(2 * self.kept.len());
        }
        self.ask.take_if(|ask| ask.upto <= self.saved);
        Ok(())
    }

    /// Whether the receiver has had more than was ever sent, which is wrong once the thread has ended.
    pub fn fell_short(&self) -> bool {
        self.acked > self.end
    }

    /// Whether the sender may not retire yet, even if it keeps nothing: see `sends`.
    pub fn owes_farewell(&self, key: Key) -> bool {
        self.end > 0 && !self.is_end_saved && !key.is_join()
    }

    /// Whether the receiver now lacks what it had once said was saved.
    pub fn is_receiver_behind(&self) -> bool {
        self.heard.is_some_and(|(_, ack)| ack.hash.is_some() && ack.received < self.saved)
    }

    /// Whether it waits for a checkpoint of the receiver, or for a receiver that cannot be reached.
    pub fn is_unsettled(&self) -> bool {
        (self.ask.is_some() && self.saved < self.acked) || self.unanswered > 1
    }

    /// Asks for a checkpoint. Returns whether that is news to the receiver.
    pub fn ask(&mut self, haste: Haste) -> bool {
        let upto = if haste == Haste::Eventually { self.end } else { self.acked.min(self.end) };
        let ask = match self.ask {
            _ if upto <= self.saved => return false,
            Some(_) if haste == Haste::Eventually => Ask { upto, haste },
            Some(old) if old.haste >= haste => return false,
            // Reaching further would waste the checkpoint that is already under way.
            Some(old) => Ask { upto: old.upto, haste },
            None => Ask { upto, haste },
        };
        (self.ask, self.tries) = (Some(ask), 0);
        true
    }

    /// Transmits what the window allows, and decides when to probe if nothing is heard.
    pub fn pump(&mut self, key: Key, standing: Standing, post: &mut Post) {
        let window_end = self.position(self.acked) + self.room();
        while self.sent < self.released && self.position(self.sent) < window_end {
            let fragment = &self.kept[(self.sent - self.first()) as usize];
            let (head, logged) = (Some(fragment.head), self.logged);
            let offer = Offer { fragment: head, logged, ..self.offer(key, standing) };
            post.offer(key.peer, offer, Bytes::clone(&fragment.bytes));
            self.sent += 1;
        }
        if self.room() == 0 && self.acked < self.released && !self.stall_told {
            self.stall_told = true;
            self.probe(key, standing, post);
        }
        self.probe_at = self.backoff(key, standing).map(|backoff| {
            // An ack waits for the receiver's timer.
            let at = post.now + backoff.after(self.tries) + 3 * post.timer_slack;
            self.probe_at.map_or(at, |earlier| earlier.min(at))
        });
    }

    pub fn probe(&self, key: Key, standing: Standing, post: &mut Post) {
        post.offer(key.peer, self.offer(key, standing), Bytes::new());
    }

    /// Probes if an answer is owed, and waits longer before the next time.
    pub fn retry(&mut self, key: Key, standing: Standing, post: &mut Post) {
        if self.backoff(key, standing).is_some() {
            self.probe(key, standing, post);
            self.unanswered = self.unanswered.saturating_add(1);
            (self.tries, self.probe_at) = (self.tries.saturating_add(1), None);
        }
    }

    /// Forgets how long the receiver has been silent, because one of the two is somewhere new.
    pub fn hurry(&mut self) {
        (self.tries, self.probe_at) = (0, None);
    }

    /// How soon to probe, or `None` if the stream is quiet.
    fn backoff(&self, key: Key, standing: Standing) -> Option<Backoff> {
        let round = self.heard.map_or(0, |(_, ack)| ack.round);
        let may_have_rolled_back = round < standing.round && self.saved < self.released;
        let unreceived = self.acked < self.released;
        let blocked = self.ask.is_some_and(|ask| ask.haste == Haste::Now);
        if may_have_rolled_back || blocked {
            Some(Backoff::UNANSWERED)
        } else if unreceived && self.room() > 0 {
            let is_calm = self.acked > 0
                && self.tries == 0
                && is_trickle(self.released, self.backlog_bytes());
            Some(if is_calm { Backoff::TRICKLE } else { Backoff::UNANSWERED })
        } else {
            let is_leaving = standing.finished && self.owes_farewell(key);
            (unreceived || self.ask.is_some() || is_leaving).then_some(Backoff::PATIENT)
        }
    }

    fn offer(&self, key: Key, standing: Standing) -> Offer {
        Offer {
            port: key.port,
            number: self.sent,
            fragment: None,
            end: self.released,
            last: standing.finished,
            round: standing.round,
            ask: self.ask,
            logged: if self.fell_short() { 0 } else { self.logged.min(self.acked) },
        }
    }

    fn compare_hashes(&self) -> Result<(), Diverged> {
        let Some((_, ack)) = self.heard else { return Ok(()) };
        let ours = match self.fragment(ack.received) {
            Some(next) => next.head.hash_before,
            None if ack.received == self.end => self.hash,
            None => return Ok(()),
        };
        if ack.hash.is_none_or(|theirs| theirs == ours) { Ok(()) } else { Err(Diverged) }
    }

    fn room(&self) -> u64 {
        self.heard.map_or(FIRST_WINDOW_BYTES, |(_, ack)| ack.room.into())
    }

    fn first(&self) -> u64 {
        self.end - self.kept.len() as u64
    }

    fn fragment(&self, number: u64) -> Option<&Fragment> {
        self.kept.get(number.checked_sub(self.first())? as usize)
    }

    /// The cost of the fragments before this one, or before the nearest that is kept.
    fn position(&self, number: u64) -> u64 {
        self.fragment(number.max(self.first())).map_or(self.total_bytes, |next| next.position)
    }
}
