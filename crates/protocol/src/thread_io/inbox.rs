//! All the streams that one thread receives on, and the room that they share.
//!
//! Invariant: beyond its bound the inbox holds only messages that the thread has waited for: one
//! for each stream that it named, and one for each port on which it would take anyone's. If it waited there
//! for promised mail, that is one stream's worth.

use super::id_set::IdSet;
use super::incoming::{Answer, Incoming};
use super::limits::{Backoff, FRAGMENT_BYTES, INBOX_BYTES};
use super::luggage::Body;
use super::post::{Diverged, Key, Post};
use super::promises::{Promise, Promises};
use crate::wire::mail::{Ack, Haste, Offer};
use crate::wire::worker::Packet;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;
use tidewater_model::ThreadId;

/// A port that no program may use. Its spent senders are the children that have run inline.
const INLINED: u64 = tidewater_abi::port::FIRST_FREE - 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inbox {
    streams: BTreeMap<Key, Incoming>,
    /// For each port, the senders whose streams were dropped because nothing more can happen.
    spent: BTreeMap<u64, IdSet>,
    /// The sum over `streams`.
    bytes: u64,
    /// Rises whenever that changes.
    #[serde(skip)]
    pub changes: u64,
    /// The streams that have a whole message, by port and then by its arrival. It is kept
    /// only once the thread has asked for anyone's.
    ready: Option<BTreeSet<(u64, u64, ThreadId)>>,
    /// The streams, by port, whose senders have more but were told to stop.
    starved: BTreeSet<(u64, ThreadId)>,
    /// Starved senders get room in turn. This one had it last.
    last_fed: ThreadId,
    /// For each port on which the thread waited for anyone, whose message may pass the bound.
    claims: BTreeMap<u64, Option<ThreadId>>,
    promised: Promises,
    /// The streams that may be owed an ack by `ack_at`.
    owed: Vec<Key>,
    #[serde(skip)]
    ack_at: Option<Duration>,
    /// Counts arrivals and acks.
    serial: u64,
    /// The thread has been rolled back at some time. Nobody can tell when it has caught up.
    pub was_restored: bool,
    /// It has polled in vain for other mail, and the inbox has not been empty since.
    #[serde(skip)]
    is_passed_over: bool,
    /// The thread has exited, so mail is admitted and thrown away.
    closed: bool,
    /// Once it has, the streams whose senders have yet to log what it received: see `sends`.
    unlogged: BTreeSet<Key>,
    /// When to ask them next, and how often they have been asked.
    #[serde(skip)]
    log_requests: Option<(Duration, u32)>,
}

impl Inbox {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What the thread's messages to itself count for towards their limit.
    pub fn bytes_on(&self, key: Key) -> u64 {
        self.streams.get(&key).map_or(0, Incoming::uncut_bytes)
    }

    /// Whether only a rollback may have kept the thread from reading what is here.
    pub fn may_be_late(&self) -> bool {
        self.was_restored && !self.is_passed_over
    }

    /// A receive has timed out, so the thread wants other mail before what is here.
    pub fn pass_over(&mut self) {
        self.is_passed_over = self.bytes > 0;
    }

    pub fn stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn knows(&self, peer: ThreadId) -> bool {
        self.streams.range(Key::all_with(peer)).next().is_some()
    }

    /// Whether the thread has taken a message of this sender since it was last asked.
    pub fn has_read_from(&mut self, peer: ThreadId) -> bool {
        let streams = self.streams.range_mut(Key::all_with(peer));
        streams.fold(false, |any, (_, stream)| any | std::mem::take(&mut stream.is_read))
    }

    /// The sender whose whole message has been on this port the longest, unless an older one is promised.
    /// The inbox must have been indexed.
    pub fn first_ready(&self, port: u64) -> Option<ThreadId> {
        let &(found, arrival, peer) =
            self.ready.as_ref()?.range((port, 0, ThreadId(0))..).next()?;
        let is_next = self.promised.first(port).is_none_or(|(promised, _)| arrival <= promised);
        (found == port && is_next).then_some(peer)
    }

