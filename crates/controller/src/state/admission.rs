//! Admits a job: starts it if it fits, and otherwise queues or refuses it.
//!
//! Invariant: a job is saved with its client's key, so a request that is sent again, even to another
//! leader, finds the job that the first one made. Its id is random, so that a key which is used
//! again after its job has been forgotten makes a job that nobody takes for the old one.

use super::{JobState, Node, State};
use crate::error::{Error, Result};
use crate::records::{Key, Submission, Terms};
use std::collections::BTreeSet;
use tidewater_model::units::Size;
use tidewater_model::{Amount, Behaviour, CpuNeed, Job, JobId, JobSpec, TenantId};
use tidewater_protocol::directory::Directory;
use tidewater_protocol::wire::control::Grant;
use tidewater_scheduler::queue::Sizes;
use tidewater_worker::program::Footprint;

/// A checked request for a job, whose program and inputs are safely stored.
pub struct Admission {
    pub tenant: TenantId,
    pub key: String,
    pub spec: JobSpec,
    pub footprint: Footprint,
    /// The least that each thread is charged.
    pub reserve_bytes: u64,
    pub seed: [u8; 32],
    pub one_cpu_kind: bool,
    pub terms: Terms,
    /// It goes through the queue, and so waits for quota too.
    pub queues: bool,
    pub after: Vec<JobId>,
    pub stores: Option<crate::records::JobStores>,
}

/// A node needs about this part of its memory for itself, and for threads to move through.
const NODE_OVERHEAD_DIVISOR: u64 = 4;

impl State {
    /// The job that an earlier request with this key made.
    pub fn submitted(&self, tenant: TenantId, key: &str) -> Option<JobId> {
        self.job_keys.get(&(tenant, key.into())).copied()
    }

    pub(super) fn insert_job(&mut self, submission: Submission) {
        let Job { id, tenant, .. } = submission.job;
        if submission.job.task.is_none() {
            self.job_keys.insert((tenant, submission.key.clone()), id);
        }
        self.jobs.insert(id, JobState::new(submission));
        self.recount_footprint(id);
    }

    /// `Unavailable` means that the answer is not known yet. A job that has its quota, and lacks only room
    /// in the cluster, is queued if none is being made for it, or if it `has_waited` for that long enough.
    pub fn admit(&mut self, admission: &Admission, has_waited: bool) -> Result<JobId> {
        let &Admission { tenant, ref key, ref after, queues, .. } = admission;
        if let Some(id) = self.submitted(tenant, key) {
            return Ok(id);
        }
        let submission = self.submission_for(admission)?;
        self.check_width(&submission.job)?;
        let (id, need) = (submission.job.id, submission.need());
        let never = self.why_it_never_fits(&submission);
        let is_queued = if queues {
            never.map_or(Ok(true), |why| Err(Error::Refused(why)))?
        } else if let Some(why) = self.why_quota_is_spoken_for(&submission) {
            return Err(Error::Refused(never.unwrap_or(why)));
        } else if self.ledger.has_quota_for(id, tenant, need)
            && need.bytes <= self.ledger.pool_bytes()
            && self.node_sizes(Node::is_usable).places(&submission.job) < need.threads
        {
            // The ledger knows only sums.
            never.map_or(Ok(true), |why| Err(Error::Refused(why)))?
        } else {
            let may_wait = never.is_none() && self.ledger.has_quota_for(id, tenant, need);
            match self.ledger.admit(id, tenant, need.threads, submission.job.birth_bytes, self.now)
            {
                Grant::Granted(_) => false,
                Grant::Refused(_) if may_wait => true,
                Grant::Later(_) if may_wait && has_waited && self.ledger.have_all_reported() => {
                    true
                }
                Grant::Refused(reason) => return Err(Error::Refused(reason)),
                Grant::Later(awaited) => {
                    let why = super::memory::describe(awaited);
                    return Err(Error::Unavailable(format!("the job {why}")));
                }
            }
        };
        let (ranks, program) = (need.threads, &submission.job.spec.name);
        tracing::info!(job = %id, tenant = submission.tenant_name, ranks, program, "job admitted");
        let submission = Submission { serial: self.next_serial(), ..submission };
        self.writes.put(Key::Submission(id), &submission);
        self.insert_job(submission);
        admission.stores.iter().for_each(|stores| self.save_stores(id, stores.clone()));
        if is_queued {
            self.change_history(id, |history| {
                (history.is_queued, history.found_no_room) = (true, !queues)
            });
            self.depend_on(id, after);
        } else {
            self.start_threads(id);
        }
        Ok(id)
    }

