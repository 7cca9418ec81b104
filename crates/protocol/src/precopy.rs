//! Decides which pages to copy while a thread still runs, and when to stop it for the rest.
//!
//! Pages are copied in passes, a slice at a time, with a scan between slices. A page that has been
//! written during the pass is left for later, since it would probably be written again. Copying
//! ends as soon as it stops paying, so it is bounded whatever the thread does, and the thread is
//! never slowed down to make it converge.
//!
//! Such a page is *hot*. It is not protected again until the next pass, since each time would cost the
//! thread a fault and show nothing new.
//!
//! A copied page is known to be wasted only once it is written again, which for a thread that sweeps
//! its heap may be long after. So a slice also counts as *gambled* if the thread meanwhile wrote
//! half as many pages that it had not written before.
//!
//! A thread that was waiting for a CPU may rewrite all of itself just before it is stopped. So no more
//! than its size is copied ahead, and the whole costs at most twice that. Only a large thread, which
//! cannot rewrite itself in a moment, may have a sixth more.

use std::mem::take;
use std::ops::RangeInclusive;
use tidewater_model::{PAGE_BYTES, PageSet};

/// A slice is an eighth of the thread, so that one that is all hot wastes little before that is seen.
const SLICE_BYTES: RangeInclusive<u64> = (512 << 10)..=(8 << 20);
/// Unless that would take more scans than this, since each costs as much as the thread is large.
const MOST_SLICES: u64 = 64;
/// What such a thread writes during one pass would make a long pause, so it may have more passes.
const LARGE_BYTES: u64 = 64 << 20;

#[derive(Debug)]
pub struct Precopy {
    /// Pages that the other end has, unchanged as of the last scan.
    delivered: PageSet,
    /// Pages written during this pass.
    hot: PageSet,
    /// Pages that a scan has left unprotected, so the next finds them written whatever the thread does.
    unprotected: PageSet,
    /// The driver is making that next scan.
    is_protecting: bool,
    /// What was missing when this pass began.
    pass_bytes: Option<u64>,
    copied: PageSet,
    /// All that has been sent ahead.
    spent_bytes: u64,
    /// Bytes copied and then written again.
    wasted_bytes: u64,
    gambled_bytes: u64,
    last_slice_bytes: u64,
    largest_bytes: u64,
    /// So little that copying it in the pause is better than another pass.
    enough_bytes: u64,
    streams: u64,
}

impl Precopy {
    pub fn new(delivered: PageSet, enough_bytes: u64) -> Self {
        let (hot, pass_bytes, copied) = Default::default();
        let (spent_bytes, wasted_bytes, gambled_bytes, last_slice_bytes) = (0, 0, 0, 0);
        Self {
            delivered,
            hot,
            unprotected: PageSet::default(),
            is_protecting: false,
            pass_bytes,
            copied,
            spent_bytes,
            wasted_bytes,
            gambled_bytes,
            last_slice_bytes,
            largest_bytes: 0,
            enough_bytes,
            streams: 1,
        }
    }

    /// So many streams copy each slice together. Slices grow to match, or scans would take most of the time.
    pub fn stripe(&mut self, streams: usize) {
        self.streams = streams as u64;
    }

    /// The first scan left these written pages unprotected, as is best if there is no need to pre-copy.
    pub fn note_unprotected(&mut self, pages: PageSet) {
        self.delivered.remove(&pages);
        self.unprotected = pages;
    }

    /// Takes a scan, and gives the pages to copy before the next, if any. `None`: stop the thread.
    pub fn next(&mut self, present: &PageSet, written: &PageSet) -> Option<PageSet> {
        let missing = self.missing(present, written);
        let stale = take(&mut self.is_protecting).then(|| take(&mut self.unprotected));
        let written = &written.difference(&stale.unwrap_or_default());
        if 2 * written.difference(&self.hot).bytes() >= self.last_slice_bytes {
            self.gambled_bytes += self.last_slice_bytes;
        }
        if missing.bytes() <= self.enough_bytes || self.is_outrun(present) {
            return None;
        }
        self.hot = self.hot.union(written);
        let pass_bytes = *self.pass_bytes.get_or_insert(missing.bytes());
        let cold = missing.difference(&self.hot);
        if cold.is_empty() {
            if missing.bytes() > pass_bytes / 2 {
                return None;
            }
            (self.unprotected, self.pass_bytes) = (take(&mut self.hot), Some(missing.bytes()));
        }
        if !self.unprotected.is_empty() {
            (self.is_protecting, self.last_slice_bytes) = (true, 0);
            return Some(PageSet::default());
        }
        let slice = cold.chunks(self.slice_bytes(present.bytes())?).next()?;
        self.spent_bytes += slice.bytes();
        self.delivered = self.delivered.union(&slice);
        self.copied = self.copied.union(&slice);
        self.last_slice_bytes = slice.bytes();
        Some(slice)
    }

