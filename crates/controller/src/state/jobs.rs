//! A job's life: admission, moves asked for by hand, output, its end, and being forgotten.

use super::{Scope, State};
use crate::clock;
use crate::error::{Error, Result};
use crate::records::{History, Key, Submission};
use crate::store::{Item, Segment};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{
    Amount, CpuNeed, Job, JobId, JobSpec, NodeId, TenantId, ThreadId, ThreadKey,
};
use tidewater_protocol::directory::{Outcome, Tally};
use tidewater_protocol::wire::control::Grant;
use tidewater_worker::program::Footprint;
use tokio::sync::watch;

/// A job's record and output are kept for this long after it has ended.
const KEPT_S: f64 = 14.0 * 24.0 * 3600.0;

pub(super) struct JobState {
    pub submission: Submission,
    pub history: History,
    /// Why the planner last had no node for its threads.
    pub unplaceable: Option<String>,
    /// Why its output last could not be stored.
    pub output_trouble: Option<String>,
    /// Rung when it has more output, and when it ends.
    bell: watch::Sender<()>,
}

/// A checked request for a job, whose program and inputs are safely stored.
pub struct Admission {
    pub tenant: TenantId,
    pub key: String,
    pub spec: JobSpec,
    pub footprint: Footprint,
    pub seed: [u8; 32],
}

impl JobState {
    pub fn new(submission: Submission) -> Self {
        let (history, unplaceable, output_trouble, bell) = Default::default();
        Self { submission, history, unplaceable, output_trouble, bell }
    }
}

impl State {
    /// The job that an earlier request with this key made.
    pub fn submitted(&self, tenant: TenantId, key: &str) -> Result<Option<JobId>> {
        let id = job_id(tenant, key);
        match self.jobs.get(&id).map(|job| &job.submission) {
            Some(other) if other.key != key || other.job.tenant != tenant => Err(Error::Refused(
                format!("the job id {id} happens to be taken; submit the job again"),
            )),
            found => Ok(found.map(|_| id)),
        }
    }

    /// `Unavailable` means that the answer is not known yet.
    pub fn admit(&mut self, admission: &Admission) -> Result<JobId> {
        let &Admission { tenant, ref key, ref spec, footprint, seed } = admission;
        if let Some(id) = self.submitted(tenant, key)? {
            return Ok(id);
        }
        let (id, cpu) = (job_id(tenant, key), self.cpu_need()?);
        let Footprint { birth_bytes, home_bytes } = footprint;
        match self.ledger.admit(id, tenant, spec.ranks, birth_bytes, self.now) {
            Grant::Granted(_) => {}
            Grant::Refused(reason) => return Err(Error::Refused(reason)),
            Grant::Later => {
                let why = "how much quota is free is not known until every node has reported and \
                           lost threads are restored; see `tidewater nodes`, and try again";
                return Err(Error::Unavailable(why.into()));
            }
        }
        if let Err(too_many) = self.directory.add_job(id, spec.ranks, home_bytes) {
            self.ledger.remove_job(id);
            return Err(Error::Refused(too_many.to_string()));
        }
        let job = Job { id, tenant, spec: spec.clone(), seed, cpu, birth_bytes, home_bytes };
        self.planner.add_job(&job);
        let (key, tenant_name) = (key.clone(), self.tenant_name(tenant));
        let (ranks, program) = (spec.ranks, &spec.name);
        tracing::info!(job = %id, tenant = tenant_name, ranks, program, "job admitted");
        let submission = Submission { job, key, tenant_name, submitted_at: clock::unix_s() };
        self.writes.put(Key::Submission(id), &submission);
        self.jobs.insert(id, JobState::new(submission));
        let quota = self.tenants[&tenant].quota();
        self.change_history(id, |history| history.ceiling = quota);
        Ok(id)
    }

    /// The need that the most CPUs meet. Masking has a price, so an exact kind wins a tie.
    fn cpu_need(&self) -> Result<CpuNeed> {
        let nodes = || {
            let expected = self.nodes.values().filter(|n| n.is_usable() || n.is_absent(self.now));
            expected.map(|node| &node.member.spec)
        };
        let needs = nodes().flat_map(|n| [CpuNeed::Kind(n.cpu.kind), CpuNeed::Level(n.cpu.level)]);
        let best = BTreeSet::from_iter(needs).into_iter().max_by_key(|&need| {
            let cpus: f64 = nodes().filter(|node| node.cpu.meets(need)).map(|node| node.cpus).sum();
            ((cpus * 1e3) as u64, matches!(need, CpuNeed::Kind(_)))
        });
        best.ok_or_else(|| {
            let why = "no node is up to run the job; start one, or see `tidewater nodes`";
            Error::Refused(why.into())
        })
    }

