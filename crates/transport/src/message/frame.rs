//! Frames, and how they are cut into TLS records.
//!
//! ```text
//! frame:   | kind:1 | call:8 | length:4 | postcard |
//! record:  | lane:1 | the next bytes of that lane's frames |
//! ```
//!
//! Each lane is a stream of frames. Lanes take turns by the record, so a call waits for at most
//! one record of a huge notice. An empty record says only that its sender is alive.

use crate::error::invalid_data;
use crate::{Error, MAX_MESSAGE_BYTES};
use bytes::{Buf, Bytes};
use serde::Serialize;
use std::io;

const HEADER_BYTES: usize = 13;
/// In order of priority: calls and replies, then notices.
pub(super) const LANES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Notice,
    Call,
    Reply,
    /// The call's responder was dropped.
    Unanswered,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Notice, Self::Call, Self::Reply, Self::Unanswered];
}

/// A frame with its header, ready to queue.
pub(crate) struct Encoded {
    pub(super) lane: usize,
    pub(super) bytes: Bytes,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Frame {
    pub kind: Kind,
    pub call: u64,
    pub body: Bytes,
}

impl Frame {
    pub fn encode(kind: Kind, call: u64, body: &impl Serialize) -> Result<Encoded, Error> {
        let mut bytes = Vec::with_capacity(128);
        bytes.push(kind as u8);
        bytes.extend(call.to_le_bytes());
        bytes.extend([0; 4]);
        let mut bytes = postcard::to_io(body, bytes)?;
        let length = bytes.len() - HEADER_BYTES;
        if length > MAX_MESSAGE_BYTES {
            return Err(Error::TooLarge { bytes: length });
        }
        bytes[9..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(Encoded { lane: usize::from(kind == Kind::Notice), bytes: bytes.into() })
    }
}

/// Puts frames back together. Memory is taken as bytes arrive, not as a header claims.
#[derive(Default)]
pub(super) struct Assembler {
    partial: [Vec<u8>; LANES],
}

impl Assembler {
    pub fn feed(&mut self, record: &[u8], deliver: &mut impl FnMut(Frame)) -> io::Result<()> {
        let Some((&lane, mut rest)) = record.split_first() else { return Ok(()) };
        let partial = self.partial.get_mut(usize::from(lane));
        let partial = partial.ok_or_else(|| invalid_data(format!("there is no lane {lane}")))?;
        while !rest.is_empty() {
            let wanted = frame_bytes(partial)? - partial.len();
            let (taken, left) = rest.split_at(wanted.min(rest.len()));
            partial.extend_from_slice(taken);
            rest = left;
            if partial.len() == frame_bytes(partial)? {
                let mut body = Bytes::from(std::mem::take(partial));
                let kind = Kind::ALL.get(usize::from(body.get_u8()));
                let kind = *kind.ok_or_else(|| invalid_data("an unknown kind of frame"))?;
                let call = body.get_u64_le();
                body.advance(4);
                deliver(Frame { kind, call, body });
            }
        }
        Ok(())
    }
}

/// How long the frame is at least, going by its first bytes.
fn frame_bytes(start: &[u8]) -> io::Result<usize> {
    let Some(mut length) = start.get(9..HEADER_BYTES) else { return Ok(HEADER_BYTES) };
    match length.get_u32_le() as usize {
        bytes if bytes > MAX_MESSAGE_BYTES => Err(invalid_data(Error::TooLarge { bytes })),
        bytes => Ok(HEADER_BYTES + bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_cut_into_records() {
        let first = Frame::encode(Kind::Call, 7, &"hello").unwrap().bytes;
        let second = Frame::encode(Kind::Unanswered, 8, &()).unwrap().bytes;
        let lane = [first, second].concat();
        for cut in 1..=lane.len() {
            let (mut assembler, mut frames) = (Assembler::default(), Vec::new());
            for piece in lane.chunks(cut) {
                assembler.feed(&[&[0], piece].concat(), &mut |frame| frames.push(frame)).unwrap();
            }
            let hello = Frame { kind: Kind::Call, call: 7, body: Bytes::from("\x05hello") };
            let nothing = Frame { kind: Kind::Unanswered, call: 8, body: Bytes::new() };
            assert_eq!(frames, [hello, nothing]);
        }
    }

    #[test]
    fn a_frame_that_claims_to_be_huge_is_refused_at_its_header() {
        let record = [&[0; 10][..], &[0xff; 4]].concat();
        assert!(Assembler::default().feed(&record, &mut |_| {}).is_err());
    }
}
