//! Does the [work on jobs' delivered files](crate::state::FileWork) that the leader's state asks for.

mod earlier;

use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::output::Pieces;
use crate::state::{FileWork, State};
use crate::store::Item;
use parking_lot::Mutex;
use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::api::OutputFile;
use tidewater_model::changes::Edit;
use tidewater_model::workspace::{Bytes, Earlier, Entry, Left, Part};
use tidewater_model::{Digest, JobId, JobRef, ThreadId, stored};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, block_in_place};

const PAUSE_AFTER_TROUBLE: Duration = Duration::from_secs(1);
const COPIES_AT_ONCE: usize = 16;

struct Worker {
    leader: Arc<Leader>,
    copies: Semaphore,
    /// The one that was last decoded, since a job wants many files in a row.
    earlier: Mutex<Option<(Digest, Arc<Earlier>)>>,
}

pub async fn keep_working(leader: Arc<Leader>) {
    let (copies, earlier) = (Semaphore::new(COPIES_AT_ONCE), Mutex::default());
    let (worker, mut under_way) = (Arc::new(Worker { leader, copies, earlier }), JoinSet::new());
    while let Ok(due) = worker.leader.decide(State::take_file_work).await {
        due.into_iter().for_each(|(job, work)| _ = under_way.spawn(worker.clone().work(job, work)));
        worker.leader.has_file_work.notified().await;
        while under_way.try_join_next().is_some() {}
    }
}

/// All that `fetch` would apply.
pub async fn changes_of(leader: &Leader, job: JobId) -> Result<Vec<OutputFile>> {
    let (listing, _) = leader.list_files(job.into()).await?;
    Ok(block_in_place(|| {
        let others = listing.links_and_empty_folders().chain(listing.other_changes());
        listing.list().into_iter().chain(others).collect()
    }))
}

impl Worker {
    async fn work(self: Arc<Self>, job: JobId, work: FileWork) {
        let Some(target) = self.leader.decide_at_once(|state| state.reference(job)) else { return };
        let served = if let FileWork::Copy(_) = work { target.job } else { job };
        let done = loop {
            let tried = match &work {
                FileWork::Gather => self.gather(job).await,
                FileWork::Copy(path) => self.copy(target.job, path).await,
                FileWork::CheckReads => self.check_reads(target).await,
            };
            match tried {
                Err(Error::Unavailable(_) | Error::NotLeader)
                    if self.leader.decide_at_once(|state| state.is_unended(job)) =>
                {
                    tokio::time::sleep(PAUSE_AFTER_TROUBLE).await
                }
                done => break done,
            }
        };
        self.leader.decide_at_once(|state| state.end_file_work(job, served, work, done));
    }

    async fn check_reads(&self, target: JobRef) -> Result<()> {
        // A job whose output is lost fails for that.
        let (listing, _) = self.leader.list_remaining_files(target.job).await?;
        let stale = listing.order.stale_reads(target.task).find(|it| {
            let change = listing.change((target.task, it.writer), it.name);
            // It may have been renamed back.
            change.is_some_and(|change| {
                !matches!(&change.edit, Edit::Kept { version, .. } if change.was == Some(tidewater_model::changes::Base::File(*version)))
            })
        });
        stale.map_or(Ok(()), |it| {
            Err(Error::Refused(format!(
                "rank {} read the old {:?}, which another rank, {}, had changed; each rank changes its own copy of a file, \
                 so send the new contents in a message",
                it.reader.0, it.name, it.writer.0
            )))
        })
    }

    async fn gather(&self, job: JobId) -> Result<()> {
        for other in self.leader.decide(|state| state.earlier_jobs_without_origin(job)).await? {
            if let Some(file) = changes_of(&self.leader, other).await?.first() {
                return Err(Error::Refused(format!(
                    "job {other} left files, such as {:?}, but its client did not say in which folder it ran; \
                     fetch that job, and submit this one without --after {other}",
                    file.name
                )));
            }
        }
        let (mut merged, mut authors) = (earlier::Merged::default(), Vec::new());
        for other in self.leader.decide(|state| state.earlier_jobs(job)).await? {
            let changes = changes_of(&self.leader, other.id).await?;
            authors.extend((!changes.is_empty()).then(|| other.id.to_string()));
            block_in_place(|| merged.add(&other, &changes));
        }
        let (earlier, mut upload) = (merged.finish(), None);
        let is_changed = |path: &&String| match earlier.get(path) {
            Some(Left::File(_, Bytes::Users(from))) => from != *path,
            left => !matches!(left, None | Some(Left::Parent | Left::Other(Entry::Folder(_)))),
        };
        let copied = self.leader.decide_at_once(|state| state.copied_paths(job));
        if let Some(path) = copied.iter().find(is_changed) {
            return Err(Error::Refused(format!(
                "they changed {path}, and the old one was sent as its program or standard input; start or read it from a script"
            )));
        } else if !earlier.folders.is_empty() {
            let bytes = stored::encode(&earlier);
            let digest = Digest(blake3::hash(&bytes).into());
            let write = || {
                let mut writer = self.leader.store.blob_writer(digest)?;
                writer.write_all(&bytes).and_then(|()| writer.finish())
            };
            let write = async { block_in_place(write).map_err(disk_error) };
            self.store_or_give_way(digest, bytes.len() as u64, write).await?;
            self.leader.store.secure(Item::Blob(digest)).await.map_err(disk_error)?;
            upload = Some((digest, bytes.len() as u64));
        }
        self.leader.decide(|state| state.record_earlier_files(job, upload, authors)).await
    }

