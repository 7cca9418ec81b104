//! Holds a job to its quota although mail moves with its threads.
//!
//! A move is not refused for want of quota for the thread's mail, since that would hold up a drain. What
//! then lies beyond the worker's room is the job's *debt*, and the node keeps asking for room for it.
//! Until it has that, the job's other workers count the debt as mail of their own, up to the room that
//! they had when it rose. So the room that a thread leaves behind cannot be filled again for free.
//!
//! Debts go to and from the controller in each sync, and every move takes a sync at both its ends.

use crate::memory::mail_room::FREE_BYTES;
use crate::session::Session;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::JobId;
use tidewater_protocol::wire::worker::MailWant;

/// A worker has counted a thread's mail well within this time of its landing.
const COUNTED_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct State {
    /// When a thread last landed, for each job whose mail has not been found to fit since.
    landed_at: BTreeMap<JobId, Instant>,
    /// The last sync told of a debt.
    has_reported: bool,
    elsewhere: BTreeMap<JobId, Debt>,
}

/// What a job owes on all other nodes.
#[derive(Clone, Copy)]
struct Debt {
    bytes: u64,
    peak_bytes: u64,
    /// How much of the room here the mail may have come from. Counting more would make every worker seek
    /// quota for the same mail.
    vacated_bytes: u64,
}

impl Debt {
    const NONE: Self = Self { bytes: 0, peak_bytes: 0, vacated_bytes: FREE_BYTES };

    fn changed_to(self, bytes: u64, room_bytes: u64) -> Self {
        let rise_bytes = bytes.saturating_sub(self.peak_bytes);
        let vacated_bytes = self.vacated_bytes.saturating_add(rise_bytes).min(room_bytes);
        Self {
            bytes,
            peak_bytes: self.peak_bytes.max(bytes),
            vacated_bytes: self.vacated_bytes.max(vacated_bytes),
        }
    }

    fn counted_bytes(&self) -> u64 {
        self.bytes.min(self.vacated_bytes)
    }
}

impl State {
    pub fn note_landing(&mut self, job: JobId) {
        self.landed_at.insert(job, Instant::now());
    }

    /// What the job's worker here must count.
    pub fn elsewhere_bytes(&self, job: JobId) -> u64 {
        self.elsewhere.get(&job).map_or(0, Debt::counted_bytes)
    }
}

impl Session {
    fn mail_debt_bytes(&self, job: JobId) -> u64 {
        let worker = self.worker(job).filter(|_| self.jobs[&job].has_quota);
        worker.map_or(0, |it| it.process.load().mail_bytes.saturating_sub(it.mail_room.bytes()))
    }

    fn own_mail_debts(&self) -> Vec<(JobId, u64)> {
        let debts = self.mail_debts.landed_at.keys().map(|&job| (job, self.mail_debt_bytes(job)));
        debts.filter(|(_, bytes)| *bytes > 0).collect()
    }

    pub fn report_mail_debts(&mut self) -> Vec<(JobId, u64)> {
        let debts = self.own_mail_debts();
        self.mail_debts.has_reported = !debts.is_empty();
        debts
    }

    pub fn on_mail_debts(&mut self, elsewhere: Vec<(JobId, u64)>) {
        let mut totals = BTreeMap::<JobId, u64>::new();
        for (job, bytes) in elsewhere {
            let total = totals.entry(job).or_default();
            *total = total.saturating_add(bytes);
        }
        let before = std::mem::take(&mut self.mail_debts.elsewhere);
        for (job, bytes) in totals {
            let room_bytes = self.worker(job).map_or(0, |worker| worker.mail_room.bytes());
            let debt = before.get(&job).unwrap_or(&Debt::NONE).changed_to(bytes, room_bytes);
            self.mail_debts.elsewhere.insert(job, debt);
        }
        for &job in before.keys().chain(self.mail_debts.elsewhere.keys()) {
            if let Some(worker) = self.worker(job) {
                worker.process.set_mail_debt(self.mail_debts.elsewhere_bytes(job));
            }
        }
    }

    /// Asks for room for the debts here, and keeps syncing for as long as any debt concerns this node.
    pub fn pay_mail_debts(&mut self, now: Instant) {
        let debts = self.own_mail_debts();
        self.mail_debts.landed_at.retain(|job, at| {
            now < *at + COUNTED_WITHIN || debts.iter().any(|(debtor, _)| debtor == job)
        });
        let is_held_back = self.mail_debts.elsewhere.keys().any(|job| self.jobs.contains_key(job));
        if is_held_back || self.mail_debts.has_reported || !debts.is_empty() {
            self.sync.request();
        }
        for (job, bytes) in debts {
            let room = &self.worker(job).expect("it has a debt").mail_room;
            if room.is_silent(now) {
                let total_bytes = room.bytes().saturating_add(bytes);
                self.on_mail_want(job, MailWant { total_bytes, message_bytes: 0 });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn room_that_was_paid_for_cannot_be_filled_again_either() {
        let debt = Debt::NONE.changed_to(8 * MIB, 8 * MIB).changed_to(14 * MIB, 14 * MIB);
        assert_eq!(debt.counted_bytes(), 14 * MIB);
        assert_eq!(debt.changed_to(15 * MIB, 8 * MIB).counted_bytes(), 14 * MIB);
    }

    #[test]
    fn room_that_is_added_after_a_debt_rose_can_be_used() {
        let debt = Debt::NONE.changed_to(100 * MIB, 8 * MIB);
        let debt = debt.changed_to(90 * MIB, 20 * MIB).changed_to(100 * MIB, 20 * MIB);
        assert_eq!(debt.counted_bytes(), 8 * MIB);
    }
}
