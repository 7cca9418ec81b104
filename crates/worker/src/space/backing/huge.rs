//! The huge pages among one thread's mappings.
//!
//! Invariants: one is made only where the thread has nearly all the pages already, or is about to be sent them,
//! and is split once a part of it is freed. So they add no memory beyond the thread's charge. Writes are still
//! tracked by small pages: the first after a scan makes the kernel map that span with those again.

use super::Backing;
use crate::kernel::huge_pages::{self, Permit, span};
use std::{collections::BTreeSet, io, ops::Range};
use tidewater_model::{HUGE_PAGE_BYTES, PageSet};

/// A huge page is written or unwritten as a whole, so making one adds at most a seventh to a checkpoint.
const DENSE_BYTES: u64 = HUGE_PAGE_BYTES / 8 * 7;

#[derive(Default)]
pub struct HugePages {
    /// The starts of the spans that may have one, however it is mapped.
    spans: BTreeSet<u64>,
    /// Where the node's first write brings one, until the thread lands.
    expected: Option<(PageSet, Permit)>,
}

/// Why a span can be given a huge page without losing track of its writes.
#[derive(Clone, Copy)]
pub enum Density {
    NearlyAllWritten,
    FullAndUnwritten,
}

impl HugePages {
    /// All of `range` is being unmapped.
    pub fn forget(&mut self, range: Range<u64>) {
        self.spans.extract_if(range.clone(), |_| true).for_each(drop);
        self.expected.take_if(|(spans, _)| {
            spans.remove(&PageSet::from_iter([range]));
            spans.is_empty()
        });
    }

    fn take_overlapping(&mut self, range: &Range<u64>) -> impl Iterator<Item = u64> {
        let first = range.start - range.start % HUGE_PAGE_BYTES;
        self.spans.extract_if(first..range.end, |_| true)
    }

    pub fn on_discard(&mut self, range: &Range<u64>) {
        let is_partly_kept = |&start: &u64| start < range.start || range.end < span(start).end;
        self.take_overlapping(range).filter(is_partly_kept).for_each(huge_pages::split);
    }
}

impl Backing {
    /// Only kernels that can track writes are known to be safe with them.
    pub fn may_have_huge_pages(&self) -> bool {
        self.tracker.is_some() && huge_pages::are_allowed()
    }

    /// The node is about to write all of these spans, and will leave them counting as written.
    pub fn expect_huge_pages(&mut self, spans: &PageSet) {
        if spans.is_empty() || !self.may_have_huge_pages() {
            return;
        }
        let Some(permit) = Permit::take() else { return };
        let spans = spans.intersection(&self.extents.iter().map(|it| it.range()).collect());
        // If this fails, they get small pages.
        spans.runs().iter().for_each(|run| _ = huge_pages::set_wanted(run.clone(), true));
        let earlier = self.huge.expected.take().map(|it| it.0).unwrap_or_default();
        self.huge.expected = Some((spans.union(&earlier), permit));
    }

    /// The thread is landing. It has `present`, of which all but `filled` has been discarded.
    pub fn receive_huge_pages(&mut self, present: &PageSet, filled: &PageSet) -> io::Result<()> {
        let Some(((spans, _permit), tracker)) = self.huge.expected.take().zip(self.tracker) else {
            return Ok(());
        };
        for run in spans.runs() {
            huge_pages::set_wanted(run.clone(), false)?;
        }
        for run in spans.intersection(filled).runs() {
            tracker.faults.mark(run.clone(), false)?;
            let first = run.start - run.start % HUGE_PAGE_BYTES;
            self.huge.spans.extend((first..run.end).step_by(HUGE_PAGE_BYTES as usize));
        }
        spans.difference(present).runs().iter().for_each(|run| self.split_huge_pages(run));
        Ok(())
    }

    pub fn split_huge_pages(&mut self, range: &Range<u64>) {
        self.huge.take_overlapping(range).for_each(huge_pages::split);
    }

    /// `None` if the span is mapped by a huge page already, or should not be.
    pub fn density(&self, start: u64) -> Option<Density> {
        match self.tracker?.count_small_pages(span(start)).ok()? {
            (_, DENSE_BYTES..) => Some(Density::NearlyAllWritten),
            (HUGE_PAGE_BYTES, 0) => Some(Density::FullAndUnwritten),
            _ => None,
        }
    }

    /// Gives a writable span a huge page, if the kernel has one. The thread must not have run since
    /// `density` was found. A scan that is made meanwhile can only find too much written.
    pub fn promote(&mut self, start: u64, density: Density) -> io::Result<()> {
        self.own(&span(start));
        let faults = &self.tracker.ok_or(io::ErrorKind::Unsupported)?.faults;
        if huge_pages::set_wanted(span(start), true).is_err() {
            return Ok(());
        }
        self.huge.spans.insert(start);
        let _ = match density {
            Density::NearlyAllWritten => {
                huge_pages::populate(span(start)).and_then(|()| huge_pages::collapse(start))
            }
            Density::FullAndUnwritten => faults.mark(span(start), true).and_then(|()| {
                let _ = huge_pages::collapse(start);
                faults.mark(span(start), false)
            }),
        };
        huge_pages::set_wanted(span(start), false)
    }
}
