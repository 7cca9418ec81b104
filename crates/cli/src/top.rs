//! `tidewater top`: the essentials of the dashboard, in a terminal.

use crate::{connect, show};
use anyhow::Result;
use std::{cmp::Reverse, thread, time::Duration};
use tidewater_model::api::{NodeGlance, NodeState, Overview};
use tidewater_model::units::Size;

const REFRESH: Duration = Duration::from_secs(1);
/// How far back to ask for samples, so as to get at least one.
const RECENT_S: f64 = 5.0;
const BAR_CELLS: usize = 20;
/// The summary, and each table's heading and the blank line above it.
const FRAME_LINES: usize = 11;

/// Watch tenants, nodes, jobs and moves; Ctrl-C leaves
#[derive(clap::Args)]
pub struct Args {
    // This leaves one screen in the terminal. It is off because `top` is for watching. Turn it on
    // to copy the figures. Nothing was measured, and no journal entry covers it.
    /// Print one screen and leave, as when the output is not a terminal
    #[arg(long)]
    once: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (client, terminal) = (connect()?, console::Term::stdout());
        let mut view = client.overview(client.cluster()?.now_at - RECENT_S)?;
        if self.once || !terminal.is_term() {
            return show::line(screen(view, usize::MAX));
        }
        loop {
            let ((height, width), now_at) = (terminal.size(), view.now_at);
            let rows = (usize::from(height).saturating_sub(FRAME_LINES) / 4).max(1);
            let text = screen(view, rows);
            let lines = text.lines().map(|line| console::truncate_str(line, width.into(), ""));
            // Home, each line with the rest of its row wiped, and then the rest of the screen.
            show::line(format_args!("\x1b[H{}\x1b[J", Vec::from_iter(lines).join("\x1b[K\n")))?;
            thread::sleep(REFRESH);
            view = client.overview(now_at - RECENT_S)?;
        }
    }
}

/// Each table has the `rows` that matter most.
fn screen(mut view: Overview, rows: usize) -> String {
    let mut shares = Vec::from_iter(view.shares.pop().into_iter().flat_map(|it| it.tenants));
    shares.sort_by(|a, b| b.1.entitled_cpus.total_cmp(&a.1.entitled_cpus));
    let used = |node: &NodeGlance| node.tenants.values().fold(0.0, |sum, it| sum + it.used_cpus);
    view.nodes.sort_by_key(|node| (node.state == NodeState::Up, Reverse(node.threads)));
    view.jobs.sort_by_key(|job| (job.state.has_ended(), Reverse(job.threads)));
    let up = || view.nodes.iter().filter(|node| node.state != NodeState::Down);
    let cpus = up().fold(0.0, |sum, node| sum + node.cpus);
    let summary = format!(
        "{} of {} nodes up, {:.1} of {cpus:.1} CPUs in use, {} threads, {} moving",
        up().count(),
        view.nodes.len(),
        view.used_cpus,
        up().map(|node| node.threads).sum::<u64>(),
        view.moving.iter().map(|order| order.threads).sum::<u64>()
    );
    let tenants = shares.iter().map(|(name, share)| {
        let [used, due] = [share.used_cpus, share.entitled_cpus].map(|it| format!("{it:.2}"));
        [name.clone(), used, due, bar(share.used_cpus / cpus)]
    });
    let nodes = view.nodes.iter().map(|node| {
        let memory = format!("{} of {}", Size(node.memory_bytes), Size(node.memory_capacity_bytes));
        let tenants = Vec::from_iter(node.tenants.keys().cloned()).join(" ");
        let (state, threads) = (show::word(node.state), node.threads.to_string());
        [node.name.clone(), state, threads, bar(used(node) / node.cpus), memory, tenants]
    });
    let jobs = view.jobs.iter().map(|job| {
        let [threads, progress, moves] =
            [job.threads, job.progress, job.moves].map(|it| it.to_string());
        let (id, state) = (job.id.to_string(), show::word(job.state));
        [id, job.tenant.clone(), state, threads, progress, moves, job.name.clone()]
    });
    let moves = view.decisions.iter().rev().map(|it| {
        let when = format!("{} ago", show::seconds(view.now_at - it.decided_at));
        [
            when,
            it.tenant.clone(),
            it.threads.to_string(),
            format!("{} > {}", it.from, it.to),
            it.reason.clone(),
        ]
    });
    [
        summary,
        table(["TENANT", "CPUS", "ENTITLED", "OF THE CLUSTER"], tenants.take(rows)),
        table(["NODE", "STATE", "THREADS", "CPU", "MEMORY", "TENANTS"], nodes.take(rows)),
        table(["JOB", "TENANT", "STATE", "THREADS", "PROGRESS", "MOVES", "NAME"], jobs.take(rows)),
        table(["MOVED", "TENANT", "THREADS", "ROUTE", "WHY"], moves.take(rows)),
    ]
    .join("\n\n")
}

fn table<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    show::table([headings.map(String::from)].into_iter().chain(rows).collect())
}

fn bar(part: f64) -> String {
    let full = ((part * BAR_CELLS as f64).round() as usize).min(BAR_CELLS);
    "█".repeat(full) + &"·".repeat(BAR_CELLS - full)
}
