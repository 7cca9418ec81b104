//! Each way of copying a thread over a shaped link: by heap size and dirty rate, and from a checkpoint.

use super::{Bench, Results, rig::timed};
use crate::observe::drop_from_page_cache;
use anyhow::Result;
use std::time::SystemTime;

const METHODS: [&str; 4] = ["stop", "pre", "post", "auto"];
/// A name, and `scribble`'s heap, hot part, pace and pattern. The link carries 30 pages a millisecond.
const HEAPS: [(&str, &str); 7] = [
    ("8mib_slow", "8 8 3 random"),
    ("8mib_hot", "8 8 0 sweep"),
    ("128mib_small_hot_set", "128 4 0 sweep"),
    ("128mib_slow", "128 128 3 random"),
    ("128mib_link_rate", "128 128 30 sweep"),
    ("128mib_hot", "128 128 0 sweep"),
    ("128mib_hot_random", "128 128 0 random"),
];

pub fn compare(bench: &Bench, results: &mut Results) -> Result<()> {
    for method in METHODS {
        let rig = bench.shaped_pair(1000, &[format!("--move-method={method}")])?;
        for (name, args) in HEAPS {
            let job =
                rig.avoiding(1..2, || rig.hold(&bench.launch(1, &format!("scribble {args}"))?))?;
            let asked_at = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
            rig.place(job, [0], 1)?;
            let mut arrival = None;
            rig.until("the thread to have all its pages", || {
                arrival = rig
                    .client()
                    .arrivals(rig.testbed.node_name(1), 0)?
                    .into_iter()
                    .find(|it| it.job == job);
                Ok(arrival.is_some())
            })?;
            let arrival = arrival.expect("it has been waited for");
            results.add(&format!("{name}_{method}_ms"), 1e3 * (arrival.landed_at - asked_at));
            results.add(&format!("{name}_{method}_pause_ms"), arrival.pause_ms);
            results.add(
                &format!("{name}_{method}_sent"),
                arrival.sent_bytes as f64 / arrival.size_bytes as f64,
            );
            rig.cancel(job)?;
        }
    }
    Ok(())
}

/// Threads that have not changed since a checkpoint which their destination holds, on its disk alone.
pub fn warm(bench: &Bench, results: &mut Results) -> Result<()> {
    const THREADS: u64 = 250;
    const KIB: u64 = 8 << 10;
    for link_mbit in [1_000, 10_000] {
        let rig = bench.shaped_pair(link_mbit, &[])?;
        let job = rig.hold(
            &bench
                .launch(THREADS, &format!("probe hold --seed {{seed}} --kib {KIB} --checkpoint"))?,
        )?;
        rig.place(job, 0..THREADS, 0)?;
        drop_from_page_cache(&rig.testbed.cluster.layout().dir);
        let (seconds, ()) = timed(|| rig.place(job, 0..THREADS, 1))?;
        let arrivals = rig.client().arrivals(rig.testbed.node_name(1), 0)?;
        let sent_bytes: u64 =
            arrivals.iter().rev().take(THREADS as usize).map(|it| it.sent_bytes).sum();
        let bytes = (THREADS * KIB) as f64 * 1024.0;
        let name = format!("warm_at_{}gbit", link_mbit / 1000);
        results.compare(&name, "s", &[seconds], "floor", &[bytes * 8.0 / (link_mbit as f64 * 1e6)]);
        results.add(&format!("{name}_sent"), sent_bytes as f64 / bytes);
    }
    Ok(())
}
