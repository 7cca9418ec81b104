//! Read-only shared mappings that [cannot be the file's own block](super::shared_mappings), and so are copies.
//!
//! Invariant: such a copy never differs from its file. It follows writes as a [private view](super::private_views) does,
//! and no writable mapping is allowed beside it.

use super::{shared_mappings::overlap, tree::Node};
use crate::space::Access;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Copies(Vec<FileCopy>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FileCopy {
    pub address_space: u64,
    pub range: Range<u64>,
    pub node: Node,
    pub offset: u64,
    pub stores: Stores,
}

/// Whether the process has stored to a view's pages.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Stores {
    /// It has not, and may not.
    Forbidden,
    /// It has not, and the first to each page will fault.
    Watched,
    Made,
    Unknown,
    /// It [cannot be told](super::unwatched_views), and the file has changed.
    InDoubt,
}

impl Stores {
    /// For pages that have had none yet.
    pub fn under(access: Access, node: &Node) -> Self {
        match node {
            _ if access.protection & libc::PROT_WRITE == 0 => Self::Forbidden,
            Node::Written(_) if access.is_plain() && access.lasting => Self::Watched,
            _ => Self::Unknown,
        }
    }
}

impl FileCopy {
    pub fn part(&self, range: &Range<u64>) -> Option<Self> {
        let range = self.range.start.max(range.start)..self.range.end.min(range.end);
        (!range.is_empty()).then(|| Self {
            offset: self.offset + (range.start - self.range.start),
            range,
            ..self.clone()
        })
    }
}

impl Copies {
    pub fn add(&mut self, mut copy: FileCopy) {
        let kind =
            |it: &FileCopy| (it.address_space, it.stores, it.range.start.wrapping_sub(it.offset));
        let adjoins = |it: &mut FileCopy| {
            (it.range.end == copy.range.start || it.range.start == copy.range.end)
                && (kind(it), &it.node) == (kind(&copy), &copy.node)
        };
        for other in Vec::from_iter(self.0.extract_if(.., adjoins)) {
            copy.range =
                copy.range.start.min(other.range.start)..copy.range.end.max(other.range.end);
            copy.offset = copy.offset.min(other.offset);
        }
        self.0.push(copy);
    }

    pub fn inherit(&mut self, parent: u64, address_space: u64) {
        let inherited = self.0.iter().filter(|it| it.address_space == parent);
        let inherited =
            Vec::from_iter(inherited.map(|it| FileCopy { address_space, ..it.clone() }));
        self.0.extend(inherited);
    }

    /// Returns the parts that are gone.
    pub fn unmap(&mut self, address_space: u64, gone: &Range<u64>) -> Vec<FileCopy> {
        let is_meant =
            |it: &mut FileCopy| it.address_space == address_space && overlap(&it.range, gone);
        let touched = Vec::from_iter(self.0.extract_if(.., is_meant));
        for rest in [0..gone.start, gone.end..u64::MAX] {
            self.0.extend(touched.iter().filter_map(|it| it.part(&rest)));
        }
        touched.iter().filter_map(|it| it.part(gone)).collect()
    }

    pub fn replace(&mut self, old: &Node, new: &Node) {
        self.0.iter_mut().filter(|it| it.node == *old).for_each(|it| it.node = new.clone());
    }

    pub fn iter(&self) -> impl Iterator<Item = &FileCopy> {
        self.0.iter()
    }

    pub fn within(&self, address_space: u64, range: Range<u64>) -> impl Iterator<Item = FileCopy> {
        let own = self.0.iter().filter(move |it| it.address_space == address_space);
        own.filter_map(move |it| it.part(&range))
    }

    pub fn with_stores(
        &self,
        address_space: u64,
        stores: Stores,
    ) -> impl Iterator<Item = &Range<u64>> {
        self.0
            .iter()
            .filter(move |it| (it.address_space, it.stores) == (address_space, stores))
            .map(|it| &it.range)
    }

    /// The parts that show this part of the file.
    pub fn showing(&self, file: u64, part: Range<u64>) -> impl Iterator<Item = FileCopy> {
        self.0.iter().filter(move |it| it.node == Node::Written(file)).filter_map(move |it| {
            let address =
                |offset: u64| it.range.start.saturating_add(offset.saturating_sub(it.offset));
            it.part(&(address(part.start)..address(part.end)))
        })
    }

    pub fn show(&self, file: u64, part: &Range<u64>) -> bool {
        self.showing(file, part.clone()).next().is_some()
    }
}

impl Thread {
    /// Must come before this part of the file is made writable.
    pub(super) fn check_not_copied(&mut self, file: u64, part: Range<u64>) -> Outcome<()> {
        if self.system.additions.copies.show(file, &part) {
            self.refuse_stale_copy()
        } else {
            Ok(())
        }
    }

    /// The running process has unmapped these addresses.
    pub(super) fn forget_copies(&mut self, range: &Range<u64>) {
        let id = self.system.address_spaces.running.id;
        self.system.additions.copies.unmap(id, range);
        self.system.v4.page_hashes.forget(id, range);
        self.system.v4.mapped_inputs.unmap(id, range);
        if self.system.additions.private_views.unmap(id, range) {
            self.update_guards_within(range.clone());
        }
    }

    pub(super) fn refuse_stale_copy<T>(&mut self) -> Outcome<T> {
        let what = "a writable mapping beside a shared mapping that is fixed, is executable or found no room";
        self.unsupported(what, libc::ETXTBSY)
    }
}

#[test]
fn a_copy_shows_only_what_some_process_still_has_mapped() {
    let mut copies = Copies::default();
    copies.add(FileCopy {
        address_space: 0,
        range: 100..130,
        node: Node::Written(7),
        offset: 10,
        stores: Stores::Forbidden,
    });
    copies.unmap(0, &(110..120));
    copies.inherit(0, 1);
    copies.unmap(0, &(0..u64::MAX));
    let shown = [0..10, 19..20, 20..30, 30..31, 35..35, 40..50].map(|part| copies.show(7, &part));
    assert_eq!(shown, [false, true, false, true, false, false]);
}
