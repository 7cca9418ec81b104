//! Read-only shared mappings that [cannot be the file's own block](super::shared_mappings), and so are copies.
//!
//! Invariant: such a copy never differs from its file, since any call that could make it differ is refused.

use super::shared_mappings::overlap;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Copies(Vec<FileCopy>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FileCopy {
    pub address_space: u64,
    pub range: Range<u64>,
    pub file: u64,
    pub offset: u64,
}

impl Copies {
    pub fn add(&mut self, copy: FileCopy) {
        self.0.push(copy);
    }

    pub fn inherit(&mut self, parent: u64, address_space: u64) {
        let inherited = self.0.iter().filter(|it| it.address_space == parent);
        let inherited =
            Vec::from_iter(inherited.map(|it| FileCopy { address_space, ..it.clone() }));
        self.0.extend(inherited);
    }

    pub fn unmap(&mut self, address_space: u64, gone: &Range<u64>) {
        let is_meant =
            |it: &mut FileCopy| it.address_space == address_space && overlap(&it.range, gone);
        for old in Vec::from_iter(self.0.extract_if(.., is_meant)) {
            let rests = [old.range.start..gone.start, gone.end..old.range.end];
            for range in rests.into_iter().filter(|it| !it.is_empty()) {
                self.add(FileCopy {
                    offset: old.offset + (range.start - old.range.start),
                    range,
                    ..old
                });
            }
        }
    }

    fn show(&self, file: u64, part: &Range<u64>) -> bool {
        let mut copies = self.0.iter().filter(|it| it.file == file);
        copies.any(|it| overlap(&(it.offset..it.offset + (it.range.end - it.range.start)), part))
    }
}

impl Thread {
    /// Must come before this part of the file is changed, or made writable.
    pub(super) fn check_not_copied(&mut self, file: u64, part: Range<u64>) -> Outcome<()> {
        if self.system.additions.copies.show(file, &part) {
            self.refuse_stale_copy()
        } else {
            Ok(())
        }
    }

    /// The running process has unmapped these addresses.
    pub(super) fn forget_copies(&mut self, range: &Range<u64>) {
        self.system.additions.copies.unmap(self.system.address_spaces.running.id, range);
    }

    pub(super) fn refuse_stale_copy<T>(&mut self) -> Outcome<T> {
        let what =
            "changing a file under a shared mapping that is fixed, is executable or found no room";
        self.unsupported(what, libc::ETXTBSY)
    }
}

#[test]
fn a_copy_shows_only_what_some_process_still_has_mapped() {
    let mut copies = Copies::default();
    copies.add(FileCopy { address_space: 0, range: 100..130, file: 7, offset: 10 });
    copies.unmap(0, &(110..120));
    copies.inherit(0, 1);
    copies.unmap(0, &(0..u64::MAX));
    let shown = [0..10, 19..20, 20..30, 30..31, 35..35, 40..50].map(|part| copies.show(7, &part));
    assert_eq!(shown, [false, true, false, true, false, false]);
}
