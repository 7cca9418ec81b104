//! One connection to another worker. Nothing here blocks, and any error means that it is over.
//!
//! If both workers have mapped the link's [`Rings`], frames go that way, unencrypted. The socket then
//! carries only greetings and bells, and its end is still the link's.

use super::cipher::{Cipher, Frame, LARGEST_FRAME_BYTES, Plain, Sealer};
use super::ring::Rings;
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
/// Gathering writes of this length saves less than it costs to wake the thread that would do it.
const LONG_BYTES: usize = 32 << 10;
const READ_BYTES: usize = 2 * LARGEST_FRAME_BYTES;
/// More than a stream's window holds. Beyond it mail is dropped, and its senders repeat it.
const MOST_QUEUED_FRAMES: usize = 1 << 15;

pub struct Link {
    pub id: LinkId,
    pub socket: OwnedFd,
    pub rings: Option<Rings>,
    pub is_dialler: bool,
    /// The other worker has been heard from, so it has its end.
    pub is_ready: AtomicBool,
    /// How many small writes have followed each other closely, with nothing heard in between.
    pub burst: AtomicU32,
    pub outgoing: Mutex<Outgoing>,
    incoming: Mutex<(Reader<Cipher>, Reader<Plain>)>,
}

pub struct Outgoing {
    to_socket: Writer<Cipher>,
    to_ring: Writer<Plain>,
    pub blocked: Option<Full>,
}

/// What a link is being watched for room in.
#[derive(Clone, Copy, PartialEq)]
pub enum Full {
    Socket,
    /// A bell will come.
    Ring,
}

impl Link {
    pub fn new(
        id: LinkId,
        (socket, rings): (OwnedFd, Option<Rings>),
        secret: &[u8; 32],
        is_dialler: bool,
    ) -> Self {
        let (is_ready, burst) = Default::default();
        let to_socket = Writer::new(Cipher::new(secret, is_dialler));
        let outgoing = Outgoing { to_socket, to_ring: Writer::new(Plain), blocked: None }.into();
        let incoming = (Reader::new(Cipher::new(secret, !is_dialler)), Reader::new(Plain)).into();
        Self { id, socket, rings, is_dialler, is_ready, burst, outgoing, incoming }
    }

    pub fn queue(&self, frame: Frame) {
        if matches!(&frame, Frame::Mail(packet) if packet.body.len() >= LONG_BYTES) {
            self.burst.store(0, Relaxed);
        }
        let mut outgoing = self.outgoing.lock();
        let queue = match frame != Frame::Hello && self.rings.as_ref().is_some_and(Rings::has_peer)
        {
            true => &mut outgoing.to_ring.queue,
            false => &mut outgoing.to_socket.queue,
        };
        if queue.len() < MOST_QUEUED_FRAMES {
            queue.push_back(frame);
        }
    }

    /// Reads once, and gives each frame to `take`. Callers that overlap leave it to the first.
    pub fn read(&self, is_socket_readable: bool, mut take: impl FnMut(Frame)) -> io::Result<()> {
        let Some(mut incoming) = self.incoming.try_lock() else { return Ok(()) };
        let (from_socket, from_ring) = &mut *incoming;
        if is_socket_readable {
            match rustix::io::read(&self.socket, rustix::buffer::spare_capacity(from_socket.room()))
            {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(_) | Err(Errno::AGAIN | Errno::INTR) => self.burst.store(0, Relaxed),
                Err(error) => return Err(error.into()),
            }
            from_socket.open_frames(&mut take)?;
        }
        let Some(rings) = self.rings.as_ref().filter(|it| it.has_bytes()) else { return Ok(()) };
        rings.read(from_ring.room());
        self.burst.store(0, Relaxed);
        from_ring.open_frames(take)
    }
}

impl Outgoing {
    /// Writes what the link will take, and says what held up the rest.
    pub fn flush(&mut self, link: &Link) -> io::Result<Option<Full>> {
        let mut full = None;
        if let Some(rings) = &link.rings {
            full = (!self.to_ring.flush(|bytes| Ok(rings.write(bytes)))?).then_some(Full::Ring);
            if rings.take_owed_bell() && self.to_socket.queue.is_empty() {
                self.to_socket.queue.push_back(Frame::Bell);
            }
        }
        let is_done = self.to_socket.flush(|bytes| {
            match rustix::io::retry_on_intr(|| {
                rustix::net::send(&link.socket, bytes, SendFlags::NOSIGNAL)
            }) {
                Err(Errno::AGAIN) => Ok(0),
                other => Ok(other?),
            }
        })?;
        Ok(if is_done { full } else { Some(Full::Socket) })
    }
}

struct Writer<S> {
    sealer: S,
    /// Their bodies are shared with the senders' mailboxes, where they are accounted for.
    queue: VecDeque<Frame>,
    batch: Vec<u8>,
    written: usize,
}

impl<S: Sealer> Writer<S> {
    fn new(sealer: S) -> Self {
        Self { sealer, queue: VecDeque::new(), batch: Vec::new(), written: 0 }
    }

    /// Goes on until `write` takes nothing, and returns whether everything has gone.
    fn flush(&mut self, write: impl Fn(&[u8]) -> io::Result<usize>) -> io::Result<bool> {
        loop {
            if self.written == self.batch.len() {
                self.batch.clear();
                self.written = 0;
                while self.batch.len() < BATCH_BYTES
                    && let Some(frame) = self.queue.pop_front()
                {
                    self.sealer.seal(&frame, &mut self.batch)?;
                }
            }
            if self.batch.is_empty() {
                self.queue.shrink_to(64);
                return Ok(true);
            }
            match write(&self.batch[self.written..])? {
                0 => return Ok(false),
                written => self.written += written,
            }
        }
    }
}

struct Reader<S> {
    sealer: S,
    /// The start of a frame.
    unread: Vec<u8>,
}

impl<S: Sealer> Reader<S> {
    fn new(sealer: S) -> Self {
        Self { sealer, unread: Vec::new() }
    }

    fn room(&mut self) -> &mut Vec<u8> {
        self.unread.reserve_exact(READ_BYTES.saturating_sub(self.unread.len()));
        &mut self.unread
    }

    fn open_frames(&mut self, mut take: impl FnMut(Frame)) -> io::Result<()> {
        let mut used = 0;
        while let Some((frame, len)) = self.sealer.open(&mut self.unread[used..])? {
            used += len;
            take(frame);
        }
        self.unread.drain(..used);
        Ok(())
    }
}
