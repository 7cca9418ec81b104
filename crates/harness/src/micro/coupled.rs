//! What moves, checkpoints and crashes cost a solver whose ranks all wait for the slowest.

use super::compute::programs;
use super::peers::compile;
use super::rig::{Rig, timed};
use super::{Bench, Results};
use crate::run::native::field;
use anyhow::{Context, Result, ensure};
use std::{thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{JobId, Recovery};

const RANKS: u64 = 4;
const LINK_MBIT: u64 = 1000;

fn solver(bench: &Bench, args: &str) -> Result<Launch> {
    let program = compile(bench.mpicc()?, "solver.c", "solver")?;
    let args = format!("0 {args} timed").split(' ').map(String::from).collect();
    Ok(Launch { ranks: RANKS, args, checkpoint_every: None, ..Launch::new(program) })
}

fn start(rig: &Rig, launch: &Launch) -> Result<JobId> {
    let job = rig.client().start(launch)?.id;
    rig.until("the solver to start", || Ok(rig.stdout(job)?.contains("started")))?;
    Ok(job)
}

fn figure(rig: &Rig, job: JobId, name: &str) -> Result<f64> {
    rig.finish(job)?;
    field(&rig.stdout(job)?, name).with_context(|| format!("it printed no {name}"))
}

/// All ranks move at once, to as many nodes or to half as many. The floor is the busiest link's time.
pub fn moves(bench: &Bench, results: &mut Results) -> Result<()> {
    const MIB: u64 = 50;
    let launch = solver(bench, &format!("{MIB} 64 150"))?;
    for sharing in [1, 2] {
        let rig = bench.shaped(8, sharing as f64, LINK_MBIT, &[])?;
        let job = rig.avoiding(4..8, || start(&rig, &launch))?;
        thread::scope(|scope| {
            let (rig, node) = (&rig, |rank| 4 + (rank / sharing) as usize);
            let movers =
                (0..RANKS).map(|rank| scope.spawn(move || rig.place(job, [rank], node(rank))));
            Vec::from_iter(movers)
                .into_iter()
                .try_for_each(|it| it.join().expect("it does not panic"))
        })?;
        let floor_ms = (sharing * (MIB << 20) * 8) as f64 / LINK_MBIT as f64 / 1e3;
        let lost_ms = figure(&rig, job, "lost_ms")?;
        results.compare(
            &format!("pause_{sharing}_to_a_link"),
            "ms",
            &[lost_ms],
            "floor",
            &[floor_ms],
        );
    }
    Ok(())
}

/// Heaps of 200 MiB, all hot, through three checkpoints.
pub fn stalls(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.shaped(RANKS as usize, 1.0, LINK_MBIT, &[])?;
    let launch =
        Launch { checkpoint_every: Some(Duration::from_secs(8)), ..solver(bench, "200 64 500")? };
    let job = start(&rig, &launch)?;
    for name in ["stall_ms", "lost_ms", "step_us"] {
        results.add(&format!("checkpoints_{name}"), figure(&rig, job, name)?);
    }
    Ok(())
}

/// Both kinds of recovery on two solvers and on the aligner, whose ranks hardly talk,
/// with a worker killed after three seconds.
pub fn crashes(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(RANKS as usize, 1.0)?;
    let tight = ("solver", solver(bench, "18 512 1500")?);
    for (kind, launch) in [tight].into_iter().chain(programs(bench, RANKS, 2)?) {
        let mut answers = Vec::new();
        for (way, recovery) in [("thread", Recovery::Thread), ("job", Recovery::Job)] {
            let every = Some(Duration::from_secs(2));
            let launch =
                Launch { recovery: Some(recovery), checkpoint_every: every, ..launch.clone() };
            for crashes in [false, true] {
                let (seconds, job) = timed(|| {
                    let job = rig.client().start(&launch)?.id;
                    if crashes {
                        thread::sleep(Duration::from_secs(3));
                        rig.kill_a_worker()?;
                    }
                    rig.finish(job).map(|_| job)
                })?;
                answers.push(field::<String>(&rig.stdout(job)?, "answer"));
                let how = if crashes { "crashed" } else { "calm" };
                results.add(&format!("{kind}_by_{way}_{how}_s"), seconds);
            }
        }
        ensure!(answers.windows(2).all(|pair| pair[0] == pair[1]), "answers differ: {answers:?}");
    }
    Ok(())
}
