//! All the streams that one thread sends on, and the bounds on what they keep together.
//!
//! Invariant: a message is let go only when a confirmed checkpoint of its receiver covers it, or
//! the receiver will never run again.

use super::deadlock::Deadlock;
use super::id_set::IdSet;
use super::limits::{BACKLOG_BYTES, BACKLOG_STREAM_BYTES, kept_bytes, most_kept_bytes};
use super::luggage::Body;
use super::outgoing::{Outgoing, Standing};
use super::post::{Diverged, Key, Post};
use super::slack::Slack;
use crate::wire::mail::{Ack, Chase, Finding, Haste};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;
use tidewater_abi::port;
use tidewater_model::{Epoch, ThreadId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    streams: BTreeMap<Key, Outgoing>,
    /// Receivers that never run again. Mail to them is dropped.
    departed: IdSet,
    standing: Standing,
    /// The sums over `streams`.
    backlog_bytes: u64,
    unsaved_bytes: u64,
    replay_bytes: u64,
    unsettled_streams: u64,
    owed_farewells: u64,
    /// Rises whenever a stream is sent on, received from or let go of.
    #[serde(skip)]
    pub changes: u64,
    /// The lowest that `unsaved_bytes` has been since checkpoints were last asked for.
    asked_at_bytes: u64,
    /// They were asked for with [`Haste::Now`], and nothing has been let go since.
    urged: bool,
    pub slack: Slack,
    #[serde(skip)]
    deadlock: Deadlock,
    /// An entry counts only if its time is its stream's `alarm_at`.
    #[serde(skip)]
    alarms: BinaryHeap<Reverse<(Duration, Key)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    Now,
    /// The sender has earned it, but still counts as blocked by its receiver.
    GivenSpareRoom,
    Later,
}

impl Outbox {
    pub fn bytes(&self) -> u64 {
        self.backlog_bytes + self.unsaved_bytes
    }

    pub fn replay_bytes(&self) -> u64 {
        self.replay_bytes
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_bytes > 0
    }

    pub fn is_finished(&self) -> bool {
        self.standing.finished
    }

    /// Whether some receiver's checkpoint has yet to say where its stream ends.
    pub fn owes_farewells(&self) -> bool {
        self.owed_farewells > 0
    }

    pub fn stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn knows(&self, peer: ThreadId) -> bool {
        self.streams.range(Key::all_with(peer)).next().is_some()
    }

    pub fn has_departed(&self, peer: ThreadId) -> bool {
        self.departed.contains(peer)
    }

    /// Whether a message may be sent now. Asks for the checkpoints that keep the answer yes.
    pub fn admits(
        &mut self,
        key: Key,
        len: u64,
        thread_bytes: u64,
        has_spare_room: bool,
        post: &mut Post,
    ) -> Admission {
        if self.unsaved_bytes >= most_kept_bytes(thread_bytes) {
            self.urge(post);
            return Admission::Later;
        }
        self.trim(thread_bytes, post);
        let has_room = self.streams.get(&key).is_none_or(|stream| match key.port {
            port::ELASTIC | port::SECOND_ELASTIC => {
                self.slack.allows(stream.backlog_bytes(), post.now)
            }
            _ => stream.has_room_for(len),
        });
        let is_earned = |key: &Key| {
            let (stream, earned_bytes) = (&self.streams[key], self.streams[key].earned_bytes());
            stream.backlog_bytes() < BACKLOG_STREAM_BYTES + earned_bytes
                && self.backlog_bytes < BACKLOG_BYTES + earned_bytes
        };
        let full = if !has_room {
            Some(key)
        } else if self.backlog_bytes >= BACKLOG_BYTES {
            self.streams.iter().max_by_key(|(_, it)| it.backlog_bytes()).map(|(key, _)| *key)
        } else {
            None
        };
        let is_earned = full.as_ref().is_some_and(is_earned);
        let waits_for = full.filter(|_| !(is_earned && has_spare_room));
        match self.deadlock.allows(waits_for, self.backlog_bytes, post.now) {
            true => Admission::Now,
            false if is_earned => Admission::GivenSpareRoom,
            false => Admission::Later,
        }
    }

