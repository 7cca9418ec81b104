//! What is left on a draining node: its threads, and its copies of checkpoints and files.
//!
//! The planner moves the threads. Their owners, or [repairs](super::repairs), move the copies.

use super::{Node, State};
use crate::error::{Error, Result};
use std::collections::BTreeSet;
use tidewater_model::api::Drained;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::entry::{Holder, Seat};
use tidewater_protocol::wire::control::{DrainProgress, JobLoad, Reply};

impl State {
    /// For an operator.
    pub fn set_draining(&mut self, name: &str, draining: bool) -> Result<()> {
        if let Some(change) = self.members.set_draining(self.now, self.node_id(name)?, draining) {
            self.save_member(change);
        }
        Ok(())
    }

    /// For a node that has been told to stop, which asks again until it may.
    pub fn drain_before_stop(
        &mut self,
        sender: &str,
        seat: Seat,
        has_saved: bool,
        must_read_back: &mut bool,
    ) -> Reply {
        if !self.members.is_named(seat.node, sender) || !self.directory.is_live(seat) {
            return Reply::Expired;
        }
        if let Some(change) = self.members.note_stopping(self.now, seat.node, has_saved) {
            self.save_member(change);
        }
        let node = &self.members[seat.node];
        Reply::Drain(if let Some(impossible) = self.members.impossible_drain() {
            impossible
        } else if self.living_on(node) > 0 || self.has_copies_to_move(seat.node) {
            DrainProgress::UnderWay
        } else {
            *must_read_back = !self.is_all_read_back(seat.node);
            if *must_read_back { DrainProgress::UnderWay } else { DrainProgress::Done }
        })
    }

    /// The holders of each checkpoint and volume that has a copy on this node. What is lost holds up nothing.
    pub(super) fn holdings(&self, id: NodeId) -> impl Iterator<Item = &[Holder]> {
        let chains = self.directory.held_by(id).flat_map(|(_, entry)| {
            let committed = Some(entry.relied_on()).filter(|it| *it != entry.holders);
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
            || self.holdings(id).any(|it| self.members.roster().holds_up_drain(id, it))
    }

    /// The nodes whose copies would be the last ones without this node.
    pub fn heirs_of(&self, id: NodeId) -> BTreeSet<NodeId> {
        self.holdings(id)
            .flatten()
            .filter(|it| self.members.roster().counts(it))
            .map(|it| it.node)
            .collect()
    }

    /// Forgets the nodes that drained themselves, have stayed away, and have no copy that a thread names.
    pub(super) fn forget_departed_nodes(&mut self) {
        let departed = self.members.departed(self.now, self.forget_after);
        let departed = Vec::from_iter(departed.filter(|&id| self.holdings(id).next().is_none()));
        departed.into_iter().for_each(|id| self.remove_node(id));
    }

    pub fn drain_progress(&mut self, name: &str) -> Result<Drained> {
        let id = self.node_id(name)?;
        if !self.members.roster().is_draining(id) {
            return Err(Error::Refused(format!("node {name} has been undrained")));
        }
        let held = self.holdings(id).filter(|it| self.members.roster().holds_up_drain(id, it));
        let copies_left = (held.count() + self.arriving_copies(id)) as u64;
        let living = self.living_on(&self.members[id]);
        let stuck = self.members.judge_drain(self.now, id, living, copies_left);
        let node = &self.members[id];
        // Each lane that is open may owe pages to a thread that has left.
        Ok(Drained {
            threads_left: living.max(node.report().transfers.outgoing_lanes),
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
        let is_here = |job: &JobId| node.report().jobs.iter().any(|load| load.job == *job);
        let mut unfit = self.members.nodes().flat_map(|other| &other.report().unfit_for);
        let unreached = node.report().control.unreached.first().map(|&other| {
            format!("{} cannot reach {}", node.member().spec.name, self.name_of(other))
        });
        let shut_out = || {
            let job = self.shut_out_jobs(node.id(), &node.report().jobs).pop_first()?;
            Some(format!(
                "no other node can map the threads of job {job}, so they will be suspended once it has \
                 a new checkpoint; to end that wait, add a node or cancel the job"
            ))
        };
        unreached
            .or_else(|| node.report().jobs.iter().find(is_held_up).and_then(of_job))
            .or_else(shut_out)
            .or_else(|| unfit.find(|(job, _)| is_here(job)).map(|(_, why)| why.clone()))
    }
}
