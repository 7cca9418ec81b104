//! How threads use the CPU that their workers are given, for one tick.
//!
//! Invariant: a worker uses no more than its rate, a thread no more than its `work`, and a node's
//! workers together no more than the node delivers.
//!
//! A job's *pace* is the part of its best speed at which it runs. A thread of a coupled job uses
//! its `work` times that pace, so the node where the job is shortest of CPU holds up all the others.

use crate::node::{Node, Thread, Worker};
use crate::world::{Running, TICK, World};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::JobId;

/// One way across the network, with the wake-up at its end.
const LATENCY_S: f64 = 200e-6;
/// In a job that works by request and reply, every so many ranks are a server and its clients.
const RANKS_PER_SERVER: u64 = 4;
const TALK_EVERY_S: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    Busy,
    /// Until then it is starting up, and is entitled to CPU that it does not use.
    BusyFrom(Duration),
    /// Every thread runs at the pace of the slowest.
    Lockstep,
    /// Clients ask each server in turn. A slow server holds up every client, and a slow client none.
    Serving,
    /// Each rank spawns so many children, which each compute for so long, joins them, and repeats.
    Spawning {
        children: u64,
        cpu_s: f64,
    },
    /// One thread in sixteen is busy. The rest each need these CPUs, and pile up while they lack them.
    Talking(f64),
    Asleep,
}

/// What the threads of a coupled job send between two steps.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    /// The time of one step at the best pace.
    pub step_s: f64,
    /// From each rank.
    pub bytes: f64,
    /// The bytes are divided among all other ranks, and do not go to the next rank alone.
    pub to_all: bool,
}

/// What a coupled job's nodes allow it.
#[derive(Clone, Copy)]
struct Limits {
    /// Of the threads for which all others wait.
    slowest_pace: f64,
    clients: f64,
    client_paces: f64,
    exchange_s: f64,
}

impl Habit {
    fn is_coupled(self) -> bool {
        matches!(self, Self::Lockstep | Self::Serving)
    }

    fn is_client(self, thread: &Thread) -> bool {
        self == Self::Serving && !thread.id.0.is_multiple_of(RANKS_PER_SERVER)
    }
}

impl Limits {
    const NONE: Self = Self { slowest_pace: 1.0, clients: 0.0, client_paces: 0.0, exchange_s: 0.0 };

    /// `own_pace` is what the thread's node would allow it.
    fn pace(self, job: &Running, thread: &Thread, own_pace: f64) -> f64 {
        if thread.is_replaying() {
            return own_pace;
        }
        let asking = if self.clients > 0.0 { self.client_paces / self.clients } else { 1.0 };
        let computing = asking.min(self.slowest_pace);
        let waiting = job.exchange.map_or(0.0, |it| self.exchange_s / it.step_s);
        let pace = computing / (1.0 + computing * waiting);
        if job.habit.is_client(thread) && pace > 0.0 { pace * own_pace / asking } else { pace }
    }
}

impl World {
    /// Returns the CPUs that each tenant used.
    pub(crate) fn compute(&mut self) -> Vec<f64> {
        self.nodes.iter_mut().for_each(|node| node.allow(self.now, &self.jobs));
        let limits = self.limits();
        self.nodes.iter_mut().for_each(|node| node.squeeze(self.now, &self.jobs, &limits));
        let limits = self.limits();
        let mut used = vec![0.0; self.weights.len()];
        for node in self.nodes.iter_mut().filter(|node| node.is_up()) {
            for (id, cpus) in node.run(self.now, &self.jobs, &limits) {
                let running = self.jobs.get_mut(&id).expect("a worker has a job");
                running.cpu_s += cpus * TICK.as_secs_f64();
                used[running.job.tenant.0 as usize] += cpus;
                *node.cpu_used.entry(running.job.tenant).or_default() += TICK.mul_f64(cpus);
            }
        }
        used
    }