    pub fn on_finding(&mut self, finding: Finding) {
        let Some((key, waited)) = self.deadlock.take_chased() else { return };
        let Some(stream) = self.streams.get_mut(&key) else { return };
        stream.ignored_for = match finding {
            Finding::Reading => Duration::ZERO,
            Finding::Listening => stream.ignored_for.saturating_add(waited),
        };
    }

    pub fn on_chase(
        &mut self,
        from: ThreadId,
        chase: Chase,
        awaited: Option<Key>,
        post: &mut Post,
    ) {
        // A receiver whose message is on its way does not wait for this thread.
        let stream =
            chase.awaited_port.and_then(|port| self.streams.get(&Key { peer: from, port }));
        if stream.is_none_or(|stream| stream.backlog_bytes() == 0) {
            self.deadlock.on_chase(chase, awaited, self.backlog_bytes, post);
        }
    }

    /// Whether only another thread's next call can change anything here.
    pub fn is_settled(&self) -> bool {
        self.unsettled_streams == 0 && self.slack.timer().is_none()
    }

    /// The whole job stands still.
    pub fn break_stall(&mut self, post: &mut Post) {
        self.deadlock.give_way(self.backlog_bytes);
        self.urge(post);
    }

    /// A thread is blocked until there is less kept here.
    pub fn urge(&mut self, post: &mut Post) {
        if !self.urged && self.unsaved_bytes > 0 {
            self.ask_the_fullest(Haste::Now, post);
            self.urged = true;
        }
    }

    /// Whether this thread's checkpoint should wait for some of its receivers', which it asks for.
    ///
    /// When two neighbours are checkpointed at once, each record holds all that is kept for the
    /// other. When one goes second, its record holds none. Odd threads go after even ones.
    pub fn yields_turn(&mut self, thread_bytes: u64, post: &mut Post) -> bool {
        const MOST_NEIGHBOURS: usize = 32;
        let is_even = |thread: ThreadId| thread.0.is_multiple_of(2);
        if is_even(post.from.me) || self.streams.len() > MOST_NEIGHBOURS {
            return false;
        }
        let (enough, standing, mut yields) = (kept_bytes(thread_bytes) / 4, self.standing, false);
        for key in Vec::from_iter(self.streams.keys().copied().filter(|key| is_even(key.peer))) {
            self.change(key, post, |stream, post| {
                yields |= stream.unsaved_bytes() >= enough;
                if stream.unsaved_bytes() >= enough && stream.ask(Haste::Soon) {
                    stream.probe(key, standing, post);
                }
            });
        }
        yields
    }

    pub fn bodies(&mut self) -> impl Iterator<Item = &mut Body> {
        self.streams.values_mut().flat_map(Outgoing::bodies)
    }

    /// Keeps a message. Unless it is `free`, it stays here until [`Outbox::release`] is given the
    /// count returned.
    pub fn push(
        &mut self,
        key: Key,
        message: &[u8],
        digest: u64,
        free: bool,
        post: &mut Post,
    ) -> Result<u64, Diverged> {
        if self.departed.contains(key.peer) {
            return Ok(0);
        }
        self.streams.entry(key).or_default();
        let pushed = self.change(key, post, |stream, _| {
            let upto = stream.push(message, digest)?;
            if free {
                stream.release(upto);
            }
            Ok(upto)
        });
        pushed.expect("the stream was just made")
    }

    pub fn release(&mut self, key: Key, upto: u64, post: &mut Post) {
        self.change(key, post, |stream, _| stream.release(upto));
    }

    /// How many of a stream's fragments the safe log has a hash of, and how many there are.
    pub fn logged_and_end(&self, key: Key) -> Option<(u64, u64)> {
        self.streams.get(&key).map(Outgoing::logged_and_end)
    }

