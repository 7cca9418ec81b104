//! Asks nodes for the repairs that the leader's state has decided on, and tells it how each went.

use crate::leader::Leader;
use crate::state::{PendingRepair, State};
use std::sync::Arc;
use std::time::Duration;
use tidewater_protocol::wire::peer::{Reply, Request};
use tokio::task::JoinSet;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For the largest thread on a slow link. The transport notices a dead node within seconds.
const TIMEOUT: Duration = Duration::from_secs(3600);

pub async fn keep_repairing(leader: Arc<Leader>) {
    let mut under_way = JoinSet::new();
    while let Ok(due) = leader.decide(State::take_repairs).await {
        due.into_iter().for_each(|it| _ = under_way.spawn(repair(leader.clone(), it)));
        tokio::select! {
            () = sleep(LOOK_EVERY) => {}
            Some(_) = under_way.join_next() => while under_way.try_join_next().is_some() {},
        }
    }
}

async fn repair(leader: Arc<Leader>, repair: PendingRepair) {
    let request = Request::Repair(repair.request.clone());
    let outcome = match leader.ask_node(&repair.contact, &request, TIMEOUT).await {
        Ok(Reply::Repaired(outcome)) => outcome,
        _ => Err("it did not answer".into()),
    };
    leader.decide_at_once(|state| state.end_repair(repair, outcome));
}