    async fn earlier_of(&self, job: JobId) -> Result<Arc<Earlier>> {
        let upload = self.leader.decide(|state| state.earlier_upload(job).cloned()).await?;
        let Some(upload) = upload else { return Ok(Arc::default()) };
        if let Some((_, known)) = self.earlier.lock().as_ref().filter(|it| it.0 == upload.digest) {
            return Ok(known.clone());
        }
        let store = &self.leader.store;
        let hold = async { store.hold(Item::Blob(upload.digest)).await.map_err(disk_error) };
        self.store_or_give_way(upload.digest, upload.bytes, hold).await?;
        let bytes = block_in_place(|| store.blobs().read(upload.digest, 0, upload.bytes as usize));
        let earlier = stored::decode(&bytes.map_err(disk_error)?);
        let earlier = Arc::new(earlier.map_err(|why| Error::Invalid(why.to_string()))?);
        Ok(self.earlier.lock().insert((upload.digest, earlier)).1.clone())
    }

    /// An upload is named by its hash, so the file is read twice.
    async fn copy(&self, job: JobId, path: &str) -> Result<()> {
        let earlier = self.earlier_of(job).await?;
        let Some(Left::File(version, bytes)) = earlier.get(path) else {
            return Err(Error::Invalid("no job before this one has left it".into()));
        };
        self.leader.decide(|state| state.check_room_for_copy(job, version.bytes)).await??;
        let (_turn, store) = (self.copies.acquire().await, &self.leader.store);
        let mut hasher = blake3::Hasher::new();
        self.read(bytes.parts(), &mut hasher).await?;
        let digest = Digest(hasher.finalize().into());
        let write = async {
            let mut writer = block_in_place(|| store.blob_writer(digest)).map_err(disk_error)?;
            self.read(bytes.parts(), &mut writer).await?;
            block_in_place(|| writer.finish()).map_err(disk_error)
        };
        self.store_or_give_way(digest, hasher.count(), write).await?;
        store.secure(Item::Blob(digest)).await.map_err(disk_error)?;
        self.leader.decide(|state| state.bind_copy(job, path, digest, hasher.count())).await?
    }

    /// If `write` finds no room on this disk, and the others have some, one of those is left to begin the work again.
    async fn store_or_give_way(
        &self,
        digest: Digest,
        bytes: u64,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let store = &self.leader.store;
        let arrival = block_in_place(|| store.expect(bytes));
        let written = write.await;
        // Other copies may have taken the room meanwhile.
        let lacks_now = || block_in_place(|| store.expect(bytes).lacked_bytes).and(Some(bytes));
        if let Err(Error::Refused(_)) = written
            && let Some(lacked_bytes) = arrival.lacked_bytes.or_else(lacks_now)
            && store.others_have_room(lacked_bytes, Some(digest)).await
        {
            self.leader.lacks_room.notify_one();
            return Err(Error::NotLeader);
        }
        written
    }

    async fn read(&self, parts: &[Part], to: &mut impl Write) -> Result<()> {
        for &Part { job, task, thread, ref name, mut skipped_bytes } in parts {
            let (listing, segments) = self.leader.list_files(JobRef { job, task }).await?;
            let file = listing.files.get(&((task, ThreadId(thread)), name.clone())).cloned();
            drop(listing);
            let file = file.ok_or_else(|| Error::Lost(format!("job {job} has been removed")))?;
            file.check_size(name).map_err(Error::Lost)?;
            let mut pieces = Pieces::new(self.leader.store.clone(), segments, file.records);
            while let Some(piece) = pieces.next().await? {
                if let Some(piece) = piece.skip(&mut skipped_bytes) {
                    let bytes = piece.read(&self.leader, job).await?;
                    block_in_place(|| to.write_all(&bytes)).map_err(disk_error)?;
                }
            }
        }
        Ok(())
    }
}

fn disk_error(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            Error::Refused(format!("the controller's disk is full ({error}); make room on it"))
        }
        _ => Error::Unavailable(error.to_string()),
    }
}
