//! Gives a job's threads back when this node cannot start them, through no fault of the job's.
//!
//! The node is then *unfit* for that job for a while. It says so in its reports, with the reason, so the
//! planner sends the job elsewhere and `tidewater jobs` can say why it waits. Afterwards it tries afresh.

use crate::session::Session;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::JobId;

const UNFIT_FOR: Duration = Duration::from_secs(5);
/// Time for the report to reach the planner, which would otherwise choose this node again.
const REPORT_FIRST: Duration = Duration::from_millis(250);

/// For each job, what this node cannot do, and until when that is taken to hold.
#[derive(Default)]
pub struct Unfit(BTreeMap<JobId, (String, Instant)>);

impl Unfit {
    pub fn why(&self, job: JobId) -> Option<&str> {
        self.0.get(&job).map(|(why, _)| why.as_str())
    }

    pub fn report(&mut self) -> Vec<(JobId, String)> {
        self.0.retain(|_, (_, until)| Instant::now() < *until);
        self.0.iter().map(|(job, (why, _))| (*job, why.clone())).collect()
    }
}

impl Session {
    /// No thread of the job may have run in its present worker. `what` follows the node's name in a sentence.
    pub fn give_job_back(&mut self, job: JobId, what: String) {
        tracing::warn!(%job, "this node {what}; it gives back the threads of job {job}");
        let why = format!("{} {what}", self.node.spec.name);
        self.unfit.0.insert(job, (why, Instant::now() + UNFIT_FOR));
        self.urge_heartbeat.notify_one();
        self.end_worker(job);
        for key in self.keys_of(job) {
            let petition = self.thread(key).custody.give_back();
            self.evict(key);
            if let Some(petition) = petition {
                self.handle
                    .post_after(REPORT_FIRST, move |session| session.petition(key, petition));
            }
        }
    }
}
