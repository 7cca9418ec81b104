//! Moves asked for by hand, and drains. Both are done when the directory says so, and not before.

use super::{Admin, Caller, Patience};
use crate::error::{Error, Result};
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use futures::future::join_all;
use std::time::Duration;
use tidewater_model::api::{Drained, Move, Moved};
use tidewater_protocol::wire::peer::{Reply, Request};
use tokio::time::{Instant, sleep};

/// After this the nodes are asked again, which also renews the planner's hands-off.
const MOVE_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub async fn move_threads(
    caller: Caller,
    Path(job): Path<String>,
    Json(asked): Json<Move>,
) -> Result<Json<Moved>> {
    let begun = caller.with_job(&job, |state, job| {
        let (to, mut pending) = state.begin_move(job, &asked.to, asked.threads.as_deref())?;
        let sources = state.continue_move(job, to, &mut pending)?;
        state.remember_move_by_hand(job, to, &pending);
        Ok((job, to, pending, sources))
    });
    let (job, to, mut pending, mut sources) = begun.await??;
    let (leader, threads) = (&caller.leader, pending.len() as u64);
    let mut wait = Duration::ZERO;
    while !pending.is_empty() {
        let replies = join_all(sources.into_iter().map(async |(address, threads)| {
            leader.ask_node(&address, &Request::Move { job, threads, to }, MOVE_PATIENCE).await
        }));
        let refusal = replies.await.into_iter().find_map(|reply| match reply {
            Ok(Reply::Moved(Err(why))) => Some(why),
            _ => None,
        });
        sources = leader.decide(|state| state.continue_move(job, to, &mut pending)).await??;
        match (pending.len(), refusal) {
            (0, _) => {}
            (left, Some(why)) => {
                let to = &asked.to;
                let text = format!("{left} of {threads} threads could not move to {to}: {why}");
                return Err(Error::Refused(text));
            }
            // Most likely the last commit is on its way. Otherwise some are starting, being
            // restored, or on a node that does not answer.
            _ => {
                sleep(wait).await;
                wait = (2 * wait + Duration::from_millis(1)).min(LOOK_EVERY);
            }
        }
    }
    Ok(Json(Moved { threads }))
}

pub async fn drain(
    Admin(leader): Admin,
    Path(name): Path<String>,
    Query(patience): Query<Patience>,
) -> Result<Json<Drained>> {
    let deadline = patience.deadline();
    leader.decide(|state| state.set_draining(&name, true)).await??;
    loop {
        let progress = leader.decide(|state| state.drain_progress(&name)).await??;
        if progress.threads_left == 0 || progress.stuck.is_some() || Instant::now() >= deadline {
            return Ok(Json(progress));
        }
        sleep(LOOK_EVERY).await;
    }
}

pub async fn undrain(Admin(leader): Admin, Path(name): Path<String>) -> Result<StatusCode> {
    leader.decide(|state| state.set_draining(&name, false)).await??;
    Ok(StatusCode::NO_CONTENT)
}
