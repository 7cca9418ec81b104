//! Dates the files that a thread changes through shared mappings.
//!
//! A store makes no call. So what has been mapped for writing is compared with its last fingerprint
//! whenever the file's times are read or set, and when it is unmapped. That would be too slow for a large view, which
//! is taken to have changed once after it is mapped, after each `msync`, and when it is unmapped.
//!
//! Invariant: some process has mapped a part of each view, so its block is still there.

use super::shared_mappings::{SharedMapping, overlap};
use super::tree::Node;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

const MOST_COMPARED_BYTES: u64 = 1 << 20;

/// By file.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Views(BTreeMap<u64, Vec<View>>);

#[derive(Serialize, Deserialize)]
struct View {
    range: Range<u64>,
    /// `None` for a large view.
    fingerprint: Option<u64>,
    /// A large view is yet to date its file.
    is_due: bool,
}

impl Thread {
    /// These addresses of the file have been made writable.
    pub(super) fn watch_for_stores(&mut self, file: u64, range: Range<u64>) {
        let mut views = self.system.additions.views.0.get(&file).into_iter().flatten();
        if self.behaves_as(Behaviour::V3)
            && !views.any(|it| it.range.start <= range.start && range.end <= it.range.end)
        {
            let is_due = range.end - range.start > MOST_COMPARED_BYTES;
            let fingerprint = (!is_due).then(|| self.fingerprint(file, &range));
            let view = View { range, fingerprint, is_due };
            self.system.additions.views.0.entry(file).or_default().push(view);
        }
    }

    /// Whether any of this part of the file has been made writable.
    pub(super) fn may_be_stored_to(&self, file: u64, part: Range<u64>) -> bool {
        let Some(views) = self.system.additions.views.0.get(&file) else { return false };
        self.state.process.tree.contents[&file].pieces(part).any(|(block, piece)| {
            let base = block.addresses().start;
            views.iter().any(|it| overlap(&it.range, &(base + piece.start..base + piece.end)))
        })
    }

    /// Must come before the node's times are read or set.
    pub(super) fn date_stores(&mut self, node: &Node, fx: &mut Effects) -> Outcome<()> {
        match *node {
            Node::Written(file) if self.system.additions.views.0.contains_key(&file) => {
                self.note_stores(file, &(0..u64::MAX));
                self.time_changes(fx)
            }
            _ => Ok(()),
        }
    }

    /// The mapping is gone, but its block is not yet.
    pub(super) fn stop_watching_for_stores(&mut self, gone: &SharedMapping) {
        // A time that the program has set stands.
        let [_, modified, changed] = self.times_of(&Node::Written(gone.file));
        if modified == changed {
            self.presume_stores(gone.file, &gone.range);
        }
        self.note_stores(gone.file, &gone.range);
        let (all, spaces) = (&mut self.system.additions.views.0, &self.system.address_spaces);
        let mut views = all.remove(&gone.file).unwrap_or_default();
        views.retain(|it| !overlap(&it.range, &gone.range) || spaces.has_mapped_any(&it.range));
        all.extend((!views.is_empty()).then_some((gone.file, views)));
    }

    pub(super) fn presume_stores(&mut self, file: u64, within: &Range<u64>) {
        let views = self.system.additions.views.0.get_mut(&file).into_iter().flatten();
        views
            .filter(|it| overlap(&it.range, within))
            .for_each(|it| it.is_due = it.fingerprint.is_none());
    }

    fn note_stores(&mut self, file: u64, within: &Range<u64>) {
        let Some(mut views) = self.system.additions.views.0.remove(&file) else { return };
        for view in views.iter_mut().filter(|it| overlap(&it.range, within)) {
            let now = view.fingerprint.map(|_| self.fingerprint(file, &view.range));
            if std::mem::replace(&mut view.fingerprint, now) != now
                || std::mem::take(&mut view.is_due)
            {
                self.note_modified(Node::Written(file));
                let start =
                    self.contents(file).offset_of(view.range.start).expect("a mapped block stays");
                self.outdate_views(file, start..start + (view.range.end - view.range.start));
            }
        }
        self.system.additions.views.0.insert(file, views);
    }

    fn fingerprint(&mut self, file: u64, range: &Range<u64>) -> u64 {
        let mut blocks = self.state.process.tree.contents[&file].blocks.iter();
        let block = blocks.find(|it| it.addresses().contains(&range.start));
        self.space.fingerprint(block.expect("a mapped block stays"), range.clone())
    }
}
