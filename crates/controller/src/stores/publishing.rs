//! Publishes the files of a job that has succeeded under its output URL. Its end is recorded only afterwards.
//!
//! The files are final by then, so every attempt writes the same bytes. The leader cuts each file into parts, and
//! nodes read the chunks and send them. The catalog has how far that has got and which uploads are open, so a new
//! leader aborts those, and goes on from there.
//!
//! Invariant: every file, however small, goes by an upload that is closed before the job ends. A node that was paused
//! can then do nothing with an old request, whereas a plain `PUT` would replace a later job's file.

use super::StoreClient;
use crate::error::Error;
use crate::output::{File, Files, Piece, Pieces};
use crate::records::Publication;
use crate::store::Segment;
use futures::FutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use tidewater_model::objects::{StoreError, Url};
use tidewater_model::{JobId, JobRef, ThreadId, api::OutputFile};
use tidewater_protocol::wire::stores::{Source, StoreOp, StoreReply};
use tokio::sync::Semaphore;

/// S3 takes at most this many parts, and all but the last must have 5 MiB.
const MOST_PARTS: u64 = 10_000;
const LEAST_PART_BYTES: u64 = 8 << 20;
/// For each tenant. A larger part counts for more.
pub const PARTS_AT_ONCE: usize = 16;
const FILES_AT_ONCE: usize = 16;

type Result<T> = std::result::Result<T, StoreError>;

#[derive(Clone, Copy)]
pub struct Publisher<'a> {
    pub client: StoreClient<'a>,
    pub job: JobId,
    /// As users name the job.
    pub target: JobRef,
    pub folder: &'a Url,
    pub parts: &'a Semaphore,
}

