//! Whose threads a claim may have suspended.

use super::clocks::Clocks;
use super::room::Room;
use super::turns::Turns;
use super::{Group, Job, RELOCATE_AFTER_S, Snapshot};
use crate::parameters::{HORIZON_S, READING_S, TOLERANCE};
use crate::{Claim, MaxMin};
use std::cmp::Ordering;
use std::collections::BTreeMap;
use tidewater_model::{JobId, TenantId};

/// What a node is taken to write out and read back in a second. A turn is long enough to make that a small part.
pub(super) const SWAPPED_BYTES_PER_S: f64 = 200e6;
/// Threads that have been idle for this long have done all that they can without those on disk.
const IDLE_TURN_S: f64 = 2.0 * READING_S;
/// Swapping those costs no work, so it may take this part of the disks' time.
const IDLE_SWAP_PART: f64 = 0.25;

/// The better grounds come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ground {
    /// The victim's tenant is beyond its share, and the claimant's stays within its own.
    Weight,
    /// The victim's job waits for memory too, and is younger.
    Deadlock,
    /// The victim is the same tenant's, and has had its turn.
    Turn,
    /// The claimant's tenant has been starved for long enough to have a [turn](super::turns) beyond its share.
    Lag,
}

/// A job that waits for memory, and what its claim in hand may do.
#[derive(Clone, Copy)]
pub(super) struct Claimant<'a> {
    pub id: JobId,
    pub job: &'a Job,
    pub waited_s: f64,
    /// It may have any thread suspended for which another node has room.
    pub may_relocate: bool,
    /// All that its tenant has in memory would fit in the pool.
    pub fits_alone: bool,
    /// The claim is for all of the job, so none of its threads makes way.
    pub is_whole: bool,
    /// It may spend its tenant's lag.
    pub may_take_turn: bool,
    /// It cannot wait for another tenant's turn to end.
    pub is_urgent: bool,
    snapshot: &'a Snapshot,
    clocks: &'a Clocks,
    turns: &'a Turns,
    /// Bytes for each unit of weight: that its tenant has, and that each would have if it wanted everything.
    level: f64,
    fair_level: f64,
    is_within_share: bool,
    may_displace_own_job: bool,
    /// How long it takes to swap its threads in.
    swap_s: f64,
}

impl<'a> Claimant<'a> {
    pub fn all(
        snapshot: &'a Snapshot,
        clocks: &'a Clocks,
        turns: &'a Turns,
        room: &Room,
    ) -> Vec<Self> {
        let mut claims = BTreeMap::<TenantId, Claim>::new();
        for job in snapshot.jobs.values() {
            let claim =
                claims.entry(job.tenant).or_insert(Claim { weight: job.weight, demand: 0.0 });
            claim.demand += (job.resident_bytes + job.worker_bytes + job.wanted_bytes()) as f64;
        }
        let shares = MaxMin::new(snapshot.pool_bytes as f64, claims.values().copied());
        let claimant = |(&id, job): (&JobId, &'a Job)| {
            let level = room.resident_bytes(job.tenant) as f64 / job.weight;
            let fair_level = shares.potential(claims[&job.tenant]) / job.weight;
            Self {
                id,
                job,
                waited_s: clocks.waited_s(id).unwrap_or(0.0),
                may_relocate: false,
                fits_alone: room.resident_bytes(job.tenant) <= snapshot.pool_bytes,
                is_whole: job.is_coupled,
                may_take_turn: turns.is_due(snapshot, id, job),
                is_urgent: false,
                snapshot,
                clocks,
                turns,
                level,
                fair_level,
                is_within_share: level + job.unborn_bytes as f64 / job.weight <= fair_level,
                may_displace_own_job: false,
                swap_s: 0.0,
            }
        };
        snapshot
            .jobs
            .iter()
            .filter(|(_, job)| job.wanted_bytes() > 0 || !job.stranded.is_empty())
            .map(claimant)
            .collect()
    }

    pub fn precedence(&self, other: &Self) -> Ordering {
        let overdue_s =
            |it: &Self| f64::from(it.job.waits_on_disk()) * (it.waited_s - HORIZON_S).max(0.0);
        let lag_s = |it: &Self| it.turns.lag_s(it.job.tenant);
        (other.is_loading().cmp(&self.is_loading()))
            .then(self.has_just_given_way().cmp(&other.has_just_given_way()))
            .then(self.level.total_cmp(&other.level))
            .then(lag_s(other).total_cmp(&lag_s(self)))
            .then(overdue_s(other).total_cmp(&overdue_s(self)))
            .then(self.job.submitted_at_s.total_cmp(&other.job.submitted_at_s))
    }

    /// For a claim of so many bytes, for which no move has been under way for `unhelped_s`.
    ///
    /// A job that is whole in memory begins to take turns with itself only for a thread's sake, and it first
    /// waits a whole turn for any node that is away.
    pub fn asking(&self, room: &Room, bytes: u64, is_for_thread: bool, unhelped_s: f64) -> Self {
        let level = (room.resident_bytes(self.job.tenant) + bytes) as f64 / self.job.weight;
        let each_node_bytes = self.job.suspended_bytes / self.snapshot.nodes.len().max(1) as u64;
        let ranks = if self.is_whole { self.job.suspended.len().max(1) as u64 } else { 1 };
        let awaits_a_node = self.snapshot.is_any_away && self.waited_s < HORIZON_S;
        Self {
            is_within_share: level <= self.fair_level && !self.clocks.is_sitting_out(self.id),
            may_relocate: unhelped_s >= RELOCATE_AFTER_S,
            may_displace_own_job: !self.job.is_suspending
                && (self.job.suspended_bytes > 0 || is_for_thread && !awaits_a_node),
            swap_s: (bytes / ranks).max(each_node_bytes) as f64 / SWAPPED_BYTES_PER_S,
            ..*self
        }
    }

