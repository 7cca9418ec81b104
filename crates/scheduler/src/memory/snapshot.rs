//! Who has the cluster's memory and who waits for it. A node is named by its place in [`Snapshot::nodes`].

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use tidewater_model::{JobId, NodeId, TenantId, ThreadId};
use tidewater_protocol::wire::control::Shortage;

#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub now_s: f64,
    /// What the usable nodes offer.
    pub cpus: f64,
    /// All that the ledger may grant, and what it could now. That is negative if nodes have gone.
    pub pool_bytes: u64,
    pub free_bytes: i64,
    /// A node is down, drained or cut off, so room may come by itself.
    pub is_any_away: bool,
    pub nodes: Vec<Node>,
    pub jobs: BTreeMap<JobId, Job>,
    pub groups: Vec<Group>,
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    pub id: NodeId,
    pub memory_bytes: u64,
    pub free_bytes: i64,
    /// What its threads that have been ordered to suspend will free.
    pub suspending_bytes: u64,
    /// It takes threads.
    pub is_open: bool,
    /// Threads are being moved off it.
    pub has_orders: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Job {
    pub tenant: TenantId,
    pub weight: f64,
    /// Only the order of these matters.
    pub submitted_at_s: f64,
    /// It is suspended and resumed whole.
    pub is_coupled: bool,
    /// It is not ending, and can be saved.
    pub may_suspend: bool,
    pub is_suspending: bool,
    /// None of its threads in memory wants a CPU.
    pub is_idle: bool,
    /// How many of them have lately wanted one.
    pub runnable: f64,
    pub used_cpus: f64,
    /// Some of its threads are on disk, and the others spend most of their time waiting for threads.
    pub awaits_peers: bool,
    /// What it has in memory, less what is being suspended.
    pub resident_bytes: u64,
    pub shortages: Vec<(usize, Shortage)>,
    /// For its threads that have yet to be given a first node.
    pub unborn_bytes: u64,
    /// How many they are. It is 0 until the job is admitted, which takes room only in the pool.
    pub unborn_threads: u64,
    /// Some of them can go on without the rest.
    pub may_start_in_part: bool,
    /// What its workers take of the nodes' capacity. That is outside the pool, but counts in its tenant's share.
    pub worker_bytes: u64,
    /// The first of its threads that wait to be resumed, and what all of them need.
    pub suspended: Vec<SuspendedThread>,
    pub suspended_bytes: u64,
    /// A thread of it that is being restored has found no room. Its shortage goes from node to node.
    pub is_unhoused: bool,
    /// Those of [`Snapshot::groups`] that are its own, on a draining node, and that no move has been found for.
    pub stranded: Vec<usize>,
    /// The nodes that cannot run it, in order. They need be given only if it waits for memory, or is stranded.
    pub unfit: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct SuspendedThread {
    pub id: ThreadId,
    pub bytes: u64,
    /// Where its checkpoint lies.
    pub holders: Vec<usize>,
}

/// One large thread, or all the others of a job on a node. None of them has been ordered to suspend.
#[derive(Clone, Debug)]
pub struct Group {
    pub job: JobId,
    pub node: usize,
    pub thread: Option<ThreadId>,
    pub threads: u64,
    pub each_bytes: u64,
    /// Each one's part of [`Job::worker_bytes`].
    pub worker_bytes: u64,
    pub is_idle: bool,
}

impl Job {
    pub(super) fn waits_on_disk(&self) -> bool {
        self.suspended_bytes > 0 || self.is_unhoused
    }

    /// What it has in memory is of no use to it without more.
    pub(super) fn is_held_up(&self) -> bool {
        self.waits_on_disk() && (self.is_coupled || self.awaits_peers)
            || self.is_idle && !self.shortages.is_empty()
    }

    pub(super) fn wanted_bytes(&self) -> u64 {
        let short_bytes: u64 = self.shortages.iter().map(|(_, it)| it.bytes).sum();
        short_bytes + self.unborn_bytes + self.suspended_bytes
    }
}

impl Snapshot {
    /// A random number for each choice, which is drawn afresh for each snapshot.
    pub fn lot(&self, choice: u64) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one((self.now_s.to_bits(), choice))
    }

    /// The jobs with an unborn or suspended thread that no node has room for, and its size.
    pub fn too_large_for_now(&self) -> Vec<(JobId, u64)> {
        let open = self.nodes.iter().filter(|node| node.is_open);
        let room_bytes = open.map(|it| it.free_bytes + it.suspending_bytes as i64).max();
        let sizes = self.jobs.iter().filter_map(|(&id, job)| {
            let unborn = job.unborn_bytes.checked_div(job.unborn_threads);
            Some((id, unborn.or(job.suspended.first().map(|thread| thread.bytes))?))
        });
        sizes.filter(|&(_, bytes)| Some(bytes as i64) > room_bytes).collect()
    }

    pub(super) fn takes(&self, job: &Job, at: usize) -> bool {
        self.nodes[at].is_open && job.unfit.binary_search(&at).is_err()
    }
}
