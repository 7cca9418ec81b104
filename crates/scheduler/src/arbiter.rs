//! Divides the cores of a node that has them to itself: while tenants contend, each core has one holder at a time.
//!
//! Each of a worker's processes has a *seat*, and so has each of the node's threads that works for a tenant. At every
//! tick [`accounts`] ranks the tenants by what the kernel says that they have used. Whenever a seat wants another core or
//! gives one up, [`table`] hands the cores out by those ranks. So a rank in lockstep gets a core as soon as it wakes, and a
//! borrower has that core for every moment in between.
//!
//! Nobody needs a grant while the cores are enough, and a tenant that hardly runs never does. The kernel serves those well.
//! Nor does one tenant with very short steps, while it is below its share. It *goes first*: holders run in the kernel's idle
//! class, so its threads take their cores at once, and leave them with no handover.
//!
//! Beside ranks with long steps, grants are required even if the cores are enough, and the holders are kept in [`rotation`].
//!
//! Nothing that a seat says is trusted. One that holds a core and does not run loses it, and pays for the time. What one
//! uses beyond its grants is charged too, and is [reported](Arbiter::take_excesses), so that the governor stops it.

mod accounts;
mod rotation;
mod strangers;
mod table;

pub use strangers::Strangers;

use crate::parameters::{ratio, smooth};
use accounts::{Accounts, Usage};
use rotation::Rotation;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use table::{Rank, Table};
use tidewater_model::{JobId, TenantId};
use tidewater_protocol::wire::control::Activity;

const TICK: Duration = Duration::from_millis(10);
/// The tick while the cores are enough, and while nobody is busy.
const CALM_TICK: Duration = Duration::from_millis(25);
const IDLE_TICK: Duration = Duration::from_millis(100);
/// The runners of a seat that has held so many more core seconds than it has used are looked at.
const MOST_UNUSED_S: f64 = 0.005;
/// Its blocked ones are looked at again once it uses so many cores more than it holds. Their state alone would not do,
/// since each tick of a runner's timer wakes it for a moment.
const WOKEN_CORES: f64 = 0.15;
const WOKEN_MEMORY_S: f64 = 0.05;
/// The kernel counts CPU time a tick late. So use beyond grants is reported only past this.
const LATE_S: f64 = 0.02;
/// What a ring costs the node. A seat pays for its rings beyond this part of its own use.
const RING_S: f64 = 40e-6;
const FREE_RINGS_PART: f64 = 0.2;
/// A tenant's seats are ranked by their use over about this time.
const MEMORY_S: f64 = 0.25;
/// A job counts for no more threads than this, or it would starve its tenant's small jobs.
const MOST_JOB_WEIGHT: f64 = 4.0;
/// Like jobs that began together would end together, and leave the node idle until the next came.
const STAGGER: [f64; 3] = [1.0, 0.92, 0.84];
/// Threads may be frozen until the node's work for them is done, so that goes before its tenant's workers.
const NODE_WORK_WEIGHT: f64 = 16.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeatId {
    pub tenant: TenantId,
    pub serial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    /// `core` is a position among the node's.
    Grant {
        runner: usize,
        core: usize,
    },
    /// The runner's grant, if it still has it, is now for this core.
    Move {
        runner: usize,
        core: usize,
    },
    Revoke {
        runner: usize,
    },
    /// Whether its runners need grants from now on. It has none either way.
    RequireGrants(bool),
}

/// One seat's counters. Only `cpu_time` is not its own word.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    pub cpu_time: Duration,
    /// How often a thread has stopped to wait for another.
    pub waits: u64,
}

/// What a job's worker has taken beyond its grants, in CPU seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Excess {
    /// A part of its own CPU time.
    pub ungranted_s: f64,
    /// The node's time for a flood of rings.
    pub rings_s: f64,
}

/// What seats say at this moment.
pub trait Requests {
    fn wanted(&self, seat: SeatId) -> usize;
    /// Whether the runner has yet to give up its last grant.
    fn has_grant(&self, seat: SeatId, runner: usize) -> bool;
}

