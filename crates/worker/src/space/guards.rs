//! Protects the parts of blocks that the running process has mapped, as it asked, and the pages of its private
//! views that lie past their files' ends, or whose first stores must be noticed.
//!
//! A block is also a file's bytes, which the worker reads and writes for any process. So the worker lifts the guards
//! that are in its way, and puts them back before the thread runs. No fibre runs meanwhile.

use super::{Access, Space};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range};
use tidewater_model::{PAGE_BYTES, PageSet};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Guards {
    unwritable: PageSet,
    /// A part of `unwritable`.
    unreadable: PageSet,
}

#[derive(Default)]
pub(super) struct Guarding {
    pub wanted: Guards,
    /// Those of the other processes that are running, if the thread has several cores.
    beside: Guards,
    applied: Guards,
    is_behind: bool,
    /// The part of `wanted` that the process may store to, and that is guarded only so that it is noticed.
    watched: PageSet,
    /// The guarded pages that the worker has written for the process.
    pub written: PageSet,
    /// No guards are set while a block is [lent](Space::lend).
    pub is_lending: bool,
}

impl Guards {
    pub fn is_empty(&self) -> bool {
        self.unwritable.is_empty()
    }

    pub fn forbid(&mut self, pages: &PageSet) {
        (self.unwritable, self.unreadable) =
            (self.unwritable.union(pages), self.unreadable.union(pages));
    }

    pub fn add(&mut self, other: &Self) {
        self.forbid(&other.unreadable);
        self.forbid_stores(&other.unwritable);
    }

    pub fn forbid_stores(&mut self, pages: &PageSet) {
        self.unwritable = self.unwritable.union(pages);
    }

    /// Takes nothing away that is allowed already.
    pub fn allow(&mut self, pages: &PageSet, protection: i32) {
        if protection != 0 {
            self.unreadable.remove(pages);
        }
        if protection & libc::PROT_WRITE != 0 {
            self.unwritable.remove(pages);
        }
    }

    pub fn forbidden(&self, need: i32) -> &PageSet {
        if need == libc::PROT_READ { &self.unreadable } else { &self.unwritable }
    }

    pub fn allows(&self, range: &Range<u64>, need: i32) -> bool {
        let set = self.forbidden(need);
        let next = set.runs().partition_point(|run| run.end <= range.start);
        set.runs().get(next).is_none_or(|run| run.start >= range.end)
    }

    /// At most so many more of the process's mappings are needed.
    pub(super) fn splits(&self) -> u64 {
        2 * (self.unwritable.runs().len() + self.unreadable.runs().len()) as u64
    }
}

impl Space {
    pub fn guards(&self) -> &Guards {
        &self.guarding.wanted
    }

    pub fn watched(&self) -> &PageSet {
        &self.guarding.watched
    }

    /// As [`Self::set_guards`], and the stores that they allow to `pages` fault too.
    pub fn set_watched_guards(&mut self, mut guards: Guards, pages: PageSet) {
        self.guarding.watched = pages.difference(&guards.unwritable);
        if !pages.is_empty() {
            // A fibre that ran on could store unnoticed.
            if !pages.difference(&self.guarding.applied.unwritable).is_empty() {
                self.cpus.stop_all();
            }
            guards.forbid_stores(&pages);
        }
        self.set_guards(guards);
    }

    /// Whether the process's own guards allow it.
    pub(super) fn guards_allow(&self, range: &Range<u64>, need: i32) -> bool {
        let Guarding { wanted, watched, .. } = &self.guarding;
        wanted.allows(range, need)
            || need == libc::PROT_WRITE
                && pages_of(range).intersection(&wanted.unwritable).difference(watched).is_empty()
    }

    pub fn set_guards(&mut self, guards: Guards) {
        if self.guarding.is_lending {
            return;
        }
        // The worker may read whatever the process may.
        let Guarding { applied, beside, .. } = &self.guarding;
        let mut in_the_way = applied.unreadable.difference(&guards.unreadable);
        if !beside.is_empty() {
            let shared = self.layout.families.shared.iter().cloned().collect();
            in_the_way.remove(&beside.unreadable.difference(&shared));
        }
        for run in in_the_way.runs() {
            self.lift_guards(run.clone(), libc::PROT_READ);
        }
        self.guarding.is_behind |= guards != self.guarding.applied;
        self.guarding.wanted = guards;
    }

