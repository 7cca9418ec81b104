//! Keeps a cgroup for each tenant, if the node may, and times the node's work for each.
//!
//! Invariant: no thread takes the lock while it is in a tenant's cgroup, where it could be kept
//! from a core while the session waits.

use super::cgroup::{self, Cgroup, NodeGroup, TenantGroup};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_worker::{allowed_cores, thread_cpu_time};

/// A cgroup is kept for this long after its last use, for the tenant's next short job.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A weight is written only when it has changed by this factor.
const WEIGHT_STEP: f64 = 1.05;

#[derive(Default)]
pub struct Tenants {
    group: Option<NodeGroup>,
    tenants: Mutex<BTreeMap<TenantId, Tenant>>,
}

struct Tenant {
    group: Option<Arc<TenantGroup>>,
    weight: f64,
    /// The kernel threads that are working for it, and their CPU times when last read.
    working: BTreeMap<i32, Duration>,
    /// What those that have finished used since then.
    unread: Duration,
    may_have_node_threads: bool,
    used_at: Instant,
}

/// While it lasts, this kernel thread runs on a tenant's share of the CPUs.
pub struct Working<'a> {
    tenants: &'a Tenants,
    tenant: TenantId,
    _stays_on_its_thread: PhantomData<*const ()>,
}

impl Tenants {
    pub fn new(cpus: f64, may_use_cgroups: bool) -> Self {
        let cores = allowed_cores().len();
        if let Some(origin) = Cgroup::origin().ok().filter(|origin| !origin.sweep()) {
            tokio::task::spawn_blocking(move || cgroup::wait_until(|| origin.sweep()));
        }
        let enter = || {
            anyhow::ensure!(may_use_cgroups, "it was started without --cgroups");
            anyhow::ensure!(cpus == cores as f64, "it offers {cpus} CPUs, and runs on {cores}");
            NodeGroup::enter(cores)
        };
        let group = enter()
            .inspect(|_| tracing::info!("the kernel keeps tenants' shares, by cgroup weights"))
            .inspect_err(|why| tracing::info!("this node paces its workers, since {why:#}"));
        Self { group: group.ok(), tenants: Mutex::default() }
    }

    pub fn has_cgroups(&self) -> bool {
        self.group.is_some()
    }

    /// For work that the tenant has caused, such as its checkpoints. It costs some tens of microseconds.
    pub fn work_for(&self, tenant: TenantId) -> Working<'_> {
        let id = rustix::thread::gettid().as_raw_pid();
        let group = self.with(tenant, |it| {
            it.working.insert(id, thread_cpu_time(id));
            it.may_have_node_threads = true;
            it.group.clone()
        });
        // If this fails the work is still timed, and the tenant's workers pay for it.
        _ = group.map(|group| group.lend_thread());
        Working { tenants: self, tenant, _stays_on_its_thread: PhantomData }
    }

    /// The CPU time of the work for each tenant since the last call, for those that there has been any for.
    pub fn take_times(&self) -> BTreeMap<TenantId, Duration> {
        let mut times = BTreeMap::new();
        for (&id, tenant) in self.tenants.lock().iter_mut().filter(|it| it.1.may_have_node_threads)
        {
            let mut time = std::mem::take(&mut tenant.unread);
            for (&thread, read) in &mut tenant.working {
                let before = std::mem::replace(read, thread_cpu_time(thread));
                time += read.saturating_sub(before);
            }
            tenant.may_have_node_threads = !tenant.working.is_empty()
                || tenant.group.as_ref().is_some_and(|group| group.has_node_threads());
            times.insert(id, time);
        }
        times
    }

    /// The file by which a new worker enters the tenant's cgroup. Without one it must be paced.
    pub fn workers_entrance(&self, tenant: TenantId) -> Option<PathBuf> {
        self.with(tenant, |it| Some(it.group.as_ref()?.workers_entrance()))
    }

    /// Each weight is a part of the greatest. The cgroups of tenants that have long had none are removed.
    pub fn set_weights(&self, weights: &[(TenantId, f64)]) {
        for &(tenant, weight) in weights {
            self.with(tenant, |it| {
                let is_news = weight > WEIGHT_STEP * it.weight || it.weight > WEIGHT_STEP * weight;
                if is_news && it.group.as_ref().is_some_and(|it| it.set_weight(weight).is_ok()) {
                    it.weight = weight;
                }
            });
        }
        self.tenants.lock().retain(|_, it| {
            let is_unused = !it.may_have_node_threads && it.used_at.elapsed() > KEPT_FOR;
            !(is_unused && it.group.as_ref().is_none_or(|group| group.remove()))
        });
    }

    /// Call it last, when the workers have been killed.
    pub fn remove_cgroups(&self) {
        self.group.iter().for_each(NodeGroup::leave);
        _ = Cgroup::origin().map(Cgroup::sweep);
    }

    fn with<T>(&self, id: TenantId, act: impl FnOnce(&mut Tenant) -> T) -> T {
        let mut tenants = self.tenants.lock();
        let tenant = tenants.entry(id).or_insert_with(|| {
            let group = self.group.as_ref().and_then(|node| {
                let warn =
                    |why: &_| tracing::warn!("the workers of tenant {id} will be paced: {why:#}");
                node.add_tenant(id).inspect_err(warn).ok()
            });
            Tenant {
                group: group.map(Arc::new),
                weight: 0.0,
                working: BTreeMap::new(),
                unread: Duration::ZERO,
                may_have_node_threads: false,
                used_at: Instant::now(),
            }
        });
        tenant.used_at = Instant::now();
        act(tenant)
    }
}

impl Drop for Working<'_> {
    fn drop(&mut self) {
        // This fails only once the node has left its cgroups, and taken every thread along.
        _ = self.tenants.group.as_ref().map(NodeGroup::take_back_thread);
        let id = rustix::thread::gettid().as_raw_pid();
        self.tenants.with(self.tenant, |it| {
            let read = it.working.remove(&id);
            it.unread +=
                read.map_or(Duration::ZERO, |read| thread_cpu_time(id).saturating_sub(read));
        });
    }
}
