//! How 0.3.0 kept results within their tenant's storage. Only its jobs come here, and when they ask may not change.
//!
//! They asked the leader whenever a forecast of their delivery outgrew what they had reserved. The answers are in their
//! logs, so a replay must ask at the same writes. The leader no longer reserves anything for them.

mod changed_chunks;

pub(super) use changed_chunks::ChangedChunks;

use super::tree::{Node, delivered_name};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_model::Behaviour;
use tidewater_protocol::chunks::{CHUNK_BYTES, LARGEST_FILE_BYTES, Place};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::chunks::RoomPurpose;

/// Room is left for so much printing, as of why the write failed.
const LAST_WORDS_BYTES: u64 = 16 << 10;
const PRINTING_DIVISOR: u64 = 64;
/// The controllers' records add less than this part to a file.
const FRAMING_DIVISOR: u64 = 1024;
const RECORD_BYTES: u64 = 32;
/// What a new file's records are taken for, until they are counted.
const NEW_FILE_BYTES: u64 = 1024;
/// Results need no reservation while they are within this part of the tenant's room.
const UNASKED_DIVISOR: u64 = 256;
/// Threads that have shrunk their results so often will grow them again. Together they may keep this part of the room for that.
const HABITUAL_SHRINKS: u64 = 8;
const REUSED_DIVISOR: u64 = 32;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Forecast {
    /// So much more may be written before the results are counted again.
    unchecked_bytes: u64,
    /// What it had printed and named by the last count. More of that also uses up `unchecked_bytes`.
    counted_side_bytes: u64,
    /// What the tenant had left when the leader was last asked.
    free_bytes: Option<u64>,
    /// What the leader keeps for it, and by how much its files have shrunk since that was last compared with them.
    reserved_bytes: u64,
    freed_bytes: u64,
    /// How often it has had room to return.
    shrinks: u64,
}

impl Thread {
    /// Returns what to pass to [`Self::use_storage`] once the write is done. Until then, asking again changes nothing.
    pub(super) fn check_storage(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        if self.first_free_storage().is_none() || self.is_large_write_under_way() {
            return Ok(0);
        }
        let more_bytes =
            self.filled_hole_bytes(file, range.clone()) + self.growth_in_memory(file, range);
        let names = self.modes.names(&Node::Written(file)).max(1);
        self.check_growth(file, more_bytes * u64::from(names), false, fx)
    }

    /// Must come just before the file gets `path` as another name, since each is delivered as a copy.
    pub(super) fn use_storage_for_link(
        &mut self,
        file: u64,
        path: &str,
        fx: &mut Effects,
    ) -> Outcome<()> {
        if delivered_name(path, &self.program.files.inputs).is_some() {
            let bytes = self.bytes_in_memory(file) - self.mapped_hole_bytes(file, 0..u64::MAX);
            let bytes = self.check_growth(file, bytes, true, fx)?;
            self.use_storage(bytes);
        }
        Ok(())
    }

    /// What its tenant had left at the job's start, if that binds the thread.
    fn first_free_storage(&self) -> Option<u64> {
        self.program.job.storage_bytes.filter(|_| self.program.job.behaviour == Behaviour::V3)
    }

