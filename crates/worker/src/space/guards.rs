//! Protects the parts of blocks that the running process has mapped, as it asked.
//!
//! A block is also a file's bytes, which the worker reads and writes for any process. So the worker lifts the guards
//! that are in its way, and puts them back before the thread runs.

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
    applied: Guards,
    is_behind: bool,
}

impl Guards {
    pub fn is_empty(&self) -> bool {
        self.unwritable.is_empty()
    }

    pub fn forbid(&mut self, pages: &PageSet) {
        (self.unwritable, self.unreadable) =
            (self.unwritable.union(pages), self.unreadable.union(pages));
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

    pub fn allows(&self, range: &Range<u64>, need: i32) -> bool {
        let set = if need == libc::PROT_READ { &self.unreadable } else { &self.unwritable };
        let next = set.runs().partition_point(|run| run.end <= range.start);
        set.runs().get(next).is_none_or(|run| run.start >= range.end)
    }

    /// At most so many more of the process's mappings are needed.
    pub(super) fn splits(&self) -> u64 {
        2 * (self.unwritable.runs().len() + self.unreadable.runs().len()) as u64
    }
}

impl Space {
    pub fn set_guards(&mut self, guards: Guards) {
        self.guarding.is_behind = guards != self.guarding.applied;
        self.guarding.wanted = guards;
    }

    /// Must come before the thread runs.
    pub fn apply_guards(&mut self) -> io::Result<()> {
        let Guarding { wanted, applied, is_behind } = &mut self.guarding;
        if !std::mem::take(is_behind) {
            return Ok(());
        }
        let read_only = |it: &Guards| it.unwritable.difference(&it.unreadable);
        let changes = [
            (applied.unwritable.difference(&wanted.unwritable), Access::PLAIN.protection),
            (read_only(wanted).difference(&read_only(applied)), libc::PROT_READ),
            (wanted.unreadable.difference(&applied.unreadable), libc::PROT_NONE),
        ];
        *applied = wanted.clone();
        for (pages, protection) in changes {
            pages
                .runs()
                .iter()
                .try_for_each(|run| self.backing.protect(run.clone(), protection))?;
        }
        Ok(())
    }

    /// Must come before the worker uses these addresses of a block in that way.
    pub(super) fn lift_guards(&mut self, range: Range<u64>, need: i32) {
        if range.is_empty() || self.guarding.applied.allows(&range, need) {
            return;
        }
        let all = self.guarding.applied.unwritable.clone();
        let pages = range.start & !(PAGE_BYTES - 1)..range.end.next_multiple_of(PAGE_BYTES);
        // Lifting them all takes no more of the process's mappings.
        self.lift(&all.intersection(&PageSet::from_iter([pages])))
            .or_else(|_| self.lift(&all))
            .expect("the worker is out of memory for page tables");
    }

    fn lift(&mut self, pages: &PageSet) -> io::Result<()> {
        let plain = Access::PLAIN.protection;
        pages.runs().iter().try_for_each(|run| self.backing.protect(run.clone(), plain))?;
        self.guarding.applied.allow(pages, plain);
        self.guarding.is_behind = true;
        Ok(())
    }
}