    /// The one job in `scope` whose id starts with `prefix`.
    pub fn find_job(&self, scope: Scope, prefix: &str) -> Result<JobId> {
        let unknown =
            || Error::NotFound(format!("there is no job {prefix}; `tidewater jobs` lists them"));
        let digits = prefix.parse::<JobId>().ok().filter(|_| prefix.len() <= 12);
        let (digits, open_bits) = (digits.ok_or_else(unknown)?.0, 4 * (12 - prefix.len()));
        let jobs = self.jobs.range(JobId(digits << open_bits)..JobId((digits + 1) << open_bits));
        let mut jobs = jobs.filter(|(_, job)| scope.covers(job.submission.job.tenant));
        match (jobs.next(), jobs.next()) {
            (Some((&id, _)), None) => Ok(id),
            (Some((one, _)), Some((other, _))) => Err(Error::Invalid(format!(
                "{prefix} could be job {one} or {other}; give more of its id"
            ))),
            _ => Err(unknown()),
        }
    }

    pub fn cancel(&mut self, job: JobId) {
        self.directory.end_job(job, Outcome::Cancelled);
        self.absorb_directory();
    }

    /// Checks a move asked for by hand, and returns the node and the threads to take there.
    pub fn begin_move(
        &self,
        job: JobId,
        to: &str,
        threads: Option<&[u64]>,
    ) -> Result<(NodeId, BTreeSet<ThreadId>)> {
        let member = &self.node_named(to)?.member;
        let spec = &self.jobs[&job].submission.job;
        if !member.spec.cpu.meets(spec.cpu) {
            return Err(Error::Refused(format!(
                "node {to} has another kind of processor than job {job} started on; choose another"
            )));
        }
        let Some(threads) = threads else {
            return Ok((member.id, self.directory.entries(job).map(|(id, _)| id).collect()));
        };
        let ranks = spec.spec.ranks;
        let threads = BTreeSet::from_iter(threads.iter().copied().map(ThreadId));
        match threads.iter().find(|thread| thread.rank() >= Some(ranks)) {
            Some(thread) => Err(Error::NotFound(format!(
                "job {job} has no rank {thread}; its ranks are 0 to {}",
                ranks - 1
            ))),
            None => Ok((member.id, threads)),
        }
    }

    /// Drops from `pending` the threads that have arrived or exited, and groups the rest by the
    /// address of their owner. Keeps the planner from undoing the move.
    pub fn continue_move(
        &mut self,
        job: JobId,
        to: NodeId,
        pending: &mut BTreeSet<ThreadId>,
    ) -> Result<BTreeMap<String, Vec<ThreadId>>> {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        pending.retain(|&thread| {
            let entry = self.directory.entry(ThreadKey { job, thread }).filter(|e| !e.exited);
            let Some(owner) = entry.map(|entry| entry.owner) else { return false };
            if let Some(owner) = owner.filter(|owner| owner.node != to) {
                sources.entry(owner.node).or_default().push(thread);
            }
            owner.is_none_or(|owner| owner.node != to)
        });
        let member = &self.nodes[&to].member;
        let name = &member.spec.name;
        if !pending.is_empty() && member.session.is_none() {
            return Err(Error::Refused(format!("node {name} is down; see `tidewater nodes`")));
        } else if !pending.is_empty() && member.draining {
            return Err(Error::Refused(format!(
                "node {name} is drained; let it take threads with `tidewater undrain {name}`"
            )));
        }
        self.planner.pin(self.now, job);
        let reachable = |(node, threads)| Some((self.address_of(node)?, threads));
        Ok(sources.into_iter().filter_map(reachable).collect())
    }

    /// The job's confirmed output, and whether the job has ended.
    pub fn output(&self, job: JobId) -> (Vec<Segment>, bool) {
        let history = self.jobs.get(&job).map(|job| &job.history);
        history.map_or((Vec::new(), true), |kept| (kept.output.clone(), kept.end.is_some()))
    }

