//! Tenants and their tokens.

use crate::objects::AllowedStore;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantInfo {
    pub name: String,
    pub weight: f64,
    /// `None`: only the cluster's size limits it.
    pub max_threads: Option<u64>,
    pub max_memory_bytes: Option<u64>,
    /// For its jobs' output and its uploads, on each controller's disk.
    pub max_storage_bytes: Option<u64>,
    /// What counts against the quota now.
    pub threads: u64,
    pub memory_bytes: u64,
    #[serde(default)]
    pub storage_bytes: u64,
    /// The S3 endpoints and shared folders that its jobs may name.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub stores: Vec<AllowedStore>,
}

/// Adds or changes a tenant. What is left out stays as it is, or for a new tenant is the
/// default: weight 1, no limits and no stores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TenantChange {
    pub weight: Option<f64>,
    pub max_threads: Option<u64>,
    pub max_memory_bytes: Option<u64>,
    pub max_storage_bytes: Option<u64>,
    /// Replaces the list. Jobs that have been submitted keep the one that they had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub stores: Option<Vec<AllowedStore>>,
}

impl TenantChange {
    /// As a limit, lifts it.
    pub const UNLIMITED: u64 = u64::MAX;
}

/// Shown once. The cluster keeps only its hash.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub token: String,
}

/// What a tenant's jobs have used in some period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UsageInfo {
    pub tenant: String,
    pub cpu_seconds: f64,
    /// What their threads were charged while they were in memory.
    pub memory_gib_seconds: f64,
    /// How many ran in it. Each task of an array counts.
    pub jobs: u64,
}
