//! A stateful worker changes nodes, timed from asking until it can work again.

use super::{source, stdout};
use crate::{
    micro::{Bench, Results, median, rig::timed},
    run::native::fields,
};
use anyhow::{Context, Result};
use std::{env, process::Command};

const REPEATS: usize = 3;
const SIZES: [(&str, usize); 3] = [("64kib", 64), ("8mib", 8 << 10), ("500mib", 500 << 10)];
const REMEDY: &str = "this needs Ray: `pip install ray numpy`, and if that is in a virtual \
    environment, set TIDEWATER_PYTHON to its python";

pub fn moves(bench: &Bench, results: &mut Results) -> Result<()> {
    let mut python = Command::new(env::var_os("TIDEWATER_PYTHON").unwrap_or("python3".into()));
    python.arg(source("move_actor.py")).arg(REPEATS.to_string());
    let printed = stdout(python.args(SIZES.map(|(_, kib)| kib.to_string()))).context(REMEDY)?;
    let rig = bench.rig(2, 2.0)?;
    for (name, kib) in SIZES {
        let launch = bench.launch(1, &format!("probe hold --seed {{seed}} --kib {kib}"))?;
        let mut ours = Vec::new();
        for _ in 0..REPEATS {
            let job = rig.avoiding(1..2, || rig.hold(&launch))?;
            ours.push(1e3 * timed(|| rig.place(job, [0], 1))?.0);
            rig.cancel(job)?;
        }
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
