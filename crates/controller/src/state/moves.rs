//! Moves that a user asks for by hand. The directory alone says when one is done.

use super::State;
use crate::error::{Error, Result};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::wire::control::Order;
use tidewater_scheduler::Issued;

impl State {
    /// Checks a move asked for by hand, and returns the node and the threads to take there.
    pub fn begin_move(
        &self,
        job: JobId,
        to: &str,
        threads: Option<&[u64]>,
    ) -> Result<(NodeId, BTreeSet<ThreadId>)> {
        let member = &self.node_named(to)?.member;
        let spec = &self.jobs[&job].submission.job;
        if !member.spec.cpu.meets(spec.cpu) {
            return Err(Error::Refused(format!(
                "node {to} has another kind of processor than job {job} started on; choose another"
            )));
        }
        let Some(threads) = threads else {
            return Ok((member.id, self.directory.entries(job).map(|(id, _)| id).collect()));
        };
        let ranks = spec.spec.ranks;
        let threads = BTreeSet::from_iter(threads.iter().copied().map(ThreadId));
        match threads.iter().find(|thread| thread.rank() >= Some(ranks)) {
            Some(thread) => Err(Error::NotFound(format!(
                "job {job} has no rank {thread}; its ranks are 0 to {}",
                ranks - 1
            ))),
            None => Ok((member.id, threads)),
        }
    }

    /// Drops from `pending` the threads that have arrived or exited, and groups the rest by the
    /// address of their owner. Keeps the planner from undoing the move.
    pub fn continue_move(
        &mut self,
        job: JobId,
        to: NodeId,
        pending: &mut BTreeSet<ThreadId>,
    ) -> Result<BTreeMap<String, Vec<ThreadId>>> {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        pending.retain(|&thread| {
            let entry = self.directory.entry(ThreadKey { job, thread }).filter(|e| !e.exited);
            let Some(owner) = entry.map(|entry| entry.owner) else { return false };
            if let Some(owner) = owner.filter(|owner| owner.node != to) {
                sources.entry(owner.node).or_default().push(thread);
            }
            owner.is_none_or(|owner| owner.node != to)
        });
        let member = &self.nodes[&to].member;
        let name = &member.spec.name;
        if !pending.is_empty() && member.session.is_none() {
            return Err(Error::Refused(format!("node {name} is down; see `tidewater nodes`")));
        } else if !pending.is_empty() && member.draining {
            return Err(Error::Refused(format!(
                "node {name} is drained; let it take threads with `tidewater undrain {name}`"
            )));
        }
        self.planner.pin(self.now, job);
        let reachable = |(node, threads)| Some((self.address_of(node)?, threads));
        Ok(sources.into_iter().filter_map(reachable).collect())
    }

    /// Puts a user's own move beside the planner's, so that every move has its reason on show.
    pub fn remember_move_by_hand(&mut self, job: JobId, to: NodeId, threads: &BTreeSet<ThreadId>) {
        let mut sources = BTreeMap::new();
        let entries =
            threads.iter().filter_map(|&thread| self.directory.entry(ThreadKey { job, thread }));
        entries
            .filter_map(|entry| entry.owner)
            .for_each(|from| *sources.entry(from.node).or_default() += 1);
        let tenant = self.jobs[&job].submission.job.tenant;
        for (from, threads) in sources {
            let order = Order { id: 0, job, to, threads, bytes: u64::MAX };
            self.remember(Issued { from, tenant, order, reason: "asked for by hand".into() });
        }
    }
}
