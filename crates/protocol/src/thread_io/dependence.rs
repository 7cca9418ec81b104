//! Notices that a rank keeps waiting for particular other ranks.
//!
//! If every rank of a job does, all of them stand still while any one replays, so the job may as well
//! roll back as a whole. A server or the master of a farm takes anyone's messages, and never votes.

use super::limits::{DEPENDENCE_RECEIVES, DEPENDENCE_WINDOW};
use std::time::Duration;

/// It is no part of the thread's record, and begins afresh wherever the thread lands.
#[derive(Clone, Debug, Default)]
pub struct Dependence {
    since: Option<Duration>,
    receives: u64,
    has_voted: bool,
}

impl Dependence {
    /// The rank has received from a rank that it named. Returns whether to vote, which it does once.
    pub fn count(&mut self, now: Duration) -> bool {
        self.receives += 1;
        let elapsed = now.saturating_sub(*self.since.get_or_insert(now));
        if self.has_voted || elapsed < DEPENDENCE_WINDOW || self.receives < DEPENDENCE_RECEIVES {
            return false;
        }
        self.has_voted = self.receives >= elapsed.as_secs();
        (self.since, self.receives) = (Some(now), 0);
        self.has_voted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn votes(gap_ms: u64, receives: u64) -> usize {
        let mut dependence = Dependence::default();
        (0..receives).filter(|nth| dependence.count(Duration::from_millis(nth * gap_ms))).count()
    }

    #[test]
    fn only_a_rank_that_keeps_receiving_votes() {
        assert_eq!((votes(5, 10_000), votes(900, 100)), (1, 1));
        assert_eq!(votes(1, 1_000), 0, "one burst");
        assert_eq!(votes(10_000, 100), 0, "long tasks");
    }
}
