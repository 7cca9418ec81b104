//! What the leader has a node do in a user's store. Controllers reach no store themselves.

use crate::chunks::{ChunkId, Copies};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{mem, ops::Range, time::Duration};
use tidewater_model::TenantId;
use tidewater_model::objects::{
    Access, Destination, Displaced, Draft, Found, Mount, Object, Placed, Url, Writer,
};

/// One attempt, which any node can make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreCall {
    pub tenant: TenantId,
    pub access: Access,
    pub url: Url,
    pub op: StoreOp,
    /// Set in calls about the job's output.
    pub writer: Option<Writer>,
    /// For how long the caller waits.
    pub patience: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreOp {
    Mounts,
    List {
        most: usize,
        unchanged_since: Option<i64>,
    },
    /// These two come before and after a writer's files, and are for its folder.
    Prepare,
    CleanUp,
    /// Looks for what another node has prepared.
    Witness,
    /// Fails unless the folder looks as if it was moved here from these places.
    CheckMoved {
        from: Vec<String>,
    },
    Look,
    Resolve,
    Begin(Draft),
    PutPart {
        upload: String,
        nth: usize,
        offset: u64,
        contents: Vec<Source>,
    },
    Complete {
        upload: String,
        parts: Vec<String>,
        draft: Draft,
        displaced: Displaced,
    },
    /// Whether the object has these bytes there.
    Compare {
        object: Object,
        offset: u64,
        contents: Vec<Source>,
    },
    /// Frees the name, and closes the upload, whose only use is that a late request does nothing.
    Remove {
        upload: String,
        displaced: Displaced,
    },
    MakeFolder {
        /// As `folder_modes`, and then its own.
        modes: Vec<u16>,
    },
    Abort {
        upload: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreReply {
    Objects(Vec<Object>),
    /// Of the upload that has been begun, or of the part that has been stored.
    Id(String),
    Mounts(Vec<Mount>),
    /// The node's name for the file system that has the writer's folder.
    Place(String),
    Found(Found),
    Destination(Destination),
    Done,
    /// No replica that was named gave a chunk, so look for it anew.
    NoChunk,
    Placed(Placed),
    Differs,
}

/// Where some of a file's bytes are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    Bytes(Bytes),
    Zeros(usize),
    /// The range may go on past the chunk's end, where it is zeros.
    Chunk(Copies, ChunkId, Range<usize>),
    /// In the same store.
    Object(Object, Range<usize>),
}

impl Source {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Zeros(len) => *len,
            Self::Chunk(.., range) | Self::Object(_, range) => range.len(),
        }
    }

    /// Takes away whatever follows the first `kept` bytes.
    pub fn split_off(&mut self, kept: usize) -> Option<Self> {
        (kept < self.bytes()).then(|| match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.split_off(kept)),
            Self::Zeros(len) => Self::Zeros(mem::replace(len, kept) - kept),
            Self::Chunk(copies, id, range) => {
                let cut = range.start + kept;
                Self::Chunk(copies.clone(), *id, cut..mem::replace(&mut range.end, cut))
            }
            Self::Object(object, range) => {
                let cut = range.start + kept;
                Self::Object(object.clone(), cut..mem::replace(&mut range.end, cut))
            }
        })
    }
}