    pub fn set_guards_beside(&mut self, guards: Guards) {
        self.guarding.is_behind |= guards != self.guarding.beside;
        self.guarding.beside = guards;
    }

    /// Whether a fault there is due to another process's guards alone.
    pub fn is_guarded_for_others(&self, address: u64) -> bool {
        let (Guarding { wanted, beside, .. }, byte) =
            (&self.guarding, address..address.saturating_add(1));
        wanted.allows(&byte, libc::PROT_WRITE) && !beside.allows(&byte, libc::PROT_WRITE)
    }

    /// Whether another process's guards would keep the worker from reading this one's memory.
    pub fn is_hidden_by_others(&self) -> bool {
        let Guarding { wanted, beside, .. } = &self.guarding;
        let hides = |it: &Range<u64>| {
            !pages_of(it).intersection(&beside.unreadable).difference(&wanted.unreadable).is_empty()
        };
        !beside.unreadable.is_empty() && self.layout.families.shared.iter().any(hides)
    }

    #[inline]
    pub fn take_guarded_writes(&mut self) -> Option<PageSet> {
        (!self.guarding.written.is_empty()).then(|| std::mem::take(&mut self.guarding.written))
    }

    /// Must come before the worker writes the process's own memory.
    #[inline]
    pub(super) fn prepare_write(&mut self, range: Range<u64>) {
        if !self.guarding.wanted.allows(&range, libc::PROT_WRITE) {
            self.guarding.written = self.guarding.written.union(&pages_of(&range));
        }
        self.lift_guards(range, libc::PROT_WRITE);
    }

    /// Must come before the thread runs.
    pub fn apply_guards(&mut self) -> io::Result<()> {
        let Guarding { wanted, beside, applied, is_behind, .. } = &mut self.guarding;
        if !std::mem::take(is_behind) {
            return Ok(());
        }
        let wanted = &mut wanted.clone();
        wanted.add(beside);
        let read_only = |it: &Guards| it.unwritable.difference(&it.unreadable);
        let freed = applied.unwritable.difference(&wanted.unwritable);
        let changes = [
            (read_only(wanted).difference(&read_only(applied)), libc::PROT_READ),
            (wanted.unreadable.difference(&applied.unreadable), libc::PROT_NONE),
        ];
        std::mem::swap(applied, wanted);
        self.unguard(&freed)?;
        for (pages, protection) in changes {
            pages
                .runs()
                .iter()
                .try_for_each(|run| self.backing.protect(run.clone(), protection))?;
        }
        Ok(())
    }

    /// Must come before the worker uses these addresses in that way, or changes their protection.
    pub(super) fn lift_guards(&mut self, range: Range<u64>, need: i32) {
        if range.is_empty() || self.guarding.applied.allows(&range, need) {
            return;
        }
        let all = self.guarding.applied.unwritable.clone();
        // Lifting them all takes no more of the process's mappings.
        self.lift(&all.intersection(&pages_of(&range)))
            .or_else(|_| self.lift(&all))
            .expect("the worker is out of memory for page tables");
    }

    fn unguard(&mut self, pages: &PageSet) -> io::Result<()> {
        for run in pages.runs() {
            self.backing.protect(run.clone(), Access::PLAIN.protection)?;
            let mut protected =
                self.layout.regions.within(run.clone()).filter(|(_, it)| !it.is_plain());
            protected
                .try_for_each(|(part, access)| self.backing.protect(part, access.protection))?;
        }
        Ok(())
    }

    fn lift(&mut self, pages: &PageSet) -> io::Result<()> {
        self.cpus.stop_all();
        self.guarding.beside = Guards::default();
        self.unguard(pages)?;
        self.guarding.applied.allow(pages, Access::PLAIN.protection);
        self.guarding.is_behind = true;
        Ok(())
    }
}

fn pages_of(range: &Range<u64>) -> PageSet {
    let pages = range.start & !(PAGE_BYTES - 1)..range.end.next_multiple_of(PAGE_BYTES);
    PageSet::from_iter([pages])
}
