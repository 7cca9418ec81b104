//! Measures how fast each destination takes one job's threads, and what a warm thread costs to send.

use super::stealing::{Pending, steal};
use super::{Migrant, Reroute, Route};
use crate::entry::Seat;
use crate::lanes;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::NodeId;

/// A destination's speed is its mean over about this much of the latest time in which it had work.
const WINDOW_S: f64 = 0.5;

#[derive(Debug, Default)]
pub struct Progress {
    /// Those that the planner chose, less any that have failed or refused a thread.
    destinations: BTreeMap<NodeId, Destination>,
    measured_at: Option<Duration>,
    /// Of the threads that went to their checkpoints: their sizes, and what was sent.
    warm_bytes: u64,
    warm_sent_bytes: u64,
}

#[derive(Debug)]
struct Destination {
    seat: Seat,
    /// At the last measurement, or since.
    has_work: bool,
    /// Since the last measurement.
    sent_bytes: u64,
    /// Seconds and bytes, the newest first.
    samples: VecDeque<(f64, u64)>,
}

impl Progress {
    pub fn watch(&mut self, seat: Seat) {
        let new = Destination { seat, has_work: true, sent_bytes: 0, samples: VecDeque::new() };
        let destination = self.destinations.entry(seat.node).or_insert(new);
        (destination.seat, destination.has_work) = (seat, true);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.destinations.remove(&node);
    }

    pub fn on_sent(&mut self, node: NodeId, bytes: u64) {
        self.destinations.entry(node).and_modify(|it| it.sent_bytes += bytes);
    }

    pub fn on_warm_move(&mut self, bytes: u64, sent_bytes: u64) {
        self.warm_bytes += bytes;
        self.warm_sent_bytes += sent_bytes;
    }

    /// The first call only starts the clock.
    pub fn measure(&mut self, now: Duration, routed: &[(Route, Migrant)]) {
        let Some(last) = self.measured_at.replace(now) else { return };
        for destination in self.destinations.values_mut() {
            let has_work = routed.iter().any(|(route, _)| route.to == destination.seat);
            let sent_bytes = std::mem::take(&mut destination.sent_bytes);
            if std::mem::replace(&mut destination.has_work, has_work) || has_work {
                destination.observe(now.saturating_sub(last).as_secs_f64(), sent_bytes);
            }
        }
    }

    pub fn steal(&self, routed: Vec<(Route, Migrant)>) -> Vec<Reroute> {
        let speeds = self.destinations.iter();
        let speeds = speeds.filter_map(|(&node, it)| Some((node, it.bytes_per_s()?))).collect();
        let pending = routed.into_iter().map(|(route, migrant)| {
            let warm_bytes = self.warm_cost_bytes(migrant.bytes);
            Pending { migrant, route, warm_bytes }
        });
        let reroute = |(Pending { migrant, route, .. }, node)| Reroute {
            migrant,
            route: Route { to: self.destinations[&node].seat, ..route },
        };
        steal(&speeds, pending.collect()).into_iter().map(reroute).collect()
    }

    fn warm_cost_bytes(&self, bytes: u64) -> u64 {
        match self.warm_bytes {
            0 => lanes::bulk(bytes, true),
            all => (bytes as f64 * (self.warm_sent_bytes as f64 / all as f64).min(1.0)) as u64,
        }
    }
}

impl Destination {
    fn observe(&mut self, seconds: f64, bytes: u64) {
        self.samples.push_front((seconds, bytes));
        let mut total_s = 0.0;
        self.samples.retain(|(seconds, _)| {
            let is_recent = total_s < WINDOW_S;
            total_s += seconds;
            is_recent
        });
    }

    /// One that still has work is not judged by its first moments, in which it starts a worker.
    fn bytes_per_s(&self) -> Option<f64> {
        let seconds: f64 = self.samples.iter().map(|sample| sample.0).sum();
        let bytes: u64 = self.samples.iter().map(|sample| sample.1).sum();
        let is_known = if self.has_work { seconds >= WINDOW_S } else { bytes > 0 && seconds > 0.0 };
        is_known.then(|| bytes.max(1) as f64 / seconds)
    }
}
