//! A job that is ending, while its threads deliver their output and files.
//!
//! Invariant: files are given up only when a person says so.

use super::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_protocol::directory::Outcome;

/// A job may stop waiting for its threads' last output when none has come for this long.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(10);
/// It waits this long for room for its lost threads, so that they can be tried on other nodes, and room be made.
const ROOM_PATIENCE: Duration = Duration::from_secs(20);
/// A longer gap between ticks was the leader's own pause, in which no thread could have been heard.
const LONGEST_TICK: Duration = Duration::from_millis(250);

/// The jobs that are stopping.
#[derive(Default)]
pub(super) struct Stops {
    /// For how long the leader has been awake since each last stored anything.
    quiet_for: BTreeMap<JobId, Duration>,
    /// The same since a lost thread first found no room, for those that still have lost threads.
    cramped_for: BTreeMap<JobId, Duration>,
    ticked_at: Duration,
}

impl Stops {
    pub fn note_output(&mut self, job: JobId) {
        self.quiet_for.entry(job).and_modify(|quiet_for| *quiet_for = Duration::ZERO);
    }

    pub fn remove(&mut self, job: JobId) {
        self.quiet_for.remove(&job);
    }

    /// Returns the jobs that have timed out.
    fn tick(&mut self, now: Duration) -> Vec<JobId> {
        let awake = now.saturating_sub(self.ticked_at).min(LONGEST_TICK);
        self.ticked_at = now;
        let timers = self.quiet_for.values_mut().chain(self.cramped_for.values_mut());
        timers.for_each(|timer| *timer += awake);
        let late = self.quiet_for.iter().filter(|(_, quiet_for)| **quiet_for > OUTPUT_TIMEOUT);
        late.map(|(job, _)| *job).collect()
    }
}

impl State {
    /// With `force`, the job ends at once, without what its threads still hold. A job that is
    /// ending already is hurried only by a request with a new key, since any other may be a repeat.
    pub fn cancel(&mut self, job: JobId, force: bool, key: Option<u64>) {
        let history = self.jobs.get(&job).map(|it| &it.history).filter(|it| it.end.is_none());
        let Some(history) = history else { return };
        if force && self.held_successes.contains(&job) {
            self.record_end(job, Outcome::Cancelled);
        } else if force {
            self.directory.end_job(job, Outcome::Cancelled);
        } else if history.stopping.is_none() {
            self.change_history(job, |history| history.cancel_key = key);
            self.directory.stop_job(job, Outcome::Cancelled);
        } else if key.is_some() && key != history.cancel_key {
            self.directory.stop_job(job, Outcome::Cancelled);
        }
        self.absorb_directory();
    }

    pub(super) fn record_stop(&mut self, job: JobId, outcome: Outcome) {
        self.stopping.quiet_for.insert(job, Duration::ZERO);
        self.change_history(job, |history| history.stopping = Some(outcome));
    }

    /// A lost thread of the job has found no room. If that lasts, the job's other threads may be what has the
    /// room, and they free it only when they stop.
    pub(super) fn note_no_room(&mut self, job: JobId) {
        if self.stopping.quiet_for.contains_key(&job)
            && *self.stopping.cramped_for.entry(job).or_default() > ROOM_PATIENCE
        {
            self.directory.give_up_on_catching_up(job);
        }
    }

    pub(super) fn end_stalled_stops(&mut self) {
        let has_lost_threads =
            |job| self.directory.tally(job).is_some_and(|it| it.restoring + it.unplaced > 0);
        self.stopping.cramped_for.retain(|&job, _| has_lost_threads(job));
        for job in self.stopping.tick(self.now) {
            self.directory.give_up_on_output(job);
            self.absorb_directory();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leaders_own_pause_is_not_held_against_a_job() {
        let mut stops = Stops::default();
        stops.quiet_for.insert(JobId(1), Duration::ZERO);
        let woke_at = Duration::from_secs(3600);
        let late = (0..).find(|&ticks| !stops.tick(woke_at + LONGEST_TICK * ticks).is_empty());
        assert_eq!(LONGEST_TICK * late.unwrap(), OUTPUT_TIMEOUT);
    }
}
