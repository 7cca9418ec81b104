//! What a job has in users' stores. It holds credentials, so it is deleted once the job has ended and has no upload open.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::objects::{Access, AllowedStore, InputUrl, Mount, RemoteInput, Url, Writer};
use tidewater_model::{JobId, TenantId};

/// The tasks of an array share their array's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStores {
    pub tenant: TenantId,
    pub access: Access,
    pub inputs: Vec<InputUrl>,
    /// The versions that every thread reads. It is set once, before any of them starts.
    pub listed: Option<Arc<[RemoteInput]>>,
    pub output: Option<Url>,
    /// See [`Writer::places`].
    #[serde(default)]
    pub places: Vec<String>,
    /// What nodes had mounted around its inputs at submission, if those are listed later.
    #[serde(default)]
    pub input_mounts: BTreeSet<Mount>,
    /// Set once a listing is due that submission did not make. If it is late, no input may have changed after this
    /// second of Unix time.
    #[serde(default)]
    pub unchanged_since: Option<i64>,
    /// Takes the place of the list in `access`, once a store that the job uses has been withdrawn.
    #[serde(default)]
    pub still_allowed: Option<Vec<AllowedStore>>,
    /// What its folders in S3 held at submission, and once its dependencies had published there. A late listing must still show all of it.
    #[serde(default)]
    pub seen_earlier: Vec<Url>,
}

/// How far a job's files have been published.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Publication {
    /// How many of its array's tasks succeeded before it.
    pub earlier_tasks: usize,
    pub attempts: u64,
    /// From the start of its listing.
    pub published_files: usize,
    /// Those that have been begun, and neither completed nor aborted.
    pub uploads: BTreeMap<Url, String>,
    pub is_complete: bool,
}

/// What a job's user is told of, once for each job or array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PublishingNotice {
    Clash,
    Replaced,
    Blocked,
    Outside,
    Unprintable,
    Touched,
}

/// 0.3.0 stored these with each tenant. Nothing uses them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RemovedArray {
    /// In seconds of Unix time.
    pub life: std::ops::Range<i64>,
    /// The first and last index of each run of those that succeeded.
    pub tasks: Vec<(u32, u32)>,
    pub made_marks: bool,
}

impl JobStores {
    /// Whether one of its input folders overlaps the other's output, on the same S3 server.
    pub fn reads_s3_output_of(&self, other: &Self) -> bool {
        let endpoints = [self, other].map(|it| it.access.s3.as_ref().map(|s3| &s3.endpoint));
        let Some(output) = other.output.as_ref().filter(|it| it.bucket().is_some()) else {
            return false;
        };
        let mut folders = self.inputs.iter().map(|it| &it.url).filter(|it| it.is_folder());
        endpoints[0] == endpoints[1]
            && folders.any(|it| it.path_in(output).or(output.path_in(it)).is_some())
    }

    pub fn current_access(&self) -> Access {
        let allowed = self.still_allowed.as_ref().unwrap_or(&self.access.allowed).clone();
        Access { allowed, s3: self.access.s3.clone() }
    }

    /// The value of `still_allowed` once its tenant's list has gone from `old` to `new`.
    pub fn allowed_after(
        &self,
        old: &[AllowedStore],
        new: &[AllowedStore],
    ) -> Option<Vec<AllowedStore>> {
        let current = self.current_access().allowed;
        // One that it has though it was never listed comes from `tidewater dev`.
        let is_kept = |store: &AllowedStore| {
            new.iter().any(|it| it.covers(store))
                || current.contains(store) && !old.iter().any(|it| it.covers(store))
        };
        let urls = self.inputs.iter().map(|it| &it.url).chain(&self.output);
        let is_untouched = urls.flat_map(|url| self.access.check(url)).all(is_kept);
        (!is_untouched).then(|| new.to_vec())
    }

    /// Whether `url` can be one file to both jobs. Places compare only between jobs that name a folder alike.
    pub fn may_meet(&self, other: &Self, url: &Url) -> bool {
        let has_moved = (&self.output, self.access.check(url))
            == (&other.output, other.access.check(url))
            && !self.places.is_empty()
            && !self.places.iter().any(|it| other.places.contains(it));
        self.access.store_of(url) == other.access.store_of(url) && !has_moved
    }

    pub fn writer(&self, job: JobId) -> Option<Writer> {
        let (tag, places) = (job.to_string(), self.places.clone());
        Some(Writer { tag, folder: self.output.clone()?, places, marks_folders: false })
    }
}

impl Publication {
    pub fn with_upload(mut self, url: &Url, upload: Option<&String>) -> Self {
        self.uploads.remove(url);
        self.uploads.extend(upload.map(|upload| (url.clone(), upload.clone())));
        self
    }
}

impl JobStores {
    pub fn record_bytes(&self) -> u64 {
        let size = postcard::ser_flavors::Size::default();
        postcard::serialize_with_flavor(self, size).expect("plain data always encodes") as u64
    }
}
