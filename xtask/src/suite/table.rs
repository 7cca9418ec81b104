//! `tests/steps.toml`, in which each step declares what it needs, and the measurements that refresh it.

use super::{
    process_tree::Usage,
    step::{Disk, Needs, Step},
};
use crate::root;
use anyhow::{Context, Result};
use serde::Serialize;
use std::{collections::BTreeMap, fs, path::Path, time::Duration};
use toml::ser::ValueSerializer;

const PATH: &str = "tests/steps.toml";
const HEADER: &str = "# What each step of `cargo xtask test` needs. docs/TESTING.md explains it.\n";
/// The least that a writer of each kind writes: in GiB, and in GiB a second.
const WRITERS: [(Disk, f64, f64); 2] = [(Disk::Heavy, 4.0, 0.1), (Disk::Busy, 0.5, 0.015)];
/// A step declares this many times what it was seen to use.
const SLACK: f64 = 1.25;
/// No step is taken to hang until it has run for this many times its saved time.
const SLOW_MACHINE: u32 = 4;

pub struct Table(pub BTreeMap<String, Needs>);

impl Table {
    pub fn load() -> Result<Self> {
        read(&root().join(PATH)).map(Self)
    }

    /// A step's line replaces its defaults, but takes away no isolation that the step asks for itself.
    pub fn apply_to(&self, step: &mut Step) {
        if let Some(line) = self.0.get(&step.name) {
            let exclusive = line.exclusive || step.needs.exclusive;
            let cores = if exclusive == line.exclusive { line.cores } else { step.needs.cores };
            step.needs = Needs { cores, exclusive, disk: line.disk.max(step.needs.disk), ..*line };
            step.limit = step.limit.max(SLOW_MACHINE * Duration::from_secs(line.seconds));
        }
    }

    /// Takes the new durations. Other needs only rise, since a crowded run uses less than it wants.
    pub fn refresh(&mut self, measured: BTreeMap<String, Needs>) {
        for (name, new) in measured {
            let old = self.0.entry(name).or_insert(new);
            let (cores, gib) = (old.cores.max(new.cores), old.gib.max(new.gib));
            *old = Needs { cores, gib, disk: old.disk.max(new.disk), ..new };
        }
    }

    pub fn save(&self) -> Result<()> {
        write(&root().join(PATH), &self.0)
    }
}

/// What a step should declare, given what it did declare and what it then used.
pub fn needs_seen(declared: Needs, used: &Usage) -> Needs {
    let writer =
        WRITERS.iter().find(|(_, gib, rate)| used.written_gib >= gib.max(rate * used.seconds));
    let quarters = (4.0 * SLACK * used.cores()).ceil().max(2.0);
    Needs {
        seconds: used.seconds.ceil() as u64,
        cores: if declared.exclusive { declared.cores } else { quarters / 4.0 },
        gib: (SLACK * used.peak_gib).ceil().max(1.0) as u64,
        exclusive: declared.exclusive,
        disk: writer
            .filter(|_| !declared.exclusive)
            .map_or(Disk::Light, |it| it.0)
            .max(declared.disk),
    }
}

pub fn read(path: &Path) -> Result<BTreeMap<String, Needs>> {
    let parse = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
    parse().with_context(|| path.display().to_string())
}

/// Gives each step one line.
pub fn write(path: &Path, steps: &BTreeMap<String, Needs>) -> Result<()> {
    let mut text = String::from(HEADER);
    for (name, needs) in steps {
        text += &format!("{name:?} = ");
        needs.serialize(ValueSerializer::new(&mut text))?;
        text.push('\n');
    }
    fs::write(path, text).with_context(|| path.display().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    fn table() -> Table {
        Table(toml::from_str("a = { seconds = 9, cores = 2.0, gib = 1 }").unwrap())
    }

    #[test]
    fn a_refresh_takes_the_new_time_and_lowers_no_need() {
        let mut table = table();
        let used = Usage { seconds: 4.0, cpu_s: 1.0, peak_gib: 4.0, written_gib: 5.0 };
        table.refresh([("a".into(), needs_seen(table.0["a"], &used))].into());
        let due = Needs { seconds: 4, cores: 2.0, gib: 5, exclusive: false, disk: Disk::Heavy };
        assert_eq!(table.0["a"], due);
    }

    #[test]
    fn an_old_line_does_not_crowd_a_step_that_has_come_to_judge_shares() {
        let mut step = Step { needs: Needs::alone_on(4), ..Step::new("a", Command::new("true")) };
        table().apply_to(&mut step);
        assert_eq!(step.needs, Needs { seconds: 9, gib: 1, ..Needs::alone_on(4) });
    }
}
