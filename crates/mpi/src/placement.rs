//! Collectives for ranks that share machines, which cross between machines as seldom as they can.
//!
//! Ranks move, so every so often they tell each other where they are. All of them do so in the same
//! call, and so all have the same [`Placement`]. One that is out of date costs only time.
//!
//! Invariant: no result depends on the placement. Reductions keep their brackets.

use crate::buffer::Buffer;
use crate::collective::{LONG_BLOCK_BYTES, blocks, bundled};
use crate::communicator::Communicator;
use crate::operation::Operation;
use crate::reduction::combine_all;
use crate::wire;
use alloc::{collections::BTreeMap, rc::Rc, vec, vec::Vec};
use core::cell::{Cell, RefCell};

/// A survey costs about two short collectives, and is made after this many, or as many long blocks.
const STEPS_BETWEEN_SURVEYS: usize = 256;
/// Every rank keeps a list of them all, so a job's memory grows with the square of this.
const MOST_RANKS: usize = 1024;

#[derive(Default)]
pub struct Surveys {
    steps: Cell<usize>,
    latest: RefCell<Option<Rc<Placement>>>,
}

pub struct Placement {
    /// The ranks on each machine, in order. The first is its *leader*.
    machines: Vec<Vec<usize>>,
    /// The ranks on this machine.
    here: Communicator,
    /// Set on a leader.
    leaders: Option<Communicator>,
    /// All ranks, machine by machine.
    ring: Communicator,
}

impl Communicator {
    /// Collective, before an operation on so many bytes. `None` if no machine has two ranks, or one
    /// has them all.
    pub fn placement(&self, bytes: usize) -> Option<Rc<Placement>> {
        let Surveys { steps, latest } = &self.surveys;
        steps.set(steps.get() + 1 + bytes / LONG_BLOCK_BYTES);
        if steps.get() >= STEPS_BETWEEN_SURVEYS && (3..=MOST_RANKS).contains(&self.size()) {
            steps.set(0);
            latest.replace(self.survey().map(Rc::new));
        }
        latest.borrow().clone()
    }

    fn survey(&self) -> Option<Placement> {
        let mut machines: BTreeMap<Vec<u8>, Vec<usize>> = BTreeMap::new();
        let answers = self.all_gather(wire::machine().to_le_bytes().into());
        answers
            .into_iter()
            .zip(0..)
            .for_each(|(at, rank)| machines.entry(at).or_default().push(rank));
        let machines = Vec::from_iter(machines.into_values());
        (2..self.size()).contains(&machines.len()).then_some(())?;
        Some(Placement {
            here: machines.iter().find_map(|ranks| self.among(ranks))?,
            leaders: self.among(&Vec::from_iter(machines.iter().map(|ranks| ranks[0]))),
            ring: self.among(&machines.concat())?,
            machines,
        })
    }
}

impl Placement {
    pub fn barrier(&self) {
        self.all_gather(&[]);
    }

    /// The root stands in for its machine's leader.
    pub fn broadcast(&self, all: &Communicator, root: usize, buffer: &Buffer) {
        let head = |ranks: &Vec<usize>| if ranks.contains(&root) { root } else { ranks[0] };
        let root_of =
            |part: &Communicator| part.group.rank_of(all.group.member(root)).max(0) as usize;
        match all.among(&Vec::from_iter(self.machines.iter().map(head))) {
            Some(heads) if heads.is_long_broadcast(buffer) => {
                heads.broadcast_in_blocks(root_of(&heads), buffer)
            }
            Some(heads) => heads.broadcast(root_of(&heads), buffer),
            None => {}
        }
        self.here.broadcast(root_of(&self.here), buffer);
    }

    /// Each block enters each machine once.
    pub fn all_gather_in_place(&self, blocks: &[Buffer]) {
        let in_turn = self.machines.iter().flatten().map(|&rank| blocks[rank].clone());
        self.ring.all_gather_in_place(&Vec::from_iter(in_turn));
    }

    pub fn all_gather(&self, mine: &[u8]) -> Vec<Vec<u8>> {
        let bundle = self.here.pass_down(self.gather_at_leaders(mine).map(bundled));
        blocks(&bundle).map(Vec::from).collect()
    }

    /// For short operands only, since every leader gets them all.
    pub fn all_reduce(&self, total: &Buffer, operation: &Operation) {
        if let Some(operands) = self.gather_at_leaders(&total.packed()) {
            combine_all(&operands, total, operation);
        }
        self.here.broadcast(0, total);
    }

    /// Gives each leader every rank's block, in the order of the ranks.
    fn gather_at_leaders(&self, mine: &[u8]) -> Option<Vec<Vec<u8>>> {
        let ours = self.here.gather_bundle(0, mine)?;
        let bundles = self.leaders.as_ref()?.all_gather(ours);
        let mut all = vec![Vec::new(); self.ring.size()];
        for (ranks, bundle) in self.machines.iter().zip(&bundles) {
            ranks.iter().zip(blocks(bundle)).for_each(|(&rank, block)| all[rank] = block.into());
        }
        Some(all)
    }
}
