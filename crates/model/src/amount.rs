//! What a quota counts.

use serde::{Deserialize, Serialize};
use std::ops::{Add, AddAssign, Sub, SubAssign};

/// Threads and memory together. Subtraction stops at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Amount {
    pub threads: u64,
    pub bytes: u64,
}

impl Amount {
    pub const ZERO: Self = Self { threads: 0, bytes: 0 };

    pub fn bytes(bytes: u64) -> Self {
        Self { threads: 0, bytes }
    }

    /// The lesser of each part.
    pub fn at_most(self, other: Self) -> Self {
        self - (self - other)
    }

    /// The greater of each part.
    pub fn at_least(self, other: Self) -> Self {
        self + (other - self)
    }

    pub fn fits_in(self, room: Self) -> bool {
        self.threads <= room.threads && self.bytes <= room.bytes
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            threads: self.threads.saturating_add(other.threads),
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            threads: self.threads.saturating_sub(other.threads),
            bytes: self.bytes.saturating_sub(other.bytes),
        }
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
