//! How long a thread works between periodic checkpoints.
//!
//! The time since a thread was last lost is the best guess at the time until it is lost again. So the
//! interval starts short after a restore, and doubles until it is the job's own.
//!
//! Invariant: however often faults come, a thread keeps about half of the work between two of them, provided
//! that this is long enough for a few checkpoints.

use std::time::Duration;

const SHORTEST: Duration = Duration::from_secs(1);

/// `since_restore` is counted up to the last checkpoint's confirmation, so slow ones come further apart.
pub fn checkpoint_interval(period: Duration, since_restore: Option<Duration>) -> Duration {
    since_restore.map_or(period, |since| since.max(SHORTEST).min(period))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_of_the_work_between_two_faults_is_kept_for_a_few_more_checkpoints() {
        let period = Duration::from_secs(60);
        for between_faults in (2..600).map(Duration::from_secs) {
            let next = |&at: &Duration| Some(at + checkpoint_interval(period, Some(at)));
            let times = std::iter::successors(Some(Duration::ZERO), next);
            let times = Vec::from_iter(times.take_while(|&at| at <= between_faults));
            assert!(times[times.len() - 1] >= between_faults / 2);
            assert!(times.len() as u64 <= 7 + between_faults.as_secs() / period.as_secs());
        }
    }
}
