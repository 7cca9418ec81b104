//! `cargo xtask test`: every check, in every workspace. `docs/TESTING.md` is its manual.
//!
//! ```text
//! lints and builds ──▶ rust_tests, cluster_tests ──▶ table ──▶ queue ◀──▶ runner ──▶ verdict ──▶ summary
//! ```
//!
//! Invariant: no test passes for want of a tool. The summary names each that was left out, and each
//! that skipped itself. No step is ever run twice.

mod areas;
mod cluster_tests;
mod conditions;
mod excerpt;
mod lints;
mod own_disk;
mod process_tree;
mod queue;
mod runner;
mod rust_tests;
mod step;
mod summary;
mod table;
mod verdict;

use crate::{root, target_dir, tools};
use anyhow::{Result, ensure};
use areas::Areas;
use runner::Runner;
use std::{fs, num::NonZero, path::PathBuf};
use step::Disk;
use summary::Summary;
use table::Table;

/// Each one's name and folder. Tenants' programs are built with other flags than Tidewater is.
const WORKSPACES: [(&str, &str); 4] = [
    ("tidewater", "."),
    ("examples", "examples"),
    ("test-programs", "tests/programs"),
    ("scenario-programs", "scenarios/programs"),
];

/// Some excuses name one of these beside what the machine cannot do. So that they excuse no missing
/// tool, a strict run asks for each by itself.
const FAULT_TOOLS: [&str; 5] = ["ip", "mkfs.ext4", "nft", "perl", "unshare"];

/// Checks formatting and lints, and runs every test.
#[derive(clap::Parser)]
#[command(bin_name = "cargo xtask test")]
pub struct Options {
    /// Runs only the steps with one of these in their names, such as `lint`, `mail`, `rust/node` or
    /// `cases/mail/early-exit`.
    #[arg(value_name = "AREA")]
    areas: Vec<String>,
    // This keeps a missing tool from hiding a test. It is off because few developers have root and
    // every tool. Turn it on in CI. journal/test-suite.md describes the runner.
    /// Fails if a check is skipped for anything but what this machine cannot do.
    #[arg(long)]
    strict: bool,
    /// Runs no more than this many steps at a time, even if more would fit.
    #[arg(long, value_name = "COUNT")]
    at_once: Option<NonZero<usize>>,
    // This keeps the queue's figures true. It is off because a busy machine's would mislead it. Turn
    // it on after a run on an idle one. See journal/test-suite.md.
    /// Runs nothing, and saves what the last runs measured in tests/steps.toml.
    #[arg(long, exclusive = true)]
    save: bool,
}

pub fn main(options: Options) -> Result<()> {
    let mut table = Table::load()?;
    if options.save {
        table.refresh(table::read(&summary::measurements_path())?);
        return table.save();
    }
    let fetched = [
        tools::install_packages(),
        tools::ensure_etcd(),
        tools::ensure_s3_server(),
        tools::ensure_go(),
        tools::ensure_snakemake(),
    ];
    for error in fetched.into_iter().flat_map(Result::err) {
        eprintln!("xtask: {error:#}");
    }
    let (areas, mut summary) = (Areas::new(&options.areas), Summary::new());
    let runner = Runner::new(options.at_once.map_or(usize::MAX, NonZero::get))?;
    for tool in FAULT_TOOLS.into_iter().filter(|tool| options.strict && !tools::is_installed(tool))
    {
        summary.skip("some faults", &format!("{tool} is missing"));
    }

    // Builds take every core and much of the disk, so no test with a time limit runs beside them.
    let mut first = lints::steps(&areas, &mut summary)?;
    let mut names = Vec::from_iter(first.iter().map(|step| step.name.clone()));
    first.extend(rust_tests::builds(&areas));
    let mut after_build = Vec::new();
    for (build, tests) in cluster_tests::by_build(&areas, runner.cores.allowed.len())? {
        after_build.push((build.as_ref().map(|it| it.name.clone()), tests));
        first.extend(build);
    }
    runner.run(first, &mut summary)?;
    rustix::fs::syncfs(fs::File::open(target_dir())?)?;

    let mut tests = rust_tests::steps(&areas, &summary)?;
    after_build.retain(|(build, _)| build.as_ref().is_none_or(|it| summary.has_passed(it)));
    tests.extend(after_build.into_iter().flat_map(|(_, tests)| tests));
    tests.iter_mut().for_each(|step| table.apply_to(step));
    if !tools::can_mount_disks() {
        let own = tests.iter_mut().filter(|step| step.needs.disk == Disk::Own);
        own.for_each(|step| step.needs.disk = Disk::Quiet);
    }
    names.extend(tests.iter().map(|step| step.name.clone()));
    let unknown = areas.without_steps(&names);
    if unknown.is_empty() {
        runner.run(tests, &mut summary)?;
    }
    summary.finish(options.strict)?;
    ensure!(!runner.is_interrupted(), "interrupted");
    ensure!(unknown.is_empty(), "no step has {unknown:?} in its name; tests/steps.toml lists them");
    Ok(())
}

/// The repository's files under `folder` with this extension, relative to it and in order.
fn files(folder: &str, extension: &str) -> Result<Vec<PathBuf>> {
    let is_source = |entry: &walkdir::DirEntry| {
        let (name, path) = (entry.file_name().to_string_lossy(), entry.path());
        entry.depth() == 0 || !(name.starts_with('.') || name == "target" || path == target_dir())
    };
    let walk = walkdir::WalkDir::new(root().join(folder)).sort_by_file_name();
    let mut found = Vec::new();
    for entry in walk.into_iter().filter_entry(is_source) {
        let path = entry?.into_path();
        if path.extension().is_some_and(|it| it == extension) {
            found.push(path.strip_prefix(root())?.to_owned());
        }
    }
    Ok(found)
}
