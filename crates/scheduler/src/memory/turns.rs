//! Gives turns in memory to a tenant whose job needs more than its share, and so cannot run at all within it.
//!
//! A tenant is *starved* while it waits for memory and has the use of less than half its part of the cluster. The
//! time for which it has been is its *lag*. That buys a turn, in which it may displace tenants that are within their shares.
//! The price of a second of it is the ratio of their weights, and more if it takes more of the cluster than they have.
//! So tenants that exclude one another have the cluster by their weights, and a small one is seldom disturbed.
//!
//! Invariants:
//! - A turn is paid for before it begins. Both it and the wait for it last long enough to pay for the swap.
//! - Those who paid cannot cut it short. A tenant that comes later can.
//! - Nothing happens while no tenant is starved.

use super::victims::SWAPPED_BYTES_PER_S;
use super::{Group, Job, Snapshot};
use crate::parameters::{HORIZON_S, TOLERANCE, ratio};
use std::collections::BTreeMap;
use tidewater_model::{JobId, TenantId};

/// What a swap takes however few bytes it has: a checkpoint's round trips, and a worker's start.
const LEAST_SWAP_S: f64 = 0.5;
const ASLEEP_CPUS: f64 = 0.001;

#[derive(Debug, Default)]
pub(super) struct Turns {
    now_s: f64,
    accounts: BTreeMap<TenantId, Account>,
    parts: BTreeMap<TenantId, Parts>,
}

#[derive(Debug, Default)]
struct Account {
    lag_s: f64,
    is_starved: bool,
    starved_at_s: f64,
    turn: Option<Turn>,
}

#[derive(Debug)]
struct Turn {
    job: JobId,
    began_s: f64,
    /// It begins again for as long as room is being made for the job's threads on disk.
    is_loading: bool,
    /// How long it lasts against each other tenant.
    lengths_s: BTreeMap<TenantId, f64>,
}

/// One tenant's parts of the cluster's CPUs and memory.
#[derive(Clone, Copy, Debug, Default)]
struct Parts {
    weight: f64,
    cpu: f64,
    /// What it has or waits for, and what it has for jobs that can use it.
    memory: f64,
    useful_memory: f64,
    waits: bool,
}

impl Turns {
    pub fn follow(&mut self, snapshot: &Snapshot) {
        let elapsed_s = snapshot.now_s - std::mem::replace(&mut self.now_s, snapshot.now_s);
        let of_pool = |bytes: u64| ratio(bytes as f64, snapshot.pool_bytes as f64);
        self.parts.clear();
        for job in snapshot.jobs.values() {
            let parts = self.parts.entry(job.tenant).or_default();
            let held = of_pool(job.resident_bytes + job.worker_bytes);
            parts.weight = job.weight;
            parts.cpu += ratio(job.used_cpus, snapshot.cpus);
            parts.memory += held + of_pool(job.wanted_bytes());
            parts.useful_memory += if job.is_held_up() { 0.0 } else { held };
            parts.waits |= job.waits_on_disk() || !job.shortages.is_empty();
        }
        for account in self.accounts.values_mut() {
            // Its first wait is half as long, so that it is ahead as often as it is behind.
            let rate = if account.turn.is_some() { 1.0 } else { 2.0 };
            let rate = if std::mem::take(&mut account.is_starved) { rate } else { -1.0 };
            account.lag_s = (account.lag_s + rate * elapsed_s).max(0.0);
        }
        let weights: f64 = self.parts.values().map(|it| it.weight).sum();
        for (&tenant, it) in self.parts.iter().filter(|(_, it)| it.waits) {
            if it.cpu.max(it.useful_memory) < it.weight / weights / 2.0 {
                let account = self.accounts.entry(tenant).or_default();
                (account.is_starved, account.starved_at_s) = (true, self.now_s);
            }
        }
        self.accounts.retain(|tenant, it| it.lag_s > 0.0 || self.parts.contains_key(tenant));
    }

    /// Nothing waits for memory. Lags and turns outlast that, since a queue asks only now and then.
    pub fn rest(&mut self) {
        self.accounts.values_mut().for_each(|account| account.is_starved = false);
    }

    pub fn lag_s(&self, tenant: TenantId) -> f64 {
        self.accounts.get(&tenant).map_or(0.0, |it| it.lag_s)
    }

    pub fn is_starved(&self, tenant: TenantId) -> bool {
        self.accounts.get(&tenant).is_some_and(|it| it.is_starved)
    }

    /// For how long the tenant has had the use of its memory.
    pub fn served_s(&self, tenant: TenantId) -> f64 {
        self.now_s - self.accounts.get(&tenant).map_or(0.0, |it| it.starved_at_s)
    }

    /// Whether it is this job's turn, and room is still being made for it.
    pub fn is_loading(&self, id: JobId, job: &Job) -> bool {
        self.turn(id, job).is_some_and(|turn| turn.is_loading)
    }

    /// Whether it is this job's turn, as far as another tenant is concerned.
    pub fn is_turn_of(&self, id: JobId, job: &Job, rival: TenantId) -> bool {
        let ends_s = |turn: &Turn| Some(turn.began_s + turn.lengths_s.get(&rival)?);
        self.turn(id, job).and_then(ends_s).is_some_and(|ends_s| self.now_s < ends_s)
    }

