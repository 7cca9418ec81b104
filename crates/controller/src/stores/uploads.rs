//! Sends one file to a store. The leader cuts it into parts, and nodes read the chunks and send them.
//!
//! Invariant: every file, however small, goes by an upload that is on record until it is closed. A node that was paused
//! can then do nothing with an old request, whereas a plain `PUT` would replace a later job's file. The uploads of a
//! job that is made to end are swept up, and until then no other job publishes under their names.

use super::client::{Result, StoreClient, odd_reply};
use super::lanes::{PARTS_AT_ONCE, TURN_BYTES};
use super::names::Output;
use super::publishing::Publisher;
use crate::error::Error;
use crate::leader::Leader;
use crate::output::{File, Piece, Pieces};
use crate::store::Segment;
use futures::FutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::objects::{Displaced, Draft, Found, Object, Placed, StoreError, Url};
use tidewater_protocol::wire::stores::{Source, StoreOp, StoreReply};
use tokio::sync::SemaphorePermit;
use tokio::time::{sleep, timeout};

/// S3 takes at most this many parts, and all but the last must have 5 MiB.
const MOST_PARTS: u64 = 10_000;
const LEAST_PART_BYTES: u64 = 8 << 20;
/// What is left once every upload is closed is only litter.
const CLEAN_UP_WITHIN: Duration = Duration::from_secs(30);
/// A store that stays away for longer is taken to be gone.
const SWEEP_WITHIN: Duration = Duration::from_secs(7 * 24 * 3600);
const LONGEST_SWEEP_PAUSE: Duration = Duration::from_secs(30);

