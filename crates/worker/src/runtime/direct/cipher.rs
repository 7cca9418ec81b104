//! The frames on a link between two workers.
//!
//! ```text
//! | length: u32 | postcard of a Frame, encrypted | tag: 16 |
//! ```
//!
//! Each direction has its own AES-128-GCM key, and a frame's nonce is its number. So a frame that is
//! changed, repeated, left out or reflected fails to open, and that ends the link.
//! Frames that go through shared memory are not encrypted, and have no tag.

use crate::frame::{self, HEADER_BYTES};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use std::io;
use tidewater_model::ThreadId;
use tidewater_protocol::wire::worker::Packet;

const TAG_BYTES: usize = 16;
/// A packet with the largest body, and room for its head.
pub const LARGEST_FRAME_BYTES: usize = 65 << 10;
/// Less than RFC 8446, section 5.5, lets one key encrypt.
const BYTES_PER_KEY: u64 = 1 << 38;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)] // Nearly every frame is mail.
pub enum Frame {
    /// The first in each direction.
    Hello,
    Mail(Packet),
    /// Mail came for a thread that the sender of this frame does not have.
    NotHere(ThreadId),
    /// Something has changed in the link's rings.
    Bell,
}

pub trait Sealer {
    /// Appends a frame to `wire`.
    fn seal(&mut self, message: &Frame, wire: &mut Vec<u8>) -> io::Result<()>;

    /// The first frame in `wire` and its length, if it is all there.
    fn open(&mut self, wire: &mut [u8]) -> io::Result<Option<(Frame, usize)>>;
}

pub struct Plain;

impl Sealer for Plain {
    fn seal(&mut self, message: &Frame, wire: &mut Vec<u8>) -> io::Result<()> {
        frame::append(wire, message);
        Ok(())
    }

    fn open(&mut self, wire: &mut [u8]) -> io::Result<Option<(Frame, usize)>> {
        let Some(body) = first_body(wire, 0)? else { return Ok(None) };
        Ok(Some((postcard::from_bytes(body).map_err(|_| garbled())?, HEADER_BYTES + body.len())))
    }
}

fn first_body(wire: &mut [u8], least_bytes: usize) -> io::Result<Option<&mut [u8]>> {
    let Some(len) = frame::body_len(wire) else { return Ok(None) };
    if !(least_bytes..=LARGEST_FRAME_BYTES - HEADER_BYTES).contains(&len) {
        return Err(garbled());
    }
    Ok(wire[HEADER_BYTES..].get_mut(..len))
}

fn garbled() -> io::Error {
    io::ErrorKind::InvalidData.into()
}

/// One direction of a link.
pub struct Cipher {
    key: LessSafeKey,
    frames: u64,
    bytes: u64,
}

impl Cipher {
    pub fn new(secret: &[u8; 32], is_from_dialler: bool) -> Self {
        let key = &secret.as_chunks::<16>().0[usize::from(is_from_dialler)];
        let key = UnboundKey::new(&AES_128_GCM, key).expect("the key has the right length");
        Self { key: LessSafeKey::new(key), frames: 0, bytes: 0 }
    }

    /// It fails once the key is worn out.
    fn next_nonce(&mut self, bytes: usize) -> io::Result<Nonce> {
        (self.frames, self.bytes) = (self.frames + 1, self.bytes + bytes as u64);
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.frames.to_le_bytes());
        let nonce = (self.bytes < BYTES_PER_KEY).then(|| Nonce::assume_unique_for_key(nonce));
        nonce.ok_or_else(|| io::ErrorKind::QuotaExceeded.into())
    }
}

impl Sealer for Cipher {
    fn seal(&mut self, message: &Frame, wire: &mut Vec<u8>) -> io::Result<()> {
        let start = wire.len();
        frame::append(wire, message);
        let (header, body) = wire[start..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&((body.len() + TAG_BYTES) as u32).to_le_bytes());
        let nonce = self.next_nonce(body.len())?;
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), body);
        wire.extend_from_slice(tag.expect("a frame is far below the cipher's limit").as_ref());
        Ok(())
    }

    fn open(&mut self, wire: &mut [u8]) -> io::Result<Option<(Frame, usize)>> {
        let Some(body) = first_body(wire, TAG_BYTES)? else { return Ok(None) };
        let len = body.len();
        let nonce = self.next_nonce(len - TAG_BYTES)?;
        let plain = self.key.open_in_place(nonce, Aad::empty(), body).map_err(|_| garbled())?;
        Ok(Some((postcard::from_bytes(plain).map_err(|_| garbled())?, HEADER_BYTES + len)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: [u8; 32] = *b"a secret of thirty-two bytes, so";

    fn sealed(frames: u64) -> Vec<Vec<u8>> {
        let mut cipher = Cipher::new(&SECRET, true);
        let seal = |nth| {
            let mut wire = Vec::new();
            cipher.seal(&Frame::NotHere(ThreadId(nth)), &mut wire).unwrap();
            wire
        };
        (0..frames).map(seal).collect()
    }

    #[test]
    fn frames_open_only_whole_unchanged_in_order_and_in_their_own_direction() {
        let (frames, receiver) = (sealed(2), || Cipher::new(&SECRET, true));
        let (mut cipher, len) = (receiver(), frames[0].len());
        assert_eq!(cipher.open(&mut frames[0].clone()[..len - 1]).unwrap(), None);
        let opened = cipher.open(&mut frames.concat()).unwrap();
        assert_eq!(opened, Some((Frame::NotHere(ThreadId(0)), len)));

        assert!(cipher.open(&mut frames[0].clone()).is_err(), "repeated");
        assert!(receiver().open(&mut frames[1].clone()).is_err(), "left out");
        assert!(Cipher::new(&SECRET, false).open(&mut frames[0].clone()).is_err(), "reflected");
        for at in 0..len {
            let mut changed = frames.concat();
            changed[at] ^= 1;
            assert!(!matches!(receiver().open(&mut changed), Ok(Some(_))), "changed at {at}");
        }
    }
}

#[test]
fn released_format_on_the_wire() {
    tidewater_schema::Format::default()
        .root::<Frame>("Frame")
        .assert_speaks_released("wire-workers", tidewater_transport::WIRE_VERSION);
}
