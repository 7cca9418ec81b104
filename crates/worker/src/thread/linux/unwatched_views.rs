//! The pages of [private views](super::private_views) whose stores are no longer watched.
//!
//! When the file changes under such a page, Linux shows the change unless the page has been stored to. One that
//! differs from what it held when the watch ended has been. One that does not may have been given the same bytes
//! again, so it is *in doubt*, and the job fails if it is ever used.

use super::file_copies::{FileCopy, Stores};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::{Exit, PAGE_BYTES};
use xxhash_rust::xxh3::xxh3_64;

/// They take under a hundredth of what their pages are charged.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PageHashes {
    /// By address space and address.
    by_page: BTreeMap<(u64, u64), u64>,
    /// The parts of views that are to be hashed before their process runs again.
    pub due: Vec<FileCopy>,
}

impl PageHashes {
    pub fn forget(&mut self, address_space: u64, range: &Range<u64>) {
        let keys = (address_space, range.start)..(address_space, range.end);
        self.by_page.extract_if(keys, |_, _| true).for_each(drop);
        self.due.retain(|it| {
            it.address_space != address_space || !super::shared_mappings::overlap(&it.range, range)
        });
    }

    pub fn are_due_in(&self, address_space: u64) -> bool {
        self.due.iter().any(|it| it.address_space == address_space)
    }

    pub fn inherit(&mut self, parent: u64, child: u64) {
        let all = self.by_page.range((parent, 0)..(parent, u64::MAX));
        let inherited = Vec::from_iter(all.map(|(&(_, page), &hash)| ((child, page), hash)));
        self.by_page.extend(inherited);
    }
}

impl Thread {
    /// The pages must be readable.
    pub(super) fn hash_view(&mut self, view: &FileCopy) -> Outcome<()> {
        for page in view.range.clone().step_by(PAGE_BYTES as usize) {
            let hash = xxh3_64(self.space.bytes(page, PAGE_BYTES)?);
            self.system.v4.page_hashes.by_page.insert((view.address_space, page), hash);
        }
        Ok(())
    }

    /// The file has changed under this one page, which must be readable, and now has `new` there.
    pub(super) fn is_page_in_doubt(&self, view: &FileCopy, new: &[u8]) -> bool {
        let own = self.space.bytes(view.range.start, PAGE_BYTES).expect("it is readable");
        let was = self.system.v4.page_hashes.by_page.get(&(view.address_space, view.range.start));
        own != new && was.is_none_or(|&was| was == xxh3_64(own))
    }

    /// How the thread ends, if the running process has used any of `range` and some of that is in doubt.
    pub(in crate::thread) fn exit_for_doubt(&self, range: Range<u64>) -> Option<Exit> {
        let id = self.system.address_spaces.running.id;
        let mut views = self.system.additions.private_views.all.within(id, range);
        let reason = "it uses a page of a private mapping whose file has changed, and whose stores could not \
                      be followed; map the file again after changing it";
        views
            .any(|it| it.stores == Stores::InDoubt)
            .then(|| Exit { status: 1, reason: Some(reason.into()) })
    }
}
