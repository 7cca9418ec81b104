//! How far up its space a job can ever reach, whatever the order of its requests.
//!
//! Suppose that every extent of a class below `c` lies below the address `H`. Above `H` there are
//! then only extents of class `c` or more, each of which fills whole `c`-sized slots. If the job
//! never holds more than `P` bytes in such extents, the request included, one of the first `P / c`
//! slots above `H` is free, and the lowest free slot is no higher. So each class adds at most its
//! `P` to the height, and one slot for alignment.

use crate::{SCATTER_BYTES, SPACE_BYTES};
use tidewater_model::MIN_EXTENT_BYTES;

/// The most that a job holds at any one time.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub threads: u64,
    /// The class of each thread's first extent.
    pub home_bytes: u64,
    /// All other extents together.
    pub grown_bytes: u64,
    /// The largest class that is ever asked for.
    pub largest_bytes: u64,
}

impl Demand {
    /// No extent of this job ever ends further than this from the start of the space.
    pub fn worst_case_bytes(self) -> u64 {
        let homes = self.threads.saturating_mul(self.home_bytes);
        std::iter::successors(Some(MIN_EXTENT_BYTES), |class| class.checked_mul(2))
            .take_while(|&class| class <= self.largest_bytes.max(self.home_bytes))
            .flat_map(|class| {
                [if class <= self.home_bytes { homes } else { 0 }, self.grown_bytes, class]
            })
            .fold(0, u64::saturating_add)
    }

    /// Whether no history within this demand can make a request fail.
    pub fn always_fits(self) -> bool {
        self.worst_case_bytes() <= SPACE_BYTES - SCATTER_BYTES
    }
}
