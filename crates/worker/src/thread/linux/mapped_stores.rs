//! Dates the files that a thread changes through shared mappings.
//!
//! A store makes no call. So the file is dated whenever its times are read or set, and when it is unmapped, and the first
//! store after each such moment is made to fault. That opens all of the file's views.
//!
//! Before [`Behaviour::V4`] a small view was compared with its last fingerprint. A large one was taken to have changed once after it
//! was mapped, after each `msync`, and when it was unmapped.
//!
//! Invariant: some process has mapped a part of each view, so its block is still there.

use super::shared_mappings::{SharedMapping, overlap};
use super::tree::Node;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_model::{Behaviour, PageSet};
use tidewater_protocol::thread_io::Effects;

const MOST_COMPARED_BYTES: u64 = 1 << 20;

/// By file.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Views(BTreeMap<u64, Vec<View>>);

#[derive(Serialize, Deserialize)]
struct View {
    range: Range<u64>,
    /// Only for a small view, before [`Behaviour::V4`].
    fingerprint: Option<u64>,
    /// One without a fingerprint is yet to date its file.
    is_due: bool,
}

impl View {
    /// Whether it is known to have had no store since it last dated its file.
    fn is_unchanged(&self) -> bool {
        self.fingerprint.is_none() && !self.is_due
    }
}

impl Thread {
    /// These addresses of the file have been made writable.
    pub(super) fn watch_for_stores(&mut self, file: u64, range: Range<u64>) {
        let mut views = self.system.additions.views.0.get(&file).into_iter().flatten();
        if self.behaves_as(Behaviour::V3)
            && !views.any(|it| it.range.start <= range.start && range.end <= it.range.end)
        {
            let is_v4 = self.behaves_as(Behaviour::V4);
            let is_compared = !is_v4 && range.end - range.start <= MOST_COMPARED_BYTES;
            let fingerprint = is_compared.then(|| self.fingerprint(file, &range));
            let views = self.system.additions.views.0.entry(file).or_default();
            let is_due =
                if is_v4 { views.first().is_some_and(|it| it.is_due) } else { !is_compared };
            views.push(View { range, fingerprint, is_due });
        }
    }

    /// The addresses at which a store must be noticed. They are the same for every process, so a switch changes no protection.
    pub(super) fn unchanged_views(&self) -> PageSet {
        let all = self.system.additions.views.0.values().flatten();
        let is_watched = |it: &&View| it.is_unchanged() && self.behaves_as(Behaviour::V4);
        all.filter(is_watched).map(|it| it.range.clone()).collect()
    }

    /// The running process stores to these addresses, or a call has.
    pub(super) fn note_store_to_views(&mut self, addresses: &Range<u64>) {
        let is_v4 = self.behaves_as(Behaviour::V4);
        let is_changed = |it: &View| is_v4 && it.is_unchanged() && overlap(&it.range, addresses);
        let files = self.system.additions.views.0.values_mut();
        if files
            .filter(|views| views.iter().any(is_changed))
            .flatten()
            .map(|it| it.is_due = true)
            .count()
            > 0
        {
            self.update_guards();
        }
    }

    /// Must come before the files are delivered, or their blocks freed for that.
    pub(super) fn note_last_stores(&mut self) -> Outcome<()> {
        self.write_back_mirrors()?;
        while self.behaves_as(Behaviour::V4)
            && let Some(&file) = self.system.additions.views.0.keys().next()
        {
            self.note_stores(file, &(0..u64::MAX));
            self.system.additions.views.0.remove(&file);
        }
        Ok(())
    }

    /// Those of the file that have been made writable, if any have.
    pub(super) fn writable_addresses(&self, file: u64) -> Option<PageSet> {
        Some(self.system.additions.views.0.get(&file)?.iter().map(|it| it.range.clone()).collect())
    }

    /// The same, as offsets in the file.
    pub(super) fn writable_parts(&self, file: u64) -> PageSet {
        let views = self.system.additions.views.0.get(&file).into_iter().flatten();
        let part = |View { range, .. }: &View| {
            let start = self.state.process.tree.contents[&file].offset_of(range.start)?;
            Some(start..start + (range.end - range.start))
        };
        views.filter_map(part).collect()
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
        let mut views = self.system.additions.views.0.remove(&gone.file).unwrap_or_default();
        let has_ended = |it: &mut View| {
            overlap(&it.range, &gone.range) && !self.system.has_mapped_any(&it.range)
        };
        let ended = Vec::from_iter(views.extract_if(.., has_ended));
        self.system.additions.views.0.extend((!views.is_empty()).then_some((gone.file, views)));
        if ended.iter().any(View::is_unchanged) {
            self.update_guards();
        }
        ended.into_iter().for_each(|it| self.fill_stored_holes(gone.file, it.range));
    }

    pub(super) fn presume_stores(&mut self, file: u64, within: &Range<u64>) {
        if self.behaves_as(Behaviour::V4) {
            return;
        }
        let views = self.system.additions.views.0.get_mut(&file).into_iter().flatten();
        views
            .filter(|it| overlap(&it.range, within))
            .for_each(|it| it.is_due = it.fingerprint.is_none());
    }

    fn note_stores(&mut self, file: u64, within: &Range<u64>) {
        let Some(mut views) = self.system.additions.views.0.remove(&file) else { return };
        let was_due = views.iter().any(|it| it.is_due);
        let is_v4 = self.behaves_as(Behaviour::V4);
        for view in views.iter_mut().filter(|it| is_v4 || overlap(&it.range, within)) {
            let now = view.fingerprint.map(|_| self.fingerprint(file, &view.range));
            if std::mem::replace(&mut view.fingerprint, now) != now
                || std::mem::take(&mut view.is_due)
            {
                self.note_modified(Node::Written(file));
                let start =
                    self.contents(file).offset_of(view.range.start).expect("a mapped block stays");
                if !is_v4 {
                    self.outdate_views(file, start..start + (view.range.end - view.range.start));
                }
            }
        }
        self.system.additions.views.0.insert(file, views);
        if was_due && is_v4 {
            self.update_guards();
        }
    }

    fn fingerprint(&mut self, file: u64, range: &Range<u64>) -> u64 {
        let mut blocks = self.state.process.tree.contents[&file].blocks.iter();
        let block = blocks.find(|it| it.addresses().contains(&range.start));
        self.space.fingerprint(block.expect("a mapped block stays"), range.clone())
    }
}