    /// Each stream to `peer`, and how many fragments it has.
    pub fn ends_to(&self, peer: ThreadId) -> impl Iterator<Item = (Key, u64)> {
        self.streams.range(Key::all_with(peer)).map(|(key, it)| (*key, it.logged_and_end().1))
    }

    pub fn set_logged(&mut self, key: Key, upto: u64) {
        self.streams.get_mut(&key).into_iter().for_each(|stream| stream.set_logged(upto));
    }

    pub fn tell_logged(&mut self, key: Key, upto: u64, post: &mut Post) {
        self.set_logged(key, upto);
        self.streams.get(&key).inspect(|stream| stream.probe(key, self.standing, post));
    }

    pub fn hear(
        &mut self,
        peer: ThreadId,
        epoch: Epoch,
        ack: Ack,
        thread_bytes: u64,
        post: &mut Post,
    ) -> Result<(), Diverged> {
        let key = Key { peer, port: ack.port };
        if !self.departed.contains(peer) && (ack.waiting || ack.received > 0) {
            // The one is then told when this thread ends. The other is about to be replayed.
            self.streams.entry(key).or_default();
        }
        let standing = self.standing;
        let caught_up = self.change(key, post, |stream, post| {
            stream.hear(epoch, ack)?;
            if standing.finished && stream.fell_short() {
                return Err(Diverged);
            }
            if standing.finished && ack.waiting {
                stream.probe(key, standing, post);
            }
            Ok(stream.backlog_bytes() == 0)
        });
        // Not sooner, or a huge message would be checkpointed again and again on its way.
        if caught_up.transpose()? == Some(true) {
            self.trim(thread_bytes, post);
        }
        Ok(())
    }

    pub fn is_receiver_behind(&self, key: Key) -> bool {
        self.streams.get(&key).is_some_and(Outgoing::is_receiver_behind)
    }

    /// Lets go of everything for a receiver that never runs again.
    pub fn forget(&mut self, peer: ThreadId) {
        self.departed.insert(peer);
        for (key, stream) in self.streams.extract_if(Key::all_with(peer), |_, _| true) {
            self.backlog_bytes -= stream.backlog_bytes();
            self.unsaved_bytes -= stream.unsaved_bytes();
            self.replay_bytes -= stream.replay_bytes();
            self.unsettled_streams -= u64::from(stream.is_unsettled());
            self.owed_farewells -= u64::from(stream.owes_farewell(key));
            self.changes += 1;
            self.urged = false;
        }
        self.asked_at_bytes = self.asked_at_bytes.min(self.unsaved_bytes);
    }

    /// Tells every receiver that there is no more to come, and asks it to let this thread go.
    pub fn finish(&mut self, post: &mut Post) -> Result<(), Diverged> {
        if self.streams.values().any(Outgoing::fell_short) {
            return Err(Diverged);
        }
        self.standing.finished = true;
        let standing = self.standing;
        self.change_all(post, |key, stream, post| {
            stream.ask(Haste::Eventually);
            stream.probe(key, standing, post);
        });
        Ok(())
    }

    /// Any receiver may have rolled back, even to before it had heard of this thread.
    pub fn recoveries(&mut self, count: u64, post: &mut Post) {
        if count > self.standing.round {
            self.standing.round = count;
            self.retry_all(post);
        }
    }

    /// The thread is somewhere new. Moves go ahead of checkpoints that are not urgent, so threads
    /// that keep moving would otherwise carry ever more mail.
    pub fn resume(&mut self, thread_bytes: u64, post: &mut Post) {
        self.retry_all(post);
        if self.unsaved_bytes >= kept_bytes(thread_bytes) {
            self.ask_the_fullest(Haste::Now, post);
        }
    }

    /// Draws an ack from every receiver for which anything that it has received is still kept.
    pub fn probe_unsaved(&mut self, post: &mut Post) {
        let standing = self.standing;
        self.change_all(post, |key, stream, post| {
            if stream.ask(Haste::Now) {
                stream.probe(key, standing, post);
            }
        });
    }

