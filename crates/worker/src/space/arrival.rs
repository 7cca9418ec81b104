//! Lets a thread run before all its pages have arrived, whether from its source or from a disk.
//!
//! While any is missing, the thread's extents are in a mode where touching an absent page raises
//! SIGBUS, and the node's `fill` makes a page appear all at once. Pages that are absent because they
//! are zeros get the kernel's zero page, so only a missing one can fault. Regions that are not charged may
//! be vast, so they, free addresses and those that are only kept get it only where they are touched.
//!
//! Invariant: a missing page is not read, written, discarded or unmapped. So the node can fill it at
//! any moment.

use super::regions::Regions;
use super::{Access, Space};
use std::{io, ops::Range};
use tidewater_model::PageSet;

#[derive(Default)]
pub struct Missing {
    /// The pages that have yet to be delivered.
    pages: Regions,
    /// Where the thread's written files had pages missing when it landed.
    files: Vec<Range<u64>>,
    /// Free addresses that had pages missing then, because the thread had strayed onto them.
    strays: Vec<Range<u64>>,
    /// Whether absent pages raise SIGBUS.
    pub(super) is_faulting: bool,
}

impl Space {
    /// Called on extents that are still plain, and that hold nothing outside `present`.
    pub(super) fn expect(
        &mut self,
        present: &PageSet,
        missing: &PageSet,
        kept: &PageSet,
    ) -> io::Result<()> {
        let (regions, stack) = (|| self.layout.regions.within(0..u64::MAX), self.stack());
        let readable = regions().filter(|part| part.1.has_pages()).map(|(range, _)| range);
        let all: PageSet = self.layout.ranges().collect();
        let mapped = regions().map(|(range, _)| range).chain([stack.clone()]).collect();
        let (home, heap, free) =
            (self.layout.extents[0].range(), self.heap(), self.layout.free().union(kept));
        let around_heap = PageSet::from_iter([home]).difference(&PageSet::from_iter([heap]));
        let files = all.difference(&mapped).difference(&free.union(&around_heap));
        let zeros = readable.chain([stack]).collect::<PageSet>().union(&files).difference(present);
        for range in self.layout.ranges() {
            self.backing.fault_on_absent(range)?;
        }
        zeros.runs().iter().try_for_each(|run| self.backing.create_zeros(run.clone()))?;
        for run in missing.intersection(&all).runs() {
            self.missing.pages.insert(run.clone(), Access::PLAIN);
        }
        self.missing.files = files.runs().to_vec();
        self.missing.strays = free.intersection(missing).runs().to_vec();
        self.missing.is_faulting = true;
        Ok(())
    }

    /// Keeps absent pages in `range`, which is about to be usable, from being taken for missing ones.
    pub(super) fn make_zeros(&self, range: Range<u64>) -> io::Result<()> {
        if !self.missing.is_faulting {
            return Ok(());
        }
        let missing = self.missing.pages.within(range.clone()).map(|(part, _)| part).collect();
        let zeros = PageSet::from_iter([range]).difference(&missing);
        zeros.runs().iter().try_for_each(|run| self.backing.create_zeros(run.clone()))
    }

    /// Lets the worker read whatever parts of `range` are not charged.
    pub(super) fn make_uncharged_zeros(&self, range: Range<u64>) -> io::Result<()> {
        if !self.missing.is_faulting {
            return Ok(());
        }
        let parts = self.layout.regions.within(range);
        let mut uncharged = parts.filter(|(_, access)| !access.charged && access.window.is_none());
        uncharged.try_for_each(|(part, _)| self.make_zeros(part))
    }

    /// The thread has touched an absent page that is not missing. Says whether it may try again, as it
    /// may at a free, kept or uncharged address, which would not have faulted had the thread been whole.
    pub fn excuse_stray(&mut self, address: u64, is_kept: bool) -> bool {
        let page = address..address.saturating_add(1);
        let is_uncharged = self.layout.access(page.clone()).is_some_and(|access| !access.charged);
        let has_no_page = is_uncharged || is_kept || self.layout.is_free(&page);
        self.missing.is_faulting && has_no_page && self.make_zeros(page).is_ok()
    }

    pub fn is_whole(&self) -> bool {
        self.missing.pages.is_empty()
    }

    /// From the first missing byte of `range` to its end.
    pub fn missing_in(&self, range: Range<u64>) -> Option<Range<u64>> {
        let end = Some(range.end).filter(|_| !self.is_whole())?;
        self.missing.pages.within(range).next().map(|(part, _)| part.start..end)
    }

    /// Some of the pages that the thread's written files lack, if they lack any.
    pub fn missing_in_files(&mut self) -> Option<Range<u64>> {
        missing_in_any(&self.missing.pages, &mut self.missing.files)
    }

    /// Some of the missing pages that lie at free addresses, if any do.
    pub fn missing_in_free(&mut self) -> Option<Range<u64>> {
        missing_in_any(&self.missing.pages, &mut self.missing.strays)
    }

    /// The node has put these pages in place.
    pub fn deliver(&mut self, pages: &PageSet) {
        for run in pages.runs() {
            self.missing.pages.remove(run.clone());
            // A huge page there still holds what they replace. Splitting it earlier would lengthen the pause.
            self.backing.split_huge_pages(run);
        }
    }

    /// Leaves the mode in which absent pages fault, if none is missing any more. A scan that is made
    /// meanwhile may overlook pages, so this must not be called while the thread is frozen.
    pub fn finish_arriving(&mut self) -> io::Result<()> {
        if !(self.missing.is_faulting && self.is_whole()) {
            return Ok(());
        }
        // A write between reading the marks of unwritten pages and putting them back would be in no checkpoint.
        self.cpus.stop_all();
        self.missing = Missing::default();
        let all = [self.stack(), self.heap()].into_iter().chain(self.layout.ranges().skip(1));
        // Windows must stay registered with the cache's userfaultfd.
        let windows = self.windows().iter().map(|window| window.range.clone()).collect();
        let anonymous = all.collect::<PageSet>().difference(&windows);
        anonymous.runs().iter().try_for_each(|range| self.backing.stop_faulting(range.clone()))
    }
}

/// From the first missing byte of one of `ranges` to its end. Forgets those that it finds whole.
fn missing_in_any(pages: &Regions, ranges: &mut Vec<Range<u64>>) -> Option<Range<u64>> {
    while let Some(range) = ranges.last() {
        if let Some((part, _)) = pages.within(range.clone()).next() {
            return Some(part.start..range.end);
        }
        ranges.pop();
    }
    None
}
