//! Gives a replay its memory as it comes to each grant in its log.
//!
//! Threads reach their peaks at different times, so their replays must not hold them all at once in
//! a node's memory. What they held when they were lost, the *final* charge, did fit together.
//!
//! Invariant: a replay may wait for room on its node, but needs no quota. Its peak was still leased
//! when it was lost ([`crate::memory::peaks`]), and it brings that along.

use crate::session::Session;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::entry::Op;
use tidewater_protocol::peak::Peak;
use tidewater_protocol::wire::worker::{Command, Need};

/// A tenant's threads on one node are charged at most this many times its quota. Only those whose
/// checkpoints are forged come near it.
const OVERDRAFT_FACTOR: u64 = 2;
/// How long replays wait for the node's memory before one of them gives way.
const ROOM_PATIENCE: Duration = Duration::from_secs(20);
/// How long a replay holds back after it has given way for the first time.
const FIRST_BACKOFF: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Replay {
    pub final_bytes: u64,
}

#[derive(Default)]
pub struct State {
    /// By how much each replay's charge has yet to rise or fall, and the sum of that.
    growth: BTreeMap<ThreadKey, i64>,
    growth_bytes: i64,
    /// Those that have given way. This outlasts the copy that did.
    backoffs: BTreeMap<ThreadKey, Backoff>,
}

/// Keeps a replay that has given way from taking the same memory again before the others have had it.
#[derive(Clone, Copy)]
struct Backoff {
    /// It waits for `delay` at each grant that takes it past this charge.
    charge_bytes: u64,
    delay: Duration,
    gave_way_at: Instant,
}

impl Backoff {
    /// Each time that a replay gives way, it holds back sooner and for longer.
    fn after(last: Option<Self>, held_bytes: u64) -> Self {
        let delay = last.map_or(FIRST_BACKOFF, |last| last.delay.saturating_mul(2));
        Self { charge_bytes: held_bytes / 2, delay, gave_way_at: Instant::now() }
    }

    fn delays(self, from_bytes: u64, to_bytes: u64, waited: Duration) -> bool {
        (from_bytes..to_bytes).contains(&self.charge_bytes) && waited < self.delay
    }
}

impl State {
    /// A replay that has given way may have been saved with that memory, and its restore must then wait too.
    pub fn holds_back(&self, key: ThreadKey, charge_bytes: u64) -> bool {
        self.backoffs
            .get(&key)
            .is_some_and(|it| it.delays(0, charge_bytes, it.gave_way_at.elapsed()))
    }

    /// What must be free now, for `bytes` to be free when all the replays here have ended.
    pub fn after_growth(&self, bytes: u64) -> u64 {
        bytes.saturating_add_signed(self.growth_bytes)
    }
}

impl Session {
    /// A size from a checkpoint or a log is a worker's word, and no honest one is above the job's bounds.
    pub(super) fn believed_charge(&self, key: ThreadKey, bytes: u64) -> u64 {
        let hosted = &self.jobs[&key.job];
        let cap = hosted.job.spec.memory_cap_bytes.unwrap_or(u64::MAX).min(hosted.most_bytes);
        bytes.min(cap).min(1 << 46).max(self.least_charge(key, self.threads[&key].entry().exited))
    }

    /// The same goes for the children that a log names. They take quota that nobody has granted.
    pub fn believed_tickets(&mut self, key: ThreadKey, tickets: u64) -> u64 {
        if self.thread(key).entry().restored_from().is_empty() {
            return 0;
        }
        let most_bytes = self.hosted(key.job).most_bytes.saturating_mul(OVERDRAFT_FACTOR);
        let left_bytes = most_bytes.saturating_sub(self.purse(key).used().bytes);
        tickets.min(left_bytes / self.hosted(key.job).job.birth_bytes)
    }

    /// Whether the threads of the job's tenant here may be charged `bytes` more without a grant.
    pub fn is_within_overdraft(&self, job: JobId, bytes: u64) -> bool {
        let Some(hosted) = self.jobs.get(&job).filter(|it| it.most_bytes < u64::MAX) else {
            return true;
        };
        let own = self.jobs.values().filter(|it| it.job.tenant == hosted.job.tenant);
        let charged_bytes: u64 = own.map(|it| it.charged_bytes).sum();
        charged_bytes.saturating_add(bytes) <= hosted.most_bytes.saturating_mul(OVERDRAFT_FACTOR)
    }

    pub fn set_replay(&mut self, key: ThreadKey, replay: Option<Replay>) {
        self.thread(key).copy.replay = replay;
        self.note_replay_charge(key);
    }

