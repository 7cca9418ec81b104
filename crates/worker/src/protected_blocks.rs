//! Keeps threads from the absent blocks of a [cache](crate::file_cache), where there is no userfaultfd.
//!
//! Invariant: a block of an input is readable only while it holds checked bytes. Reading any other raises
//! SIGSEGV. So only the worker can free blocks, and it frees them all at once.
//!
//! Each thread maps the code for itself, which would take many mappings to protect. So the program is put
//! in whole before any thread runs, and is never freed.

use crate::checksums::BLOCK_BYTES;
use crate::file_cache::{PUNCH_HOLE, offset_of};
use rustix::mm::{self, MprotectFlags};
use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::{fs::File, io, ops::Range};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Each run of readable blocks takes two of the worker's mappings.
const MOST_RUNS: usize = 512;
/// Bounds the time that one fault takes.
const LONGEST_GAP_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct ProtectedBlocks {
    inputs: Vec<Range<u64>>,
    /// The addresses of the readable blocks, and how many runs they make.
    present: BTreeSet<u64>,
    runs: usize,
}

impl ProtectedBlocks {
    pub fn add_input(&mut self, mapping: Range<u64>) -> io::Result<()> {
        self.inputs.push(mapping.clone());
        protect(mapping, MprotectFlags::empty())
    }

    /// Where to begin loading so as to reach `block`. If there can be no more runs, that is the end of the one before.
    pub fn first_to_load(&self, block: u64) -> u64 {
        let gap_start = self.present.range(..=block).next_back().map(|before| before + BLOCK);
        let is_near = |start: &u64| (*start..start + LONGEST_GAP_BYTES).contains(&block);
        gap_start.filter(|start| self.runs >= MOST_RUNS && is_near(start)).unwrap_or(block)
    }

    pub fn insert(
        &mut self,
        memory: &File,
        block: u64,
        pages: &[u8],
        room_bytes: u64,
    ) -> io::Result<()> {
        if self.present.contains(&block) {
            return Ok(());
        }
        let is_full = (self.present.len() as u64 + 1) * BLOCK > room_bytes;
        // The worker's threads may have taken the mappings that a new run needs.
        if is_full || self.runs_with(block) > MOST_RUNS || self.put(memory, block, pages).is_err() {
            self.clear(memory)?;
            self.put(memory, block, pages)?;
        }
        Ok(())
    }

    fn runs_with(&self, block: u64) -> usize {
        let neighbours = [block - BLOCK, block + BLOCK].into_iter();
        self.runs + 1 - neighbours.filter(|it| self.present.contains(it)).count()
    }

    fn put(&mut self, memory: &File, block: u64, pages: &[u8]) -> io::Result<()> {
        memory.write_all_at(pages, offset_of(block))?;
        protect(block..block + pages.len() as u64, MprotectFlags::READ)?;
        self.runs = self.runs_with(block);
        self.present.insert(block);
        Ok(())
    }

    pub fn clear(&mut self, memory: &File) -> io::Result<()> {
        (self.present, self.runs) = Default::default();
        self.inputs.iter().try_for_each(|input| {
            protect(input.clone(), MprotectFlags::empty())?;
            let (offset, len) = (offset_of(input.start), input.end - input.start);
            Ok(rustix::fs::fallocate(memory, PUNCH_HOLE, offset, len)?)
        })
    }
}

fn protect(range: Range<u64>, access: MprotectFlags) -> io::Result<()> {
    // SAFETY: the range lies in an input. Whoever reads a protected part of one faults, and tries again
    // once the same bytes are back.
    Ok(unsafe { mm::mprotect(range.start as _, (range.end - range.start) as usize, access) }?)
}
