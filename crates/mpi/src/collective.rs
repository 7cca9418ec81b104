//! The collectives that move data, each in a logarithmic number of steps while that is what costs most.
//! Long data instead takes the way that puts the fewest bytes on any one link.
//!
//! Every receive names its sender. Blocks travel with their lengths, which makes the `v` forms the
//! same as the plain ones. No step counts on a send being buffered, and no long block is relayed.

use crate::buffer::{Buffer, Cursor};
use crate::communicator::{Communicator, Step};
use crate::constants::MPI_BYTE;
use crate::datatype::Datatype;
use alloc::{collections::VecDeque, vec, vec::Vec};
use core::iter::successors;

/// A longer block of an all-to-all goes straight to its rank, instead of over several hops.
const RELAYED_BYTES: usize = 512;
/// Among this few ranks, relaying saves no steps.
const FEW_RANKS: usize = 4;
/// A block of this length takes longer to transfer than a step takes to begin.
pub const LONG_BLOCK_BYTES: usize = 16 << 10;
/// A long broadcast needs room for a copy of this much, where its buffer is not one run.
const SEGMENT_BYTES: usize = 4 << 20;
/// How far a rank's sends of an all-to-all may run ahead of its receives.
const AHEAD_BYTES: usize = 1 << 20;

impl Communicator {
    /// 1, 2, 4 and so on, below the size.
    pub fn distances(&self) -> impl Iterator<Item = usize> + use<> {
        let size = self.size();
        successors(Some(1), |distance| Some(distance * 2)).take_while(move |&step| step < size)
    }

    /// The highest of the ranks' numbers. It is also a barrier.
    pub fn highest(&self, mut number: u64) -> u64 {
        for distance in self.distances() {
            let (to, from) = (self.ahead(distance), self.behind(distance));
            let other = self.exchange_bytes(to, &number.to_le_bytes(), from).try_into();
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
        children.iter().rev().for_each(|&distance| self.put(self.ahead(distance), buffer));
    }

    pub fn is_long_broadcast(&self, buffer: &Buffer) -> bool {
        self.size() > 2 && buffer.len() >= self.size() * 4 * LONG_BLOCK_BYTES
    }

    /// Ranks may lay the data out differently, so it goes as plain bytes, in segments.
    pub fn broadcast_in_blocks(&self, root: usize, buffer: &Buffer) {
        let (total, step) = (buffer.len(), SEGMENT_BYTES.max(self.size() * 4 * LONG_BLOCK_BYTES));
        let segments = (0..total).step_by(step).map(|start| start..total.min(start + step));
        if let Some(bytes) = buffer.as_bytes() {
            return segments.for_each(|segment| self.spread(root, &bytes.slice(segment)));
        }
        let scratch = Buffer::scratch(step.min(total), Datatype::get(MPI_BYTE));
        let mut cursor = Cursor::new(buffer.clone());
        for len in segments.map(|segment| segment.len()) {
            if self.rank == root {
                Cursor::new(scratch.clone()).copy_from(&mut cursor, len);
            }
            self.spread(root, &scratch.slice(0..len));
            if self.rank != root {
                cursor.copy_from(&mut Cursor::new(scratch.clone()), len);
            }
        }
    }

    /// The root gives each rank one block, and those go round the ring. So no rank sends the data
    /// more than twice, where a tree's root sends it once for each level.
    fn spread(&self, root: usize, bytes: &Buffer) {
        let edge = |rank| rank * bytes.count / self.size();
        let blocks =
            Vec::from_iter((0..self.size()).map(|rank| bytes.slice(edge(rank)..edge(rank + 1))));
        if self.rank == root {
            (1..self.size()).map(|at| self.ahead(at)).for_each(|to| self.put(to, &blocks[to]));
            // It has every block, so it is sent none, and its buffer is only read.
            (0..self.size() - 1).for_each(|at| self.put(self.ahead(1), &blocks[self.behind(at)]));
            return;
        }
        self.take_into(root, &blocks[self.rank]);
        if self.ahead(1) == root {
            (1..self.size())
                .for_each(|at| self.take_into(self.behind(1), &blocks[self.behind(at)]));
        } else {
            self.all_gather_in_place(&blocks);
        }
    }

    /// Passes blocks round the ring, straight between their places. This rank's own is in place.
    pub fn all_gather_in_place(&self, blocks: &[Buffer]) {
        for step in 0..self.size() - 1 {
            let (outgoing, incoming) = (&blocks[self.behind(step)], &blocks[self.behind(step + 1)]);
            self.exchange(self.ahead(1), outgoing, self.behind(1), incoming);
        }
    }

    /// `into` has a buffer for each rank at the root, and none elsewhere. The root may have no block.
    pub fn gather(&self, root: usize, mine: Option<&Buffer>, into: &[Buffer]) {
        let sent = mine.filter(|_| self.rank != root);
        let Some(bundle) = self.gather_bundle(root, &sent.map(relayed).unwrap_or_default()) else {
            return sent.into_iter().filter(|it| !is_relayed(it)).for_each(|it| self.put(root, it));
        };
        mine.inspect(|mine| into[root].copy_from(mine));
        for (block, from) in blocks(&bundle).zip(0..).map(|(it, at)| (it, self.ahead(at))).skip(1) {
            self.take_relayed(from, block, &into[from]);
        }
    }

    /// Stores a block that [`relayed`] made, or receives it if it was too long for that.
    fn take_relayed(&self, from: usize, block: &[u8], into: &Buffer) {
        match block.split_first() {
            Some((_, bytes)) => into.unpack(bytes),
            None => self.take_into(from, into),
        }
    }

    /// Gives the root every rank's block, from its own on.
    pub fn gather_bundle(&self, root: usize, mine: &[u8]) -> Option<Vec<u8>> {
        let (parent, children) = self.tree(root);
        let mut bundle = bundled([mine]);
        children.iter().for_each(|&distance| bundle.extend(self.take(self.ahead(distance))));
        parent.inspect(|&parent| self.put_bytes(parent, &bundle)).is_none().then_some(bundle)
    }

    /// Broadcasts bytes that rank 0 alone has, and whose length the others do not know.
    pub fn pass_down(&self, bytes: Option<Vec<u8>>) -> Vec<u8> {
        let (parent, children) = self.tree(0);
        let bytes = parent.map(|parent| self.take(parent)).or(bytes).expect("rank 0 has them");
        children.iter().rev().for_each(|&distance| self.put_bytes(self.ahead(distance), &bytes));
        bytes
    }

    /// `from` has a buffer for each rank at the root, and none elsewhere. The root may have no block.
    pub fn scatter(&self, root: usize, from: &[Buffer], mine: Option<&Buffer>) {
        let (parent, children) = self.tree(root);
        let bundle = match parent {
            Some(parent) => self.take(parent),
            None => bundled((0..self.size()).map(|at| relayed(&from[self.ahead(at)]))),
        };
        let mut held = Vec::from_iter(blocks(&bundle));
        for &distance in children.iter().rev() {
            self.put_bytes(self.ahead(distance), &bundled(held.drain(distance..)));
        }
        if self.rank != root {
            return mine.into_iter().for_each(|mine| self.take_relayed(root, held[0], mine));
        }
        for to in (1..self.size()).map(|at| self.ahead(at)).filter(|&to| !is_relayed(&from[to])) {
            self.put(to, &from[to]);
        }
        mine.inspect(|mine| mine.copy_from(&from[root]));
    }

    /// Bruck's algorithm. Returns every rank's block.
    pub fn all_gather(&self, mine: Vec<u8>) -> Vec<Vec<u8>> {
        let mut held = vec![mine];
        for distance in self.distances() {
            let lacking = distance.min(self.size() - distance);
            let bundle = bundled(&held[..lacking]);
            let bundle = self.exchange_bytes(self.behind(distance), &bundle, self.ahead(distance));
            held.extend(blocks(&bundle).map(Vec::from));
        }
        held.rotate_right(self.rank);
        held
    }

    /// Short blocks are relayed by Bruck's algorithm. Both ends of a block know its length, so they
    /// agree on its way. Without `from`, the blocks to send are in `into`.
    pub fn all_to_all(&self, from: Option<&[Buffer]>, into: &[Buffer]) {
        let (is_in_place, from) = (from.is_none(), from.unwrap_or(into));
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
            let bundle = bundled(moving().map(|at| &held[at]));
            let bundle = self.exchange_bytes(self.ahead(distance), &bundle, self.behind(distance));
            moving().zip(blocks(&bundle)).for_each(|(at, block)| held[at] = block.into());
        }
        for (at, block) in held.iter().enumerate().skip(1) {
            if !is_direct(&into[self.behind(at)]) {
                into[self.behind(at)].unpack(block);
            }
        }
        if is_in_place {
            self.swap_in_pairs(into, is_direct);
        } else {
            self.exchange_in_turn(from, into, is_direct);
            into[self.rank].copy_from(&from[self.rank]);
        }
    }

