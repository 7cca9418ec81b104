//! Which controller each node should talk to.
//!
//! It is only advice. Any steward may serve any node, and so may the leader, so nothing is lost
//! when two of them disagree about a cell.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;
use tidewater_model::NodeId;

pub const DEFAULT_CELL_NODES: NonZeroU32 = NonZeroU32::new(128).unwrap();

#[derive(Clone, Debug)]
pub struct Cells {
    cell_nodes: NonZeroU32,
    /// Until when each steward, by its address, is taken to be well.
    stewards: BTreeMap<String, Duration>,
}

impl Cells {
    pub fn new(cell_nodes: NonZeroU32) -> Self {
        Self { cell_nodes, stewards: BTreeMap::new() }
    }

    /// The first cell is the leader's own, so a small cluster has no stewards. Ids start at 1.
    pub fn is_leaders(&self, node: NodeId) -> bool {
        self.cell_of(node) == 0
    }

    pub fn trust_until(&mut self, steward: &str, until: Duration) {
        self.stewards.insert(steward.into(), until);
    }

    pub fn forget_silent(&mut self, now: Duration) {
        self.stewards.retain(|_, until| now < *until);
    }

    /// `None`: the leader.
    pub fn steward_of(&self, node: NodeId) -> Option<&str> {
        let nth = self.cell_of(node).checked_sub(1)?.checked_rem(self.stewards.len())?;
        self.stewards.keys().nth(nth).map(String::as_str)
    }

    fn cell_of(&self, node: NodeId) -> usize {
        (node.0.saturating_sub(1) / self.cell_nodes) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn served(cells: &Cells) -> Vec<(Option<&str>, usize)> {
        let mut counts = BTreeMap::new();
        (1..=1000).for_each(|id| *counts.entry(cells.steward_of(NodeId(id))).or_default() += 1);
        counts.into_iter().collect()
    }

    #[test]
    fn the_leader_keeps_one_cell_unless_it_is_alone() {
        let (mut cells, s) = (Cells::new(DEFAULT_CELL_NODES), Duration::from_secs);
        cells.trust_until("a", s(1));
        cells.trust_until("b", s(2));
        assert_eq!(served(&cells), [(None, 128), (Some("a"), 488), (Some("b"), 384)]);
        cells.forget_silent(s(1));
        assert_eq!(served(&cells), [(None, 128), (Some("b"), 872)]);
        cells.forget_silent(s(2));
        assert_eq!(served(&cells), [(None, 1000)]);
    }
}
