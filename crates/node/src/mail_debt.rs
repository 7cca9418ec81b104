//! Holds a job to its quota although mail moves with its threads.
//!
//! A move is not refused for want of quota for the thread's mail, since that would hold up a drain. What
//! then lies beyond the worker's room is the job's *debt*, and the node keeps asking for room for it.
//! Until it has that, the job's other workers count the debt as mail of their own, up to the room that
//! they have for nothing. So the room that a thread leaves behind cannot be filled again for free.
//!
//! Debts go to and from the controller in each sync, and every move takes a sync at both its ends.

use crate::mail_room::FREE_BYTES;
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
    elsewhere: Vec<(JobId, u64)>,
}

impl State {
    pub fn note_landing(&mut self, job: JobId) {
        self.landed_at.insert(job, Instant::now());
    }

    /// What the job's worker here must count.
    pub fn elsewhere_bytes(&self, job: JobId) -> u64 {
        let own = self.elsewhere.iter().filter(|(of, _)| *of == job);
        own.map(|(_, bytes)| *bytes).fold(0, u64::saturating_add).min(FREE_BYTES)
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
        if std::mem::replace(&mut self.mail_debts.elsewhere, elsewhere) != self.mail_debts.elsewhere
        {
            for (&job, hosted) in &self.jobs {
                let bytes = self.mail_debts.elsewhere_bytes(job);
                hosted.worker.iter().for_each(|worker| worker.process.set_mail_debt(bytes));
            }
        }
    }

    /// Asks for room for the debts here, and keeps syncing for as long as any debt concerns this node.
    pub fn pay_mail_debts(&mut self, now: Instant) {
        let debts = self.own_mail_debts();
        self.mail_debts.landed_at.retain(|job, at| {
            now < *at + COUNTED_WITHIN || debts.iter().any(|(debtor, _)| debtor == job)
        });
        let is_held_back =
            self.mail_debts.elsewhere.iter().any(|(job, _)| self.jobs.contains_key(job));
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