    /// Tries to meet a claim, and then again with no relocations. Those that make room for its first
    /// thread may take the room that a later one needs.
    pub fn tries(&self, mut meet: impl FnMut(&Self) -> bool) -> bool {
        meet(self) || self.may_relocate && meet(&Self { may_relocate: false, ..*self })
    }

    /// Enough of its threads are being resumed for one turn.
    pub fn begin_turn(&mut self) {
        (self.waited_s, self.may_relocate) = (0.0, false);
    }

    /// Orders the choices of a claim that takes turns, at random. Mail passes only between threads that are both
    /// in memory, and in a fixed rotation two might never be.
    pub fn lot(&self, choice: usize) -> u64 {
        let takes_turns = self.may_displace_own_job && self.waited_s >= IDLE_TURN_S;
        u64::from(takes_turns) * self.snapshot.lot(choice as u64)
    }

    pub fn has_just_given_way(&self) -> bool {
        self.clocks.has_just_given_way(self.id)
    }

    pub fn is_loading(&self) -> bool {
        self.turns.is_loading(self.id, self.job)
    }

    pub fn is_starved(&self) -> bool {
        self.turns.is_starved(self.job.tenant)
    }

    /// The more this is, the sooner a tenant makes way: what it has for its weight, and for a turn, for how long.
    pub fn surplus(&self, room: &Room, victim: &Job, ground: Ground) -> f64 {
        let level = room.resident_bytes(victim.tenant) as f64 / victim.weight;
        level * if ground == Ground::Lag { self.turns.served_s(victim.tenant) } else { 1.0 }
    }

    pub fn may_touch(&self, group: &Group) -> bool {
        self.snapshot.jobs[&group.job].may_suspend && !(group.job == self.id && self.is_whole)
    }

    /// How far the tenant of this job is beyond its share.
    pub fn excess_bytes(&self, room: &Room, victim: &Job) -> u64 {
        (room.resident_bytes(victim.tenant) as f64 - self.fair_level * victim.weight) as u64
    }

    /// A coupled job goes to disk whole. Where that would leave its tenant further below its share than it is now
    /// beyond it, the job stays for as long as the claimant has the threads in memory to use its own share of CPU.
    fn does_without(&self, room: &Room, victim: &Job) -> bool {
        let share_cpus = self.snapshot.cpus * self.job.weight / (self.job.weight + victim.weight);
        let is_unmeasured = self.clocks.short_for_s(self.id) < Some(2.0 * READING_S);
        let can_run = is_unmeasured || self.job.runnable > (1.0 - TOLERANCE) * share_cpus;
        let runs_whole = victim.is_coupled && !victim.is_idle && victim.wanted_bytes() == 0;
        runs_whole
            && 2 * self.excess_bytes(room, victim) < victim.resident_bytes
            && !self.job.is_coupled
            && self.job.resident_bytes > 0
            && can_run
    }

    pub fn ground(&self, room: &Room, group: &Group) -> Option<Ground> {
        let victim = Some(&self.snapshot.jobs[&group.job]).filter(|_| self.may_touch(group))?;
        let is_open = victim.tenant != self.job.tenant
            && (self.is_urgent || !self.turns.is_turn_of(group.job, victim, self.job.tenant));
        let is_owed = self.is_within_share && self.excess_bytes(room, victim) > 0;
        if is_open && is_owed && !self.does_without(room, victim) {
            return Some(Ground::Weight);
        }
        self.ground_after_waiting(victim, group).or_else(|| {
            (is_open
                && self.may_take_turn
                && self.turns.may_displace(self.snapshot, self.id, group))
            .then_some(Ground::Lag)
        })
    }

    fn ground_after_waiting(&self, victim: &Job, group: &Group) -> Option<Ground> {
        let is_own_tenant = victim.tenant == self.job.tenant;
        let is_blocked = !victim.shortages.is_empty();
        let is_held_up = group.is_idle && victim.wanted_bytes() > 0;
        let (turn_s, resident_s) = match is_held_up {
            true => (IDLE_TURN_S.max(self.swap_s / IDLE_SWAP_PART), IDLE_TURN_S),
            false => [HORIZON_S.max(self.swap_s / TOLERANCE); 2].into(),
        };
        if self.waited_s < turn_s || self.clocks.resident_s(group.job) < resident_s {
            return None;
        }
        if group.job == self.id {
            return self.may_displace_own_job.then_some(Ground::Turn);
        }
        let is_younger = (victim.submitted_at_s, group.job) > (self.job.submitted_at_s, self.id);
        let is_stuck = |job: &Job| job.is_idle || !job.shortages.is_empty();
        let are_stuck = match is_own_tenant {
            true => is_blocked || group.is_idle,
            false => is_stuck(victim) && is_stuck(self.job),
        };
        if is_younger && are_stuck && self.clocks.short_for_s(group.job) >= Some(turn_s) {
            return Some(Ground::Deadlock);
        }
        // A request waits for its tenant's running jobs to end. Otherwise all would start, and fill the disks.
        (is_own_tenant && self.job.waits_on_disk()).then_some(Ground::Turn)
    }
}
