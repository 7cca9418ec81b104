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
/// If no room has been made by then, with the whole cluster there and no move under way, none can be.
const PATIENCE: Duration = Duration::from_secs(60);
/// A longer time between two steps of the governor is a pause of this node.
const LONGEST_STEP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct State {
    purses: BTreeMap<TenantId, Purse>,
    /// Threads whose request the purse cannot meet.
    pub short: BTreeSet<ThreadKey>,
    /// Every thread that waits to spawn until some remains are gone, and perhaps some that have.
    blocked_parents: BTreeSet<ThreadKey>,
    pub short_of_mail_room: BTreeSet<JobId>,
    /// Threads that the node lacks room for, and how much each wants.
    cramped: BTreeMap<ThreadKey, u64>,
    /// When a node or the controller was last away, so that room could not be made.
    away_at: Option<Instant>,
    /// As the leader last advised.
    pub is_any_cut_off: bool,
    pub charged_bytes: u64,
    children: u64,
    /// Threads whose parents have heard of exits that the directory does not have yet.
    joined: BTreeSet<ThreadKey>,
    /// When the latest of them are to be saved.
    save_joined_at: Option<Instant>,
    /// Threads that have been released. Their destinations count their quota too, until they are gone from here.
    pub released: BTreeSet<ThreadKey>,
}

impl State {
    /// For how long a request that was made at `since` has waited with the whole cluster there.
    pub fn waited_in_vain(&self, since: Instant, now: Instant) -> Duration {
        now.saturating_duration_since(self.away_at.map_or(since, |at| at.max(since)))
    }

    pub fn leased(&self) -> Vec<(TenantId, Amount)> {
        self.purses
            .iter()
            .map(|(tenant, purse)| (*tenant, purse.leased()))
            .filter(|(_, it)| *it != Amount::ZERO)
            .collect()
    }

