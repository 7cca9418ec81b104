//! What a node is told or asked by other nodes and by controllers, apart from bulk streams.

use super::chunks::{Repaired, VolumeRepair};
use super::worker::Packet;
use crate::chain::{Append, Refusal, Stamp, Summary};
use crate::chunks::{ChunkId, VolumeName};
use crate::entry::Holder;
use crate::lineage::Position;
use crate::recovery::Sought;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::{Digest, Epoch, JobId, NodeId, TenantId, ThreadId, ThreadKey};

/// One-way, and may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// From a controller: there is news in a heartbeat's reply, a sync's, or both.
    Poke { heartbeat: bool, sync: bool },
    /// `origin` is where the packets' senders are. `hops` counts forwardings.
    Mail { job: JobId, origin: NodeId, hops: u8, packets: Vec<Packet> },
    /// Mail for this thread came to `wrong`. It is at `better`, if that is known.
    Misdirected { key: ThreadKey, wrong: NodeId, better: Option<(NodeId, Epoch)> },
    /// The receiver may drop each chain that is older than the stamp: others hold the thread now.
    Forget(Vec<(ThreadKey, Stamp)>),
    /// From a holder to an owner, now and then: the chains that it keeps of the owner's threads.
    Holding { holder: NodeId, sound: Vec<ThreadKey>, corrupt: Vec<ThreadKey> },
    /// From a holder to an owner: these threads' logs take too much of its memory.
    LongLogs { holder: NodeId, keys: Vec<ThreadKey> },
    /// From an owner to a holder: the thread has been released to the node of this name.
    Released { key: ThreadKey, to: String },
    /// From a controller: some of what you have of these volumes may be deleted.
    Volumes(Vec<VolumeName>),
    /// From a controller to an owner: release the thread's garbage, and answer with this number.
    Sweep(ThreadKey, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// From a controller: move these threads, if they are here, and answer when that is settled.
    Move { job: JobId, threads: Vec<ThreadId>, to: NodeId },
    /// From a controller: describe the job's threads here.
    Inspect(JobId),
    /// From a controller: the moves that landed here, from this serial on. The newest are kept.
    Arrivals { from_serial: u64 },
    /// Sync these appends, if you are still this holder. The position is the sender's, here and in a seal.
    Append(Holder, Vec<(ThreadKey, Append)>, Position),
    /// Seal these chains durably, then say what they have. Given the stamp of a checkpoint that was kept
    /// beside newer ones, go back to that one first.
    Seal(Vec<(ThreadKey, Epoch, Option<Stamp>)>, Position),
    /// Up to `len` bytes of a program or input. If you are still fetching it, answer when you have it.
    ReadBlob { digest: Digest, offset: u64, len: u32 },
    /// Answer, to show that you can be reached.
    Ping,
    /// From a controller: read these threads' checkpoints back. Each must have so much log.
    Verify(Vec<(ThreadKey, u64)>),
    /// From a controller: copy to your own disk the chain of a thread that has no owner.
    Repair(Repair),
    /// From a controller: do this in a user's store.
    Store(Box<super::stores::StoreCall>),
    /// From a controller, for a client.
    ReadChunk(TenantId, VolumeName, ChunkId),
    /// From a controller.
    RepairVolume(VolumeRepair),
    /// From a controller: say which of these chunks do not read back, and fetch none.
    VerifyVolume(VolumeRepair),
    /// From a stopping node, to the last that stays: give each thread a checkpoint no older than this.
    SaveAll { most_age: Duration },
    /// From a stopping node: answer as to a ping, unless you are stopping too.
    Stay,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repair {
    pub chain: Sought,
    pub holders: Vec<Holder>,
    pub tenant: TenantId,
    pub weight: f64,
}

impl Notice {
    pub fn is_a_controllers(&self) -> bool {
        matches!(self, Self::Poke { .. } | Self::Volumes(_) | Self::Sweep(..))
    }
}

impl Request {
    pub fn is_a_controllers(&self) -> bool {
        matches!(
            self,
            Self::Move { .. }
                | Self::Inspect(_)
                | Self::Arrivals { .. }
                | Self::Verify(_)
                | Self::Repair(_)
                | Self::Store(_)
                | Self::ReadChunk(..)
                | Self::RepairVolume(_)
                | Self::VerifyVolume(_)
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// An error is one that trying again will not cure, such as a full destination.
    Moved(Result<(), String>),
    Threads(Vec<ThreadStatus>),
    Arrivals(Vec<Arrival>),
    Appended(Vec<Result<(), Refusal>>),
    /// Who the holder is now, and what each chain has. Logs may be long, so they go by bulk stream.
    Sealed(Holder, Vec<Result<Summary, Refusal>>),
    /// The bytes asked for and the size of the whole, if the node has it.
    Blob(Option<(bytes::Bytes, u64)>),
    Pong,
    /// The first of them that is corrupt or too old.
    Verified {
        corrupt: Option<ThreadKey>,
    },
    /// The boot in which the copy was synced and read back, or why it was not.
    Repaired(Result<u64, String>),
    Store(Result<super::stores::StoreReply, tidewater_model::objects::StoreError>),
    /// `None` if this disk has lost it.
    Chunk(Option<bytes::Bytes>),
    VolumeRepaired(Repaired),
    Unsaved(Unsaved),
}

/// How far a node is with checkpointing all its threads.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unsaved {
    /// Some thread that could have so new a checkpoint lacks one.
    pub is_any: bool,
    pub is_writing: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ThreadStatus {
    pub thread: ThreadId,
    pub epoch: Epoch,
    pub state: ThreadState,
    pub memory_bytes: u64,
    pub checkpoint_age: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ThreadState {
    Starting,
    Running,
    Moving,
    Restoring,
    Exited,
}

/// One finished move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub serial: u64,
    pub key: ThreadKey,
    pub from: NodeId,
    /// When the thread could run again, since the Unix epoch.
    pub at: Duration,
    /// When it had all its pages in memory. `None` if it left first.
    pub resident_at: Option<Duration>,
    /// The pages that the thread had, and its record and mail.
    pub size_bytes: u64,
    pub sent_bytes: u64,
    /// How long the move kept it from running, waits for pages included.
    pub pause: Duration,
}
