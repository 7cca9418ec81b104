//! Measures what each kind of job's work costs natively, at length, on the nodes' cores while the cluster is idle.

use super::{kind::Kind, workshop::Workshop};
use crate::testbed::Testbed;
use anyhow::Result;
use std::collections::BTreeMap;
use std::thread;
use std::time::Instant;

/// Each kind keeps the cores busy for at least this long.
const LEAST_S: f64 = 10.0;

/// For each kind that has a native run, its cost now over its cost in that first run.
pub fn measure<'a>(
    kinds: impl Iterator<Item = (&'a String, &'a Kind)> + Send,
    workshop: &Workshop,
    testbed: &Testbed,
) -> Result<BTreeMap<String, f64>> {
    let nodes = &testbed.cluster.layout().nodes;
    let cores = Vec::from_iter(nodes.iter().flat_map(|node| node.cores.iter().copied()));
    let measure_all = || {
        if !cores.is_empty() {
            tidewater_local::cores::confine_to(&cores)?;
        }
        let mut ratios = BTreeMap::new();
        for (name, kind) in kinds {
            let Some(first) = kind.native_cost() else { continue };
            eprintln!("timing `{name}` natively for {LEAST_S} s");
            let (began, mut costs) = (Instant::now(), Vec::new());
            while began.elapsed().as_secs_f64() < LEAST_S {
                costs.extend(kind.run_natively(workshop)?.map(|native| native.cost()));
            }
            ratios.insert(name.clone(), costs.iter().sum::<f64>() / costs.len() as f64 / first);
        }
        Ok(ratios)
    };
    // On a thread of its own, so that the caller keeps all its cores.
    thread::scope(|scope| scope.spawn(measure_all).join()).expect("a native run does not panic")
}
