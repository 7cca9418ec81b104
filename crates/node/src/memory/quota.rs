//! Charges threads to their tenant's quota and to this node's memory.
//!
//! A thread's `birth_bytes` are accounted for by its directory entry. All beyond that, and each
//! child that it has been promised (a *ticket*), comes out of what the node has leased. Past the
//! quota a request is refused. One that only this node lacks room for waits for threads to leave.
//! What a thread frees goes back later, by way of [`crate::memory::peaks`].

use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tidewater_model::units::Size;
use tidewater_model::{Amount, JobId, Recovery, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::purse::Purse;
use tidewater_protocol::reservation::Awaited;
use tidewater_protocol::wire::control::{Grant, Want};
use tidewater_protocol::wire::worker::{Command, Need};

/// Leased ahead of need, so that most requests cost no round trip.
const AHEAD_BYTES: u64 = 64 << 20;
const AHEAD_THREADS: u64 = 64;
/// Beyond this many exits that are yet to be recorded, parents wait for the directory.
const MOST_JOINED: usize = 256;
/// Nobody waits for such exits, so they are saved and recorded in batches, this far apart.
const JOINED_BATCH: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_millis(50);
/// A request that has waited this long is logged.
const LONG_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct State {
    purses: BTreeMap<TenantId, Purse>,
    /// Threads whose request the purse cannot meet.
    pub short: BTreeSet<ThreadKey>,
    pub short_of_mail_room: BTreeSet<JobId>,
    /// Threads that the node lacks room for, and how much each wants.
    cramped: BTreeMap<ThreadKey, u64>,
    /// Every thread whose request the leader has put off, and perhaps some that have since had an answer.
    put_off: BTreeSet<ThreadKey>,
    pub charged_bytes: u64,
    pub children: u64,
    /// Threads whose parents have heard of exits that the directory does not have yet.
    joined: BTreeSet<ThreadKey>,
    /// When the latest of them are to be saved.
    save_joined_at: Option<Instant>,
    /// Threads that have been released or suspended. Their quota counts elsewhere too, until they are gone from here.
    pub released: BTreeSet<ThreadKey>,
}

impl State {
    pub fn purses(&self) -> impl Iterator<Item = (TenantId, &Purse)> {
        self.purses.iter().map(|(tenant, purse)| (*tenant, purse))
    }

    /// The threads that may be waiting for this node's memory or the cluster's.
    pub fn waiting(&self) -> BTreeSet<ThreadKey> {
        self.cramped.keys().chain(&self.put_off).copied().collect()
    }

    pub fn wanted_bytes(&self) -> u64 {
        self.cramped.values().fold(0, |sum, bytes| sum.saturating_add(*bytes))
    }

    /// What the thread is waiting for that this node has no room for.
    pub fn wanted_by(&self, key: ThreadKey) -> u64 {
        self.cramped.get(&key).copied().unwrap_or(0)
    }

    pub fn is_short(&self) -> bool {
        !self.short.is_empty() || !self.short_of_mail_room.is_empty()
    }
}

impl Session {
    /// A parent's children get ids in runs that double in length. It remembers for good whom it has
    /// joined, and a run takes no more room than one id.
    fn name_child(&mut self, parent: ThreadKey) -> ThreadId {
        let (mut run, mut used) = self.thread(parent).copy.child_numbers.clone();
        if run.start + used == run.end {
            (run, used) = (self.take_child_numbers((2 * used).max(1)), 0);
        }
        let child = ThreadId::spawned(self.seat.session, run.start + used);
        self.thread(parent).copy.child_numbers = (run, used + 1);
        child
    }

    pub fn take_child_numbers(&mut self, count: u64) -> std::ops::Range<u64> {
        let first = self.quota.children + 1;
        self.quota.children += count;
        first..first + count
    }

    pub fn purse(&mut self, key: ThreadKey) -> &mut Purse {
        let tenant = self.hosted(key.job).job.tenant;
        self.tenant_purse(tenant)
    }

    pub fn tenant_purse(&mut self, tenant: TenantId) -> &mut Purse {
        self.quota.purses.entry(tenant).or_default()
    }

    fn tickets(&mut self, key: ThreadKey, count: u64) -> Amount {
        Amount { threads: count, bytes: count * self.hosted(key.job).job.birth_bytes }
    }

    /// Sets the thread's part of the node's memory.
    pub fn set_charge(&mut self, key: ThreadKey, bytes: u64) {
        let old = std::mem::replace(&mut self.thread(key).copy.charge_bytes, bytes);
        self.note_replay_charge(key);
        self.quota.charged_bytes = self.quota.charged_bytes - old + bytes;
        let hosted = self.hosted(key.job);
        hosted.charged_bytes = hosted.charged_bytes - old + bytes;
        hosted.peak_bytes = hosted.peak_bytes.max(hosted.charged_bytes);
    }

    /// Whether the node has `bytes` more for the thread. If not, it asks for room to be made and
    /// stirs the thread again soon.
    pub fn has_room(&mut self, key: ThreadKey, bytes: u64) -> bool {
        if bytes <= self.free_bytes() && self.vacate_for(key, bytes) {
            self.stop_waiting_for_room(key);
            return true;
        }
        if bytes <= self.soon_free_bytes() {
            self.stop_waiting_for_room(key);
        } else if self.quota.cramped.insert(key, bytes).is_none() {
            tracing::info!("thread {key} waits for room: it needs {} more", Size(bytes));
            self.urge_heartbeat.notify_one();
        }
        self.stir_at(key, Instant::now() + RETRY);
        false
    }

    pub fn stop_waiting_for_room(&mut self, key: ThreadKey) {
        self.quota.cramped.remove(&key);
    }

    /// The thread has come, by a move or a restore, with what it had been granted elsewhere.
    pub fn bring_charge(&mut self, key: ThreadKey, charge_bytes: u64, tickets: u64) {
        let charge_bytes = charge_bytes.min(self.node.spec.memory_bytes);
        let tickets =
            tickets.min(self.node.spec.memory_bytes / self.hosted(key.job).job.birth_bytes);
        let heap = Amount::bytes(charge_bytes.saturating_sub(self.hosted(key.job).job.birth_bytes));
        let amount = heap + self.tickets(key, tickets);
        self.set_charge(key, charge_bytes);
        self.thread(key).quota += amount;
        self.purse(key).bring(key.job, amount);
    }

    /// A promised child is about to have an entry, which accounts for it from then on.
    pub fn spend_ticket(&mut self, key: ThreadKey) {
        let count = self.thread(key).quota.threads.min(1);
        let ticket = self.tickets(key, count);
        self.thread(key).quota -= ticket;
        self.purse(key).hand_over(key.job, ticket);
    }

    pub fn hand_over_quota(&mut self, key: ThreadKey) {
        let amount = std::mem::take(&mut self.thread(key).quota);
        self.purse(key).hand_over(key.job, amount);
    }

    /// Whether a child's parent may hear of its exit before the directory does, and notes it if so.
    ///
    /// A crash can bring such a child back, and it then counts again. So only a tenant with no quota
    /// may. Should it be given one, a refusal waits for a recall of the threads that it has to spare
    /// here, and the recall for this exit to be recorded.
    pub fn allow_early_join(&mut self, key: ThreadKey) -> bool {
        let is_allowed = !self.hosted(key.job).has_quota
            && self.purse(key).spare().threads > 0
            && self.quota.joined.len() < MOST_JOINED;
        if is_allowed && self.quota.joined.insert(key) {
            let now = Instant::now();
            self.quota.save_joined_at.take_if(|at| *at <= now);
            let at = *self.quota.save_joined_at.get_or_insert(now + JOINED_BATCH);
            self.thread(key).copy.not_before = Some(at);
            self.stir_at(key, at);
        }
        is_allowed
    }

    /// For each job with threads that the directory is about to account for, what they hold here.
    pub fn quota_in_transit(&mut self) -> BTreeMap<JobId, Amount> {
        self.quota.joined.retain(|key| {
            let entry = self.threads.get(key).and_then(|thread| thread.entry.as_ref());
            entry.is_some_and(|entry| !entry.exited)
        });
        self.quota.released.retain(|key| {
            self.threads.get(key).is_some_and(|thread| {
                let has_left = matches!(thread.custody.phase(), Phase::Released | Phase::Awaiting);
                thread.quota != Amount::ZERO && (has_left || thread.copy.suspension.is_paused())
            })
        });
        let mut jobs = BTreeMap::new();
        for key in self.quota.joined.union(&self.quota.released) {
            *jobs.entry(key.job).or_default() += self.threads[key].quota;
        }
        for (key, lent) in &self.loans {
            *jobs.entry(key.job).or_default() += lent.quota;
        }
        jobs
    }

    /// How many of each job's threads wait to spawn until some remains are gone.
    pub fn count_blocked_parents(&mut self) -> BTreeMap<JobId, u64> {
        let mut counts = BTreeMap::new();
        self.quota.put_off.retain(|key| {
            let wishes = self.threads.get(key).map(|thread| &thread.copy.wishes);
            let awaited = wishes.and_then(|it| it.need.and(it.awaited));
            *counts.entry(key.job).or_default() += u64::from(awaited == Some(Awaited::Remains));
            awaited.is_some()
        });
        counts
    }

    /// Gives back what the tenant's threads are not using.
    pub fn trim_quota(&mut self, tenant: TenantId) {
        if let Some(purse) = self.quota.purses.get_mut(&tenant) {
            purse.trim();
            if purse.leased() == Amount::ZERO {
                self.quota.purses.remove(&tenant);
            }
        }
        self.sync.request();
    }

    /// What the thread's request would take from the purse.
    pub fn price(&mut self, key: ThreadKey) -> Option<Amount> {
        let copy = &self.threads.get(&key)?.copy;
        match copy.wishes.need?.0 {
            Need::Memory { charge_bytes, .. } => {
                let own_bytes = charge_bytes.saturating_sub(copy.quota_bytes());
                Some(Amount::bytes(own_bytes.saturating_add(self.lent_reserve_bytes(key))))
            }
            Need::Child => Some(self.tickets(key, 1)),
            Need::Loan(size) => Some(self.price_of_loan(key, size)),
            Need::Regain { .. } | Need::Extent { .. } | Need::Files => None,
        }
    }

    pub fn serve_from_quota(&mut self, key: ThreadKey, now: Instant) {
        let (Some(price), Some((need, asked_at))) =
            (self.price(key), self.thread(key).copy.wishes.need)
        else {
            return;
        };
        if self.thread(key).copy.suspension.is_paused() {
            return self.stop_waiting_for_room(key);
        }
        if need == Need::Child && self.hosted(key.job).job.spec.recovery == Some(Recovery::Job) {
            let why =
                "a job that recovers as a whole cannot spawn; run it with `--recovery thread`";
            return self.refuse(key, why.into());
        }
        let cap = self.hosted(key.job).job.spec.memory_cap_bytes;
        if let (Need::Memory { charge_bytes, .. }, Some(cap)) = (need, cap)
            && charge_bytes > cap.max(self.thread(key).copy.charge_bytes)
        {
            return self.refuse(
                key,
                format!("the thread's memory is capped at {}; raise --memory", Size(cap)),
            );
        }
        if let Need::Memory { charge_bytes, .. } = need
            && charge_bytes > self.node.spec.memory_bytes
            && charge_bytes > self.roster.largest_memory_bytes()
        {
            let (wanted, largest) = (Size(charge_bytes), Size(self.roster.largest_memory_bytes()));
            let why = format!(
                "the thread would need {wanted} but the largest node has {largest}; divide the \
                 work among more threads, or add a larger node"
            );
            return self.refuse(key, why);
        }
        let lent_bytes = self.lent_reserve_bytes(key);
        if lent_bytes > 0
            && (self.call_in_mail_loan(key.job, now - asked_at)
                || self.lent_reserve_bytes(key) < lent_bytes)
        {
            return self.stir_at(key, now + RETRY);
        }
        let more_bytes = match need {
            Need::Memory { .. } if self.owes_peak(key) => return self.stir_at(key, now + RETRY),
            Need::Memory { charge_bytes, .. } => {
                charge_bytes.saturating_sub(self.thread(key).copy.charge_bytes)
            }
            _ => 0,
        };
        // Nobody is moved, and nobody waits, for memory that the thread only asks for ahead of need.
        if matches!(need, Need::Memory { is_exact: false, .. }) && more_bytes > self.free_bytes() {
            return self.refuse(key, "the node is full".into());
        }
        if matches!(need, Need::Loan(_)) && !self.may_lend(key, price) {
            return self.refuse(key, String::new());
        }
        if !price.fits_in(self.purse(key).spare()) {
            if self.thread(key).copy.not_before.is_none() {
                self.quota.short.insert(key);
            }
            return;
        }
        if let Need::Loan(size) = need {
            return self.grant_loan(key, size);
        }
        // The purse was filled before any restores came, and their sizes may be forged.
        if need != Need::Child && !self.is_within_overdraft(key.job, more_bytes) {
            return self.stir_at(key, now + RETRY);
        }
        let answer = if need == Need::Child {
            Command::Child(Ok(self.name_child(key)))
        } else if self.has_room(key, more_bytes + lent_bytes) {
            self.pay_mail_loan(key.job, lent_bytes);
            let charge_bytes = self.thread(key).copy.charge_bytes + more_bytes;
            self.set_charge(key, charge_bytes);
            if let Need::Memory { charge_bytes, .. } = need {
                self.thread(key).copy.budget_bytes = charge_bytes;
            }
            Command::Memory(Ok(()))
        } else if more_bytes + lent_bytes > self.free_bytes() && self.hosted(key.job).can_never_fit
        {
            let (name, free) = (&self.node.spec.name, Size(self.free_bytes()));
            let why = format!(
                "{name} has {free} free of the {} wanted, and no room could be made",
                Size(more_bytes)
            );
            return self.refuse(key, why);
        } else {
            return;
        };
        self.purse(key).spend(key.job, price);
        let thread = self.thread(key);
        thread.quota += price;
        if let Some((_, since)) = thread.copy.wishes.need.take()
            && now > since + LONG_WAIT
        {
            let (waited, awaited) = (now - since, thread.copy.wishes.awaited);
            tracing::info!(?waited, ?awaited, "thread {key} has been granted {}", Size(more_bytes));
        }
        self.command(key, answer);
    }

    fn refuse(&mut self, key: ThreadKey, why: String) {
        self.stop_waiting_for_room(key);
        match self.thread(key).copy.wishes.need.take() {
            Some((Need::Child, _)) => self.command(key, Command::Child(Err(why))),
            Some((Need::Loan(_), _)) => self.command(key, Command::Loan(None)),
            _ => self.command(key, Command::Memory(Err(why))),
        }
    }

    /// What to ask the controller for, and for whom, in the sync with this number.
    pub fn take_wants(&mut self, sequence: u64) -> Vec<(Asker, Want)> {
        let mut spares = BTreeMap::new();
        let mut wants = Vec::new();
        for key in std::mem::take(&mut self.quota.short) {
            let Some(price) = self.price(key) else { continue };
            let tenant = self.hosted(key.job).job.tenant;
            let first = !spares.contains_key(&tenant);
            let spare: &mut Amount = spares.entry(tenant).or_insert(self.purse(key).spare());
            let need = price - *spare;
            if need == Amount::ZERO {
                *spare -= price;
                self.stir_at(key, Instant::now());
                continue;
            }
            let spare_threads = std::mem::take(spare).threads;
            let ahead = if price.threads > 0 {
                // A node that is short only of bytes would otherwise hoard ever more threads.
                let threads = AHEAD_THREADS.saturating_sub(spare_threads);
                Amount { threads, ..self.tickets(key, AHEAD_THREADS) }
            } else {
                Amount::bytes(AHEAD_BYTES)
            };
            let asked = self.thread(key).copy.wishes.need;
            let is_essential =
                !matches!(asked, Some((Need::Memory { is_exact: false, .. } | Need::Loan(_), _)));
            let first_asked = *self.thread(key).copy.wishes.first_asked.get_or_insert(sequence);
            let extra = if first { ahead } else { Amount::ZERO };
            let want = Want { tenant, job: key.job, need, extra, first_asked, is_essential };
            wants.push((Asker::Thread(key, asked), want));
        }
        for job in std::mem::take(&mut self.quota.short_of_mail_room) {
            wants.extend(self.mail_want(job).map(|want| (Asker::Mail(job), want)));
        }
        wants
    }

    /// `None`: the reply was lost.
    pub fn on_grant(&mut self, asker: Asker, tenant: TenantId, grant: Option<Grant>) {
        if let Some(Grant::Granted(amount)) = grant {
            self.quota.purses.entry(tenant).or_default().deposit(amount);
        }
        let (key, need) = match asker {
            Asker::Thread(key, need) => (key, need),
            Asker::Mail(job) => return self.on_mail_grant(job, grant),
        };
        let still_asking =
            self.threads.get_mut(&key).filter(|thread| thread.copy.wishes.need == need);
        let Some(thread) = still_asking.filter(|thread| !thread.copy.is_packed()) else { return };
        // Nobody waits for a loan.
        if matches!(need, Some((Need::Loan(_), _))) && !matches!(grant, Some(Grant::Granted(_))) {
            return self.refuse(key, String::new());
        }
        if let Some(Grant::Later(awaited)) = grant
            && thread.copy.wishes.awaited.replace(awaited) != Some(awaited)
        {
            self.quota.put_off.insert(key);
            match awaited {
                // Most remains are of children whose exits their parent has yet to save.
                Awaited::Remains => thread.copy.saving.want(true),
                Awaited::Jobs => self.urge_heartbeat.notify_one(),
                _ => {}
            }
        }
        match grant {
            Some(Grant::Granted(_)) => self.serve_from_quota(key, Instant::now()),
            Some(Grant::Refused(why)) => self.refuse(key, why),
            Some(Grant::Later(_)) | None => {
                let waited = need.map_or(Duration::ZERO, |(_, since)| since.elapsed());
                thread.copy.not_before =
                    Some(Instant::now() + (waited / 16).clamp(RETRY / 5, 4 * RETRY));
                self.quota.short.remove(&key);
            }
        }
        self.stir(key);
    }
}

pub enum Asker {
    /// One request of one thread.
    Thread(ThreadKey, Option<(Need, Instant)>),
    Mail(JobId),
}
