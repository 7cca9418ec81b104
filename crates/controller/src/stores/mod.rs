//! The leader's work in users' stores, all of which it has nodes do.

mod candidates;
mod claims;
mod client;
mod lanes;
pub mod listing;
mod mounts;
pub mod names;
mod publishing;

pub use client::StoreClient;

use crate::leader::Leader;
use crate::records::JobStores;
use crate::state::{State, StoreWork};
use publishing::Publisher;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::objects::StoreError;
use tokio::task::JoinSet;

/// Where nothing is lost by giving up.
pub const RETRY_BRIEFLY_FOR: Duration = Duration::from_secs(4);

/// What all jobs' work in stores shares.
#[derive(Default)]
pub struct Shared {
    lanes: lanes::Lanes,
    claims: claims::Claims,
}

pub async fn keep_working(leader: Arc<Leader>) {
    let (mut under_way, mut by_job) = (JoinSet::new(), HashMap::new());
    while let Ok(due) = leader.decide(State::take_store_work).await {
        for (job, stores, work) in due {
            let task = under_way.spawn(work_for(leader.clone(), job, stores, work));
            // A sweep takes the place of the job's publisher.
            by_job.insert(job, task).inspect(|earlier| earlier.abort());
        }
        leader.has_store_work.notified().await;
        while under_way.try_join_next().is_some() {}
        by_job.retain(|_, task| !task.is_finished());
    }
}

async fn work_for(leader: Arc<Leader>, job: JobId, stores: Arc<JobStores>, work: StoreWork) {
    let carries_on = |why: &StoreError| {
        leader.decide_at_once(|state| state.note_store_trouble(job, &why.to_string()))
    };
    match (work, &stores.output) {
        (StoreWork::Publish(target), Some(folder)) => {
            let client =
                StoreClient::new(&leader, &stores, stores.writer(job, target.task), &carries_on);
            let outcome = Publisher { client, job, target, folder }.run().await;
            leader.decide_at_once(|state| state.end_publication(job, outcome));
        }
        (StoreWork::Sweep, Some(folder)) => {
            let client = StoreClient::new(&leader, &stores, stores.writer(job, None), &|_| true);
            publishing::sweep(&client, job, folder).await;
            leader.decide_at_once(|state| state.drop_stores(job));
        }
        _ => {
            let listed =
                listing::list(&StoreClient::new(&leader, &stores, None, &carries_on)).await;
            leader.decide_at_once(|state| state.record_listing(job, listed));
        }
    }
}
