//! Bounds the threads, buffers and descriptors that one tenant's calls to one store take.
//!
//! The leader's own bound is not enough, since a call goes on here after the leader has given it up.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tidewater_model::{TenantId, objects::StoreError};
use tidewater_protocol::wire::stores::{StoreCall, StoreOp};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const CALLS_AT_ONCE: usize = 32;
const LISTINGS_AT_ONCE: usize = 2;

/// By tenant, allowed store, and whether they are for listing folders.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Key, Arc<Semaphore>>>);

type Key = (TenantId, String, bool);

impl Turns {
    /// Waits for as long as the caller does. A call that reaches no store needs no turn.
    pub async fn take(&self, call: &StoreCall) -> Result<Option<OwnedSemaphorePermit>, StoreError> {
        let is_listing = match call.op {
            StoreOp::Mounts => return Ok(None),
            StoreOp::List { .. } => call.url.is_folder(),
            _ => false,
        };
        let store = call.access.check(&call.url).map_err(StoreError::Refused)?;
        let turns = {
            let mut all = self.0.lock();
            all.retain(|_, turns| Arc::strong_count(turns) > 1);
            let most = if is_listing { LISTINGS_AT_ONCE } else { CALLS_AT_ONCE };
            let key = (call.tenant, store.to_string(), is_listing);
            all.entry(key).or_insert_with(|| Semaphore::new(most).into()).clone()
        };
        let turn = tokio::time::timeout(call.patience, turns.acquire_owned()).await;
        let busy =
            |_| StoreError::Node(format!("a node's earlier calls to {store} have not returned"));
        turn.map(Result::ok).map_err(busy)
    }
}
