//! The steps named `rust/`: all that `cargo test` runs in each workspace, in parts that can run side by side.
//!
//! A crate's unit tests are one step, and so is each module of an integration test. Every test that a
//! binary lists is in exactly one.

use super::{
    WORKSPACES,
    areas::Areas,
    step::{Kind, Step},
    summary::Summary,
};
use crate::{cargo, outside_cargo, root, stdout, tools};
use anyhow::{Result, ensure};
use serde::Deserialize;
use std::{collections::BTreeMap, path::PathBuf, process::Command};

const TEST_THREADS: &str = "--test-threads=4";
const BUILD: [&str; 3] = ["test", "--workspace", "--no-run"];

/// Each tool, the word in the names of the tests that need it, and how to get it.
const TOOLS: [(&str, &str, &str); 5] = [
    ("chromium", "chromium", "apt install chromium"),
    ("etcd", "etcd", "apt install etcd-server"),
    ("g++", "cpp", "apt install g++"),
    ("gfortran", "fortran", "apt install gfortran"),
    ("mpicc.openmpi", "openmpi", "apt install openmpi-bin libopenmpi-dev"),
];

/// Cargo's message about an executable that it has built.
#[derive(Deserialize)]
struct Binary {
    executable: PathBuf,
    manifest_path: PathBuf,
    target: Target,
    profile: Profile,
}

#[derive(Deserialize)]
struct Target {
    name: String,
    kind: Vec<String>,
}

#[derive(Deserialize)]
struct Profile {
    test: bool,
}

pub fn builds(areas: &Areas) -> Vec<Step> {
    let build = |(workspace, dir)| {
        let mut cargo = cargo(&root().join(dir));
        cargo.args(BUILD);
        Step::untimed(build_name(workspace), cargo)
    };
    WORKSPACES.into_iter().filter(|_| areas.may_include("rust")).map(build).collect()
}

fn build_name(workspace: &str) -> String {
    format!("build/tests/{workspace}")
}

/// Of the workspaces that have been built.
pub fn steps(areas: &Areas, summary: &Summary) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    for (workspace, dir) in WORKSPACES.map(|(name, dir)| (name, root().join(dir))) {
        if !summary.has_passed(&build_name(workspace)) {
            continue;
        }
        let messages = stdout(cargo(&dir).args(BUILD).arg("--message-format=json"))?;
        let binaries = messages.lines().flat_map(serde_json::from_str::<Binary>);
        let binaries = Vec::from_iter(binaries.filter(|it| it.profile.test));
        ensure!(!binaries.is_empty(), "cargo named no binary of tests in {}", dir.display());
        for binary in binaries {
            steps.extend(binary.steps()?);
        }
        let mut doctests = cargo(&dir);
        doctests.args(["test", "--workspace", "--doc", "--no-fail-fast", "--", TEST_THREADS]);
        steps.push(Step::new(format!("rust/doctests/{workspace}"), doctests));
    }
    steps.retain(|step| areas.include(&step.name));
    Ok(steps)
}

impl Binary {
    fn steps(&self) -> Result<Vec<Step>> {
        let (name, ignored) = (self.name()?, self.list(&["--ignored"])?);
        let missing = Vec::from_iter(TOOLS.iter().filter(|(tool, ..)| !tools::is_installed(tool)));
        let (mut steps, mut parts) = (Vec::new(), BTreeMap::<String, Vec<String>>::new());
        for test in self.list(&[])?.into_iter().filter(|test| !ignored.contains(test)) {
            if let Some((tool, _, remedy)) = missing.iter().find(|(_, word, _)| test.contains(word))
            {
                let skip = Some(format!("{tool} is missing: {remedy}"));
                steps.push(Step {
                    skip,
                    ..self.step(format!("{name}/{}", test.replace("::", "/")), &[test])
                });
                continue;
            }
            let module = test.split_once("::").filter(|_| self.target.kind == ["test"]);
            let part = module.map_or(name.clone(), |(module, _)| format!("{name}/{module}"));
            parts.entry(part).or_default().push(test);
        }
        steps.extend(parts.into_iter().map(|(part, tests)| self.step(part, &tests)));

        let ignored_with =
            |word| Vec::from_iter(ignored.iter().filter(|it| it.contains(word)).cloned());
        if let tests @ [_, ..] = &ignored_with("known_issue")[..] {
            let kind = Kind::KnownTests(tests.len());
            steps.push(Step { kind, ..self.step(format!("{name}/known-issues"), tests) });
        }
        if let tests @ [_, ..] = &ignored_with("power_loss")[..] {
            let why = "it needs root, a loop device, e2fsprogs and perl";
            let skip = (!tools::can_mount_disks()).then(|| why.into());
            steps.push(Step { skip, ..self.step(format!("{name}/power-loss"), tests) });
        }
        Ok(steps)
    }

    /// Such as `rust/node/unit` or `rust/cli/cluster`.
    fn name(&self) -> Result<String> {
        let dir = self.manifest_path.with_file_name("");
        let dir = dir.strip_prefix(root())?;
        let (package, target) =
            (dir.strip_prefix("crates").unwrap_or(dir).display(), &self.target.name);
        Ok(match self.target.kind[0].as_str() {
            "test" => format!("rust/{package}/{target}"),
            "bin" => format!("rust/{package}/bin/{target}"),
            _ => format!("rust/{package}/unit"),
        })
    }

    fn list(&self, options: &[&str]) -> Result<Vec<String>> {
        let listing = stdout(self.command().args(["--list", "--format=terse"]).args(options))?;
        Ok(listing.lines().filter_map(|line| Some(line.rsplit_once(": ")?.0.into())).collect())
    }

    fn step(&self, name: String, tests: &[String]) -> Step {
        let mut command = self.command();
        command.args(["--show-output", "--include-ignored", TEST_THREADS, "--exact"]).args(tests);
        Step::new(name, command)
    }

    /// In its package's folder, as cargo runs it.
    fn command(&self) -> Command {
        let mut command = outside_cargo(&self.executable);
        command.current_dir(self.manifest_path.with_file_name(""));
        command
    }
}
