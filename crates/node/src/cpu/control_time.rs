//! Adds up the CPU time of the workers' control threads, which is overhead that tenants pay for.

use std::time::Duration;
use tidewater_worker::host::Worker;

/// Each reading opens a file for every worker.
const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ControlTime {
    ended: Duration,
    total: Duration,
    read_at: Duration,
}

impl ControlTime {
    /// As of the last reading. It never falls.
    pub fn total(&self) -> Duration {
        self.total
    }

    pub fn on_worker_ended(&mut self, worker: &Worker) {
        self.ended += worker.control_time();
    }

    pub fn read<'a>(&mut self, now: Duration, workers: impl Iterator<Item = &'a Worker>) {
        if now >= self.read_at + READ_EVERY {
            let living: Duration = workers.map(Worker::control_time).sum();
            (self.total, self.read_at) = (self.total.max(self.ended + living), now);
        }
    }
}
