//! Keeps a mapped file in one block, with room after it, so that any later mapping can be that block too.
//!
//! ```text
//! │ first block, mapped │ kept for the rest of the file │ free if possible, for its growth │
//! ```

use super::shared_mappings::GROWING_ROOM_BYTES;
use crate::thread::{Outcome, Thread};
use std::ops::Range;
use tidewater_model::PAGE_BYTES;
use tidewater_protocol::thread_io::Effects;

impl super::Additions {
    /// They are neither free nor charged, and hold nothing.
    pub fn kept_addresses(&self) -> impl Iterator<Item = Range<u64>> {
        self.rooms.values().cloned()
    }
}

impl Thread {
    /// Makes the file's first block reach to `end`, unless that would take moving what is mapped.
    pub(super) fn gather_file(&mut self, file: u64, end: u64, fx: &mut Effects) -> Outcome<()> {
        self.require(0, u64::MAX)?;
        self.keep_room(file, end);
        self.make_resident(file, end, fx)?;
        let blocks = &self.state.process.tree.contents[&file].blocks;
        let blocks = &blocks[..self.state.process.tree.contents[&file].pieces(0..end).count()];
        let held_bytes: u64 = blocks.iter().map(|it| it.len()).sum();
        let (first, len) = (blocks.first().map(|it| it.addresses()), held_bytes.max(end));
        let (count, is_pinned) = match blocks.iter().rposition(|it| self.system.has_mapped(it)) {
            Some(1..) => return Ok(()),
            last_mapped => (blocks.len(), last_mapped.is_some()),
        };
        self.afford(len - held_bytes, fx)?;

        self.give_up_room(file);
        let whole_bytes = self.mappable_bytes(file).max(len);
        let roomy = self.space.layout().find_free(whole_bytes + GROWING_ROOM_BYTES);
        let wanted_bytes = match roomy {
            _ if is_pinned => len,
            Some(_) => whole_bytes + GROWING_ROOM_BYTES / 2,
            None => whole_bytes,
        };
        let layout = self.space.layout();
        let staying = first.filter(|it| {
            it.end == it.start + wanted_bytes || layout.is_gap(&(it.end..it.start + wanted_bytes))
        });
        match staying {
            Some(first) if first.end < first.start + len => {
                let parts = self.contents(file).blocks.drain(1..count).collect();
                let joined = self.space.join_blocks(parts, first.end..first.start + len)?;
                self.contents(file).blocks[0].append(joined);
            }
            None if !is_pinned => {
                let start = self.find_room(whole_bytes, fx)?.start;
                let roomy = self.space.layout().find_free(whole_bytes + GROWING_ROOM_BYTES);
                let start = roomy.map_or(start, |it| it.start);
                let parts = self.contents(file).blocks.drain(..count).collect();
                let joined = self.space.join_blocks(parts, start..start + len)?;
                self.contents(file).blocks.insert(0, joined);
            }
            _ => {}
        }
        Ok(())
    }

    /// While its first block is mapped, keeps what addresses it can for all of the file, and up to `end`.
    pub(super) fn keep_room(&mut self, file: u64, end: u64) {
        self.give_up_room(file);
        let len = self.mappable_bytes(file).max(end);
        let first = self.state.process.tree.contents[&file].blocks.first();
        if let Some(first) = first.filter(|it| self.system.has_mapped(it))
            && let Some(room) =
                self.space.keep_free(first.addresses().end..first.addresses().start + len)
        {
            self.system.additions.rooms.insert(file, room);
        }
    }

    fn give_up_room(&mut self, file: u64) {
        if let Some(room) = self.system.additions.rooms.remove(&file) {
            self.space.stop_keeping(room);
        }
    }

    fn mappable_bytes(&mut self, file: u64) -> u64 {
        self.contents(file).len.min(self.memory_bytes().0).next_multiple_of(PAGE_BYTES)
    }
}
