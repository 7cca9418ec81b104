//! Suspends and resumes threads: for their users, and as [`MemoryShares`] decides.
//!
//! Invariant: every plan counts the orders of the last, whether or not the nodes' reports show them yet.
//! Otherwise memory would be freed twice for one request, or be given out twice.

mod detour;
mod giving_way;
mod peers;
mod remains;
mod snapshot;
mod waits;

pub(super) use waits::describe;

use super::State;
use crate::error::{Error, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, JobRef, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::ending::Phase;
use tidewater_protocol::entry::Entry;
use tidewater_scheduler::memory::{Group, MemoryShares, Plan, Snapshot};

const PERIOD: Duration = Duration::from_millis(50);
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// Sharing memory takes no more than this part of the leader's time.
const TIME_DIVISOR: u32 = 10;
/// A node that has not shown its orders in this time is not waited for.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Memory {
    shares: MemoryShares,
    next_plan: Duration,
    next_review: Duration,
    /// The nodes that have yet to report on their orders.
    ordered: BTreeMap<NodeId, Orders>,
    peers: peers::Peers,
    /// Since when requests have been waiting.
    short_since: Option<Duration>,
    hopeless: BTreeSet<(JobId, NodeId)>,
    /// Jobs that were to give way, and for which the disks had no room.
    too_large_for_disks: BTreeSet<JobId>,
    /// When jobs gave way that were in no deadlock.
    yielded_at: BTreeMap<JobId, Duration>,
    /// Since when each job has had a thread that lacks room on the nodes.
    lacks_room_since: BTreeMap<JobId, Duration>,
    /// See [`Snapshot::too_large_for_now`].
    too_large: Vec<(JobId, u64)>,
    detour: Option<detour::Detour>,
}

#[derive(Clone, Copy, Default)]
struct Orders {
    /// The node's last sync before them, and the time.
    last_sync: u64,
    at: Duration,
    /// What they will free there, and take.
    suspending_bytes: u64,
    resuming_bytes: u64,
}

impl State {
    /// Puts a job on disk until it is resumed, or lets it go on. Either may be repeated. A job that is
    /// in the queue is held there, and so are an array's queued tasks.
    pub fn set_suspended(&mut self, target: JobRef, is_suspended: bool) -> Result<()> {
        let runner = self.runner(target).filter(|&job| !is_suspended || self.may_be_suspended(job));
        let Some(job) = runner else {
            let what =
                if target.task.is_some() { "is not running" } else { "is ending or has ended" };
            let refusal = Error::Refused(format!("job {target} {what}; see `tidewater jobs`"));
            return if is_suspended { Err(refusal) } else { Ok(()) };
        };
        if self.jobs[&job].history.is_suspended != is_suspended {
            tracing::info!(%job, "job {}", if is_suspended { "suspended" } else { "resumed" });
        }
        for job in self.runners(target).into_iter().chain([job]) {
            if self.jobs[&job].history.is_suspended != is_suspended
                && (!is_suspended || self.may_be_suspended(job))
            {
                self.change_history(job, |history| history.is_suspended = is_suspended);
                self.review_readiness(job);
                match is_suspended {
                    _ if !self.is_running(job) => {}
                    true => self.suspend_whole(job),
                    false if self.is_held_on_disk(job) => {}
                    false => self.directory.call_off_suspension(job),
                }
            }
        }
        Ok(())
    }

    fn may_be_suspended(&self, job: JobId) -> bool {
        self.may_run_on(job) || self.jobs[&job].history.is_queued && !self.jobs[&job].is_stopped()
    }

    /// Whether the job is to stay on disk, for its user or because it gives way.
    pub(super) fn is_held_on_disk(&self, job: JobId) -> bool {
        let history = self.jobs.get(&job).map(|it| &it.history);
        history.is_some_and(|it| it.is_suspended || it.giving_way.is_some())
            && self.may_be_suspended(job)
    }

    /// Whether such a job's lost threads are left on disk, since there may be no room to restore them first.
    pub(super) fn stays_lost(&self, job: JobId) -> bool {
        self.is_held_on_disk(job)
            && (self.directory.unhoused(job).next().is_some() || self.lacks_a_rank(job))
    }

    pub(super) fn can_never_fit(&self, job: JobId, node: NodeId) -> bool {
        self.memory.hopeless.contains(&(job, node))
    }

    pub(super) fn share_memory(&mut self) {
        if self.now < self.memory.next_plan || self.awaits_memory_reports() {
            return;
        }
        let began = self.clock.now();
        self.ledger.expire(self.now);
        self.follow_detour();
        if self.now >= self.memory.next_review {
            self.memory.next_review = self.now + REVIEW_EVERY;
            self.bring_jobs_back();
            self.excuse_unsaved_jobs();
            self.give_way_to_jobs_without_room();
            self.give_way_to_jobs_that_could_go_on();
            self.review_orders();
            self.follow_waits_for_peers();
        }
        self.end_quota_deadlocks();
        let snapshot = self.take_snapshot();
        self.memory.too_large =
            snapshot.as_ref().map(Snapshot::too_large_for_now).unwrap_or_default();
        let plan = match snapshot {
            Some(snapshot) => {
                let plan = self.memory.shares.plan(&snapshot);
                self.carry_out(&plan, &snapshot);
                plan
            }
            None => {
                self.memory.shares.rest();
                Plan::default()
            }
        };
        self.ledger.set_earmarks(plan.earmarks);
        self.memory.hopeless = plan.hopeless;
        self.memory.next_plan = self.now + PERIOD.max((self.clock.now() - began) * TIME_DIVISOR);
    }

