//! Finds the checks that skipped themselves, which a test runner would count as passed.
//!
//! A test says so by printing `skipped: WHY`, and any other check by a line that begins `SKIPPED`.

use anyhow::{Context, Result};
use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

/// Reads the output of `cargo test -- --show-output`, or of another check.
#[derive(Default)]
struct Reader {
    /// In the part that repeats what passing tests printed, which is not shown.
    in_successes: bool,
    test: String,
    skips: Vec<String>,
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
        }
        !self.in_successes
    }
}

/// Returns whether the command passed, and what it skipped.
pub fn run(command: &mut Command) -> Result<(bool, Vec<String>)> {
    let program = command.get_program().display().to_string();
    let mut child = command.stdout(Stdio::piped()).spawn().context(program)?;
    let mut reader = Reader::default();
    for line in BufReader::new(child.stdout.take().expect("it is piped")).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        if reader.take(&line) {
            println!("{line}");
        }
    }
    reader.skips.dedup();
    Ok((child.wait()?.success(), reader.skips))
}

#[cfg(test)]
mod tests {
    use super::*;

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
