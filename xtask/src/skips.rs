//! Finds the checks that skipped themselves, which a test runner would count as passed.
//!
//! A test says so by printing `skipped: WHY`, and any other check by a line that begins `SKIPPED`.
//! A line that begins `KNOWN` counts checks that are expected to fail.

use crate::excerpt::Excerpt;
use anyhow::{Context, Result};
use std::{
    collections::VecDeque,
    io::{self, BufRead, BufReader},
    process::Command,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

/// Reads the output of `cargo test -- --show-output`, or of another check.
#[derive(Default)]
struct Reader {
    /// In the part that repeats what passing tests printed, which is not shown.
    in_successes: bool,
    test: String,
    skips: Vec<String>,
    known: Vec<String>,
}

impl Reader {
    /// Returns whether the line is worth showing.
    fn take(&mut self, line: &str) -> bool {
        if line == "successes:" {
            self.in_successes = true;
        } else if line == "failures:" || line.starts_with("test result:") {
            self.in_successes = false;
        } else if let Some(test) = line.strip_prefix("---- ") {
            self.test = test.trim_end_matches(" stdout ----").into();
        } else if let Some(why) = line.strip_prefix("skipped: ") {
            self.skips.push(format!("{}, because {why}", self.test));
        } else if let Some(what) = line.strip_prefix("SKIPPED") {
            self.skips.push(what.trim().into());
        } else if let Some(what) = line.strip_prefix("KNOWN") {
            self.known.push(what.trim().into());
        }
        !self.in_successes
    }
}

#[derive(Default)]
pub struct Outcome {
    pub passed: bool,
    pub skips: Vec<String>,
    pub known: Vec<String>,
    /// The end of what it said about its failures.
    pub last_words: VecDeque<String>,
}

pub fn run(mut command: Command) -> Result<Outcome> {
    let program = command.get_program().display().to_string();
    let (output, input) = io::pipe()?;
    let mut child = command.stdout(input.try_clone()?).stderr(input).spawn().context(program)?;
    // It holds the pipe open.
    drop(command);
    let (mut reader, mut excerpt) = (Reader::default(), Excerpt::default());
    let (sender, lines) = mpsc::channel();
    thread::spawn(move || {
        BufReader::new(output).split(b'\n').try_for_each(|line| sender.send(line))
    });
    loop {
        let line = match lines.recv_timeout(Duration::from_secs(1)) {
            Ok(line) => String::from_utf8_lossy(&line?).into_owned(),
            Err(RecvTimeoutError::Timeout) if child.try_wait()?.is_none() => continue,
            // A process that the command left behind may keep the pipe open for ever.
            Err(_) => break,
        };
        if reader.take(&line) {
            println!("{line}");
            excerpt.take(&line);
        }
    }
    reader.skips.dedup();
    let passed = child.wait()?.success();
    Ok(Outcome { passed, skips: reader.skips, known: reader.known, last_words: excerpt.finish() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_words_of_a_failed_command_come_from_both_its_streams() {
        let mut command = Command::new("sh");
        command.args(["-c", "echo out; echo error >&2; exit 1"]);
        let outcome = run(command).unwrap();
        assert!(!outcome.passed);
        assert_eq!(outcome.last_words, ["out", "error"]);
    }

    #[test]
    fn a_test_that_skips_is_named_and_a_failure_is_still_shown() {
        let output = "test a ... ok\nsuccesses:\n---- a stdout ----\nskipped: it rains\nsuccesses:\n    a\n\
                      failures:\nboom\nSKIPPED  the rest";
        let mut reader = Reader::default();
        let shown = Vec::from_iter(output.lines().filter(|line| reader.take(line)));
        assert_eq!(shown, ["test a ... ok", "failures:", "boom", "SKIPPED  the rest"]);
        assert_eq!(reader.skips, ["a, because it rains", "the rest"]);
    }
}
