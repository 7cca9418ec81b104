//! Keeps the chunks that have changed in a thread's cache within its tenant's [storage](super::storage_limit).
//!
//! Each stored chunk leaves room for the few that one stream keeps in memory. Writes to many places fill the cache
//! and store nothing, so they reserve room. Where that runs short, all is stored, which may take less.

use super::storage_limit::with_overhead;
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_protocol::chunks::{CHUNK_BYTES, MOST_FLUSHES, reserved_bytes};
use tidewater_protocol::thread_io::Effects;

/// A flush needs room for those that may follow it, so it is begun while this much is left.
const MARGIN_BYTES: u64 = (MOST_FLUSHES as u64 + 4) * CHUNK_BYTES;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ChangedChunks {
    /// So many more may change before the leader is asked again.
    spare: u64,
    check: Check,
}

/// How far the write in hand has come. It changes the cache as it waits, so nothing may be decided twice.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Check {
    #[default]
    Due,
    Counting,
    /// It is refused if that fails, unless it fits as things are.
    Storing {
        fits: bool,
        free_bytes: u64,
    },
    Passed,
}

impl Thread {
    /// Calls `write`, which writes to `range` of a file that has chunks, if the result can be delivered.
    pub(super) fn write_within_storage(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
        write: impl FnOnce(&mut Self, &mut Effects) -> Outcome,
    ) -> Outcome {
        if self.first_free_storage().is_none() {
            return write(self, fx);
        }
        let outcome = self.check_changed_chunks(file, range, fx).and_then(|()| write(self, fx));
        if matches!(outcome, Ok(_) | Err(Stop::Errno(_))) {
            self.system.additions.changed_chunks.check = Check::Due;
        }
        outcome
    }

    pub(super) fn is_large_write_under_way(&self) -> bool {
        !matches!(self.system.additions.changed_chunks.check, Check::Due)
    }

    fn check_changed_chunks(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome<()> {
        loop {
            self.system.additions.changed_chunks.check =
                match self.system.additions.changed_chunks.check {
                    Check::Due => Check::Counting,
                    Check::Counting => self.count_changed_chunks(file, range.clone(), fx)?,
                    Check::Storing { fits, free_bytes } => {
                        self.store_changed_chunks(fx)?;
                        if !fits && self.chunks().cache.changed().next().is_some() {
                            self.refuse_for_storage(free_bytes)?;
                        }
                        Check::Passed
                    }
                    Check::Passed => return Ok(()),
                };
        }
    }

    fn count_changed_chunks(
        &mut self,
        file: u64,
        range: Range<u64>,
        fx: &mut Effects,
    ) -> Outcome<Check> {
        let indexes = range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        let (mut new, mut old, mut is_one_stream) = (indexes.end - indexes.start, 0, true);
        for (place, is_spent) in self.chunks().cache.changed() {
            let is_written = place.file == file && indexes.contains(&place.index);
            (new, old) = (new - u64::from(is_written), old + 1);
            is_one_stream &= is_written || is_spent;
        }
        let spare = &mut self.system.additions.changed_chunks.spare;
        let is_reserved = new <= std::mem::replace(spare, spare.saturating_sub(new));
        if is_reserved
            || is_one_stream
            || old + new <= MOST_FLUSHES as u64
            || self.files_to_deliver().all(|it| it != file)
        {
            return Ok(Check::Passed);
        }
        let bytes = with_overhead(self.delivery_bytes() + new * CHUNK_BYTES);
        let free_bytes = self.ask_for_free_storage(bytes, fx)?;
        let is_short = bytes + MARGIN_BYTES > free_bytes;
        self.system.additions.changed_chunks.spare =
            if is_short { 0 } else { (reserved_bytes(bytes, free_bytes) - bytes) / CHUNK_BYTES };
        Ok(if is_short {
            Check::Storing { fits: bytes <= free_bytes, free_bytes }
        } else {
            Check::Passed
        })
    }
}
