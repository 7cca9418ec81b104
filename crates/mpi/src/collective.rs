//! The collectives that move data, each in a logarithmic number of steps while that is what costs most.
//! Long data instead takes the way that puts the fewest bytes on any one link.
//!
//! Every receive names its sender, so none is logged. Blocks travel with their lengths, which makes
//! the `v` forms the same as the plain ones.

use crate::buffer::Buffer;
use crate::communicator::Communicator;
use crate::constants::MPI_BYTE;
use crate::datatype::Datatype;
use alloc::{vec, vec::Vec};
use core::iter::successors;

/// A longer block of an all-to-all goes straight to its rank, instead of over several hops.
const RELAYED_BYTES: usize = 512;
/// Among this few ranks, relaying saves no steps.
const FEW_RANKS: usize = 4;
/// A block of this length takes longer to transfer than a step takes to begin.
pub const LONG_BLOCK_BYTES: usize = 16 << 10;

impl Communicator {
    /// 1, 2, 4 and so on, below the size.
    pub fn distances(&self) -> impl Iterator<Item = usize> + use<> {
        let size = self.size();
        successors(Some(1), |distance| Some(distance * 2)).take_while(move |&step| step < size)
    }

    /// The highest of the ranks' numbers. It is also a barrier.
    pub fn highest(&self, mut number: u64) -> u64 {
        for distance in self.distances() {
            self.put(self.ahead(distance), &number.to_le_bytes());
            let other = self.take(self.behind(distance)).try_into();
            number = number.max(u64::from_le_bytes(other.expect(MISMATCH)));
        }
        number
    }

    pub fn broadcast(&self, root: usize, buffer: &Buffer) {
        if self.size() > FEW_RANKS && self.is_long_broadcast(buffer) {
            return self.broadcast_in_blocks(root, buffer);
        }
        let (parent, children) = self.tree(root);
        if let Some(parent) = parent {
            self.take_into(parent, buffer);
        }
        if !children.is_empty() {
            let bytes = buffer.packed();
            children.iter().rev().for_each(|&distance| self.put(self.ahead(distance), &bytes));
        }
    }

    pub fn is_long_broadcast(&self, buffer: &Buffer) -> bool {
        self.size() > 2 && buffer.len() >= self.size() * 4 * LONG_BLOCK_BYTES
    }

    /// The root gives each rank one block, and those go round the ring. So no rank sends the data
    /// more than twice, where a tree's root sends it once for each level.
    pub fn broadcast_in_blocks(&self, root: usize, buffer: &Buffer) {
        let scratch = buffer
            .as_bytes()
            .is_none()
            .then(|| Buffer::scratch(buffer.len(), Datatype::get(MPI_BYTE)));
        let bytes = scratch.clone().or(buffer.as_bytes()).expect("it is one or the other");
        let edge = |rank| rank * bytes.count / self.size();
        let blocks =
            Vec::from_iter((0..self.size()).map(|rank| bytes.slice(edge(rank)..edge(rank + 1))));
        if self.rank == root {
            scratch.inspect(|scratch| scratch.unpack(&buffer.packed()));
            (1..self.size())
                .map(|at| self.ahead(at))
                .for_each(|to| self.put(to, &blocks[to].packed()));
            // It has every block, so it is sent none, and its buffer is only read.
            (0..self.size() - 1)
                .for_each(|step| self.put(self.ahead(1), &blocks[self.behind(step)].packed()));
            return;
        }
        self.take_into(root, &blocks[self.rank]);
        for step in 0..self.size() - 1 {
            if self.ahead(1) != root {
                self.put(self.ahead(1), &blocks[self.behind(step)].packed());
            }
            self.take_into(self.behind(1), &blocks[self.behind(step + 1)]);
        }
        scratch.inspect(|scratch| buffer.unpack(&scratch.packed()));
    }

    /// Passes blocks round the ring, straight between their places. This rank's own is in place.
    pub fn all_gather_in_place(&self, blocks: &[Buffer]) {
        for step in 0..self.size() - 1 {
            self.put(self.ahead(1), &blocks[self.behind(step)].packed());
            self.take_into(self.behind(1), &blocks[self.behind(step + 1)]);
        }
    }

    /// `into` has a buffer for each rank at the root, and none elsewhere.
    pub fn gather(&self, root: usize, mine: &[u8], into: &[Buffer]) {
        if let Some(bundle) = self.gather_bundle(root, mine) {
            blocks(&bundle).zip(0..).for_each(|(block, at)| into[self.ahead(at)].unpack(block));
        }
    }

