//! Tells a queue from an appetite, for jobs of many threads that each run now and then.
//!
//! Where such a job falls behind, its threads pile up as runnable. Taken at its word, that node
//! would seem to have hungrier threads than the others, and moves would deal them out unevenly.
//! So the nodes that have far more of a job to run than they ever could are taken to hold like
//! threads. Any CPU that is planned for them is still used.

use super::books::{Books, Load};
use std::collections::BTreeMap;
use tidewater_model::JobId;

/// A backlog is deep from this many runnable threads for each of a node's CPUs.
const DEEP: f64 = 4.0;

/// Shares each job's deep backlogs out among those nodes, by their threads.
pub fn pool(books: &mut Books) {
    let least = |cpus: f64| DEEP * cpus.ceil();
    let is_deep =
        |load: &Load, cpus| load.reported.saturated && load.reported.runnable >= least(cpus);
    let mut pools: BTreeMap<JobId, (f64, u64)> = BTreeMap::new();
    for node in books.nodes.values() {
        for (&job, load) in node.loads.iter().filter(|(_, load)| is_deep(load, node.spec.cpus)) {
            let (runnable, threads) = pools.entry(job).or_default();
            *runnable += load.reported.runnable;
            *threads += load.reported.threads;
        }
    }
    for node in books.nodes.values_mut() {
        let cpus = node.spec.cpus;
        for (job, load) in node.loads.iter_mut().filter(|(_, load)| is_deep(load, cpus)) {
            let (runnable, threads) = pools[job];
            let part = runnable / threads as f64 * load.reported.threads as f64;
            load.runnable = part.max(least(cpus));
        }
    }
}
