//! The parts of written files that lie on nodes' disks.
//!
//! A large file is a table of immutable *chunks*, and a few chunks in its thread's memory. Chunks are appended
//! to *volumes*, each of which has one writer and two replicas, and is listed in the catalog.
//!
//! | who | decides | in |
//! |---|---|---|
//! | the thread | which chunk leaves its memory, and which chunks a checkpoint needs | [`Cache`] |
//! | its node | when no restore can go back past that checkpoint | [`Releases`] |
//! | the leader | which chunks exist, and where | [`Volumes`] |
//!
//! Invariants:
//! - A thread hears a chunk's id only when both replicas have synced it and the catalog lists it.
//! - Along any history of a thread, the ids that it hears only rise.

mod cache;
mod releases;
mod runs;
mod span;
mod volumes;

pub use cache::{Cache, Flush, Place, Step};
pub use releases::{Needed, Releases};
pub use runs::Runs;
pub use span::Span;
pub use volumes::{Fate, Volume, Volumes, Writer};

use crate::lineage::Position;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::NodeId;
use tidewater_sabotage::threshold;

/// A chunk is stored without the pages of zeros at its end.
pub const CHUNK_BYTES: u64 = 1 << 20;
/// A thread's files lie wholly in its memory until they take this much.
pub const RESIDENT_BYTES: u64 = threshold(32 << 20);
pub const LARGEST_FILE_BYTES: u64 = 1 << 40;
pub const VOLUME_CHUNKS: u64 = 1024;
/// How many of a thread's chunks may be on their way to the disks, and from them.
pub const MOST_FLUSHES: usize = 2 + threshold(14) as usize;
pub const MOST_LOADS: usize = 8;

/// Why a job has failed.
pub const LOST: &str = "every copy of a part of its files is lost or corrupt; run it again";

/// Numbers all of a cluster's chunks, volume after volume.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ChunkId(pub u64);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct VolumeId(pub u64);

impl ChunkId {
    pub fn volume(self) -> VolumeId {
        VolumeId(self.0 / VOLUME_CHUNKS)
    }
}

impl VolumeId {
    pub fn chunks(self) -> Range<u64> {
        self.0.saturating_mul(VOLUME_CHUNKS)..self.0.saturating_add(1).saturating_mul(VOLUME_CHUNKS)
    }
}

/// What a replica knows a volume by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeName {
    pub id: VolumeId,
    /// Only its replicas and its thread's owners are told this, so no other node can touch the volume.
    pub secret: u64,
    /// It is never deleted on the word of a catalog that does not include this.
    pub opened_at: Position,
}

/// Where a volume is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub name: VolumeName,
    /// Each replica that has not been forgotten, with its address if it is up.
    pub replicas: Vec<(NodeId, Option<String>)>,
}

/// Why a chunk was not stored. The text has the numbers and the next step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoRoom {
    Disks(String),
    Quota(String),
}

pub fn checksum(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}
