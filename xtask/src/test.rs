//! `cargo xtask test`: every check, in every workspace.
//!
//! Invariant: no test passes for want of a tool. A test that needs one has the tool in its name,
//! and is left out by that name, which the summary then says. It also names each test that
//! skipped itself.

use crate::skips::{self, Outcome};
use crate::{cargo, faults, root, run, target_dir, tools};
use anyhow::{Result, ensure};
use std::{fs, path::PathBuf, process::Command, time::Instant};

/// Tenants' programs are built with other flags than Tidewater is, in workspaces of their own.
const PROGRAM_FOLDERS: [&str; 3] = ["examples", "tests/programs", "scenarios/programs"];

/// Each tool, the word in the names of the tests that need it, and how to get it.
const TOOLS: [(&str, &str, &str); 5] = [
    ("chromium", "chromium", "apt install chromium"),
    ("etcd", "etcd", "apt install etcd-server"),
    ("g++", "cpp", "apt install g++"),
    ("gfortran", "fortran", "apt install gfortran"),
    ("mpicc.openmpi", "openmpi", "apt install openmpi-bin libopenmpi-dev"),
];

const CHECKS: [(&str, &[&str]); 3] = [
    ("format", &["fmt", "--all", "--check"]),
    ("lints", &["clippy", "--workspace", "--all-targets", "--", "-D", "warnings"]),
    // This runs the examples in the documentation too.
    ("tests", &["test", "--workspace", "--no-fail-fast", "--", "--show-output"]),
];

/// They run one at a time, since each judges shares. The first two draw new seeds, and the next four
/// have seeds that once failed.
const CAMPAIGNS: [(&str, &str); 7] = [
    ("a short fault campaign", "--minutes 1.5"),
    ("one on coupled jobs", "--minutes 1.5 --coupled"),
    ("one with stewards", "--minutes 1.5 --cell-nodes 1 --seed 9112"),
    ("one more on coupled jobs", "--minutes 1.5 --coupled --seed 9113"),
    ("one on jobs whose recovery changes", "--minutes 1.5 --changing --seed 8111"),
    ("one whose shares were once unfair", "--minutes 1.5 --coupled --seed 2700233414"),
    ("one that must catch a planted bug", "--plant skip-mail-dedup --seed 1"),
];

/// In a strict run, a check may be skipped only for what the machine itself cannot do, or for
/// want of a browser. Its reason then has one of these.
const EXCUSES: [&str; 9] = [
    "this processor cannot",
    "this kernel cannot",
    "I/O here",
    "does not allow user namespaces",
    "a loop device",
    "need root, util-linux and nftables",
    "need root and nftables",
    "cases about shares, which need",
    "chromium",
];

/// Some excuses name one of these beside what the machine cannot do. So that they excuse no missing
/// tool, a strict run asks for each by itself.
const FAULT_TOOLS: [&str; 5] = ["ip", "mkfs.ext4", "nft", "perl", "unshare"];

#[derive(Default)]
struct Summary {
    lines: Vec<String>,
    /// Repeated at the very end, since that may be all that is kept of a run.
    failures: Vec<String>,
}

impl Summary {
    fn step(&mut self, name: &str, command: impl FnOnce() -> Result<Command>) {
        eprintln!("\n── {name}");
        let began = Instant::now();
        let outcome = command().and_then(|mut command| {
            command.env("PATH", tools::search_path());
            skips::run(command)
        });
        let Outcome { passed, skips, known, last_words } = outcome.unwrap_or_else(|error| {
            Outcome { last_words: [format!("{error:#}")].into(), ..Outcome::default() }
        });
        if !passed {
            self.failures
                .push(format!("── the end of: {name}\n{}", Vec::from(last_words).join("\n")));
        }
        let verdict = if passed { "ok" } else { "FAILED" };
        self.lines.push(format!("{verdict:8} {name} ({} s)", began.elapsed().as_secs()));
        skips.iter().for_each(|what| self.skip(what));
        self.lines.extend(known.iter().map(|what| format!("KNOWN    {what}")));
    }

    fn fail_unexcused_skips(&mut self) {
        let skips = self.lines.iter().filter(|line| line.starts_with("SKIPPED"));
        let unexcused = skips.filter(|line| !EXCUSES.iter().any(|excuse| line.contains(excuse)));
        self.failures
            .extend(unexcused.map(|line| format!("── a strict run allows no such skip\n{line}")));
    }

    /// Runs the tests in Rust that are expected to fail, and only counts them.
    fn count_known_issues(&mut self) -> Result<()> {
        eprintln!("\n── tests that are expected to fail");
        let output = cargo(root())
            .args([
                "test",
                "--workspace",
                "--tests",
                "--no-fail-fast",
                "--",
                "--ignored",
                "known_issue",
            ])
            .env("PATH", tools::search_path())
            .output()?;
        let output = String::from_utf8_lossy(&output.stdout);
        let is_verdict = |line: &&str| line.starts_with("test ") && line.contains("known_issue");
        let verdicts = Vec::from_iter(output.lines().filter(is_verdict));
        verdicts.iter().for_each(|line| println!("{}", line.replace("FAILED", "known")));
        let (all, failed) =
            (verdicts.len(), verdicts.iter().filter(|it| it.ends_with("FAILED")).count());
        self.lines
            .push(format!("KNOWN    {all} tests are expected to fail, and {failed} of them did"));
        Ok(())
    }

