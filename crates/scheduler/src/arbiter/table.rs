//! Which runner holds each core.
//!
//! Invariants, after [`Table::hand_out`]:
//! - a core has at most one holder, and a runner at most one core;
//! - no core is vacant while a seat lacks one;
//! - no tenant that lacks a core ranks above the last core of another.
//!
//! Nothing here looks at every seat, since every block and wake-up of a rank comes this way.

use super::{Order, SeatId};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::TenantId;

/// Each core that is held counts against its holder as if it had been used for this long. So tenants that only compute
/// keep about their shares of the cores, instead of taking them all in turn, and little credit buys only a few more.
const HORIZON_S: f64 = 0.025;
/// A seat takes a core from another of its tenant's only if it ranks higher by this much.
const SIBLING_MARGIN_S: f64 = 0.005;

/// A claim to cores.
#[derive(Clone, Copy, Debug)]
pub struct Rank {
    /// In CPU seconds.
    pub credit_s: f64,
    pub weight: f64,
}

impl Rank {
    /// The strength of its claim to one more core than `held`.
    fn beyond(self, held: usize) -> f64 {
        (self.credit_s - held as f64 * HORIZON_S) / self.weight
    }
}

#[derive(Debug)]
pub struct Table {
    holders: Vec<Option<(SeatId, usize)>>,
    tenants: BTreeMap<TenantId, Tenant>,
    /// The time of the event in hand.
    now: Duration,
    /// The core on which it happened. Handing that one over wakes no other.
    here: usize,
    orders: Vec<(SeatId, Order)>,
}

#[derive(Debug)]
struct Tenant {
    rank: Rank,
    held: usize,
    /// How many of its seats lack cores.
    lacking: usize,
    /// It has lacked cores that others held, for some time up to `changed_at`.
    has_lacked: bool,
    changed_at: Duration,
    seats: BTreeMap<SeatId, Seat>,
}

#[derive(Debug)]
struct Seat {
    /// Among its tenant's seats.
    rank: Rank,
    wanted: usize,
    runners: Vec<Grant>,
    held: usize,
    /// That, and its runners that are blocked.
    granted: usize,
    /// The integral of `held`, up to `held_at`.
    held_time: Duration,
    held_at: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Grant {
    None,
    Core(usize),
    /// It may run when it wakes, but its core has gone to another.
    Blocked,
}

impl Seat {
    fn lacks(&self) -> bool {
        self.granted < self.wanted
    }
}

impl Table {
    pub fn new(cores: usize) -> Self {
        let (tenants, now, here, orders) = Default::default();
        Self { holders: vec![None; cores], tenants, now, here, orders }
    }

    pub fn begin_event(&mut self, now: Duration, here: usize) {
        (self.now, self.here) = (now.max(self.now), here);
    }

    pub fn order(&mut self, seat: SeatId, order: Order) {
        self.orders.push((seat, order));
    }

    pub fn take_orders(&mut self) -> Vec<(SeatId, Order)> {
        std::mem::take(&mut self.orders)
    }

    pub fn add(&mut self, id: SeatId, runners: usize, tenants_rank: Rank, rank: Rank) {
        let (held, lacking, has_lacked, changed_at, seats) = Default::default();
        let tenant = Tenant { rank: tenants_rank, held, lacking, has_lacked, changed_at, seats };
        let (wanted, held, granted, held_time) = Default::default();
        let runners = vec![Grant::None; runners];
        let seat = Seat { rank, wanted, runners, held, granted, held_time, held_at: self.now };
        self.tenants.entry(id.tenant).or_insert(tenant).seats.insert(id, seat);
    }

    pub fn remove(&mut self, id: SeatId) {
        self.update(id, 0, |_| false);
        let seats = &mut self.tenant(id.tenant).seats;
        seats.remove(&id);
        if seats.is_empty() {
            self.tenants.remove(&id.tenant);
        }
    }