    /// Gives the root every rank's block, from its own on.
    pub fn gather_bundle(&self, root: usize, mine: &[u8]) -> Option<Vec<u8>> {
        let (parent, children) = self.tree(root);
        let mut bundle = bundled([mine]);
        children.iter().for_each(|&distance| bundle.extend(self.take(self.ahead(distance))));
        parent.inspect(|&parent| self.put(parent, &bundle)).is_none().then_some(bundle)
    }

    /// Broadcasts bytes that rank 0 alone has, and whose length the others do not know.
    pub fn pass_down(&self, bytes: Option<Vec<u8>>) -> Vec<u8> {
        let (parent, children) = self.tree(0);
        let bytes = parent.map(|parent| self.take(parent)).or(bytes).expect("rank 0 has them");
        children.iter().rev().for_each(|&distance| self.put(self.ahead(distance), &bytes));
        bytes
    }

    /// `from` has a buffer for each rank at the root, and none elsewhere. Returns this rank's block.
    pub fn scatter(&self, root: usize, from: &[Buffer]) -> Vec<u8> {
        let (parent, children) = self.tree(root);
        let bundle = match parent {
            Some(parent) => self.take(parent),
            None => bundled((0..self.size()).map(|at| from[self.ahead(at)].packed())),
        };
        let mut held = Vec::from_iter(blocks(&bundle));
        for &distance in children.iter().rev() {
            self.put(self.ahead(distance), &bundled(held.drain(distance..)));
        }
        held[0].into()
    }

    /// Bruck's algorithm. Returns every rank's block.
    pub fn all_gather(&self, mine: Vec<u8>) -> Vec<Vec<u8>> {
        let mut held = vec![mine];
        for distance in self.distances() {
            let lacking = distance.min(self.size() - distance);
            self.put(self.behind(distance), &bundled(&held[..lacking]));
            held.extend(blocks(&self.take(self.ahead(distance))).map(Vec::from));
        }
        held.rotate_right(self.rank);
        held
    }

    /// Short blocks are relayed by Bruck's algorithm. Both ends of a block know its length, so they
    /// agree on its way. All that is sent is read before anything is stored, so the two may overlap.
    pub fn all_to_all(&self, from: &[Buffer], into: &[Buffer]) {
        let relays = self.size() > FEW_RANKS;
        let is_direct = |block: &Buffer| block.len() > if relays { RELAYED_BYTES } else { 0 };
        // Block `at` has `at` ranks to go.
        let mut held = vec![Vec::new(); self.size()];
        for (at, slot) in held.iter_mut().enumerate() {
            let block = &from[self.ahead(at)];
            if !is_direct(block) {
                *slot = block.packed().into();
            }
        }
        for distance in self.distances().filter(|_| relays) {
            let moving = || (0..self.size()).filter(|at| at & distance != 0);
            self.put(self.ahead(distance), &bundled(moving().map(|at| &held[at])));
            let bundle = self.take(self.behind(distance));
            moving().zip(blocks(&bundle)).for_each(|(at, block)| held[at] = block.into());
        }
        for to in (1..self.size()).map(|at| self.ahead(at)).filter(|&to| is_direct(&from[to])) {
            self.put(to, &from[to].packed());
        }
        for (at, block) in held.iter().enumerate() {
            match self.behind(at) {
                own if at == 0 => into[own].unpack(&from[own].packed()),
                sender if is_direct(&into[sender]) => self.take_into(sender, &into[sender]),
                sender => into[sender].unpack(block),
            }
        }
    }

    /// This rank's parent in a binomial tree, and how far ahead its children are, nearest first.
    /// The child at distance `d` heads the `d` ranks from there on.
    pub fn tree(&self, root: usize) -> (Option<usize>, Vec<usize>) {
        let place = (self.rank + self.size() - root) % self.size();
        let heads = if place == 0 { self.size() } else { 1 << place.trailing_zeros() };
        let children = self.distances().filter(|&step| step < heads && place + step < self.size());
        ((place > 0).then(|| self.behind(heads)), children.collect())
    }

    fn ahead(&self, distance: usize) -> usize {
        (self.rank + distance) % self.size()
    }

    fn behind(&self, distance: usize) -> usize {
        (self.rank + self.size() - distance) % self.size()
    }
}

const MISMATCH: &str = "the ranks are not all in the same collective call";

pub fn bundled(blocks: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut bundle = Vec::new();
    for block in blocks {
        bundle.extend(block.as_ref().len().to_le_bytes());
        bundle.extend(block.as_ref());
    }
    bundle
}

pub fn blocks(mut bundle: &[u8]) -> impl Iterator<Item = &[u8]> {
    core::iter::from_fn(move || {
        let (len, rest) = bundle.split_first_chunk()?;
        let block;
        (block, bundle) = rest.split_at_checked(usize::from_le_bytes(*len)).expect(MISMATCH);
        Some(block)
    })
}
