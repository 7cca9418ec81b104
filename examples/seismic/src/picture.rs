//! Draws pressure in red and blue over the rock's layers in grey.

use crate::{
    earth::{Earth, FASTEST, SLOWEST},
    slab::Slab,
};
use std::{fs::File, io::BufWriter, path::Path};

const MOST_PIXELS_A_SIDE: usize = 2048;

/// The pressure that is drawn at half strength.
const HALF_PRESSURE: f32 = 0.03;

const COMPRESSION: [f32; 3] = [190.0, 20.0, 30.0];
const RAREFACTION: [f32; 3] = [20.0, 70.0, 170.0];

pub struct Picture<'a> {
    earth: &'a Earth,
    cells_a_pixel: usize,
}

impl<'a> Picture<'a> {
    pub fn of(earth: &'a Earth) -> Self {
        Self { earth, cells_a_pixel: earth.width.max(earth.height).div_ceil(MOST_PIXELS_A_SIDE) }
    }

    /// The slab's strip of the picture, in RGB.
    pub fn draw(&self, slab: &Slab) -> Vec<u8> {
        let mut pixels = Vec::new();
        for y in slab.rows.clone().filter(|y| y % self.cells_a_pixel == 0) {
            for (x, pressure) in slab.row(y).iter().enumerate().step_by(self.cells_a_pixel) {
                pixels.extend(colour(*pressure, self.earth.speed(x, y)));
            }
        }
        pixels
    }

    /// Writes all the strips, from the top down.
    pub fn save(&self, pixels: &[u8], path: &Path) -> anyhow::Result<()> {
        let [width, height] = [self.earth.width, self.earth.height]
            .map(|cells| cells.div_ceil(self.cells_a_pixel) as u32);
        let mut encoder = png::Encoder::new(BufWriter::new(File::create(path)?), width, height);
        encoder.set_color(png::ColorType::Rgb);
        let mut writer = encoder.write_header()?;
        writer.write_image_data(pixels)?;
        Ok(writer.finish()?)
    }
}

fn colour(pressure: f32, speed: f32) -> [u8; 3] {
    let rock = 245.0 - 70.0 * (speed - SLOWEST) / (FASTEST - SLOWEST);
    let strength = pressure.abs() / (pressure.abs() + HALF_PRESSURE);
    let ink = if pressure > 0.0 { COMPRESSION } else { RAREFACTION };
    ink.map(|ink| (rock + strength * (ink - rock)) as u8)
}
