//! Quota: how many threads and how much memory each tenant holds, and whether it may have more.
//!
//! A tenant holds what its [entries](Entries) count, and what nodes have leased for it. The leases are one
//! [`table`] of [reservations](crate::reservation). Every grant is made here, one at a time, and counts from that
//! instant. [`requests`] has the rule, and [`reclaim`] gets reservations released. [`jobs`] says when one of a
//! tenant's jobs waits for another.
//!
//! Its workers' own memory has an allowance beside the quota: see [`workers`]. So do its threads that have
//! exited: see [`remains`].
//!
//! Invariants:
//! - No grant takes a tenant past its quota or the cluster past its capacity. While a number may be too low,
//!   because a session has not reported to this leader or because the charge of a lost thread is in nobody's
//!   lease, the answer is `Later` unless it fits even at the worst.
//! - The work for one sync depends on that session's reservations, and not on how many nodes or tenants there are.

mod audit;
mod bounds;
mod cluster;
mod jobs;
mod recall;
mod reclaim;
mod remains;
mod requests;
mod table;
#[cfg(test)]
mod tests;
mod workers;

pub use workers::WORKER_BYTES;

use crate::reservation::{Class, Reservation};
use crate::wire::control::{Grant, Want};
use recall::Recalls;
use requests::{Asker, Pending, Request, Wait};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use table::{Scope, Table};
use tidewater_model::{Amount, JobId, SessionId, TenantId};

/// This part of the cluster's memory is never granted, so that moves have somewhere to go.
const HEADROOM_DIVISOR: u64 = 16;
/// Time enough for moves to make room for a lost thread, if they can.
const STRANDED_AFTER: Duration = Duration::from_secs(10);
const ANYTHING: Amount = Amount { threads: u64::MAX, bytes: u64::MAX };

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    accounts: BTreeMap<TenantId, Account>,
    /// Sums over the accounts.
    entry_bytes: u64,
    kept_free_bytes: u64,
    jobs: BTreeMap<JobId, JobAccount>,
    table: Table,
    capacity: Capacity,
    /// Sessions from before this leader that have yet to say what they hold, with their nodes' memory.
    unreported: BTreeMap<SessionId, u64>,
    unreported_bytes: u64,
    /// An earlier leader's [`bounds`] have yet to be applied.
    has_inherited_bounds: bool,
    /// The tenants whose bounds may have to be saved again.
    changed: BTreeSet<TenantId>,
    earmarks: BTreeMap<JobId, u64>,
    earmarked_bytes: u64,
    recalls: Recalls,
    cluster_recalled_at: Option<Duration>,
    pressed_until: BTreeMap<(Scope, Class), Duration>,
    pending: BTreeMap<(TenantId, Asker), Pending>,
    waits: BTreeMap<JobId, Wait>,
    quota_waits: BTreeMap<(TenantId, JobId), jobs::QuotaWait>,
    regaining: BTreeMap<(TenantId, JobId), jobs::Loss>,
}

/// What the directory's entries count, for one job or for all of a tenant's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entries {
    /// One thread and `birth_bytes` for each that lives.
    pub born: Amount,
    /// What threads hold beyond that from their suspension until they are restored.
    pub suspended: Amount,
    /// The part of those two that needs no node's memory for now.
    pub on_disk_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct JobAccount {
    tenant: TenantId,
    entries: Entries,
    restoring: u64,
    remains_bytes: u64,
    /// How many nodes there were when it was admitted.
    admitted_with: Option<u64>,
    patient_bytes: u64,
    /// The most that it can have had before a loss which no leader saw.
    bound_bytes: u64,
    /// This leader admitted it, and so has seen all that it was granted.
    is_new: bool,
    may_give_way: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Account {
    name: String,
    quota: Amount,
    entries: Entries,
    restoring: u64,
    /// How many its jobs could have.
    workers: u64,
    remains_bytes: u64,
    /// What ended sessions had leased. The cluster keeps this free until restoring is over.
    lost_bytes: u64,
    /// Since when all its lost threads have waited for room or for a node.
    stranded_since: Option<Duration>,
    /// That has lasted so long that the cluster keeps nothing free for them. Its quota still does.
    is_stranded: bool,
    /// The most that its restoring threads can be owed: all that their jobs' leases have fallen by meanwhile.
    owed: Amount,
    /// For the next leader, and as it was last saved: see [`bounds`].
    bound: Option<Amount>,
    saved_bound: Option<Amount>,
}

/// The memory that nodes have declared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Capacity {
    pub usable_bytes: u64,
    /// On nodes that went down lately. What would fit with them waits instead of being refused.
    pub absent_bytes: u64,
    /// Usable or absent.
    pub largest_node_bytes: u64,
    /// On all nodes that are down or draining, until they are forgotten. A running job waits for these too,
    /// since a refusal would end it or change its answer.
    pub away_bytes: u64,
    pub largest_away_bytes: u64,
    /// Usable or absent.
    pub nodes: u64,
}

