//! The bodies of the HTTPS API. `docs/API.md` lists the routes.
//!
//! Invariant: keys are added, and never renamed or removed, because scripts read them.
//!
//! Tenants and nodes go by name. Job ids and digests are hex strings. A key that ends in `_at` is
//! seconds since the Unix epoch, and any other quantity has its unit in its name.

mod chunks;
mod cluster;
mod health;
mod hex;
mod job;
mod late;
mod log;
mod overview;
mod tenant;

pub use chunks::{Chunk, ChunkOffer, MOST_OFFERED_CHUNKS, NextPart, UPLOAD_CHUNK_BYTES};
pub use cluster::{
    ArrivalInfo, ClusterInfo, CoreTimes, Decision, Drained, Effort, NodeCounters, NodeInfo,
    NodeJob, NodeState, ShareInfo, ThreadTime,
};
pub use health::{Health, PartHealth};
pub use job::{
    Batch, InputRef, JobFilter, JobInfo, JobState, Move, Moved, OutputFile, Submit, TaskCounts,
    TaskPage, ThreadInfo, ThreadPhase,
};
pub use late::{Answer, Supply, Wants};
pub use log::{BadLogPage, LogPage, LogRecord, LogStream};
pub use overview::{Moving, NodeGlance, Overview, Presence, ShareNow, ShareSample};
pub use tenant::{TenantChange, TenantInfo, Token, UsageInfo};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The exit status that stands for Tidewater's own refusal or failure.
pub const STATUS_TIDEWATER_FAILED: u8 = 125;

/// The exit status of a job that has passed its time limit, as `timeout` gives.
pub const STATUS_TIMED_OUT: u8 = 124;

/// The exit status of a cancelled job, as if it had been interrupted.
pub const STATUS_CANCELLED: u8 = 130;

/// The DNS name in every controller's certificate, whatever its host is called.
pub const CONTROLLER_NAME: &str = "controller.tidewater";
/// `REQUEST.N`: a random number of 64 bits for the request, and how often it has been tried before.
pub const ATTEMPT_HEADER: &str = "tidewater-attempt";
/// How many controllers the client's config lists, and then `; no-other` if it has just found only a lone one.
pub const CONTROLLERS_HEADER: &str = "tidewater-controllers";

/// The tenant that the administrator's jobs belong to unless they name another.
pub const DEFAULT_TENANT: &str = "default";

/// The body of every response whose status is not 2xx.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A sentence for the user, with the numbers and the next step.
    pub error: String,
}