    fn skip(&mut self, what: &str) {
        self.lines.push(format!("SKIPPED  {what}"));
    }
}

pub fn run_all(is_strict: bool) -> Result<()> {
    if let Err(error) = tools::ensure_etcd() {
        eprintln!("{error:#}");
    }
    let missing: Vec<_> = TOOLS.iter().filter(|(tool, ..)| !tools::is_installed(tool)).collect();

    let mut summary = Summary::default();
    for (check, args) in CHECKS {
        for workspace in workspaces() {
            let mut command = cargo(&root().join(&workspace));
            command.args(args);
            if check == "tests" {
                command.args(missing.iter().flat_map(|(_, word, _)| ["--skip", word]));
            }
            summary.step(&format!("{check} in {}", workspace.display()), || Ok(command));
        }
    }
    summary.count_known_issues()?;
    if tools::can_mount_disks() {
        let mut command = cargo(root());
        command.args(["test", "--workspace", "--test", "chains", "--", "--ignored", "power_loss"]);
        summary.step("storage under power loss", || Ok(command));
    } else {
        summary
            .skip("storage under power loss, which needs root, a loop device, e2fsprogs and perl");
    }
    summary.step("the demo", demo);
    if tools::is_installed("etcd") {
        for (name, options) in CAMPAIGNS {
            summary.step(name, || faults(&Vec::from_iter(options.split(' '))));
        }
    } else {
        summary.skip("the fault campaign, because etcd is missing");
    }
    match ["etcd", "python3"].into_iter().find(|tool| !tools::is_installed(tool)) {
        None => {
            summary.step("the cases of known and fixed bugs", cases);
            summary.step("the independent audit", audit);
        }
        Some(tool) => summary.skip(&format!("the cases and the audit, because {tool} is missing")),
    }
    for (tool, word, remedy) in missing {
        summary.skip(&format!(
            "tests with `{word}` in their names, because {tool} is missing: {remedy}"
        ));
    }
    if is_strict {
        for tool in FAULT_TOOLS.into_iter().filter(|tool| !tools::is_installed(tool)) {
            summary.skip(&format!("some faults, because {tool} is missing"));
        }
        summary.fail_unexcused_skips();
    }
    eprintln!("\n{}", summary.lines.join("\n"));
    summary.failures.iter().for_each(|failure| eprintln!("\n{failure}"));
    ensure!(summary.failures.is_empty(), "{} of the steps failed", summary.failures.len());
    Ok(())
}

/// The cases and the audit judge the build that is released.
fn release_binary() -> Result<PathBuf> {
    run(cargo(root()).args(["build", "--release", "--package", "tidewater-cli"]))?;
    Ok(target_dir().join("release/tidewater"))
}

/// A small spike on real processes, whose answers are checked.
fn demo() -> Result<Command> {
    let mut demo = Command::new(std::env::current_exe()?);
    demo.arg("demo");
    Ok(demo)
}

fn cases() -> Result<Command> {
    let mut cases = Command::new(root().join("tests/cases/run"));
    cases.current_dir(root()).env("TIDEWATER", release_binary()?);
    Ok(cases)
}

fn audit() -> Result<Command> {
    let folder = target_dir().join("audit");
    let _ = fs::remove_dir_all(&folder);
    let mut audit = Command::new(root().join("tests/audit/run"));
    audit.arg(release_binary()?).arg(folder);
    Ok(audit)
}

/// Relative to the repository. A folder of programs is one workspace, or holds several.
fn workspaces() -> Vec<PathBuf> {
    let has_manifest = |dir: &PathBuf| root().join(dir).join("Cargo.toml").exists();
    let mut found = vec![PathBuf::from(".")];
    for folder in PROGRAM_FOLDERS.map(PathBuf::from) {
        if has_manifest(&folder) {
            found.push(folder);
            continue;
        }
        let inside = fs::read_dir(root().join(&folder)).into_iter().flatten().flatten();
        found.extend(inside.map(|entry| folder.join(entry.file_name())).filter(has_manifest));
    }
    found.sort();
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strict_run_fails_for_a_missing_tool_but_not_for_an_old_processor() {
        let mut summary = Summary::default();
        summary.skip("a test, because this processor cannot fault on CPUID");
        summary.skip("the fault campaign, because etcd is missing");
        summary.fail_unexcused_skips();
        assert!(matches!(&summary.failures[..], [failure] if failure.contains("etcd")));
    }
}