impl Publisher<'_> {
    pub async fn run(self) -> Result<()> {
        let attempt = || async move {
            self.publish_rest().await.map_err(|error| match error {
                StoreError::Missing(url) => {
                    StoreError::Unavailable(format!("the upload of {url} has vanished"))
                }
                other => other,
            })
        };
        let outcome = tidewater_objects::retry(attempt, self.client.carries_on).await;
        // What is left over is only litter, so this gets a few attempts.
        let deadline = tokio::time::Instant::now() + super::RETRY_BRIEFLY_FOR;
        let carries_on = &|_: &str| tokio::time::Instant::now() < deadline;
        let client = StoreClient { carries_on, ..self.client };
        _ = Publisher { client, ..self }.abort_uploads().await;
        _ = client.call(self.folder, StoreOp::CleanUp).await;
        outcome
    }

    async fn publish_rest(self) -> Result<()> {
        let before = self.record(|it| Publication { attempts: it.attempts + 1, ..it }).await?;
        let is_repeat = before.attempts > 1;
        self.abort_uploads().await?;
        self.client.call(self.folder, StoreOp::Prepare).await?;
        let (mut listing, segments) = self.client.leader.list_files(self.target.job).await?;
        // This takes as long as the names are, so the leader's decisions must not wait for it.
        let choose = || self.choose_urls(&mut listing, before.earlier_tasks);
        let (files, segments) = (tokio::task::block_in_place(choose)?, &segments);
        drop(listing);
        let rest = files.into_iter().skip(before.published_files);
        let rest = Vec::from_iter(rest.map(|(url, about, file)| async move {
            match is_repeat && self.is_published(&url).await? {
                true => Ok(()),
                false => self.publish(&url, about, file, segments).await,
            }
        }));
        let mut published =
            stream::iter(rest).buffered(FILES_AT_ONCE).try_ready_chunks(FILES_AT_ONCE);
        while let Some(more) = published.try_next().await.map_err(|error| error.1)? {
            self.record(|it| Publication {
                published_files: it.published_files + more.len(),
                ..it
            })
            .await?;
        }
        Ok(())
    }

    /// Fails if the job has ended.
    async fn record(&self, change: impl FnOnce(Publication) -> Publication) -> Result<Publication> {
        let changed =
            self.client.leader.decide(|state| state.change_publication(self.job, change)).await?;
        self.check_job().and(Ok(changed))
    }

    fn check_job(&self) -> Result<()> {
        let is_wanted = self.client.leader.decide_at_once(|state| state.uses_stores(self.job));
        if is_wanted { Ok(()) } else { Err(StoreError::Refused("the job has ended".into())) }
    }

    async fn abort_uploads(&self) -> Result<()> {
        for (url, upload) in self.client.leader.decide_at_once(|state| state.open_uploads(self.job))
        {
            if let Err(error @ StoreError::Unavailable(_)) =
                self.client.call(&url, StoreOp::Abort { upload }).await
            {
                return Err(error);
            }
            _ = self.record(|it| it.with_upload(&url, None)).await;
        }
        Ok(())
    }

    fn choose_urls(
        &self,
        listing: &mut Files,
        earlier_tasks: usize,
    ) -> Result<Vec<(Url, OutputFile, File)>> {
        let JobRef { job, task } = self.target;
        let earlier =
            self.client.leader.decide_at_once(|state| state.first_publishers(job, earlier_tasks));
        self.check_job()?;
        let names = listing.published_names(&earlier, task);
        let locate = |((thread, given, file), name): ((u64, &str, &File), Option<String>)| {
            let name = name.ok_or_else(|| format!("the name {given:?} leads out of the folder"))?;
            file.check_size(given)?;
            let about = listing.describe((task, ThreadId(thread)), given, file);
            Ok((self.folder.join(&name)?, about, file.clone()))
        };
        listing
            .of_task(task)
            .zip(names)
            .map(locate)
            .map(|it| it.map_err(StoreError::Refused))
            .collect()
    }

    async fn is_published(&self, url: &Url) -> Result<bool> {
        let reply = self.client.call(url, StoreOp::IsPublished).await?;
        Ok(matches!(reply, StoreReply::IsPublished(true)))
    }

    async fn publish(
        self,
        url: &Url,
        about: OutputFile,
        file: File,
        segments: &[Segment],
    ) -> Result<()> {
        let (client, OutputFile { mode, folder_modes, .. }) = (self.client, about);
        let part_bytes = part_bytes(file.bytes);
        let pieces = Pieces::new(client.leader.store.clone(), segments.into(), file.records);
        let cutter = Cutter { pieces, rest: None, left_bytes: file.bytes };
        let StoreReply::Id(upload) = &client.call(url, StoreOp::Begin { mode }).await? else {
            return Err(super::odd_reply());
        };
        self.record(|it| it.with_upload(url, Some(upload))).await?;
        let parts = stream::try_unfold((cutter, 0), |(mut cutter, nth)| async move {
            if cutter.left_bytes == 0 {
                return Result::Ok(None);
            }
            let permit = self
                .parts
                .acquire_many((part_bytes / LEAST_PART_BYTES).min(PARTS_AT_ONCE as u64) as u32)
                .await;
            let (offset, contents) =
                (nth as u64 * part_bytes, cutter.take(&self, part_bytes).await?);
            let send = async move {
                let reply = client
                    .call(url, StoreOp::PutPart { upload: upload.clone(), nth, offset, contents })
                    .await;
                drop(permit);
                if let StoreReply::Id(etag) = reply? {
                    Ok((nth, etag))
                } else {
                    Err(super::odd_reply())
                }
            };
            Ok(Some((send.boxed(), (cutter, nth + 1))))
        });
        let mut etags: Vec<_> =
            parts.boxed().try_buffer_unordered(PARTS_AT_ONCE).boxed().try_collect().await?;
        etags.sort_unstable();
        let parts = etags.into_iter().map(|(_, etag)| etag).collect();
        match client
            .call(url, StoreOp::Complete { upload: upload.clone(), parts, folder_modes })
            .await
        {
            // The reply to an earlier attempt was lost.
            Err(StoreError::Missing(_)) if self.is_published(url).await? => {}
            outcome => drop(outcome?),
        }
        self.record(|it| it.with_upload(url, None)).await.map(drop)
    }
}

fn part_bytes(file_bytes: u64) -> u64 {
    file_bytes.div_ceil(MOST_PARTS).max(1).next_multiple_of(LEAST_PART_BYTES)
}

/// Cuts a file's pieces into parts.
struct Cutter {
    pieces: Pieces,
    rest: Option<Source>,
    left_bytes: u64,
}

impl Cutter {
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

    async fn next_source(
        &mut self,
        Publisher { client, target, .. }: &Publisher<'_>,
    ) -> Result<Source> {
        Ok(
            match self.pieces.next().await?.ok_or(Error::Lost("a file's end is missing".into()))? {
                Piece::Bytes(bytes) => Source::Bytes(bytes),
                Piece::Zeros(len) => Source::Zeros(len),
                Piece::Chunk(id, range) => Source::Chunk(
                    client.leader.decide_at_once(|state| state.copies_of(target.job, id))?,
                    id,
                    range,
                ),
            },
        )
    }
}

impl From<Error> for StoreError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(_) | Error::NotLeader => Self::Unavailable(error.to_string()),
            error => Self::Refused(error.to_string()),
        }
    }
}

#[test]
fn parts_keep_within_the_limits_of_s3() {
    for bytes in [0, 1, MOST_PARTS * LEAST_PART_BYTES, MOST_PARTS * LEAST_PART_BYTES + 1, 5 << 40] {
        assert!((5 << 20..=5 << 30).contains(&part_bytes(bytes)));
        assert!(bytes.div_ceil(part_bytes(bytes)) <= 10_000);
    }
}
