//! Takes the timeline's actions as they fall due, and sees each job to its end.

use super::{
    observe::{self, Clocks},
    workload::{Ends, Workload},
};
use crate::{
    interrupt,
    run::{faults, jobs::add_demand},
    scenario::{Action, Fault, Label, Scenario, Schedule},
    trace::{Demand, Job, Outage, Outcome, Span, Trace},
};
use anyhow::{Result, ensure};
use rand::{SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, VecDeque};
use tidewater_fluid::{Habit, TICK, World};
use tidewater_model::JobId;

/// Ticks between looks. Views are large, so they are fewer while no thread moves.
const SAMPLE_TICKS: u64 = 5;
const THREAD_TIME_TICKS: u64 = 25;
const QUIET_VIEW_TICKS: u64 = 50;
/// How long a job takes to fill its heaps, before a checkpoint that it takes at once.
const FILLING_S: f64 = 3.0;
/// A node's checkpoints come at 70 to 100% of their period.
const PERIOD_PART: f64 = 0.85;
const LEASE_S: f64 = 3.0;

/// One submission in the timeline, with its resubmissions.
struct Line<'a> {
    tenant: usize,
    kind: &'a str,
    spike: bool,
    due_at: f64,
    keep_until: Option<f64>,
}

struct Running<'a> {
    line: Line<'a>,
    id: JobId,
    since: f64,
    is_placed: bool,
    checkpoint_at: f64,
}

struct Player<'a> {
    scenario: &'a Scenario,
    workloads: BTreeMap<&'a str, Workload>,
    world: World,
    trace: &'a mut Trace,
    random: StdRng,
    now: f64,
    end_s: f64,
    /// Waiting for the leader, which is busy placing another until then.
    queue: VecDeque<Line<'a>>,
    leader_free_at: f64,
    placing_s: f64,
    running: Vec<Running<'a>>,
}

/// The leader takes `placing_s` over each job. Returns when the run ended.
pub fn play(
    scenario: &Scenario,
    schedule: &Schedule,
    world: World,
    placing_s: f64,
    trace: &mut Trace,
) -> Result<f64> {
    let workloads = scenario.jobs.iter().map(|(name, it)| Ok((name.as_str(), Workload::of(it)?)));
    let mut player = Player {
        scenario,
        workloads: workloads.collect::<Result<_>>()?,
        world,
        random: StdRng::seed_from_u64(trace.conditions.seed),
        trace,
        now: 0.0,
        end_s: schedule.end_s,
        queue: VecDeque::new(),
        leader_free_at: 0.0,
        placing_s,
        running: Vec::new(),
    };
    let (mut actions, mut clocks) = (schedule.actions.iter().peekable(), Clocks::default());
    for tick in 0.. {
        interrupt::check()?;
        player.now = (TICK * tick as u32).as_secs_f64();
        player.look(tick, &mut clocks);
        while let Some((at, action)) = actions.next_if(|(at, _)| *at <= player.now) {
            player.act(*at, action)?;
        }
        player.tend_nodes();
        player.tend_jobs();
        player.submit();
        if player.now >= schedule.end_s && player.running.is_empty() {
            break;
        }
        player.world.tick();
    }
    Ok(player.now)
}

impl<'a> Player<'a> {
    fn look(&mut self, tick: u64, clocks: &mut Clocks) {
        let (world, trace) = (&self.world, &mut *self.trace);
        if trace.before.is_empty() && trace.spike.is_some_and(|spike| self.now >= spike.from) {
            trace.before = observe::census(world);
        }
        if tick.is_multiple_of(THREAD_TIME_TICKS) {
            trace.thread_times.push(clocks.thread_times(world, self.now));
        }
        if tick.is_multiple_of(SAMPLE_TICKS) {
            trace.samples.push(clocks.sample(world, self.now));
            let moved: u64 = world.nodes.iter().map(|node| node.sent.threads_moved).sum();
            let is_news = trace.views.last().is_none_or(|it| it.sent().threads_moved != moved);
            if is_news || tick.is_multiple_of(QUIET_VIEW_TICKS) {
                trace.views.push(observe::view(world, self.now));
            }
        }
    }

