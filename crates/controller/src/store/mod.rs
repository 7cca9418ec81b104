//! Programs, inputs and output, kept on a majority of the controllers' disks.
//!
//! Invariant: copies never disagree. A blob is named by its hash. A segment of output has one
//! writer ever, who only appends, so every copy is a prefix of the same bytes. Copying therefore
//! needs no fence and no truncation: whoever lacks something pulls it from whoever has it.
//!
//! The catalog is the witness of what must exist. A controller checks its disk against that before
//! it answers, so one with an old or empty disk catches up first, or says that it cannot.

mod disk;
mod drafts;
pub mod frames;
mod others;
mod outage;
mod room;
mod survey;
mod tails;
#[cfg(test)]
mod tests;

pub use disk::Upload;
pub use drafts::{DraftKey, KeptDraft};
pub use others::Others;
pub use survey::{Standing, Survey};

use crate::identity::Identity;
use crate::peers;
use bytes::Bytes;
use disk::Disk;
use frames::Frames;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::Digest;
use tidewater_protocol::lineage::ClusterId;
use tidewater_storage::Blobs;
use tidewater_transport::Endpoint;
use tokio::task::block_in_place;

/// How much is read or copied at a time.
pub const PIECE_BYTES: usize = 1 << 20;
const MOST_SERVED_BYTES: u32 = 16 << 20;
const PIECE_PATIENCE: Duration = Duration::from_secs(30);
/// For a controller that is alive and copying. The transport notices a silent one much sooner.
const COPY_PATIENCE: Duration = Duration::from_secs(3600);

pub struct Store {
    pub identity: Identity,
    disk: Disk,
    drafts: drafts::Drafts,
    endpoint: Endpoint,
    address: String,
    others: Others,
    /// Drawn at random as it opens.
    instance: u64,
    /// Whether the last sweep left nothing lacking.
    whole: AtomicBool,
    /// Whether a sweep has ended, and the last one stored all that the others could give.
    caught_up: AtomicBool,
    is_hung: AtomicBool,
    /// The last probe of the disk failed.
    is_failing: AtomicBool,
    /// The declared lengths of the uploads that are arriving here, or being copied from here.
    arriving_bytes: AtomicU64,
}

/// The first `len` bytes of one file of output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Segment {
    /// Drawn at random by its writer.
    pub id: u64,
    pub len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    Blob(Digest),
    Output(Segment),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    Blob(Digest),
    Output(u64),
}

/// The store from which a request comes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Asker {
    cluster: Option<ClusterId>,
    instance: u64,
}

/// What one controller asks of another's store.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answer once you hold this. `source` has it.
    Hold { item: Item, source: String },
    /// These are all that is needed: fetch what you lack, and let the rest age.
    Sweep { items: Vec<Item>, freed: Vec<Digest>, source: String },
    /// The next piece of this. At the end of a blob it is empty.
    Read { item: Item, from: u64 },
    /// Say at once which of these you hold. The bytes of the reply are a `survey::Inventory`.
    Survey { items: Vec<Item> },
    /// Answer if your disk takes writes.
    TryWriting,
    /// Answer if your disk takes writes, and holds this blob or has room for so many bytes.
    CheckRoom { bytes: u64, digest: Option<Digest> },
    /// Answer once these segments are gone for good. Their job has been removed.
    DeleteOutput { segments: Vec<u64> },
}

pub type Reply = Result<Bytes, Refusal>;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Its disk works, and does not have this.
    #[error("{0}")]
    Lacking(String),
    #[error("{0}")]
    Failed(String),
    #[error("an address in --peers leads back to this controller")]
    Itself,
}

/// Every controller has answered, and none has the item.
#[derive(Debug, thiserror::Error)]
#[error("{}, and all of them are up", missing(*.0))]
struct Lost(Item);

/// Whether the error says that there is no copy to wait for.
pub fn is_lost(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Lost>())
}

impl Item {
    fn name(self) -> Name {
        match self {
            Self::Blob(digest) => Name::Blob(digest),
            Self::Output(segment) => Name::Output(segment.id),
        }
    }
}

