//! Senders that travel inside the values of other channels, or inside a child's result.
//!
//! Mail for a thread that has ended is thrown away undecoded, and a sender inside it is never dropped. So
//! its own receiver is told when it is *lent* to a thread, and again when that thread has *claimed* it by
//! decoding the value. The receiver takes back the weight of what a borrower had not claimed when it ended.
//!
//! Invariant: the news that a borrower has ended is a letter on the channel, which is posted only once all the
//! borrower's own letters have been taken. So no weight comes back twice.

use crate::ThreadId;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::iter::repeat_n;

thread_local! {
    static DESTINATION: Cell<Option<ThreadId>> = const { Cell::new(None) };
}

/// While this lives, what its OS thread serialises is on its way to the given thread.
pub struct Destination(Option<ThreadId>);

impl Destination {
    pub fn set(thread: ThreadId) -> Self {
        Self(DESTINATION.replace(Some(thread)))
    }

    pub fn get() -> Option<ThreadId> {
        DESTINATION.get()
    }
}

impl Drop for Destination {
    fn drop(&mut self) {
        DESTINATION.set(self.0);
    }
}

/// For each borrower and number of halvings, the senders that were lent less those that were claimed.
/// Senders of equal weight need not be told apart. A claim may pass its loan, so a count can be negative.
#[derive(Default)]
pub struct Loans(BTreeMap<(ThreadId, u64), i64>);

impl Loans {
    pub fn add(&mut self, borrower: ThreadId, halvings: u64, count: i64) {
        let unclaimed = self.0.entry((borrower, halvings)).or_default();
        *unclaimed += count;
        if *unclaimed == 0 {
            self.0.remove(&(borrower, halvings));
        }
    }

    pub fn is_open(&self, borrower: ThreadId) -> bool {
        self.0.range((borrower, 0)..=(borrower, u64::MAX)).next().is_some()
    }

    pub fn borrowers(&self) -> impl Iterator<Item = ThreadId> {
        self.0.keys().map(|&(borrower, _)| borrower)
    }

    /// The borrower has ended. Returns the halvings of each sender that it never claimed.
    pub fn recall(&mut self, borrower: ThreadId) -> Vec<u64> {
        let all = (borrower, 0)..=(borrower, u64::MAX);
        let unclaimed = self.0.extract_if(all, |_, count| *count > 0);
        unclaimed.flat_map(|((_, halvings), count)| repeat_n(halvings, count as usize)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_never_claimed_is_recalled_though_a_claim_passes_its_loan() {
        let (mut loans, ended, living) = (Loans::default(), ThreadId(1), ThreadId(2));
        for (halvings, count) in [(3, 1), (3, 1), (4, 1), (4, -1), (5, -1)] {
            loans.add(ended, halvings, count);
        }
        loans.add(living, 3, 1);
        assert_eq!(loans.recall(ended), [3, 3]);
        loans.add(ended, 5, 1);
        assert!(!loans.is_open(ended) && loans.is_open(living));
    }
}