    /// Enters the ranks of a job that the ledger has admitted.
    pub(super) fn start_threads(&mut self, id: JobId) {
        let job = self.jobs[&id].submission.job.clone();
        self.directory.add_job(id, job.spec.ranks, job.home_bytes).expect("its ranks were checked");
        if job.spec.recovery == Some(tidewater_model::Recovery::Job) {
            self.directory.couple_job(id);
        }
        let uptime = self.uptime;
        self.job_mut(id).unsaved.start(uptime);
        let quota = self.tenants[&job.tenant].quota();
        self.planner.tell(move |planner| planner.add_job(&job));
        self.change_history(id, |history| (history.ceiling, history.is_queued) = (quota, false));
    }

    pub(super) fn next_serial(&mut self) -> u64 {
        self.last_ids.serial += 1;
        self.writes.put(Key::LastIds, &self.last_ids);
        self.last_ids.serial
    }

    fn submission_for(&self, admission: &Admission) -> Result<Submission> {
        let &Admission { tenant, ref spec, footprint, seed, .. } = admission;
        let (id, cpu) = (job_id(&seed), self.cpu_need(admission.one_cpu_kind)?);
        if self.jobs.contains_key(&id) {
            let why = format!("the job id {id} happens to be taken; submit the job again");
            return Err(Error::Refused(why));
        }
        let removed = || Error::Refused("the tenant has been removed".into());
        let quota = self.tenants.get(&tenant).ok_or_else(removed)?.quota();
        let Footprint { birth_bytes: bare_bytes, home_bytes, .. } = footprint;
        let birth_bytes = bare_bytes.max(admission.reserve_bytes);
        Directory::check_ranks(spec.ranks, home_bytes)
            .map_err(|it| Error::Refused(it.to_string()))?;
        let job = Job {
            id,
            tenant,
            spec: spec.clone(),
            seed,
            cpu,
            birth_bytes,
            home_bytes,
            behaviour: Behaviour::CURRENT,
            task: None,
            reserved_bytes: birth_bytes - bare_bytes,
            machine_bytes: Some(self.machine_bytes(spec, quota, birth_bytes).max(birth_bytes)),
            storage_bytes: self.storage_for_job(tenant),
        };
        Ok(Submission {
            job,
            key: admission.key.clone(),
            tenant_name: self.tenant_name(tenant),
            submitted_at: self.clock.unix_s(),
            nodes: self.ledger.nodes(),
            terms: admission.terms.clone(),
            serial: 0,
        })
    }

    /// The memory that all ranks could have at once if the job were alone. A user who sets a cap knows
    /// better how many will reach it.
    fn machine_bytes(&self, spec: &JobSpec, quota: Amount, birth_bytes: u64) -> u64 {
        let mut capacity = self.ledger.capacity();
        let expected = self.members.nodes().filter(|it| it.is_usable() || it.is_absent(self.now));
        let places: u64 =
            expected.map(|it| it.member().spec.memory_bytes / birth_bytes.max(1)).sum();
        if places < spec.ranks {
            // It will start only when nodes are back.
            (capacity.absent_bytes, capacity.nodes) =
                (capacity.away_bytes, self.members.nodes().len() as u64);
            capacity.largest_node_bytes =
                capacity.largest_node_bytes.max(capacity.largest_away_bytes);
        }
        let ranks = if spec.memory_cap_bytes.is_some() { 1 } else { spec.ranks };
        let of_a_node = capacity.largest_node_bytes / ranks.div_ceil(capacity.nodes.max(1));
        let bytes = of_a_node.min((capacity.usable_bytes + capacity.absent_bytes) / ranks);
        let cap = spec.memory_cap_bytes.unwrap_or(u64::MAX);
        (bytes - bytes / NODE_OVERHEAD_DIVISOR).min(quota.bytes / ranks).min(cap)
    }

