//! The leader's work in users' stores, all of which it has nodes do.

pub mod listing;
pub mod names;
mod publishing;

use crate::leader::Leader;
use crate::records::JobStores;
use crate::state::{State, StoreWork};
use publishing::{PARTS_AT_ONCE, Publisher};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::objects::{StoreError, Url, Writer};
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_protocol::wire::stores::{StoreCall, StoreOp, StoreReply};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// For a shared folder that hangs on one node. The transport notices a dead node within seconds.
const TIMEOUT: Duration = Duration::from_secs(900);
/// Where nothing is lost by giving up.
pub const RETRY_BRIEFLY_FOR: Duration = Duration::from_secs(4);

pub async fn keep_working(leader: Arc<Leader>) {
    let (mut under_way, mut parts) = (JoinSet::new(), HashMap::new());
    while let Ok(due) = leader.decide(State::take_store_work).await {
        for (job, stores, work) in due {
            let parts = parts
                .entry(stores.tenant)
                .or_insert_with(|| Arc::new(Semaphore::new(PARTS_AT_ONCE)));
            under_way.spawn(work_for(leader.clone(), job, stores, work, parts.clone()));
        }
        leader.has_store_work.notified().await;
        while under_way.try_join_next().is_some() {}
    }
}

async fn work_for(
    leader: Arc<Leader>,
    job: JobId,
    stores: Arc<JobStores>,
    work: StoreWork,
    parts: Arc<Semaphore>,
) {
    let carries_on = |why: &str| leader.decide_at_once(|state| state.note_store_trouble(job, why));
    let client = StoreClient::new(&leader, &stores, job, &carries_on);
    match (work, &stores.output) {
        (StoreWork::Publish(target), Some(folder)) => {
            let outcome = Publisher { client, job, target, folder, parts: &parts }.run().await;
            leader.decide_at_once(|state| state.end_publication(job, outcome));
        }
        _ => {
            let listed = listing::list(&client).await;
            leader.decide_at_once(|state| state.record_listing(job, listed));
        }
    }
}

/// Reaches one job's stores.
#[derive(Clone, Copy)]
pub struct StoreClient<'a> {
    leader: &'a Leader,
    stores: &'a JobStores,
    job: JobId,
    /// Is told why a store is unavailable, and says whether to try again.
    carries_on: &'a (dyn Fn(&str) -> bool + Sync),
}

impl<'a> StoreClient<'a> {
    pub fn new(
        leader: &'a Leader,
        stores: &'a JobStores,
        job: JobId,
        carries_on: &'a (dyn Fn(&str) -> bool + Sync),
    ) -> Self {
        Self { leader, stores, job, carries_on }
    }

    pub async fn call(&self, url: &Url, op: StoreOp) -> Result<StoreReply, StoreError> {
        let &JobStores { tenant, ref access, ref output, .. } = self.stores;
        let writer = output.clone().map(|folder| Writer { tag: self.job.to_string(), folder });
        let call = StoreCall { tenant, access: access.clone(), url: url.clone(), op, writer };
        let attempt = || self.ask_any_node(call.clone());
        match tidewater_objects::retry(attempt, self.carries_on).await? {
            StoreReply::NoChunk => {
                Err(StoreError::Unavailable("no node gives a part of a file just now".into()))
            }
            reply => Ok(reply),
        }
    }

    async fn ask_any_node(&self, call: StoreCall) -> Result<StoreReply, StoreError> {
        let node = self.leader.decide_at_once(|state| state.any_node_for_stores());
        let node = node.ok_or(StoreError::Unavailable("no node is up".into()))?;
        match self.leader.ask_node(&node, &Request::Store(call.into()), TIMEOUT).await {
            Ok(Reply::Store(outcome)) => outcome,
            _ => Err(odd_reply()),
        }
    }
}

fn odd_reply() -> StoreError {
    StoreError::Unavailable("a node did not answer as it should".into())
}