/// How much the arbiter may do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    /// Nobody needs a grant, and the governor paces the workers.
    Off,
    Grants,
    /// A tenant may also go first. A holder can then be kept from its core for up to a second.
    GrantsOrFirst,
}

impl std::ops::AddAssign for Excess {
    fn add_assign(&mut self, other: Self) {
        self.ungranted_s += other.ungranted_s;
        self.rings_s += other.rings_s;
    }
}

#[derive(Debug)]
pub struct Arbiter {
    mode: Mode,
    table: Table,
    accounts: Accounts,
    rotation: Rotation,
    seats: BTreeMap<SeatId, Seat>,
    next_serial: u32,
    ticked_at: Duration,
    last_tick_s: f64,
    /// What tenants have used since then, as far as that is known.
    usages: BTreeMap<TenantId, Usage>,
    paced: BTreeSet<JobId>,
    excesses: BTreeMap<JobId, Excess>,
}

#[derive(Debug, Default)]
struct Seat {
    /// There is none for a thread of the node.
    job: Option<JobId>,
    runners: usize,
    needs_grants: bool,
    last: Reading,
    /// The CPU seconds that it has lately used, and the most cores that it has lately wanted.
    used_s: f64,
    width: f64,
    /// What it has held, less what it has used: in all, and lately in cores.
    unused_s: f64,
    unused: f64,
    /// What its rings have cost, less what is free.
    rings_s: f64,
}

impl Seat {
    fn rank(&self) -> Rank {
        let of_job = |job: JobId| {
            self.width.clamp(1.0, MOST_JOB_WEIGHT) * STAGGER[job.0 as usize % STAGGER.len()]
        };
        Rank { credit_s: -self.used_s, weight: self.job.map_or(NODE_WORK_WEIGHT, of_job) }
    }
}

/// After each call, the caller must carry out [`Arbiter::take_orders`] before it makes another.
impl Arbiter {
    pub fn new(cores: usize) -> Self {
        Self {
            mode: Mode::Grants,
            table: Table::new(cores),
            accounts: Accounts::new(cores),
            rotation: Rotation::new(&vec![(); cores]),
            seats: BTreeMap::new(),
            next_serial: 0,
            ticked_at: Duration::ZERO,
            last_tick_s: 0.0,
            usages: BTreeMap::new(),
            paced: BTreeSet::new(),
            excesses: BTreeMap::new(),
        }
    }

    /// Takes a name for each core's last cache. Otherwise all are taken to share one.
    pub fn with_caches<T: PartialEq>(self, caches: &[T]) -> Self {
        Self { rotation: Rotation::new(caches), ..self }
    }

    /// Takes what each worker has lately done.
    pub fn set_activities(&mut self, workers: &[Activity]) {
        self.rotation.consider(workers);
    }

    pub fn take_orders(&mut self) -> Vec<(SeatId, Order)> {
        self.table.take_orders()
    }

    /// Replaces the weights. A tenant that is not listed counts as much as the heaviest that is.
    pub fn set_weights(&mut self, weights: &[(TenantId, f64)]) {
        self.accounts.set_weights(weights);
    }

    pub fn set_mode(&mut self, now: Duration, mode: Mode) {
        if std::mem::replace(&mut self.mode, mode) != mode && mode == Mode::Off {
            self.table.begin_event(now, 0);
            let ids = Vec::from_iter(self.seats.keys().copied());
            ids.into_iter().for_each(|id| self.decide_on_grants(id));
        }
    }

    /// These jobs keep to the governor's rates, and so need no grants.
    pub fn set_paced(&mut self, jobs: BTreeSet<JobId>) {
        self.paced = jobs;
    }

    /// Those since the last call.
    pub fn take_excesses(&mut self) -> BTreeMap<JobId, Excess> {
        std::mem::take(&mut self.excesses)
    }

