//! Counts what threads have reserved and not used, which their job's [mail](super::mail_room) may borrow.
//!
//! Invariant: no byte of a reserve serves both. A thread that grows into what is lent waits for that mail to
//! be received, and otherwise pays for it.

use crate::session::Session;
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::wire::worker::Need;

impl Session {
    pub(super) fn unused_reserve_bytes(&self, job: JobId) -> u64 {
        self.keys_of(job).into_iter().map(|key| self.reserve_beyond(key, 0)).sum()
    }

    /// How much of what mail has borrowed the thread's request would take back.
    pub(super) fn lent_reserve_bytes(&self, key: ThreadKey) -> u64 {
        let (borrowed_bytes @ 1.., Some((Need::Memory { charge_bytes, .. }, _))) =
            (self.borrowed_mail_bytes(key.job), self.threads[&key].copy.wishes.need)
        else {
            return 0;
        };
        let taken_bytes = self.reserve_beyond(key, 0) - self.reserve_beyond(key, charge_bytes);
        taken_bytes
            .saturating_sub(self.unused_reserve_bytes(key.job).saturating_sub(borrowed_bytes))
    }

    fn reserve_beyond(&self, key: ThreadKey, wanted_bytes: u64) -> u64 {
        let copy = &self.threads[&key].copy;
        let reserve_bytes = copy.charge_bytes.min(self.jobs[&key.job].job.birth_bytes);
        u64::from(copy.started) * reserve_bytes.saturating_sub(copy.budget_bytes.max(wanted_bytes))
    }
}