    pub fn spare_bytes(&self, tenant: TenantId) -> u64 {
        self.purses.get(&tenant).map_or(0, |purse| purse.spare().bytes)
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
            let first = self.quota.children + 1;
            self.quota.children += (2 * used).max(1);
            (run, used) = (first..self.quota.children + 1, 0);
        }
        let child = ThreadId::spawned(self.seat.session, run.start + used);
        self.thread(parent).copy.child_numbers = (run, used + 1);
        child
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
        self.purse(key).bring(amount);
    }

    /// A promised child is about to have an entry, which accounts for it from then on.
    pub fn spend_ticket(&mut self, key: ThreadKey) {
        let count = self.thread(key).quota.threads.min(1);
        let ticket = self.tickets(key, count);
        self.thread(key).quota -= ticket;
        self.purse(key).hand_over(ticket);
    }

    pub fn hand_over_quota(&mut self, key: ThreadKey) {
        let amount = std::mem::take(&mut self.thread(key).quota);
        self.purse(key).hand_over(amount);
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

    pub fn tenants_freeing_quota(&mut self) -> Vec<TenantId> {
        self.quota.joined.retain(|key| {
            let entry = self.threads.get(key).and_then(|thread| thread.entry.as_ref());
            entry.is_some_and(|entry| !entry.exited)
        });
        self.quota.released.retain(|key| {
            self.threads.get(key).is_some_and(|thread| {
                thread.quota != Amount::ZERO
                    && matches!(thread.custody.phase(), Phase::Released | Phase::Awaiting)
            })
        });
        let freeing = self.quota.joined.iter().chain(&self.quota.released);
        let tenants = freeing.map(|key| self.jobs[&key.job].job.tenant);
        Vec::from_iter(BTreeSet::from_iter(tenants))
    }

    /// How many of each job's threads wait to spawn until some remains are gone.
    pub fn count_blocked_parents(&mut self) -> BTreeMap<JobId, u64> {
        let mut counts = BTreeMap::new();
        self.quota.blocked_parents.retain(|key| {
            let wishes = self.threads.get(key).map(|thread| &thread.copy.wishes);
            let is_blocked = wishes.is_some_and(|it| it.awaits_remains && it.need.is_some());
            *counts.entry(key.job).or_default() += u64::from(is_blocked);
            is_blocked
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

    /// Time in which a node or the controller is away or cut off does not count towards a refusal.
    /// Nor does time in which the planner is moving threads off this node, however slowly they go.
    pub fn count_waits_for_room(&mut self, now: Instant, step: Duration) {
        let is_any_away =
            self.fence.is_fenced() || self.roster.is_any_away() || self.quota.is_any_cut_off;
        if is_any_away {
            self.quota.away_at = Some(now);
        }
        for key in self.quota.cramped.keys() {
            let Some(thread) = self.threads.get_mut(key) else { continue };
            let waited = &mut thread.copy.wishes.waited_for_room;
            if is_any_away {
                *waited = Duration::ZERO;
            } else if self.node.lanes.outgoing() == 0 || !self.moves.has_orders() {
                *waited += step.min(LONGEST_STEP);
            }
        }
    }

    /// What the thread's request would take from the purse.
    pub fn price(&mut self, key: ThreadKey) -> Option<Amount> {
        let copy = &self.threads.get(&key)?.copy;
        match copy.wishes.need?.0 {
            Need::Memory { charge_bytes, .. } => {
                Some(Amount::bytes(charge_bytes.saturating_sub(copy.quota_bytes())))
            }
            Need::Child => Some(self.tickets(key, 1)),
            Need::Regain { .. } | Need::Extent { .. } | Need::Files => None,
        }
    }

    pub fn serve_from_quota(&mut self, key: ThreadKey, now: Instant) {
        let (Some(price), Some((need, _))) = (self.price(key), self.thread(key).copy.wishes.need)
        else {
            return;
        };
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
        let mut purse = *self.purse(key);
        if purse.spend(price).is_err() {
            if self.thread(key).copy.not_before.is_none() {
                self.quota.short.insert(key);
            }
            return;
        }
        // The purse was filled before any restores came, and their sizes may be forged.
        if need != Need::Child && !self.is_within_overdraft(key.job, more_bytes) {
            return self.stir_at(key, now + RETRY);
        }
        let answer = if need == Need::Child {
            Command::Child(Ok(self.name_child(key)))
        } else if self.has_room(key, more_bytes) {
            let charge_bytes = self.thread(key).copy.charge_bytes + more_bytes;
            self.set_charge(key, charge_bytes);
            Command::Memory(Ok(()))
        } else if more_bytes > self.free_bytes()
            && self.thread(key).copy.wishes.waited_for_room > PATIENCE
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
        *self.purse(key) = purse;
        let thread = self.thread(key);
        thread.quota += price;
        thread.copy.wishes.need = None;
        self.command(key, answer);
    }

    fn refuse(&mut self, key: ThreadKey, why: String) {
        self.stop_waiting_for_room(key);
        match self.thread(key).copy.wishes.need.take() {
            Some((Need::Child, _)) => self.command(key, Command::Child(Err(why))),
            _ => self.command(key, Command::Memory(Err(why))),
        }
    }

    /// What to ask the controller for, and for whom, in the sync with this number.
    pub fn take_wants(&mut self, sequence: u64) -> Vec<(Asker, Want)> {
        let mut purses = BTreeMap::new();
        let mut wants = Vec::new();
        for key in std::mem::take(&mut self.quota.short) {
            let Some(price) = self.price(key) else { continue };
            let tenant = self.hosted(key.job).job.tenant;
            let first = !purses.contains_key(&tenant);
            let purse: &mut Purse = purses.entry(tenant).or_insert(*self.purse(key));
            let Err(need) = purse.spend(price) else {
                self.stir_at(key, Instant::now());
                continue;
            };
            let spare_threads = purse.spare().threads;
            purse.trim();
            let ahead = if price.threads > 0 {
                // A node that is short only of bytes would otherwise hoard ever more threads.
                let threads = AHEAD_THREADS.saturating_sub(spare_threads);
                Amount { threads, ..self.tickets(key, AHEAD_THREADS) }
            } else {
                Amount::bytes(AHEAD_BYTES)
            };
            let asked = self.thread(key).copy.wishes.need;
            let outranks_mail = !matches!(asked, Some((Need::Memory { is_exact: false, .. }, _)));
            let first_asked = *self.thread(key).copy.wishes.first_asked.get_or_insert(sequence);
            let extra = if first { ahead } else { Amount::ZERO };
            let want = Want { tenant, need, extra, first_asked, outranks_mail };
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
        let is_blocked = grant == Some(Grant::AfterRemains);
        let was_blocked = std::mem::replace(&mut thread.copy.wishes.awaits_remains, is_blocked);
        if is_blocked {
            self.quota.blocked_parents.insert(key);
            if !was_blocked {
                // Most remains are of children whose exits their parent has yet to save.
                thread.copy.saving.want(true);
            }
        }
        match grant {
            Some(Grant::Granted(_)) => self.serve_from_quota(key, Instant::now()),
            Some(Grant::Refused(why)) => self.refuse(key, why),
            Some(Grant::Later | Grant::AfterRemains) | None => {
                thread.copy.not_before = Some(Instant::now() + RETRY / 5);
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
