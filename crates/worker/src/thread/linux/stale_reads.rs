//! Lets the leader tell whether a rank has used one of its user's files or links after another rank changed it.
//!
//! Each rank has a logical (Lamport) clock, which ticks when it first changes such a file. Ahead of its next message on each stream it
//! sends a *note* of that time, which the receiver's worker takes unseen. So a rank hears of every change that came before it by way of
//! any chain of messages, through spawned threads too, and of none that came after it. A job in which no rank changes such a file sends no note.
//!
//! Invariant: all of this follows from the rank's calls and messages, so a replay repeats it.

use super::tree::{Node, delivered_name};
use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{ThreadId, workspace::Entry};
use tidewater_protocol::thread_io::{Effects, Envelope};
use tidewater_protocol::wire::control::Stream;

/// A note begins with so much of the job's seed, which no program knows.
const MARK_BYTES: usize = 16;
const NOTE_BYTES: usize = MARK_BYTES + size_of::<u64>();
/// A thread may spawn without end, and a second note does no harm.
const MOST_TOLD_SPAWNED: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Order {
    now: u64,
    /// The latest time in any note.
    heard: u64,
    /// The receivers and ports that have had a note of `now`.
    told: BTreeSet<(ThreadId, u64)>,
    /// By each one's path in the view, when it was first changed.
    changes: BTreeMap<String, u64>,
    /// What had been heard when its bytes were last read, or given another name.
    reads: BTreeMap<String, u64>,
    /// The same for asking about it, or following it. Programs do that before they write, so it counts only if the rank then does not.
    looks: BTreeMap<String, u64>,
    /// The paths of the files whose bytes the rank's own began with.
    copies: BTreeMap<u64, String>,
}

impl Order {
    fn advance_to(&mut self, time: u64) {
        if time > self.now {
            self.now = time;
            self.told.clear();
        }
    }

    fn change(&mut self, path: String) {
        if !self.changes.contains_key(&path) {
            self.advance_to(self.now.saturating_add(1));
            self.changes.insert(path, self.now);
        }
    }

    fn count_as_told(&mut self, to: ThreadId, port: u64) {
        // Ranks have the lowest ids.
        let spawned = self.told.iter().rev().take_while(|it| it.0.rank().is_none());
        if to.rank().is_none() && spawned.count() >= MOST_TOLD_SPAWNED {
            self.told.retain(|it| it.0.rank().is_some());
        }
        self.told.insert((to, port));
    }
}

impl Thread {
    fn order(&mut self) -> &mut Order {
        &mut self.state.process.tree.layer.order
    }

    fn is_one_of_several_ranks(&self) -> bool {
        self.io.ranks() > 1 && self.io.parent().is_none()
    }

    /// The path in the view of what is at a node, or of what that is a copy of, if other ranks can change it.
    fn shared_path(&self, node: &Node) -> Option<String> {
        let view = self.view().filter(|_| self.is_one_of_several_ranks())?;
        let path = match node {
            Node::Input(id) => view.file(*id)?.0,
            Node::Link { path, .. } if matches!(view.entry(path), Some(Entry::Link(..))) => {
                &path[..]
            }
            Node::Written(file) => self.state.process.tree.layer.order.copies.get(file)?,
            _ => return None,
        };
        self.may_change_name(path, view).then(|| path.into())
    }

    /// The thread is about to write, replace, rename or remove what is at this node.
    pub(super) fn note_change_for_ranks(&mut self, node: &Node) {
        if let Some(path) = self.shared_path(node) {
            self.order().change(path);
        }
    }

    pub(super) fn note_copy_for_ranks(&mut self, node: &Node, copy: u64) {
        let path = self.shared_path(node);
        self.order().copies.extend(path.map(|it| (copy, it)));
    }

    pub(super) fn note_read_for_ranks(&mut self, descriptor: u64) {
        if self.order().heard > 0
            && let Ok(node) =
                self.state.process.descriptors.get(descriptor).map(|it| it.node.clone())
        {
            self.note_use_for_ranks(&node);
        }
    }

    pub(super) fn note_use_for_ranks(&mut self, node: &Node) {
        if let Some(use_of_it) = self.with_time_heard(node) {
            self.order().reads.extend([use_of_it]);
        }
    }

    pub(super) fn note_look_for_ranks(&mut self, node: &Node) {
        if let Some(look) = self.with_time_heard(node) {
            self.order().looks.extend([look]);
        }
    }

    fn with_time_heard(&mut self, node: &Node) -> Option<(String, u64)> {
        let heard = Some(self.order().heard).filter(|&it| it > 0)?;
        Some((self.shared_path(node)?, heard))
    }

    /// Must come before each message that the program sends.
    pub(in crate::thread) fn send_note(
        &mut self,
        to: ThreadId,
        port: u64,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let now = self.order().now;
        if now == 0 || to == self.io.me() || self.order().told.contains(&(to, port)) {
            return Ok(());
        }
        let note = [&self.program.job.seed[..MARK_BYTES], &now.to_le_bytes()].concat();
        // The program's own message meets the same error.
        if ready(self.io.try_send(to, port, &note, fx))?.is_ok() {
            self.order().count_as_told(to, port);
        }
        Ok(())
    }

    /// Says whether the message that has been found was a note.
    pub(in crate::thread) fn take_note(
        &mut self,
        Envelope { from, len }: Envelope,
        port: u64,
        fx: &mut Effects,
    ) -> bool {
        let mark = &self.program.job.seed[..MARK_BYTES];
        if len != NOTE_BYTES || self.view().is_none() || !self.io.next_begins_with(from, port, mark)
        {
            return false;
        }
        let mut note = [0; NOTE_BYTES];
        self.io.take(from, port, &mut note, fx);
        let time = u64::from_le_bytes(*note.last_chunk().expect("it ends in its time"));
        let order = self.order();
        order.heard = order.heard.max(time);
        order.advance_to(time);
        true
    }

    /// The rank is exiting.
    pub(in crate::thread) fn hand_over_order(&mut self, fx: &mut Effects) -> Outcome<()> {
        let Order { changes, reads, looks, .. } = self.order();
        for (path, time) in
            std::mem::take(looks).into_iter().filter(|it| !changes.contains_key(&it.0))
        {
            reads.entry(path).and_modify(|it| *it = time.max(*it)).or_insert(time);
        }
        while let Some((path, &time)) = self.order().changes.first_key_value() {
            let path = path.clone();
            self.hand_over_time(&path, |name| Stream::ChangedAt(name, time), fx)?;
            self.order().changes.pop_first();
        }
        while let Some((path, &time)) = self.order().reads.first_key_value() {
            let path = path.clone();
            self.hand_over_time(&path, |name| Stream::ReadAt(name, time), fx)?;
            self.order().reads.pop_first();
        }
        Ok(())
    }

    fn hand_over_time(
        &mut self,
        path: &str,
        stream: impl FnOnce(String) -> Stream,
        fx: &mut Effects,
    ) -> Outcome<()> {
        match delivered_name(path, &self.program.files.inputs) {
            Some(name) => ready(self.io.try_write(&stream(name), &[0], fx)).map(drop),
            None => Ok(()),
        }
    }
}
