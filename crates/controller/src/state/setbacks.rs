//! Finds the jobs that a fault has set back, and that may not have made up for it yet.
//!
//! Any thread of such a job may be late, since it may wait for the one that was struck. So its nodes do not
//! take unreceived mail for mail that will never be received, which would have an allocation refused.

use super::State;
use crate::clock;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::JobId;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// Lost work may take this many times as long to do again.
const REDO_FACTOR: u32 = 3;
/// A node with threads reports twice in this time, even by way of a steward.
const SILENT_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Setbacks {
    jobs: BTreeMap<JobId, Setback>,
    next_check: Duration,
}

/// What one check sees of a job.
#[derive(Clone, Copy, Default)]
struct Sample {
    recoveries: u64,
    /// The longest that a thread has gone without a checkpoint.
    unsaved_for: Duration,
    /// A thread waits to be restored, or is on a node that has fallen silent.
    is_interrupted: bool,
}

#[derive(Clone, Copy, Default)]
struct Setback {
    last: Sample,
    /// For how much longer the job must run undisturbed.
    left: Duration,
}

impl Setback {
    fn after(self, sample: Sample, elapsed: Duration) -> Self {
        let mut left = match sample.is_interrupted {
            true => self.left.max(2 * CHECK_EVERY),
            false => self.left.saturating_sub(elapsed),
        };
        if sample.recoveries != self.last.recoveries {
            left = left.max(self.last.unsaved_for.saturating_mul(REDO_FACTOR));
        }
        Self { last: sample, left }
    }
}

impl State {
    pub(super) fn is_set_back(&self, job: JobId) -> bool {
        match self.setbacks.jobs.get(&job) {
            Some(setback) => !setback.left.is_zero(),
            None => self.directory.tally(job).is_some_and(|tally| tally.recoveries > 0),
        }
    }

    pub(super) fn check_setbacks(&mut self) {
        if self.now < self.setbacks.next_check {
            return;
        }
        let before = std::mem::take(&mut self.setbacks.jobs);
        let jobs = self.sample_jobs(before.keys().copied()).into_iter().map(|(job, sample)| {
            let setback = before.get(&job).copied().unwrap_or_else(|| self.first_setback(job));
            (job, setback.after(sample, CHECK_EVERY))
        });
        self.setbacks = Setbacks { jobs: jobs.collect(), next_check: self.now + CHECK_EVERY };
    }

    /// A new leader cannot tell when a job's earlier losses were. So they count as new, and as large as can be.
    fn first_setback(&self, job: JobId) -> Setback {
        let unsaved_for = self.jobs.get(&job).map_or(Duration::ZERO, |state| {
            let age_s = clock::unix_s() - state.submission.submitted_at;
            let age = Duration::try_from_secs_f64(age_s).unwrap_or_default();
            age.min(state.submission.job.spec.checkpoint_every.unwrap_or(age))
        });
        Setback { last: Sample { unsaved_for, ..Sample::default() }, left: Duration::ZERO }
    }

    /// Those that still run, of the `known` jobs and the ones that nodes report.
    fn sample_jobs(&self, known: impl Iterator<Item = JobId>) -> BTreeMap<JobId, Sample> {
        let mut samples = BTreeMap::from_iter(known.map(|job| (job, Sample::default())));
        for node in self.nodes.values() {
            let is_silent = self.now > node.heard_at + SILENT_AFTER;
            for load in &node.report.jobs {
                let sample = samples.entry(load.job).or_default();
                sample.unsaved_for = sample.unsaved_for.max(load.unsaved_for);
                sample.is_interrupted |= is_silent && load.threads > 0;
            }
        }
        samples.retain(|&job, sample| {
            let Some(tally) = self.directory.tally(job) else { return false };
            sample.recoveries = tally.recoveries;
            sample.is_interrupted |= tally.restoring > 0;
            true
        });
        samples
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_gets_three_times_its_lost_work_from_when_its_threads_are_back() {
        let second = Duration::from_secs;
        let sound = Sample { unsaved_for: second(60), ..Sample::default() };
        let back = Sample { recoveries: 1, ..Sample::default() };
        let lost = Sample { is_interrupted: true, ..back };

        let job = Setback::default().after(sound, second(100));
        assert_eq!(job.left, Duration::ZERO);
        let job = job.after(lost, second(1)).after(lost, second(100)).after(back, second(10));
        assert_eq!(job.left, second(170));
        // A later silence, with no loss, costs only its own time.
        assert_eq!(job.after(lost, second(1)).left, second(170));
        assert_eq!(job.after(back, second(200)).after(lost, second(1)).left, second(1));
    }
}
