//! Has the inputs listed that were not at submission: at once, or when the job's dependencies have ended.
//!
//! Invariant: no node hears of a listing before it is durable, and from then on it never changes. So all of a
//! job's threads and replays read the same versions.

use super::{State, StoreWork};
use crate::records::JobStores;
use crate::stores::listing::halfway;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tidewater_model::objects::{RemoteInput, StoreError, Url};
use tidewater_model::{Behaviour, JobId};

/// A job keeps its tenant's later jobs waiting for this long while it is listed. Otherwise they could take its room.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Listings {
    begun: BTreeMap<JobId, Stage>,
    /// Each task of an array fails of this as it starts.
    pub errors: BTreeMap<JobId, StoreError>,
}

enum Stage {
    KeepsPlace { until: Duration },
    SetAside,
}

impl Listings {
    pub fn forget(&mut self, job: JobId) {
        self.begun.remove(&job);
        self.errors.remove(&job);
    }
}

impl State {
    fn unlisted(&self, job: JobId) -> Option<&JobStores> {
        let stores =
            self.stores.jobs.get(&job).filter(|_| !self.listings.errors.contains_key(&job))?;
        (stores.listed.is_none() && !stores.inputs.is_empty()).then_some(stores)
    }

    pub(super) fn awaits_listing(&self, job: JobId) -> bool {
        self.unlisted(job).is_some() && !self.jobs[&job].is_stopped()
    }

    pub(super) fn is_set_aside_for_listing(&self, job: JobId) -> bool {
        matches!(self.listings.begun.get(&job), Some(Stage::SetAside))
    }

    /// The job's last dependency has just ended.
    pub(super) fn fix_inputs(&mut self, job: JobId) {
        if let Some(stores) = self.unlisted(job).filter(|_| self.behaviour_of(job) >= Behaviour::V4)
        {
            let unchanged_since = Some(halfway(self.agreed_unix_s()));
            self.save_stores(job, JobStores { unchanged_since, ..stores.clone() });
        }
        self.list_inputs(job);
    }

    /// The jobs that wait for this one, and read in S3 where it publishes. None while its array has tasks to come.
    pub fn readers_of_output(&self, job: JobId) -> Vec<(JobId, JobStores)> {
        let Some((owner, stores)) = self.stores_of(job) else { return Vec::new() };
        let tasks = self.jobs[&owner].tasks.as_ref().map_or(0, |it| it.counts(false).total);
        let is_last = self.stores.publishers.get(&owner).map_or(0, Vec::len) as u64 >= tasks;
        let waiting = self.dependencies.edges.range((owner, JobId(0))..=(owner, JobId(u64::MAX)));
        let waiting = waiting.filter_map(|&(_, id)| Some((id, self.unlisted(id)?)));
        let readers = waiting.filter(|(_, reader)| is_last && reader.reads_s3_output_of(&stores));
        readers.map(|(id, reader)| (id, reader.clone())).collect()
    }

    pub fn note_objects_seen(&mut self, job: JobId, mut seen_earlier: Vec<Url>) {
        let Some(stores) = self.unlisted(job) else { return };
        seen_earlier.extend_from_slice(&stores.seen_earlier);
        seen_earlier.sort();
        seen_earlier.dedup();
        self.save_stores(job, JobStores { seen_earlier, ..stores.clone() });
    }

    /// Unless they are listed, or that has begun.
    pub(super) fn list_inputs(&mut self, job: JobId) {
        let Some(tenant) = self.unlisted(job).map(|it| it.tenant) else { return };
        if self.listings.begun.contains_key(&job) {
            return;
        }
        // Or a store that is down would hold the queue up once for each of its jobs.
        let is_slow = |&other: &JobId| {
            self.is_set_aside_for_listing(other)
                && self.unlisted(other).is_some_and(|it| it.tenant == tenant)
        };
        let stage = match self.listings.begun.keys().any(is_slow) {
            true => Stage::SetAside,
            false => Stage::KeepsPlace { until: self.now + PLACE_KEPT_FOR },
        };
        self.listings.begun.insert(job, stage);
        self.stores.due.push((job, StoreWork::List));
    }

    /// The job could start now. Says whether it has its listing.
    pub(super) fn list_for_start(&mut self, job: JobId) -> bool {
        if self.unlisted(job).is_none() {
            return true;
        }
        if let Some(stage) = self.listings.begun.get_mut(&job)
            && matches!(stage, Stage::KeepsPlace { until } if self.now >= *until)
        {
            *stage = Stage::SetAside;
        }
        self.review_readiness(job);
        false
    }

    pub fn record_listing(&mut self, job: JobId, listed: Result<Arc<[RemoteInput]>, StoreError>) {
        let Some((_, stores)) = self.stores_of(job) else { return };
        self.stores.troubles.remove(&job);
        self.listings.begun.remove(&job);
        match listed {
            Ok(listed) => self.save_stores(
                job,
                JobStores {
                    listed: Some(listed),
                    seen_earlier: Vec::new(),
                    ..Arc::unwrap_or_clone(stores)
                },
            ),
            Err(error) => _ = self.listings.errors.insert(job, error),
        }
        self.review_readiness(job);
    }
}
