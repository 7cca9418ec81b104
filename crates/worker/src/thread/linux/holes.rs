//! Which pages of a written file `stat` and `lseek` show as holes.
//!
//! Invariant: a hole holds only zeros. Any may be forgotten, since zeros may always pass for data.

use super::{fail, tree::Node};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_model::{Behaviour, PAGE_BYTES, PageSet};

/// They are in the record, and are not charged.
const MOST_FILES: usize = 32;
const MOST_HOLES_IN_A_FILE: usize = 128;

/// By file. What lies past its end means nothing.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Holes(pub BTreeMap<u64, PageSet>);

impl Thread {
    /// This part of the file is zeros that nothing has written.
    pub(super) fn make_hole(&mut self, file: u64, part: Range<u64>) {
        let pages = part.start.next_multiple_of(PAGE_BYTES)..part.end & !(PAGE_BYTES - 1);
        if pages.is_empty()
            || !self.behaves_as(Behaviour::V3)
            || self.may_be_stored_to(file, pages.clone())
        {
            return;
        }
        let old = self.system.additions.holes.0.remove(&file).unwrap_or_default();
        self.keep_holes(file, old.union(&PageSet::from_iter([pages])));
    }

    /// Must come before this part of the file is written, or made writable.
    pub(super) fn fill_holes(&mut self, file: u64, part: Range<u64>) {
        let (len, most) = (self.contents(file).len, i64::MAX as u64);
        self.make_hole(file, len..part.start.min(most));
        if let Some(mut holes) = self.system.additions.holes.0.remove(&file) {
            let pages = part.start.min(most) & !(PAGE_BYTES - 1)
                ..part.end.min(most).next_multiple_of(PAGE_BYTES);
            holes.remove(&PageSet::from_iter([pages]));
            self.keep_holes(file, holes);
        }
    }

    fn keep_holes(&mut self, file: u64, mut holes: PageSet) {
        if holes.runs().len() > MOST_HOLES_IN_A_FILE {
            let least = holes.runs().iter().min_by_key(|it| it.end - it.start).cloned();
            holes.remove(&PageSet::from_iter(least));
        }
        let all = &mut self.system.additions.holes.0;
        all.extend((!holes.is_empty() && all.len() < MOST_FILES).then_some((file, holes)));
    }

    /// In order, and cut off at the file's end.
    fn holes(&self, node: &Node) -> impl Iterator<Item = Range<u64>> {
        let (len, holes) = match node {
            Node::Written(file) => (self.node_len(node), self.system.additions.holes.0.get(file)),
            _ => (0, None),
        };
        holes.into_iter().flat_map(PageSet::runs).map(move |it| it.start.min(len)..it.end.min(len))
    }

    pub(super) fn data_bytes(&self, node: &Node) -> u64 {
        self.node_len(node) - self.holes(node).map(|it| it.end - it.start).sum::<u64>()
    }

    /// Where `SEEK_DATA` or `SEEK_HOLE` leads.
    pub(super) fn seek_by_holes(&self, node: &Node, from: u64, whence: i32) -> Outcome {
        let len = self.node_len(node);
        let next = self.holes(node).find(|it| it.end > from).unwrap_or(len..len);
        match whence {
            _ if from >= len => fail(libc::ENXIO),
            libc::SEEK_HOLE => Ok(next.start.max(from)),
            _ if from < next.start => Ok(from),
            _ if next.end < len => Ok(next.end),
            _ => fail(libc::ENXIO),
        }
    }
}
