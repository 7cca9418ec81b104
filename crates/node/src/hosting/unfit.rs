//! Gives a job's threads back when this node cannot start them, through no fault of the job's.
//!
//! The node is then *unfit* for that job for a while. It says so in its reports, with the reason, so the
//! planner sends the job elsewhere and `tidewater jobs` can say why it waits. Afterwards it tries afresh.

use crate::session::Session;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{Digest, JobId, ThreadKey};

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
    /// Gives back the jobs that wait for this program or input.
    pub fn on_unstorable_file(&mut self, digest: Digest, error: &std::io::Error) {
        let waiting = self.jobs.values().filter(|it| it.files.is_none() && it.worker.is_none());
        let troubles = Vec::from_iter(waiting.filter_map(|hosted| {
            let spec = &hosted.job.spec;
            let inputs = spec.inputs.iter().map(|input| (&input.name, input.digest));
            let (name, _) = inputs.chain([(&spec.name, spec.program)]).find(|it| it.1 == digest)?;
            Some((hosted.job.id, format!("cannot store {name}: {error}")))
        }));
        troubles.into_iter().for_each(|(job, what)| self.give_job_back(job, what));
    }

    /// Gives the job back if it still waits for its files.
    pub fn on_hung_disk(&mut self, job: JobId) {
        if self.jobs.get(&job).is_some_and(|it| it.files.is_none() && it.worker.is_none()) {
            self.give_job_back(job, "cannot store its files: the disk does not answer".into());
        }
    }

    /// The job's threads have run here, and now wait for a late file that this disk will not take. They are restored elsewhere.
    pub fn on_unstorable_late_file(&mut self, job: JobId, what: String) {
        let Some(serial) = self.worker(job).map(|it| it.serial) else { return };
        self.become_unfit(job, &what);
        self.handle.post_after(REPORT_FIRST, move |session| {
            if session.worker(job).is_some_and(|it| it.serial == serial) {
                session.kill_late_worker(job, &format!("waits in vain, since this node {what}"));
            }
        });
    }

    /// No thread of the job may have run in its present worker. `what` follows the node's name in a sentence.
    pub fn give_job_back(&mut self, job: JobId, what: String) {
        tracing::warn!(%job, "this node {what}; it gives back the threads of job {job}");
        self.end_worker(job);
        let keys = self.keys_of(job);
        self.give_back(job, keys, &what);
    }

    pub fn become_unfit(&mut self, job: JobId, what: &str) {
        let why = format!("{} {what}", self.node.spec.name);
        self.unfit.0.insert(job, (why, Instant::now() + UNFIT_FOR));
        self.urge_heartbeat.notify_one();
    }

    /// Gives back these threads of the job, whose present copies have never run.
    pub fn give_back(&mut self, job: JobId, keys: Vec<ThreadKey>, what: &str) {
        self.become_unfit(job, what);
        for key in keys {
            let petition = self.thread(key).custody.give_back();
            self.evict(key);
            if let Some(petition) = petition {
                self.handle
                    .post_after(REPORT_FIRST, move |session| session.petition(key, petition));
            }
        }
    }
}
