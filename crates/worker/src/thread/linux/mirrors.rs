//! A *mirror* is a shared mapping of pages that its process has mapped already, with another protection.
//!
//! It needs addresses of its own, so it is a [private view](super::private_views) whose stores are written back. As
//! [for any view](super::aliased_views), only one copy of a page is open once it has been stored to.
//!
//! Invariant: stores are written back at the process's next trap, so a call finds the file up to date.

use super::file_copies::Stores;
use super::shared_mappings::{SharedMapping, overlap};
use super::{fail, tree::Node};
use crate::space::Access;
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::PageSet;
use tidewater_protocol::thread_io::Effects;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Mirrors {
    all: Vec<Mirror>,
    /// The running process's pages that are newer than their files.
    stored: PageSet,
}

#[derive(Clone, Serialize, Deserialize)]
struct Mirror {
    address_space: u64,
    start: u64,
    /// The part of a block that it stands for, and keeps in place.
    original: SharedMapping,
}

impl Mirror {
    fn range(&self) -> Range<u64> {
        self.start..self.start + (self.original.range.end - self.original.range.start)
    }

    fn part(&self, range: &Range<u64>) -> Option<Self> {
        let (start, end) = (self.start.max(range.start), self.range().end.min(range.end));
        let in_block = |at: u64| self.original.range.start + (at - self.start);
        (start < end).then(|| Self {
            address_space: self.address_space,
            start,
            original: SharedMapping { range: in_block(start)..in_block(end), ..self.original },
        })
    }
}

impl Mirrors {
    pub fn originals(&self) -> impl Iterator<Item = &SharedMapping> {
        self.all.iter().map(|it| &it.original)
    }

    pub fn stored(&self) -> &PageSet {
        &self.stored
    }

    pub fn inherit(&mut self, parent: u64, address_space: u64) {
        let inherited = self.all.iter().filter(|it| it.address_space == parent);
        let inherited = Vec::from_iter(inherited.map(|it| Mirror { address_space, ..it.clone() }));
        self.all.extend(inherited);
    }

    /// Returns the originals of the parts that are gone.
    pub fn unmap(&mut self, address_space: u64, gone: &Range<u64>) -> Vec<SharedMapping> {
        let is_meant =
            |it: &mut Mirror| it.address_space == address_space && overlap(&it.range(), gone);
        let touched = Vec::from_iter(self.all.extract_if(.., is_meant));
        for rest in [0..gone.start, gone.end..u64::MAX] {
            self.all.extend(touched.iter().filter_map(|it| it.part(&rest)));
        }
        touched.iter().filter_map(|it| Some(it.part(gone)?.original)).collect()
    }
}

impl Thread {
    /// As [`Self::map_shared_file`].
    pub(super) fn map_mirror(
        &mut self,
        file: u64,
        part: Range<u64>,
        may_write: bool,
        access: Access,
        fx: &mut Effects,
    ) -> Outcome<Option<u64>> {
        // A plain mapping keeps the block in place for as long as the call waits for memory.
        if self.call_progress().is_none() {
            match self.map_shared_file(file, part.clone(), may_write, access.charged, fx)? {
                None => return Ok(None),
                address => self.call_in_hand().progress = address,
            }
        }
        let len = part.end - part.start;
        let room = match self.afford(len, fx).and_then(|()| self.find_room(len, fx)) {
            room @ (Ok(_) | Err(Stop::Errno(_))) => room,
            Err(stop) => return Err(stop),
        };
        let original = self.system.address_spaces.running.shared.pop().expect("it was just made");
        self.list_shared_mappings();
        let range = match room {
            Ok(range) => range,
            Err(stop) => return self.free_unmapped_files(vec![original], fx).and(Err(stop)),
        };
        let access = Access { charged: true, lasting: true, ..access };
        self.space.map(range.clone(), Access::PLAIN)?;
        self.read_node(&Node::Written(file), part.start, range.start, len)?;
        self.space.protect(range.clone(), access)?;
        let (address_space, start) = (self.system.address_spaces.running.id, range.start);
        self.system.v4.mirrors.all.push(Mirror { address_space, start, original });
        self.note_copy(Node::Written(file), part.start, range, access);
        Ok(Some(start))
    }

