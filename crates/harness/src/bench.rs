//! `cargo xtask bench`.

use crate::{
    enclosure,
    faults::{self, Witnesses},
    figures::{self, Figures},
    micro, model, places, report, run,
    scenario::{Budget, Cpus, Mix, Scenario, draw},
    testbed::Subject,
    trace::{Conditions, Trace},
};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use std::{
    fs,
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Args {
    /// A file, a name from `scenarios/`, `random`, `random-farms`, `random-wide`, `micro`, `peers`, or one part of those such as `micro-moves`.
    /// A `.json` file from `--trace` is not run again, but has its figures worked out anew.
    scenario: String,
    /// Writes the figures here.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Writes an HTML report here.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Writes all that was observed here, as JSON.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Repeats an earlier run's data and arrivals.
    #[arg(long)]
    seed: Option<u64>,
    /// What `random` may use of this machine. By default, most of its cores and a quarter of its memory.
    #[arg(long, value_name = "CPUS,GIB")]
    fit: Option<Budget>,
    #[command(flatten)]
    cpus: Cpus,
    // This shows when a share was missed, and by whom. It is off because it is long. Turn it on to
    // trace a miss. Nothing was measured, and no journal entry covers it.
    /// Also prints, second by second, the CPU by kind, the moves and their reasons, and each tenant's service and entitlement.
    #[arg(long)]
    explain: bool,
    // This saves 20 s for each kind of job that has a native run. It is off because the short sample that is left
    // varies by over 20%. Turn it on when only shares matter. See journal/lost-time.md.
    /// Leaves out the long native runs before and after, and so `paired_useful_work`.
    #[arg(long)]
    unpaired: bool,
    /// Divides the timeline by this, for a quick look. The figures are marked as not comparable.
    #[arg(long, value_name = "FACTOR")]
    shorten: Option<f64>,
    /// Uses the running cluster that this administrator's config names, with its own nodes.
    #[arg(long, value_name = "CONFIG", conflicts_with = "Subject")]
    cluster: Option<PathBuf>,
    // With this, shares are judged against the nodes that were left. Runs whose faults the harness
    // knew nothing of showed errors of 0.40 and 0.72, but the gain was not measured alone. It is
    // off because a lease that is lost without a fault must fail the run. Turn it on only if you
    // deal faults yourself. See journal/faults-at-scale.md.
    /// You will deal that cluster faults yourself, so a node that loses its lease counts as struck.
    #[arg(long, requires = "cluster")]
    faults_by_hand: bool,
    /// Plays the scenario on a model, of the hardware that this file describes: see `scenarios/hardware`.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["Subject", "cluster"])]
    model: Option<PathBuf>,
    #[command(flatten)]
    subject: Subject,
}

pub fn main(args: Args) -> Result<()> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    ensure!(
        !args.cpus.whole_cores || Mix::named(&args.scenario).is_some(),
        "--whole-cores is for random scenarios; in a file, give the nodes `pin = true`"
    );
    if let Some(parts) = micro::parts_named(&args.scenario) {
        let figures = micro::run(&parts, seed, &args.subject)?;
        return args.json.map_or(Ok(()), |path| write_json(&path, &figures));
    }

    if args.scenario.ends_with(".json") {
        let bytes = fs::read(&args.scenario).context(args.scenario.clone())?;
        let trace = serde_json::from_slice(&bytes).context("that is not a file from --trace")?;
        return judge(&trace, &args, false);
    }

    let mut notes = Vec::new();
    let (path, text) = if let Some(mix) = Mix::named(&args.scenario) {
        let budget = args.fit.unwrap_or_else(Budget::of_this_machine);
        args.cpus.check(Some(budget))?;
        notes.push(format!(
            "drawn with --fit {},{}{}",
            budget.cpus,
            budget.memory_mib as f64 / 1024.0,
            if args.cpus.whole_cores { " --whole-cores" } else { "" }
        ));
        (places::scenarios().join(&args.scenario), draw(seed, mix, args.cpus, Some(budget)))
    } else {
        let path = find(&args.scenario)?;
        (path.clone(), fs::read_to_string(path)?)
    };
    let mut scenario =
        Scenario::parse(&text).with_context(|| format!("cannot use {}", path.display()))?;
    let folder = path.parent().context("a file has a folder")?;
    let model = args.model.clone().or(scenario.model.as_ref().map(|file| folder.join(file)));
    if scenario.needs_a_firewall() && args.cluster.is_none() && model.is_none() {
        // Their crates may have to be fetched, and the enclosure has no network.
        run::workshop::Workshop::new(folder, &scenario.build, seed)?;
        faults::programs()?;
        enclosure::enter()?;
    }
    let is_witnessed = scenario.witnesses.is_some() && model.is_none();
    if let Some(factor) = args.shorten {
        ensure!(factor >= 1.0, "--shorten must be at least 1");
        scenario.shorten(factor);
        notes.push(format!("shortened {factor} times, so not comparable with a full run"));
    }
    if !args.subject.node_arg.is_empty() {
        notes.push(format!("nodes ran with {}", args.subject.node_arg.join(" ")));
    }
    notes.extend(args.subject.binary.iter().map(|it| format!("measured {}", it.display())));
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into();
    let trace = match model {
        Some(file) => {
            let hardware = file.file_stem().unwrap_or_default().to_string_lossy();
            notes.push(format!("the hardware is `{hardware}`"));
            let conditions = Conditions { scenario: name, seed, notes, ..Conditions::default() };
            model::run(&scenario, model::hardware(&file)?, conditions)?
        }
        None => run::run(&run::Plan {
            name,
            folder: folder.into(),
            is_paired: !args.unpaired && args.shorten.is_none(),
            scenario,
            seed,
            cluster: args.cluster.clone(),
            faults_by_hand: args.faults_by_hand,
            subject: args.subject.clone(),
            notes,
        })?,
    };
    if let Some(path) = &args.trace {
        fs::write(path, serde_json::to_vec(&trace)?).with_context(|| path.display().to_string())?;
    }
    judge(&trace, &args, is_witnessed)
}