    /// Probes every stream that is not quiet, now and again soon.
    fn retry_all(&mut self, post: &mut Post) {
        let standing = self.standing;
        self.change_all(post, |key, stream, post| {
            stream.hurry();
            stream.retry(key, standing, post);
        });
    }

    pub fn timer(&self) -> Option<Duration> {
        let alarm = self.alarms.peek().map(|Reverse((at, _))| *at);
        [alarm, self.slack.timer(), self.deadlock.timer()].into_iter().flatten().min()
    }

    pub fn tick(&mut self, post: &mut Post) {
        self.deadlock.tick(post);
        let standing = self.standing;
        while let Some(&Reverse((at, key))) = self.alarms.peek()
            && at <= post.now
        {
            self.alarms.pop();
            self.change(key, post, |stream, post| {
                stream.alarm_at.take_if(|armed| *armed == at);
                if stream.probe_at.is_some_and(|due| due <= post.now) {
                    stream.retry(key, standing, post);
                }
            });
        }
    }

    fn trim(&mut self, thread_bytes: u64, post: &mut Post) {
        let bound = kept_bytes(thread_bytes);
        if self.unsaved_bytes >= bound.max(self.asked_at_bytes + bound / 4) {
            self.ask_the_fullest(Haste::Soon, post);
        }
    }

    /// Those with at least half the average hold at least half the total.
    fn ask_the_fullest(&mut self, haste: Haste, post: &mut Post) {
        let holding = self.streams.values().filter(|stream| stream.unsaved_bytes() > 0).count();
        let enough = self.unsaved_bytes / (2 * holding.max(1) as u64);
        let standing = self.standing;
        self.change_all(post, |key, stream, post| {
            if stream.unsaved_bytes() >= enough && stream.ask(haste) {
                stream.probe(key, standing, post);
            }
        });
        self.asked_at_bytes = self.unsaved_bytes;
    }

    fn change_all(&mut self, post: &mut Post, change: impl Fn(Key, &mut Outgoing, &mut Post)) {
        for key in Vec::from_iter(self.streams.keys().copied()) {
            self.change(key, post, |stream, post| change(key, stream, post));
        }
    }

    /// Changes a stream, if it exists, then transmits what it can and keeps sums and alarms true.
    fn change<T>(
        &mut self,
        key: Key,
        post: &mut Post,
        change: impl FnOnce(&mut Outgoing, &mut Post) -> T,
    ) -> Option<T> {
        let stream = self.streams.get_mut(&key)?;
        let (backlog, unsaved) = (stream.backlog_bytes(), stream.unsaved_bytes());
        let (was_unsettled, owed_farewell) = (stream.is_unsettled(), stream.owes_farewell(key));
        let replay_bytes = stream.replay_bytes();
        let result = change(stream, post);
        stream.pump(key, self.standing, post);

        self.backlog_bytes = self.backlog_bytes - backlog + stream.backlog_bytes();
        self.unsaved_bytes = self.unsaved_bytes - unsaved + stream.unsaved_bytes();
        self.replay_bytes = self.replay_bytes - replay_bytes + stream.replay_bytes();
        self.asked_at_bytes = self.asked_at_bytes.min(self.unsaved_bytes);
        self.unsettled_streams += u64::from(stream.is_unsettled());
        self.unsettled_streams -= u64::from(was_unsettled);
        self.owed_farewells += u64::from(stream.owes_farewell(key));
        self.owed_farewells -= u64::from(owed_farewell);
        self.changes +=
            u64::from((backlog, unsaved) != (stream.backlog_bytes(), stream.unsaved_bytes()));
        self.urged &= stream.unsaved_bytes() >= unsaved;
        if let Some(at) = stream.probe_at
            && stream.alarm_at.is_none_or(|armed| at < armed)
        {
            stream.alarm_at = Some(at);
            self.alarms.push(Reverse((at, key)));
        }
        Some(result)
    }
}