    pub fn index(&mut self) {
        let entry = |(key, stream): (&Key, &Incoming)| Some((key.port, stream.next()?.0, key.peer));
        self.ready.get_or_insert_with(|| self.streams.iter().filter_map(entry).collect());
    }

    pub fn bodies(&mut self) -> impl Iterator<Item = &mut Body> {
        self.streams.values_mut().flat_map(Incoming::bodies)
    }

    pub fn next_len(&self, key: Key) -> Option<usize> {
        self.streams.get(&key)?.next().map(|(_, len)| len)
    }

    pub fn next_begins_with(&self, key: Key, prefix: &[u8]) -> bool {
        self.streams.get(&key).is_some_and(|stream| stream.next_begins_with(prefix))
    }

    /// The stream's sender has ended, and sent `end` fragments on it. They count as having arrived by now.
    pub fn expect(&mut self, key: Key, end: u64) {
        if self.streams.get(&key).map_or_else(|| !self.is_spent(key), |it| it.is_short_of(end)) {
            let arrival = self.next_serial();
            self.promised.insert(key, Promise { end, arrival });
        }
    }

    /// Whether a message is sure to come on this port, from this sender or from anyone.
    pub fn is_promised(&self, from: Option<ThreadId>, port: u64) -> bool {
        match from {
            Some(peer) => self.promised.get(Key { peer, port }).is_some(),
            None => self.promised.first(port).is_some(),
        }
    }

    /// The thread has spawned `child`. In a replay its mail may be here already, and counts as arriving now.
    pub fn on_spawn(&mut self, child: ThreadId) {
        for key in Vec::from_iter(self.streams.range(Key::all_with(child)).map(|(key, _)| *key)) {
            let arrival = self.next_serial();
            self.change(key, |stream| stream.set_arrivals(arrival));
        }
    }

    pub fn note_inlined(&mut self, child: ThreadId) {
        self.spent.entry(INLINED).or_default().insert(child);
    }

    pub fn inlined(&self) -> Option<&IdSet> {
        self.spent.get(&INLINED)
    }

    pub fn is_unheard(&self, key: Key) -> bool {
        self.streams.get(&key).is_some_and(Incoming::is_unheard)
    }

    pub fn has_ended(&self, key: Key) -> bool {
        self.streams.get(&key).map_or_else(|| self.is_spent(key), Incoming::has_ended)
    }

    pub fn take(&mut self, key: Key, into: &mut [u8], post: &mut Post) {
        self.change(key, |stream| stream.take(into)).expect("no such message to take");
        // A thread's messages to itself have no numbers, so an empty stream of them says nothing.
        if key.peer == post.from.me && self.next_len(key).is_none() {
            self.streams.remove(&key);
        }
        if !self.claims.is_empty() && !self.claim_stands(key.port) {
            self.claims.remove(&key.port);
        }
        if !self.starved.is_empty() {
            self.feed(key, post);
            if let Some(peer) = self.next_starved(key.port) {
                self.feed(Key { peer, ..key }, post);
            }
        }
    }

    /// An inline child's mail, which is short.
    pub fn push_inline(&mut self, key: Key, message: &[u8]) {
        let arrival = self.next_serial();
        self.streams.entry(key).or_default();
        self.change(key, |stream| stream.queue(Bytes::copy_from_slice(message), 0, arrival));
    }

    /// It is cut up like any other, so that a record or a move never has to copy all of it at once.
    pub fn push_own(&mut self, key: Key, message: &[u8]) {
        let arrival = self.next_serial();
        self.streams.entry(key).or_default();
        let mut rest = message;
        self.change(key, |stream| {
            loop {
                let (bytes, after) = rest.split_at(rest.len().min(FRAGMENT_BYTES as usize));
                rest = after;
                stream.queue(Bytes::copy_from_slice(bytes), rest.len() as u32, arrival);
                if rest.is_empty() {
                    break;
                }
            }
        });
    }

