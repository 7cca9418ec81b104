//! Uploads of programs and inputs.

use super::Caller;
use crate::error::{Error, Result};
use crate::store::{Item, PIECE_BYTES};
use axum::body::{Body, HttpBody};
use axum::extract::Path;
use axum::http::StatusCode;
use futures::StreamExt;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::time::Duration;
use tidewater_model::{Digest, INPUT_SPACE};
use tokio::task::block_in_place;
use tokio::time::timeout;

const SILENCE: Duration = Duration::from_secs(120);
/// No larger file could be mapped by a job.
const MOST_BYTES: u64 = INPUT_SPACE.end - INPUT_SPACE.start;

pub async fn has(caller: Caller, Path(digest): Path<String>) -> Result<()> {
    let digest = parse(&digest)?;
    caller.leader.store.hold(Item::Blob(digest)).await.map_err(store_error)?;
    match keep(&caller, digest).await {
        // A refusal has no body here, so it is left for the upload to make.
        Err(Error::Refused(why)) => Err(Error::NotFound(why)),
        outcome => outcome.map(drop),
    }
}

/// Returns a stored file's size, once a majority of the controllers hold it and the catalog has it
/// as the caller's. Only then may the caller be told that it is stored.
pub async fn keep(caller: &Caller, digest: Digest) -> Result<u64> {
    let (leader, store) = (&caller.leader, &caller.leader.store);
    store.secure(Item::Blob(digest)).await.map_err(store_error)?;
    let bytes = std::fs::metadata(store.blobs().path(digest)).map_err(store_error)?.len();
    let kept = leader.decide(|state| {
        state.check_upload(caller.scope, digest, Some(bytes))?;
        state.keep_upload(caller.scope, digest, bytes);
        Ok(bytes)
    });
    kept.await?
}

pub async fn upload(caller: Caller, Path(digest): Path<String>, body: Body) -> Result<StatusCode> {
    let (store, digest) = (&caller.leader.store, parse(&digest)?);
    let declared = body.size_hint().exact();
    let counted =
        caller.leader.decide_at_once(|state| state.check_upload(caller.scope, digest, declared));
    let writer = counted.clone().map_err(io::Error::other);
    let writer = writer.and_then(|()| block_in_place(|| store.blobs().writer(digest)));
    let mut writer = writer.map(|writer| BufWriter::with_capacity(PIECE_BYTES, writer));
    let (mut body, mut bytes) = (body.into_data_stream(), 0);
    let broken = || Error::Invalid("the upload broke off; send it again".into());
    while let Some(piece) = timeout(SILENCE, body.next()).await.map_err(|_| broken())? {
        let piece = piece.map_err(|_| broken())?;
        bytes += piece.len() as u64;
        if bytes > MOST_BYTES {
            return Err(Error::Invalid(format!("an upload is at most {MOST_BYTES} bytes")));
        }
        // After a failure the rest is still read, or the client would never hear why.
        writer = writer.and_then(|mut to| block_in_place(|| to.write_all(&piece)).map(|()| to));
    }
    counted?;
    block_in_place(|| writer?.into_inner()?.finish()).map_err(store_error)?;
    keep(&caller, digest).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub fn store_error(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::InvalidData => Error::Invalid(error.to_string()),
        ErrorKind::NotFound => Error::NotFound(format!("{error}; upload it again")),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            Error::Refused(format!("the controller's disk is full ({error}); make room on it"))
        }
        _ => Error::Unavailable(format!("the upload cannot be stored just now: {error}")),
    }
}

fn parse(digest: &str) -> Result<Digest> {
    digest.parse().map_err(|error| Error::Invalid(format!("{error}")))
}
