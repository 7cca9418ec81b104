//! Holds a job's success until the nodes that ran it have let go of it, and its files are published.
//!
//! Invariant: a job does not succeed while a live node may still have a worker for it. A node runs only
//! the jobs that its last sync listed, or that the reply named.
//!
//! Such a job has left the directory, and is on record as stopping. So a new leader ends it again, and
//! waits for every session that it has inherited, unless that has never synced.

use super::State;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;

impl State {
    pub(super) fn hold_success(&mut self, job: JobId) {
        self.held_successes.insert(job);
        self.begin_publication(job);
        self.change_history(job, |history| history.stopping = Some(Outcome::Succeeded));
        self.poke_to_sync.extend(Vec::from_iter(self.possible_hosts(job)));
    }

    pub(super) fn release_successes(&mut self) {
        let is_let_go = |job: &&JobId| {
            self.possible_hosts(**job).next().is_none() && !self.has_unpublished_files(**job)
        };
        for job in Vec::from_iter(self.held_successes.iter().filter(is_let_go).copied()) {
            self.step_ending(job, &Event::Released);
        }
    }

    /// Whether some job waits to hear from this node.
    pub(super) fn holds_a_success_for(&self, node: NodeId) -> bool {
        self.held_successes.iter().any(|&job| self.may_host(node, job))
    }

    pub(super) fn why_success_is_held(&self, job: JobId) -> Option<String> {
        let node = self.possible_hosts(*self.held_successes.get(&job)?).next()?;
        Some(format!("it has finished, and {} has yet to let go of it", self.name_of(node)))
    }

    fn possible_hosts(&self, job: JobId) -> impl Iterator<Item = NodeId> {
        self.sessions.values().copied().filter(move |&node| self.may_host(node, job))
    }

    fn may_host(&self, node: NodeId, job: JobId) -> bool {
        let node = &self.nodes[&node];
        node.hosted.as_ref().map_or(!node.report.control.awaits_time, |jobs| jobs.contains(&job))
    }
}
