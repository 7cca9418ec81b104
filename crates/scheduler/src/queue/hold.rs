//! Bounds how long other tenants' queues are held for one job.
//!
//! Jobs that outlast a hold may run for ever, so no room is kept while they alone keep the job out. Each later hold is as
//! long as all the time since the first, so one of them outlasts any stream of jobs that do end.

use std::time::Duration;

const SHORTEST: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default)]
pub struct Hold {
    first_at: Option<Duration>,
    until: Option<Duration>,
    /// The last serial at the end of its last hold.
    pub outlasted_by: u64,
}

impl Hold {
    /// Room is being kept for the job.
    pub fn keep(&mut self, now: Duration, last_serial: u64) {
        let length = SHORTEST.max(now - *self.first_at.get_or_insert(now));
        if now >= *self.until.get_or_insert(now + length) {
            (self.until, self.outlasted_by) = (None, last_serial);
        }
    }
}
