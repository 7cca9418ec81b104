//! Which threads have a copy on each node, and the replacing of copies while a thread has no owner.

use super::Directory;
use crate::entry::{Entry, Holder};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Epoch, NodeId, ThreadKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Replicas {
    /// No set is empty.
    by_node: BTreeMap<NodeId, BTreeSet<ThreadKey>>,
    /// The threads that have copies, and no owner to look after them.
    unattended: BTreeSet<ThreadKey>,
}

/// A rank's committed checkpoint may be on other nodes than its newest.
fn nodes(entry: Option<&Entry>) -> impl Iterator<Item = NodeId> {
    let holders = entry.into_iter().flat_map(|it| it.holders.iter().chain(it.relied_on()));
    holders.map(|holder| holder.node)
}

impl Replicas {
    pub fn replace(&mut self, key: ThreadKey, old: Option<&Entry>, new: Option<&Entry>) {
        match new.is_some_and(|it| it.owner.is_none() && !it.restored_from().is_empty()) {
            true => self.unattended.insert(key),
            false => self.unattended.remove(&key),
        };
        if nodes(old).eq(nodes(new)) {
            return;
        }
        for node in nodes(old) {
            if self.by_node.get_mut(&node).is_some_and(|it| it.remove(&key) && it.is_empty()) {
                self.by_node.remove(&node);
            }
        }
        nodes(new).for_each(|node| _ = self.by_node.entry(node).or_default().insert(key));
    }
}

impl Directory {
    /// The entries that name the node as a holder.
    pub fn held_by(&self, node: NodeId) -> impl Iterator<Item = (ThreadKey, &Entry)> {
        let keys = self.replicas.by_node.get(&node).into_iter().flatten();
        keys.filter_map(|&key| Some((key, self.entry(key)?)))
    }

    /// The threads that have copies, and no owner to look after them.
    pub fn unattended(&self) -> &BTreeSet<ThreadKey> {
        &self.replicas.unattended
    }

    /// Takes the holder to have restarted, so that it is not believed alone, and its copy is made again.
    pub fn note_damaged_copy(&mut self, key: ThreadKey, node: NodeId) {
        let Some(entry) = self.entry(key) else { return };
        let doubt = |&it: &Holder| if it.node == node { Holder { boot: 0, ..it } } else { it };
        let holders = Vec::from_iter(entry.restored_from().iter().map(doubt));
        if holders != entry.restored_from() {
            self.record_repair(key, entry.epoch, holders);
        }
    }

    /// Records where a thread's copies now are. Does nothing if it has had an owner since `epoch`,
    /// which may have written what the new holder lacks.
    pub fn record_repair(&mut self, key: ThreadKey, epoch: Epoch, holders: Vec<Holder>) {
        let unchanged = self.entry(key).filter(|it| it.owner.is_none() && it.epoch == epoch);
        let Some(mut entry) = unchanged.cloned() else { return };
        if let Some(member) = entry.member.as_mut().filter(|it| it.job.mode.rolls_back()) {
            member.committed.holders.clone_from(&holders);
        }
        self.put(key, Some(Entry { holders, holders_version: entry.holders_version + 1, ..entry }));
    }
}
