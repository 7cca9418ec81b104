use super::*;
use proptest::prelude::*;

const POOL: u64 = 100;
const UNLIMITED: u64 = u64::MAX;

/// A cluster in which each job ends after so many steps.
#[derive(Default)]
struct World {
    now: u64,
    serial: u64,
    tenants: BTreeMap<TenantId, Tenant>,
    jobs: BTreeMap<JobId, (TenantId, u64)>,
    /// The job, the serial of its start, what it holds, and when it ends.
    running: Vec<(JobId, u64, Amount, u64)>,
    first_starts: BTreeMap<JobId, u64>,
}

impl World {
    fn tenant(&mut self, weight: f64, quota_bytes: u64) -> TenantId {
        let id = TenantId(self.tenants.len() as u32);
        let quota = Amount { threads: UNLIMITED, bytes: quota_bytes };
        self.tenants.insert(id, Tenant { weight, quota, left: quota, ..Tenant::default() });
        id
    }

    fn submit(&mut self, tenant: TenantId, count: u64, bytes: u64, steps: u64) -> JobId {
        self.serial += 1;
        let (job, need) = (JobId(self.serial), Amount { threads: 1, bytes });
        let waiter = Waiter { job, since: self.serial, count, need, ..Waiter::default() };
        self.tenants.get_mut(&tenant).unwrap().waiting.push_back(waiter);
        self.jobs.insert(job, (tenant, steps));
        job
    }

    fn snapshot(&self) -> Snapshot {
        let (mut tenants, mut free_bytes) = (self.tenants.clone(), POOL);
        for &(job, serial, held, _) in &self.running {
            let tenant = tenants.get_mut(&self.jobs[&job].0).unwrap();
            assert!(held.fits_in(tenant.left) && held.bytes <= free_bytes);
            tenant.left -= held;
            tenant.resident_bytes += held.bytes;
            tenant.started.push((serial, held));
            free_bytes -= held.bytes;
        }
        Snapshot { pool_bytes: POOL, free_bytes, cpus: 4.0, tenants }
    }

    fn run(&mut self, steps: u64) {
        for _ in 0..steps {
            self.now += 1;
            self.running.retain(|(.., end)| self.now < *end);
            for job in self.snapshot().plan(usize::MAX).starts {
                let (tenant, steps) = self.jobs[&job];
                let waiting = &mut self.tenants.get_mut(&tenant).unwrap().waiting;
                let waiter = waiting.iter_mut().find(|it| it.job == job).unwrap();
                self.serial += 1;
                (waiter.count, waiter.since) = (waiter.count - 1, self.serial);
                // Tasks that all ended together would leave room by chance.
                self.running.push((
                    job,
                    self.serial,
                    waiter.need,
                    self.now + steps + self.serial % 5,
                ));
                self.first_starts.entry(job).or_insert(self.now);
                waiting.retain(|it| it.count > 0);
            }
        }
    }

    fn running(&self, job: JobId) -> usize {
        self.running.iter().filter(|it| it.0 == job).count()
    }
}

#[test]
fn tenants_come_to_hold_memory_by_weight_whoever_came_first() {
    let mut world = World::default();
    let [light, heavy] = [1.0, 3.0].map(|weight| world.tenant(weight, UNLIMITED));
    let early = world.submit(light, 10_000, 5, 10);
    world.run(5);
    let late = world.submit(heavy, 10_000, 5, 10);
    world.run(50);
    assert_eq!([early, late].map(|job| world.running(job)), [5, 15]);
}

#[test]
fn small_jobs_use_only_the_quota_that_a_waiting_large_one_leaves() {
    let mut world = World::default();
    let tenant = world.tenant(1.0, 50);
    world.submit(tenant, 1, 20, 30);
    world.run(1);
    let (large, small) = (world.submit(tenant, 1, 40, 10), world.submit(tenant, 10_000, 5, 7));
    world.run(10);
    assert_eq!(world.running(small), 2);
    assert_eq!(
        world.snapshot().plan(9).waits,
        [(large, Wait::Quota), (small, Wait::Behind(large))]
    );
    world.run(25);
    assert_eq!(world.running(large), 1);
}

#[test]
fn another_tenants_endless_tasks_do_not_starve_a_job_that_needs_the_whole_cluster() {
    let mut world = World::default();
    let [one, other] = [1.0; 2].map(|weight| world.tenant(weight, UNLIMITED));
    world.submit(other, 10_000, 5, 10);
    world.run(20);
    let large = world.submit(one, 1, POOL, 10);
    world.run(30);
    assert!(world.first_starts.contains_key(&large));
}

#[test]
fn no_room_is_kept_for_a_job_that_would_not_fit_in_it() {
    let mut world = World::default();
    let [one, other] = [1.0; 2].map(|weight| world.tenant(weight, UNLIMITED));
    world.submit(one, 1, 10, 1_000);
    world.run(1);
    world.submit(one, 1, POOL, 10);
    world.submit(other, 1, POOL + 1, 10);
    let small = world.submit(other, 10_000, 5, 10);
    world.run(100);
    assert_eq!(world.running(small), 18);
}

#[test]
fn tasks_start_until_they_fill_the_cpus_and_hold_up_no_plain_job() {
    let mut world = World::default();
    let tenant = world.tenant(1.0, UNLIMITED);
    let (array, plain) = (world.submit(tenant, 100, 1, 1), world.submit(tenant, 1, 1, 1));
    world.tenants.get_mut(&tenant).unwrap().waiting[0].cpus = Some(3.0);
    let plan = world.snapshot().plan(usize::MAX);
    assert_eq!((plan.starts, plan.waits), (vec![array, array, plain], vec![(array, Wait::Cpus)]));
}

proptest! {
    #[test]
    fn every_job_starts_among_endless_arrays(jobs in prop::collection::vec((0..3usize, 1..=POOL, 1..20u64), 1..8)) {
        let mut world = World::default();
        let tenants = [1.0; 4].map(|weight| world.tenant(weight, UNLIMITED));
        world.submit(tenants[3], u64::MAX, 7, 5);
        world.run(3);
        jobs.iter().for_each(|&(at, bytes, steps)| _ = world.submit(tenants[at], 1, bytes, steps));
        tenants[..3].iter().for_each(|&tenant| _ = world.submit(tenant, u64::MAX, 3, 5));
        world.run(60 * jobs.len() as u64 + 20);
        prop_assert_eq!(world.first_starts.len(), world.jobs.len());
    }
}
