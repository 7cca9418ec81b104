//! Puts together what waits in the queue, and what the jobs that have left it hold and want.

use crate::state::job_views::Load;
use crate::state::{JobState, Node, State};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{Amount, JobId, TenantId};
use tidewater_protocol::directory::Tally;
use tidewater_scheduler::queue::{Claim, Short, Sizes, Snapshot, Tenant, Wait, Waiter};

/// So many of a tenant's jobs are looked at. The rest wait their turn.
const DEPTH: usize = 100;
/// Until a task has run for this long, no report says what it wants.
const REPORTED_AFTER: Duration = Duration::from_secs(1);
/// What the shortest task counts for. Each placement surveys all running jobs, so more at once would be slower.
const SHORT_TASK_CPUS: f64 = 1.0 / 8.0;
/// What an idle one counts for. It bounds how many run at once.
const LEAST_CPUS: f64 = 1.0 / 16.0;

impl State {
    /// Also returns the jobs that it has set aside, because they would not fit even alone.
    pub(super) fn queue_snapshot(&self) -> (Snapshot, Vec<(JobId, Wait)>) {
        let usable = self.members.nodes().filter(|node| node.is_usable());
        let (pool_bytes, sizes) = (self.ledger.pool_bytes(), self.node_sizes(Node::is_usable));
        let mut snapshot = Snapshot {
            pool_bytes,
            free_bytes: self.ledger.soon_free_bytes(),
            cpus: usable.map(|node| node.member().spec.cpus.ceil()).sum(),
            ..Snapshot::default()
        };
        let (loads, mut short_arrays) = (self.loads(|_| true), BTreeSet::new());
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        for (id, tally) in self.directory.jobs() {
            let job = &self.jobs[&id];
            let (of, load) =
                (job.submission.job.tenant, loads.get(&id).copied().unwrap_or_default());
            let tenant = snapshot.tenants.entry(of).or_insert_with(|| self.queueing_tenant(of));
            let since = job.history.start.map_or(job.submission.serial, |it| it.serial);
            if tenant.short.is_none_or(|it| since < it.since)
                && let Some(spare_bytes) = self.spare_beside(job, *tally, load, &sizes)
            {
                tenant.short = Some(Short { job: id, since, spare_bytes });
            }
            let held = self.ledger.held_by(id);
            let awaited = self.need_to_come_back(id).or(self.ledger.awaited_quota(id));
            let mut growth = awaited.unwrap_or_default();
            if let Some(task) = job.submission.job.task.filter(|_| !job.history.is_suspended) {
                let array = &self.jobs[&task.array];
                growth = growth.at_least(expected_size(array, tenant) - held);
                if tally.suspended == 0 || load.nodes > 0 {
                    tenant.task_cpus += wanted_cpus(array, job, load);
                }
                // More tasks would only take the memory that these wait for.
                let lacks_room = tally.unplaced + tally.suspended > 0
                    || load.is_cramped
                    || awaited.is_some()
                    || self.ledger.awaited(id, self.now).is_some();
                short_arrays.extend(lacks_room.then_some(task.array));
            }
            let is_blocked = awaited.is_some_and(|it| !it.fits_in(tenant.left));
            let is_from_queue = job.history.start.is_some();
            let claim = Claim { since, held, growth, is_blocked, is_from_queue };
            claims.entry(of).or_default().push(claim);
            tenant.started.extend(job.history.start.map(|_| (since, held + growth)));
        }
        for (of, claims) in claims {
            snapshot.tenants.entry(of).and_modify(|it| it.allow_for(claims));
        }
        let mut set_aside = Vec::new();
        for (&of, ready) in &self.queue.ready {
            let tenant = snapshot.tenants.entry(of).or_insert_with(|| self.queueing_tenant(of));
            for &(_, id) in ready.iter().filter(|(_, id)| !short_arrays.contains(id)) {
                let job = &self.jobs[&id];
                let need = job.submission.need();
                if tenant.waiting.len() == DEPTH {
                    break;
                } else if !need.fits_in(tenant.quota) {
                    set_aside.push((id, Wait::LargerQuota));
                } else if need.bytes > pool_bytes
                    || need.threads > sizes.places(&job.submission.job)
                {
                    set_aside.push((id, Wait::LargerCluster));
                } else {
                    let outlasted_by = self.queue.holds.get(&id).map_or(0, |it| it.outlasted_by);
                    tenant.waiting.push_back(waiter(job, tenant, outlasted_by));
                }
            }
        }
        (snapshot, set_aside)
    }

