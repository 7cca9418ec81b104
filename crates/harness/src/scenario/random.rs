//! Draws a scenario from a seed, and writes it as an ordinary scenario file.
//!
//! Invariant: a seed, a [`Mix`], [`Cpus`] and a [`Budget`] always give the same text. Every job's memory fits
//! the nodes that no fault strikes, so nothing that is drawn has to wait for another job to end.
//!
//! The first tenant borrows, and the second has the spike that `handover_s` is about. The others
//! run steadily, have spikes of their own, or submit short jobs.

use super::pattern::{Coupling, Pattern};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::fmt::Write;

const NODE_CPUS: [f64; 9] = [0.25, 0.5, 1.0, 1.0, 1.5, 2.0, 2.0, 4.0, 8.0];
const NODE_CORES: [f64; 7] = [2.0, 2.0, 3.0, 4.0, 4.0, 6.0, 8.0];
const LINKS_MBIT: [u64; 6] = [100, 300, 1000, 1000, 2500, 10_000];
const MIB_PER_CPU: [f64; 3] = [512.0, 1024.0, 2048.0];
const FEWEST_NODES: usize = 4;
const MOST_RANKS: f64 = 32.0;
/// A spike may be too short to hand anything over, and no long job has a native run.
const PREAMBLE: &str = r#"may_lack = ["handover_s", "share_s", "regrow_s", "floor_s", "useful_work", "pause_p99_ms"]
build = ["programs"]
prepare = ["synthetic calibrate"]
"#;
/// What a thread has beside its heap, generously.
const BASE_KIB: f64 = 1024.0;

/// The kinds of job that are drawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    Plain,
    /// Two jobs in three are pools of workers, stream to a collector, or have threads that end one by one.
    Farms,
    /// Every other job is some copies of a rank that has several CPUs, if any node has.
    Wide,
}

impl Mix {
    pub fn named(scenario: &str) -> Option<Self> {
        match scenario {
            "random" => Some(Self::Plain),
            "random-farms" => Some(Self::Farms),
            "random-wide" => Some(Self::Wide),
            _ => None,
        }
    }
}

/// What the nodes' CPUs are.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
pub struct Cpus {
    // This makes nodes pay for their own work, as real ones do. It is off so that a seed keeps its
    // scenario, and because it needs nine cores. Turn it on for half the seeds by which you judge a
    // change. See journal/net-figures.md.
    /// Draws random scenarios whose nodes each own 2 to 8 whole cores.
    #[arg(long)]
    pub whole_cores: bool,
}

impl Cpus {
    pub fn check(self, budget: Option<Budget>) -> anyhow::Result<()> {
        let least = FEWEST_NODES as f64 * NODE_CORES[0];
        let cpus = budget.map_or(least, |budget| budget.cpus);
        anyhow::ensure!(
            !self.whole_cores || cpus >= least,
            "--whole-cores needs {least} CPUs for the nodes, and has {cpus}; raise --fit"
        );
        Ok(())
    }
}

/// What all the nodes together may have, so that they fit one machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Budget {
    pub cpus: f64,
    pub memory_mib: u64,
}

impl Budget {
    /// A quarter of the cores are left to the runtime and the harness. Checkpoints need several times
    /// the memory on the disk, so that is a quarter of the machine's and 16 GiB at most.
    pub fn of_this_machine() -> Self {
        let system = rustix::system::sysinfo();
        let gib = (system.totalram * u64::from(system.mem_unit)).div_ceil(4 << 30).min(16);
        Self { cpus: (0.75 * crate::observe::host::cores() as f64).max(1.0), memory_mib: gib << 10 }
    }
}

/// From CPUs and GiB, such as `6,8`.
impl std::str::FromStr for Budget {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (cpus, gib) =
            text.split_once(',').ok_or(anyhow::anyhow!("give CPUS,GIB, such as 6,8"))?;
        let budget =
            Self { cpus: cpus.parse()?, memory_mib: (gib.parse::<f64>()? * 1024.0) as u64 };
        anyhow::ensure!(budget.cpus >= 1.0 && budget.memory_mib >= 1024, "give at least 1,1");
        Ok(budget)
    }
}

