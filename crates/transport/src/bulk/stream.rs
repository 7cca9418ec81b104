//! A bulk stream and its two halves.
//!
//! Each byte is copied once on each side, between the caller's buffer and the one in which it is
//! encrypted or decrypted.

use super::connection::{Connection, Io, Socket};
use super::tether::Tether;
use super::{Flow, Hurry, Streams, Urge};
use crate::Identity;
use crate::error::invalid_data;
use crate::tls::{Draft, Opener, Sealer};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Read};
use std::net::Shutdown;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// Large enough to make system calls cheap, and small enough to stay in a core's own cache.
const WRITE_BYTES: usize = 256 << 10;

/// A byte stream in each direction. It must stay within the life of the first runtime that it waits on.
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
    io: Io,
    flow: Flow,
    /// Left by a writer that finished.
    sealer: Mutex<Option<Sealer>>,
    /// Left by the reader, with whether it saw the peer finish.
    opener: Mutex<Option<(Opener, bool)>>,
}

impl Shared {
    /// Returns once the kernel has taken all of `wire`.
    async fn transmit(&self, wire: &[u8], is_paced: bool) -> io::Result<()> {
        let (tether, socket) = (&self.tether, &self.io.socket);
        let outcome = if is_paced && !wire.is_empty() {
            let ask = || tether.ask_for_rate(socket, self.flow);
            let passage = socket.valve.admit(wire.len(), ask).await;
            self.io.send(wire, passage.burst_bytes).await
        } else {
            self.io.send(wire, None).await
        };
        socket.check().and(outcome)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.streams.open_count.fetch_sub(1, Relaxed);
        if let Some(sealer) = self.sealer.get_mut().take()
            && let Some((opener, peer_finished)) = self.opener.get_mut().take()
            && self.io.socket.check().is_ok()
        {
            let connection = Connection { socket: self.io.socket.clone(), sealer, opener };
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
        let shared = Shared {
            streams,
            tether,
            io: Io::new(socket),
            flow,
            sealer: left_sealer,
            opener: left_opener,
        };
        let shared = Arc::new(shared);
        let reader = BulkReader { shared: shared.clone(), opener: Some(opener), ended: false };
        let writer =
            BulkWriter { shared, sealer: Some(sealer), wire: Vec::new(), draft: None, is_paced };
        Self { writer, reader }
    }

    /// Sends the record that starts a stream.
    pub(super) async fn announce(&mut self) -> io::Result<()> {
        self.writer.write_all(&postcard::to_stdvec(&self.flow()).map_err(invalid_data)?).await?;
        self.writer.flush().await
    }

    pub fn flow(&self) -> Flow {
        self.writer.shared.flow
    }

    pub fn peer(&self) -> &Identity {
        &self.writer.shared.io.socket.peer
    }

    pub fn abort_handle(&self) -> Abort {
        self.writer.abort_handle()
    }

    pub fn split(self) -> (BulkWriter, BulkReader) {
        (self.writer, self.reader)
    }

    /// See [`BulkWriter::finish`].
    pub async fn finish(self) -> io::Result<()> {
        self.writer.finish().await
    }
}

/// Breaks a stream from any thread. It does nothing once both halves are gone.
#[derive(Clone)]
pub struct Abort(Weak<Shared>);

impl Abort {
    pub fn abort(&self) {
        if let Some(shared) = self.0.upgrade() {
            shared.io.socket.break_off(io::ErrorKind::ConnectionAborted, "the stream was aborted");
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
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(invalid_data)?;
        // A thread's record holds its mail, so it can be far larger than any notice.
        let length = u32::try_from(bytes.len()).map_err(|_| {
            invalid_data(format!("a message of {} bytes is over the limit of 4 GiB", bytes.len()))
        })?;
        self.write_all(&length.to_le_bytes()).await?;
        self.write_all(&bytes).await
    }

    pub async fn write_all(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let draft = self.draft.get_or_insert_with(|| Draft::begin(&mut self.wire));
            let room = draft.room(&self.wire);
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            self.wire.extend_from_slice(now);
            bytes = later;
            if now.len() == room {
                self.seal();
                if self.wire.len() >= WRITE_BYTES {
                    self.flush().await?;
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
        self.shared.io.socket.urge.lock().0 = urge;
    }

    /// The stream is hurried from when `hurry` is raised.
    pub fn hurry_on(&self, hurry: Hurry) {
        self.shared.io.socket.urge.lock().1 = hurry;
    }

    pub(crate) fn stop_pacing(&mut self) {
        self.is_paced = false;
    }

    pub(crate) fn socket(&self) -> Arc<Socket> {
        self.shared.io.socket.clone()
    }

    /// Hands everything written to the kernel.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.seal();
        let outcome = self.shared.transmit(&self.wire, self.is_paced).await;
        self.wire.clear();
        outcome
    }

    /// Flushes and ends this direction, without waiting for the peer. The connection is used again
    /// once both ends have finished and dropped their readers.
    pub async fn finish(mut self) -> io::Result<()> {
        self.seal();
        self.draft = Some(Draft::begin(&mut self.wire));
        self.flush().await?;
        *self.shared.io.socket.urge.lock() = Default::default();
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

impl Drop for BulkWriter {
    fn drop(&mut self) {
        if self.sealer.is_some() {
            let _ = self.shared.io.socket.tcp.shutdown(Shutdown::Write);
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
    pub async fn recv<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.read_exact(&mut length).await?;
        let length = u32::from_le_bytes(length) as usize;
        // Zeroed memory is not resident until it is written, so a false length costs nothing.
        let mut bytes = vec![0; length];
        self.read_exact(&mut bytes).await?;
        postcard::from_bytes(&bytes).map_err(invalid_data)
    }

    /// Fails with `UnexpectedEof` if the peer finishes or closes first.
    pub async fn read_exact(&mut self, mut into: &mut [u8]) -> io::Result<()> {
        while !into.is_empty() {
            match self.read_some(into.len(), into).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => into = &mut into[bytes..],
            }
        }
        Ok(())
    }

    /// Returns 0 once the peer has finished.
    pub async fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.read_some(1, into).await
    }

    /// Waits for the next byte, and says whether the peer finished instead.
    pub async fn at_end(&mut self) -> io::Result<bool> {
        Ok(self.fill(1).await?.plaintext().is_empty())
    }

    pub fn abort_handle(&self) -> Abort {
        Abort(Arc::downgrade(&self.shared))
    }

    async fn read_some(&mut self, needed_bytes: usize, into: &mut [u8]) -> io::Result<usize> {
        let opener = self.fill(needed_bytes).await?;
        let bytes = opener.plaintext().read(into)?;
        opener.consume(bytes);
        Ok(bytes)
    }

    /// Leaves the opener with no plaintext only if the peer has finished.
    async fn fill(&mut self, needed_bytes: usize) -> io::Result<&mut Opener> {
        let socket = &self.shared.io.socket;
        let opener = self.opener.as_mut().expect("taken only on drop");
        socket.check()?;
        if !self.ended && opener.plaintext().is_empty() {
            let forged = |error: &io::Error| socket.break_off(error.kind(), &error.to_string());
            while !opener.open_next().inspect_err(forged)? {
                self.shared.io.receive(opener, needed_bytes).await?;
            }
            self.ended = opener.plaintext().is_empty();
        }
        Ok(opener)
    }
}

impl Drop for BulkReader {
    fn drop(&mut self) {
        *self.shared.opener.lock() = self.opener.take().map(|opener| (opener, self.ended));
    }
}
