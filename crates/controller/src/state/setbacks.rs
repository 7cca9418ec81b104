//! Finds the jobs that a fault has set back, and that may not have made up for it yet.
//!
//! Any thread of such a job may be late, since it may wait for the one that was struck. So its nodes do not
//! take unreceived mail for mail that will never be received, which would have an allocation refused.

use super::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::JobId;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// Lost work may take this many times as long to do again.
const REDO_FACTOR: u32 = 3;
/// Even an idle node reports more often than this many times in a lease.
const REPORTS_PER_LEASE: u32 = 5;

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
    lost_work: Duration,
    ends_at: Duration,
}

impl Setback {
    fn after(mut self, sample: Sample, now: Duration) -> Self {
        if now >= self.ends_at {
            self.lost_work = Duration::ZERO;
        }
        let has_lost_threads = sample.recoveries != self.last.recoveries;
        if has_lost_threads {
            self.lost_work = self.lost_work.max(self.last.unsaved_for);
        }
        if has_lost_threads || sample.is_interrupted {
            let rest = self.lost_work.saturating_mul(REDO_FACTOR).max(2 * CHECK_EVERY);
            self.ends_at = now.saturating_add(rest);
        }
        Self { last: sample, ..self }
    }
}

impl State {
    pub(super) fn is_set_back(&self, job: JobId) -> bool {
        self.setbacks.jobs.get(&job).is_some_and(|it| self.now < it.ends_at)
    }

    pub(super) fn check_setbacks(&mut self) {
        if self.now < self.setbacks.next_check {
            return;
        }
        let before = std::mem::take(&mut self.setbacks.jobs);
        let jobs = self.sample_jobs(before.keys().copied()).into_iter().map(|(job, sample)| {
            let first = Setback { last: sample, ..Setback::default() };
            (job, before.get(&job).unwrap_or(&first).after(sample, self.now))
        });
        self.setbacks = Setbacks { jobs: jobs.collect(), next_check: self.now + CHECK_EVERY };
    }

    /// Those that still run, of the `known` jobs and the ones that nodes report.
    fn sample_jobs(&self, known: impl Iterator<Item = JobId>) -> BTreeMap<JobId, Sample> {
        let mut samples = BTreeMap::from_iter(known.map(|job| (job, Sample::default())));
        for node in self.nodes.values() {
            let is_silent = self.now > node.heard_at + node.lease / REPORTS_PER_LEASE;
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
        assert_eq!(job.ends_at, Duration::ZERO);
        let job = job.after(lost, second(101)).after(lost, second(200)).after(back, second(201));
        assert_eq!(job.ends_at, second(380));
        // A later silence, with no loss, costs only its own time.
        assert_eq!(job.after(lost, second(400)).ends_at, second(401));
    }
}
