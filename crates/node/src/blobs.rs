//! Brings a job's program and inputs to this node's disk, by content hash.
//!
//! The leader names another node to fetch each from. If that fails in any way, the controllers
//! serve it.

use crate::Node;
use crate::controllers::RETRY;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Digest, JobSpec};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_protocol::wire::peer;
use tidewater_storage::Blobs;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

const PIECE_BYTES: u32 = 512 << 10;
const PIECES_IN_FLIGHT: usize = 4;
/// How long a blob that no job here uses is kept, in case one comes back.
const KEPT_FOR: Duration = Duration::from_secs(1800);
/// How long a source may take to get the blob itself: this, and the blob's time at this speed.
const SOURCE_PATIENCE: Duration = Duration::from_secs(20);
const SOURCE_BYTES_PER_S: u64 = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Set once the blob is known to be whole. Whoever holds a clone is using the blob.
type Loan = Arc<OnceCell<()>>;

pub struct Library {
    blobs: Blobs,
    /// Each blob, and when it was last seen in use.
    loans: Mutex<HashMap<Digest, (Loan, Instant)>>,
}

/// A job's files, which stay on disk for as long as this is held.
pub struct Files {
    pub program: PathBuf,
    pub inputs: Vec<PathBuf>,
    _loans: Vec<Loan>,
}

impl Library {
    pub fn new(blobs: Blobs) -> Self {
        let found = blobs
            .list()
            .unwrap_or_default()
            .into_iter()
            .map(|digest| (digest, (Loan::default(), Instant::now())));
        Self { loans: Mutex::new(found.collect()), blobs }
    }

    /// Keeps trying until it has them all.
    pub async fn fetch(&self, node: &Node, spec: &JobSpec) -> Files {
        let inputs = spec.inputs.iter().map(|input| (input.digest, input.bytes));
        let blobs = std::iter::once((spec.program, 0)).chain(inputs);
        let borrowing: Vec<_> =
            blobs.map(|(digest, bytes)| self.borrow(node, digest, bytes)).collect();
        Files {
            _loans: stream::iter(borrowing).buffered(4).collect().await,
            program: self.blobs.path(spec.program),
            inputs: spec.inputs.iter().map(|input| self.blobs.path(input.digest)).collect(),
        }
    }

    async fn borrow(&self, node: &Node, digest: Digest, least_bytes: u64) -> Loan {
        let loan = self
            .loans
            .lock()
            .entry(digest)
            .or_insert_with(|| (Loan::default(), Instant::now()))
            .0
            .clone();
        loan.get_or_init(|| async {
            if self.is_whole(digest).await || self.copy_from_peer(node, digest, least_bytes).await {
                return;
            }
            while let Err(error) = self.copy_from_controllers(node, digest).await {
                tracing::warn!("cannot store {digest}, and will try again: {error}");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        })
        .await;
        loan
    }

    /// What an earlier process left may have rotted since.
    async fn is_whole(&self, digest: Digest) -> bool {
        let blobs = self.blobs.clone();
        matches!(spawn_blocking(move || blobs.verify(digest)).await, Ok(Ok(true)))
    }

    async fn copy_from_peer(&self, node: &Node, digest: Digest, least_bytes: u64) -> bool {
        let find = Request::FindBlob(digest, node.spec.contact());
        let Some(Reply::Source(Some(source))) = node.controllers.ask_patiently(&find).await else {
            return false;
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
        let copied = self.copy(digest, piece).await;
        copied
            .inspect_err(|error| tracing::info!("cannot copy {digest} from {source}: {error}"))
            .is_ok()
    }

    async fn copy_from_controllers(&self, node: &Node, digest: Digest) -> io::Result<()> {
        let piece = |offset| async move {
            let request = Request::ReadBlob { digest, offset, len: PIECE_BYTES };
            loop {
                match node.controllers.ask_patiently(&request).await {
                    Some(Reply::Blob { bytes, total }) => return Ok((bytes, total)),
                    _ => tokio::time::sleep(RETRY).await,
                }
            }
        };
        self.copy(digest, piece).await
    }

    /// `piece` gives the bytes at an offset, and the size of the whole.
    async fn copy<Piece>(&self, digest: Digest, piece: impl Fn(u64) -> Piece) -> io::Result<()>
    where
        Piece: Future<Output = io::Result<(Bytes, u64)>>,
    {
        let first = piece(0).await?;
        let offsets = (0..first.1).step_by(PIECE_BYTES as usize).skip(1);
        let rest: Vec<_> = offsets.map(piece).collect();
        let mut pieces =
            stream::iter([Ok(first)]).chain(stream::iter(rest).buffered(PIECES_IN_FLIGHT));
        let mut writer = self.blobs.writer(digest)?;
        while let Some((bytes, _)) = pieces.next().await.transpose()? {
            writer = spawn_blocking(move || writer.write_all(&bytes).map(|()| writer)).await??;
        }
        spawn_blocking(|| writer.finish()).await?
    }

    /// A piece for another node, and the size of the whole. Waits while the blob is being fetched.
    pub async fn lend(&self, digest: Digest, offset: u64, len: u32) -> Option<(Bytes, u64)> {
        let is_coming = |(loan, _): &(Loan, _)| !loan.initialized() && Arc::strong_count(loan) > 1;
        while self.loans.lock().get(&digest).is_some_and(is_coming) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let blobs = self.blobs.clone();
        let read = move || {
            let bytes = blobs.read(digest, offset, len.min(PIECE_BYTES) as usize).ok()?;
            Some((bytes.into(), blobs.path(digest).metadata().ok()?.len()))
        };
        spawn_blocking(read).await.ok()?
    }

    /// Removes the blobs that have long been unused.
    pub fn sweep(&self) {
        self.loans.lock().retain(|digest, (loan, used)| {
            if Arc::strong_count(loan) > 1 {
                *used = Instant::now();
            }
            used.elapsed() < KEPT_FOR
                || self
                    .blobs
                    .remove(*digest)
                    .is_err_and(|error| error.kind() != io::ErrorKind::NotFound)
        });
    }
}
