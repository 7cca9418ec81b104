//! Private mappings of files. Each is a copy, which is read again wherever Linux would show the file's new bytes.
//!
//! A page that has been stored to is read again only after `MADV_DONTNEED`. So the first store to each is made to fault.
//!
//! Invariant: a process runs only while none of its views is stale, or while those that are are [hidden](super::aliased_views).

use super::file_copies::{Copies, FileCopy, Stores};
use super::tree::Node;
use crate::space::Access;
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewater_model::{Behaviour, PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

/// Each takes two mappings. Past this, a store [ends the watch](super::unwatched_views) on the pages around it.
const MOST_STORED_RUNS: usize = 64;
/// Past this, all the rest of a view is in doubt.
const MOST_DOUBTED_RUNS: usize = 1024;
const MOST_STORED_BYTES_IN_V3: u64 = 16 << 20;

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

    /// The parts of views that show a written file as it is, and must go on doing so.
    pub fn fresh(&self) -> impl Iterator<Item = FileCopy> {
        let following = |it: &&FileCopy| matches!(it.node, Node::Written(_)) && it.follows_file();
        self.all.iter().filter(following).flat_map(|view| {
            let mut pages = PageSet::from_iter([view.range.clone()]);
            self.stale.get(&view.address_space).into_iter().for_each(|it| pages.remove(it));
            Vec::from_iter(pages.runs().iter().filter_map(|run| view.part(run)))
        })
    }

    pub fn stale_in(&self, address_space: u64) -> PageSet {
        self.stale.get(&address_space).cloned().unwrap_or_default()
    }

    pub fn mark_stale(&mut self, address_space: u64, range: Range<u64>) {
        let stale = self.stale.entry(address_space).or_default();
        *stale = stale.union(&PageSet::from_iter([range]));
    }

    pub fn mark_fresh(&mut self, address_space: u64, range: Range<u64>) {
        self.stale.entry(address_space).and_modify(|it| it.remove(&PageSet::from_iter([range])));
        self.stale.retain(|_, it| !it.is_empty());
    }
}

