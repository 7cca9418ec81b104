//! Sites in order of a score that is not negative.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The highest score comes first, and of equal scores the lowest site.
#[derive(Debug, Default)]
pub struct Queue(BinaryHeap<(u64, Reverse<usize>)>);

impl Queue {
    pub fn push(&mut self, score: f64, site: usize) {
        // The bits of floats that are not negative sort as the floats do.
        self.0.push((score.abs().to_bits(), Reverse(site)));
    }

    pub fn pop(&mut self) -> Option<(f64, usize)> {
        self.0.pop().map(|(score, Reverse(site))| (f64::from_bits(score), site))
    }
}
