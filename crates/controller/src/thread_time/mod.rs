//! The leader's accounts of threads' time, by job, tenant and state.
//!
//! Nodes report totals for the threads that they have. The leader adds the threads that have no node, and those whose
//! node is silent. Invariant: a job's states add up to its threads' lifetimes in the directory, but for the reports that
//! are on their way. What nobody else has timed is the wait for a node to hear of a new thread.
//!
//! The work is in proportion to what is reported or changes. Nothing visits all jobs.

mod account;
#[cfg(test)]
mod tests;

use account::Account;
use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;
use tidewater_model::api::ThreadTime;
use tidewater_model::thread_time::{Clock, State, Times};
use tidewater_model::{JobId, SessionId, TenantId};
use tidewater_protocol::directory::Tally;
use tidewater_protocol::wire::control::{Report, Spare};

/// A thread's time is reported within this, or else its node is taken to be silent.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);
const CHECK_SILENCE_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct ThreadTimes {
    jobs: BTreeMap<JobId, Job>,
    tenants: BTreeMap<TenantId, Account>,
    nodes: BTreeMap<SessionId, Node>,
    /// The sum over `nodes`.
    spare: Spare,
    next_silence_check: Duration,
}

struct Job {
    tenant: TenantId,
    account: Account,
    /// The threads that have no node.
    absent: [(State, u64); 2],
    /// Here, as on nodes, a thread of several cores counts as one for each.
    living: u64,
    cpus: u64,
    has_spawned: bool,
    /// Counts all its living threads as running.
    lifetimes: Clock,
    reported: BTreeMap<SessionId, Times>,
    /// An earlier leader may have counted what each session first reports.
    is_inherited: bool,
}

#[derive(Default)]
struct Node {
    heard_at: Duration,
    silent_at: Duration,
    /// For how long since then its threads have been counted as lost.
    written_off: Duration,
    threads: Vec<(JobId, u64)>,
    spare: Spare,
}

impl ThreadTimes {
    /// Takes over a running job with the time that was saved for it.
    pub fn inherit(&mut self, now: Duration, id: JobId, tenant: TenantId, saved: Times) {
        self.jobs.insert(id, Job { is_inherited: true, ..Job::new(now, tenant, saved) });
    }

    /// Must come before the job is first counted, if each of its threads has several CPUs.
    pub fn set_cpus(&mut self, now: Duration, (id, tenant): (JobId, TenantId), cpus: u64) {
        self.jobs.entry(id).or_insert_with(|| Job::new(now, tenant, Times::default())).cpus = cpus;
    }

    /// The job's counts have changed. `lacks_room` says why any of its threads have no node.
    pub fn count(
        &mut self,
        now: Duration,
        (id, tenant): (JobId, TenantId),
        tally: Tally,
        lacks_room: bool,
    ) {
        let job = self.jobs.entry(id).or_insert_with(|| Job::new(now, tenant, Times::default()));
        job.has_spawned |= tally.living > tally.living_ranks;
        let unplaced = match tally {
            _ if lacks_room => State::Memory,
            _ if tally.restoring > tally.resuming => State::Recovery,
            _ if tally.resuming > 0 => State::Suspended,
            _ => job.birth_state(),
        };
        let living = tally.living * job.cpus;
        let born = living as i64 - replace(&mut job.living, living) as i64;
        job.lifetimes.count(now, State::Running, born);
        let absent = [(unplaced, tally.unplaced), (State::Suspended, tally.suspended)];
        let absent = absent.map(|(state, threads)| (state, threads * job.cpus));
        let before = replace(&mut job.absent, absent);
        if before != absent {
            let changes = before.map(|(state, threads)| (state, -(threads as i64)));
            for (state, more) in changes.into_iter().chain(absent.map(|it| (it.0, it.1 as i64))) {
                self.change(now, id, |account| account.count(now, state, more));
            }
        }
    }

    /// Takes in a node's newest report. It is silent if it makes no other within `patience`.
    pub fn report(
        &mut self,
        now: Duration,
        session: SessionId,
        report: &Report,
        patience: Duration,
        takes_threads: bool,
    ) {
        self.nodes.entry(session).or_default();
        let spare = report.cpu.spare;
        let idle_millicpus = if takes_threads { spare.idle_millicpus } else { 0 };
        self.set_spare(session, Spare { idle_millicpus, ..spare });
        for load in &report.jobs {
            self.hear(now, session, load.job, load.spent.times);
        }
        let threads = report.jobs.iter().filter(|it| it.threads > 0).map(|it| (it.job, it.threads));
        let node = self.nodes.entry(session).or_default();
        (node.heard_at, node.silent_at, node.written_off) = (now, now + patience, Duration::ZERO);
        node.threads = threads.collect();
    }

