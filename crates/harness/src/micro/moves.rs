//! Cold moves, timed as a client sees them: from asking until the threads are there.

use super::{Bench, Results, median, plain, rig::timed};
use anyhow::{Context, Result};
use std::thread;

const SIZES: [(&str, usize, usize); 3] =
    [("64kib", 64, 9), ("8mib", 8 << 10, 9), ("500mib", 500 << 10, 3)];
const STORM_THREADS: u64 = 500;
const STORM_KIB: usize = 8 << 10;
const STORM_STREAMS: usize = 4;
const STORM_REPEATS: usize = 3;

pub fn single(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(2, 2.0)?;
    for (name, kib, repeats) in SIZES {
        let launch = bench.launch(1, &format!("probe hold --seed {{seed}} --kib {kib}"))?;
        let (mut ours, mut paused, mut tcp) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..repeats {
            let job = rig.avoiding(1..2, || rig.hold(&launch))?;
            ours.push(1e3 * timed(|| rig.place(job, [0], 1))?.0);
            let arrivals = rig.client().arrivals(rig.testbed.node_name(1), 0)?;
            paused.push(arrivals.last().context("the node recorded no arrival")?.pause_ms);
            rig.cancel(job)?;
            tcp.push(1e3 * plain::copy_s(1, kib << 10)?);
        }
        results.compare(&format!("move_{name}"), "ms", &ours, "tcp", &tcp);
        results.add(&format!("move_{name}_pause_ms"), median(&paused));
    }
    Ok(())
}

/// From four nodes to four others.
pub fn storm(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = &bench.rig(2 * STORM_STREAMS, 2.0)?;
    let launch =
        bench.launch(STORM_THREADS, &format!("probe hold --seed {{seed}} --kib {STORM_KIB}"))?;
    let ranks = |source: usize| (source as u64..STORM_THREADS).step_by(STORM_STREAMS);
    let (mut ours, mut tcp) = (Vec::new(), Vec::new());
    for _ in 0..STORM_REPEATS {
        let job = rig.avoiding(STORM_STREAMS..2 * STORM_STREAMS, || {
            let job = rig.hold(&launch)?;
            (0..STORM_STREAMS).try_for_each(|source| rig.place(job, ranks(source), source))?;
            Ok(job)
        })?;
        let (seconds, ()) = timed(|| {
            thread::scope(|scope| {
                let orders = (0..STORM_STREAMS).map(|source| {
                    scope.spawn(move || rig.place(job, ranks(source), STORM_STREAMS + source))
                });
                Vec::from_iter(orders).into_iter().try_for_each(|it| it.join().expect("no panic"))
            })
        })?;
        ours.push(seconds);
        rig.cancel(job)?;
        tcp.push(plain::copy_s(
            STORM_STREAMS,
            STORM_THREADS as usize / STORM_STREAMS * (STORM_KIB << 10),
        )?);
    }
    results.compare("move_500_threads", "s", &ours, "tcp", &tcp);
    Ok(())
}
