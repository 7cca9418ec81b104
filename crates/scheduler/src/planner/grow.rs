//! Spreads a tenant whose threads are placed so that no weights can give it its share.
//!
//! This grows a borrower back when a spike ends. It also feeds new nodes, evens out a job whose
//! threads finish unevenly, and parts tenants that have woken on the same node. Here is how short
//! each tenant is, and what it should aim at. `pressure` says when, and `spread` says where.

use super::books::{Books, TenantBook};
use super::glut;
use super::orders::{Orders, Purpose};
use super::pressure::BEARABLE;
use super::room::tolerance;
use super::spread::{Aim, spread};
use super::survey::{Standing, Survey};
use std::time::Duration;

/// A shortfall of this part of a share is not to be borne even between others' bursts.
const SEVERE: f64 = 0.15;
/// A node with this part more or fewer of a tenant's threads than is even needs putting right.
const LOPSIDED: f64 = 0.35;
/// A tenant that lacks this part of all that it wants, and whose threads a link carries in this time,
const STARVED: f64 = 0.3;
const CHEAP_S: f64 = 1.0;
/// waits this many times less. One that lacks less, and is dear to move, waits this many times more:
/// a neighbour's short job would be over before it had moved.
const HASTE: u32 = 5;

/// How short a tenant is.
#[derive(Clone, Copy)]
struct Plight {
    /// The part that it lacks of what it should have wherever others' bursts may go.
    part: f64,
    /// The CPUs that it lacks of what it is due at this moment, if it can chase those.
    passing_cpus: f64,
    is_dear: bool,
    in_haste: bool,
    /// Its threads are moving, or have only just stopped.
    is_moving: bool,
}

pub fn review(
    now: Duration,
    elapsed: Duration,
    survey: &mut Survey,
    books: &mut Books,
    orders: &mut Orders,
) {
    let mut unsettled = orders.unsettled_tenants();
    let is_handover = books.anyone_is_yielding();
    let bursts = books.tenants.values().any(|book| book.patience.remembers_a_burst());
    // Those who need whole CPUs choose first. A contender can use whatever they leave.
    let mut turns = Vec::from_iter(0..survey.tenants.len());
    turns.sort_by_key(|&at| survey.tenants[at].contends());
    for at in turns {
        let (id, lasting) = (survey.tenants[at].id, survey.tenants[at].lasting_cpus());
        let Some(book) = books.tenants.get_mut(&id) else { continue };
        let plight = Plight::of(survey, at, unsettled.contains(&id));
        book.pressure.uneven |= !is_handover && !plight.is_moving && is_lopsided(survey, at);
        let is_pressing = plight.bear(now, elapsed, survey, at, book);
        if book.pressure.is_outgrown(now, plight.is_moving, lasting) {
            orders.cancel(now, |open| open.tenant == id && open.purpose == Purpose::Grow);
            book.pressure.note_unevenness();
        }
        if book.pressure.may_attempt(now, survey.after_jump) && is_pressing {
            let aim = plight.aim(now, survey, at, book, bursts);
            unsettled.insert(id);
            attempt(now, survey, books, orders, at, aim);
        }
    }
    glut::review(now, survey, books, orders, &unsettled);
}

impl Plight {
    fn of(survey: &Survey, tenant: usize, is_moving: bool) -> Self {
        let standing = &survey.tenants[tenant];
        let is_dear = survey.is_dear_to_move(tenant);
        // Threads in lockstep never divide quite evenly, and all stop whenever one of them moves.
        let bears_more = standing.is_in_step() || is_dear;
        let part = shortfall(survey, tenant, standing.lasting_cpus())
            - if bears_more { BEARABLE } else { 0.0 };
        let passing_cpus = match is_moving || bears_more {
            true => 0.0,
            false => standing.entitled * shortfall(survey, tenant, standing.entitled),
        };
        let in_haste = survey.after_jump
            && !standing.contends()
            && part > STARVED
            && survey.link_s(tenant) < CHEAP_S;
        Self { part, passing_cpus, is_dear, in_haste, is_moving }
    }

