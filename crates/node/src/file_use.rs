//! Which jobs have run on this node's copies of their files since those were last read back.
//!
//! Only a node whose workers can have no [cache of checked blocks](crate::file_caches) lists any.
//!
//! Invariant: a job stays on the list from before it runs here until a check that began after it left,
//! and damage that is found meanwhile is held against it. Each sync tells the leader the list, and
//! the leader lets no job succeed while it is on a live node's.
//!
//! Workers check what they read, so a damaged input is held only against a job that maps its inputs.
//!
//! A copy that can no longer be read proves nothing either way, and holds up no job.

use crate::Node;
use crate::blobs::Files;
use crate::jobs::Hosted;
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
    unchecked: BTreeMap<JobId, Use>,
    /// Until the leader has heard.
    damaged: BTreeMap<JobId, String>,
}

struct Use {
    job: Arc<Job>,
    /// How many of its stays here have yet to be checked.
    stays: usize,
    maps_inputs: bool,
    /// Why it must fail if it turns out to map its inputs.
    damaged_input: Option<String>,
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
        let first = Use { job: job.clone(), stays: 0, maps_inputs: false, damaged_input: None };
        node.library.uses.0.lock().unchecked.entry(job.id).or_insert(first).stays += 1;
        Self { node, job, files }
    }
}

impl Hosted {
    /// To be called before each sync, and before its worker goes.
    pub fn note_mapped_inputs(&self) {
        let maps_inputs = self.worker.as_ref().is_some_and(|it| it.process.maps_inputs());
        let Some(stay) = self.stay.as_ref().filter(|_| maps_inputs) else { return };
        let Lists { unchecked, damaged } = &mut *stay.node.library.uses.0.lock();
        let usage = unchecked.get_mut(&self.job.id).expect("a job is listed throughout its stay");
        usage.maps_inputs = true;
        damaged.extend(usage.damaged_input.take().map(|reason| (self.job.id, reason)));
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
        self.0.lock().unchecked.retain(|&id, Use { stays, .. }| {
            *stays -= usize::from(id == job);
            *stays > 0
        });
    }

    /// Nobody can tell which checkpoints were computed from the damage, so none is of any use.
    pub fn note_damage(&self, digest: Digest, node: &str) {
        let Lists { unchecked, damaged } = &mut *self.0.lock();
        for Use { job, maps_inputs, damaged_input, .. } in unchecked.values_mut() {
            let spec = &job.spec;
            let input = spec.inputs.iter().find(|input| input.digest == digest);
            let name = input.map(|input| &input.name);
            if let Some(name) = name.or((spec.program == digest).then_some(&spec.name)) {
                let reason = format!(
                    "the disk of {node} damaged its copy of {name} while the job was using it, so \
                     the job's answer could be wrong; check that disk, and run the job again"
                );
                if *maps_inputs || spec.program == digest {
                    damaged.insert(job.id, reason);
                } else {
                    *damaged_input = Some(reason);
                }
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
        self.jobs.values().for_each(Hosted::note_mapped_inputs);
        let lists = self.node.library.uses.0.lock();
        let unchecked =
            BTreeSet::from_iter(self.jobs.keys().chain(lists.unchecked.keys()).copied());
        (Vec::from_iter(unchecked), Vec::from_iter(lists.damaged.clone()))
    }
}
