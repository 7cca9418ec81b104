//! `cargo xtask faults`: random faults on real processes under load, and a check of every promise.
//!
//! ```text
//! nemesis ──▶ site ◀── clients ──┐
//!              ▲                 ├──▶ history ──▶ check
//!              └────── watch ────┘
//! ```
//!
//! A scenario can take the place of the nemesis and the site: see [`witnesses`].
//!
//! Invariant: the verdict comes from the history file alone, so `--check` gives it again.
//! `journal/faults.md` says why each promise is observed as it is.

mod audit;
mod calm;
mod check;
mod clients;
mod elections;
mod history;
mod kinds;
mod nemesis;
mod site;
mod watch;
mod witnesses;

pub(crate) use check::ALLOWED_ERROR;
pub(crate) use witnesses::Witnesses;

use crate::{enclosure, places};
use anyhow::{Result, ensure};
use audit::Audit;
use check::{Promise, Verdict};
use clients::{Clients, SPINNERS, TALKER_STEPS, TALKER_WEIGHT, TALKERS};
use history::{Entry, Event};
use nemesis::Nemesis;
use rand::{SeedableRng, rngs::SmallRng};
use site::Site;
use std::{collections::BTreeMap, path::Path, path::PathBuf, thread};
use tidewater_local::build;
use tidewater_model::Recovery;
use tidewater_sabotage::Bug;

const LEASE_S: f64 = 3.0;
/// How much longer than was asked a campaign goes on, while it has too little to judge shares by.
const OVERTIME_S: f64 = 600.0;
const VIOLATIONS_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Decides the faults and the jobs, though not their timing [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// How long to go on striking, or longer if shares cannot be judged by then.
    #[arg(long, default_value_t = 5.0)]
    minutes: f64,
    /// Plants this bug in the system, and succeeds as soon as the checker catches it.
    #[arg(long, value_name = "BUG", value_parser = parse_bug)]
    plant: Option<Bug>,
    /// Makes cells of this many nodes, so that stewards serve all but the first so many.
    #[arg(long, value_name = "COUNT")]
    cell_nodes: Option<u32>,
    // This and `--changing` put other kinds of recovery under faults. They gain coverage, which was
    // not measured. They are off because a campaign tries one kind at a time. Turn them on after a
    // change to recovery, as CI does. See journal/job-recovery.md.
    /// Has the jobs that talk recover as a whole, and not thread by thread.
    #[arg(long)]
    coupled: bool,
    /// Has the jobs that talk keep in step and spawn late, so that their recovery changes twice.
    #[arg(long, conflicts_with = "coupled")]
    changing: bool,
    // This gains coverage of tentative output. It is off because its nodes need five times the CPU. Turn it on
    // after a change to how ranks with `--cpus` run or are saved. See journal/tentative-output.md.
    /// Adds ranks with `--cpus`, whose OS threads race.
    #[arg(long)]
    wide: bool,
    // This gains coverage of the arbiter. It is off because it takes over six quiet cores. Turn it on after a
    // change to how a node divides whole cores. See journal/arbiter-by-default.md.
    /// Gives each node whole cores of its own, so that arbiters divide them.
    #[arg(long)]
    pin: bool,
    /// Runs nothing, and judges the history of an earlier campaign.
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
}

/// What the nemesis works with.
struct Campaign<'a> {
    site: &'a Site,
    audit: &'a Audit<'a>,
}

pub fn main(args: Args) -> Result<()> {
    let path = args.check.clone().map_or_else(|| run(&args), Ok)?;
    judge(&path, args.plant)
}

/// Shows the verdict on a history. It fails unless every promise was kept, or the planted bug caught.
pub(crate) fn judge(path: &Path, planted: Option<Bug>) -> Result<()> {
    let history = history::read(path)?;
    let verdict = check::check(&history, LEASE_S);
    show(&history, &verdict);
    println!("\nThe history and the logs are in {}", path.with_file_name("").display());
    match planted {
        None => {
            ensure!(verdict.violations.is_empty(), "promises were broken");
            ensure!(verdict.share_error.is_some(), "shares were not judged, which is no pass");
        }
        Some(bug) => {
            ensure!(verdict.is_broken(victim(bug)), "the planted bug went unnoticed");
            println!("The planted bug, {}, was caught under {}.", bug.name(), victim(bug));
        }
    }
    Ok(())
}

/// Builds `witness` and `greedy`, unless they are packed with this program.
pub(crate) fn programs() -> Result<[PathBuf; 2]> {
    let build = |name| match places::packed() {
        Some(folder) => Ok(folder.join(places::PACKED_PROGRAMS).join(name)),
        None => build::binary(&places::repository().join("tests/programs"), name),
    };
    Ok([build("witness")?, build("greedy")?])
}

