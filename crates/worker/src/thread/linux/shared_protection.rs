//! What each process may do with its shared mappings.
//!
//! Two mappings of one page are at one address only if they have one protection: another takes a [mirror](super::mirrors).
//! Before [`Behaviour::V4`] they always were, and it allowed whatever either of them did.

use super::{file_copies::Stores, signals::Disposition};
use crate::space::{Access, Guards};
use crate::thread::{Outcome, Stop, Thread};
use std::ops::Range;
use tidewater_model::{Behaviour, Exit, PAGE_BYTES, PageSet};

impl Thread {
    /// One of the running process's mappings gets this protection in `range`.
    pub(super) fn guard_shared(&mut self, range: Range<u64>, protection: i32) {
        let pages = PageSet::from_iter([range.clone()]);
        let lone = match protection & libc::PROT_WRITE {
            0 => pages.difference(&self.mapped_twice(&range)),
            _ => PageSet::default(),
        };
        self.change_guards(|guards| {
            guards.forbid(&lone);
            guards.allow(&pages, protection);
        });
    }

    /// Whether the running process has some of this part of the file mapped with another protection.
    pub(super) fn is_protected_otherwise(
        &self,
        file: u64,
        part: Range<u64>,
        protection: i32,
    ) -> bool {
        let pieces = self.state.process.tree.contents[&file].pieces(part).map(|(block, piece)| {
            block.addresses().start + piece.start..block.addresses().start + piece.end
        });
        let mapped = pieces.flat_map(|it| Vec::from_iter(self.parts_within(&it)));
        self.behaves_as(Behaviour::V4) && self.differ_from(&mapped.collect(), protection)
    }

    fn differ_from(&self, pages: &PageSet, protection: i32) -> bool {
        [libc::PROT_READ, libc::PROT_WRITE].into_iter().any(|need| {
            let forbidden = self.guards().map(|it| it.forbidden(need).intersection(pages));
            let forbidden = forbidden.unwrap_or_default();
            if protection & need == 0 { forbidden != *pages } else { !forbidden.is_empty() }
        })
    }

    /// Nothing tells which of two mappings at one address is meant.
    pub(super) fn check_can_guard(&mut self, range: &Range<u64>, protection: i32) -> Outcome<()> {
        let twice = self.mapped_twice(range);
        if self.behaves_as(Behaviour::V4) && self.differ_from(&twice, protection) {
            let reason = "it calls `mprotect` on one of two like shared mappings of a page; \
                          give each its protection as it is mapped";
            return Err(Stop::Exit(Exit { status: 1, reason: Some(reason.into()) }));
        }
        let is_lax = |need: i32| {
            let allows = |run: &Range<u64>| self.guards().is_none_or(|it| it.allows(run, need));
            protection & need == 0 && twice.runs().iter().any(allows)
        };
        if (is_lax(libc::PROT_READ) || is_lax(libc::PROT_WRITE)) && self.handles_faults() {
            return self
                .unsupported("protecting one of two shared mappings of a page", libc::EACCES);
        }
        Ok(())
    }

    pub(super) fn handles_faults(&self) -> bool {
        matches!(self.state.process.signals.disposition(libc::SIGSEGV), Disposition::Handle(_))
    }

    /// The running process has one mapping fewer of `range`.
    pub(super) fn unguard_shared(&mut self, range: Range<u64>) {
        let mapped = self.parts_within(&range).collect();
        let gone = PageSet::from_iter([range]).difference(&mapped);
        self.change_guards(|guards| guards.allow(&gone, Access::PLAIN.protection));
    }

