//! Which jobs have run on this node's copies of their files since those were last read back.
//!
//! Invariant: a job stays on the list from before it runs here until a check that began after it left,
//! and any damage that is found meanwhile is held against it. Each sync tells the leader the list, and
//! the leader lets no job succeed while it is on a live node's.
//!
//! A copy that can no longer be read proves nothing either way, and holds up no job.

use crate::Node;
use crate::blobs::Files;
use crate::session::Session;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;
use tidewater_model::{Digest, Job, JobId};

/// It outlives sessions, so damage is reported even if the lease was lost first.
#[derive(Default)]
pub struct Uses(Mutex<Lists>);

#[derive(Default)]
struct Lists {
    /// With how many of each job's stays here have yet to be checked.
    unchecked: BTreeMap<JobId, (Arc<Job>, usize)>,
    /// Until the leader has heard.
    damaged: BTreeMap<JobId, String>,
}

/// One stay of a job on this node, from its first worker on. Dropping it starts the check.
pub struct Stay {
    node: Arc<Node>,
    job: Arc<Job>,
    /// Keeps them from being cleared away before the check.
    files: Files,
}

impl Stay {
    pub fn begin(node: Arc<Node>, job: Arc<Job>, files: Files) -> Self {
        node.library.uses.0.lock().unchecked.entry(job.id).or_insert((job.clone(), 0)).1 += 1;
        Self { node, job, files }
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        let (node, job, left_at) = (self.node.clone(), self.job.clone(), Instant::now());
        let files = std::mem::take(&mut self.files);
        tokio::spawn(async move {
            tokio::select! {
                () = node.library.check(&node, &job.spec, left_at) => {}
                () = node.disk.hung() => {}
            }
            drop(files);
            node.library.uses.end_stay(job.id);
            node.session.lock().iter().for_each(|it| it.post(|session| session.sync.request()));
        });
    }
}

impl Uses {
    fn end_stay(&self, job: JobId) {
        self.0.lock().unchecked.retain(|&id, (_, stays)| {
            *stays -= usize::from(id == job);
            *stays > 0
        });
    }

    /// Nobody can tell which checkpoints were computed from the damage, so none is of any use.
    pub fn note_damage(&self, digest: Digest, node: &str) {
        let Lists { unchecked, damaged } = &mut *self.0.lock();
        for (job, _) in unchecked.values() {
            let spec = &job.spec;
            let input = spec.inputs.iter().find(|input| input.digest == digest);
            let name = input.map(|input| &input.name);
            if let Some(name) = name.or((spec.program == digest).then_some(&spec.name)) {
                let reason = format!(
                    "the disk of {node} damaged its copy of {name} while the job was using it, so \
                     the job's answer could be wrong; check that disk, and run the job again"
                );
                damaged.insert(job.id, reason);
            }
        }
    }

    pub fn note_reported(&self, damaged: &[(JobId, String)]) {
        let mut lists = self.0.lock();
        damaged.iter().for_each(|(job, _)| _ = lists.damaged.remove(job));
    }
}

impl Session {
    /// For a sync. Both are read at one moment, so that no job can slip from one to the other unseen.
    pub fn unchecked_and_damaged_jobs(&self) -> (Vec<JobId>, Vec<(JobId, String)>) {
        let lists = self.node.library.uses.0.lock();
        let unchecked =
            BTreeSet::from_iter(self.jobs.keys().chain(lists.unchecked.keys()).copied());
        (Vec::from_iter(unchecked), Vec::from_iter(lists.damaged.clone()))
    }
}