impl Store {
    pub fn open(
        dir: &Path,
        endpoint: Endpoint,
        address: String,
        others: Others,
    ) -> io::Result<Self> {
        let (whole, caught_up, is_hung, is_failing) = Default::default();
        let identity = Identity::open(dir)?;
        let mut disk = Disk::open(dir)?;
        disk.is_alone = others.iter().next().is_none();
        Ok(Self {
            identity,
            disk,
            drafts: Default::default(),
            endpoint,
            address,
            others,
            instance: rand::random(),
            whole,
            caught_up,
            is_hung,
            is_failing,
            arriving_bytes: AtomicU64::new(0),
        })
    }

    pub fn others(&self) -> impl Iterator<Item = &str> {
        self.others.iter()
    }

    /// How many controllers are a majority.
    fn majority(&self) -> usize {
        self.others().count().div_ceil(2) + 1
    }

    pub fn blobs(&self) -> &Blobs {
        &self.disk.blobs
    }

    /// Starts to store a blob, which leaves the disk's reserve alone.
    pub fn blob_writer(&self, digest: Digest) -> io::Result<Upload<'_>> {
        self.disk.upload(digest)
    }

    /// Returns once this controller holds the item. `NotFound`: nobody who answered has it.
    pub async fn hold(&self, item: Item) -> io::Result<()> {
        self.hold_from(item, None).await
    }

    /// Returns once a majority of the controllers hold the item, this one among them.
    pub async fn secure(self: &Arc<Self>, item: Item) -> io::Result<()> {
        self.hold(item).await?;
        let ask = |other: &str| {
            let (store, other) = (self.clone(), other.to_owned());
            let hold = Request::Hold { item, source: self.address.clone() };
            tokio::spawn(async move { store.ask(&other, hold, COPY_PATIENCE).await })
        };
        let mut replies = FuturesUnordered::from_iter(self.others().map(ask));
        let (mut needed, mut troubles) = (replies.len().div_ceil(2), Vec::new());
        while needed > 0 {
            match replies.next().await.transpose()? {
                Some(Ok(_)) => needed -= 1,
                Some(Err(trouble)) => troubles.push(trouble.to_string()),
                None => {
                    let troubles = troubles.join("; ");
                    let text = format!("{needed} more controllers must take a copy: {troubles}");
                    return Err(io::Error::other(text));
                }
            }
        }
        Ok(())
    }

    /// Appends frames to this controller's copy of a segment that the caller alone writes.
    pub fn extend(&self, segment: Segment, frames: &[u8]) -> io::Result<Segment> {
        block_in_place(|| self.disk.extend(segment.id, segment.len, frames))?;
        Ok(Segment { len: segment.len + frames.len() as u64, ..segment })
    }

    /// Frames from `from` on. Rot that the read finds is mended from another controller. If the segment's end
    /// is lost, what comes before that can still be read.
    pub async fn read(&self, segment: Segment, from: u64, most_bytes: usize) -> io::Result<Frames> {
        let attempt = async || {
            let end = match self.hold(Item::Output(segment)).await {
                Err(error) if is_lost(&error) => {
                    let left_bytes = block_in_place(|| self.disk.segment_bytes(segment.id))?;
                    Some(left_bytes).filter(|&end| from < end).ok_or(error)?
                }
                held => held.map(|()| segment.len)?,
            };
            block_in_place(|| self.disk.read(segment.id, from..end.min(segment.len), most_bytes))
        };
        match attempt().await {
            Err(error) if error.kind() == ErrorKind::InvalidData => attempt().await,
            outcome => outcome,
        }
    }

    pub fn has_blob(&self, digest: Digest) -> bool {
        self.disk.blobs.has(digest)
    }

    /// As [`Store::has_blob`], but reads the file back if this process never has. It blocks.
    pub fn has_sound_blob(&self, digest: Digest) -> io::Result<bool> {
        Ok(self.disk.blob_bytes(digest)?.is_some())
    }

    /// Has the blob read back before it is next served.
    pub fn doubt_blob(&self, digest: Digest) {
        self.disk.doubt(Name::Blob(digest));
    }

    /// Part of a blob and the size of the whole, for a node. If it is not here, starts to fetch it.
    pub fn serve_blob(
        self: &Arc<Self>,
        digest: Digest,
        at: u64,
        len: u32,
    ) -> io::Result<(Bytes, u64)> {
        let Some(total) = block_in_place(|| self.disk.blob_bytes(digest))? else {
            let store = self.clone();
            if self.disk.slot(Name::Blob(digest)).fetching.try_lock().is_ok() {
                tokio::spawn(async move { store.hold(Item::Blob(digest)).await });
            }
            return Err(missing(Item::Blob(digest)));
        };
        let len = len.min(MOST_SERVED_BYTES) as usize;
        Ok((block_in_place(|| self.read_blob(digest, at.min(total), len))?, total))
    }

    /// If the read fails, the blob is checked anew, and so fetched again if need be.
    fn read_blob(&self, digest: Digest, at: u64, len: usize) -> io::Result<Bytes> {
        self.blobs().read(digest, at, len).map(Bytes::from).inspect_err(|_| self.doubt_blob(digest))
    }

    /// Brings one controller, or with `None` this one, up to date with all that is needed.
    pub async fn sweep(&self, controller: Option<&str>, items: Vec<Item>, freed: Vec<Digest>) {
        match controller {
            Some(other) => {
                let sweep = Request::Sweep { items, freed, source: self.address.clone() };
                // One that is down is swept when it returns, and one that fails says why itself.
                _ = self.ask(other, sweep, COPY_PATIENCE).await;
            }
            None => self.sweep_here(&items, &freed, None).await,
        }
    }

    /// Deletes one controller's copies of these segments, or with `None` this one's.
    pub async fn delete_output(
        &self,
        controller: Option<&str>,
        segments: &[u64],
    ) -> io::Result<()> {
        if let Some(other) = controller {
            let delete = Request::DeleteOutput { segments: segments.into() };
            return self.ask(other, delete, COPY_PATIENCE).await.map(drop);
        }
        for &id in segments {
            // A fetch that is under way would make the file again.
            let slot = self.disk.slot(Name::Output(id));
            let _no_fetch = slot.fetching.lock().await;
            block_in_place(|| self.disk.delete_segment(id))?;
        }
        Ok(())
    }

    pub async fn answer(self: &Arc<Self>, asker: Asker, request: Request) -> Reply {
        if asker.instance == self.instance {
            return Err(Refusal::Itself);
        }
        let refuse = |why| Refusal::Failed(format!("{}: {why}", self.address));
        self.identity.accept(asker.cluster).map_err(refuse)?;
        let answer = match request {
            Request::Hold { item, source } => {
                self.hold_from(item, Some(&source)).await.map(|()| Bytes::new())
            }
            Request::Sweep { items, freed, source } => {
                self.sweep_here(&items, &freed, Some(&source)).await;
                Ok(Bytes::new())
            }
            Request::Read { item, from } => block_in_place(|| self.piece(item, from)),
            Request::TryWriting => self.try_writing().await.map(|()| Bytes::new()),
            Request::CheckRoom { bytes, digest } => {
                self.check_room(bytes, digest).await.map(|()| Bytes::new())
            }
            Request::DeleteOutput { segments } => {
                self.delete_output(None, &segments).await.map(|()| Bytes::new())
            }
            Request::Survey { items } => {
                let inventory = block_in_place(|| self.inventory(&items));
                postcard::to_stdvec(&inventory).map(Bytes::from).map_err(io::Error::other)
            }
        };
        answer.map_err(|error| {
            let text = format!("{}: {error}", self.address);
            match error.kind() {
                ErrorKind::NotFound => Refusal::Lacking(text),
                _ => Refusal::Failed(text),
            }
        })
    }

    async fn sweep_here(&self, items: &[Item], freed: &[Digest], source: Option<&str>) {
        let mut troubles = Vec::new();
        for &item in items {
            troubles.extend(self.hold_from(item, source).await.err());
        }
        troubles.extend(block_in_place(|| self.disk.collect_garbage(freed)).err());
        troubles.extend(block_in_place(|| self.disk.scrub()).err());
        let caught_up = troubles.iter().all(|trouble| trouble.kind() == ErrorKind::NotFound);
        self.caught_up.store(caught_up, Relaxed);
        let was_whole = self.whole.swap(troubles.is_empty(), Relaxed);
        if let Some(first) = troubles.first() {
            tracing::warn!("{} stored files could not be seen to: {first}", troubles.len());
        } else if !was_whole {
            tracing::info!("this controller holds a copy of all {} stored files", items.len());
        }
    }

    async fn hold_from(&self, item: Item, source: Option<&str>) -> io::Result<()> {
        let slot = self.disk.slot(item.name());
        let _once = slot.fetching.lock().await;
        let outcome = self.fetch_from_any(item, source).await;
        if outcome.is_ok() {
            slot.is_unreadable.store(false, Relaxed);
        } else if slot.is_unreadable.load(Relaxed) {
            // It may be the only copy, and the next read may succeed.
            self.disk.doubt(item.name());
            return Err(unreadable(item));
        }
        outcome
    }

    async fn fetch_from_any(&self, item: Item, source: Option<&str>) -> io::Result<()> {
        let mut sources = Vec::from_iter(self.others());
        sources.sort_by_key(|&other| Some(other) != source);
        let (mut sources, mut all_lack_it) = (sources.into_iter(), true);
        while let Some(lacking) = block_in_place(|| self.lacking(item))? {
            let source = sources.next().ok_or_else(|| match all_lack_it {
                true => io::Error::new(ErrorKind::NotFound, Lost(item)),
                false => missing(item),
            })?;
            match self.fetch(item, lacking, source).await {
                // The trouble is the source's, and another may do better.
                Err(error)
                    if [ErrorKind::NotFound, ErrorKind::InvalidData].contains(&error.kind()) =>
                {
                    let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
                    all_lack_it &= matches!(refusal, Some(Refusal::Lacking(_)));
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// The first byte of the item that is not here.
    fn lacking(&self, item: Item) -> io::Result<Option<u64>> {
        Ok(match item {
            Item::Blob(digest) => self.disk.blob_bytes(digest)?.is_none().then_some(0),
            Item::Output(Segment { id, len }) => {
                Some(self.disk.segment_bytes(id)?).filter(|&here| here < len)
            }
        })
    }

    async fn fetch(&self, item: Item, mut from: u64, source: &str) -> io::Result<()> {
        let piece_at =
            async |from| self.ask(source, Request::Read { item, from }, PIECE_PATIENCE).await;
        match item {
            Item::Output(segment) => {
                while from < segment.len {
                    from =
                        self.extend(Segment { len: from, ..segment }, &piece_at(from).await?)?.len;
                }
                Ok(())
            }
            Item::Blob(digest) => {
                let mut writer = block_in_place(|| self.blob_writer(digest))?;
                loop {
                    let piece = piece_at(from).await?;
                    if piece.is_empty() {
                        return block_in_place(|| writer.finish());
                    }
                    block_in_place(|| writer.write_all(&piece))?;
                    from += piece.len() as u64;
                }
            }
        }
    }

    fn piece(&self, item: Item, from: u64) -> io::Result<Bytes> {
        match item {
            Item::Blob(digest) => self.read_blob(digest, from, PIECE_BYTES),
            Item::Output(Segment { id, len }) => {
                let end = len.min(self.disk.segment_bytes(id)?);
                if from >= end {
                    let is_unreadable = self.disk.slot(item.name()).is_unreadable.load(Relaxed);
                    return Err(if is_unreadable { unreadable(item) } else { missing(item) });
                }
                Ok(self.disk.read(id, from..end, PIECE_BYTES)?.bytes)
            }
        }
    }

    /// Any failure is `NotFound`: to the asker, that controller has nothing.
    async fn ask(&self, other: &str, request: Request, patience: Duration) -> io::Result<Bytes> {
        if self.others.is_itself(other) {
            return Err(io::Error::new(ErrorKind::NotFound, Refusal::Itself));
        }
        let asker = Asker { cluster: self.identity.cluster(), instance: self.instance };
        let request = peers::Request::Store(asker, request);
        let reply = self.endpoint.call::<Reply>(other, &request, patience).await;
        let reply = reply.map_err(|error| Refusal::Failed(error.to_string())).flatten();
        if let Err(Refusal::Itself) = reply {
            self.others.note_itself(other);
        }
        reply.map_err(|trouble| io::Error::new(ErrorKind::NotFound, trouble))
    }
}

fn missing(item: Item) -> io::Error {
    io::Error::new(
        ErrorKind::NotFound,
        format!("no controller that is up holds {}", describe(item)),
    )
}

fn unreadable(item: Item) -> io::Error {
    io::Error::other(format!("a controller's disk cannot read {}", describe(item)))
}

fn describe(item: Item) -> String {
    match item {
        Item::Blob(digest) => format!("the upload {digest}"),
        Item::Output(Segment { id, len }) => format!("all {len} bytes of the output {id:016x}"),
    }
}
