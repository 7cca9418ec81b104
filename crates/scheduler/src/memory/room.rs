//! The cluster's memory as it will be once the suspensions that have been decided are over.
//!
//! A claim needs room twice: in the ledger's pool, and on one node. Beyond those a *margin* is kept free while
//! threads are on disk, so that small requests need wait for no suspension.

use super::Snapshot;
use super::victims::{Claimant, Ground};
use crate::parameters::{USABLE_MEMORY, WIDTH};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId, TenantId, ThreadId};
use tidewater_protocol::ledger::WORKER_BYTES;

const MARGIN_DIVISOR: u64 = 32;
/// One plan weighs about so many groups as victims. Claims that it does not get to are left to the next.
const MOST_WEIGHED: usize = 200_000;

pub(super) struct Room<'a> {
    snapshot: &'a Snapshot,
    margin_bytes: i64,
    groups_at: Vec<Vec<usize>>,
    groups_of: BTreeMap<JobId, Vec<usize>>,
    /// Every claim would fit in the pool.
    do_all_fit: bool,
    weighed: usize,

    /// All that has been decided. The other fields follow from it.
    changes: Vec<Change>,
    pool_bytes: i64,
    free_bytes: Vec<i64>,
    /// The same two, without what suspensions have yet to free.
    vacant_pool_bytes: i64,
    vacant_bytes: Vec<i64>,
    /// The open nodes' free memory, less what the pool leaves for moves. Unlike the pool, it counts overhead.
    unused_bytes: i64,
    resident_bytes: BTreeMap<TenantId, i64>,
    /// How many threads of each group could still be suspended.
    threads: Vec<u64>,
}

#[derive(Clone, Copy)]
enum Change {
    /// With no ground, they are only to go to another node.
    Suspend {
        group: usize,
        threads: u64,
        by: JobId,
        ground: Option<Ground>,
    },
    /// One thread of the group has a claim that is met, and must stay.
    Spare {
        group: usize,
    },
    Occupy {
        node: usize,
        bytes: u64,
    },
    Take {
        tenant: TenantId,
        bytes: u64,
    },
}

