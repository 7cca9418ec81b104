//! What travels on bulk streams between nodes. A frame that names pages is followed by their bytes.

use crate::transfers::errand::CHUNK_BYTES;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io;
use std::time::Duration;
use tidewater_model::{Epoch, Extent, Job, JobId, NodeId, PageSet, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::chain::{Refusal, Save, Stamp, Summary};
use tidewater_protocol::chunks::{ChunkId, VolumeName};
use tidewater_protocol::durability::History;
use tidewater_protocol::entry::{Holder, Seat};
use tidewater_protocol::lineage::Position;
use tidewater_protocol::migration::Urgency;
use tidewater_transport::{BulkReader, BulkWriter};

/// The first frame of every stream.
#[derive(Serialize, Deserialize)]
pub enum Opening {
    /// [`Shipment`]s follow, and [`Receipt`]s come back.
    Move { job: Box<Job>, from: NodeId, to: Seat },
    /// Answered by each chain's stamp, as `Result<Vec<Option<Stamp>>, Refusal>`. [`Deposit`]s follow.
    Save { holder: Holder, tenant: TenantId, keys: Vec<ThreadKey> },
    /// Each is answered by an `Option<Head>`. A large record's parts follow as `Option<Bytes>`, and an
    /// empty one ends them. Then comes `true` and the bytes for each chunk of its pages. A `None` or a
    /// `false` means that the checkpoint is corrupt, and ends it.
    Fetch(Vec<(ThreadKey, Stamp)>),
    /// Answered by whether the link is free. If so, filler follows, which is thrown away.
    Probe,
    /// Each is answered by that part of the chain's log, as `Option<Bytes>` like a record's parts.
    FetchLogs(Vec<(ThreadKey, Summary)>),
    /// [`Stripe`]s follow, of threads that the sender has offered down a lane.
    Stripe(JobId),
    /// Answered by `Result<(), Refusal>`, and again once the `Option<ChunkHead>`s that
    /// follow have ended and are synced.
    WriteChunks(VolumeName, ChunkRoom),
    /// Answered by `Option<ChunkHead>`.
    ReadChunk(VolumeName, ChunkId),
    /// Answered by the bytes of this range of the job's remote inputs.
    ReadInput(JobId, u64),
}

/// The bytes of a file's chunk follow it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChunkHead {
    pub id: ChunkId,
    pub len: u32,
    pub checksum: u64,
}

/// What some chunks need of a replica's disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChunkRoom {
    pub bytes: u64,
    /// They must leave this much free. Only a checkpoint releases chunks, so they must never take its room.
    pub checkpoint_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Stripe {
    Pages(OfferId, PageSet),
    /// Answered by `()` once all the pages before it are in place.
    Sync,
}

/// Names one attempt to move a thread. A thread may be offered on a lane again while answers to its
/// last offer are still coming, but calling a move off raises the epoch, so the two are told apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OfferId {
    pub thread: ThreadId,
    pub epoch: Epoch,
}

#[derive(Serialize, Deserialize)]
pub enum Shipment {
    Offer(Offer),
    Pages(OfferId, PageSet),
    /// A part of a record, for [`Command::Part`](tidewater_protocol::wire::worker::Command::Part).
    Luggage(OfferId, Bytes),
    /// Asks for a turn on the destination's link. It is for so many bytes of this thread.
    AskTurn(OfferId, u64),
    /// Gives the thread away for good.
    Release(OfferId, Box<Release>),
    /// There will be no release, or no more pages after it.
    Withdraw(OfferId),
    /// Answered by `Synced`, with this number, once all the pages before it are in place.
    Sync(u64),
    End,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub id: OfferId,
    pub extents: Vec<Extent>,
    pub charge_bytes: u64,
    /// About how much mail will be sent ahead of it.
    pub mail_bytes: u64,
    pub history: History,
    /// Pages that have not changed since `history.base`, if the destination holds that checkpoint.
    pub unchanged: PageSet,
    /// See [`huge_spans`](super::errand::huge_spans).
    pub huge: PageSet,
    pub urgency: Urgency,
}

