//! Brings a job's program and inputs to this node's disk, by content hash.
//!
//! The leader names another node to fetch each from. If that fails in any way, the controllers
//! serve it.
//!
//! Invariant: a job's workers check each block that they read, by checksums that were made from a whole
//! copy. So a start need not read a file that has been checked once. It is checked again from time to
//! time while it is in use, and when a worker dies.

use crate::Node;
use crate::control::controllers::RETRY;
use crate::replicas::disk_watch::DiskWatch;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::{Arc, atomic::AtomicBool};
use std::time::{Duration, Instant};
use tidewater_model::late::LateFile;
use tidewater_model::{Digest, Job, JobId};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_protocol::wire::peer;
use tidewater_storage::{BlobWriter, Blobs};
use tidewater_worker::host::{Checksums, ChecksumsBuilder, JobFile};
use tokio::sync::broadcast;
use tokio::task::spawn_blocking;

const PIECE_BYTES: u32 = 512 << 10;
const PIECES_IN_FLIGHT: usize = 4;
const FILES_AT_ONCE: usize = 4;
/// How long a blob that no job here uses is kept, in case one comes back.
const KEPT_FOR: Duration = Duration::from_secs(1800);
/// How long a source may take to get the blob itself: this, and the blob's time at this speed.
const SOURCE_PATIENCE: Duration = Duration::from_secs(20);
const SOURCE_BYTES_PER_S: u64 = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// How fast the blobs in use are read back, on average.
const SCRUB_BYTES_PER_S: u64 = 16 << 20;
/// A disk that has damaged a blob is suspected of more for as long as a loss is held against a thread.
const SUSPECTED_FOR: Duration = Duration::from_secs(600);

/// It is locked during a check. Whoever holds a clone is using the blob.
pub type Loan = Arc<tokio::sync::Mutex<Checked>>;

#[derive(Default)]
pub struct Checked {
    /// When the last check began that found or made the blob whole.
    at: Option<Instant>,
    checksums: Checksums,
    /// A worker has found that this copy is a program which never reads the time stamp counter.
    spares_counter: Arc<AtomicBool>,
}

/// How a blob is copied.
#[derive(Clone, Copy)]
enum Haste {
    /// It has at least so many bytes.
    Usual(u64),
    /// It is one piece, and a thread waits for it. So it comes straight from the controllers, and is not synced.
    Awaited,
}

pub struct Library {
    blobs: Blobs,
    disk: Arc<DiskWatch>,
    /// Each blob, and when it was last seen in use.
    loans: Mutex<HashMap<Digest, (Loan, Instant)>>,
    /// Held while unused blobs are removed, so that nobody calls the disk full meanwhile.
    removing: Mutex<()>,
    found_damage_at: Arc<Mutex<Option<Instant>>>,
    /// When each job's worker was last believed about damage.
    claims: Mutex<HashMap<JobId, Instant>>,
    /// Tells of each copy that this disk would not take, and why.
    unstorable: broadcast::Sender<(Digest, String)>,
}

/// A job's files, which stay on disk for as long as this is held.
#[derive(Clone, Default)]
pub struct Files {
    pub program: JobFile,
    pub inputs: Vec<JobFile>,
    pub remote: Option<crate::stores::Cache>,
    /// All jobs that run this copy of the program share it.
    pub spares_counter: Arc<AtomicBool>,
    _loans: Vec<Loan>,
}

/// A blob that is being written. Dropping it removes its file, which must not stop the node if the disk hangs.
struct Unfinished(Option<BlobWriter>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let Some(writer) = self.0.take() {
            spawn_blocking(|| drop(writer));
        }
    }
}

impl Library {
    pub fn new(blobs: Blobs, disk: Arc<DiskWatch>) -> Self {
        let found = blobs
            .list()
            .unwrap_or_default()
            .into_iter()
            .map(|digest| (digest, (Loan::default(), Instant::now())));
        Self {
            loans: Mutex::new(found.collect()),
            blobs,
            disk,
            removing: Mutex::default(),
            found_damage_at: Arc::default(),
            claims: Mutex::default(),
            unstorable: broadcast::Sender::new(64),
        }
    }

    pub fn has_found_damage_lately(&self) -> bool {
        self.found_damage_at.lock().is_some_and(|at| at.elapsed() < SUSPECTED_FOR)
    }

