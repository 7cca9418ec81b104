//! Uploading a large file in parts, and only the chunks of it that the cluster lacks.

use crate::Digest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A file is cut at every multiple of this.
pub const UPLOAD_CHUNK_BYTES: u64 = 4 << 20;
pub const MOST_OFFERED_CHUNKS: usize = 64;

/// Some consecutive chunks of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChunkOffer {
    /// Of the whole file.
    pub bytes: u64,
    /// The number of the first of them, from 0.
    pub first: u64,
    pub chunks: Vec<Chunk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String)]
pub struct Chunk(#[serde(with = "super::hex")] pub Digest);

/// What to send next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NextPart {
    /// The cluster has all that comes before this.
    pub offset: u64,
    /// How much it lacks from there on, as far as it can tell from the offer.
    pub bytes: u64,
}
