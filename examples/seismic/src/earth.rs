//! The rock, the shots fired into it, and the noise in it.
//!
//! Everything is a function of the seed and a position, so each rank builds its own part and the
//! parts agree. Sines and exponentials come from `libm`, whose results are the same on every
//! processor. Speeds are in cells per step.

use libm::{expf, sinf};
use std::f32::consts::{PI, TAU};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SLOWEST: f32 = 0.2;
/// The stencil is stable up to 0.55.
pub const FASTEST: f32 = 0.5;

const LAYERS: usize = 6;

/// The sides and the bottom soak up waves over this many cells. The surface reflects them.
const SPONGE_CELLS: usize = 32;

const SHOT_EVERY_STEPS: u64 = 2500;
const WAVELET_PERIOD_STEPS: f32 = 90.0;
const SHOT_DEPTH: usize = 6;
const NOISE: f32 = 1e-4;

pub struct Earth {
    pub width: usize,
    pub height: usize,
    seed: u64,
    /// The depth of each boundary between layers, for each column.
    horizons: Vec<[f32; LAYERS - 1]>,
}

/// The things that are drawn from the seed, which must not repeat one another.
enum Draw {
    Fold,
    Grain,
    Hum,
    Tremor,
}

impl Earth {
    pub fn new(seed: u64, width: usize, height: usize) -> Self {
        let mut earth = Self { width, height, seed, horizons: Vec::new() };
        let horizon = |layer: usize, x: usize| {
            let [phase, folds] = [0, 1].map(|nth| earth.random(Draw::Fold, layer, nth));
            let fold = sinf(TAU * (phase + (1.2 + 0.7 * folds) * x as f32 / width as f32));
            (layer as f32 + 1.0 + 0.3 * fold) * height as f32 / LAYERS as f32
        };
        let horizons = (0..width).map(|x| std::array::from_fn(|layer| horizon(layer, x)));
        earth.horizons = horizons.collect();
        earth
    }

    /// Deeper layers are faster, and all are a little grainy.
    pub fn speed(&self, x: usize, y: usize) -> f32 {
        let layer = self.horizons[x].iter().filter(|depth| **depth < y as f32).count();
        let speed = SLOWEST + (FASTEST - SLOWEST) * layer as f32 / (LAYERS - 1) as f32;
        speed * (1.0 + 0.02 * self.random(Draw::Grain, x, y))
    }

    /// The pressure before the first shot.
    pub fn hum(&self, x: usize, y: usize) -> f32 {
        NOISE * self.random(Draw::Hum, x, y)
    }

    /// Adds what disturbs this row at this step: a faint tremor somewhere, and maybe the shot.
    /// The tremors also keep the field from fading into subnormal numbers, which are slow.
    pub fn disturb(&self, y: usize, step: u64, row: &mut [f32]) {
        let tremor = self.hash(Draw::Tremor, step as usize, y);
        row[tremor as usize % self.width] += NOISE * to_unit(tremor);
        if y == SHOT_DEPTH {
            // A Ricker wavelet.
            let periods = (step % SHOT_EVERY_STEPS) as f32 / WAVELET_PERIOD_STEPS - 1.2;
            let square = (PI * periods) * (PI * periods);
            row[self.width / 2] += (1.0 - 2.0 * square) * expf(-square);
        }
    }

    /// How much of a wave survives a step in this column.
    pub fn column_damping(&self, x: usize) -> f32 {
        damping(x.min(self.width - 1 - x))
    }

    pub fn row_damping(&self, y: usize) -> f32 {
        damping(self.height - 1 - y)
    }

    /// From -1 to 1.
    fn random(&self, draw: Draw, a: usize, b: usize) -> f32 {
        to_unit(self.hash(draw, a, b))
    }

    fn hash(&self, draw: Draw, a: usize, b: usize) -> u64 {
        let words = [draw as u64, a as u64, b as u64].map(u64::to_le_bytes);
        xxh3_64_with_seed(words.as_flattened(), self.seed)
    }
}

fn to_unit(hash: u64) -> f32 {
    (hash >> 32) as i32 as f32 / i32::MAX as f32
}

fn damping(cells_from_edge: usize) -> f32 {
    let depth = SPONGE_CELLS.saturating_sub(cells_from_edge) as f32 / SPONGE_CELLS as f32;
    1.0 - 0.06 * depth * depth
}
