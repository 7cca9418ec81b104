//! How much storage a thread's files take, or would if they were delivered now.
//!
//! | a part of a file that is | takes |
//! |---|---|
//! | a stored chunk | its length |
//! | a changed chunk | its whole length, for each delivered name, and once if there is none |
//! | in blocks | its length for each delivered name, but for [holes](super::mapped_holes) |

use crate::thread::Thread;
use crate::thread::linux::tree::Node;
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::PAGE_BYTES;
use tidewater_protocol::chunks::{CHUNK_BYTES, Place};

/// A name is delivered in up to four records, each with so much besides.
const RECORD_BYTES: u64 = 48;

pub(super) fn name_bytes(len: usize) -> u64 {
    4 * (RECORD_BYTES + len as u64)
}

/// A link's target is delivered in two of its records.
pub(super) fn target_bytes(len: usize) -> u64 {
    2 * len as u64
}

/// The indexes of the chunks that `range` touches.
pub(super) fn indexes(range: Range<u64>) -> Range<u64> {
    if range.is_empty() { 0..0 } else { range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) }
}

/// How much of these chunks lies before `end`.
fn bytes_before(indexes: Range<u64>, end: u64) -> u64 {
    (indexes.end * CHUNK_BYTES).min(end).saturating_sub(indexes.start * CHUNK_BYTES)
}

#[derive(Clone, Copy)]
struct Shape {
    file: u64,
    len: u64,
    /// How far its blocks go.
    capacity: u64,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    block_bytes: u64,
    changed_bytes: u64,
    stored_bytes: u64,
}

impl Usage {
    fn total(self, names: u64) -> u64 {
        self.block_bytes * names + self.changed_bytes * names.max(1) + self.stored_bytes
    }
}

impl Shape {
    fn all(self) -> Range<u64> {
        indexes(0..self.len)
    }

    /// If all these chunks had just been written.
    fn written(self, indexes: Range<u64>) -> Usage {
        let past_blocks = indexes.start.max(self.capacity / CHUNK_BYTES)..indexes.end;
        let end = if self.len > self.capacity { self.len.next_multiple_of(PAGE_BYTES) } else { 0 };
        Usage {
            block_bytes: bytes_before(indexes, self.len.min(self.capacity)),
            changed_bytes: bytes_before(past_blocks, end),
            stored_bytes: 0,
        }
    }
}

impl Thread {
    pub(super) fn count_files(&self) -> u64 {
        let (tree, mut bytes) = (&self.state.process.tree, 0);
        for (path, node) in tree.made.iter() {
            let target_len = if let Node::Link { target, .. } = node { target.len() } else { 0 };
            bytes += self
                .delivered_len(path)
                .map_or(0, |len| name_bytes(len) + target_bytes(target_len));
        }
        let mut names = BTreeMap::from_iter(tree.contents.keys().map(|&file| (file, 0)));
        self.files_to_deliver().for_each(|file| *names.entry(file).or_default() += 1);
        bytes + names.into_iter().map(|(file, names)| self.usage_of(file).total(names)).sum::<u64>()
    }

    pub(super) fn bytes_for_each_name(&self, file: u64) -> u64 {
        let usage = self.usage_of(file);
        usage.block_bytes + usage.changed_bytes
    }

    /// The file also becomes long enough for `range`, even if that is empty.
    pub(super) fn growth_by_write(&mut self, file: u64, range: Range<u64>, names: u64) -> u64 {
        let old = self.shape(file);
        let len = old.len.max(range.end);
        let stays_in_blocks = len > old.capacity && !self.is_large(file, len);
        let new = Shape { file, len, capacity: if stays_in_blocks { len } else { old.capacity } };
        let (added, written) = (indexes(old.len..len), indexes(range));
        let bytes = |shape, part: &Range<u64>| self.usage_within(shape, part.clone()).total(names);
        (bytes(new, &added) + new.written(written.clone()).total(names))
            .saturating_sub(bytes(old, &added) + bytes(new, &written))
    }

    /// A chunk in blocks is delivered whole.
    pub(super) fn growth_by_blocks(&self, file: u64, end: u64, names: u64) -> u64 {
        let old = self.shape(file);
        let (new, moved) = (Shape { capacity: end, ..old }, indexes(old.capacity..end));
        let holes = self.holes_among(file, old.capacity..end);
        let hole_bytes: u64 =
            holes.iter().map(|(run, _)| bytes_before(run.clone(), old.len.min(end))).sum();
        let after = (new.written(moved.clone()).block_bytes - hole_bytes) * names;
        // A chunk that the blocks only reach into stays as it is.
        let whole = if end >= old.len { moved.clone() } else { moved.start..end / CHUNK_BYTES };
        after.saturating_sub(self.usage_within(old, whole).total(names))
    }

    fn shape(&self, file: u64) -> Shape {
        let contents = &self.state.process.tree.contents[&file];
        Shape { file, len: contents.len, capacity: contents.capacity() }
    }

    fn usage_of(&self, file: u64) -> Usage {
        let shape = self.shape(file);
        self.usage_within(shape, shape.all())
    }

    fn usage_within(&self, shape: Shape, within: Range<u64>) -> Usage {
        let (Shape { file, len, capacity }, storage) = (shape, &self.system.v4.storage);
        let mut usage = Usage::default();
        if within.is_empty() {
            return usage;
        }
        usage.block_bytes = bytes_before(within.clone(), len.min(capacity));
        for (hole, _) in storage.holes.get(&file).into_iter().flat_map(|it| it.overlapping(&within))
        {
            let part = hole.start.max(within.start)..hole.end.min(within.end);
            usage.block_bytes -= bytes_before(part, len.min(capacity));
        }
        let Some(chunks) = self.system.chunks.as_ref().filter(|it| it.cache.has_file(file)) else {
            return usage;
        };
        let stored = chunks.cache.stored_runs(file, within.clone());
        usage.stored_bytes = stored.map(|run| (run.end - run.start) * CHUNK_BYTES).sum();
        let places = Place { file, index: within.start }..Place { file, index: within.end };
        for (&place, &len) in storage.short.range(places.clone()) {
            if chunks.cache.has_stored_at(place) {
                usage.stored_bytes -= CHUNK_BYTES - u64::from(len);
            }
        }
        for (place, _) in chunks.cache.changed().filter(|(it, _)| places.contains(it)) {
            usage.changed_bytes += shape.written(place.index..place.index + 1).changed_bytes;
            if chunks.cache.has_stored_at(place) {
                usage.stored_bytes -=
                    storage.short.get(&place).map_or(CHUNK_BYTES, |&it| it.into());
            }
        }
        usage
    }
}