impl Ledger {
    /// Adds a tenant or changes its quota. Lowering it takes nothing away that is in use.
    pub fn set_tenant(&mut self, tenant: TenantId, name: &str, quota: Amount) {
        let account = self.accounts.entry(tenant).or_default();
        (account.name, account.quota) = (name.into(), quota);
        self.changed.insert(tenant);
    }

    /// The tenant must have no jobs.
    pub fn remove_tenant(&mut self, tenant: TenantId) {
        self.accounts.remove(&tenant);
    }

    pub fn set_capacity(&mut self, capacity: Capacity) {
        if std::mem::replace(&mut self.capacity, capacity).nodes != capacity.nodes {
            self.recount_workers();
        }
    }

    /// Records what a job's entries count, and how many of them were lost and are being restored.
    pub fn set_job(&mut self, job: JobId, tenant: TenantId, entries: Entries, restoring: u64) {
        let known = self.jobs.get(&job).copied();
        let (was, capacity) = (known.unwrap_or_default(), self.capacity);
        self.jobs.insert(job, JobAccount { tenant, entries, restoring, ..was });
        self.cover(tenant, was.entries.suspended - entries.suspended);
        self.change_account(tenant, |account| {
            account.entries.replace_part(was.entries, entries);
            account.workers -= capacity.workers_for(was.entries.born.threads);
            account.workers += capacity.workers_for(entries.born.threads);
            account.restoring = account.restoring - was.restoring + restoring;
            if account.restoring == 0 {
                (account.lost_bytes, account.owed) = (0, Amount::ZERO);
                (account.stranded_since, account.is_stranded) = (None, false);
            } else if known.is_none() && restoring > 0 {
                // They were lost under an earlier leader, which alone knew what they had.
                account.owed = ANYTHING;
            }
        });
    }

    /// Notes the tenants none of whose lost threads can be restored just now. They may be waiting for
    /// running jobs to end, so those must not wait for them.
    pub fn set_stranded(&mut self, tenants: &BTreeSet<TenantId>, now: Duration) {
        let restoring = self.accounts.iter().filter(|(_, account)| account.restoring > 0);
        for tenant in Vec::from_iter(restoring.map(|(tenant, _)| *tenant)) {
            self.change_account(tenant, |account| {
                let since =
                    tenants.contains(&tenant).then(|| account.stranded_since.unwrap_or(now));
                account.is_stranded = since.is_some_and(|since| now >= since + STRANDED_AFTER);
                account.stranded_since = since;
            });
        }
    }

    pub fn remove_job(&mut self, job: JobId) {
        if let Some(&JobAccount { tenant, .. }) = self.jobs.get(&job) {
            self.set_job(job, tenant, Entries::default(), 0);
            self.set_remains(job, 0);
            self.jobs.remove(&job);
            self.quota_waits.remove(&(tenant, job));
            self.regaining.remove(&(tenant, job));
        }
    }

    /// Notes a session that an earlier leader may have granted anything to, up to its node's memory.
    pub fn inherit(&mut self, session: SessionId, memory_bytes: u64) {
        self.unreported.insert(session, memory_bytes);
        self.unreported_bytes += memory_bytes;
    }