#[derive(Clone, Copy)]
struct Node {
    cpus: f64,
    delivers: f64,
    memory_mib: u64,
    link_mbit: u64,
}

struct Job {
    tenant: usize,
    name: String,
    threads: usize,
    habit: Habit,
    /// Its part of the memory that is in use, relative to other jobs'.
    bulk: f64,
    timing: Timing,
}

#[derive(Clone, Copy)]
enum Habit {
    Free,
    Coupled(Pattern),
    Naps {
        naps_s: f64,
    },
    Dwindles {
        every_s: f64,
    },
    /// Each of the job's `threads` is a job of its own, with so many OS threads.
    Wide {
        cpus: u32,
    },
    /// Rank 0 is the master of a `pool`, or the collector of a `stream`.
    Farm {
        pattern: &'static str,
        step_ms: f64,
        message_kib: f64,
    },
}

enum Timing {
    ToTheEnd { at: f64 },
    Spike { at: f64, until: f64, is_measured: bool },
    Short { at: f64, every: f64, work_ms: f64 },
}

struct Draw {
    random: StdRng,
    mix: Mix,
    nodes: Vec<Node>,
    end_s: f64,
}

/// Without a budget, the scenario has the full range of sizes, and suits only the model.
pub fn draw(seed: u64, mix: Mix, cpus: Cpus, budget: Option<Budget>) -> String {
    let mut draw = Draw { random: StdRng::seed_from_u64(seed), mix, nodes: Vec::new(), end_s: 0.0 };
    draw.nodes = if cpus.whole_cores { draw.pinned_nodes(budget) } else { draw.nodes(budget) };
    let memory_mib: u64 = draw.nodes.iter().map(|node| node.memory_mib).sum();
    let room_mib = budget.map_or(memory_mib, |budget| budget.memory_mib.min(memory_mib));
    draw.nodes.iter_mut().for_each(|it| it.memory_mib = it.memory_mib * room_mib / memory_mib);
    let most_tenants = budget.map_or(50.0, |it| (2.5 * it.cpus).clamp(2.0, 50.0));
    let tenants = draw.scale(2.0, most_tenants + 1.0) as usize;
    let weights = Vec::from_iter((0..tenants).map(|_| draw.pick(&[1.0, 1.0, 1.0, 2.0, 3.0, 4.0])));

    let spike_at = draw.scale(15.0, 45.0);
    let spike_until = round(spike_at + draw.scale(0.5, 70.0));
    let margin_s = round(spike_at.max(110.0 - spike_until).max(30.0));
    draw.end_s = round(spike_until + margin_s);
    let spike = Timing::Spike { at: spike_at, until: spike_until, is_measured: true };
    let jobs = draw.jobs(&weights, spike);
    let faults = draw.faults();

    let mut text = format!(
        "# Drawn from seed {seed}.\nlimit_s = {}\nmargin_s = {margin_s}\n{PREAMBLE}\n",
        (draw.end_s + 90.0).ceil()
    );
    let pin = if cpus.whole_cores { ", pin = true" } else { "" };
    let nodes = draw.nodes.iter().map(|Node { cpus, delivers, memory_mib, link_mbit }| {
        format!("cpus = {cpus}{pin}, delivers = {delivers}, memory_mib = {memory_mib}, link_mbit = {link_mbit}")
    });
    list(&mut text, "nodes", nodes);
    let tenants = weights.iter().enumerate();
    list(
        &mut text,
        "tenants",
        tenants.map(|(nth, it)| format!("name = \"t{nth}\", weight = {it}")),
    );
    let strikes = faults.iter().map(|(at, node, lasts)| {
        format!("at = {at}, fault = \"crash\", node = {node}, lasts = {lasts}")
    });
    list(&mut text, "timeline", jobs.iter().map(|job| job.entry(draw.end_s)).chain(strikes));
    draw.describe(&jobs, &Vec::from_iter(faults.iter().map(|fault| fault.1)), &mut text);
    text
}

