//! What a run prints: a line for each step as it ends, and then all that needs attention.

use super::{
    conditions::Conditions,
    process_tree::Usage,
    step::{Needs, Step},
    table,
    verdict::{Outcome, Verdict},
};
use crate::target_dir;
use anyhow::{Result, ensure};
use std::{collections::BTreeMap, fs, path::PathBuf, time::Instant};

/// In a strict run, a check may be skipped only for what the machine or the checkout lacks, or for
/// want of a browser. Its reason then has one of these.
const EXCUSES: [&str; 10] = [
    "this processor cannot",
    "this kernel cannot",
    "this kernel is not set",
    "this checkout has no history",
    "I/O here",
    "does not allow user namespaces",
    "a loop device",
    "need root, util-linux and nftables",
    "need root and nftables",
    "cores to itself",
];

pub struct Summary {
    began: Instant,
    verdicts: BTreeMap<String, Verdict>,
    skips: Vec<String>,
    known: Vec<String>,
    /// Repeated at the very end, since that may be all that is kept of a run.
    failures: Vec<String>,
    measured: BTreeMap<String, Needs>,
}

pub fn log_path(step: &str) -> PathBuf {
    logs_dir().join(format!("{step}.log"))
}

/// What each step that has run here, and did not fail, was last seen to need.
pub fn measurements_path() -> PathBuf {
    logs_dir().join("measured.toml")
}

/// A failure's heading and its last lines, so that one long failure cannot push the others out of a log's end.
fn in_short(failure: &str) -> String {
    let lines = Vec::from_iter(failure.lines());
    let (heading, rest) = lines.split_first().unwrap_or((&"", &[]));
    let kept = [heading].into_iter().chain(&rest[rest.len().saturating_sub(5)..]);
    Vec::from_iter(kept.map(|line| String::from_iter(line.chars().take(200)))).join("\n    ")
}

fn logs_dir() -> PathBuf {
    target_dir().join("suite")
}

impl Summary {
    pub fn new() -> Self {
        Self {
            began: Instant::now(),
            verdicts: BTreeMap::new(),
            skips: Vec::new(),
            known: Vec::new(),
            failures: Vec::new(),
            measured: BTreeMap::new(),
        }
    }

    pub fn record(&mut self, step: &Step, outcome: Outcome, usage: Usage, conditions: Conditions) {
        let (name, word) = (&step.name, outcome.verdict.word());
        println!("{:>5} {word:7} {name} ({usage})", self.clock());
        self.verdicts.insert(name.clone(), outcome.verdict);
        self.skips.extend(outcome.skips.iter().map(|why| format!("{name}: {why}")));
        self.known.extend(outcome.known.iter().map(|what| format!("{name}: {what}")));
        if outcome.verdict.fails_the_run() {
            let (log, words) = (log_path(name), outcome.last_words.join("\n"));
            self.failures.push(format!(
                "── {word} {name} ({usage}); see {}\n{words}\n{conditions}",
                log.display()
            ));
        } else if outcome.verdict != Verdict::Skipped && step.is_timed() {
            self.measured.insert(name.clone(), table::needs_seen(step.needs, &usage));
        }
    }

    pub fn skip(&mut self, what: &str, why: &str) {
        self.verdicts.insert(what.into(), Verdict::Skipped);
        self.skips.push(format!("{what}: {why}"));
    }

    pub fn has_passed(&self, step: &str) -> bool {
        self.verdicts.get(step) == Some(&Verdict::Passed)
    }

    pub fn finish(mut self, is_strict: bool) -> Result<()> {
        println!();
        self.known.iter().for_each(|what| println!("KNOWN    {what}"));
        self.skips.iter().for_each(|what| println!("SKIPPED  {what}"));
        if is_strict {
            self.fail_unexcused_skips();
        }
        self.failures.iter().for_each(|failure| println!("\n{failure}"));
        if self.failures.len() > 1 {
            println!("\n── In short");
            self.failures.iter().for_each(|failure| println!("{}", in_short(failure)));
        }

        let mut counts = BTreeMap::<Verdict, usize>::new();
        self.verdicts.values().for_each(|&verdict| *counts.entry(verdict).or_default() += 1);
        let counts =
            counts.iter().map(|(it, count)| format!("{count} {}", it.word().to_lowercase()));
        let (counts, logs) = (Vec::from_iter(counts).join(", "), logs_dir());
        println!("\n{counts}, in {}. The logs are in {}", self.clock(), logs.display());
        let failed = self.verdicts.iter().filter(|(_, verdict)| verdict.fails_the_run());
        let failed = Vec::from_iter(failed.map(|(name, _)| name.as_str()));
        if !failed.is_empty() {
            println!("To run only what failed: cargo xtask test {}", failed.join(" "));
        }
        self.keep_measurements()?;
        ensure!(self.failures.is_empty(), "{} of the checks failed", self.failures.len());
        Ok(())
    }

    fn fail_unexcused_skips(&mut self) {
        let unexcused = self.skips.iter().filter(|it| !EXCUSES.iter().any(|why| it.contains(why)));
        self.failures
            .extend(unexcused.map(|line| format!("── a strict run allows no such skip\n{line}")));
    }

    fn keep_measurements(&self) -> Result<()> {
        let path = measurements_path();
        let mut all = if path.exists() { table::read(&path)? } else { BTreeMap::new() };
        all.extend(self.measured.clone());
        fs::create_dir_all(logs_dir())?;
        table::write(&path, &all)
    }

    fn clock(&self) -> String {
        let seconds = self.began.elapsed().as_secs();
        format!("{}:{:02}", seconds / 60, seconds % 60)
    }
}

#[test]
fn a_strict_run_fails_for_a_missing_tool_but_not_for_an_old_processor() {
    let mut summary = Summary::new();
    summary.skip("a test", "this processor cannot fault on CPUID");
    summary.skip("the fault campaign", "etcd is missing");
    summary.fail_unexcused_skips();
    assert!(matches!(&summary.failures[..], [failure] if failure.contains("etcd")));
}
