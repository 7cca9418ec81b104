//! A scenario: the machines, the tenants, and what happens when. `scenarios/MEASURING.md` has the format.
//!
//! Invariant: a scenario that parses names only tenants and jobs that it defines, and an unknown
//! key is an error, so a misspelt setting cannot quietly change what is measured.

mod pattern;
mod random;
mod schedule;

pub use pattern::{Coupling, Pattern, value_of};
pub use random::{Budget, Cpus, Mix, draw};
pub use schedule::{Action, Schedule};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::PathBuf};
use tidewater_model::objects::Url;
use tidewater_model::units::parse_duration;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The run fails if jobs are still going this long after the timeline began.
    pub limit_s: f64,
    /// What kind of evidence the figures are: "real bytes", say.
    pub tier: Option<String>,
    /// The scenario is only ever modelled, on the hardware that this file describes.
    pub model: Option<PathBuf>,
    /// How much of the time before and after the spike belongs to the measured cycle.
    #[serde(default = "default_margin_s")]
    pub margin_s: f64,
    /// The span over which shares are judged.
    #[serde(default = "default_share_window_s")]
    pub share_window_s: f64,
    /// Figures that this scenario need not give. Any other that is missing fails the run.
    #[serde(default)]
    pub may_lack: Vec<String>,
    /// Cargo packages and C files to build first. Their binaries can then be named without a path.
    #[serde(default)]
    pub build: Vec<PathBuf>,
    /// Commands that write input files into the run's folder.
    #[serde(default)]
    pub prepare: Vec<String>,
    /// Commands that must succeed in that folder afterwards.
    #[serde(default)]
    pub check: Vec<String>,
    /// More than one share an etcd cluster.
    #[serde(default = "one")]
    pub controllers: usize,
    pub nodes: Vec<NodeGroup>,
    pub tenants: Vec<TenantGroup>,
    pub timeline: Vec<Entry>,
    pub witnesses: Option<Witnesses>,
    #[serde(rename = "job")]
    pub jobs: BTreeMap<String, JobKind>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeGroup {
    #[serde(default = "one")]
    pub count: usize,
    pub cpus: f64,
    /// The part of those CPUs that its workers can really have. The node is not told.
    #[serde(default = "all")]
    pub delivers: f64,
    /// Each node is confined to `cpus` cores of its own, and is not told how many.
    #[serde(default)]
    pub pin: bool,
    pub memory_mib: u64,
    pub link_mbit: Option<u64>,
    /// How many of the group's nodes share each machine.
    #[serde(default = "one")]
    pub per_machine: usize,
    pub rack: Option<Label>,
    /// Divides the group into racks of so many nodes.
    pub per_rack: Option<std::num::NonZeroUsize>,
}

/// With these, a history is recorded and checked against the promises.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Witnesses {
    pub at: f64,
    /// How many run at a time, of two to five ranks each.
    pub jobs: u64,
    /// Their tenants', together.
    pub weight: f64,
}

/// A name that may be written as a number.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged)]
pub enum Label {
    Number(usize),
    Name(String),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TenantGroup {
    pub name: String,
    /// Stands for this many like tenants, named `NAME-1` and so on.
    pub count: Option<usize>,
    #[serde(default = "default_weight")]
    pub weight: f64,
    pub max_threads: Option<u64>,
    pub max_memory_mib: Option<u64>,
}

/// One line of the timeline: a submission or a fault.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub at: f64,
    pub until: Option<f64>,
    pub every: Option<f64>,
    pub copies: Option<usize>,
    pub tenant: Option<String>,
    pub submit: Option<String>,
    #[serde(default)]
    pub spike: bool,
    pub fault: Option<Fault>,
    pub hinder: Option<Hindrance>,
    pub node: Option<Label>,
    /// Without it, the node never comes back.
    pub lasts: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    Crash,
    Pause,
    Isolate,
    /// SIGTERM, and then the machine and its disk are taken away, as a spot machine's are.
    Preempt,
}

