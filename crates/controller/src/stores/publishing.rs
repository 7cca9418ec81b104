//! Publishes the files of a job that has succeeded under its output URL. Its end is recorded only afterwards.
//!
//! The files are final by then, so every attempt writes the same bytes. The leader cuts each file into parts, and
//! nodes read the chunks and send them. The catalog has how far that has got and which uploads are open, so a new
//! leader aborts those, and goes on from there.
//!
//! Invariant: every file, however small, goes by an upload that is on record until it is closed. A node that was paused
//! can then do nothing with an old request, whereas a plain `PUT` would replace a later job's file. The uploads of a
//! job that is made to end are swept up, and until then no other job publishes under their names.

use super::candidates::Name;
use super::client::{Result, StoreClient, odd_reply};
use super::lanes::PARTS_AT_ONCE;
use super::names::Wish;
use crate::error::Error;
use crate::output::{File, Files, Piece, Pieces};
use crate::records::Publication;
use crate::store::Segment;
use futures::FutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use std::time::Duration;
use tidewater_model::objects::{Maker, StoreError, Url};
use tidewater_model::output_names::{OutputNames, author};
use tidewater_model::{JobId, JobRef, ThreadId, api::OutputFile};
use tidewater_protocol::wire::stores::{Source, StoreOp, StoreReply};
use tokio::sync::SemaphorePermit;
use tokio::time::{sleep, timeout};

/// S3 takes at most this many parts, and all but the last must have 5 MiB.
const MOST_PARTS: u64 = 10_000;
const LEAST_PART_BYTES: u64 = 8 << 20;
const FILES_AT_ONCE: usize = 16;
const MOST_LOST_NAMES: usize = 3;
/// What is left once every upload is closed is only litter.
const CLEAN_UP_WITHIN: Duration = Duration::from_secs(30);
/// A store that stays away for longer is taken to be gone.
const SWEEP_WITHIN: Duration = Duration::from_secs(7 * 24 * 3600);
const LONGEST_SWEEP_PAUSE: Duration = Duration::from_secs(30);

pub struct Publisher<'a> {
    pub client: StoreClient<'a>,
    pub job: JobId,
    /// As users name the job.
    pub target: JobRef,
    pub folder: &'a Url,
}

