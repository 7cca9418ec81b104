//! The state, as the API shows it.

use super::health::OUTPUT_LOST;
use super::{JobState, Node, Scope, State};
use crate::error::Result;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::api::{
    self, Decision, JobInfo, NodeCounters, NodeInfo, NodeJob, NodeState, STATUS_CANCELLED,
    STATUS_TIDEWATER_FAILED, ShareInfo, ThreadInfo, ThreadPhase,
};
use tidewater_model::{JobId, NodeId, TenantId};
use tidewater_protocol::directory::{Outcome, Tally};
use tidewater_protocol::wire::control::{Counters, JobLoad};

/// A job's load, summed over the nodes' last reports.
#[derive(Clone, Copy, Default)]
struct Load {
    unsaved_threads: u64,
    is_refused_mail_room: bool,
    is_cramped: bool,
    nodes: u64,
    memory_bytes: u64,
}

impl State {
    pub fn job(&self, id: JobId) -> JobInfo {
        self.job_info(&self.jobs[&id], &self.loads(Some(id)))
    }

    /// Oldest first.
    pub fn jobs(&self, scope: Scope) -> Vec<JobInfo> {
        self.recent_jobs(scope, usize::MAX)
    }

    /// Those that have not ended, and the last `most_ended` that have.
    pub(super) fn recent_jobs(&self, scope: Scope, most_ended: usize) -> Vec<JobInfo> {
        let loads = self.loads(None);
        let visible = self.jobs.values().filter(|job| scope.covers(job.submission.job.tenant));
        let (mut ended, running): (Vec<_>, Vec<_>) =
            visible.partition(|job| job.history.end.is_some());
        if ended.len() > most_ended {
            let ended_at = |job: &JobState| job.history.end.as_ref().map_or(0.0, |end| end.1);
            ended.select_nth_unstable_by(most_ended, |a, b| ended_at(b).total_cmp(&ended_at(a)));
            ended.truncate(most_ended);
        }
        let mut jobs =
            Vec::from_iter(running.into_iter().chain(ended).map(|job| self.job_info(job, &loads)));
        jobs.sort_by(|a, b| a.submitted_at.total_cmp(&b.submitted_at));
        jobs
    }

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
                id: id.0,
                rank: id.rank(),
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
        let mut nodes = Vec::from_iter(self.nodes.values().map(|node| self.node_info(node, scope)));
        nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        nodes
    }

    pub fn node_id(&self, name: &str) -> Result<NodeId> {
        Ok(self.node_named(name)?.member.id)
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
        });
        shares.collect()
    }

    pub fn decisions(&self, scope: Scope, from_serial: u64) -> Vec<Decision> {
        let recent = self.decisions.iter().filter(|decision| decision.serial >= from_serial);
        recent.filter(|decision| self.can_see(scope, decision.job)).cloned().collect()
    }

    /// The load of one job, or of all.
    fn loads(&self, only: Option<JobId>) -> BTreeMap<JobId, Load> {
        let mut loads = BTreeMap::<JobId, Load>::new();
        let reported = self.nodes.values().flat_map(|node| &node.report.jobs);
        for part in reported.filter(|part| only.is_none_or(|job| job == part.job)) {
            let load = loads.entry(part.job).or_default();
            load.nodes += u64::from(part.threads > 0);
            load.unsaved_threads += part.unsaved_threads;
            load.is_cramped |= part.wanted_bytes > 0;
            load.is_refused_mail_room |= part.is_refused_mail_room;
            load.memory_bytes = load.memory_bytes.saturating_add(part.memory_bytes);
        }
        loads
    }

    pub(super) fn can_see(&self, scope: Scope, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|job| scope.covers(job.submission.job.tenant))
    }

    fn job_info(&self, job: &JobState, loads: &BTreeMap<JobId, Load>) -> JobInfo {
        let (submission, history) = (&job.submission, &job.history);
        let id = submission.job.id;
        let tally = self.directory.tally(id);
        let load = loads.get(&id).copied().filter(|_| tally.is_some()).unwrap_or_default();
        let (state, exit_status, reason) = match (&history.end, tally) {
            (Some(_), _) if self.has_lost_output(job) => {
                describe(&Outcome::Broken(OUTPUT_LOST.into()))
            }
            (Some((outcome, _)), _) => describe(outcome),
            (_, Some(all)) if all.unplaced + all.suspended == all.living => {
                let is_held =
                    self.is_held_on_disk(id) && (all.unplaced == 0 || job.unplaceable.is_some());
                (
                    if is_held { api::JobState::Suspended } else { api::JobState::Waiting },
                    None,
                    None,
                )
            }
            _ => (api::JobState::Running, None, None),
        };
        JobInfo {
            id,
            tenant: submission.tenant_name.clone(),
            name: submission.job.spec.name.clone(),
            state,
            ranks: submission.job.spec.ranks,
            recovery: match self.directory.entries(id).next().and_then(|(_, it)| it.committed()) {
                Some(_) => tidewater_model::Recovery::Job,
                None => submission.job.spec.recovery.unwrap_or_default(),
            },
            threads: tally.map_or(0, |tally| tally.living),
            suspend_requested: self.is_held_on_disk(id),
            suspended_threads: tally.map_or(0, |tally| tally.suspended),
            nodes: load.nodes,
            memory_bytes: load.memory_bytes,
            progress: history.progress,
            moves: history.moves,
            waiting: self.explain_wait(
                id,
                tally.and_then(|tally| {
                    let awaited = (tally.restoring + tally.exited > 0)
                        .then(|| self.awaited_nodes(id).or_else(|| self.awaited_disk(id)))
                        .flatten();
                    self.lost_upload(job)
                        .or(awaited)
                        .or_else(|| self.unreached_host(id))
                        .or_else(|| self.why_suspended(id, tally).filter(|_| self.stays_lost(id)))
                        .or_else(|| self.why_unfit(id, tally.unplaced))
                        .or_else(|| self.awaited_room(id))
                        .or_else(|| why_waiting(job, tally, load.unsaved_threads))
                        .or_else(|| self.why_suspended(id, tally))
                        .or_else(|| self.awaited_memory(id, load.is_cramped))
                        .or_else(|| load.is_refused_mail_room.then(|| NO_MAIL_ROOM.into()))
                        .or_else(|| self.is_forsaken(id).then(|| FORSAKEN.into()))
                }),
            ),
            exit_status,
            reason,
            undelivered_threads: history.undelivered.files,
            cut_short_threads: history.undelivered.output,
            submitted_at: submission.submitted_at,
            ended_at: history.end.as_ref().map(|end| end.1),
        }
    }

    /// What keeps some node from starting the job's threads, if any of them have no node.
    fn why_unfit(&self, job: JobId, unplaced: u64) -> Option<String> {
        if unplaced == 0 {
            return None;
        }
        let mut reported = self.nodes.values().flat_map(|node| &node.report.unfit_for);
        let (_, why) = reported.find(|(id, _)| *id == job)?;
        Some(format!("{unplaced} threads have no node, and {why}"))
    }

    pub(super) fn living_on(&self, node: &Node) -> u64 {
        let named = node.seat().into_iter().flat_map(|seat| self.directory.named_in(seat));
        named.filter_map(|key| self.directory.entry(key)).filter(|e| !e.exited).count() as u64
    }

    /// Its state, and how many living threads it owns.
    pub(super) fn standing(&self, node: &Node) -> (NodeState, u64) {
        let threads = node.seat().map_or(0, |seat| self.directory.living_owned_by(seat));
        let state = match (node.member.session, node.member.draining) {
            (None, _) => NodeState::Down,
            (_, false) => NodeState::Up,
            (_, true)
                if threads > 0
                    || node.report.transfers.outgoing_lanes > 0
                    || self.copies_to_move(node.member.id).next().is_some() =>
            {
                NodeState::Draining
            }
            (_, true) => NodeState::Drained,
        };
        (state, threads)
    }

    fn node_info(&self, node: &Node, scope: Scope) -> NodeInfo {
        let (spec, report) = (&node.member.spec, &node.report);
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
            exposed_threads: node.report.replicas.exposed_threads,
            unloaded_bytes: report.transfers.unloaded_bytes,
            memory_capacity_bytes: spec.memory_bytes,
            cpus: spec.cpus,
            address: spec.address.clone(),
            machine: spec.machine.clone(),
            rack: spec.rack.clone(),
            link_bits_per_s: spec.link_bits_per_s.or(report.transfers.link_bits_per_s),
            session: node.member.session.map(|session| session.0),
            reported_at: node.reported_at,
            jobs: jobs.map(|load| self.node_job(load)).collect(),
            cpu_s: by_tenant(&report.cpu.used),
            spun_s: by_tenant(&report.cpu.spun),
            charged_s: by_tenant(&report.cpu.charged_timed),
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

const FORSAKEN: &str = "its threads all wait for a message from anyone, and none is on its way, so it \
    will never end; stop it with `tidewater cancel`";

const NO_MAIL_ROOM: &str = "its unreceived mail has filled its tenant's quota of memory, or the \
    cluster; it goes on when some is received, or after `tidewater tenant set NAME --max-memory SIZE`";

fn why_waiting(
    job: &JobState,
    Tally { unplaced, restoring, .. }: Tally,
    unsaved: u64,
) -> Option<String> {
    let is_ending = job.history.stopping.is_some();
    if is_ending && job.output_trouble.is_some() {
        job.output_trouble.clone()
    } else if unplaced > 0 && (!is_ending || job.unplaceable.is_some()) {
        let why = job.unplaceable.as_deref().unwrap_or("most nodes are down, and expected back");
        Some(format!("{unplaced} threads have no node: {why}"))
    } else if restoring > 0 {
        Some(format!("{restoring} threads are being restored from their checkpoints"))
    } else if unsaved > 0 {
        Some(format!(
            "{unsaved} threads cannot be checkpointed: that needs two machines that are up and have \
             room on their disks, or nodes started with --single-machine; see `tidewater nodes`"
        ))
    } else {
        job.output_trouble.clone()
    }
}

/// The state, exit status and reason of a job that has ended.
fn describe(outcome: &Outcome) -> (api::JobState, Option<u8>, Option<String>) {
    use api::JobState::{Cancelled, Failed, Succeeded};
    match outcome {
        Outcome::Succeeded => (Succeeded, Some(0), None),
        Outcome::Cancelled => (Cancelled, Some(STATUS_CANCELLED), None),
        Outcome::Broken(reason) => (Failed, Some(STATUS_TIDEWATER_FAILED), Some(reason.clone())),
        Outcome::RankFailed { rank, exit } => {
            let why = exit.reason.clone();
            let why = why.unwrap_or_else(|| format!("exited with status {}", exit.status));
            (Failed, Some(exit.status), Some(format!("rank {rank}: {why}")))
        }
    }
}
