//! Nodes, shares, and what the planner did with them.

use crate::JobId;
use crate::thread_time::{self, ByState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterInfo {
    pub version: String,
    /// Rises whenever a job can ask for something that an earlier release would ignore or misread.
    #[serde(default)]
    pub job_format: u32,
    /// The address at which nodes reach the leading controller.
    pub leader: String,
    /// The token's tenant, or `None` for the administrator.
    pub tenant: Option<String>,
    /// The leader's clock.
    pub now_at: f64,
    /// The nodes' processors differ, so a program that was built with `-ffast-math` needs `one_cpu_kind`.
    #[serde(default)]
    pub has_mixed_cpus: bool,
    /// Shown only to the administrator.
    #[serde(default)]
    pub effort: Option<Effort>,
}

impl ClusterInfo {
    /// That of this release.
    pub const JOB_FORMAT: u32 = 2;
}

/// The leader's work since its term began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Effort {
    /// It decides one thing at a time, so this can grow no faster than the clock.
    pub deciding_s: f64,
    /// Every other decision waited for this one.
    pub longest_decision_s: f64,
    pub plans: u64,
    /// Plans are made beside the decisions, so this is no part of `deciding_s`.
    pub planning_s: f64,
    /// Writes to the catalog, and the records in them.
    pub commits: u64,
    pub records: u64,
}

/// A node, as of its last heartbeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeInfo {
    pub name: String,
    pub state: NodeState,
    pub pid: u32,
    pub threads: u64,
    /// Charged to its threads.
    pub memory_bytes: u64,
    pub memory_capacity_bytes: u64,
    /// Its threads that have lost a copy of their checkpoint, which has yet to be rebuilt.
    #[serde(default)]
    pub exposed_threads: u64,
    /// Of `memory_bytes`, the pages that are still only in checkpoints on its disk.
    pub unloaded_bytes: u64,
    pub cpus: f64,
    pub address: String,
    pub machine: String,
    pub rack: String,
    pub link_bits_per_s: Option<u64>,
    /// Changes with each new lease, when `cpu_s` and `counters` start again from zero.
    pub session: Option<u32>,
    /// When the load was reported.
    pub reported_at: f64,
    /// A tenant sees only its own.
    pub jobs: Vec<NodeJob>,
    /// CPU delivered to each tenant, by the kernel's accounting.
    pub cpu_s: BTreeMap<String, f64>,
    /// The part of `cpu_s` that was spent spinning while threads waited for mail.
    #[serde(default)]
    pub spun_s: BTreeMap<String, f64>,
    /// The node's own CPU time that it took out of each tenant's share, for work on that tenant's checkpoints.
    /// It is by the kernel's accounting too, and no part of `cpu_s`.
    #[serde(default)]
    pub charged_s: BTreeMap<String, f64>,
    /// Given by a node that offers all the cores that it may run on.
    #[serde(default)]
    pub cores: Option<CoreTimes>,
    pub counters: NodeCounters,
}

/// Running totals for a node's cores, by the kernel's accounting. What is neither here nor in `cpu_s` went to
/// other processes, the kernel or the hypervisor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CoreTimes {
    pub idle_s: f64,
    /// Used by the node's own process, without its workers.
    pub node_s: f64,
    /// The part of all the tenants' `cpu_s` that their workers' control threads used. It may be a second old.
    #[serde(default)]
    pub control_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    /// Takes no threads, and still has some.
    Draining,
    /// Takes no threads, and has none.
    Drained,
    Down,
}

/// One job's load on one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeJob {
    #[serde(with = "super::hex")]
    #[schema(value_type = String)]
    pub job: JobId,
    pub tenant: String,
    pub threads: u64,
    /// How many of them wanted a CPU, on average, lately.
    pub runnable: f64,
    pub memory_bytes: u64,
    pub largest_thread_bytes: u64,
    pub progress: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeCounters {
    pub threads_moved: u64,
    pub bytes_moved: u64,
    pub bytes_replicated: u64,
    pub checkpoints: u64,
    pub threads_restored: u64,
}

/// How far a drain has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Drained {
    pub threads_left: u64,
    /// Its copies of checkpoints that have yet to be made on other nodes.
    #[serde(default)]
    pub copies_left: u64,
    /// Set if the rest cannot leave, for want of room, say. The node stays draining.
    pub stuck: Option<String>,
    /// What is known to hold some of them up for now.
    #[serde(default)]
    pub waiting: Option<String>,
}

impl Drained {
    pub fn is_done(&self) -> bool {
        self.threads_left + self.copies_left == 0
    }
}

/// A tenant's CPU over the last 60 s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ShareInfo {
    pub tenant: String,
    pub weight: f64,
    pub entitled_cpus: f64,
    pub used_cpus: f64,
    /// Its totals run from when this controller began to lead.
    #[serde(default)]
    pub thread_time: ThreadTime,
}

/// What threads did with their time, by state. A state that had none is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ThreadTime {
    /// Summed over the threads.
    #[schema(value_type = BTreeMap<thread_time::State, f64>)]
    pub total_s: ByState,
    /// How many were in each state, on average over about the last minute. Empty for a job that has ended.
    #[schema(value_type = BTreeMap<thread_time::State, f64>)]
    pub recent_threads: ByState,
}

impl ThreadTime {
    pub fn of_ended(times: thread_time::Times) -> Self {
        Self { total_s: times.seconds(), recent_threads: ByState::new() }
    }

    pub fn add(&mut self, other: Self) {
        for (sum, more) in
            [(&mut self.total_s, other.total_s), (&mut self.recent_threads, other.recent_threads)]
        {
            more.into_iter().for_each(|(state, more)| *sum.entry(state).or_default() += more);
        }
    }
}

/// A move that landed on a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ArrivalInfo {
    /// Counts up for as long as the node's process lives.
    pub serial: u64,
    #[serde(with = "super::hex")]
    #[schema(value_type = String)]
    pub job: JobId,
    pub thread: u64,
    pub from: String,
    pub to: String,
    /// When the thread could run again, by the destination's clock.
    pub landed_at: f64,
    /// When it had all its pages in memory, and none only on the destination's disk. `null` if it
    /// left first. A move is listed once this is known.
    pub resident_at: Option<f64>,
    /// The pages that the thread had, and its record and mail.
    pub size_bytes: u64,
    pub sent_bytes: u64,
    /// How long the move kept it from running, waits for pages included.
    pub pause_ms: f64,
}

/// An order to move threads, and why it was given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Decision {
    /// Counts up for as long as one controller leads.
    pub serial: u64,
    pub decided_at: f64,
    #[serde(with = "super::hex")]
    #[schema(value_type = String)]
    pub job: JobId,
    /// Set if the threads are those of one task of the array `job`.
    #[serde(default)]
    pub task: Option<u32>,
    pub tenant: String,
    pub from: String,
    pub to: String,
    pub threads: u64,
    pub reason: String,
}
