//! What a thread has written and the controllers have yet to store.
//!
//! Invariant: bytes are numbered from the thread's birth, across all its streams, and leave in that
//! order, each only once the log before it is safe. A replay writes the same bytes at the same
//! offsets, so the store drops repeats wherever the chunks are cut.

use super::limits::{LINE_BYTES, LINE_DELAY, OUTPUT_BATCH_BYTES, OUTPUT_BYTES, RATION_BYTES};
use crate::wire::control::{Mark, OutputChunk, Stream};
use crate::wire::worker::Event;
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use twox_hash::XxHash3_64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Output {
    /// The last bytes before `written`: those that are not stored.
    unstored: BytesMut,
    /// Where each stretch of them that belongs to one stream ends.
    stretches: VecDeque<(u64, Stream)>,
    /// Pairs of a point in the thread's past, and the output that may leave once that is certain.
    held: VecDeque<(u64, u64)>,
    /// What the store has, which is ahead of `written` during a replay.
    stored: Mark,
    /// Where `unstored` begins, by this copy's own account.
    let_go: Mark,
    /// Offsets. `cleared` needs no more log, and `whole` leaves out an unfinished line.
    sent: u64,
    cleared: u64,
    whole: u64,
    written: u64,
    hash: u32,
    /// Its worker had too much waiting when the thread last wrote.
    #[serde(skip)]
    pub is_rationed: bool,
    #[serde(skip)]
    give_up_on_line_at: Option<Duration>,
    /// Text before this offset is in the log, or stored.
    #[serde(skip)]
    logged: u64,
}

/// A piece of standard output or error, as the log keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Text {
    /// What the store had by then. All from there to `offset` is earlier in the log.
    stored: Mark,
    offset: u64,
    is_error: bool,
    bytes: Bytes,
}

const LONGEST_TEXT_BYTES: u64 = 4 << 10;

impl Output {
    pub fn starting_at(mark: Mark) -> Self {
        let at = mark.offset;
        let (stored, let_go) = (mark, mark);
        Self { stored, let_go, sent: at, cleared: at, whole: at, written: at, ..Self::default() }
    }

    pub fn is_full(&self) -> bool {
        self.buffered_bytes() >= if self.is_rationed { RATION_BYTES } else { OUTPUT_BYTES }
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.unstored.len() as u64
    }

    pub fn is_stored(&self) -> bool {
        self.unstored.is_empty()
    }

    pub fn is_stored_to(&self, offset: u64) -> bool {
        offset <= self.stored.offset
    }

    pub fn end(&self) -> u64 {
        self.written
    }

    /// The offset at which any unfinished line begins.
    pub fn end_of_lines(&self) -> u64 {
        self.whole
    }

    /// Whether more is stored than was ever written, which is wrong once the thread has ended.
    pub fn fell_short(&self) -> bool {
        self.stored.offset > self.written
    }

    /// Whether a replay has caught up with the store, and wrote something else on the way.
    pub fn differs(&self) -> bool {
        self.let_go.offset == self.stored.offset && self.let_go != self.stored
    }

    /// Whether this is a delivery, and a later copy has begun another.
    pub fn is_voided(&self) -> bool {
        (Mark::restart(tidewater_model::Epoch(0)).offset..self.stored.offset)
            .contains(&self.written)
    }

    /// Carries on an `earlier` delivery: what is stored of that is kept, and the rest is written again.
    pub fn carry_on(&mut self, mut earlier: Self, now: Duration) {
        let mut at = earlier.stored.offset;
        self.write(&Stream::Kept(at), &[0], 0, now);
        for (end, stream) in earlier.stretches {
            let bytes = earlier.unstored.split_to((end - std::mem::replace(&mut at, end)) as usize);
            if stream != Stream::Restart {
                self.write(&stream, &bytes, 0, now);
            }
        }
    }

    pub fn hash(&self) -> u32 {
        self.hash
    }

    pub fn write(&mut self, stream: &Stream, bytes: &[u8], point: u64, now: Duration) {
        let start = self.written;
        self.written += bytes.len() as u64;
        self.hash = XxHash3_64::oneshot_with_seed(self.hash.into(), bytes) as u32;
        self.unstored.extend_from_slice(bytes);
        match self.stretches.back_mut() {
            Some((end, last)) if last == stream => *end = self.written,
            _ => {
                self.whole = start;
                self.stretches.push_back((self.written, stream.clone()));
            }
        }
        match self.held.back_mut() {
            Some((offset, end)) if *offset == point => *end = self.written,
            _ => self.held.push_back((point, self.written)),
        }
        if let Some(len) = whole_lines(bytes) {
            (self.whole, self.give_up_on_line_at) = (start + len, None);
        }
        if !matches!(stream, Stream::Stdout | Stream::Stderr)
            || self.written - self.whole >= LINE_BYTES
        {
            self.finish_line();
        }
        self.watch_line(now);
        self.stored(self.stored);
    }

