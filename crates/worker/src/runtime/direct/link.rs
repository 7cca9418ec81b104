//! One connection to another worker. Nothing here blocks, and any error means that it is over.

use super::cipher::{Cipher, Frame, LARGEST_FRAME_BYTES};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::SendFlags;
use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use tidewater_protocol::wire::worker::LinkId;

/// Frames are encrypted this much at a time, so that they are still in the cache when they are
/// written, and so that the peer can work on one batch while the next is prepared.
const BATCH_BYTES: usize = 120 << 10;
const READ_BYTES: usize = 2 * LARGEST_FRAME_BYTES;
/// More than a stream's window holds. Beyond it mail is dropped, and its senders repeat it.
const MOST_QUEUED_FRAMES: usize = 1 << 15;

pub struct Link {
    pub id: LinkId,
    pub socket: OwnedFd,
    pub is_dialler: bool,
    /// The other worker has been heard from, so it has its end.
    pub is_ready: AtomicBool,
    /// How many small writes have followed each other closely, with nothing heard in between.
    pub burst: AtomicU32,
    pub outgoing: Mutex<Outgoing>,
    incoming: Mutex<Incoming>,
}

pub struct Outgoing {
    cipher: Cipher,
    /// Their bodies are shared with the senders' mailboxes, where they are accounted for.
    queue: VecDeque<Frame>,
    batch: Vec<u8>,
    written: usize,
    /// The socket is being watched for room.
    pub is_blocked: bool,
}

struct Incoming {
    cipher: Cipher,
    /// The start of a frame.
    unread: Vec<u8>,
}

impl Link {
    pub fn new(id: LinkId, socket: OwnedFd, secret: &[u8; 32], is_dialler: bool) -> Self {
        let (queue, batch, unread, is_ready, burst) = Default::default();
        let cipher = Cipher::new(secret, is_dialler);
        let outgoing = Mutex::new(Outgoing { cipher, queue, batch, written: 0, is_blocked: false });
        let incoming = Mutex::new(Incoming { cipher: Cipher::new(secret, !is_dialler), unread });
        Self { id, socket, is_dialler, is_ready, burst, outgoing, incoming }
    }

    pub fn queue(&self, frame: Frame) {
        let queue = &mut self.outgoing.lock().queue;
        if queue.len() < MOST_QUEUED_FRAMES {
            queue.push_back(frame);
        }
    }

    /// Reads once, and gives each frame to `take`. Callers that overlap leave it to the first.
    pub fn read(&self, mut take: impl FnMut(Frame)) -> io::Result<()> {
        let Some(mut incoming) = self.incoming.try_lock() else { return Ok(()) };
        let Incoming { cipher, unread } = &mut *incoming;
        unread.reserve_exact(READ_BYTES.saturating_sub(unread.len()));
        match rustix::io::read(&self.socket, rustix::buffer::spare_capacity(unread)) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        self.burst.store(0, Relaxed);
        let mut used = 0;
        while let Some((frame, len)) = cipher.open(&mut unread[used..])? {
            used += len;
            take(frame);
        }
        unread.drain(..used);
        Ok(())
    }
}

impl Outgoing {
    /// Writes what the socket will take, and returns whether that was everything.
    pub fn flush(&mut self, socket: &OwnedFd) -> io::Result<bool> {
        loop {
            if self.written == self.batch.len() {
                self.batch.clear();
                self.written = 0;
                while self.batch.len() < BATCH_BYTES
                    && let Some(frame) = self.queue.pop_front()
                {
                    self.cipher.seal(&frame, &mut self.batch)?;
                }
            }
            if self.batch.is_empty() {
                self.queue.shrink_to(64);
                return Ok(true);
            }
            match rustix::net::send(socket, &self.batch[self.written..], SendFlags::NOSIGNAL) {
                Ok(written) => self.written += written,
                Err(Errno::AGAIN) => return Ok(false),
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}
