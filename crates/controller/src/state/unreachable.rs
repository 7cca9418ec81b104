//! What becomes of the threads on a node that no other node can reach.
//!
//! No mail gets to a thread on such a node. So the planner treats it as draining. If its threads cannot
//! leave either, its lease is left to run out, and they are restored elsewhere. It may join again, and
//! until some node has reached it is given only jobs that no sound node could run, and threads that
//! have outgrown every sound node. A move is dialled by its source, so those are suspended and restored there.

use super::{Node, State};
use tidewater_model::{JobId, Member, NodeId, ThreadKey};
use tidewater_protocol::wire::control::JobLoad;
use tidewater_scheduler::Wait;

impl State {
    /// Places the job's waiting threads. If only an unreachable node could run them, they all go to one.
    pub(super) fn place_job_somewhere(&mut self, job: JobId) -> Result<(), Wait> {
        self.place_outgrown_threads(job);
        let Some(id) = self.members.last_resort(|node| self.could_run(node, job)) else {
            return self.place_job(job);
        };
        self.planner.present().set_member(self.members[id].member());
        let outcome = self.place_job(job);
        self.planner
            .present()
            .set_member(&Member { draining: true, ..self.members[id].member().clone() });
        if outcome.is_ok() {
            self.members.note_newcomers(id);
        }
        outcome
    }

    /// The threads among these that wait for memory which only an unreachable node has.
    pub(super) fn note_outgrown_threads(&mut self, loads: &[JobLoad]) -> Vec<ThreadKey> {
        let mut keys = Vec::new();
        for JobLoad { job, notable, .. } in loads {
            for load in notable.iter().filter(|it| it.wanted_bytes > 0) {
                let bytes = load.bytes.saturating_add(load.wanted_bytes);
                if self.only_host_for(*job, bytes).is_some()
                    && let Some(state) = self.jobs.get_mut(job)
                {
                    state.outgrown.insert(load.thread, bytes);
                    keys.push(ThreadKey { job: *job, thread: load.thread });
                }
            }
        }
        keys
    }

    /// A thread that this misses is restored anywhere, and is suspended again when it asks for the memory.
    fn place_outgrown_threads(&mut self, job: JobId) {
        let Some(state) = self.jobs.get_mut(&job) else { return };
        let is_unplaced = |thread| self.directory.unplaced().contains(&ThreadKey { job, thread });
        let suspended = state.outgrown.extract_if(.., |&thread, _| is_unplaced(thread));
        for (thread, bytes) in Vec::from_iter(suspended) {
            if let Some(id) = self.only_host_for(job, bytes) {
                self.give(ThreadKey { job, thread }, id);
                self.members.note_newcomers(id);
            }
        }
    }

    fn only_host_for(&self, job: JobId, bytes: u64) -> Option<NodeId> {
        self.members.only_host_for(bytes, |node| self.could_run(node, job))
    }

    /// Whether one of the job's threads could start there, were the node empty.
    pub(super) fn could_run(&self, node: &Node, job: JobId) -> bool {
        let (spec, job) = (&node.member().spec, self.jobs.get(&job).map(|it| &it.submission.job));
        node.is_usable()
            && job.is_none_or(|job| spec.cpu.meets(job.cpu) && spec.memory_bytes >= job.birth_bytes)
    }

    /// Whether the node's lease is no longer renewed. That takes nodes that could run its threads.
    pub(super) fn is_expelled(&self, id: NodeId) -> bool {
        self.members.may_be_expelled(self.uptime, id, |node, load| self.could_run(node, load.job))
            && self.living_on(&self.members[id]) > 0
    }

    /// Says so if the job has threads on a node that some other cannot reach.
    pub(super) fn unreached_host(&self, job: JobId) -> Option<String> {
        let hosts = |id: &NodeId| {
            self.members[*id].report().jobs.iter().any(|load| load.job == job && load.threads > 0)
        };
        self.members.unreached_nodes().into_iter().find(|(id, _)| hosts(id)).map(|(_, why)| why)
    }
}
