//! The time of day that threads see, which no one machine's wall clock can change.
//!
//! A node takes the time from its wall clock once, when it starts, and counts on from there on a
//! steady clock, which cannot jump. It changes its time only towards what most machines' wall clocks
//! agree on. The leader works that out from the nodes' heartbeats.
//!
//! A thread's wall clock never goes back, so a wrong time would stay in it. A node that has just started
//! therefore takes no thread until its time is *confirmed*, or there is no way to tell.
//!
//! Nothing that is promised depends on this. Leases and sleeps are counted on [steady](crate::steady_time) clocks alone.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Clocks that are this close agree. It is far more than a heartbeat takes to arrive.
pub const TOLERANCE: Duration = Duration::from_secs(2);
/// An answer that took longer than this says too little about the time.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A heartbeat that seems to have waited longer than this shows that a steady clock has stood still.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// A smaller correction could be the noise of measuring.
pub const LEAST_CORRECTION: Duration = Duration::from_millis(100);

/// One moment, on a machine's steady clock and as a time since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub steady: Duration,
    pub unix: Duration,
}

impl Reading {
    /// The Unix time at which the steady clock read zero.
    pub fn origin(self) -> Duration {
        self.unix.saturating_sub(self.steady)
    }
}

/// The origin that a node should use from now on, if `kept` will no longer do. `wall` is a fresh
/// reading of its own wall clock, and `agreed` is the leader's answer to an earlier one.
pub fn correct(kept: Duration, wall: Reading, agreed: Reading) -> Option<Duration> {
    if wall.steady > agreed.steady + LONGEST_ROUND_TRIP {
        return None;
    }
    let error = |origin: Duration| origin.abs_diff(agreed.origin());
    if error(wall.origin()) <= TOLERANCE {
        // The wall clock is the more exact of the two, since no message has delayed it.
        (error(wall.origin()) + LEAST_CORRECTION < error(kept)).then_some(wall.origin())
    } else {
        (error(kept) > TOLERANCE).then_some(agreed.origin())
    }
}

/// Whether the origin `kept` is as close to `agreed` as an answer that has come by `wall` can show.
pub fn is_confirmed(kept: Duration, wall: Reading, agreed: Reading) -> bool {
    kept.abs_diff(agreed.origin()) <= TOLERANCE + wall.steady.saturating_sub(agreed.steady)
}

pub fn agree(origin: Duration, other: Duration) -> bool {
    origin.abs_diff(other) <= TOLERANCE
}

/// Tells when a node's heartbeats were sent, on the leader's steady clock, however long they then waited.
///
/// The two steady clocks differ by a constant, and a wait can only add to that. So the least difference
/// that has been seen is the best. But a steady clock can stand still, as in a paused VM, which looks like
/// a wait. So no heartbeat is dated before the advice that its sender had already had.
#[derive(Debug, Default)]
pub struct Transit {
    /// The node's steady clock and the leader's, as best known, at the last heartbeat.
    last: Option<(Duration, Duration)>,
    /// How often the node had been advised, and when the leader first heard that.
    advised: Option<(u64, Duration)>,
}

impl Transit {
    /// `steady` and `advised` are from the heartbeat, and `now` is when the leader took it up.
    pub fn sent_at(&mut self, steady: Duration, advised: u64, now: Duration) -> Duration {
        let earlier = self.advised.take_if(|(count, _)| *count != advised);
        self.advised.get_or_insert((advised, now));
        let expected = self.last.map(|(theirs, ours)| {
            // The leader's clock may run a hundredth faster.
            ours + steady.saturating_sub(theirs).min(now).mul_f64(1.01)
        });
        let sent_at = expected.filter(|&at| at < now && now < at + LONGEST_WAIT).unwrap_or(now);
        let sent_at = earlier.map_or(sent_at, |(_, advised_at)| sent_at.max(advised_at));
        self.last = Some((steady, sent_at));
        sent_at
    }
}

/// What most machines' wall clocks agree on, as the origin of the leader's steady clock.
#[derive(Debug, Default)]
pub struct Majority {
    last_count: Option<Duration>,
    agreed: Option<Duration>,
    last_agreed: Option<Duration>,
}

