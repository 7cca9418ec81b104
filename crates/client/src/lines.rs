//! Merges what a job's threads write to one stream, a whole line at a time.
//!
//! A C library writes its buffer out when it is full, in the middle of a line, and the rest of that
//! line may come hours later.
//!
//! Invariant: each thread's bytes come out once and in order. No other thread's come in the middle
//! of a line, unless it is longer than [`LONGEST_LINE_BYTES`] or that much has waited for its end.

use std::collections::BTreeMap;

/// The most of an unfinished line that is held back.
pub const LONGEST_LINE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Lines {
    /// The job has one rank, and no other thread has written, so nothing need be held back.
    is_alone: bool,
    /// That rank's line has been shown in part.
    is_open: bool,
    /// Whole lines that wait for the end of that one.
    waiting: Vec<u8>,
    unfinished: BTreeMap<u64, Vec<u8>>,
}

impl Lines {
    pub fn new(ranks: u64) -> Self {
        Self { is_alone: ranks == 1, ..Self::default() }
    }

    /// Takes what the thread wrote, and returns what can be shown now.
    pub fn push(&mut self, thread: u64, mut bytes: &[u8]) -> Vec<u8> {
        self.is_alone &= thread == 0;
        if self.is_alone {
            self.is_open = bytes.last().map_or(self.is_open, |&byte| byte != b'\n');
            return bytes.to_vec();
        }
        let mut shown = Vec::new();
        if self.is_open && thread == 0 {
            let end = bytes.iter().position(|&byte| byte == b'\n');
            let (rest_of_line, others) = bytes.split_at(end.map_or(bytes.len(), |at| at + 1));
            (shown, bytes, self.is_open) = (rest_of_line.to_vec(), others, end.is_none());
        }
        let held = self.unfinished.entry(thread).or_default();
        held.extend(bytes);
        self.waiting.extend(held.drain(..ready_bytes(held, bytes.len())));
        if held.is_empty() {
            self.unfinished.remove(&thread);
        }
        if !self.is_open || self.waiting.len() > LONGEST_LINE_BYTES {
            shown.append(&mut self.waiting);
        }
        shown
    }

    /// Returns all that was still held back.
    pub fn finish(self) -> Vec<u8> {
        self.waiting.into_iter().chain(self.unfinished.into_values().flatten()).collect()
    }
}

/// How much of `held` can go, now that its last `new_bytes` have come. A carriage return that no
/// newline follows ends a line too, so that a progress bar moves.
fn ready_bytes(held: &[u8], new_bytes: usize) -> usize {
    let ends_line = |&at: &usize| held[at] == b'\n' || (held[at] == b'\r' && at + 1 < held.len());
    let end = (held.len().saturating_sub(new_bytes + 1)..held.len()).rev().find(ends_line);
    let whole_bytes = end.map_or(0, |at| at + 1);
    if held.len() - whole_bytes > LONGEST_LINE_BYTES { held.len() } else { whole_bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is shown after each write, and then at the end.
    fn shown(ranks: u64, writes: &[(u64, &str)]) -> Vec<String> {
        let mut lines = Lines::new(ranks);
        let mut shown = Vec::from_iter(writes.iter().map(|it| lines.push(it.0, it.1.as_bytes())));
        shown.push(lines.finish());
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
    fn a_progress_bar_moves_but_a_line_that_ends_in_two_bytes_stays_whole() {
        let writes = [(0, "1%\r"), (0, "2%\r"), (1, "a\r"), (1, "\n")];
        assert_eq!(shown(2, &writes), ["", "1%\r", "", "a\r\n", "2%\r"]);
    }

    #[test]
    fn what_is_held_back_is_bounded() {
        let long = vec![b'x'; LONGEST_LINE_BYTES + 1];
        assert_eq!(Lines::new(2).push(0, &long).len(), long.len());
    }
}