impl Draw {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there are choices")
    }

    fn between(&mut self, least: f64, most: f64) -> f64 {
        round(self.random.random_range(least..=most))
    }

    /// Each order of magnitude is as likely as any other.
    fn scale(&mut self, least: f64, most: f64) -> f64 {
        round(self.random.random_range(least.ln()..=most.ln()).exp()).min(most - 0.01).max(least)
    }

    fn nodes(&mut self, budget: Option<Budget>) -> Vec<Node> {
        let most = budget.map_or(50.0, |it| (2.0 * it.cpus).clamp(FEWEST_NODES as f64, 50.0));
        let count = self.scale(FEWEST_NODES as f64, most + 1.0) as usize;
        let kinds = self.kinds_of_node();
        let (mib_per_cpu, fall_short) = (self.pick(&MIB_PER_CPU), self.random.random_bool(0.6));
        let kinds =
            Vec::from_iter((0..kinds).map(|_| (self.pick(&NODE_CPUS), self.pick(&LINKS_MBIT))));
        let mut nodes = Vec::from_iter((0..count).map(|_| {
            let (cpus, link_mbit) = self.pick(&kinds);
            let delivers = if fall_short { self.between(0.7, 1.0) } else { 1.0 };
            Node { cpus, delivers, memory_mib: (mib_per_cpu * cpus.max(1.0)) as u64, link_mbit }
        }));
        if let Some(budget) = budget {
            let mut part = 1.0;
            let cpus = |node: &Node, part: f64| (4.0 * node.cpus * part).floor().max(1.0) / 4.0;
            while part > 0.01 && nodes.iter().map(|it| cpus(it, part)).sum::<f64>() > budget.cpus {
                part *= 0.98;
            }
            nodes.iter_mut().for_each(|node| node.cpus = cpus(node, part));
        }
        nodes
    }

    /// To fit a budget they become fewer before they become smaller, or nearly all would have two cores.
    fn pinned_nodes(&mut self, budget: Option<Budget>) -> Vec<Node> {
        let (count, kinds) = (self.scale(FEWEST_NODES as f64, 51.0) as usize, self.kinds_of_node());
        let kinds =
            Vec::from_iter((0..kinds).map(|_| (self.pick(&NODE_CORES), self.pick(&LINKS_MBIT))));
        let mut drawn = Vec::from_iter((0..count).map(|_| self.pick(&kinds)));
        let most = budget.map_or(f64::INFINITY, |budget| budget.cpus);
        while drawn.iter().map(|(cores, _)| cores).sum::<f64>() > most {
            if drawn.len() > FEWEST_NODES {
                drawn.pop();
            } else if let Some((cores, _)) = drawn.iter_mut().max_by(|a, b| a.0.total_cmp(&b.0)) {
                *cores -= 1.0;
            }
        }
        let mib_per_cpu = self.pick(&MIB_PER_CPU);
        Vec::from_iter(drawn.into_iter().map(|(cpus, link_mbit)| Node {
            cpus,
            delivers: 1.0,
            memory_mib: (mib_per_cpu * cpus) as u64,
            link_mbit,
        }))
    }

    fn kinds_of_node(&mut self) -> i32 {
        if self.random.random_bool(0.5) { 1 } else { self.random.random_range(2..=4) }
    }

    fn jobs(&mut self, weights: &[f64], spike: Timing) -> Vec<Job> {
        let cpus: f64 = self.nodes.iter().map(|node| node.cpus).sum();
        let share = |tenant: usize| cpus * weights[tenant] / weights.iter().sum::<f64>();
        let threads = (cpus.max(self.nodes.len() as f64) * self.scale(1.2, 40.0)).min(3000.0);
        let mut jobs = vec![Job {
            tenant: 0,
            name: "t0-free".into(),
            threads: threads.ceil() as usize,
            habit: Habit::Free,
            bulk: cpus * self.scale(0.5, 4.0),
            timing: Timing::ToTheEnd { at: 0.0 },
        }];
        if self.random.random_bool(0.5) {
            let (at, cpus) = (self.between(0.0, 5.0), share(1) * self.scale(0.2, 0.6));
            jobs.push(self.job(1, "", cpus, Timing::ToTheEnd { at }));
        }
        let cpus = share(1) * self.scale(0.7, 4.0);
        jobs.push(self.job(1, "-spike", cpus, spike));
        for tenant in 2..weights.len() {
            let (at, cpus) = (self.between(0.0, 10.0), share(tenant) * self.scale(0.3, 4.0));
            match self.random.random_range(0..4) {
                0 => jobs.push(self.short_jobs(tenant, at, share(tenant))),
                1 => {
                    let at = self.between(5.0, self.end_s - 5.0);
                    let until = round(at + self.scale(0.5, 70.0)).min(self.end_s);
                    let timing = Timing::Spike { at, until, is_measured: false };
                    jobs.push(self.job(tenant, "-spike", cpus, timing));
                }
                _ => jobs.push(self.job(tenant, "", cpus, Timing::ToTheEnd { at })),
            }
        }
        jobs
    }

    /// A job of any kind that could use about so many CPUs.
    fn job(&mut self, tenant: usize, suffix: &str, cpus: f64, timing: Timing) -> Job {
        let largest = self.nodes.iter().map(|node| node.cpus).fold(0.0, f64::max);
        if self.mix == Mix::Wide && largest >= 2.0 && self.random.random_bool(0.5) {
            let width = self.random.random_range(2..=largest as u32);
            let threads = (cpus / f64::from(width)).ceil().clamp(1.0, MOST_RANKS) as usize;
            let (name, bulk) = (format!("t{tenant}-wide{suffix}"), cpus * self.scale(0.05, 1.0));
            return Job { tenant, name, threads, habit: Habit::Wide { cpus: width }, bulk, timing };
        }
        let mut threads = (cpus / largest.min(1.0)).ceil().max(1.0);
        let step_ms = self.scale(5.0, 200.0);
        // At most a fifth of a step on the slowest link, for one rank.
        let slowest = self.nodes.iter().map(|node| node.link_mbit).min().unwrap_or(1000);
        let message_kib =
            self.scale(0.5, (0.2 * step_ms * slowest as f64 / 8.0).min(1024.0)).ceil();
        let even =
            Pattern { coupling: Coupling::Lockstep, step_ms, skew: 1.0, message_kib, children: 1 };
        let skew = self.scale(1.3, 4.0);
        let kinds = if self.mix == Mix::Farms { 27 } else { 9 };
        let (name, habit) = match self.random.random_range(0..kinds) {
            0 => ("lockstep", Habit::Coupled(even)),
            1 => ("uneven", Habit::Coupled(Pattern { skew, ..even })),
            2 => (
                "all-to-all",
                Habit::Coupled(Pattern { coupling: Coupling::AllToAll, skew, ..even }),
            ),
            3 => {
                threads = 4.0 * (threads / 4.0).ceil();
                (
                    "request-reply",
                    Habit::Coupled(Pattern { coupling: Coupling::RequestReply, ..even }),
                )
            }
            4 => {
                let (children, step_ms) =
                    (self.random.random_range(1..=4), self.scale(50.0, 2000.0));
                threads = (threads / children as f64).ceil().min(MOST_RANKS);
                let coupling = Coupling::Spawning;
                (
                    "spawning",
                    Habit::Coupled(Pattern {
                        coupling,
                        step_ms,
                        children,
                        message_kib: 0.0,
                        ..even
                    }),
                )
            }
            5 => ("naps", Habit::Naps { naps_s: self.scale(0.2, 15.0) }),
            6..9 => {
                threads = (threads * self.scale(1.0, 8.0)).min(1000.0);
                ("free", Habit::Free)
            }
            9..15 => {
                threads = (threads * self.scale(1.0, 8.0)).ceil().clamp(2.0, 1000.0);
                ("dwindling", Habit::Dwindles { every_s: round(self.scale(20.0, 120.0) / threads) })
            }
            _ => {
                let workers = (threads * self.scale(1.0, 3.0)).ceil().clamp(2.0, MOST_RANKS);
                threads = workers + 1.0;
                // All the results cross one link.
                let message_kib = (message_kib / workers).ceil();
                let pattern = self.pick(&["pool", "stream"]);
                (pattern, Habit::Farm { pattern, step_ms, message_kib })
            }
        };
        if matches!(habit, Habit::Coupled(it) if it.coupling != Coupling::Spawning) {
            threads = threads.clamp(2.0, MOST_RANKS);
        }
        let (name, bulk) = (format!("t{tenant}-{name}{suffix}"), cpus * self.scale(0.05, 1.0));
        Job { tenant, name, threads: threads as usize, habit, bulk, timing }
    }

    /// Jobs of under 2 s of work, which together want less than the tenant's share.
    fn short_jobs(&mut self, tenant: usize, at: f64, share_cpus: f64) -> Job {
        let (threads, cpu_s) = (self.pick(&[1, 1, 2, 4]), self.scale(0.1, 1.9));
        let cpus = share_cpus.min(1.0) * self.between(0.1, 0.6);
        let every = round((cpu_s / cpus).clamp(0.5, 30.0));
        let work_ms = (1e3 * cpu_s.min(every * cpus) / threads as f64).ceil();
        let (name, timing) = (format!("t{tenant}-short"), Timing::Short { at, every, work_ms });
        Job { tenant, name, threads, habit: Habit::Free, bulk: 0.0, timing }
    }

    /// When, which node, and for how long. They come one at a time.
    fn faults(&mut self) -> Vec<(f64, usize, f64)> {
        let count = if self.random.random_bool(1.0 / 3.0) { self.pick(&[1, 1, 2, 3]) } else { 0 };
        let period_s = (self.end_s - 20.0) / f64::from(count);
        let faults = (0..count).map(|nth| {
            let lasts = self.scale(4.0, (period_s - 12.0).min(40.0));
            let at = 10.0 + f64::from(nth) * period_s + self.between(0.0, period_s - lasts - 10.0);
            (round(at), self.random.random_range(0..self.nodes.len()), lasts)
        });
        faults.collect()
    }

    /// Gives the jobs their memory, and writes their tables.
    fn describe(&mut self, jobs: &[Job], struck: &[usize], text: &mut String) {
        let mib = |node: &Node| node.memory_mib as f64;
        let lost_mib = struck.iter().map(|&node| mib(&self.nodes[node])).fold(0.0, f64::max);
        let room_kib = 1024.0 * (self.nodes.iter().map(mib).sum::<f64>() - lost_mib);
        let largest_kib = 256.0 * self.nodes.iter().map(mib).fold(8192.0, f64::min);
        let full = if self.random.random_bool(0.25) {
            self.between(0.6, 0.85)
        } else {
            self.scale(0.02, 0.6)
        };
        let bulk: f64 = jobs.iter().map(|job| job.bulk).sum();
        for job in jobs {
            let each_kib = full * room_kib * job.bulk / bulk / job.threads as f64 - BASE_KIB;
            let mean_kib = each_kib.clamp(64.0, 0.8 * largest_kib).floor();
            let mut args = format!("--seed {{seed}} --mean-kib {mean_kib}");
            if !matches!(job.habit, Habit::Coupled(_) | Habit::Wide { .. }) && job.threads >= 16 {
                _ = write!(args, " --largest-kib {}", largest_kib.min(32.0 * mean_kib));
            }
            _ = write!(args, " --rewritten-percent {}", self.pick(&[2, 10, 10, 30, 90]));
            let (more_args, keys) = job.habit.describe();
            args += &more_args;
            _ = match job.timing {
                Timing::Short { work_ms, .. } => write!(args, " --work-ms {work_ms}"),
                _ => write!(args, " --until {{end}}"),
            };
            let (name, threads, every) =
                (&job.name, job.threads / job.copies(), self.pick(&["30s", "60s", "60s", "never"]));
            _ = writeln!(
                text,
                "[job.{name}]\nrun.program = \"synthetic\"\nrun.threads = {threads}\nrun.args = \"{args}\"\n\
                 run.inputs = [\"speed\"]\nrun.checkpoint_every = \"{every}\"\nexpect.answer = \"intact\""
            );
            if let Timing::Short { work_ms, .. } = job.timing {
                _ = writeln!(text, "expect.native_cpu_s = {}", work_ms * threads as f64 / 1e3);
            }
            _ = writeln!(text, "{keys}");
        }
    }
}

