//! The time of day by which the leader decides, and whether a node that has just started may run threads
//! by its own wall clock, before the machines have agreed on a time.

use super::Membership;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::steady_time::{SteadyClock, SteadyTime};
use tidewater_protocol::time::{Majority, agree};

const COUNT_EVERY: Duration = Duration::from_secs(1);
/// Long enough for the nodes that are up to report, and for their clocks to be counted twice.
const COUNTED_WITHIN: Duration = Duration::from_secs(5);

pub(super) struct Clocks {
    wall: Majority,
    steady: SteadyClock,
    next_count: Duration,
}

impl Clocks {
    pub fn starting(term: u64, now: Duration) -> Self {
        Self {
            wall: Majority::default(),
            steady: SteadyClock::starting(term, now),
            next_count: now,
        }
    }

    pub fn hear(&mut self, now: Duration, time: SteadyTime) {
        self.steady.hear(time, now);
    }
}

impl Membership {
    /// Does nothing until a count is due.
    pub fn count_clocks(&mut self, now: Duration) {
        if now >= self.clocks.next_count {
            self.clocks.next_count = now + COUNT_EVERY;
            let live = self.nodes.values().filter(|node| node.member.session.is_some());
            self.clocks.wall.count(
                live.filter_map(|it| Some((it.member.spec.machine.as_str(), it.clock_origin?))),
            );
        }
    }

    /// What the machines' wall clocks say.
    pub fn wall_clocks(&self) -> &Majority {
        &self.clocks.wall
    }

    pub fn steady_time(&self, now: Duration) -> Option<SteadyTime> {
        self.clocks.steady.at(now)
    }

    /// `origin` is what the node's heartbeat implies.
    pub fn is_clock_in_doubt(&self, now: Duration, id: NodeId, origin: Duration) -> bool {
        let node = &self[id];
        let others = || {
            let others = self.nodes().filter(|other| other.member.session.is_some());
            let others = others.filter(|it| it.member.spec.machine != node.member.spec.machine);
            others.filter_map(|other| Some((other.clock_origin?, other.since)))
        };
        if self.clocks.wall.unix_at(now).is_some() || others().any(|it| agree(it.0, origin)) {
            return false;
        }
        let last_came = others().map(|(_, since)| since).fold(node.since, Duration::max);
        // Where two machines disagree, a third that is expected back can settle it.
        let awaits_a_third = others().next().is_some() && self.nodes().any(|it| it.is_absent(now));
        self.machines() >= 3 && (now < last_came + COUNTED_WITHIN || awaits_a_third)
    }
}
