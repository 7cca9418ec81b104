//! Finds the jobs that a fault has set back, and that may not have made up for it yet.
//!
//! Any thread of such a job may be late, since it may wait for the one that was struck. So its nodes do not
//! take unreceived mail for mail that will never be received, which would have an allocation refused. The
//! ledger keeps for it the quota that it had.

use super::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::reservation::Class;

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
    /// The longest that a thread has gone without a checkpoint.
    unsaved_for: Duration,
    /// A thread is suspended, waits to be restored, or is on a node that has fallen silent.
    is_interrupted: bool,
}

#[derive(Clone, Copy, Default)]
struct Setback {
    /// As the last check saw it.
    unsaved_for: Duration,
    /// For how much longer the job must run undisturbed.
    left: Duration,
}

impl Setback {
    fn after(self, sample: Sample, elapsed: Duration) -> Self {
        let left = match sample.is_interrupted {
            true => self.left.max(2 * CHECK_EVERY),
            false => self.left.saturating_sub(elapsed),
        };
        Self { unsaved_for: sample.unsaved_for, left }
    }

    fn after_loss(self) -> Self {
        Self { left: self.left.max(self.unsaved_for.saturating_mul(REDO_FACTOR)), ..self }
    }
}

impl State {
    pub(super) fn is_set_back(&self, job: JobId) -> bool {
        !self.setback(job).left.is_zero()
    }

    /// A new leader begins the whole of the saved setback again.
    fn setback(&self, job: JobId) -> Setback {
        let saved = self.jobs.get(&job).map_or(Duration::ZERO, |it| it.history.setback);
        let known = self.setbacks.jobs.get(&job).copied();
        known.unwrap_or(Setback { left: saved, ..Setback::default() })
    }

    /// Threads of the job have been given up for lost. Returns the setback, which is to be saved.
    pub(super) fn set_back(&mut self, job: JobId) -> Duration {
        let mut setback = self.setback(job);
        if self.members.nodes().any(|node| node.member().session.is_some() && node.reports() == 0) {
            // They may have been on a node that has never told this leader how much it had at stake.
            setback.unsaved_for = setback.unsaved_for.max(self.longest_unsaved(job));
        }
        let setback = setback.after_loss();
        self.setbacks.jobs.insert(job, setback);
        setback.left
    }

    /// Threads of the job in this session are about to be given up for lost. What they were granted since they
    /// were last saved is in no log, so they will ask for it anew.
    pub(super) fn keep_quota(&mut self, job: JobId, seat: Seat) {
        // One that gives way stays on disk until others have had its quota.
        let known = self.jobs.get(&job).filter(|it| it.history.giving_way.is_none());
        let Some(birth_bytes) = known.map(|it| it.submission.job.birth_bytes) else {
            return;
        };
        let load = self.members[seat.node].report().jobs.iter().find(|load| load.job == job);
        let reported_bytes =
            load.map_or(0, |it| it.memory_bytes.saturating_sub(it.threads * birth_bytes));
        let rows = self.ledger.reservations(seat.session).iter();
        let rows = rows.filter(|row| row.job == Some(job) && row.class == Class::Pinned);
        let synced_bytes = rows.map(|row| row.amount.bytes).sum();
        self.ledger.keep_for(job, reported_bytes.saturating_sub(synced_bytes));
    }

    /// The longest that the job's threads in this session may have gone without a checkpoint.
    pub(super) fn unsaved_on(&self, job: JobId, seat: Seat) -> Duration {
        let node = &self.members[seat.node];
        match node.report().jobs.iter().find(|load| load.job == job) {
            Some(load) => load.unsaved_for,
            None if node.reports() == 0 && self.is_running(job) => self.longest_unsaved(job),
            None => Duration::ZERO,
        }
    }

    fn longest_unsaved(&self, job: JobId) -> Duration {
        let submission = &self.jobs[&job].submission;
        let age = Duration::try_from_secs_f64(self.clock.unix_s() - submission.submitted_at);
        age.unwrap_or_default().min(submission.job.spec.checkpoint_every.unwrap_or(Duration::MAX))
    }

    pub(super) fn check_setbacks(&mut self) {
        if self.now < self.setbacks.next_check {
            return;
        }
        let mut jobs = BTreeMap::new();
        for (job, sample) in self.sample_jobs() {
            let setback = self.setback(job).after(sample, CHECK_EVERY);
            let is_saved = self.jobs.get(&job).is_some_and(|it| !it.history.setback.is_zero());
            if is_saved && setback.left.is_zero() {
                self.change_history(job, |history| history.setback = Duration::ZERO);
            }
            jobs.insert(job, setback);
        }
        self.ledger.keep_only_for(|job| jobs.get(&job).is_some_and(|it| !it.left.is_zero()));
        self.setbacks = Setbacks { jobs, next_check: self.now + CHECK_EVERY };
    }

    /// Those that still run, of the jobs that are known here and the ones that nodes report.
    fn sample_jobs(&self) -> BTreeMap<JobId, Sample> {
        let known = self.setbacks.jobs.keys();
        let mut samples = BTreeMap::from_iter(known.map(|&job| (job, Sample::default())));
        for node in self.members.nodes() {
            let is_silent = self.now > node.heard_at() + SILENT_AFTER;
            for load in &node.report().jobs {
                let sample = samples.entry(load.job).or_default();
                sample.unsaved_for = sample.unsaved_for.max(load.unsaved_for);
                sample.is_interrupted |= is_silent && load.threads > 0;
            }
        }
        samples.retain(|&job, sample| {
            let Some(tally) = self.directory.tally(job) else { return false };
            sample.is_interrupted |=
                tally.restoring + tally.suspended > 0 || tally.recoveries > 0 && tally.unplaced > 0;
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
        let sound = Sample { unsaved_for: second(60), is_interrupted: false };
        let lost = Sample { is_interrupted: true, ..Sample::default() };

        let job = Setback::default().after(sound, second(100));
        assert_eq!(job.left, Duration::ZERO);
        let job = job.after_loss().after(lost, second(100)).after(sound, second(10));
        assert_eq!(job.left, second(170));
        // A later silence, with no loss, costs only its own time.
        assert_eq!(job.after(lost, second(1)).left, second(170));
        assert_eq!(job.after(sound, second(200)).after(lost, second(1)).left, second(1));
    }
}