    /// The job's worker says that one of its files is damaged. It may lie, so it is believed again only if damage was found.
    pub fn believe_damage(&self, job: JobId) -> bool {
        let mut claims = self.claims.lock();
        claims.retain(|_, at| at.elapsed() < SUSPECTED_FOR);
        claims.insert(job, Instant::now()).is_none() || self.has_found_damage_lately()
    }

    /// Keeps trying until it has them all. Those that are `doubted` are read back first.
    pub async fn fetch(&self, node: &Arc<Node>, job: &Job, doubted: bool) -> Files {
        let spec = &job.spec;
        let doubted_at = self.doubted_at(job.id, doubted);
        let inputs = spec.inputs.iter().map(|input| (input.digest, input.bytes));
        let blobs = std::iter::once((spec.program, 0)).chain(inputs);
        let borrowing: Vec<_> = blobs
            .map(|(digest, bytes)| self.borrow(node, digest, Haste::Usual(bytes), doubted_at))
            .collect();
        let (loans, mut inputs): (Vec<_>, Vec<_>) =
            stream::iter(borrowing).buffered(FILES_AT_ONCE).unzip().await;
        let (program, spares_counter) = inputs.remove(0);
        let inputs = Vec::from_iter(inputs.into_iter().map(|(file, _)| file));
        let remote =
            if spec.has_remote_inputs { Some(node.caches.open(node, job).await) } else { None };
        if let Some(cache) = &remote {
            cache.prepare(node).await;
        }
        Files { _loans: loans, program, inputs, remote, spares_counter }
    }

    /// The same for one late file.
    pub async fn fetch_late(
        &self,
        node: &Arc<Node>,
        job: JobId,
        file: &LateFile,
    ) -> (Loan, JobFile) {
        let haste = if file.bytes <= PIECE_BYTES.into() {
            Haste::Awaited
        } else {
            Haste::Usual(file.bytes)
        };
        let doubted_at = self.doubted_at(job, false);
        let (loan, (file, _)) = self.borrow(node, file.digest, haste, doubted_at).await;
        (loan, file)
    }

    /// Returns once this disk has failed to take the blob, and says why.
    pub async fn refusal_of(&self, digest: Digest) -> String {
        let mut refusals = self.unstorable.subscribe();
        loop {
            tokio::select! {
                refusal = refusals.recv() => if let Ok((of, why)) = refusal && of == digest {
                    return why;
                },
                () = self.disk.hung() => return "the disk does not answer".into(),
            }
        }
    }

    /// A copy that has not been checked since then must be read back.
    fn doubted_at(&self, job: JobId, doubted: bool) -> Option<Instant> {
        let now = (doubted || self.has_found_damage_lately()).then(Instant::now);
        now.or(self.claims.lock().get(&job).copied())
    }

    fn loan(&self, digest: Digest) -> Loan {
        let mut loans = self.loans.lock();
        loans.entry(digest).or_insert_with(|| (Loan::default(), Instant::now())).0.clone()
    }

    /// Returns once the blob is on disk, and has been seen whole since it was last doubted.
    async fn borrow(
        &self,
        node: &Arc<Node>,
        digest: Digest,
        haste: Haste,
        doubted_at: Option<Instant>,
    ) -> (Loan, (JobFile, Arc<AtomicBool>)) {
        let loan = self.loan(digest);
        let mut checked = loan.lock().await;
        let began = Instant::now();
        let is_trusted = checked.at > doubted_at && self.size_of(digest).await.is_some();
        if !is_trusted && !self.read_back(digest, &mut checked).await {
            let checksums = self.copy_from_anywhere(node, digest, haste).await;
            *checked = Checked { at: Some(began), checksums, ..Checked::default() };
        }
        let file = JobFile { path: self.blobs.path(digest), checksums: checked.checksums.clone() };
        let spares_counter = checked.spares_counter.clone();
        drop(checked);
        (loan, (file, spares_counter))
    }

    async fn size_of(&self, digest: Digest) -> Option<u64> {
        let (path, disk) = (self.blobs.path(digest), self.disk.clone());
        Some(spawn_blocking(move || disk.time(|| path.metadata())).await.ok()?.ok()?.len())
    }