    /// Whether the job has a turn against the group's tenant, or the lag for one.
    pub fn may_displace(&self, snapshot: &Snapshot, id: JobId, group: &Group) -> bool {
        let (job, victim) = (&snapshot.jobs[&id], snapshot.jobs[&group.job].tenant);
        let paid_s = || self.lag_s(job.tenant) * self.rate(snapshot, job, victim).min(1.0);
        self.is_turn_of(id, job, victim)
            || self.is_starved(job.tenant) && paid_s() >= shortest_s(snapshot, job, group)
    }

    /// Whether the job could displace anybody at all.
    pub fn is_due(&self, snapshot: &Snapshot, id: JobId, job: &Job) -> bool {
        let is_paid = self.lag_s(job.tenant) >= paying_for(swapped_bytes(snapshot, job));
        let is_on = |turn: &Turn| turn.lengths_s.values().any(|it| self.now_s < turn.began_s + it);
        self.is_starved(job.tenant) && is_paid || self.turn(id, job).is_some_and(is_on)
    }

    /// These groups are to make way for the job. Unless its turn covers that, a new one begins.
    pub fn begin(&mut self, snapshot: &Snapshot, id: JobId, victims: &[&Group]) {
        let job = &snapshot.jobs[&id];
        if victims.iter().all(|it| self.is_turn_of(id, job, snapshot.jobs[&it.job].tenant)) {
            return;
        }
        let least_s = victims.iter().map(|it| shortest_s(snapshot, job, it)).fold(0.0, f64::max);
        let length_s = |rival| {
            let rate = self.rate(snapshot, job, rival);
            let paid_s = (self.lag_s(job.tenant) * rate).min(least_s * rate.max(1.0));
            // A sleeper lacks no CPU on disk. But nobody sees it wake there, so it must come back.
            let Parts { weight, cpu, waits, .. } = self.parts[&rival];
            let is_asleep = !waits && cpu * snapshot.cpus < ASLEEP_CPUS && paid_s >= least_s;
            paid_s.max(f64::from(is_asleep) * HORIZON_S * ratio(job.weight, weight).min(1.0))
        };
        let rivals = self.parts.keys().filter(|&&it| it != job.tenant);
        let lengths_s = rivals.map(|&it| (it, length_s(it))).collect();
        let account = self.accounts.entry(job.tenant).or_default();
        let is_loading = job.waits_on_disk();
        account.turn = Some(Turn { job: id, began_s: self.now_s, is_loading, lengths_s });
        account.lag_s = 0.0;
    }

    /// `is_awaited` says of a job whether suspensions are about to make room for its threads.
    pub fn note_loading(&mut self, is_awaited: impl Fn(JobId) -> bool) {
        for Account { turn, lag_s, .. } in self.accounts.values_mut() {
            if let Some(turn) = turn.as_mut().filter(|it| it.is_loading) {
                (turn.began_s, turn.is_loading, *lag_s) = (self.now_s, is_awaited(turn.job), 0.0);
            }
        }
    }

    fn turn(&self, id: JobId, job: &Job) -> Option<&Turn> {
        self.accounts.get(&job.tenant)?.turn.as_ref().filter(|turn| turn.job == id)
    }

    /// The seconds of a turn against this rival that a second of lag buys.
    fn rate(&self, snapshot: &Snapshot, job: &Job, rival: TenantId) -> f64 {
        let (own, rival) = (self.parts[&job.tenant], self.parts[&rival]);
        let needed = ratio(needed_bytes(job) as f64, snapshot.pool_bytes as f64);
        let taken = own.useful_memory + needed;
        ratio(own.weight, rival.weight) * ratio(rival.cpu.max(rival.memory), taken).min(1.0)
    }
}

/// The least that the job can run in.
fn needed_bytes(job: &Job) -> u64 {
    match job.suspended.first() {
        Some(thread) if !job.is_coupled && !job.is_held_up() => thread.bytes,
        _ => job.resident_bytes + job.wanted_bytes(),
    }
}

/// The most that one node would load for it.
fn swapped_bytes(snapshot: &Snapshot, job: &Job) -> u64 {
    let requests = job.shortages.iter().map(|(_, it)| it.bytes);
    let largest = requests.chain(job.suspended.first().map(|it| it.bytes)).max().unwrap_or(0);
    largest.max(needed_bytes(job) / snapshot.nodes.len().max(1) as u64)
}

/// The shortest turn that pays for swapping the job in and the group out.
fn shortest_s(snapshot: &Snapshot, job: &Job, group: &Group) -> f64 {
    let victim = &snapshot.jobs[&group.job];
    let whole_bytes = u64::from(victim.is_coupled) * victim.resident_bytes;
    let out_bytes = group.each_bytes.max(whole_bytes / snapshot.nodes.len() as u64);
    paying_for(swapped_bytes(snapshot, job).max(out_bytes))
}

fn paying_for(bytes: u64) -> f64 {
    (LEAST_SWAP_S + bytes as f64 / SWAPPED_BYTES_PER_S) / TOLERANCE
}
