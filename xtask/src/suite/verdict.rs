//! Judges a step by its exit status and its output.
//!
//! A test runner counts a check that skipped itself as passed, so those are picked out. A test says
//! so by printing `skipped: WHY`, and any other check by a line that begins `SKIPPED`. A line that
//! begins `KNOWN` reports a known issue.

use super::{excerpt::Excerpt, step::Kind};
use std::process::ExitStatus;

/// The exit statuses of `tests/cases/rig.py`.
const BUG_SHOWED: i32 = 1;
const COULD_NOT_TELL: i32 = 2;
const TRIGGER_MISSED: i32 = 3;
const SKIPPED: i32 = 77;
/// With which a binary of tests in Rust ends, if any of them failed.
const TESTS_FAILED: i32 = 101;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Passed,
    /// It is expected to fail, and did.
    Known,
    /// It is expected to fail, and passed. Some known bugs are races.
    Unseen,
    Skipped,
    Failed,
    /// It never came to judge Tidewater, which is no pass.
    CannotTell,
    /// It passed its time limit, or the run was interrupted.
    Stopped,
}

pub struct Outcome {
    pub verdict: Verdict,
    pub skips: Vec<String>,
    pub known: Vec<String>,
    /// The end of what it said about its failures.
    pub last_words: Vec<String>,
}

impl Verdict {
    fn of(kind: Kind, status: ExitStatus, log: &str) -> Self {
        match (kind, status.code()) {
            (Kind::Plain | Kind::Case, Some(0)) => Self::Passed,
            (Kind::Case | Kind::KnownCase, Some(SKIPPED)) => Self::Skipped,
            (Kind::Case, Some(COULD_NOT_TELL | TRIGGER_MISSED)) => Self::CannotTell,
            (Kind::Plain | Kind::Case, _) => Self::Failed,
            (Kind::KnownCase, Some(0 | TRIGGER_MISSED)) => Self::Unseen,
            // Python has the same status for a file that it cannot load.
            (Kind::KnownCase, Some(BUG_SHOWED)) if log.contains("BUG: ") => Self::Known,
            (Kind::KnownTests(count), Some(0)) if tests_run(log) == Some(count) => Self::Unseen,
            (Kind::KnownTests(count), Some(TESTS_FAILED)) if tests_run(log) == Some(count) => {
                Self::Known
            }
            (Kind::KnownCase | Kind::KnownTests(_), _) => Self::CannotTell,
        }
    }

    pub fn fails_the_run(self) -> bool {
        self >= Self::Failed
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Passed => "ok",
            Self::Known => "known",
            Self::Unseen => "unseen",
            Self::Skipped => "SKIPPED",
            Self::Failed => "FAILED",
            Self::CannotTell => "CANNOT TELL",
            Self::Stopped => "STOPPED",
        }
    }
}

/// From a line such as `test result: FAILED. 1 passed; 2 failed; 0 ignored`.
fn tests_run(log: &str) -> Option<usize> {
    let line = log.lines().rev().find_map(|line| line.strip_prefix("test result: "))?;
    Some(line.split(' ').flat_map(str::parse::<usize>).take(2).sum())
}

impl Outcome {
    /// A step that had to be stopped has no status.
    pub fn of(kind: Kind, status: Option<ExitStatus>, log: &str) -> Self {
        let (mut skips, mut known, mut excerpt) = (Vec::new(), Vec::new(), Excerpt::default());
        // `--show-output` repeats what passing tests printed, under each one's name.
        let (mut is_in_successes, mut test) = (false, String::new());
        for line in log.lines() {
            if line == "successes:" {
                is_in_successes = true;
            } else if line == "failures:" || line.starts_with("test result:") {
                is_in_successes = false;
            } else if let Some(name) = line.strip_prefix("---- ") {
                test = format!("{}: ", name.trim_end_matches(" stdout ----"));
            } else if let Some(why) = line.strip_prefix("skipped: ") {
                skips.push(format!("{test}{why}"));
            } else if let Some(what) = line.strip_prefix("SKIPPED") {
                skips.push(what.trim().into());
            } else if let Some(what) = line.strip_prefix("KNOWN") {
                known.push(what.trim().into());
            }
            if !is_in_successes {
                excerpt.take(line);
            }
        }
        skips.dedup();
        if let Kind::KnownTests(count) = kind {
            let failed = log.matches(" ... FAILED\n").count();
            known.push(format!("{count} tests are expected to fail, and {failed} of them did"));
        }
        let verdict = status.map_or(Verdict::Stopped, |status| Verdict::of(kind, status, log));
        let mut last_words = Vec::from(excerpt.finish());
        last_words.extend(status.filter(|it| it.code().is_none()).map(|it| it.to_string()));
        Self { verdict, skips, known, last_words }
    }

    pub fn of_error(error: &anyhow::Error) -> Self {
        let last_words = vec![format!("{error:#}")];
        Self { verdict: Verdict::Failed, skips: Vec::new(), known: Vec::new(), last_words }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::process::ExitStatusExt;

    fn outcome(kind: Kind, code: i32, log: &str) -> Outcome {
        Outcome::of(kind, Some(ExitStatus::from_raw(code << 8)), log)
    }

    #[test]
    fn a_test_that_skips_is_named_and_a_failure_is_still_shown() {
        let log = "test a ... ok\nsuccesses:\n---- a stdout ----\nskipped: it rains\nsuccesses:\n    a\n\
                   failures:\nboom\nSKIPPED  the rest";
        let outcome = outcome(Kind::Plain, 101, log);
        assert_eq!(outcome.verdict, Verdict::Failed);
        assert_eq!(outcome.last_words, ["failures:", "boom", "SKIPPED  the rest"]);
        assert_eq!(outcome.skips, ["a: it rains", "the rest"]);
    }

    #[test]
    fn a_case_that_is_expected_to_fail_must_still_reach_its_verdict() {
        let verdict = |code, log| outcome(Kind::KnownCase, code, log).verdict;
        assert_eq!(verdict(1, "BUG: it hangs"), Verdict::Known);
        assert_eq!(verdict(0, "ok: it ended"), Verdict::Unseen);
        assert_eq!(verdict(3, "missed: the round had ended"), Verdict::Unseen);
        assert!(outcome(Kind::Case, 3, "missed: the round had ended").verdict.fails_the_run());
        assert!(verdict(1, "SyntaxError: invalid syntax").fails_the_run());
        assert!(verdict(2, "cannot tell: NameError").fails_the_run());
        assert!(Outcome::of(Kind::KnownCase, None, "").verdict.fails_the_run());
    }

    #[test]
    fn tests_that_are_expected_to_fail_must_all_be_run() {
        let log = "test result: FAILED. 1 passed; 2 failed; 0 ignored; 0 measured; 9 filtered out";
        assert_eq!(outcome(Kind::KnownTests(3), 101, log).verdict, Verdict::Known);
        assert!(outcome(Kind::KnownTests(4), 101, log).verdict.fails_the_run());
        assert!(outcome(Kind::KnownTests(3), 101, "running 3 tests").verdict.fails_the_run());
    }
}
