//! A bulk stream and its two halves.
//!
//! Each byte is copied once on each side, between the caller's buffer and the one in which it is
//! encrypted or decrypted.

use super::connection::{Connection, Socket};
use super::tether::Tether;
use super::{Flow, Hurry, Streams, Urge};
use crate::Identity;
use crate::error::invalid_data;
use crate::tls::{Draft, Opener, Sealer};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// Large enough to make system calls cheap, and small enough to stay in a core's own cache.
const WRITE_BYTES: usize = 256 << 10;

/// A blocking byte stream in each direction.
///
/// A peer that is dead, paused or cut off fails reads and writes within about three seconds.
/// A peer that is merely slow never does.
pub struct BulkStream {
    writer: BulkWriter,
    reader: BulkReader,
}

/// What the halves share. When both are gone it decides what becomes of the connection.
struct Shared {
    streams: Arc<Streams>,
    tether: Arc<Tether>,
    socket: Arc<Socket>,
    flow: Flow,
    /// Left by a writer that finished.
    sealer: Mutex<Option<Sealer>>,
    /// Left by the reader, with whether it saw the peer finish.
    opener: Mutex<Option<(Opener, bool)>>,
}

impl Shared {
    /// Blocks until the kernel has taken all of `wire`.
    fn transmit(&self, wire: &[u8], is_paced: bool) -> io::Result<()> {
        let Self { tether, socket, .. } = self;
        let outcome = match is_paced {
            true => socket.valve.pass(&socket.tcp, wire, || tether.ask_for_rate(socket, self.flow)),
            false => (&socket.tcp).write_all(wire),
        };
        socket.check().and(outcome)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.streams.open_count.fetch_sub(1, Relaxed);
        if let Some(sealer) = self.sealer.get_mut().take()
            && let Some((opener, peer_finished)) = self.opener.get_mut().take()
            && self.socket.check().is_ok()
        {
            let connection = Connection { socket: self.socket.clone(), sealer, opener };
            self.streams.recycle(self.tether.clone(), connection, peer_finished);
        }
    }
}

impl BulkStream {
    pub(super) fn new(
        streams: Arc<Streams>,
        tether: Arc<Tether>,
        Connection { socket, sealer, opener }: Connection,
        flow: Flow,
    ) -> Self {
        let (left_sealer, left_opener) = Default::default();
        let is_paced = tether.is_paced();
        streams.open_count.fetch_add(1, Relaxed);
        let shared =
            Shared { streams, tether, socket, flow, sealer: left_sealer, opener: left_opener };
        let shared = Arc::new(shared);
        let reader = BulkReader { shared: shared.clone(), opener: Some(opener), ended: false };
        let writer =
            BulkWriter { shared, sealer: Some(sealer), wire: Vec::new(), draft: None, is_paced };
        Self { writer, reader }
    }

    /// Sends the record that starts a stream.
    pub(super) fn announce(&mut self) -> io::Result<()> {
        self.writer.write_all(&postcard::to_stdvec(&self.flow()).map_err(invalid_data)?)?;
        self.writer.flush()
    }

    pub fn flow(&self) -> Flow {
        self.writer.shared.flow
    }

    pub fn peer(&self) -> &Identity {
        &self.writer.shared.socket.peer
    }

    pub fn abort_handle(&self) -> Abort {
        self.writer.abort_handle()
    }

    pub fn split(self) -> (BulkWriter, BulkReader) {
        (self.writer, self.reader)
    }

    /// See [`BulkWriter::finish`].
    pub fn finish(self) -> io::Result<()> {
        self.writer.finish()
    }
}

/// Breaks a stream from any thread. It does nothing once both halves are gone.
#[derive(Clone)]
pub struct Abort(Weak<Shared>);

impl Abort {
    pub fn abort(&self) {
        if let Some(shared) = self.0.upgrade() {
            shared.socket.break_off(io::ErrorKind::ConnectionAborted, "the stream was aborted");
        }
    }
}

/// Buffers what it is given: nothing is sure to leave before a flush.
///
/// Dropping it unfinished loses what was not flushed, and fails the peer's next read after that.
pub struct BulkWriter {
    shared: Arc<Shared>,
    /// Gone once finished.
    sealer: Option<Sealer>,
    wire: Vec<u8>,
    draft: Option<Draft>,
    is_paced: bool,
}

