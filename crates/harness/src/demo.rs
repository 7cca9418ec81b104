//! `cargo xtask demo`: the spike in miniature, sized to this machine, without root.

use crate::{
    bench, figures::Figures, observe::host, places, run, scenario::Scenario, testbed::Subject,
};
use anyhow::Result;
use std::path::PathBuf;

const TEMPLATE: &str = include_str!("demo.toml");
const NODES: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Where the HTML report goes. By default, `target/bench/demo.html`.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Also writes the figures here.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

pub fn main(args: Args) -> Result<()> {
    let trace = run::run(&run::Plan {
        is_paired: false,
        name: "demo".into(),
        folder: places::scenarios(),
        scenario: scenario(host::cores())?,
        seed: rand::random::<u32>().into(),
        cluster: None,
        faults_by_hand: false,
        subject: Subject::default(),
        notes: vec!["the nodes talk over loopback, unshaped, so there is no floor".into()],
    })?;
    let report =
        args.report.map_or_else(|| places::results().map(|it| it.join("demo.html")), Ok)?;
    let figures = Figures::of(&trace);
    bench::conclude(&trace, &figures, args.json.as_deref(), Some(&report))?;
    for failure in figures.failures(&trace) {
        println!("The demo is short and judges only answers, but `bench` would fail it: {failure}");
    }
    Ok(())
}

/// A quarter of the machine is left for the nodes themselves, the controller and the harness.
fn scenario(cores: usize) -> Result<Scenario> {
    let node_cpus = (cores as f64 * 0.75 / NODES as f64).min(1.0);
    let threads = (60.0 + 340.0 * node_cpus) as u64;
    let text = (TEMPLATE.replace("NODE_CPUS", &format!("{node_cpus:.3}")))
        .replace("MARROW_THREADS", &threads.to_string())
        .replace("LARGEST_KIB", &(100 * threads).to_string())
        .replace("SHOT_STEPS", &format!("{:.0}", 2500.0 * node_cpus));
    Scenario::parse(&text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_asks_for_more_than_the_machine_has() {
        for cores in [1, 2, 8, 256] {
            let nodes = &scenario(cores).unwrap().nodes[0];
            assert_eq!(nodes.count, NODES);
            assert!(nodes.cpus * NODES as f64 <= 0.76 * cores as f64);
        }
    }
}
