//! Carries out what a thread's [`Cache`] of chunks decides: finds its memory, and talks to the node.
//!
//! Invariant: a frame changes only within a call. What the node has read ahead waits outside the thread, so
//! no replay can tell when it came.

use super::fail;
use crate::space::Block;
use crate::thread::{Outcome, Stop, Thread, ready};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::task::Poll;
use tidewater_model::{Behaviour, PAGE_BYTES};
use tidewater_protocol::chunks::{
    CHUNK_BYTES, Cache, ChunkId, Flush, LOST, MOST_LOADS, Needed, NoRoom, Place, Step, checksum,
};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::chunks::{ChunkCommand, ChunkEvent, Store};
use tidewater_protocol::wire::worker::Event;

const ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
const LARGEST_CACHE_BYTES: u64 = 256 << 20;
/// A closed file stays cached only in this part of the memory that the thread could have, or in so many frames.
const CLOSED_DIVISOR: u64 = 8;
const LEAST_CLOSED_FRAMES: u64 = 16;
/// What an entry of a table takes of the worker's own memory, at most.
const RUN_BYTES: u64 = 128;
/// Less garbage than this, or than the thread's size, is not worth a checkpoint.
const LEAST_GARBAGE_BYTES: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct ChunkCache {
    pub cache: Cache<Block>,
    /// Never touched. They charge the thread for `loads` and for its tables.
    reserve: Vec<Block>,
    pub call: super::large_files::CallProgress,
    /// At its exit, there was no room to put its files' blocks in chunks too.
    pub keeps_blocks: bool,
    /// The chunks that the node has been asked for, and its answers.
    #[serde(skip)]
    loads: BTreeMap<ChunkId, Poll<Option<Bytes>>>,
    #[serde(skip)]
    last_filled: Option<Place>,
}

impl Thread {
    pub(super) fn begin_chunks(&mut self, file: u64, fx: &mut Effects) -> Outcome<()> {
        ready(self.io.try_use_chunks(fx))?;
        let cache = Cache::new(self.most_frames());
        let (reserve, call, keeps_blocks, loads, last_filled) = Default::default();
        let new =
            || Box::new(ChunkCache { cache, reserve, call, keeps_blocks, loads, last_filled });
        self.system.chunks.get_or_insert_with(new).cache.add_file(file);
        Ok(())
    }

    pub(super) fn end_chunks(&mut self, file: u64, fx: &mut Effects) -> Outcome<()> {
        if !self.has_chunks(file) {
            return Ok(());
        }
        if let Some(mut blocks) = self.chunks().cache.remove_file(file) {
            blocks.append(&mut self.chunks().reserve);
            self.ask_for_loads(Vec::new(), fx);
            blocks.into_iter().try_for_each(|block| self.space.free_block(block))?;
            self.settle(fx);
        }
        self.tend_garbage(fx);
        Ok(())
    }

    /// Nobody else can take memory back from a cache, so one that is done with must not keep much.
    pub(super) fn close_chunks(&mut self, file: u64, fx: &mut Effects) -> Outcome<()> {
        let Some(chunks) = &mut self.system.chunks else { return Ok(()) };
        chunks.cache.close(file);
        if self.behaves_as(Behaviour::V3) && self.may_shed_cache() {
            let most =
                (self.memory_bytes().0 / CLOSED_DIVISOR / CHUNK_BYTES).max(LEAST_CLOSED_FRAMES);
            let blocks = self.chunks().cache.trim(file, most as usize);
            if !blocks.is_empty() {
                blocks.into_iter().try_for_each(|block| self.space.free_block(block))?;
                self.settle(fx);
            }
        }
        Ok(())
    }

    pub(super) fn has_chunks(&self, file: u64) -> bool {
        self.system.chunks.as_ref().is_some_and(|it| it.cache.has_file(file))
    }

    pub(super) fn chunks(&mut self) -> &mut ChunkCache {
        self.system.chunks.as_mut().expect("a file has chunks")
    }

    pub(super) fn most_frames(&self) -> usize {
        (self.memory_for_files().min(LARGEST_CACHE_BYTES) / CHUNK_BYTES) as usize
    }

    /// Blocks until the chunk has a frame. Full disks fail only an access that `needs_room` on them.
    pub(super) fn bring_in(
        &mut self,
        place: Place,
        needs_room: bool,
        fx: &mut Effects,
    ) -> Outcome<()> {
        self.try_bring_in(place, needs_room, fx)?.or_else(|why| self.refuse_write(why))
    }

