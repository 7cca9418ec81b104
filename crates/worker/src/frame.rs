//! The framing of the socket between a node and a worker: a 32-bit length, then postcard.

use crate::job_files::JobFile;
use serde::{Deserialize, Serialize};
use std::{io, ptr};
use tidewater_model::Job;

pub const HEADER_BYTES: usize = 4;

/// The first frame that a worker gets.
#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub node_pid: u32,
    pub job: Job,
    pub program: JobFile,
    /// A file that has many names comes with its checksums only the first time.
    pub inputs: Vec<JobFile>,
    pub remote_inputs: Vec<tidewater_model::objects::RemoteInput>,
    /// It is sent a socket over which to ask for late files.
    pub has_late_files: bool,
    /// It is its worker's first process.
    pub is_first: bool,
    pub runners: usize,
    /// How many bells it is sent, after the other descriptors.
    pub bells: usize,
    pub starts_low: bool,
    pub short_slices: bool,
    pub spares_counter: bool,
    pub cpuid: crate::cpu::cpuid::Answers,
    pub timer_slack: std::time::Duration,
    pub dirty_tracking: bool,
    /// The node may free any block of the cache of files, so that must be guarded by a userfaultfd.
    pub has_userfault: bool,
}

pub fn append(buffer: &mut Vec<u8>, message: &impl Serialize) {
    let start = begin(buffer);
    postcard::to_io(message, &mut *buffer).expect("a vector takes every write");
    end(buffer, start, 0);
}

/// Appends all but `cargo`, one of the message's own fields, and returns where that belongs. `None`
/// means that it was copied after all.
pub fn append_around(
    buffer: &mut Vec<u8>,
    message: &impl Serialize,
    cargo: &[u8],
) -> Option<usize> {
    let start = begin(buffer);
    let around = postcard::to_io(message, Around { buffer, cargo, gap: None });
    let gap = around.expect("a vector takes every write").gap;
    end(buffer, start, gap.map_or(0, |_| cargo.len()));
    gap
}

struct Around<'a> {
    buffer: &'a mut Vec<u8>,
    cargo: &'a [u8],
    gap: Option<usize>,
}

impl io::Write for Around<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.gap.is_none() && ptr::eq(bytes, self.cargo) {
            self.gap = Some(self.buffer.len());
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn begin(buffer: &mut Vec<u8>) -> usize {
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    buffer.len() - HEADER_BYTES
}

fn end(buffer: &mut [u8], start: usize, left_out_bytes: usize) {
    let len = buffer.len() - start - HEADER_BYTES + left_out_bytes;
    // A length that does not fit is sent as one that the reader refuses.
    let len = u32::try_from(len).unwrap_or(u32::MAX);
    buffer[start..][..HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
}

/// Waits for one whole frame.
pub fn read<T: serde::de::DeserializeOwned>(mut socket: impl io::Read) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header)?;
    let mut body = vec![0; u32::from_le_bytes(header) as usize];
    socket.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// The length of the first frame's body, once its header is there.
pub fn body_len(buffer: &[u8]) -> Option<usize> {
    buffer.first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    #[test]
    fn a_frame_with_its_cargo_put_back_is_the_whole_frame() {
        let cargo = Bytes::from(vec![7; 1000]);
        let message = (Bytes::from(vec![7; 1000]), cargo.clone(), "after");
        let (mut whole, mut around) = (vec![1, 2], vec![1, 2]);
        append(&mut whole, &message);

        let gap = append_around(&mut around, &message, &cargo).unwrap();

        assert_eq!([&around[..gap], &cargo, &around[gap..]].concat(), whole);
    }
}
