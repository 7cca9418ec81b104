//! The answers that a thread was given and could not have worked out for itself.
//!
//! Invariant: nothing that depends on an entry leaves the thread until that entry is safe. A
//! restored thread is given the same answers again, and so does again all that others have seen.
//!
//! The log is sent to its holders only when something waits for it, one piece at a time. A piece
//! ends where an entry does, since a crash may leave it as the last.
//!
//! A run of timeouts shares one entry, whose count is raised in place. The run ends as soon as anything
//! waits for that entry or copies it, so an offset stands for the same answers wherever it is known.

use super::limits::LOG_PIECE_BYTES;
use super::output::Text;
use crate::chunks::{ChunkId, NoRoom};
use crate::wire::worker::Event;
use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tidewater_model::{Extent, ThreadId};

/// Stored as postcard, so most entries take from one byte to eight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Sender(ThreadId),
    TimedOut,
    SenderEnded,
    /// Nanoseconds since the clock was last read.
    Clock(u64),
    Observed(u64),
    /// The charge that was asked for, and the answer.
    Memory(u64, Result<(), String>),
    Extents(Vec<Extent>),
    Child(Result<ThreadId, String>),
    /// The running hash of the thread's output, before each answer that follows some.
    Wrote(u32),
    /// The thread's charge fell to this. It is logged so that a restore knows what it held at the end.
    Shrunk(u64),
    /// The thread has changed its results, and is about to send or print. It has changed its files this often.
    Results(u64),
    /// The running hash of the thread's first `count` messages. It is no answer: see `sends`.
    Sent {
        count: u64,
        hash: u32,
    },
    /// The thread has come this far with no preemption since its checkpoint: see `preemption`.
    Unpreempted,
    /// The thread was preempted at the moment of its checkpoint.
    Preempted,
    /// So many times [`Entry::TimedOut`], which is how a reader is shown each. It keeps a poller's log short.
    Timeouts(u8),
    /// A child has ended, having sent these messages to these ports. It is no answer: see `inline`.
    Inlined(ThreadId, Vec<(u64, Bytes)>),
    /// A wait for news timed out because the whole job stood still.
    Stalled,
    /// What became of the oldest chunk that was on its way to the disks.
    Flushed {
        checksum: u32,
        answer: Result<ChunkId, NoRoom>,
    },
    /// It is no answer: see `last_lines`.
    Printed(Text),
}

impl Entry {
    pub fn is_answer(&self) -> bool {
        !matches!(self, Self::Wrote(_) | Self::Sent { .. } | Self::Inlined(..) | Self::Printed(_))
    }

    fn first_answer(self) -> Self {
        if let Self::Timeouts(_) = self { Self::TimedOut } else { self }
    }

    /// What the thread is charged from here on, if this entry changes that.
    pub fn new_charge(self) -> Option<u64> {
        match self {
            Self::Memory(charge_bytes, Ok(())) | Self::Shrunk(charge_bytes) => Some(charge_bytes),
            _ => None,
        }
    }
}

/// What a thread is charged at the end of this part of its log, if the part changes that.
pub fn final_charge(log: &[u8]) -> Option<u64> {
    entries(log).filter_map(Entry::new_charge).last()
}

fn entries(mut rest: &[u8]) -> impl Iterator<Item = Entry> {
    std::iter::from_fn(move || {
        let (entry, after) = postcard::take_from_bytes(rest).ok()?;
        rest = after;
        Some(Entry::first_answer(entry))
    })
}

/// The fewest whole entries that make up [`LOG_PIECE_BYTES`], or all of a shorter log.
fn first_piece(log: &[u8]) -> &[u8] {
    let mut rest = if log.len() as u64 > LOG_PIECE_BYTES { log } else { &[] };
    while ((log.len() - rest.len()) as u64) < LOG_PIECE_BYTES
        && let Ok((_, after)) = postcard::take_from_bytes::<Entry>(rest)
    {
        rest = after;
    }
    &log[..log.len() - rest.len()]
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// Offsets: of the newest confirmed checkpoint, of what is safe, of what the node has been
    /// given, of what something waits for, and of the end.
    checkpointed: u64,
    safe: u64,
    sent: u64,
    needed: u64,
    end: u64,
    /// The last bytes before `end`: all that may yet have to be sent.
    tail: Vec<u8>,
    /// The last bytes before `end` that a replay has yet to read.
    unread: Bytes,
    /// The thread was restored and not checkpointed since, so its holders may disagree.
    restored: bool,
    /// The last byte of `tail` counts a run of timeouts that may still grow.
    #[serde(skip)]
    is_in_run: bool,
    /// The thread is never replayed, so the log stays empty.
    #[serde(skip)]
    pub is_forgone: bool,
}

impl Log {
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn safe_end(&self) -> u64 {
        self.safe
    }

    pub fn bytes_since_checkpoint(&self) -> u64 {
        self.end - self.checkpointed
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.tail.len() as u64
    }

    /// Whether whatever waits for the log now would need a further write.
    pub fn has_unsent(&self) -> bool {
        self.end > self.sent.max(self.safe)
    }

    pub fn is_restored(&self) -> bool {
        self.restored
    }

    pub fn is_safe(&self, offset: u64) -> bool {
        !self.restored && offset <= self.safe
    }

