//! `cargo xtask bench micro`: single costs, each beside what the bare machine takes in the same run.
//!
//! Nodes talk over unshaped loopback. A repeated measurement is given as its median.

mod compute;
mod coupled;
mod durability;
mod memory;
mod messages;
mod methods;
mod moves;
mod neighbour;
mod peers;
mod plain;
mod rig;
mod waves;

use crate::{figures::percentile, places, run::workshop::Workshop, testbed::Subject};
use anyhow::{Context, Result};
use serde::Serialize;
use std::collections::BTreeMap;

type Measure = fn(&Bench, &mut Results) -> Result<()>;

const PARTS: [(&str, Measure); 23] = [
    ("compute", compute::against_native),
    ("idle", compute::idle_threads),
    ("random-access", memory::random_access),
    ("messages", messages::round_trips),
    ("moves", moves::single),
    ("storm", moves::storm),
    ("large", moves::large),
    ("tiny", moves::tiny),
    ("methods", methods::compare),
    ("warm", methods::warm),
    ("wave", waves::cold_and_warm),
    ("hot", waves::hot),
    ("slow-receiver", waves::slow_receiver),
    ("neighbour", neighbour::beside_bulk),
    ("coupled-move", coupled::moves),
    ("coupled-stall", coupled::stalls),
    ("coupled-output", coupled::output_delay),
    ("coupled-neighbour", coupled::beside_a_handover),
    ("collectives", messages::collectives),
    ("coupled-crash", coupled::crashes),
    ("recovery", durability::recovery),
    ("checkpoints", durability::checkpoint_cost),
    ("overhead", compute::with_checkpoints),
];

pub struct Bench<'a> {
    workshop: Workshop,
    subject: &'a Subject,
}

#[derive(Serialize)]
pub struct Results {
    seed: u64,
    #[serde(flatten)]
    figures: BTreeMap<String, f64>,
}

impl Results {
    fn add(&mut self, key: &str, value: f64) {
        println!("  {key:<40}{value:>12.3}");
        self.figures.insert(key.into(), value);
    }

    /// Adds `NAME_UNIT`, `NAME_OTHER_UNIT` and `NAME_ratio`.
    fn compare(&mut self, name: &str, unit: &str, ours: &[f64], other: &str, theirs: &[f64]) {
        self.add(&format!("{name}_{unit}"), median(ours));
        self.add(&format!("{name}_{other}_{unit}"), median(theirs));
        self.add(&format!("{name}_ratio"), median(ours) / median(theirs));
    }
}

fn median(values: &[f64]) -> f64 {
    percentile(values.iter().copied(), 0.5).unwrap_or(f64::NAN)
}

/// `micro` is every part, and `micro-NAME` is one. The same goes for `peers`.
pub fn parts_named(name: &str) -> Option<Vec<(&'static str, Measure)>> {
    let (family, wanted) = name.split_once('-').unzip();
    let mut parts = match family.unwrap_or(name) {
        "micro" => PARTS.to_vec(),
        "peers" => peers::PARTS.to_vec(),
        _ => return None,
    };
    parts.retain(|(part, _)| wanted.is_none_or(|wanted| wanted == *part));
    Some(parts).filter(|parts| !parts.is_empty())
}

pub fn run(parts: &[(&str, Measure)], seed: u64, subject: &Subject) -> Result<Results> {
    eprintln!("micro, seed {seed}");
    let packages = ["programs", "../examples/seismic", "../tests/programs"].map(Into::into);
    let bench = Bench { workshop: Workshop::new(&places::scenarios(), &packages, seed)?, subject };
    bench.workshop.prepare("marrow index --seed {seed} --bases 8000000")?;
    let mut results = Results { seed, figures: BTreeMap::new() };
    for (name, measure) in parts {
        println!("{name}");
        measure(&bench, &mut results).with_context(|| format!("in the part `{name}`"))?;
    }
    Ok(results)
}