    pub fn lacking_bytes(&self, present: &PageSet) -> u64 {
        present.difference(&self.delivered).bytes()
    }

    /// No more will be copied while the thread runs.
    pub fn stop(&mut self) {
        self.enough_bytes = u64::MAX;
    }

    fn slice_bytes(&self, size_bytes: u64) -> Option<u64> {
        let usual = (size_bytes / 8).clamp(*SLICE_BYTES.start(), *SLICE_BYTES.end());
        let usual = usual.max(size_bytes / MOST_SLICES);
        let usual = (usual * self.streams).min(size_bytes / 8).max(usual);
        let allowed = size_bytes.saturating_sub(self.spent_bytes);
        let bytes = if size_bytes > LARGE_BYTES { usual } else { usual.min(allowed) };
        Some(bytes / PAGE_BYTES * PAGE_BYTES).filter(|&bytes| bytes > 0)
    }

    /// The most pages that any scan has shown.
    pub fn largest_bytes(&self) -> u64 {
        self.largest_bytes
    }

    /// What has been written during this pass, and so is left for later. The next scan need not protect it.
    pub fn hot(&self) -> &PageSet {
        &self.hot
    }

    /// Whether so much has been copied that a wait, in which the thread could undo it, costs too much.
    pub fn has_much_to_lose(&self, present: &PageSet) -> bool {
        self.wasted_bytes + self.copied.bytes() > present.bytes() / 4
    }

    fn is_outrun(&self, present: &PageSet) -> bool {
        self.wasted_bytes.max(self.gambled_bytes) > present.bytes() / 6
    }

    /// Takes a scan, and gives what the other end lacks. After the thread has stopped, that is
    /// all that remains to copy.
    pub fn missing(&mut self, present: &PageSet, written: &PageSet) -> PageSet {
        self.largest_bytes = self.largest_bytes.max(present.bytes());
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
        copy_from(0, hot, ratio)
    }

    /// The sweep begins at `at`. One that outruns the link goes all the way round before the pause.
    fn copy_from(mut at: u64, hot: u64, ratio: f64) -> (u64, u64) {
        let present = PageSet::from_iter(std::iter::once(0..SIZE));
        let mut precopy = Precopy::new(PageSet::default(), 1 << 20);
        let (mut written, mut total) = (PageSet::default(), 0);
        while let Some(slice) = precopy.next(&present, &written) {
            total += slice.bytes();
            let end = at + hot.min((slice.bytes() as f64 * ratio) as u64);
            written = PageSet::from(vec![at..end.min(hot), 0..end.saturating_sub(hot)]);
            at = end % hot;
        }
        let mut pause = precopy.missing(&present, &PageSet::default()).bytes();
        if ratio >= 1.0 && pause > 1 << 20 {
            pause = precopy.missing(&present, &PageSet::from_iter(std::iter::once(0..hot))).bytes();
        }
        (total + pause, pause)
    }

    #[test]
    fn a_mostly_cold_thread_pauses_only_for_its_hot_pages() {
        let (total, pause) = copy(4 << 20, 100.0);
        assert!(pause <= 4 << 20 && total <= SIZE + (16 << 20), "{total} {pause}");
    }

