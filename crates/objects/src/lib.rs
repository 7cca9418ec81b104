//! Reads and writes users' files in S3 and in shared folders, on one job's behalf.
//!
//! Invariants:
//! - It reaches only what the job's [`Access`] allows, and as nobody else: this machine's own
//!   credentials are never used, and no redirect or link leads out.
//! - A read gives the bytes of the version that was asked for, or fails.
//! - A file appears under its name whole, or not at all.
//! - Only an open upload can publish, so an attempt that was delayed cannot replace a later file.
//! - What has a name is replaced or removed only as [`Displaced`] allows.
//! - No error holds a credential.
//!
//! Each method makes one attempt, which is safe to [repeat](retry). The exception is a part in a shared folder: until
//! the first attempt has returned, it could still write in the file, so that must never be published.

mod folder;
mod http;
mod s3;
mod sending;
#[cfg(test)]
mod tests;
pub mod versions;

use bytes::Bytes;
use folder::SharedFile;
use s3::S3Object;
use std::ops::Range;
use std::time::Duration;
use tidewater_model::objects::{
    Access, AllowedStore, Destination, Displaced, Draft, Found, LONGEST_LIST_BYTES, Mount, Object,
    Placed, StoreError, Url, Writer,
};

type Result<T> = std::result::Result<T, StoreError>;

/// Does a piece of blocking work, and charges somebody for it.
pub type Payer = std::sync::Arc<dyn Fn(Box<dyn FnOnce() + '_>) + Send + Sync>;

const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// If pauses doubled, a store that refuses every other request would make most of the waiting be for a few unlucky calls.
const BACKOFF_GROWTH: f64 = 1.5;
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

/// A file or a folder that a job may use.
pub struct Location(Backend);

enum Backend {
    S3(Box<S3Object>),
    Folder(Box<SharedFile>),
}

/// Calls the method of this name on either backend.
macro_rules! dispatch {
    ($self:ident.$method:ident($($arg:ident),*)) => {
        match &$self.0 {
            Backend::S3(object) => object.$method($($arg),*).await,
            Backend::Folder(file) => on_thread(file, move |it| it.$method($($arg),*)).await,
        }
    };
}

impl Location {
    pub fn open(access: &Access, url: &Url) -> Result<Self> {
        Ok(Self(match (access.check(url).map_err(StoreError::Refused)?, &access.s3) {
            (AllowedStore::Folder(root), _) => Backend::Folder(SharedFile::new(root, url).into()),
            (AllowedStore::Endpoint(endpoint), config) => {
                let config = config.as_ref().expect("its endpoint was checked");
                Backend::S3(S3Object::new(endpoint, config, url)?.into())
            }
        }))
    }

    /// What this node has mounted above and in the allowed folder.
    pub fn mounts(&self) -> Result<Vec<Mount>> {
        match &self.0 {
            Backend::S3(_) => Ok(Vec::new()),
            Backend::Folder(file) => file.mounts(),
        }
    }

    /// This file, or all that lie below this folder. More than `most` are refused.
    /// So is a shared folder that may have lost a file after the given second of Unix time.
    pub async fn list(&self, most: usize, unchanged_since: Option<i64>) -> Result<Vec<Object>> {
        match &self.0 {
            Backend::S3(folder) => folder.list(most).await,
            Backend::Folder(folder) => {
                on_thread(folder, move |it| it.list(most, unchanged_since)).await
            }
        }
    }

    /// Gives `sink` the bytes of `range`, if this is still `object`. The range must not be empty.
    /// After a failure, what it was given is void.
    pub async fn read<Sink: std::io::Write + Send + 'static>(
        &self,
        object: Object,
        range: Range<u64>,
        mut sink: Sink,
    ) -> Result<Sink> {
        let url = object.url.clone();
        let read = match &self.0 {
            Backend::S3(s3) => {
                let ours = |error: std::io::Error| StoreError::Node(error.to_string());
                let read =
                    s3.read(object, range, |piece| sink.write_all(piece).map_err(ours)).await;
                read.and(Ok(sink))
            }
            Backend::Folder(file) => {
                on_thread(file, |it| it.read(object, range, &mut sink).and(Ok(sink))).await
            }
        };
        read.map_err(|error| match error {
            StoreError::Missing(_) => StoreError::Changed(url),
            other => other,
        })
    }

    /// Must be done to a writer's folder before it writes there. It fails if that is not allowed.
    /// Returns this node's name for a shared folder's [place](Writer::places).
    pub async fn prepare(&self, writer: Writer) -> Result<String> {
        dispatch!(self.prepare(writer))
    }

    /// The same name, if this node sees what another has prepared.
    pub async fn witness(&self, writer: Writer) -> Result<String> {
        match &self.0 {
            Backend::S3(_) => Ok(String::new()),
            Backend::Folder(folder) => on_thread(folder, |it| it.witness(writer)).await,
        }
    }

    /// Fails unless this folder, which was in these places, can be told from a bare mount point.
    pub async fn check_moved(&self, from: Vec<String>) -> Result<()> {
        match &self.0 {
            Backend::S3(_) => Ok(()),
            Backend::Folder(folder) => on_thread(folder, move |it| it.check_moved(&from)).await,
        }
    }

    /// From here on, a node that does not have the writer's folder mounted does nothing.
    #[must_use]
    pub fn for_writer(self, writer: &Writer) -> Self {
        match self.0 {
            Backend::Folder(file) => Self(Backend::Folder(file.for_writer(writer).into())),
            Backend::S3(_) => self,
        }
    }

    #[must_use]
    pub fn paid_by(mut self, payer: Payer) -> Self {
        if let Backend::Folder(file) = &mut self.0 {
            file.payer = Some(payer);
        }
        self
    }

    /// Undoes [`Self::prepare`].
    pub async fn clean_up(&self, writer: Writer) -> Result<()> {
        match &self.0 {
            Backend::S3(_) => Ok(()),
            Backend::Folder(folder) => on_thread(folder, |it| it.clean_up(writer)).await,
        }
    }

    /// In S3, what is found in the way stops only a server that keeps objects as files.
    pub async fn resolve(&self) -> Result<Destination> {
        dispatch!(self.resolve())
    }

    /// A link is followed only if this URL is a folder's.
    pub async fn look(&self) -> Result<Found> {
        dispatch!(self.look())
    }

    /// Begins an upload in parts, and returns its id. Any node can carry it on.
    pub async fn begin(&self, writer: Writer, draft: Draft) -> Result<String> {
        dispatch!(self.begin(writer, draft))
    }

    /// Stores the `nth` part, which begins at `offset`, and returns its ETag.
    pub async fn put_part(
        &self,
        upload: String,
        nth: usize,
        offset: u64,
        contents: Vec<Bytes>,
    ) -> Result<String> {
        dispatch!(self.put_part(upload, nth, offset, contents))
    }

    /// Publishes the parts with these ETags.
    pub async fn complete(
        &self,
        writer: Writer,
        upload: String,
        parts: Vec<String>,
        draft: Draft,
        displaced: Displaced,
    ) -> Result<Placed> {
        match &self.0 {
            Backend::S3(object) => object.complete(writer, upload, parts, displaced).await,
            Backend::Folder(file) => {
                on_thread(file, move |it| it.complete(upload, &draft, &displaced)).await
            }
        }
    }

    /// Frees the name, and closes the upload.
    pub async fn remove(&self, upload: String, displaced: Displaced) -> Result<Placed> {
        dispatch!(self.remove(upload, displaced))
    }

    pub async fn make_folder(&self, writer: Writer, modes: Vec<u16>) -> Result<()> {
        match &self.0 {
            Backend::S3(folder) => folder.make_folder().await,
            Backend::Folder(folder) => {
                on_thread(folder, move |it| it.make_folder(&writer, &modes)).await
            }
        }
    }

    pub async fn abort(&self, upload: String) -> Result<()> {
        dispatch!(self.abort(upload))
    }
}

