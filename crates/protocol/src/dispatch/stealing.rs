//! Work stealing among the destinations of a job that is leaving a node.
//!
//! The planner divides the threads among destinations before anyone knows which will be slow. Each
//! destination's speed is measured as it takes them. One that is nearly out of work then takes threads
//! from the one that would finish last, if that is clearly slower and the threads would arrive clearly sooner.
//!
//! Invariant: a thread only ever goes to a destination that the planner chose for its job.

use super::{Migrant, Route};
use std::collections::BTreeMap;
use tidewater_model::NodeId;

/// A destination takes more while it has less work than this left, so that it never runs dry.
const PULL_AHEAD_S: f64 = 0.3;
/// Speeds are rough, so one counts as better than another only by this factor.
const MARGIN: f64 = 2.0;

/// A thread that has yet to be released.
pub struct Pending {
    pub migrant: Migrant,
    pub route: Route,
    /// What would be sent to a node that has its checkpoint.
    pub warm_bytes: u64,
}

impl Pending {
    fn bytes_to(&self, node: NodeId) -> f64 {
        (if self.migrant.warm.contains(&node) { self.warm_bytes } else { self.migrant.bytes })
            as f64
    }
}

/// The threads that should go elsewhere, each with its new destination. `speeds` are in bytes a second.
pub fn steal(speeds: &BTreeMap<NodeId, f64>, mut pending: Vec<Pending>) -> Vec<(Pending, NodeId)> {
    let seconds = |thread: &Pending, to: NodeId| thread.bytes_to(to) / speeds[&to];
    pending.retain(|thread| speeds.contains_key(&thread.route.to.node));
    let mut left_s = BTreeMap::from_iter(speeds.keys().map(|&node| (node, 0.0)));
    for thread in &pending {
        let to = thread.route.to.node;
        left_s.entry(to).and_modify(|left_s| *left_s += seconds(thread, to));
    }
    // A lane sends its largest threads first, so the smallest are those that it has not begun.
    pending.retain(|thread| !thread.migrant.is_bound);
    pending.sort_by_key(|thread| thread.migrant.bytes);
    let mut stolen = Vec::new();
    for thread in pending {
        let slow = thread.route.to.node;
        let slow_s = left_s[&slow];
        let is_last = left_s.values().all(|&other_s| other_s <= MARGIN * slow_s);
        let takers = left_s.iter().filter(|&(node, &left_s)| {
            left_s < PULL_AHEAD_S && speeds[node] > MARGIN * speeds[&slow]
        });
        let offers = takers.map(|(&node, left_s)| (node, left_s + seconds(&thread, node)));
        if let Some((taker, taker_s)) = offers.min_by(|a, b| a.1.total_cmp(&b.1))
            && is_last
            && slow_s > MARGIN * taker_s.max(PULL_AHEAD_S)
        {
            left_s.extend([(taker, taker_s), (slow, slow_s - seconds(&thread, slow))]);
            stolen.push((thread, taker));
        }
    }
    stolen
}