    /// Adds this much time to the tenant's pressure, and says whether that now calls for moves.
    fn bear(
        self,
        now: Duration,
        elapsed: Duration,
        survey: &Survey,
        tenant: usize,
        TenantBook { pressure, patience, .. }: &mut TenantBook,
    ) -> bool {
        let (standing, entitled) = (&survey.tenants[tenant], survey.tenants[tenant].entitled);
        let can_wait =
            self.is_dear && (0.0..STARVED).contains(&self.part) && !patience.was_just_shrunk(now);
        let counted = match self.in_haste {
            true => elapsed * HASTE,
            false if can_wait => elapsed / HASTE,
            false => elapsed,
        };
        pressure.add(counted, self.part, self.passing_cpus, entitled);
        pressure.watch_for_a_rise(now, elapsed, entitled);

        let is_rising = pressure.is_rising(now) && survey.is_large(entitled);
        let is_caught_out =
            standing.volatile && standing.is_fluid() && self.passing_cpus > SEVERE * entitled;
        let is_chronic = pressure.is_chronic(self.passing_cpus, entitled, patience.is_shrunk());
        !self.is_moving && !is_rising && (pressure.is_acute() || is_chronic || is_caught_out)
    }

    /// Notes an attempt, and says what it is for. `bursts`: somebody remembers a short squeeze.
    fn aim(
        self,
        now: Duration,
        survey: &Survey,
        tenant: usize,
        book: &mut TenantBook,
        bursts: bool,
    ) -> Aim {
        let (standing, lasting) = (&survey.tenants[tenant], survey.tenants[tenant].lasting_cpus());
        let goal = match standing.is_in_step() || (book.pressure.is_acute() && !survey.after_jump) {
            true => lasting,
            false => survey.outlook(tenant, standing.demand)[tenant],
        };
        // A shrunk borrower keeps to its spare machine, unless that has failed it again and again.
        let is_confined = book.patience.is_shrunk()
            && survey.is_large(lasting)
            && (book.pressure.attempts < 2 || self.part < SEVERE);
        let fewest = ((lasting - tolerance(survey, lasting)) / survey.machine_cpus).ceil() as usize;
        book.pressure.note_attempt(now);
        if survey.after_jump && !is_confined {
            book.leveller.note_spread(now);
            book.retreat.thaw();
        }
        let is_caught_out = bursts && self.passing_cpus > SEVERE * standing.entitled;
        Aim {
            volatile: !is_confined && !self.is_dear && (standing.volatile || is_caught_out),
            most_machines: if is_confined { fewest + 1 } else { usize::MAX },
            in_haste: self.in_haste,
            cpus_first: self.is_dear && self.part > SEVERE && standing.demand > 1.5 * goal,
            ..Aim::at(goal)
        }
    }
}

fn attempt(
    now: Duration,
    survey: &mut Survey,
    books: &mut Books,
    orders: &mut Orders,
    tenant: usize,
    aim: Aim,
) {
    let issued = orders.all().count();
    spread(now, survey, books, orders, tenant, aim);
    let standing = &survey.tenants[tenant];
    // A tenant that is everywhere already has not grown, and may still have to shrink.
    let book = books.tenants.get_mut(&standing.id).filter(|_| orders.all().count() > issued);
    let Some(TenantBook { pressure, patience, .. }) = book else { return };
    let own = orders.all().filter(|open| open.tenant == standing.id);
    pressure.note_moves(now, own.map(|open| open.order.threads).sum(), standing.entitled);
    pressure.growing_to = Some(aim.goal).filter(|&goal| survey.is_large(goal));
    patience.note_growth(standing.lasting_cpus());
    // Its own waking, or the end of one long spike, says nothing of how long the next will last.
    let is_restless = |other: &Standing| other.id != standing.id && other.volatile;
    if aim.volatile && survey.tenants.iter().any(is_restless) {
        patience.expect_bursts(now);
    }
}

/// Whether a tenant that has its share gives some of its threads far more of it than others.
fn is_lopsided(survey: &Survey, tenant: usize) -> bool {
    let standing = &survey.tenants[tenant];
    standing.has_threads_to_spare()
        && survey.is_large(standing.entitled)
        && survey.unevenness(tenant).any(|(_, part)| part.is_some_and(|part| part > LOPSIDED))
}

/// The part of `goal` that it lacks, apart from what it is paying back.
fn shortfall(survey: &Survey, at: usize, goal: f64) -> f64 {
    let tenant = &survey.tenants[at];
    // Threads that only wait for one another would do so anywhere.
    let is_held_back = survey.cells_of(at).any(|cell| cell.given < (1.0 - BEARABLE) * cell.demand);
    let goal = goal.min(tenant.target);
    let is_awake = tenant.demand > (survey.machine_cpus / 10.0).min(0.2)
        && (tenant.contends() || tenant.demand > (tenant.peak / 4.0).min(survey.machine_cpus));
    if is_awake && is_held_back && goal > 0.0 { 1.0 - tenant.given / goal } else { 0.0 }
}
