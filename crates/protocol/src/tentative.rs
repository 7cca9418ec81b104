//! The store's side of the output of a thread that cannot replay. The thread's is in `thread_io::commits`.
//!
//! Such a thread's records are stored at once, and are *tentative*: nobody is shown one until a later record commits it.
//!
//! ```text
//!  text  Captured  text  Commit(a)  text  ┊ a crash ┊  Rollback(a)  text  file  Captured  Commit(b)
//!  ───────────────a      ──────────────── void                      ─────────────────────b
//! ```
//!
//! Invariants:
//! - What is committed is one history of the thread, and is never taken back.
//! - A copy that would go on from before a commit, or from a point that has been voided, is refused.

use crate::wire::control::{Mark, OutputChunk, Stream};
use std::ops::Range;
use tidewater_sabotage::{Bug, planted};

/// Neighbours are kept as one up to this size, which also bounds what a reader must take at once.
pub const STRETCH_BYTES: u64 = 1 << 20;

/// One thread's records that are neither committed nor void.
#[derive(Clone, Debug, Default)]
pub struct Uncommitted {
    /// In the order of the thread's numbering.
    stretches: Vec<Stretch>,
    /// Where the last commit ended, in that numbering.
    committed: u64,
}

/// Records that lie next to one another in the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub kind: Kind,
    pub place: Range<u64>,
    /// In the thread's numbering.
    end: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Text,
    Files,
    Capture,
}

/// What one record has decided about earlier ones.
#[derive(Debug, Default)]
pub struct Settled {
    pub committed: Vec<Stretch>,
    pub void_bytes: u64,
}

/// What follows a thread's [`Stream::Close`] is final, as any other thread's output is.
pub fn is_tentative(chunk: &OutputChunk) -> bool {
    chunk.offset <= Mark::CLOSE.offset
}

/// What is stored in place of a rollback that is not [admitted](Uncommitted::admits). It tells the thread so.
pub fn refusal() -> OutputChunk {
    OutputChunk { offset: Mark::CLOSE.offset, stream: Stream::Close(0), bytes: vec![0].into() }
}

impl Uncommitted {
    /// False only if more disks have failed than the promises cover.
    pub fn admits(&self, stream: &Stream) -> bool {
        let &Stream::Rollback(to) = stream else { return true };
        to == self.committed
            || self.stretches.iter().any(|it| it.kind == Kind::Capture && it.end == to)
    }

    /// Takes the thread's next record, which has been stored at `place`.
    pub fn note(&mut self, chunk: &OutputChunk, place: Range<u64>) -> Settled {
        let kind = match chunk.stream {
            Stream::Commit(upto) => return self.commit(upto),
            Stream::Rollback(_) if planted(Bug::KeepVoidOutput) => return Settled::default(),
            Stream::Rollback(to) => return self.void_after(to),
            Stream::Close(upto) => return self.close(upto),
            Stream::Captured => Kind::Capture,
            Stream::Stdout | Stream::Stderr => Kind::Text,
            _ => Kind::Files,
        };
        self.push(Stretch { kind, place, end: chunk.offset + chunk.bytes.len() as u64 });
        Settled::default()
    }

    /// Takes records that were noted elsewhere, none of which [settles](Stream::settles) others.
    pub fn append(&mut self, later: Self) {
        later.stretches.into_iter().for_each(|it| self.push(it));
    }

    fn push(&mut self, next: Stretch) {
        match self.stretches.last_mut() {
            Some(last)
                if (last.kind, last.place.end) == (next.kind, next.place.start)
                    && next.kind != Kind::Capture
                    && next.place.end - last.place.start <= STRETCH_BYTES =>
            {
                (last.place.end, last.end) = (next.place.end, next.end)
            }
            _ => self.stretches.push(next),
        }
    }

    fn count_upto(&self, offset: u64) -> usize {
        self.stretches.partition_point(|it| it.end <= offset)
    }

    fn commit(&mut self, upto: u64) -> Settled {
        self.committed = self.committed.max(upto);
        let committed = self.stretches.drain(..self.count_upto(upto));
        Settled {
            committed: committed.filter(|it| it.kind != Kind::Capture).collect(),
            void_bytes: 0,
        }
    }

    fn void_after(&mut self, offset: u64) -> Settled {
        let void = self.stretches.drain(self.count_upto(offset)..);
        Settled { committed: Vec::new(), void_bytes: void.map(|it| it.bytes()).sum() }
    }

    fn close(&mut self, upto: u64) -> Settled {
        let files = self.stretches.extract_if(.., |it| upto == u64::MAX && it.kind == Kind::Files);
        let file_bytes: u64 = files.map(|it| it.bytes()).sum();
        let void_bytes = file_bytes + self.void_after(upto).void_bytes;
        Settled { void_bytes, ..self.commit(upto) }
    }
}

impl Stretch {
    pub fn bytes(&self) -> u64 {
        self.place.end - self.place.start
    }
}
