//! Runs many seeds: `cargo run --release -p tidewater-sim -- --seeds 1000000`.

use clap::Parser;
use rayon::prelude::*;
use std::process::ExitCode;
use tidewater_sim::Coverage;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    // Each of these four simulates another protocol, and gains coverage of it: 200,000 seeds were
    // run with stewards, and 300,000 with each of the others. They are off because a run tries one
    // at a time. Turn one on after a change to its protocol. See journal/cells.md,
    // journal/job-recovery.md and journal/tentative-output.md.
    /// Has stewards renew most leases.
    #[arg(long)]
    cells: bool,
    /// Has the job recover as a whole.
    #[arg(long, conflicts_with = "cells")]
    coupled: bool,
    /// Has the job change its kind of recovery as it runs.
    #[arg(long, conflicts_with_all = ["cells", "coupled"])]
    changing: bool,
    /// Has the ranks race, as those with `--cpus` do.
    #[arg(long, conflicts_with_all = ["cells", "coupled", "changing"])]
    wide: bool,
}

fn main() -> ExitCode {
    let Args { first, seeds, cells, coupled, changing, wide } = Args::parse();
    let simulate = match (cells, coupled, changing) {
        (true, ..) => tidewater_sim::run_in_cells,
        (_, true, _) => tidewater_sim::run_coupled,
        (.., true) => tidewater_sim::run_changing,
        _ if wide => tidewater_sim::run_wide,
        _ => tidewater_sim::run,
    };
    let run = |seed| {
        simulate(seed, None).inspect_err(|violation| println!("seed {seed}: {violation:?}")).ok()
    };
    let tally =
        |outcome: Option<Coverage>| (u64::from(outcome.is_none()), outcome.unwrap_or_default());
    let (failed, coverage) = (first..first + seeds)
        .into_par_iter()
        .map(run)
        .map(tally)
        .reduce(Default::default, |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{seeds} seeds, {failed} violations; {coverage:?}");
    ExitCode::from(u8::from(failed > 0))
}
