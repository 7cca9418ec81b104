//! Merges what a job's threads write to one stream, a whole line at a time.
//!
//! A C library writes its buffer out when it is full, in the middle of a line, and the rest of that
//! line may come hours later.
//!
//! Invariant: each thread's bytes come out once and in order. No other thread's come in the middle
//! of a line, unless it is longer than [`LONGEST_LINE_BYTES`].

use crate::spool::Spool;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::mem;

/// The most of an unfinished line that is held back.
pub const LONGEST_LINE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Lines {
    /// The job has one rank, and no other thread has written, so nothing need be held back.
    is_alone: bool,
    /// If that rank's line has been shown in part, the last byte of that part.
    open_at: Option<u8>,
    /// Whole lines that wait for the end of that one.
    waiting: Spool,
    unfinished: BTreeMap<u128, Vec<u8>>,
}

impl Lines {
    pub fn new(ranks: u64) -> Self {
        Self { is_alone: ranks == 1, ..Self::default() }
    }

    /// Takes what the thread wrote, and writes what can be shown now. `thread` is a record's `author`.
    pub fn push(&mut self, thread: u128, mut bytes: &[u8], out: &mut impl Write) -> io::Result<()> {
        self.is_alone &= thread == 0;
        if self.is_alone {
            self.open_at = bytes.last().copied().or(self.open_at).filter(|&last| last != b'\n');
            return out.write_all(bytes);
        }
        if let Some(last) = self.open_at.filter(|_| thread == 0) {
            let Some(len) = rest_of_line(last, bytes) else {
                self.open_at = bytes.last().copied().or(self.open_at);
                return out.write_all(bytes);
            };
            out.write_all(&bytes[..len])?;
            mem::take(&mut self.waiting).write_to(out)?;
            (bytes, self.open_at) = (&bytes[len..], None);
        }
        let held = self.unfinished.entry(thread).or_default();
        held.extend(bytes);
        let ready = Vec::from_iter(held.drain(..ready_bytes(held, bytes.len())));
        if held.is_empty() {
            self.unfinished.remove(&thread);
        }
        match self.open_at {
            Some(_) => self.waiting.push(&ready),
            None => out.write_all(&ready)?,
        }
        Ok(())
    }

    /// Writes all that was still held back. A newline parts each unfinished line from the next thread's.
    pub fn finish(self, out: &mut impl Write) -> io::Result<()> {
        if self.open_at.is_some() && !self.is_alone {
            out.write_all(b"\n")?;
        }
        self.waiting.write_to(out)?;
        for (nth, rest) in self.unfinished.values().enumerate() {
            out.write_all(if nth > 0 { b"\n" } else { b"" })?;
            out.write_all(rest)?;
        }
        Ok(())
    }
}

/// How many of `bytes` belong to a line that has got as far as `last`, if it ends there.
fn rest_of_line(last: u8, bytes: &[u8]) -> Option<usize> {
    (0..=bytes.len()).find(|&len| ends_line(*bytes[..len].last().unwrap_or(&last), bytes.get(len)))
}

/// How much of `held` can go, now that its last `new_bytes` have come.
fn ready_bytes(held: &[u8], new_bytes: usize) -> usize {
    let mut places = held.len().saturating_sub(new_bytes + 1)..held.len();
    let end = places.rfind(|&at| ends_line(held[at], held.get(at + 1)));
    let whole_bytes = end.map_or(0, |at| at + 1);
    if held.len() - whole_bytes > LONGEST_LINE_BYTES { held.len() } else { whole_bytes }
}

/// A carriage return that no newline follows ends a line too, so that a progress bar moves.
fn ends_line(byte: u8, next: Option<&u8>) -> bool {
    byte == b'\n' || (byte == b'\r' && next.is_some_and(|&next| next != b'\n'))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is shown after each write, and then at the end.
    fn shown(ranks: u64, writes: &[(u128, &str)]) -> Vec<String> {
        let mut lines = Lines::new(ranks);
        let mut shown = vec![Vec::new(); writes.len() + 1];
        for (&(thread, text), out) in writes.iter().zip(&mut shown) {
            lines.push(thread, text.as_bytes(), out).unwrap();
        }
        lines.finish(&mut shown[writes.len()]).unwrap();
        shown.into_iter().map(|bytes| String::from_utf8(bytes).unwrap()).collect()
    }

    #[test]
    fn no_rank_writes_in_the_middle_of_anothers_line() {
        let writes = [(0, "a\nb"), (1, "c\nd"), (0, "b\n")];
        assert_eq!(shown(2, &writes), ["a\n", "c\n", "bb\n", "d"]);
    }

    #[test]
    fn a_lone_rank_is_shown_at_once_and_its_children_wait_for_the_end_of_its_line() {
        let writes = [(0, "a"), (9, "child\n"), (0, "a"), (0, "\nb\nc"), (9, "more\n")];
        assert_eq!(shown(1, &writes), ["a", "", "a", "\nchild\nb\n", "more\n", "c"]);
    }

    #[test]
    fn lines_that_were_never_finished_are_not_joined() {
        assert_eq!(shown(2, &[(0, "12"), (1, "34")]), ["", "", "12\n34"]);
        assert_eq!(shown(1, &[(0, "12"), (9, "34\n")]), ["12", "", "\n34\n"]);
    }

    #[test]
    fn they_wait_however_much_they_print() {
        let many = "child\n".repeat(LONGEST_LINE_BYTES);
        let writes = [(0, "a"), (9, &many), (9, "last\n"), (0, "a\n")];
        assert!(shown(1, &writes) == ["a", "", "", &format!("a\n{many}last\n"), ""]);
    }

    #[test]
    fn they_do_not_wait_for_the_end_of_a_progress_bar() {
        let writes = [(0, "1%\r"), (9, "child\n"), (0, "2%\r")];
        assert_eq!(shown(1, &writes), ["1%\r", "", "child\n", "2%\r"]);
        let writes = [(0, "a\r"), (9, "child\n"), (0, "\n")];
        assert_eq!(shown(1, &writes), ["a\r", "", "\nchild\n", ""]);
    }

    #[test]
    fn a_progress_bar_moves_but_a_line_that_ends_in_two_bytes_stays_whole() {
        let writes = [(0, "1%\r"), (0, "2%\r"), (1, "a\r"), (1, "\n")];
        assert_eq!(shown(2, &writes), ["", "1%\r", "", "a\r\n", "2%\r"]);
    }

    #[test]
    fn what_is_held_back_is_bounded() {
        let long = "x".repeat(LONGEST_LINE_BYTES + 1);
        assert_eq!(shown(2, &[(0, &long)])[0].len(), long.len());
    }
}
