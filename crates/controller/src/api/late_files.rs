//! An attached client's side of [late files](tidewater_model::late).

use super::blobs::{Part, Use, accept, keep_again_for, parse};
use super::{Caller, Patience};
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::{Scope, State};
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use tidewater_model::api::{Answer, Supply, Wants};
use tidewater_model::late::{LONGEST_PATH_BYTES, Want};
use tidewater_model::{Digest, JobId, TenantId};
use tokio::time::Instant;

const LONGEST_REFUSAL_BYTES: usize = 4 * LONGEST_PATH_BYTES;

#[derive(serde::Deserialize)]
pub struct Seen {
    seen: Option<u32>,
}

/// It is dropped unfinished if the client's connection closes.
struct Poll<'a> {
    leader: &'a Leader,
    job: JobId,
    is_finished: bool,
}

impl Drop for Poll<'_> {
    fn drop(&mut self) {
        if !self.is_finished {
            self.leader.decide_at_once(|state| {
                state.with_late_files(self.job, |files, _, now| files.note_hang_up(self.job, now))
            });
        }
    }
}

pub async fn wants(
    caller: Caller,
    Path(job): Path<String>,
    Query(patience): Query<Patience>,
    Query(Seen { seen }): Query<Seen>,
) -> Result<Json<Wants>> {
    let deadline = patience.deadline();
    loop {
        let polled = caller.with_job(&job, |state, target| {
            let id = target.job;
            (id, state.with_late_files(id, |files, _, now| files.poll(id, now)))
        });
        let (job, Some((wants, mut bell))) = polled.await? else {
            return Ok(Json(Wants { has_ended: true, ..Wants::default() }));
        };
        if seen != Some(wants.serial) || Instant::now() >= deadline {
            return Ok(Json(wants));
        }
        let mut poll = Poll { leader: &caller.leader, job, is_finished: false };
        caller.wait_for(bell.changed(), deadline - Instant::now()).await;
        poll.is_finished = true;
    }
}

pub async fn supply(
    caller: Caller,
    Path(job): Path<String>,
    Json(Supply { want, answer }): Json<Supply>,
) -> Result<StatusCode> {
    let (job, tenant) = find(&caller, &job, &want).await?;
    match answer {
        Answer::Sent { digest, is_code } => {
            let bind = binding(caller.scope, job, want, digest, is_code);
            keep_again_for(&caller, tenant, &[digest], bind).await?;
        }
        Answer::Refused(why) if why.len() > LONGEST_REFUSAL_BYTES => {
            return Err(Error::Invalid(format!(
                "a refusal is at most {LONGEST_REFUSAL_BYTES} bytes"
            )));
        }
        Answer::Refused(why) => {
            caller
                .decide(|it| it.with_late_files(job, |files, _, _| files.refuse(job, &want, why)))
                .await?;
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

#[derive(serde::Deserialize)]
pub struct Wanted {
    file: Option<String>,
    listing: Option<String>,
    name: Option<String>,
    #[serde(default)]
    is_code: bool,
}

/// An upload and its [`supply`] in one request and one commit, since programs want hundreds of small files in turn.
pub async fn upload(
    caller: Caller,
    Path((job, digest)): Path<(String, String)>,
    Query(Wanted { file, listing, name, is_code }): Query<Wanted>,
    body: Body,
) -> Result<StatusCode> {
    let wants = [file.map(Want::File), listing.map(Want::Listing), name.map(Want::Name)];
    let Ok([want]) = <[Want; 1]>::try_from(Vec::from_iter(wants.into_iter().flatten())) else {
        return Err(Error::Invalid("give one of `file`, `listing` and `name`".into()));
    };
    let ((job, tenant), digest) = (find(&caller, &job, &want).await?, parse(&digest)?);
    let bind = binding(caller.scope, job, want, digest, is_code);
    accept(caller, tenant, (digest, Part::default()), body, bind).await
}

/// The job or array, and its tenant.
async fn find(caller: &Caller, job: &str, want: &Want) -> Result<(JobId, Option<TenantId>)> {
    if want.path().len() > LONGEST_PATH_BYTES {
        return Err(Error::Invalid(format!("a path is at most {LONGEST_PATH_BYTES} bytes")));
    }
    caller.with_job(job, |state, it| (it.job, state.tenant_of_job(it.job))).await
}

fn binding(scope: Scope, job: JobId, want: Want, digest: Digest, is_code: bool) -> impl Use {
    move |state: &mut State, sizes: &[u64]| {
        state.end_preparation(scope.tenant(), &[digest]);
        state.end_preparation(state.tenant_of_job(job), &[digest]);
        scope.tenant().map_or(Ok(()), |tenant| state.check_records(tenant, 1, 0))?;
        let contents = (digest, sizes[0], is_code);
        state
            .with_late_files(job, |files, writes, _| files.bind(job, want, contents, writes))
            .unwrap_or(Ok(()))
    }
}