    /// Seats a process of the job, or with `None` a thread of the node. What it has used before `cpu_time` is not charged.
    pub fn join(
        &mut self,
        (tenant, job): (TenantId, Option<JobId>),
        runners: usize,
        cpu_time: Duration,
    ) -> SeatId {
        let id = loop {
            self.next_serial = self.next_serial.wrapping_add(1);
            let id = SeatId { tenant, serial: self.next_serial };
            if !self.seats.contains_key(&id) {
                break id;
            }
        };
        let seat = Seat { job, runners, last: Reading { cpu_time, waits: 0 }, ..Seat::default() };
        self.table.add(id, runners, self.accounts.rank(tenant), seat.rank());
        self.seats.insert(id, seat);
        self.decide_on_grants(id);
        id
    }

    /// Whatever it held goes to others at once, whether it has died or is about to.
    pub fn leave(&mut self, now: Duration, id: SeatId, cpu_time: Duration) {
        let Some(seat) = self.seats.remove(&id) else { return };
        let used = cpu_time.saturating_sub(seat.last.cpu_time);
        self.usages.entry(id.tenant).or_default().used_s += used.as_secs_f64();
        self.table.begin_event(now, 0);
        self.table.remove(id);
        self.table.hand_out();
    }

    /// The seat says on that core that its wants have changed. It may have left since.
    pub fn on_ring(&mut self, now: Duration, here: usize, id: SeatId, requests: &impl Requests) {
        let Some(seat) = self.seats.get_mut(&id) else { return };
        seat.rings_s += RING_S;
        if seat.needs_grants {
            self.table.begin_event(now, here);
            self.table.update(id, requests.wanted(id), |runner| requests.has_grant(id, runner));
            self.table.hand_out();
            self.table.hand_around(id.tenant);
        }
    }

    /// How long to wait for the next tick, on average. With `None` there is nothing to decide until a seat is taken or the mode changes.
    pub fn next_tick(&self) -> Option<Duration> {
        let tenant_of = |(id, _): (&SeatId, _)| id.tenant;
        let has_rivals = self.seats.first_key_value().map(tenant_of)
            != self.seats.last_key_value().map(tenant_of);
        let runners = || self.seats.values().map(|seat| seat.runners).sum();
        if self.mode == Mode::Off {
            None
        } else if self.accounts.is_contended() || self.rotation.is_on() {
            Some(TICK)
        } else if has_rivals || self.accounts.could_crowd(runners()) {
            Some(if self.accounts.is_anyone_busy() { CALM_TICK } else { IDLE_TICK })
        } else {
            None
        }
    }

    /// Returns the runners that may be blocked. The caller should ask the kernel, and [say](Self::on_inspected).
    pub fn tick(
        &mut self,
        now: Duration,
        readings: &[(SeatId, Reading)],
        requests: &impl Requests,
    ) -> Vec<(SeatId, usize)> {
        self.table.begin_event(now, 0);
        let before = std::mem::replace(&mut self.ticked_at, now);
        self.last_tick_s = now.saturating_sub(before).as_secs_f64();
        let is_granting = self.seats.values().any(|seat| seat.needs_grants);
        for &(id, reading) in readings {
            self.observe((id, reading), is_granting, requests);
        }
        self.accounts.tick(self.last_tick_s, &std::mem::take(&mut self.usages));
        if self.rotation.is_on() {
            self.accounts.require_grants();
        }
        self.accounts.choose_first(self.mode == Mode::GrantsOrFirst);

        let ids = Vec::from_iter(self.seats.keys().copied());
        for &id in &ids {
            self.table.set_ranks(id, self.accounts.rank(id.tenant), self.seats[&id].rank());
            self.decide_on_grants(id);
        }
        let suspects = Vec::from_iter(ids.iter().flat_map(|&id| self.suspects(id)));
        for &id in &ids {
            if self.seats[&id].needs_grants {
                self.table.update(id, requests.wanted(id), |_| true);
            }
        }
        self.table.hand_out();
        ids.chunk_by(|a, b| a.tenant == b.tenant)
            .for_each(|it| self.table.hand_around(it[0].tenant));
        if let Some(next) = self.rotation.turn(now) {
            self.table.rotate(next);
        }
        suspects
    }

