//! When a node's lease is certainly over.
//!
//! A node counts its lease from when it *sent* a request, and the leader from when it got it, and
//! then waits a margin more for clocks that run at different rates.
//!
//! A steward renews leases too, under a [warrant](crate::warrants), which the leader waits out in
//! the same way unless it comes back.
//!
//! Invariant: a session is reported over only after its node has stopped running threads, provided
//! that leases and warrants are given only while no other controller can lead.
//!
//! Time here is the time that the leader was *awake*: a long gap between two calls counts as a
//! short one. That can only end a lease later, and it keeps a controller that was paused from
//! blaming every node for its own silence.

use crate::entry::Seat;
use crate::warrants::{RoundId, warrant_for};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{NodeId, SessionId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leases {
    lease: Duration,
    last_call: Duration,
    awake: Duration,
    last_session: SessionId,
    live: BTreeMap<NodeId, Session>,
}

/// Its times are `awake` times.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Session {
    id: SessionId,
    /// What its node was told when it joined, perhaps by a leader with other flags.
    lease: Duration,
    /// When all that this leader or an earlier one has itself granted is over.
    ends: Duration,
    /// For each steward with a warrant: the last round that asked for it, and when it is over.
    warrants: BTreeMap<u64, (u64, Duration)>,
}

/// The node's last session may still be running threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StillLive(pub Seat);

impl Leases {
    /// For a leader that takes over at `now`. No session above `last_session` has ever existed.
    pub fn new(lease: Duration, last_session: SessionId, now: Duration) -> Self {
        Self { lease, last_call: now, awake: Duration::ZERO, last_session, live: BTreeMap::new() }
    }

    /// Takes over a session of leases of this length, for which an earlier leader may have given a
    /// lease or a warrant just now. That also leaves its node time to find the new leader.
    pub fn inherit(&mut self, seat: Seat, lease: Duration) {
        let ends = self.awake + with_margin(warrant_for(lease.max(self.lease)));
        self.open(seat, lease, ends);
    }

    pub fn lease(&self) -> Duration {
        self.lease
    }

    /// Call [`Leases::expire`] at least this often, or leases end late.
    pub fn tick(&self) -> Duration {
        self.lease / 8
    }

    pub fn join(&mut self, node: NodeId, now: Duration) -> Result<Seat, StillLive> {
        if let Some(session) = self.live.get(&node) {
            return Err(StillLive(Seat { node, session: session.id }));
        }
        self.advance(now);
        self.last_session.0 += 1;
        let seat = Seat { node, session: self.last_session };
        self.open(seat, self.lease, self.awake + with_margin(self.lease));
        Ok(seat)
    }

    /// False if the session is over.
    pub fn renew(&mut self, seat: Seat, now: Duration) -> bool {
        self.advance(now);
        let awake = self.awake;
        let Some(session) = self.session(seat) else { return false };
        session.ends = session.ends.max(awake + with_margin(session.lease));
        true
    }

    /// Gives a steward a warrant for leases of the length returned, unless the session is over.
    ///
    /// It renews the session too, so that a steward that was paused, and gives all its warrants
    /// back when it wakes, leaves their nodes no less time than the leader itself would.
    pub fn warrant(&mut self, seat: Seat, round: RoundId, now: Duration) -> Option<Duration> {
        self.renew(seat, now);
        let awake = self.awake;
        let session = self.session(seat)?;
        let (number, ends) = session.warrants.entry(round.steward).or_default();
        *number = round.number.max(*number);
        *ends = awake + with_margin(warrant_for(session.lease));
        Some(session.lease)
    }

    /// Takes back a warrant, unless the steward has asked for it again since that round.
    pub fn take_back(&mut self, seat: Seat, round: RoundId) {
        if let Some(session) = self.session(seat) {
            session.warrants.retain(|&steward, (asked_in, _)| {
                steward != round.steward || *asked_in >= round.number
            });
        }
    }

    /// Ends a session whose node says that it runs nothing. False if it was over already.
    pub fn leave(&mut self, seat: Seat) -> bool {
        self.session(seat).is_some() && self.live.remove(&seat.node).is_some()
    }

