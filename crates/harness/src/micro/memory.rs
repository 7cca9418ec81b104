//! Random accesses to a large heap and to a mapped input, beside a native heap in huge pages.

use super::peers::{compile, stdout};
use super::{Bench, Results};
use crate::run::native::field;
use anyhow::{Context, Result};
use std::io::Read;
use std::{fs::File, io, process::Command, time::Duration};
use tidewater_client::Launch;

const INPUT_BYTES: u64 = 1 << 30;
/// A run is timed from 4 s to 8 s, so its checkpoint falls in that time.
const HALF_S: &str = "4";
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);

pub fn random_access(bench: &Bench, results: &mut Results) -> Result<()> {
    let (program, folder) = (compile(bench.mpicc()?, "chase.c", "chase")?, tempfile::tempdir()?);
    let (rig, input) = (bench.rig(2, 1.0)?, folder.path().join("input"));
    io::copy(&mut File::open("/dev/urandom")?.take(INPUT_BYTES), &mut File::create(&input)?)?;
    let time = |text: String| field::<f64>(&text, "visit_ns").context("it printed no time");
    // Whether a file gets huge pages natively depends on its file system, so a heap stands in for it.
    for (kind, native_kind) in [("heap", "heap"), ("input", "heap"), ("update", "update")] {
        let launch = Launch {
            args: vec![kind.into(), HALF_S.into()],
            inputs: Vec::from_iter((kind == "input").then(|| input.clone())),
            checkpoint_every: Some(CHECKPOINT_EVERY),
            ..Launch::new(&program)
        };
        let (mut ours, mut native) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            ours.push(time(rig.stdout(rig.finish(rig.client().start(&launch)?.id)?.id)?)?);
            native.push(time(stdout(Command::new(&program).args([native_kind, "1"]))?)?);
        }
        results.compare(&format!("random_{kind}"), "ns", &ours, "native", &native);
    }
    Ok(())
}
