//! Nodes that hold a lease, but that no other node can reach.
//!
//! No mail gets to a thread on such a node. So the planner treats it as draining. If its threads cannot
//! leave either, its lease is left to run out, and they are restored elsewhere. It may join again, and
//! until some node has reached it is given only jobs that no sound node could run, and threads that
//! have outgrown every sound node. A move is dialled by its source, so those are suspended and restored there.
//!
//! Invariant: one answered ping clears a node, so a sick node's own reports condemn nobody who has a
//! sound neighbour. If most nodes cannot be reached the fault is the network's, and is only reported.

use super::{Node, State};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, Member, NodeId, ThreadKey};
use tidewater_protocol::wire::control::JobLoad;
use tidewater_scheduler::Wait;

/// How long an unreachable node's threads have to leave by themselves.
const EXPEL_AFTER: Duration = Duration::from_secs(30);
/// It must also have made this many reports. A node that was only paused is reached again before that.
const EXPEL_AFTER_REPORTS: u64 = 40;

/// The uptime at which a node was found unreachable, and the reports that it has made since.
#[derive(Clone, Copy)]
pub(super) struct Shunned {
    since: Duration,
    pub reports: u64,
}

impl State {
    pub(super) fn judge_reachability(&mut self) {
        let reports = || self.nodes.values().map(|node| &node.report);
        let reached = BTreeSet::from_iter(reports().flat_map(|it| &it.control.reached).copied());
        let suspects = reports().flat_map(|it| &it.control.unreached).chain(self.shunned.keys());
        let suspects = suspects.filter(|id| self.nodes.contains_key(id) && !reached.contains(id));
        let fresh = Shunned { since: self.uptime, reports: 0 };
        let mut shunned = BTreeMap::from_iter(
            suspects.map(|&id| (id, self.shunned.get(&id).copied().unwrap_or(fresh))),
        );
        if 2 * self.sessions.values().filter(|id| shunned.contains_key(id)).count()
            > self.sessions.len()
        {
            shunned.clear();
        }
        self.is_any_cut_off =
            !shunned.is_empty() || reports().any(|it| !it.control.unreached.is_empty());
        let before = std::mem::replace(&mut self.shunned, shunned);
        let ids = |map: &BTreeMap<NodeId, _>| BTreeSet::from_iter(map.keys().copied());
        for id in &ids(&before) ^ &ids(&self.shunned) {
            let what = if before.contains_key(&id) { "is used again" } else { "cannot be reached" };
            tracing::warn!("{} {what}", self.name_of(id));
            self.show_member_to_planner(id);
        }
    }

    pub(super) fn show_member_to_planner(&mut self, id: NodeId) {
        let Some(node) = self.nodes.get(&id) else { return };
        let draining = node.member.draining || self.shunned.contains_key(&id);
        let member = Member { draining, ..node.member.clone() };
        self.planner.tell(move |planner| planner.set_member(&member));
        self.plan_soon();
    }

