//! Keeps the holes of a large file from taking storage once a mapping has brought it into memory.
//!
//! Each chunk's worth that is all zeros is delivered as a hole. A store makes no call, so the first to each hole is made
//! to fault, and draws for it. If there is no room the process gets `SIGBUS`, as on Linux.

use super::Use;
use super::sizes::indexes;
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use std::ops::Range;
use tidewater_model::{Behaviour, PageSet};
use tidewater_protocol::chunks::{CHUNK_BYTES, Place, Runs};
use tidewater_protocol::thread_io::Effects;

impl Thread {
    /// This part of the file has become blocks, and its chunks are about to go.
    pub(in crate::thread) fn note_made_resident(&mut self, file: u64, part: Range<u64>) {
        if self.program.job.storage_bytes.is_some() && self.behaves_as(Behaviour::V3) {
            self.system.additions.made_resident.insert(file);
        }
        if self.draws_storage() {
            let holes = self.holes_among(file, part);
            let all = self.system.v4.storage.holes.entry(file).or_default();
            all.extend(holes.iter().map(|(run, _)| (run.clone(), ())));
        }
    }

    /// The chunks that begin in `part`, and are neither stored nor changed.
    pub(super) fn holes_among(&self, file: u64, part: Range<u64>) -> Runs<()> {
        let all = part.start.div_ceil(CHUNK_BYTES)..part.end.div_ceil(CHUNK_BYTES);
        let mut holes = Runs::from_iter((!all.is_empty()).then(|| (all.clone(), ())));
        if let Some(chunks) = &self.system.chunks {
            chunks.cache.stored_runs(file, all).for_each(|run| holes.remove(run));
            let changed = chunks.cache.changed().filter(|(it, _)| it.file == file);
            changed.for_each(|(it, _)| holes.remove(it.index..it.index + 1));
        }
        holes
    }

    pub(in crate::thread) fn may_have_mapped_holes(&self, file: u64) -> bool {
        self.system.additions.made_resident.contains(&file)
    }

    /// The whole length of the chunks' worths of zeros in the file's blocks that `range` touches.
    pub(in crate::thread) fn mapped_hole_bytes(&mut self, file: u64, range: Range<u64>) -> u64 {
        let contents = &self.state.process.tree.contents[&file];
        if range.is_empty() || !self.may_have_mapped_holes(file) {
            return 0;
        }
        let end = contents.len.min(contents.capacity());
        (range.start / CHUNK_BYTES..range.end.min(end).div_ceil(CHUNK_BYTES))
            .map(|nth| nth * CHUNK_BYTES..end.min((nth + 1) * CHUNK_BYTES))
            .filter(|part| {
                contents.pieces(part.clone()).all(|(block, it)| self.space.is_zeros(block, it))
            })
            .map(|part| part.end - part.start)
            .sum()
    }

    /// The addresses of the holes that the running process could store to.
    pub(in crate::thread) fn mapped_holes(&self) -> PageSet {
        let mut pages = PageSet::default();
        for (file, holes) in &self.system.v4.storage.holes {
            let mappings = self.system.address_spaces.running.shared.iter();
            let mappings = mappings.filter(|it| it.file == *file && it.may_write);
            let mapped = PageSet::from_iter(mappings.map(|it| it.range.clone()));
            let Some(contents) = self.state.process.tree.contents.get(file) else { continue };
            let pieces = holes.iter().flat_map(|(run, _)| {
                contents.pieces(run.start * CHUNK_BYTES..run.end * CHUNK_BYTES)
            });
            let all = pieces.map(|(block, it)| {
                block.addresses().start + it.start..block.addresses().start + it.end
            });
            pages = pages.union(&PageSet::from_iter(all).intersection(&mapped));
        }
        pages
    }

    /// The running process stores to these addresses, or a call has. Says whether any is in a hole.
    pub(in crate::thread) fn note_store_to_holes(&mut self, addresses: Range<u64>) -> bool {
        let Self { system, state, .. } = self;
        for (&file, holes) in &system.v4.storage.holes {
            let direct = system.address_spaces.running.shared.iter();
            let mappings = direct.chain(system.v4.mirrors.originals());
            for mapping in mappings.filter(|it| it.file == file && it.may_write) {
                let (start, end) = (
                    mapping.range.start.max(addresses.start),
                    mapping.range.end.min(addresses.end),
                );
                let contents = state.process.tree.contents.get(&file).filter(|_| start < end);
                let Some(offset) = contents.and_then(|it| it.offset_of(start)) else { continue };
                let filled =
                    indexes(offset..offset + (end - start)).filter(|it| holes.contains_key(it));
                system.v4.storage.filled.extend(filled.map(|index| Place { file, index }));
            }
        }
        !system.v4.storage.filled.is_empty()
    }

    /// Must come before the running process runs.
    #[inline]
    pub(in crate::thread) fn draw_for_stores(&mut self, fx: &mut Effects) -> Outcome<()> {
        if self.system.v4.storage.filled.is_empty() {
            Ok(())
        } else {
            self.draw_for_filled_holes(fx)
        }
    }

    #[cold]
    fn draw_for_filled_holes(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.require_files()?;
        self.lock(crate::thread::Lock::Files)?;
        while let Some(&Place { file, index }) = self.system.v4.storage.filled.first() {
            let end = self.contents(file).len.min(self.contents(file).capacity());
            let part = index * CHUNK_BYTES..end.min((index + 1) * CHUNK_BYTES);
            let bytes = part.end.saturating_sub(part.start);
            match self.draw(Use::Stores, Some(file), fx, |_, names| bytes * names) {
                Ok(()) => self.system.v4.storage.end_call(),
                Err(Stop::Errno(_)) => return Err(self.refuse_stores()),
                Err(stop) => return Err(stop),
            }
            self.system.v4.storage.filled.pop_first();
            self.fill_mapped_holes(file, index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES);
        }
        Ok(())
    }

    /// A call may have stored already, but it never returns.
    fn refuse_stores(&mut self) -> Stop {
        for Place { file, index } in std::mem::take(&mut self.system.v4.storage.filled) {
            let part = index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES;
            for (block, piece) in self.state.process.tree.contents[&file].pieces(part) {
                self.space.block_mut(block)[piece.start as usize..piece.end as usize].fill(0);
            }
        }
        let why = "bus error: its tenant's storage has no room for a store to a mapped file";
        Stop::Exit(killed(libc::SIGBUS, why.into()))
    }

    /// This part of the file has been drawn for.
    pub(super) fn fill_mapped_holes(&mut self, file: u64, part: Range<u64>) {
        let filled = indexes(part);
        if let Some(holes) = self.system.v4.storage.holes.get_mut(&file)
            && !filled.is_empty()
            && holes.overlaps(&filled)
        {
            holes.remove(filled);
            self.update_guards();
        }
    }
}