    /// Ends and returns the sessions whose leases are certainly over.
    pub fn expire(&mut self, now: Duration) -> Vec<Seat> {
        self.advance(now);
        let awake = self.awake;
        let over = self.live.extract_if(.., |_, session| {
            session.warrants.retain(|_, (_, ends)| awake < *ends);
            session.ends <= awake && session.warrants.is_empty()
        });
        over.map(|(node, session)| Seat { node, session: session.id }).collect()
    }

    fn open(&mut self, seat: Seat, lease: Duration, ends: Duration) {
        let session = Session { id: seat.session, lease, ends, warrants: BTreeMap::new() };
        self.live.insert(seat.node, session);
    }

    fn session(&mut self, seat: Seat) -> Option<&mut Session> {
        self.live.get_mut(&seat.node).filter(|session| session.id == seat.session)
    }

    fn advance(&mut self, now: Duration) {
        self.awake += now.saturating_sub(self.last_call).min(self.tick());
        self.last_call = self.last_call.max(now);
    }
}

/// Allows for clocks whose rates differ by a tenth, and for a worker's last time slice.
pub(crate) fn with_margin(lease: Duration) -> Duration {
    lease + lease / 8 + Duration::from_millis(50)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);
    const LEASE: Duration = Duration::from_secs(3);

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// When the first session ends, for a leader that stays awake from `from_ms` on.
    fn first_end_ms(leases: &mut Leases, from_ms: u64) -> u64 {
        (from_ms..).find(|&now| !leases.expire(ms(now)).is_empty()).unwrap()
    }

    #[test]
    fn a_session_outlasts_the_lease_of_a_node_with_a_slow_clock_and_then_stays_over() {
        let mut leases = Leases::new(LEASE, SessionId(4), ms(0));
        let seat = leases.join(NODE, ms(0)).unwrap();
        assert!(leases.renew(seat, ms(200)));
        assert_eq!(leases.join(NODE, ms(200)), Err(StillLive(seat)));
        assert!((200 + 3_334..4_000).contains(&first_end_ms(&mut leases, 200)));

        assert_eq!(leases.join(NODE, ms(4_000)).unwrap().session, SessionId(6));
        assert!(!leases.renew(seat, ms(4_000)) && !leases.leave(seat));
    }

    #[test]
    fn a_new_leader_waits_out_what_the_old_one_may_have_granted() {
        let mut leases = Leases::new(LEASE, SessionId(1), ms(50_000));
        let seat = Seat { node: NODE, session: SessionId(1) };
        leases.inherit(seat, ms(10_000));
        assert!(leases.renew(seat, ms(50_000)));
        assert!(first_end_ms(&mut leases, 50_000) > 61_000);
    }

    #[test]
    fn a_leader_with_a_shorter_lease_goes_on_waiting_for_the_one_that_the_node_was_told() {
        let mut leases = Leases::new(LEASE, SessionId(1), ms(0));
        let seat = Seat { node: NODE, session: SessionId(1) };
        leases.inherit(seat, ms(10_000));
        assert!((0..60_000).all(|now| leases.renew(seat, ms(now))));
        assert!(first_end_ms(&mut leases, 60_000) > 71_000);
    }

    #[test]
    fn a_warrant_is_waited_out_unless_it_comes_back_after_it_was_last_asked_for() {
        let round = |steward, number| RoundId { steward, number };
        let end_ms = |returned_in| {
            let mut leases = Leases::new(LEASE, SessionId(0), ms(0));
            let seat = leases.join(NODE, ms(0)).unwrap();
            leases.warrant(seat, round(1, 5), ms(0));
            leases.warrant(seat, round(1, 3), ms(0));
            leases.take_back(seat, returned_in);
            first_end_ms(&mut leases, 0)
        };
        assert!(end_ms(round(1, 6)) < 4_000);
        assert!(end_ms(round(1, 4)) > 5_000 && end_ms(round(2, 6)) > 5_000);
    }

    #[test]
    fn a_leader_that_was_paused_gives_nodes_time_to_be_heard() {
        let mut leases = Leases::new(LEASE, SessionId(0), ms(0));
        leases.join(NODE, ms(0)).unwrap();
        assert!(first_end_ms(&mut leases, 60_000) > 62_000);
    }
}