impl Publisher<'_> {
    pub async fn run(mut self) -> Result<()> {
        if self.folder.bucket().is_none() && self.client.stores.places.is_empty() {
            let places = self.client.find_places(self.folder).await?;
            self.record_places(places).await?;
        }
        loop {
            let attempt = || async {
                match self.publish_rest().await {
                    Err(StoreError::Missing(url)) => Err(StoreError::Unavailable(format!(
                        "the upload of {url} must begin again"
                    ))),
                    Err(unmounted @ StoreError::Unmounted(_)) => {
                        self.client.prove_shared(self.folder).await.map(Some).or(Err(unmounted))
                    }
                    outcome => outcome.and(Ok(None)),
                }
            };
            let moved_to = tidewater_objects::retry(attempt, self.client.carries_on).await?;
            let Some(places) = moved_to else { break };
            // Its files may not have been moved with the folder.
            self.record(|it| Publication { published_files: 0, ..it }).await?;
            self.record_places(places).await?;
        }
        sweep(&self.client, self.job, self.folder).await;
        Ok(())
    }

    async fn record_places(&mut self, places: Vec<String>) -> Result<()> {
        self.client.leader.decide(|state| state.record_places(self.job, places.clone())).await?;
        self.client.writer.as_mut().expect("the job has an output").places = places;
        Ok(())
    }

    async fn publish_rest(&self) -> Result<()> {
        let before = self.record(|it| Publication { attempts: it.attempts + 1, ..it }).await?;
        let is_repeat = before.attempts > 1;
        abort_uploads(&self.client, self.job).await?;
        self.client.call(self.folder, StoreOp::Prepare).await?;
        let (mut listing, segments) = self.client.leader.list_files(self.target).await?;
        // This takes as long as the names are, so the leader's decisions must not wait for it.
        let choose = || self.choose_names(&mut listing, before.earlier_tasks);
        let (names, files): (Vec<_>, Vec<_>) =
            tokio::task::block_in_place(choose)?.into_iter().unzip();
        drop(listing);
        let (names, taken) = self.guard_names(&names).await?;
        let (taken, segments) = (&taken, &segments);
        let rest = names.into_iter().zip(files).skip(before.published_files);
        let rest = Vec::from_iter(rest.map(|(name, (about, file))| async move {
            self.place(&name, taken, &about, &file, segments, is_repeat).await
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

    /// Publishes one file or empty folder. No claim covers the folders on its path, so another task may yet get in its way.
    async fn place(
        &self,
        name: &Name,
        taken: &OutputNames,
        about: &OutputFile,
        file: &File,
        segments: &[Segment],
        is_repeat: bool,
    ) -> Result<()> {
        let may_race = self.target.task.is_some() && self.folder.bucket().is_none();
        let mut refusal: Option<(Url, StoreError)> = None;
        for _ in 0..MOST_LOST_NAMES {
            let (url, _claim) = match about.is_folder {
                true => self.folder_url(name, taken).await?,
                false => self.claim_url(name, about.thread, taken).await?,
            };
            if let Some((_, why)) = refusal.take().filter(|it| it.0 == url) {
                return Err(why);
            }
            let outcome = if about.is_folder {
                let modes = [&about.folder_modes[..], &[about.mode]].concat();
                self.client.call(&url, StoreOp::MakeFolder { modes }).await.and(Ok(true))
            } else if is_repeat && self.is_published(&url).await? {
                Ok(true)
            } else {
                self.publish(&url, about.clone(), file.clone(), segments).await
            };
            match outcome {
                Ok(false) => {}
                Err(why @ StoreError::Refused(_)) if may_race => {
                    let open =
                        self.client.leader.decide_at_once(|state| state.open_uploads(self.job));
                    if let Some((url, upload)) = open.into_iter().find(|it| it.0 == url) {
                        abort(&self.client, self.job, url, upload).await.or(Err(why.clone()))?;
                    }
                    refusal = Some((url, why));
                }
                outcome => return outcome.map(drop),
            }
        }
        Err(StoreError::Unavailable(format!("other tasks keep taking the name {:?}", name.alone)))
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

    fn choose_names(
        &self,
        listing: &mut Files,
        earlier_tasks: usize,
    ) -> Result<Vec<(Wish, (OutputFile, File))>> {
        let JobRef { job, task } = self.target;
        let earlier =
            self.client.leader.decide_at_once(|state| state.first_publishers(job, earlier_tasks));
        self.check_job()?;
        let predates_marks = self.client.leader.decide_at_once(|state| state.predates_marks(job));
        let names = listing.published_names(&earlier, task, predates_marks);
        let leads_out =
            |name: &str| StoreError::Refused(format!("the name {name:?} leads out of the folder"));
        let files = listing.to_publish(task).zip(names).zip(listing.authors(task, predates_marks));
        let files = files.map(|(((thread, given, (real_name, file)), name), author)| {
            let among_tasks = name.ok_or_else(|| leads_out(given))?;
            file.check_size(given).map_err(StoreError::Refused)?;
            let describe = |name| listing.describe((task, ThreadId(thread)), name, file);
            let about = OutputFile { mode: describe(real_name).mode, ..describe(given) };
            Ok((
                Wish { author, is_folder: false, own: given.into(), among_tasks },
                (about, file.clone()),
            ))
        });
        let folders = listing.empty_folders_of(task).filter(|_| self.folder.bucket().is_none());
        let folders = folders.map(|about| {
            let (author, own) = (author(task, about.thread), about.name.clone());
            OutputNames::default()
                .choose(&own, &author, |_| false)
                .ok_or_else(|| leads_out(&own))?;
            Ok((
                Wish { author, is_folder: true, among_tasks: own.clone(), own },
                (about, File::default()),
            ))
        });
        files.chain(folders).collect()
    }

    pub(super) async fn maker(&self, url: &Url) -> Result<Maker> {
        let reply = self.client.call(url, StoreOp::Maker).await?;
        if let StoreReply::Maker(maker) = reply { Ok(maker) } else { Err(odd_reply()) }
    }

    async fn is_published(&self, url: &Url) -> Result<bool> {
        let ours = Some(self.job.to_string());
        match self.maker(url).await {
            Err(error) if error.may_pass() => Err(error),
            maker => Ok(matches!(maker, Ok(Maker::Writer { tag, .. }) if tag == ours)),
        }
    }

    /// Waits until no other job's request can replace this file behind its back.
    pub(super) async fn outlast_rivals(&self, url: &Url) -> Result<()> {
        let client = &self.client;
        let look = || async {
            while let Some(rival) =
                client.leader.decide_at_once(|state| state.rival_upload(self.job, url))
            {
                // An ended job's own credentials may have expired.
                if !rival.has_ended || url.bucket().is_none() {
                    let whose = if rival.has_ended { "an ended" } else { "another" };
                    return Err(StoreError::Unavailable(format!(
                        "{whose} job's upload of {url} is still open"
                    )));
                }
                abort(client, rival.job, url.clone(), rival.upload).await?;
            }
            Ok(())
        };
        tidewater_objects::retry(look, client.carries_on).await
    }

    /// Returns false if another task has taken the name, by a way that no claim covers.
    async fn publish(
        &self,
        url: &Url,
        about: OutputFile,
        file: File,
        segments: &[Segment],
    ) -> Result<bool> {
        let (client, OutputFile { mode, folder_modes, modified_ns, .. }) = (&self.client, about);
        let lane = &client.lane(url);
        let part_bytes = part_bytes(file.bytes);
        let turns = (part_bytes / LEAST_PART_BYTES).min(PARTS_AT_ONCE as u64) as u32;
        let pieces = Pieces::new(client.leader.store.clone(), segments.into(), file.records);
        let cutter = Cutter { pieces, rest: None, left_bytes: file.bytes };
        let StoreReply::Id(upload) = &client.call(url, StoreOp::Begin { mode }).await? else {
            return Err(odd_reply());
        };
        self.record(|it| it.with_upload(url, Some(upload))).await?;
        let parts = stream::try_unfold((cutter, 0), |(mut cutter, nth)| async move {
            if cutter.left_bytes == 0 {
                return Result::Ok(None);
            }
            let turn = lane.parts.acquire_many(turns).await.expect("it is never closed");
            let (offset, contents) =
                (nth as u64 * part_bytes, cutter.take(self, part_bytes).await?);
            let send = async move {
                let held_bytes = contents.iter().map(held_bytes).sum();
                let put = StoreOp::PutPart { upload: upload.clone(), nth, offset, contents };
                match put_part(client, url, &put, held_bytes, turn).await? {
                    StoreReply::Id(etag) => Ok((nth, etag)),
                    _ => Err(StoreError::Unavailable(
                        "no node gives a part of a file just now".into(),
                    )),
                }
            };
            Ok(Some((send.boxed(), (cutter, nth + 1))))
        });
        let mut etags: Vec<_> =
            parts.boxed().try_buffer_unordered(PARTS_AT_ONCE).boxed().try_collect().await?;
        etags.sort_unstable();
        let parts = etags.into_iter().map(|(_, etag)| etag).collect();
        let is_published = match client
            .call(
                url,
                StoreOp::Complete { upload: upload.clone(), parts, folder_modes, modified_ns },
            )
            .await
        {
            // The reply to an earlier attempt was lost.
            Err(StoreError::Missing(_)) if self.is_published(url).await? => true,
            outcome => !matches!(outcome?, StoreReply::NameTaken),
        };
        self.record(|it| it.with_upload(url, None)).await.and(Ok(is_published))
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

async fn abort_uploads(client: &StoreClient<'_>, job: JobId) -> Result<()> {
    let open = client.leader.decide_at_once(|state| state.open_uploads(job));
    let aborts = open.into_iter().map(|(url, upload)| abort(client, job, url, upload));
    futures::future::join_all(aborts).await.into_iter().collect()
}

async fn abort(client: &StoreClient<'_>, job: JobId, url: Url, upload: String) -> Result<()> {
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
