//! Answers a request: grants it if it fits, has it wait if it can come to fit, and otherwise refuses it.
//!
//! Invariant: every wait names what it waits for, and no timer ends one. A request is refused only if it
//! would not fit its quota with all but pinned reservations released, or its job would not fit in the cluster
//! alone. Only a new job, and a request that can be done without, are also refused because the cluster is full.

use super::recall::Round;
use super::table::Scope;
use super::{ANYTHING, Account, Ledger, grantable_bytes};
use crate::reservation::{Awaited, Class, Reservation};
use crate::wire::control::{Grant, Want};
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{Amount, JobId, SessionId, TenantId};

/// For this long a finished recall stands. An asker that is still waiting then needs another.
pub(super) const RECALL_LIFE: Duration = Duration::from_secs(5);
/// A recall from the whole cluster costs every node a sync, so those for waiting requests are this far apart.
const CLUSTER_RECALL_GAP: Duration = Duration::from_millis(200);
/// A request that waits is repeated well within this time. A shorter wait is not worth showing.
pub(super) const ASKED_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Asker {
    Node(SessionId, Request),
    Submission(JobId),
}

/// Tells a node's requests apart, so that one which waits does not put off another's refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Request {
    first_asked: u64,
    job: JobId,
    is_essential: bool,
}

impl Request {
    pub const FIRST: Self = Self { first_asked: 0, job: JobId(0), is_essential: false };
    pub const LAST: Self = Self { first_asked: u64::MAX, job: JobId(u64::MAX), is_essential: true };

    pub fn of(&Want { first_asked, job, is_essential, .. }: &Want) -> Self {
        Self { first_asked, job, is_essential }
    }
}

/// A request that may have to be refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pending {
    /// The recall that it waits for, and when it last had to.
    round: Round,
    asked: Duration,
    /// The request has since looked as if it would fit in time, so that recall cannot justify a refusal.
    was_promising: bool,
}

/// The latest of a job's requests that had to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Wait {
    awaited: Awaited,
    since: Duration,
    asked: Duration,
    /// Set if the job has yet to be admitted.
    submission: Option<(TenantId, u64)>,
    /// No suspension will make room for that submission.
    is_beyond_share: bool,
}

impl Ledger {
    /// What the job's requests have been waiting for.
    pub fn awaited(&self, job: JobId, now: Duration) -> Option<Awaited> {
        let wait = self.waits.get(&job)?;
        (wait.since + ASKED_WITHIN <= now && now < wait.asked + ASKED_WITHIN)
            .then_some(wait.awaited)
    }

    /// The jobs that cannot be admitted until other tenants give way, with the bytes that each needs.
    pub fn waiting_submissions(&self) -> impl Iterator<Item = (JobId, TenantId, u64)> {
        let waiting = self.waits.iter().filter(|(_, wait)| wait.awaited == Awaited::Jobs);
        waiting.filter_map(|(&job, wait)| wait.submission.map(|(of, bytes)| (job, of, bytes)))
    }

    /// One of those is to be refused.
    pub fn turn_away(&mut self, job: JobId) {
        self.waits.entry(job).and_modify(|wait| wait.is_beyond_share = true);
    }

    /// Forgets the askers that have gone. Call it every second or so.
    pub fn expire(&mut self, now: Duration) {
        self.pending.retain(|_, pending| now < pending.asked + RECALL_LIFE);
        self.waits.retain(|_, wait| now < wait.asked + ASKED_WITHIN);
        self.quota_waits.retain(|_, wait| now < wait.asked + ASKED_WITHIN);
        self.pressed_until.retain(|_, until| now < *until);
    }

    /// `piece_bytes` is the part of the need that must lie on one node.
    pub(super) fn answer(
        &mut self,
        asker: Asker,
        want: &Want,
        piece_bytes: u64,
        now: Duration,
    ) -> Grant {
        let grant = self.decide(asker, want, piece_bytes, now);
        self.recalls.start(&self.table);
        let is_new_job = matches!(asker, Asker::Submission(_));
        // A thread waits even for a request that it could do without. But a room for mail sets off
        // one recall after another while nobody waits.
        let is_recall = |it| matches!(it, Awaited::Reclaim(Class::Spare | Class::InTransit));
        if let Grant::Later(awaited) = grant
            && (want.is_essential || !is_recall(awaited))
        {
            let submission = is_new_job.then_some((want.tenant, want.need.bytes));
            let first =
                Wait { awaited, since: now, asked: now, submission, is_beyond_share: false };
            let wait = self.waits.entry(want.job).or_insert(first);
            (wait.awaited, wait.asked) = (awaited, now);
        } else if want.is_essential {
            self.waits.remove(&want.job);
            self.quota_waits.remove(&(want.tenant, want.job));
        }
        if let Grant::Granted(amount) = grant {
            self.use_earmark(want.job, amount.bytes);
        }
        grant
    }