/// Fails if an answer was wrong, P4 was broken or a figure is missing. The main keys are the last line
/// of standard output either way.
fn judge(trace: &Trace, args: &Args, is_witnessed: bool) -> Result<()> {
    if args.explain {
        print!("{}{}", figures::activity(trace), figures::explain(trace));
    }
    let figures = Figures::of(trace);
    let concluded = conclude(trace, &figures, args.json.as_deref(), args.report.as_deref());
    // The history compares only the tenants that contended throughout. The figures cover the rest.
    let witnessed = if is_witnessed { faults::judge(&Witnesses::path()?, None) } else { Ok(()) };
    println!("{}", figures.line());
    concluded?;
    let failures = figures.failures(trace);
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    witnessed
}

/// Shows and saves the figures, and fails if an answer was wrong.
pub(crate) fn conclude(
    trace: &Trace,
    figures: &Figures,
    json: Option<&Path>,
    html: Option<&Path>,
) -> Result<()> {
    print!("\n{figures}");
    figures::last_lapses(trace).iter().for_each(|lapse| println!("  lapse {lapse}"));
    if trace.is_pinned() {
        println!("  note: only the net figures are judged, as the nodes are pinned");
    } else if !figures.judges_share_error(trace) {
        println!("  note: only fair_error is judged, as capacity or demand is not as declared");
    }
    if let Some(path) = json {
        write_json(path, figures)?;
    }
    if let Some(path) = html {
        fs::write(path, report::html(trace, figures))
            .with_context(|| path.display().to_string())?;
        println!("The report is in {}", path.display());
    }
    ensure!(figures.wrong_answers == 0, "{} jobs gave no right answer", figures.wrong_answers);
    Ok(())
}

fn write_json(path: &Path, figures: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(figures)? + "\n";
    fs::write(path, text).with_context(|| path.display().to_string())
}

fn find(scenario: &str) -> Result<PathBuf> {
    let candidates = [scenario.into(), places::scenarios().join(format!("{scenario}.toml"))];
    let found = candidates.iter().find(|path: &&PathBuf| path.is_file()).with_context(|| {
        format!(
            "`{scenario}` is neither a file nor a scenario in {}",
            places::scenarios().display()
        )
    })?;
    Ok(found.canonicalize()?)
}
