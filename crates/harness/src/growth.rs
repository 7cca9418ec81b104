//! `cargo xtask growth`: plots figures from `bench --json` against the number of nodes.
//!
//! Both axes are logarithmic, so a cost that keeps pace with the work runs beside the dotted line,
//! and one that grows faster is steeper.

use anyhow::{Context, Result, ensure};
use std::{fs, path::PathBuf};

/// Each with its title, and its lines: a key of the figures, a label, and what to divide it by.
type Panel = (&'static str, &'static [(&'static str, &'static str, f64)]);

const PANELS: [Panel; 6] = [
    (
        "Controllers' CPU, cores",
        &[("controller_cpus", "all", 1.0), ("busiest_controller_cpus", "busiest", 1.0)],
    ),
    ("Largest controller's memory, MB", &[("controller_bytes", "", 1e6)]),
    (
        "etcd writes a second",
        &[("records_per_s", "records", 1.0), ("commits_per_s", "commits", 1.0)],
    ),
    ("Sockets for each node, peak", &[("node_sockets", "", 1.0)]),
    (
        "Planning, ms",
        &[("longest_decision_ms", "longest decision", 1.0), ("plan_ms", "mean plan", 1.0)],
    ),
    ("Handover, s", &[("handover_s", "handover", 1.0), ("packed_s", "packed", 1.0)]),
];
const COLOURS: [&str; 2] = ["#1f6fb2", "#c8571b"];
const COLUMNS: usize = 3;
/// Of one panel, and of the margin within it.
const WIDTH: f64 = 320.0;
const HEIGHT: f64 = 250.0;
const MARGIN: f64 = 44.0;

#[derive(clap::Args)]
pub struct Args {
    /// Figures of the same scenario at two or more sizes.
    #[arg(required = true, value_name = "FIGURES.json")]
    figures: Vec<PathBuf>,
    /// Writes the plot here.
    #[arg(long, value_name = "FILE")]
    svg: PathBuf,
}

/// A number of nodes, and the figures at that size.
type Run = (f64, serde_json::Value);

pub fn main(args: Args) -> Result<()> {
    let read = |path: &PathBuf| -> Result<Run> {
        let figures: serde_json::Value = serde_json::from_slice(&fs::read(path)?)?;
        Ok((figures["nodes"].as_f64().context("it has no `nodes`")?, figures))
    };
    let runs = args.figures.iter().map(|it| read(it).with_context(|| it.display().to_string()));
    let mut runs = runs.collect::<Result<Vec<_>>>()?;
    runs.sort_by(|a, b| a.0.total_cmp(&b.0));
    ensure!(runs[0].0 < runs[runs.len() - 1].0, "give figures for at least two sizes");

    let (width, height) = (WIDTH * COLUMNS as f64, HEIGHT * PANELS.len().div_ceil(COLUMNS) as f64);
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} {height}' \
         font-family='sans-serif' font-size='11'>\n<rect width='100%' height='100%' fill='white'/>\n"
    );
    for (nth, panel) in PANELS.iter().enumerate() {
        let (x, y) = (WIDTH * (nth % COLUMNS) as f64, HEIGHT * (nth / COLUMNS) as f64);
        svg += &format!("<g transform='translate({x} {y})'>\n{}</g>\n", draw(panel, &runs));
    }
    fs::write(&args.svg, svg + "</svg>\n").with_context(|| args.svg.display().to_string())
}

fn draw((title, lines): &Panel, runs: &[Run]) -> String {
    let points = |&(key, _, unit): &(&str, &str, f64)| {
        let values = runs.iter().filter_map(|(nodes, it)| Some((*nodes, it[key].as_f64()? / unit)));
        Vec::from_iter(values.filter(|(_, value)| *value > 0.0))
    };
    let all = Vec::from_iter(lines.iter().flat_map(points));
    let mut svg = format!("<text x='{MARGIN}' y='18' font-weight='bold'>{title}</text>\n");
    let Some(&(first_nodes, first)) = all.first() else { return svg };
    let (fewest, most) = (runs[0].0, runs[runs.len() - 1].0);
    let in_proportion = first * most / first_nodes;
    let values = || all.iter().map(|point| point.1).chain([in_proportion]);
    let (low, high) = (values().fold(f64::MAX, f64::min), values().fold(0.0, f64::max));
    let part = |value: f64, low: f64, high: f64| (value / low).ln() / (high / low).ln().max(0.1);
    let x = |nodes| MARGIN + (WIDTH - 2.0 * MARGIN) * part(nodes, fewest, most);
    let y = |value| HEIGHT - MARGIN - (HEIGHT - 2.2 * MARGIN) * part(value, low, high);
    let polyline = |points: &[(f64, f64)], style: &str| {
        let points = points.iter().map(|it| format!("{:.1},{:.1} ", x(it.0), y(it.1)));
        format!("<polyline points='{}' fill='none' {style}/>\n", String::from_iter(points))
    };
    let text = |x: f64, y: f64, style: &str, words: &str| {
        format!("<text x='{x:.1}' y='{y:.1}' {style}>{words}</text>\n")
    };

    for (nodes, _) in runs {
        svg += &polyline(&[(*nodes, low), (*nodes, high)], "stroke='#e4e4e4'");
        let words = format!("{nodes} nodes");
        svg += &text(x(*nodes), HEIGHT - MARGIN + 22.0, "text-anchor='middle'", &words);
    }
    let guide = [(first_nodes, first), (most, in_proportion)];
    svg += &polyline(&guide, "stroke='#999' stroke-dasharray='2 4'");
    for ((line, colour), nth) in lines.iter().zip(COLOURS).zip([0.0, 1.0]) {
        svg += &polyline(&points(line), &format!("stroke='{colour}' stroke-width='2'"));
        svg += &text(MARGIN + 110.0 * nth, 33.0, &format!("fill='{colour}'"), line.1);
        for (nodes, value) in points(line) {
            let digits = (1.0 - value.log10().floor()).max(0.0) as usize;
            let style = format!("text-anchor='middle' fill='{colour}'");
            svg +=
                &text(x(nodes), y(value) - 5.0 + 17.0 * nth, &style, &format!("{value:.digits$}"));
        }
    }
    svg
}
