//! Lets a thread run before all its pages have arrived.
//!
//! While any is missing, the thread's extents are in a mode where touching an absent page raises
//! SIGBUS, and the node's `fill` makes a page appear all at once. Pages that are absent because they
//! are zeros get the kernel's zero page, so only a missing one can fault.
//!
//! Invariant: while a page is missing the memory map does not change, except that the stack may grow.

use super::regions::Regions;
use super::{Access, Space};
use std::{io, ops::Range};
use tidewater_model::PageSet;

/// The pages that have yet to be delivered.
#[derive(Default)]
pub struct Missing(Regions);

impl Missing {
    pub fn first_in(&self, range: Range<u64>) -> Option<u64> {
        Some(&self.0)
            .filter(|missing| !missing.is_empty())?
            .within(range)
            .next()
            .map(|(part, _)| part.start)
    }
}

impl Space {
    /// Called on extents that are still plain, and that hold nothing outside `present`.
    pub(super) fn expect(&mut self, present: &PageSet, missing: &PageSet) -> io::Result<()> {
        let readable =
            self.layout.regions.within(0..u64::MAX).filter(|part| part.1.protection != 0);
        let readable: PageSet = readable.map(|(range, _)| range).chain([self.stack()]).collect();
        let zeros = readable.difference(present);
        for extent in self.layout.extents.clone() {
            let within = PageSet::from_iter([extent.range()]);
            self.backing.fault_on_absent(extent.range(), zeros.intersection(&within).runs())?;
            for run in missing.intersection(&within).runs() {
                self.missing.0.insert(run.clone(), Access::PLAIN);
            }
        }
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        self.missing.first_in(0..u64::MAX).is_none()
    }

    pub fn is_missing(&self, address: u64) -> bool {
        self.missing.first_in(address..address.saturating_add(1)).is_some()
    }

    /// The node has put these pages in place. Some must have been missing.
    pub fn deliver(&mut self, pages: &PageSet) -> io::Result<()> {
        pages.runs().iter().for_each(|run| drop(self.missing.0.remove(run.clone())));
        if !self.is_whole() {
            return Ok(());
        }
        let (home, others) = self.layout.extents.split_first().expect("it had pages");
        let heap = self.image_base() + self.files.image.private_from..home.range().end;
        let mut anonymous =
            [self.stack(), heap].into_iter().chain(others.iter().map(|extent| extent.range()));
        anonymous.try_for_each(|range| self.backing.stop_faulting(range))
    }
}
