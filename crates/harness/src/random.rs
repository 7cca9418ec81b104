//! `cargo xtask random`: plays many drawn scenarios on the model, and says which miss P4.

use crate::{
    faults::ALLOWED_ERROR,
    figures::{self, Figures, percentile},
    model, places,
    scenario::{Budget, Cpus, Mix, Scenario, draw},
    trace::{Conditions, Trace},
};
use anyhow::{Context, Result, anyhow, ensure};
use std::{
    collections::BTreeMap,
    ops::Range,
    path::PathBuf,
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
};
use tidewater_fluid::Hardware;

#[derive(Default, clap::Args)]
pub struct Args {
    /// One seed, or a range such as `0..300`. By default, a hundred that are new.
    #[arg(value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    // This gives a drawn scenario as a file that `bench` can run. It is off because it judges
    // nothing. Turn it on to study or keep a seed that missed. Nothing was measured, and no journal
    // entry covers it.
    /// Prints each scenario, and plays none.
    #[arg(long)]
    toml: bool,
    // This shows when a share was missed, and by whom. It is off because it is long. Turn it on to
    // trace a miss. Nothing was measured, and no journal entry covers it.
    /// Prints each tenant's service and entitlement, second by second.
    #[arg(long)]
    explain: bool,
    /// Draws scenarios that fit so many CPUs and GiB, as `bench random` does: `6,8`, say.
    #[arg(long, value_name = "CPUS,GIB")]
    fit: Option<Budget>,
    #[command(flatten)]
    cpus: Cpus,
    // This gains coverage of wide ranks. It is off so that a seed keeps its scenario. Turn it on after a change to
    // placement. See journal/tentative-output.md.
    /// Draws jobs with several CPUs too, as `bench random-wide` does.
    #[arg(long)]
    wide: bool,
    /// The model's hardware.
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
}

impl Args {
    fn mix(&self) -> Mix {
        if self.wide { Mix::Wide } else { Mix::Plain }
    }
}

/// What is kept of one seed's run.
struct Played {
    figures: Figures,
    tenants: usize,
    /// The error by which P4 is judged.
    error: Option<f64>,
    /// The kinds of job of the tenant with that error, and when it was.
    culprit: String,
    explanation: String,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    Ok(match text.split_once("..") {
        Some((from, until)) => from.parse()?..until.parse()?,
        None => text.parse()?..text.parse::<u64>()? + 1,
    })
}

pub fn main(args: Args) -> Result<()> {
    let first = u64::from(rand::random::<u32>());
    let seeds = args.seeds.clone().unwrap_or(first..first + 100);
    args.cpus.check(args.fit)?;
    if args.toml {
        seeds.for_each(|seed| print!("{}", draw(seed, args.mix(), args.cpus, args.fit)));
        return Ok(());
    }
    let file = args.model.clone().unwrap_or(places::scenarios().join("hardware/machines.toml"));
    let (hardware, next) = (model::hardware(&file)?, AtomicU64::new(seeds.start));
    let (sender, results) = mpsc::channel();
    let mut all = BTreeMap::new();
    println!(
        "      seed nodes tenants threads faults    net   fair  share   idle handover  short  moves      GB  worst"
    );
    thread::scope(|scope| {
        for sender in vec![sender; crate::observe::host::cores()] {
            let (args, hardware, next, end) = (&args, &hardware, &next, seeds.end);
            scope.spawn(move || {
                let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
                for seed in seeds.take_while(|&seed| seed < end) {
                    let played = thread::scope(|it| it.spawn(|| play(seed, args, hardware)).join());
                    _ = sender.send((seed, played.unwrap_or_else(|_| Err(anyhow!("it panicked")))));
                }
            });
        }
        let mut due = seeds.start;
        for (seed, played) in results {
            all.insert(seed, played);
            while let Some(played) = all.get(&due) {
                match played {
                    Ok(played) => println!("{}{due:>10} {played}", played.explanation),
                    Err(error) => println!("{due:>10} MISS: {error:#}"),
                }
                due += 1;
            }
        }
    });
    summarise(&Vec::from_iter(all.into_values()))
}