impl Thread {
    /// This part of the file has changed.
    pub(super) fn outdate_views(&mut self, file: u64, part: Range<u64>) {
        self.system.v4.mapped_inputs.note_change(file, &part);
        let pages = part.start & !(PAGE_BYTES - 1)..part.end.next_multiple_of(PAGE_BYTES);
        let is_v4 = self.behaves_as(Behaviour::V4);
        let views = &mut self.system.additions.private_views;
        let mut is_in_doubt = false;
        for view in Vec::from_iter(views.all.showing(file, pages)) {
            match view.stores {
                Stores::Forbidden | Stores::Watched => {
                    views.mark_stale(view.address_space, view.range)
                }
                Stores::Made | Stores::InDoubt => {}
                Stores::Unknown if is_v4 => views.mark_stale(view.address_space, view.range),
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
        let pages = part.start.next_multiple_of(PAGE_BYTES)..part.end.next_multiple_of(PAGE_BYTES);
        let views = self.system.additions.private_views.all.showing(file, pages);
        for view in Vec::from_iter(views.filter(|it| self.follows_length(it))) {
            self.drop_stores(view);
        }
    }

    /// The view is to show its file again, whatever was stored to it.
    fn drop_stores(&mut self, FileCopy { address_space, range, .. }: FileCopy) {
        if self.behaves_as(Behaviour::V4) {
            self.system.additions.private_views.mark(address_space, &range, |_| Stores::Forbidden);
            self.system.v4.page_hashes.forget(address_space, &range);
        }
        self.system.additions.private_views.mark_stale(address_space, range);
    }

    /// Before [`Behaviour::V4`], a view that was not watched did not.
    fn follows_length(&self, view: &FileCopy) -> bool {
        view.stores != Stores::Unknown
            || !matches!(view.node, Node::Written(_))
            || self.behaves_as(Behaviour::V4)
    }

    /// The pages of the running process's views that lie past their files' ends.
    pub(super) fn views_past_ends(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let id = self.system.address_spaces.running.id;
        self.system
            .additions
            .private_views
            .all
            .within(id, range)
            .filter(|it| self.follows_length(it))
            .filter_map(|view| {
                let held_bytes = self
                    .node_len(&view.node)
                    .next_multiple_of(PAGE_BYTES)
                    .saturating_sub(view.offset);
                Some(view.range.start.saturating_add(held_bytes)..view.range.end)
                    .filter(|it| !it.is_empty())
            })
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
        view.filter(|it| it.stores == Stores::Watched && self.original_address(start) == start)
            .map(|it| self.note_store(&it.range))
            .is_some()
    }

    /// Must follow any step in which the worker wrote the running process's memory.
    #[inline]
    pub(in crate::thread) fn note_writes_to_views(&mut self) {
        if let Some(pages) = self.space.take_guarded_writes() {
            pages.runs().iter().for_each(|run| _ = self.note_store_to_holes(run.clone()));
            pages.runs().iter().for_each(|run| self.note_store_to_views(run));
            let private = pages.difference(&self.mirrors_among(pages.runs()));
            private.runs().iter().for_each(|run| self.note_store(run));
            self.outdate_aliases(&pages);
            self.note_stores_to_mirrors(&pages);
            // No step uses a mirror while a page is missing.
            let _ = self.write_back_mirrors();
        }
    }

    #[cold]
    fn note_store(&mut self, pages: &Range<u64>) {
        let is_v4 = self.behaves_as(Behaviour::V4);
        let everywhere = 0..u64::MAX;
        let mirrors = self.mirrors_among(&[everywhere]);
        let (id, views) =
            (self.system.address_spaces.running.id, &mut self.system.additions.private_views);
        let if_watched =
            |new| move |it: &FileCopy| if it.stores == Stores::Watched { new } else { it.stores };
        let stored = || views.all.with_stores(id, Stores::Made);
        let is_spent = stored().count() >= MOST_STORED_RUNS
            || !is_v4
                && stored().map(|it| it.end - it.start).sum::<u64>() >= MOST_STORED_BYTES_IN_V3;
        let around = views
            .all
            .with_stores(id, Stores::Watched)
            .filter(|it| super::shared_mappings::overlap(it, pages));
        let without_mirrors =
            |it: &Range<u64>| PageSet::from_iter([it.clone()]).difference(&mirrors).runs().to_vec();
        let around = Vec::from_iter(around.flat_map(without_mirrors));
        views.mark(id, pages, if_watched(Stores::Made));
        views.mark_fresh(id, pages.clone());
        for view in around.iter().filter(|_| is_spent) {
            let watched = views
                .all
                .within(id, view.clone())
                .filter(|it| is_v4 && it.stores == Stores::Watched);
            self.system.v4.page_hashes.due.extend(watched);
            views.mark(id, view, if_watched(Stores::Unknown));
        }
        around.into_iter().for_each(|view| self.update_guards_within(view));
    }

    /// No view goes stale from [`Behaviour::V4`] on.
    pub(super) fn warn_of_stale_view(&mut self) {
        if self.behaves_as(Behaviour::V4) {
            return;
        }
        self.notice("mapped", || {
            "it changes a file that it has mapped; a mapping is a copy, and does not change".into()
        });
    }

    pub(super) fn reset_views(&mut self, range: &Range<u64>) -> Outcome<()> {
        let id = self.system.address_spaces.running.id;
        let views = self.system.additions.private_views.all.within(id, range.clone());
        let views =
            Vec::from_iter(views.filter(|it| {
                matches!(it.stores, Stores::Made | Stores::Unknown | Stores::InDoubt)
            }));
        if views.iter().any(|it| self.as_remote(&it.node).is_some()) {
            return self.unsupported(
                "`MADV_DONTNEED` on a writable mapping of a store's file",
                libc::EINVAL,
            );
        }
        views.into_iter().for_each(|it| self.drop_stores(it));
        Ok(())
    }

    /// Must come before the running process runs.
    #[inline]
    pub(in crate::thread) fn refresh_views(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.system.v4.mapped_inputs.check()?;
        let views = &self.system.additions.private_views;
        let is_fresh = views.stale.is_empty() && views.released.is_empty();
        if (is_fresh || self.has_hidden_views())
            && !self.system.v4.page_hashes.are_due_in(self.system.address_spaces.running.id)
        {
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
        self.lock(super::Lock::Files)?;
        let id = self.system.address_spaces.running.id;
        self.system.v4.hidden_views.pages = PageSet::default();
        self.write_back_mirrors()?;
        let due = self.system.v4.page_hashes.due.extract_if(.., |it| it.address_space == id);
        for view in Vec::from_iter(due) {
            self.with_plain_view(&view, |this, _| this.hash_view(&view))?;
        }
        while let Some(stale) = self.system.additions.private_views.stale.get(&id) {
            let view =
                self.system.additions.private_views.all.within(id, stale.runs()[0].clone()).next();
            let view = view.expect("only views are stale");
            self.with_plain_view(&view, |this, regions| this.refresh_view(&view, regions, fx))?;
        }
        let released = std::mem::take(&mut self.system.additions.private_views.released);
        released.iter().try_for_each(|node| self.free_if_unreachable(node, fx))
    }

    /// Lets `work` read and write the view, and gives it the view's own regions.
    fn with_plain_view(
        &mut self,
        view: &FileCopy,
        work: impl FnOnce(&mut Self, &[(Range<u64>, Access)]) -> Outcome<()>,
    ) -> Outcome<()> {
        self.space.cpus.stop_all();
        let regions = Vec::from_iter(self.space.layout().own_regions(view.range.clone()));
        self.space.protect(view.range.clone(), Access::PLAIN)?;
        self.space.set_guards(Default::default());
        let outcome = work(self, &regions);
        self.update_guards();
        regions.into_iter().try_for_each(|(part, access)| self.space.protect(part, access))?;
        outcome
    }

    fn refresh_view(
        &mut self,
        view: &FileCopy,
        regions: &[(Range<u64>, Access)],
        fx: &mut Effects,
    ) -> Outcome<()> {
        let id = view.address_space;
        if view.stores == Stores::Unknown && self.behaves_as(Behaviour::V4) {
            for start in view.range.clone().step_by(PAGE_BYTES as usize) {
                let page = view.part(&(start..start + PAGE_BYTES)).expect("it is in the view");
                let new = self.page_of_file(&page, fx)?;
                let is_in_doubt = self.is_page_in_doubt(&page, &new);
                let views = &mut self.system.additions.private_views;
                if is_in_doubt
                    && views.all.with_stores(id, Stores::InDoubt).count() >= MOST_DOUBTED_RUNS
                {
                    views.mark(id, &(start..view.range.end), |_| Stores::InDoubt);
                    views.mark_fresh(id, view.range.clone());
                    break;
                } else if is_in_doubt {
                    views.mark(id, &page.range, |_| Stores::InDoubt);
                }
                views.mark_fresh(id, page.range);
            }
            return Ok(());
        }
        self.read_view(view, fx)?;
        for (part, access) in regions {
            self.system
                .additions
                .private_views
                .mark(id, part, |it| Stores::under(*access, &it.node));
        }
        self.system.additions.private_views.mark_fresh(id, view.range.clone());
        Ok(())
    }

    /// What the file has under one page of a view. Chunks can be read only into the thread, so that page lends its place.
    fn page_of_file(&mut self, page: &FileCopy, fx: &mut Effects) -> Outcome<Vec<u8>> {
        let own = self.space.bytes(page.range.start, PAGE_BYTES)?.to_vec();
        let read = self.read_view(page, fx);
        let new = self.space.bytes(page.range.start, PAGE_BYTES)?.to_vec();
        self.space.put(page.range.start, &own)?;
        read.and(Ok(new))
    }

    fn read_view(
        &mut self,
        FileCopy { range, node, offset, .. }: &FileCopy,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let len = (range.end - range.start).min(self.node_len(node).saturating_sub(*offset));
        let is_v4 = self.behaves_as(Behaviour::V4);
        let done = match *node {
            // Blocks are read directly, so that the cache of chunks does not notice how often.
            Node::Written(file)
                if self.has_chunks(file)
                    && (!is_v4 || offset + len > self.contents(file).capacity()) =>
            {
                self.read_large(file, *offset, vec![[range.start, len]], fx)?
            }
            _ => self.read_node(node, *offset, range.start, len)?,
        };
        self.space.bytes_mut(range.start + len, range.end - range.start - len)?.fill(0);
        if done == len { Ok(()) } else { super::fail(libc::ENOMEM) }
    }
}
