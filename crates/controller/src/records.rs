//! What the catalog holds. [`tidewater_model::stored`] says how keys and values may be extended.

mod accounts;
mod stores;
mod submission;

pub use accounts::{Account, TaskEnd, Usage};
pub use stores::{JobStores, Publication, PublishingNotice, RemovedArray};
pub use submission::{Submission, Terms};

use crate::state::TokenHash;
use crate::store::Segment;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::{Change, Contents};
use tidewater_model::stored::{decode, encode};
use tidewater_model::{Amount, Digest, JobId, Member, NodeId, SessionId, TenantId, ThreadKey};
use tidewater_protocol::directory::{Outcome, Undelivered};

/// The version of the catalog, and of the output that it lists. A release that extends either raises
/// it, so that no earlier one leads from it again.
pub const FORMAT: u32 = 17;
/// That of the first release.
pub const OLDEST_FORMAT: u32 = 14;

/// Each names the type of its value. A record comes after those that it refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// `u32`
    Format,
    /// [`LastIds`]
    LastIds,
    /// [`Tenant`]
    Tenant(TenantId),
    /// [`Membership`]
    Node(NodeId),
    /// [`Submission`]
    Submission(JobId),
    /// [`History`]
    History(JobId),
    /// `Entry`
    Thread(ThreadKey),
    /// [`Upload`], by a tenant or by the administrator
    Upload(Option<TenantId>, Digest),
    /// `Duration`: for how long the cluster has had a leader.
    Uptime,
    /// `Vec<(TenantId, f64)>`: the CPU seconds that each tenant is owed.
    Lags,
    /// `ClusterId`
    Cluster,
    /// `Position`: the last batch that was saved in this term.
    Term(u64),
    /// `Amount`: the most that the tenant has leased and is owed.
    LeaseBound(TenantId),
    /// `Duration`: the uptime at which the segment of output with this id was removed.
    Tombstone(u64),
    /// `DiskHistory`
    Disk(NodeId),
    /// [`Account`]
    Account(JobId),
    /// `Vec<(u32, TaskEnd)>`: one page of an array's ended tasks, each with its index.
    Tasks(JobId, u64),
    /// [`Usage`]: all that the tenant had used by the end of this second since the Unix epoch.
    Usage(TenantId, u64),
    /// [`JobStores`]
    Stores(JobId),
    /// `chunks::Volume`
    Volume(u64),
    /// [`Publication`]
    Publication(JobId),
    /// `u32`: the task of this array that began to publish after so many others.
    Publisher(JobId, usize),
    /// `Vec<(TenantId, f64)>`: the part of the cluster that each tenant is used to.
    UsualParts,
    /// `LateFile`: the one that this job or array has at this address.
    LateFile(JobId, u64),
}

/// Ids are never used twice, even after what they named is gone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LastIds {
    pub node: NodeId,
    pub session: SessionId,
    pub tenant: TenantId,
    pub members_version: u64,
    /// Counts submissions and starts, so that no clock decides their order.
    #[serde(default)]
    pub serial: u64,
    #[serde(default)]
    pub volume: tidewater_protocol::chunks::VolumeId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    pub weight: f64,
    pub max_threads: Option<u64>,
    pub max_memory_bytes: Option<u64>,
    pub max_storage_bytes: Option<u64>,
    pub tokens: Vec<TokenHash>,
    #[serde(default)]
    pub stores: Vec<tidewater_model::objects::AllowedStore>,
    #[serde(default)]
    pub removed_arrays: Vec<RemovedArray>,
}

