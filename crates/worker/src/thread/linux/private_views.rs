//! Private mappings of files. Each is a copy, which is read again wherever Linux would show the file's new bytes.
//!
//! One that has been writable is read again only after `MADV_DONTNEED`, since nothing tells which pages it has stored to.
//!
//! Invariant: a process runs only while none of its views is stale.

use super::file_copies::{Copies, FileCopy};
use super::tree::Node;
use crate::space::Access;
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewater_model::{PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PrivateViews {
    pub all: Copies,
    /// By address space.
    stale: BTreeMap<u64, PageSet>,
    /// These have lost a view, which may have been all that kept them.
    released: BTreeSet<Node>,
}

impl PrivateViews {
    pub fn unmap(&mut self, address_space: u64, range: &Range<u64>) {
        let files = self.all.unmap(address_space, range).into_iter().map(|it| it.node);
        self.released.extend(files.filter(|it| matches!(it, Node::Written(_))));
        self.mark_fresh(address_space, range.clone());
    }

    pub fn make_writable(&mut self, address_space: u64, range: &Range<u64>) {
        for view in self.all.unmap(address_space, range) {
            self.all.add(FileCopy { was_writable: true, ..view });
        }
    }

    fn mark_stale(&mut self, address_space: u64, range: Range<u64>) {
        let stale = self.stale.entry(address_space).or_default();
        *stale = stale.union(&PageSet::from_iter([range]));
    }

    fn mark_fresh(&mut self, address_space: u64, range: Range<u64>) {
        self.stale.entry(address_space).and_modify(|it| it.remove(&PageSet::from_iter([range])));
        self.stale.retain(|_, it| !it.is_empty());
    }
}

impl Thread {
    /// This part of the file has changed.
    pub(super) fn outdate_views(&mut self, file: u64, part: Range<u64>) {
        let pages = part.start & !(PAGE_BYTES - 1)..part.end.next_multiple_of(PAGE_BYTES);
        let views = &mut self.system.additions.private_views;
        let (kept, stale): (Vec<_>, Vec<_>) =
            views.all.showing(file, pages).partition(|it| it.was_writable);
        stale.into_iter().for_each(|it| views.mark_stale(it.address_space, it.range));
        if !kept.is_empty() || self.contents(file).was_mapped {
            self.warn_of_stale_view();
        }
    }

    pub(super) fn warn_of_stale_view(&mut self) {
        self.notice("mapped", || {
            "it changes a file that it has mapped; a mapping is a copy, and does not change".into()
        });
    }

    pub(super) fn reset_views(&mut self, range: &Range<u64>) -> Outcome<()> {
        let id = self.system.address_spaces.running.id;
        let views = self.system.additions.private_views.all.within(id, range.clone());
        let views = Vec::from_iter(views.filter(|it| it.was_writable));
        if views.iter().any(|it| self.as_remote(&it.node).is_some()) {
            return self.unsupported(
                "`MADV_DONTNEED` on a writable mapping of a store's file",
                libc::EINVAL,
            );
        }
        views
            .into_iter()
            .for_each(|it| self.system.additions.private_views.mark_stale(id, it.range));
        Ok(())
    }

    /// Must come before the running process runs.
    #[inline]
    pub(in crate::thread) fn refresh_views(&mut self, fx: &mut Effects) -> Outcome<()> {
        let views = &self.system.additions.private_views;
        if views.stale.is_empty() && views.released.is_empty() {
            return Ok(());
        }
        self.refresh_stale_views(fx).map_err(|stop| match stop {
            Stop::Errno(_) => {
                Stop::Exit(killed(libc::SIGBUS, "out of memory to read a mapped file".into()))
            }
            other => other,
        })
    }

    #[cold]
    fn refresh_stale_views(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.require(0, u64::MAX)?;
        let id = self.system.address_spaces.running.id;
        while let Some(stale) = self.system.additions.private_views.stale.get(&id) {
            let view =
                self.system.additions.private_views.all.within(id, stale.runs()[0].clone()).next();
            let view = view.expect("only views are stale");
            let regions = Vec::from_iter(self.space.layout().own_regions(view.range.clone()));
            self.space.protect(view.range.clone(), Access::PLAIN)?;
            let read = self.read_view(&view, fx);
            regions.into_iter().try_for_each(|(part, access)| self.space.protect(part, access))?;
            read?;
            self.system.additions.private_views.mark_fresh(id, view.range);
        }
        let released = std::mem::take(&mut self.system.additions.private_views.released);
        released.iter().try_for_each(|node| self.free_if_unreachable(node, fx))
    }

    fn read_view(
        &mut self,
        FileCopy { range, node, offset, .. }: &FileCopy,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let len = (range.end - range.start).min(self.node_len(node).saturating_sub(*offset));
        let done = match *node {
            Node::Written(file) if self.has_chunks(file) => {
                self.read_large(file, *offset, vec![[range.start, len]], fx)?
            }
            _ => self.read_node(node, *offset, range.start, len)?,
        };
        self.space.bytes_mut(range.start + len, range.end - range.start - len)?.fill(0);
        if done == len { Ok(()) } else { super::fail(libc::ENOMEM) }
    }
}
