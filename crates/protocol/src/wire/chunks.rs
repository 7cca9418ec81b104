//! What workers, nodes and the leader say about [chunks](crate::chunks).

use crate::chunks::{ChunkId, Copies, Fate, Needed, NoRoom, Runs, VolumeId, VolumeName};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_model::{Epoch, NodeId, TenantId, ThreadKey};

/// From a worker to its node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChunkEvent {
    /// Store these too. Of the earlier tickets, only those that are `wanted` need an answer.
    Store { new: Vec<Store>, wanted: Vec<u64> },
    /// The same, for chunks to read.
    Load { new: Vec<ChunkId>, wanted: Vec<ChunkId> },
    /// It is answered with [`ChunkCommand::Room`].
    FindRoom(RoomRequest),
    /// The thread has deleted something, so grant it no more than this, and expect garbage. It has no answer.
    ReturnRoom { kept_bytes: u64 },
}

/// Asks for a new [grant](crate::directory::StorageGrant) in place of the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomRequest {
    pub wanted_bytes: u64,
    /// So much more would spare it asking again soon.
    pub ahead_bytes: u64,
    pub purpose: RoomPurpose,
}

/// Decides what happens if there is too little room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomPurpose {
    /// The thread is told at once, since it may yet do with less.
    Try,
    /// It is told once the tenant's garbage has been released.
    Write,
    /// Its job then fails, since few programs check whether they could print.
    Print,
    /// As for a write, but the answer is all that is free, and nothing is granted. Only jobs of 0.3.0 ask so.
    /// Chunks of `replaced_bytes` are in its forecast, or about to be dropped, so their room counts as free.
    Forecast { replaced_bytes: u64 },
}

/// Whole pages of the thread's memory, which stay as they are for as long as the ticket is wanted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Store {
    pub ticket: u64,
    pub address: u64,
    pub len: u32,
    pub checksum: u64,
}

/// From a node to its worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChunkCommand {
    /// No later answer will have an id before `horizon`.
    Stored { answers: Vec<(u64, Result<ChunkId, NoRoom>)>, horizon: ChunkId },
    /// `None` if no replica has it.
    Loaded(ChunkId, Option<Bytes>),
    /// What has been granted. If it is less than was wanted, it is what could have been.
    Room { free_bytes: u64 },
}

/// From a node to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VolumeQuestion {
    /// From the node that runs this copy of the thread.
    Owner(ThreadKey, Epoch, VolumeOp),
    /// From a replica: what should become of these?
    Fates(Vec<VolumeName>),
    /// From a replica, which could not read these.
    Damaged(Vec<(VolumeName, ChunkId)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VolumeOp {
    /// Begins a volume, for so many bytes at first. These nodes have had no room, or have failed otherwise.
    Open {
        bytes: u64,
        full: BTreeSet<NodeId>,
        failed: BTreeSet<NodeId>,
    },
    /// Every replica has synced chunks of these lengths.
    Commit {
        first: ChunkId,
        lens: Vec<u32>,
    },
    /// From a rank of a job that recovers as a whole.
    DescribeCut,
    Release(Needed),
    /// It has released what it could, as the sweep of this number asked.
    Swept(u64),
    Locate(VolumeId),
    FindRoom(RoomRequest),
    ReturnRoom {
        kept_bytes: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VolumeReply {
    Done,
    At(Copies),
    /// The volume takes no more chunks, or has none.
    Closed,
    /// Any volume that is opened later will begin at `horizon` or after it.
    Refused {
        why: NoRoom,
        horizon: ChunkId,
    },
    /// Too few machines are up, or the asker is not known to be the owner.
    Later,
    /// There is no room, but the tenant's garbage is being released. Ask again.
    Sweeping,
    Fates(Vec<Fate>),
    /// What a cut may put on one disk, and whether the disks have refused some rank's part of one.
    Cut {
        bytes: u64,
        lacks_room: bool,
    },
    Room {
        free_bytes: u64,
    },
}

/// From the leader to a node: have all these chunks, and fetch those that you cannot read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeRepair {
    pub copies: Copies,
    pub chunks: Runs<u32>,
    pub tenant: TenantId,
    pub weight: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repaired {
    /// In this boot, it has synced all but the chunks that no replica gave it.
    Synced {
        boot: u64,
        missing: Vec<ChunkId>,
    },
    Failed(String),
}
