//! Holds a job's success until the nodes that ran it have read back their copies of its files.
//!
//! Invariant: a job does not succeed while a live node may have run it since it last checked those
//! copies. A node runs only the jobs that its last sync listed, or that the reply named.
//!
//! Such a job has left the directory, and is on record as stopping. So a new leader ends it again, and
//! waits for every session that it has inherited, unless that has never synced.

use super::State;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::directory::Outcome;

impl State {
    pub(super) fn hold_success(&mut self, job: JobId) {
        self.held_successes.insert(job);
        self.change_history(job, |history| history.stopping = Some(Outcome::Succeeded));
        self.poke_to_sync.extend(Vec::from_iter(self.nodes_yet_to_check(job)));
    }

    pub(super) fn release_checked_successes(&mut self) {
        let is_checked = |job: &&JobId| self.nodes_yet_to_check(**job).next().is_none();
        for job in Vec::from_iter(self.held_successes.iter().filter(is_checked).copied()) {
            self.record_end(job, Outcome::Succeeded);
        }
    }

    /// Whether some job waits to hear from this node.
    pub(super) fn awaits_check_by(&self, node: NodeId) -> bool {
        self.held_successes.iter().any(|&job| self.may_be_unchecked(node, job))
    }

    /// Takes a node's word that the job has run on a damaged file.
    pub(super) fn fail_for_damage(&mut self, id: JobId, why: &str) {
        let outcome = Outcome::Broken(why.into());
        let stopping = self.jobs.get(&id).and_then(|job| job.history.stopping.as_ref());
        if self.held_successes.contains(&id) {
            self.record_end(id, outcome);
        } else if stopping == Some(&Outcome::Succeeded) {
            self.directory.end_job(id, outcome);
        } else {
            self.directory.stop_job(id, outcome);
        }
        self.absorb_directory();
    }

    pub(super) fn awaited_check(&self, job: JobId) -> Option<String> {
        let node = self.nodes_yet_to_check(*self.held_successes.get(&job)?).next()?;
        Some(format!(
            "it has finished, and {} is checking its copies of the program and inputs",
            self.name_of(node)
        ))
    }

    fn nodes_yet_to_check(&self, job: JobId) -> impl Iterator<Item = NodeId> {
        self.sessions.values().copied().filter(move |&node| self.may_be_unchecked(node, job))
    }

    fn may_be_unchecked(&self, node: NodeId, job: JobId) -> bool {
        let node = &self.nodes[&node];
        node.unchecked.as_ref().map_or(!node.report.awaits_time, |jobs| jobs.contains(&job))
    }
}
