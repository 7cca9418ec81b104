//! A job between its failure or cancellation and its end, while its threads deliver their files.

use super::State;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_protocol::directory::Outcome;

/// Files are given up when none has come for this long, which is ample to restore a lost thread.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

impl State {
    /// With `force`, the job ends at once and without its files.
    pub fn cancel(&mut self, job: JobId, force: bool) {
        match force {
            true => self.directory.end_job(job, Outcome::Cancelled),
            false => self.directory.stop_job(job, Outcome::Cancelled),
        }
        self.absorb_directory();
    }

    pub(super) fn record_stop(&mut self, job: JobId, outcome: Outcome) {
        self.stopping.insert(job, self.now);
        self.change_history(job, |history| history.stopping = Some(outcome));
    }

    pub(super) fn end_stalled_stops(&mut self) {
        let now = self.now;
        let stalled = self.stopping.extract_if(.., |_, stored_at| now > *stored_at + STALL_TIMEOUT);
        for (job, _) in Vec::from_iter(stalled) {
            self.cancel(job, true);
        }
    }
}
