//! Applies the governor's division of this node's CPUs to its workers.

pub mod arbiter;
pub mod cgroup;
mod control_time;
pub mod demand_check;
pub mod headroom;
pub mod process_rate;
pub mod sharing;
pub mod spending;
pub mod tenants;
pub mod thread_time;

use crate::cpu::spending::Spending;
use crate::hosting::stop::Reason;
use crate::hosting::workers::Running;
use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tidewater_model::{Job, JobId, TenantId};
use tidewater_protocol::wire::control::{CpuAdvice, CpuReport};
use tidewater_scheduler::{Governor, Headroom, Mode, Sample, Strangers};
use tidewater_worker::{
    Slice, allowed_cores, can_leave_idle_class, host::Worker, lease_clock, set_favoured, set_slice,
};

/// A node of a sliver of a CPU is one of dozens on its core. If they all asked to go first, none
/// would, and the switching would cost them time that they cannot spare.
pub fn wants_short_slices(cpus: f64) -> bool {
    cpus >= 0.1
}

/// On such a node threads run for 2 ms, and then wait this long for more. Waking in between, with
/// cold caches, would take most of its CPU.
pub fn timer_slack(cpus: f64) -> Duration {
    Duration::from_secs_f64(if wants_short_slices(cpus) { 0.0 } else { (0.002 / cpus).min(0.25) })
}

/// How often a chore is done. Such a node does it less often, or its chores would take half of what it offers.
pub fn chore_interval(usual: Duration, cpus: f64) -> Duration {
    if wants_short_slices(cpus) { usual } else { 4 * usual }
}

/// While it lasts, this kernel thread and any that it starts take a core as soon as they wake.
/// It is for work that a stopped thread is waiting for.
pub struct Prompt(());

impl Prompt {
    pub fn begin() -> Self {
        set_slice(0, Slice::Short);
        Self(())
    }
}

impl Drop for Prompt {
    fn drop(&mut self) {
        set_slice(0, Slice::Usual);
    }
}

pub struct State {
    pub governor: Governor,
    pub spending: Spending,
    pub next_step: Instant,
    began: Instant,
    offers_all_cores: bool,
    strangers: Strangers,
    has_strangers: bool,
    periods: thread_time::Periods,
    weights: Vec<(TenantId, f64)>,
    /// The CPU time of workers that have ended.
    spent: BTreeMap<TenantId, Duration>,
    /// The part of that which they spent spinning.
    spun: BTreeMap<TenantId, Duration>,
    control_time: control_time::ControlTime,
    /// How long each worker had waited for a processor when that was last read, and all that there have been.
    queued: BTreeMap<u64, Duration>,
    all_queued: Duration,
    /// The serials of the workers whose runners never wait, and so give way to any that wake.
    hungry: BTreeSet<u64>,
    /// Of those that are in the kernel's idle class.
    borrowing: BTreeSet<u64>,
    /// Of those that the kernel has been asked to favour.
    favoured: BTreeSet<u64>,
}

impl State {
    pub fn new(cpus: f64, tenants: &tenants::Tenants) -> Self {
        let arbiter = tenants.arbiter();
        arbiter.inspect(|it| it.set_weights(&[]));
        let now = Instant::now();
        let (weights, spent, spun, hungry, borrowing) = Default::default();
        // The last session may have ended while a worker was favoured.
        set_favoured(0, false);
        let mut governor = Governor::new(cpus);
        if arbiter.is_none() && wants_short_slices(cpus) && can_leave_idle_class() {
            governor.allow_lending();
        }
        let offers_all_cores = cpus == allowed_cores().len() as f64;
        if offers_all_cores {
            governor.offer_all_cores();
        }
        Self {
            governor,
            spending: Spending::new(now),
            next_step: now,
            began: now,
            offers_all_cores,
            strangers: Strangers::new(cpus as usize),
            has_strangers: false,
            periods: Default::default(),
            weights,
            spent,
            spun,
            control_time: Default::default(),
            queued: BTreeMap::new(),
            all_queued: Duration::ZERO,
            hungry,
            borrowing,
            favoured: BTreeSet::new(),
        }
    }

