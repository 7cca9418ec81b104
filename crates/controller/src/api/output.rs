//! Serves a job's log and files.

use super::{Caller, Patience};
use crate::error::{Error, Result};
use crate::output::{Pieces, Reader, Record, Standing};
use crate::state::State;
use crate::store::PIECE_BYTES;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use futures::TryStreamExt;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::api::{LogPage, LogRecord, LogStream, OutputFile};
use tidewater_model::changes::{Base, Change, Edit};
use tidewater_model::{JobRef, ThreadId};
use tidewater_protocol::wire::control::Stream;
use tokio::time::Instant;

/// After this long among a job's files, a page is sent empty, before its client gives up on it.
const SKIP_FILES_FOR: Duration = Duration::from_secs(1);
/// Of the pieces of one download.
const READS_AT_ONCE: usize = 3;

#[derive(Deserialize)]
pub struct Position {
    #[serde(default)]
    pub offset: u64,
}

#[derive(Deserialize)]
pub struct Showing {
    /// Gives output that a crash may yet take back, and a line that says so if one does.
    #[serde(default)]
    tentative: bool,
}

#[derive(Deserialize)]
pub struct FileName {
    task: Option<u32>,
    thread: u64,
    name: String,
}

#[derive(Deserialize)]
pub struct Selection {
    /// Leaves out the tasks that have lost output, where it would fail.
    #[serde(default)]
    intact_tasks: bool,
    /// An earlier client would take a link or a folder for a file.
    #[serde(default)]
    all: bool,
    /// Adds removals, renames and what lies outside the working folder, which it would take for files too.
    /// One that does not say is refused if there are any, since it would take the rest for all.
    changes: Option<bool>,
}

pub async fn log(
    caller: Caller,
    Path(job): Path<String>,
    Query(Position { offset }): Query<Position>,
    Query(Showing { tentative }): Query<Showing>,
    Query(patience): Query<Patience>,
) -> Result<impl IntoResponse> {
    let deadline = patience.deadline();
    loop {
        let look = |state: &mut State, it: JobRef| {
            (it.task, state.output(it.job).0, state.output_span(it), state.bell(it.job))
        };
        let (task, segments, (span, ended), mut bell) = caller.with_job(&job, look).await?;
        let offset = offset.max(span.start);
        let mut reader = Reader::new(caller.leader.store.clone(), segments, offset);
        if offset >= span.end && !ended && Instant::now() < deadline {
            caller.wait_for(bell.changed(), deadline - Instant::now()).await;
            continue;
        }
        let (mut records, skip_until) = (Vec::new(), Instant::now() + SKIP_FILES_FOR);
        while records.is_empty()
            && reader.offset < span.end
            && (reader.offset == offset || Instant::now() < skip_until)
            && let Some(more) = reader.next(PIECE_BYTES).await?
        {
            let wanted = more.into_iter().filter(|(_, it)| task.is_none() || it.task == task);
            let mut committed_bytes = 0;
            for (at, record) in wanted {
                if committed_bytes >= PIECE_BYTES as u64 {
                    reader.offset = at;
                    break;
                }
                let shown = match &record.standing {
                    Standing::CommitsText(places) if !tentative => {
                        committed_bytes += places.iter().map(|it| it.end - it.start).sum::<u64>();
                        reader.committed(places).await?
                    }
                    Standing::Tentative if !tentative => continue,
                    _ => vec![(at, record)],
                };
                // One task's log reads like a plain job's.
                let shown = shown.into_iter().filter_map(|(_, record)| in_log(record));
                records.extend(shown.map(|it| LogRecord { task: it.task.xor(task), ..it }));
            }
        }
        let ended = ended && reader.offset >= span.end;
        let page = LogPage { next_offset: reader.offset, ended, records };
        return Ok(([(LogPage::END_HEADER, span.end)], page.encode()));
    }
}

fn in_log(Record { thread, mut chunk, task, .. }: Record) -> Option<LogRecord> {
    let stream = match chunk.stream {
        Stream::Stdout => LogStream::Stdout,
        Stream::Stderr => LogStream::Stderr,
        Stream::Rollback(_) => {
            let notice = "was restored from its checkpoint, so what it printed since then is void";
            chunk.bytes = format!("tidewater: thread {thread}: {notice}\n").into();
            LogStream::Stderr
        }
        _ => return None,
    };
    Some(LogRecord { task, thread: thread.0, stream, bytes: chunk.bytes.into() })
}