    /// Makes sure that the next message on this stream is admitted.
    pub fn await_stream(&mut self, key: Key, post: &mut Post) {
        if self.is_spent(key) {
            return;
        }
        let stream = self.streams.entry(key).or_default();
        stream.awaited = true;
        if stream.is_shut() {
            self.send_ack(key, false, post);
        } else if stream.is_new() {
            // Its sender may have gone already, or be backing off because this thread was not born.
            self.poll(key, post);
        }
    }

    /// Makes sure that some message on this port is admitted.
    pub fn await_port(&mut self, port: u64, post: &mut Post) {
        if let Some((_, peer)) = self.promised.first(port) {
            let key = Key { peer, port };
            if !self.is_spent(key) {
                self.streams.entry(key).or_default().is_due = true;
            }
            self.await_stream(key, post);
        } else if !self.claim_stands(port) {
            let starved = self.next_starved(port);
            self.claims.insert(port, starved);
            if let Some(peer) = starved {
                self.await_stream(Key { peer, port }, post);
            }
        }
    }

    /// Asks a stream's sender whether it has ended.
    pub fn poll(&mut self, key: Key, post: &mut Post) {
        if let Some(ack) = self.ack(key) {
            post.ack(key.peer, Ack { resend: true, waiting: true, ..ack });
        }
    }

    /// A receive on this stream has timed out. The last poll may have been lost, or its answer, or the
    /// sender may have been restored since, so it is repeated from time to time.
    pub fn note_timeout(&mut self, key: Key, post: &mut Post) {
        if self.streams.get_mut(&key).is_some_and(|stream| stream.note_timeout(post.now)) {
            self.poll(key, post);
        }
    }

    /// Takes an offer. Returns how soon its sender needs a new checkpoint of this thread, if at all.
    pub fn offer(
        &mut self,
        packet: Packet,
        offer: Offer,
        is_held_up: bool,
        post: &mut Post,
    ) -> Result<Option<Haste>, Diverged> {
        let key = Key { peer: packet.from, port: offer.port };
        let serial = self.next_serial();
        if self.is_spent(key) {
            post.ack(key.peer, all_saved(&offer, serial));
            return Ok(None);
        }
        let stream = self.streams.entry(key).or_default();
        if !stream.note(key, packet.epoch, &offer) {
            return Ok(None);
        }
        if let Some(claim @ None) = self.claims.get_mut(&key.port)
            && stream.is_behind()
            && stream.next().is_none()
        {
            (*claim, stream.awaited) = (Some(key.peer), true);
        }
        let (free_bytes, closed) = (self.free_bytes(), self.closed);
        let arrival = self.promised.get(key).map_or(serial, |promise| promise.arrival);
        let admit = |stream: &mut Incoming| {
            if closed {
                stream.close();
            }
            stream.sender_departed |= packet.head.departed;
            let answer = stream.admit(&offer, packet.body, free_bytes, arrival);
            if closed {
                stream.discard();
            }
            let haste =
                offer.ask.filter(|&ask| stream.needs_checkpoint_for(ask)).map(|it| it.haste);
            (answer, haste.or(stream.has_uncaptured_farewell().then_some(Haste::Eventually)))
        };
        let (answer, haste) = self.change(key, admit).expect("the stream was just made");
        match answer? {
            _ if self.is_spent(key) => post.ack(key.peer, all_saved(&offer, serial)),
            Answer::Not => {}
            Answer::Later => {
                let stream = self.streams.get_mut(&key).expect("it is not spent");
                stream.owed = true;
                if !std::mem::replace(&mut stream.listed, true) {
                    self.owed.push(key);
                }
                let at = post.now + stream.ack_delay();
                self.ack_at = Some(self.ack_at.map_or(at, |earlier| earlier.min(at)));
            }
            answer @ (Answer::Now | Answer::Resend) => {
                let resend = matches!(answer, Answer::Resend);
                if let Some(ack) = self.ack(key) {
                    post.ack(key.peer, Ack { resend, is_held_up, ..ack });
                }
            }
        }
        Ok(haste)
    }

