//! Says where each of a job's files lies in the memory of a [cache](crate::file_cache).
//!
//! Their addresses are far apart, but that memory counts against `ulimit -f`. So there each file begins at
//! the first whole block after the one before, then the program, and last the late files. A large input begins at a whole
//! span, as its address does, so that huge pages can map it.

use crate::checksums::BLOCK_BYTES;
use crate::mapped_files::address_after;
use tidewater_model::{HUGE_PAGE_BYTES, INPUT_SPACE, LARGE_MEMORY_BYTES, LATE_SPACE};

/// The address and the offset at which each file begins.
#[derive(Clone)]
pub struct Layout(Vec<(u64, u64)>);

impl Layout {
    pub fn new(input_sizes: impl IntoIterator<Item = u64>) -> Self {
        let mut starts = vec![(INPUT_SPACE.start, 0)];
        for len in input_sizes {
            let last = starts.last_mut().expect("there is one");
            if len >= LARGE_MEMORY_BYTES {
                last.1 = u64::next_multiple_of(last.1, HUGE_PAGE_BYTES);
            }
            let (address, offset) = *last;
            let whole_blocks = len.next_multiple_of(BLOCK_BYTES as u64);
            starts.push((address_after(address, len), offset + whole_blocks));
        }
        Self(starts)
    }

    /// Puts [`LATE_SPACE`] after a program of this size.
    pub fn with_late_files(mut self, program_bytes: u64) -> Self {
        self.0.push((LATE_SPACE.start, self.program_offset() + program_bytes));
        self
    }

    pub fn offset_of(&self, address: u64) -> u64 {
        let (start, offset) = self.0[self.0.partition_point(|&(start, _)| start <= address) - 1];
        offset + (address - start)
    }

    /// Whether `address` is in a large input.
    pub fn suits_huge_pages(&self, address: u64) -> bool {
        let next = self.0.partition_point(|&(start, _)| start <= address);
        let offset = self.0[next - 1].1;
        offset.is_multiple_of(HUGE_PAGE_BYTES)
            && self.0.get(next).is_some_and(|it| {
                INPUT_SPACE.contains(&it.0) && it.1 - offset >= LARGE_MEMORY_BYTES
            })
    }

    pub fn program_offset(&self) -> u64 {
        self.0[self.0.partition_point(|&(start, _)| start < LATE_SPACE.start) - 1].1
    }
}

#[test]
fn files_take_whole_blocks_and_no_more() {
    let (layout, block) = (Layout::new([10, 0, 2 << 20]), BLOCK_BYTES as u64);
    let offset_at = |mib: u64| layout.offset_of(INPUT_SPACE.start + (mib << 20));
    assert_eq!([0, 4, 5].map(offset_at), [0, block, block + (1 << 20)]);
    assert_eq!([offset_at(8), layout.program_offset()], [block + (2 << 20); 2]);
}
