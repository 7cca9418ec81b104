//! A file of checksummed frames that only grows.
//!
//! ```text
//! frame   │ length u32 │ checksum u64 │ payload │      little-endian
//! ```
//!
//! The checksum is seeded with the frame's offset, so a frame is sound only where it was written.

use bytes::Bytes;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const HEADER_BYTES: usize = 12;
const MAX_PAYLOAD_BYTES: usize = 2 << 20;

/// Adds a frame to `frames`, which will be written at the offset `start`.
pub fn encode(frames: &mut Vec<u8>, start: u64, payload: &[u8]) {
    assert!(payload.len() <= MAX_PAYLOAD_BYTES);
    let checksum = xxh3_64_with_seed(payload, start + frames.len() as u64);
    frames.extend((payload.len() as u32).to_le_bytes());
    frames.extend(checksum.to_le_bytes());
    frames.extend(payload);
}

/// Whole, sound frames that lie next to one another.
pub struct Frames {
    pub start: u64,
    pub bytes: Bytes,
}

impl Frames {
    /// Reads from the start of `range`, up to the first frame that is unsound or ends outside it.
    /// It takes `most_bytes`, and the rest of the frame in which they end.
    pub fn read(file: &File, range: Range<u64>, most_bytes: usize) -> io::Result<Self> {
        let left = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
        let read_to = |bytes: &mut Vec<u8>, len: usize| {
            let had = bytes.len();
            bytes.resize(had.max(left.min(len as u64) as usize), 0);
            file.read_exact_at(&mut bytes[had..], range.start + had as u64)
        };
        let (mut bytes, mut sound) = (Vec::new(), 0);
        read_to(&mut bytes, most_bytes.max(HEADER_BYTES))?;
        while sound < most_bytes.max(1)
            && let Some(len) = frame_len(&bytes[sound..])
        {
            read_to(&mut bytes, sound + len)?;
            let Some(frame) = bytes.get(sound..sound + len) else { break };
            let checksum = xxh3_64_with_seed(&frame[HEADER_BYTES..], range.start + sound as u64);
            if frame[4..HEADER_BYTES] != checksum.to_le_bytes() {
                break;
            }
            sound += len;
        }
        bytes.truncate(sound);
        Ok(Self { start: range.start, bytes: bytes.into() })
    }

    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// Each frame's offset and payload.
    pub fn payloads(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut at = 0;
        std::iter::from_fn(move || {
            let frame = at..at + frame_len(&self.bytes[at..])?;
            at = frame.end;
            Some((self.start + frame.start as u64, &self.bytes[frame][HEADER_BYTES..]))
        })
    }
}

/// Where each of these frames starts, if they are written at the offset `start`.
pub fn starts(frames: &[u8], start: u64) -> impl Iterator<Item = u64> {
    let next = |&at: &usize| Some(at + frame_len(&frames[at..])?).filter(|&it| it < frames.len());
    std::iter::successors(Some(0), next).map(move |at| start + at as u64)
}

fn frame_len(bytes: &[u8]) -> Option<usize> {
    let payload = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    (payload <= MAX_PAYLOAD_BYTES).then_some(HEADER_BYTES + payload)
}
