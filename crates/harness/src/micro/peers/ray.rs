//! A stateful worker changes nodes, timed from asking until it can work again.

use super::{
    moves::{REPEATS, SIZES, cold_ms},
    source, stdout,
};
use crate::{
    micro::{Bench, Results, median},
    run::native::fields,
};
use anyhow::{Context, Result};
use std::{env, process::Command};

const REMEDY: &str = "this needs Ray: `pip install ray numpy`, and if that is in a virtual \
    environment, set TIDEWATER_PYTHON to its python";

pub fn moves(bench: &Bench, results: &mut Results) -> Result<()> {
    let mut python = Command::new(env::var_os("TIDEWATER_PYTHON").unwrap_or("python3".into()));
    python.arg(source("move_actor.py")).arg(REPEATS.to_string());
    let printed = stdout(python.args(SIZES.map(|(_, kib)| kib.to_string()))).context(REMEDY)?;
    let rig = bench.rig(2, 2.0)?;
    for (name, kib) in SIZES {
        let ours = Result::<Vec<f64>>::from_iter((0..REPEATS).map(|_| cold_ms(bench, &rig, kib)))?;
        let ray = |way| {
            Result::<Vec<f64>, _>::from_iter(
                fields(&printed, &format!("{way}_{kib}")).map(str::parse),
            )
        };
        results.compare(&format!("move_{name}"), "ms", &ours, "ray", &ray("fresh")?);
        results.add(&format!("move_{name}_ray_standby_ms"), median(&ray("standby")?));
    }
    Ok(())
}
