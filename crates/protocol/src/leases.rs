//! When a node's lease is certainly over.
//!
//! A node counts its lease from when it *sent* a request, and the leader from when it got it, and
//! then waits a margin more for clocks that run at different rates.
//!
//! Invariant: a session is reported over only after its node has stopped running threads, provided
//! that leases are renewed only while no other controller can lead.
//!
//! Time here is the time that the leader was *awake*: a long gap between two calls counts as a
//! short one. That can only end a lease later, and it keeps a controller that was paused from
//! blaming every node for its own silence.

use crate::entry::Seat;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{NodeId, SessionId};

pub const DEFAULT_LEASE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leases {
    lease: Duration,
    last_call: Duration,
    awake: Duration,
    last_session: SessionId,
    /// Each live session, and the `awake` time at which it ends.
    live: BTreeMap<NodeId, (SessionId, Duration)>,
}

/// The node's last session may still be running threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StillLive(pub Seat);

impl Leases {
    /// For a leader that takes over at `now`. No session above `last_session` has ever existed.
    pub fn new(lease: Duration, last_session: SessionId, now: Duration) -> Self {
        Self { lease, last_call: now, awake: Duration::ZERO, last_session, live: BTreeMap::new() }
    }

    /// Takes over a session whose leases an earlier leader may have renewed until just now, for
    /// `lease` at a time. It gets half a lease more, in which to find the new leader.
    pub fn inherit(&mut self, seat: Seat, lease: Duration) {
        let ends = self.awake + with_margin(lease.max(self.lease)) + self.lease / 2;
        self.live.insert(seat.node, (seat.session, ends));
    }

    pub fn lease(&self) -> Duration {
        self.lease
    }

    /// Call [`Leases::expire`] at least this often, or leases end late.
    pub fn tick(&self) -> Duration {
        self.lease / 8
    }

    pub fn join(&mut self, node: NodeId, now: Duration) -> Result<Seat, StillLive> {
        if let Some(&(session, _)) = self.live.get(&node) {
            return Err(StillLive(Seat { node, session }));
        }
        self.advance(now);
        self.last_session.0 += 1;
        self.live.insert(node, (self.last_session, self.awake + with_margin(self.lease)));
        Ok(Seat { node, session: self.last_session })
    }

    /// False if the session is over.
    pub fn renew(&mut self, seat: Seat, now: Duration) -> bool {
        self.advance(now);
        match self.live.get_mut(&seat.node) {
            Some((session, ends)) if *session == seat.session => {
                *ends = (self.awake + with_margin(self.lease)).max(*ends);
                true
            }
            _ => false,
        }
    }

    /// Ends a session whose node says that it runs nothing. False if it was over already.
    pub fn leave(&mut self, seat: Seat) -> bool {
        let live = self.live.get(&seat.node).is_some_and(|&(session, _)| session == seat.session);
        live && self.live.remove(&seat.node).is_some()
    }

    /// Ends and returns the sessions whose leases are certainly over.
    pub fn expire(&mut self, now: Duration) -> Vec<Seat> {
        self.advance(now);
        let awake = self.awake;
        let over = self.live.extract_if(.., |_, &mut (_, ends)| ends <= awake);
        over.map(|(node, (session, _))| Seat { node, session }).collect()
    }

    fn advance(&mut self, now: Duration) {
        self.awake += now.saturating_sub(self.last_call).min(self.tick());
        self.last_call = self.last_call.max(now);
    }
}

/// Allows for clocks whose rates differ by a tenth, and for a worker's last time slice.
fn with_margin(lease: Duration) -> Duration {
    lease + lease / 8 + Duration::from_millis(50)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// When the first session ends, for a leader that stays awake from `from_ms` on.
    fn first_end_ms(leases: &mut Leases, from_ms: u64) -> u64 {
        (from_ms..).find(|&now| !leases.expire(ms(now)).is_empty()).unwrap()
    }

    #[test]
    fn a_session_outlasts_the_lease_of_a_node_with_a_slow_clock_and_then_stays_over() {
        let mut leases = Leases::new(DEFAULT_LEASE, SessionId(4), ms(0));
        let seat = leases.join(NODE, ms(0)).unwrap();
        assert!(leases.renew(seat, ms(200)));
        assert_eq!(leases.join(NODE, ms(200)), Err(StillLive(seat)));
        assert!((200 + 3_334..4_000).contains(&first_end_ms(&mut leases, 200)));

        assert_eq!(leases.join(NODE, ms(4_000)).unwrap().session, SessionId(6));
        assert!(!leases.renew(seat, ms(4_000)) && !leases.leave(seat));
    }

    #[test]
    fn a_new_leader_waits_out_what_the_old_one_may_have_granted() {
        let mut leases = Leases::new(DEFAULT_LEASE, SessionId(1), ms(50_000));
        let seat = Seat { node: NODE, session: SessionId(1) };
        leases.inherit(seat, ms(10_000));
        assert!(leases.renew(seat, ms(50_000)));
        assert!(first_end_ms(&mut leases, 50_000) > 61_000);
    }

    #[test]
    fn a_leader_that_was_paused_gives_nodes_time_to_be_heard() {
        let mut leases = Leases::new(DEFAULT_LEASE, SessionId(0), ms(0));
        leases.join(NODE, ms(0)).unwrap();
        assert!(first_end_ms(&mut leases, 60_000) > 62_000);
    }
}
