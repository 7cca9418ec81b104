//! Keeps the chunks that have changed in a thread's cache within the [forecast](super).
//!
//! Each stored chunk leaves room for the few that one stream keeps in memory. Writes to many places fill the cache
//! and store nothing, so they reserve room. Where that runs short, all is stored, which may take less.

use super::{reserved_bytes, with_overhead};
use crate::thread::linux::tree::Node;
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_protocol::chunks::{CHUNK_BYTES, MOST_FLUSHES, Place};
use tidewater_protocol::thread_io::Effects;

/// A flush needs room for those that may follow it, so it is begun while this much is left.
const MARGIN_BYTES: u64 = (MOST_FLUSHES as u64 + 4) * CHUNK_BYTES;
const MOST_SHORT_CHUNKS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub struct ChangedChunks {
    /// So many more may change before the leader is asked again.
    spare: u64,
    check: Check,
    /// Those that have been stored without zeros at their ends. Once it is full, any may have been.
    short: BTreeSet<Place>,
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
    pub(in crate::thread) fn write_within_storage(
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

    pub(in crate::thread) fn note_flush(&mut self, place: Place, len: u64) {
        let is_limited = self.first_free_storage().is_some();
        let short = &mut self.system.additions.changed_chunks.short;
        if is_limited && len < CHUNK_BYTES && short.len() < MOST_SHORT_CHUNKS {
            short.insert(place);
        }
    }

    /// Changing such a chunk takes no room, since a delivery is not charged for the one that it replaces.
    fn is_stored_whole(&self, place: Place) -> bool {
        let short = &self.system.additions.changed_chunks.short;
        short.len() < MOST_SHORT_CHUNKS
            && !short.contains(&place)
            && self.system.chunks.as_ref().is_some_and(|it| it.cache.has_stored_at(place))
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
        let start = range.start.max(self.contents(file).capacity());
        if start >= range.end {
            return Ok(Check::Passed);
        }
        let indexes = start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        let names = u64::from(self.modes.names(&Node::Written(file)).max(1));
        let takes_room = |index| names > 1 || !self.is_stored_whole(Place { file, index });
        let mut new = indexes.clone().filter(|&it| takes_room(it)).count() as u64;
        let (mut old, mut is_one_stream) = (0, true);
        for (place, is_spent) in self.system.chunks.iter().flat_map(|it| it.cache.changed()) {
            let is_written = place.file == file && indexes.contains(&place.index);
            (new, old) = (new - u64::from(is_written && takes_room(place.index)), old + 1);
            is_one_stream &= is_written || is_spent;
        }
        if new == 0 {
            return Ok(Check::Passed);
        }
        let new = new * names;
        let spare = &mut self.system.additions.changed_chunks.spare;
        let is_reserved = new <= std::mem::replace(spare, spare.saturating_sub(new));
        if is_reserved
            || names == 1 && (is_one_stream || old + new <= MOST_FLUSHES as u64)
            || self.files_to_deliver().all(|it| it != file)
        {
            return Ok(Check::Passed);
        }
        let results = BTreeSet::from_iter(self.files_to_deliver());
        let replacing = (self.system.chunks.iter().flat_map(|it| it.cache.changed()))
            .filter(|&(place, _)| results.contains(&place.file) && self.is_stored_whole(place))
            .count() as u64;
        let bytes = with_overhead(self.delivery_bytes() + new * CHUNK_BYTES);
        let bytes = bytes.saturating_sub(replacing * CHUNK_BYTES);
        let free_bytes = self.ask_for_free_storage(bytes, 0, fx)?;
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
