//! Piggybacked logging: between ranks, a message carries what it would have had to wait for.
//!
//! Invariant: every answer that a thread's state depends on is in some thread's safe log, or is
//! `loose` here and rides on all that this thread sends. So a restored rank must *recall* its
//! answers from every other rank before it takes a new one, and each of them then refuses answers
//! of the lost copy that it has not already shown.
//!
//! Output, spawns and mail to or from spawned threads still wait for the log.

use super::design::{Design, design};
use super::log::{Entry, Log};
use super::{Effects, ThreadIo};
use crate::wire::worker::Packet;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_model::{Epoch, ThreadId};

/// With more than this to carry, a message waits for the log after all.
const MOST_LOOSE: usize = 256;
const RETRY: Duration = Duration::from_millis(50);

/// One answer of some thread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    thread: ThreadId,
    lineage: Epoch,
    index: u64,
    entry: Entry,
}

#[derive(Default, Serialize, Deserialize)]
struct Rider {
    lineage: Epoch,
    loose: Vec<Witness>,
    /// How many of each thread's answers are in its own safe log.
    stable: Vec<(ThreadId, u64)>,
    wants_reply: bool,
    /// The lineage that asked, and all that is known of its answers.
    reply: Option<(Epoch, BTreeMap<u64, Entry>)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Causal {
    lineage: Epoch,
    answers: u64,
    /// What is in the log but not yet safe, with the offset at which it ends.
    loose: VecDeque<(u64, Witness)>,
    /// Others' answers that are not known to be in their own safe logs.
    seen: BTreeMap<ThreadId, BTreeMap<u64, Entry>>,
    stable: BTreeMap<ThreadId, u64>,
    fences: BTreeMap<ThreadId, Epoch>,
    unheard: BTreeSet<ThreadId>,
    recalled: BTreeMap<u64, Entry>,
    #[serde(skip)]
    pub retry_at: Option<Duration>,
}

impl Causal {
    pub fn is_recalling(&self) -> bool {
        !self.unheard.is_empty()
    }

    pub fn is_a_witness(&self) -> bool {
        self.seen.values().any(|entries| !entries.is_empty())
    }

    pub fn see(&mut self, witness: &Witness) {
        self.seen.entry(witness.thread).or_default().insert(witness.index, witness.entry.clone());
    }

    fn knows(&self, witness: &Witness) -> bool {
        self.stable.get(&witness.thread).is_some_and(|&stable| witness.index < stable)
            || self.seen.get(&witness.thread).is_some_and(|seen| seen.contains_key(&witness.index))
    }

    fn settle(&mut self, me: ThreadId, log: &Log) {
        while let Some((_, witness)) = self.loose.pop_front_if(|(end, _)| log.is_safe(*end)) {
            if witness.thread == me {
                self.stable.insert(me, witness.index + 1);
            }
        }
        if log.is_safe(log.end()) && !self.is_recalling() {
            self.stable.insert(me, self.answers);
        }
    }

    fn rider(&self) -> Rider {
        Rider {
            lineage: self.lineage,
            loose: self.loose.iter().map(|(_, witness)| witness.clone()).collect(),
            stable: self.stable.iter().map(|(&thread, &count)| (thread, count)).collect(),
            ..Rider::default()
        }
    }
}

fn encode(rider: &Rider) -> Bytes {
    postcard::to_stdvec(rider).expect("writing to memory cannot fail").into()
}

impl ThreadIo {
    fn is_causal(&self) -> bool {
        design() == Design::Causal && self.me().rank().is_some()
    }

    /// The thread has logged an answer of its own.
    pub(super) fn note_answer(&mut self, entry: &Entry) {
        if self.is_causal() {
            let (lineage, index) = (self.causal.lineage, self.causal.answers);
            let witness = Witness { thread: self.me(), lineage, index, entry: entry.clone() };
            self.causal.answers += 1;
            self.causal.loose.push_back((self.log.end(), witness));
        }
    }

    pub(super) fn may_carry_log_to(&self, peer: ThreadId) -> bool {
        self.is_causal()
            && peer.rank().is_some()
            && !self.log.is_restored()
            && self.causal.loose.len() <= MOST_LOOSE
    }

