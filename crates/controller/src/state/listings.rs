//! Decides when the inputs are listed that were not at submission.
//!
//! Invariant: no node hears of a listing before it is durable, and from then on it never changes. So all of a
//! job's threads and replays read the same versions.

use super::{State, StoreWork};
use crate::records::JobStores;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tidewater_model::JobId;
use tidewater_model::objects::{RemoteInput, StoreError};

/// A job keeps its tenant's later jobs waiting for this long while it is listed, and four times as long for each
/// listing that it has had in vain. Otherwise they could take its room each time.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(2);
const MOST_LENGTHENINGS: u32 = 6;
/// A job that cannot start this soon after its listing is listed again. Each further one has this much longer, since
/// the leader may be slow.
const FRESH_FOR: Duration = Duration::from_secs(1);

type Listed = Result<Arc<[RemoteInput]>, StoreError>;

#[derive(Default)]
pub(super) struct Listings {
    /// With how many each job has had.
    begun: BTreeMap<JobId, (Stage, u32)>,
    /// Each task of an array fails of this as it starts.
    pub errors: BTreeMap<JobId, StoreError>,
}

enum Stage {
    KeepsPlace { until: Duration },
    SetAside,
    Done { listed: Listed, at: Duration },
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

    pub(super) fn is_set_aside_for_listing(&self, job: JobId) -> bool {
        matches!(self.listings.begun.get(&job), Some((Stage::SetAside, _)))
    }

    /// Goes on with a listing that was too slow for the job's submission.
    pub(super) fn list_if_overdue(&mut self, job: JobId) {
        if self.unlisted(job).is_some_and(|it| it.unchanged_since.is_some()) {
            self.list_inputs(job);
        }
    }

    pub(super) fn list_inputs(&mut self, job: JobId) {
        if self.unlisted(job).is_some() && !self.listings.begun.contains_key(&job) {
            self.begin_listing(job, Stage::SetAside);
        }
    }

    fn begin_listing(&mut self, job: JobId, stage: Stage) {
        let count = self.listings.begun.get(&job).map_or(0, |it| it.1);
        self.listings.begun.insert(job, (stage, count + 1));
        self.stores.due.push((job, StoreWork::List));
    }

    /// The job could start now. Says whether it has its listing, and otherwise sees to one.
    pub(super) fn list_for_start(&mut self, job: JobId) -> bool {
        let Some(tenant) = self.unlisted(job).map(|it| it.tenant) else { return true };
        match self.listings.begun.get_mut(&job) {
            Some((Stage::KeepsPlace { until }, _)) if self.now < *until => return false,
            Some((stage @ (Stage::KeepsPlace { .. } | Stage::SetAside), _)) => {
                *stage = Stage::SetAside
            }
            Some((Stage::Done { listed, at }, count)) if self.now < *at + FRESH_FOR * *count => {
                let listed = listed.clone();
                self.adopt_listing(job, listed);
                return true;
            }
            _ => {
                // Or a store that is down would hold the queue up once for each of its jobs.
                let is_slow = |&other: &JobId| {
                    self.is_set_aside_for_listing(other)
                        && self.unlisted(other).is_some_and(|it| it.tenant == tenant)
                };
                let count = self.listings.begun.get(&job).map_or(0, |it| it.1);
                let until = self.now + PLACE_KEPT_FOR * 4u32.pow(count.min(MOST_LENGTHENINGS));
                let stage = match count == 0 && self.listings.begun.keys().any(is_slow) {
                    true => Stage::SetAside,
                    false => Stage::KeepsPlace { until },
                };
                self.begin_listing(job, stage);
            }
        }
        self.review_readiness(job);
        false
    }

    pub fn record_listing(&mut self, job: JobId, listed: Listed) {
        let Some((_, stores)) = self.stores_of(job) else { return };
        self.stores.troubles.remove(&job);
        if stores.unchanged_since.is_some()
            || !self.jobs[&job].history.is_queued
            || self.jobs[&job].history.start.is_some()
        {
            self.adopt_listing(job, listed);
        } else if let Some((stage, _)) = self.listings.begun.get_mut(&job) {
            *stage = Stage::Done { listed, at: self.now };
        }
        self.review_readiness(job);
    }

    fn adopt_listing(&mut self, job: JobId, listed: Listed) {
        self.listings.begun.remove(&job);
        let stores = JobStores::clone(&self.stores.jobs[&job]);
        match listed {
            Ok(listed) => self.save_stores(job, JobStores { listed: Some(listed), ..stores }),
            Err(error) => _ = self.listings.errors.insert(job, error),
        }
    }
}
