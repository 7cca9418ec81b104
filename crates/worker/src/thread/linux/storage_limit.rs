//! Refuses a write to a result that would not fit its tenant's storage.
//!
//! Files in memory count as storage only once they are delivered, which is too late to refuse them. So a thread
//! asks the leader once its results outgrow what its tenant had left at the job's start. A file that has
//! stored a chunk needs none of this, since each chunk leaves room for the rest.

use crate::thread::{Outcome, Stop, Thread, ready};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::task::Poll;
use tidewater_model::Behaviour;
use tidewater_model::units::Size;
use tidewater_protocol::chunks::{CHUNK_BYTES, NoRoom};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::chunks::ChunkEvent;
use tidewater_protocol::wire::worker::Event;

/// Room is left for so much printing, as of why the write failed.
const LAST_WORDS_BYTES: u64 = 16 << 10;
/// The controllers' records add less than this part to a file, and this much more.
const FRAMING_DIVISOR: u64 = 1024;
const FILE_FRAMING_BYTES: u64 = 64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StorageLimit {
    /// So much more may be written before the results are counted again.
    unchecked_bytes: u64,
    /// What the tenant had left when the leader was last asked.
    free_bytes: Option<u64>,
    #[serde(skip)]
    pub answer: Option<Poll<u64>>,
}

impl Thread {
    /// Returns what to pass to [`Self::use_storage`] once the write is done. Until then, asking again changes nothing.
    pub(super) fn check_storage(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        let limit = self.program.job.storage_bytes.filter(|_| self.behaves_as(Behaviour::V3));
        let Some(first_free_bytes) = limit else { return Ok(0) };
        let end_of_old = self.contents(file).len.min(self.contents(file).capacity());
        let more_bytes = range.end.saturating_sub(range.start.max(end_of_old));
        let StorageLimit { unchecked_bytes, free_bytes, .. } = self.system.additions.storage_limit;
        if more_bytes <= unchecked_bytes || self.done_bytes() > 0 {
            return Ok(more_bytes);
        }
        let files = BTreeSet::from_iter(self.files_to_deliver());
        let held_bytes: u64 =
            files.iter().map(|&it| self.bytes_in_memory(it) + FILE_FRAMING_BYTES).sum();
        let is_stored = self.system.chunks.as_ref().is_some_and(|it| it.cache.has_stored(file));
        let bytes = held_bytes + more_bytes;
        let bytes = bytes + bytes / FRAMING_DIVISOR + LAST_WORDS_BYTES;
        let mut free_bytes = free_bytes.unwrap_or(first_free_bytes);
        if bytes > free_bytes && files.contains(&file) && !is_stored {
            free_bytes = self.ask_for_free_storage(bytes, fx)?;
            if bytes > free_bytes {
                self.refuse_write(NoRoom::Quota(format!(
                    "its results would pass the {} that its tenant may still store; delete ended jobs \
                     with `tidewater rm`, or raise the limit with `tidewater tenant set --max-storage`",
                    Size(free_bytes)
                )))?;
            }
        }
        self.system.additions.storage_limit.unchecked_bytes =
            more_bytes + free_bytes.saturating_sub(bytes) / 2;
        Ok(more_bytes)
    }

    pub(super) fn use_storage(&mut self, bytes: u64) {
        let limit = &mut self.system.additions.storage_limit;
        limit.unchecked_bytes = limit.unchecked_bytes.saturating_sub(bytes);
    }

    fn bytes_in_memory(&self, file: u64) -> u64 {
        let contents = &self.state.process.tree.contents[&file];
        let frames = self.system.chunks.as_ref().map_or(0, |it| it.cache.dirty_frames(file));
        contents.len.min(contents.capacity() + frames as u64 * CHUNK_BYTES)
    }

    fn ask_for_free_storage(&mut self, wanted_bytes: u64, fx: &mut Effects) -> Outcome {
        let limit = &mut self.system.additions.storage_limit;
        let heard_bytes = match limit.answer {
            _ if self.io.is_replaying_an_answer() => 0,
            Some(answer) => ready(answer)?,
            None => {
                limit.answer = Some(Poll::Pending);
                fx.events.push(Event::Chunks(ChunkEvent::FindRoom { wanted_bytes }));
                return Err(Stop::Blocked);
            }
        };
        let free_bytes = ready(self.io.try_observe(heard_bytes, fx))?;
        (limit.free_bytes, limit.answer) = (Some(free_bytes), None);
        Ok(free_bytes)
    }
}
