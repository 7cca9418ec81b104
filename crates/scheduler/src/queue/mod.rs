//! Decides which queued jobs start.
//!
//! The tenant that has the least for its weight goes next, and its jobs go in the order of their submission.
//! A job that does not fit may be overtaken.
//!
//! Invariant: those that overtake a tenant's first such job hold no more than it would leave over. So it
//! starts, at the latest, when the jobs that it found running have ended. Other tenants keep room in the
//! same way, for the length of a [`Hold`], unless they are heavier, or it would not fit even without their jobs. A
//! tenant's first running job that waits for memory is overtaken by no more than it would leave over either.

mod claims;
mod fit;
mod hold;
#[cfg(test)]
mod tests;

pub use claims::Claim;
pub use fit::Sizes;
pub use hold::Hold;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_model::{Amount, JobId, TenantId};

#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// All the memory that can be granted.
    pub pool_bytes: u64,
    pub free_bytes: u64,
    /// One tenant's tasks start until they want so many CPUs. Weights then divide those among tenants.
    pub cpus: f64,
    pub tenants: BTreeMap<TenantId, Tenant>,
}

#[derive(Clone, Debug, Default)]
pub struct Tenant {
    pub weight: f64,
    pub quota: Amount,
    /// What is left of that, once its running tasks have grown as they are expected to.
    pub left: Amount,
    pub resident_bytes: u64,
    /// What its running tasks want.
    pub task_cpus: f64,
    /// What each of its running jobs that were queued holds, by the serial of its start.
    pub started: Vec<(u64, Amount)>,
    /// The oldest of its running jobs that wait for memory which the usable nodes could give.
    pub short: Option<Short>,
    /// In the order of their submission.
    pub waiting: VecDeque<Waiter>,
}

#[derive(Clone, Copy, Debug)]
pub struct Short {
    pub job: JobId,
    /// The serial of its start.
    pub since: u64,
    /// What others may hold without keeping it from all that it wants.
    pub spare_bytes: u64,
}

/// A job that could start, or an array with tasks that could.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waiter {
    pub job: JobId,
    /// The serial of its submission, or of its last task's start. Whatever started later has overtaken it.
    pub since: u64,
    /// See [`Hold::outlasted_by`].
    pub outlasted_by: u64,
    pub count: u64,
    /// What each needs to start, and how much more it is expected to ask for.
    pub need: Amount,
    pub growth: Amount,
    /// What each task is expected to want. A job that is no array waits for no CPU.
    pub cpus: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It would not fit even alone, since the quota or the cluster has shrunk. It holds up nobody.
    LargerQuota,
    LargerCluster,
    Cpus,
    Quota,
    Memory,
    /// The room is kept for this job.
    Behind(JobId),
}

#[derive(Debug, Default)]
pub struct Plan {
    /// In order. An array is named once for each task.
    pub starts: Vec<JobId>,
    /// Each tenant's are in order.
    pub waits: Vec<(JobId, Wait)>,
    /// The job for which other tenants keep room.
    pub held_for: Option<JobId>,
}

/// What the jobs that overtake one may still take.
#[derive(Clone, Copy)]
struct Reservation {
    job: JobId,
    spare: Amount,
}

impl Snapshot {
    pub fn plan(mut self, most_starts: usize) -> Plan {
        let (mut plan, mut across) = (Plan::default(), self.reserve_across_tenants());
        plan.held_for = across.map(|(_, it)| it.job);
        let mut within = BTreeMap::<TenantId, Reservation>::new();
        let short = self.tenants.iter().filter_map(|(&id, it)| Some((id, it.reserve_for_short()?)));
        let mut short = BTreeMap::from_iter(short);
        let mut turns = BTreeSet::from_iter(self.tenants.keys().map(|&id| self.turn(id)));
        while plan.starts.len() < most_starts
            && let Some((_, id)) = turns.pop_first()
        {
            let tenant = &self.tenants[&id];
            let Some(&waiter) = tenant.waiting.front() else { continue };
            let binds =
                |of: &TenantId, job| job != waiter.job && tenant.weight <= self.tenants[of].weight;
            let across = across.as_mut().filter(|(of, it)| binds(of, it.job)).map(|(_, it)| it);
            let reservations = [short.get_mut(&id), within.get_mut(&id), across];
            let behind = reservations.iter().flatten().find(|it| !waiter.grown().fits_in(it.spare));
            let wait = match self.obstacle(tenant, &waiter) {
                lack @ (None | Some(Wait::Quota | Wait::Memory)) => {
                    behind.map(|it| Wait::Behind(it.job)).or(lack)
                }
                other => other,
            };
            if let Some(wait) = wait {
                if matches!(wait, Wait::Quota | Wait::Memory | Wait::Behind(_)) {
                    within.entry(id).or_insert_with(|| self.reserve_within(tenant, &waiter));
                }
                plan.waits.push((waiter.job, wait));
                self.tenants.entry(id).and_modify(|it| _ = it.waiting.pop_front());
            } else {
                reservations.into_iter().flatten().for_each(|it| it.spare -= waiter.grown());
                self.free_bytes -= waiter.need.bytes;
                self.tenants.entry(id).and_modify(Tenant::start_first);
                plan.starts.push(waiter.job);
            }
            turns.insert(self.turn(id));
        }
        plan
    }