    /// The thread's charge or its replay has changed.
    pub fn note_replay_charge(&mut self, key: ThreadKey) {
        let (copy, state) = (&self.threads[&key].copy, &mut self.restores.replays);
        state.growth_bytes -= state.growth.remove(&key).unwrap_or(0);
        if let Some(replay) = copy.replay {
            let growth = replay.final_bytes as i64 - copy.charge_bytes as i64;
            state.growth.insert(key, growth);
            state.growth_bytes += growth;
        }
    }

    /// The thread has started here, and its charge is in the purse.
    pub fn begin_replay(&mut self, key: ThreadKey, final_bytes: Option<u64>, peak_bytes: u64) {
        let was_restored = self.thread(key).copy.replay.is_some();
        let Some(final_bytes) = final_bytes.filter(|_| was_restored) else {
            return self.set_replay(key, None);
        };
        let most_bytes = self.hosted(key.job).most_bytes.saturating_mul(OVERDRAFT_FACTOR);
        let left_bytes = most_bytes.saturating_sub(self.purse(key).used().bytes);
        let largest_bytes = self.roster.largest_memory_bytes().max(self.node.spec.memory_bytes);
        let peak_bytes = self.believed_charge(key, peak_bytes.min(left_bytes).min(largest_bytes));
        let final_bytes =
            self.believed_charge(key, final_bytes).min(peak_bytes).min(self.node.spec.memory_bytes);
        self.set_replay(key, Some(Replay { final_bytes }));
        let mut peak = Peak::default();
        peak.note(peak_bytes);
        self.bring_peak(key, peak);
    }

    pub fn end_replay(&mut self, key: ThreadKey) {
        if self.thread(key).copy.started {
            self.set_replay(key, None);
            self.restores.replays.backoffs.remove(&key);
        }
    }

    /// Serves [`Need::Regain`].
    pub fn regain(&mut self, key: ThreadKey, charge_bytes: u64, waited: Duration) {
        let copy = &self.threads[&key].copy;
        let budget_bytes = charge_bytes;
        let charge_bytes = charge_bytes.clamp(copy.charge_bytes, copy.quota_bytes());
        let state = &self.restores.replays;
        let backoff = state.backoffs.get(&key).filter(|_| state.growth.len() > 1);
        if backoff.is_some_and(|it| it.delays(copy.charge_bytes, charge_bytes, waited)) {
            return self.stir_at(key, Instant::now() + RETRY);
        }
        let more_bytes = charge_bytes - copy.charge_bytes;
        if !self.is_within_overdraft(key.job, more_bytes) {
            self.stir_at(key, Instant::now() + RETRY);
        } else if self.has_room_again(key, more_bytes) {
            self.thread(key).copy.wishes.need = None;
            self.thread(key).copy.budget_bytes = budget_bytes;
            self.set_charge(key, charge_bytes);
            self.command(key, Command::Memory(Ok(())));
        }
    }

    /// Replays that once grew one after another may now each have a part of the node, and wait for the
    /// rest. The last of them is then restored afresh, and backs off so that the first can finish. If it
    /// is a coupled rank, its whole job rolls back, and the first then has a head start.
    pub fn give_way_if_deadlocked(&mut self, key: ThreadKey, now: Instant) {
        let is_stuck = |key: &ThreadKey| {
            let thread = &self.threads[key];
            matches!(thread.copy.wishes.need, Some((Need::Regain { .. }, since)) if now > since + ROOM_PATIENCE)
                && self.quota.wanted_by(*key) > 0
                && thread.custody.is_settled()
        };
        if !is_stuck(&key) {
            return;
        }
        let stuck = Vec::from_iter(self.restores.replays.growth.keys().copied().filter(is_stuck));
        let [first, ref others @ ..] = stuck[..] else { return };
        let held_bytes: u64 = others.iter().map(|it| self.threads[it].copy.charge_bytes).sum();
        let would_help = self.quota.wanted_by(first) <= self.soon_free_bytes() + held_bytes;
        if would_help && others.last() == Some(&key) {
            tracing::warn!("the replay of thread {key} gives way to that of {first}");
            let (jobs, backoffs) = (&self.jobs, &mut self.restores.replays.backoffs);
            backoffs.retain(|key, _| jobs.contains_key(&key.job));
            let held_bytes = self.threads[&key].copy.charge_bytes;
            backoffs.insert(key, Backoff::after(backoffs.get(&key).copied(), held_bytes));
            self.lose_by(key, |custody| custody.lose_copy_as(Op::Killed));
        }
    }
}

#[test]
fn released_format_on_the_wire() {
    tidewater_schema::Format::default()
        .root::<Replay>("Replay")
        .assert_speaks_released("wire-replay", tidewater_transport::WIRE_VERSION);
}
