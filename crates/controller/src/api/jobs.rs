//! Lists, awaits, suspends and cancels jobs, and describes their threads.

use super::output::Position;
use super::{Caller, Patience, listing};
use crate::error::Result;
use crate::leader::Leader;
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::response::Response;
use futures::future::{join, join_all};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::api::{JobFilter, JobInfo, TaskPage, ThreadInfo, ThreadPhase};
use tidewater_model::{JobId, ThreadId};
use tidewater_protocol::wire::peer::{Reply, Request, ThreadState, ThreadStatus};
use tokio::time::{Instant, sleep};

const ARRAY_GLANCE: Duration = Duration::from_millis(50);
const INSPECT_PATIENCE: Duration = Duration::from_secs(3);

pub async fn list(caller: Caller, Query(filter): Query<JobFilter>) -> Result<Response> {
    caller.begin_listing().await;
    let mut jobs = caller.decide(|state| state.jobs(caller.scope)).await?;
    jobs.retain(|job| filter.matches(job));
    Ok(listing::of(jobs))
}

pub async fn tasks(
    caller: Caller,
    Path(job): Path<String>,
    Query(Position { offset }): Query<Position>,
    Query(filter): Query<JobFilter>,
) -> Result<Response> {
    caller.begin_listing().await;
    let (TaskPage { tasks, next_offset }, args) =
        caller.with_job(&job, |state, job| state.tasks(job, offset, &filter)).await??;
    let tasks = tasks.into_iter().map(move |task| JobInfo { args: args.clone(), ..task });
    let end = format!(r#","next_offset":{}}}"#, serde_json::json!(next_offset));
    Ok(listing::between(r#"{"tasks":"#, tasks, &end))
}

pub async fn wait(
    caller: Caller,
    Path(job): Path<String>,
    Query(patience): Query<Patience>,
) -> Result<Json<JobInfo>> {
    let deadline = patience.deadline();
    loop {
        let (info, mut bell) =
            caller.with_job(&job, |state, id| (state.job(id), state.bell(id.job))).await?;
        if info.state.has_ended() || Instant::now() >= deadline {
            return Ok(Json(info));
        }
        // The bell of an array rings for each of its tasks.
        let pause = if info.tasks.is_some() { ARRAY_GLANCE } else { Duration::ZERO };
        caller.wait_for(join(bell.changed(), sleep(pause)), deadline - Instant::now()).await;
    }
}

#[derive(serde::Deserialize)]
pub struct Cancel {
    // This is `cancel --force`. `Cancel` in crates/cli/src/jobs.rs says what it gains, why it is
    // off and when to turn it on. See journal/bugs/files-given-up-on-a-timer.md.
    #[serde(default)]
    force: bool,
    key: Option<u64>,
}

pub async fn cancel(
    caller: Caller,
    Path(job): Path<String>,
    Query(Cancel { force, key }): Query<Cancel>,
) -> Result<Json<JobInfo>> {
    let cancelled = caller.with_job(&job, |state, job| {
        state.cancel(job, force, key);
        state.settle();
        state.job(job)
    });
    cancelled.await.map(Json)
}

pub async fn suspend(caller: Caller, Path(job): Path<String>) -> Result<Json<JobInfo>> {
    set_suspended(&caller, &job, true).await
}

pub async fn resume(caller: Caller, Path(job): Path<String>) -> Result<Json<JobInfo>> {
    set_suspended(&caller, &job, false).await
}

async fn set_suspended(caller: &Caller, job: &str, is_suspended: bool) -> Result<Json<JobInfo>> {
    let changed = caller.with_job(job, |state, job| {
        state.set_suspended(job, is_suspended).map(|()| state.job(job))
    });
    changed.await?.map(Json)
}

pub async fn remove(caller: Caller, Path(job): Path<String>) -> Result<StatusCode> {
    let (id, reader) = caller.with_job(&job, |state, it| (it.job, state.reader_of(it.job))).await?;
    let has_no_files =
        reader.is_some() && crate::file_work::changes_of(&caller.leader, id).await?.is_empty();
    let remove = |state: &mut crate::state::State, job| match state.reader_of(id) {
        Some(reader) if !has_no_files => Err(crate::error::Error::Refused(format!(
            "job {reader} runs after job {id}, and may yet read its files; wait for that, or cancel it"
        ))),
        _ => state.remove_job(job),
    };
    caller.with_job(&job, remove).await??;
    Ok(StatusCode::NO_CONTENT)
}

/// The directory says where each thread is, and its node says what it is doing.
pub async fn threads(caller: Caller, Path(job): Path<String>) -> Result<Response> {
    caller.begin_listing().await;
    let listed = caller.with_job(&job, |state, job| {
        Vec::from_iter(state.runners(job).into_iter().map(|id| (id, state.threads(id))))
    });
    let inspections = listed
        .await?
        .into_iter()
        .map(|(id, (threads, owners))| inspect(&caller.leader, id, threads, owners));
    Ok(listing::of(join_all(inspections).await.into_iter().flatten()))
}

async fn inspect(
    leader: &Leader,
    job: JobId,
    mut threads: Vec<ThreadInfo>,
    owners: BTreeMap<String, String>,
) -> Vec<ThreadInfo> {
    let inspections = owners.into_iter().map(async |(name, address)| {
        match leader.ask_node(&address, &Request::Inspect(job), INSPECT_PATIENCE).await {
            Ok(Reply::Threads(statuses)) => {
                Some((name, BTreeMap::from_iter(statuses.into_iter().map(|s| (s.thread, s)))))
            }
            _ => None,
        }
    });
    let answers = BTreeMap::from_iter(join_all(inspections).await.into_iter().flatten());
    for thread in threads.iter_mut().filter(|thread| thread.state != ThreadPhase::Exited) {
        match thread.node.as_ref().map(|node| answers.get(node)) {
            Some(Some(statuses)) => statuses
                .get(&ThreadId(thread.id))
                .into_iter()
                .for_each(|status| add_status(thread, status)),
            Some(None) => thread.state = ThreadPhase::Unreachable,
            None => {}
        }
    }
    threads
}

fn add_status(thread: &mut ThreadInfo, status: &ThreadStatus) {
    thread.memory_bytes = status.memory_bytes;
    thread.checkpoint_age_s = status.checkpoint_age.map(|age| age.as_secs_f64());
    thread.state = match status.state {
        ThreadState::Starting => ThreadPhase::Starting,
        ThreadState::Running => ThreadPhase::Running,
        ThreadState::Moving => ThreadPhase::Moving,
        ThreadState::Restoring => ThreadPhase::Restoring,
        ThreadState::Exited => ThreadPhase::Exited,
    };
}
