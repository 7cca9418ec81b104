//! Admits a job: checks it against its tenant's quota, and enters its ranks in the directory.
//!
//! Invariant: a job is saved with its client's key, so a request that is sent again, even to another
//! leader, finds the job that the first one made. Its id is random, so that a key which is used
//! again after its job has been forgotten makes a job that nobody takes for the old one.

use super::{JobState, State};
use crate::clock;
use crate::error::{Error, Result};
use crate::records::{Key, Submission};
use std::collections::BTreeSet;
use tidewater_model::{Behaviour, CpuNeed, Job, JobId, JobSpec, TenantId};
use tidewater_protocol::wire::control::Grant;
use tidewater_worker::program::Footprint;

/// A checked request for a job, whose program and inputs are safely stored.
pub struct Admission {
    pub tenant: TenantId,
    pub key: String,
    pub spec: JobSpec,
    pub footprint: Footprint,
    pub seed: [u8; 32],
    pub one_cpu_kind: bool,
}

impl State {
    /// The job that an earlier request with this key made.
    pub fn submitted(&self, tenant: TenantId, key: &str) -> Option<JobId> {
        self.job_keys.get(&(tenant, key.into())).copied()
    }

    pub(super) fn insert_job(&mut self, submission: Submission) {
        let Job { id, tenant, .. } = submission.job;
        self.job_keys.insert((tenant, submission.key.clone()), id);
        self.jobs.insert(id, JobState::new(submission));
    }

    /// `Unavailable` means that the answer is not known yet.
    pub fn admit(&mut self, admission: &Admission) -> Result<JobId> {
        let &Admission { tenant, ref key, ref spec, footprint, seed, one_cpu_kind } = admission;
        if let Some(id) = self.submitted(tenant, key) {
            return Ok(id);
        }
        let (id, cpu) = (job_id(&seed), self.cpu_need(one_cpu_kind)?);
        if self.jobs.contains_key(&id) {
            let why = format!("the job id {id} happens to be taken; submit the job again");
            return Err(Error::Refused(why));
        }
        let Footprint { birth_bytes, home_bytes, .. } = footprint;
        match self.ledger.admit(id, tenant, spec.ranks, birth_bytes, self.now) {
            Grant::Granted(_) => {}
            Grant::Refused(reason) => return Err(Error::Refused(reason)),
            Grant::Later(awaited) => {
                return Err(Error::Unavailable(format!(
                    "the job {}",
                    super::memory::describe(awaited)
                )));
            }
        }
        if let Err(too_many) = self.directory.add_job(id, spec.ranks, home_bytes) {
            self.ledger.remove_job(id);
            return Err(Error::Refused(too_many.to_string()));
        }
        if spec.recovery == Some(tidewater_model::Recovery::Job) {
            self.directory.couple_job(id);
        }
        let job = Job {
            id,
            tenant,
            spec: spec.clone(),
            seed,
            cpu,
            birth_bytes,
            home_bytes,
            behaviour: Behaviour::CURRENT,
        };
        let admitted = job.clone();
        self.planner.tell(move |planner| planner.add_job(&admitted));
        let (key, tenant_name) = (key.clone(), self.tenant_name(tenant));
        let (ranks, program) = (spec.ranks, &spec.name);
        tracing::info!(job = %id, tenant = tenant_name, ranks, program, "job admitted");
        let (submitted_at, nodes) = (clock::unix_s(), self.ledger.nodes());
        let submission = Submission { job, key, tenant_name, submitted_at, nodes };
        self.writes.put(Key::Submission(id), &submission);
        self.insert_job(submission);
        let quota = self.tenants[&tenant].quota();
        self.change_history(id, |history| history.ceiling = quota);
        Ok(id)
    }

    /// The need that the most CPUs meet. Masking has a price, so an exact kind wins a tie.
    fn cpu_need(&self, one_kind: bool) -> Result<CpuNeed> {
        let nodes = || {
            let expected = self.nodes.values().filter(|n| n.is_usable() || n.is_absent(self.now));
            expected.map(|node| &node.member.spec)
        };
        let needs = nodes().flat_map(|n| [CpuNeed::Kind(n.cpu.kind), CpuNeed::Level(n.cpu.level)]);
        let needs = needs.filter(|need| !one_kind || matches!(need, CpuNeed::Kind(_)));
        let best = BTreeSet::from_iter(needs).into_iter().max_by_key(|&need| {
            let cpus: f64 = nodes().filter(|node| node.cpu.meets(need)).map(|node| node.cpus).sum();
            ((cpus * 1e3) as u64, matches!(need, CpuNeed::Kind(_)))
        });
        best.ok_or_else(|| {
            let why = "no node is up to run the job; start one, or see `tidewater nodes`";
            Error::Refused(why.into())
        })
    }
}

fn job_id(seed: &[u8; 32]) -> JobId {
    let hash = blake3::hash(seed);
    JobId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes")) >> 16)
}
