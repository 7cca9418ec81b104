//! What a child and the descendants that it has joined have sent, for its [manifest](super::manifest).
//!
//! A thread knows only its parent. Unless that is a rank, any receiver but the thread's own children may
//! be an ancestor, who can join this thread through others.
//!
//! Invariant: all this follows from the thread's calls alone, so a replay makes the same manifest. The outbox
//! would not do, since it forgets a receiver that has ended, at a moment that a replay does not repeat.

use super::id_set::IdSet;
use super::limits::{FRAGMENT_BYTES, MOST_LISTED_STREAMS};
use super::post::Key;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use tidewater_model::ThreadId;

/// A stream whose sender has ended, and how many fragments it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEnd {
    pub from: ThreadId,
    pub to: Key,
    pub end: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FamilyMail {
    parent: Option<ThreadId>,
    children: IdSet,
    /// The length of each of the thread's own streams to others than its parent. When full, it takes no new one.
    own: BTreeMap<Key, u64>,
    /// Those of joined descendants. When full, it drops the oldest, which has had the longest to arrive.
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

    pub fn on_send(&mut self, to: Key, len: u64) {
        if self.parent != Some(to.peer)
            && self.may_be_ancestor(to.peer)
            && (self.own.len() < MOST_LISTED_STREAMS || self.own.contains_key(&to))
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
    pub fn on_join(&mut self, child: ThreadId) {
        let mut streams = self.pending.remove(&child).unwrap_or_default();
        streams.retain(|stream| self.may_be_ancestor(stream.to.peer));
        self.inherited.extend(streams);
        self.inherited.drain(..self.inherited.len().saturating_sub(MOST_LISTED_STREAMS));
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