    fn limits(&self) -> BTreeMap<JobId, Limits> {
        let mut limits: BTreeMap<JobId, Limits> = BTreeMap::new();
        for node in &self.nodes {
            for (id, worker) in node.workers.iter().filter(|it| self.jobs[it.0].habit.is_coupled())
            {
                let limits = limits.entry(*id).or_insert(Limits::NONE);
                worker.limit(self.now, &self.jobs[id], node.link_bytes_per_s(), limits);
            }
        }
        for (job, _) in &self.homeless {
            limits.entry(*job).and_modify(|limits| limits.slowest_pace = 0.0);
        }
        limits
    }
}

impl Node {
    fn allow(&mut self, now: Duration, jobs: &BTreeMap<JobId, Running>) {
        let is_up = self.is_up();
        for (id, worker) in &mut self.workers {
            worker.wanted = worker.want(now, jobs[id].habit);
            worker.allowed = if is_up { worker.asked() } else { 0.0 };
        }
    }

    /// If the workers would use more than the node delivers, each is held to the same part of its
    /// rate. That does not touch a coupled job which was going to use less than that part anyway.
    fn squeeze(
        &mut self,
        now: Duration,
        jobs: &BTreeMap<JobId, Running>,
        limits: &BTreeMap<JobId, Limits>,
    ) {
        let would_use = |id: &JobId, worker: &Worker| match limits.get(id) {
            Some(limits) => {
                let threads = worker.threads.iter().filter(|thread| thread.can_run(now));
                threads.map(|it| it.work * limits.pace(&jobs[id], it, worker.own_pace())).sum()
            }
            None => worker.allowed,
        };
        let asking = self.workers.iter().filter(|(_, worker)| worker.allowed > 0.0);
        let mut uses = Vec::from_iter(asking.map(|(id, it)| (would_use(id, it), it.allowed)));
        uses.sort_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
        let (mut left, mut asked) =
            (self.delivered_cpus(), uses.iter().map(|it| it.1).sum::<f64>());
        for (cpus, allowed) in uses {
            if cpus > allowed * left / asked {
                return self.workers.values_mut().for_each(|worker| worker.allowed *= left / asked);
            }
            (left, asked) = (left - cpus, asked - allowed);
        }
    }

    /// Coupled jobs go first, and the others may use what those leave.
    fn run(
        &mut self,
        now: Duration,
        jobs: &BTreeMap<JobId, Running>,
        limits: &BTreeMap<JobId, Limits>,
    ) -> Vec<(JobId, f64)> {
        let (mut left, mut asked, mut used) = (self.delivered_cpus(), 0.0, Vec::new());
        for (id, worker) in &mut self.workers {
            let Some(limits) = limits.get(id) else {
                asked += worker.asked();
                continue;
            };
            let own_pace = worker.own_pace();
            let cpus = worker.spend(now, |it| it.work * limits.pace(&jobs[id], it, own_pace));
            let threads = worker.threads.len() as f64;
            let runnable = match worker.allowed {
                0.0 => worker.threads.iter().filter(|it| it.can_run(now)).count() as f64,
                allowed => cpus * (threads / allowed).max(1.0).min(threads / cpus),
            };
            let runnable = if worker.allowed >= worker.wanted { cpus } else { runnable };
            // Its heaviest thread keeps it busy, and so does the time that its rate needs for them all.
            let speed = if worker.allowed < worker.wanted { worker.allowed } else { worker.rate };
            let heaviest = worker.threads.iter().filter(|it| it.can_run(now));
            let heaviest = heaviest.map(|it| it.work * limits.pace(&jobs[id], it, own_pace));
            let busy =
                heaviest.fold(if speed > 0.0 { cpus / speed } else { runnable }, f64::max).min(1.0);
            let runnable = runnable.max(busy);
            worker.account(cpus, runnable, busy);
            worker.waits +=
                cpus * TICK.as_secs_f64() / jobs[id].exchange.map_or(0.01, |it| it.step_s);
            left -= cpus;
            used.push((*id, cpus));
        }
        let part = (left.max(0.0) / asked).min(1.0);
        for (id, worker) in self.workers.iter_mut().filter(|(id, _)| !limits.contains_key(id)) {
            let cpus = part * worker.asked();
            if cpus > 0.0 {
                let each = cpus / worker.work_at(now);
                worker.spend(now, |thread| thread.work * each);
            }
            worker.account(cpus, worker.wanted, worker.wanted.min(1.0));
            used.push((*id, cpus));
        }
        self.idle_time += TICK.mul_f64((left - part * asked).max(0.0));
        used
    }
}

