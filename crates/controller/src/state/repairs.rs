//! Replaces the lost or ill-placed copies of threads that have no owner to do it: those that wait for
//! room, or are suspended. One node at a time is asked to copy the chain, and is then recorded as a holder.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::holders::note_failure;
use tidewater_protocol::recovery::Sought;
use tidewater_protocol::wire::peer::Repair;

/// How many threads one decision looks at.
const SCANNED_AT_ONCE: usize = 1024;
/// How many repairs may be under way, for each node that is up.
const AT_ONCE_PER_NODE: usize = 4;
const RETRY_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Repairs {
    scanned_to: Option<ThreadKey>,
    unsent: Vec<PendingRepair>,
    /// The node that is copying each.
    under_way: BTreeMap<ThreadKey, NodeId>,
    /// When each may be tried again, and the nodes that have failed at it.
    failed: BTreeMap<ThreadKey, (Duration, Vec<NodeId>)>,
}

pub struct PendingRepair {
    pub contact: String,
    pub request: Repair,
    target: Holder,
    /// The present holder that is not replaced.
    kept: Option<Holder>,
}

impl Repairs {
    /// The node that may read the thread's copies, though it is not its owner.
    pub fn repairer(&self, key: ThreadKey) -> Option<NodeId> {
        self.under_way.get(&key).copied()
    }

    pub fn count_on(&self, node: NodeId) -> usize {
        self.under_way.values().filter(|it| **it == node).count()
    }
}

impl State {
    /// The requests to send. Each must be passed to [`State::end_repair`].
    pub fn take_repairs(&mut self) -> Vec<PendingRepair> {
        if !self.members.is_gathering(self.now) {
            let rest = (self.repairs.scanned_to.map_or(Unbounded, Excluded), Unbounded);
            let keys = self.directory.unattended().range(rest).take(SCANNED_AT_ONCE);
            let keys = Vec::from_iter(keys.copied());
            self.repairs.scanned_to = keys.get(SCANNED_AT_ONCE - 1).copied();
            keys.into_iter().for_each(|key| _ = self.keep_repairing(key));
        }
        std::mem::take(&mut self.repairs.unsent)
    }

    /// Begins a repair if the thread needs one and can have it. Returns whether one is under way.
    pub(super) fn keep_repairing(&mut self, key: ThreadKey) -> bool {
        let Repairs { under_way, failed, .. } = &self.repairs;
        if under_way.len() < AT_ONCE_PER_NODE * self.members.live().len()
            && !under_way.contains_key(&key)
            && failed.get(&key).is_none_or(|(retry_at, _)| self.now >= *retry_at)
            && let Some(repair) = self.choose_repair(key)
        {
            self.repairs.under_way.insert(key, repair.target.node);
            self.repairs.unsent.push(repair);
        }
        self.repairs.under_way.contains_key(&key)
    }

    /// Whether the job recovers as a whole and a rank of it waits for room. It can then commit no new cut.
    pub(super) fn lacks_a_rank(&self, job: JobId) -> bool {
        let waits = self.directory.unhoused(job).next().is_some()
            || self.jobs.get(&job).is_some_and(|it| it.unplaceable.is_some());
        waits && self.directory.entries(job).next().is_some_and(|(_, it)| it.committed().is_some())
    }

    /// The ranks of such a job on this node whose committed checkpoints need a repair, for which they must have no owner.
    pub(super) fn ranks_to_give_back(&self, job: JobId, node: NodeId) -> Vec<ThreadId> {
        if !self.lacks_a_rank(job) {
            return Vec::new();
        }
        let here = self.directory.entries(job).filter(|(_, it)| it.living_on() == Some(node));
        let needs_repair = |&thread: &ThreadId| {
            let key = ThreadKey { job, thread };
            !self.repairs.failed.contains_key(&key) && self.choose_repair(key).is_some()
        };
        here.map(|(thread, _)| thread).filter(needs_repair).collect()
    }

    fn choose_repair(&self, key: ThreadKey) -> Option<PendingRepair> {
        let entry = self.directory.entry(key)?;
        let holders = entry.restored_from();
        let failed = self.repairs.failed.get(&key).map_or(&[][..], |it| &it.1);
        let (target, kept) = self.members.roster().choose_repair(key, holders, failed)?;
        let tenant = self.jobs.get(&key.job)?.submission.job.tenant;
        let weight = self.tenants.get(&tenant).map_or(1.0, |it| it.weight);
        let chain = Sought {
            key,
            epoch: entry.epoch,
            point: entry.committed().cloned(),
            needs_newest: entry.needs_newest_checkpoint(),
        };
        let request = Repair { chain, holders: holders.to_vec(), tenant, weight };
        Some(PendingRepair { contact: self.contact_of(target.node)?, request, target, kept })
    }

    /// `outcome` has the boot in which the node made its copy.
    pub fn end_repair(&mut self, repair: PendingRepair, outcome: Result<u64, String>) {
        let PendingRepair { request, target, kept, .. } = repair;
        let Sought { key, epoch, .. } = request.chain;
        self.repairs.under_way.remove(&key);
        if outcome == Ok(target.boot) {
            self.repairs.failed.remove(&key);
            let present = self.directory.entry(key).map_or(&[][..], |it| it.restored_from());
            let kept = self.members.roster().keep_beside(target, present, |it| Some(*it) == kept);
            if !self.members.roster().may_replace(present, target, kept) {
                return;
            }
            let holders = BTreeSet::from_iter(kept.into_iter().chain([target]));
            return self.directory.record_repair(key, epoch, Vec::from_iter(holders));
        }
        let (retry_at, nodes) = self.repairs.failed.entry(key).or_default();
        *retry_at = self.now + RETRY_AFTER;
        if let (true, Err(why)) = (note_failure(nodes, target.node), outcome) {
            tracing::info!(
                "{} cannot take a copy of thread {key}: {why}",
                self.name_of(target.node)
            );
        }
    }

    /// Takes in what nodes have reported of their disks, and forgets failures that are long past.
    pub(super) fn review_repairs(&mut self) {
        self.members.review_disks();
        self.repairs.failed.retain(|_, (retry_at, _)| self.now < *retry_at + 20 * RETRY_AFTER);
    }
}
