//! The shipped queue and ledger, with jobs whose size nobody knows until they ask for it.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{Amount, JobId, SessionId, TenantId};
use tidewater_protocol::ledger::{Capacity, Ledger};
use tidewater_protocol::reservation::{Awaited, Class, Reservation};
use tidewater_protocol::wire::control::{Grant, Want};
use tidewater_scheduler::queue::{Snapshot, Tenant, Waiter};

const MIB: u64 = 1 << 20;
const BIRTH: Amount = Amount { threads: 1, bytes: MIB };
const QUOTA: Amount = Amount { threads: u64::MAX, bytes: 1000 * MIB };
const MOST_JOBS: u64 = 30;
const TICK: Duration = Duration::from_millis(100);
const FAULTY_TICKS: u32 = 200;
const MOST_TICKS: u32 = 10_000;

/// It has one thread, on a node of its own.
struct Job {
    tenant: TenantId,
    bytes: u64,
    is_queued: bool,
    is_granted: bool,
    /// It frees its memory, and asks again, after so many ticks of work each.
    phases: Vec<u32>,
}

/// Returns how often a request had to wait for other jobs' quota.
pub fn run(seed: u64) -> u64 {
    let (mut rng, mut ledger, mut waits) = (SmallRng::seed_from_u64(seed), Ledger::default(), 0);
    let (usable_bytes, largest_node_bytes) = (1 << 40, 1 << 35);
    ledger.set_capacity(Capacity {
        usable_bytes,
        largest_node_bytes,
        nodes: MOST_JOBS,
        ..Capacity::default()
    });
    let mut jobs = BTreeMap::new();
    for id in (0..rng.random_range(2..=MOST_JOBS)).map(JobId) {
        let tenant = TenantId(rng.random_range(0..2));
        ledger.set_tenant(tenant, "", QUOTA);
        let fitting_bytes = rng.random_range(MIB..QUOTA.bytes - MOST_JOBS * BIRTH.bytes);
        let bytes = if rng.random_bool(0.1) { QUOTA.bytes } else { fitting_bytes };
        let phases = (0..rng.random_range(1..4)).map(|_| rng.random_range(1..30)).collect();
        jobs.insert(id, Job { tenant, bytes, is_queued: true, is_granted: false, phases });
    }
    for tick in 0..MOST_TICKS {
        let now = TICK * tick;
        for id in snapshot(&ledger, &jobs).plan(rng.random_range(0..4)).starts {
            if let Grant::Granted(_) = ledger.admit(id, jobs[&id].tenant, 1, BIRTH.bytes, now) {
                ledger.set_patience(id, u64::MAX);
                jobs.entry(id).and_modify(|job| job.is_queued = false);
            }
        }
        jobs.retain(|&id, job| {
            if job.is_granted && tick < FAULTY_TICKS && rng.random_bool(0.05) {
                ledger.keep_for(id, 0);
                job.is_granted = false;
            } else if job.is_granted {
                job.phases[0] -= 1;
                job.is_granted = job.phases[0] > 0;
                job.phases.retain(|&ticks| ticks > 0);
            } else if !job.is_queued {
                match job.sync(id, &mut ledger, true, now).unwrap() {
                    Grant::Granted(_) => {
                        job.is_granted = true;
                        ledger.keep_only_for(|other| other != id);
                    }
                    Grant::Later(awaited) => waits += u64::from(awaited == Awaited::Quota),
                    Grant::Refused(why) => {
                        assert_eq!(job.bytes, QUOTA.bytes, "seed {seed}: {why}");
                        job.phases.clear();
                    }
                }
            }
            job.sync(id, &mut ledger, false, now);
            assert!(
                (ledger.held(job.tenant) + ledger.kept(job.tenant, None)).fits_in(QUOTA),
                "seed {seed}"
            );
            if job.phases.is_empty() {
                ledger.remove_job(id);
            }
            !job.phases.is_empty()
        });
        for idle in (0..MOST_JOBS).filter(|&id| !jobs.contains_key(&JobId(id))) {
            ledger.heartbeat(SessionId(idle as u32), true, now);
            ledger.sync(SessionId(idle as u32), &[], &[], now);
        }
        ledger.expire(now);
        ledger.audit();
        if jobs.is_empty() {
            return waits;
        }
    }
    panic!("seed {seed}: stuck with {:?}", jobs.keys());
}

impl Job {
    fn sync(&self, job: JobId, ledger: &mut Ledger, asks: bool, now: Duration) -> Option<Grant> {
        let (session, tenant, need) =
            (SessionId(job.0 as u32), self.tenant, Amount::bytes(self.bytes));
        let held = Reservation { tenant, job: Some(job), class: Class::Pinned, amount: need };
        let want =
            Want { tenant, job, need, extra: Amount::ZERO, first_asked: 0, is_essential: true };
        ledger.heartbeat(session, true, now);
        ledger
            .sync(
                session,
                self.is_granted.then_some(held).as_slice(),
                asks.then_some(want).as_slice(),
                now,
            )
            .pop()
    }
}

fn snapshot(ledger: &Ledger, jobs: &BTreeMap<JobId, Job>) -> Snapshot {
    let mut tenants = BTreeMap::new();
    for (&id, job) in jobs {
        let left = ledger.left(job.tenant) - ledger.kept(job.tenant, None);
        let tenant = tenants.entry(job.tenant).or_insert(Tenant {
            weight: 1.0,
            quota: QUOTA,
            left,
            ..Tenant::default()
        });
        tenant.left -= ledger.awaited_quota(id).unwrap_or_default();
        let waiter = Waiter { job: id, since: id.0, count: 1, need: BIRTH, ..Waiter::default() };
        tenant.waiting.extend(job.is_queued.then_some(waiter));
    }
    Snapshot {
        pool_bytes: ledger.pool_bytes(),
        free_bytes: ledger.soon_free_bytes(),
        cpus: 1.0,
        tenants,
    }
}
