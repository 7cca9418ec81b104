//! Decides which pages to copy while a thread still runs, and when to stop it for the rest.
//!
//! Pages are copied in passes, a slice at a time, with a scan between slices. A page that has been
//! written during the pass is left for later, since it would probably be written again. Copying
//! ends as soon as it stops paying, so it is bounded whatever the thread does, and the thread is
//! never slowed down to make it converge.

use tidewater_model::{PAGE_BYTES, PageSet};

/// A slice is at least this, or a 64th of the thread, so that scans cost little beside copying.
const SLICE_BYTES: u64 = 8 << 20;

#[derive(Debug)]
pub struct Precopy {
    /// Pages that the other end has, unchanged as of the last scan.
    delivered: PageSet,
    /// Pages written during this pass.
    hot: PageSet,
    /// What was missing when this pass began.
    pass_bytes: Option<u64>,
    copied: PageSet,
    /// Bytes copied and then written again.
    wasted_bytes: u64,
    /// So little that copying it in the pause is better than another pass.
    enough_bytes: u64,
}

impl Precopy {
    pub fn new(delivered: PageSet, enough_bytes: u64) -> Self {
        let (hot, copied) = Default::default();
        Self { delivered, hot, pass_bytes: None, copied, wasted_bytes: 0, enough_bytes }
    }

    /// Takes a scan, and gives the pages to copy now. `None`: stop the thread.
    pub fn next(&mut self, present: &PageSet, written: &PageSet) -> Option<PageSet> {
        let missing = self.missing(present, written);
        if missing.bytes() <= self.enough_bytes || self.wasted_bytes > present.bytes() / 5 {
            return None;
        }
        self.hot = self.hot.union(written);
        let pass_bytes = *self.pass_bytes.get_or_insert(missing.bytes());
        let mut cold = missing.difference(&self.hot);
        if cold.is_empty() {
            if missing.bytes() > pass_bytes / 2 {
                return None;
            }
            (self.hot, self.pass_bytes) = (PageSet::default(), Some(missing.bytes()));
            cold = missing;
        }
        let slice_bytes = SLICE_BYTES.max((present.bytes() / 64).next_multiple_of(PAGE_BYTES));
        let slice = cold.chunks(slice_bytes).next()?;
        self.delivered = self.delivered.union(&slice);
        self.copied = self.copied.union(&slice);
        Some(slice)
    }

    /// Takes a scan, and gives what the other end lacks. After the thread has stopped, that is
    /// all that remains to copy.
    pub fn missing(&mut self, present: &PageSet, written: &PageSet) -> PageSet {
        self.wasted_bytes += self.copied.intersection(written).bytes();
        self.copied = self.copied.difference(written);
        self.delivered = self.delivered.difference(written).intersection(present);
        present.difference(&self.delivered)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 512 << 20;

    /// Copies a thread that sweeps the first `hot` bytes of its heap, `ratio` times as fast as the
    /// link. Gives the bytes copied in all, and those copied in the pause.
    fn copy(hot: u64, ratio: f64) -> (u64, u64) {
        let present = PageSet::from_iter(std::iter::once(0..SIZE));
        let mut precopy = Precopy::new(PageSet::default(), 1 << 20);
        let (mut written, mut at, mut total) = (PageSet::default(), 0, 0);
        while let Some(slice) = precopy.next(&present, &written) {
            total += slice.bytes();
            let end = at + hot.min((slice.bytes() as f64 * ratio) as u64);
            written = PageSet::from(vec![at..end.min(hot), 0..end.saturating_sub(hot)]);
            at = end % hot;
        }
        let pause = precopy.missing(&present, &PageSet::default()).bytes();
        (total + pause, pause)
    }

    #[test]
    fn a_mostly_cold_thread_pauses_only_for_its_hot_pages() {
        let (total, pause) = copy(4 << 20, 100.0);
        assert!(pause <= 4 << 20 && total <= SIZE + (16 << 20), "{total} {pause}");
    }

    #[test]
    fn a_slowly_written_thread_converges() {
        assert!(copy(SIZE, 0.05).1 <= 1 << 20);
    }

    #[test]
    fn no_dirty_rate_makes_a_move_cost_much_more_than_the_thread() {
        for ratio in [0.1, 0.3, 0.5, 1.0, 1.5, 2.0, 5.0, 100.0] {
            let (total, _) = copy(SIZE, ratio);
            assert!(total as f64 <= 1.3 * SIZE as f64, "{total} at {ratio}");
        }
    }
}
