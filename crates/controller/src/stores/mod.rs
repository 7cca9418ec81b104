//! The leader's work in users' stores, all of which it has nodes do.

pub mod array_names;
mod claims;
mod client;
mod earlier_results;
mod input_paths;
mod lanes;
pub mod listing;
mod mounts;
mod names;
mod obstacles;
mod placing;
mod publishing;
mod uploads;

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
    let behaviour = leader.decide_at_once(|state| state.behaviour_of(job));
    match (work, &stores.output) {
        (StoreWork::Publish(target), Some(folder)) => {
            let client = StoreClient::new(&leader, &stores, stores.writer(job), &carries_on);
            let publisher =
                Publisher { client, job, target, folder, behaviour, blocked_drops: 0.into() };
            let outcome = publisher.run().await;
            if outcome.is_ok() {
                listing::show_output_to_readers(&leader, job, &carries_on).await;
            }
            leader.decide_at_once(|state| state.end_publication(job, outcome));
        }
        (StoreWork::Sweep, Some(folder)) => {
            let client = StoreClient::new(&leader, &stores, stores.writer(job), &|_| true);
            uploads::sweep(&client, job, folder).await;
            leader.decide_at_once(|state| state.drop_stores(job));
        }
        _ => {
            let client = StoreClient::new(&leader, &stores, None, &carries_on);
            let listed = listing::list_as_they_were(&client).await;
            let listed = listed.map(|inputs| listing::as_shown_to(behaviour, inputs));
            leader.decide_at_once(|state| state.record_listing(job, listed));
        }
    }
}
