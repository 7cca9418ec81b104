//! Tidewater's side of a comparison of moves.

use crate::micro::{
    Bench,
    rig::{Rig, timed},
};
use anyhow::Result;

pub const REPEATS: usize = 3;
pub const SIZES: [(&str, usize); 3] = [("64kib", 64), ("8mib", 8 << 10), ("500mib", 500 << 10)];

/// From asking until a new thread of that size is on the second of the rig's two nodes.
pub fn cold_ms(bench: &Bench, rig: &Rig, kib: usize) -> Result<f64> {
    let launch = bench.launch(1, &format!("probe hold --seed {{seed}} --kib {kib}"))?;
    let job = rig.avoiding(1..2, || rig.hold(&launch))?;
    let (seconds, _) = timed(|| rig.place(job, [0], 1))?;
    rig.cancel(job)?;
    Ok(1e3 * seconds)
}
