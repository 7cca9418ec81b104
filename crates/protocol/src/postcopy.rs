//! Decides the order in which pages follow a thread that already runs at its destination.
//!
//! Every page is sent once. A fault moves the cursor to its page, and the pages after it follow
//! unasked, since a thread that misses one page usually wants its neighbours next.

use tidewater_model::{PAGE_BYTES, PageSet};

#[derive(Debug)]
pub struct Postcopy {
    owed: PageSet,
    cursor: u64,
}

impl Postcopy {
    pub fn new(owed: PageSet) -> Self {
        Self { owed, cursor: 0 }
    }

    /// The thread waits for the page at `address`. Says whether that is still to be sent.
    pub fn on_fault(&mut self, address: u64) -> bool {
        let owed = self.run_from(address).is_some_and(|run| run.start <= address);
        if owed {
            self.cursor = address - address % PAGE_BYTES;
        }
        owed
    }

    /// Up to `bytes` to send next, or `None` when all have been.
    pub fn next(&mut self, bytes: u64) -> Option<PageSet> {
        if self.run_from(self.cursor).is_none() {
            self.cursor = 0;
        }
        let ahead = self.owed.runs().iter().skip_while(|run| run.end <= self.cursor);
        let ahead = ahead
            .take((bytes / PAGE_BYTES) as usize)
            .map(|run| run.start.max(self.cursor)..run.end);
        let pages = ahead.collect::<PageSet>().chunks(bytes).next()?;
        self.cursor = pages.runs().last()?.end;
        self.owed = self.owed.difference(&pages);
        Some(pages)
    }

    fn run_from(&self, address: u64) -> Option<&std::ops::Range<u64>> {
        let runs = self.owed.runs();
        runs.get(runs.partition_point(|run| run.end <= address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pages(runs: &[(u64, u64)]) -> PageSet {
        runs.iter().map(|(start, end)| start * PAGE_BYTES..end * PAGE_BYTES).collect()
    }

    #[test]
    fn a_fault_is_served_next_and_every_page_is_sent_once() {
        let mut postcopy = Postcopy::new(pages(&[(0, 4), (10, 14)]));
        assert_eq!(postcopy.next(2 * PAGE_BYTES), Some(pages(&[(0, 2)])));
        assert!(!postcopy.on_fault(PAGE_BYTES), "it is already on its way");
        assert!(postcopy.on_fault(11 * PAGE_BYTES + 5));
        let rest: Vec<_> = std::iter::from_fn(|| postcopy.next(2 * PAGE_BYTES)).collect();
        assert_eq!(
            rest,
            [pages(&[(11, 13)]), pages(&[(13, 14)]), pages(&[(2, 4)]), pages(&[(10, 11)])]
        );
    }
}
