//! Nodes, threads and shares, as the API shows them.

use super::{Node, Scope, State};
use crate::error::Result;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::api::{
    Decision, NodeCounters, NodeInfo, NodeJob, NodeState, ShareInfo, ThreadInfo, ThreadPhase,
};
use tidewater_model::{JobId, NodeId, TenantId};
use tidewater_protocol::wire::control::{Counters, JobLoad};

impl State {
    /// What the directory knows of each thread, with the addresses of the nodes that know more.
    pub fn threads(&self, job: JobId) -> (Vec<ThreadInfo>, BTreeMap<String, String>) {
        let mut owners = BTreeMap::new();
        let threads = self.directory.entries(job).map(|(id, entry)| {
            let node = entry.owner.map(|seat| self.name_of(seat.node));
            if let Some(address) = entry.owner.and_then(|seat| self.contact_of(seat.node)) {
                owners.extend(node.clone().map(|name| (name, address)));
            }
            let state = match entry {
                _ if entry.exited => ThreadPhase::Exited,
                _ if entry.is_suspended() => ThreadPhase::Suspended,
                _ if entry.owner.is_none() => ThreadPhase::Waiting,
                _ if entry.restoring => ThreadPhase::Restoring,
                _ if entry.intent.is_some() => ThreadPhase::Moving,
                _ => ThreadPhase::Starting,
            };
            ThreadInfo {
                task: self.reference(job).and_then(|it| it.task),
                id: id.0,
                rank: id.rank(),
                cpus: self.jobs[&job].submission.job.spec.cpus,
                node,
                state,
                moves: entry.moves,
                memory_bytes: 0,
                epoch: entry.epoch.0,
                holders: entry.holders.iter().map(|holder| self.name_of(holder.node)).collect(),
                checkpoint_age_s: None,
            }
        });
        (threads.collect(), owners)
    }

    /// By name, with numbers in their natural order.
    pub fn nodes(&self, scope: Scope) -> Vec<NodeInfo> {
        let mut nodes =
            Vec::from_iter(self.members.nodes().map(|node| self.node_info(node, scope)));
        nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        nodes
    }

    pub fn node_id(&self, name: &str) -> Result<NodeId> {
        Ok(self.members.named(name)?.id())
    }

    pub fn shares(&self, scope: Scope) -> Vec<ShareInfo> {
        let visible = self
            .planner
            .get()
            .into_iter()
            .flat_map(|planner| planner.shares())
            .filter(|share| scope.covers(share.tenant));
        let shares = visible.map(|share| ShareInfo {
            tenant: self.tenant_name(share.tenant),
            weight: share.weight,
            entitled_cpus: share.entitled_cpus,
            used_cpus: share.used_cpus,
            thread_time: self.thread_times.of_tenant(self.now, share.tenant),
        });
        shares.collect()
    }

    pub fn decisions(&self, scope: Scope, from_serial: u64) -> Vec<Decision> {
        let recent = self.decisions.iter().filter(|decision| decision.serial >= from_serial);
        recent.filter(|decision| self.can_see(scope, decision.job)).cloned().collect()
    }

    pub(super) fn can_see(&self, scope: Scope, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|job| scope.covers(job.submission.job.tenant))
    }

    pub(super) fn living_on(&self, node: &Node) -> u64 {
        let named = node.seat().into_iter().flat_map(|seat| self.directory.named_in(seat));
        named.filter_map(|key| self.directory.entry(key)).filter(|e| !e.exited).count() as u64
    }

    /// Its state, and how many living threads it owns.
    pub(super) fn standing(&self, node: &Node) -> (NodeState, u64) {
        let threads = node.seat().map_or(0, |seat| self.directory.living_owned_by(seat));
        let state = match (node.member().session, node.member().draining) {
            (None, _) => NodeState::Down,
            (_, false) => NodeState::Up,
            (_, true)
                if threads > 0
                    || node.report().transfers.outgoing_lanes > 0
                    || self.has_copies_to_move(node.id()) =>
            {
                NodeState::Draining
            }
            (_, true) => NodeState::Drained,
        };
        (state, threads)
    }

    fn node_info(&self, node: &Node, scope: Scope) -> NodeInfo {
        let (spec, report) = (&node.member().spec, node.report());
        let (state, threads) = self.standing(node);
        let jobs = report.jobs.iter().filter(|load| self.can_see(scope, load.job));
        let by_tenant = |times: &[(TenantId, Duration)]| {
            let visible = times.iter().filter(|(tenant, _)| scope.covers(*tenant));
            visible.map(|(id, time)| (self.tenant_name(*id), time.as_secs_f64())).collect()
        };
        NodeInfo {
            name: spec.name.clone(),
            state,
            pid: spec.pid,
            threads,
            memory_bytes: report.memory.used_bytes,
            exposed_threads: node.report().replicas.exposed_threads,
            unloaded_bytes: report.transfers.unloaded_bytes,
            memory_capacity_bytes: spec.memory_bytes,
            cpus: spec.cpus,
            address: spec.address.clone(),
            machine: spec.machine.clone(),
            rack: spec.rack.clone(),
            link_bits_per_s: spec.link_bits_per_s.or(report.transfers.link_bits_per_s),
            session: node.member().session.map(|session| session.0),
            reported_at: node.reported_at(),
            jobs: jobs.map(|load| self.node_job(load)).collect(),
            cpu_s: by_tenant(&report.cpu.used),
            spun_s: by_tenant(&report.cpu.spun),
            charged_s: by_tenant(&report.cpu.charged_timed),
            cores: report.cpu.cores,
            counters: counters(report.counters),
        }
    }

    fn node_job(&self, load: &JobLoad) -> NodeJob {
        NodeJob {
            job: load.job,
            tenant: self.jobs[&load.job].submission.tenant_name.clone(),
            threads: load.threads,
            runnable: load.runnable,
            memory_bytes: load.memory_bytes,
            largest_thread_bytes: load.largest_thread_bytes,
            progress: load.progress,
        }
    }
}

fn counters(counted: Counters) -> NodeCounters {
    NodeCounters {
        threads_moved: counted.threads_moved,
        bytes_moved: counted.bytes_moved,
        bytes_replicated: counted.bytes_replicated,
        checkpoints: counted.checkpoints,
        threads_restored: counted.threads_restored,
    }
}