    /// The time since the session began.
    pub fn uptime(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn step_now(&mut self) {
        self.next_step = self.began;
    }

    fn set_weights(&mut self, weights: Vec<(TenantId, f64)>) {
        if weights != self.weights {
            self.governor.set_weights(&weights);
            self.weights = weights;
            self.step_now();
        }
    }

    pub fn turned_ago(&self, job: JobId) -> Duration {
        self.governor.turned_ago(self.began.elapsed(), job)
    }

    pub fn on_worker_ended(&mut self, tenant: TenantId, worker: &Worker) {
        *self.spent.entry(tenant).or_default() += worker.cpu_time();
        *self.spun.entry(tenant).or_default() += spun_time(worker);
        if self.offers_all_cores {
            self.control_time.on_worker_ended(worker);
        }
        self.step_now();
    }
}

impl Session {
    pub fn govern(&mut self, now: Instant) {
        if now < self.cpu.next_step {
            return;
        }
        self.report_own_work(now);
        if let Some(arbiter) = self.node.tenants.arbiter().cloned() {
            // Runners that cannot leave the idle class would gain nothing by pacing.
            let is_crowded = !arbiter.setup().starts_low
                && (self.look_for_strangers(now) || self.node.tenants.has_unbroken_work());
            self.cpu.governor.set_arbitrated(arbiter.has_its_cores() && !is_crowded);
            self.cpu.governor.note_excesses(arbiter.take_excesses());
        }
        if self.moves.has_right_of_way() {
            self.cpu.governor.note_moves(now - self.cpu.began);
        }
        let mut workers: Vec<_> = self
            .jobs
            .values_mut()
            .filter_map(|hosted| Some((&hosted.job, hosted.worker.as_mut()?)))
            .collect();
        let samples = Vec::from_iter(
            workers.iter_mut().map(|(job, it)| sample(now - self.cpu.began, job, it)),
        );
        let (queued, all_queued) = (&mut self.cpu.queued, &mut self.cpu.all_queued);
        let read_headroom = || {
            let times = workers.iter().map(|(_, it)| (it.serial, it.process.queued_time()));
            let before = std::mem::replace(queued, times.collect());
            for (serial, time) in queued.iter() {
                *all_queued += time.saturating_sub(before.get(serial).copied().unwrap_or_default());
            }
            Some(Headroom { workers_queued: *all_queued, ..crate::cpu::headroom::read()? })
        };
        let decision = self.cpu.governor.step(now - self.cpu.began, &samples, read_headroom);
        let has_lapsed = self.fence.has_lapsed(lease_clock());
        if has_lapsed {
            self.cpu.governor.note_freeze(now - self.cpu.began);
        }
        if let Some(arbiter) = self.node.tenants.arbiter() {
            let paced = decision.rates.iter().filter(|rate| rate.is_paced);
            let mode = match self.cpu.governor.is_arbitrated() {
                false => Mode::Off,
                // A move waits for the runner of its thread.
                true if arbiter.setup().starts_low || self.moves.has_right_of_way() => Mode::Grants,
                true => Mode::GrantsOrFirst,
            };
            let activities = Vec::from_iter(workers.iter().map(|(_, it)| it.meter.activity()));
            arbiter.set_mode(mode, paced.map(|rate| rate.job).collect(), &activities);
        }
        let was_hungry = std::mem::take(&mut self.cpu.hungry);
        let was_borrowing = std::mem::take(&mut self.cpu.borrowing);
        let was_favoured = std::mem::take(&mut self.cpu.favoured);
        let hungry = decision.rates.iter().filter(|rate| rate.hungry || rate.borrows).count();
        for ((_, worker), rate) in workers.iter_mut().zip(decision.rates) {
            worker.process.set_contended(hungry > usize::from(rate.hungry || rate.borrows));
            self.cpu.hungry.extend(rate.hungry.then_some(worker.serial));
            self.cpu.borrowing.extend(rate.borrows.then_some(worker.serial));
            let changes_class = rate.borrows != was_borrowing.contains(&worker.serial);
            if changes_class {
                worker.process.set_idle_class(rate.borrows);
            }
            if (changes_class || rate.hungry != was_hungry.contains(&worker.serial))
                && wants_short_slices(self.node.spec.cpus)
            {
                worker.process.set_slice(if rate.hungry { Slice::Usual } else { Slice::Short });
            }
            let is_favoured = rate.goes_first && wants_short_slices(self.node.spec.cpus);
            self.cpu.favoured.extend(is_favoured.then_some(worker.serial));
            if is_favoured != was_favoured.contains(&worker.serial) {
                worker.process.set_favoured(is_favoured);
            }
            worker.set_rate(now - self.cpu.began, rate.cpus);
            worker.process.set_paced(rate.is_paced);
            let is_held = rate.stop || has_lapsed;
            worker.demand_check.node_cpus = self.node.spec.cpus;
            worker.demand_check.rate =
                if is_held { 0.0 } else { rate.cpus.min(self.node.spec.cpus) };
            worker.set_stopped(Reason::Throttled, rate.stop, now);
        }
        // This thread must still go ahead of every runner, or its waits would look like a quota.
        if self.cpu.favoured.is_empty() != was_favoured.is_empty() {
            set_favoured(0, was_favoured.is_empty());
        }
        self.cpu.next_step = now + decision.next_step;
    }

