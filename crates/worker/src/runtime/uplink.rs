//! What the worker has to say to its node. Any kernel thread may queue or write, and none waits
//! for the node.
//!
//! Events are bounded by each thread's own limits. Mail is dropped when the node falls far behind,
//! and its senders repeat it.

use crate::frame;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use std::io::{self, ErrorKind, Write};
use std::os::{fd::OwnedFd, unix::net::UnixStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{iter, mem};
use tidewater_protocol::wire::worker::{FromWorker, Packet};

const MOST_QUEUED_BYTES: usize = 256 << 20;
const PACKETS_PER_FRAME: usize = 32;
/// A buffer that grew past this is cut back after use.
pub const KEEP_BYTES: usize = 1 << 20;

pub struct Uplink {
    pub socket: UnixStream,
    /// Wakes the control thread.
    pub bell: OwnedFd,
    rung: AtomicBool,
    queued: Mutex<Vec<u8>>,
    /// The batch that is being written, and how much of it has been.
    writing: Mutex<(Vec<u8>, usize)>,
}

impl Uplink {
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, KEEP_BYTES)?;
        let bell = eventfd(0, EventfdFlags::NONBLOCK)?;
        Ok(Self {
            socket,
            bell,
            rung: false.into(),
            queued: Mutex::default(),
            writing: Mutex::default(),
        })
    }

    pub fn push(&self, message: &FromWorker) {
        frame::append(&mut self.queued.lock(), message);
    }

    pub fn push_mail(&self, packets: Vec<Packet>) {
        let (mut queued, mut packets) = (self.queued.lock(), packets.into_iter().peekable());
        let frames = iter::from_fn(|| {
            packets.peek()?;
            Some(FromWorker::Mail(packets.by_ref().take(PACKETS_PER_FRAME).collect()))
        });
        if queued.len() < MOST_QUEUED_BYTES {
            frames.for_each(|mail| frame::append(&mut queued, &mail));
        }
    }

    /// Writes what the socket will take now, and returns whether that was everything.
    pub fn flush(&self) -> bool {
        let mut writing = self.writing.lock();
        let (batch, done) = &mut *writing;
        if batch.is_empty() {
            mem::swap(batch, &mut self.queued.lock());
        }
        if *done < batch.len() {
            match (&self.socket).write(&batch[*done..]) {
                Ok(written) => *done += written,
                Err(error)
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(_) => super::control::node_is_gone(),
            }
        }
        if *done < batch.len() {
            return false;
        }
        batch.clear();
        *done = 0;
        batch.shrink_to(KEEP_BYTES);
        self.queued.lock().is_empty()
    }

    pub fn ring_control(&self) {
        if !self.rung.swap(true, SeqCst) {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("the bell's count is small");
        }
    }

    /// The control thread has woken, and will look at everything before it sleeps again.
    pub fn answer_bell(&self) {
        let _ = rustix::io::read(&self.bell, &mut [0; 8]);
        self.rung.store(false, SeqCst);
    }
}
