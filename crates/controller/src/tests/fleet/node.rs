//! A stand-in for a node. It runs nothing, and carries out at once whatever it is told.

use super::{Load, THREAD_BYTES};
use crate::tests::sync_of;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;
use tidewater_model::{Epoch, JobId, NodeId, NodeSpec, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::entry::{Entry, Holder, Op, Seat};
use tidewater_protocol::lineage::Position;
use tidewater_protocol::wire::control::{
    Activity, Advice, Heartbeat, JobLoad, Report, Spent, Sync, Turn,
};

/// Each job's threads on a node have their checkpoints on so many others.
const HOLDERS: u64 = 4;

pub struct Node {
    pub spec: NodeSpec,
    pub seat: Seat,
    pub is_silent: bool,
    pub reported_at: Duration,
    pub threads: BTreeMap<JobId, BTreeMap<ThreadId, Epoch>>,
    pub ops: Vec<(ThreadKey, Epoch, Op)>,
    seen: Position,
    turn: u64,
    sequence: u64,
    members_version: u64,
    used: BTreeMap<TenantId, Duration>,
    spent: BTreeMap<JobId, Duration>,
    orders_done: Vec<u64>,
}

/// What a thread's new entry has meant for a node.
pub enum News {
    Arrived,
    Left,
}

impl Node {
    pub fn new(spec: NodeSpec, seat: Seat, seen: Position, reported_at: Duration) -> Self {
        Self {
            spec,
            seat,
            is_silent: false,
            reported_at,
            threads: BTreeMap::new(),
            ops: Vec::new(),
            seen,
            turn: 0,
            sequence: 0,
            members_version: 0,
            used: BTreeMap::new(),
            spent: BTreeMap::new(),
            orders_done: Vec::new(),
        }
    }

    pub fn as_holder(&self) -> Holder {
        Holder { node: self.seat.node, disk: self.spec.disk, boot: self.spec.boot }
    }

    /// Its busy threads share its CPUs equally. The cluster has so many `nodes`.
    pub fn heartbeat(
        &mut self,
        now: Duration,
        loads: &BTreeMap<JobId, Load>,
        nodes: u64,
    ) -> Heartbeat {
        let passed = now.saturating_sub(replace(&mut self.reported_at, now));
        let busy = self.threads.iter().filter(|(job, _)| loads[job].is_busy);
        let busy: usize = busy.map(|(_, threads)| threads.len()).sum();
        let cpus_each = (self.spec.cpus / busy.max(1) as f64).min(1.0);
        let mut report = Report::default();
        for (&job, threads) in &self.threads {
            let (load, threads) = (loads[&job], threads.len() as u64);
            let runnable = if load.is_busy { threads as f64 } else { 0.0 };
            let (cpus, memory_bytes) = (runnable * cpus_each, threads * THREAD_BYTES);
            *self.used.entry(load.tenant).or_default() += passed.mul_f64(cpus);
            let cpu = self.spent.entry(job).or_default();
            *cpu += passed.mul_f64(cpus);
            let holders = threads.min(HOLDERS);
            let neighbour = |nth| NodeId(((u64::from(self.seat.node.0) + nth) % nodes + 1) as _);
            report.memory.used_bytes += memory_bytes;
            report.jobs.push(JobLoad {
                job,
                threads,
                runnable,
                memory_bytes,
                largest_thread_bytes: THREAD_BYTES,
                turned_ago: now.saturating_sub(load.due_at),
                spent: Spent { cpu: *cpu, peak_bytes: memory_bytes, ..Spent::default() },
                activity: Activity { cpus, runnable, busy: runnable.min(1.0), waits_per_s: 0.0 },
                warm: (0..holders).map(|nth| (neighbour(nth), threads / holders)).collect(),
                ..JobLoad::default()
            });
        }
        report.cpu.used = self.used.iter().map(|(&tenant, &time)| (tenant, time)).collect();
        report.transfers.orders_done = self.orders_done.clone();
        report.memory.synced = self.sequence;
        self.turn += 1;
        Heartbeat {
            seat: self.seat,
            boot: self.spec.boot,
            seen: self.seen,
            turn: Turn { number: self.turn, advised: self.turn, is_urgent: false },
            wall_clock: Default::default(),
            members_version: self.members_version,
            report,
            also_jobs: Vec::new(),
        }
    }

    /// Returns its new orders: whose threads to move, where, and how many.
    pub fn follow(&mut self, advice: Advice) -> Vec<(JobId, NodeId, u64)> {
        self.members_version = advice.members_version;
        let Some(orders) = advice.transfers.map(|it| it.orders) else { return Vec::new() };
        let old = replace(&mut self.orders_done, orders.iter().map(|it| it.id).collect());
        let new = orders.iter().filter(|it| !old.contains(&it.id));
        new.map(|it| (it.job, it.to, it.threads)).collect()
    }

    /// Returns how many it has begun to move.
    pub fn begin_moves(&mut self, job: JobId, to: Seat, most: u64) -> u64 {
        let busy = BTreeSet::from_iter(self.ops.iter().map(|(key, ..)| *key));
        let threads = self.threads.get(&job).into_iter().flatten();
        let ops =
            threads.map(|(&thread, &epoch)| (ThreadKey { job, thread }, epoch, Op::Intend { to }));
        let before = self.ops.len();
        self.ops.extend(ops.filter(|(key, ..)| !busy.contains(key)).take(most as usize));
        (self.ops.len() - before) as u64
    }

    pub fn sync(&mut self) -> Sync {
        self.sequence += 1;
        let hosted = self.threads.keys().copied().collect();
        Sync { sequence: self.sequence, hosted, ..sync_of(self.seat, take(&mut self.ops)) }
    }

    /// A thread that comes without a checkpoint saves one on `holders`, if any are given.
    pub fn learn(
        &mut self,
        key: ThreadKey,
        entry: Option<Entry>,
        holders: Option<[Holder; 2]>,
    ) -> Option<News> {
        match entry {
            Some(entry) if entry.intent == Some(self.seat) => {
                self.ops.push((key, entry.epoch, Op::Commit));
                None
            }
            Some(entry) if entry.owner == Some(self.seat) && !entry.exited => {
                if self
                    .threads
                    .entry(key.job)
                    .or_default()
                    .insert(key.thread, entry.epoch)
                    .is_some()
                {
                    return None;
                }
                self.ops.extend(entry.restoring.then_some((key, entry.epoch, Op::Restored)));
                if let Some(holders) = holders.filter(|_| entry.holders.is_empty()) {
                    self.ops.push((
                        key,
                        entry.epoch,
                        Op::Hold { version: 0, holders: holders.into() },
                    ));
                }
                Some(News::Arrived)
            }
            _ => {
                let threads = self.threads.get_mut(&key.job)?;
                threads.remove(&key.thread)?;
                if threads.is_empty() {
                    self.threads.remove(&key.job);
                }
                Some(News::Left)
            }
        }
    }
}
