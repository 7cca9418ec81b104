//! The repository's own chores. It depends on next to nothing, so that it starts at once.

mod excerpt;
mod skips;
mod test;
mod tools;

use anyhow::{Context, Result, ensure};
use std::{
    env,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
};

const USAGE: &str = "\
Usage: cargo xtask COMMAND

  demo                                 Run the spike on a local cluster, and write an HTML report
  test [--strict]                      Check formatting and lints, and run every test; if strict, most skips fail
  bench SCENARIO [--json FILE]         Run a scenario, by name or path
  random [SEEDS] [--explain]           Play drawn scenarios on the model, and judge their shares
  pack FOLDER                          Make a folder in which scenarios run without a compiler
  faults [--seed N] [--minutes M]      Inject random faults under load, and check every promise
  soak [--minutes M]                   Repeat spikes, spawns and faults, and check that nothing grows
  growth FIGURES.json... --svg FILE    Plot how costs grow with the number of nodes

All but `test` have a --help of their own.";

fn main() -> ExitCode {
    let outcome = dispatch(&Vec::from_iter(env::args().skip(1)));
    outcome
        .inspect_err(|error| eprintln!("xtask: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn dispatch(args: &[String]) -> Result<()> {
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["test"] => test::run_all(false),
        ["test", "--strict"] => test::run_all(true),
        ["faults", ref options @ ..] => {
            tools::ensure_etcd().and_then(|()| Err(faults(options)?.exec().into()))
        }
        ["demo" | "bench" | "random" | "pack" | "soak" | "growth", ..] => {
            // Only scenarios with several controllers need it, and they say so if it is missing.
            tools::ensure_etcd().unwrap_or_else(|error| eprintln!("xtask: {error:#}"));
            harness(args)
        }
        [] | ["help" | "--help" | "-h"] => {
            println!("{USAGE}");
            Ok(())
        }
        _ => anyhow::bail!("no such command\n\n{USAGE}"),
    }
}

/// Becomes the harness, which finds the `tidewater` binary beside its own.
fn harness(args: &[String]) -> Result<()> {
    let packages = ["--package", "tidewater-cli", "--package", "tidewater-harness"];
    run(cargo(root()).args(["build", "--release"]).args(packages))?;
    let harness = target_dir().join("release/tidewater-harness");
    Err(Command::new(&harness).args(args).exec()).with_context(|| harness.display().to_string())
}

/// Builds with crash points, so never for release. Overflow checks and debug assertions come too.
fn faults(options: &[&str]) -> Result<Command> {
    let packages = ["--package", "tidewater-cli", "--package", "tidewater-harness"];
    run(cargo(root()).args(["build", "--features", "tidewater-cli/sabotage"]).args(packages))?;
    let mut harness = Command::new(target_dir().join("debug/tidewater-harness"));
    harness.arg("faults").args(options);
    Ok(harness)
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask lies inside the repository")
}

/// Where cargo builds, however that is configured: this program is in its `debug` folder.
fn target_dir() -> PathBuf {
    let exe = env::current_exe().ok();
    let dir = exe.as_deref().and_then(|exe| exe.ancestors().nth(2));
    dir.map_or_else(|| root().join("target"), Path::to_owned)
}

fn cargo(dir: &Path) -> Command {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.current_dir(dir);
    // `cargo run` sets these for xtask itself. Build scripts that watch them would run again.
    let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in names {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    cargo
}

fn run(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let status = command.status().with_context(|| format!("cannot run {program}"))?;
    ensure!(status.success(), "{program} failed ({status})");
    Ok(())
}