    pub(super) fn may_run_on(&self, job: JobId) -> bool {
        self.directory.ending(job).is_some_and(|ending| ending.phase() == Phase::Running)
    }

    fn suspend_whole(&mut self, job: JobId) {
        let threads = Vec::from_iter(self.directory.entries(job).map(|(thread, _)| thread));
        self.directory.suspend(job, &threads);
    }

    fn awaits_memory_reports(&mut self) -> bool {
        self.memory.ordered.retain(|id, orders| {
            let node = self.members.get(*id).filter(|node| node.member().session.is_some());
            node.is_some_and(|node| node.report().memory.synced <= orders.last_sync)
        });
        let awaited =
            self.memory.ordered.iter().filter(|(_, it)| self.now < it.at + REPORT_TIMEOUT);
        let awaited = Vec::from_iter(awaited.map(|(id, _)| *id));
        self.poke_to_heartbeat.extend(&awaited);
        !awaited.is_empty()
    }

    /// Suspends the threads that a job on disk has had since it was put there, such as its last children. Lets
    /// others run on if they cannot be saved, since whoever waits for their memory must look elsewhere.
    fn review_orders(&mut self) {
        let loads = self.members.nodes().flat_map(|node| &node.report().jobs);
        let (mut strays, mut stuck) = (BTreeSet::new(), BTreeSet::new());
        for load in loads {
            if self.is_held_on_disk(load.job) {
                strays.extend((load.threads > load.suspending.threads).then_some(load.job));
            } else if load.suspending.threads > 0 && !self.can_be_saved(load) {
                stuck.insert(load.job);
            }
        }
        strays.into_iter().for_each(|job| self.suspend_whole(job));
        stuck.into_iter().for_each(|job| self.directory.call_off_suspension(job));
    }

    fn carry_out(&mut self, plan: &Plan, snapshot: &Snapshot) {
        if snapshot.nodes.iter().any(|node| node.suspending_bytes > 0) {
            self.members.note_room_being_made(self.now);
        }
        for &(index, count) in &plan.suspend {
            let group = &snapshot.groups[index];
            let node = snapshot.nodes[group.node].id;
            let threads = self.choose_threads(snapshot, group, count as usize);
            tracing::debug!(job = %group.job, "suspending {count} threads on {}", self.name_of(node));
            self.directory.suspend(group.job, &threads);
            self.note_orders(node).suspending_bytes +=
                threads.len() as u64 * (group.each_bytes + group.worker_bytes);
        }
        for (&job, places) in &plan.resume {
            tracing::debug!(%job, "resuming {} threads", places.len());
            self.directory.resume(job, &Vec::from_iter(places.iter().map(|(thread, _)| *thread)));
            for (&(thread, node), it) in places.iter().zip(&snapshot.jobs[&job].suspended) {
                self.give(ThreadKey { job, thread }, node);
                self.note_orders(node).resuming_bytes += it.bytes;
            }
        }
        plan.turned_away.iter().for_each(|&job| self.ledger.turn_away(job));
        self.absorb_directory();
    }

    /// Some of the group, for choice of those that are at rest.
    fn choose_threads(&self, snapshot: &Snapshot, group: &Group, count: usize) -> Vec<ThreadId> {
        if let Some(thread) = group.thread {
            return vec![thread];
        }
        let (node, job) = (&self.members[snapshot.nodes[group.node].id], group.job);
        let loads = node.report().jobs.iter().filter(|load| load.job == job);
        let large = BTreeSet::from_iter(loads.flat_map(|it| &it.notable).map(|it| it.thread));
        let is_free = |entry: &&Entry| {
            entry.owner == node.seat() && !entry.exited && entry.suspension_order().is_none()
        };
        let keys = node.seat().into_iter().flat_map(|seat| self.directory.named_in(seat));
        let keys = keys.filter(|key| key.job == job && !large.contains(&key.thread));
        let mut ranked = Vec::from_iter(keys.filter_map(|key| {
            let entry = self.directory.entry(key).filter(is_free)?;
            Some((
                entry.intent.is_some() || entry.restoring,
                snapshot.lot(key.thread.0),
                key.thread,
            ))
        }));
        ranked.sort();
        ranked.into_iter().take(count).map(|(.., thread)| thread).collect()
    }

    fn note_orders(&mut self, node: NodeId) -> &mut Orders {
        self.poke_to_sync.insert(node);
        let orders = self.memory.ordered.entry(node).or_default();
        (orders.last_sync, orders.at) = (self.members[node].last_sync().unwrap_or(0), self.now);
        orders
    }
}