impl Majority {
    /// Takes each node's machine, and the origin that its last heartbeat implied. A result must come
    /// twice in a row, because a leader that was paused finds every heartbeat old by the same amount.
    pub fn count<'a>(&mut self, origins: impl Iterator<Item = (&'a str, Duration)>) {
        let mut origins = Vec::from_iter(BTreeMap::from_iter(origins).into_values());
        origins.sort_unstable();
        let median = origins.get(origins.len() / 2).copied().filter(|median| {
            let close = origins.iter().filter(|it| it.abs_diff(*median) <= TOLERANCE).count();
            close >= 2 && 2 * close > origins.len()
        });
        let last = std::mem::replace(&mut self.last_count, median);
        self.agreed = median.filter(|now| last.is_some_and(|it| it.abs_diff(*now) <= TOLERANCE));
        self.last_agreed = self.agreed.or(self.last_agreed);
    }

    /// The Unix time at `steady`, counted on from when the machines last agreed.
    pub fn best_unix_at(&self, steady: Duration) -> Option<Duration> {
        Some(self.last_agreed? + steady)
    }

    /// The Unix time at `steady` on the leader's clock, unless the machines do not agree.
    pub fn unix_at(&self, steady: Duration) -> Option<Duration> {
        Some(self.agreed? + steady)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn s(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    fn agreed(counts: &[&[(&str, u64)]]) -> Option<u64> {
        let mut majority = Majority::default();
        for count in counts {
            majority.count(count.iter().map(|&(machine, origin_s)| (machine, s(origin_s))));
        }
        majority.unix_at(s(0)).map(|it| it.as_secs())
    }

    #[test]
    fn a_heartbeat_that_has_waited_is_dated_by_when_it_was_sent() {
        let mut transit = Transit::default();
        let beats = [(10, 1000), (11, 1005), (12, 1006), (13, 1003), (14, 9000), (15, 9001)];
        let sent = beats.map(|(steady, now)| transit.sent_at(s(steady), 0, s(now)).as_secs());
        assert_eq!(sent, [1000, 1001, 1002, 1003, 9000, 9001]);
    }

    #[test]
    fn a_steady_clock_that_stood_still_misdates_one_heartbeat_alone() {
        let mut transit = Transit::default();
        let beats = [(10, 1000), (11, 1021), (12, 1022), (13, 1023)];
        let sent = beats.map(|(steady, now)| transit.sent_at(s(steady), steady, s(now)).as_secs());
        assert_eq!(sent, [1000, 1001, 1021, 1022]);
    }

    #[test]
    fn no_one_machine_sets_the_time() {
        let twice = |count| agreed(&[count, count]);
        assert_eq!(twice(&[("a", 9_000), ("b", 100), ("c", 101)]), Some(101));
        assert_eq!(twice(&[("a", 9_000), ("b", 100)]), None);
        assert_eq!(twice(&[("a", 9_000), ("a", 9_000), ("a", 9_000), ("b", 100)]), None);
        assert_eq!(twice(&[("a", 9_000), ("a", 9_000)]), None);
    }

    #[test]
    fn heartbeats_that_waited_for_a_paused_leader_do_not_set_the_time() {
        assert_eq!(agreed(&[&[("a", 100), ("b", 100)], &[("a", 40), ("b", 40)]]), None);
    }

    #[test]
    fn a_node_follows_its_wall_clock_only_towards_the_majority() {
        let at = |origin_s: u64| Reading { steady: s(10), unix: s(origin_s + 10) };
        assert_eq!(correct(s(100), at(9_000), at(100)), None);
        assert_eq!(correct(s(100), at(101), at(100)), None);
        assert_eq!(correct(s(100), at(9_000), at(9_001)), Some(s(9_000)));
        assert_eq!(correct(s(9_000), at(9_000), at(100)), Some(s(100)));
        let later = Reading { steady: s(11), unix: s(9_011) };
        assert_eq!(correct(s(9_000), later, at(100)), None);
    }
}
