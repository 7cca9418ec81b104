//! What checkpoints cost, and how soon they bring a dead node's threads back.

use super::{Bench, Results, median, rig::timed};
use crate::run::native::fields;
use anyhow::{Context, Result};
use std::collections::BTreeMap;
use tidewater_model::{api::ThreadPhase, units::Size};

const LOST_THREADS: u64 = 100;
const LOST_KIB: u64 = 8 << 10;
const HEAP_KIB: u64 = 256 << 10;

/// From the kill, so the lease is included.
pub fn recovery(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(4, 2.0)?;
    let command = format!("probe hold --seed {{seed}} --kib {LOST_KIB} --checkpoint");
    let job = rig.hold(&bench.launch(4 * LOST_THREADS, &command)?)?;
    let victim = rig.testbed.node_name(0);
    for node in 0..4 {
        rig.place(job, node * LOST_THREADS..(node + 1) * LOST_THREADS, node as usize)?;
    }
    let (seconds, ()) = timed(|| {
        rig.testbed.cluster.kill(victim)?;
        // Listing threads would wait for the dead node, so that is left until it has none.
        rig.until("the lease to end", || {
            Ok(rig
                .client()
                .nodes()?
                .iter()
                .any(|node| node.name == victim && node.session.is_none()))
        })?;
        rig.until("the threads to be restored", || {
            let mut threads = rig.client().threads(job)?.into_iter();
            Ok(threads
                .all(|it| it.state == ThreadPhase::Running && it.node.as_deref() != Some(victim)))
        })
    })?;
    results.add("recovery_of_100_threads_of_8mib_s", seconds);
    Ok(())
}

pub fn checkpoint_cost(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.rig(2, 2.0)?;
    let launch = bench.launch(1, &format!("probe checkpoints --seed {{seed}} --kib {HEAP_KIB}"))?;
    let job = rig.finish(rig.client().start(&launch)?.id)?.id;
    let mut by_bytes = BTreeMap::<u64, Vec<f64>>::new();
    for line in fields(&rig.stdout(job)?, "checkpoint") {
        let (bytes, ms) = line.split_once(' ').context("the job printed no time")?;
        by_bytes.entry(bytes.parse()?).or_default().push(ms.parse()?);
    }
    for (bytes, times_ms) in by_bytes {
        let key = format!("checkpoint_{}_of_{}_ms", Size(bytes), Size(HEAP_KIB << 10));
        results.add(&key.to_lowercase(), median(&times_ms));
    }
    Ok(())
}
