//! The framing of the socket between a node and a worker: a 32-bit length, then postcard.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tidewater_model::Job;

pub const HEADER_BYTES: usize = 4;

/// The first frame that a worker gets.
#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub node_pid: u32,
    pub job: Job,
    pub program: PathBuf,
    pub inputs: Vec<PathBuf>,
    pub runners: usize,
    pub short_slices: bool,
    pub dirty_tracking: bool,
}

pub fn append(buffer: &mut Vec<u8>, message: &impl Serialize) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    postcard::to_io(message, &mut *buffer).expect("a vector takes every write");
    // A length that does not fit is sent as one that the reader refuses.
    let len = u32::try_from(buffer.len() - start - HEADER_BYTES).unwrap_or(u32::MAX);
    buffer[start..][..HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
}

/// The length of the first frame's body, once its header is there.
pub fn body_len(buffer: &[u8]) -> Option<usize> {
    buffer.first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
}