    /// Takes in one job's totals in a session. They may be repeated, or late.
    pub fn hear(&mut self, now: Duration, session: SessionId, id: JobId, total: Times) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let first = if job.is_inherited { total } else { Times::default() };
        let counted = job.reported.entry(session).or_insert(first);
        let mut grown = total - *counted;
        *counted += grown;
        if let Some(node) = self.nodes.get(&session).filter(|it| !it.written_off.is_zero()) {
            grown = grown.scaled(1.0 - node.written_off.div_duration_f64(now - node.heard_at));
        }
        let grown = self.spare.blame_placement(grown);
        let timed_us = (job.account.total(now) + grown).total_us();
        let unseen = job.unseen(now, timed_us, REPORTED_WITHIN);
        self.change(now, id, |account| account.add(now, grown + unseen));
    }

    /// Counts the threads of silent nodes as lost.
    pub fn tick(&mut self, now: Duration) {
        if now >= self.next_silence_check {
            self.next_silence_check = now + CHECK_SILENCE_EVERY;
            let silent = self.nodes.iter().filter(|(_, node)| now >= node.silent_at);
            for session in Vec::from_iter(silent.map(|(&session, _)| session)) {
                self.write_off(now, session);
            }
        }
    }

    pub fn end_session(&mut self, now: Duration, session: SessionId) {
        self.write_off(now, session);
        self.nodes.remove(&session);
    }

    /// The job has no threads left. Returns its final times.
    pub fn end_job(&mut self, now: Duration, id: JobId) -> Option<Times> {
        let job = self.jobs.get(&id)?;
        let unseen = job.unseen(now, job.account.total(now).total_us(), Duration::ZERO);
        self.count(now, (id, job.tenant), Tally::default(), false);
        self.change(now, id, |account| account.add(now, unseen));
        self.jobs.remove(&id).map(|job| job.account.total(now))
    }

    pub fn forget_tenant(&mut self, tenant: TenantId) {
        self.tenants.remove(&tenant);
    }

    /// `None` unless the job has threads.
    pub fn total(&self, now: Duration, id: JobId) -> Option<Times> {
        Some(self.jobs.get(&id)?.account.total(now))
    }

    /// `None` unless the job has threads.
    pub fn of_job(&self, now: Duration, id: JobId) -> Option<ThreadTime> {
        Some(self.jobs.get(&id)?.account.show(now))
    }

    /// Since this leader took over.
    pub fn of_tenant(&self, now: Duration, tenant: TenantId) -> ThreadTime {
        self.tenants.get(&tenant).map(|it| it.show(now)).unwrap_or_default()
    }

    fn write_off(&mut self, now: Duration, session: SessionId) {
        let Some(node) = self.nodes.get_mut(&session) else { return };
        let silence = now.saturating_sub(node.heard_at);
        let more_us = silence.saturating_sub(replace(&mut node.written_off, silence)).as_micros();
        for (id, threads) in node.threads.clone() {
            let cpus = threads.saturating_mul(self.jobs.get(&id).map_or(1, |job| job.cpus));
            let lost = Times::of(State::Recovery, cpus.saturating_mul(more_us as u64));
            self.change(now, id, |account| account.add(now, lost));
        }
        self.set_spare(session, Spare::default());
    }

    fn set_spare(&mut self, session: SessionId, spare: Spare) {
        let Some(node) = self.nodes.get_mut(&session) else { return };
        let (before, sum) = (replace(&mut node.spare, spare), &mut self.spare);
        for (sum, before, now) in [
            (&mut sum.idle_millicpus, before.idle_millicpus, spare.idle_millicpus),
            (&mut sum.queued_millithreads, before.queued_millithreads, spare.queued_millithreads),
        ] {
            *sum = sum.wrapping_sub(before).wrapping_add(now);
        }
    }

    /// Makes the same change to a job's account and to its tenant's.
    fn change(&mut self, now: Duration, id: JobId, change: impl Fn(&mut Account)) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        change(&mut job.account);
        change(
            self.tenants.entry(job.tenant).or_insert_with(|| Account::new(now, Times::default())),
        );
    }
}

impl Job {
    fn new(now: Duration, tenant: TenantId, so_far: Times) -> Self {
        let mut lifetimes = Clock::default();
        lifetimes.add(so_far);
        Self {
            tenant,
            account: Account::new(now, so_far),
            absent: [(State::Start, 0), (State::Suspended, 0)],
            living: 0,
            cpus: 1,
            has_spawned: false,
            lifetimes,
            reported: BTreeMap::new(),
            is_inherited: false,
        }
    }

    /// The part of its threads' lives that nobody has timed, and that is too old to be in a report that has yet to come.
    fn unseen(&self, now: Duration, timed_us: u64, delay: Duration) -> Times {
        let due_us = timed_us.saturating_add(self.living * delay.as_micros() as u64);
        let unseen_us = self.lifetimes.read(now).total_us().saturating_sub(due_us);
        Times::of(self.birth_state(), unseen_us)
    }

    fn birth_state(&self) -> State {
        if self.has_spawned { State::Spawn } else { State::Start }
    }
}
