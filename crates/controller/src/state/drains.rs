//! Drains: an operator's, which lasts until it is undone, and that of a node which has been told to stop.
//!
//! The planner moves the threads. Their owners, or [repairs](super::repairs), move the copies.

use super::{Node, State};
use crate::error::{Error, Result};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::api::Drained;
use tidewater_model::units::Size;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::entry::{Holder, Seat};
use tidewater_protocol::wire::control::{DrainProgress, JobLoad, Reply};

/// A drain for which the planner has had no order for this long is stuck.
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// Well before that, borrowers are suspended to make room.
const MOVES_TIMEOUT: Duration = Duration::from_secs(2);
/// A drain is also stuck if no copy has moved for this long.
const COPIES_PATIENCE: Duration = Duration::from_secs(120);

const COPIES_STAY: &str = "its copies of checkpoints and files have yet to be made elsewhere, which \
                           needs room on the other nodes' disks (see `tidewater jobs` and `tidewater health`)";

#[derive(Default)]
pub(super) struct Drain {
    /// The node has been told to stop.
    pub is_stopping: bool,
    /// It has nowhere to drain to, and has taken the last checkpoints that it can.
    has_saved: bool,
    /// No operator has asked for it, so it ends when the node restarts.
    pub is_its_own: bool,
    /// The jobs that were last found to be [shut out](super::shut_out).
    pub shut_out: BTreeSet<JobId>,
    /// How many copies were last seen to be left, and since when.
    copies_left: (u64, Duration),
    room_made_at: Duration,
}

impl State {
    /// For an operator.
    pub fn set_draining(&mut self, name: &str, draining: bool) -> Result<()> {
        self.node_id(name).map(|id| self.record_drain(id, draining, false))
    }

    fn record_drain(&mut self, id: NodeId, draining: bool, is_its_own: bool) {
        let node = self.nodes.get_mut(&id).expect("it is a member");
        if (node.member.draining, node.drain.is_its_own) != (draining, is_its_own) {
            (node.member.draining, node.drain.is_its_own) = (draining, is_its_own);
            node.last_ordered = self.now;
            self.save_member(id);
        }
    }

    /// For a node that has been told to stop, which asks again until it may.
    pub fn drain_before_stop(
        &mut self,
        sender: &str,
        seat: Seat,
        has_saved: bool,
        must_read_back: &mut bool,
    ) -> Reply {
        if !self.is_named(seat.node, sender) || !self.directory.is_live(seat) {
            return Reply::Expired;
        }
        let node = self.nodes.get_mut(&seat.node).expect("a session belongs to a member");
        (node.drain.is_stopping, node.drain.has_saved) = (true, has_saved);
        if !node.member.draining {
            tracing::info!("{sender} has been told to stop, and is draining");
            self.record_drain(seat.node, true, true);
        }
        let node = &self.nodes[&seat.node];
        Reply::Drain(if !self.nodes.values().any(Node::is_usable) {
            let is_saving = |it: &Node| {
                it.member.session.is_some() && it.drain.is_stopping && !it.drain.has_saved
            };
            DrainProgress::Impossible { have_all_saved: !self.nodes.values().any(is_saving) }
        } else if self.living_on(node) > 0 || self.has_copies_to_move(seat.node) {
            DrainProgress::UnderWay
        } else {
            *must_read_back = !self.conclude_read_backs(seat.node).is_empty();
            if *must_read_back { DrainProgress::UnderWay } else { DrainProgress::Done }
        })
    }

    /// Whether the node is draining, and the planner finds no move for its threads. One that is stopping
    /// suspends those itself.
    pub(super) fn strands_threads(&self, node: &Node) -> bool {
        node.member.draining
            && !node.drain.is_stopping
            && self.now > node.last_ordered + MOVES_TIMEOUT
            && node.report.jobs.iter().any(|load| load.threads > 0)
    }

    /// A drain is not stuck while threads are being suspended.
    pub(super) fn note_room_being_made(&mut self) {
        self.nodes.values_mut().for_each(|node| node.drain.room_made_at = self.now);
    }

    /// The holders of each checkpoint and volume that has a copy on this node. What is lost holds up nothing.
    pub(super) fn holdings(&self, id: NodeId) -> impl Iterator<Item = &[Holder]> {
        let chains = self.directory.held_by(id).flat_map(|(_, entry)| {
            let committed = Some(entry.restored_from()).filter(|it| *it != entry.holders);
            committed.into_iter().chain([&entry.holders[..]])
        });
        let volumes = self.volumes.on(id).filter(|it| !it.is_all_lost());
        chains.chain(volumes.map(|volume| &volume.replicas[..]))
    }