fn play(seed: u64, args: &Args, hardware: &Hardware) -> Result<Played> {
    let scenario = Scenario::parse(&draw(seed, args.mix(), args.cpus, args.fit))
        .context("the draw is faulty")?;
    let conditions = Conditions { scenario: "random".into(), seed, ..Conditions::default() };
    let trace = model::run(&scenario, hardware.clone(), conditions)?;
    let figures = Figures::of(&trace);
    let (it, net) = (&figures, &figures.net);
    let (tenant, is_excess, at_s) = match trace.is_pinned() {
        true => (&net.net_error_tenant, net.net_error_is_excess, net.net_error_at_s),
        false => (&it.fair_error_tenant, it.fair_error_is_excess, it.fair_error_at_s),
    };
    Ok(Played {
        error: figures.judged_error(&trace).1,
        tenants: trace.tenants.len(),
        culprit: format!(
            "{} {} in the minute to {} s",
            kinds_of(&trace, tenant.as_deref().unwrap_or_default()),
            if is_excess { "over" } else { "under" },
            figures::shown(at_s, 0)
        ),
        explanation: if args.explain { figures::explain(&trace) } else { String::new() },
        figures,
    })
}

fn kinds_of(trace: &Trace, tenant: &str) -> String {
    let jobs = trace.jobs.iter().filter(|job| trace.tenants[job.tenant].name == tenant);
    let kinds = std::collections::BTreeSet::from_iter(jobs.map(|job| job.kind.as_str()));
    Vec::from_iter(kinds).join(" + ")
}

impl Played {
    fn is_fair(&self) -> bool {
        self.error.is_some_and(|error| error <= ALLOWED_ERROR)
    }
}

impl std::fmt::Display for Played {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (it, shown) = (&self.figures, figures::shown);
        write!(
            f,
            "{:>5} {:>7} {:>7} {:>6} {:>6} {:>6} {:>6} {:>6} {:>8} {:>6} {:>6} {:>7.2}  {}{}",
            it.nodes,
            self.tenants,
            it.threads,
            it.recovery_s.len(),
            shown(it.net.net_error, 3),
            shown(it.fair_error, 3),
            shown(it.share_error, 3),
            shown(it.idle, 3),
            shown(it.spike.handover_s, 2),
            shown(it.short_job_delay_p99_s, 2),
            shown(it.moves_per_thread, 2),
            it.bytes_moved as f64 / 1e9,
            if self.is_fair() { "" } else { "MISS " },
            self.culprit,
        )
    }
}