    /// In step `at`, each rank sends to the one that is so far ahead.
    fn exchange_in_turn(
        &self,
        from: &[Buffer],
        into: &[Buffer],
        is_sent: impl Fn(&Buffer) -> bool,
    ) {
        let (mut sends, mut ahead_bytes) = (VecDeque::new(), 0);
        for at in 1..self.size() {
            while sends.is_empty() || (ahead_bytes < AHEAD_BYTES && at + sends.len() < self.size())
            {
                let to = self.ahead(at + sends.len());
                ahead_bytes += from[to].len();
                sends.push_back(is_sent(&from[to]).then(|| self.begin_put(to, &from[to])));
            }
            if is_sent(&into[self.behind(at)]) {
                self.take_into(self.behind(at), &into[self.behind(at)]);
            }
            sends.pop_front().flatten().into_iter().for_each(Step::finish);
            ahead_bytes -= from[self.ahead(at)].len();
        }
    }

    /// In each step, ranks whose numbers add up to it trade blocks. So only one is copied at a time.
    fn swap_in_pairs(&self, blocks: &[Buffer], is_sent: impl Fn(&Buffer) -> bool) {
        let partners = (0..self.size()).map(|sum| (sum + self.size() - self.rank) % self.size());
        for partner in partners.filter(|&it| it != self.rank && is_sent(&blocks[it])) {
            self.exchange(partner, &blocks[partner].packed_copy(), partner, &blocks[partner]);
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

/// Whether a block of a gather or a scatter goes through the tree.
fn is_relayed(block: &Buffer) -> bool {
    block.len() <= LONG_BLOCK_BYTES
}

/// What goes through the tree for a block: a byte and then the block, or nothing if it goes straight.
fn relayed(block: &Buffer) -> Vec<u8> {
    if is_relayed(block) { [&[0], &*block.packed()].concat() } else { Vec::new() }
}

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
