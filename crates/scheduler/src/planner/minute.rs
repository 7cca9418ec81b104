//! A tenant's last minute, and what it should pay back so that no sliding minute is far out.
//!
//! Its *excess* is all that it has used, less all that it was due, so a minute's error is the excess
//! at its end less that at its start. Paying an excess back in full would only move the error into
//! the minutes that hold the payment and not the excess. What is owed is therefore the amount that
//! leaves the worst of the unfinished minutes as little out as it can be.

use std::collections::VecDeque;
use std::time::Duration;

const MINUTE_S: u64 = 60;
/// Each round finds the two worst minutes and evens them. The second or third changes nothing.
const ROUNDS: usize = 3;

#[derive(Debug, Default)]
pub struct Minute {
    excess_s: f64,
    seconds: VecDeque<Second>,
}

#[derive(Debug, Default)]
struct Second {
    number: u64,
    elapsed_s: f64,
    entitled_s: f64,
    used_s: f64,
    /// The range of the excess during it.
    least_s: f64,
    most_s: f64,
}

/// What came of one stretch of time, in CPU seconds.
pub struct Entry {
    pub entitled_s: f64,
    pub used_s: f64,
    pub excess_s: f64,
}

impl Minute {
    pub fn record(&mut self, at: Duration, elapsed: Duration, entry: Entry) {
        let number = at.as_secs();
        while self.seconds.front().is_some_and(|second| second.number + MINUTE_S <= number) {
            self.seconds.pop_front();
        }
        let (least_s, most_s) = (self.excess_s, self.excess_s);
        let mut second = (self.seconds.pop_back_if(|second| second.number == number))
            .unwrap_or(Second { number, least_s, most_s, ..Second::default() });
        self.excess_s += entry.excess_s;
        second.elapsed_s += elapsed.as_secs_f64();
        second.entitled_s += entry.entitled_s;
        second.used_s += entry.used_s;
        second.least_s = second.least_s.min(self.excess_s);
        second.most_s = second.most_s.max(self.excess_s);
        self.seconds.push_back(second);
    }

    /// Mean CPUs: entitled, then used.
    pub fn means(&self) -> (f64, f64) {
        let sum = |field: fn(&Second) -> f64| self.seconds.iter().map(field).sum::<f64>();
        let elapsed_s = sum(|second| second.elapsed_s).max(f64::MIN_POSITIVE);
        (sum(|second| second.entitled_s) / elapsed_s, sum(|second| second.used_s) / elapsed_s)
    }

    /// The CPU seconds that it should do without, or be given if negative, supposing that it is
    /// entitled to `cpus` from now on. They must be more than none.
    pub fn debt_s(&self, cpus: f64) -> f64 {
        let mut debt_s = 0.0;
        for _ in 0..ROUNDS {
            // For the minute that is most over, and that which is most under: its error before any
            // payment, and its whole entitlement. Both begin as the minute that starts now.
            let mut entitled_s = cpus * MINUTE_S as f64;
            let (mut over, mut under) = ((0.0, entitled_s), (0.0, entitled_s));
            let part = |(error_s, entitled_s): (f64, f64)| (error_s - debt_s) / entitled_s;
            for second in self.seconds.iter().rev() {
                entitled_s = (entitled_s + second.entitled_s - cpus * second.elapsed_s).max(cpus);
                let [high, low] =
                    [second.least_s, second.most_s].map(|was| (self.excess_s - was, entitled_s));
                over = if part(high) > part(over) { high } else { over };
                under = if part(low) < part(under) { low } else { under };
            }
            debt_s = (over.0 * under.1 + under.0 * over.1) / (over.1 + under.1);
        }
        debt_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row is a number of seconds, and the entitlement and the use in each.
    fn minute(rows: &[(usize, f64, f64)]) -> Minute {
        let mut minute = Minute::default();
        let seconds = rows.iter().flat_map(|&(count, due, used)| vec![(due, used); count]);
        for (number, (entitled_s, used_s)) in (0..).zip(seconds) {
            let entry = Entry { entitled_s, used_s, excess_s: used_s - entitled_s };
            minute.record(Duration::from_secs(number), Duration::from_secs(1), entry);
        }
        minute
    }

    #[test]
    fn half_of_an_excess_or_a_loss_is_made_good_and_no_more() {
        assert_eq!(minute(&[(9, 1.0, 1.0), (1, 1.0, 7.0)]).debt_s(1.0), 3.0);
        assert_eq!(minute(&[(9, 1.0, 1.0), (1, 1.0, 7.0), (6, 1.0, 0.5)]).debt_s(1.0), 0.0);
        assert_eq!(minute(&[(4, 1.0, 0.0), (9, 1.0, 1.0)]).debt_s(1.0), -2.0);
    }

    #[test]
    fn nothing_is_owed_for_a_minute_that_is_over() {
        assert_eq!(minute(&[(1, 1.0, 7.0), (60, 1.0, 1.0)]).debt_s(1.0), 0.0);
    }

    #[test]
    fn a_slight_excess_of_a_large_share_is_not_taken_from_a_small_one() {
        let debt_s = minute(&[(30, 100.0, 101.0)]).debt_s(1.0);
        assert!((0.0..0.01 * 60.0).contains(&debt_s), "{debt_s}");
    }
}