    fn check_growth(
        &mut self,
        file: u64,
        more_bytes: u64,
        is_new_result: bool,
        fx: &mut Effects,
    ) -> Outcome {
        let Some(first_free_bytes) = self.first_free_storage() else { return Ok(0) };
        let side_bytes =
            self.io.output_bytes() + self.state.process.tree.files_made * NEW_FILE_BYTES;
        let Forecast { unchecked_bytes, counted_side_bytes, free_bytes, .. } =
            self.system.additions.forecast;
        let uncounted_bytes = more_bytes + side_bytes.saturating_sub(counted_side_bytes);
        if more_bytes == 0 || uncounted_bytes <= unchecked_bytes {
            return Ok(more_bytes);
        }
        let is_stored = !is_new_result
            && self.system.chunks.as_ref().is_some_and(|it| it.cache.has_stored(file));
        let bytes = self.delivery_bytes() + more_bytes;
        let bytes = bytes + bytes / FRAMING_DIVISOR + self.room_for_printing(first_free_bytes);
        let assumed_bytes = (first_free_bytes / 2).saturating_sub(self.io.output_bytes());
        let unasked_bytes =
            assumed_bytes.min(first_free_bytes / UNASKED_DIVISOR.max(2 * self.io.ranks()));
        // Storing a chunk may have lowered its reservation.
        let sure_bytes = if self.system.chunks.is_none() {
            self.system.additions.forecast.reserved_bytes
        } else {
            0
        };
        if bytes > unasked_bytes.max(sure_bytes)
            && !is_stored
            && (is_new_result || self.files_to_deliver().any(|it| it == file))
        {
            let free_bytes = self.ask_for_free_storage(bytes, 0, fx)?;
            if bytes > free_bytes {
                self.refuse_for_storage(free_bytes)?;
            }
            self.system.additions.forecast.reserved_bytes = reserved_bytes(bytes, free_bytes);
        }
        let limit = &mut self.system.additions.forecast;
        let spare_bytes = match is_stored {
            true => free_bytes.unwrap_or(assumed_bytes).saturating_sub(bytes) / 2,
            false => limit.reserved_bytes.max(unasked_bytes).saturating_sub(bytes),
        };
        (limit.unchecked_bytes, limit.counted_side_bytes) = (more_bytes + spare_bytes, side_bytes);
        Ok(more_bytes)
    }

    /// Many ranks get less each. One that prints much gets more, so that it need not ask after every line.
    fn room_for_printing(&self, first_free_bytes: u64) -> u64 {
        let share_bytes = (first_free_bytes / PRINTING_DIVISOR).checked_div(self.io.ranks() - 1);
        LAST_WORDS_BYTES.min(share_bytes.unwrap_or(u64::MAX))
            + self.io.output_bytes() / PRINTING_DIVISOR
    }

    /// A file has just become so much shorter, or has gone.
    pub(super) fn shrink_forecast(&mut self, freed_bytes: u64) {
        let limit = &mut self.system.additions.forecast;
        limit.freed_bytes = limit.freed_bytes.saturating_add(freed_bytes);
        let before = limit.reserved_bytes;
        if before > 0 && limit.freed_bytes >= before / 8 {
            let mut kept_bytes = before.min(with_overhead(self.delivery_bytes()));
            let reused_bytes =
                self.first_free_storage().unwrap_or(0) / REUSED_DIVISOR / self.io.ranks();
            let limit = &mut self.system.additions.forecast;
            limit.shrinks += u64::from(before - kept_bytes >= before / 8);
            if limit.shrinks > HABITUAL_SHRINKS && before - kept_bytes <= reused_bytes {
                kept_bytes = before;
            }
            (limit.reserved_bytes, limit.unchecked_bytes, limit.freed_bytes) = (kept_bytes, 0, 0);
        }
    }

    /// A gap in its blocks is delivered as zeros, and so is the rest of a chunk that has changed.
    fn growth_in_memory(&mut self, file: u64, range: Range<u64>) -> u64 {
        let end_of_old = self.contents(file).len.min(self.contents(file).capacity());
        if range.end <= end_of_old || range.end > LARGEST_FILE_BYTES {
            return 0;
        }
        if !self.is_large(file, range.end) {
            return range.end - end_of_old;
        }
        let last = Place::at(file, range.end - 1);
        let has_frame =
            self.system.chunks.as_ref().is_some_and(|it| it.cache.memory(last).is_some());
        let needs_frame = !has_frame && range.end > self.contents(file).capacity();
        range.end - range.start.max(end_of_old) + if needs_frame { CHUNK_BYTES } else { 0 }
    }