    /// Call [`Ledger::set_job`] first for the jobs that lost threads with it.
    pub fn end_session(&mut self, session: SessionId) {
        for row in self.table.remove(session).iter().filter(|row| row.class != Class::MailDebt) {
            self.change_account(row.tenant, |account| {
                account.lost_bytes += if account.restoring > 0 { row.amount.bytes } else { 0 };
                account.note_fall(row.amount);
            });
        }
        if self.note_reported(session) {
            // Only an earlier leader knew what it had.
            self.accounts.values_mut().for_each(|account| account.note_fall(ANYTHING));
        }
        self.recalls.forget(session);
        self.recalls.start(&self.table);
    }

    /// Takes a session's word for what it holds, then answers its wants. Call
    /// [`Ledger::set_job`] first for the jobs that the same request changed.
    pub fn sync(
        &mut self,
        session: SessionId,
        held: &[Reservation],
        wants: &[Want],
        now: Duration,
    ) -> Vec<Grant> {
        let before = self.table.remove(session);
        self.note_falls(&before, held);
        for &row in held.iter().filter(|row| self.accounts.contains_key(&row.tenant)) {
            self.table.add(session, row);
        }
        self.changed.extend(before.iter().chain(held).map(|row| row.tenant));
        self.note_reported(session);
        self.apply_inherited_bounds();
        let in_transit = held.iter().filter(|row| row.class == Class::InTransit);
        let freeing = BTreeSet::from_iter(in_transit.flat_map(|row| [Some(row.tenant), None]));
        self.recalls.reported(session, |scope| freeing.contains(&scope));
        self.recalls.start(&self.table);

        let asker = |want: &Want| Asker::Node(session, Request::of(want));
        let mut grants = Vec::with_capacity(wants.len());
        for want in wants {
            let grant = self.answer(asker(want), want, want.need.bytes, now);
            if let Grant::Granted(amount) = grant {
                self.lease(session, want, amount);
            }
            grants.push(grant);
        }
        self.note_regained(session);
        for (want, grant) in wants.iter().zip(&grants) {
            let key = |request| (want.tenant, Asker::Node(session, request));
            let answered = match grant {
                // What was granted goes to the node's purse, and may meet its other wants unasked.
                Grant::Granted(_) => key(Request::FIRST)..=key(Request::LAST),
                Grant::Refused(_) => key(Request::of(want))..=key(Request::of(want)),
                Grant::Later(_) => continue,
            };
            self.pending.extract_if(answered, |_, _| true).for_each(drop);
        }
        grants
    }

    /// Whether a job may start. If it is granted, it counts from now.
    pub fn admit(
        &mut self,
        job: JobId,
        tenant: TenantId,
        ranks: u64,
        birth_bytes: u64,
        now: Duration,
    ) -> Grant {
        let need = Amount { threads: ranks, bytes: ranks.saturating_mul(birth_bytes) };
        let (asker, extra) = (Asker::Submission(job), Amount::ZERO);
        let want = Want { tenant, job, need, extra, first_asked: 0, is_essential: true };
        let grant = self.answer(asker, &want, birth_bytes, now);
        if let Grant::Granted(_) = grant {
            self.set_job(job, tenant, Entries { born: need, ..Entries::default() }, 0);
            self.jobs.entry(job).and_modify(|it| it.is_new = true);
        }
        if !matches!(grant, Grant::Later(_)) {
            self.pending.remove(&(tenant, asker));
        }
        grant
    }

    /// Whether a job's tenant has the quota to start it now.
    pub fn has_quota_for(&self, job: JobId, tenant: TenantId, need: Amount) -> bool {
        need.fits_in(self.left(tenant))
            && self.lack_of_workers(tenant, Asker::Submission(job), need.threads).is_none()
    }

    pub fn capacity(&self) -> Capacity {
        self.capacity
    }

    /// The [debts](Class::MailDebt) that these jobs have in all other sessions.
    pub fn mail_debts_elsewhere(
        &self,
        session: SessionId,
        jobs: impl IntoIterator<Item = JobId>,
    ) -> Vec<(JobId, u64)> {
        let own = self.table.rows(session).iter().filter(|row| row.class == Class::MailDebt);
        let own = BTreeMap::from_iter(own.map(|row| (row.job, row.amount)));
        let elsewhere = |job| {
            let here = own.get(&Some(job)).copied().unwrap_or_default();
            (job, (self.table.job_usage(job)[Class::MailDebt] - here).bytes)
        };
        jobs.into_iter().map(elsewhere).filter(|(_, bytes)| *bytes > 0).collect()
    }

