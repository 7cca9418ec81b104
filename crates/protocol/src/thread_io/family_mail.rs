//! What a child and the descendants that it has joined have sent, for its [manifest](super::manifest).
//!
//! A thread knows only its parent. Unless that is a rank, any receiver but the thread's own children may
//! be an ancestor, who can join this thread through others.
//!
//! Invariant: all this follows from the thread's calls alone, so a replay makes the same manifest. The outbox
//! would not do, since it forgets a receiver that has ended, at a moment that a replay does not repeat.

use super::id_set::IdSet;
use super::limits::{FRAGMENT_BYTES, FREE_LISTED_STREAMS};
use super::post::Key;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use tidewater_model::ThreadId;

/// A stream whose sender has ended, and how many fragments it has.
///
/// The top bits of `end` count further streams just like it, from the senders with the next ids. A node hands
/// out ids in order, so a thread that spawns like children for hours keeps few of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEnd {
    pub from: ThreadId,
    pub to: Key,
    pub end: u64,
}

impl StreamEnd {
    const END_BITS: u32 = 48;

    /// The single streams that it stands for.
    pub fn each(self) -> impl Iterator<Item = Self> {
        let from = (0..self.count()).map(move |nth| ThreadId(self.from.0.wrapping_add(nth)));
        from.map(move |from| Self { from, to: self.to, end: self.fragments() })
    }

    fn count(self) -> u64 {
        (self.end >> Self::END_BITS) + 1
    }

    fn fragments(self) -> u64 {
        self.end % (1 << Self::END_BITS)
    }

    fn followed_by(self, next: Self) -> Option<Self> {
        let end = self.end.checked_add(next.count().checked_mul(1 << Self::END_BITS)?)?;
        let is_next = next.from.0.wrapping_sub(self.from.0) == self.count();
        (is_next && next.fragments() == self.fragments()).then_some(Self { end, ..self })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FamilyMail {
    parent: Option<ThreadId>,
    children: IdSet,
    /// The length of each of the thread's own streams to others than its parent.
    own: BTreeMap<Key, u64>,
    /// Those of joined descendants. For each receiver and port, they are in the order of the joins.
    inherited: VecDeque<StreamEnd>,
    /// From children whose manifests have been taken, which a poll may do at any time, but not yet their exits.
    pending: BTreeMap<ThreadId, Vec<StreamEnd>>,
}

impl FamilyMail {
    pub fn new(parent: Option<ThreadId>) -> Self {
        let (children, own, inherited, pending) = Default::default();
        Self { parent, children, own, inherited, pending }
    }

    pub fn on_spawn(&mut self, child: ThreadId) {
        if self.has_grandparent() {
            self.children.insert(child);
        }
    }

    pub fn on_send(&mut self, to: Key, len: u64, is_cut: bool) {
        if self.parent != Some(to.peer)
            && self.may_be_ancestor(to.peer)
            && (!is_cut || self.own.len() < FREE_LISTED_STREAMS || self.own.contains_key(&to))
        {
            *self.own.entry(to).or_default() += len.div_ceil(FRAGMENT_BYTES).max(1);
        }
    }

    pub fn on_manifest(&mut self, child: ThreadId, streams: Vec<StreamEnd>) {
        if self.parent.is_some() && !streams.is_empty() {
            self.pending.insert(child, streams);
        }
    }

    /// The thread has taken a message of this child on the join port. After a manifest, that is its exit.
    pub fn on_join(&mut self, child: ThreadId, is_cut: bool) {
        let mut streams = self.pending.remove(&child).unwrap_or_default();
        streams.retain(|stream| self.may_be_ancestor(stream.to.peer));
        if is_cut {
            self.inherited.extend(streams);
            self.inherited.drain(..self.inherited.len().saturating_sub(FREE_LISTED_STREAMS));
        } else {
            streams.into_iter().for_each(|stream| self.inherit(stream));
        }
    }

    fn inherit(&mut self, stream: StreamEnd) {
        /// More than the channels that one child is likely to send on.
        const LOOK_BACK: usize = 64;
        let last = self.inherited.iter_mut().rev().take(LOOK_BACK).find(|it| it.to == stream.to);
        match last.and_then(|last| Some((last.followed_by(stream)?, last))) {
            Some((both, last)) => *last = both,
            None => self.inherited.push_back(stream),
        }
    }

    pub fn charged_bytes(&self) -> u64 {
        let listed = self.inherited.len() + self.own.len();
        (listed.saturating_sub(2 * FREE_LISTED_STREAMS) * size_of::<StreamEnd>()) as u64
    }

    /// All but the thread's own streams to its parent.
    pub fn streams(&self, me: ThreadId) -> impl Iterator<Item = StreamEnd> {
        let own = self.own.iter().map(move |(&to, &end)| StreamEnd { from: me, to, end });
        self.inherited.iter().copied().chain(own)
    }

    fn may_be_ancestor(&self, thread: ThreadId) -> bool {
        self.parent == Some(thread) || (self.has_grandparent() && !self.children.contains(thread))
    }

    fn has_grandparent(&self) -> bool {
        self.parent.is_some_and(|parent| parent.rank().is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Joins 200,000 children that each sent rank 0 mail on two ports. Returns how many entries that takes.
    fn entries_after_joins(fragments: fn(u64) -> u64) -> usize {
        let (rank, me) = (ThreadId(0), ThreadId(1 << 40));
        let (mut mail, mut sent) = (FamilyMail::new(Some(rank)), Vec::new());
        for nth in 1..=200_000 {
            let (from, end) = (ThreadId(me.0 + nth), fragments(nth));
            let streams =
                [16, 17].map(|port| StreamEnd { from, to: Key { peer: rank, port }, end });
            sent.extend(streams);
            mail.on_manifest(from, streams.into());
            mail.on_join(from, false);
        }
        let mut listed = Vec::from_iter(mail.streams(me).flat_map(StreamEnd::each));
        [&mut listed, &mut sent].into_iter().for_each(|list| list.sort_by_key(|it| it.to));
        assert!(listed == sent);
        mail.inherited.len()
    }

    #[test]
    fn every_descendants_stream_is_listed_in_order_and_like_ones_share_entries() {
        assert_eq!(entries_after_joins(|_| 2), 8);
        assert_eq!(entries_after_joins(|nth| 1 + nth % 3), 400_000);
    }
}