impl BulkWriter {
    /// Writes a message, for [`BulkReader::recv`].
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(invalid_data)?;
        // A thread's record holds its mail, so it can be far larger than any notice.
        let length = u32::try_from(bytes.len()).map_err(|_| {
            invalid_data(format!("a message of {} bytes is over the limit of 4 GiB", bytes.len()))
        })?;
        self.write_all(&length.to_le_bytes())?;
        self.write_all(&bytes)
    }

    pub fn write_all(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let draft = self.draft.get_or_insert_with(|| Draft::begin(&mut self.wire));
            let room = draft.room(&self.wire);
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            self.wire.extend_from_slice(now);
            bytes = later;
            if now.len() == room {
                self.seal();
                if self.wire.len() >= WRITE_BYTES {
                    self.flush()?;
                }
            }
        }
        Ok(())
    }

    /// It counts only while the stream is paced, and never against another tenant.
    pub fn set_urge(&self, mut urge: Urge) {
        // Each change is bargained over, so only the first few bits are kept.
        let fine_bits = urge.backlog_bytes.checked_ilog2().unwrap_or(0).saturating_sub(2);
        urge.backlog_bytes = urge.backlog_bytes >> fine_bits << fine_bits;
        self.shared.socket.urge.lock().0 = urge;
    }

    /// The stream is hurried from when `hurry` is raised.
    pub fn hurry_on(&self, hurry: Hurry) {
        self.shared.socket.urge.lock().1 = hurry;
    }

    pub(crate) fn stop_pacing(&mut self) {
        self.is_paced = false;
    }

    pub(crate) fn socket(&self) -> Arc<Socket> {
        self.shared.socket.clone()
    }

    /// Hands everything written to the kernel.
    pub fn flush(&mut self) -> io::Result<()> {
        self.seal();
        let outcome = self.shared.transmit(&self.wire, self.is_paced);
        self.wire.clear();
        outcome
    }

    /// Flushes and ends this direction, without waiting for the peer. The connection is used again
    /// once both ends have finished and dropped their readers.
    pub fn finish(mut self) -> io::Result<()> {
        self.seal();
        self.draft = Some(Draft::begin(&mut self.wire));
        self.flush()?;
        *self.shared.socket.urge.lock() = Default::default();
        *self.shared.sealer.lock() = self.sealer.take();
        Ok(())
    }

    pub fn abort_handle(&self) -> Abort {
        Abort(Arc::downgrade(&self.shared))
    }

    fn seal(&mut self) {
        if let (Some(draft), Some(sealer)) = (self.draft.take(), &mut self.sealer) {
            sealer.seal(draft, &mut self.wire);
        }
    }
}

impl Write for BulkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.flush()
    }
}

impl Drop for BulkWriter {
    fn drop(&mut self) {
        if self.sealer.is_some() {
            let _ = self.shared.socket.tcp.shutdown(Shutdown::Write);
        }
    }
}

pub struct BulkReader {
    shared: Arc<Shared>,
    /// Taken only on drop.
    opener: Option<Opener>,
    ended: bool,
}

impl BulkReader {
    /// Reads a message that [`BulkWriter::send`] wrote.
    pub fn recv<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        // Zeroed memory is not resident until it is written, so a false length costs nothing.
        let mut bytes = vec![0; length];
        self.read_exact(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(invalid_data)
    }

    /// Fails with `UnexpectedEof` if the peer finishes or closes first.
    pub fn read_exact(&mut self, mut into: &mut [u8]) -> io::Result<()> {
        while !into.is_empty() {
            match self.read_some(into.len(), into)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => into = &mut into[bytes..],
            }
        }
        Ok(())
    }

    /// Waits for the next byte, and says whether the peer finished instead.
    pub fn at_end(&mut self) -> io::Result<bool> {
        Ok(self.fill(1)?.plaintext().is_empty())
    }

    pub fn abort_handle(&self) -> Abort {
        Abort(Arc::downgrade(&self.shared))
    }

    fn read_some(&mut self, needed_bytes: usize, into: &mut [u8]) -> io::Result<usize> {
        let opener = self.fill(needed_bytes)?;
        let bytes = opener.plaintext().read(into)?;
        opener.consume(bytes);
        Ok(bytes)
    }

    /// Leaves the opener with no plaintext only if the peer has finished.
    fn fill(&mut self, needed_bytes: usize) -> io::Result<&mut Opener> {
        let socket = &self.shared.socket;
        let opener = self.opener.as_mut().expect("taken only on drop");
        socket.check()?;
        if !self.ended && opener.plaintext().is_empty() {
            let forged = |error: &io::Error| socket.break_off(error.kind(), &error.to_string());
            while !opener.open_next().inspect_err(forged)? {
                socket.receive(opener, needed_bytes)?;
            }
            self.ended = opener.plaintext().is_empty();
        }
        Ok(opener)
    }
}

impl Read for BulkReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.read_some(1, into)
    }
}

impl Drop for BulkReader {
    fn drop(&mut self) {
        *self.shared.opener.lock() = self.opener.take().map(|opener| (opener, self.ended));
    }
}
