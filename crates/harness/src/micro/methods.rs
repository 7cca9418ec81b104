//! Each way of copying a thread, across heap sizes and dirty rates, on a link of 1 Gbit/s.

use super::{Bench, Results, rig::Rig};
use crate::{
    scenario::NodeGroup,
    testbed::{Subject, Testbed},
};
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
        let nodes = NodeGroup {
            count: 2,
            cpus: 1.0,
            memory_mib: 2048,
            link_mbit: Some(1000),
            per_machine: 1,
            rack: None,
        };
        let subject = Subject {
            binary: bench.subject.binary.clone(),
            node_arg: vec![format!("--move-method={method}")],
        };
        let rig = Rig { testbed: Testbed::start(&[nodes], &subject)? };
        rig.testbed.unshaped_because.iter().for_each(|why| println!("  unshaped: {why}"));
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
