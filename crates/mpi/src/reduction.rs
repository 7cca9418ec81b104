//! The collectives that combine data.
//!
//! Invariant: operands are combined in the order of their ranks, bracketed in a way that depends on
//! the size alone. So an operation need not commute, and a floating-point sum is the same on every
//! rank and in every run.

use crate::buffer::Buffer;
use crate::collective::LONG_BLOCK_BYTES;
use crate::communicator::{Communicator, Step};
use crate::operation::Operation;
use alloc::vec::Vec;
use core::mem::swap;

/// A reduction needs room for two more operands, so a long one goes in segments of this length.
pub const SEGMENT_BYTES: usize = 1 << 20;

impl Communicator {
    /// Returns the result at the root.
    pub fn reduce(&self, root: usize, mine: &Buffer, operation: &Operation) -> Option<Buffer> {
        let (parent, children) = self.tree(0);
        let (mut total, mut other) = working_pair(mine);
        for distance in children {
            self.take_into(self.rank + distance, &other);
            operation.apply(&total, &other);
            swap(&mut total, &mut other);
        }
        if let Some(to) = parent.or((root != 0).then_some(root)) {
            self.put(to, &total);
        }
        if self.rank == root && root != 0 {
            self.take_into(0, &total);
        }
        (self.rank == root).then_some(total)
    }

    /// Replaces this rank's operand by the result. The ranks beyond a power of two first pair up with
    /// a neighbour. The rest then combine with a partner at each distance in turn.
    pub fn all_reduce(&self, total: &Buffer, operation: &Operation) {
        let players = 1 << self.size().ilog2();
        let pairs = self.size() - players;
        let paired = self.rank < 2 * pairs;
        if paired && self.rank.is_multiple_of(2) {
            self.put(self.rank + 1, total);
            return self.take_into(self.rank + 1, total);
        }
        if paired {
            self.combine_with(self.rank - 1, None, total, operation);
        }
        let place = if paired { self.rank / 2 } else { self.rank - pairs };
        let partners = self.distances().filter(|&step| step < players).map(|step| place ^ step);
        let partners = partners.map(|at| if at < pairs { 2 * at + 1 } else { at + pairs });
        self.combine_in_turn(&Vec::from_iter(partners), total, operation);
        if paired {
            self.put(self.rank - 1, total);
        }
    }

    /// Partners combine all of a short operand, which is recursive doubling. They take half each of a
    /// long one, and swap results at the end, as Rabenseifner does. The brackets are the same.
    fn combine_in_turn(&self, partners: &[usize], total: &Buffer, operation: &Operation) {
        let Some((&partner, later)) = partners.split_first() else { return };
        if total.len() < 4 * LONG_BLOCK_BYTES || total.count < 2 {
            self.combine_with(partner, Some(total), total, operation);
            return self.combine_in_turn(later, total, operation);
        }
        let (mut kept, mut given) =
            (total.slice(0..total.count / 2), total.slice(total.count / 2..total.count));
        if partner < self.rank {
            swap(&mut kept, &mut given);
        }
        self.combine_with(partner, Some(&given), &kept, operation);
        self.combine_in_turn(later, &kept, operation);
        self.exchange(partner, &kept, partner, &given);
    }

    /// Receives a rank's operand while it sends `given` there, and combines it into `total`.
    fn combine_with(
        &self,
        rank: usize,
        given: Option<&Buffer>,
        total: &Buffer,
        operation: &Operation,
    ) {
        let other = Buffer::scratch(total.count, total.datatype.clone());
        match given {
            Some(given) => self.exchange(rank, given, rank, &other),
            None => self.take_into(rank, &other),
        }
        if rank < self.rank {
            operation.apply(&other, total);
        } else {
            operation.apply(total, &other);
            total.copy_from(&other);
        }
    }

    /// The result for the ranks up to this one, itself included.
    pub fn scan(&self, mine: &Buffer, operation: &Operation) -> Buffer {
        let (total, other) = working_pair(mine);
        for distance in self.distances() {
            self.shift(distance, &total, &other);
            if self.rank >= distance {
                operation.apply(&other, &total);
            }
        }
        total
    }

    /// Stores the result for the ranks before this one, if there are any.
    pub fn scan_before(&self, mine: &Buffer, into: &Buffer, operation: &Operation) {
        self.shift(1, &self.scan(mine, operation), into);
    }

    /// Sends to the rank so far ahead and receives from the one so far behind, where those exist.
    fn shift(&self, distance: usize, outgoing: &Buffer, incoming: &Buffer) {
        let to = Some(self.rank + distance).filter(|&to| to < self.size());
        let send = to.map(|to| self.begin_put(to, outgoing));
        if self.rank >= distance {
            self.take_into(self.rank - distance, incoming);
        }
        send.into_iter().for_each(Step::finish);
    }
}

/// Combines every rank's packed operand in one place, with the brackets of [`Communicator::all_reduce`].
pub fn combine_all(operands: &[Vec<u8>], total: &Buffer, operation: &Operation) {
    let unpacked = |bytes: &Vec<u8>| {
        let operand = Buffer::scratch(total.count, total.datatype.clone());
        operand.unpack(bytes);
        operand
    };
    let mut level = Vec::from_iter(operands.iter().map(unpacked));
    while level.len() > 1 {
        let (paired, single) = level.split_at(2 * level.len() - level.len().next_power_of_two());
        let combined = paired.chunks(2).map(|pair| {
            operation.apply(&pair[0], &pair[1]);
            &pair[1]
        });
        level = combined.chain(single).cloned().collect();
    }
    total.unpack(&level[0].packed());
}

/// The segments of an operand, each with that of the result. There is always at least one.
pub fn segments(mine: &Buffer, into: &Buffer) -> impl Iterator<Item = (Buffer, Buffer)> {
    let step = (SEGMENT_BYTES / mine.datatype.size.max(1)).max(1);
    (0..mine.count.max(1)).step_by(step).map(move |first| {
        let range = first..mine.count.min(first + step);
        (mine.slice(range.clone()), into.slice(range))
    })
}

/// A copy of the operand, and room for another.
fn working_pair(mine: &Buffer) -> (Buffer, Buffer) {
    (mine.duplicate(), Buffer::scratch(mine.count, mine.datatype.clone()))
}
