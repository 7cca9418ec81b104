//! Keeps threads from the absent blocks of a [cache](crate::file_cache), where there is no userfaultfd.
//!
//! Invariant: a block of an input is readable only while it holds checked bytes. Reading any other raises
//! SIGSEGV. So only the worker can free blocks, and it frees them all at once.
//!
//! Each thread maps the code for itself, which would take many mappings to protect. So the program's
//! segments are put in before any thread runs, and are never freed. The rest of its file counts as an input.
//! Nor is a library's block ever freed, and it is put in before a thread maps it.

use crate::cache_layout::Layout;
use crate::checksums::BLOCK_BYTES;
use crate::file_cache::PUNCH_HOLE;
use crate::shared_page::SharedPage;
use rustix::mm::{self, MprotectFlags};
use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs::File, io, ops::Range};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// An *edge* lies between a readable and an absent block of one input, and takes one of the worker's mappings.
/// Past this many, gaps are filled. More are made only for blocks that have no readable one near them.
const FEW_EDGES: usize = 512;
/// Bounds the time that one fault takes.
const LONGEST_GAP_BYTES: u64 = 8 << 20;

pub struct ProtectedBlocks {
    layout: Layout,
    page: &'static SharedPage,
    /// In order of address.
    inputs: Vec<Range<u64>>,
    /// Those of them that are not code.
    freeable: Vec<Range<u64>>,
    /// The addresses of the readable blocks, and how many edges they make.
    present: BTreeSet<u64>,
    edges: usize,
    /// It was last emptied for want of room, so filling gaps early would only empty it sooner.
    lacks_room: bool,
}

impl ProtectedBlocks {
    pub fn new(layout: Layout, page: &'static SharedPage) -> Self {
        let (inputs, freeable, present) = Default::default();
        Self { layout, page, inputs, freeable, present, edges: 0, lacks_room: false }
    }

    pub fn add_input(&mut self, mapping: Range<u64>, is_code: bool) -> io::Result<()> {
        let Err(at) = self.inputs.binary_search_by_key(&mapping.start, |it| it.start) else {
            return Ok(());
        };
        self.freeable.extend((!is_code).then(|| mapping.clone()));
        self.inputs.insert(at, mapping.clone());
        protect(mapping, MprotectFlags::empty())
    }

    /// Where to begin loading so as to reach `block`. If there are many edges, that is beside the
    /// nearest readable block of its input, on either side.
    pub fn first_to_load(&self, block: u64) -> u64 {
        let Some(input) = self.input_to_load(block) else { return block };
        if self.edges_with(block, input)
            <= if self.lacks_room { self.most_edges() } else { FEW_EDGES }
        {
            return block;
        }
        let below = self.present.range(input.start..block).next_back().map(|it| it + BLOCK);
        let above = self.present.range(block..input.end).next().map(|it| it - BLOCK);
        let nearest = below.into_iter().chain(above).min_by_key(|it| it.abs_diff(block));
        nearest.filter(|it| it.abs_diff(block) < LONGEST_GAP_BYTES).unwrap_or(block)
    }

    /// The input that `block` is absent from.
    fn input_to_load(&self, block: u64) -> Option<&Range<u64>> {
        let input = self.inputs.get(self.inputs.partition_point(|input| input.end <= block));
        input.filter(|input| input.contains(&block) && !self.present.contains(&block))
    }

    pub fn insert(
        &mut self,
        memory: &File,
        block: u64,
        pages: &[u8],
        room_bytes: u64,
    ) -> io::Result<()> {
        let Some(input) = self.input_to_load(block).cloned() else { return Ok(()) };
        let is_full = (self.present.len() as u64 + 1) * BLOCK > room_bytes;
        // The worker's threads may have taken the mappings that new edges need.
        if is_full
            || self.edges_with(block, &input) > self.most_edges()
            || self.put(memory, &input, block, pages).is_err()
        {
            self.lacks_room = is_full;
            self.clear(memory)?;
            self.put(memory, &input, block, pages)?;
        }
        Ok(())
    }

    /// Half of the mappings that the worker's threads leave.
    fn most_edges(&self) -> usize {
        let left = crate::max_map_count().saturating_sub(self.page.mappings.load(Relaxed));
        (left as usize / 2).max(2 * FEW_EDGES)
    }

    /// Gives mappings back, if the worker's threads have come to need them.
    pub fn make_way(&mut self, memory: &File) -> io::Result<()> {
        if self.edges > self.most_edges() { self.clear(memory) } else { Ok(()) }
    }

    fn edges_with(&self, block: u64, input: &Range<u64>) -> usize {
        let neighbours = [block - BLOCK, block + BLOCK].into_iter().filter(|it| input.contains(it));
        neighbours.fold(
            self.edges,
            |edges, it| if self.present.contains(&it) { edges - 1 } else { edges + 1 },
        )
    }

    fn put(
        &mut self,
        memory: &File,
        input: &Range<u64>,
        block: u64,
        pages: &[u8],
    ) -> io::Result<()> {
        memory.write_all_at(pages, self.layout.offset_of(block))?;
        protect(block..block + pages.len() as u64, MprotectFlags::READ)?;
        self.edges = self.edges_with(block, input);
        self.present.insert(block);
        Ok(())
    }

    pub fn clear(&mut self, memory: &File) -> io::Result<()> {
        (self.present, self.edges) = Default::default();
        self.inputs.iter().try_for_each(|input| protect(input.clone(), MprotectFlags::empty()))?;
        self.freeable.iter().try_for_each(|input| {
            let (offset, len) = (self.layout.offset_of(input.start), input.end - input.start);
            Ok(rustix::fs::fallocate(memory, PUNCH_HOLE, offset, len)?)
        })
    }
}

pub fn protect(range: Range<u64>, access: MprotectFlags) -> io::Result<()> {
    // SAFETY: the range lies in an input. Whoever reads a protected part of one faults, and tries again
    // once the same bytes are back.
    Ok(unsafe { mm::mprotect(range.start as _, (range.end - range.start) as usize, access) }?)
}