/// The files that have been found so far.
#[derive(Default)]
struct Listing {
    files: Vec<Object>,
    bytes: u64,
}

impl Listing {
    fn add(&mut self, file: Object, most: usize) -> Result<()> {
        self.bytes += file.record_bytes();
        self.files.push(file);
        check_listing(self.files.len(), self.bytes, most)
    }
}

/// Refuses a list of more than `most` files, or of too many bytes.
pub fn check_listing(files: usize, bytes: u64, most: usize) -> Result<()> {
    if files > most || bytes > LONGEST_LIST_BYTES {
        return Err(StoreError::Refused(format!(
            "the job's URLs name more than {most} files, or their names are too long together; \
             name smaller folders, or split the job"
        )));
    }
    Ok(())
}

/// A shared folder may hang.
async fn on_thread<T: Send + 'static>(
    file: &SharedFile,
    work: impl FnOnce(&SharedFile) -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    let file = file.clone();
    let (outcome, done) = tokio::sync::oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let work = || drop(outcome.send(work(&file).map_err(|it| file.explain(it))));
        match &file.payer {
            Some(payer) => payer(Box::new(work)),
            None => work(),
        }
    });
    done.await.map_err(|error| StoreError::Unavailable(error.to_string()))?
}

/// Repeats `attempt`, with a growing and random pause, for as long as its error may pass and
/// `carries_on` says so.
pub async fn retry<T, Attempt: Future<Output = Result<T>>>(
    mut attempt: impl FnMut() -> Attempt,
    mut carries_on: impl FnMut(&StoreError) -> bool,
) -> Result<T> {
    let mut backoff = FIRST_BACKOFF;
    loop {
        match attempt().await {
            Err(error) if error.may_pass() && carries_on(&error) => {}
            outcome => return outcome,
        }
        tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        backoff = backoff.mul_f64(BACKOFF_GROWTH).min(LONGEST_BACKOFF);
    }
}
