//! A worker's hold on the tracking of its own pages.

use super::pagemap::{Pagemap, Writes};
use super::userfault::Userfault;
use std::{fs::File, io, ops::Range};
use tidewater_model::PAGE_BYTES;

pub struct Tracker {
    pub faults: Userfault,
    pagemap: Pagemap,
}

impl Tracker {
    /// `None` unless the kernel has, and allows, all that tracking takes.
    pub fn new() -> Option<Self> {
        let pagemap = Pagemap(File::open("/proc/self/pagemap").ok()?);
        pagemap.scan(0..PAGE_BYTES, Writes::Peek, |_, _| ()).ok()?;
        Some(Self { faults: Userfault::new().ok()?, pagemap })
    }

    /// Lets absent pages in `range` be zeros again. Nothing may write there meanwhile.
    ///
    /// The kernel drops a mode only with the whole registration, and with it the marks that say
    /// which pages are unwritten, so those are read first and put back.
    pub fn stop_faulting(&self, range: Range<u64>) -> io::Result<()> {
        let mut unwritten = Vec::new();
        self.pagemap.scan(range.clone(), Writes::Peek, |run, written| {
            unwritten.extend((!written).then_some(run))
        })?;
        self.faults.untrack(range.clone())?;
        self.faults.track(range, false)?;
        unwritten.into_iter().try_for_each(|run| self.faults.mark(run, false))
    }
}
