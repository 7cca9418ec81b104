//! The files that every controller has lost. The list is not saved, so a file is whole again if a disk turns up.

use super::Storage;
use crate::store::{Item, Segment};
use std::ops::Range;
use tidewater_model::Digest;

impl Storage {
    /// Takes in a survey of the disks: what it did not find, and what it is sure is lost, with the bytes left.
    pub fn note_losses(
        &mut self,
        is_missing: impl Fn(Item) -> bool,
        lost: impl Iterator<Item = (Item, u64)>,
    ) {
        // A controller that is away brings back nothing that was lost.
        self.lost.retain(|&item, _| is_missing(item));
        let known = self.lost.len();
        self.lost.extend(lost);
        if self.lost.len() > known {
            tracing::error!("{} stored files are lost; see `tidewater health`", self.lost.len());
        }
    }

    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    pub fn has_lost_upload(&self, digest: Digest) -> bool {
        self.lost.contains_key(&Item::Blob(digest))
    }

    /// Whether any of this part of a job's output is lost.
    pub fn has_lost_output(&self, output: &[Segment], part: Range<u64>) -> bool {
        let mut end = 0;
        output.iter().any(|&segment| {
            let start = end;
            end += segment.len;
            let left_bytes = self.lost.get(&Item::Output(segment));
            left_bytes.is_some_and(|left| part.start.max(start + left) < part.end.min(end))
        })
    }
}
