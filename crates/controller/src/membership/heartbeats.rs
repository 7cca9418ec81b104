//! What heartbeats and syncs say of the node that sent them.
//!
//! Invariant: a heartbeat or a sync that a newer one has overtaken replaces nothing.

use super::{Membership, Route};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::entry::Op;
use tidewater_protocol::time::Reading;
use tidewater_protocol::wire::control::{Heartbeat, Reply, Report, Sync};

/// The nodes that have yet to answer, and how many reports each had made when they were asked.
pub type RollCall = BTreeMap<NodeId, u64>;

pub struct Arrival {
    pub is_newest: bool,
    /// The Unix time at which this leader's steady clock read zero, by the node's wall clock.
    pub clock_origin: Duration,
}

/// A node's newest heartbeat, once it has been answered.
pub struct Heard {
    pub turn: u64,
    pub route: Route,
    pub report: Report,
    pub clock_origin: Duration,
    pub unix_s: f64,
    /// The answer gave it something to carry out.
    pub has_orders: bool,
    /// The jobs whose threads it was told to suspend, because no other node takes them.
    pub shut_out: BTreeSet<JobId>,
}

impl Membership {
    /// Whether the sender is the very process that joined as this node.
    pub fn is_from_its_seat(&self, sender: &str, heartbeat: &Heartbeat) -> bool {
        let id = heartbeat.seat.node;
        self.get(id).is_some_and(|node| node.member.spec.boot == heartbeat.boot)
            && self.is_named(id, sender)
    }

    /// Reads the clocks in a live session's heartbeat. The earlier report stands until [`Membership::hear`].
    pub fn receive(&mut self, now: Duration, heartbeat: &Heartbeat) -> Arrival {
        let Heartbeat { seat, turn, wall_clock, report, .. } = heartbeat;
        if let Some(time) = report.control.steady_time {
            self.clocks.hear(now, time);
        }
        let node = self.node_mut(seat.node);
        let is_newest = turn.number >= node.last_heartbeat;
        let sent_at = match is_newest {
            true => node.transit.sent_at(wall_clock.steady, turn.advised, now),
            false => now,
        };
        Arrival { is_newest, clock_origin: Reading { steady: sent_at, ..*wall_clock }.origin() }
    }

    pub fn hear(&mut self, now: Duration, id: NodeId, heard: Heard) {
        self.disks.hear(id, self[id].member.spec.boot, &heard.report.replicas);
        self.reachability.count_report(id);
        let node = self.node_mut(id);
        (node.report, node.reported_at, node.unheard) = (heard.report, heard.unix_s, false);
        node.reports += 1;
        (node.last_heartbeat, node.heard_at, node.route) = (heard.turn, now, heard.route);
        node.clock_origin = Some(heard.clock_origin);
        if heard.has_orders || !heard.shut_out.is_empty() {
            node.last_ordered = now;
        }
        node.drain.shut_out = heard.shut_out;
    }

    /// Returns whether the sync repeats the last one, or else the reply that turns it away.
    pub fn accept_sync(&mut self, sender: &str, sync: &Sync) -> Result<bool, Box<Reply>> {
        let seat = sync.seat;
        if !self.is_named(seat.node, sender) || self[seat.node].seat() != Some(seat) {
            return Err(Reply::Expired.into());
        }
        let node = self.node_mut(seat.node);
        if node.last_sync > Some(sync.sequence) {
            return Err(Reply::Busy("a newer sync has overtaken this one".into()).into());
        }
        node.unheard = false;
        if sync.ops.iter().any(|(.., op)| matches!(op, Op::Intend { .. })) {
            node.reports_before_move = node.reports;
        }
        Ok(node.last_sync.replace(sync.sequence) == Some(sync.sequence))
    }

    /// After this sync, the node may have workers for these jobs and no others.
    pub fn set_hosted(&mut self, id: NodeId, jobs: BTreeSet<JobId>) {
        self.node_mut(id).hosted = Some(jobs);
    }

    /// Of one node, or of all. One that has no session is not asked.
    pub fn begin_roll_call(&self, only: Option<NodeId>) -> RollCall {
        let asked = self.live().filter(|id| only.is_none_or(|only| only == *id));
        asked.map(|id| (id, self[id].reports)).collect()
    }

    /// It takes two reports, because the first may have been on its way already.
    pub fn strike_off_answered(&self, roll_call: &mut RollCall) {
        roll_call.retain(|&id, before| self.get(id).is_some_and(|it| it.reports < *before + 2));
    }
}