impl Habit {
    /// The arguments that tell the program, and the keys that tell the judge.
    fn describe(self) -> (String, String) {
        match self {
            Self::Free => Default::default(),
            Self::Wide { cpus } => {
                (format!(" --os-threads {cpus}"), format!("run.cpus = {cpus}\n"))
            }
            Self::Coupled(pattern) => (format!(" {pattern}"), String::new()),
            Self::Naps { naps_s } => {
                (format!(" --naps {naps_s} --since {{now}}"), format!("naps_s = {naps_s}\n"))
            }
            Self::Dwindles { every_s } => (
                format!(" --dwindles {every_s} --since {{now}}"),
                format!("dwindles_s = {every_s}\n"),
            ),
            Self::Farm { pattern, step_ms, message_kib } => (
                format!(" --pattern {pattern} --step-ms {step_ms} --message-kib {message_kib}"),
                "has_master = true\n".into(),
            ),
        }
    }
}

impl Job {
    fn copies(&self) -> usize {
        if matches!(self.habit, Habit::Wide { .. }) { self.threads } else { 1 }
    }

    fn entry(&self, end_s: f64) -> String {
        let when = match self.timing {
            Timing::ToTheEnd { at } => format!("at = {at}"),
            Timing::Spike { at, until, is_measured: false } => {
                format!("at = {at}, until = {until}")
            }
            Timing::Spike { at, until, .. } => format!("at = {at}, until = {until}, spike = true"),
            Timing::Short { at, every, .. } => {
                format!("at = {at}, until = {end_s}, every = {every}")
            }
        };
        let when =
            if self.copies() > 1 { format!("{when}, copies = {}", self.copies()) } else { when };
        format!("{when}, tenant = \"t{}\", submit = \"{}\"", self.tenant, self.name)
    }
}