impl Tenant {
    pub fn quota(&self) -> Amount {
        Amount {
            threads: self.max_threads.unwrap_or(u64::MAX),
            bytes: self.max_memory_bytes.unwrap_or(u64::MAX),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    pub member: Member,
    /// What its session was promised, which a leader with other flags must still wait out.
    pub lease: Duration,
    /// The version of the list of members that this record made.
    pub version: u64,
    /// It is draining only because it was told to stop.
    #[serde(default)]
    pub drains_itself: bool,
}

/// What has become of a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub recoveries: u64,
    /// How long it was given to make up for its last loss. Zero once that time has passed.
    pub setback: Duration,
    pub moves: u64,
    /// The highest that its tenant's quota has been since it began. Lowering takes nothing away.
    pub ceiling: Amount,
    /// Saved only once the job has ended. Until then a new leader counts it anew from reports.
    pub progress: u64,
    /// The witness of how much output was confirmed, against which any disk is checked.
    pub output: Vec<Segment>,
    /// How much of that is files which had to be delivered again.
    pub voided_bytes: u64,
    /// How it will end, once its output and files are delivered.
    pub stopping: Option<Outcome>,
    /// The key of the request that cancelled it, by which a repeat of that request is known.
    pub cancel_key: Option<u64>,
    pub undelivered: Undelivered,
    /// How and when.
    pub end: Option<(Outcome, f64)>,
    /// The cluster's uptime when it ended. No wall clock has a say in when it is deleted.
    pub ended_at_uptime: Duration,
    /// Its user has suspended it, and has not resumed it.
    #[serde(default)]
    pub is_suspended: bool,
    /// It has never had threads. An array never does.
    #[serde(default)]
    pub is_queued: bool,
    /// The jobs that have yet to succeed before it may start.
    #[serde(default)]
    pub after: Vec<JobId>,
    /// Set once it has left the queue, if it was ever there.
    #[serde(default)]
    pub start: Option<Start>,
    /// Set while it gives way to its tenant's other jobs, to what it had asked for.
    #[serde(default)]
    pub giving_way: Option<Amount>,
    /// It did not ask to be queued, and had its quota. It only found no room.
    #[serde(default)]
    pub found_no_room: bool,
    /// While it gives way, what it held and had asked for together.
    #[serde(default)]
    pub needs_in_all: Option<Amount>,
    #[serde(default)]
    pub publishing_notices: std::collections::BTreeMap<PublishingNotice, String>,
    /// What the jobs before it have changed is among its inputs, if that is anything.
    #[serde(default)]
    pub has_earlier_files: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Start {
    pub at: f64,
    pub serial: u64,
    /// For a task, how much output its array had then.
    pub output_offset: u64,
}

/// A file that a client has been told is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub bytes: u64,
    /// For how long leaders have seen nobody use it. No wall clock plays a part.
    pub idle: Duration,
    /// The job that ended last of those that used it. Removing that job frees it.
    #[serde(default)]
    pub last_job: Option<JobId>,
}

/// The changes that make up one commit. A later write of a key replaces an earlier one.
#[derive(Debug, Default)]
pub struct Writes(BTreeMap<Key, Option<Vec<u8>>>);

impl Writes {
    pub fn put(&mut self, key: Key, value: &impl Serialize) {
        self.0.insert(key, Some(encode(value)));
    }

    pub fn delete(&mut self, key: Key) {
        self.0.insert(key, None);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.0).into_iter().map(|(key, value)| (encode(&key), value)).collect()
    }
}

pub fn find<T: DeserializeOwned>(saved: &Contents, key: Key) -> Option<T> {
    let key = encode(&key);
    let (_, value) = saved.iter().find(|(other, _)| *other == key)?;
    decode(value).ok()
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<u32>("Format")
        .extensible::<LastIds>("LastIds")
        .extensible::<Tenant>("Tenant")
        .extensible::<Membership>("Node")
        .extensible::<Submission>("Submission")
        .extensible::<History>("History")
        .extensible::<tidewater_protocol::entry::Entry>("Thread")
        .extensible::<Upload>("Upload")
        .extensible::<Duration>("Uptime")
        .extensible::<Vec<(TenantId, f64)>>("Lags")
        .extensible::<tidewater_protocol::lineage::ClusterId>("Cluster")
        .extensible::<tidewater_protocol::lineage::Position>("Term")
        .extensible::<Amount>("LeaseBound")
        .extensible::<Duration>("Tombstone")
        .extensible::<tidewater_protocol::disk_history::DiskHistory>("Disk")
        .extensible::<Account>("Account")
        .extensible::<Vec<(u32, TaskEnd)>>("Tasks")
        .extensible::<Usage>("Usage")
        .extensible::<JobStores>("Stores")
        .extensible::<Publication>("Publication")
        .extensible::<u32>("Publisher")
        .extensible::<tidewater_protocol::chunks::Volume>("Volume")
        .extensible::<Vec<(TenantId, f64)>>("UsualParts")
        .extensible::<tidewater_model::late::LateFile>("LateFile")
        .keys::<Key>("key")
        .assert_reads_released("catalog");
}