    /// A runner that is blocked, as in a page fault, leaves its core to others until it is seen to have woken.
    pub fn on_inspected(&mut self, now: Duration, (id, runner): (SeatId, usize), is_blocked: bool) {
        if self.seats.contains_key(&id) {
            self.table.begin_event(now, 0);
            if self.table.set_blocked(id, runner, is_blocked) {
                // On average that is what it has wasted, provided that it cannot foresee the ticks.
                self.usages.entry(id.tenant).or_default().used_s += self.last_tick_s;
            }
            self.table.hand_out();
        }
    }

    fn observe(
        &mut self,
        (id, reading): (SeatId, Reading),
        is_granting: bool,
        requests: &impl Requests,
    ) {
        let Some(seat) = self.seats.get_mut(&id) else { return };
        // The clock of a process that has died reads zero.
        let reading = Reading { cpu_time: reading.cpu_time.max(seat.last.cpu_time), ..reading };
        let before = std::mem::replace(&mut seat.last, reading);
        let used_s = (reading.cpu_time - before.cpu_time).as_secs_f64();
        let wanted = requests.wanted(id).min(seat.runners);
        let kept = (-self.last_tick_s / MEMORY_S).exp();
        (seat.used_s, seat.width) =
            (seat.used_s * kept + used_s, (seat.width * kept).max(wanted as f64));
        seat.rings_s -= FREE_RINGS_PART * used_s;
        let mut excess = Excess { ungranted_s: 0.0, rings_s: seat.rings_s.max(0.0) };
        seat.rings_s = seat.rings_s.clamp(-LATE_S, 0.0);
        if seat.needs_grants {
            self.table.update(id, wanted, |runner| requests.has_grant(id, runner));
            let unused_s = self.table.take_held_time(id).as_secs_f64() - used_s;
            let unused = ratio(unused_s, self.last_tick_s);
            smooth(&mut seat.unused, unused, self.last_tick_s, WOKEN_MEMORY_S);
            seat.unused_s += unused_s;
            excess.ungranted_s = (-seat.unused_s - LATE_S).max(0.0);
            seat.unused_s = seat.unused_s.max(-LATE_S);
        }
        if let Some(job) = seat.job.filter(|_| excess != Excess::default()) {
            *self.excesses.entry(job).or_default() += excess;
        }
        let is_paced = is_granting && seat.job.is_some_and(|job| self.paced.contains(&job));
        let usage = self.usages.entry(id.tenant).or_default();
        usage.used_s += used_s + excess.rings_s;
        usage.ungranted_s += excess.rings_s + if is_paced { used_s } else { excess.ungranted_s };
        usage.wanted += wanted;
        usage.has_lacked |= self.table.take_lack(id);
        usage.waits = usage.waits.saturating_add(reading.waits.wrapping_sub(before.waits));
    }

    fn suspects(&mut self, id: SeatId) -> Vec<(SeatId, usize)> {
        let seat = self.seats.get_mut(&id).expect("it has a seat");
        if seat.unused_s > MOST_UNUSED_S {
            seat.unused_s = 0.0;
            self.table.granted(id).map(|runner| (id, runner)).collect()
        } else if seat.unused < -WOKEN_CORES {
            self.table.blocked(id).map(|runner| (id, runner)).collect()
        } else {
            Vec::new()
        }
    }

    fn decide_on_grants(&mut self, id: SeatId) {
        let seat = self.seats.get_mut(&id).expect("it has a seat");
        let is_paced = seat.job.is_some_and(|job| self.paced.contains(&job));
        let needs_grants =
            self.mode != Mode::Off && !is_paced && self.accounts.needs_grants(id.tenant);
        if std::mem::replace(&mut seat.needs_grants, needs_grants) != needs_grants {
            self.table.update(id, 0, |_| false);
            self.table.take_held_time(id);
            self.table.order(id, Order::RequireGrants(needs_grants));
        }
    }
}

#[cfg(test)]
mod tests;
