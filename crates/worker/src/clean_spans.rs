//! Keeps a node's scans from taking a span for written only because it is being given a huge page.
//!
//! The kernel collapses no protected span, so a worker unprotects a clean one for that moment. It names the
//! span here first, and begins on none during a scan. Neither side ever waits for the other.
//!
//! Invariant: a scan leaves the marks of a named span alone, so the next one finds any write that follows.
//! A frozen thread has no named span, and a worker that lies here spoils only its own threads' copies.

use crate::kernel::huge_pages::span;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tidewater_model::{EXTENT_SPACE, HUGE_PAGE_BYTES, PageSet};

/// Further runners put their promotions off.
const MOST_AT_ONCE: usize = 16;

#[repr(C)]
#[derive(Debug, Default)]
pub struct CleanSpans {
    scans: AtomicU64,
    /// Zero where there is none.
    starts: [AtomicU64; MOST_AT_ONCE],
}

impl CleanSpans {
    /// For the worker: runs `promote`, which must leave the span clean again. `None` if that has to wait.
    pub fn while_named<T>(&self, start: u64, promote: impl FnOnce() -> T) -> Option<T> {
        let take = |slot: &&AtomicU64| slot.compare_exchange(0, start, SeqCst, SeqCst).is_ok();
        let slot = self.starts.iter().find(take)?;
        let result = (self.scans.load(SeqCst) == 0).then(promote);
        slot.store(0, SeqCst);
        result
    }

    /// For the node: gives `scan` all the clean spans that may be unprotected before it returns.
    pub fn while_scanning<T>(&self, scan: impl FnOnce(&PageSet) -> T) -> T {
        self.scans.fetch_add(1, SeqCst);
        let starts = self.starts.iter().map(|slot| slot.load(SeqCst));
        let is_span =
            |at: &u64| (1..EXTENT_SPACE.end).contains(at) && at.is_multiple_of(HUGE_PAGE_BYTES);
        let result = scan(&starts.filter(is_span).map(span).collect());
        self.scans.fetch_sub(1, SeqCst);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_knows_of_every_promotion_that_overlaps_it() {
        let (spans, start) = (CleanSpans::default(), EXTENT_SPACE.start);
        let seen = spans.while_named(start, || spans.while_scanning(PageSet::clone));
        assert_eq!(seen, Some(PageSet::from_iter([span(start)])));
        assert_eq!(spans.while_scanning(|_| spans.while_named(start, || ())), None);
        assert!(spans.while_scanning(PageSet::is_empty));
        assert_eq!(spans.while_named(u64::MAX, || spans.while_scanning(PageSet::bytes)), Some(0));
    }
}