/// What slows a node down for the rest of a run. Nobody is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Hindrance {
    /// A tenth of its link is left.
    SlowLink,
    /// A busy thread from outside the cluster runs on each of its cores.
    Stranger,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobKind {
    pub run: Run,
    #[serde(default)]
    pub expect: Expect,
    /// The CPUs that one such job can use. By default, one for each thread.
    pub wants_cpus: Option<f64>,
    /// Says that its threads wait for one another, and how many CPUs it can use natively.
    /// For a job with a [`Pattern`], it is worked out.
    pub native_cpus: Option<f64>,
    /// The job works for this many seconds from its submission, sleeps for as many, and so on.
    pub naps_s: Option<f64>,
    /// One thread ends each time that this many seconds pass, until one is left.
    pub dwindles_s: Option<f64>,
    /// One thread only hands out work or collects results. The others always have work.
    #[serde(default)]
    pub has_master: bool,
    /// Put rank `r` on node `r % nodes` once the job has started.
    #[serde(default)]
    pub spread: bool,
    /// Start the job on the nodes with these numbers, by draining the rest meanwhile. Unlike a move,
    /// that leaves the planner free to move it later.
    pub start_on: Option<Vec<usize>>,
    /// Each thread reports one unit of progress when it starts, and no more.
    #[serde(default)]
    pub reports_start: bool,
    /// The job prints its answer and then sleeps, and is cancelled once the answer has been seen.
    #[serde(default)]
    pub lingers: bool,
    /// The job prints `trips` lines, which feed the bystander figures.
    pub bystander: Option<Bystander>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    pub program: PathBuf,
    #[serde(default = "one")]
    pub threads: usize,
    /// As `run --cpus`.
    #[serde(default = "one")]
    pub cpus: usize,
    pub memory_mib: Option<u64>,
    #[serde(default)]
    pub args: String,
    #[serde(default)]
    pub inputs: Vec<PathBuf>,
    /// The bucket `s3://NAME` is `s3/NAME` in the run's folder.
    #[serde(default)]
    pub remote_inputs: Vec<Url>,
    pub output: Option<Url>,
    /// Commands on `PATH` that go with the program.
    #[serde(default)]
    pub with: Vec<PathBuf>,
    pub checkpoint_every: Option<String>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub answer: Option<String>,
    /// Arguments with which the program does the whole job by itself, with no cluster.
    pub native: Option<String>,
    /// What one job costs natively, if the harness is not to find that out.
    pub native_cpu_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Bystander {
    /// Receives from named senders and reads no clock, so its sends wait for nothing.
    Named,
    /// Each send waits for the log.
    Logged,
}

fn one() -> usize {
    1
}

fn all() -> f64 {
    1.0
}

fn default_weight() -> f64 {
    1.0
}

fn default_margin_s() -> f64 {
    30.0
}

fn default_share_window_s() -> f64 {
    60.0
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        ensure!(!scenario.nodes.is_empty(), "`nodes` is empty; list at least one");
        for group in &scenario.nodes {
            ensure!(
                group.count > 0 && group.per_machine > 0 && group.cpus > 0.0,
                "a group of nodes needs `count`, `per_machine` and `cpus` above 0"
            );
            ensure!(group.delivers > 0.0 && group.delivers <= 1.0, "`delivers` must be in (0, 1]");
            ensure!(group.pin == scenario.nodes[0].pin, "`pin` every group of nodes, or none");
            ensure!(
                !group.pin || (group.cpus.fract() == 0.0 && group.delivers == 1.0),
                "nodes with `pin` need a whole number of `cpus`, and no `delivers`"
            );
        }
        for (name, kind) in &scenario.jobs {
            kind.run.checkpoint_every_s().with_context(|| format!("in job `{name}`"))?;
            ensure!(
                kind.run.cpus == 1 || kind.run.cpus > 1 && kind.run.threads == 1,
                "job `{name}` needs `run.cpus` of 1, or more for one thread; submit `copies` of it"
            );
            ensure!(
                kind.naps_s.is_none_or(|s| s >= 0.01),
                "job `{name}` needs `naps_s` of 0.01 or more"
            );
        }
        for entry in &scenario.timeline {
            scenario.check(entry).with_context(|| format!("in the timeline at {} s", entry.at))?;
        }
        let nodes = Vec::from_iter(scenario.nodes.iter().flat_map(|it| {
            let link = it.link_mbit.map_or(f64::INFINITY, |mbit| mbit as f64 * 1e6 / 8.0);
            std::iter::repeat_n((it.cpus * it.delivers, link), it.count)
        }));
        for JobKind { run, native_cpus, .. } in scenario.jobs.values_mut() {
            let worked_out = || Some(Pattern::parse(&run.args)?.native_cpus(run.threads, &nodes));
            *native_cpus = native_cpus.or_else(worked_out);
        }
        Ok(scenario)
    }

    fn check(&self, entry: &Entry) -> Result<()> {
        ensure!(entry.at >= 0.0, "`at` cannot be negative");
        ensure!(entry.until.is_none_or(|until| until > entry.at), "`until` must come after `at`");
        match (&entry.submit, &entry.tenant, entry.fault.is_some() || entry.hinder.is_some()) {
            (Some(job), Some(tenant), false) => {
                ensure!(self.jobs.contains_key(job), "there is no `[job.{job}]`");
                ensure!(!self.tenants_named(tenant).is_empty(), "`{tenant}` is not in `tenants`");
                ensure!(
                    entry.every.is_none_or(|every| every > 0.0 && entry.until.is_some()),
                    "`every` must be above 0, and needs `until`"
                );
            }
            (None, None, true) => ensure!(entry.node.is_some(), "a fault needs a `node`"),
            _ => bail!("give either `tenant` and `submit`, or `fault` and `node`"),
        }
        Ok(())
    }

    /// Every tenant's name, with its settings.
    pub fn each_tenant(&self) -> impl Iterator<Item = (String, &TenantGroup)> {
        self.tenants.iter().flat_map(|group| {
            (1..=group.count.unwrap_or(1)).map(move |nth| match group.count {
                Some(_) => (format!("{}-{nth}", group.name), group),
                None => (group.name.clone(), group),
            })
        })
    }

    /// The positions in [`Self::each_tenant`] of a tenant, or of all a group's.
    fn tenants_named(&self, wanted: &str) -> Vec<usize> {
        let tenants = self.each_tenant().enumerate();
        tenants
            .filter(|(_, (name, group))| name == wanted || group.name == wanted)
            .map(|(index, _)| index)
            .collect()
    }

    /// For each node, the part of its CPUs that it fails to deliver.
    pub fn shortfalls(&self) -> impl Iterator<Item = f64> {
        self.nodes.iter().flat_map(|group| std::iter::repeat_n(1.0 - group.delivers, group.count))
    }

    /// Whether nodes are to be cut off although none has a link of its own.
    pub fn needs_a_firewall(&self) -> bool {
        self.timeline.iter().any(|entry| entry.fault == Some(Fault::Isolate))
            && self.nodes.iter().all(|group| group.link_mbit.is_none())
    }

    /// Shortens the timeline by `factor`. Sizes stay, and so does the time limit.
    pub fn shorten(&mut self, factor: f64) {
        self.margin_s /= factor;
        self.share_window_s /= factor;
        self.witnesses.iter_mut().for_each(|witnesses| witnesses.at /= factor);
        for entry in &mut self.timeline {
            entry.at /= factor;
            entry.until = entry.until.map(|until| until / factor);
        }
    }
}

