//! The node's end of the socket to a worker.
//!
//! The thread that uses it also renews the node's lease, and a record can be gigabytes. So its parts
//! are never copied into the queue, and other tasks have a turn between them.

use crate::chute::Putter;
use crate::frame::{self, Greeting, HEADER_BYTES};
use crate::shared_page::SharedPage;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use std::os::{fd::AsFd, fd::AsRawFd, fd::OwnedFd, unix::net::UnixStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, io::Write, mem};
use tidewater_protocol::wire::chunks::ChunkCommand;
use tidewater_protocol::wire::worker::{Command, FromWorker, ToWorker};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::sync::mpsc;

/// It matters because lists take far more room decoded than sent.
const MAX_FRAME_BYTES: usize = 8 << 20;
const READ_BYTES: usize = 16 << 10;
/// A buffer that grew past this is freed after use.
const KEEP_BYTES: usize = 1 << 20;
/// Less than this takes no time to copy.
const CARGO_BYTES: usize = 64 << 10;

pub(super) fn open(
    socket: UnixStream,
    greeting: &Greeting,
    (page, doorbell): (Arc<SharedPage>, OwnedFd),
    backlogs: Backlogs,
) -> io::Result<(Sender, Receiver)> {
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, KEEP_BYTES)?;
    let (bell, rung) = mpsc::channel(1);
    let queue = Queue { pending: Mutex::default(), backlog_bytes: AtomicUsize::new(0), backlogs };
    let sender = Sender { queue: Arc::new(queue), bell, page, doorbell: doorbell.into() };
    let mut frames = Vec::new();
    frame::append(&mut frames, greeting);
    sender.announce(frames.len());
    sender.queue.pending.lock().frames = frames;
    tokio::spawn(write_out(sender.queue.clone(), rung, socket.try_clone()?));
    // Watching for room as well would wake the node each time that the worker read.
    let socket = Some(watch(socket, Interest::READABLE)?);
    Ok((sender, Receiver { socket, buffer: Vec::new(), used: 0 }))
}

fn watch<T: AsFd + AsRawFd>(socket: T, interest: Interest) -> io::Result<AsyncFd<T>> {
    // SAFETY: a value that is `AsFd` keeps its descriptor open, and nobody else has this one.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

/// Queues messages for a worker. The owner bounds the queue, by [`Sender::backlog_bytes`].
#[derive(Clone, Debug)]
pub struct Sender {
    queue: Arc<Queue>,
    bell: mpsc::Sender<()>,
    page: Arc<SharedPage>,
    doorbell: Arc<OwnedFd>,
}

/// The sum of several workers' backlogs.
#[derive(Clone, Debug, Default)]
pub struct Backlogs(Arc<AtomicUsize>);

impl Backlogs {
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed) as u64
    }
}

#[derive(Debug)]
struct Queue {
    pending: Mutex<Pending>,
    backlog_bytes: AtomicUsize,
    backlogs: Backlogs,
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.backlogs.0.fetch_sub(*self.backlog_bytes.get_mut(), Relaxed);
    }
}

#[derive(Debug, Default)]
struct Pending {
    frames: Vec<u8>,
    /// What was left out of `frames`, and where.
    cargo: Vec<(usize, Bytes)>,
    putter: Putter,
}

impl Sender {
    /// Never blocks. What is sent to a dead worker is dropped.
    pub fn send(&self, message: ToWorker) {
        if self.bell.is_closed() {
            return;
        }
        let (pending, chute) = (&mut *self.queue.pending.lock(), &self.page.chute);
        let start = pending.frames.len();
        let mut left_out_bytes = 0;
        match cargo_of(&message) {
            Some(cargo) => {
                if let Some(gap) = frame::append_around(&mut pending.frames, &message, cargo) {
                    pending.cargo.push((gap, cargo.clone()));
                    left_out_bytes = cargo.len();
                }
            }
            None => frame::append(&mut pending.frames, &message),
        }
        if matches!(message, ToWorker::Mail(_))
            && chute.put(&mut pending.putter, &pending.frames[start + HEADER_BYTES..])
        {
            pending.frames.truncate(start);
            if chute.knock(&self.doorbell) {
                return;
            }
            // The door was shut meanwhile. Any frame makes the control thread look.
            frame::append(&mut pending.frames, &ToWorker::Mail(Vec::new()));
        }
        pending.putter.frames_sent += 1;
        self.announce(pending.frames.len() - start + left_out_bytes);
    }

    /// Whether the worker has been found dead.
    pub fn is_closed(&self) -> bool {
        self.bell.is_closed()
    }

    /// What has been sent but has not yet entered the socket.
    pub fn backlog_bytes(&self) -> u64 {
        self.queue.backlog_bytes.load(Relaxed) as u64
    }

    /// The sum that this backlog is part of.
    pub fn backlogs(&self) -> &Backlogs {
        &self.queue.backlogs
    }

