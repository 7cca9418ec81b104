//! What moves, checkpoints and crashes cost a solver whose ranks all wait for the slowest.

use super::compute::programs;
use super::peers::compile;
use super::rig::{PATIENCE, Rig, timed};
use super::{Bench, Results, median};
use crate::{observe::unix_now, run::native::field};
use anyhow::{Context, Result, ensure};
use std::{thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{JobId, Recovery, api::TenantChange};

const RANKS: u64 = 4;
const LINK_MBIT: u64 = 1000;

fn solver(bench: &Bench, args: &str) -> Result<Launch> {
    let program = compile(bench.mpicc()?, "solver.c", "solver")?;
    let args = format!("0 {args} timed").split(' ').map(String::from).collect();
    Ok(Launch { ranks: RANKS, args, checkpoint_every: None, ..Launch::new(program) })
}

fn large_solver(bench: &Bench) -> Result<Launch> {
    Ok(Launch { checkpoint_every: Some(Duration::from_secs(8)), ..solver(bench, "200 64 700")? })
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

/// All ranks leave four nodes at once: by hand, to as many nodes or to half as many, or as the planner
/// orders when the four are drained. The floor is the busiest link's time.
pub fn moves(bench: &Bench, results: &mut Results) -> Result<()> {
    for (name, ranks, mib, destinations) in [
        ("1_to_a_link", 4, 50, Some(4)),
        ("2_to_a_link", 4, 50, Some(2)),
        ("drained_4", 4, 50, None),
        ("drained_16", 16, 12, None),
    ] {
        let launch = Launch { ranks, ..solver(bench, &format!("{mib} 64 300"))? };
        let rig = &bench.shaped(8, 4.0 / destinations.unwrap_or(4) as f64, LINK_MBIT, &[])?;
        let job = rig.avoiding(4..8, || start(rig, &launch))?;
        let before = rig.client().threads(job)?;
        let leave = |node: usize| match destinations {
            Some(count) => rig.place(job, [node as u64], 4 + node % count),
            None => Ok(rig.client().drain(rig.testbed.node_name(node), PATIENCE).map(drop)?),
        };
        thread::scope(|scope| {
            let movers = Vec::from_iter((0..4).map(|node| scope.spawn(move || leave(node))));
            movers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
        })?;
        let ends = before.into_iter().chain(rig.client().threads(job)?).map(|it| it.node);
        let ends = Vec::from_iter(ends);
        let most = ends.iter().map(|end| ends.iter().filter(|it| *it == end).count()).max();
        let floor_ms = (most.unwrap_or(0) * (mib << 20) * 8) as f64 / LINK_MBIT as f64 / 1e3;
        let lost_ms = figure(rig, job, "lost_ms")?;
        results.compare(&format!("pause_{name}"), "ms", &[lost_ms], "floor", &[floor_ms]);
    }
    Ok(())
}

/// Heaps of 200 MiB, all hot, through three checkpoints.
pub fn stalls(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.shaped(RANKS as usize, 1.0, LINK_MBIT, &[])?;
    let job = start(&rig, &large_solver(bench)?)?;
    for name in ["stall_ms", "lost_ms", "step_us"] {
        results.add(&format!("checkpoints_{name}"), figure(&rig, job, name)?);
    }
    Ok(())
}

/// How late the same solver's lines appear, when each checkpoint takes seconds.
pub fn output_delay(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.shaped(RANKS as usize, 1.0, LINK_MBIT, &[])?;
    let mut launch = large_solver(bench)?;
    launch.args[4] = "talking".into();
    let (job, mut delays_s) = (start(&rig, &launch)?, Vec::new());
    rig.until("the solver to end", || {
        let stdout = rig.stdout(job)?;
        let times = stdout.lines().filter_map(|line| line.strip_prefix("at ")?.parse::<f64>().ok());
        delays_s.extend(times.skip(delays_s.len()).map(|at| unix_now() - at));
        Ok(stdout.contains("answer"))
    })?;
    results.add("output_delay_median_s", median(&delays_s));
    results.add("output_delay_max_s", delays_s.into_iter().fold(0.0, f64::max));
    Ok(())
}

/// The same solver stays on four of six nodes. It runs alone, and then while a borrower takes its first
/// checkpoint and is pushed back by an owner.
pub fn beside_a_handover(bench: &Bench, results: &mut Results) -> Result<()> {
    const BORROWER_THREADS: u64 = 150;
    let rig = bench.shaped(6, 2.0, LINK_MBIT, &[])?;
    for (tenant, weight) in [("solver", 5.0), ("owner", 5.0), ("borrower", 2.0)] {
        let settings = TenantChange { weight: Some(weight), ..TenantChange::default() };
        rig.client().add_tenant(tenant, &settings)?;
    }
    let start_aligner = |tenant: &str, ranks, args: &str| -> Result<JobId> {
        let until = unix_now() + PATIENCE.as_secs_f64();
        let command = format!("marrow --seed {{seed}} --mean-kib 8000 --until {until} {args}");
        let inputs = vec![bench.workshop.find("genome.index".as_ref())?];
        let launch =
            Launch { tenant: Some(tenant.into()), inputs, ..bench.launch(ranks, &command)? };
        Ok(rig.client().start(&launch)?.id)
    };
    let launch = Launch { tenant: Some("solver".into()), ..large_solver(bench)? };
    let start_solver = || -> Result<JobId> {
        // It waits to be placed, so that its own moves are no part of its stalls.
        let mut launch = launch.clone();
        launch.args[0] = (unix_now() + 1.0).to_string();
        let job = rig.client().start(&launch)?.id;
        (0..RANKS).try_for_each(|rank| rig.place(job, [rank], rank as usize))?;
        rig.until("the solver to start", || Ok(rig.stdout(job)?.contains("started"))).map(|()| job)
    };
    let alone = start_solver()?;
    let alone_us = figure(&rig, alone, "step_us")?;
    results.add("alone_stall_ms", figure(&rig, alone, "stall_ms")?);

    let job = start_solver()?;
    let borrower = start_aligner("borrower", BORROWER_THREADS, "--checkpoint")?;
    thread::sleep(Duration::from_secs(12));
    start_aligner("owner", 16, "")?;
    results.add("beside_stall_ms", figure(&rig, job, "stall_ms")?);
    results.add("beside_speed", alone_us / figure(&rig, job, "step_us")?);
    let moves: u64 = rig.client().threads(borrower)?.iter().map(|it| it.moves).sum();
    results.add("borrower_moves", moves as f64);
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