impl Publisher<'_> {
    pub(super) fn contents(&self, Output { file, segments, .. }: &Output) -> Contents {
        Contents::of_file(self.client.leader, self.target.job, file, segments)
    }

    /// Fails with [`StoreError::Changed`] if the name has something that is not to be displaced.
    pub(super) async fn upload(
        &self,
        url: &Url,
        draft: Draft,
        contents: Contents,
        displaced: Displaced,
    ) -> Result<Placed> {
        let upload = self.begin(url, draft.clone()).await?;
        let complete = async {
            let put = |nth, offset, contents| StoreOp::PutPart {
                upload: upload.clone(),
                nth,
                offset,
                contents,
            };
            let parts = self.send_parts(url, contents, &put).await?;
            let op = StoreOp::Complete { upload: upload.clone(), parts, draft, displaced };
            match self.client.call(url, op).await {
                // The reply to an earlier attempt was lost.
                Err(StoreError::Missing(_)) if self.is_ours(url).await => {
                    Ok(StoreReply::Placed(Placed::Done))
                }
                outcome => outcome,
            }
        };
        let reply = complete.await;
        self.close(url, upload, reply).await
    }

    /// Fails as [`Self::upload`] does.
    pub(super) async fn remove(&self, url: &Url, displaced: Displaced) -> Result<()> {
        let upload = self.begin(url, Draft::default()).await?;
        let reply =
            self.client.call(url, StoreOp::Remove { upload: upload.clone(), displaced }).await;
        self.close(url, upload, reply).await.map(drop)
    }

    /// Whether the object is known to have just these bytes.
    pub(super) async fn has(&self, object: &Object, contents: Contents) -> Result<bool> {
        if object.bytes != contents.left_bytes {
            return Ok(false);
        }
        let compare =
            |_, offset, contents| StoreOp::Compare { object: object.clone(), offset, contents };
        match self.send_parts(&object.url, contents, &compare).await {
            Err(StoreError::Changed(_) | StoreError::Refused(_)) => Ok(false),
            outcome => outcome.and(Ok(true)),
        }
    }

    async fn is_ours(&self, url: &Url) -> bool {
        matches!(self.look(url).await, Ok(Found::File { tag: Some(tag), .. }) if tag == self.job.to_string())
    }

    async fn begin(&self, url: &Url, draft: Draft) -> Result<String> {
        let StoreReply::Id(upload) = self.client.call(url, StoreOp::Begin(draft)).await? else {
            return Err(odd_reply());
        };
        self.record(|it| it.with_upload(url, Some(&upload))).await.and(Ok(upload))
    }

    async fn close(&self, url: &Url, upload: String, reply: Result<StoreReply>) -> Result<Placed> {
        let why = match reply {
            Ok(StoreReply::Placed(Placed::NameTaken)) => StoreError::Changed(url.clone()),
            Ok(StoreReply::Placed(placed)) => {
                return self.note(|it| it.with_upload(url, None)).and(Ok(placed));
            }
            Ok(_) => return Err(odd_reply()),
            Err(why @ (StoreError::Changed(_) | StoreError::Refused(_))) => why,
            Err(why) => return Err(why),
        };
        // The caller may go on, and no job may have two uploads of a name.
        let aborted = abort(&self.client, self.job, url.clone(), upload).await;
        Err(aborted.err().filter(|_| matches!(why, StoreError::Changed(_))).unwrap_or(why))
    }

    /// Makes a request of each part, by its number and offset. Returns their ETags.
    async fn send_parts(
        &self,
        url: &Url,
        contents: Contents,
        request: &(dyn Fn(usize, u64, Vec<Source>) -> StoreOp + Sync),
    ) -> Result<Vec<String>> {
        let (client, part_bytes) = (&self.client, part_bytes(contents.left_bytes));
        let lane = &client.lane(url);
        let parts = stream::try_unfold((contents, 0), |(mut rest, nth)| async move {
            if rest.left_bytes == 0 {
                return Result::Ok(None);
            }
            let turns = rest.left_bytes.min(part_bytes).div_ceil(TURN_BYTES);
            let turns = turns.min(PARTS_AT_ONCE as u64) as u32;
            let turn = lane.parts.acquire_many(turns).await.expect("it is never closed");
            let part = rest.take(self, part_bytes).await?;
            let send = async move {
                let held_bytes = part.iter().map(held_bytes).sum();
                let op = request(nth, nth as u64 * part_bytes, part);
                match put_part(client, url, &op, held_bytes, turn).await? {
                    StoreReply::Id(etag) => Ok((nth, etag)),
                    StoreReply::Done => Ok((nth, String::new())),
                    StoreReply::Differs => Err(StoreError::Changed(url.clone())),
                    _ => Err(StoreError::Unavailable(
                        "no node gives a part of a file just now".into(),
                    )),
                }
            };
            Ok(Some((send.boxed(), (rest, nth + 1))))
        });
        let mut etags: Vec<_> =
            parts.boxed().try_buffer_unordered(PARTS_AT_ONCE).boxed().try_collect().await?;
        etags.sort_unstable();
        Ok(etags.into_iter().map(|(_, etag)| etag).collect())
    }
}

/// A part has no turn while it waits to be tried again, since the trouble may be its folder's alone.
async fn put_part(
    client: &StoreClient<'_>,
    url: &Url,
    put: &StoreOp,
    held_bytes: u32,
    turn: SemaphorePermit<'_>,
) -> Result<StoreReply> {
    let why = match client.attempt(url, put).await {
        Err(why) if client.tries_again(&why) => why,
        outcome => return outcome,
    };
    let (lane, turns) = (client.lane(url), turn.num_permits() as u32);
    // Without room to wait in, its file begins again.
    let _room = lane.waiting_bytes.try_acquire_many(held_bytes).or(Err(why))?;
    drop(turn);
    let attempt = || async {
        let _turn = lane.parts.acquire_many(turns).await;
        client.attempt(url, put).await
    };
    tidewater_objects::retry(attempt, |why| client.tries_again(why)).await
}

fn held_bytes(source: &Source) -> u32 {
    (size_of::<Source>() + if let Source::Bytes(bytes) = source { bytes.len() } else { 0 }) as u32
}

