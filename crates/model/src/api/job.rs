//! Jobs and their threads.

use crate::{Digest, JobId, JobRef};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Asks for a job. Its program and inputs have been uploaded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submit {
    /// Drawn by the client. A repeat with the same key returns the job that the first one made.
    pub key: String,
    /// By default the token's tenant, or [`DEFAULT_TENANT`](super::DEFAULT_TENANT).
    pub tenant: Option<String>,
    /// The program's file name, and its `argv[0]`.
    pub name: String,
    #[serde(with = "super::hex")]
    #[schema(value_type = String)]
    pub program: Digest,
    #[serde(default)]
    pub args: Vec<String>,
    #[serde(default)]
    pub env: Vec<(String, String)>,
    #[serde(default)]
    pub inputs: Vec<InputRef>,
    pub ranks: u64,
    /// How many cores the rank may use at once. With more than one, the job has one rank and cannot spawn.
    #[serde(default = "one", skip_serializing_if = "is_one")]
    pub cpus: u32,
    /// Caps each thread and reserves nothing.
    pub memory_cap_bytes: Option<u64>,
    /// `None` means never.
    pub checkpoint_every_s: Option<f64>,
    // This is `run --one-cpu-kind`. `Args` in crates/cli/src/run.rs says what it gains, why it is
    // off and when to turn it on. See journal/fleet.md.
    /// Keeps the job to identical processors, even where others could pass for them.
    #[serde(default)]
    pub one_cpu_kind: bool,
    /// By default a small job recovers as a whole if it uses MPI, or once its ranks keep waiting for
    /// each other. Any other recovers thread by thread.
    #[serde(default)]
    pub recovery: Option<crate::Recovery>,
    #[serde(default)]
    pub stores: crate::objects::Stores,
    #[serde(flatten)]
    pub batch: Batch,
}

fn one() -> u32 {
    1
}

/// The default is left out, since 0.3.0 refuses a field that it does not know.
fn is_one(cpus: &u32) -> bool {
    *cpus == 1
}

/// When a job starts, how often, and for how long.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Batch {
    /// Shown as the job's name, in place of the program's.
    pub label: Option<String>,
    /// Wait for room in the tenant's quota, instead of being refused.
    pub queue: bool,
    /// Run a task for each of these indices, as in `0-199%20`. It implies `queue`.
    pub array: Option<String>,
    /// Start once these jobs have succeeded. It implies `queue`.
    pub after: Vec<String>,
    /// Fail the job, or a task, once it has run for this long.
    pub time_limit_s: Option<f64>,
    /// Held for each thread from its start.
    pub reserve_bytes: Option<u64>,
    /// Kept for whoever fetches the job's changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<crate::changes::Origin>,
    /// Its client will answer its wants. Otherwise it fails as soon as it needs a file that was not sent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub attached: bool,
}

/// An uploaded file that the job reads at the relative path `name`. A name that ends in `/` is a folder, and its file is ignored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InputRef {
    pub name: String,
    #[serde(with = "super::hex")]
    #[schema(value_type = String)]
    pub digest: Digest,
    /// The upload holds many files, each with its own name, and `name` is only for messages.
    #[serde(default)]
    pub is_pack: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobInfo {
    #[serde(with = "super::hex")]
    #[schema(value_type = String)]
    pub id: JobId,
    pub tenant: String,
    /// Its label, or else its program's name.
    pub name: String,
    #[serde(default)]
    pub program: String,
    /// Past 4 KiB they are cut short, and the last ends in `…`.
    #[serde(default)]
    pub args: Vec<String>,
    /// Set if this is one task of the array `id`.
    #[serde(default)]
    pub task: Option<u32>,
    /// Set if this is an array. Its other figures are then those of all its tasks.
    #[serde(default)]
    pub tasks: Option<TaskCounts>,
    pub state: JobState,
    pub ranks: u64,
    /// How many cores each rank may use at once.
    #[serde(default = "one")]
    pub cpus: u32,
    /// How it would recover now. For a job that has ended, how it did at first.
    #[serde(default)]
    pub recovery: crate::Recovery,
    /// Living threads, spawned ones too.
    pub threads: u64,
    /// Its user has suspended it, and has not resumed it. Its state says so once all of it is on disk.
    #[serde(default)]
    pub suspend_requested: bool,
    /// How many threads are on disk, for want of memory or because the job is suspended.
    #[serde(default)]
    pub suspended_threads: u64,
    /// How many nodes they are on.
    pub nodes: u64,
    pub memory_bytes: u64,
    /// The sum of the threads' `progress` calls.
    pub progress: u64,
    pub moves: u64,
    /// Why some or all of its threads cannot run just now.
    pub waiting: Option<String>,
    /// Its inputs in stores have yet to be listed. Until then they must be left alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_listing: bool,
    /// Set once the job has ended, and all its output is stored.
    pub exit_status: Option<u8>,
    /// Why it failed: "rank 3: stack overflow", say.
    pub reason: Option<String>,
    /// How many of its threads had files that could not be delivered, or only in part.
    #[serde(default)]
    pub undelivered_threads: u64,
    /// How many were lost or silent as it ended, so that their last output may be missing.
    #[serde(default)]
    pub cut_short_threads: u64,
    /// What publishing has renamed or replaced. A task has its array's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notices: Vec<String>,
    pub submitted_at: f64,
    /// When it left the queue.
    #[serde(default)]
    pub started_at: Option<f64>,
    pub ended_at: Option<f64>,
    /// For how long it has had a thread on a node.
    #[serde(default)]
    pub running_s: f64,
    #[serde(default)]
    pub time_limit_s: Option<f64>,
    #[serde(default)]
    pub cpu_seconds: f64,
    /// The most that its threads were charged at once. For an array, that of its largest task.
    #[serde(default)]
    pub peak_memory_bytes: u64,
    /// How much of its address space is reserved. It is 0 for an array, since each task has its own.
    #[serde(default)]
    pub address_bytes: u64,
    /// Why its threads ran no more than they did. A task that has ended keeps it only in its array's.
    #[serde(default)]
    pub thread_time: super::ThreadTime,
}