pub async fn files(
    caller: Caller,
    Path(job): Path<String>,
    Query(Selection { intact_tasks, all, changes }): Query<Selection>,
) -> Result<impl IntoResponse> {
    caller.begin_listing().await;
    let target @ JobRef { job, task } = caller.with_job(&job, |_, it| it).await?;
    let (listing, _) = match intact_tasks {
        true => caller.leader.list_remaining_files(job).await?,
        false => caller.leader.list_files(target).await?,
    };
    let mut files = tokio::task::block_in_place(|| listing.list());
    if all {
        tokio::task::block_in_place(|| files.extend(listing.links_and_empty_folders()));
    }
    if changes.is_none() {
        let others = listing.other_changes().filter(needs_changes);
        let all = files.iter().filter(|it| needs_changes(it)).cloned().chain(others);
        let mut wanted = all.filter(|file| task.is_none() || file.task == task);
        if let Some(OutputFile { name, .. }) = tokio::task::block_in_place(|| wanted.next()) {
            return Err(Error::Refused(format!(
                "job {job} changed files in ways that this client cannot apply, such as {name:?}; \
                 fetch it with the cluster's own release of tidewater, or ask with changes=true"
            )));
        }
    }
    if changes == Some(true) {
        tokio::task::block_in_place(|| files.extend(listing.other_changes()));
    } else {
        files.retain(|file| file.change.is_none() || !file.name.starts_with('/'));
    }
    files.retain(|file| task.is_none() || file.task == task);
    if intact_tasks {
        let mut tasks = BTreeSet::from_iter(files.iter().map(|file| file.task));
        let is_intact = |state: &State, task| {
            listing.check_whole(&state.output_span(JobRef { job, task }).0).is_ok()
        };
        caller.decide(|state| tasks.retain(|&task| is_intact(state, task))).await?;
        files.retain(|file| tasks.contains(&file.task));
    }
    Ok(super::listing::of(files))
}

/// Whether this is more than a whole file, a link or a folder in the working folder.
fn needs_changes(file: &OutputFile) -> bool {
    let Some(Change { edit, was, .. }) = &file.change else { return false };
    match (edit, was) {
        (Edit::Removed | Edit::Kept { .. }, _) => true,
        // Only what it added was delivered.
        (Edit::Appended { at: 0 }, Some(Base::File(old))) if old.bytes > 0 => true,
        (Edit::Folder, Some(Base::Folder(_))) => false,
        _ => file.name.starts_with('/'),
    }
}

pub async fn origin(caller: Caller, Path(job): Path<String>) -> Result<impl IntoResponse> {
    let origin = caller.with_job(&job, |state, it| state.origin(it.job)).await?;
    origin.map(axum::Json).ok_or(Error::NotFound(format!("job {job} has no working folder")))
}

pub async fn file(
    caller: Caller,
    Path(job): Path<String>,
    Query(FileName { task, thread, name }): Query<FileName>,
    headers: HeaderMap,
) -> Result<impl IntoResponse> {
    let (job, task) = caller.with_job(&job, |_, it| (it.job, it.task.or(task))).await?;
    let (leader, store) = (&caller.leader, &caller.leader.store);
    let (listing, segments) = leader.list_files(JobRef { job, task }).await?;
    let file = listing
        .files
        .get(&((task, ThreadId(thread)), name.clone()))
        .filter(|it| it.is_whole())
        .cloned()
        .ok_or_else(|| {
            Error::NotFound(format!(
                "thread {thread} of job {job} has written no file named {name}"
            ))
        })?;
    file.check_size(&name).map_err(Error::Lost)?;

    // A file that is delivered anew has other records.
    let version = format!("\"{}-{}\"", file.records.first().unwrap_or(&0), file.bytes);
    let start = resumed_at(&headers, &version).filter(|&it| it < file.bytes).unwrap_or(0);

    // Once the header has gone, a client cannot tell lost output from a broken connection.
    Reader::new(store.clone(), segments.clone(), 0).check_readable(&file.records).await?;
    let pieces_in = |records| Pieces::new(store.clone(), segments.clone(), records);
    pieces_in(file.span_records).check_chunks(leader, job).await?;
    let pieces = futures::stream::try_unfold(pieces_in(file.records), async |mut pieces| {
        Ok::<_, Error>(pieces.next().await?.map(|piece| (piece, pieces)))
    });
    let mut unwanted_bytes = start;
    let pieces =
        pieces.try_filter_map(move |it| std::future::ready(Ok(it.skip(&mut unwanted_bytes))));
    let leader = leader.clone();
    let reads = pieces.map_ok(move |piece| {
        let leader = leader.clone();
        async move { piece.read(&leader, job).await }
    });
    let range = || format!("bytes {start}-{}/{}", file.bytes - 1, file.bytes);
    Ok((
        if start > 0 { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK },
        (start > 0).then(|| [(header::CONTENT_RANGE, range())]),
        [(header::CONTENT_LENGTH, (file.bytes - start).to_string()), (header::ETAG, version)],
        Body::from_stream(reads.try_buffered(READS_AT_ONCE)),
    ))
}

/// Where a download goes on, if it began with this version of the file. Other kinds of range get all of it.
fn resumed_at(headers: &HeaderMap, version: &str) -> Option<u64> {
    headers.get(header::IF_RANGE).filter(|it| *it == version)?;
    headers
        .get(header::RANGE)?
        .to_str()
        .ok()?
        .strip_prefix("bytes=")?
        .strip_suffix('-')?
        .parse()
        .ok()
}
