//! What running on the cluster costs a program that does not move. Times include starting it.

use super::{
    Bench, Results,
    rig::{Rig, timed},
};
use crate::{observe::process, run::native::field};
use anyhow::{Context, Result, ensure};
use std::time::Duration;
use tidewater_client::Launch;

const REPEATS: usize = 3;
const IDLE_THREADS: u64 = 2000;
const PARALLEL_RANKS: u64 = 4;

/// Twelve times as often as by default, so that a short run sees some.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);

/// Each takes about four CPU-seconds a rank for each unit of `length`.
pub(super) fn programs(
    bench: &Bench,
    ranks: u64,
    length: u64,
) -> Result<[(&'static str, Launch); 2]> {
    let align = format!("marrow --seed {{seed}} --mean-kib 8000 --passes {}", 500 * length);
    let seismic = format!(
        "seismic --seed {{seed}} --width 256 --height {} --steps {}",
        2700 * ranks,
        4400 * length
    );
    let inputs = vec![bench.workshop.find("genome.index".as_ref())?];
    Ok([
        ("align", Launch { inputs, ..bench.launch(ranks, &align)? }),
        ("seismic", bench.launch(ranks, &seismic)?),
    ])
}

/// Seconds and the answer. Uploads are not timed.
fn on_cluster(rig: &Rig, launch: &Launch) -> Result<(f64, String)> {
    let submit = rig.client().prepare(launch, &mut |_| ())?;
    let (seconds, info) = timed(|| rig.finish(rig.client().submit(&submit)?.id))?;
    Ok((seconds, field(&rig.stdout(info.id)?, "answer").context("the job printed no answer")?))
}

/// One rank, with its clock reads logged as always.
pub fn against_native(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(2, 2.0)?;
    for (name, launch) in programs(bench, 1, 1)? {
        let (mut ours, mut native) = (Vec::new(), Vec::new());
        for _ in 0..REPEATS {
            let natively = || bench.workshop.run(&launch.program, &launch.args, &launch.inputs, 1);
            let ((native_s, expected), (our_s, answer)) =
                (timed(natively)?, on_cluster(&rig, &launch)?);
            ensure!(
                expected.answer.as_ref() == Some(&answer),
                "{name} gave the wrong answer {answer}"
            );
            ours.push(our_s);
            native.push(native_s);
        }
        results.compare(&format!("compute_{name}"), "s", &ours, "native", &native);
    }
    Ok(())
}

/// One rank on each of four nodes, with and without checkpoints.
pub fn with_checkpoints(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(PARALLEL_RANKS as usize, 1.0)?;
    for (name, never) in programs(bench, PARALLEL_RANKS, 3)? {
        let often = Launch { checkpoint_every: Some(CHECKPOINT_EVERY), ..never.clone() };
        let (mut with, mut without) = (Vec::new(), Vec::new());
        for _ in 0..REPEATS {
            let (plain, saved) = (on_cluster(&rig, &never)?, on_cluster(&rig, &often)?);
            ensure!(plain.1 == saved.1, "checkpoints changed {name}'s answer");
            without.push(plain.0);
            with.push(saved.0);
        }
        results.compare(&format!("checkpointed_{name}"), "s", &with, "never", &without);
    }
    Ok(())
}

/// All that the node and its worker grew by, page tables included.
pub fn idle_threads(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(1, 2.0)?;
    let (cluster, node) = (&rig.testbed.cluster, rig.testbed.node_name(0));
    let memory_bytes = || -> u64 {
        let pids = cluster.pid(node).into_iter().chain(cluster.workers(node));
        let private = pids.filter_map(|pid| process::status_bytes(pid, &["RssAnon", "VmPTE"]));
        private.sum::<u64>() + cluster.pid(node).map_or(0, process::anonymous_file_bytes)
    };
    let before = memory_bytes();
    let launch = bench.launch(IDLE_THREADS, "probe hold --seed 0 --kib 0")?;
    let (seconds, _) = timed(|| rig.hold(&launch))?;
    results.add(
        "idle_thread_kb",
        memory_bytes().saturating_sub(before) as f64 / 1e3 / IDLE_THREADS as f64,
    );
    results.add("start_2000_threads_s", seconds);
    Ok(())
}