    /// Must come before `range` is unmapped.
    pub(super) fn unmap_mirrors(&mut self, range: &Range<u64>, fx: &mut Effects) -> Outcome<()> {
        let gone = self.system.v4.mirrors.unmap(self.system.address_spaces.running.id, range);
        self.free_unmapped_files(gone, fx)
    }

    /// Says whether `range` has any.
    pub(super) fn prepare_to_protect_mirrors(
        &mut self,
        range: &Range<u64>,
        access: Access,
    ) -> Outcome<bool> {
        let mirrors = self.mirrors_within(std::slice::from_ref(range));
        for Mirror { original, .. } in mirrors.iter().filter(|_| access.charged) {
            if !original.may_write {
                return fail(libc::EACCES);
            } else if !access.is_plain() {
                return self
                    .unsupported("a shared, writable mapping that is executable", libc::EACCES);
            }
            self.allow_stores(original.clone())?;
        }
        Ok(!mirrors.is_empty())
    }

    /// A step that uses a mirror may need its original, so it waits for every page.
    #[inline]
    pub(in crate::thread) fn require_mirrors(&self) -> Outcome<()> {
        if self.system.v4.mirrors.all.is_empty() { Ok(()) } else { self.require(0, u64::MAX) }
    }

    /// Those of these pages that the running process has mirrors at.
    pub(super) fn mirrors_among(&self, pages: &[Range<u64>]) -> PageSet {
        self.mirrors_within(pages).iter().map(Mirror::range).collect()
    }

    /// What the running process's mirror at `address` stands for, or else `address`.
    pub(super) fn original_address(&self, address: u64) -> u64 {
        let byte = address..address.saturating_add(1);
        self.mirrors_within(&[byte]).first().map_or(address, |it| it.original.range.start)
    }

    /// Whether a fault in this page may be a store that its mirror allows.
    pub(super) fn is_watched_mirror(&self, page: &PageSet) -> bool {
        let (views, id) =
            (&self.system.additions.private_views.all, self.system.address_spaces.running.id);
        let unstored = page.difference(&self.system.v4.mirrors.stored);
        let mirrors = self.mirrors_within(unstored.runs());
        mirrors
            .iter()
            .flat_map(|it| views.within(id, it.range()))
            .any(|it| it.stores == Stores::Watched)
    }

    /// The running process stores to these pages, of which some may be mirrors.
    pub(super) fn note_stores_to_mirrors(&mut self, pages: &PageSet) {
        for mirror in self.mirrors_within(pages.runs()) {
            let SharedMapping { range, file, .. } = mirror.original.clone();
            let offset = self.contents(file).offset_of(range.start).expect("a mapped block stays");
            self.note_store_to_holes(range.clone());
            self.note_store_to_views(&range);
            self.outdate_views(file, offset..offset + (range.end - range.start));
            self.system.additions.private_views.mark_fresh(mirror.address_space, mirror.range());
            self.system.v4.mirrors.stored.insert(mirror.range());
        }
    }

    /// The pages of blocks that are older than their mirrors.
    pub(super) fn stale_originals(&self) -> PageSet {
        let mirrors = self.mirrors_within(self.system.v4.mirrors.stored.runs());
        mirrors.into_iter().map(|it| it.original.range).collect()
    }

    pub(super) fn write_back_mirrors(&mut self) -> Outcome<()> {
        if self.system.v4.mirrors.stored.is_empty() {
            return Ok(());
        }
        self.require(0, u64::MAX)?;
        let stored = std::mem::take(&mut self.system.v4.mirrors.stored);
        for Mirror { start, original, .. } in self.mirrors_within(stored.runs()) {
            let SharedMapping { range, file, .. } = original;
            let mut blocks = self.state.process.tree.contents[&file].blocks.iter();
            let block = blocks.find(|it| it.addresses().contains(&range.start));
            let block = block.expect("a mapped block stays");
            let (offset, len) = (range.start - block.addresses().start, range.end - range.start);
            // It fails only for a page that the file has lost since.
            let _ = self.space.copy_to_block(block, offset, start, len);
        }
        self.update_guards();
        Ok(())
    }

    fn mirrors_within(&self, ranges: &[Range<u64>]) -> Vec<Mirror> {
        let id = self.system.address_spaces.running.id;
        let own = self.system.v4.mirrors.all.iter().filter(|it| it.address_space == id);
        own.flat_map(|mirror| ranges.iter().filter_map(|it| mirror.part(it))).collect()
    }
}