    /// The offsets and the stream of the first bytes that are neither stored nor logged, unless they are a file's.
    fn unlogged_text(&self) -> Option<(Range<u64>, &Stream)> {
        let start = self.logged.max(self.stored.offset);
        let (end, stream) =
            self.stretches.get(self.stretches.partition_point(|it| it.0 <= start))?;
        matches!(stream, Stream::Stdout | Stream::Stderr).then_some((start..*end, stream))
    }

    pub fn has_unlogged_text(&self) -> bool {
        self.unlogged_text().is_some()
    }

    pub fn take_unlogged_text(&mut self) -> Text {
        let (Range { start, end }, stream) = self.unlogged_text().expect("there is some");
        let is_error = *stream == Stream::Stderr;
        self.logged = end.min(start + LONGEST_TEXT_BYTES);
        let rest = &self.unstored[(start - self.stored.offset) as usize..];
        let bytes = Bytes::copy_from_slice(&rest[..(self.logged - start) as usize]);
        Text { stored: self.stored, offset: start, is_error, bytes }
    }

    pub fn has_written(&self, text: &Text) -> bool {
        text.offset + text.bytes.len() as u64 <= self.written
    }

    /// Goes on as if the thread had written up to the end of `text`.
    pub fn write_logged(&mut self, text: Text, now: Duration) {
        if self.written < text.stored.offset {
            let known = self.stored;
            *self = Self::starting_at(text.stored);
            self.stored(known);
        }
        if let Some(done) = self.written.checked_sub(text.offset)
            && !self.has_written(&text)
        {
            let stream = if text.is_error { Stream::Stderr } else { Stream::Stdout };
            self.write(&stream, &text.bytes[done as usize..], 0, now);
        }
    }

    /// Points are counted in another way from now on, so all that is held waits for this one.
    pub fn hold_for(&mut self, point: u64) {
        self.held = self.held.back().map(|&(_, end)| (point, end)).into_iter().collect();
    }

    /// Lets an unfinished line leave as it is.
    pub fn finish_line(&mut self) {
        (self.whole, self.give_up_on_line_at) = (self.written, None);
    }

    pub fn stored(&mut self, mark: Mark) {
        if mark.offset > self.stored.offset {
            self.stored = mark;
        }
        let left = self.written.saturating_sub(self.stored.offset) as usize;
        let done = self.unstored.split_to(self.unstored.len() - left);
        self.let_go = self.let_go.after(&done);
        while self.stretches.pop_front_if(|(end, _)| *end <= self.stored.offset).is_some() {}
        if left == 0 {
            self.unstored = BytesMut::new();
        }
    }

    /// What the oldest output that is held back waits for.
    pub fn first_held(&self) -> Option<u64> {
        self.held.front().map(|(point, _)| *point)
    }

    pub fn clear_first_held(&mut self) {
        self.cleared = self.held.pop_front().map_or(self.cleared, |(_, end)| end);
    }

    /// Sends a batch, unless one is on its way: a busy thread's lines then share the next.
    pub fn flush(&mut self, events: &mut Vec<Event>) {
        let mut end = self.cleared.min(self.whole).min(self.stored.offset + OUTPUT_BATCH_BYTES);
        if self.sent > self.stored.offset || end <= self.stored.offset {
            return;
        }
        let bytes = |from, to| {
            &self.unstored[(from - self.stored.offset) as usize..(to - self.stored.offset) as usize]
        };
        if end < self.whole {
            end = whole_lines(bytes(self.stored.offset, end))
                .map_or(end, |len| self.stored.offset + len);
        }
        let mut offset = self.stored.offset;
        for (stretch_end, stream) in &self.stretches {
            if offset == end {
                break;
            }
            let to = end.min(*stretch_end);
            let bytes = Bytes::copy_from_slice(bytes(offset, to));
            events.push(Event::Output(OutputChunk { offset, stream: stream.clone(), bytes }));
            offset = to;
        }
        self.sent = end;
    }

    /// The node may have forgotten the batch that it was given.
    pub fn repeat(&mut self, now: Duration) {
        self.sent = self.stored.offset;
        self.watch_line(now);
    }

    pub fn timer(&self) -> Option<Duration> {
        self.give_up_on_line_at
    }

    pub fn tick(&mut self, now: Duration) {
        if self.give_up_on_line_at.is_some_and(|at| at <= now) {
            self.finish_line();
        }
    }

    fn watch_line(&mut self, now: Duration) {
        if self.whole < self.written {
            self.give_up_on_line_at.get_or_insert(now + LINE_DELAY);
        }
    }
}

/// The length up to and including the last newline.
fn whole_lines(bytes: &[u8]) -> Option<u64> {
    bytes.iter().rposition(|&byte| byte == b'\n').map(|at| at as u64 + 1)
}
