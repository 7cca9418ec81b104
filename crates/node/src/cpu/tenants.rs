//! Times the node's work for each tenant, and has that take turns on the cores if there is an arbiter.

use super::arbiter::{Driver, turns};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_worker::thread_cpu_time;

/// One piece of such work often follows another.
const UNBROKEN_WORK_LINGERS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Tenants {
    arbiter: Option<Arc<Driver>>,
    work: Mutex<BTreeMap<TenantId, Work>>,
    /// How many threads are at work that cannot take turns, and when the last one ended.
    unbroken: Mutex<(usize, Option<Instant>)>,
}

#[derive(Default)]
struct Work {
    /// The kernel threads that are at it, and their CPU times when last read.
    threads: BTreeMap<i32, Duration>,
    /// What those that have finished used since then.
    unread: Duration,
}

/// While it lasts, this kernel thread runs on a tenant's share of the CPUs.
pub struct Working<'a> {
    tenants: &'a Tenants,
    tenant: TenantId,
    _seat: Option<turns::Seated>,
    is_unbroken: bool,
    _stays_on_its_thread: PhantomData<*const ()>,
}

impl Tenants {
    pub fn new(arbiter: Option<Arc<Driver>>) -> Self {
        Self { arbiter, ..Self::default() }
    }

    pub fn arbiter(&self) -> Option<&Arc<Driver>> {
        self.arbiter.as_ref()
    }

    /// For work that the tenant has caused, such as its checkpoints. It costs some microseconds.
    pub fn work_for(&self, tenant: TenantId) -> Working<'_> {
        let id = rustix::thread::gettid().as_raw_pid();
        self.work.lock().entry(tenant).or_default().threads.insert(id, thread_cpu_time(id));
        let _seat = self.arbiter().map(|driver| turns::sit(driver, tenant));
        Working {
            tenants: self,
            tenant,
            _seat,
            is_unbroken: false,
            _stays_on_its_thread: PhantomData,
        }
    }

    /// The same, for long work that cannot stop to wait for a core.
    pub fn work_unbroken_for(&self, tenant: TenantId) -> Working<'_> {
        let mut working = self.work_for(tenant);
        self.unbroken.lock().0 += 1;
        working.is_unbroken = true;
        working
    }

    /// Such work would starve the runners that an arbiter has granted cores, so the node must pace meanwhile.
    pub fn has_unbroken_work(&self) -> bool {
        let (threads, ended_at) = *self.unbroken.lock();
        threads > 0 || ended_at.is_some_and(|it| it.elapsed() < UNBROKEN_WORK_LINGERS)
    }

    /// The CPU time of the work for each tenant since the last call, for those that there has been any for.
    pub fn take_times(&self) -> BTreeMap<TenantId, Duration> {
        let mut times = BTreeMap::new();
        self.work.lock().retain(|&tenant, work| {
            let mut time = std::mem::take(&mut work.unread);
            for (&thread, read) in &mut work.threads {
                let before = std::mem::replace(read, thread_cpu_time(thread));
                time += read.saturating_sub(before);
            }
            times.insert(tenant, time);
            !work.threads.is_empty()
        });
        times
    }
}

impl Drop for Working<'_> {
    fn drop(&mut self) {
        if self.is_unbroken {
            let mut unbroken = self.tenants.unbroken.lock();
            *unbroken = (unbroken.0 - 1, Some(Instant::now()));
        }
        let id = rustix::thread::gettid().as_raw_pid();
        if let Some(work) = self.tenants.work.lock().get_mut(&self.tenant)
            && let Some(read) = work.threads.remove(&id)
        {
            work.unread += thread_cpu_time(id).saturating_sub(read);
        }
    }
}