    fn decide(&mut self, asker: Asker, want: &Want, piece_bytes: u64, now: Duration) -> Grant {
        let Some(account) = self.accounts.get(&want.tenant) else {
            return Grant::Refused("the tenant has been removed".into());
        };
        let mut capacity = self.capacity;
        if matches!(asker, Asker::Node(..)) && want.is_essential {
            capacity.absent_bytes = capacity.absent_bytes.max(capacity.away_bytes);
            capacity.largest_node_bytes =
                capacity.largest_node_bytes.max(capacity.largest_away_bytes);
        }
        if piece_bytes > capacity.largest_node_bytes {
            return Grant::Refused(format!(
                "a thread asked for {} but the largest node has {}; divide the work among more \
                 threads, or add a larger node",
                Size(piece_bytes),
                Size(capacity.largest_node_bytes)
            ));
        }
        if let Some(reason) = self.lack_of_workers(want.tenant, asker, want.need.threads) {
            let waits = self.waits_for_quota(want, now);
            return if waits { Grant::Later(Awaited::Quota) } else { Grant::Refused(reason) };
        }
        if let Some(awaited) = self.doubt(account, want) {
            return Grant::Later(awaited);
        }
        let left = self.left_for(asker, want);
        if !want.need.fits_in(left) {
            self.decide_past_quota(asker, want, now)
        } else if want.need.bytes > self.room_for(want, capacity.absent_bytes) {
            self.decide_in_full_cluster(asker, want, capacity.absent_bytes, now)
        } else {
            Grant::Granted(want.need + self.lease_ahead(account, want, left))
        }
    }

    /// What the job's own suspended threads have left free is no room for it to grow beyond the cluster.
    fn room_for(&self, want: &Want, absent_bytes: u64) -> u64 {
        let whole_bytes = grantable_bytes(self.capacity.usable_bytes + absent_bytes);
        let alone_bytes = whole_bytes.saturating_sub(self.pinned(want.job).bytes);
        let free_bytes = self.free_bytes_for(want);
        if want.is_essential { free_bytes.min(alone_bytes) } else { free_bytes }
    }

    fn left_for(&self, asker: Asker, want: &Want) -> Amount {
        self.left(want.tenant) - self.debts_before(asker, want)
    }

    fn debts_before(&self, asker: Asker, want: &Want) -> Amount {
        match asker {
            Asker::Node(session, _) if !want.is_essential => {
                self.debts_before_room(want.tenant, want.job, session)
            }
            _ => Amount::ZERO,
        }
    }

    /// Mail that has moved without quota is paid for before another node's room grows. Otherwise that room
    /// could take the quota which the mail has left behind, and its mail could move on in turn.
    pub fn debts_before_room(&self, tenant: TenantId, job: JobId, session: SessionId) -> Amount {
        let debts = self.table.usage(Some(tenant))[Class::MailDebt];
        let mut rows = self.table.rows(session).iter();
        let is_own = |it: &Reservation| it.class == Class::MailDebt && it.job == Some(job);
        if debts.bytes == 0 || rows.any(is_own) { Amount::ZERO } else { debts }
    }

