//! Nodes that hold a lease, but that no other node can reach.
//!
//! No mail gets to a thread on such a node. So the planner treats it as draining. If its threads cannot
//! leave either, its lease is left to run out, and they are restored elsewhere. It may join again, and
//! is given nothing until some node has reached it.
//!
//! Invariant: one answered ping clears a node, so a sick node's own reports condemn nobody who has a
//! sound neighbour. If most nodes cannot be reached the fault is the network's, and is only reported.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, Member, NodeId};
use tidewater_protocol::wire::control::JobLoad;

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
        let reached = BTreeSet::from_iter(reports().flat_map(|it| &it.reached).copied());
        let suspects = reports().flat_map(|it| &it.unreached).chain(self.shunned.keys());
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
        self.planner.set_member(&Member { draining, ..node.member.clone() });
        self.plan_soon();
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
        free.clone().any(|bytes| bytes >= largest) && free.sum::<u64>() >= total(loads)
    }

    /// A sentence for each live node that some other cannot reach.
    pub(super) fn unreached_nodes(&self) -> BTreeMap<NodeId, String> {
        let failures = self.nodes.values().flat_map(|by| {
            let unreached = by.report.unreached.iter().filter_map(|id| self.nodes.get(id));
            unreached.filter(|node| node.member.session.is_some()).map(move |node| (by, node))
        });
        let describe = |(by, node): (&super::Node, &super::Node)| {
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
