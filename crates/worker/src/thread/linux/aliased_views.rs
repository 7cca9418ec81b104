//! Keeps a [private view](super::private_views) in step with the stores through a shared mapping of the same pages.
//!
//! The view is a copy, and a store makes no call. So the process has only one of the two open at a time:
//!
//! ```text
//!                  a store through the shared mapping faults
//!   view readable  ─────────────────────────────────────────▶  view hidden
//!   page watched   ◀─────────────────────────────────────────  page writable
//!                  the view faults, or the process traps otherwise: the page is copied
//! ```
//!
//! Invariant: pages are hidden only between a fault and the process's next trap, so no call meets one.

use super::file_copies::{FileCopy, Stores};
use super::tree::Node;
use crate::cpu::Reg;
use crate::thread::{Next, Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::{Behaviour, Exit, PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

/// Each takes mappings. Past this, all are shown again.
const MOST_HIDDEN_RUNS: usize = 64;
const REPEAT: u8 = 0xf3;
/// The forms of `movs` that compilers emit, with the bytes that each moves at a time.
const STRING_MOVES: [(&[u8], u64); 6] = [
    (&[0xa4], 1),
    (&[0xa5], 4),
    (&[0x48, 0xa5], 8),
    (&[REPEAT, 0xa4], 1),
    (&[REPEAT, 0xa5], 4),
    (&[REPEAT, 0x48, 0xa5], 8),
];

#[derive(Default, Serialize, Deserialize)]
pub(super) struct HiddenViews {
    pub pages: PageSet,
    /// The general registers at the last store that faulted, up to the instruction pointer.
    storer: Vec<u64>,
}

impl Thread {
    /// The addresses of blocks at which a store would change what some view shows.
    pub(super) fn aliased_pages(&self) -> PageSet {
        if !self.behaves_as(Behaviour::V4) {
            return PageSet::default();
        }
        let fresh = self.system.additions.private_views.fresh();
        fresh
            .filter_map(|view| self.writable_part(&view))
            .flat_map(|it| it.runs().to_vec())
            .collect()
    }

    /// Where some process may store to the pages that the view shows.
    fn writable_part(&self, view: &FileCopy) -> Option<PageSet> {
        let Node::Written(file) = view.node else { return None };
        let writable = self.writable_addresses(file)?;
        let part = view.offset..view.offset + (view.range.end - view.range.start);
        let pieces = self.state.process.tree.contents[&file].pieces(part).map(|(block, piece)| {
            block.addresses().start + piece.start..block.addresses().start + piece.end
        });
        Some(PageSet::from_iter(pieces).intersection(&writable))
    }

    /// What follows from a fault at `address`, if it is in a watched page or a hidden one.
    pub(in crate::thread) fn on_alias_fault(&mut self, address: u64) -> Option<Next> {
        let start = address & !(PAGE_BYTES - 1);
        let page = start..start.checked_add(PAGE_BYTES)?;
        let page = PageSet::from_iter([page]);
        let is_mirror = self.is_watched_mirror(&page);
        let hidden = &mut self.system.v4.hidden_views;
        let at = &self.state.registers.general()[..=Reg::Rip as usize];
        if !page.intersection(&hidden.pages).is_empty() {
            return Some(Next::ShowViews { is_stuck: hidden.storer == at });
        } else if !is_mirror && page.intersection(self.space.watched()).is_empty() {
            return None;
        } else if hidden.pages.runs().len() >= MOST_HIDDEN_RUNS {
            return Some(Next::ShowViews { is_stuck: false });
        }
        hidden.storer = at.to_vec();
        self.note_store_to_views(&page.runs()[0]);
        self.note_stores_to_mirrors(&page);
        self.outdate_aliases(&page);
        let id = self.system.address_spaces.running.id;
        let stale = self.system.additions.private_views.stale_in(id);
        self.system.v4.hidden_views.pages = stale.union(&self.stale_originals());
        self.update_guards();
        Some(Next::Resume)
    }

    /// The running process stores to these addresses.
    pub(super) fn outdate_aliases(&mut self, pages: &PageSet) {
        let id = self.system.address_spaces.running.id;
        let stored = pages.intersection(self.space.watched());
        for view in Vec::from_iter(self.system.additions.private_views.fresh()) {
            let (Node::Written(file), Some(all)) = (&view.node, self.writable_part(&view)) else {
                continue;
            };
            let own = all.intersection(&stored);
            // Another process reads all of its view again, so that the watch here needs few mappings.
            let changed = if view.address_space == id || own.is_empty() { own } else { all };
            for run in changed.runs() {
                for part in self.offsets_of(*file, run) {
                    let start = view.range.start + (part.start - view.offset);
                    let range = start..start + (part.end - part.start);
                    self.system.additions.private_views.mark_stale(view.address_space, range);
                }
            }
        }
    }

    /// The parts of the file that lie at these addresses.
    fn offsets_of(&self, file: u64, range: &Range<u64>) -> Vec<Range<u64>> {
        let (contents, mut parts) = (&self.state.process.tree.contents[&file], Vec::new());
        for block in contents.blocks.iter().map(|it| it.addresses()) {
            let (start, end) = (block.start.max(range.start), block.end.min(range.end));
            let offset = contents.offset_of(start).filter(|_| start < end);
            parts.extend(offset.map(|it| it..it + (end - start)));
        }
        parts
    }

    #[inline]
    pub(in crate::thread) fn has_hidden_views(&self) -> bool {
        !self.system.v4.hidden_views.pages.is_empty()
    }

    #[cold]
    pub(in crate::thread) fn show_views(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.require(0, u64::MAX)?;
        self.system.v4.hidden_views.pages = PageSet::default();
        self.write_back_mirrors()?;
        self.refresh_views(fx)
    }

    /// The instruction in hand reads a view and stores to the same page's shared mapping, so it would fault
    /// for ever. That is how `memcpy` copies, so the worker does such a copy itself, up to the end of a page.
    pub(in crate::thread) fn copy_between_aliases(&mut self) -> Outcome<()> {
        const DIRECTION_FLAG: u64 = 1 << 10;
        let registers = &self.state.registers;
        let [at, from, to, count] =
            [Reg::Rip, Reg::Rsi, Reg::Rdi, Reg::Rcx].map(|it| registers[it]);
        let starts_with =
            |code: &[u8]| self.space.bytes(at, code.len() as u64).is_ok_and(|it| it == code);
        let is_upwards = registers[Reg::Flags] & DIRECTION_FLAG == 0;
        let found = STRING_MOVES.into_iter().find(|(code, _)| is_upwards && starts_with(code));
        let (code, unit_bytes) = found.ok_or_else(cannot_follow)?;
        let repeats = code[0] == REPEAT;
        // A byte that is stored may be one that is yet to be read, if it lies further on in its page.
        let ahead_bytes = to.wrapping_sub(from).wrapping_sub(1) % PAGE_BYTES + 1;
        let most_bytes =
            ahead_bytes.min(PAGE_BYTES - from % PAGE_BYTES).min(PAGE_BYTES - to % PAGE_BYTES);
        let units = if repeats { count.min((most_bytes / unit_bytes).max(1)) } else { 1 };
        let bytes =
            self.space.bytes(from, units * unit_bytes).map_err(|_| cannot_follow())?.to_vec();
        self.space.put(to, &bytes).map_err(|_| cannot_follow())?;
        let registers = &mut self.state.registers;
        registers[Reg::Rsi] += units * unit_bytes;
        registers[Reg::Rdi] += units * unit_bytes;
        match repeats {
            true => registers[Reg::Rcx] -= units,
            false => registers[Reg::Rip] += code.len() as u64,
        }
        Ok(())
    }
}

impl FileCopy {
    /// Whether it must show the file's changes, or may have to.
    pub(super) fn follows_file(&self) -> bool {
        !matches!(self.stores, Stores::Made | Stores::InDoubt)
    }
}

fn cannot_follow() -> Stop {
    let reason = "one instruction uses two mappings of the same page of a file; \
                  map both with MAP_SHARED and the same protection";
    Stop::Exit(Exit { status: 1, reason: Some(reason.into()) })
}
