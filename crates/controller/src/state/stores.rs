//! Jobs that use S3 or shared folders: what they may name, what they read and publish, and what goes wrong.

use super::State;
use crate::error::{Error, Result};
use crate::records::{JobStores, Key, Publication, PublishingNotice};
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tidewater_model::objects::{AllowedStore, StoreError, Url};
use tidewater_model::{Behaviour, JobId, JobRef, TenantId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;
use tidewater_protocol::wire::control::Reply;

/// Trouble that lasts is told again well within this.
const TROUBLE_SHOWN_FOR: Duration = Duration::from_secs(6);
/// A job that publishes is not said to be waiting until it has got no further for this long.
const QUIET_PUBLISHING: Duration = Duration::from_secs(10);
/// An array starts no task while so many of its tasks have yet to publish, since those hold no quota.
const MOST_PUBLISHING_TASKS: usize = 128;
/// How many nodes a call has to choose from.
const SAMPLED_NODES: usize = 32;

#[derive(Default)]
pub(super) struct Stores {
    pub jobs: BTreeMap<JobId, Arc<JobStores>>,
    /// What each tenant's take of the catalog.
    sizes: BTreeMap<TenantId, u64>,
    pub publications: BTreeMap<JobId, Publication>,
    /// When each job's publication last got further.
    advanced_at: BTreeMap<JobId, Duration>,
    /// Each array's tasks, in the order in which they began to publish.
    pub publishers: BTreeMap<JobId, Vec<u32>>,
    /// Each array's tasks that have begun to publish, and have not ended.
    publishing_tasks: BTreeMap<JobId, BTreeSet<JobId>>,
    /// Jobs that ended while they published. They keep their records until their uploads are closed.
    abandoned: BTreeSet<JobId>,
    /// What this leader has begun, or is about to.
    begun: BTreeSet<(JobId, StoreWork)>,
    pub due: Vec<(JobId, StoreWork)>,
    /// Why each job's store was last unavailable, and when.
    pub troubles: BTreeMap<JobId, (String, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreWork {
    List,
    Publish(JobRef),
    /// Closes what an ended job has left open.
    Sweep,
}

pub struct RivalUpload {
    pub job: JobId,
    pub upload: String,
    pub has_ended: bool,
}

impl Stores {
    pub fn inherit(&mut self, job: JobId, stores: JobStores) {
        self.remove(job);
        *self.sizes.entry(stores.tenant).or_default() += stores.record_bytes();
        self.jobs.insert(job, stores.into());
    }

    fn remove(&mut self, job: JobId) -> bool {
        let Some(stores) = self.jobs.remove(&job) else { return false };
        self.sizes.entry(stores.tenant).and_modify(|bytes| *bytes -= stores.record_bytes());
        true
    }

    pub fn record_bytes(&self, tenant: TenantId) -> u64 {
        self.sizes.get(&tenant).copied().unwrap_or(0)
    }

    fn abandon(&mut self, job: JobId) {
        if self.jobs.contains_key(&job) && self.abandoned.insert(job) {
            self.due.push((job, StoreWork::Sweep));
        }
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
        self.listings.forget(job);
        let publishers = self.stores.publishers.remove(&job).unwrap_or_default();
        (0..publishers.len()).for_each(|nth| self.writes.delete(Key::Publisher(job, nth)));
        self.stores.begun.remove(&(job, self.publishing_of(job)));
        self.stores.publishing_tasks.remove(&job);
        let Some((owner, stores)) = self.stores_of(job) else { return };
        if self.stores.publishing_tasks.get_mut(&owner).is_some_and(|it| it.remove(&job)) {
            self.review_readiness(owner);
        }
        if self.stores.publications.get(&job).is_none_or(|it| it.is_complete) {
            return self.drop_stores(job);
        }
        let stores = Arc::unwrap_or_clone(stores);
        self.save_stores(
            job,
            JobStores { inputs: Vec::new(), listed: None, still_allowed: None, ..stores },
        );
        self.stores.abandon(job);
    }

    pub(super) fn resume_sweeps(&mut self) {
        let ended = self.stores.publications.keys().filter(|&&job| !self.uses_stores(job));
        Vec::from_iter(ended.copied()).into_iter().for_each(|job| self.stores.abandon(job));
    }

    /// An upload of this file that `job` must wait for.
    pub fn rival_upload(&self, job: JobId, url: &Url) -> Option<RivalUpload> {
        let (_, ours) = self.stores_of(job)?;
        self.stores.publications.iter().filter(|it| *it.0 != job).find_map(
            |(&other, publication)| {
                let upload = publication.uploads.get(url)?.clone();
                let has_ended = self.stores.abandoned.contains(&other);
                let theirs = if has_ended {
                    self.stores.jobs[&other].clone()
                } else {
                    self.stores_of(other)?.1
                };
                let is_rival = theirs.may_meet(&ours, url);
                is_rival.then_some(RivalUpload { job: other, upload, has_ended })
            },
        )
    }

    /// Of the release that admitted the job.
    pub fn behaviour_of(&self, job: JobId) -> Behaviour {
        self.jobs.get(&job).map_or(Behaviour::V4, |it| it.submission.job.behaviour)
    }

    /// Those of the tenant that are on record, the latest first.
    pub fn publishing_arrays(&self, tenant: TenantId) -> Vec<JobId> {
        let arrays = self.jobs.iter().filter(|(_, it)| {
            let job = &it.submission.job;
            job.tenant == tenant && it.tasks.is_some() && job.spec.publishes
        });
        let mut arrays = Vec::from_iter(arrays.map(|(&id, it)| (it.submission.serial, id)));
        arrays.sort_unstable();
        arrays.into_iter().rev().map(|it| it.1).collect()
    }

    pub fn has_index(&self, array: JobId, index: u32) -> bool {
        let array = self.jobs.get(&array).and_then(|it| it.submission.terms.array.as_ref());
        array.is_some_and(|it| it.position(index).is_some())
    }

    pub fn is_publishing(&self, task: JobRef) -> bool {
        self.runner(task).is_some_and(|job| self.has_unpublished_files(job))
    }

    pub fn has_told(&self, job: JobId, kind: PublishingNotice) -> bool {
        let owner = self.stores_of(job).map(|it| &self.jobs[&it.0]);
        owner.is_some_and(|it| it.history.publishing_notices.contains_key(&kind))
    }

    /// An array keeps the first of each kind, for all its tasks.
    pub fn tell_of_publishing(&mut self, job: JobId, kind: PublishingNotice, text: String) {
        if let Some((owner, _)) = self.stores_of(job) {
            self.change_history(owner, |it| _ = it.publishing_notices.entry(kind).or_insert(text));
        }
    }

    /// Holds the tenant's jobs to its `new` list. One that has ended may still close its uploads.
    pub(super) fn change_allowed_stores(&mut self, tenant: TenantId, new: &[AllowedStore]) {
        let (old, mut changed) = (self.allowed_stores(tenant), BTreeMap::new());
        for (&job, stores) in
            self.stores.jobs.iter().filter(|it| it.1.tenant == tenant && old != new)
        {
            let still_allowed = stores.allowed_after(&old, new);
            if still_allowed != stores.still_allowed && self.uses_stores(job) {
                changed.insert(job, JobStores { still_allowed, ..JobStores::clone(stores) });
            }
        }
        let is_changed =
            |work| matches!(work, StoreWork::Publish(it) if changed.contains_key(&it.job));
        self.stores.due.extend(self.stores.begun.iter().filter(|it| is_changed(it.1)));
        changed.into_iter().for_each(|(job, stores)| self.save_stores(job, stores));
    }

    pub fn drop_stores(&mut self, job: JobId) {
        self.stores.abandoned.remove(&job);
        self.stores.advanced_at.remove(&job);
        if self.stores.publications.remove(&job).is_some() {
            self.writes.delete(Key::Publication(job));
        }
        if self.stores.remove(job) {
            self.writes.delete(Key::Stores(job));
        }
    }

    /// The job whose record it is, and that record, unless `job` has ended.
    pub(super) fn stores_of(&self, job: JobId) -> Option<(JobId, Arc<JobStores>)> {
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

    /// Why a queued job that could otherwise start, or an array's next task, has to wait.
    pub(super) fn wait_for_stores(&self, job: JobId) -> Option<String> {
        if self.lacks_earlier_files(job) {
            return Some("the files of the jobs before it are being listed".into());
        }
        let publishing = self.stores.publishing_tasks.get(&job).map_or(0, BTreeSet::len);
        let why = match self.is_set_aside_for_listing(job) {
            true => "its inputs are being listed",
            false if publishing >= MOST_PUBLISHING_TASKS => {
                "its earlier tasks have yet to publish their files"
            }
            false => return None,
        };
        self.store_trouble(job).or_else(|| Some(why.into()))
    }

    pub fn remote_inputs(&mut self, sender: &str, job: JobId) -> Result<Reply> {
        self.check_session(sender)?;
        let not_yet = || Error::Unavailable(format!("job {job} has no list of remote inputs"));
        let (owner, stores) = self.stores_of(job).ok_or_else(not_yet)?;
        if let Some(error) = self.listings.errors.get(&owner) {
            self.on_store_error(job, error.clone());
        }
        // 0.2.0 started jobs before it had listed their inputs.
        self.list_inputs(owner);
        Ok(Reply::RemoteInputs(stores.current_access(), stores.listed.clone().ok_or_else(not_yet)?))
    }

    pub fn check_session(&self, sender: &str) -> Result<()> {
        let seat = self.members.named(sender).ok().and_then(|node| node.seat());
        seat.map(drop).ok_or_else(|| Error::Unavailable(format!("{sender} has no session")))
    }

    pub fn record_places(&mut self, job: JobId, places: Vec<String>) {
        if let Some((owner, stores)) = self.stores_of(job).filter(|it| it.1.places != places) {
            self.save_stores(owner, JobStores { places, ..Arc::unwrap_or_clone(stores) });
        }
    }

    pub fn uses_stores(&self, job: JobId) -> bool {
        self.stores_of(job).is_some()
    }

    pub(super) fn has_unpublished_files(&self, job: JobId) -> bool {
        self.stores_of(job).is_some_and(|(_, stores)| stores.output.is_some())
            && self.stores.publications.get(&job).is_none_or(|it| !it.is_complete)
    }

    pub(super) fn is_publishing_apace(&self, job: JobId) -> bool {
        self.has_unpublished_files(job)
            && self.stores.advanced_at.get(&job).is_some_and(|&at| self.now < at + QUIET_PUBLISHING)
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
        if let Some(task) = self.jobs[&job].submission.job.task {
            self.stores.publishing_tasks.entry(task.array).or_default().insert(job);
            self.review_readiness(task.array);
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
        if self.uses_stores(job) || self.stores.abandoned.contains(&job) {
            self.writes.put(Key::Publication(job), &changed);
            self.stores.publications.insert(job, changed.clone());
            self.stores.advanced_at.insert(job, self.now);
        }
        changed
    }

    pub fn open_uploads(&self, job: JobId) -> BTreeMap<Url, String> {
        self.stores.publications.get(&job).map_or_else(BTreeMap::new, |it| it.uploads.clone())
    }

    pub fn end_publication(&mut self, job: JobId, outcome: Result<(), StoreError>) {
        match outcome {
            _ if !self.uses_stores(job) => {}
            Ok(()) => {
                self.change_publication(job, |it| Publication { is_complete: true, ..it });
                self.held_successes.review(job);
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
        let stores = |job, work| match work {
            StoreWork::Sweep => self.stores.jobs.get(&job).cloned(),
            _ => Some(self.stores_of(job)?.1),
        };
        due.filter_map(|(job, work)| Some((job, stores(job, work)?, work))).collect()
    }

    /// Some of those that are up, in a random order but for those that drain or cannot be reached, which come last.
    pub fn nodes_for_stores(&self) -> Vec<String> {
        let up = self.members.nodes().filter(|node| node.seat().is_some());
        let mut nodes = up.choose_multiple(&mut rand::rng(), SAMPLED_NODES);
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|node| (self.members.is_unreachable(node.id()), !node.is_usable()));
        nodes.into_iter().map(|node| node.member().spec.contact()).collect()
    }

    /// Whether no other node can reach it.
    pub fn is_out_of_reach(&self, name: &str) -> bool {
        self.members.named(name).is_ok_and(|node| self.members.is_unreachable(node.id()))
    }

    pub fn has_one_node(&self) -> bool {
        self.members.nodes().len() == 1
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
            error if error.may_pass() => _ = self.note_store_trouble(job, &error.to_string()),
            error => self.stop_for_store(job, Outcome::Broken(error.to_string())),
        }
    }

    pub(super) fn store_trouble(&self, job: JobId) -> Option<String> {
        let (why, at) = self.stores.troubles.get(&job)?;
        (self.now < *at + TROUBLE_SHOWN_FOR)
            .then(|| format!("its store is being tried again: {why}"))
    }
}
