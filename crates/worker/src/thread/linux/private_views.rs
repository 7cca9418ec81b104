//! Private mappings of files. Each is a copy, which is read again wherever Linux would show the file's new bytes.
//!
//! A page that has been stored to is read again only after `MADV_DONTNEED`. So the first store to each is made to fault.
//!
//! Invariant: a process runs only while none of its views is stale.

use super::file_copies::{Copies, FileCopy, Stores};
use super::tree::Node;
use crate::space::Access;
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewater_model::{PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

/// Each page costs a fault, and each run two mappings. Past these, a store ends the watch on the pages around it.
const MOST_STORED_BYTES: u64 = 16 << 20;
const MOST_STORED_RUNS: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PrivateViews {
    pub all: Copies,
    /// By address space.
    stale: BTreeMap<u64, PageSet>,
    /// These have lost a view, which may have been all that kept them.
    released: BTreeSet<Node>,
}

impl PrivateViews {
    /// Says whether a view was there.
    pub fn unmap(&mut self, address_space: u64, range: &Range<u64>) -> bool {
        let gone = self.all.unmap(address_space, range);
        let files = gone.iter().map(|it| it.node.clone());
        self.released.extend(files.filter(|it| matches!(it, Node::Written(_))));
        self.mark_fresh(address_space, range.clone());
        !gone.is_empty()
    }

    /// Says whether a view is there.
    fn mark(
        &mut self,
        address_space: u64,
        range: &Range<u64>,
        new: impl Fn(&FileCopy) -> Stores,
    ) -> bool {
        let views = self.all.unmap(address_space, range);
        views.iter().for_each(|view| self.all.add(FileCopy { stores: new(view), ..view.clone() }));
        !views.is_empty()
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
        let mut is_in_doubt = false;
        for view in Vec::from_iter(views.all.showing(file, pages)) {
            match view.stores {
                Stores::Forbidden | Stores::Watched => {
                    views.mark_stale(view.address_space, view.range)
                }
                Stores::Made => {}
                Stores::Unknown => is_in_doubt = true,
            }
        }
        if is_in_doubt || self.contents(file).was_mapped {
            self.warn_of_stale_view();
        }
    }

    /// The file has lost this part, and so its views have, whatever was stored there.
    pub(super) fn cut_views(&mut self, file: u64, part: Range<u64>) {
        self.outdate_views(file, part.clone());
        let views = &mut self.system.additions.private_views;
        let pages = part.start.next_multiple_of(PAGE_BYTES)..part.end.next_multiple_of(PAGE_BYTES);
        for view in Vec::from_iter(views.all.showing(file, pages).filter(follows_length)) {
            views.mark_stale(view.address_space, view.range);
        }
    }

    /// The pages of the running process's views that lie past their files' ends.
    pub(super) fn views_past_ends(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let id = self.system.address_spaces.running.id;
        self.system.additions.private_views.all.within(id, range).filter(follows_length).filter_map(
            |view| {
                let held_bytes = self
                    .node_len(&view.node)
                    .next_multiple_of(PAGE_BYTES)
                    .saturating_sub(view.offset);
                Some(view.range.start.saturating_add(held_bytes)..view.range.end)
                    .filter(|it| !it.is_empty())
            },
        )
    }

    /// The running process has given `range` this access.
    pub(super) fn protect_views(&mut self, range: &Range<u64>, access: Access) {
        let (id, access) =
            (self.system.address_spaces.running.id, Access { lasting: true, ..access });
        if self.system.additions.private_views.mark(id, range, |view| match view.stores {
            Stores::Forbidden | Stores::Watched => Stores::under(access, &view.node),
            other => other,
        }) {
            self.update_guards();
        }
    }

    /// Says whether a fault at `address` was the first store to a page of a view.
    pub(in crate::thread) fn allow_first_store(&mut self, address: u64) -> bool {
        let (id, start) = (self.system.address_spaces.running.id, address & !(PAGE_BYTES - 1));
        let page = start..start.saturating_add(PAGE_BYTES);
        let view = self.system.additions.private_views.all.within(id, page).next();
        view.filter(|it| it.stores == Stores::Watched)
            .map(|it| self.note_store(&it.range))
            .is_some()
    }

    /// Must follow any step in which the worker wrote the running process's memory.
    #[inline]
    pub(in crate::thread) fn note_writes_to_views(&mut self) {
        if let Some(pages) = self.space.take_guarded_writes() {
            pages.runs().iter().for_each(|run| self.note_store(run));
        }
    }

    #[cold]
    fn note_store(&mut self, pages: &Range<u64>) {
        let (id, views) =
            (self.system.address_spaces.running.id, &mut self.system.additions.private_views);
        let if_watched =
            |new| move |it: &FileCopy| if it.stores == Stores::Watched { new } else { it.stores };
        let stored = || views.all.with_stores(id, Stores::Made);
        let is_spent = stored().count() >= MOST_STORED_RUNS
            || stored().map(|it| it.end - it.start).sum::<u64>() >= MOST_STORED_BYTES;
        let around = views
            .all
            .with_stores(id, Stores::Watched)
            .filter(|it| super::shared_mappings::overlap(it, pages));
        let around = Vec::from_iter(around.cloned());
        views.mark(id, pages, if_watched(Stores::Made));
        views.mark_fresh(id, pages.clone());
        for view in around.iter().filter(|_| is_spent) {
            views.mark(id, view, if_watched(Stores::Unknown));
        }
        around.into_iter().for_each(|view| self.update_guards_within(view));
    }

    pub(super) fn warn_of_stale_view(&mut self) {
        self.notice("mapped", || {
            "it changes a file that it has mapped; a mapping is a copy, and does not change".into()
        });
    }

    pub(super) fn reset_views(&mut self, range: &Range<u64>) -> Outcome<()> {
        let id = self.system.address_spaces.running.id;
        let views = self.system.additions.private_views.all.within(id, range.clone());
        let views =
            Vec::from_iter(views.filter(|it| matches!(it.stores, Stores::Made | Stores::Unknown)));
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
            self.space.set_guards(Default::default());
            let read = self.read_view(&view, fx);
            for (part, access) in regions.iter().filter(|_| read.is_ok()) {
                self.system
                    .additions
                    .private_views
                    .mark(id, part, |it| Stores::under(*access, &it.node));
            }
            self.update_guards();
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

/// A running program's data do not, since Linux would not let its file be cut.
fn follows_length(view: &FileCopy) -> bool {
    view.stores != Stores::Unknown || !matches!(view.node, Node::Written(_))
}
