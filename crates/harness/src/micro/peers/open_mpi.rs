//! One source against Open MPI over TCP. Logging, TLS and checkpoints are on, and unless a part says
//! otherwise each rank has a node of its own, which declares a machine of its own.

use super::{compile, source, stdout};
use crate::{
    micro::rig::{Rig, timed},
    micro::{Bench, Results},
    observe::unix_now,
    places,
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
    side_by_side(bench, results, &bench.rig(4, 1.0)?, ("exchange", 4), &cases)
}

pub fn ping_pong(bench: &Bench, results: &mut Results) -> Result<()> {
    let cases = [
        ("trip_8b", "named 8 500000"),
        ("trip_8b_wildcard", "wildcard 8 500000"),
        ("trip_8b_timed", "named-timed 8 500000"),
        ("trip_1mib", "named 1048576 10000"),
    ];
    side_by_side(bench, results, &bench.rig(2, 1.0)?, ("exchange", 2), &cases)
}

/// The two nodes declare the same machine, so their workers talk through memory.
pub fn ping_pong_on_one_machine(bench: &Bench, results: &mut Results) -> Result<()> {
    let cases = [("near_8b", "named 8 500000"), ("near_1mib", "named 1048576 10000")];
    side_by_side(bench, results, &bench.pair_on_one_machine()?, ("exchange", 2), &cases)
}

/// Steps of about 3.7 ms, for long enough to span three checkpoints.
pub fn solver<const RANKS: usize>(bench: &Bench, results: &mut Results) -> Result<()> {
    let forms =
        [("plain", "8 2200 untimed"), ("timed", "8 2200 timed"), ("wide", "512 2200 timed")];
    let forms = forms.map(|(form, args)| (format!("solver_{RANKS}_{form}"), format!("18 {args}")));
    let cases = forms.each_ref().map(|(name, args)| (name.as_str(), args.as_str()));
    side_by_side(bench, results, &bench.rig(RANKS, 1.0)?, ("solver", RANKS), &cases)
}

/// The example, and the same sources built on a stand-in for the SDK that calls Open MPI. Times
/// include starting it, and the cluster chooses its kind of recovery.
pub fn seismic<const RANKS: usize>(bench: &Bench, results: &mut Results) -> Result<()> {
    let (manifest, target) = (source("seismic/Cargo.toml"), places::results()?.join("seismic"));
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--release", "--manifest-path"]).arg(manifest);
    stdout(cargo.arg("--target-dir").arg(&target)).context(REMEDY)?;
    let args = format!("--width 256 --height {} --steps 12000", 2700 * RANKS);
    let launch = bench.launch(RANKS as u64, &format!("seismic {args}"))?;
    let launch = Launch { checkpoint_every: Some(CHECKPOINT_EVERY), ..launch };
    let rig = bench.rig(RANKS, 1.0)?;
    let per_step = |(seconds, text): (f64, String)| format!("{text}step_us {}", seconds / 0.012);
    in_turn(
        results,
        &format!("seismic_{RANKS}"),
        || timed(|| rig.stdout(rig.finish(rig.client().start(&launch)?.id)?.id)).map(per_step),
        || {
            let program = target.join("release/seismic");
            timed(|| stdout(mpirun(RANKS).arg(program).args(args.split(' ')))).map(per_step)
        },
    )
}

