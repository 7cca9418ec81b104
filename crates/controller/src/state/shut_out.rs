//! Finds the jobs whose own workers keep their threads from leaving a draining node.
//!
//! A worker that has all the mappings that it may have takes no more threads, and a hostile one can fail each
//! that comes. Neither costs any quota, so neither may hold up a drain. The draining node suspends those threads.

use super::{Node, State};
use std::collections::BTreeSet;
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::wire::control::JobLoad;

impl State {
    pub(super) fn has_unplaced_thread(&self, job: JobId) -> bool {
        let mut from_job =
            self.directory.unplaced().range(ThreadKey { job, thread: ThreadId(0) }..);
        from_job.next().is_some_and(|key| key.job == job)
    }

    /// The jobs for which other nodes have the memory, but none of those a worker that takes a thread.
    pub(super) fn shut_out_jobs(&self, node: NodeId, loads: &[JobLoad]) -> BTreeSet<JobId> {
        if !self.members[node].member().draining {
            return BTreeSet::new();
        }
        let Some(planner) = self.planner.get() else {
            return self.members[node].shut_out_jobs().clone();
        };
        let is_shut_out = |load: &&JobLoad| {
            let Some(job) = self.jobs.get(&load.job) else { return false };
            let could_run_it = |other: &&Node| {
                let spec = &other.member().spec;
                other.is_usable()
                    && spec.cpu.meets(job.submission.job.cpu)
                    && other.report().memory.used_bytes + load.largest_thread_bytes
                        <= spec.memory_bytes
            };
            let takes_it = |other: &Node| {
                planner.can_map_another(load.job, other.id())
                    && !other.report().jobs.iter().any(|it| it.job == load.job && it.has_refused)
            };
            let mut others = self.members.nodes().filter(could_run_it).peekable();
            others.peek().is_some() && !others.any(takes_it)
        };
        // Threads that have nowhere to go from a node which is stopping would lose their work.
        let orders = self.members[node].is_stopping().then(|| planner.orders(node));
        let is_stranded =
            |job| orders.as_ref().is_some_and(|all| all.iter().all(|it| it.job != job));
        loads
            .iter()
            .filter(|load| load.threads > 0 && (is_stranded(load.job) || is_shut_out(load)))
            .map(|it| it.job)
            .collect()
    }
}
