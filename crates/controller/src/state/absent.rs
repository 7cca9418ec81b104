//! Nodes that are down: which of them a thread waits for, and forgetting one that is gone for good.
//!
//! Invariant: a forgotten node's id is never used again, and its checkpoints are never read. If the
//! machine turns up after all, it joins as a new node.

use super::read_backs::Data;
use super::{Node, State};
use crate::error::{Error, Result};
use crate::records::Key;
use std::collections::BTreeMap;
use tidewater_model::{JobId, NodeId, ThreadKey};
use tidewater_protocol::entry::{Entry, Holder};
use tidewater_protocol::holders::as_holder;

/// A job's status names no more nodes than this.
const MOST_NAMED: usize = 3;

/// A thread that has exited stays for its mail. It is restored like any other, but never marked so.
pub(super) fn may_be_lost(entry: &Entry) -> bool {
    entry.restoring || entry.exited
}

impl State {
    /// Says which nodes that are down the job's threads cannot be restored without.
    pub(super) fn awaited_nodes(&self, job: JobId) -> Option<String> {
        self.members.nodes().find(|node| node.member().session.is_none())?;
        let (mut threads, mut nodes) = (0, BTreeMap::new());
        for (_, entry) in self.directory.entries(job).filter(|(_, it)| self.is_waiting(it)) {
            let holders =
                entry.restored_from().iter().filter_map(|holder| self.members.get(holder.node));
            let down = holders.filter(|node| node.member().session.is_none());
            let down = Vec::from_iter(down.map(|node| &node.member().spec));
            threads += u64::from(!down.is_empty());
            nodes.extend(down.into_iter().map(|spec| (&spec.name, &spec.machine)));
        }
        let first = *nodes.keys().next()?;
        let name = |(node, machine)| format!("{node} (machine {machine})");
        let mut names = Vec::from_iter(nodes.iter().take(MOST_NAMED).map(name)).join(", ");
        if nodes.len() > MOST_NAMED {
            names += &format!(" and {} more", nodes.len() - MOST_NAMED);
        }
        Some(format!(
            "{threads} threads wait for {names}, which may have their newest checkpoints; start \
             each again, or if one is gone for good, say so as in `tidewater forget {first}`"
        ))
    }

    /// Says so if a lost thread's other holder has restarted, and is not believed while this one cannot be read.
    pub(super) fn awaited_disk(&self, job: JobId) -> Option<String> {
        let is_bad = |node: &&Node| {
            node.report().replicas.is_disk_failing || node.report().replicas.is_disk_hung
        };
        self.members.nodes().find(is_bad)?;
        let mut lost = self.directory.entries(job).filter(|(_, entry)| may_be_lost(entry));
        let bad = lost.find_map(|(_, entry)| {
            let holders = entry.restored_from().iter();
            let mut holders = holders.filter_map(|it| Some((it, self.members.get(it.node)?)));
            let is_believed = |(holder, node): (&Holder, &Node)| {
                node.member().session.is_some()
                    && node.member().spec.boot == holder.boot
                    && !is_bad(&node)
            };
            let bad = holders.clone().map(|(_, node)| node).find(is_bad);
            bad.filter(|_| !holders.any(is_believed))
        })?;
        let name = &bad.member().spec.name;
        Some(format!(
            "a thread waits for the disk of {name}, which fails and may have its newest checkpoint; \
             mend that disk, or stop the node and say `tidewater forget {name}`"
        ))
    }

    /// Tells the ledger whose lost threads all wait, for room or for a holder.
    pub(super) fn check_stranded(&mut self) {
        // A thread that has found no room is offered to one node after another.
        let lacks_room = |key, entry: &Entry| {
            entry.owner.is_none() || self.directory.unhoused_bytes(key).is_some()
        };
        let mut tenants = BTreeMap::new();
        for (&id, job) in &self.jobs {
            if self.directory.tally(id).is_some_and(|tally| tally.restoring > 0) {
                let mut lost = self.directory.entries(id).filter(|(_, entry)| entry.restoring);
                *tenants.entry(job.submission.job.tenant).or_insert(true) &=
                    lost.all(|(thread, entry)| {
                        lacks_room(ThreadKey { job: id, thread }, entry) || self.is_waiting(entry)
                    });
            }
        }
        let stranded = tenants.into_iter().filter_map(|(tenant, all)| all.then_some(tenant));
        self.ledger.set_stranded(&stranded.collect(), self.now);
    }