    fn look_for_strangers(&mut self, now: Instant) -> bool {
        let State { strangers, has_strangers, spent, began, .. } = &mut self.cpu;
        let read_explained = || {
            let workers = self.jobs.values().filter_map(|it| it.worker.as_ref());
            let used = workers.map(|it| it.process.cpu_time()).chain(spent.values().copied());
            // Nobody counts the time in which the kernel frees a worker's memory, or a tunnel carries moves.
            (self.overhead.dying.is_empty() && !self.moves.has_right_of_way()).then_some(())?;
            Some(headroom::own_or_unused_time()? + used.sum::<Duration>())
        };
        let are_present = strangers.are_present(now - *began, read_explained);
        match (std::mem::replace(has_strangers, are_present), are_present) {
            (false, true) => tracing::info!(
                "other programs are busy on its cores, so this node paces its workers"
            ),
            (true, false) => tracing::info!("this node has its cores to itself again"),
            _ => {}
        }
        are_present
    }

    /// Tells the governor for whom the node has been working.
    fn report_own_work(&mut self, now: Instant) {
        let State { governor, spending, .. } = &mut self.cpu;
        for (tenant, time) in self.node.tenants.take_times() {
            spending.count_timed(tenant, time);
            governor.note_timed_work(tenant, time);
        }
        spending.report_to(governor, now);
    }

    /// Brings up to date what is known of each worker's threads, for a report.
    pub fn read_meters(&mut self) {
        for hosted in self.jobs.values_mut() {
            if let Some(worker) = &mut hosted.worker {
                let sample = sample(self.cpu.began.elapsed(), &hosted.job, worker);
                worker.meter.read(self.cpu.began.elapsed(), sample, worker.process.thread_times());
                worker.stillness.watch(&worker.process);
            }
        }
        if self.cpu.offers_all_cores {
            let workers = self.jobs.values().filter_map(|it| it.worker.as_ref());
            self.cpu.control_time.read(self.cpu.began.elapsed(), workers.map(|it| &it.process));
        }
    }

    /// Notes that the planner has had a thread moved into the job's worker, or out of it. Its CPU for
    /// that is excused. Moves that a tenant asks for are not, or it could buy CPU with them.
    pub fn count_planned_move(&mut self, job: JobId) {
        if let Some(worker) = &mut self.hosted(job).worker {
            worker.moves += 1;
        }
    }

    pub fn cpu_report(&self) -> CpuReport {
        let mut report = CpuReport {
            used: self.total_by_tenant(self.cpu.spent.clone(), Worker::cpu_time),
            spun: self.total_by_tenant(self.cpu.spun.clone(), spun_time),
            charged: self.cpu.governor.charged(),
            charged_timed: self.cpu.governor.charged_timed(),
            unsaved: Vec::new(),
            undelivered: self.cpu.governor.undelivered(),
            cores: headroom::core_times(self.node.spec.cpus, self.cpu.control_time.total()),
            spare: self.cpu.periods.spare(),
        };
        report.unsaved = self.node.unsaved_use.lock().read(lease_clock(), report.served());
        report
    }

    pub fn on_cpu_advice(&mut self, CpuAdvice { weights, expected, saved_ago }: CpuAdvice) {
        self.node.tenants.arbiter().inspect(|it| it.set_weights(&weights));
        self.cpu.set_weights(weights);
        self.cpu.governor.set_expected(expected);
        if let Some(ago) = saved_ago {
            self.node.unsaved_use.lock().note_saved(lease_clock().saturating_sub(ago));
        }
    }

    /// Adds the times of the workers that are running to the totals of those that have ended.
    fn total_by_tenant(
        &self,
        mut totals: BTreeMap<TenantId, Duration>,
        time_of: fn(&Worker) -> Duration,
    ) -> Vec<(TenantId, Duration)> {
        for hosted in self.jobs.values() {
            if let Some(worker) = &hosted.worker {
                *totals.entry(hosted.job.tenant).or_default() += time_of(&worker.process);
            }
        }
        totals.into_iter().collect()
    }
}

fn sample(now: Duration, job: &Job, worker: &mut Running) -> Sample {
    let load = worker.process.load();
    let said = Sample {
        job: job.id,
        tenant: job.tenant,
        cpu_time: worker.process.cpu_time(),
        runnable_time: load.runnable_time,
        busy_time: load.busy_time,
        runnable_now: load.runnable_now,
        waits: load.waits,
        moves: worker.moves,
        threads: worker.threads as u64,
    };
    worker.demand_check.check(now, said, || worker.process.queued_time())
}

fn spun_time(worker: &Worker) -> Duration {
    worker.load().spun_time.min(worker.cpu_time())
}