    pub(super) fn try_bring_in(
        &mut self,
        place: Place,
        needs_room: bool,
        fx: &mut Effects,
    ) -> Outcome<Result<(), NoRoom>> {
        while let Some(step) = self.chunks().cache.next_step(place, needs_room) {
            match step {
                Step::Fill { frame, chunk } => self.fill(frame, place, chunk, fx)?,
                Step::Flush(dirty) => self.flush(dirty, fx),
                Step::Collect => {
                    if let refused @ Err(_) = self.collect(fx)?
                        && needs_room
                    {
                        return Ok(refused);
                    }
                }
                Step::Grow { is_needed }
                    if is_needed || self.afford_if_spare(CHUNK_BYTES, fx)? =>
                {
                    let block = self.new_block(CHUNK_BYTES, fx)?;
                    self.chunks().cache.add(block);
                }
                Step::Grow { .. } => self.chunks().cache.halve(),
                Step::Shrink(frame) => {
                    let block = self.chunks().cache.remove(frame);
                    self.space.free_block(block)?;
                    self.settle(fx);
                }
            }
        }
        Ok(Ok(()))
    }

    /// Stops a call that is about to wait for memory or be refused it, if the cache can give some up. It is then made again.
    pub(in crate::thread) fn retry_without_cache(&mut self) -> Outcome<()> {
        let has_frames =
            self.system.chunks.as_ref().is_some_and(|it| it.cache.has_frames_to_shed());
        if has_frames && self.behaves_as(Behaviour::V3) && self.may_shed_cache() {
            self.system.additions.must_shed_cache = true;
            return Err(Stop::Blocked);
        }
        Ok(())
    }

    /// That takes its log.
    pub(in crate::thread) fn may_shed_cache(&self) -> bool {
        !self.io.is_stopped() && !self.io.has_exited()
    }

    pub(in crate::thread) fn shed_cache(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.require_files()?;
        self.store_changed_chunks(fx)?;
        self.system.additions.must_shed_cache = false;
        Ok(self.chunks().cache.shed().into_iter().try_for_each(|it| self.space.free_block(it))?)
    }

    /// It stops at the first refusal.
    pub(super) fn store_changed_chunks(&mut self, fx: &mut Effects) -> Outcome<()> {
        while let Some(step) = self.chunks().cache.next_step_to_store(|_| true) {
            match step {
                Step::Flush(place) => self.flush(place, fx),
                _ => _ = self.collect(fx)?,
            }
        }
        Ok(())
    }

    pub(super) fn refuse_write(&mut self, why: NoRoom) -> Outcome<()> {
        let (topic, errno, why) = match why {
            NoRoom::Disks(why) => ("disks", libc::ENOSPC, why),
            NoRoom::Quota(why) => ("storage", libc::EDQUOT, why),
        };
        self.notice(topic, || format!("a write to a file failed: {why}"));
        fail(errno)
    }

    fn fill(
        &mut self,
        frame: usize,
        place: Place,
        chunk: Option<ChunkId>,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let loads = chunk.map_or(0, |_| MOST_LOADS.min(self.most_frames() / 2));
        let runs = self.chunks().cache.runs() + self.system.v4.storage.entries();
        let tables = (runs as u64 * RUN_BYTES / CHUNK_BYTES) as usize;
        while self.chunks().reserve.len() < loads + tables {
            let block = self.new_block(CHUNK_BYTES, fx)?;
            self.chunks().reserve.push(block);
        }
        let mut bytes = Bytes::new();
        if let Some(chunk) = chunk {
            let ChunkCache { cache, last_filled, .. } = self.chunks();
            let is_next =
                last_filled.is_some_and(|it| Place { index: it.index + 1, ..it } == place);
            let ahead = (place.index..).take(if is_next { loads } else { 1 });
            let wanted =
                ahead.filter_map(|index| cache.stored_at(Place { index, ..place })).collect();
            self.ask_for_loads(wanted, fx);
            bytes = ready(self.chunks().loads[&chunk].clone())?.ok_or_else(|| {
                fx.events.push(Event::Broken(LOST.into()));
                Stop::Blocked
            })?;
            self.chunks().loads.remove(&chunk);
        }
        let chunks = self.system.chunks.as_mut().expect("a file has chunks");
        let memory = self.space.block_mut(chunks.cache.assign(frame, place));
        let (stored, rest) = memory.split_at_mut(bytes.len());
        stored.copy_from_slice(&bytes);
        // A page that is left untouched is in no checkpoint.
        rest.as_chunks_mut()
            .0
            .iter_mut()
            .filter(|page| **page != ZEROS)
            .for_each(|page| page.fill(0));
        chunks.last_filled = Some(place);
        Ok(())
    }