    fn arriving_copies(&self, id: NodeId) -> usize {
        self.repairs.count_on(id)
            + self.volumes.repairers().values().filter(|it| **it == id).count()
    }

    pub(super) fn has_copies_to_move(&self, id: NodeId) -> bool {
        self.arriving_copies(id) > 0
            || self.holdings(id).any(|it| self.roster.holds_up_drain(id, it))
    }

    /// The nodes whose copies would be the last ones without this node.
    pub fn heirs_of(&self, id: NodeId) -> BTreeSet<NodeId> {
        self.holdings(id).flatten().filter(|it| self.roster.counts(it)).map(|it| it.node).collect()
    }

    /// Forgets the nodes that drained themselves, have stayed away, and have no copy that a thread names.
    pub(super) fn forget_departed_nodes(&mut self) {
        let has_departed = |node: &&Node| {
            node.drain.is_its_own
                && node.member.session.is_none()
                && self.now >= node.since + self.forget_after
                && self.holdings(node.member.id).next().is_none()
        };
        // In a cluster that has been stopped as a whole, no node has left the others.
        if !self.sessions.is_empty() {
            let departed = self.nodes.values().filter(has_departed).map(|node| node.member.id);
            Vec::from_iter(departed).into_iter().for_each(|id| self.remove_node(id));
        }
    }

    pub fn drain_progress(&mut self, name: &str) -> Result<Drained> {
        let id = self.node_id(name)?;
        if !self.roster.is_draining(id) {
            return Err(Error::Refused(format!("node {name} has been undrained")));
        }
        let held = self.holdings(id).filter(|it| self.roster.holds_up_drain(id, it));
        let copies_left = (held.count() + self.arriving_copies(id)) as u64;
        let seen = &mut self.nodes.get_mut(&id).expect("it was just found").drain.copies_left;
        if seen.0 != copies_left {
            *seen = (copies_left, self.now);
        }
        let node = &self.nodes[&id];
        let living = self.living_on(node);
        let others = || self.nodes.values().filter(|other| other.is_usable());
        let stuck = if living == 0 && (copies_left == 0 || others().next().is_some()) {
            let changed_at = node.drain.copies_left.1.max(node.last_ordered);
            (copies_left > 0 && self.now > changed_at + COPIES_PATIENCE).then(|| COPIES_STAY.into())
        } else if others().next().is_none() {
            Some("no other node can take them; start or undrain one".into())
        } else if self.now > node.last_ordered.max(node.drain.room_made_at) + DRAIN_PATIENCE {
            let free =
                |n: &Node| n.member.spec.memory_bytes.saturating_sub(n.report.memory.used_bytes);
            Some(format!(
                "they need {}, and no node that can run them has room ({} is free in all); add a \
                 node, or wait for a job to end",
                Size(node.report.memory.used_bytes),
                Size(others().map(free).sum())
            ))
        } else {
            None
        };
        // Each lane that is open may owe pages to a thread that has left.
        Ok(Drained {
            threads_left: living.max(node.report.transfers.outgoing_lanes),
            copies_left,
            stuck,
            waiting: self.why_threads_stay(node),
        })
    }

    fn why_threads_stay(&self, node: &Node) -> Option<String> {
        let of_job = |load: &JobLoad| {
            let why = self.jobs.contains_key(&load.job).then(|| self.job(load.job))?.waiting?;
            Some(format!("job {} is waiting: {why}", load.job))
        };
        let is_held_up = |load: &&JobLoad| load.restoring_threads + load.unsaved_threads > 0;
        let is_here = |job: &JobId| node.report.jobs.iter().any(|load| load.job == *job);
        let mut unfit = self.nodes.values().flat_map(|other| &other.report.unfit_for);
        let unreached = node.report.control.unreached.first().map(|&other| {
            format!("{} cannot reach {}", node.member.spec.name, self.name_of(other))
        });
        let shut_out = || {
            let job = self.shut_out_jobs(node.member.id, &node.report.jobs).pop_first()?;
            Some(format!(
                "no other node can map the threads of job {job}, so they will be suspended once it has \
                 a new checkpoint; to end that wait, add a node or cancel the job"
            ))
        };
        unreached
            .or_else(|| node.report.jobs.iter().find(is_held_up).and_then(of_job))
            .or_else(shut_out)
            .or_else(|| unfit.find(|(job, _)| is_here(job)).map(|(_, why)| why.clone()))
    }
}
