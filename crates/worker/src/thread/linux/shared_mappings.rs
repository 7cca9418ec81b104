//! Shared mappings of written files. Shared anonymous memory is a file with no name.
//!
//! Such a mapping is the file's own block. So it is at one address in every process, and agrees with `read`
//! and `write`. But it cannot be placed, and a second protection of a page takes a [mirror](super::mirrors).
//!
//! Invariant: a block is neither moved nor freed while any process has mapped a part of it.

use super::{System, tree::Node};
use crate::space::Block;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::{Behaviour, PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

/// What each takes of the worker's own memory and of the record, and is charged.
const MAPPING_BYTES: u64 = 256;
/// For each process, as on Linux.
const MOST_MAPPINGS: usize = 65_530;
const MOST_MAPPINGS_IN_V2: usize = 4096;
/// A file's block goes where this much is free after it, if it can, so that a longer mapping need not move it.
pub(super) const GROWING_ROOM_BYTES: u64 = 1 << 30;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SharedMapping {
    pub range: Range<u64>,
    pub file: u64,
    /// Its descriptor was open for writing.
    pub may_write: bool,
}

pub(super) fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

impl System {
    pub(super) fn has_mapped(&self, block: &Block) -> bool {
        self.has_mapped_any(&block.addresses())
    }

    pub(super) fn has_mapped_any(&self, range: &Range<u64>) -> bool {
        let direct = self.address_spaces.all().flat_map(|it| &it.shared);
        direct.chain(self.v4.mirrors.originals()).any(|it| overlap(&it.range, range))
    }
}

impl Thread {
    /// As [`Self::map_shared`], for a written file.
    pub(super) fn map_shared_file(
        &mut self,
        file: u64,
        part: Range<u64>,
        may_write: bool,
        is_writable: bool,
        fx: &mut Effects,
    ) -> Outcome<Option<u64>> {
        if !self.behaves_as(Behaviour::V3) {
            self.make_resident(file, part.end, fx)?;
            return self.map_shared(Some(file), part, may_write, fx);
        } else if is_writable {
            self.check_can_store(file, part.clone())?;
        }
        self.gather_file(file, part.end, fx)?;
        let address = self.map_shared(Some(file), part.clone(), may_write, fx)?;
        self.keep_room(file, 0);
        self.guard_past_end(file, part.end);
        if let Some(address) = address.filter(|_| is_writable) {
            self.watch_for_stores(file, address..address + (part.end - part.start));
        }
        Ok(address)
    }

    fn check_can_store(&mut self, file: u64, part: Range<u64>) -> Outcome<()> {
        self.check_not_copied(file, part.clone())?;
        self.system.v4.mapped_inputs.note_change(file, &part);
        if self.system.additions.private_views.all.show(file, &part) {
            self.warn_of_stale_view();
        }
        if !self.behaves_as(Behaviour::V4) {
            self.fill_holes(file, part);
        }
        Ok(())
    }

    /// Some of the mapping is being made writable.
    pub(super) fn allow_stores(
        &mut self,
        SharedMapping { range, file, .. }: SharedMapping,
    ) -> Outcome {
        self.require(range.start, range.end - range.start)?;
        self.space.cpus.stop_all();
        let offset = self.contents(file).offset_of(range.start).expect("a mapped block stays");
        self.check_can_store(file, offset..offset + (range.end - range.start))?;
        self.watch_for_stores(file, range);
        Ok(0)
    }

    /// Returns the address of `part` of the file, or of new zeros if there is no file. `None` if that would
    /// take moving what is mapped already.
    pub(super) fn map_shared(
        &mut self,
        file: Option<u64>,
        part: Range<u64>,
        may_write: bool,
        fx: &mut Effects,
    ) -> Outcome<Option<u64>> {
        self.require(0, u64::MAX)?;
        let count = self.system.address_spaces.running.shared.len();
        let most = if self.behaves_as(Behaviour::V3) { MOST_MAPPINGS } else { MOST_MAPPINGS_IN_V2 };
        if count >= most {
            return self.too_many(most, "shared mappings", libc::ENOMEM);
        }
        let entry_bytes = self.bytes_to_list(1);
        self.afford(entry_bytes, fx)?;
        let blocks = file.map_or(&[][..], |file| &self.state.process.tree.contents[&file].blocks);
        // The blocks that `part` touches, and what they hold of the file.
        let (mut touched, mut held) = (0..0, 0..0);
        for block in blocks {
            if held.end < part.end {
                (touched.end, held.end) = (touched.end + 1, held.end + block.len());
            }
            if held.end <= part.start {
                (touched.start, held.start) = (touched.end, held.end);
            }
        }
        let len = part.end.max(held.end) - held.start;
        let layout = self.space.layout();
        let last_mapped = blocks[touched.clone()].iter().rposition(|it| self.system.has_mapped(it));
        let should_stay = |end: u64| {
            last_mapped.is_some()
                || self.behaves_as(Behaviour::V3)
                || layout.is_gap(&(end..end + GROWING_ROOM_BYTES / 2))
                || layout.find_free(len + GROWING_ROOM_BYTES).is_none()
        };
        let file = match file {
            Some(file)
                if let [only] = &blocks[touched.clone()]
                    && part.end <= held.end
                    && should_stay(only.addresses().end) =>
            {
                file
            }
            Some(file) if let Some(last) = last_mapped => {
                let first = blocks[touched.start].addresses();
                let room = first.end..first.start + len;
                if last > 0 || !self.space.layout().is_gap(&room) {
                    return Ok(None);
                }
                self.afford(entry_bytes + part.end.saturating_sub(held.end), fx)?;
                let parts =
                    self.contents(file).blocks.drain(touched.start + 1..touched.end).collect();
                let joined = self.space.join_blocks(parts, room)?;
                self.contents(file).blocks[touched.start].append(joined);
                file
            }
            _ => {
                self.afford(entry_bytes + part.end.saturating_sub(held.end), fx)?;
                let room = self.find_room(len, fx)?;
                let roomy =
                    file.and_then(|_| self.space.layout().find_free(len + GROWING_ROOM_BYTES));
                let room = roomy.map_or(room, |it| it.start..it.start + len);
                let file = file.unwrap_or_else(|| self.state.process.tree.create_nameless());
                let parts = self.contents(file).blocks.drain(touched.clone()).collect();
                let joined = self.space.join_blocks(parts, room)?;
                self.contents(file).blocks.insert(touched.start, joined);
                file
            }
        };
        let block = self.contents(file).blocks[touched.start].addresses();
        let range = block.start + (part.start - held.start)..block.start + (part.end - held.start);
        let mapping = SharedMapping { range: range.clone(), file, may_write };
        self.system.address_spaces.running.shared.push(mapping);
        self.list_shared_mappings();
        Ok(Some(range.start))
    }

    /// The mapping that holds all of `range`, if there is one.
    pub(super) fn shared_mapping(&self, range: &Range<u64>) -> Option<&SharedMapping> {
        let all = self.system.address_spaces.running.shared.iter();
        let holding = all.filter(|it| it.range.start <= range.start && range.end <= it.range.end);
        holding.max_by_key(|it| it.may_write)
    }

    /// What has been mapped twice must be unmapped twice.
    pub(super) fn unmap_shared(&mut self, range: Range<u64>, fx: &mut Effects) -> Outcome<()> {
        let overlaps =
            |it: &SharedMapping| it.range.start < range.end && range.start < it.range.end;
        if !self.system.address_spaces.running.shared.iter().any(overlaps) {
            return Ok(());
        }
        self.require_files()?;
        let shared = &mut self.system.address_spaces.running.shared;
        let mut touched = Vec::from_iter(shared.extract_if(.., |it| overlaps(it)));
        touched.sort_by_key(|it| it.range != range);
        let mut left = PageSet::from_iter([range.clone()]);
        for mapping in &touched {
            let own = PageSet::from_iter([mapping.range.clone()]);
            for rest in own.difference(&left).runs() {
                shared.push(SharedMapping { range: rest.clone(), ..*mapping });
            }
            left.remove(&own);
        }
        self.unguard_shared(range);
        self.list_shared_mappings();
        self.free_unmapped_files(touched, fx)
    }

    pub(super) fn free_unmapped_files(
        &mut self,
        gone: Vec<SharedMapping>,
        fx: &mut Effects,
    ) -> Outcome<()> {
        for mapping in &gone {
            self.stop_watching_for_stores(mapping);
            self.guard_past_end(mapping.file, 0);
            if self.system.additions.rooms.contains_key(&mapping.file) {
                self.keep_room(mapping.file, 0);
            }
        }
        gone.into_iter().try_for_each(|it| self.free_if_unreachable(&Node::Written(it.file), fx))
    }

    pub(super) fn list_shared_mappings(&mut self) {
        let shared = &self.system.address_spaces.running.shared;
        self.space.set_shared(shared.iter().map(|it| it.range.clone()).collect());
        self.update_guards();
        let bytes = self.listed_bytes_with(0);
        let before = std::mem::replace(&mut self.system.additions.listed_bytes, bytes);
        self.space.add_overhead(bytes as i64 - before as i64);
    }

    /// What so many more mappings would add to the charge.
    pub(super) fn bytes_to_list(&self, more: usize) -> u64 {
        self.listed_bytes_with(more).saturating_sub(self.system.additions.listed_bytes)
    }

    fn listed_bytes_with(&self, more: usize) -> u64 {
        let count =
            self.system.address_spaces.all().map(|it| it.shared.len()).sum::<usize>() + more;
        let bytes = count as u64 * MAPPING_BYTES / PAGE_BYTES * PAGE_BYTES;
        if self.behaves_as(Behaviour::V3) { bytes } else { 0 }
    }

    /// The process has begun a call or ended its turn. A replay has made its stores only once it gets here.
    pub(in crate::thread) fn count_stores_to_files(&mut self) {
        if self.behaves_as(tidewater_model::Behaviour::V3) {
            self.expect_stores_to_files();
        }
    }

    /// A call is over, so the process may store to its files before it makes the next.
    pub(in crate::thread) fn expect_stores_to_files(&mut self) {
        let direct = self.system.address_spaces.running.shared.iter();
        if direct.chain(self.system.v4.mirrors.originals()).any(|it| it.may_write) {
            self.io.note_changed_file();
        }
    }
}
