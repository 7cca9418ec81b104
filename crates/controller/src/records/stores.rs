//! What a job has in users' stores. It holds credentials, so it is deleted once the job has ended and has no upload open.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::objects::{Access, InputUrl, RemoteInput, Url, Writer};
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

impl JobStores {
    pub fn writer(&self, job: JobId, task: Option<u32>) -> Option<Writer> {
        let (tag, places) = (job.to_string(), self.places.clone());
        Some(Writer { tag, task, folder: self.output.clone()?, places })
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
