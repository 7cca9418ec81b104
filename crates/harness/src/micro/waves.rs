//! Many busy threads moved at once by hand, over shaped links: a handover without the planner.

use super::{
    Bench, Results,
    rig::{Rig, timed},
};
use crate::figures::percentile;
use crate::observe::{drop_from_page_cache, unix_now};
use anyhow::Result;
use std::{ops::Range, thread, time::Duration};
use tidewater_model::{JobId, api::ArrivalInfo};

const CORE: Range<usize> = 0..2;
const OUTER: Range<usize> = 2..6;
const NODE_CPUS: f64 = 0.5;

/// Threads like the borrower's go out from two nodes to four, cold, and come back to their checkpoints.
pub fn cold_and_warm(bench: &Bench, results: &mut Results) -> Result<()> {
    const THREADS: u64 = 400;
    const SIZES: &str = "--mean-kib 8000 --largest-kib 262144";
    for link_mbit in [1_000, 10_000] {
        let rig = bench.shaped(OUTER.end, NODE_CPUS, link_mbit, &[])?;
        let job = churn(bench, &rig, THREADS, &format!("{SIZES} --checkpoint"))?;
        for (name, to) in [("cold", OUTER), ("warm", CORE)] {
            drop_from_page_cache(&rig.testbed.cluster.layout().dir);
            let wave = Wave::send(&rig, job, THREADS, to)?;
            wave.report(&format!("{name}_wave_at_{}gbit", link_mbit / 1000), link_mbit, results);
        }
    }
    Ok(())
}

/// Large threads that rewrite all their memory go out from two nodes to four, and back.
pub fn hot(bench: &Bench, results: &mut Results) -> Result<()> {
    const THREADS: u64 = 8;
    const LINK_MBIT: u64 = 1_000;
    let rig = bench.shaped(OUTER.end, 2.0 * NODE_CPUS, LINK_MBIT, &[])?;
    let job = churn(bench, &rig, THREADS, "--mean-kib 490000 --rewritten-percent 100")?;
    for (name, to) in [("hot_out", OUTER), ("hot_back", CORE)] {
        let wave = Wave::send(&rig, job, THREADS, to)?;
        wave.report(name, LINK_MBIT, results);
        let ratios = wave.arrivals.iter().map(|it| it.sent_bytes as f64 / it.size_bytes as f64);
        results.add(&format!("{name}_most_sent"), ratios.fold(0.0, f64::max));
    }
    Ok(())
}

/// A node is drained, and nobody is told that one of the five receivers has a fiftieth of its link.
pub fn slow_receiver(bench: &Bench, results: &mut Results) -> Result<()> {
    const NODES: usize = 6;
    const THREADS: u64 = 600;
    const LINK_BITS_PER_S: u64 = 1_000_000_000;
    let rig = bench.shaped(NODES, NODE_CPUS, LINK_BITS_PER_S / 1_000_000, &[])?;
    let until = unix_now() + 3600.0;
    let churn =
        bench.launch(THREADS, &format!("churn --seed {{seed}} --until {until} --mean-kib 8000"))?;
    let (job, source) = (rig.hold(&churn)?, rig.testbed.node_name(0));
    let threads = rig.client().threads(job)?.into_iter();
    let bytes: u64 =
        threads.filter(|it| it.node.as_deref() == Some(source)).map(|it| it.memory_bytes).sum();
    rig.testbed.reshape(1, LINK_BITS_PER_S / 50)?;
    let is_empty = || Ok(rig.client().drain(source, Duration::from_secs(1))?.threads_left == 0);
    let (seconds, ()) = timed(|| rig.until("the node to be empty", is_empty))?;
    let floor_s = bytes as f64 * 8.0 / LINK_BITS_PER_S as f64;
    results.compare("drain_with_a_slow_receiver", "s", &[seconds], "floor", &[floor_s]);
    Ok(())
}