    /// Says whether the copy is whole. Removes one that has rotted.
    async fn read_back(&self, digest: Digest, checked: &mut Checked) -> bool {
        let (blobs, disk) = (self.blobs.clone(), self.disk.clone());
        let (found_damage_at, was_whole) = (self.found_damage_at.clone(), checked.at.is_some());
        let check = move |on_progress: &dyn Fn()| {
            let mut checksums = ChecksumsBuilder::default();
            let mut on_read = |bytes: &[u8]| {
                checksums.update(bytes);
                on_progress();
            };
            let on_damage = || {
                tracing::warn!("the copy of {digest} on this disk is damaged");
                *found_damage_at.lock() = Some(Instant::now());
            };
            let was_lost = was_whole && !blobs.has(digest);
            let is_whole = blobs.verify_with(digest, &mut on_read, &on_damage);
            if was_lost || is_whole.is_err() {
                on_damage();
            }
            is_whole.ok()?.then(|| checksums.finish())
        };
        let began = Instant::now();
        let Ok(Some(checksums)) = spawn_blocking(move || disk.time_steps(check)).await else {
            return false;
        };
        (checked.at, checked.checksums) = (Some(began), checksums);
        true
    }

    async fn copy_from_anywhere(
        &self,
        node: &Arc<Node>,
        digest: Digest,
        haste: Haste,
    ) -> Checksums {
        if let Haste::Usual(least_bytes) = haste
            && let Some(checksums) = self.copy_from_peer(node, digest, least_bytes).await
        {
            return checksums;
        }
        loop {
            let mut copied = self.copy_from_controllers(node, digest, haste).await;
            // Other jobs may leave a little to free at every try, so making room earns only one more.
            if copied.is_err() && Self::free_all_waste(node).await {
                copied = self.copy_from_controllers(node, digest, haste).await;
            }
            match copied {
                Ok(checksums) => return checksums,
                Err(error) => self.on_failed_copy(node, digest, error),
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    /// Removes both unused blobs and dead pages. Says whether there were any.
    async fn free_all_waste(node: &Arc<Node>) -> bool {
        let node = node.clone();
        let free = move || node.library.make_room() | node.chains.free_dead_pages();
        spawn_blocking(free).await.unwrap_or(false)
    }

    fn on_failed_copy(&self, node: &Node, digest: Digest, error: io::Error) {
        tracing::warn!("cannot store {digest}, and will try again: {error}");
        if let Some(session) = &*node.session.lock() {
            _ = self.unstorable.send((digest, error.to_string()));
            session.post(move |session| session.on_unstorable_file(digest, &error));
        }
    }

    async fn copy_from_peer(
        &self,
        node: &Node,
        digest: Digest,
        least_bytes: u64,
    ) -> Option<Checksums> {
        let find = Request::FindBlob(digest, node.spec.contact());
        let Some(Reply::Source(Some(source))) = node.controllers.ask_patiently(&find).await else {
            return None;
        };
        let patience = SOURCE_PATIENCE + Duration::from_secs(least_bytes / SOURCE_BYTES_PER_S);
        let source = &source;
        let piece = |offset| async move {
            let request = peer::Request::ReadBlob { digest, offset, len: PIECE_BYTES };
            match node.endpoint.call(source, &request, patience).await.map_err(io::Error::other)? {
                peer::Reply::Blob(Some(piece)) => Ok(piece),
                _ => Err(io::Error::other("it has no copy")),
            }
        };
        let copied = self.copy(digest, Haste::Usual(least_bytes), piece).await;
        copied
            .inspect_err(|error| tracing::info!("cannot copy {digest} from {source}: {error}"))
            .ok()
    }

    async fn copy_from_controllers(
        &self,
        node: &Node,
        digest: Digest,
        haste: Haste,
    ) -> io::Result<Checksums> {
        let ask = |offset, is_doubted| async move {
            let request = Request::ReadBlob { digest, offset, len: PIECE_BYTES, is_doubted };
            node.controllers.read_blob(&request).await
        };
        let piece = |offset| async move {
            loop {
                match ask(offset, false).await {
                    Some(Reply::Blob { bytes, total }) => return Ok((bytes, total)),
                    _ => tokio::time::sleep(RETRY).await,
                }
            }
        };
        let copied = self.copy(digest, haste, piece).await;
        if copied.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
            // A controller whose copy has rotted then fetches another.
            ask(0, true).await;
        }
        copied
    }

    /// `piece` gives the bytes at an offset, and the size of the whole.
    async fn copy<Piece>(
        &self,
        digest: Digest,
        haste: Haste,
        piece: impl Fn(u64) -> Piece,
    ) -> io::Result<Checksums>
    where
        Piece: Future<Output = io::Result<(Bytes, u64)>>,
    {
        let first = piece(0).await?;
        let offsets = (0..first.1).step_by(PIECE_BYTES as usize).skip(1);
        let rest: Vec<_> = offsets.map(piece).collect();
        let mut pieces =
            stream::iter([Ok(first)]).chain(stream::iter(rest).buffered(PIECES_IN_FLIGHT));
        let (blobs, disk) = (self.blobs.clone(), self.disk.clone());
        let mut writer =
            spawn_blocking(move || disk.time(|| blobs.writer(digest)).map(Some).map(Unfinished))
                .await??;
        let mut checksums = Box::<ChecksumsBuilder>::default();
        while let Some((bytes, _)) = pieces.next().await.transpose()? {
            checksums.update(&bytes);
            let disk = self.disk.clone();
            let write = move || {
                disk.time(|| writer.0.as_mut().expect("it is unfinished").write_all(&bytes))
                    .map(|()| writer)
            };
            writer = spawn_blocking(write).await??;
        }
        let disk = self.disk.clone();
        let writer = writer.0.take().expect("it is unfinished");
        let finish = move || match haste {
            Haste::Usual(_) => writer.finish(),
            Haste::Awaited => writer.finish_unsynced(),
        };
        spawn_blocking(move || disk.time(finish)).await??;
        Ok(checksums.finish())
    }

    /// A piece for another node, and the size of the whole. Waits while the blob is being fetched.
    pub async fn lend(&self, digest: Digest, offset: u64, len: u32) -> Option<(Bytes, u64)> {
        let is_busy = || self.loans.lock().get(&digest).is_some_and(|it| it.0.try_lock().is_err());
        while is_busy() && self.size_of(digest).await.is_none() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let (blobs, disk) = (self.blobs.clone(), self.disk.clone());
        let read = move || {
            let bytes = blobs.read(digest, offset, len.min(PIECE_BYTES) as usize).ok()?;
            Some((bytes.into(), blobs.path(digest).metadata().ok()?.len()))
        };
        spawn_blocking(move || disk.time(read)).await.ok()?
    }

    /// Checks the blobs in use that are due. One that is damaged is removed.
    pub async fn scrub(&self) {
        let in_use: Vec<_> = (self.loans.lock().iter())
            .filter(|(_, (loan, _))| Arc::strong_count(loan) > 1)
            .map(|(digest, (loan, _))| (*digest, loan.clone()))
            .collect();
        let mut total_bytes = 0;
        for (digest, _) in &in_use {
            total_bytes += self.size_of(*digest).await.unwrap_or(0);
        }
        let period = Duration::from_secs(total_bytes / SCRUB_BYTES_PER_S);
        for (digest, loan) in in_use {
            let Ok(mut checked) = loan.try_lock() else { continue };
            if checked.at.is_some_and(|at| at.elapsed() >= period) {
                self.read_back(digest, &mut checked).await;
            }
        }
    }

    /// Removes the blobs that have long been unused.
    pub fn sweep(&self) {
        self.remove_unused(KEPT_FOR);
    }

    /// Removes all the blobs that are unused, for the sake of a write that has failed. Says whether there were any.
    pub fn make_room(&self) -> bool {
        self.remove_unused(Duration::ZERO) > 0
    }

    /// It blocks, but never with the list of loans locked.
    fn remove_unused(&self, kept_for: Duration) -> usize {
        let (_turn, mut unused) = (self.removing.lock(), Vec::new());
        for (digest, (loan, used)) in self.loans.lock().iter_mut() {
            if Arc::strong_count(loan) > 1 {
                *used = Instant::now();
            } else if used.elapsed() >= kept_for {
                unused.extend(loan.clone().try_lock_owned().map(|checked| (*digest, checked)));
            }
        }
        let mut removed = 0;
        for (digest, mut checked) in unused {
            if self.disk.time(|| self.blobs.remove(digest)).is_ok() {
                (*checked, removed) = (Checked::default(), removed + 1);
                drop(checked);
                let mut loans = self.loans.lock();
                if loans.get(&digest).is_some_and(|(loan, _)| Arc::strong_count(loan) == 1) {
                    loans.remove(&digest);
                }
            }
        }
        removed
    }
}