/// Returns the history's path.
fn run(args: &Args) -> Result<PathBuf> {
    // Their crates may have to be fetched, and the enclosure has no network.
    let programs = programs()?;
    enclosure::enter()?;
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let results = places::new_results(&format!("faults-{seed}-"))?;
    let path = results.join("history.jsonl");
    let site = &Site::start(args.plant, LEASE_S, args.cell_nodes, args.wide, args.pin, &results)?;
    let audit = &Audit::new(&site.cluster, &path, &|_| false)?;
    let campaign = Campaign { site, audit };
    println!("seed {seed}, for {} minutes", args.minutes);
    if !site.is_enclosed {
        println!("SKIPPED partitions and full disks, which need root, util-linux and nftables");
    }
    let weights = SPINNERS.into_iter().chain(TALKERS.map(|it| (it, TALKER_WEIGHT)));
    let mut clients = Clients::enrol(audit, &programs, weights, 1.0)?;
    clients.recovery = Some(if args.coupled { Recovery::Job } else { Recovery::Thread })
        .filter(|_| !args.changing);
    let clients = &clients;
    let mut seeds = SmallRng::seed_from_u64(seed);
    let mut rng = || SmallRng::from_rng(&mut seeds);

    thread::scope(|scope| {
        scope.spawn(|| watch::watch(audit));
        scope.spawn(|| elections::watch(audit));
        let mut tenants =
            Vec::from(SPINNERS.map(|(it, weight)| scope.spawn(move || clients.spin(it, weight))));
        tenants.extend(
            TALKERS
                .map(|it| (it, rng()))
                .map(|(it, rng)| scope.spawn(move || clients.talk(it, 0, &TALKER_STEPS, rng))),
        );
        tenants.extend([rng()].map(|rng| scope.spawn(move || clients.grab(rng))));
        tenants.push(scope.spawn(|| clients.queue()));
        tenants.extend((!args.coupled).then(|| scope.spawn(|| clients.talk_and_stay(TALKERS[0]))));
        for rng in [rng(), rng(), rng()] {
            scope.spawn(move || clients.shuffle(rng));
        }
        let (faults, suspensions) = (rng(), rng());
        for (tenant, rng) in TALKERS.into_iter().filter(|_| args.wide).map(|it| (it, rng())) {
            tenants.push(scope.spawn(move || clients.race(tenant, rng)));
        }
        scope.spawn(move || clients.suspend(suspensions));
        let outcome = strike(args, &campaign, faults, &path)
            .and_then(|is_well| if is_well { clients.see_out(&tenants) } else { Ok(()) });
        audit.stop();
        // Requests that are being held return at once.
        site::processes().iter().try_for_each(|name| site.cluster.kill(name))?;
        outcome
    })?;
    calm::note_panics(audit, site::processes());
    audit.recorder.flush()?;
    Ok(path)
}

/// Runs the rounds, and returns whether the jobs are worth waiting for.
fn strike(args: &Args, campaign: &Campaign, rng: SmallRng, history: &Path) -> Result<bool> {
    let mut nemesis = Nemesis::new(campaign, rng);
    let (mut damaged, until_s) = (Vec::new(), 60.0 * args.minutes);
    while calm::await_repair(campaign, &damaged)? {
        let now_s = campaign.audit.recorder.now_s();
        let verdict =
            || anyhow::Ok(check::check(&campaign.audit.recorder.so_far(history)?, LEASE_S));
        let is_overtime = now_s >= until_s;
        if is_overtime && (now_s >= until_s + OVERTIME_S || verdict()?.share_error.is_some()) {
            return Ok(true);
        }
        if let Some(bug) = args.plant
            && verdict()?.is_broken(victim(bug))
        {
            break;
        }
        eprintln!("{now_s:5.0} s: all work goes on, and the next round begins");
        damaged = nemesis.round(if is_overtime { f64::MAX } else { until_s })?;
    }
    Ok(false)
}

fn show(history: &[Entry], verdict: &Verdict) {
    let mut faults = BTreeMap::new();
    for entry in history {
        if let Event::Struck { fault, .. } = &entry.event {
            *faults.entry(fault).or_insert(0) += 1;
        }
    }
    let kinds = Vec::from_iter(faults.iter().map(|(fault, count)| format!("{count} {fault}")));
    println!("\n{} faults: {}\n", faults.values().sum::<u64>(), kinds.join(", "));
    let judged = verdict.evidence.keys().map(|(promise, _)| promise);
    let broken = verdict.violations.iter().map(|(promise, _)| promise);
    for promise in std::collections::BTreeSet::from_iter(judged.chain(broken)) {
        let evidence = verdict.evidence.iter().filter(|((of, _), _)| of == promise);
        let evidence = Vec::from_iter(evidence.map(|((_, kind), count)| format!("{count} {kind}")));
        let word = match promise {
            _ if verdict.is_broken(*promise) => "BROKEN",
            Promise::FairShare if verdict.share_error.is_none() => "UNSEEN",
            _ => "kept",
        };
        println!("{word:7}{promise:20}{}", evidence.join(", "));
        let violations = verdict.violations.iter().filter(|(of, _)| of == promise);
        violations.take(VIOLATIONS_SHOWN).for_each(|(_, what)| println!("         {what}"));
    }
    if let Some(error) = verdict.error_with_all_time {
        println!("With no time left out, the worst share was off by {:.1}%.", 100.0 * error);
    }
    match verdict.fair_error.zip(verdict.share_error) {
        Some((fair, share)) => println!(
            "Without the time until threads were restored it was off by {:.1}%, and by {:.1}% \
             while all threads ran.",
            100.0 * fair,
            100.0 * share
        ),
        None => println!("Shares were NOT judged: all threads ran for too little of the time."),
    }
}

/// The promise that the bug breaks.
fn victim(bug: Bug) -> Promise {
    match bug {
        Bug::SkipFence => Promise::OneCopy,
        Bug::SkipSecondCopy | Bug::LoseWrite => Promise::Checkpoints,
        Bug::SkipLog | Bug::SkipMailDedup | Bug::ShowUnstableOutput => Promise::Messages,
        // Its receiver waits for ever.
        Bug::DropMailInFlight => Promise::CarriesOn,
        Bug::SkipOutputDedup | Bug::KeepVoidOutput => Promise::OutputOnce,
        Bug::SkipSubmissionDedup => Promise::SubmissionOnce,
        Bug::IgnoreWeights => Promise::FairShare,
    }
}

fn parse_bug(name: &str) -> Result<Bug, String> {
    Bug::ALL.iter().copied().find(|bug| bug.name() == name).ok_or_else(|| {
        format!(
            "choose one of {}",
            Vec::from_iter(Bug::ALL.iter().map(|bug| bug.name())).join(", ")
        )
    })
}