    fn act(&mut self, due_at: f64, action: &'a Action) -> Result<()> {
        match action {
            &Action::Submit { tenant, ref kind, spike, keep_until } => {
                self.queue.push_back(Line { tenant, kind, spike, due_at, keep_until });
            }
            Action::Fault { fault, node, count, lasts_s } => {
                let is_a_crash = *fault == Fault::Crash && *node != Label::Name("leader".into());
                ensure!(is_a_crash, "the only fault that the model has is a node's `crash`");
                let (first, all) = (faults::choose(self.trace, node)?, self.trace.nodes.len());
                let until = lasts_s.map_or(self.scenario.limit_s, |it| due_at + it.max(LEASE_S));
                for node in (first..first + all.min(*count)).map(|node| node % all) {
                    self.world.nodes[node].is_struck = true;
                    let during = Span { from: due_at, until };
                    self.trace.outages.push(Outage { node, fault: *fault, during });
                }
            }
            Action::Hinder { .. } => anyhow::bail!("the model cannot `hinder` a node"),
        }
        Ok(())
    }

    fn tend_nodes(&mut self) {
        let passes = |at: f64| (at..at + TICK.as_secs_f64()).contains(&(self.now + 1e-9));
        for &Outage { node, during, .. } in &self.trace.outages {
            if passes(during.from + LEASE_S) {
                self.world.lose(node);
            }
            if passes(during.until) {
                self.world.bring_back(node);
            }
        }
    }

    fn submit(&mut self) {
        while self.leader_free_at < self.now + TICK.as_secs_f64()
            && let Some(line) = self.queue.pop_front()
        {
            self.leader_free_at = self.leader_free_at.max(self.now) + self.placing_s;
            let workload = &self.workloads[line.kind];
            let id = workload.admit(&mut self.world, line.tenant);
            let first_s = workload.checkpoints_at_once.then_some(FILLING_S);
            let first_s = first_s.or(workload.checkpoint_every_s.map(|it| PERIOD_PART * it));
            let checkpoint_at = self.now + first_s.unwrap_or(f64::INFINITY);
            let is_placed = self.place(line.kind, id);
            self.running.push(Running { line, id, since: self.now, is_placed, checkpoint_at });
        }
    }

    /// False if the job must wait. It wants its CPU meanwhile.
    fn place(&mut self, kind: &str, id: JobId) -> bool {
        let (chosen, world) = (self.scenario.jobs[kind].start_on.as_ref(), &mut self.world);
        let barred = |node: &usize| chosen.is_some_and(|chosen| !chosen.contains(node));
        let barred = Vec::from_iter((0..world.nodes.len()).filter(barred));
        barred.iter().for_each(|&node| world.set_draining(node, true));
        let placed = self.workloads[kind].place(world, id, &mut self.random);
        barred.iter().for_each(|&node| world.set_draining(node, false));
        placed.is_ok()
    }

    fn tend_jobs(&mut self) {
        for mut job in std::mem::take(&mut self.running) {
            job.is_placed = job.is_placed || self.place(job.line.kind, job.id);
            let (workload, age_s) = (&self.workloads[job.line.kind], self.now - job.since);
            let is_done = match workload.ends {
                Ends::AfterSeconds(seconds) => age_s >= seconds,
                Ends::AfterCpuSeconds(cpu_s) => self.world.jobs[&job.id].cpu_s >= cpu_s,
                Ends::WithTheRun => self.now >= self.end_s,
            };
            if is_done || self.now >= job.line.keep_until.unwrap_or(self.scenario.limit_s) {
                self.end(job, if is_done { Outcome::Unchecked } else { Outcome::Cancelled });
                continue;
            }
            if let Some(naps_s) = self.scenario.jobs[job.line.kind].naps_s {
                let asleep = age_s % (2.0 * naps_s) >= naps_s;
                self.world.set_habit(job.id, if asleep { Habit::Asleep } else { workload.habit });
            }
            if self.now >= job.checkpoint_at {
                self.world.save(job.id);
                let every_s = workload.checkpoint_every_s.unwrap_or(f64::INFINITY);
                job.checkpoint_at = self.now + PERIOD_PART * every_s;
            }
            self.running.push(job);
        }
    }

    fn end(&mut self, Running { line, id, since, .. }: Running<'a>, outcome: Outcome) {
        self.world.cancel(id);
        let kind = &self.scenario.jobs[line.kind];
        let (tenant, lived) = (line.tenant, Span { from: since, until: self.now });
        self.trace.jobs.push(Job {
            tenant,
            kind: line.kind.into(),
            threads: kind.run.threads,
            lived,
            outcome,
            worth_cpu_s: kind.expect.native_cpu_s,
            ..Job::default()
        });
        if line.keep_until.is_some_and(|until| self.now < until) {
            return self.queue.push_back(line);
        }
        let during = Span { from: line.due_at, ..lived };
        let demand = Demand { tenant, during, spike: line.spike, ..Demand::default() };
        add_demand(self.trace, (line.kind, kind), demand);
    }
}
