//! Files that go on past their blocks.
//!
//! ```text
//! offset   0 ─────────────────── capacity ─────────────────────────────── len
//!          blocks, in memory     │ chunks: on the disks, in the cache, or holes
//! ```
//!
//! A chunk's index counts from the start of the file. What it has below `capacity` means nothing.
//!
//! Invariant: a call that blocks here goes on where it stopped when it is made again, so how often it blocked
//! changes nothing that the thread can tell.

use super::transfers::{Buffer, limit, skip};
use crate::space::{Access, Block, Space};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::{Behaviour, PAGE_BYTES};
use tidewater_protocol::chunks::{CHUNK_BYTES, Place, RESIDENT_BYTES};
use tidewater_protocol::thread_io::Effects;

/// So much of any file may lie in blocks, since a frame would take more.
const SMALL_FILE_BYTES: u64 = 64 << 10;
const LEAST_MEMORY_FOR_FILES_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Usage {
    Read,
    Write,
    /// That is how a program makes room, so it is never refused for want of any.
    Zero,
}

/// What the call in hand has done so far.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct CallProgress {
    pub done_bytes: u64,
    /// The block that chunks are being copied to.
    block: Option<Block>,
    /// Or the mapping.
    mapping: Option<Range<u64>>,
}

impl Thread {
    /// Whether the file needs chunks to be so long.
    pub(super) fn is_large(&mut self, file: u64, len: u64) -> bool {
        let most_bytes = self.memory_for_files().min(RESIDENT_BYTES);
        let all = &self.state.process.tree.contents;
        let outgrows_memory = || {
            let more_bytes = len.saturating_sub(all[&file].capacity());
            more_bytes > 0
                && self.space.used_bytes() + more_bytes > most_bytes
                && all.values().map(|it| it.capacity()).sum::<u64>() + more_bytes > most_bytes
        };
        self.has_chunks(file)
            || len > SMALL_FILE_BYTES && self.behaves_as(Behaviour::V2) && outgrows_memory()
            || len > PAGE_BYTES.max(all[&file].capacity()) && self.has_too_many_blocks()
    }

    /// Whether the starts of very many files have come to take much of its memory.
    fn has_too_many_blocks(&self) -> bool {
        let for_large_bytes = self.memory_for_files().min(RESIDENT_BYTES);
        let most_bytes =
            for_large_bytes.max(self.memory_bytes().0 / 4) + LEAST_MEMORY_FOR_FILES_BYTES;
        let blocks = self.state.process.tree.contents.values().map(|it| it.capacity());
        self.behaves_as(Behaviour::V3)
            && self.space.used_bytes() > most_bytes
            && blocks.sum::<u64>() > most_bytes
    }

    /// Bounds the files' blocks, and then again the cache.
    pub(super) fn memory_for_files(&self) -> u64 {
        let cap = self.program.job.spec.memory_cap_bytes.unwrap_or(u64::MAX);
        LEAST_MEMORY_FOR_FILES_BYTES.max(cap / 4)
    }

    pub(super) fn done_bytes(&self) -> u64 {
        self.system.chunks.as_ref().map_or(0, |it| it.call.done_bytes)
    }

    /// Unless the call will be made again, forgets its progress and returns that.
    pub(super) fn end_progress(
        &mut self,
        outcome: Outcome<()>,
    ) -> Outcome<(CallProgress, Outcome<()>)> {
        match outcome {
            Ok(()) | Err(Stop::Errno(_)) => Ok((std::mem::take(&mut self.chunks().call), outcome)),
            Err(stop) => Err(stop),
        }
    }

    /// Lets `act` at as much of the start of `range` as lies together, and returns how much that is.
    fn with_piece(
        &mut self,
        file: u64,
        range: Range<u64>,
        usage: Usage,
        fx: &mut Effects,
        act: impl FnOnce(&mut Space, &Block, Range<u64>) -> Outcome<()>,
    ) -> Outcome {
        let (place, start) = (Place::at(file, range.start), range.start % CHUNK_BYTES);
        let mut len = (range.end - range.start).min(CHUNK_BYTES - start);
        if let Some((block, piece)) = self.state.process.tree.contents[&file].pieces(range).next() {
            len = piece.end - piece.start;
            act(&mut self.space, block, piece)?;
        } else {
            self.bring_in(place, usage == Usage::Write, fx)?;
            let cache = &mut self.system.chunks.as_mut().expect("the file has chunks").cache;
            act(&mut self.space, cache.memory(place).expect("it has come"), start..start + len)?;
            cache.touch(place, usage != Usage::Read, start + len == CHUNK_BYTES);
        }
        if usage != Usage::Read {
            self.io.note_changed_file();
        }
        self.chunks().call.done_bytes += len;
        Ok(len)
    }

    pub(super) fn read_large(
        &mut self,
        file: u64,
        start: u64,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        let buffers = limit(buffers, self.contents(file).len.saturating_sub(start));
        self.transfer(file, start, buffers, false, fx)
    }

    /// An error after some bytes only cuts it short.
    pub(super) fn transfer(
        &mut self,
        file: u64,
        start: u64,
        buffers: Vec<Buffer>,
        is_write: bool,
        fx: &mut Effects,
    ) -> Outcome {
        let usage = if is_write { Usage::Write } else { Usage::Read };
        let outcome =
            skip(buffers, self.done_bytes()).into_iter().try_for_each(|[mut at, mut left]| {
                while left > 0 {
                    if is_write {
                        self.require_mapped(&[[at, left.min(CHUNK_BYTES)]])?;
                    }
                    let copy = |space: &mut Space, block: &Block, Range { start, end }| {
                        Ok(match is_write {
                            true => space.copy_to_block(block, start, at, end - start),
                            false => space.copy_from_block(block, start, at, end - start),
                        }?)
                    };
                    let offset = start + self.done_bytes();
                    let len = self.with_piece(file, offset..offset + left, usage, fx, copy)?;
                    let contents = self.contents(file);
                    (contents.len, at, left) =
                        (contents.len.max(offset + len), at + len, left - len);
                }
                Ok(())
            });
        let (CallProgress { done_bytes, .. }, outcome) = self.end_progress(outcome)?;
        if done_bytes > 0 { Ok(done_bytes) } else { outcome.and(Ok(0)) }
    }