/// 64 ranks with heavy-tailed work on 16 CPUs. Open MPI has four in a row on each, which yield while
/// they wait. Tidewater places and moves them as it likes, on nodes of one CPU and of four.
pub fn uneven(bench: &Bench, results: &mut Results) -> Result<()> {
    const PIN: &str = r#"exec taskset -c $((OMPI_COMM_WORLD_RANK / 4)) "$@""#;
    let [ours, theirs] = compile_both(bench, "uneven")?;
    let args = ["0".into(), (results.seed % 1_000_000).to_string(), "600".into()];
    let checkpoint_every = Some(CHECKPOINT_EVERY);
    let launch = Launch { ranks: 64, args: args.to_vec(), checkpoint_every, ..Launch::new(ours) };
    for cpus in [1, 4] {
        let (rig, mut best_gain) = (bench.rig(16 / cpus, cpus as f64)?, None);
        in_turn(
            results,
            &format!("uneven_nodes_of_{cpus}"),
            || rig.stdout(rig.finish(rig.client().start(&launch)?.id)?.id),
            || {
                let mut mpirun = mpirun(64);
                mpirun.args(["--mca", "mpi_yield_when_idle", "1", "sh", "-c", PIN, "sh"]);
                stdout(mpirun.arg(&theirs).args(&args))
                    .inspect(|text| best_gain = field::<f64>(text, "best_gain"))
            },
        )?;
        results.add("uneven_ideal_ratio", 1.0 / best_gain.context("it printed no gain")?);
    }
    Ok(())
}

/// For Tidewater, and for Open MPI.
fn compile_both(bench: &Bench, program: &str) -> Result<[std::path::PathBuf; 2]> {
    let source = format!("{program}.c");
    let theirs = compile(Command::new("mpicc.openmpi"), &source, &format!("{program}-open-mpi"));
    Ok([compile(bench.mpicc()?, &source, program)?, theirs.context(REMEDY)?])
}

fn side_by_side(
    bench: &Bench,
    results: &mut Results,
    rig: &Rig,
    (program, ranks): (&str, usize),
    cases: &[(&str, &str)],
) -> Result<()> {
    let ([ours, theirs], nodes) = (compile_both(bench, program)?, Vec::from_iter(0..ranks));
    cases.iter().try_for_each(|(name, args)| {
        in_turn(
            results,
            name,
            || on_cluster(rig, &ours, &nodes, args),
            || stdout(mpirun(ranks).arg(&theirs).arg("0").args(args.split(' '))),
        )
    })
}

/// Each closure runs the program once, and returns what it printed.
fn in_turn(
    results: &mut Results,
    name: &str,
    mut ours: impl FnMut() -> Result<String>,
    mut theirs: impl FnMut() -> Result<String>,
) -> Result<()> {
    let mut times = [Vec::new(), Vec::new()];
    for _ in 0..REPEATS {
        let printed = [ours()?, theirs()?];
        let [our_answer, answer] = printed.each_ref().map(|it| field::<String>(it, "answer"));
        ensure!(our_answer == answer, "{name} gave {our_answer:?}, and Open MPI {answer:?}");
        for (times, text) in times.iter_mut().zip(printed) {
            times.push(field(&text, "step_us").context("it printed no time")?);
        }
    }
    results.compare(name, "us", &times[0], "open_mpi", &times[1]);
    let ratios = times[0].iter().zip(&times[1]).map(|(ours, theirs)| ours / theirs);
    results.add(&format!("{name}_worst_ratio"), ratios.fold(0.0, f64::max));
    Ok(())
}

/// `nodes` has each rank's node.
pub fn on_cluster(rig: &Rig, program: &Path, nodes: &[usize], args: &str) -> Result<String> {
    let at = unix_now() + TIME_TO_PLACE_S;
    let args = format!("{at} {args}").split(' ').map(String::from).collect();
    let (ranks, checkpoint_every) = (nodes.len() as u64, Some(CHECKPOINT_EVERY));
    let job =
        rig.client().start(&Launch { ranks, args, checkpoint_every, ..Launch::new(program) })?.id;
    (0..).zip(nodes).try_for_each(|(rank, &node)| rig.place(job, [rank], node))?;
    ensure!(unix_now() < at, "placing the ranks took over {TIME_TO_PLACE_S} s");
    rig.finish(job)?;
    rig.stdout(job)
}

fn mpirun(ranks: usize) -> Command {
    let mut mpirun = Command::new("mpirun.openmpi");
    mpirun.args(["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]);
    for setting in ["pml ob1", "btl self,tcp", "btl_tcp_if_include lo", "oob_tcp_if_include lo"] {
        mpirun.arg("--mca").args(setting.split(' '));
    }
    mpirun.args(["-n", &ranks.to_string()]);
    mpirun
}