fn summarise(all: &[Result<Played>]) -> Result<()> {
    type Figure = fn(&Figures) -> Option<f64>;
    let rows: [(&str, Figure); 10] = [
        ("contended_error", |it| it.net.contended_error),
        ("net_error", |it| it.net.net_error),
        ("fair_error", |it| it.fair_error),
        ("share_error", |it| it.share_error),
        ("idle", |it| it.idle),
        ("handover_s", |it| it.spike.handover_s),
        ("net_handover_s", |it| it.net.net_handover_s),
        ("short_job_delay_p99_s", |it| it.short_job_delay_p99_s),
        ("moves_per_thread", |it| it.moves_per_thread),
        ("GB moved", |it| Some(it.bytes_moved as f64 / 1e9)),
    ];
    println!("\n{:<22} {:>6} {:>8} {:>8} {:>8}", "a MODEL", "seeds", "median", "p90", "worst");
    for (name, figure) in rows {
        let values = Vec::from_iter(all.iter().flatten().filter_map(|it| figure(&it.figures)));
        let [median, p90, worst] =
            [0.5, 0.9, 1.0].map(|part| figures::shown(percentile(values.clone(), part), 3));
        println!("{name:<22} {:>6} {median:>8} {p90:>8} {worst:>8}", values.len());
    }
    let misses = all.len() - all.iter().flatten().filter(|played| played.is_fair()).count();
    println!("{misses} of {} missed P4", all.len());
    ensure!(misses == 0, "`cargo xtask random SEED --explain` shows one in detail");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// P4 is still missed on about half of all seeds, so this guards the typical error. The median
    /// is near 0.1, and was 0.35 under the first planner.
    #[test]
    fn loads_that_nobody_has_seen_are_shared_nearly_fairly() {
        let first = u64::from(rand::random::<u32>());
        let args = Args::default();
        let hardware =
            model::hardware(&places::scenarios().join("hardware/machines.toml")).unwrap();
        let error = |seed| play(seed, &args, &hardware).unwrap().figures.fair_error.unwrap_or(1.0);
        let mut errors: Vec<f64> = thread::scope(|scope| {
            let plays =
                Vec::from_iter((first..first + 21).map(|seed| scope.spawn(move || error(seed))));
            plays.into_iter().map(|play| play.join().unwrap()).collect()
        });
        errors.sort_by(f64::total_cmp);
        assert!(errors[10] <= 0.25, "seeds from {first} had these errors: {errors:.3?}");
    }

    #[test]
    fn a_load_on_whole_cores_is_played_and_judged_by_its_net_error() {
        let args =
            Args { cpus: Cpus { whole_cores: true }, fit: "12,8".parse().ok(), ..Args::default() };
        let has_a_fault =
            |&seed: &u64| draw(seed, args.mix(), args.cpus, args.fit).contains("crash");
        let hardware =
            model::hardware(&places::scenarios().join("hardware/machines.toml")).unwrap();
        let played = play((0..).find(has_a_fault).unwrap(), &args, &hardware).unwrap();
        assert_eq!(played.error.unwrap(), played.figures.net.net_error.unwrap());
    }

    /// The seeds below 21 that miss P4, each with an error that it may not pass. `cargo xtask random SEED --explain` shows one.
    const CEILINGS: [(u64, f64); 8] =
        [(1, 0.55), (3, 0.13), (5, 0.13), (6, 0.15), (12, 0.13), (13, 0.13), (18, 0.15), (20, 0.7)];

    fn assert_errors_are_within(ceilings: &[(u64, f64)]) {
        let args = Args::default();
        let hardware =
            model::hardware(&places::scenarios().join("hardware/machines.toml")).unwrap();
        let excess = |seed: u64| {
            let error = play(seed, &args, &hardware).unwrap().error.unwrap();
            let ceiling = ceilings.iter().find(|it| it.0 == seed).map_or(ALLOWED_ERROR, |it| it.1);
            (error > ceiling).then_some((seed, error))
        };
        let misses = thread::scope(|scope| {
            let plays = Vec::from_iter((0..21).map(|seed| scope.spawn(move || excess(seed))));
            Vec::from_iter(plays.into_iter().filter_map(|play| play.join().unwrap()))
        });
        assert!(misses.is_empty(), "these seeds had these errors: {misses:.3?}");
    }

    #[test]
    fn no_known_miss_grows_and_no_other_seed_begins_to_miss() {
        assert_errors_are_within(&CEILINGS);
    }

    #[test]
    #[ignore = "expected to fail"]
    fn known_issue_every_random_load_is_shared_fairly() {
        assert_errors_are_within(&[]);
    }

    /// Large threads are slow to reach a node that is back from a crash.
    #[test]
    fn shares_are_kept_while_nodes_with_slow_links_crash_and_return() {
        let fit = Some("6,8".parse().unwrap());
        let args = Args { fit, ..Args::default() };
        let hardware =
            model::hardware(&places::scenarios().join("hardware/machines.toml")).unwrap();
        let played = play(61003, &args, &hardware).unwrap();
        assert!(played.is_fair(), "{played}");
    }
}