impl JobKind {
    /// A thread can use its `cpus`, or all of the largest node if that is less.
    pub fn demand_cpus(&self, largest_node_cpus: f64) -> f64 {
        self.wants_cpus
            .unwrap_or(self.busy_threads() as f64 * largest_node_cpus.min(self.run.cpus as f64))
    }

    /// How many of its threads have work to do at a time.
    pub fn busy_threads(&self) -> usize {
        let workers = self.run.threads.saturating_sub(self.has_master.into());
        workers * Pattern::parse(&self.run.args).map_or(1, |pattern| pattern.children)
    }
}

impl Run {
    /// `None` means never.
    pub fn checkpoint_every_s(&self) -> Result<Option<f64>> {
        match self.checkpoint_every.as_deref().unwrap_or("60s") {
            "never" => Ok(None),
            every => Ok(Some(parse_duration(every)?.as_secs_f64())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example in the documentation, which must stay true.
    pub(super) fn documented() -> &'static str {
        let page = include_str!("../../../../scenarios/MEASURING.md");
        page.split("```toml").nth(1).unwrap().split("```").next().unwrap()
    }

    #[test]
    fn the_documented_example_parses() {
        let scenario = Scenario::parse(documented()).unwrap();
        assert_eq!(scenario.each_tenant().count(), 11);
        assert_eq!(scenario.tenants_named("small-2"), [2]);
        assert_eq!(scenario.jobs["long"].run.checkpoint_every_s().unwrap(), Some(60.0));
    }

    #[test]
    fn every_shipped_scenario_parses() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let paths: Vec<_> =
            paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
        assert!(paths.len() >= 5);
        for path in paths {
            let scenario = Scenario::parse(&std::fs::read_to_string(&path).unwrap());
            scenario.with_context(|| path.display().to_string()).unwrap();
        }
    }

    #[test]
    fn a_mistake_is_named() {
        for (right, wrong, named) in [
            ("link_mbit", "link_mbits", "link_mbits"),
            ("submit = \"long\"", "submit = \"lung\"", "[job.lung]"),
            ("tenant = \"a\"", "tenant = \"b\"", "`b`"),
            ("cpus = 1,", "cpus = 1.5, pin = true,", "whole number"),
            ("1000 }]", "1000 }, { cpus = 1, memory_mib = 64, pin = true }]", "or none"),
            ("until = 90, ", "", "needs `until`"),
        ] {
            let error = Scenario::parse(&documented().replace(right, wrong)).unwrap_err();
            assert!(format!("{error:#}").contains(named), "{error:#}");
        }
    }
}