    /// An ack that can ride on a packet to `peer`.
    pub fn owed_ack(&mut self, peer: ThreadId) -> Option<Ack> {
        // The first few streams of a peer are enough. The others' acks go when the timer is due.
        let mut streams = self.streams.range(Key::all_with(peer)).take(8);
        self.ack(*streams.find(|(_, stream)| stream.owed)?.0)
    }

    pub fn sender_retired(&mut self, peer: ThreadId) {
        for key in Vec::from_iter(self.streams.range(Key::all_with(peer)).map(|(key, _)| *key)) {
            self.change(key, Incoming::sender_retired);
        }
    }

    /// Tells senders where this thread now is, and what it has. The quiet ones among many are left
    /// to find out when they next send, or when they hear of the recovery.
    pub fn announce(&mut self, post: &mut Post) {
        let few = self.streams.len() <= 64;
        for key in self.keys() {
            let stream = &self.streams[&key];
            if few || stream.awaited || stream.is_behind() || stream.owed {
                self.send_ack(key, true, post);
            }
        }
    }

    /// Throws away all mail, now and from now on, so that no sender waits for an exited thread.
    pub fn close(&mut self, post: &mut Post) {
        self.closed = true;
        self.claims.clear();
        self.promised = Promises::default();
        for key in self.keys() {
            if key.peer != post.from.me && !key.is_join() {
                self.unlogged.insert(key);
            }
            self.change(key, Incoming::close);
        }
        for key in self.keys() {
            self.feed(key, post);
        }
    }

    /// The lowest sender that has yet to log what this thread, which has exited, received.
    pub fn first_unlogged(&self) -> Option<ThreadId> {
        self.unlogged.first().map(|key| key.peer)
    }

    /// Asks all such senders, unless they were asked lately.
    pub fn keep_asking_to_log(&mut self, post: &mut Post) {
        let (at, tries) = self.log_requests.unwrap_or_default();
        if at <= post.now {
            self.ask_to_log(.., post);
            let next = (post.now + Backoff::UNANSWERED.after(tries), tries.saturating_add(1));
            self.log_requests = Some(next);
        }
    }

    pub fn ask_to_log(&mut self, among: impl RangeBounds<Key>, post: &mut Post) {
        for key in Vec::from_iter(self.unlogged.range(among).copied()) {
            let wants_logged = self.streams[&key].used();
            post.ack(key.peer, Ack { wants_logged, ..self.ack(key).expect("it was just seen") });
        }
    }

    /// Whether an honest `peer` could not have retired yet.
    pub fn awaits_farewell_from(&self, peer: ThreadId) -> bool {
        let mut streams = self.streams.range(Key::all_with(peer));
        streams.any(|(key, stream)| !key.is_join() && stream.awaits_farewell())
    }

    pub fn capture(&mut self) {
        self.streams.values_mut().for_each(Incoming::capture);
    }

    /// Counts the newest capture as safe, and tells nobody.
    pub fn assume_saved(&mut self) {
        self.streams.values_mut().for_each(|stream| _ = stream.assume_saved());
    }

    pub fn abandon_capture(&mut self) {
        self.streams.values_mut().for_each(Incoming::abandon_capture);
    }

    /// The newest capture is safe, so senders may let go of what it covers.
    pub fn confirm_capture(&mut self, post: &mut Post) {
        for key in self.keys() {
            let stream = self.streams.get_mut(&key).expect("the key was just listed");
            // An ended stream can be dropped once an ack brings word that its sender has retired.
            if stream.confirm_capture() || stream.has_ended() || post.from.departed {
                self.send_ack(key, false, post);
            }
        }
    }

    pub fn timer(&self) -> Option<Duration> {
        let request = self.log_requests.filter(|_| !self.unlogged.is_empty());
        self.ack_at.into_iter().chain(request.map(|(at, _)| at)).min()
    }

    pub fn tick(&mut self, post: &mut Post) {
        if self.log_requests.is_some() {
            self.keep_asking_to_log(post);
        }
        if self.ack_at.take_if(|at| *at <= post.now).is_some() {
            for key in std::mem::take(&mut self.owed) {
                let Some(stream) = self.streams.get_mut(&key) else { continue };
                stream.listed = false;
                if stream.owed {
                    self.send_ack(key, false, post);
                }
            }
        }
    }

