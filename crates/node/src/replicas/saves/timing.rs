//! When timed checkpoints come due.
//!
//! One job's on one node come in steps, and so share their streams, buffers, kernel threads and syncs. No other job
//! and no other node has the same steps, or jobs that began together would all be saved in the same moment.
//! See `journal/late-lapses.md`.

use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tidewater_model::JobId;

const STEPS_IN_A_PERIOD: u32 = 32;
/// A thread waits for at least this part of the period.
const LEAST_PART: f64 = 0.7;

pub static STEPS: LazyLock<Steps> =
    LazyLock::new(|| Steps { origin: Instant::now(), draw: rand::random() });

/// One node's.
pub struct Steps {
    origin: Instant,
    draw: u64,
}

impl Steps {
    /// The random `draw` says how much of the `period` after `last` the thread waits.
    pub fn due(&self, last: Instant, period: Duration, job: JobId, draw: u64) -> Option<Instant> {
        let step = (period / STEPS_IN_A_PERIOD).max(Duration::from_nanos(1));
        let least = period.mul_f64(LEAST_PART) + step;
        let wait = least + period.saturating_sub(least).mul_f64(fraction(draw));
        let due = last.checked_add(wait)?;
        let along = due - self.origin + step.mul_f64(fraction(self.draw ^ job.0));
        Some(due - Duration::from_nanos((along.as_nanos() % step.as_nanos()) as u64))
    }
}

/// A job's id has fewer than 64 random bits, so this takes the lowest.
fn fraction(draw: u64) -> f64 {
    f64::from(draw as u32) / f64::from(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::collections::BTreeSet;

    const PERIOD: Duration = Duration::from_secs(60);

    #[test]
    fn one_jobs_threads_share_a_few_steps_within_the_period() {
        let (origin, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let steps = Steps { origin, draw: rng.random() };
        let due = |_| steps.due(origin, PERIOD, JobId(7), rng.random()).unwrap() - origin;
        let times = BTreeSet::from_iter((0..1000).map(due));
        assert!((8..=11).contains(&times.len()), "{times:?}");
        assert!(times.iter().all(|it| (PERIOD.mul_f64(LEAST_PART)..=PERIOD).contains(it)));
    }

    #[test]
    fn neither_jobs_nor_nodes_that_began_together_share_their_steps() {
        let (origin, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        for has_one_job in [false, true] {
            let due = |_| {
                let (node, job) = if has_one_job { (rng.random(), 7) } else { (7, rng.random()) };
                Steps { origin, draw: node }.due(origin, PERIOD, JobId(job), rng.random()).unwrap()
            };
            let times = Vec::from_iter((0..200).map(due));
            let together = |from: &Instant| {
                times.iter().filter(|it| (*from..*from + PERIOD / 240).contains(*it)).count()
            };
            // With common steps it would be over 22.
            assert!(times.iter().map(together).max() < Some(12));
        }
    }
}