    /// Nodes that are away count. Once it is admitted, a rank makes do with a smaller node if it must.
    fn check_width(&self, job: &Job) -> Result<()> {
        let members = self.members.nodes().map(Node::member);
        let fit = members.filter(|it| !it.forgotten && it.spec.cpu.meets(job.cpu));
        let (most, cpus) = (fit.map(|it| it.spec.cpus.ceil()).fold(1.0, f64::max), job.spec.cpus);
        if f64::from(cpus) <= most {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "the job asks for {cpus} CPUs on one node, and the largest has {most}; lower --cpus, or add a larger node"
        )))
    }

    pub(super) fn node_sizes(&self, counts: impl Fn(&Node) -> bool) -> Sizes {
        self.members.nodes().filter(|node| counts(node)).map(|node| &node.member().spec).collect()
    }

    /// Why the job could not start even if it were alone, and every node were back.
    pub(super) fn why_it_never_fits(&self, submission: &Submission) -> Option<String> {
        let (need, name) = (submission.need(), &submission.tenant_name);
        let (quota, capacity) =
            (self.tenants[&submission.job.tenant].quota(), self.ledger.capacity());
        let (bytes, raise) =
            (Size(need.bytes), format!("raise it with `tidewater tenant set {name}"));
        let largest_bytes = capacity.largest_node_bytes.max(capacity.largest_away_bytes);
        let places = self.node_sizes(|_| true).places(&submission.job);
        Some(if need.threads > quota.threads {
            format!(
                "the job needs {} threads, and tenant {name}'s whole quota is {}; lower -n, or {raise} --max-threads N`",
                need.threads, quota.threads
            )
        } else if need.bytes > quota.bytes {
            format!(
                "the job needs {bytes} to start, and tenant {name}'s whole quota is {}; ask for less, or \
                 {raise} --max-memory SIZE`",
                Size(quota.bytes)
            )
        } else if submission.job.birth_bytes > largest_bytes {
            format!(
                "each thread needs {} to start, and the largest node has {}; ask for less, or add a larger node",
                Size(submission.job.birth_bytes),
                Size(largest_bytes)
            )
        } else if need.bytes > capacity.expected_pool_bytes() {
            format!(
                "the job needs {bytes} to start, and the whole cluster has room for {}; ask for less, or add nodes",
                Size(capacity.expected_pool_bytes())
            )
        } else if need.threads > places {
            format!(
                "the job has {} ranks that each need {} to start, and the nodes hold only {places} such \
                 threads; lower -n, ask for less, or add nodes",
                need.threads,
                Size(submission.job.birth_bytes)
            )
        } else {
            return None;
        })
    }

    pub fn has_mixed_cpus(&self) -> bool {
        let mut kinds = self.members.nodes().map(|node| node.member().spec.cpu.kind);
        kinds.next().is_some_and(|first| kinds.any(|kind| kind != first))
    }

    /// The need that the most CPUs meet. Masking has a price, so an exact kind wins a tie. Drained
    /// nodes count, but the job is never bound to them alone while there are others.
    fn cpu_need(&self, one_kind: bool) -> Result<CpuNeed> {
        let nodes = |with_drained: bool| {
            let counts = move |it: &&Node| {
                it.is_usable() || it.is_absent(self.now) || with_drained && it.member().draining
            };
            self.members.nodes().filter(counts).map(|node| &node.member().spec)
        };
        let choosers = nodes(nodes(false).next().is_none());
        let needs = choosers.flat_map(|n| [CpuNeed::Kind(n.cpu.kind), CpuNeed::Level(n.cpu.level)]);
        let needs = needs.filter(|need| !one_kind || matches!(need, CpuNeed::Kind(_)));
        let best = BTreeSet::from_iter(needs).into_iter().max_by_key(|&need| {
            let cpus: f64 =
                nodes(true).filter(|node| node.cpu.meets(need)).map(|node| node.cpus).sum();
            ((cpus * 1e3) as u64, matches!(need, CpuNeed::Kind(_)))
        });
        best.ok_or_else(|| {
            let why = "no node is up to run the job; start one, or see `tidewater nodes`";
            Error::Refused(why.into())
        })
    }
}

pub(super) fn job_id(seed: &[u8; 32]) -> JobId {
    let hash = blake3::hash(seed);
    JobId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes")) >> 16)
}
