//! A steward's right to renew leases, which it holds from the leader, one session at a time.
//!
//! ```text
//! steward ── round: asks ──▶ leader        the leader waits out the warrant, from when it was asked
//!         ◀── warrants ─────               the steward counts it from when it asked
//!         ── round: returns ──▶            the leader need not wait for these any more
//! ```
//!
//! Invariants:
//! - No lease that a steward grants outlasts the warrant that it was granted under.
//! - A warrant is returned only when every lease granted under it is certainly over, and nothing is
//!   granted after that except under the answer to a later round.
//!
//! So [`Leases`](crate::leases::Leases) may end a session once its warrants have run out or come back.

use crate::entry::Seat;
use crate::leases::with_margin;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// What a warrant has beyond a lease is how long a leader can be missing before any node notices.
pub fn warrant_for(lease: Duration) -> Duration {
    lease + lease / 2
}

/// Names one of a steward's requests, so that one that is late or repeated can do no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    /// Drawn anew whenever the steward starts.
    pub steward: u64,
    pub number: u64,
}

#[derive(Clone, Debug)]
pub struct Warrants {
    /// The newest round, and when it began.
    round: (RoundId, Duration),
    held: BTreeMap<Seat, Warrant>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Warrant {
    /// The length of the session's leases.
    lease: Duration,
    until: Duration,
    /// Every lease granted under it is certainly over by then.
    idle_from: Duration,
}

impl Warrants {
    pub fn new(steward: u64) -> Self {
        Self { round: (RoundId { steward, number: 0 }, Duration::ZERO), held: BTreeMap::new() }
    }

    /// Begins a round that will ask for the warrants that are `wanted`, and gives up those of the
    /// others that are idle. From now on, answers to earlier rounds are ignored.
    pub fn begin_round(
        &mut self,
        now: Duration,
        wanted: impl Fn(Seat) -> bool,
    ) -> (RoundId, Vec<Seat>) {
        self.round.0.number += 1;
        self.round.1 = now;
        let idle = self.held.extract_if(.., |&seat, it| it.idle_from <= now && !wanted(seat));
        (self.round.0, idle.map(|(seat, _)| seat).collect())
    }

    /// Takes a warrant from the leader's answer.
    pub fn receive(&mut self, round: RoundId, seat: Seat, lease: Duration) {
        if round == self.round.0 {
            let warrant = self.held.entry(seat).or_default();
            (warrant.lease, warrant.until) = (lease, self.round.1 + warrant_for(lease));
            // The node may be about to ask.
            warrant.idle_from = warrant.idle_from.max(self.round.1 + lease);
        }
    }

    /// A lease for a node that has asked for one by `now`, counted from when it sent its request.
    ///
    /// None is shorter than half the usual, so that a node that is refused still has time to look
    /// for the leader itself.
    pub fn grant(&mut self, seat: Seat, now: Duration) -> Option<Duration> {
        let warrant = self.held.get_mut(&seat)?;
        let lease = warrant.lease.min(warrant.until.saturating_sub(now));
        (lease >= warrant.lease / 2).then(|| {
            warrant.idle_from = warrant.idle_from.max(now + with_margin(lease));
            lease
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{NodeId, SessionId};

    const SEAT: Seat = Seat { node: NodeId(1), session: SessionId(1) };
    const LEASE: Duration = ms(3_000);

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn asked_at_zero() -> (Warrants, RoundId) {
        let mut warrants = Warrants::new(7);
        let (round, _) = warrants.begin_round(ms(0), |_| true);
        warrants.receive(round, SEAT, LEASE);
        (warrants, round)
    }

    #[test]
    fn leases_shrink_as_the_warrant_runs_out_and_then_stop() {
        let (mut warrants, _) = asked_at_zero();
        let grants = [1_500, 2_500, 3_001].map(|now| warrants.grant(SEAT, ms(now)));
        assert_eq!(grants, [Some(LEASE), Some(ms(2_000)), None]);
    }

    #[test]
    fn a_warrant_goes_back_only_after_its_last_lease_and_a_late_answer_does_not_revive_it() {
        let (mut warrants, first) = asked_at_zero();
        warrants.grant(SEAT, ms(100));
        assert_eq!(warrants.begin_round(ms(3_400), |_| false).1, []);
        assert_eq!(warrants.begin_round(ms(3_600), |_| false).1, [SEAT]);

        warrants.receive(first, SEAT, LEASE);
        assert_eq!(warrants.grant(SEAT, ms(3_600)), None);
    }
}