    /// Confirms a segment up to its length, unless the job has ended: its output is then final.
    pub fn extend_output(&mut self, id: JobId, segment: Segment) -> Result<()> {
        let job = self.jobs.get_mut(&id).filter(|job| job.history.end.is_none());
        let job = job.ok_or_else(|| Error::Refused(format!("job {id} has ended")))?;
        job.bell.send_replace(());
        self.change_history(id, |history| {
            history.output.pop_if(|last| last.id == segment.id);
            history.output.push(segment);
        });
        Ok(())
    }

    /// Returns whether all was well until now.
    pub fn set_output_trouble(&mut self, job: JobId, trouble: Option<String>) -> bool {
        let Some(job) = self.jobs.get_mut(&job) else { return false };
        std::mem::replace(&mut job.output_trouble, trouble).is_none()
    }

    /// Rings when the job has more output, or ends.
    pub fn bell(&self, job: JobId) -> watch::Receiver<()> {
        self.jobs[&job].bell.subscribe()
    }

    pub fn is_running(&self, job: JobId) -> bool {
        self.directory.tally(job).is_some()
    }

    /// All that every controller's store should hold, what running jobs need first.
    pub fn stored_items(&self) -> Vec<Item> {
        let running = self.jobs.values().filter(|job| job.history.end.is_none());
        let blobs = running
            .map(|job| &job.submission.job.spec)
            .flat_map(|spec| spec.inputs.iter().map(|input| input.digest).chain([spec.program]));
        let output = self.jobs.values().flat_map(|job| &job.history.output);
        let blobs = BTreeSet::from_iter(blobs).into_iter().map(Item::Blob);
        blobs.chain(output.copied().map(Item::Output)).collect()
    }

    pub(super) fn count_job(&mut self, id: JobId, tally: Tally) {
        let JobState { submission: Submission { job, .. }, history, .. } = &self.jobs[&id];
        let born = Amount { threads: tally.living, bytes: tally.living * job.birth_bytes };
        self.ledger.set_job(id, job.tenant, born, tally.restoring);
        if history.recoveries != tally.recoveries {
            self.change_history(id, |history| history.recoveries = tally.recoveries);
        }
    }

    /// Fails a job whose worker has spawned threads that it was never granted. A restored thread
    /// honestly repeats grants that have since gone to others, which can at most double the count.
    pub(super) fn check_births(&mut self, id: JobId) {
        let Some(job) = self.jobs.get(&id).filter(|job| job.history.end.is_none()) else { return };
        let (born, ceiling) = (self.ledger.born(job.submission.job.tenant), job.history.ceiling);
        if !born.fits_in(ceiling + ceiling) {
            let why =
                format!("it spawned without asking, until its tenant had {} threads", born.threads);
            self.directory.end_job(id, Outcome::Broken(why));
            self.absorb_directory();
        }
    }

    pub(super) fn record_end(&mut self, id: JobId, outcome: Outcome) {
        tracing::info!(job = %id, ?outcome, "job ended");
        self.ledger.remove_job(id);
        self.planner.remove_job(id);
        self.plan_soon();
        self.jobs[&id].bell.send_replace(());
        self.change_history(id, |history| history.end = Some((outcome, clock::unix_s())));
    }

    pub(super) fn change_history(&mut self, id: JobId, change: impl FnOnce(&mut History)) {
        let history = &mut self.jobs.get_mut(&id).expect("the job is on record").history;
        change(history);
        self.writes.put(Key::History(id), history);
        self.batch.jobs.insert(id, history.end.is_none().then_some(history.recoveries));
    }

    pub(super) fn job_mut(&mut self, id: JobId) -> &mut JobState {
        self.jobs.get_mut(&id).expect("the job is on record")
    }

    pub(super) fn forget_old_jobs(&mut self) {
        let oldest = clock::unix_s() - KEPT_S;
        let is_old = |job: &JobState| job.history.end.as_ref().is_some_and(|end| end.1 < oldest);
        for (id, _) in self.jobs.extract_if(.., |_, job| is_old(job)) {
            self.writes.delete(Key::Submission(id));
            self.writes.delete(Key::History(id));
        }
    }
}

/// A retry has the same key and so the same id, which no index is needed to find.
fn job_id(tenant: TenantId, key: &str) -> JobId {
    let hash =
        blake3::Hasher::new().update(&tenant.0.to_le_bytes()).update(key.as_bytes()).finalize();
    JobId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes")) >> 16)
}
