//! A worker's hold on the tracking of its own pages.

use super::pagemap::{Pagemap, Writes};
use super::userfault::Userfault;
use std::{fs::File, io, ops::Range, sync::LazyLock};
use tidewater_model::PAGE_BYTES;

/// `None` unless the kernel can scan it. [`Tracker::new`] opens it, before the sandbox closes.
static OWN_PAGEMAP: LazyLock<Option<Pagemap>> = LazyLock::new(|| {
    let pagemap = Pagemap(File::open("/proc/self/pagemap").ok()?);
    pagemap.scan(0..PAGE_BYTES, Writes::Peek, |_, _| ()).ok().and(Some(pagemap))
});

/// The parts of the anonymous `range` that may hold anything but zeros.
pub fn touched_parts(range: Range<u64>) -> Vec<Range<u64>> {
    own_parts(range, Writes::Assume)
}

/// The parts of the anonymous `range` that may have been read or written.
pub fn present_parts(range: Range<u64>) -> Vec<Range<u64>> {
    own_parts(range, Writes::AssumeOfAll)
}

pub fn has_markers() -> bool {
    OWN_PAGEMAP.as_ref().is_some_and(Pagemap::knows_markers)
}

fn own_parts(range: Range<u64>, writes: Writes) -> Vec<Range<u64>> {
    let mut parts = Vec::new();
    let scan = |it: &Pagemap| it.scan(range.clone(), writes, |run, _| parts.push(run)).ok();
    OWN_PAGEMAP.as_ref().and_then(scan).map_or_else(|| vec![range], |()| parts)
}

pub struct Tracker {
    pub faults: Userfault,
    pagemap: &'static Pagemap,
}

impl Tracker {
    /// `None` unless the kernel has, and allows, all that tracking takes.
    pub fn new() -> Option<Self> {
        let pagemap = OWN_PAGEMAP.as_ref()?;
        Some(Self { faults: Userfault::new().ok()?, pagemap })
    }

    /// How many bytes of the anonymous `range` small pages map, and how many of those count as written.
    pub fn count_small_pages(&self, range: Range<u64>) -> io::Result<(u64, u64)> {
        let (mut present, mut written) = (0, 0);
        self.pagemap.scan(range, Writes::PeekAtSmall, |run, is_written| {
            present += run.end - run.start;
            written += u64::from(is_written) * (run.end - run.start);
        })?;
        Ok((present, written))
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
