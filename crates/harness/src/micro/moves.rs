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
            tcp.push(1e3 * plain::copy(1, kib << 10)?.seconds);
        }
        results.compare(&format!("move_{name}"), "ms", &ours, "tcp", &tcp);
        results.add(&format!("move_{name}_pause_ms"), median(&paused));
    }
    Ok(())
}

/// One thread of 2 GB between two nodes of ever more cores, against as many plain copies at once.
pub fn large(bench: &Bench, results: &mut Results) -> Result<()> {
    const KIB: usize = 2_000_000_000 >> 10;
    let gigabytes = (KIB << 10) as f64 / 1e9;
    let launch = bench.launch(1, &format!("probe hold --seed {{seed}} --kib {KIB}"))?;
    let all_cores = thread::available_parallelism()?.get();
    for cores in [1, 2, 4, 8].into_iter().filter(|cores| 2 * cores <= all_cores) {
        let rig = bench.pinned_pair(cores)?;
        let [mut ours, mut tcp, mut our_cpu, mut tcp_cpu] = [const { Vec::new() }; 4];
        for _ in 0..3 {
            let job = rig.avoiding(1..2, || rig.hold(&launch))?;
            // The source's worker ends with the move, and takes its count with it.
            let before = rig.nodes_cpu_s();
            ours.push(gigabytes / timed(|| rig.place(job, [0], 1))?.0);
            our_cpu.push((rig.nodes_cpu_s() - before) / gigabytes);
            rig.cancel(job)?;
            let copy = plain::copy(cores, (KIB << 10) / cores)?;
            tcp.push(gigabytes / copy.seconds);
            tcp_cpu.push(copy.cpu_s / gigabytes);
        }
        let name = format!("move_2gb_on_{cores}_cores");
        results.compare(&name, "gb_per_s", &ours, "tcp", &tcp);
        results.compare(&format!("{name}_cpu"), "s_per_gb", &our_cpu, "tcp", &tcp_cpu);
    }
    Ok(())
}

/// The CPU that a thread of 64 KiB costs at both ends, in a crowd. One stays on each node, and so do the workers.
pub fn tiny(bench: &Bench, results: &mut Results) -> Result<()> {
    const THREADS: u64 = 2_000;
    let rig = bench.rig(2, 2.0)?;
    let job = rig.hold(&bench.launch(THREADS + 2, "probe hold --seed {seed} --kib 64")?)?;
    rig.place(job, 0..=THREADS, 0)?;
    rig.place(job, [THREADS + 1], 1)?;
    let (mut cpu_ms, mut per_s) = (Vec::new(), Vec::new());
    for to in [1, 0, 1, 0, 1] {
        let before = rig.cpu_s();
        per_s.push(THREADS as f64 / timed(|| rig.place(job, 0..THREADS, to))?.0);
        cpu_ms.push(1e3 * (rig.cpu_s() - before) / THREADS as f64);
    }
    results.add("tiny_move_cpu_ms", median(&cpu_ms));
    results.add("tiny_moves_per_s", median(&per_s));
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
        tcp.push(
            plain::copy(STORM_STREAMS, STORM_THREADS as usize / STORM_STREAMS * (STORM_KIB << 10))?
                .seconds,
        );
    }
    results.compare("move_500_threads", "s", &ours, "tcp", &tcp);
    Ok(())
}
