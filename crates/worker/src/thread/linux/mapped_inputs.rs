//! What becomes of the mappings of a view's file once the thread has [copied it up](super::layer).
//!
//! One that is a [private view](super::private_views) follows the copy. But a plain read-only one is the worker's own, which all its
//! threads share, so it can neither change nor fault for just one. Changing or cutting off what it shows therefore fails the job.
//! A lone rank gains little by sharing small files, so it gets private views of those.

use super::file_copies::Stores;
use super::tree::Node;
use crate::thread::{Outcome, Stop, Thread};
use crate::view_files::is_viewed;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::{Exit, PAGE_BYTES, PageSet};

/// For each process, and at most this part of the thread's memory.
const MOST_COPIED_BYTES: u64 = 4 << 20;
const COPIED_DIVISOR: u64 = 64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct MappedInputs {
    /// By address space.
    mapped: BTreeMap<u64, PageSet>,
    /// Where each file of the view that has been mapped begins.
    starts: BTreeMap<usize, u64>,
    /// By the copy of such a file, the addresses of its original.
    originals: BTreeMap<u64, Range<u64>>,
    /// A copy has changed where its original is mapped.
    is_stale: bool,
}

impl MappedInputs {
    pub fn unmap(&mut self, address_space: u64, range: &Range<u64>) {
        if let Some(mut pages) = self.mapped.remove(&address_space) {
            pages.remove(&PageSet::from_iter([range.clone()]));
            self.mapped.extend((!pages.is_empty()).then_some((address_space, pages)));
        }
    }

    pub fn inherit(&mut self, parent: u64, child: u64) {
        self.mapped.extend(self.mapped.get(&parent).cloned().map(|it| (child, it)));
    }

    /// This part of a written file changes, or may.
    pub fn note_change(&mut self, file: u64, part: &Range<u64>) {
        let Some(all) = self.originals.get(&file) else { return };
        let changed =
            all.start.saturating_add(part.start)..all.start.saturating_add(part.end).min(all.end);
        let changed = PageSet::from_iter([changed]);
        self.is_stale |= self.mapped.values().any(|it| !changed.intersection(it).is_empty());
    }

    /// Must come before the thread runs.
    #[inline]
    pub fn check(&self) -> Outcome<()> {
        const REASON: &str = "it changes or truncates one of your files, where it has mapped that through a read-only descriptor; \
                              open the file for writing too before mapping it, or unmap it first";
        if self.is_stale {
            Err(Stop::Exit(Exit { status: 1, reason: Some(REASON.into()) }))
        } else {
            Ok(())
        }
    }
}

impl Thread {
    /// Whether a plain read-only mapping of the input is to be a private view.
    pub(super) fn should_copy_input(&mut self, id: usize) -> bool {
        let (node, is_lone) = (Node::Input(id), self.io.ranks() == 1 && self.io.me().0 == 0);
        if !is_lone || !is_viewed(id) || self.as_remote(&node).is_some() || !self.may_write(id) {
            return false;
        }
        let (views, space) =
            (&self.system.additions.private_views.all, self.system.address_spaces.running.id);
        let copied = views.within(space, 0..u64::MAX).filter(|it| {
            matches!(it.node, Node::Input(_))
                && it.stores == Stores::Forbidden
                && self.shared_code(&it.node).is_none()
        });
        copied.map(|it| it.range.end - it.range.start).sum::<u64>() + self.node_len(&node)
            <= MOST_COPIED_BYTES.min(self.memory_bytes().0 / COPIED_DIVISOR)
    }

    /// The running process has been given `range` of the input, which begins at `start`.
    pub(super) fn note_mapped_input(&mut self, id: usize, start: u64, range: Range<u64>) {
        if is_viewed(id) && self.may_write(id) {
            let (all, space) =
                (&mut self.system.v4.mapped_inputs, self.system.address_spaces.running.id);
            all.starts.insert(id, start);
            all.mapped.entry(space).or_default().insert(range);
        }
    }

    /// `file` has taken the input's place.
    pub(super) fn move_mappings(&mut self, id: usize, file: u64) {
        let (old, new) = (Node::Input(id), Node::Written(file));
        let (old_len, len) = (self.node_len(&old), self.node_len(&new));
        let all = &mut self.system.v4.mapped_inputs;
        let pages = |start| start..start + old_len.next_multiple_of(PAGE_BYTES);
        all.originals.extend(all.starts.remove(&id).map(|start| (file, pages(start))));
        self.system.additions.copies.replace(&old, &new);
        self.system.additions.private_views.all.replace(&old, &new);
        if len < old_len {
            self.cut_views(file, len..old_len);
        }
        self.guard_past_end(file, 0);
    }
}