    /// Why the request must wait whatever the table says.
    pub(super) fn doubt(&self, account: &Account, want: &Want) -> Option<Awaited> {
        if want.need.threads > 0 && account.has_too_many_remains() {
            return Some(Awaited::Remains);
        }
        let at_worst = |more: Amount| {
            let sum = want.need + more;
            Amount { threads: sum.threads * want.need.threads.min(1), ..sum }
        };
        let left = self.left(want.tenant);
        let fits_quota = |it: Amount| {
            (it.threads <= left.threads || account.quota.threads == ANYTHING.threads)
                && (it.bytes <= left.bytes || account.quota.bytes == ANYTHING.bytes)
        };
        if !self.unreported.is_empty() {
            let leased = self.table.usage(Some(want.tenant)).leased();
            let unheard_of = account.bound.unwrap_or(ANYTHING) - leased;
            let fits_cluster = want.need.bytes + self.unreported_bytes <= self.free_bytes_for(want);
            return (!fits_cluster || !fits_quota(at_worst(unheard_of)))
                .then_some(Awaited::Reports);
        }
        let with_lost = at_worst(account.owed);
        let fits = fits_quota(with_lost) && (account.is_stranded || with_lost.bytes < u64::MAX);
        let takes_what_is_kept =
            fits_quota(want.need) && !fits_quota(at_worst(self.kept(want.tenant, Some(want.job))));
        (account.restoring > 0 && !fits || takes_what_is_kept).then_some(Awaited::Restores)
    }

    fn decide_past_quota(&mut self, asker: Asker, want: &Want, now: Duration) -> Grant {
        let (scope, left) = (Some(want.tenant), self.left_for(asker, want));
        let Account { name, quota, .. } = &self.accounts[&want.tenant];
        let lacks_threads = want.need.threads > left.threads;
        let reason = if lacks_threads {
            format!(
                "tenant {name} asked for {} more threads but has quota left for {} of {}; ask for \
                 fewer, {SEE_JOBS}, or raise it with `tidewater tenant set {name} --max-threads N`",
                want.need.threads, left.threads, quota.threads
            )
        } else {
            format!(
                "tenant {name} asked for {} more memory but has quota left for {} of {}; ask for \
                 less, {SEE_JOBS}, or raise it with `tidewater tenant set {name} --max-memory SIZE`",
                Size(want.need.bytes),
                Size(left.bytes),
                Size(quota.bytes)
            )
        };
        let lacking_bytes =
            (self.held(want.tenant) + self.debts_before(asker, want) + want.need - *quota).bytes;
        let class = match lacks_threads {
            // It is a loan for inline children, which can be done without.
            true if !want.is_essential => return Grant::Refused(reason),
            // Threads may have been lent since the last recall.
            true => {
                let usage = self.table.usage(scope);
                let loose = (usage.leased() - usage[Class::Pinned]).threads;
                (want.need.threads <= left.threads + loose).then_some(Class::Spare)
            }
            false => self.reclaim(scope, want, lacking_bytes, now),
        };
        let others = self.waits_for_quota(want, now).then_some(Awaited::Quota);
        let hope = class.map(Awaited::Reclaim).or(others);
        self.refuse_after_recall((want.tenant, asker), scope, hope.ok_or(reason), now)
    }

    fn decide_in_full_cluster(
        &mut self,
        asker: Asker,
        want: &Want,
        absent_bytes: u64,
        now: Duration,
    ) -> Grant {
        let (usable_bytes, need_bytes) = (self.capacity.usable_bytes, want.need.bytes);
        let whole_bytes = grantable_bytes(usable_bytes + absent_bytes);
        let after_bytes = self.taken_bytes() + need_bytes;
        let lacking_bytes = after_bytes.saturating_sub(grantable_bytes(usable_bytes));
        let soon = match self.reclaim(None, want, lacking_bytes, now) {
            // What is free has been earmarked for others.
            _ if lacking_bytes == 0 => Some(Awaited::Jobs),
            Some(class) => Some(Awaited::Reclaim(class)),
            None if after_bytes <= whole_bytes => Some(Awaited::Nodes),
            None => (self.kept_free_bytes > 0).then_some(Awaited::Restores),
        };
        let is_reclaiming = matches!(soon, Some(Awaited::Reclaim(_)));
        let gap = if is_reclaiming { CLUSTER_RECALL_GAP } else { RECALL_LIFE };
        let reason = format!(
            "tenant {} asked for {} more memory but the cluster has room for {} of {}; ask for \
             less, {SEE_JOBS}, or add nodes",
            self.accounts[&want.tenant].name,
            Size(need_bytes),
            Size(self.room_for(want, absent_bytes)),
            Size(usable_bytes)
        );
        let hope = match asker {
            Asker::Node(..) if !want.is_essential => {
                self.recall_cluster(gap, now);
                return Grant::Refused(reason);
            }
            Asker::Node(..) => {
                let alone_bytes = self.pinned(want.job).bytes + need_bytes;
                if alone_bytes <= whole_bytes {
                    self.recall_cluster(gap, now);
                    let needs_nodes = alone_bytes > grantable_bytes(usable_bytes);
                    let at_last = if needs_nodes { Awaited::Nodes } else { Awaited::Jobs };
                    return Grant::Later(soon.unwrap_or(at_last));
                }
                None
            }
            Asker::Submission(job) => {
                let others_have_it = self.resident_bytes(want.tenant) + need_bytes <= whole_bytes;
                let is_beyond_share = self.waits.get(&job).is_some_and(|it| it.is_beyond_share);
                soon.or((others_have_it && !is_beyond_share).then_some(Awaited::Jobs))
            }
        };
        self.refuse_after_recall((want.tenant, asker), None, hope.ok_or(reason), now)
    }