    fn ask_for_loads(&mut self, wanted: Vec<ChunkId>, fx: &mut Effects) {
        let loads = &mut self.chunks().loads;
        let dropped = loads.extract_if(.., |chunk, _| !wanted.contains(chunk)).count();
        let new = Vec::from_iter(wanted.iter().copied().filter(|it| !loads.contains_key(it)));
        loads.extend(new.iter().map(|&chunk| (chunk, Poll::Pending)));
        if dropped + new.len() > 0 {
            fx.events.push(Event::Chunks(ChunkEvent::Load { new, wanted }));
        }
    }

    pub(super) fn flush(&mut self, place: Place, fx: &mut Effects) {
        let cache = &mut self.system.chunks.as_mut().expect("a file has chunks").cache;
        let bytes = &*self.space.block_mut(cache.memory(place).expect("it is dirty"));
        let len = len_without_zeros(bytes);
        cache.begin_flush(place, len as u32, checksum(&bytes[..len]));
        if cache.has_batch() {
            self.send_flushes(fx);
        }
        self.note_flush(place, len as u64);
    }

    fn send_flushes(&mut self, fx: &mut Effects) {
        if self.io.is_replaying() || self.io.is_broken() {
            return;
        }
        let cache = &mut self.chunks().cache;
        let unsent = cache.take_unsent().into_iter();
        let new = Vec::from_iter(unsent.map(|Flush { ticket, place, len, checksum, .. }| {
            let address = cache.memory(place).expect("a flush keeps its frame").addresses().start;
            Store { ticket, address, len, checksum }
        }));
        if !new.is_empty() {
            let wanted = cache.flushes().map(|flush| flush.ticket).collect();
            fx.events.push(Event::Chunks(ChunkEvent::Store { new, wanted }));
        }
    }

    pub(super) fn collect(&mut self, fx: &mut Effects) -> Outcome<Result<(), NoRoom>> {
        let oldest = self.chunks().cache.flushes().next().expect("a flush is under way").clone();
        let answer =
            ready(self.io.try_collect(&oldest, fx)).inspect_err(|_| self.send_flushes(fx))?;
        self.chunks().cache.collect(&answer);
        if answer.is_ok() {
            self.note_stored_chunk(oldest.place, oldest.len);
        }
        self.tend_garbage(fx);
        Ok(answer.map(drop))
    }

    pub(super) fn tend_garbage(&mut self, fx: &mut Effects) {
        let least = LEAST_GARBAGE_BYTES.max(self.space.used_bytes()) / CHUNK_BYTES;
        if self.chunks().cache.take_garbage(least) {
            self.io.suggest_checkpoint(fx);
        }
    }

    pub fn hear_of_chunks(&mut self, command: ChunkCommand, fx: &mut Effects) {
        match (command, &mut self.system.chunks) {
            (ChunkCommand::Room { free_bytes }, _) => self.system.v4.storage.hear(free_bytes),
            (_, None) => return,
            (ChunkCommand::Stored { answers, horizon }, Some(chunks)) => {
                chunks.cache.hear(answers, horizon)
            }
            (ChunkCommand::Loaded(id, bytes), Some(chunks)) => {
                chunks.loads.entry(id).and_modify(|it| *it = Poll::Ready(bytes));
            }
        }
        fx.wake = true;
    }

    /// A move has been called off, and the node has forgotten what it was asked.
    pub fn repeat_chunk_requests(&mut self) {
        self.system.v4.storage.forget_request();
        if let Some(chunks) = &mut self.system.chunks {
            chunks.cache.repeat();
            chunks.loads.clear();
        }
    }

    /// The thread is no longer charged for them.
    pub(in crate::thread) fn drop_loads(&mut self) {
        self.system.chunks.iter_mut().for_each(|chunks| chunks.loads.clear());
    }

    pub(in crate::thread) fn needed_chunks(&self) -> Needed {
        self.system.chunks.as_ref().map(|it| it.cache.needed()).unwrap_or_default()
    }
}

/// Leaves out the pages of zeros at the end.
pub(super) fn len_without_zeros(bytes: &[u8]) -> usize {
    let last_page = bytes.chunks(ZEROS.len()).rposition(|page| *page != ZEROS[..page.len()]);
    last_page.map_or(0, |last| bytes.len().min((last + 1) * ZEROS.len()))
}
