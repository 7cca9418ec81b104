//! What each job has done and used here, in workers that have ended too. It is kept until the job ends.

use crate::session::Session;
use std::collections::BTreeSet;
use tidewater_model::JobId;
use tidewater_protocol::wire::control::Spent;
use tidewater_worker::host::Worker;

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub progress: u64,
    pub spent: Spent,
    /// The node has heard that the job has ended, so these are final.
    pub has_ended: bool,
}

impl Totals {
    pub fn add(&mut self, worker: &Worker, peak_bytes: u64) {
        self.progress = self.progress.saturating_add(worker.load().progress);
        self.spent.cpu += worker.cpu_time();
        self.spent.peak_bytes = self.spent.peak_bytes.max(peak_bytes);
    }
}

impl Session {
    pub fn totals(&self, job: JobId) -> Totals {
        let mut totals = self.past_totals.get(&job).copied().unwrap_or_default();
        if let Some(worker) = self.worker(job) {
            totals.add(&worker.process, self.jobs[&job].peak_bytes);
        }
        totals
    }

    /// For these jobs, and for those that have left.
    pub fn spent_by(&self, jobs: impl Iterator<Item = JobId>) -> Vec<(JobId, Spent)> {
        let left = self.past_totals.keys().copied().filter(|job| !self.jobs.contains_key(job));
        BTreeSet::from_iter(jobs.chain(left))
            .into_iter()
            .map(|job| (job, self.totals(job).spent))
            .collect()
    }
}