    pub fn is_replaying(&self) -> bool {
        !self.unread.is_empty()
    }

    /// The entries that a replay has yet to read.
    pub fn unread(&self) -> impl Iterator<Item = Entry> + '_ {
        entries(&self.unread)
    }

    /// See [`final_charge`].
    pub fn final_charge(&self) -> Option<u64> {
        final_charge(&self.unread)
    }

    /// Consumes the next entry of a replay.
    pub fn read(&mut self) -> Option<Entry> {
        let (entry, rest) = postcard::take_from_bytes(&self.unread).ok()?;
        let len = self.unread.len() - rest.len();
        if let Entry::Timeouts(2..) = entry {
            let mut unread = BytesMut::from(std::mem::take(&mut self.unread));
            unread[len - 1] -= 1;
            self.unread = unread.freeze();
        } else {
            self.unread.advance(len);
        }
        if self.unread.is_empty() {
            self.unread = Bytes::new();
        }
        Some(entry.first_answer())
    }

    pub fn append(&mut self, entry: &Entry) {
        assert!(!self.is_replaying(), "a new answer was given in the middle of a replay");
        if self.is_forgone {
            return;
        }
        let before = self.tail.len();
        postcard::to_io(entry, &mut self.tail).expect("writing to memory cannot fail");
        self.end += (self.tail.len() - before) as u64;
        self.end_run();
    }

    pub fn append_timeout(&mut self) {
        match self.tail.last_mut() {
            Some(count) if self.is_in_run && *count < u8::MAX => *count += 1,
            _ => self.append(&Entry::Timeouts(1)),
        }
        self.is_in_run = true;
    }

    /// Leaves all that is logged so far as it is, for good.
    pub fn end_run(&mut self) {
        self.is_in_run = false;
    }

    /// Something is about to wait for all that is logged so far. Returns the offset to wait for.
    pub fn need(&mut self) -> u64 {
        self.needed = self.mark();
        self.end
    }

    /// An offset that stands for all that is logged so far.
    pub fn mark(&mut self) -> u64 {
        self.end_run();
        self.end
    }

    pub fn flush(&mut self, events: &mut Vec<Event>) {
        if self.needed > self.safe && self.sent <= self.safe && !self.restored {
            self.end_run();
            let bytes = Bytes::copy_from_slice(first_piece(&self.tail));
            self.sent = self.safe + bytes.len() as u64;
            events.push(Event::Log { from: self.safe, bytes });
        }
    }

    pub fn logged(&mut self, offset: u64) {
        self.safe = self.safe.max(offset.min(self.end));
        let unsafe_bytes = (self.end - self.safe) as usize;
        self.tail.drain(..self.tail.len().saturating_sub(unsafe_bytes));
        self.tail.shrink_to(2 * self.tail.len() + 64);
    }

    /// A checkpoint that was captured when the log was this long is confirmed.
    pub fn checkpointed(&mut self, offset: u64) {
        (self.checkpointed, self.restored) = (offset, false);
        self.logged(offset);
    }

    /// The node may have forgotten the append that it was given.
    pub fn repeat(&mut self) {
        self.sent = self.safe;
    }

    /// `replay` is what was logged after this record was captured.
    pub fn restore(&mut self, replay: &[u8]) {
        self.unread = [&self.unread, replay].concat().into();
        self.end += replay.len() as u64;
        (self.tail, self.restored) = (Vec::new(), true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_share_entries_and_a_replay_repeats_each_wherever_the_log_was_sent() {
        let (mut log, mut events, mut written) = (Log::default(), Vec::new(), Vec::new());
        for run in [1, 2, 254, 255, 256, 10_000] {
            (0..run).for_each(|_| log.append_timeout());
            written.extend(vec![Entry::TimedOut; run]);
            if run % 2 == 1 {
                log.append(&Entry::Clock(7));
                written.push(Entry::Clock(7));
            }
            let end = log.need();
            log.flush(&mut events);
            log.append_timeout();
            written.push(Entry::TimedOut);
            log.logged(end);
        }
        log.need();
        log.flush(&mut events);
        assert!(log.end() < 128);
        let mut replay = Log::default();
        for event in events {
            let Event::Log { bytes, .. } = event else { panic!("{event:?}") };
            replay.restore(&bytes);
        }
        assert!(Vec::from_iter(std::iter::from_fn(|| replay.read())) == written);
    }

    #[test]
    fn a_long_log_leaves_in_small_pieces_of_whole_entries_each_after_the_last_is_safe() {
        let written = Vec::from_iter((0..5 * LOG_PIECE_BYTES).map(Entry::Clock));
        let (mut log, mut read) = (Log::default(), Vec::new());
        written.iter().for_each(|entry| log.append(entry));
        let end = log.need();
        while !log.is_safe(end) {
            let mut events = Vec::new();
            log.flush(&mut events);
            log.flush(&mut events);
            let [Event::Log { from, bytes }] = &events[..] else { panic!("{events:?}") };
            assert!((bytes.len() as u64) < LOG_PIECE_BYTES + 8);
            read.extend(entries(bytes));
            log.logged(from + bytes.len() as u64);
        }
        assert!(read == written);
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default().root::<Entry>("entry").assert_reads_released("log");
}
