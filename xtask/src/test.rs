//! `cargo xtask test`: every check, in every workspace.
//!
//! Invariant: no test passes for want of a tool. A test that needs one has the tool in its name,
//! and is left out by that name, which the summary then says.

use crate::{cargo, faults, root, run, tools};
use anyhow::{Result, ensure};
use std::{fs, path::PathBuf, time::Instant};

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
    ("tests", &["test", "--workspace", "--no-fail-fast", "--"]),
];

pub fn run_all() -> Result<()> {
    if let Err(error) = tools::ensure_etcd() {
        eprintln!("{error:#}");
    }
    let missing: Vec<_> = TOOLS.iter().filter(|(tool, ..)| !tools::is_installed(tool)).collect();

    let (mut summary, mut failures) = (Vec::new(), 0);
    for (check, args) in CHECKS {
        for workspace in workspaces() {
            let mut command = cargo(&root().join(&workspace));
            command.args(args).env("PATH", tools::search_path());
            if check == "tests" {
                command.args(missing.iter().flat_map(|(_, word, _)| ["--skip", word]));
            }
            let step = format!("{check} in {}", workspace.display());
            eprintln!("\n── {step}");
            let began = Instant::now();
            let passed = run(&mut command).is_ok();
            failures += usize::from(!passed);
            let verdict = if passed { "ok" } else { "FAILED" };
            summary.push(format!("{verdict:8} {step} ({} s)", began.elapsed().as_secs()));
        }
    }
    if tools::can_mount_disks() {
        eprintln!("\n── power loss");
        let mut command = cargo(root());
        command.args(["test", "--workspace", "--test", "chains", "--", "--ignored", "power_loss"]);
        let passed = run(command.env("PATH", tools::search_path())).is_ok();
        failures += usize::from(!passed);
        summary
            .push(format!("{:8} storage under power loss", if passed { "ok" } else { "FAILED" }));
    } else {
        summary.push(
            "SKIPPED  storage under power loss, which needs root, a loop device, e2fsprogs and perl"
                .into(),
        );
    }
    if tools::is_installed("etcd") {
        eprintln!("\n── faults");
        let passed = faults(&["--minutes", "1.5"]).and_then(|mut it| run(&mut it)).is_ok();
        failures += usize::from(!passed);
        summary.push(format!("{:8} a short fault campaign", if passed { "ok" } else { "FAILED" }));
    } else {
        summary.push("SKIPPED  the fault campaign, because etcd is missing".into());
    }
    for (tool, word, remedy) in missing {
        summary.push(format!(
            "SKIPPED  tests with `{word}` in their names, because {tool} is missing: {remedy}"
        ));
    }
    eprintln!("\n{}", summary.join("\n"));
    ensure!(failures == 0, "{failures} of the steps failed");
    Ok(())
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
