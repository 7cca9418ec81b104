//! Which pages of a written file `stat` and `lseek` show as holes.
//!
//! Invariant: a hole holds only zeros. A store makes no call, so what is mapped writable passes for data, and its
//! holes are checked once it no longer is.

use super::{fail, tree::Node};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_model::{Behaviour, Exit, PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

/// What each takes of the worker's own memory and of the record.
const HOLE_BYTES: u64 = 32;
/// This much is part of what a node allows each thread's worker.
const FREE_BYTES: u64 = 64 << 10;
const MOST_FILES_IN_V3: usize = 32;
const MOST_HOLES_IN_A_FILE_IN_V3: usize = 128;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct HolesCharge {
    paid_bytes: u64,
    /// The number of holes has changed since.
    is_outdated: bool,
}

/// By file. What lies past its end means nothing.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Holes(BTreeMap<u64, PageSet>);

impl Thread {
    /// This part of the file is zeros that nothing has written.
    pub(super) fn make_hole(&mut self, file: u64, part: Range<u64>) {
        let pages = part.start.next_multiple_of(PAGE_BYTES)..part.end & !(PAGE_BYTES - 1);
        if pages.is_empty()
            || !self.behaves_as(Behaviour::V3)
            || !self.behaves_as(Behaviour::V4) && self.may_be_stored_to(file, pages.clone())
        {
            return;
        }
        self.change_holes(file, |holes| holes.insert(pages));
    }

    /// Must come before this part of the file is written.
    pub(super) fn fill_holes(&mut self, file: u64, part: Range<u64>) {
        let (len, most) = (self.contents(file).len, i64::MAX as u64);
        self.make_hole(file, len..part.start.min(most));
        if self.system.additions.holes.0.contains_key(&file) {
            let pages = part.start.min(most) & !(PAGE_BYTES - 1)
                ..part.end.min(most).next_multiple_of(PAGE_BYTES);
            self.change_holes(file, |holes| holes.remove(&PageSet::from_iter([pages])));
        }
    }

    /// These addresses of the file have been writable, and are no longer.
    pub(super) fn fill_stored_holes(&mut self, file: u64, range: Range<u64>) {
        let Some(holes) =
            self.system.additions.holes.0.get(&file).filter(|_| self.behaves_as(Behaviour::V4))
        else {
            return;
        };
        let (contents, mut stored) = (&self.state.process.tree.contents[&file], Vec::new());
        let start = contents.offset_of(range.start).expect("a mapped block stays");
        let part = start..start + (range.end - range.start);
        let mapped = PageSet::from_iter([part]);
        for (block, piece) in
            mapped.intersection(holes).runs().iter().flat_map(|it| contents.pieces(it.clone()))
        {
            let base = block.addresses().start;
            let pages = self.space.pages_with_data(block, base + piece.start..base + piece.end);
            stored.extend(
                pages.map(|(at, _)| start + (at - range.start)).map(|it| it..it + PAGE_BYTES),
            );
        }
        self.change_holes(file, |holes| holes.remove(&stored.into()));
    }

    fn change_holes(&mut self, file: u64, change: impl FnOnce(&mut PageSet)) {
        let (is_v4, all) = (self.behaves_as(Behaviour::V4), &mut self.system.additions.holes.0);
        let mut holes = all.remove(&file).unwrap_or_default();
        let count = holes.runs().len();
        change(&mut holes);
        if is_v4 {
            self.system.v4.holes_charge.is_outdated |= holes.runs().len() != count;
        } else if holes.runs().len() > MOST_HOLES_IN_A_FILE_IN_V3 {
            let least = holes.runs().iter().min_by_key(|it| it.end - it.start).cloned();
            holes.remove(&PageSet::from_iter(least));
        }
        all.extend(
            (!holes.is_empty() && (is_v4 || all.len() < MOST_FILES_IN_V3)).then_some((file, holes)),
        );
    }

    /// The file is gone.
    pub(super) fn forget_holes(&mut self, file: u64) {
        self.change_holes(file, |holes| *holes = PageSet::default());
    }

    /// Must come before the thread runs. A write changes holes and may then be tried again, so it cannot pay itself.
    #[inline]
    pub(in crate::thread) fn charge_holes(&mut self, fx: &mut Effects) -> Outcome<()> {
        if !self.system.v4.holes_charge.is_outdated || self.is_locked(super::Lock::Files) {
            return Ok(());
        }
        let count: usize = self.system.additions.holes.0.values().map(|it| it.runs().len()).sum();
        let due_bytes =
            (count as u64 * HOLE_BYTES).saturating_sub(FREE_BYTES).next_multiple_of(PAGE_BYTES);
        let paid_bytes = self.system.v4.holes_charge.paid_bytes;
        match self.afford(due_bytes.saturating_sub(paid_bytes), fx) {
            Err(Stop::Errno(_)) => {
                let reason = format!("out of memory to list the {count} holes in its files");
                return Err(Stop::Exit(Exit { status: 1, reason: Some(reason) }));
            }
            other => other?,
        }
        self.space.add_overhead(due_bytes as i64 - paid_bytes as i64);
        self.system.v4.holes_charge = HolesCharge { paid_bytes: due_bytes, is_outdated: false };
        Ok(())
    }

    /// Those that end after `from`, in order, and cut off at the file's end.
    fn holes(&self, node: &Node, from: u64) -> impl Iterator<Item = Range<u64>> {
        let (len, all, writable) = match *node {
            Node::Written(file) if let Some(all) = self.system.additions.holes.0.get(&file) => {
                (self.node_len(node), all.runs(), self.writable_parts(file))
            }
            _ => (0, &[][..], PageSet::default()),
        };
        let later = &all[all.partition_point(|it| it.end <= from)..];
        let unmapped = later.iter().flat_map(move |it| {
            PageSet::from_iter([it.clone()]).difference(&writable).runs().to_vec()
        });
        unmapped.map(move |it| it.start.min(len)..it.end.min(len)).filter(move |it| it.end > from)
    }

    pub(super) fn data_bytes(&self, node: &Node) -> u64 {
        self.node_len(node) - self.holes(node, 0).map(|it| it.end - it.start).sum::<u64>()
    }

    /// Where `SEEK_DATA` or `SEEK_HOLE` leads.
    pub(super) fn seek_by_holes(&self, node: &Node, from: u64, whence: i32) -> Outcome {
        let len = self.node_len(node);
        let next = self.holes(node, from).next().unwrap_or(len..len);
        match whence {
            _ if from >= len => fail(libc::ENXIO),
            libc::SEEK_HOLE => Ok(next.start.max(from)),
            _ if from < next.start => Ok(from),
            _ if next.end < len => Ok(next.end),
            _ => fail(libc::ENXIO),
        }
    }
}
