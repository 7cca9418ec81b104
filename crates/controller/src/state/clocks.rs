//! The time of day by which the leader decides, and whether a node that has just started may run threads
//! by its own wall clock, before the machines have agreed on a time.

use super::State;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::time::agree;

/// Long enough for the nodes that are up to report, and for their clocks to be counted twice.
const COUNTED_WITHIN: Duration = Duration::from_secs(5);

impl State {
    /// Seconds since the Unix epoch. This machine's own clock counts only until the nodes' have agreed.
    pub fn agreed_unix_s(&self) -> f64 {
        let agreed = self.wall_clocks.best_unix_at(self.now);
        agreed.map_or_else(crate::clock::unix_s, |it| it.as_secs_f64())
    }

    /// `origin` is what the node's heartbeat implies.
    pub(super) fn is_clock_in_doubt(&self, id: NodeId, origin: Duration) -> bool {
        let node = &self.nodes[&id];
        let others = || {
            let others = self.nodes.values().filter(|other| other.member.session.is_some());
            let others = others.filter(|it| it.member.spec.machine != node.member.spec.machine);
            others.filter_map(|other| Some((other.clock_origin?, other.since)))
        };
        if self.wall_clocks.unix_at(self.now).is_some() || others().any(|it| agree(it.0, origin)) {
            return false;
        }
        let machines = BTreeSet::from_iter(self.nodes.values().map(|it| &it.member.spec.machine));
        let last_came = others().map(|(_, since)| since).fold(node.since, Duration::max);
        // Where two machines disagree, a third that is expected back can settle it.
        let awaits_a_third =
            others().next().is_some() && self.nodes.values().any(|it| it.is_absent(self.now));
        machines.len() >= 3 && (self.now < last_came + COUNTED_WITHIN || awaits_a_third)
    }
}