    pub(super) fn load_riders(&mut self, first_packet: usize, fx: &mut Effects) {
        if !self.is_causal() {
            return;
        }
        self.causal.settle(self.identity.me, &self.log);
        let mut rider = None;
        for packet in &mut fx.packets[first_packet..] {
            let is_data = packet.head.offer.is_some_and(|offer| offer.fragment.is_some());
            if is_data && packet.to.rank().is_some() && !self.causal.loose.is_empty() {
                packet.rider = rider.get_or_insert_with(|| encode(&self.causal.rider())).clone();
            }
        }
        // A witness may not retire, or its log would go with it.
        if self.causal.is_recalling() || (self.has_exited() && self.causal.is_a_witness()) {
            self.causal.retry_at.get_or_insert(fx.now);
        }
    }

    /// The thread was restored, and its log had this many more answers of its own.
    pub(super) fn begin_recall(&mut self, answers: u64) {
        if self.is_causal() {
            let me = self.me();
            self.causal.lineage = self.identity.epoch;
            self.causal.answers += answers;
            self.causal.recalled.clear();
            self.causal.unheard = (0..self.ranks).map(ThreadId).filter(|&it| it != me).collect();
        }
    }

    pub(super) fn tick_recall(&mut self, fx: &mut Effects) {
        if self.causal.retry_at.take_if(|at| *at <= fx.now).is_none() {
            return;
        }
        let mut asked = self.causal.unheard.clone();
        if self.has_exited() {
            asked.extend(self.causal.seen.iter().filter(|it| !it.1.is_empty()).map(|it| *it.0));
        }
        for peer in asked {
            self.causal.retry_at = Some(fx.now + RETRY);
            self.send_rider(peer, Rider { wants_reply: true, ..self.causal.rider() }, fx);
        }
    }

    fn send_rider(&self, to: ThreadId, rider: Rider, fx: &mut Effects) {
        let (from, epoch, (head, body)) = (self.me(), self.identity.epoch, Default::default());
        fx.packets.push(Packet { from, epoch, to, head, body, rider: encode(&rider) });
    }

    /// Returns whether the packet's fragment may be admitted.
    pub(super) fn take_rider(&mut self, packet: &Packet, fx: &mut Effects) -> bool {
        let Ok(rider) = postcard::from_bytes::<Rider>(&packet.rider) else {
            return !self.causal.is_recalling();
        };
        let (me, from, causal) = (self.me(), packet.from, &mut self.causal);
        let fence = causal.fences.entry(from).or_default();
        if rider.lineage < *fence {
            return false;
        }
        *fence = rider.lineage;
        for (thread, count) in rider.stable.into_iter().filter(|(thread, _)| *thread != me) {
            let stable = causal.stable.entry(thread).or_default();
            *stable = count.max(*stable);
            if let Some(seen) = causal.seen.get_mut(&thread) {
                *seen = seen.split_off(&count);
            }
        }
        if rider.wants_reply {
            let seen = causal.seen.get(&from).cloned().unwrap_or_default();
            let reply = Rider { reply: Some((rider.lineage, seen)), ..causal.rider() };
            self.send_rider(from, reply, fx);
            return false;
        }
        let reply = rider.reply.filter(|(asker, _)| *asker == causal.lineage);
        let reply = reply.filter(|_| causal.unheard.contains(&from));
        if reply.is_none() && (causal.is_recalling() || packet.head.offer.is_none()) {
            return false;
        }
        let mut news = rider.loose;
        news.retain(|witness| witness.thread != me && !causal.knows(witness));
        let fenced = |it: &Witness| causal.fences.get(&it.thread).is_some_and(|f| it.lineage < *f);
        if news.iter().any(fenced) {
            return false;
        }
        if !self.has_exited() {
            for witness in news {
                self.causal.see(&witness);
                self.log.append_aside(&Entry::Witness(Box::new(witness.clone())));
                self.causal.loose.push_back((self.log.need(), witness));
            }
        }
        if let Some((_, entries)) = reply {
            self.causal.recalled.extend(entries);
            self.heard_from(from, fx);
        }
        true
    }

    pub(super) fn witness_retired(&mut self, peer: ThreadId, fx: &mut Effects) {
        self.causal.seen.remove(&peer);
        self.heard_from(peer, fx);
    }

    fn heard_from(&mut self, peer: ThreadId, fx: &mut Effects) {
        if self.causal.unheard.remove(&peer) && self.causal.unheard.is_empty() {
            let mut recalled = std::mem::take(&mut self.causal.recalled);
            while let Some(entry) = recalled.remove(&self.causal.answers) {
                self.log.append_unread(&entry);
                self.note_answer(&entry);
            }
            self.log.need();
            self.inbox.announce(&mut fx.post(self.identity));
            fx.wake = true;
        }
    }
}
