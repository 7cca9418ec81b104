//! Jobs that use S3 or shared folders: what they may name, what they read and publish, and what goes wrong.
//!
//! Invariant: no node hears of a listing before it is durable, and a listing never changes. So all of a job's
//! threads and replays read the same versions.

use super::State;
use crate::error::{Error, Result};
use crate::records::{JobStores, Key, Publication};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tidewater_model::objects::{AllowedStore, RemoteInput, StoreError, Url};
use tidewater_model::{JobId, JobRef, TenantId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;
use tidewater_protocol::wire::control::Reply;

/// Trouble that lasts is told again well within this.
const TROUBLE_SHOWN_FOR: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Stores {
    jobs: BTreeMap<JobId, Arc<JobStores>>,
    /// What each of those takes of the catalog.
    sizes: BTreeMap<JobId, u64>,
    pub publications: BTreeMap<JobId, Publication>,
    /// Each array's tasks, in the order in which they began to publish.
    pub publishers: BTreeMap<JobId, Vec<u32>>,
    /// Each task of an array fails of this as it starts.
    listing_errors: BTreeMap<JobId, StoreError>,
    /// What this leader has begun, or is about to.
    begun: BTreeSet<(JobId, StoreWork)>,
    due: Vec<(JobId, StoreWork)>,
    /// Why each job's store was last unavailable, and when.
    troubles: BTreeMap<JobId, (String, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreWork {
    List,
    Publish(JobRef),
}

impl Stores {
    pub fn inherit(&mut self, job: JobId, stores: JobStores) {
        self.sizes.insert(job, stores.record_bytes());
        self.jobs.insert(job, stores.into());
    }

    pub fn record_bytes(&self, counts: impl Fn(TenantId) -> bool) -> u64 {
        self.jobs.iter().filter(|(_, it)| counts(it.tenant)).map(|(job, _)| self.sizes[job]).sum()
    }

    fn begin(&mut self, job: JobId, work: StoreWork) {
        if self.begun.insert((job, work)) {
            self.due.push((job, work));
        }
    }
}

impl State {
    pub fn allowed_stores(&self, tenant: TenantId) -> Vec<AllowedStore> {
        self.tenants.get(&tenant).map_or_else(Vec::new, |tenant| tenant.stores.clone())
    }

    pub(super) fn save_stores(&mut self, job: JobId, stores: JobStores) {
        self.writes.put(Key::Stores(job), &stores);
        self.stores.inherit(job, stores);
    }

    pub(super) fn forget_stores(&mut self, job: JobId) {
        self.stores.troubles.remove(&job);
        self.stores.listing_errors.remove(&job);
        let publishers = self.stores.publishers.remove(&job).unwrap_or_default();
        (0..publishers.len()).for_each(|nth| self.writes.delete(Key::Publisher(job, nth)));
        self.stores.begun.remove(&(job, StoreWork::List));
        if self.stores.publications.contains_key(&job) {
            self.writes.delete(Key::Publication(job));
            // Otherwise its publisher has yet to abort its uploads.
            if !self.stores.begun.contains(&(job, self.publishing_of(job))) {
                self.stores.publications.remove(&job);
            }
        }
        self.stores.sizes.remove(&job);
        if self.stores.jobs.remove(&job).is_some() {
            self.writes.delete(Key::Stores(job));
        }
    }

    /// The job whose record it is, and that record, unless `job` has ended.
    fn stores_of(&self, job: JobId) -> Option<(JobId, Arc<JobStores>)> {
        let owner = self
            .jobs
            .get(&job)
            .filter(|it| it.history.end.is_none())?
            .submission
            .job
            .reference()
            .job;
        Some((owner, self.stores.jobs.get(&owner)?.clone()))
    }

    /// Inputs that were not listed at submission are listed when a node first needs them.
    pub fn remote_inputs(&mut self, sender: &str, job: JobId) -> Result<Reply> {
        self.check_session(sender)?;
        let not_yet = || Error::Unavailable(format!("job {job} has no list of remote inputs"));
        let (owner, stores) = self.stores_of(job).ok_or_else(not_yet)?;
        if let Some(error) = self.stores.listing_errors.get(&owner) {
            self.on_store_error(job, error.clone());
        } else if stores.listed.is_none() {
            self.stores.begin(owner, StoreWork::List);
        }
        Ok(Reply::RemoteInputs(stores.access.clone(), stores.listed.clone().ok_or_else(not_yet)?))
    }

    pub fn check_session(&self, sender: &str) -> Result<()> {
        let seat = self.node_names.get(sender).and_then(|id| self.nodes.get(id)?.seat());
        seat.map(drop).ok_or_else(|| Error::Unavailable(format!("{sender} has no session")))
    }

    pub fn record_listing(&mut self, job: JobId, listed: Result<Arc<[RemoteInput]>, StoreError>) {
        let Some((_, stores)) = self.stores_of(job) else { return };
        self.stores.troubles.remove(&job);
        match listed {
            Ok(listed) => self.save_stores(
                job,
                JobStores { listed: Some(listed), ..Arc::unwrap_or_clone(stores) },
            ),
            Err(error) => _ = self.stores.listing_errors.insert(job, error),
        }
    }

    pub fn uses_stores(&self, job: JobId) -> bool {
        self.stores_of(job).is_some()
    }

    pub(super) fn has_unpublished_files(&self, job: JobId) -> bool {
        self.stores_of(job).is_some_and(|(_, stores)| stores.output.is_some())
            && self.stores.publications.get(&job).is_none_or(|it| !it.is_complete)
    }

    fn publishing_of(&self, job: JobId) -> StoreWork {
        StoreWork::Publish(self.jobs[&job].submission.job.reference())
    }

    /// The job has succeeded, and all its files are delivered.
    pub(super) fn begin_publication(&mut self, job: JobId) {
        if !self.has_unpublished_files(job) {
            return;
        }
        if let JobRef { job: array, task: Some(task) } = self.jobs[&job].submission.job.reference()
            && !self.stores.publications.contains_key(&job)
        {
            let publishers = self.stores.publishers.entry(array).or_default();
            let earlier_tasks = publishers.len();
            publishers.push(task);
            self.writes.put(Key::Publisher(array, earlier_tasks), &task);
            self.change_publication(job, |it| Publication { earlier_tasks, ..it });
        }
        self.stores.begin(job, self.publishing_of(job));
    }

    pub fn first_publishers(&self, array: JobId, count: usize) -> Vec<u32> {
        self.stores.publishers.get(&array).map_or_else(Vec::new, |all| all[..count].to_vec())
    }

    pub fn change_publication(
        &mut self,
        job: JobId,
        change: impl FnOnce(Publication) -> Publication,
    ) -> Publication {
        let changed = change(self.stores.publications.remove(&job).unwrap_or_default());
        if self.uses_stores(job) {
            self.writes.put(Key::Publication(job), &changed);
        }
        self.stores.publications.insert(job, changed.clone());
        changed
    }

    pub fn open_uploads(&self, job: JobId) -> BTreeMap<Url, String> {
        self.stores.publications.get(&job).map_or_else(BTreeMap::new, |it| it.uploads.clone())
    }

    pub fn end_publication(&mut self, job: JobId, outcome: Result<(), StoreError>) {
        self.stores.begun.retain(|&(other, work)| other != job || work == StoreWork::List);
        match outcome {
            _ if !self.uses_stores(job) => _ = self.stores.publications.remove(&job),
            Ok(()) => {
                self.change_publication(job, |it| Publication { is_complete: true, ..it });
                self.release_successes();
            }
            Err(error) => {
                let name = self.jobs[&job].submission.job.reference();
                let why = format!(
                    "it finished, but its files cannot be published: {error}; `tidewater fetch {name}` gets them"
                );
                self.step_ending(job, &Event::Discard(Outcome::Broken(why)));
            }
        }
    }

    pub fn has_store_work(&self) -> bool {
        !self.stores.due.is_empty()
    }

    pub fn take_store_work(&mut self) -> Vec<(JobId, Arc<JobStores>, StoreWork)> {
        let due = std::mem::take(&mut self.stores.due).into_iter();
        due.filter_map(|(job, work)| Some((job, self.stores_of(job)?.1, work))).collect()
    }

    pub fn any_node_for_stores(&self) -> Option<String> {
        let up = self.nodes.values().filter(|node| node.seat().is_some());
        let usable = up.clone().filter(|node| node.is_usable()).choose(&mut rand::rng());
        Some(usable.or_else(|| up.choose(&mut rand::rng()))?.member.spec.contact())
    }

    /// Says whether the job still needs its store.
    pub fn note_store_trouble(&mut self, job: JobId, why: &str) -> bool {
        let Some((owner, _)) = self.stores_of(job) else { return false };
        self.stores.troubles.extend([job, owner].map(|it| (it, (why.into(), self.now))));
        true
    }

    pub fn on_store_error(&mut self, job: JobId, error: StoreError) {
        match error {
            _ if !self.uses_stores(job) => {}
            StoreError::Unavailable(why) => _ = self.note_store_trouble(job, &why),
            error => self.step_ending(job, &Event::Abort(Outcome::Broken(error.to_string()))),
        }
    }

    pub(super) fn store_trouble(&self, job: JobId) -> Option<String> {
        let (why, at) = self.stores.troubles.get(&job)?;
        (self.now < *at + TROUBLE_SHOWN_FOR)
            .then(|| format!("its store is being tried again: {why}"))
    }
}
