//! What the leader has a node do in a user's store. Controllers reach no store themselves.

use serde::{Deserialize, Serialize};
use tidewater_model::TenantId;
use tidewater_model::objects::{Access, Object, Url};

/// One attempt, which any node can make, and which is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreCall {
    pub tenant: TenantId,
    pub access: Access,
    pub url: Url,
    pub op: StoreOp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreOp {
    List { most: usize },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreReply {
    Objects(Vec<Object>),
}
