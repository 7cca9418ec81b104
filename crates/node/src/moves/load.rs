//! Fills an arriving thread's unchanged pages from a checkpoint on this disk, while the link may be
//! filling them too. All of it blocks.
//!
//! ```text
//! │ from the disk ──▶ │      ceiling ┊ ◀── from the link │
//! ```
//!
//! Invariant: the disk never fills a page at or above the lowest that the link has brought, nor any
//! after the release. What the link brings may be newer.

use crate::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::streams::{Offer, chunk_buffer};
use crate::{Node, holder};
use parking_lot::Mutex;
use std::sync::Arc;
use tidewater_model::PageSet;
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::lanes;
use tidewater_sabotage::{Step, reach};

/// The address below which the disk may still fill one thread's pages.
#[derive(Clone)]
pub struct Ceiling(Arc<Mutex<u64>>);

impl Ceiling {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(u64::MAX)))
    }

    /// Once this returns, the disk fills nothing from `address` up.
    pub fn lower(&self, address: u64) {
        let mut ceiling = self.0.lock();
        *ceiling = address.min(*ceiling);
    }

    /// Has `fill` put in place those of `pages` that lie below it, and says which they were.
    fn fill_below(
        &self,
        pages: &PageSet,
        fill: impl FnOnce(&PageSet) -> Result<(), CalledOff>,
    ) -> Result<PageSet, CalledOff> {
        let ceiling = self.0.lock();
        let below: PageSet =
            pages.runs().iter().map(|run| run.start..run.end.min(*ceiling)).collect();
        // With none, the thread may have landed already, and that is no failure.
        if below.is_empty() { Ok(below) } else { fill(&below).map(|()| below) }
    }

    fn is_above(&self, pages: &PageSet) -> bool {
        pages.runs().first().is_some_and(|run| run.start < *self.0.lock())
    }
}

/// Returns the pages that it has put in place. What cannot be read is simply sent.
pub fn load(
    node: &Node,
    errand: &Errand,
    offer: &Offer,
    ceiling: &Ceiling,
    buffer: &mut [u8],
) -> Result<PageSet, CalledOff> {
    let serves = |held: Stamp| held.serves_as(offer.history.base, offer.history.lineage);
    let wanted = ceiling.is_above(&offer.unchanged);
    let Some(checkpoint) = wanted.then(|| holder::open(node, errand.key, serves)).flatten() else {
        return Ok(PageSet::default());
    };
    let held = offer.unchanged.intersection(checkpoint.present());
    let (chunks, loaded) = (Mutex::new(held.chunks(CHUNK_BYTES)), Mutex::new(Vec::new()));
    let next = || chunks.lock().next().filter(|pages| ceiling.is_above(pages));
    let read_on = &|buffer: &mut [u8]| {
        node.readers.repeat(|| {
            let Some(pages) = next() else { return Ok(false) };
            let Some(bytes) = holder::read(&checkpoint, &pages, buffer) else { return Ok(false) };
            let fill = |below: &PageSet| errand.fill(below, &bytes[..below.bytes() as usize]);
            let filled = ceiling.fill_below(&pages, fill)?;
            loaded.lock().extend_from_slice(filled.runs());
            reach(Step::PagesLoaded);
            Ok(true)
        })
    };
    std::thread::scope(|scope| {
        let readers = 1..lanes::readers(held.bytes());
        let others = Vec::from_iter(readers.map(|_| scope.spawn(|| read_on(&mut chunk_buffer()))));
        read_on(buffer)?;
        others.into_iter().try_for_each(|other| other.join().expect("reading does not panic"))
    })?;
    Ok(loaded.into_inner().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::PAGE_BYTES;

    #[test]
    fn a_read_that_the_link_has_overtaken_fills_only_what_lies_below() {
        let pages = |runs: &[(u64, u64)]| -> PageSet {
            runs.iter().map(|(start, end)| start * PAGE_BYTES..end * PAGE_BYTES).collect()
        };
        let (ceiling, read) = (Ceiling::new(), pages(&[(1, 3), (5, 9), (12, 13)]));
        ceiling.lower(7 * PAGE_BYTES);
        ceiling.lower(20 * PAGE_BYTES);
        assert_eq!(ceiling.fill_below(&read, |_| Ok(())).unwrap(), pages(&[(1, 3), (5, 7)]));
        ceiling.lower(0);
        assert!(!ceiling.is_above(&read));
    }
}