/// Closes whatever the job has open in its store. A refusal closes nothing.
pub async fn sweep(client: &StoreClient<'_>, job: JobId, folder: &Url) {
    let insist = async {
        let mut pause = Duration::from_secs(1);
        while abort_uploads(client, job).await.is_err() {
            sleep(pause).await;
            pause = LONGEST_SWEEP_PAUSE.min(2 * pause);
        }
    };
    _ = timeout(SWEEP_WITHIN, insist).await;
    _ = timeout(CLEAN_UP_WITHIN, client.call(folder, StoreOp::CleanUp)).await;
}

pub(super) async fn abort_uploads(client: &StoreClient<'_>, job: JobId) -> Result<()> {
    let open = client.leader.decide_at_once(|state| state.open_uploads(job));
    let aborts = open.into_iter().map(|(url, upload)| abort(client, job, url, upload));
    futures::future::join_all(aborts).await.into_iter().collect()
}

pub(super) async fn abort(
    client: &StoreClient<'_>,
    job: JobId,
    url: Url,
    upload: String,
) -> Result<()> {
    match client.call(&url, StoreOp::Abort { upload }).await {
        Ok(_) | Err(StoreError::Missing(_)) => {}
        Err(error) => return Err(error),
    }
    client
        .leader
        .decide_at_once(|state| state.change_publication(job, |it| it.with_upload(&url, None)));
    Ok(())
}

fn part_bytes(file_bytes: u64) -> u64 {
    file_bytes.div_ceil(MOST_PARTS).max(1).next_multiple_of(LEAST_PART_BYTES)
}

/// A file's bytes, which are cut into parts.
pub(super) struct Contents {
    /// With the job or array that has them.
    pieces: Option<(JobId, Pieces)>,
    rest: Option<Source>,
    left_bytes: u64,
}

impl Contents {
    pub fn of_file(leader: &Leader, job: JobId, file: &File, segments: &[Segment]) -> Self {
        let pieces = Pieces::new(leader.store.clone(), segments.into(), file.records.clone());
        Self { pieces: Some((job, pieces)), rest: None, left_bytes: file.bytes }
    }

    pub fn up_to(self, bytes: u64) -> Self {
        Self { left_bytes: self.left_bytes.min(bytes), ..self }
    }

    pub fn of_object(object: &Object) -> Self {
        let rest = Some(Source::Object(object.clone(), 0..object.bytes as usize));
        Self { pieces: None, rest, left_bytes: object.bytes }
    }

    async fn take(&mut self, publisher: &Publisher<'_>, most_bytes: u64) -> Result<Vec<Source>> {
        publisher.check_job()?;
        let (mut part, then_left) = (Vec::new(), self.left_bytes.saturating_sub(most_bytes));
        while self.left_bytes > then_left {
            let mut source = match self.rest.take() {
                Some(rest) => rest,
                None => self.next_source(publisher).await?,
            };
            self.rest = source.split_off((self.left_bytes - then_left) as usize);
            self.left_bytes -= source.bytes() as u64;
            part.push(source);
        }
        Ok(part)
    }

    async fn next_source(&mut self, Publisher { client, .. }: &Publisher<'_>) -> Result<Source> {
        let (job, pieces) = self.pieces.as_mut().expect("an object is one source");
        Ok(match pieces.next().await?.ok_or(Error::Lost("a file's end is missing".into()))? {
            Piece::Bytes(bytes) => Source::Bytes(bytes),
            Piece::Zeros(len) => Source::Zeros(len),
            Piece::Chunk(id, range) => Source::Chunk(
                client.leader.decide_at_once(|state| state.copies_of(*job, id))?,
                id,
                range,
            ),
        })
    }
}

#[test]
fn parts_keep_within_the_limits_of_s3() {
    for bytes in [0, 1, MOST_PARTS * LEAST_PART_BYTES, MOST_PARTS * LEAST_PART_BYTES + 1, 5 << 40] {
        assert!((5 << 20..=5 << 30).contains(&part_bytes(bytes)));
        assert!(bytes.div_ceil(part_bytes(bytes)) <= 10_000);
    }
}