    pub fn set_ranks(&mut self, id: SeatId, tenants_rank: Rank, rank: Rank) {
        self.tenant(id.tenant).rank = tenants_rank;
        self.change(id, |seat| seat.rank = rank);
    }

    /// Takes how many cores the seat wants, and which of its runners have not given theirs up.
    pub fn update(&mut self, id: SeatId, wanted: usize, has_grant: impl Fn(usize) -> bool) {
        let released = Vec::from_iter(self.granted(id).filter(|&runner| !has_grant(runner)));
        released.into_iter().for_each(|runner| self.set_grant(id, runner, Grant::None));
        self.change(id, |seat| seat.wanted = wanted.min(seat.runners.len()));
    }

    /// Says whether the runner has lost a core by that. One that has woken again must wait its turn.
    pub fn set_blocked(&mut self, id: SeatId, runner: usize, is_blocked: bool) -> bool {
        let grant = self.seat(id).runners[runner];
        match (grant, is_blocked) {
            (Grant::Core(_), true) => self.set_grant(id, runner, Grant::Blocked),
            (Grant::Blocked, false) => self.revoke(id, runner),
            _ => {}
        }
        is_blocked && matches!(grant, Grant::Core(_))
    }

    /// The runners that may run, blocked ones included.
    pub fn granted(&self, id: SeatId) -> impl Iterator<Item = usize> {
        let Seat { runners, granted, .. } = self.seat(id);
        (0..runners.len()).filter(|&runner| runners[runner] != Grant::None).take(*granted)
    }

    pub fn blocked(&self, id: SeatId) -> impl Iterator<Item = usize> {
        self.granted(id).filter(move |&runner| self.seat(id).runners[runner] == Grant::Blocked)
    }

    /// Whether the seat's tenant has waited for cores that others held, since the last call.
    pub fn take_lack(&mut self, id: SeatId) -> bool {
        self.change(id, |_| ());
        std::mem::take(&mut self.tenant(id.tenant).has_lacked)
    }

    /// The core seconds that it has held since the last call.
    pub fn take_held_time(&mut self, id: SeatId) -> Duration {
        self.change(id, |seat| std::mem::take(&mut seat.held_time))
    }

    /// Gives out vacant cores, and those whose holders rank below a tenant that lacks one.
    pub fn hand_out(&mut self) {
        while let Some((strength, tenant)) = self.strongest_asker() {
            let asker = self.tenants[&tenant].strongest_asker().expect("it has one").1;
            let loser = match self.weakest_holder() {
                _ if self.holders.contains(&None) => None,
                Some((weakest, loser)) if weakest < strength => {
                    self.tenants[&loser].weakest_holder().map(|it| it.1)
                }
                _ => return,
            };
            self.transfer(loser, asker);
        }
    }

    /// Does the same among one tenant's seats.
    pub fn hand_around(&mut self, id: TenantId) {
        while let Some(tenant) = self.tenants.get(&id).filter(|it| it.lacking > 0 && it.held > 0)
            && let Some((strength, asker)) = tenant.strongest_asker()
            && let Some((weakest, loser)) = tenant.weakest_holder()
            && weakest + SIBLING_MARGIN_S < strength
        {
            self.transfer(Some(loser), asker);
        }
    }

    /// Each core's holder goes to that core's `next`.
    pub fn rotate(&mut self, next: &[usize]) {
        let before = std::mem::replace(&mut self.holders, vec![None; next.len()]);
        for (holder, &core) in before.into_iter().zip(next) {
            let Some((id, runner)) = holder else { continue };
            self.holders[core] = holder;
            self.change(id, |seat| seat.runners[runner] = Grant::Core(core));
            self.order(id, Order::Move { runner, core });
        }
    }

    fn strongest_asker(&self) -> Option<(f64, TenantId)> {
        let askers = self.tenants.iter().filter(|(_, it)| it.lacking > 0);
        askers.map(|(&id, it)| (it.rank.beyond(it.held), id)).max_by(by_strength)
    }

