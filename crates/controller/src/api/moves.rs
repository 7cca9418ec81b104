//! Moves asked for by hand, and drains. Neither is done before the directory says so, and a drain
//! also waits for the pages that follow its threads.

use super::limits::Turn;
use super::{Admin, Caller, Patience};
use crate::clock;
use crate::error::{Error, Result};
use crate::health::silent_nodes;
use crate::leader::Leader;
use crate::state::{PendingMove, State};
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::api::{Drained, Move, Moved};
use tidewater_protocol::wire::peer::{Reply, Request};
use tokio::time::{Instant, sleep};

/// After this the nodes are asked again, which also renews the planner's hands-off.
const MOVE_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const CONFIRM_EVERY: Duration = Duration::from_millis(250);
const MOST_NAMED_THREADS: usize = 100_000;

pub async fn move_threads(
    caller: Caller,
    Path(job): Path<String>,
    Json(Move { to, threads }): Json<Move>,
) -> Result<Json<Moved>> {
    if threads.as_ref().is_some_and(|threads| threads.len() > MOST_NAMED_THREADS) {
        let text = format!("a move names at most {MOST_NAMED_THREADS} threads; make several");
        return Err(Error::Invalid(text));
    }
    let begun = caller.with_job(&job, |state, job| {
        state.begin_move(caller.scope, state.find_runner(job)?, &to, threads)
    });
    let mut pending = begun.await??;
    let (threads, mut wait) = (pending.threads_left(), Duration::ZERO);
    loop {
        let turn = match &caller.limits {
            Some(limits) => Some(limits.moving_time.turn().await),
            None => None,
        };
        // A client that hangs up must not escape the charge for what it has set going.
        let step = tokio::spawn(step(caller.clone(), turn, pending));
        let refusal;
        (pending, refusal) = step.await.map_err(|_| Error::NotLeader)??;
        match (pending.threads_left(), refusal) {
            (0, _) => return Ok(Json(Moved { threads })),
            (left, Some(why)) => {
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
}

/// Has the nodes move the next of the threads. Returns the rest, and any reason why one could not go.
async fn step(
    caller: Caller,
    turn: Option<Turn>,
    mut pending: PendingMove,
) -> Result<(PendingMove, Option<String>)> {
    let sources = caller.decide(|state| state.continue_move(&mut pending)).await??;
    let (job, to, began) = (pending.job, pending.to, clock::now());
    let replies = join_all(sources.into_iter().map(async |(address, threads)| {
        caller.leader.ask_node(&address, &Request::Move { job, threads, to }, MOVE_PATIENCE).await
    }));
    let refusal = replies.await.into_iter().find_map(|reply| match reply {
        Ok(Reply::Moved(Err(why))) => Some(why),
        _ => None,
    });
    turn.into_iter().for_each(|turn| turn.charge(began, clock::now()));
    caller.decide(|state| state.drop_arrived(&mut pending)).await?;
    Ok((pending, refusal))
}

#[derive(serde::Deserialize)]
pub struct Watching {
    /// Asks about a drain that is under way, and so undoes no `undrain`.
    #[serde(default)]
    only_watch: bool,
}

pub async fn drain(
    Admin(leader): Admin,
    Path(name): Path<String>,
    Query(patience): Query<Patience>,
    Query(Watching { only_watch }): Query<Watching>,
) -> Result<Json<Drained>> {
    let deadline = patience.deadline();
    if !only_watch {
        leader.decide(|state| state.set_draining(&name, true)).await??;
    }
    loop {
        let look =
            |state: &mut State| (state.drain_progress(&name), state.node_to_ask_about_moves(&name));
        let (progress, node) = leader.decide(look).await?;
        let mut progress = progress?;
        // Only a report made since the last move began can show that all its pages have left.
        if let Some(node) = node.filter(|_| progress.threads_left == 0) {
            let silent = silent_nodes(&leader, Some(node)).await;
            progress = leader.decide(|state| state.drain_progress(&name)).await??;
            progress.threads_left = progress.threads_left.max(silent.len() as u64);
        }
        let mut pause = LOOK_EVERY;
        if progress.is_done() {
            (progress, pause) = (confirm_drain(&leader, &name).await?, CONFIRM_EVERY);
        }
        if progress.is_done() || progress.stuck.is_some() || Instant::now() >= deadline {
            return Ok(Json(progress));
        }
        sleep(pause).await;
    }
}

/// Where only one other copy can be had, its node must answer afresh, and read it back.
async fn confirm_drain(leader: &Arc<Leader>, name: &str) -> Result<Drained> {
    let node = leader.decide(|state| state.node_id(name)).await??;
    crate::read_backs::read_back(leader, node).await;
    let heirs = leader.decide_at_once(|state| state.heirs_of(node));
    let silent = join_all(heirs.into_iter().map(|it| silent_nodes(leader, Some(it)))).await;
    let conclude = |state: &mut State| {
        let mut progress = state.drain_progress(name)?;
        let unproven = state.conclude_read_backs(node).len() + silent.iter().flatten().count();
        if progress.is_done() && unproven > 0 {
            progress.copies_left = unproven as u64;
            progress.waiting = Some("the nodes that stay have yet to confirm their own".into());
        }
        Ok(progress)
    };
    leader.decide(conclude).await?
}

pub async fn undrain(Admin(leader): Admin, Path(name): Path<String>) -> Result<StatusCode> {
    leader.decide(|state| state.set_draining(&name, false)).await??;
    Ok(StatusCode::NO_CONTENT)
}
