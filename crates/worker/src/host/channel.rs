//! The node's end of the socket to a worker.

use crate::frame::{self, Greeting, HEADER_BYTES};
use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use rustix::process::Pid;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, mem};
use tidewater_protocol::wire::worker::{FromWorker, ToWorker};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc;

/// A record holds a thread's mail, so it can be this large.
const MAX_FRAME_BYTES: usize = 3 << 30;
/// All else is small. It matters because lists take far more room decoded than sent.
const MAX_BESIDE_RECORD_BYTES: usize = 8 << 20;
const READ_BYTES: usize = 16 << 10;
/// A buffer that grew past this is freed after use.
const KEEP_BYTES: usize = 1 << 20;

pub(super) fn open(
    socket: std::os::unix::net::UnixStream,
    pid: Pid,
    greeting: &Greeting,
) -> io::Result<(Sender, Receiver)> {
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, KEEP_BYTES)?;
    let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
    let (bell, rung) = mpsc::channel(1);
    let sender = Sender { queue: Arc::default(), bell };
    sender.push(greeting);
    tokio::spawn(write_out(sender.queue.clone(), rung, writer));
    Ok((sender, Receiver { pid, socket: Some(reader), buffer: BytesMut::new() }))
}

/// Queues messages for a worker. The owner bounds the queue, by [`Sender::backlog_bytes`].
#[derive(Clone, Debug)]
pub struct Sender {
    queue: Arc<Queue>,
    bell: mpsc::Sender<()>,
}

#[derive(Debug, Default)]
struct Queue {
    frames: Mutex<Vec<u8>>,
    backlog_bytes: AtomicUsize,
}

impl Sender {
    /// Never blocks. What is sent to a dead worker is dropped.
    pub fn send(&self, message: ToWorker) {
        self.push(&message);
    }

    /// Whether the worker has been found dead.
    pub fn is_closed(&self) -> bool {
        self.bell.is_closed()
    }

    /// What has been sent but has not yet entered the socket.
    pub fn backlog_bytes(&self) -> u64 {
        self.queue.backlog_bytes.load(Relaxed) as u64
    }

    fn push(&self, message: &impl serde::Serialize) {
        if self.bell.is_closed() {
            return;
        }
        let mut frames = self.queue.frames.lock();
        let before = frames.len();
        frame::append(&mut frames, message);
        self.queue.backlog_bytes.fetch_add(frames.len() - before, Relaxed);
        // If it is full, it has been rung already.
        let _ = self.bell.try_send(());
    }
}

async fn write_out(queue: Arc<Queue>, mut rung: mpsc::Receiver<()>, mut socket: OwnedWriteHalf) {
    let mut batch = Vec::new();
    while rung.recv().await.is_some() {
        mem::swap(&mut batch, &mut queue.frames.lock());
        for piece in batch.chunks(KEEP_BYTES) {
            if socket.write_all(piece).await.is_err() {
                return;
            }
            queue.backlog_bytes.fetch_sub(piece.len(), Relaxed);
        }
        batch.clear();
        batch.shrink_to(KEEP_BYTES);
    }
    // Closing this half would end the worker, which is for its handle to decide.
    socket.forget();
}

#[derive(Debug)]
pub struct Receiver {
    pid: Pid,
    socket: Option<OwnedReadHalf>,
    buffer: BytesMut,
}

impl Receiver {
    /// `None`, for good, once the worker is dead or has talked garbage. Safe to cancel.
    pub async fn recv(&mut self) -> Option<FromWorker> {
        let message = self.next().await;
        if message.is_none() {
            *self = Self { pid: self.pid, socket: None, buffer: BytesMut::new() };
        }
        message
    }

    /// A worker holds a frame until it has written all of it. So at its start, a frame that is
    /// larger than the worker could only be meant to fill the node.
    fn is_bluffing(&self, len: usize) -> bool {
        len > 8 * MAX_BESIDE_RECORD_BYTES
            && self.buffer.len() < MAX_BESIDE_RECORD_BYTES
            && len as u64 > super::footprint_bytes(self.pid)
    }

    async fn next(&mut self) -> Option<FromWorker> {
        // A worker that never stops talking must not keep the node's other tasks from running.
        tokio::task::coop::consume_budget().await;
        loop {
            let len = frame::body_len(&self.buffer).unwrap_or(0);
            if len > MAX_FRAME_BYTES || self.is_bluffing(len) {
                return None;
            }
            if let Some(body) = self.buffer.get(HEADER_BYTES..HEADER_BYTES + len) {
                let message = decode(body);
                self.buffer.advance(HEADER_BYTES + len);
                if len > KEEP_BYTES {
                    self.buffer = self.buffer[..].into();
                }
                return message;
            }
            // Grows with what has arrived, not with what the header claims.
            self.buffer.reserve(len.clamp(READ_BYTES, KEEP_BYTES / 4));
            if self.socket.as_mut()?.read_buf(&mut self.buffer).await.ok()? == 0 {
                return None;
            }
        }
    }
}

fn decode(body: &[u8]) -> Option<FromWorker> {
    if body.len() > MAX_BESIDE_RECORD_BYTES {
        // How `FromWorker::Thread(_, Event::Frozen(Capture { record, .. }))` starts.
        let (head, rest) = postcard::take_from_bytes::<(u32, u64, u32, &[u8])>(body).ok()?;
        if !matches!(head, (0, _, 2, _)) || rest.len() > MAX_BESIDE_RECORD_BYTES {
            return None;
        }
    }
    postcard::from_bytes(body).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;
    use tidewater_model::{Extent, ThreadId};
    use tidewater_protocol::wire::worker::{Capture, Event};

    fn accepts(record_bytes: usize, extents: usize) -> bool {
        let capture = Capture {
            record: Bytes::from(vec![0; record_bytes]),
            log_end: 0,
            unused: vec![Extent { base: 0, len: 0 }; extents],
            exited: false,
        };
        let message = FromWorker::Thread(ThreadId(7), Event::Frozen(capture));
        decode(&postcard::to_stdvec(&message).unwrap()).is_some()
    }

    #[test]
    fn only_a_record_may_make_a_frame_large() {
        assert!(accepts(2 * MAX_BESIDE_RECORD_BYTES, 3));
        assert!(!accepts(3, MAX_BESIDE_RECORD_BYTES));
    }
}
