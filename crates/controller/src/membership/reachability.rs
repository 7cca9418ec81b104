//! Nodes that hold a lease, but that no other node can reach. The others are *sound*.
//!
//! Invariant: one answered ping clears a node, so a sick node's own reports condemn nobody who has a
//! sound neighbour. If most nodes cannot be reached the fault is the network's, and is only reported.

use super::{Membership, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{Member, NodeId};
use tidewater_protocol::wire::control::JobLoad;

const JUDGE_EVERY: Duration = Duration::from_millis(500);
/// How long an unreachable node's threads have to leave by themselves.
const EXPEL_AFTER: Duration = Duration::from_secs(30);
/// It must also have made this many reports. A node that was only paused is reached again before that.
const EXPEL_AFTER_REPORTS: u64 = 40;

#[derive(Default)]
pub(super) struct Reachability {
    /// The nodes that cannot be reached.
    shunned: BTreeMap<NodeId, Shunned>,
    is_any_cut_off: bool,
    next_check: Duration,
}

/// The uptime at which a node was found unreachable, and the reports that it has made since.
#[derive(Clone, Copy)]
struct Shunned {
    since: Duration,
    reports: u64,
}

impl Reachability {
    pub fn count_report(&mut self, id: NodeId) {
        self.shunned.entry(id).and_modify(|it| it.reports += 1);
    }
}

impl Membership {
    /// Does nothing until a check is due. Returns the nodes whose verdict has changed, for the planner.
    #[must_use]
    pub fn judge_reachability(&mut self, now: Duration, uptime: Duration) -> Vec<Member> {
        if now < self.reachability.next_check {
            return Vec::new();
        }
        let before = std::mem::take(&mut self.reachability.shunned);
        let reports = || self.nodes().map(|node| &node.report);
        let reached = BTreeSet::from_iter(reports().flat_map(|it| &it.control.reached).copied());
        let suspects = reports().flat_map(|it| &it.control.unreached).chain(before.keys());
        let suspects = suspects.filter(|id| self.nodes.contains_key(id) && !reached.contains(id));
        let fresh = Shunned { since: uptime, reports: 0 };
        let mut shunned = BTreeMap::from_iter(
            suspects.map(|&id| (id, before.get(&id).copied().unwrap_or(fresh))),
        );
        if 2 * self.live().filter(|id| shunned.contains_key(id)).count() > self.sessions.len() {
            shunned.clear();
        }
        let is_any_cut_off =
            !shunned.is_empty() || reports().any(|it| !it.control.unreached.is_empty());
        let ids = |map: &BTreeMap<NodeId, _>| BTreeSet::from_iter(map.keys().copied());
        let changed = &ids(&before) ^ &ids(&shunned);
        self.reachability = Reachability { shunned, is_any_cut_off, next_check: now + JUDGE_EVERY };
        for &id in &changed {
            let what = if before.contains_key(&id) { "is used again" } else { "cannot be reached" };
            tracing::warn!("{} {what}", self.name_of(id));
        }
        changed.into_iter().filter_map(|id| Some(self.for_planner(&self.get(id)?.member))).collect()
    }

    /// No mail gets to a thread on an unreachable node, so the planner treats it as draining.
    pub fn for_planner(&self, member: &Member) -> Member {
        Member { draining: member.draining || self.is_unreachable(member.id), ..member.clone() }
    }

    pub fn is_unreachable(&self, id: NodeId) -> bool {
        self.reachability.shunned.contains_key(&id)
    }

    /// Whether any node fails to reach another, even if none can be blamed for it.
    pub fn is_any_cut_off(&self) -> bool {
        self.reachability.is_any_cut_off
    }

    /// An unreachable node that `could_run` a job, if no sound one could.
    pub fn last_resort(&self, could_run: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let host = self.unreachable().find(|node| could_run(node))?;
        (!self.sound().any(could_run)).then_some(host.id())
    }

    /// An unreachable node with room for a thread of this size, if no sound node is large enough.
    pub fn only_host_for(&self, bytes: u64, could_run: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let host = self.unreachable().find(|it| could_run(it) && bytes <= it.free_bytes())?;
        let would_fit = |it: &Node| could_run(it) && bytes <= it.member.spec.memory_bytes;
        (!self.sound().any(would_fit)).then_some(host.id())
    }

    /// The node's reports must show the threads that it has just been given before it is judged by them.
    pub fn note_newcomers(&mut self, id: NodeId) {
        self.reachability.shunned.entry(id).and_modify(|it| it.reports = 0);
    }

    /// Whether the node has been unreachable for too long, and sound nodes could take all that it reports.
    /// Threads that have no room on those are better off where they are, and may finish there.
    pub fn may_be_expelled(
        &self,
        uptime: Duration,
        id: NodeId,
        could_run: impl Fn(&Node, &JobLoad) -> bool,
    ) -> bool {
        let is_overdue =
            |it: &&Shunned| uptime > it.since + EXPEL_AFTER && it.reports >= EXPEL_AFTER_REPORTS;
        let overdue = self.reachability.shunned.get(&id).filter(is_overdue);
        let Some(node) = overdue.and_then(|_| self.get(id)) else { return false };
        let loads = &node.report.jobs;
        let total = |loads: &[JobLoad]| loads.iter().map(|it| it.memory_bytes).sum::<u64>();
        let largest = loads.iter().map(|it| it.largest_thread_bytes).max().unwrap_or(0);
        let usable = self.sound().filter(|it| it.is_usable());
        let free =
            usable.map(|it| it.member.spec.memory_bytes.saturating_sub(total(&it.report.jobs)));
        loads.iter().all(|load| load.threads == 0 || self.sound().any(|it| could_run(it, load)))
            && free.clone().any(|bytes| bytes >= largest)
            && free.sum::<u64>() >= total(loads)
    }

    /// A sentence for each live node that some other cannot reach.
    pub fn unreached_nodes(&self) -> BTreeMap<NodeId, String> {
        let failures = self.nodes().flat_map(|by| {
            let unreached = by.report.control.unreached.iter().filter_map(|&id| self.get(id));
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

    fn unreachable(&self) -> impl Iterator<Item = &Node> {
        self.reachability.shunned.keys().filter_map(|&id| self.get(id))
    }

    fn sound(&self) -> impl Iterator<Item = &Node> + Clone {
        self.nodes().filter(|it| !self.is_unreachable(it.id()))
    }
}