    /// The least goes next: its dominant share, over its weight.
    fn turn(&self, id: TenantId) -> (u64, TenantId) {
        let tenant = &self.tenants[&id];
        let of_memory = tenant.resident_bytes as f64 / self.pool_bytes.max(1) as f64;
        // Positive numbers are in the order of their bits.
        ((of_memory.max(tenant.task_cpus / self.cpus) / tenant.weight).to_bits(), id)
    }

    fn obstacle(&self, tenant: &Tenant, waiter: &Waiter) -> Option<Wait> {
        let obstacles = [
            (!waiter.need.fits_in(tenant.quota), Wait::LargerQuota),
            (waiter.need.bytes > self.pool_bytes, Wait::LargerCluster),
            (waiter.cpus.is_some() && tenant.task_cpus >= self.cpus, Wait::Cpus),
            (!waiter.grown().fits_in(tenant.left), Wait::Quota),
            (waiter.need.bytes > self.free_bytes, Wait::Memory),
        ];
        obstacles.into_iter().find_map(|(applies, wait)| applies.then_some(wait))
    }

    fn reserve_within(&self, tenant: &Tenant, waiter: &Waiter) -> Reservation {
        let all = Amount { bytes: tenant.quota.bytes.min(self.pool_bytes), ..tenant.quota };
        Reservation {
            job: waiter.job,
            spare: all - waiter.grown() - tenant.overtaking(waiter.since),
        }
    }

    /// Its own tenant's order must let it start, or the room would be kept for nothing.
    fn first_to_need_only_memory<'a>(&self, tenant: &'a Tenant) -> Option<&'a Waiter> {
        let (short, mut within) = (tenant.reserve_for_short(), None);
        tenant.waiting.iter().find(|waiter| {
            let is_behind =
                [short, within].iter().flatten().any(|it| !waiter.grown().fits_in(it.spare));
            match self.obstacle(tenant, waiter) {
                None | Some(Wait::Memory) if !is_behind => return true,
                None | Some(Wait::Memory | Wait::Quota) => {
                    within.get_or_insert_with(|| self.reserve_within(tenant, waiter));
                }
                Some(_) => {}
            }
            false
        })
    }

    /// For the one that has waited longest, of the jobs that only other tenants' later jobs could keep out.
    fn reserve_across_tenants(&self) -> Option<(TenantId, Reservation)> {
        let mut firsts = Vec::from_iter(self.tenants.iter().filter_map(|(&id, tenant)| {
            Some((id, tenant.weight, self.first_to_need_only_memory(tenant)?))
        }));
        firsts.sort_by_key(|(.., waiter)| waiter.since);
        firsts.into_iter().find_map(|(id, weight, waiter)| {
            let bound =
                self.tenants.iter().filter(|(other, it)| **other != id && it.weight <= weight);
            let after =
                |serial| bound.clone().map(|(_, it)| it.overtaking(serial).bytes).sum::<u64>();
            let (their_bytes, going_bytes) =
                (after(waiter.since), after(waiter.since.max(waiter.outlasted_by)));
            let own_bytes = self.tenants[&id].overtaking(waiter.since).bytes;
            let bytes = self.pool_bytes.saturating_sub(waiter.need.bytes + their_bytes + own_bytes);
            let reservation =
                Reservation { job: waiter.job, spare: Amount { threads: u64::MAX, bytes } };
            (waiter.need.bytes <= self.free_bytes + going_bytes).then_some((id, reservation))
        })
    }
}

impl Tenant {
    fn reserve_for_short(&self) -> Option<Reservation> {
        let Short { job, since, spare_bytes } = self.short?;
        let bytes = spare_bytes.saturating_sub(self.overtaking(since).bytes);
        Some(Reservation { job, spare: Amount { threads: u64::MAX, bytes } })
    }

    fn overtaking(&self, since: u64) -> Amount {
        let later = self.started.iter().filter(|(serial, _)| *serial > since);
        later.fold(Amount::ZERO, |sum, (_, held)| sum + *held)
    }

    fn start_first(&mut self) {
        let first = &mut self.waiting[0];
        first.count -= 1;
        self.left -= first.grown();
        self.resident_bytes += first.need.bytes;
        self.task_cpus += first.cpus.unwrap_or(0.0);
        self.waiting.pop_front_if(|first| first.count == 0);
    }
}

impl Waiter {
    fn grown(&self) -> Amount {
        self.need + self.growth
    }
}