    /// Lets a stopped sender go on, if there is room for it.
    fn feed(&mut self, key: Key, post: &mut Post) {
        let free_bytes = self.free_bytes();
        if self.streams.get(&key).is_some_and(|s| s.is_shut() && s.room(free_bytes) > 0) {
            self.send_ack(key, false, post);
        }
    }

    fn next_starved(&mut self, port: u64) -> Option<ThreadId> {
        let on_port = |first| self.starved.range((port, first)..=(port, ThreadId(u64::MAX))).next();
        let after = ThreadId(self.last_fed.0.wrapping_add(1));
        self.last_fed = on_port(after).or_else(|| on_port(ThreadId(0)))?.1;
        Some(self.last_fed)
    }

    fn claim_stands(&self, port: u64) -> bool {
        let claimant = self.claims.get(&port).copied().flatten();
        let stream = claimant.and_then(|peer| self.streams.get(&Key { peer, port }));
        stream.is_some_and(|stream| stream.awaited && stream.is_behind())
    }

    fn send_ack(&mut self, key: Key, resend: bool, post: &mut Post) {
        if let Some(ack) = self.ack(key).filter(|_| key.peer != post.from.me) {
            post.ack(key.peer, Ack { resend, ..ack });
        }
    }

    fn ack(&mut self, key: Key) -> Option<Ack> {
        let (serial, free_bytes) = (self.next_serial(), self.free_bytes());
        let ack = self.change(key, |stream| stream.ack(key.port, serial, free_bytes))?;
        Some(Ack { was_restored: self.may_be_late(), ..ack })
    }

    /// Changes a stream, if it exists, and keeps the sum and the indexes true.
    fn change<T>(&mut self, key: Key, change: impl FnOnce(&mut Incoming) -> T) -> Option<T> {
        let Key { peer, port } = key;
        let stream = self.streams.get_mut(&key)?;
        let (bytes, next) = (stream.bytes, stream.next());
        let result = change(stream);

        self.bytes = self.bytes - bytes + stream.bytes;
        self.is_passed_over &= self.bytes > 0;
        self.changes += u64::from(bytes != stream.bytes);
        if let Some(ready) = &mut self.ready
            && next != stream.next()
        {
            if let Some((arrival, _)) = next {
                ready.remove(&(port, arrival, peer));
            }
            ready.extend(stream.next().map(|(arrival, _)| (port, arrival, peer)));
        }
        if stream.is_shut() && stream.is_behind() {
            self.starved.insert((port, peer));
        } else if !self.starved.is_empty() {
            self.starved.remove(&(port, peer));
        }
        if self.promised.get(key).is_some_and(|promise| !stream.is_short_of(promise.end)) {
            self.promised.remove(key);
        }
        if !self.unlogged.is_empty() && (!stream.is_unlogged() || stream.is_spent()) {
            self.unlogged.remove(&key);
        }
        if stream.is_spent() {
            self.streams.remove(&key);
            self.spent.entry(port).or_default().insert(peer);
        }
        Some(result)
    }

    fn is_spent(&self, key: Key) -> bool {
        self.spent.get(&key.port).is_some_and(|senders| senders.contains(key.peer))
    }

    fn free_bytes(&self) -> u64 {
        INBOX_BYTES.saturating_sub(self.bytes)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn keys(&self) -> Vec<Key> {
        self.streams.keys().copied().collect()
    }
}

/// The answer to any offer on a spent stream.
fn all_saved(offer: &Offer, serial: u64) -> Ack {
    Ack {
        port: offer.port,
        serial,
        received: offer.end,
        hash: None,
        saved: offer.end,
        is_end_saved: true,
        room: 0,
        round: offer.round,
        resend: false,
        waiting: false,
        wants_logged: 0,
        is_held_up: false,
        was_restored: false,
    }
}