    /// Makes holes of the whole chunks in `range`, and fills the rest of it with zeros.
    pub(super) fn zero_large(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let mut zero_rest = || loop {
            let at = range.start + self.done_bytes();
            let whole = at.div_ceil(CHUNK_BYTES)..range.end / CHUNK_BYTES;
            let is_past_blocks = at >= self.contents(file).capacity();
            if at >= range.end {
                return Ok(());
            } else if is_past_blocks && at.is_multiple_of(CHUNK_BYTES) && !whole.is_empty() {
                self.chunks().call.done_bytes += whole.end * CHUNK_BYTES - at;
                self.chunks().cache.discard(file, whole);
                self.tend_garbage(fx);
            } else {
                self.with_piece(file, at..range.end, Usage::Zero, fx, |space, block, piece| {
                    space.block_mut(block)[piece.start as usize..piece.end as usize].fill(0);
                    Ok(())
                })?;
            }
        };
        let outcome = zero_rest();
        self.end_progress(outcome)?.1
    }

    /// Makes the file's blocks reach to `end`, or to the file's end.
    pub(super) fn make_resident(&mut self, file: u64, end: u64, fx: &mut Effects) -> Outcome<()> {
        let (capacity, len) = (self.contents(file).capacity(), self.contents(file).len);
        let end = end.min(len).next_multiple_of(PAGE_BYTES);
        if end > capacity {
            self.draw_for_blocks(file, end, fx)?;
            let outcome = self
                .copy_to_new_block(file, capacity..end, fx)
                .and_then(|()| self.keep_storage_of_chunks(file, capacity..end, fx));
            let (CallProgress { block, .. }, outcome) = self.end_progress(outcome)?;
            if outcome.is_err() {
                block.into_iter().try_for_each(|block| self.space.free_block(block))?;
                return outcome;
            }
            self.contents(file).blocks.extend(block);
            self.note_made_resident(file, capacity..end);
            self.chunks().cache.discard(file, 0..end / CHUNK_BYTES);
        }
        if end.max(capacity) >= len { self.end_chunks(file, fx) } else { Ok(()) }
    }

    fn copy_to_new_block(&mut self, file: u64, range: Range<u64>, fx: &mut Effects) -> Outcome<()> {
        if self.chunks().call.block.is_none() {
            self.chunks().call.block = Some(self.new_block(range.end - range.start, fx)?);
        }
        while range.start + self.done_bytes() < range.end {
            let (done, at) = (self.done_bytes() as usize, range.start + self.done_bytes());
            let span = self.chunks().cache.span(file, at..range.end);
            if let Some(hole) = span.filter(|span| span.first.is_none()) {
                self.chunks().call.done_bytes += hole.len;
                continue;
            }
            let mut bytes = Vec::new();
            self.with_piece(file, at..range.end, Usage::Read, fx, |space, block, piece| {
                bytes.extend(&space.block_mut(block)[piece.start as usize..piece.end as usize]);
                Ok(())
            })?;
            let block = self.system.chunks.as_ref().and_then(|it| it.call.block.as_ref());
            self.space.block_mut(block.expect("it was made"))[done..][..bytes.len()]
                .copy_from_slice(&bytes);
        }
        Ok(())
    }

    /// The addresses that the `mmap` in hand has mapped, and is filling.
    pub(super) fn mapping_in_hand(&self) -> Option<Range<u64>> {
        self.system.chunks.as_ref()?.call.mapping.clone()
    }

    pub(super) fn map_copy_of_large(
        &mut self,
        file: u64,
        offset: u64,
        range: Range<u64>,
        access: Access,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let len = (range.end - range.start).min(self.contents(file).len.saturating_sub(offset));
        if self.chunks().call.mapping.replace(range.clone()).is_none() {
            self.space.map(range.clone(), Access::PLAIN)?;
        }
        match self.transfer(file, offset, vec![[range.start, len]], false, fx) {
            Ok(done) if done == len => Ok(self.space.protect(range, access)?),
            Ok(_) | Err(Stop::Errno(_)) => {
                self.space.unmap(range)?;
                super::fail(libc::ENOMEM)
            }
            Err(stop) => Err(stop),
        }
    }

    /// Lets `write` at the addresses of the file's bytes from `start` on, as far as they lie in one chunk.
    pub(super) fn lend_chunk(
        &mut self,
        file: u64,
        start: u64,
        fx: &mut Effects,
        write: impl FnOnce(&mut Self, Range<u64>, &mut Effects) -> Outcome,
    ) -> Outcome {
        let (place, left) = (Place::at(file, start), self.contents(file).len - start);
        self.bring_in(place, false, fx)?;
        let frame = self.chunks().cache.memory(place).expect("it has come").addresses();
        let from = frame.start + start % CHUNK_BYTES;
        self.chunks().cache.pinned = Some(place);
        let written = write(self, from..frame.end.min(from + left), fx);
        self.chunks().cache.pinned = None;
        written.inspect(|len| self.chunks().cache.touch(place, false, from + len == frame.end))
    }
}