fn list(text: &mut String, key: &str, tables: impl Iterator<Item = String>) {
    _ = writeln!(text, "{key} = [");
    tables.for_each(|table| _ = writeln!(text, "  {{ {table} }},"));
    text.push_str("]\n\n");
}

fn round(number: f64) -> f64 {
    (100.0 * number).round() / 100.0
}

#[cfg(test)]
mod tests {
    use super::{super::Scenario, *};

    #[test]
    fn every_draw_parses_repeats_and_keeps_to_its_budget() {
        let budget = Budget { cpus: 6.0, memory_mib: 8192 };
        let draw = |seed, mix, budget| draw(seed, mix, Cpus::default(), budget);
        for (seed, mix) in
            (0..500).flat_map(|seed| [Mix::Plain, Mix::Farms, Mix::Wide].map(|mix| (seed, mix)))
        {
            assert_eq!(draw(seed, mix, None), draw(seed, mix, None));
            let full = Scenario::parse(&draw(seed, mix, None)).unwrap();
            assert!((4..=50).contains(&full.nodes.len()) && (2..=50).contains(&full.tenants.len()));
            let nodes = Scenario::parse(&draw(seed, mix, Some(budget))).unwrap().nodes;
            assert!(nodes.iter().map(|node| node.cpus).sum::<f64>() <= budget.cpus);
            assert!(nodes.iter().map(|node| node.memory_mib).sum::<u64>() <= budget.memory_mib);
        }
    }

    #[test]
    fn whole_cores_are_pinned_in_every_size_and_keep_to_their_budget() {
        let (whole, mut sizes) = (Cpus { whole_cores: true }, std::collections::BTreeSet::new());
        let budget = |cpus| Some(Budget { cpus, memory_mib: 8192 });
        assert!(whole.check(budget(7.5)).is_err() && whole.check(budget(8.0)).is_ok());
        for (seed, cpus) in (0..200).flat_map(|seed| [8.0, 12.75, 24.0].map(|it| (seed, it))) {
            let nodes =
                Scenario::parse(&draw(seed, Mix::Farms, whole, budget(cpus))).unwrap().nodes;
            assert!(nodes.len() >= 4 && nodes.iter().all(|node| node.pin));
            assert!(nodes.iter().map(|node| node.cpus).sum::<f64>() <= cpus);
            assert!(nodes.iter().map(|node| node.memory_mib).sum::<u64>() <= 8192);
            sizes.extend(nodes.iter().map(|node| node.cpus as u32));
        }
        assert!(sizes.into_iter().eq(2..=8));
    }
}
