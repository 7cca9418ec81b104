//! Brings a job's program and inputs to this node's disk, by content hash.

use crate::controllers::{Controllers, RETRY};
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Digest, JobSpec};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_storage::Blobs;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

const PIECE_BYTES: u32 = 512 << 10;
const PIECES_IN_FLIGHT: usize = 4;
/// How long a blob that no job here uses is kept, in case one comes back.
const KEPT_FOR: Duration = Duration::from_secs(1800);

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
    pub async fn fetch(&self, controllers: &Controllers, spec: &JobSpec) -> Files {
        let digests =
            std::iter::once(spec.program).chain(spec.inputs.iter().map(|input| input.digest));
        let borrowing: Vec<_> = digests.map(|digest| self.borrow(controllers, digest)).collect();
        Files {
            _loans: stream::iter(borrowing).buffered(4).collect().await,
            program: self.blobs.path(spec.program),
            inputs: spec.inputs.iter().map(|input| self.blobs.path(input.digest)).collect(),
        }
    }

    async fn borrow(&self, controllers: &Controllers, digest: Digest) -> Loan {
        let loan = self
            .loans
            .lock()
            .entry(digest)
            .or_insert_with(|| (Loan::default(), Instant::now()))
            .0
            .clone();
        loan.get_or_init(|| async {
            while let Err(error) = self.download(controllers, digest).await {
                tracing::warn!("cannot store {digest}, and will try again: {error}");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        })
        .await;
        loan
    }

    async fn download(&self, controllers: &Controllers, digest: Digest) -> io::Result<()> {
        let blobs = self.blobs.clone();
        // What an earlier process left may have rotted since.
        if spawn_blocking(move || blobs.has(digest) && blobs.verify(digest).unwrap_or(false))
            .await?
        {
            return Ok(());
        }
        let piece = async |offset| loop {
            let request = Request::ReadBlob { digest, offset, len: PIECE_BYTES };
            match controllers.ask_patiently(&request).await {
                Some(Reply::Blob { bytes, total }) => return (bytes, total),
                _ => tokio::time::sleep(RETRY).await,
            }
        };
        let first = piece(0).await;
        let offsets = (0..first.1).step_by(PIECE_BYTES as usize).skip(1);
        let rest: Vec<_> = offsets.map(piece).collect();
        let mut pieces = stream::iter([first]).chain(stream::iter(rest).buffered(PIECES_IN_FLIGHT));
        let mut writer = self.blobs.writer(digest)?;
        while let Some((bytes, _)) = pieces.next().await {
            writer = spawn_blocking(move || writer.write_all(&bytes).map(|()| writer)).await??;
        }
        spawn_blocking(|| writer.finish()).await?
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
