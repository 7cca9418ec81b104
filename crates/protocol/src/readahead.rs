//! Decides which pages to load from disk when a thread touches one that is not loaded yet.
//!
//! A fault costs about as much as loading a few dozen pages, so the aim is few faults without loading
//! what the thread will never use. Three faults at equal distances are taken for a *stream*, such as a
//! sweep through an array or down one column of it. A stream is read ahead at its own stride, further
//! with each fault that confirms it. Any other fault loads the block around its page, and blocks grow
//! as such faults mount up. So a thread with no pattern soon loads everything in large pieces.
//!
//! Every thread also uses its stack, its statics and its allocator's books. Those are short runs among
//! pages that it has written, and the first fault brings them all.

use std::collections::VecDeque;
use std::ops::Range;
use tidewater_model::{PAGE_BYTES, PageSet};

/// With no more than this left, one read of it all is cheaper than another fault.
const REMNANT_BYTES: u64 = 256 << 10;
/// The first fault brings the shortest runs of pages, up to this much in all.
const SHORT_RUNS_BYTES: u64 = 128 << 10;
const REMEMBERED_FAULTS: usize = 8;
const MOST_STREAMS: usize = 4;
/// How many steps of a stream are read ahead at first, and by what factor that grows.
const FIRST_STEPS: i64 = 32;
const GROWTH: i64 = 8;
const MOST_STEPS: i64 = 8192;
/// What a thread is taken to read at each step.
const STEP_BYTES: u64 = 64;
/// Any thread has this many scattered faults in its stack, its statics and its allocator's books.
const USUAL_MISSES: u32 = 16;
const MISSES_PER_DOUBLING: u32 = 2;
const LARGEST_BLOCK_BYTES: u64 = 2 << 20;

#[derive(Debug)]
pub struct Readahead {
    /// The pages that were not loaded at first, less those that have been asked for since.
    unasked: PageSet,
    unasked_bytes: u64,
    /// The latest faults that belonged to no stream, the newest first.
    faults: VecDeque<i64>,
    misses: u32,
    has_faulted: bool,
    /// The most recently used first.
    streams: VecDeque<Stream>,
}

/// The addresses `start + n * stride` have been asked for, for every `n` below `steps`.
#[derive(Clone, Copy, Debug)]
struct Stream {
    start: i64,
    stride: i64,
    steps: i64,
}

/// Either set may name pages that have been loaded meanwhile.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The thread waits for these, and they go ahead of all that it has asked for before.
    pub now: PageSet,
    /// It is expected to want these next, from the highest down if `backwards`.
    pub next: PageSet,
    pub backwards: bool,
}

impl Readahead {
    pub fn new(unloaded: PageSet) -> Self {
        let (faults, streams, unasked_bytes) = (VecDeque::new(), VecDeque::new(), unloaded.bytes());
        Self { unasked: unloaded, unasked_bytes, faults, misses: 0, has_faulted: false, streams }
    }

    /// The thread waits for every page that `wanted` touches. Its start is the very byte it used.
    pub fn on_fault(&mut self, wanted: Range<u64>) -> Plan {
        let mut plan = self.predict(wanted);
        if !std::mem::replace(&mut self.has_faulted, true) {
            plan.now = plan.now.union(&self.ask(&self.shortest_runs()));
        }
        plan
    }

    fn shortest_runs(&self) -> PageSet {
        let (mut runs, mut bytes) = (self.unasked.runs().to_vec(), 0);
        runs.sort_by_key(|run| run.end - run.start);
        let fits = |run: &Range<u64>| {
            bytes += run.end - run.start;
            bytes <= SHORT_RUNS_BYTES
        };
        runs.into_iter().take_while(fits).collect()
    }

    fn predict(&mut self, wanted: Range<u64>) -> Plan {
        let (address, pages) = (wanted.start as i64, PageSet::from_iter([wanted]));
        if self.unasked_bytes <= REMNANT_BYTES {
            let rest = self.unasked.clone();
            return Plan { now: self.ask(&rest).union(&pages), ..Plan::default() };
        }
        if pages.bytes() > PAGE_BYTES {
            self.ask(&pages);
            return Plan { now: pages, ..Plan::default() };
        }
        let is_asked = pages.intersection(&self.unasked).is_empty();
        if is_asked && self.streams.iter().any(|stream| stream.covers(address)) {
            // It has caught up with the disk. Hurrying one page would only bring the next fault.
            return Plan::default();
        }
        if let Some(stream) = self.follow(address).or_else(|| self.detect(address)) {
            self.streams.truncate(MOST_STREAMS - 1);
            self.streams.push_front(stream);
            let first = self.ask(&Stream { steps: FIRST_STEPS, ..stream }.pages());
            let (now, next) = (first.union(&pages), self.ask(&stream.pages()));
            return Plan { now, next, backwards: stream.stride < 0 };
        }
        self.faults.truncate(REMEMBERED_FAULTS - 1);
        self.faults.push_front(address);
        self.misses = self.misses.saturating_add(1);
        let doublings = self.misses.saturating_sub(USUAL_MISSES) / MISSES_PER_DOUBLING;
        let block_bytes = (PAGE_BYTES << doublings.min(16)).min(LARGEST_BLOCK_BYTES);
        let start = address as u64 / block_bytes * block_bytes;
        let block = self.ask(&std::iter::once(start..start + block_bytes).collect());
        Plan { now: block.union(&pages), ..Plan::default() }
    }

