//! Guesses how much a flow can use when something other than a link holds it back, such as a disk
//! at either end, so that the rest of its share can go to others.
//!
//! The guess stays a margin above what was lately sent, and at most halves or doubles at a time, so
//! a writer that was briefly off its CPU loses little.

use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(25);
/// A window also lasts until several bursts could have left, or a slow flow would look idle.
const MIN_WINDOW_BYTES: f64 = 256e3;
const MARGIN: f64 = 1.2;
/// A flow that used less than this part of its rate has more than it needs.
const SATED: f64 = 0.75;
/// One that used more than this may need more.
const HUNGRY: f64 = 0.93;
/// From here even a flow whose reader had stopped regains a fast link within a second.
const MIN_RATE: f64 = 4e6;

pub struct Appetite {
    limit: f64,
    elapsed: Duration,
    allowed_bytes: f64,
    sent_bytes: f64,
}

impl Default for Appetite {
    fn default() -> Self {
        Self::at_most(f64::INFINITY)
    }
}

impl Appetite {
    fn at_most(limit: f64) -> Self {
        Self { limit, elapsed: Duration::ZERO, allowed_bytes: 0.0, sent_bytes: 0.0 }
    }

    pub fn limit(&self) -> f64 {
        self.limit
    }

    /// Notes that the flow sent `sent_bytes` in `elapsed`, when it was allowed `rate`.
    pub fn observe(&mut self, elapsed: Duration, rate: f64, sent_bytes: f64) {
        self.elapsed += elapsed;
        self.allowed_bytes += rate * elapsed.as_secs_f64();
        self.sent_bytes += sent_bytes;
        if self.elapsed < WINDOW || self.allowed_bytes < MIN_WINDOW_BYTES {
            return;
        }
        let used = self.sent_bytes / self.allowed_bytes;
        let allowed = self.allowed_bytes / self.elapsed.as_secs_f64();
        let sent = used * allowed;
        *self = Self::at_most(match used {
            ..SATED => (sent * MARGIN).max(allowed.min(self.limit) / 2.0).max(MIN_RATE),
            // Still hungry on less than the guess: then the guess says nothing.
            HUNGRY.. if self.limit > MARGIN * allowed => f64::INFINITY,
            HUNGRY.. => 2.0 * allowed,
            _ => self.limit.max(sent * MARGIN),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_a_slow_flow_down_and_back_up() {
        const SHARE: f64 = 100e6;
        let mut appetite = Appetite::default();
        let mut run = |able: f64| {
            for _ in 0..300 {
                let rate = appetite.limit().min(SHARE);
                appetite.observe(Duration::from_millis(2), rate, rate.min(able) * 0.002);
            }
            appetite.limit()
        };

        assert!((20e6..27e6).contains(&run(20e6)));
        assert_eq!(run(0.0), MIN_RATE);
        assert!(run(SHARE) > SHARE);
    }
}
