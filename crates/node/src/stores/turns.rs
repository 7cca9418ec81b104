//! Bounds the threads, buffers and descriptors that one tenant's calls to one store take.
//!
//! The leader's own bound is not enough, since a call goes on here after the leader has given it up.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::TenantId;
use tidewater_model::objects::{Access, StoreError, Url};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Call,
    /// Of a folder.
    Listing,
    /// A read for another node.
    Relay,
}

impl Kind {
    fn most_at_once(self) -> usize {
        match self {
            Self::Call => 32,
            Self::Listing => 2,
            Self::Relay => 4,
        }
    }
}

/// By tenant, allowed store and kind.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Key, Arc<Semaphore>>>);

type Key = (TenantId, String, Kind);

impl Turns {
    pub async fn take(
        &self,
        tenant: TenantId,
        access: &Access,
        url: &Url,
        kind: Kind,
        patience: Duration,
    ) -> Result<OwnedSemaphorePermit, StoreError> {
        let store = access.check(url).map_err(StoreError::Refused)?;
        let turns = {
            let mut all = self.0.lock();
            all.retain(|_, turns| Arc::strong_count(turns) > 1);
            let key = (tenant, store.to_string(), kind);
            all.entry(key).or_insert_with(|| Semaphore::new(kind.most_at_once()).into()).clone()
        };
        let turn = tokio::time::timeout(patience, turns.acquire_owned()).await;
        let busy =
            |_| StoreError::Node(format!("a node's earlier calls to {store} have not returned"));
        turn.map(|it| it.expect("it is never closed")).map_err(busy)
    }
}
