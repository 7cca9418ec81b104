//! A node's end of the socket over which a worker asks for [ranges](crate::remote_inputs::ranges).

use crate::checksums::BLOCK_BYTES;
use crate::frame;
use crate::remote_inputs::ranges::{CachedRange, RangeRequest};
use std::os::unix::net::UnixStream;
use std::{fs::File, hash::Hasher, io, sync::Arc};
use tidewater_model::objects::RemoteInput;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use twox_hash::XxHash3_64;

const LONGEST_REQUEST_BYTES: usize = 1024;

/// What a worker needs to read its job's remote inputs.
#[derive(Debug)]
pub struct RemoteSetup {
    pub inputs: Arc<[RemoteInput]>,
    /// The cache's file, open only for reading.
    pub slots: Arc<File>,
    pub socket: UnixStream,
}

/// Makes [`CachedRange::checksums`] from a range's bytes, in pieces of any size.
#[derive(Default)]
pub struct RangeChecksums {
    done: Vec<u64>,
    block: XxHash3_64,
    block_bytes: usize,
}

impl RangeRequest {
    pub async fn read(socket: &mut OwnedReadHalf) -> io::Result<Self> {
        let (len, mut buffer) = (socket.read_u32_le().await?, [0; LONGEST_REQUEST_BYTES]);
        let body = buffer.get_mut(..len as usize).ok_or(io::ErrorKind::InvalidData)?;
        socket.read_exact(body).await?;
        postcard::from_bytes(body).map_err(io::Error::other)
    }
}

impl CachedRange {
    pub async fn write(&self, socket: &mut OwnedWriteHalf) -> io::Result<()> {
        let mut buffer = Vec::new();
        frame::append(&mut buffer, self);
        socket.write_all(&buffer).await
    }
}

impl RangeChecksums {
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.block_bytes == BLOCK_BYTES {
                self.end_block();
            }
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - self.block_bytes));
            self.block.write(part);
            (self.block_bytes, bytes) = (self.block_bytes + part.len(), rest);
        }
    }

    fn end_block(&mut self) {
        self.done.push(std::mem::take(&mut self.block).finish());
        self.block_bytes = 0;
    }

    pub fn finish(mut self) -> Vec<u64> {
        self.end_block();
        self.done
    }
}