/// Starts the threads on the core, evenly.
fn churn(bench: &Bench, rig: &Rig, threads: u64, args: &str) -> Result<JobId> {
    let command = format!("churn --seed {{seed}} --until {} {args}", unix_now() + 3600.0);
    let launch = bench.launch(threads, &command)?;
    rig.avoiding(OUTER, || {
        let job = rig.hold(&launch)?;
        deal(rig, job, threads, CORE)?;
        let whole = |node| Ok(rig.client().arrivals(rig.testbed.node_name(node), 0)?.len() as u64);
        rig.until("the threads to have all their pages", || {
            Ok(CORE.map(whole).sum::<Result<u64>>()? >= rig.client().job(job)?.moves)
        })?;
        Ok(job)
    })
}

/// Every node sends to every node of `to`, whether those are the core or the others.
fn deal(rig: &Rig, job: JobId, threads: u64, to: Range<usize>) -> Result<()> {
    let stride = if to == CORE { 1 } else { CORE.len() };
    let home = &|rank: u64| to.start + rank as usize / stride % to.len();
    thread::scope(|scope| {
        let order = |node| {
            scope.spawn(move || rig.place(job, (0..threads).filter(|&it| home(it) == node), node))
        };
        let orders = Vec::from_iter(to.clone().map(order));
        orders.into_iter().try_for_each(|it| it.join().expect("no panic"))
    })
}

struct Wave {
    asked_at: f64,
    arrivals: Vec<ArrivalInfo>,
    /// The full size of the threads that use the busiest link.
    tightest_bytes: u64,
    /// What the nodes' own processes used meanwhile.
    nodes_cpu_s: f64,
}

impl Wave {
    /// Returns once every thread has all its pages.
    fn send(rig: &Rig, job: JobId, threads: u64, to: Range<usize>) -> Result<Self> {
        let (asked_at, cpu_before_s, mut arrivals) = (unix_now(), rig.nodes_cpu_s(), Vec::new());
        deal(rig, job, threads, to.clone())?;
        rig.until("every thread to be whole", || {
            arrivals.clear();
            for node in to.clone() {
                arrivals.extend(rig.client().arrivals(rig.testbed.node_name(node), 0)?);
            }
            arrivals.retain(|it| it.landed_at > asked_at);
            Ok(arrivals.len() as u64 >= threads)
        })?;
        let nodes_cpu_s = rig.nodes_cpu_s() - cpu_before_s;
        let on_link = |node: usize| {
            let name = rig.testbed.node_name(node);
            let mut arrived = rig.client().arrivals(name, 0)?;
            arrived.retain(|it| it.landed_at > asked_at);
            let left = arrivals.iter().filter(|it| it.from == name);
            Ok(left.chain(&arrived).map(|it| it.size_bytes).sum::<u64>())
        };
        let tightest_bytes =
            CORE.map(on_link).try_fold(0, |most, it: Result<_>| it.map(|it| it.max(most)))?;
        Ok(Self { asked_at, arrivals, tightest_bytes, nodes_cpu_s })
    }

    fn report(&self, name: &str, link_mbit: u64, results: &mut Results) {
        let sum = |of: fn(&ArrivalInfo) -> u64| self.arrivals.iter().map(of).sum::<u64>() as f64;
        let bytes = sum(|it| it.size_bytes);
        let floor_s = self.tightest_bytes as f64 * 8.0 / (link_mbit as f64 * 1e6);
        let seconds =
            self.arrivals.iter().map(|it| it.landed_at - self.asked_at).fold(0.0, f64::max);
        let small = self.arrivals.iter().filter(|it| it.size_bytes <= 8 << 20);
        let longest_ms = self.arrivals.iter().map(|it| it.pause_ms).fold(0.0, f64::max);
        results.compare(name, "s", &[seconds], "floor", &[floor_s]);
        let resident = self.arrivals.iter().filter_map(|it| it.resident_at);
        results.add(&format!("{name}_resident_s"), resident.fold(0.0, f64::max) - self.asked_at);
        results.add(&format!("{name}_sent"), sum(|it| it.sent_bytes) / bytes);
        results.add(&format!("{name}_node_cpu_s_per_gb"), self.nodes_cpu_s / (bytes / 1e9));
        results.add(&format!("{name}_pause_max_ms"), longest_ms);
        if let Some(p99_ms) = percentile(small.map(|it| it.pause_ms), 0.99) {
            results.add(&format!("{name}_small_pause_p99_ms"), p99_ms);
        }
    }
}