    fn weakest_holder(&self) -> Option<(f64, TenantId)> {
        let holders = self.tenants.iter().filter(|(_, it)| it.held > 0);
        holders.map(|(&id, it)| (it.rank.beyond(it.held - 1), id)).min_by(by_strength)
    }

    /// Gives the winner one of the loser's cores, or else a vacant one.
    fn transfer(&mut self, loser: Option<SeatId>, winner: SeatId) {
        let mut nearest_first = (self.here..self.holders.len()).chain(0..self.here);
        let core = nearest_first.find(|&core| self.holders[core].map(|it| it.0) == loser);
        let core = core.expect("the loser holds one");
        if let Some((loser, runner)) = self.holders[core] {
            self.revoke(loser, runner);
        }
        // Where there is a runner for each core, none need ever be moved.
        let runners = &self.seat(winner).runners;
        let mut usual_first = (core..core + runners.len()).map(|nth| nth % runners.len());
        let runner = usual_first.find(|&it| runners[it] == Grant::None).expect("it lacks a core");
        self.set_grant(winner, runner, Grant::Core(core));
        self.order(winner, Order::Grant { runner, core });
    }

    fn revoke(&mut self, id: SeatId, runner: usize) {
        self.set_grant(id, runner, Grant::None);
        self.order(id, Order::Revoke { runner });
    }

    fn set_grant(&mut self, id: SeatId, runner: usize, grant: Grant) {
        let before = self.change(id, |seat| {
            let before = std::mem::replace(&mut seat.runners[runner], grant);
            let is_core = |grant| usize::from(matches!(grant, Grant::Core(_)));
            let is_any = |grant| usize::from(grant != Grant::None);
            seat.held = seat.held + is_core(grant) - is_core(before);
            seat.granted = seat.granted + is_any(grant) - is_any(before);
            before
        });
        for (grant, holder) in [(before, None), (grant, Some((id, runner)))] {
            if let Grant::Core(core) = grant {
                self.holders[core] = holder;
            }
        }
    }

    /// Every change to a seat is made through this, which keeps the sums.
    fn change<T>(&mut self, id: SeatId, change: impl FnOnce(&mut Seat) -> T) -> T {
        let (now, cores, tenant) = (self.now, self.holders.len(), self.tenant(id.tenant));
        let has_lasted = std::mem::replace(&mut tenant.changed_at, now) < now;
        tenant.has_lacked |= has_lasted && tenant.lacking > 0 && tenant.held < cores;
        let seat = tenant.seats.get_mut(&id).expect("it has a seat");
        seat.held_time += (now - std::mem::replace(&mut seat.held_at, now)) * seat.held as u32;
        let (held, lacked) = (seat.held, seat.lacks());
        let result = change(seat);
        tenant.held = tenant.held + seat.held - held;
        tenant.lacking = tenant.lacking + usize::from(seat.lacks()) - usize::from(lacked);
        result
    }

    fn seat(&self, id: SeatId) -> &Seat {
        &self.tenants[&id.tenant].seats[&id]
    }

    fn tenant(&mut self, id: TenantId) -> &mut Tenant {
        self.tenants.get_mut(&id).expect("it has a seat")
    }
}

impl Tenant {
    fn strongest_asker(&self) -> Option<(f64, SeatId)> {
        let askers = self.seats.iter().filter(|(_, it)| it.lacks());
        askers.map(|(&id, it)| (it.rank.beyond(it.held), id)).max_by(by_strength)
    }

    fn weakest_holder(&self) -> Option<(f64, SeatId)> {
        let holders = self.seats.iter().filter(|(_, it)| it.held > 0);
        holders.map(|(&id, it)| (it.rank.beyond(it.held - 1), id)).min_by(by_strength)
    }
}

fn by_strength<T>(a: &(f64, T), b: &(f64, T)) -> std::cmp::Ordering {
    a.0.total_cmp(&b.0)
}
