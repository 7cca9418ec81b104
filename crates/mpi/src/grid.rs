//! Cartesian topologies. Ranks run in row-major order, and are never reordered.

use crate::process::fatal;
use alloc::{vec, vec::Vec};

#[derive(Clone, Copy)]
pub struct Axis {
    pub len: i32,
    pub periodic: bool,
}

#[derive(Clone)]
pub struct Grid(pub Vec<Axis>);

impl Grid {
    pub fn size(&self) -> usize {
        self.0.iter().map(|axis| axis.len as usize).product()
    }

    pub fn coordinates(&self, rank: usize) -> Vec<i32> {
        let (mut coordinates, mut rest) = (vec![0; self.0.len()], rank as i32);
        for (coordinate, axis) in coordinates.iter_mut().zip(&self.0).rev() {
            (*coordinate, rest) = (rest % axis.len, rest / axis.len);
        }
        coordinates
    }

    /// `None` beyond an edge that does not wrap.
    pub fn rank(&self, coordinates: &[i32]) -> Option<i32> {
        self.0.iter().zip(coordinates).try_fold(0, |rank, (axis, &at)| {
            (axis.periodic || (0..axis.len).contains(&at))
                .then(|| rank * axis.len + at.rem_euclid(axis.len))
        })
    }
}

/// Replaces the zeros of `lens`, longest first, so that the grid has `ranks` ranks. Like Open MPI it
/// gives each prime factor to the shortest axis, so that a program is cut up in the same way.
pub fn balance(ranks: i32, lens: &mut [i32]) {
    let fixed: i32 = lens.iter().filter(|&&len| len != 0).product();
    let mut free = vec![1; lens.iter().filter(|&&len| len == 0).count()];
    if fixed < 1 || ranks < 1 || ranks % fixed != 0 || free.is_empty() && ranks != fixed {
        fatal!("{ranks} ranks cannot fill a grid of {lens:?}");
    }
    let (mut rest, mut factors) = (ranks / fixed, Vec::new());
    for factor in 2..=ranks / fixed {
        while rest % factor == 0 {
            factors.push(factor);
            rest /= factor;
        }
    }
    for factor in factors.into_iter().rev() {
        free[0] *= factor;
        free.sort_unstable();
    }
    lens.iter_mut()
        .filter(|len| **len == 0)
        .zip(free.iter().rev())
        .for_each(|(len, new)| *len = *new);
}