    /// Must follow each change of the file's length, or of what is mapped of it. A mapping that was not
    /// past the end before reaches at most to `mapped_end`.
    pub(super) fn guard_past_end(&mut self, file: u64, mapped_end: u64) {
        if self.system.additions.private_views.all.show(file, &(0..u64::MAX)) {
            // Each process's guards are worked out as it is entered.
            self.space.cpus.stop_all();
            self.update_guards();
        }
        let (gone, all) = (Default::default(), &mut self.system.additions.past_ends);
        let contents = self.state.process.tree.contents.get(&file).unwrap_or(&gone);
        let end = contents.len.next_multiple_of(PAGE_BYTES);
        let may_reach_past = all.remove(&file).is_some() || mapped_end > end;
        if !may_reach_past || self.program.job.behaviour < Behaviour::V3 {
            return;
        }
        let past = PageSet::from_iter(contents.pieces(end..u64::MAX).map(|(block, piece)| {
            block.addresses().start + piece.start..block.addresses().start + piece.end
        }));
        let mappings = self.system.address_spaces.all().flat_map(|it| &it.shared);
        let past = past.intersection(
            &mappings.filter(|it| it.file == file).map(|it| it.range.clone()).collect(),
        );
        all.extend((!past.is_empty()).then_some((file, past)));
        self.space.cpus.stop_all();
        self.update_guards();
    }

    /// It has all those of shared mappings, and those of the views in `range`.
    fn past_ends(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.system
            .additions
            .past_ends
            .values()
            .flat_map(PageSet::runs)
            .cloned()
            .chain(self.views_past_ends(range))
    }

    pub(in crate::thread) fn is_past_a_files_end(&self, address: u64) -> bool {
        self.past_ends(address..address.saturating_add(1)).any(|it| it.contains(&address))
    }

    /// Must follow each change in what the running process's guards are made from.
    pub(super) fn update_guards(&mut self) {
        self.complete_guards(Guards::default(), 0..u64::MAX);
    }

    /// The same, if only the views in `range` have changed.
    pub(super) fn update_guards_within(&mut self, range: Range<u64>) {
        if !self.space.watched().is_empty() {
            return self.update_guards();
        }
        let mut guards = self.space.guards().clone();
        let pages = range.start..range.end & !(PAGE_BYTES - 1);
        guards.allow(&PageSet::from_iter([pages]), Access::PLAIN.protection);
        self.complete_guards(guards, range);
    }

    fn complete_guards(&mut self, mut guards: Guards, range: Range<u64>) {
        self.guards().into_iter().for_each(|asked| guards.add(asked));
        guards.forbid(&self.past_ends(range.clone()).collect());
        let views = self
            .system
            .additions
            .private_views
            .all
            .within(self.system.address_spaces.running.id, range);
        let views = Vec::from_iter(views);
        let with = |stores| {
            views.iter().filter(|it| it.stores == stores).map(|it| it.range.clone()).collect()
        };
        let watched: PageSet = with(Stores::Watched);
        guards.forbid_stores(&watched.difference(self.system.v4.mirrors.stored()));
        guards.forbid(&with(Stores::InDoubt));
        guards.forbid(&self.system.v4.hidden_views.pages);
        let mut aliased = self.aliased_pages();
        if !aliased.is_empty() {
            aliased = aliased.intersection(&self.parts_within(&(0..u64::MAX)).collect());
        }
        let watched = aliased.union(&self.mapped_holes()).union(&self.unchanged_views());
        self.space.set_watched_guards(guards, watched);
    }

    fn guards(&self) -> Option<&Guards> {
        self.system.additions.guards.get(&self.system.address_spaces.running.id)
    }

    fn change_guards(&mut self, change: impl FnOnce(&mut Guards)) {
        if self.behaves_as(Behaviour::V3) {
            let (id, all) =
                (self.system.address_spaces.running.id, &mut self.system.additions.guards);
            let mut guards = all.remove(&id).unwrap_or_default();
            change(&mut guards);
            all.extend((!guards.is_empty()).then_some((id, guards)));
            self.update_guards();
        }
    }

    fn mapped_twice(&self, range: &Range<u64>) -> PageSet {
        let (mut once, mut twice) = <(PageSet, PageSet)>::default();
        for part in self.parts_within(range).map(|part| PageSet::from_iter([part])) {
            (twice, once) = (twice.union(&once.intersection(&part)), once.union(&part));
        }
        twice
    }

    fn parts_within(&self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let all = self.system.address_spaces.running.shared.iter();
        all.map(|it| it.range.start.max(range.start)..it.range.end.min(range.end))
            .filter(|it| !it.is_empty())
    }
}
