//! The leader's work in users' stores, all of which it has nodes do.

pub mod listing;

use crate::leader::Leader;
use crate::records::JobStores;
use crate::state::{State, StoreWork};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::objects::{StoreError, Url};
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_protocol::wire::stores::{StoreCall, StoreOp, StoreReply};
use tokio::task::JoinSet;

/// For a shared folder that hangs on one node. The transport notices a dead node within seconds.
const TIMEOUT: Duration = Duration::from_secs(900);

pub async fn keep_working(leader: Arc<Leader>) {
    let mut under_way = JoinSet::new();
    while let Ok(due) = leader.decide(State::take_store_work).await {
        for (job, stores, work) in due {
            under_way.spawn(work_for(leader.clone(), job, stores, work));
        }
        leader.has_store_work.notified().await;
        while under_way.try_join_next().is_some() {}
    }
}

async fn work_for(leader: Arc<Leader>, job: JobId, stores: Arc<JobStores>, work: StoreWork) {
    let carries_on = |why: &str| leader.decide_at_once(|state| state.note_store_trouble(job, why));
    let client = StoreClient { leader: &leader, stores: &stores, carries_on: &carries_on };
    let outcome = match work {
        StoreWork::List => listing::list(&client)
            .await
            .map(|listed| leader.decide_at_once(|state| state.record_listing(job, listed))),
    };
    if let Err(error) = outcome {
        leader.decide_at_once(|state| state.on_store_error(job, error));
    }
}

/// Reaches one job's stores.
pub struct StoreClient<'a> {
    pub leader: &'a Leader,
    pub stores: &'a JobStores,
    /// Is told why a store is unavailable, and says whether to try again.
    pub carries_on: &'a (dyn Fn(&str) -> bool + Sync),
}

impl StoreClient<'_> {
    /// Each attempt goes to a node that is drawn anew.
    async fn call(&self, url: &Url, op: StoreOp) -> Result<StoreReply, StoreError> {
        let JobStores { tenant, access, .. } = self.stores;
        let call = StoreCall { tenant: *tenant, access: access.clone(), url: url.clone(), op };
        let request = &Request::Store(call.into());
        let attempt = || async move {
            let unavailable = |why| StoreError::Unavailable(format!("{url}: {why}"));
            let node = self.leader.decide_at_once(|state| state.any_node_for_stores());
            match self
                .leader
                .ask_node(&node.ok_or(unavailable("no node is up"))?, request, TIMEOUT)
                .await
            {
                Ok(Reply::Store(outcome)) => outcome,
                _ => Err(unavailable("a node did not answer")),
            }
        };
        tidewater_objects::retry(attempt, self.carries_on).await
    }
}
