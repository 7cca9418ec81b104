//! Serves a job's log and files.

use super::{Caller, Patience};
use crate::error::{Error, Result};
use crate::output::{Reader, Record};
use crate::store::PIECE_BYTES;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::header;
use axum::response::IntoResponse;
use serde::Deserialize;
use std::time::Duration;
use tidewater_model::ThreadId;
use tidewater_model::api::{LogPage, LogRecord, LogStream, OutputFile};
use tidewater_protocol::wire::control::Stream;
use tokio::time::Instant;

/// After this long among a job's files, a page is sent empty, before its client gives up on it.
const SKIP_FILES_FOR: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
pub struct Position {
    #[serde(default)]
    offset: u64,
}

#[derive(Deserialize)]
pub struct FileName {
    thread: u64,
    name: String,
}

pub async fn log(
    caller: Caller,
    Path(job): Path<String>,
    Query(Position { offset }): Query<Position>,
    Query(patience): Query<Patience>,
) -> Result<Vec<u8>> {
    let deadline = patience.deadline();
    loop {
        let ((segments, ended), mut bell) =
            caller.with_job(&job, |state, job| (state.output(job), state.bell(job))).await?;
        let mut reader = Reader::new(caller.leader.store.clone(), segments, offset);
        if reader.is_at_end() && !ended && Instant::now() < deadline {
            caller.wait_for(bell.changed(), deadline - Instant::now()).await;
            continue;
        }
        let (mut records, skip_until) = (Vec::new(), Instant::now() + SKIP_FILES_FOR);
        while records.is_empty()
            && (reader.offset == offset || Instant::now() < skip_until)
            && let Some(more) = reader.next(PIECE_BYTES).await?
        {
            records.extend(more.into_iter().filter_map(|(_, record)| in_log(record)));
        }
        let ended = ended && reader.is_at_end();
        return Ok(LogPage { next_offset: reader.offset, ended, records }.encode());
    }
}

fn in_log(Record { thread, chunk }: Record) -> Option<LogRecord> {
    let stream = match chunk.stream {
        Stream::Stdout => LogStream::Stdout,
        Stream::Stderr => LogStream::Stderr,
        Stream::File(_) | Stream::EmptyFile(_) | Stream::Mode(..) | Stream::Restart => return None,
    };
    Some(LogRecord { thread: thread.0, stream, bytes: chunk.bytes.into() })
}

pub async fn files(caller: Caller, Path(job): Path<String>) -> Result<Json<Vec<OutputFile>>> {
    let (job, (segments, _)) = caller.with_job(&job, |state, job| (job, state.output(job))).await?;
    let mut listing = caller.leader.outputs.listing(job).lock_owned().await;
    listing.catch_up(caller.leader.store.clone(), segments).await?;
    Ok(Json(listing.list()))
}

pub async fn file(
    caller: Caller,
    Path(job): Path<String>,
    Query(FileName { thread, name }): Query<FileName>,
) -> Result<impl IntoResponse> {
    let job = caller.with_job(&job, |_, job| job).await?;
    let (leader, store) = (&caller.leader, &caller.leader.store);
    // Locked first, so that the listing cannot get ahead of these segments.
    let mut listing = leader.outputs.listing(job).lock_owned().await;
    let (segments, _) = caller.decide(|state| state.output(job)).await?;
    listing.catch_up(store.clone(), segments.clone()).await?;
    let file = listing.files.get(&(ThreadId(thread), name.clone())).cloned().ok_or_else(|| {
        Error::NotFound(format!("thread {thread} of job {job} has written no file named {name}"))
    })?;

    let mut reader = Reader::new(store.clone(), segments, 0);
    // Once the header has gone, a client cannot tell lost output from a broken connection.
    reader.check_readable(&file.records).await?;
    let rest = (reader, file.records.into_iter());
    let pieces = futures::stream::try_unfold(rest, async |(mut reader, mut offsets)| {
        let Some(offset) = offsets.next() else { return Ok::<_, Error>(None) };
        reader.offset = offset;
        let record = reader.next(0).await?.and_then(|mut records| records.pop());
        Ok(record.map(|(_, record)| (record.chunk.bytes, (reader, offsets))))
    });
    Ok(([(header::CONTENT_LENGTH, file.bytes)], Body::from_stream(pieces)))
}
