//! The steps named `lint/`: formatting, lints and types, in Rust and in Python.

use super::{WORKSPACES, areas::Areas, files, step::Step, summary::Summary};
use crate::{cargo, root, target_dir, tools};
use anyhow::Result;
use serde::Deserialize;
use std::{fs, path::PathBuf, process::Command};

/// The part of `ruff.toml` that lists the files that are left as they are. Some are in Rust.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Unlinted {
    extend_exclude: Vec<PathBuf>,
}

pub fn steps(areas: &Areas, summary: &mut Summary) -> Result<Vec<Step>> {
    let mut steps = if areas.may_include("lint") { rust()? } else { Vec::new() };
    if areas.include("lint/python/ruff") || areas.include("lint/python/mypy") {
        match tools::ensure_python_linters() {
            Ok(programs) => steps.extend(python(programs)?),
            Err(error) => summary.skip("lint/python", &format!("it has no tools: {error:#}")),
        }
    }
    steps.retain(|step| areas.include(&step.name));
    Ok(steps)
}

fn rust() -> Result<Vec<Step>> {
    let mut workspaces = Vec::from(WORKSPACES.map(|(name, dir)| (name.into(), root().join(dir))));
    let mut crates = linted("tests/cases", "toml")?;
    crates.retain_mut(|path| path.ends_with("Cargo.toml") && path.pop());
    workspaces.extend(crates.iter().map(|dir| (dir.display().to_string(), root().join(dir))));
    let mut loose = linted("tests/cases", "rs")?;
    loose.retain(|file| !crates.iter().any(|dir| file.starts_with(dir)));
    if !loose.is_empty() {
        workspaces.push(("case-programs".into(), package_of(&loose)?));
    }

    let mut steps = Vec::new();
    for (name, dir) in workspaces {
        let (mut format, mut clippy) = (cargo(&dir), cargo(&dir));
        format.args(["fmt", "--all", "--check"]);
        // In a folder of its own it does not wait for the builds.
        clippy.env("CARGO_TARGET_DIR", target_dir().join("clippy").join(&name));
        clippy.args(["clippy", "--workspace", "--all-targets", "--", "-D", "warnings"]);
        steps.push(Step::untimed(format!("lint/rustfmt/{name}"), format));
        steps.push(Step::untimed(format!("lint/clippy/{name}"), clippy));
    }
    Ok(steps)
}

/// A case makes a package for its program as it runs. This makes one for them all, to be linted.
fn package_of(programs: &[PathBuf]) -> Result<PathBuf> {
    let path = |it: &PathBuf| root().join(it).display().to_string();
    let sdk = path(&"crates/sdk".into());
    let bins = Vec::from_iter(programs.iter().map(path).enumerate().map(|(nth, path)| {
        let name = format!("program-{nth}");
        toml::toml! { name = name path = path }
    }));
    let manifest = toml::toml! {
        package = { name = "case-programs", edition = "2024" }
        bin = bins
        workspace = {}

        [dependencies]
        libc = "0.2"
        serde = { version = "1", features = ["derive"] }
        tidewater = { path = sdk }
    };
    let dir = target_dir().join("case-programs");
    fs::create_dir_all(&dir)?;
    fs::write(dir.join("Cargo.toml"), manifest.to_string())?;
    fs::copy(root().join("Cargo.lock"), dir.join("Cargo.lock"))?;
    Ok(dir)
}

fn python(programs: PathBuf) -> Result<Vec<Step>> {
    let step = |tool, options: &[&str], files: &[PathBuf]| {
        let mut command = Command::new(programs.join(tool));
        command.current_dir(root()).args(options).args(files);
        command.arg("--cache-dir").arg(target_dir().join(tool));
        (!files.is_empty()).then(|| Step::untimed(format!("lint/python/{tool}"), command))
    };
    let mut files = linted("", "py")?;
    let ruff = step("ruff", &["check", "--output-format=concise"], &files);
    files.retain(|file| !file.iter().any(|part| part == "tests"));
    Ok(ruff.into_iter().chain(step("mypy", &["--strict"], &files)).collect())
}

fn linted(folder: &str, extension: &str) -> Result<Vec<PathBuf>> {
    let unlinted: Unlinted = toml::from_str(&fs::read_to_string(root().join("ruff.toml"))?)?;
    let mut found = files(folder, extension)?;
    found.retain(|file| !unlinted.extend_exclude.contains(file));
    Ok(found)
}
