//! Builds Rust programs as the static-PIE executables that Tidewater runs.

use crate::rustflags;
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use std::{
    env,
    ffi::OsStr,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

/// Naming a target keeps the flags away from build scripts and procedural macros.
const TARGET: &str = "x86_64-unknown-linux-gnu";
const FLAGS: [&str; 2] = ["-Ctarget-feature=+crt-static", "-Crelocation-model=pie"];

/// The part of cargo's messages that matters here.
#[derive(Deserialize)]
struct Message {
    executable: Option<PathBuf>,
}

/// Runs `cargo build` in `dir` with these further options, and returns the executables' paths.
/// The profile is `release` unless the options choose one. Cargo's remarks go to stderr.
pub fn cargo(dir: &Path, options: &[impl AsRef<OsStr>]) -> Result<Vec<PathBuf>> {
    let words = Vec::from_iter(options.iter().filter_map(|option| option.as_ref().to_str()));
    let given = |flag: &str| words.iter().any(|word| word.split('=').next() == Some(flag));
    ensure!(
        !given("--target"),
        "Tidewater's programs are always built for {TARGET}; drop --target"
    );

    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.current_dir(dir).stderr(Stdio::inherit());
    cargo.args(["build", "--target", TARGET, "--message-format=json-render-diagnostics"]);
    if !["--release", "-r", "--profile"].into_iter().any(given) {
        cargo.arg("--release");
    }
    cargo.args(options);
    // Cargo takes flags from the first of these places that has any. The last is its configuration.
    match (env::var("CARGO_ENCODED_RUSTFLAGS"), env::var("RUSTFLAGS")) {
        (Ok(flags), _) => {
            let all: Vec<_> = flags.split_terminator('\x1f').chain(FLAGS).collect();
            cargo.env("CARGO_ENCODED_RUSTFLAGS", all.join("\x1f"))
        }
        (_, Ok(flags)) => cargo.env("RUSTFLAGS", format!("{flags} {}", FLAGS.join(" "))),
        _ => cargo.args(rustflags::options_to_add(dir, &words, TARGET, &FLAGS)?),
    };

    let output = cargo.output().context("cannot run cargo; is Rust installed?")?;
    ensure!(output.status.success(), "cargo could not build the program; its reasons are above");
    let mut executables: Vec<_> = (output.stdout.split(|&byte| byte == b'\n'))
        .filter_map(|line| serde_json::from_slice::<Message>(line).ok()?.executable)
        .collect();
    if executables.is_empty() {
        bail!("cargo built no executable; choose one with --bin, --example or --package");
    }
    executables.sort();
    Ok(executables)
}

/// Builds the binary `name` of the package or workspace in `dir`.
pub fn binary(dir: &Path, name: &str) -> Result<PathBuf> {
    Ok(cargo(dir, &["--quiet", "--bin", name])?.remove(0))
}