    /// All that a tenant holds, with what nodes have leased for it and not used.
    pub fn held(&self, tenant: TenantId) -> Amount {
        let entries = self.accounts.get(&tenant).map_or(Amount::ZERO, |it| it.entries.held());
        entries + self.table.usage(Some(tenant)).leased()
    }

    /// What is left of its quota.
    pub fn left(&self, tenant: TenantId) -> Amount {
        self.accounts.get(&tenant).map_or(Amount::ZERO, |it| it.quota) - self.held(tenant)
    }

    /// The tenant's threads that are in the directory.
    pub fn born(&self, tenant: TenantId) -> Amount {
        self.accounts.get(&tenant).map_or(Amount::ZERO, |account| account.entries.born)
    }

    /// The session says only in its next sync what a grant went to. A refusal might come first, so one that
    /// may be for mail is taken to be.
    fn lease(&mut self, session: SessionId, want: &Want, granted: Amount) {
        let class = if want.is_essential { Class::Pinned } else { Class::MailRoom };
        let parts = [(Some(want.job), class, want.need), (None, Class::Spare, granted - want.need)];
        for (job, class, amount) in parts.into_iter().filter(|it| it.2 != Amount::ZERO) {
            self.table.add(session, Reservation { tenant: want.tenant, job, class, amount });
        }
        self.cover(want.tenant, granted);
    }

    /// What a job with lost threads has given up in a session may be those threads' charges. So may the spare
    /// quota there, which they may have spent since the last sync.
    fn note_falls(&mut self, before: &[Reservation], after: &[Reservation]) {
        let is_restoring = |job| self.jobs.get(&job).is_some_and(|it| it.restoring > 0);
        let concerned = before.iter().filter(|row| row.job.is_some_and(is_restoring));
        for tenant in BTreeSet::from_iter(concerned.map(|row| row.tenant)) {
            let sum = |rows: &[Reservation]| {
                let own =
                    rows.iter().filter(|it| it.tenant == tenant && it.class != Class::MailDebt);
                let theirs = own.filter(|row| row.job.is_none_or(is_restoring));
                theirs.fold(Amount::ZERO, |sum, row| sum + row.amount)
            };
            let fall = sum(before) - sum(after);
            self.accounts.entry(tenant).and_modify(|account| account.note_fall(fall));
        }
    }

    /// Returns whether the session had not reported before.
    fn note_reported(&mut self, session: SessionId) -> bool {
        self.unreported.remove(&session).inspect(|bytes| self.unreported_bytes -= bytes).is_some()
    }

    fn change_account(&mut self, tenant: TenantId, change: impl FnOnce(&mut Account)) {
        let Some(account) = self.accounts.get_mut(&tenant) else { return };
        self.entry_bytes -= account.entries.resident_bytes();
        self.kept_free_bytes -= account.kept_free_bytes();
        change(account);
        self.entry_bytes += account.entries.resident_bytes();
        self.kept_free_bytes += account.kept_free_bytes();
        self.changed.insert(tenant);
    }
}

fn grantable_bytes(cluster_bytes: u64) -> u64 {
    cluster_bytes - cluster_bytes / HEADROOM_DIVISOR
}

impl Capacity {
    /// What can be granted once the nodes that are away are back.
    pub fn expected_pool_bytes(self) -> u64 {
        grantable_bytes(self.usable_bytes + self.away_bytes)
    }
}

impl Entries {
    fn held(&self) -> Amount {
        self.born + self.suspended
    }

    fn resident_bytes(&self) -> u64 {
        self.held().bytes - self.on_disk_bytes
    }

    fn replace_part(&mut self, old: Self, new: Self) {
        self.born = self.born - old.born + new.born;
        self.suspended = self.suspended - old.suspended + new.suspended;
        self.on_disk_bytes = self.on_disk_bytes - old.on_disk_bytes + new.on_disk_bytes;
    }
}

impl Account {
    fn kept_free_bytes(&self) -> u64 {
        if self.is_stranded { 0 } else { self.lost_bytes }
    }

    fn note_fall(&mut self, amount: Amount) {
        if self.restoring > 0 {
            self.owed += amount;
        }
    }
}
