//! What a kind of job does, as far as the model cares, read from its line in the scenario.
//!
//! The shipped workloads say it in their arguments. Any other program is taken to fill
//! `run.memory_mib` in each thread, and to compute until it has used `expect.native_cpu_s`.

use crate::scenario::{Coupling, JobKind, Pattern, value_of};
use anyhow::{Result, ensure};
use rand::{Rng, seq::SliceRandom};
use tidewater_fluid::{Exchange, Habit, Thread, World};
use tidewater_model::{CpuNeed, JobId};

/// What a thread has beside its heap.
const BASE_BYTES: f64 = 300e3;
/// The shape of the Pareto distribution that the workloads draw their sizes from.
const SHAPE: f64 = 1.5;
/// What one cell of `seismic`'s grid takes, and the CPU for one step of it.
const CELL_BYTES: f64 = 14.0;
const CELL_STEP_S: f64 = 2.3e-9;

pub struct Workload {
    pub habit: Habit,
    pattern: Option<Pattern>,
    rewritten: f64,
    pub ends: Ends,
    /// It takes a checkpoint as soon as it has started.
    pub checkpoints_at_once: bool,
    pub checkpoint_every_s: Option<f64>,
    threads: usize,
    cpus: u32,
    mean_bytes: f64,
    largest_bytes: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ends {
    AfterSeconds(f64),
    AfterCpuSeconds(f64),
    WithTheRun,
}

impl Workload {
    pub fn of(kind: &JobKind) -> Result<Self> {
        ensure!(
            !kind.has_master && kind.dwindles_s.is_none(),
            "the model has no job with a master, and none whose threads end one by one"
        );
        let (run, words) = (&kind.run, Vec::from_iter(kind.run.args.split_whitespace()));
        let (number, pattern) =
            (|flag| value_of::<f64>(&run.args, flag), Pattern::parse(&run.args));
        let cells = number("--width").zip(number("--height")).map(|(across, down)| across * down);
        let grid_cpu_s = cells.zip(number("--steps")).map(|(it, steps)| it * steps * CELL_STEP_S);
        let mean_bytes = (number("--mean-kib").map(|kib| kib * 1024.0))
            .or(cells.map(|cells| cells * CELL_BYTES / run.threads as f64))
            .or(run.memory_mib.map(|mib| (mib << 20) as f64 - BASE_BYTES));
        let in_step = cells.is_some() || words.contains(&"--lockstep");
        Ok(Self {
            habit: match pattern {
                _ if kind.wants_cpus == Some(0.0) => Habit::Asleep,
                Some(Pattern { coupling: Coupling::RequestReply, .. }) => Habit::Serving,
                Some(Pattern { coupling: Coupling::Spawning, children, step_ms, .. }) => {
                    Habit::Spawning { children: children as u64, cpu_s: step_ms / 1e3 }
                }
                None if !in_step => Habit::Busy,
                _ => Habit::Lockstep,
            },
            pattern,
            rewritten: number("--rewritten-percent")
                .map_or(cells.map_or(0.1, |_| 1.0), |it| it / 100.0),
            ends: (number("--plus").map(Ends::AfterSeconds))
                .or(kind.expect.native_cpu_s.or(grid_cpu_s).map(Ends::AfterCpuSeconds))
                .unwrap_or(Ends::WithTheRun),
            checkpoints_at_once: words.contains(&"--checkpoint"),
            checkpoint_every_s: run.checkpoint_every_s()?,
            threads: run.threads,
            cpus: run.cpus as u32,
            mean_bytes: mean_bytes.unwrap_or(0.0),
            largest_bytes: number("--largest-kib").map(|kib| kib * 1024.0),
        })
    }

    /// Makes a job known to the planner.
    pub fn admit(&self, world: &mut World, tenant: usize) -> JobId {
        let id = world.admit_wide(
            tenant,
            (self.threads as u64, self.cpus),
            self.habit,
            CpuNeed::Level(1),
        );
        let exchange = self.pattern.map(|pattern| Exchange {
            step_s: pattern.step_ms / 1e3,
            bytes: pattern.message_kib * 1024.0,
            to_all: pattern.coupling != Coupling::Lockstep,
        });
        world
            .jobs
            .entry(id)
            .and_modify(|it| (it.rewritten, it.exchange) = (self.rewritten, exchange));
        id
    }

    /// Starts its threads, unless the planner says that they must wait.
    pub fn place(&self, world: &mut World, job: JobId, random: &mut impl Rng) -> Result<()> {
        let mut sizes = None;
        Ok(world.place_ranks(job, |_, rank| Thread {
            work: self
                .pattern
                .map_or(self.cpus.into(), |pattern| pattern.work(rank as usize, self.threads)),
            ..Thread::newborn(sizes.get_or_insert_with(|| self.sizes(random)).pop().unwrap_or(0))
        })?)
    }

    /// Each rank's size: the quantiles of a capped Pareto distribution, in a random order.
    fn sizes(&self, random: &mut impl Rng) -> Vec<u64> {
        let Some(largest) = self.largest_bytes else {
            return vec![(BASE_BYTES + self.mean_bytes) as u64; self.threads];
        };
        let mean_from =
            |least: f64| least * (SHAPE - (least / largest).powf(SHAPE - 1.0)) / (SHAPE - 1.0);
        let (mut low, mut high) = (0.0, self.mean_bytes);
        for _ in 0..50 {
            let middle = f64::midpoint(low, high);
            *(if mean_from(middle) < self.mean_bytes { &mut low } else { &mut high }) = middle;
        }
        let quantiles = (0..self.threads).map(|nth| (nth as f64 + 0.5) / self.threads as f64);
        let heaps = quantiles.map(|quantile| (high / quantile.powf(1.0 / SHAPE)).min(largest));
        let mut sizes = Vec::from_iter(heaps.map(|heap| (BASE_BYTES + heap) as u64));
        sizes.shuffle(random);
        sizes
    }
}
