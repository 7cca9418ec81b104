//! The repository's own chores. It depends on no crate of Tidewater's, so that it starts at once.

mod builds;
mod cores;
mod suite;
mod tools;

use anyhow::{Context, Result, ensure};
use builds::Build;
use clap::Parser;
use cores::Cores;
use std::{
    env,
    ffi::OsStr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
};

const USAGE: &str = "\
Usage: cargo xtask COMMAND

  demo                                 Run the spike on a local cluster, and write an HTML report
  test [AREA]...                       Check formatting and lints, and run every test, or those of some areas
  bench SCENARIO [--json FILE]         Run a scenario, by name or path
  random [SEEDS] [--explain]           Play drawn scenarios on the model, and judge their shares
  pack FOLDER                          Make a folder in which scenarios run without a compiler
  faults [--seed N] [--minutes M]      Inject random faults under load, and check every promise
  soak [--minutes M]                   Repeat spikes, spawns and faults, and check that nothing grows
  growth FIGURES.json... --svg FILE    Plot how costs grow with the number of nodes

Each has a --help of its own.";

/// A fault campaign judges shares, so it has these to itself.
const CAMPAIGN_CORES: usize = 4;

fn main() -> ExitCode {
    let outcome = dispatch(&Vec::from_iter(env::args().skip(1)));
    outcome
        .inspect_err(|error| eprintln!("xtask: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn dispatch(args: &[String]) -> Result<()> {
    match args.first().map(String::as_str) {
        Some("test") => suite::main(suite::Options::parse_from(args)),
        Some("faults") => {
            tools::ensure_etcd()?;
            harness(Build::Sabotage, args, Some(CAMPAIGN_CORES))
        }
        Some(command @ ("demo" | "bench" | "random" | "pack" | "soak" | "growth")) => {
            // Only scenarios with several controllers need it, and they say so if it is missing.
            tools::ensure_etcd().unwrap_or_else(|error| eprintln!("xtask: {error:#}"));
            if command == "bench" {
                // The same goes for scenarios that use S3.
                tools::ensure_s3_server().unwrap_or_else(|error| eprintln!("xtask: {error:#}"));
            }
            harness(Build::Release, args, (command == "bench").then_some(usize::MAX))
        }
        None | Some("help" | "--help" | "-h") => {
            println!("{USAGE}");
            Ok(())
        }
        _ => anyhow::bail!("no such command\n\n{USAGE}"),
    }
}

/// Becomes the harness, which finds the `tidewater` binary beside its own.
fn harness(build: Build, args: &[String], own_cores: Option<usize>) -> Result<()> {
    run(&mut build.command())?;
    let mut harness = outside_cargo(build.harness());
    let count = own_cores.filter(|_| !args.iter().any(|it| it == "--help" || it == "-h"));
    let hold = count.map(|count| Cores::of_this_process()?.wait_for(count)).transpose()?;
    if let Some(hold) = &hold {
        hold.lend_to(&mut harness)?;
        hold.keep_across_exec()?;
    }
    Err(harness.env("PATH", tools::search_path()).args(args).exec())
        .with_context(|| build.harness().display().to_string())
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
    let mut cargo = outside_cargo(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.current_dir(dir);
    cargo
}

/// Without the variables that `cargo run` sets for xtask. Build scripts that watch them would run again.
fn outside_cargo(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in names {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}

fn run(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let status = command.status().with_context(|| format!("cannot run {program}"))?;
    ensure!(status.success(), "{program} failed ({status})");
    Ok(())
}

fn stdout(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} said: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}