#[derive(Serialize, Deserialize)]
pub struct Release {
    /// Its last part.
    pub record: Bytes,
    pub present: PageSet,
    /// Those of `present` that follow the release, in a post-copy.
    pub missing: PageSet,
    pub effects: Effects,
    /// How many of a worker's mappings it takes, by its last worker's word.
    pub mappings: u64,
    /// The most pages that the thread had at any time during the move.
    pub largest_bytes: u64,
    pub sent_bytes: u64,
    pub frozen_at: Duration,
    pub frozen_for: Duration,
}

/// What the node itself knows of a thread, and must pass on.
#[derive(Serialize, Deserialize)]
pub struct Effects {
    /// The planner ordered the move, and not a user.
    pub is_planned: bool,
    pub history: History,
    pub unsaved: PageSet,
    pub checkpoint_age: Duration,
    pub since_restore: Option<Duration>,
    pub charge_bytes: u64,
    pub peak: tidewater_protocol::peak::Peak,
    pub replay: Option<crate::replicas::restore::Replay>,
    pub tickets: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Receipt {
    /// Memory is reserved, and pages may be sent. `Held` follows if any were offered as unchanged.
    Accepted {
        offer: OfferId,
        post_copy: bool,
    },
    /// Those of the unchanged pages that the destination has on its disk, and need not be sent.
    /// If there are any, `Preloaded` follows.
    Held(OfferId, PageSet),
    /// As many of them are in memory as are worth waiting for.
    Preloaded(OfferId),
    /// Whether the turn that was asked for is given.
    Turn(OfferId, bool),
    /// With a reason if trying again will not help.
    Refused(OfferId, Option<String>),
    Landed(OfferId),
    /// The thread waits for the page at this address.
    Fault(OfferId, u64),
    Synced(u64),
    End,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Deposit {
    /// Abandons any checkpoint that was begun and not finished.
    Begin(ThreadKey, Save),
    Pages(PageSet),
    /// A part of the record, ahead of the last.
    Part(Bytes),
    Finish {
        record: Bytes,
        present: PageSet,
        log_from: u64,
    },
    /// Answered by [`Committed`]. Ends the stream. It has the sender's position in the catalog.
    Commit(Position),
}

/// The fate of each checkpoint that was finished.
pub type Committed = Vec<(ThreadKey, Result<(), Refusal>)>;

#[derive(Serialize, Deserialize)]
pub struct Head {
    /// All of a small record, and the first part of a large one.
    pub record: Bytes,
    pub record_bytes: u64,
    pub present: PageSet,
}

impl Head {
    pub fn is_whole(&self) -> bool {
        self.record.len() as u64 == self.record_bytes
    }
}

/// Sends a frame that names pages, and then their bytes.
pub async fn write_pages(
    writer: &mut BulkWriter,
    frame: &impl Serialize,
    bytes: &[u8],
) -> io::Result<()> {
    writer.send(frame).await?;
    writer.write_all(bytes).await?;
    give_way_after(bytes).await;
    Ok(())
}

/// A stream that never has to wait would keep its kernel thread from the others.
async fn give_way_after(bytes: &[u8]) {
    if bytes.len() as u64 >= CHUNK_BYTES / 2 {
        tokio::task::yield_now().await;
    }
}

/// Reads the bytes that follow a frame into the front of `buffer`.
pub async fn read_pages<'a>(
    reader: &mut BulkReader,
    pages: &PageSet,
    buffer: &'a mut [u8],
) -> io::Result<&'a [u8]> {
    let bytes = buffer
        .get_mut(..pages.bytes() as usize)
        .ok_or_else(|| io::Error::other("a chunk is too large"))?;
    give_way_after(bytes).await;
    reader.read_exact(bytes).await?;
    Ok(bytes)
}

#[test]
fn released_format_on_the_wire() {
    use tidewater_protocol::wire::{mail, peer};
    tidewater_schema::Format::default()
        .root::<Opening>("Opening")
        .root::<Shipment>("Shipment")
        .root::<Stripe>("Stripe")
        .root::<Receipt>("Receipt")
        .root::<Deposit>("Deposit")
        .root::<Head>("Head")
        .root::<mail::Head>("mail::Head")
        .root::<peer::Notice>("peer::Notice")
        .root::<peer::Request>("peer::Request")
        .root::<peer::Reply>("peer::Reply")
        .assert_speaks_released("wire-nodes", tidewater_transport::WIRE_VERSION);
}