    /// What its results would take from its memory. Each has up to three records with its name.
    fn delivery_bytes(&mut self) -> u64 {
        let files = Vec::from_iter(self.files_to_deliver()).into_iter();
        let hole_bytes: u64 = files.map(|file| self.mapped_hole_bytes(file, 0..u64::MAX)).sum();
        let of_name = |(path, node): (&String, &Node)| {
            let Node::Written(file) = *node else { return None };
            let name = delivered_name(path, &self.program.files.inputs)?;
            Some(self.bytes_in_memory(file) + 3 * (RECORD_BYTES + name.len() as u64))
        };
        self.state.process.tree.made.iter().filter_map(of_name).sum::<u64>() - hole_bytes
    }

    pub(super) fn use_storage(&mut self, bytes: u64) {
        let limit = &mut self.system.additions.forecast;
        limit.unchecked_bytes = limit.unchecked_bytes.saturating_sub(bytes);
    }

    fn bytes_in_memory(&self, file: u64) -> u64 {
        let contents = &self.state.process.tree.contents[&file];
        let frames = self.system.chunks.as_ref().map_or(0, |it| it.cache.dirty_frames(file));
        contents.len.min(contents.capacity() + frames as u64 * CHUNK_BYTES)
    }

    /// This part of the file is about to be in memory alone, and keeps the storage that its chunks took.
    pub(super) fn keep_storage_of_chunks(
        &mut self,
        file: u64,
        part: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome<()> {
        if self.first_free_storage().is_none() || self.files_to_deliver().all(|it| it != file) {
            return Ok(());
        }
        let indexes = part.start / CHUNK_BYTES..part.end.div_ceil(CHUNK_BYTES);
        let stored =
            indexes.filter(|&index| self.chunks().cache.has_stored_at(Place { file, index }));
        let replaced_bytes = stored.count() as u64 * CHUNK_BYTES;
        if replaced_bytes > 0 {
            let more_bytes =
                replaced_bytes.min(self.contents(file).len - self.bytes_in_memory(file));
            let bytes = with_overhead(self.delivery_bytes() + more_bytes);
            let free_bytes = self.ask_for_free_storage(bytes, replaced_bytes, fx)?;
            if bytes <= free_bytes {
                let limit = &mut self.system.additions.forecast;
                limit.reserved_bytes = reserved_bytes(bytes, free_bytes);
                limit.unchecked_bytes = limit.reserved_bytes - bytes;
            }
        }
        Ok(())
    }

    /// What a write to `range` turns from holes into data.
    fn filled_hole_bytes(&mut self, file: u64, range: Range<u64>) -> u64 {
        if !self.may_have_mapped_holes(file) {
            return 0;
        }
        let capacity = self.contents(file).capacity();
        // Such a write may wait halfway, and must then come to the same.
        if range.start < capacity && capacity < range.end {
            return capacity - range.start / CHUNK_BYTES * CHUNK_BYTES;
        }
        self.mapped_hole_bytes(file, range)
    }

    fn ask_for_free_storage(
        &mut self,
        wanted_bytes: u64,
        replaced_bytes: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let replaced_bytes = replaced_bytes + self.twice_counted_bytes()?;
        let purpose = RoomPurpose::Forecast { replaced_bytes };
        let free_bytes = self.ask_for_room(wanted_bytes, 0, purpose, fx)?;
        self.system.additions.forecast.free_bytes = Some(free_bytes);
        Ok(free_bytes)
    }

    /// A chunk is in the forecast until its flush is collected, and the leader counts it once it is stored.
    /// This depends on timing, so it may only go into the question, whose answer is logged.
    fn twice_counted_bytes(&self) -> Outcome {
        let chunks = self.system.chunks.as_ref().filter(|_| !self.io.is_replaying_an_answer());
        let Some(chunks) = chunks else { return Ok(0) };
        let results = BTreeSet::from_iter(self.files_to_deliver());
        chunks.cache.uncollected_bytes(|file| results.contains(&file)).ok_or(Stop::Blocked)
    }
}

fn with_overhead(bytes: u64) -> u64 {
    bytes + bytes / FRAMING_DIVISOR + LAST_WORDS_BYTES
}

fn reserved_bytes(wanted_bytes: u64, free_bytes: u64) -> u64 {
    wanted_bytes + wanted_bytes.min(free_bytes - wanted_bytes) / 16
}
