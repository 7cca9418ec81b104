//! Reads a bystander's round trips, and works out which links each one crossed.
//!
//! A bystander prints lines `trips SENDER ECHO FIRST PERIOD TOOK,TOOK,…`: two ranks, when the
//! first trip was due and the period between trips in seconds, and each trip's microseconds.

use super::{Stage, native::fields};
use crate::{scenario::Bystander, trace::Trip};
use std::collections::HashMap;
use tidewater_model::JobId;

/// Where a job's threads were, from time to time.
#[derive(Default)]
pub struct Placements(Vec<(f64, HashMap<u64, usize>)>);

impl Placements {
    pub fn look(&mut self, stage: &Stage, job: JobId) {
        let Ok(threads) = stage.client.threads(job) else { return };
        let nodes =
            threads.iter().filter_map(|it| Some((it.id, *stage.nodes.get(it.node.as_ref()?)?)));
        self.0.push((stage.recorder.now(), nodes.collect()));
    }

    /// `began_at` is the start of the timeline by the cluster's clock.
    pub fn trips(&self, kind: Bystander, stdout: &str, began_at: f64) -> Vec<Trip> {
        let lines = fields(stdout, "trips").filter_map(|line| self.parse(kind, line, began_at));
        lines.flatten().collect()
    }

    fn parse(&self, kind: Bystander, line: &str, began_at: f64) -> Option<Vec<Trip>> {
        let [sender, echo, first, period, took] = *line.split(' ').collect::<Vec<_>>() else {
            return None;
        };
        let (sender, echo) = (sender.parse().ok()?, echo.parse().ok()?);
        let (first, period_s) =
            (first.parse::<f64>().ok()? - began_at, period.parse::<f64>().ok()?);
        let trips = took.split(',').enumerate().filter_map(|(nth, took_us)| {
            let due_at = first + nth as f64 * period_s;
            let (from, via) = (self.node(sender, due_at)?, self.node(echo, due_at)?);
            Some(Trip { kind, due_at, took_ms: took_us.parse::<f64>().ok()? / 1e3, from, via })
        });
        Some(trips.collect())
    }

    /// Where it was last seen by then.
    fn node(&self, thread: u64, at: f64) -> Option<usize> {
        let seen = &self.0[..self.0.partition_point(|&(time, _)| time <= at)];
        seen.iter().rev().find_map(|(_, nodes)| nodes.get(&thread).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trip_crosses_the_links_of_its_own_time() {
        let placements = Placements(vec![(0.0, [(0, 4), (1, 5)].into()), (2.5, [(0, 6)].into())]);
        let trips = placements.trips(Bystander::Named, "trips 0 1 1002 1 1500,250\n", 1000.0);
        let seen: Vec<_> =
            trips.iter().map(|it| (it.due_at, it.took_ms, it.from, it.via)).collect();
        assert_eq!(seen, [(2.0, 1.5, 4, 5), (3.0, 0.25, 6, 5)]);
    }
}
