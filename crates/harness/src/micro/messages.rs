//! An eight-byte round trip from a named sender.

use super::peers::{compile, on_cluster};
use super::{Bench, Results, median, plain, rig::Rig};
use crate::{observe::unix_now, run::native::field};
use anyhow::{Context, Result, ensure};

const REPEATS: usize = 3;
const NEAR_TRIPS: u32 = 500_000;
const FAR_TRIPS: u32 = 20_000;
const TIME_TO_PLACE_S: f64 = 2.0;

pub fn round_trips(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(2, 1.0)?;
    let (mut near, mut far, mut tcp) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..REPEATS {
        near.push(round_trip_us(bench, &rig, 0, NEAR_TRIPS)?);
        far.push(round_trip_us(bench, &rig, 1, FAR_TRIPS)?);
        tcp.push(plain::round_trip_us(FAR_TRIPS)?);
    }
    results.add("round_trip_in_worker_us", median(&near));
    results.compare("round_trip_across_nodes", "us", &far, "tcp", &tcp);
    Ok(())
}

fn round_trip_us(bench: &Bench, rig: &Rig, second_node: usize, trips: u32) -> Result<f64> {
    let at = unix_now() + TIME_TO_PLACE_S;
    let launch = bench.launch(2, &format!("probe ping-pong --trips {trips} --at {at}"))?;
    let job = rig.client().start(&launch)?.id;
    rig.place(job, [0], 0)?;
    rig.place(job, [1], second_node)?;
    ensure!(unix_now() < at, "placing two threads took over {TIME_TO_PLACE_S} s");
    let moves = rig.client().job(job)?.moves;
    ensure!(rig.finish(job)?.moves <= moves, "the planner moved the pair while it was being timed");
    field(&rig.stdout(job)?, "round_trip_us").context("the job printed no time")
}

/// Sixteen ranks on four nodes of 1 Gbit/s: four in a row on each, or dealt out in turn.
pub fn collectives(bench: &Bench, results: &mut Results) -> Result<()> {
    let program = compile(bench.mpicc()?, "exchange.c", "exchange")?;
    let rig = bench.shaped(4, 2.0, 1000, &[])?;
    for (order, stride) in [("in_rows", 4), ("dealt", 1)] {
        let nodes = Vec::from_iter((0..16).map(|rank| rank / stride % 4));
        for (name, args) in [
            ("allreduce_8b", "allreduce 8 10000"),
            ("allgather_8b", "allgather 8 10000"),
            ("bcast_8kib", "bcast 8192 3000"),
            ("allreduce_1mib", "allreduce 1048576 50"),
            ("allgather_64kib", "allgather 65536 100"),
            ("bcast_1mib", "bcast 1048576 100"),
        ] {
            let step_us = field(&on_cluster(&rig, &program, &nodes, args)?, "step_us");
            results.add(&format!("{name}_{order}_us"), step_us.context("it printed no time")?);
        }
    }
    Ok(())
}