    fn announce(&self, bytes: usize) {
        self.queue.backlogs.0.fetch_add(bytes, Relaxed);
        self.queue.backlog_bytes.fetch_add(bytes, Relaxed);
        // If it is full, it has been rung already.
        let _ = self.bell.try_send(());
    }
}

fn cargo_of(message: &ToWorker) -> Option<&Bytes> {
    match message {
        ToWorker::Thread(
            _,
            Command::Part(bytes)
            | Command::Chunks(ChunkCommand::Loaded(_, Some(bytes)))
            | Command::Land { record: bytes, .. },
        ) => Some(bytes).filter(|bytes| bytes.len() >= CARGO_BYTES),
        _ => None,
    }
}

/// An error means that the worker is dead, which the receiver reports.
async fn write_out(
    queue: Arc<Queue>,
    mut rung: mpsc::Receiver<()>,
    socket: UnixStream,
) -> io::Result<()> {
    let mut batch = Vec::new();
    while rung.recv().await.is_some() {
        let cargo = {
            let mut pending = queue.pending.lock();
            mem::swap(&mut batch, &mut pending.frames);
            mem::take(&mut pending.cargo)
        };
        let mut done = 0;
        for (gap, bytes) in cargo {
            write_all(&queue, &socket, &batch[done..gap]).await?;
            write_all(&queue, &socket, &bytes).await?;
            done = gap;
        }
        write_all(&queue, &socket, &batch[done..]).await?;
        batch.clear();
        batch.shrink_to(KEEP_BYTES);
    }
    Ok(())
}

async fn write_all(queue: &Queue, mut socket: &UnixStream, mut rest: &[u8]) -> io::Result<()> {
    while !rest.is_empty() {
        // The kernel goes on copying for as long as the worker goes on reading.
        match socket.write(&rest[..rest.len().min(KEEP_BYTES)]) {
            Ok(written) => {
                rest = &rest[written..];
                queue.backlog_bytes.fetch_sub(written, Relaxed);
                queue.backlogs.0.fetch_sub(written, Relaxed);
                give_way(written).await;
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                drop(watch(socket.as_fd(), Interest::WRITABLE)?.writable().await?)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The runtime's own budget counts calls, however much each has copied.
async fn give_way(copied_bytes: usize) {
    if copied_bytes >= KEEP_BYTES / 4 {
        tokio::task::yield_now().await;
    } else {
        tokio::task::coop::consume_budget().await;
    }
}

#[derive(Debug)]
pub struct Receiver {
    socket: Option<AsyncFd<UnixStream>>,
    /// What has been read, and how much of that is done with.
    buffer: Vec<u8>,
    used: usize,
}

impl Receiver {
    /// `None`, for good, once the worker is dead or has talked garbage. Safe to cancel.
    pub async fn recv(&mut self) -> Option<FromWorker> {
        let message = self.next().await;
        if message.is_none() {
            *self = Self { socket: None, buffer: Vec::new(), used: 0 };
        }
        message
    }

    async fn next(&mut self) -> Option<FromWorker> {
        // A worker that never stops talking must not keep the node's other tasks from running.
        tokio::task::coop::consume_budget().await;
        loop {
            let unread = &self.buffer[self.used..];
            let len = frame::body_len(unread).unwrap_or(0);
            if len > MAX_FRAME_BYTES {
                tracing::warn!("a worker sent a frame of {len} bytes, which is over the limit");
                return None;
            }
            if let Some(body) = unread.get(HEADER_BYTES..HEADER_BYTES + len) {
                self.used += HEADER_BYTES + len;
                return postcard::from_bytes(body)
                    .inspect_err(|error| tracing::warn!("a worker sent garbage: {error}"))
                    .ok();
            }
            self.buffer.drain(..mem::take(&mut self.used));
            if len < KEEP_BYTES {
                self.buffer.shrink_to(2 * KEEP_BYTES);
            }
            // Grows with what has arrived, not with what the header claims.
            self.buffer.reserve(len.clamp(READ_BYTES, KEEP_BYTES / 4));
            let room = (self.buffer.capacity() - self.buffer.len()).min(KEEP_BYTES);
            let mut ready = self.socket.as_ref()?.readable().await.ok()?;
            match read_onto(&mut self.buffer, ready.get_inner(), room) {
                Ok(read @ 1..) if read == room => give_way(read).await,
                // A short read has emptied the socket.
                Ok(1..) | Err(Errno::AGAIN) => ready.clear_ready(),
                Ok(0) | Err(_) => return None,
            }
        }
    }
}

/// Reads at most `room` bytes, for which the buffer must have the capacity.
fn read_onto(buffer: &mut Vec<u8>, socket: &UnixStream, room: usize) -> Result<usize, Errno> {
    let read = rustix::io::read(socket, &mut buffer.spare_capacity_mut()[..room])?.0.len();
    // SAFETY: the kernel has just filled that much of the spare capacity.
    unsafe { buffer.set_len(buffer.len() + read) };
    Ok(read)
}