impl JobInfo {
    pub fn reference(&self) -> JobRef {
        JobRef { job: self.id, task: self.task }
    }
}

/// How many of an array's tasks are in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TaskCounts {
    pub total: u64,
    pub queued: u64,
    pub running: u64,
    pub succeeded: u64,
    pub failed: u64,
    pub cancelled: u64,
}

/// Some of an array's tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskPage {
    pub tasks: Vec<JobInfo>,
    /// Where to ask from next, unless this page is the last.
    pub next_offset: Option<u64>,
}

/// Which jobs or tasks to list. What is left out lets all through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFilter {
    pub state: Option<JobState>,
    pub tenant: Option<String>,
    pub name: Option<String>,
}

impl JobFilter {
    pub fn matches(&self, job: &JobInfo) -> bool {
        self.state.is_none_or(|state| state == job.state)
            && self.tenant.as_ref().is_none_or(|tenant| *tenant == job.tenant)
            && self.name.as_ref().is_none_or(|name| *name == job.name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    /// In the queue, or with no thread on a node.
    Waiting,
    Running,
    Succeeded,
    Failed,
    Cancelled,
    /// On disk until its user resumes it.
    Suspended,
}

impl JobState {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Waiting | Self::Running | Self::Suspended)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ThreadInfo {
    /// Its task, in an array.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<u32>,
    pub id: u64,
    /// `None` for a spawned thread.
    pub rank: Option<u64>,
    /// How many cores it may use at once.
    #[serde(default = "one")]
    pub cpus: u32,
    /// `None` while it waits for one.
    pub node: Option<String>,
    pub state: ThreadPhase,
    pub moves: u64,
    pub memory_bytes: u64,
    pub epoch: u64,
    /// The nodes that keep its checkpoint and log.
    pub holders: Vec<String>,
    pub checkpoint_age_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ThreadPhase {
    /// It has no node.
    Waiting,
    Starting,
    /// Alive on its node, whether computing, sleeping or blocked.
    Running,
    Moving,
    Restoring,
    Exited,
    /// Its node did not answer.
    Unreachable,
    /// It is only on disk.
    Suspended,
}

/// Moves a job's threads. Those already there stay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Move {
    pub to: String,
    /// Thread ids; a rank's id is its rank. `None` means all.
    pub threads: Option<Vec<u64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Moved {
    /// How many of the threads had to move.
    pub threads: u64,
}

/// A file that a thread wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputFile {
    /// The task that wrote it, in an array.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<u32>,
    pub thread: u64,
    /// A relative path, as the thread gave it. It comes from a tenant, so do not trust it.
    pub name: String,
    pub bytes: u64,
    /// Its nine permission bits, from which a client takes its own umask.
    pub mode: u16,
    /// The same for each folder in its name, outermost first.
    pub folder_modes: Vec<u16>,
    /// When it was last modified, in nanoseconds since 1970, if its thread said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub modified_ns: Option<i64>,
    /// It is a symbolic link that says this. Do not trust that either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<String>,
    /// It is an empty folder.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_folder: bool,
    /// How it differs from what the job's view had there. Its name may then be absolute.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub change: Option<crate::changes::Change>,
}

impl OutputFile {
    pub const USUAL_MODE: u16 = 0o666;
    pub const USUAL_FOLDER_MODE: u16 = 0o777;
}