    /// What others may hold, if this job waits for memory and the usable nodes could give it all that it wants.
    fn spare_beside(
        &self,
        state: &JobState,
        tally: Tally,
        load: Load,
        sizes: &Sizes,
    ) -> Option<u64> {
        let job = &state.submission.job;
        let unhoused = self.directory.unhoused(job.id).map(|(_, bytes)| bytes).max();
        let is_short =
            state.lacks_room || load.short_bytes + tally.suspended > 0 || unhoused.is_some();
        if !is_short || self.is_held_on_disk(job.id) {
            return None;
        }
        let next = self.directory.suspended(job.id).next().and_then(|(_, it)| it.on_disk());
        let largest = next.map(|it| it.room_bytes).max(unhoused).unwrap_or(0);
        let each_bytes = largest.max(load.largest_short_bytes).max(job.birth_bytes).max(1);
        let more_bytes = load.short_bytes.max(unhoused.unwrap_or(0));
        let all_bytes = self.ledger.held_by(job.id).bytes.saturating_add(more_bytes);
        // Threads that have been born can take turns, so one place will do for them.
        let (threads, is_unborn) =
            ((all_bytes / each_bytes).max(1), tally.unplaced == tally.living);
        sizes.spare_bytes(job.cpu, if is_unborn { threads } else { 1 }, each_bytes)?;
        let on_nodes_bytes = sizes.spare_bytes(job.cpu, threads, each_bytes).unwrap_or(0);
        Some(self.ledger.pool_bytes().checked_sub(all_bytes)?.min(on_nodes_bytes))
    }

    fn queueing_tenant(&self, id: TenantId) -> Tenant {
        let (tenant, ledger) = (&self.tenants[&id], &self.ledger);
        let taken = ledger.held(id) - ledger.releasable(Some(id)) + ledger.kept(id, None);
        Tenant {
            weight: tenant.weight,
            quota: tenant.quota(),
            left: tenant.quota() - taken,
            resident_bytes: ledger.resident_bytes(id),
            ..Tenant::default()
        }
    }
}

fn waiter(job: &JobState, tenant: &Tenant, outlasted_by: u64) -> Waiter {
    let need = job.submission.need();
    let growth = expected_size(job, tenant) - need;
    // The largest task may have been an outlier, and the tenant's other jobs may never end.
    let tries_one = job.tasks.as_ref().is_some_and(|it| it.running.is_empty())
        && !(need + growth).fits_in(tenant.left);
    Waiter {
        job: job.submission.job.id,
        since: job.submission.serial.max(job.tasks.as_ref().map_or(0, |it| it.last_serial)),
        outlasted_by,
        count: if tries_one { 1 } else { job.startable() },
        need,
        growth: if tries_one { Amount::ZERO } else { growth },
        cpus: job.tasks.is_some().then(|| expected_cpus(job)),
    }
}

/// Tasks that outgrew the quota together could block one another, so each is taken to be like the largest so far.
fn expected_size(array: &JobState, tenant: &Tenant) -> Amount {
    let seen = array.tasks.as_ref().map_or(Amount::ZERO, |it| it.largest);
    let if_set = |quota| if quota == u64::MAX { 0 } else { quota };
    let most = Amount { threads: if_set(tenant.quota.threads), bytes: if_set(tenant.quota.bytes) };
    seen.at_least(Amount::bytes(array.account.meter.peak_bytes)).at_most(most)
}

/// Until it is reported, a task counts for the part of that time which recent ones would have spent computing.
fn expected_cpus(array: &JobState) -> f64 {
    let spec = &array.submission.job.spec;
    let (ranks, most) = (spec.ranks as f64, spec.ranks as f64 * f64::from(spec.cpus));
    let recent = array.tasks.as_ref().and_then(|tasks| tasks.recent_cpu);
    recent.map_or(most, |cpu| {
        cpu.div_duration_f64(REPORTED_AFTER).clamp(ranks * SHORT_TASK_CPUS, most)
    })
}

fn wanted_cpus(array: &JobState, task: &JobState, load: Load) -> f64 {
    match task.account.meter.running < REPORTED_AFTER || load.nodes == 0 {
        true => expected_cpus(array),
        false => load.runnable.max(task.submission.job.spec.ranks as f64 * LEAST_CPUS),
    }
}
