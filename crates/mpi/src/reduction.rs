//! The collectives that combine data.
//!
//! Invariant: operands are combined in the order of their ranks, bracketed in a way that depends on
//! the size alone. So an operation need not commute, and a floating-point sum is the same on every
//! rank and in every run.

use crate::buffer::Buffer;
use crate::communicator::Communicator;
use crate::operation::Operation;
use core::mem::swap;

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
            self.put(to, &total.packed());
        }
        if self.rank == root && root != 0 {
            self.take_into(0, &total);
        }
        (self.rank == root).then_some(total)
    }

    /// Recursive doubling. The ranks beyond a power of two first pair up with a neighbour.
    pub fn all_reduce(&self, mine: &Buffer, operation: &Operation) -> Buffer {
        let (mut total, mut other) = working_pair(mine);
        let players = 1 << self.size().ilog2();
        let pairs = self.size() - players;
        let paired = self.rank < 2 * pairs;
        if paired && self.rank.is_multiple_of(2) {
            self.put(self.rank + 1, &total.packed());
            self.take_into(self.rank + 1, &total);
            return total;
        }
        if paired {
            self.take_into(self.rank - 1, &other);
            operation.apply(&other, &total);
        }
        let place = if paired { self.rank / 2 } else { self.rank - pairs };
        for partner in self.distances().filter(|&step| step < players).map(|step| place ^ step) {
            let partner = if partner < pairs { 2 * partner + 1 } else { partner + pairs };
            self.put(partner, &total.packed());
            self.take_into(partner, &other);
            if partner > self.rank {
                swap(&mut total, &mut other);
            }
            operation.apply(&other, &total);
        }
        if paired {
            self.put(self.rank - 1, &total.packed());
        }
        total
    }

    /// The result for the ranks up to this one, itself included.
    pub fn scan(&self, mine: &Buffer, operation: &Operation) -> Buffer {
        let (total, other) = working_pair(mine);
        for distance in self.distances() {
            if self.rank + distance < self.size() {
                self.put(self.rank + distance, &total.packed());
            }
            if self.rank >= distance {
                self.take_into(self.rank - distance, &other);
                operation.apply(&other, &total);
            }
        }
        total
    }

    /// Stores the result for the ranks before this one, if there are any.
    pub fn scan_before(&self, mine: &Buffer, into: &Buffer, operation: &Operation) {
        let total = self.scan(mine, operation);
        if self.rank + 1 < self.size() {
            self.put(self.rank + 1, &total.packed());
        }
        if self.rank > 0 {
            self.take_into(self.rank - 1, into);
        }
    }
}

/// A copy of the operand, and room for another.
fn working_pair(mine: &Buffer) -> (Buffer, Buffer) {
    (mine.duplicate(), Buffer::scratch(mine.count, mine.datatype.clone()))
}
