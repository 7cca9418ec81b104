//! Puts together what waits in the queue, and what the jobs that have left it hold and want.

use crate::state::job_views::Load;
use crate::state::{JobState, State};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{Amount, TenantId};
use tidewater_protocol::reservation::Class;
use tidewater_scheduler::queue::{Snapshot, Tenant, Waiter};

/// So many of a tenant's jobs are looked at. The rest wait their turn.
const DEPTH: usize = 100;
/// Until a task has run for this long, no report says what it wants.
const REPORTED_AFTER: Duration = Duration::from_secs(1);
/// What a short task counts for. Each placement surveys all running jobs, so more at once would be slower.
const SHORT_TASK_CPUS: f64 = 1.0 / 8.0;
/// What an idle one counts for. It bounds how many run at once.
const LEAST_CPUS: f64 = 1.0 / 16.0;

impl State {
    pub(super) fn queue_snapshot(&self) -> Snapshot {
        let usable = self.nodes.values().filter(|node| node.is_usable());
        let pool_bytes = self.ledger.pool_bytes();
        let mut snapshot = Snapshot {
            pool_bytes,
            free_bytes: (pool_bytes + self.releasable(None).bytes)
                .saturating_sub(self.ledger.taken_bytes()),
            cpus: usable.map(|node| node.member.spec.cpus.ceil()).sum(),
            ..Snapshot::default()
        };
        let (loads, mut short) = (self.loads(|_| true), BTreeSet::new());
        for (id, tally) in self.directory.jobs() {
            let job = &self.jobs[&id];
            let (Some(start), of) = (job.history.start, job.submission.job.tenant) else {
                continue;
            };
            let tenant = snapshot.tenants.entry(of).or_insert_with(|| self.queueing_tenant(of));
            let load = loads.get(&id).copied().unwrap_or_default();
            let born = self.entries_of(id, *tally).born;
            let mut held = Amount { bytes: born.bytes.max(load.memory_bytes), ..born };
            if let Some(task) = job.submission.job.task.filter(|_| !job.history.is_suspended) {
                let array = &self.jobs[&task.array];
                let growth = Amount::bytes(expected_bytes(array, tenant)) - held;
                tenant.left -= growth;
                held += growth;
                tenant.task_cpus += wanted_cpus(array, job, load);
                // More tasks would only take the memory that these wait for.
                let lacks_room = tally.unplaced + tally.suspended > 0
                    || load.is_cramped
                    || self.ledger.awaited(id, self.now).is_some();
                short.extend(lacks_room.then_some(task.array));
            }
            tenant.started.push((start.serial, held));
        }
        for (&of, ready) in &self.queue.ready {
            let tenant = snapshot.tenants.entry(of).or_insert_with(|| self.queueing_tenant(of));
            let ready = ready.iter().filter(|(_, id)| !short.contains(id)).take(DEPTH);
            tenant.waiting = ready.map(|(_, id)| waiter(&self.jobs[id], tenant)).collect();
        }
        snapshot
    }

    fn queueing_tenant(&self, id: TenantId) -> Tenant {
        let tenant = &self.tenants[&id];
        Tenant {
            weight: tenant.weight,
            quota: tenant.quota(),
            left: tenant.quota() - (self.ledger.held(id) - self.releasable(Some(id))),
            resident_bytes: self.ledger.resident_bytes(id),
            ..Tenant::default()
        }
    }

    /// What the ledger would reclaim for a new job.
    fn releasable(&self, tenant: Option<TenantId>) -> Amount {
        let usage = self.ledger.usage(tenant);
        usage[Class::Spare] + usage[Class::InTransit] + usage[Class::Peak]
    }
}

fn waiter(job: &JobState, tenant: &Tenant) -> Waiter {
    let need = job.submission.need();
    Waiter {
        job: job.submission.job.id,
        since: job.submission.serial.max(job.tasks.as_ref().map_or(0, |it| it.last_serial)),
        count: job.startable(),
        need,
        growth_bytes: expected_bytes(job, tenant).saturating_sub(need.bytes),
        cpus: job.tasks.is_some().then(|| expected_cpus(job)),
    }
}

/// A task that outgrew the quota would fail, so each is taken to be like the largest that has ended.
fn expected_bytes(array: &JobState, tenant: &Tenant) -> u64 {
    match tenant.quota.bytes {
        u64::MAX => 0,
        quota_bytes => array.account.meter.peak_bytes.min(quota_bytes),
    }
}

fn expected_cpus(array: &JobState) -> f64 {
    let is_short = array.tasks.as_ref().is_some_and(|tasks| tasks.are_short());
    array.submission.job.spec.ranks as f64 * if is_short { SHORT_TASK_CPUS } else { 1.0 }
}

fn wanted_cpus(array: &JobState, task: &JobState, load: Load) -> f64 {
    match task.account.meter.running < REPORTED_AFTER || load.nodes == 0 {
        true => expected_cpus(array),
        false => load.runnable.max(task.submission.job.spec.ranks as f64 * LEAST_CPUS),
    }
}
