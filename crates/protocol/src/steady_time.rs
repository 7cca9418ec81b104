//! A time that all nodes share and that no wall clock enters into. It tells how long a thread was away.
//!
//! Each heartbeat and each answer carries its sender's count, and whoever is behind catches up. A message's delay can
//! only make a count seem lower, so the count never runs faster than the fastest steady clock.
//!
//! Each leader starts a count of its own, an *era*, and gives that up for any older one that a node still keeps. So an
//! era ends only when all members stop at once. Only wall clocks can tell how long that lasted.

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SteadyTime {
    /// The term in which the count began.
    pub era: u64,
    pub count: Duration,
}

/// One member's count, as a time and the moment on its own steady clock at which that held.
#[derive(Clone, Copy, Debug, Default)]
pub struct SteadyClock(Option<(SteadyTime, Duration)>);

impl SteadyClock {
    pub fn starting(era: u64, now: Duration) -> Self {
        Self(Some((SteadyTime { era, count: Duration::ZERO }, now)))
    }

    pub fn at(self, now: Duration) -> Option<SteadyTime> {
        let (time, then) = self.0?;
        Some(SteadyTime { count: time.count.saturating_add(now).saturating_sub(then), ..time })
    }

    /// `now` must have been read after the message came.
    pub fn hear(&mut self, heard: SteadyTime, now: Duration) {
        let rank = |it: SteadyTime| (Reverse(it.era), it.count);
        if self.at(now).is_none_or(|own| rank(own) < rank(heard)) {
            self.0 = Some((heard, now));
        }
    }

    /// That of the member's own steady clock.
    pub fn anchor(self) -> Anchor {
        self.0.map_or_else(Anchor::default, |(time, then)| {
            let lead_ms = then.as_millis().wrapping_sub(time.count.as_millis());
            Anchor::new(1 + time.era % Anchor::ERAS, lead_ms as u64)
        })
    }
}

/// Ties a clock to the count, in 63 bits: an era, and the clock's lead in milliseconds, both wrapping. 0 ties nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Anchor(pub u64);

impl Anchor {
    const LEAD_BITS: u32 = 48;
    const ERAS: u64 = (1 << (63 - Self::LEAD_BITS)) - 1;

    fn new(era: u64, lead_ms: u64) -> Self {
        Self((era << Self::LEAD_BITS) | (lead_ms % (1 << Self::LEAD_BITS)))
    }

    fn era(self) -> Option<u64> {
        Some(self.0 >> Self::LEAD_BITS).filter(|&era| era != 0)
    }

    /// That of a clock which is so far ahead of this one.
    pub fn ahead_by(self, lead: Duration) -> Option<Self> {
        Some(Self::new(self.era()?, self.0.wrapping_add(lead.as_millis() as u64)))
    }

    /// How far this clock is ahead of the other, if they are tied to one count.
    pub fn lead_over(self, other: Self) -> Option<Duration> {
        let lead_ms = Self::new(0, self.0.wrapping_sub(other.0)).0;
        let is_ahead = lead_ms >> (Self::LEAD_BITS - 1) == 0;
        (self.era()? == other.era()? && is_ahead).then(|| Duration::from_millis(lead_ms))
    }
}

#[test]
fn the_count_outlasts_its_leader_and_ties_clocks_on_different_machines() {
    let s = Duration::from_secs;
    let [mut survivor, mut newcomer] = [SteadyClock::default(); 2];
    survivor.hear(SteadyClock::starting(1, s(50)).at(s(9050)).unwrap(), s(100));
    let thread = survivor.anchor().ahead_by(s(7000)).unwrap();

    let mut leader = SteadyClock::starting(2, s(500));
    newcomer.hear(leader.at(s(500)).unwrap(), s(10));
    assert_eq!(thread.lead_over(newcomer.anchor()), None);
    leader.hear(survivor.at(s(200)).unwrap(), s(501));
    // One that was delayed changes nothing.
    leader.hear(survivor.at(s(201)).unwrap(), s(510));
    newcomer.hear(leader.at(s(511)).unwrap(), s(21));
    assert_eq!(thread.lead_over(newcomer.anchor()), Some(s(7000 + 210 - 21)));
}