impl<'a> Room<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        let Snapshot { nodes, jobs, groups, .. } = snapshot;
        let free_bytes =
            Vec::from_iter(nodes.iter().map(|it| it.free_bytes + it.suspending_bytes as i64));
        let open = nodes.iter().zip(&free_bytes).filter(|(node, _)| node.is_open);
        let used_bytes: i64 = open.map(|(node, free)| node.memory_bytes as i64 - free).sum();
        let suspending_bytes: u64 = nodes.iter().map(|node| node.suspending_bytes).sum();
        let pool_bytes = snapshot.free_bytes + suspending_bytes as i64;
        let largest_bytes = nodes.iter().map(|node| node.memory_bytes).max().unwrap_or(0);
        let mut room = Self {
            snapshot,
            margin_bytes: (snapshot.pool_bytes / MARGIN_DIVISOR).min(largest_bytes) as i64,
            groups_at: vec![Vec::new(); nodes.len()],
            groups_of: BTreeMap::new(),
            do_all_fit: jobs.values().map(|job| job.wanted_bytes() as i64).sum::<i64>()
                <= pool_bytes,
            weighed: 0,
            changes: Vec::new(),
            pool_bytes,
            free_bytes,
            vacant_pool_bytes: snapshot.free_bytes,
            vacant_bytes: nodes.iter().map(|node| node.free_bytes).collect(),
            unused_bytes: snapshot.pool_bytes as i64 - used_bytes,
            resident_bytes: BTreeMap::new(),
            threads: groups.iter().map(|group| group.threads).collect(),
        };
        for job in jobs.values() {
            *room.resident_bytes.entry(job.tenant).or_default() +=
                (job.resident_bytes + job.worker_bytes) as i64;
        }
        for (index, group) in groups.iter().enumerate() {
            room.groups_at[group.node].push(index);
            room.groups_of.entry(group.job).or_default().push(index);
        }
        room
    }

    /// Keeps what `decide` does only if it succeeds.
    pub fn attempt(&mut self, decide: impl FnOnce(&mut Self) -> bool) -> bool {
        let before = self.changes.len();
        let has_succeeded = decide(self);
        if !has_succeeded {
            self.changes.split_off(before).into_iter().for_each(|change| self.count(change, -1));
        }
        has_succeeded
    }

    /// Takes memory from the pool, and has threads suspended if that is short.
    pub fn take(&mut self, claimant: &Claimant, bytes: u64) -> bool {
        self.change(Change::Take { tenant: claimant.job.tenant, bytes });
        self.suspend_while(claimant, None, |room| -room.pool_bytes)
    }

    pub fn occupy(&mut self, node: usize, bytes: u64) {
        self.change(Change::Occupy { node, bytes });
    }

    /// Keeps a thread that waits on this node from being suspended.
    pub fn spare(&mut self, job: JobId, at: usize, thread: Option<(ThreadId, u64)>) {
        let Some((thread, _)) = thread else { return };
        let find = |thread| {
            let is_it = |it: &super::Group| it.job == job && it.thread == thread;
            self.groups_at[at].iter().copied().find(|&group| is_it(&self.snapshot.groups[group]))
        };
        if let Some(group) = find(Some(thread)).or(find(None)).filter(|&it| self.threads[it] > 0) {
            self.change(Change::Spare { group });
        }
    }

    /// Has threads suspended until the node has so much free.
    pub fn clear(&mut self, claimant: &Claimant, at: usize, bytes: u64) -> bool {
        let lack = |room: &Self| bytes as i64 - room.free_bytes[at];
        claimant.may_relocate && self.relocate_while(claimant, at, lack)
            || self.suspend_while(claimant, Some(at), lack)
    }

    /// Gives a thread a node: for choice one of those `near`, and otherwise where the least must be suspended.
    pub fn house(&mut self, claimant: &Claimant, bytes: u64, near: &[usize]) -> Option<usize> {
        let Snapshot { nodes, .. } = self.snapshot;
        let is_roomy = |&at: &usize| {
            let spare_bytes = (1.0 - USABLE_MEMORY) * nodes[at].memory_bytes as f64;
            self.snapshot.takes(claimant.job, at) && self.has_free(at, bytes + spare_bytes as u64)
        };
        let near = near.iter().copied().filter(is_roomy).max_by_key(|&at| self.free_bytes[at]);
        let at = near.or_else(|| self.roomiest(claimant, bytes)).or_else(|| {
            let could = |&at: &usize| {
                self.snapshot.takes(claimant.job, at) && nodes[at].memory_bytes >= bytes
            };
            let mut choices = Vec::from_iter((0..nodes.len()).filter(could));
            choices.sort_by_cached_key(|&at| (claimant.lot(at), Reverse(self.free_bytes[at])));
            choices.into_iter().find(|&at| self.attempt(|room| room.clear(claimant, at, bytes)))
        })?;
        self.occupy(at, bytes);
        Some(at)
    }

    /// Gives nodes to so many like threads.
    pub fn house_all(&mut self, claimant: &Claimant, mut threads: u64, each_bytes: u64) -> bool {
        while threads > 0 {
            let Some(at) = self.house(claimant, each_bytes, &[]) else { return false };
            let more = (self.free_bytes[at].max(0) as u64 / each_bytes.max(1)).min(threads - 1);
            self.occupy(at, more * each_bytes);
            threads -= 1 + more;
        }
        true
    }

    /// The job is to have threads on these nodes, so later claims cannot have what its new workers will take.
    pub fn start_workers(&mut self, job: JobId, nodes: BTreeSet<usize>) {
        for at in nodes {
            if self.groups_at[at].iter().all(|&it| self.snapshot.groups[it].job != job) {
                self.occupy(at, WORKER_BYTES);
            }
        }
    }

    /// The node with the most free memory, if that is enough.
    pub fn roomiest(&self, claimant: &Claimant, bytes: u64) -> Option<usize> {
        self.roomiest_of(|at| self.snapshot.takes(claimant.job, at), bytes)
    }

    /// Whether a thread of this size that has been resumed leaves the margin free, or need not.
    pub fn keep_margin(&mut self, claimant: &Claimant, bytes: u64) -> bool {
        let margin_bytes = self.margin_bytes;
        let lack = |room: &Self| {
            let has_little = room.resident_bytes[&claimant.job.tenant] <= 2 * margin_bytes;
            if has_little { 0 } else { margin_bytes - room.slack_bytes() }
        };
        self.do_all_fit || bytes as i64 > margin_bytes || self.suspend_while(claimant, None, lack)
    }

    /// An owner that has had to take memory back is likely to want more. Only small threads make way for that.
    pub fn widen_margin(&mut self, owner: &Claimant) {
        while !self.do_all_fit
            && self.pool_bytes < self.margin_bytes
            && let lack_bytes = (self.margin_bytes - self.pool_bytes) as u64
            && let Some((group, Ground::Weight)) = self.best_victim(owner, None, lack_bytes)
            && self.cost_bytes(group) <= self.margin_bytes as u64
        {
            self.suspend(owner, group, Ground::Weight, lack_bytes.div_ceil(WIDTH as u64));
        }
    }

    /// Whether the nodes have so much free between them, beyond the margin.
    pub fn can_spare(&self, bytes: u64) -> bool {
        self.slack_bytes() >= bytes as i64 + i64::from(!self.do_all_fit) * self.margin_bytes
    }

    pub fn pool_has(&self, bytes: u64) -> bool {
        self.pool_bytes >= bytes as i64
    }

    /// Whether to make so much room on a node would free far more.
    pub fn would_waste(&mut self, claimant: &Claimant, at: usize, bytes: u64) -> bool {
        let (mut would, most_bytes) = (false, bytes + 2 * self.margin_bytes as u64);
        self.attempt(|room| {
            would = !room.has_free(at, bytes)
                && room.clear(claimant, at, bytes)
                && room.has_free(at, most_bytes);
            false
        });
        would
    }

    /// Whether a thread is small, and leaves twice the margin free.
    pub fn has_plenty_for(&self, bytes: u64) -> bool {
        bytes as i64 <= self.margin_bytes.min(self.slack_bytes() - 2 * self.margin_bytes)
    }

    /// What could be granted with every node left room for moves.
    fn slack_bytes(&self) -> i64 {
        self.pool_bytes.min(self.unused_bytes)
    }

    pub fn has_free(&self, at: usize, bytes: u64) -> bool {
        self.free_bytes[at] >= bytes as i64
    }

    /// Whether all that has been given out so far, of the pool and of these nodes, is free already.
    pub fn is_vacant(&self, nodes: &[usize]) -> bool {
        self.vacant_pool_bytes >= 0 && nodes.iter().all(|&at| self.vacant_bytes[at] >= 0)
    }

    pub fn resident_bytes(&self, tenant: TenantId) -> u64 {
        self.resident_bytes[&tenant].max(0) as u64
    }

    /// How many of the group could still be suspended.
    pub fn threads_of(&self, group: usize) -> u64 {
        self.threads[group]
    }

    pub fn id_of(&self, at: usize) -> NodeId {
        self.snapshot.nodes[at].id
    }

    pub fn is_out_of_searches(&self) -> bool {
        self.weighed > MOST_WEIGHED
    }

    /// How many threads of each group are to be suspended.
    pub fn suspended(&self) -> Vec<(usize, u64)> {
        let mut counts = BTreeMap::new();
        for (group, threads, ..) in self.suspensions() {
            *counts.entry(group).or_default() += threads;
        }
        counts.into_iter().collect()
    }

    /// The jobs that are to have threads suspended for others' sake.
    pub fn given_way(&self) -> Vec<(JobId, Option<Ground>)> {
        let victim = |(group, _, by, ground): (usize, _, _, _)| {
            let job = self.snapshot.groups[group].job;
            (job != by).then_some((job, ground))
        };
        self.suspensions().filter_map(victim).collect()
    }

    /// The groups that are to make way for this job's turn.
    pub fn displaced_by(&self, job: JobId) -> Vec<&'a super::Group> {
        let own = self.suspensions().filter(|it| (it.2, it.3) == (job, Some(Ground::Lag)));
        own.map(|(group, ..)| &self.snapshot.groups[group]).collect()
    }

    /// The first job that has had threads suspended by weight.
    pub fn first_owner(&self) -> Option<JobId> {
        self.suspensions()
            .find_map(|(.., by, ground)| (ground == Some(Ground::Weight)).then_some(by))
    }

    fn suspensions(&self) -> impl Iterator<Item = (usize, u64, JobId, Option<Ground>)> {
        self.changes.iter().filter_map(|change| match *change {
            Change::Suspend { group, threads, by, ground } => Some((group, threads, by, ground)),
            _ => None,
        })
    }

    /// Has threads suspended, on one node or on any, until nothing is lacking. Returns whether that came about.
    fn suspend_while(
        &mut self,
        claimant: &Claimant,
        at: Option<usize>,
        lack: impl Fn(&Self) -> i64,
    ) -> bool {
        let mut choices = Vec::new();
        while let lack_bytes @ 1.. = lack(self).max(0) as u64 {
            let Some((group, ground)) = self.best_victim(claimant, at, lack_bytes) else {
                return false;
            };
            // Many nodes write their checkpoints sooner than one.
            let parts = if at.is_some() { 1 } else { WIDTH as u64 };
            let before = self.changes.len();
            self.suspend(claimant, group, ground, lack_bytes.div_ceil(parts));
            choices.push(before..self.changes.len());
        }
        // The last may free so much that earlier ones are not needed.
        for choice in choices.into_iter().rev().skip(1) {
            choice.clone().for_each(|at| self.count(self.changes[at], -1));
            match lack(self) > 0 {
                true => choice.for_each(|at| self.count(self.changes[at], 1)),
                false => _ = self.changes.drain(choice),
            }
        }
        true
    }

    /// Prefers the tenant that has most for its weight, then to free no more than is lacking, then to leave the
    /// tenant's other jobs whole, and then the fullest node. There the largest thread goes first, which leaves most to use CPU.
    fn best_victim(
        &mut self,
        claimant: &Claimant,
        at: Option<usize>,
        lack_bytes: u64,
    ) -> Option<(usize, Ground)> {
        if self.is_out_of_searches() {
            return None;
        }
        let nodes = at.map_or(0..self.groups_at.len(), |at| at..at + 1);
        self.weighed += at.map_or(self.threads.len(), |at| self.groups_at[at].len());
        let groups = self.groups_at[nodes].iter().flatten().filter(|&&it| self.threads[it] > 0);
        let ranked = groups.filter_map(|&index| {
            let group = &self.snapshot.groups[index];
            let (ground, job) = (claimant.ground(self, group)?, &self.snapshot.jobs[&group.job]);
            let level = Reverse(claimant.surplus(self, job, ground).to_bits());
            let waste_bytes =
                self.cost_bytes(index).saturating_sub(lack_bytes + self.margin_bytes as u64);
            let is_whole = job.suspended_bytes == 0 && !job.is_suspending;
            // A turn goes to the claimant's whole job before its own threads take turns.
            let is_last_resort = group.job == claimant.id;
            let rank =
                (ground, level, is_last_resort, waste_bytes, is_whole, !group.is_idle, group.job);
            Some((
                rank,
                claimant.lot(index),
                self.free_bytes[group.node],
                Reverse(group.each_bytes),
                index,
            ))
        });
        ranked.min().map(|((ground, ..), .., index)| (index, ground))
    }

    /// The least that suspending any of the group frees.
    fn cost_bytes(&self, index: usize) -> u64 {
        let group = &self.snapshot.groups[index];
        let job = &self.snapshot.jobs[&group.job];
        if job.is_coupled { job.resident_bytes } else { group.each_bytes }
    }

    /// At least one thread, and enough to free so much if the ground allows.
    pub fn suspend(&mut self, claimant: &Claimant, index: usize, ground: Ground, mut bytes: u64) {
        let group = &self.snapshot.groups[index];
        let job = &self.snapshot.jobs[&group.job];
        if ground == Ground::Weight {
            bytes = bytes.min(claimant.excess_bytes(self, job));
        }
        let parts = match job.is_coupled {
            true => self.groups_of[&group.job].iter().map(|&it| (it, self.threads[it])).collect(),
            false => {
                vec![(index, bytes.div_ceil(group.each_bytes.max(1)).clamp(1, self.threads[index]))]
            }
        };
        for (group, threads) in parts {
            self.change(Change::Suspend { group, threads, by: claimant.id, ground: Some(ground) });
        }
    }

    /// Has threads suspended for which other nodes have room, the largest first.
    fn relocate_while(
        &mut self,
        claimant: &Claimant,
        at: usize,
        lack: impl Fn(&Self) -> i64,
    ) -> bool {
        let Snapshot { groups, jobs, .. } = self.snapshot;
        let mut choices = self.groups_at[at].clone();
        choices.retain(|&it| claimant.may_touch(&groups[it]) && !jobs[&groups[it].job].is_coupled);
        choices.sort_by_key(|&it| Reverse(groups[it].each_bytes));
        for group in choices {
            let (job, bytes) = (&jobs[&groups[group].job], groups[group].each_bytes);
            while lack(self) > 0
                && self.threads[group] > 0
                && !self.is_out_of_searches()
                && let Some(to) =
                    self.roomiest_of(|to| to != at && self.snapshot.takes(job, to), bytes)
            {
                self.weighed += self.groups_at.len();
                self.change(Change::Suspend { group, threads: 1, by: claimant.id, ground: None });
                self.change(Change::Take { tenant: job.tenant, bytes });
                self.occupy(to, bytes);
            }
        }
        lack(self) <= 0
    }

    fn roomiest_of(&self, will_do: impl Fn(usize) -> bool, bytes: u64) -> Option<usize> {
        let nodes =
            (0..self.free_bytes.len()).filter(|&at| self.has_free(at, bytes) && will_do(at));
        nodes.max_by_key(|&at| self.free_bytes[at])
    }

    fn change(&mut self, change: Change) {
        self.changes.push(change);
        self.count(change, 1);
    }

    fn count(&mut self, change: Change, sign: i64) {
        match change {
            Change::Suspend { group: index, threads, .. } => {
                let group = &self.snapshot.groups[index];
                let bytes = sign * (threads * group.each_bytes) as i64;
                self.threads[index] = self.threads[index].strict_add_signed(-sign * threads as i64);
                let worker_bytes = sign * (threads * group.worker_bytes) as i64;
                let tenant = self.snapshot.jobs[&group.job].tenant;
                self.count_on_node(group.node, -bytes - worker_bytes);
                self.count_in_pool(tenant, -bytes);
                *self.resident_bytes.entry(tenant).or_default() -= worker_bytes;
            }
            Change::Spare { group } => {
                self.threads[group] = self.threads[group].strict_add_signed(-sign)
            }
            Change::Occupy { node, bytes } => {
                self.vacant_bytes[node] -= sign * bytes as i64;
                self.count_on_node(node, sign * bytes as i64);
            }
            Change::Take { tenant, bytes } => {
                self.vacant_pool_bytes -= sign * bytes as i64;
                self.count_in_pool(tenant, sign * bytes as i64);
            }
        }
    }

    fn count_on_node(&mut self, at: usize, bytes: i64) {
        self.free_bytes[at] -= bytes;
        self.unused_bytes -= i64::from(self.snapshot.nodes[at].is_open) * bytes;
    }

    fn count_in_pool(&mut self, tenant: TenantId, bytes: i64) {
        self.pool_bytes -= bytes;
        *self.resident_bytes.entry(tenant).or_default() += bytes;
    }
}
