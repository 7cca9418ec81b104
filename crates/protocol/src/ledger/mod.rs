//! Quota: how many threads and how much memory each tenant holds, and whether it may have more.
//!
//! A tenant holds what its living entries count (one thread and `birth_bytes` each) and what nodes
//! have leased for it. Every grant is made here, one at a time, and counts from that instant.
//!
//! Its workers' own memory has an allowance beside the quota: see [`workers`]. So do its threads that have
//! exited: see [`remains`].
//!
//! Invariant: no grant takes a tenant past its quota or the cluster past its capacity. While a
//! number may be too low, because a session has not reported to this leader or because the charge
//! of a lost thread is in nobody's lease, the answer is `Later` unless it fits even at the worst.

mod bounds;
mod mail_room;
mod recall;
mod remains;
#[cfg(test)]
mod tests;
mod waits;
mod workers;

use crate::wire::control::{Grant, Want};
use recall::{Recalls, Round};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{Amount, JobId, SessionId, TenantId};
use waits::Waits;

/// This part of the cluster's memory is never granted, so that moves have somewhere to go.
const HEADROOM_DIVISOR: u64 = 16;
/// For this long a finished recall stands. An asker that is still waiting then needs another.
const TICKET_LIFE: Duration = Duration::from_secs(5);
/// A tenant is pressed for this long after somebody last had to wait for its memory.
const PRESS_LIFE: Duration = Duration::from_millis(500);
/// Time enough for moves to make room for a lost thread, if they can.
const STRANDED_AFTER: Duration = Duration::from_secs(10);
const ANYTHING: Amount = Amount { threads: u64::MAX, bytes: u64::MAX };

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    accounts: BTreeMap<TenantId, Account>,
    /// Each job's tenant, what its entries count, and how many of them are being restored.
    jobs: BTreeMap<JobId, (TenantId, Amount, u64)>,
    /// The bytes that each job's exited threads take, if any.
    remains: BTreeMap<JobId, u64>,
    /// How many nodes there were when each job was admitted.
    admitted_with: BTreeMap<JobId, u64>,
    leases: BTreeMap<SessionId, BTreeMap<TenantId, Amount>>,
    /// Of the leases, the bytes that threads hold only for a while: see [`crate::peak`].
    transient: BTreeMap<SessionId, Vec<(TenantId, u64)>>,
    /// And those that rooms for mail can give back: see [`mail_room`].
    transient_mail_room: BTreeMap<SessionId, Vec<(TenantId, u64)>>,
    /// For each job, the mail that has moved to a session, and that is in no lease.
    mail_debts: BTreeMap<SessionId, Vec<(JobId, u64)>>,
    /// Sessions from before this leader that have yet to say what they hold.
    unreported: BTreeSet<SessionId>,
    /// An earlier leader's [`bounds`] have yet to be applied.
    has_inherited_bounds: bool,
    capacity: Capacity,
    recall: Recalls,
    /// Askers that did not fit.
    tickets: BTreeMap<(Asker, TenantId), Ticket>,
    waits: Waits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Ticket {
    /// The recall that it waits for, and when it last had to.
    round: Round,
    asked: Duration,
    /// The request has since looked as if it would fit in time, so that recall cannot justify a refusal.
    was_promising: bool,
    /// The cluster is full, and some of its nodes are away.
    awaits_nodes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Account {
    name: String,
    quota: Amount,
    born: Amount,
    leased: Amount,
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
    /// Until when somebody is taken to be waiting for its transient bytes.
    pressed_until: Duration,
    /// The same for its rooms for mail.
    mail_pressed_until: Duration,
    /// The most that its restoring threads can be owed: all that leases have fallen by meanwhile.
    owed: Amount,
    /// What was last saved for the next leader: see [`bounds`].
    bound: Option<Amount>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Asker {
    /// With [`Want::first_asked`].
    Node(SessionId, u64),
    Submission(JobId),
}

/// Which limit a request is past, with the numbers and the next step.
enum Shortfall {
    Quota(String),
    Cluster(String),
}

impl Ledger {
    /// Adds a tenant or changes its quota. Lowering it takes nothing away that is in use.
    pub fn set_tenant(&mut self, tenant: TenantId, name: &str, quota: Amount) {
        let account = self.accounts.entry(tenant).or_default();
        (account.name, account.quota) = (name.into(), quota);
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

    /// Records what a job's entries count, and how many of them are being restored.
    pub fn set_job(&mut self, job: JobId, tenant: TenantId, born: Amount, restoring: u64) {
        let known = self.jobs.insert(job, (tenant, born, restoring));
        let (_, was_born, was_restoring) = known.unwrap_or_default();
        if let Some(account) = self.accounts.get_mut(&tenant) {
            account.born = account.born - was_born + born;
            account.workers -= self.capacity.workers_for(was_born.threads);
            account.workers += self.capacity.workers_for(born.threads);
            account.restoring = account.restoring - was_restoring + restoring;
            if account.restoring == 0 {
                (account.lost_bytes, account.owed) = (0, Amount::ZERO);
                (account.stranded_since, account.is_stranded) = (None, false);
            } else if known.is_none() && restoring > 0 {
                // They were lost under an earlier leader, which alone knew what they had.
                account.owed = ANYTHING;
            }
        }
    }

    /// Notes the tenants none of whose lost threads can be restored just now. They may be waiting for
    /// running jobs to end, so those must not wait for them.
    pub fn set_stranded(&mut self, tenants: &BTreeSet<TenantId>, now: Duration) {
        for (tenant, account) in &mut self.accounts {
            let since = tenants.contains(tenant).then(|| account.stranded_since.unwrap_or(now));
            account.is_stranded = since.is_some_and(|since| now >= since + STRANDED_AFTER);
            account.stranded_since = since;
        }
    }

    pub fn remove_job(&mut self, job: JobId) {
        if let Some(&(tenant, ..)) = self.jobs.get(&job) {
            self.set_job(job, tenant, Amount::ZERO, 0);
            self.set_remains(job, 0);
            self.jobs.remove(&job);
            self.admitted_with.remove(&job);
        }
    }

    /// Notes a session that an earlier leader may have granted anything to.
    pub fn inherit(&mut self, session: SessionId) {
        self.unreported.insert(session);
    }

    /// Call [`Ledger::set_job`] first for the jobs that lost threads with it.
    pub fn end_session(&mut self, session: SessionId) {
        for (tenant, amount) in self.leases.remove(&session).unwrap_or_default() {
            if let Some(account) = self.accounts.get_mut(&tenant) {
                account.leased -= amount;
                account.lost_bytes += if account.restoring > 0 { amount.bytes } else { 0 };
                account.note_fall(amount);
            }
        }
        if self.unreported.remove(&session) {
            // Only an earlier leader knew what it had.
            self.accounts.values_mut().for_each(|account| account.note_fall(ANYTHING));
        }
        self.transient.remove(&session);
        self.transient_mail_room.remove(&session);
        self.mail_debts.remove(&session);
        self.recall.forget(session);
        self.start_recall();
    }

    /// Notes whose quota the session is about to free. No recall of theirs is complete until it has.
    pub fn set_freeing(&mut self, session: SessionId, tenants: &[TenantId]) {
        self.recall.set_freeing(session, tenants);
    }

    /// Notes what the session's threads will give back. A request that only this crowds out waits for it.
    pub fn set_transient(&mut self, session: SessionId, bytes: &[(TenantId, u64)]) {
        match bytes {
            [] => self.transient.remove(&session),
            _ => self.transient.insert(session, bytes.into()),
        };
    }

    /// Takes a session's word for what it holds, then answers its wants. Call
    /// [`Ledger::set_job`] first for the jobs that the same request changed.
    pub fn sync(
        &mut self,
        session: SessionId,
        leased: &[(TenantId, Amount)],
        wants: &[Want],
        now: Duration,
    ) -> Vec<Grant> {
        for (tenant, amount) in self.leases.remove(&session).unwrap_or_default() {
            let kept =
                leased.iter().find(|(it, _)| *it == tenant).map_or(Amount::ZERO, |(_, it)| *it);
            self.accounts.entry(tenant).and_modify(|account| {
                account.leased -= amount;
                account.note_fall(amount - kept);
            });
        }
        leased.iter().for_each(|&(tenant, amount)| self.lease(session, tenant, amount));
        self.unreported.remove(&session);
        self.apply_inherited_bounds();
        self.recall.reported(session);
        self.start_recall();

        let asker = |want: &Want| Asker::Node(session, want.first_asked);
        let mut grants = Vec::with_capacity(wants.len());
        for want in wants {
            let grant = self.decide(asker(want), want, want.need.bytes, now);
            if let Grant::Granted(amount) = grant {
                self.lease(session, want.tenant, amount);
                self.note_grant_to_mail(session, want, amount.bytes);
            }
            grants.push(grant);
        }
        let answered = wants.iter().zip(&grants).filter(|(_, grant)| **grant != Grant::Later);
        answered.for_each(|(want, _)| _ = self.tickets.remove(&(asker(want), want.tenant)));
        // What was granted goes to the node's purse, and may meet its other wants unasked.
        for (want, _) in wants.iter().zip(&grants).filter(|(_, it)| matches!(it, Grant::Granted(_)))
        {
            self.tickets.retain(|&(asker, tenant), _| {
                tenant != want.tenant || !matches!(asker, Asker::Node(of, _) if of == session)
            });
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
        let asker = Asker::Submission(job);
        let want = Want { tenant, need, extra: Amount::ZERO, first_asked: 0, outranks_mail: true };
        let grant = self.decide(asker, &want, birth_bytes, now);
        if let Grant::Granted(_) = grant {
            self.set_job(job, tenant, need, 0);
        }
        if grant != Grant::Later {
            self.tickets.remove(&(asker, tenant));
        }
        grant
    }

    /// The tenants whose unused quota the reply to this heartbeat should recall.
    pub fn heartbeat(&mut self, session: SessionId) -> Vec<TenantId> {
        let mut tenants = self.recall.heartbeat(session);
        let is_past = |it: &Account| !it.held().fits_in(it.quota) || it.has_too_many_remains();
        tenants.extend(self.tenants_at(session, is_past));
        tenants
    }

    /// The tenants whose threads there should take checkpoints, to give back their transient bytes.
    pub fn pressed(&self, session: SessionId, now: Duration) -> Vec<TenantId> {
        let is_pressed = |it: &Account| now < it.pressed_until || it.held().bytes > it.quota.bytes;
        self.tenants_at(session, is_pressed).collect()
    }

    fn tenants_at(
        &self,
        session: SessionId,
        is_wanted: impl Fn(&Account) -> bool,
    ) -> impl Iterator<Item = TenantId> {
        let tenants = self.leases.get(&session).into_iter().flat_map(BTreeMap::keys).copied();
        tenants.filter(move |tenant| self.accounts.get(tenant).is_some_and(&is_wanted))
    }

    /// Whether the ledger is waiting for this session to sync.
    pub fn awaits_report(&self, session: SessionId) -> bool {
        self.unreported.contains(&session) || self.recall.awaits_report(session)
    }

    /// Sessions that have news or are waited for: to sync if [`Ledger::awaits_report`], else to heartbeat.
    pub fn take_pokes(&mut self) -> BTreeSet<SessionId> {
        self.recall.take_pokes()
    }

    /// Whether a running job of the tenant's waits for memory that nodes which are away would bring.
    pub fn awaits_nodes(&self, tenant: TenantId, now: Duration) -> bool {
        self.tickets.iter().any(|(&(asker, of), ticket)| {
            let is_waiting = ticket.awaits_nodes && now < ticket.asked + TICKET_LIFE;
            is_waiting && of == tenant && matches!(asker, Asker::Node(..))
        })
    }

    /// All that a tenant holds, with what nodes have leased for it and not used.
    pub fn held(&self, tenant: TenantId) -> Amount {
        self.accounts.get(&tenant).map_or(Amount::ZERO, Account::held)
    }

    /// The tenant's threads that are in the directory.
    pub fn born(&self, tenant: TenantId) -> Amount {
        self.accounts.get(&tenant).map_or(Amount::ZERO, |account| account.born)
    }

    fn lease(&mut self, session: SessionId, tenant: TenantId, amount: Amount) {
        if let Some(account) = self.accounts.get_mut(&tenant).filter(|_| amount != Amount::ZERO) {
            account.leased += amount;
            *self.leases.entry(session).or_default().entry(tenant).or_default() += amount;
        }
    }

    /// `piece_bytes` is the part of the need that must lie on one node.
    fn decide(&mut self, asker: Asker, want: &Want, piece_bytes: u64, now: Duration) -> Grant {
        self.tickets.retain(|_, ticket| now < ticket.asked + TICKET_LIFE);
        let Some(account) = self.accounts.get(&want.tenant) else {
            return Grant::Refused("the tenant has been removed".into());
        };
        let Capacity { usable_bytes, mut absent_bytes, mut largest_node_bytes, .. } = self.capacity;
        if matches!(asker, Asker::Node(..)) && want.outranks_mail {
            absent_bytes = absent_bytes.max(self.capacity.away_bytes);
            largest_node_bytes = largest_node_bytes.max(self.capacity.largest_away_bytes);
        }
        if piece_bytes > largest_node_bytes {
            return Grant::Refused(format!(
                "a thread asked for {} but the largest node has {}; divide the work among more \
                 threads, or add a larger node",
                Size(piece_bytes),
                Size(largest_node_bytes)
            ));
        }
        if let Some(reason) = self.lack_of_workers(want.tenant, asker, want.need.threads) {
            return Grant::Refused(reason);
        }
        if want.need.threads > 0 && account.has_too_many_remains() {
            return Grant::AfterRemains;
        }
        let mut at_worst = want.need + account.owed;
        at_worst.threads *= want.need.threads.min(1);
        if account.is_stranded {
            at_worst.threads *= u64::from(account.quota.threads != ANYTHING.threads);
            at_worst.bytes *= u64::from(account.quota.bytes != ANYTHING.bytes);
        }
        let in_doubt = account.restoring > 0
            && (!at_worst.fits_in(account.left()) || at_worst.bytes == u64::MAX);
        if !self.unreported.is_empty() || in_doubt {
            return Grant::Later;
        }
        let key = (asker, want.tenant);
        let Some(shortfall) = self.shortfall(account, want.need, usable_bytes) else {
            self.waits.end(key);
            return Grant::Granted(want.need + self.spare(account, want));
        };
        let waits_for_others =
            matches!(shortfall, Shortfall::Cluster(_)) && self.waits.is_patient(key, now);
        let fits_without = |mail_bytes: u64| match shortfall {
            Shortfall::Quota(_) => {
                let peak_bytes = self.transient_bytes(Some(want.tenant));
                let lasting =
                    account.leased - Amount::bytes(peak_bytes) - Amount::bytes(mail_bytes);
                want.need.fits_in(account.quota - account.born - lasting)
            }
            Shortfall::Cluster(_) => {
                let only = (!waits_for_others).then_some(want.tenant);
                let is_awaited = |(tenant, account): (&TenantId, &Account)| {
                    account.kept_free_bytes() > 0 && only.is_none_or(|it| it == *tenant)
                };
                let coming_bytes = absent_bytes + self.transient_bytes(only) + mail_bytes;
                self.accounts.iter().any(is_awaited)
                    || want.need.bytes <= self.free_bytes(usable_bytes + coming_bytes)
            }
        };
        let fits_in_time = fits_without(self.mail_room_bytes_for(want));
        let awaits_nodes =
            fits_in_time && absent_bytes > 0 && matches!(shortfall, Shortfall::Cluster(_));
        let needs_mail_room = fits_in_time && !fits_without(0);
        let (hoarders, reason) = match shortfall {
            Shortfall::Quota(reason) => (vec![want.tenant], reason),
            Shortfall::Cluster(reason) => (self.accounts.keys().copied().collect(), reason),
        };
        if needs_mail_room {
            self.press_for_mail_room(want.tenant, now);
        }

        if fits_in_time {
            self.press(&hoarders, now);
        } else if self.tickets.get(&key).is_some_and(|ticket| ticket.was_promising) {
            self.tickets.remove(&key);
        }
        let ticket = self.tickets.entry(key).or_insert_with(|| Ticket {
            round: self.recall.request(hoarders),
            asked: now,
            was_promising: false,
            awaits_nodes,
        });
        (ticket.was_promising, ticket.awaits_nodes) = (fits_in_time, awaits_nodes);
        let round = ticket.round;
        if !self.recall.is_complete(round) {
            ticket.asked = now;
        }
        self.start_recall();
        if self.recall.is_complete(round) && !fits_in_time {
            self.waits.end(key);
            Grant::Refused(reason)
        } else {
            Grant::Later
        }
    }

    fn press(&mut self, tenants: &[TenantId], now: Duration) {
        let mut news = BTreeSet::new();
        for (&session, transient) in &self.transient {
            for (tenant, _) in transient.iter().filter(|(it, _)| tenants.contains(it)) {
                let Some(account) = self.accounts.get_mut(tenant) else { continue };
                news.extend((account.pressed_until <= now).then_some(*tenant));
                account.pressed_until = now + PRESS_LIFE;
                if news.contains(tenant) {
                    self.recall.poke(session);
                }
            }
        }
    }

    fn shortfall(&self, account: &Account, need: Amount, cluster_bytes: u64) -> Option<Shortfall> {
        let (name, quota) = (&account.name, account.quota);
        let (left, free_bytes) = (account.left(), self.free_bytes(cluster_bytes));
        let next = "see what is running with `tidewater jobs`";
        if need.threads > left.threads {
            Some(Shortfall::Quota(format!(
                "tenant {name} asked for {} more threads but has quota left for {} of {}; ask for \
                 fewer, {next}, or raise it with `tidewater tenant set {name} --max-threads N`",
                need.threads, left.threads, quota.threads
            )))
        } else if need.bytes > left.bytes {
            Some(Shortfall::Quota(format!(
                "tenant {name} asked for {} more memory but has quota left for {} of {}; ask for \
                 less, {next}, or raise it with `tidewater tenant set {name} --max-memory SIZE`",
                Size(need.bytes),
                Size(left.bytes),
                Size(quota.bytes)
            )))
        } else if need.bytes > free_bytes {
            Some(Shortfall::Cluster(format!(
                "tenant {name} asked for {} more memory but the cluster has room for {} of {}; \
                 ask for less, {next}, or add nodes",
                Size(need.bytes),
                Size(free_bytes),
                Size(cluster_bytes)
            )))
        } else {
            None
        }
    }

    /// As much of `extra` as leaves plenty for every other node, unless somebody is short.
    fn spare(&self, account: &Account, want: &Want) -> Amount {
        if !self.tickets.is_empty() || account.restoring > 0 || account.has_too_many_remains() {
            return Amount::ZERO;
        }
        let left = account.left();
        let free_bytes = self.free_bytes(self.capacity.usable_bytes);
        let left = Amount { bytes: left.bytes.min(free_bytes), ..left } - want.need;
        let parts = 4 * (self.leases.len() as u64 + 1);
        Amount {
            threads: want.extra.threads.min(left.threads / parts),
            bytes: want.extra.bytes.min(left.bytes / parts),
        }
    }

    fn free_bytes(&self, cluster_bytes: u64) -> u64 {
        let held = |account: &Account| account.born.bytes + account.leased.bytes;
        let taken: u64 = self.accounts.values().map(|one| held(one) + one.kept_free_bytes()).sum();
        (cluster_bytes - cluster_bytes / HEADROOM_DIVISOR).saturating_sub(taken)
    }

    /// One tenant's, or all tenants'.
    fn transient_bytes(&self, tenant: Option<TenantId>) -> u64 {
        let all = self.transient.values().flatten();
        all.filter(|(of, _)| tenant.is_none_or(|it| it == *of)).map(|(_, bytes)| bytes).sum()
    }

    fn start_recall(&mut self) {
        self.recall.start(|tenants| {
            let holders = self.leases.iter();
            let holders = holders.filter(|(_, held)| held.keys().any(|of| tenants.contains(of)));
            holders.map(|(&session, _)| session).collect()
        });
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

    fn held(&self) -> Amount {
        self.born + self.leased
    }

    fn left(&self) -> Amount {
        self.quota - self.born - self.leased
    }
}
