//! How a job's remote inputs are cut into ranges, and how a worker asks its node for one.
//!
//! The inputs lie end to end, as if in one file, each from the start of a range. The node fetches a range
//! into a *slot* of its cache's file, which the worker can read.

use crate::checksums::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::objects::RemoteInput;

pub const RANGE_BYTES: u64 = 4 << 20;
/// How many requests a worker may have unanswered.
pub const MOST_REQUESTS: usize = 16;

/// The offsets of each input's bytes.
#[derive(Clone, Debug)]
pub struct RangeMap(Vec<Range<u64>>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeRequest {
    pub range: u64,
    /// The serial of a copy of it that did not match its checksums.
    pub stale: Option<u64>,
    /// Other ranges, which have been read to their ends.
    pub finished: Vec<u64>,
}

/// The node may use the slot again at any time, which the checksums then show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CachedRange {
    pub range: u64,
    pub slot: u64,
    pub serial: u64,
    pub checksums: Vec<u64>,
}

impl RangeMap {
    pub fn new(inputs: &[RemoteInput]) -> Self {
        let mut end = 0_u64;
        let place = |input: &RemoteInput| {
            let start = end.next_multiple_of(RANGE_BYTES);
            end = start + input.object.bytes;
            start..end
        };
        Self(inputs.iter().map(place).collect())
    }

    pub fn offsets(&self, input: usize) -> Option<Range<u64>> {
        self.0.get(input).cloned()
    }

    /// Which input a range is of, and which bytes of that.
    pub fn source(&self, range: u64) -> Option<(usize, Range<u64>)> {
        let start = range.checked_mul(RANGE_BYTES)?;
        let nth = self.0.partition_point(|input| input.end <= start);
        let input = self.0.get(nth)?;
        Some((nth, start - input.start..input.end.min(start + RANGE_BYTES) - input.start))
    }

    /// How many bytes of an input there are in the block at `offset`.
    pub(super) fn block_bytes(&self, offset: u64) -> usize {
        let len = self.source(offset / RANGE_BYTES).map_or(0, |(_, it)| it.end - it.start);
        BLOCK_BYTES.min(len.saturating_sub(offset % RANGE_BYTES) as usize)
    }

    /// The end of the last input that lies within `most_bytes`.
    pub(crate) fn end_within(&self, most_bytes: u64) -> u64 {
        self.0.iter().map(|input| input.end).rfind(|&end| end <= most_bytes).unwrap_or(0)
    }
}