impl Worker {
    /// The CPUs that its threads would use if nothing held them back.
    fn want(&mut self, now: Duration, habit: Habit) -> f64 {
        let busy = match habit {
            Habit::Asleep => return 0.0,
            Habit::Lockstep if self.threads.iter().any(Thread::is_replaying) => {
                let replaying =
                    self.threads.iter().filter(|it| it.is_replaying() && it.can_run(now));
                return replaying.map(|thread| thread.work).sum();
            }
            Habit::BusyFrom(start) => f64::from(now >= start),
            Habit::Talking(cpus) => {
                let lack = 1.0 - self.pace() / cpus;
                self.behind =
                    (self.behind + lack * TICK.as_secs_f64() / TALK_EVERY_S).clamp(0.0, 1.0);
                (1.0 + 15.0 * self.behind) / 16.0
            }
            Habit::Busy | Habit::Lockstep | Habit::Serving | Habit::Spawning { .. } => 1.0,
        };
        busy * self.work_at(now)
    }

    fn work_at(&self, now: Duration) -> f64 {
        self.threads.iter().filter(|thread| thread.can_run(now)).map(|thread| thread.work).sum()
    }

    fn asked(&self) -> f64 {
        self.wanted.min(self.rate)
    }

    fn own_pace(&self) -> f64 {
        if self.wanted > 0.0 { self.allowed / self.wanted } else { 0.0 }
    }

    fn limit(&self, now: Duration, job: &Running, link_bytes_per_s: f64, limits: &mut Limits) {
        for thread in &self.threads {
            let pace =
                if thread.can_run(now) && !thread.is_replaying() { self.own_pace() } else { 0.0 };
            if job.habit.is_client(thread) {
                limits.clients += 1.0;
                limits.client_paces += pace;
            } else {
                limits.slowest_pace = limits.slowest_pace.min(pace);
            }
        }
        let (ranks, here) = (job.job.spec.ranks, self.threads.len() as f64);
        if let Some(exchange) = job.exchange.filter(|_| here < ranks as f64) {
            let is_here = |rank| self.threads.iter().any(|thread| thread.id.0 == rank);
            let senders = match exchange.to_all {
                true => here * (ranks as f64 - here) / (ranks as f64 - 1.0),
                false => {
                    self.threads.iter().filter(|it| !is_here((it.id.0 + 1) % ranks)).count() as f64
                }
            };
            let seconds = 2.0 * LATENCY_S + senders * exchange.bytes / link_bytes_per_s;
            limits.exchange_s = limits.exchange_s.max(seconds);
        }
    }

    /// Gives each thread that can run its CPUs, and returns their sum.
    fn spend(&mut self, now: Duration, cpus_of: impl Fn(&Thread) -> f64) -> f64 {
        let mut sum = 0.0;
        for thread in self.threads.iter_mut().filter(|thread| thread.can_run(now)) {
            let cpus = cpus_of(thread);
            thread.cpu_s += cpus * TICK.as_secs_f64();
            sum += cpus;
        }
        sum
    }

    fn account(&mut self, cpus: f64, runnable: f64, busy: f64) {
        self.runnable_now = if busy > 0.9 { (runnable - 1e-9).ceil() as u64 } else { 0 };
        self.busy_time += TICK.mul_f64(busy);
        self.runnable_time += TICK.mul_f64(runnable);
        self.cpu_time += TICK.mul_f64(cpus);
    }
}
