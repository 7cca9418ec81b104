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
    pub fn insert(&mut self, path: String, node: Node) {
        self.remove(&path);
        self.bytes += cost(&path, &node);
        self.by_path.insert(path, node);
    }

    pub fn remove(&mut self, path: &str) -> Option<Node> {
        self.by_path.remove(path).inspect(|node| self.bytes -= cost(path, node))
    }

    pub fn pop_first(&mut self) -> Option<(String, Node)> {
        self.by_path.pop_first().inspect(|(path, node)| self.bytes -= cost(path, node))
    }

    pub fn remove_with_contents(&mut self, path: &str) -> Vec<(String, Node)> {
        let mut all = Vec::from_iter(self.by_path.extract_if(inside(path), |_, _| true));
        all.extend(self.by_path.remove_entry(path));
        all.iter().for_each(|(path, node)| self.bytes -= cost(path, node));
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
        Ok(Self { bytes: by_path.iter().map(|(path, node)| cost(path, node)).sum(), by_path })
    }
}

impl Thread {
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
        (self.state.process.tree.made.bytes + more_bytes)
            .saturating_sub(FREE_BYTES)
            .next_multiple_of(PAGE_BYTES)
    }

    fn set_names_charge(&mut self, bytes: u64) {
        let paid_bytes = std::mem::replace(&mut self.system.additions.names_bytes, bytes);
        self.space.add_overhead(bytes as i64 - paid_bytes as i64);
    }
}
