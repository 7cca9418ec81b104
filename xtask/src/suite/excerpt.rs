//! Picks the lines of a step's output that are worth repeating if it fails.
//!
//! Those are its last ones, except that `cargo test` goes on to other crates after a failure, and a
//! failed test prints its cluster's logs after its panic. So what follows each panic is kept too.

use std::collections::VecDeque;

const LINES: usize = 40;
const LINE_CHARS: usize = 400;
/// The place of a panic, its message, and the two sides of an `assert_eq`.
const PANIC_LINES: usize = 4;

#[derive(Default)]
pub struct Excerpt {
    last: VecDeque<String>,
    /// The ends of the reports of failed tests.
    reports: VecDeque<String>,
    is_in_report: bool,
    panics: VecDeque<String>,
    panic_lines_left: usize,
}

impl Excerpt {
    pub fn take(&mut self, line: &str) {
        let keep = |lines: &mut VecDeque<String>, most: usize| {
            if !line.is_empty() {
                lines.push_back(line.chars().take(LINE_CHARS).collect());
                lines.drain(..lines.len().saturating_sub(most));
            }
        };
        keep(&mut self.last, LINES);
        self.is_in_report |= line == "failures:";
        if !self.is_in_report {
            return;
        }
        keep(&mut self.reports, LINES);
        if line.contains(" panicked at ") {
            self.panic_lines_left = PANIC_LINES;
        }
        if let Some(left) = self.panic_lines_left.checked_sub(1) {
            self.panic_lines_left = left;
            keep(&mut self.panics, LINES / 2);
        }
        self.is_in_report = !line.starts_with("test result:");
    }

    pub fn finish(mut self) -> VecDeque<String> {
        self.reports.extend(self.panics);
        if self.reports.is_empty() { self.last } else { self.reports }
    }
}

#[test]
fn a_panic_is_kept_however_much_follows_it() {
    let mut excerpt = Excerpt::default();
    let failure = ["failures:", "thread 'a' panicked at a.rs", "it broke"].into_iter();
    let rest =
        ["a log"; 100].into_iter().chain(["test result: FAILED"]).chain(["test b ... ok"; 100]);
    failure.chain(rest).for_each(|line| excerpt.take(line));
    let kept = excerpt.finish();
    assert!(kept.contains(&"it broke".into()) && !kept.contains(&"test b ... ok".into()));
}
