//! The whole cluster at a glance, small enough to ask for every second at 1,000 nodes.

use super::{Decision, JobInfo, NodeState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// A tenant sees only its own part of each list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    pub now_at: f64,
    pub nodes: Vec<NodeGlance>,
    /// By all tenants, over the last few seconds.
    #[serde(default)]
    pub used_cpus: f64,
    /// For each tenant, how many threads were in each state, on average over about the last minute.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, f64>>)]
    pub recent_threads: BTreeMap<String, crate::thread_time::ByState>,
    /// Those that have not ended, and the last few that have. Oldest first.
    pub jobs: Vec<JobInfo>,
    /// Oldest first. A leader keeps ten minutes of them.
    pub shares: Vec<ShareSample>,
    /// The newest few hundred, oldest first.
    pub decisions: Vec<Decision>,
    /// The orders that are being carried out.
    pub moving: Vec<Moving>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeGlance {
    pub name: String,
    pub state: NodeState,
    pub cpus: f64,
    pub threads: u64,
    pub memory_bytes: u64,
    pub memory_capacity_bytes: u64,
    pub tenants: BTreeMap<String, Presence>,
}

/// One tenant on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Presence {
    pub threads: u64,
    pub memory_bytes: u64,
    /// Over the last few seconds.
    pub used_cpus: f64,
}

/// Each active tenant's CPUs over a few seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ShareSample {
    pub sampled_at: f64,
    pub tenants: BTreeMap<String, ShareNow>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ShareNow {
    pub entitled_cpus: f64,
    pub used_cpus: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Moving {
    pub tenant: String,
    pub from: String,
    pub to: String,
    pub threads: u64,
}
