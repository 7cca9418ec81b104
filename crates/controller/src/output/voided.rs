//! Counts the stored bytes that a crash has voided: files whose delivery began again, and tentative output. Nobody can fetch them.

use super::Author;
use std::collections::BTreeMap;
use tidewater_protocol::wire::control::Stream;

#[derive(Default)]
pub struct Voided {
    pub bytes: u64,
    /// What each thread has stored of its files since it last began.
    standing_bytes: BTreeMap<Author, u64>,
}

impl Voided {
    /// Takes note of a record that has so many bytes on the disk.
    pub fn note(&mut self, thread: Author, stream: &Stream, bytes: u64) {
        match stream {
            Stream::File(_)
            | Stream::EmptyFile(_)
            | Stream::Mode(..)
            | Stream::Modified(..)
            | Stream::EmptyFolder(_)
            | Stream::Link(_)
            | Stream::Change(_)
            | Stream::ChangedAt(..)
            | Stream::ReadAt(..)
            | Stream::Kept(..)
            | Stream::Spans(_)
            | Stream::Length(..) => *self.standing_bytes.entry(thread).or_default() += bytes,
            Stream::Restart => self.bytes += self.standing_bytes.remove(&thread).unwrap_or(0),
            Stream::Stdout | Stream::Stderr => {}
            Stream::Captured | Stream::Commit(_) | Stream::Rollback(_) | Stream::Close(_) => {}
        }
    }

    pub fn note_rollback(&mut self, thread: Author, bytes: u64) {
        self.bytes += bytes;
        self.standing_bytes.entry(thread).and_modify(|it| *it = it.saturating_sub(bytes));
    }

    pub fn retain(&mut self, may_write: impl Fn(Author) -> bool) {
        self.standing_bytes.retain(|&thread, _| may_write(thread));
    }
}