    /// Takes out a stream that the fault carries on, and returns its next stretch.
    fn follow(&mut self, address: i64) -> Option<Stream> {
        let at = self.streams.iter().position(|stream| stream.leads_to(address))?;
        let Stream { stride, steps, .. } = self.streams.remove(at)?;
        Some(Stream::new(address, stride, MOST_STEPS.min(steps * GROWTH)))
    }

    fn detect(&self, address: i64) -> Option<Stream> {
        let page = |address: i64| address / PAGE_BYTES as i64;
        let stride = self.faults.iter().find_map(|&last| {
            let pages = page(address) - page(last);
            // A walk through records of any size enters each page at some other offset.
            if pages.abs() == 1 && self.faults.iter().any(|&it| page(it) == page(last) - pages) {
                return Some(pages * PAGE_BYTES as i64);
            }
            let stride = address - last;
            (pages != 0 && self.faults.contains(&(last - stride))).then_some(stride)
        });
        // A stride that has repeated to the byte is no accident, as three neighbouring pages may be.
        let stream = Stream::new(address, stride?, FIRST_STEPS);
        Some(if stream.is_dense() {
            stream
        } else {
            Stream { steps: FIRST_STEPS * GROWTH, ..stream }
        })
    }

    /// Returns those of `pages` that had not been asked for yet.
    fn ask(&mut self, pages: &PageSet) -> PageSet {
        let new = pages.intersection(&self.unasked);
        self.unasked.remove(&new);
        self.unasked_bytes -= new.bytes();
        new
    }
}

impl Stream {
    fn new(start: i64, stride: i64, steps: i64) -> Self {
        let is_dense = stride.unsigned_abs() <= PAGE_BYTES;
        let page = PAGE_BYTES as i64;
        match is_dense {
            true => Self { start: start / page * page, stride: stride.signum() * page, steps },
            false => Self { start, stride, steps },
        }
    }

    fn is_dense(self) -> bool {
        self.stride.unsigned_abs() == PAGE_BYTES
    }

    /// Which of its steps the address is, counted from `start`.
    fn step_of(self, address: i64) -> Option<i64> {
        let offset = if self.is_dense() { address % PAGE_BYTES as i64 } else { 0 };
        let distance = address - offset - self.start;
        (distance % self.stride == 0).then(|| distance / self.stride)
    }

    fn covers(self, address: i64) -> bool {
        self.step_of(address).is_some_and(|step| (0..self.steps).contains(&step))
    }

    /// A sparse stream is known anywhere along its line, as when a loop starts over.
    fn leads_to(self, address: i64) -> bool {
        let step = self.step_of(address);
        step.is_some_and(|step| !self.is_dense() || (0..2 * self.steps).contains(&step))
    }

    fn pages(self) -> PageSet {
        let at = |step: i64| self.start.checked_add(step.checked_mul(self.stride)?);
        let addresses = (0..self.steps).map_while(|step| u64::try_from(at(step)?).ok());
        addresses.map(|address| address..address + STEP_BYTES).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const HEAP: Range<u64> = 1 << 40..(1 << 40) + (64 << 20);

    /// Touches the offsets in turn, and returns the faults and the part of the heap that was loaded.
    fn walk(offsets: impl IntoIterator<Item = u64>) -> (u32, f64) {
        let mut unloaded = PageSet::from_iter([HEAP]);
        let (mut readahead, mut faults) = (Readahead::new(unloaded.clone()), 0);
        for address in offsets.into_iter().map(|offset| HEAP.start + offset) {
            let page = PageSet::from_iter(std::iter::once(address..address + 1));
            if !page.intersection(&unloaded).is_empty() {
                faults += 1;
                let plan = readahead.on_fault(address..address + 1);
                unloaded.remove(&plan.now.union(&plan.next));
                assert!(page.intersection(&unloaded).is_empty(), "the thread would wait for ever");
            }
        }
        (faults, 1.0 - unloaded.bytes() as f64 / (HEAP.end - HEAP.start) as f64)
    }

    #[test]
    fn a_sweep_takes_a_handful_of_faults_either_way_and_beside_another() {
        let up = || (0..64 << 20).step_by(1000);
        assert!(walk(up()).0 < 10);
        assert!(walk(up().map(|offset| (64 << 20) - 1 - offset)).0 < 10);
        assert!(walk(up().flat_map(|offset| [offset / 2, (32 << 20) + offset / 2])).0 < 20);
    }

    #[test]
    fn a_walk_down_one_column_loads_little_else() {
        let column = || (8..64 << 20).step_by(50_008);
        let (faults, loaded) = walk(column().skip(500).chain(column()));
        assert!(faults < 10 && loaded < 0.1, "{faults} faults, {loaded} loaded");
    }

    #[test]
    fn a_thread_with_no_pattern_soon_loads_large_pieces_but_an_idle_one_does_not() {
        let scattered = |n: u64| twox_hash::XxHash3_64::oneshot(&n.to_le_bytes()) % (64 << 20);
        assert!(walk((0..100_000).map(scattered)).0 < 100);
        assert!(walk((0..10).map(scattered)).1 < 0.001);
    }

    #[test]
    fn the_first_fault_brings_the_short_runs_and_not_the_heap() {
        let short = PageSet::from(vec![0x1000..0x3000, 0x5000..0xc000, 0x20000..0x21000]);
        let mut readahead = Readahead::new(short.union(&PageSet::from_iter([HEAP])));
        assert_eq!(readahead.on_fault(0x5008..0x5009), Plan { now: short, ..Plan::default() });
    }

    proptest! {
        #[test]
        fn the_page_that_is_touched_is_always_loaded(pages in prop::collection::vec(0..200u64, 0..300), scale in 1..300_000u64) {
            walk(pages.into_iter().map(|page| page * scale));
        }
    }
}
