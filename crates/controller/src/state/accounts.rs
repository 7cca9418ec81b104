//! Counts what each job uses, adds it to its tenant's [usage](super::usage), and enforces time limits.
//!
//! Invariant: a job's account and its tenant's usage are saved together, and nodes report totals. So a new
//! leader counts nothing twice. It misses only what a node that died with the old one had used since the last save.

use super::usage::Timeline;
use super::{Scope, State};
use crate::records::{Key, Usage};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;
use tidewater_model::api::{STATUS_TIMED_OUT, UsageInfo};
use tidewater_model::units::Elapsed;
use tidewater_model::{Amount, Exit, JobId, SessionId, TenantId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::control::Spent;

const METER_EVERY: Duration = Duration::from_millis(100);
/// A job that has been given a node is in its reports within this time. Any more is not counted.
const REPORTED_WITHIN: Duration = Duration::from_millis(500);
/// A longer time between two meterings was the leader's own pause.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// A new leader saves time that counts against a limit this often, so that short terms add up too.
const FIRST_SAVES_EVERY: Duration = Duration::from_secs(1);
const SAVE_EVERY: Duration = Duration::from_secs(5);
/// Metering takes no more than this part of the leader's time.
const TIME_DIVISOR: u32 = 100;

#[derive(Default)]
pub(super) struct Accounts {
    pub usage: BTreeMap<TenantId, Timeline>,
    next_metering: Duration,
}

/// What a running job has used that its tenant's usage does not show yet.
#[derive(Default)]
pub(super) struct Unsaved {
    usage: Usage,
    /// The uptimes at which it was last metered, and saved.
    metered_at: Option<Duration>,
    saved_at: Option<Duration>,
    /// The part of its present wait for the cluster that has not been counted as running.
    held_up: Duration,
    /// Its running time at its last loss, and how far back that took it.
    last_loss: (Duration, Duration),
}

impl Unsaved {
    pub fn start(&mut self, uptime: Duration) {
        self.metered_at = Some(uptime);
    }

    fn elapse(&mut self, uptime: Duration) -> Duration {
        uptime - self.metered_at.replace(uptime).unwrap_or(uptime)
    }
}

impl State {
    pub(super) fn note_spent(&mut self, session: SessionId, id: JobId, spent: Spent) {
        let Some(job) = self.jobs.get_mut(&id).filter(|it| it.history.end.is_none()) else {
            return;
        };
        let (meter, sessions) = (&mut job.account.meter, &mut job.account.sessions);
        let at = sessions.binary_search_by_key(&session, |it| it.0).unwrap_or_else(|at| {
            sessions.insert(at, (session, Duration::ZERO));
            at
        });
        let more = spent.cpu.saturating_sub(sessions[at].1);
        sessions[at].1 += more;
        meter.cpu = meter.cpu.saturating_add(more);
        meter.peak_bytes = meter.peak_bytes.max(spent.peak_bytes);
        let computed = more.min(job.unsaved.held_up);
        job.unsaved.held_up -= computed;
        meter.running += computed;
        job.unsaved.usage.cpu_s += more.as_secs_f64();
    }

    /// The job's threads in this session are lost through no fault of its own. Losses that overlap count once.
    pub(super) fn note_undone_work(&mut self, id: JobId, seat: Seat) {
        let unsaved_for = self.unsaved_on(id, seat);
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (running, (last_at, last_lost)) = (job.account.meter.running, job.unsaved.last_loss);
        let lost = unsaved_for.min(running);
        let overlap = last_at.saturating_sub(running - lost).min(last_lost);
        if lost > overlap && job.submission.terms.time_limit.is_some() {
            job.account.undone = running.min(job.account.undone + lost - overlap);
            job.unsaved.last_loss = (running, lost);
            self.save_account(id);
        }
    }

    pub(super) fn meter_jobs(&mut self) {
        if self.now < self.accounts.next_metering {
            return;
        }
        let (began, loads, uptime) = (self.clock.now(), self.loads(|_| true), self.uptime);
        let (seen, held_up) = (self.jobs_seen_running(), self.held_up_jobs(&loads));
        let (mut to_save, mut overdue, mut sizes) = (Vec::new(), Vec::new(), Vec::new());
        for (id, tally) in self.directory.jobs() {
            let job = self.jobs.get_mut(&id).expect("a running job is on record");
            let elapsed = job.unsaved.elapse(uptime);
            let has_node = tally.living > tally.unplaced + tally.suspended;
            if has_node && !seen.contains(&id) {
                job.unsaved.start(uptime - elapsed.min(REPORTED_WITHIN));
            } else if has_node {
                let born = (tally.living - tally.unplaced - tally.suspended)
                    * job.submission.job.birth_bytes;
                let bytes = loads.get(&id).map_or(0, |load| load.memory_bytes).max(born);
                job.unsaved.usage.memory_gib_s +=
                    bytes as f64 / f64::from(1 << 30) * elapsed.as_secs_f64();
                let meter = &mut job.account.meter;
                if held_up.contains(&id) || elapsed > LONGEST_GAP {
                    job.unsaved.held_up += elapsed;
                } else {
                    meter.running += elapsed;
                    job.unsaved.held_up = Duration::ZERO;
                }
                meter.peak_bytes = meter.peak_bytes.max(bytes);
                let counted = meter.running.saturating_sub(job.account.undone);
                let limit = job.submission.terms.time_limit;
                overdue.extend(limit.filter(|&limit| counted > limit).map(|limit| (id, limit)));
            }
            sizes
                .extend(job.submission.job.task.map(|it| (it.array, job.account.meter.peak_bytes)));
            let is_early =
                job.submission.terms.time_limit.is_some() && self.now < self.led_since + SAVE_EVERY;
            let every = if is_early { FIRST_SAVES_EVERY } else { SAVE_EVERY };
            let is_due = uptime >= *job.unsaved.saved_at.get_or_insert(uptime) + every;
            to_save.extend((is_due && job.unsaved.usage != Usage::default()).then_some(id));
        }
        sizes
            .into_iter()
            .for_each(|(array, bytes)| self.note_task_size(array, Amount::bytes(bytes)));
        to_save.into_iter().for_each(|id| self.save_account(id));
        overdue.retain(|&(id, _)| self.may_run_on(id));
        for (id, limit) in overdue {
            let reason =
                Some(format!("it passed its time limit of {}; raise --time", Elapsed(limit)));
            self.directory.stop_job(id, Outcome::Failed(Exit { status: STATUS_TIMED_OUT, reason }));
        }
        let pause =
            ((self.clock.now() - began) * TIME_DIVISOR).clamp(METER_EVERY, 10 * METER_EVERY);
        self.accounts.next_metering = self.now + pause;
    }

    /// A thread whose node has fallen silent, or that is being restored, may not be running at all.
    fn jobs_seen_running(&self) -> BTreeSet<JobId> {
        let heard =
            self.members.nodes().filter(|node| self.now < node.heard_at() + node.lease() / 3);
        let loads = heard.flat_map(|node| &node.report().jobs);
        loads.filter(|load| load.threads > load.restoring_threads).map(|load| load.job).collect()
    }

    /// The job has ended, after it had threads.
    pub(super) fn close_account(&mut self, id: JobId) {
        let uptime = self.uptime;
        let job = self.job_mut(id);
        job.account.meter.running += job.unsaved.elapse(uptime).min(REPORTED_WITHIN);
        job.account.sessions = Vec::new();
        job.unsaved.usage.ended_jobs = 1;
        self.save_account(id);
    }

    fn save_account(&mut self, id: JobId) {
        let now = self.agreed_unix_s() as u64;
        let job = self.jobs.get_mut(&id).expect("the job is on record");
        job.unsaved.saved_at = Some(self.uptime);
        job.account.times = self.thread_times.total(self.now, id).unwrap_or(job.account.times);
        self.writes.put(Key::Account(id), &job.account);
        let tenant = job.submission.job.tenant;
        let timeline = self.accounts.usage.entry(tenant).or_default();
        for (at, total) in timeline.add(now, take(&mut job.unsaved.usage)) {
            match total {
                Some(total) => self.writes.put(Key::Usage(tenant, at), &total),
                None => self.writes.delete(Key::Usage(tenant, at)),
            }
        }
    }

    pub(super) fn forget_usage(&mut self, tenant: TenantId) {
        self.thread_times.forget_tenant(tenant);
        let timeline = self.accounts.usage.remove(&tenant).unwrap_or_default();
        timeline.times().for_each(|at| self.writes.delete(Key::Usage(tenant, at)));
    }

    /// Over the last `since`, or since each tenant was added.
    pub fn usage(&self, scope: Scope, since: Option<Duration>) -> Vec<UsageInfo> {
        self.sum_usage(scope, since, |unsaved| unsaved)
    }

    /// The same as of the last saves, so that no new leader shows less. A counter that fell would seem to have been reset.
    pub fn saved_usage(&self, scope: Scope) -> Vec<UsageInfo> {
        self.sum_usage(scope, None, |_| Usage::default())
    }

    fn sum_usage(
        &self,
        scope: Scope,
        since: Option<Duration>,
        count: fn(Usage) -> Usage,
    ) -> Vec<UsageInfo> {
        let from = since.map_or(0, |since| (self.agreed_unix_s() - since.as_secs_f64()) as u64);
        let saved = |id| self.accounts.usage.get(&id).map(|it| it.since(from)).unwrap_or_default();
        let visible = self.tenants.keys().filter(|&&id| scope.covers(id));
        let mut all = BTreeMap::from_iter(visible.map(|&id| (id, saved(id))));
        let running = self.directory.jobs().map(|(id, _)| id).chain(self.held_successes.jobs());
        for job in running.map(|id| &self.jobs[&id]) {
            let more = Usage { ended_jobs: 1, ..count(job.unsaved.usage) };
            all.entry(job.submission.job.tenant).and_modify(|sum| *sum += more);
        }
        let describe = |(id, usage): (TenantId, Usage)| UsageInfo {
            tenant: self.tenant_name(id),
            cpu_seconds: usage.cpu_s,
            memory_gib_seconds: usage.memory_gib_s,
            jobs: usage.ended_jobs,
        };
        all.into_iter().map(describe).collect()
    }
}
