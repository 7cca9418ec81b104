//! One rank's rows of the wavefield, and the stencil that advances them.
//!
//! ```text
//!   halo      copies of the rows above, or zeros at the surface
//!   edge      ┐ sent to the neighbour above
//!   interior  │ this slab's own rows, with zeros on either side
//!   edge      ┘ sent to the neighbour below
//!   halo
//! ```
//!
//! Each cell's arithmetic is the same whichever slab it is in, so the result is too, bit for bit.

use crate::earth::Earth;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The second derivative to eighth order: the centre's weight, then each distance's.
const WEIGHTS: [f32; 5] = [-205.0 / 72.0, 8.0 / 5.0, -1.0 / 5.0, 8.0 / 315.0, -1.0 / 560.0];
const REACH: usize = WEIGHTS.len() - 1;

/// A slab's two edges must not overlap.
pub const LEAST_ROWS: usize = 2 * REACH;

#[derive(Clone, Copy)]
pub enum Edge {
    Top,
    Bottom,
}

pub struct Slab<'a> {
    earth: &'a Earth,
    pub rows: Range<usize>,
    /// The pressure at this step.
    now: Vec<f32>,
    /// The pressure at the step before, which is overwritten with that at the step after.
    other: Vec<f32>,
    speed_squared: Vec<f32>,
    column_damping: Vec<f32>,
    /// Scratch space for one row.
    laplacian: Vec<f32>,
}

impl<'a> Slab<'a> {
    pub fn new(earth: &'a Earth, rows: Range<usize>) -> Self {
        let cells = rows.clone().flat_map(|y| (0..earth.width).map(move |x| (x, y)));
        let mut slab = Self {
            earth,
            now: vec![0.0; (rows.len() + 2 * REACH) * (earth.width + 2 * REACH)],
            other: Vec::new(),
            speed_squared: cells.map(|(x, y)| earth.speed(x, y)).map(|c| c * c).collect(),
            column_damping: (0..earth.width).map(|x| earth.column_damping(x)).collect(),
            laplacian: vec![0.0; earth.width],
            rows,
        };
        for y in slab.rows.start.saturating_sub(REACH)..earth.height.min(slab.rows.end + REACH) {
            let start = slab.start_of(y);
            (0..earth.width).for_each(|x| slab.now[start + x] = earth.hum(x, y));
        }
        slab.other = slab.now.clone();
        slab
    }

    pub fn cells(&self) -> usize {
        self.speed_squared.len()
    }

    pub fn row(&self, y: usize) -> &[f32] {
        &self.now[self.start_of(y)..][..self.earth.width]
    }

    pub fn advance_edges(&mut self, step: u64) {
        let Range { start, end } = self.rows;
        (start..start + REACH).chain(end - REACH..end).for_each(|y| self.advance(y, step));
    }

    pub fn advance_interior(&mut self, step: u64) {
        (self.rows.start + REACH..self.rows.end - REACH).for_each(|y| self.advance(y, step));
    }

    /// An edge that has just been advanced.
    pub fn edge(&self, edge: Edge) -> Vec<u8> {
        to_bytes(&self.other[self.band(edge, REACH)])
    }

    /// Takes the facing edge of the neighbour on this side.
    pub fn set_halo(&mut self, edge: Edge, bytes: &[u8]) {
        let halo = self.band(edge, 0);
        for (cell, bytes) in self.other[halo].iter_mut().zip(bytes.as_chunks().0) {
            *cell = f32::from_le_bytes(*bytes);
        }
    }

    pub fn finish_step(&mut self) {
        std::mem::swap(&mut self.now, &mut self.other);
    }

    /// A sum over rows, so the slabs' digests add up to the same however the rows are divided.
    pub fn digest(&self) -> u64 {
        let hash = |y: usize| xxh3_64_with_seed(&to_bytes(self.row(y)), y as u64);
        self.rows.clone().map(hash).fold(0, u64::wrapping_add)
    }