    /// Copies a thread that rewrites the first of `hot_bytes` during its first forty slices, and the second
    /// from then on. Scans spare what is hot. Gives the bytes that faulted, and those left for the pause.
    fn copy_sparing(hot_bytes: [u64; 2]) -> (u64, u64) {
        let first = |bytes| PageSet::from_iter(std::iter::once(0..bytes));
        let mut precopy = Precopy::new(PageSet::default(), 1 << 20);
        let (mut marked, mut faulted, mut slices) = (PageSet::default(), 0, 0);
        let mut written = marked.clone();
        while precopy.next(&first(SIZE), &written).is_some() {
            let writes = first(hot_bytes[usize::from(slices >= 40)]);
            (faulted, slices) = (faulted + writes.difference(&marked).bytes(), slices + 1);
            written = marked.union(&writes);
            marked = written.intersection(precopy.hot());
        }
        (faulted, precopy.missing(&first(SIZE), &marked).bytes())
    }

    #[test]
    fn a_hot_page_faults_no_more_as_slices_go_by_and_is_copied_ahead_if_it_cools() {
        assert_eq!(copy_sparing([32 << 20; 2]).1, 32 << 20);
        assert_eq!(copy_sparing([32 << 20, 0]), (64 << 20, 0));
    }

    #[test]
    fn a_slowly_written_thread_converges() {
        assert!(copy(SIZE, 0.05).1 <= 1 << 20);
    }

    #[test]
    fn a_fast_sweep_is_noticed_before_it_reaches_the_pages_that_were_copied() {
        for (ratio, eighths) in [1.0, 1.5, 2.0, 3.0].into_iter().zip([1, 2, 4, 6]) {
            let (total, _) = copy_from(SIZE / 8 * eighths, SIZE, ratio);
            assert!(total as f64 <= 1.3 * SIZE as f64, "{total} at {ratio}");
        }
    }

    #[test]
    fn a_thread_that_wakes_when_half_copied_is_not_left_to_undo_the_rest() {
        let first = |bytes| PageSet::from_iter(std::iter::once(0..bytes));
        let (present, mut precopy) = (first(SIZE), Precopy::new(PageSet::default(), 0));
        assert!(!precopy.has_much_to_lose(&present));
        (0..SIZE / 2 / SLICE_BYTES.end()).for_each(|_| drop(precopy.next(&present, &first(0))));
        assert_eq!(precopy.next(&present, &first(SIZE / 4)), None);
        assert!(precopy.has_much_to_lose(&present));
    }

    /// The bytes sent for a thread that writes `steady_bytes` during each slice, somewhere new, and
    /// all of itself during the slice `wakes_at` and just before it is stopped.
    fn sent_for(size: u64, held_bytes: u64, steady_bytes: u64, wakes_at: u64) -> u64 {
        let run = |range| PageSet::from_iter(std::iter::once(range));
        let mut precopy = Precopy::new(run(size - held_bytes..size), 0);
        let (mut written, mut sent, mut slices) = (run(size - held_bytes..size), 0, 0);
        while let Some(slice) = precopy.next(&run(0..size), &written) {
            let at = slices * steady_bytes % size;
            written =
                run(if slices == wakes_at { 0..size } else { at..size.min(at + steady_bytes) });
            (sent, slices) = (sent + slice.bytes(), slices + 1);
        }
        sent + precopy.missing(&run(0..size), &run(0..size)).bytes()
    }

    #[test]
    fn a_thread_that_rewrites_itself_at_the_worst_moment_is_sent_at_most_twice() {
        for size in [1 << 20, 8 << 20, 9 << 20, LARGE_BYTES] {
            for (held_bytes, steady_bytes) in [(0, 0), (0, size / 128), (size / 2, size / 256)] {
                for wakes_at in 0..20 {
                    let sent = sent_for(size, held_bytes, steady_bytes, wakes_at);
                    assert!(sent <= 2 * size, "{sent} for {size}, at {wakes_at}");
                }
            }
        }
    }

    #[test]
    fn a_small_thread_that_is_all_hot_wastes_one_slice() {
        assert_eq!(sent_for(8 << 20, 0, 0, 0), 9 << 20);
    }

    #[test]
    fn no_dirty_rate_makes_a_move_cost_much_more_than_the_thread() {
        for ratio in [0.1, 0.3, 0.5, 1.0, 1.5, 2.0, 5.0, 100.0] {
            let (total, _) = copy(SIZE, ratio);
            assert!(total as f64 <= 1.3 * SIZE as f64, "{total} at {ratio}");
        }
    }
}
