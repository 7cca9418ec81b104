//! A job as it was submitted, and the form in which the catalog holds that.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::changes::Origin;
use tidewater_model::{
    Amount, Array, Behaviour, CpuNeed, Digest, Input, Job, JobId, JobSpec, Recovery, Task, TenantId,
};

/// The part of a job that does not change while it runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredSubmission", into = "StoredSubmission")]
pub struct Submission {
    pub job: Job,
    /// The client's, so that a retry finds this job.
    pub key: String,
    /// The tenant may be removed once the job has ended.
    pub tenant_name: String,
    pub submitted_at: f64,
    /// How many nodes there were then.
    pub nodes: u64,
    pub terms: Terms,
    /// Its place in the queue.
    pub serial: u64,
}

/// What only the controllers need to know of a job.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    pub label: Option<String>,
    pub array: Option<Array>,
    pub time_limit: Option<Duration>,
    /// A task has its array's.
    pub origin: Option<Arc<Origin>>,
    /// Its client stays, and sends the files that it turns out to want.
    pub is_attached: bool,
}

impl Terms {
    /// About what these terms and an array's tasks will take of the catalog.
    pub fn task_record_bytes(&self) -> u64 {
        self.record_bytes_with(u64::MAX)
    }

    /// The same, if no more than so many of them ever have a record.
    pub fn record_bytes_with(&self, tasks: u64) -> u64 {
        self.array.as_ref().map_or(0, |array| array.size_bytes() + 64 * array.count().min(tasks))
            + self.origin.as_ref().map_or(0, |it| it.record_bytes())
    }
}

impl Submission {
    /// What it takes to start the job, or one of its tasks.
    pub fn need(&self) -> Amount {
        let threads = self.job.spec.ranks;
        Amount { threads, bytes: threads.saturating_mul(self.job.birth_bytes) }
    }
}

/// It is flat, so that a new field of [`Job`] or [`JobSpec`] can be added at its end.
#[derive(Serialize, Deserialize)]
struct StoredSubmission {
    id: JobId,
    tenant: TenantId,
    name: String,
    program: Digest,
    args: Arc<[String]>,
    env: Arc<[(String, String)]>,
    inputs: Arc<[Input]>,
    ranks: u64,
    memory_cap_bytes: Option<u64>,
    checkpoint_every: Option<Duration>,
    recovery: Option<Recovery>,
    seed: [u8; 32],
    cpu: CpuNeed,
    birth_bytes: u64,
    home_bytes: u64,
    key: String,
    tenant_name: String,
    submitted_at: f64,
    nodes: u64,
    #[serde(default)]
    behaviour: Behaviour,
    #[serde(default)]
    task: Option<Task>,
    #[serde(default)]
    machine_bytes: Option<u64>,
    #[serde(default)]
    label: Option<String>,
    #[serde(default)]
    array: Option<Array>,
    #[serde(default)]
    time_limit: Option<Duration>,
    #[serde(default)]
    serial: u64,
    #[serde(default)]
    has_remote_inputs: bool,
    #[serde(default)]
    publishes: bool,
    #[serde(default)]
    storage_bytes: Option<u64>,
    #[serde(default)]
    reserved_bytes: u64,
    #[serde(default)]
    origin: Option<Arc<Origin>>,
    #[serde(default)]
    is_attached: bool,
    /// Beyond each rank's first.
    #[serde(default)]
    extra_cpus: u32,
}

impl From<Submission> for StoredSubmission {
    fn from(submission: Submission) -> Self {
        let Submission { job, key, tenant_name, submitted_at, nodes, terms, serial } = submission;
        let Terms { label, array, time_limit, origin, is_attached } = terms;
        let Job {
            id,
            tenant,
            spec,
            seed,
            cpu,
            birth_bytes,
            home_bytes,
            behaviour,
            task,
            machine_bytes,
            storage_bytes,
            reserved_bytes,
        } = job;
        let JobSpec {
            name,
            program,
            args,
            env,
            inputs,
            ranks,
            memory_cap_bytes,
            checkpoint_every,
            recovery,
            has_remote_inputs,
            publishes,
            cpus,
        } = spec;
        Self {
            id,
            tenant,
            name,
            program,
            args,
            env,
            inputs,
            ranks,
            memory_cap_bytes,
            checkpoint_every,
            recovery,
            has_remote_inputs,
            publishes,
            seed,
            cpu,
            birth_bytes,
            home_bytes,
            behaviour,
            key,
            tenant_name,
            submitted_at,
            nodes,
            task,
            machine_bytes,
            storage_bytes,
            reserved_bytes,
            label,
            array,
            time_limit,
            serial,
            origin,
            is_attached,
            extra_cpus: cpus - 1,
        }
    }
}

impl From<StoredSubmission> for Submission {
    fn from(stored: StoredSubmission) -> Self {
        let StoredSubmission { name, program, args, env, inputs, ranks, .. } = stored;
        let StoredSubmission { memory_cap_bytes, checkpoint_every, recovery, .. } = stored;
        let spec = JobSpec {
            name,
            program,
            args,
            env,
            inputs,
            ranks,
            memory_cap_bytes,
            checkpoint_every,
            recovery,
            has_remote_inputs: stored.has_remote_inputs,
            publishes: stored.publishes,
            cpus: stored.extra_cpus + 1,
        };
        let StoredSubmission { id, tenant, seed, cpu, birth_bytes, home_bytes, behaviour, .. } =
            stored;
        let StoredSubmission {
            task,
            machine_bytes,
            storage_bytes,
            reserved_bytes,
            label,
            array,
            time_limit,
            serial,
            ..
        } = stored;
        let job = Job {
            id,
            tenant,
            spec,
            seed,
            cpu,
            birth_bytes,
            home_bytes,
            behaviour,
            task,
            machine_bytes,
            storage_bytes,
            reserved_bytes,
        };
        let StoredSubmission { key, tenant_name, submitted_at, nodes, .. } = stored;
        let terms = Terms {
            label,
            array,
            time_limit,
            origin: stored.origin,
            is_attached: stored.is_attached,
        };
        Self { job, key, tenant_name, submitted_at, nodes, terms, serial }
    }
}
