//! A node's end of the socket over which a worker asks for [late files](crate::late_files).

use crate::checksums::BLOCK_BYTES;
use crate::frame::{self, HEADER_BYTES};
use crate::kernel::descriptors;
use crate::late_files::{LateAnswer, LateRequest};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs::File, io};
use tidewater_model::late::{LONGEST_PATH_BYTES, LateFile};
use tokio::io::Interest;
use tokio::net::UnixStream;

const LONGEST_REQUEST_BYTES: usize = LONGEST_PATH_BYTES + 8;

/// What a worker needs to ask for them.
#[derive(Debug)]
pub struct LateSetup {
    pub(super) socket: std::os::unix::net::UnixStream,
    pub(super) code_bytes: Arc<AtomicU64>,
}

pub struct LateChannel {
    socket: UnixStream,
    /// The code that the worker has been told of. With no userfaultfd it may hold all that for good.
    code_bytes: Arc<AtomicU64>,
}

impl LateChannel {
    pub fn open() -> io::Result<(LateSetup, Self)> {
        let (ours, socket) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let this = Self { socket: UnixStream::from_std(ours)?, code_bytes: Arc::default() };
        Ok((LateSetup { socket, code_bytes: this.code_bytes.clone() }, this))
    }

    /// To be called once for each file, before the worker hears of it.
    pub fn note_file(&self, file: &LateFile) {
        let bytes = u64::from(file.is_code) * file.bytes.next_multiple_of(BLOCK_BYTES as u64);
        self.code_bytes.fetch_add(bytes, Relaxed);
    }

    pub async fn receive(&self) -> io::Result<LateRequest> {
        let mut header = [0; HEADER_BYTES];
        self.read_exact(&mut header).await?;
        let len = frame::body_len(&header).filter(|&len| len <= LONGEST_REQUEST_BYTES);
        let mut body = vec![0; len.ok_or(io::ErrorKind::InvalidData)?];
        self.read_exact(&mut body).await?;
        postcard::from_bytes(&body).map_err(io::Error::other)
    }

    /// One byte carries the descriptor, if there is one, and the frame follows.
    pub async fn send(&self, answer: &LateAnswer, file: Option<&File>) -> io::Result<()> {
        let files = Vec::from_iter(file.map(AsFd::as_fd));
        self.socket
            .async_io(Interest::WRITABLE, || descriptors::send(&self.socket, &files))
            .await?;
        let (mut buffer, mut done) = (Vec::new(), 0);
        frame::append(&mut buffer, answer);
        while done < buffer.len() {
            let write = || Ok(rustix::io::write(&self.socket, &buffer[done..])?);
            done += self.socket.async_io(Interest::WRITABLE, write).await?;
        }
        Ok(())
    }

    async fn read_exact(&self, mut target: &mut [u8]) -> io::Result<()> {
        while !target.is_empty() {
            let read = || Ok(rustix::io::read(&self.socket, &mut *target)?);
            match self.socket.async_io(Interest::READABLE, read).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                len => target = &mut target[len..],
            }
        }
        Ok(())
    }
}
