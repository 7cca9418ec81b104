//! Whether the node should poll for its next packet instead of going to sleep.
//!
//! Being woken takes longer than all else that a node does for a packet, so it stays awake while mail
//! goes quickly back and forth. No tenant is charged for that time. It is therefore rationed: each
//! batch of mail earns about what a sleep would have cost, and no pattern of traffic can spend more.

use std::time::{Duration, Instant};

const EARNING: Duration = Duration::from_micros(30);
/// Savings are spent only once they have reached this, so that two nodes' vigils can overlap.
const MOST_SAVED: Duration = Duration::from_millis(2);
/// Mail is brisk after this many batches in a row, each within `LONGEST_WAIT` of the last.
const STREAK: u32 = 16;
const LONGEST_WAIT: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Vigil {
    last_mail: Option<Instant>,
    streak: u32,
    saved: Duration,
    spending: bool,
}

impl Vigil {
    pub fn note_mail(&mut self, now: Instant) {
        let brisk = self.last_mail.replace(now).is_some_and(|last| now < last + LONGEST_WAIT);
        self.streak = if brisk { self.streak.saturating_add(1) } else { 0 };
        self.saved = MOST_SAVED.min(self.saved + EARNING);
        self.spending |= self.saved == MOST_SAVED;
    }

    /// Until when to poll, if at all.
    pub fn until(&self) -> Option<Instant> {
        let last_mail = self.last_mail.filter(|_| self.spending && self.streak >= STREAK)?;
        Some(last_mail + LONGEST_WAIT.min(self.saved))
    }

    pub fn spend(&mut self, time: Duration) {
        self.saved = self.saved.saturating_sub(time);
        self.spending &= self.saved > EARNING;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCHES: u32 = 10_000;

    /// The time spent polling for each batch, when one comes after every `gap_us`.
    fn polled(gap_us: u64) -> Duration {
        let (mut vigil, gap) = (Vigil::default(), Duration::from_micros(gap_us));
        let (mut now, mut total) = (Instant::now(), Duration::ZERO);
        for _ in 0..BATCHES {
            vigil.note_mail(now);
            let time = vigil.until().map_or(Duration::ZERO, |until| gap.min(until - now));
            vigil.spend(time);
            (now, total) = (now + gap, total + time);
        }
        total / BATCHES
    }

    #[test]
    fn brisk_mail_keeps_the_node_awake_and_no_mail_costs_more_than_it_earns() {
        assert!(polled(20) > Duration::from_micros(19));
        assert!((1..400).all(|gap_us| polled(gap_us) <= EARNING));
        assert_eq!(polled(500), Duration::ZERO);
    }
}