    /// One holder is enough to restore from only if it has not restarted.
    fn is_waiting(&self, entry: &Entry) -> bool {
        let is_unbroken = |holder: &Holder| {
            let member = self.members.get(holder.node).map(|node| node.member());
            member.is_some_and(|it| it.session.is_some() && it.spec.boot == holder.boot)
        };
        may_be_lost(entry) && !entry.restored_from().iter().any(is_unbroken)
    }

    pub fn node_to_forget(&self, name: &str) -> Result<NodeId> {
        let member = self.members.named(name)?.member();
        if member.session.is_some() {
            return Err(Error::Refused(format!(
                "node {name} is up; drain it and stop it, and forget it once `tidewater nodes` \
                 shows it down"
            )));
        }
        Ok(member.id)
    }

    pub fn forget_node(&mut self, name: &str, force: bool) -> Result<()> {
        let id = self.node_to_forget(name)?;
        let doomed = self.jobs_that_need(id);
        if let Some((job, doubted)) = doomed.first_key_value().filter(|_| !force) {
            let why = doubted.map_or(String::new(), |node| {
                let other = self.name_of(node);
                match self.could_keep_copies(node) {
                    true => format!(
                        ", since {other} has restarted with a disk that may be older than it had"
                    ),
                    false => format!(", since {other} is down, is drained or has a bad disk"),
                }
            });
            return Err(Error::Refused(format!(
                "node {name} has the last copy of a checkpoint of {} jobs, such as {job}, which \
                 could then fail{why}; bring it back, wait for `tidewater health --wait`, or add \
                 --force",
                doomed.len()
            )));
        }
        if let Some(data) = self.conclude_read_backs(id).first().filter(|_| !force) {
            let (what, job) = match *data {
                Data::Checkpoint(key) => ("a checkpoint", key.job),
                Data::Volume(job, _) => ("files", job),
            };
            return Err(Error::Refused(format!(
                "node {name} may have the last copy of {what} of job {job}, since the other is \
                 down, drained, corrupt, old or still being read; try again, bring it back, wait \
                 for `tidewater health --wait`, or add --force"
            )));
        }
        self.remove_node(id);
        Ok(())
    }

    pub(super) fn remove_node(&mut self, id: NodeId) {
        let change = self.members.forget(id);
        self.save_member(change);
        self.writes.delete(Key::Disk(id));
        self.write_off_volumes(id);
    }

    /// Whether a sound copy on the node would count.
    fn could_keep_copies(&self, node: NodeId) -> bool {
        self.members
            .roster()
            .live(node)
            .is_some_and(|it| self.members.roster().counts(&as_holder(it)))
    }

    /// The jobs with a thread whose other copies do not count, each with any holder that may yet have
    /// one. A thread that still runs counts too, since any reboot would lose it.
    fn jobs_that_need(&self, node: NodeId) -> BTreeMap<JobId, Option<NodeId>> {
        let has_its_disk = |holder: &&Holder| {
            self.members.get(holder.node).is_some_and(|it| it.member().spec.disk == holder.disk)
        };
        let need = |entry: &Entry| {
            let holders = entry.relied_on().iter().filter(has_its_disk);
            holders.clone().find(|it| it.node == node)?;
            let mut others = holders.filter(|it| it.node != node);
            let is_last = others
                .clone()
                .all(|it| !self.could_keep_copies(it.node) || self.members.may_have_old_disk(it));
            is_last.then(|| others.next().map(|it| it.node))
        };
        let of_job = |&job| Some((job, self.directory.entries(job).find_map(|(_, it)| need(it))?));
        self.jobs.keys().filter_map(of_job).collect()
    }
}
