//! One source against Open MPI over TCP. Each rank has a node of its own, and logging and TLS are on.

use super::{compile, stdout};
use crate::{
    micro::{Bench, Results, rig::Rig},
    observe::unix_now,
    run::native::field,
};
use anyhow::{Context, Result, ensure};
use std::{path::Path, process::Command, time::Duration};
use tidewater_client::Launch;

const REPEATS: usize = 3;
const TIME_TO_PLACE_S: f64 = 1.0;
const CHECKPOINT_EVERY: Duration = Duration::from_millis(2500);
const REMEDY: &str = "this needs Open MPI: apt install openmpi-bin libopenmpi-dev";

pub fn halo(bench: &Bench, results: &mut Results) -> Result<()> {
    let cases = [
        ("halo_2048", "halo 2048 200"),
        ("halo_1024", "halo 1024 1000"),
        ("halo_256", "halo 256 4000"),
        ("halo_1024_timed", "halo-timed 1024 500"),
    ];
    side_by_side(bench, results, "exchange", 4, &cases)
}

pub fn ping_pong(bench: &Bench, results: &mut Results) -> Result<()> {
    let cases = [
        ("trip_8b", "named 8 10000"),
        ("trip_64kib", "named 65536 2000"),
        ("trip_1mib", "named 1048576 200"),
        ("trip_8b_wildcard", "wildcard 8 1000"),
    ];
    side_by_side(bench, results, "exchange", 2, &cases)
}

/// Steps of about 3.7 ms, for long enough to span three checkpoints.
pub fn solver(bench: &Bench, results: &mut Results) -> Result<()> {
    for ranks in [4, 16] {
        let forms =
            [("plain", "8 2000 untimed"), ("timed", "8 2000 timed"), ("wide", "512 2000 timed")];
        let forms =
            forms.map(|(form, args)| (format!("solver_{ranks}_{form}"), format!("18 {args}")));
        let cases = forms.each_ref().map(|(name, args)| (name.as_str(), args.as_str()));
        side_by_side(bench, results, "solver", ranks, &cases)?;
    }
    Ok(())
}

fn side_by_side(
    bench: &Bench,
    results: &mut Results,
    program: &str,
    ranks: u64,
    cases: &[(&str, &str)],
) -> Result<()> {
    let source = format!("{program}.c");
    let theirs = compile(Command::new("mpicc.openmpi"), &source, &format!("{program}-open-mpi"));
    let (theirs, ours) = (theirs.context(REMEDY)?, compile(bench.mpicc()?, &source, program)?);
    let rig = bench.rig(ranks as usize, 1.0)?;
    for (name, args) in cases {
        let mut times = [Vec::new(), Vec::new()];
        for _ in 0..REPEATS {
            let printed =
                [on_cluster(&rig, &ours, ranks, args)?, under_mpirun(&theirs, ranks, args)?];
            let [our_answer, answer] = printed.each_ref().map(|it| field::<String>(it, "answer"));
            ensure!(our_answer == answer, "{name} gave {our_answer:?}, and Open MPI {answer:?}");
            for (times, text) in times.iter_mut().zip(printed) {
                times.push(field(&text, "step_us").context("it printed no time")?);
            }
        }
        results.compare(name, "us", &times[0], "open_mpi", &times[1]);
        let ratios = times[0].iter().zip(&times[1]).map(|(ours, theirs)| ours / theirs);
        results.add(&format!("{name}_worst_ratio"), ratios.fold(0.0, f64::max));
    }
    Ok(())
}

fn on_cluster(rig: &Rig, program: &Path, ranks: u64, args: &str) -> Result<String> {
    let at = unix_now() + TIME_TO_PLACE_S;
    let args = format!("{at} {args}").split(' ').map(String::from).collect();
    let job = rig
        .client()
        .start(&Launch {
            ranks,
            args,
            checkpoint_every: Some(CHECKPOINT_EVERY),
            ..Launch::new(program)
        })?
        .id;
    (0..ranks).try_for_each(|rank| rig.place(job, [rank], rank as usize))?;
    ensure!(unix_now() < at, "placing the ranks took over {TIME_TO_PLACE_S} s");
    rig.finish(job)?;
    rig.stdout(job)
}

fn under_mpirun(program: &Path, ranks: u64, args: &str) -> Result<String> {
    let mut mpirun = Command::new("mpirun.openmpi");
    mpirun.args(["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]);
    for setting in ["pml ob1", "btl self,tcp", "btl_tcp_if_include lo", "oob_tcp_if_include lo"] {
        mpirun.arg("--mca").args(setting.split(' '));
    }
    stdout(mpirun.args(["-n", &ranks.to_string()]).arg(program).arg("0").args(args.split(' ')))
}
