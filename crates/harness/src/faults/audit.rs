//! What the threads that record a history share, whoever deals the faults.

use super::clients::Job;
use super::history::Recorder;
use anyhow::Result;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{collections::BTreeMap, path::Path};
use tidewater_local::Cluster;
use tidewater_model::JobId;

/// Whether a job is somebody else's, who judges it.
pub type IsForeign<'a> = &'a (dyn Fn(JobId) -> bool + Sync);

pub struct Audit<'a> {
    pub cluster: &'a Cluster,
    pub recorder: Recorder,
    pub jobs: Mutex<BTreeMap<JobId, Job>>,
    pub is_foreign: IsForeign<'a>,
    ending: AtomicBool,
    over: AtomicBool,
}

impl<'a> Audit<'a> {
    pub fn new(cluster: &'a Cluster, history: &Path, is_foreign: IsForeign<'a>) -> Result<Self> {
        let (recorder, (jobs, ending, over)) = (Recorder::create(history)?, Default::default());
        Ok(Self { cluster, recorder, jobs, is_foreign, ending, over })
    }

    pub fn nodes(&self) -> Vec<String> {
        self.cluster.layout().nodes.iter().map(|node| node.name.clone()).collect()
    }

    /// No more jobs are to be submitted.
    pub fn wind_down(&self) {
        self.ending.store(true, SeqCst);
    }

    /// Nothing more is to be waited for either.
    pub fn stop(&self) {
        self.wind_down();
        self.over.store(true, SeqCst);
    }

    pub fn is_ending(&self) -> bool {
        self.ending.load(SeqCst)
    }

    pub fn is_over(&self) -> bool {
        self.over.load(SeqCst)
    }

    /// For [`wait`](super::calm::wait): what is awaited while a client is still at work.
    pub fn unfinished(&self) -> String {
        let jobs = self.jobs.lock();
        let jobs = Vec::from_iter(jobs.iter().map(|(id, job)| (id, &job.lines)));
        format!("all jobs end: {jobs:?}")
    }
}