    fn advance(&mut self, y: usize, step: u64) {
        let (width, stride, start) = (self.earth.width, self.stride(), self.start_of(y));
        laplacian(&self.now, start, stride, &mut self.laplacian);
        let now = &self.now[start..][..width];
        let other = &mut self.other[start..][..width];
        let laplacian = &self.laplacian[..width];
        let speed_squared = &self.speed_squared[(y - self.rows.start) * width..][..width];
        let column_damping = &self.column_damping[..width];
        let row_damping = self.earth.row_damping(y);
        // Leapfrog: next = 2 now - previous + speed² ∇² now.
        for x in 0..width {
            let damping = column_damping[x] * row_damping;
            other[x] =
                damping * (2.0 * now[x] - damping * other[x] + speed_squared[x] * laplacian[x]);
        }
        self.earth.disturb(y, step, other);
    }

    fn stride(&self) -> usize {
        self.earth.width + 2 * REACH
    }

    fn start_of(&self, y: usize) -> usize {
        (y + REACH - self.rows.start) * self.stride() + REACH
    }

    /// As many whole rows as the stencil reaches, `inset` rows in from one end of the storage.
    fn band(&self, edge: Edge, inset: usize) -> Range<usize> {
        let first = match edge {
            Edge::Top => inset,
            Edge::Bottom => self.rows.len() + REACH - inset,
        };
        first * self.stride()..(first + REACH) * self.stride()
    }
}

/// Computes ∇² for the row of `field` that begins at `start`.
fn laplacian(field: &[f32], start: usize, stride: usize, out: &mut [f32]) {
    // Slices of one known length let the compiler drop its checks and vectorise.
    let width = out.len();
    let from = |start: usize| &field[start..][..width];
    out.iter_mut().zip(from(start)).for_each(|(out, here)| *out = 2.0 * WEIGHTS[0] * here);
    for (by, weight) in WEIGHTS.iter().enumerate().skip(1) {
        let (left, right) = (from(start - by), from(start + by));
        let (up, down) = (from(start - by * stride), from(start + by * stride));
        for x in 0..width {
            out[x] += weight * (left[x] + right[x] + up[x] + down[x]);
        }
    }
}

fn to_bytes(cells: &[f32]) -> Vec<u8> {
    cells.iter().flat_map(|cell| cell.to_le_bytes()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::earth::SLOWEST;

    fn solve<'a>(earth: &'a Earth, cuts: &[usize], steps: u64) -> Vec<Slab<'a>> {
        let mut slabs: Vec<_> =
            cuts.windows(2).map(|cut| Slab::new(earth, cut[0]..cut[1])).collect();
        for step in 0..steps {
            slabs.iter_mut().for_each(|slab| slab.advance_edges(step));
            for below in 1..slabs.len() {
                let (down, up) =
                    (slabs[below - 1].edge(Edge::Bottom), slabs[below].edge(Edge::Top));
                slabs[below].set_halo(Edge::Top, &down);
                slabs[below - 1].set_halo(Edge::Bottom, &up);
            }
            slabs.iter_mut().for_each(|slab| slab.advance_interior(step));
            slabs.iter_mut().for_each(Slab::finish_step);
        }
        slabs
    }

    #[test]
    fn the_answer_does_not_depend_on_how_the_rows_are_divided() {
        let earth = Earth::new(3, 80, 90);
        let answer = |cuts: &[usize]| {
            solve(&earth, cuts, 300).iter().map(Slab::digest).fold(0, u64::wrapping_add)
        };
        assert_eq!(answer(&[0, 90]), answer(&[0, 8, 31, 82, 90]));
    }

    #[test]
    fn the_wave_travels_at_the_speed_of_the_rock() {
        let earth = Earth::new(3, 300, 1200);
        let crest = |steps| {
            let slab = solve(&earth, &[0, 200], steps).remove(0);
            (0..200).max_by(|a, b| slab.row(*a)[150].total_cmp(&slab.row(*b)[150])).unwrap()
        };
        let travelled = (crest(600) - crest(300)) as f32;
        assert!((travelled - 300.0 * SLOWEST).abs() <= 2.0, "{travelled} cells");
    }
}
