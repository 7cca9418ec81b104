//! The names that a thread has made, and what they are charged.
//!
//! They lie in the worker's own memory, with each file's length, times and mode. Invariant: the charge follows from the
//! names alone, so a call that is tried again, or replayed, comes to the same.

use super::tree::{Node, inside};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeMap;
use std::ops::Deref;
use tidewater_model::{Behaviour, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;

/// Each checkpoint and move writes them all, while the thread stands still.
const MOST_NAMES: usize = 1 << 20;
const MOST_NAMES_IN_V3: usize = 4096;
/// One name's entries in the worker's tables.
const ENTRY_BYTES: u64 = 448;
/// A folder or a link is the key of several tables, with its path and its target.
const COPIES_OF_A_NODE: u64 = 4;
/// This much is part of what a node allows each thread's worker.
const FREE_BYTES: u64 = 64 << 10;

#[derive(Clone, Default, Serialize)]
#[serde(transparent)]
pub struct Names {
    by_path: BTreeMap<String, Node>,
    #[serde(skip)]
    bytes: u64,
    /// By folder, how many of these are folders right inside it.
    #[serde(skip)]
    subfolders: BTreeMap<String, usize>,
    #[serde(skip)]
    version: u64,
}

fn cost(path: &str, node: &Node) -> u64 {
    let node_len = match node {
        Node::Folder(path) => path.len(),
        Node::Link { path, target } => path.len() + target.len(),
        _ => 0,
    };
    ENTRY_BYTES + path.len() as u64 + COPIES_OF_A_NODE * node_len as u64
}

impl Names {
    pub fn count_subfolders(&self, folder: &str) -> usize {
        self.subfolders.get(folder).copied().unwrap_or(0)
    }

    /// It changes whenever a name comes or goes, but not in the same way on each machine.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The name has come (1) or gone (-1).
    fn count(&mut self, path: &str, node: &Node, change: isize) {
        self.bytes = self.bytes.strict_add_signed(change as i64 * cost(path, node) as i64);
        self.version += 1;
        if let (Node::Folder(_), Some((parent, _))) = (node, path.rsplit_once('/')) {
            match self.count_subfolders(parent).strict_add_signed(change) {
                0 => self.subfolders.remove(parent),
                count => self.subfolders.insert(parent.into(), count),
            };
        }
    }

    pub fn insert(&mut self, path: String, node: Node) {
        self.remove(&path);
        self.count(&path, &node, 1);
        self.by_path.insert(path, node);
    }

    pub fn remove(&mut self, path: &str) -> Option<Node> {
        self.by_path.remove(path).inspect(|node| self.count(path, node, -1))
    }

    /// Says whether any name led to `old`. Both are files.
    pub fn replace(&mut self, old: &Node, new: &Node) -> bool {
        self.by_path.values_mut().filter(|it| *it == old).map(|it| *it = new.clone()).count() > 0
    }

    pub fn pop_first(&mut self) -> Option<(String, Node)> {
        self.by_path.pop_first().inspect(|(path, node)| self.count(path, node, -1))
    }

    pub fn remove_with_contents(&mut self, path: &str) -> Vec<(String, Node)> {
        let mut all = Vec::from_iter(self.by_path.extract_if(inside(path), |_, _| true));
        all.extend(self.by_path.remove_entry(path));
        all.iter().for_each(|(path, node)| self.count(path, node, -1));
        all
    }
}

impl Deref for Names {
    type Target = BTreeMap<String, Node>;

    fn deref(&self) -> &Self::Target {
        &self.by_path
    }
}

impl<'de> Deserialize<'de> for Names {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let by_path = BTreeMap::<String, Node>::deserialize(from)?;
        let mut this = Self::default();
        by_path.iter().for_each(|(path, node)| this.count(path, node, 1));
        Ok(Self { by_path, ..this })
    }
}

impl Thread {
    /// How many it may add to those that it was given.
    pub(super) fn most_names(&self) -> usize {
        if self.behaves_as(Behaviour::V4) { MOST_NAMES } else { MOST_NAMES_IN_V3 }
    }

    /// Comes before a name is made, so all but the newest are paid for.
    pub(super) fn charge_names(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.charge_names_and(0, fx)
    }

    /// A folder's longer name lengthens every path inside it.
    pub(super) fn charge_rename(&mut self, from: &str, to: &str, fx: &mut Effects) -> Outcome<()> {
        let count = 1 + self.state.process.tree.made.range(inside(from)).count();
        let more_len = count * to.len().saturating_sub(from.len());
        self.charge_names_and((1 + COPIES_OF_A_NODE) * more_len as u64, fx)
    }

    pub(super) fn refund_names(&mut self) {
        self.set_names_charge(self.names_due_bytes(0).min(self.system.additions.names_bytes));
    }

    fn charge_names_and(&mut self, more_bytes: u64, fx: &mut Effects) -> Outcome<()> {
        let (due_bytes, paid_bytes) =
            (self.names_due_bytes(more_bytes), self.system.additions.names_bytes);
        if due_bytes > paid_bytes && self.behaves_as(Behaviour::V3) {
            self.afford(due_bytes - paid_bytes, fx)?;
            self.set_names_charge(due_bytes);
        }
        Ok(())
    }

    fn names_due_bytes(&self, more_bytes: u64) -> u64 {
        let tree = &self.state.process.tree;
        let hidden_bytes = self.view().map_or(0, |_| ENTRY_BYTES * tree.hidden.len() as u64);
        (tree.made.bytes + hidden_bytes + more_bytes)
            .saturating_sub(FREE_BYTES)
            .next_multiple_of(PAGE_BYTES)
    }

    fn set_names_charge(&mut self, bytes: u64) {
        let paid_bytes = std::mem::replace(&mut self.system.additions.names_bytes, bytes);
        self.space.add_overhead(bytes as i64 - paid_bytes as i64);
    }
}
