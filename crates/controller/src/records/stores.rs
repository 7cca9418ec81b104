//! What a job has in users' stores. It holds credentials, so it is deleted when the job ends.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::TenantId;
use tidewater_model::objects::{Access, InputUrl, RemoteInput};

/// The tasks of an array share their array's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStores {
    pub tenant: TenantId,
    pub access: Access,
    pub inputs: Vec<InputUrl>,
    /// The versions that every thread reads. It is set once, before any of them starts.
    pub listed: Option<Arc<[RemoteInput]>>,
}

impl JobStores {
    pub fn record_bytes(&self) -> u64 {
        let named = self.inputs.iter().map(|it| (it.name.len() + it.url.path().len()) as u64);
        named
            .chain(self.listed.iter().flat_map(|all| all.iter().map(RemoteInput::record_bytes)))
            .sum()
    }
}