    /// Presses for as many classes as it takes to release so much, and returns the last. `None` if all are not
    /// enough. A room for mail is its worker's word, so only its own tenant ever waits for it.
    fn reclaim(&mut self, scope: Scope, want: &Want, bytes: u64, now: Duration) -> Option<Class> {
        let general = [Class::Spare, Class::InTransit, Class::Peak].map(|class| (scope, class));
        let mail = want.is_essential.then_some((Some(want.tenant), Class::MailRoom));
        let mut released_bytes = 0;
        let (_, last) = general.into_iter().chain(mail).find(|&(scope, class)| {
            released_bytes += self.table.usage(scope)[class].bytes;
            released_bytes >= bytes
        })?;
        let slow = [(scope, Class::Peak)].into_iter().chain(mail);
        slow.filter(|it| it.1 <= last).for_each(|(scope, class)| self.press(scope, class, now));
        Some(last)
    }

    fn recall_cluster(&mut self, gap: Duration, now: Duration) {
        if self.cluster_recalled_at.is_none_or(|at| now >= at + gap) {
            self.cluster_recalled_at = Some(now);
            self.recalls.request(None);
        }
    }

    /// A request with no hope is refused once a recall has shown that the table is not out of date.
    fn refuse_after_recall(
        &mut self,
        key: (TenantId, Asker),
        scope: Scope,
        hope: Result<Awaited, String>,
        now: Duration,
    ) -> Grant {
        let stands = |it: &Pending| {
            now < it.asked + RECALL_LIFE
                && match hope {
                    Ok(Awaited::Reclaim(Class::Spare)) => !self.recalls.is_complete(it.round),
                    Ok(_) => true,
                    Err(_) => !it.was_promising,
                }
        };
        let (round, asked) = match self.pending.remove(&key).filter(stands) {
            Some(pending) => (pending.round, pending.asked),
            None => (self.recalls.request(scope), now),
        };
        self.recalls.start(&self.table);
        let is_complete = self.recalls.is_complete(round);
        let asked = if is_complete { asked } else { now };
        let was_promising = hope.as_ref().is_ok_and(|it| *it != Awaited::Reclaim(Class::Spare));
        self.pending.insert(key, Pending { round, asked, was_promising });
        match hope {
            Ok(awaited) => Grant::Later(awaited),
            Err(reason) if is_complete => Grant::Refused(reason),
            Err(_) => Grant::Later(Awaited::Reclaim(Class::Spare)),
        }
    }

    /// As much of `extra` as leaves plenty for every other node, unless the tenant is short.
    fn lease_ahead(&self, account: &Account, want: &Want, left: Amount) -> Amount {
        let mut pending =
            self.pending.range((want.tenant, Asker::Node(SessionId(0), Request::FIRST))..);
        let is_short = pending.next().is_some_and(|((tenant, _), _)| *tenant == want.tenant);
        if is_short || account.restoring > 0 || account.has_too_many_remains() {
            return Amount::ZERO;
        }
        let left = Amount { bytes: left.bytes.min(self.free_bytes_for(want)), ..left } - want.need;
        let parts = 4 * (self.table.sessions() as u64 + 1);
        let extra = Amount {
            threads: want.extra.threads.min(left.threads / parts),
            bytes: want.extra.bytes.min(left.bytes / parts),
        };
        let is_sure = self.doubt(account, &Want { need: want.need + extra, ..*want }).is_none();
        if is_sure { extra } else { Amount::ZERO }
    }
}

const SEE_JOBS: &str = "see what is running with `tidewater jobs`";
