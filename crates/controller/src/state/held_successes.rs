//! Holds a job's success until the nodes that ran it have let go of it, and its files are published.
//!
//! Invariant: a job does not succeed while a live node may still have a worker for it. A node runs only
//! the jobs that its last sync listed, or that the reply named.
//!
//! Such a job has left the directory, and is on record as stopping. So a new leader ends it again, and
//! waits for every session that it has inherited, unless that has never synced.
//!
//! A held job is looked at only when something that it waits for has happened, so a backlog cannot slow its own release.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;

#[derive(Default)]
pub(super) struct HeldSuccesses {
    /// Each job, and the nodes that it waits to hear from.
    awaited: BTreeMap<JobId, BTreeSet<NodeId>>,
    by_node: BTreeSet<(NodeId, JobId)>,
    /// Those that may wait for nothing now.
    due: BTreeSet<JobId>,
}

impl HeldSuccesses {
    pub fn contains(&self, job: JobId) -> bool {
        self.awaited.contains_key(&job)
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.awaited.keys().copied()
    }

    pub fn review(&mut self, job: JobId) {
        if self.awaited.get(&job).is_some_and(BTreeSet::is_empty) {
            self.due.insert(job);
        }
    }

    pub fn remove(&mut self, job: JobId) {
        self.due.remove(&job);
        for node in self.awaited.remove(&job).unwrap_or_default() {
            self.by_node.remove(&(node, job));
        }
    }

    fn waiting_for(&self, node: NodeId) -> impl Iterator<Item = JobId> {
        self.by_node.range((node, JobId(0))..=(node, JobId(u64::MAX))).map(|it| it.1)
    }
}

impl State {
    pub(super) fn hold_success(&mut self, job: JobId) {
        self.await_hosts(job);
        self.held_successes.review(job);
        match self.has_unchecked_reads(job) {
            true => self.begin_file_work(job, super::FileWork::CheckReads),
            false => self.begin_publication(job),
        }
        self.change_history(job, |history| history.stopping = Some(Outcome::Succeeded));
    }

    /// Returns whether there are any.
    fn await_hosts(&mut self, job: JobId) -> bool {
        let hosts = BTreeSet::from_iter(self.possible_hosts(job));
        let has_hosts = !hosts.is_empty();
        self.poke_to_sync.extend(&hosts);
        self.held_successes.by_node.extend(hosts.iter().map(|&node| (node, job)));
        self.held_successes.awaited.entry(job).or_default().extend(hosts);
        has_hosts
    }

    /// The node has synced or reported, or its session has ended.
    pub(super) fn review_successes_held_for(&mut self, node: NodeId) {
        let let_go =
            self.held_successes.waiting_for(node).filter(|&job| !self.members[node].may_host(job));
        for job in Vec::from_iter(let_go) {
            let held = &mut self.held_successes;
            held.by_node.remove(&(node, job));
            held.awaited.entry(job).and_modify(|nodes| _ = nodes.remove(&node));
            held.review(job);
        }
    }

    pub(super) fn release_successes(&mut self) {
        while let Some(job) = self.held_successes.due.pop_first() {
            // Another node may have listed the job since it was held.
            if !self.has_unchecked_reads(job)
                && !self.has_unpublished_files(job)
                && !self.await_hosts(job)
            {
                self.step_ending(job, &Event::Released);
            }
        }
    }

    /// Whether some job waits to hear from this node.
    pub(super) fn holds_a_success_for(&self, node: NodeId) -> bool {
        self.held_successes.waiting_for(node).next().is_some()
    }

    pub(super) fn why_success_is_held(&self, job: JobId) -> Option<String> {
        let node = *self.held_successes.awaited.get(&job)?.first()?;
        Some(format!("it has finished, and {} has yet to let go of it", self.name_of(node)))
    }

    fn possible_hosts(&self, job: JobId) -> impl Iterator<Item = NodeId> {
        self.members.live().filter(move |&node| self.members[node].may_host(job))
    }
}