    /// Places the job's waiting threads. If only an unreachable node could run them, they all go to one.
    pub(super) fn place_job_somewhere(&mut self, job: JobId) -> Result<(), Wait> {
        self.place_outgrown_threads(job);
        let last_resort = self
            .shunned
            .keys()
            .copied()
            .find(|id| self.nodes.get(id).is_some_and(|node| self.could_run(node, job)));
        let Some(id) = last_resort.filter(|_| !self.has_a_sound_host(job)) else {
            return self.place_job(job);
        };
        self.planner.present().set_member(&self.nodes[&id].member);
        let outcome = self.place_job(job);
        self.planner
            .present()
            .set_member(&Member { draining: true, ..self.nodes[&id].member.clone() });
        if outcome.is_ok() {
            self.note_newcomers(id);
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
                self.note_newcomers(id);
            }
        }
    }

    /// An unreachable node with room for a thread of this size, if no sound node is large enough.
    fn only_host_for(&self, job: JobId, bytes: u64) -> Option<NodeId> {
        let fits = |node: &Node, used_bytes: u64| {
            self.could_run(node, job)
                && bytes <= node.member.spec.memory_bytes.saturating_sub(used_bytes)
        };
        let mut unreachable = self.shunned.keys().filter_map(|id| self.nodes.get(id));
        let host = unreachable.find(|node| fits(node, node.report.memory.used_bytes))?;
        let mut sound = self.nodes.values().filter(|it| !self.shunned.contains_key(&it.member.id));
        (!sound.any(|node| fits(node, 0))).then_some(host.member.id)
    }

    /// The node's reports must show the threads that it has just been given before it is judged by them.
    fn note_newcomers(&mut self, id: NodeId) {
        self.shunned.entry(id).and_modify(|it| it.reports = 0);
    }

    fn has_a_sound_host(&self, job: JobId) -> bool {
        let mut sound = self.nodes.values().filter(|it| !self.shunned.contains_key(&it.member.id));
        sound.any(|node| self.could_run(node, job))
    }

    /// Whether one of the job's threads could start there, were the node empty.
    pub(super) fn could_run(&self, node: &Node, job: JobId) -> bool {
        let (spec, job) = (&node.member.spec, self.jobs.get(&job).map(|it| &it.submission.job));
        node.is_usable()
            && job.is_none_or(|job| spec.cpu.meets(job.cpu) && spec.memory_bytes >= job.birth_bytes)
    }

    /// Whether the node's lease is no longer renewed. That takes nodes that could run its threads.
    pub(super) fn is_expelled(&self, id: NodeId) -> bool {
        let is_overdue = |it: &Shunned| {
            self.uptime > it.since + EXPEL_AFTER && it.reports >= EXPEL_AFTER_REPORTS
        };
        self.shunned.get(&id).is_some_and(is_overdue)
            && self.nodes.get(&id).is_some_and(|node| {
                self.living_on(node) > 0 && self.may_fit_elsewhere(&node.report.jobs)
            })
    }

    /// Threads that have no room on the sound nodes are better off where they are, and may finish there.
    fn may_fit_elsewhere(&self, loads: &[JobLoad]) -> bool {
        let total = |loads: &[JobLoad]| loads.iter().map(|it| it.memory_bytes).sum::<u64>();
        let largest = loads.iter().map(|it| it.largest_thread_bytes).max().unwrap_or(0);
        let sound = self.nodes.values().filter(|it| it.is_usable());
        let sound = sound.filter(|it| !self.shunned.contains_key(&it.member.id));
        let free =
            sound.map(|it| it.member.spec.memory_bytes.saturating_sub(total(&it.report.jobs)));
        loads.iter().all(|it| it.threads == 0 || self.has_a_sound_host(it.job))
            && free.clone().any(|bytes| bytes >= largest)
            && free.sum::<u64>() >= total(loads)
    }

    /// A sentence for each live node that some other cannot reach.
    pub(super) fn unreached_nodes(&self) -> BTreeMap<NodeId, String> {
        let failures = self.nodes.values().flat_map(|by| {
            let unreached = by.report.control.unreached.iter().filter_map(|id| self.nodes.get(id));
            unreached.filter(|node| node.member.session.is_some()).map(move |node| (by, node))
        });
        let describe = |(by, node): (&Node, &Node)| {
            let (by, spec) = (&by.member.spec.name, &node.member.spec);
            let text = format!(
                "{by} cannot reach {} at {}; check that address, and any firewall between them",
                spec.name, spec.address
            );
            (node.member.id, text)
        };
        failures.map(describe).collect()
    }

    /// Says so if the job has threads on a node that some other cannot reach.
    pub(super) fn unreached_host(&self, job: JobId) -> Option<String> {
        let hosts = |id: &NodeId| {
            self.nodes[id].report.jobs.iter().any(|load| load.job == job && load.threads > 0)
        };
        self.unreached_nodes().into_iter().find(|(id, _)| hosts(id)).map(|(_, why)| why)
    }
}
