//! Spreads a tenant whose threads are placed so that no weights can give it its share.
//!
//! This grows a borrower back when a spike ends. It also feeds new nodes, evens out a job whose
//! threads finish unevenly, and parts tenants that have woken on the same node. The shortfall is
//! summed over time, so a large one is acted on in a second or so, and a small one only if it lasts.

use super::balance::{balance, only_enough, parts};
use super::books::Books;
use super::orders::{Orders, Purpose};
use super::room::{Housing, Search, tolerance};
use super::routes::Convoy;
use super::survey::{Cell, Standing, Survey};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::TenantId;

/// A shortfall of this part of a share is lived with, and twice that by a job in lockstep, whose
/// threads never divide quite evenly and which stops whenever one of them moves. So is it by a
/// tenant whose threads are dear to move.
const BEARABLE: f64 = 0.04;
/// Moves are ordered once the shortfall beyond that adds up to this many seconds of the share.
const TRIGGER_S: f64 = 0.15;
/// No shortfall counts as more than this, so that none is acted on within about a second.
const MOST_COUNTED: f64 = 0.12;
/// Shortfalls that come and go are averaged over this time.
const CHRONIC_S: f64 = 15.0;
/// A tenant with this part more than its share has neighbours that should move in with it.
const GLUT: f64 = 0.045;
const GLUT_LASTS: Duration = Duration::from_secs(3);
/// A tenant that lacks this part of its share among bursty neighbours is spread over nodes with
const SEVERE: f64 = 0.15;
/// this many times the CPUs of its recent peak.
const WIDTH: f64 = 2.0;
/// A large tenant is not spread until its entitlement has stopped rising by this factor.
const RISE: f64 = 1.15;
const HIGH_S: f64 = 5.0;
const STOPPED_RISING: Duration = Duration::from_millis(500);
/// A growth is planned afresh if the tenant comes to be due this many times what it was for.
const OUTGROWN: f64 = 1.25;
/// A node with this part more or fewer of a tenant's threads than is even needs putting right.
const LOPSIDED: f64 = 0.35;
/// A younger job that is mostly asleep is taken to be starting up.
const STARTING: Duration = Duration::from_secs(15);
/// A tenant that lacks this part of all that it wants, and whose threads a link carries in this time,
const STARVED: f64 = 0.3;
const CHEAP_S: f64 = 1.0;
/// waits this many times less, and its jobs may move at this age. One that lacks less, and is dear to
/// move, waits this many times more: a neighbour's short job would be over before it had moved.
const HASTE: u32 = 5;
const YOUTH_IN_HASTE: Duration = Duration::from_millis(500);
/// The pause between one attempt and the next doubles while the shortfall lasts.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// It also lasts until the tenant has had this much CPU for each thread that moved: ten times what a
/// move takes from it. Or a backlog that wanders among thousands of threads would be chased for ever.
const REST_CPU_S: f64 = 0.004;

#[derive(Debug, Default)]
pub struct Pressure {
    summed_s: f64,
    /// The CPUs that it has lacked and been entitled to, on average, in the lulls of others too.
    mean_lack: f64,
    mean_entitled: f64,
    /// Its threads were left uneven, as when a shrink is called off halfway.
    uneven: bool,
    glutted_since: Option<Duration>,
    /// Its entitlement when that last rose by much, fading as it falls, and when that was.
    risen: (f64, Duration),
    /// The CPUs that the moves under way are to bring it.
    growing_to: Option<f64>,
    outgrown_since: Option<Duration>,
    attempts: u32,
    next_attempt: Duration,
    rested_at: Duration,
}

#[derive(Clone, Copy)]
struct Aim {
    goal: f64,
    /// Its room comes and goes faster than threads can follow.
    volatile: bool,
    most_machines: usize,
    in_haste: bool,
    /// Only as many threads move as will keep the CPUs busy. Evening them out comes afterwards.
    cpus_first: bool,
    /// A site to spread onto in any case, and the room there.
    also: Option<(usize, f64)>,
}

impl Pressure {
    pub fn note_unevenness(&mut self) {
        let Self { summed_s, risen, rested_at, .. } = *self;
        *self = Self { uneven: true, summed_s, risen, rested_at, ..Self::default() };
    }

    /// A node has come or gone, so attempts that came to nothing before say nothing now.
    pub fn start_afresh(&mut self) {
        (self.attempts, self.next_attempt, self.rested_at) = Default::default();
    }

    fn add(&mut self, elapsed: Duration, shortfall: f64, lack: f64, entitled: f64) {
        let elapsed_s = elapsed.as_secs_f64();
        let counted = if self.uneven { MOST_COUNTED } else { shortfall - BEARABLE };
        let counted = if counted < 0.0 { 3.0 * counted } else { counted };
        self.summed_s += counted.clamp(-MOST_COUNTED, MOST_COUNTED) * elapsed_s;
        self.summed_s = self.summed_s.clamp(0.0, TRIGGER_S);
        let blend = 1.0 - (-elapsed_s / CHRONIC_S).exp();
        self.mean_lack += blend * (lack - self.mean_lack);
        self.mean_entitled += blend * (entitled - self.mean_entitled);
    }

    /// A spike ends job by job, and one plan should serve it all.
    pub fn is_rising(&self, now: Duration) -> bool {
        now < self.risen.1 + STOPPED_RISING
    }

    fn watch_for_a_rise(&mut self, now: Duration, elapsed: Duration, entitled: f64) {
        let (high, at) = &mut self.risen;
        if entitled > RISE * *high {
            (*high, *at) = (entitled, now);
        }
        *high -= (*high - entitled).max(0.0) * (1.0 - (-elapsed.as_secs_f64() / HIGH_S).exp());
    }

    /// Whether the growth under way has for a while been too small for what it is now due.
    fn is_outgrown(&mut self, now: Duration, moving: bool, cpus: f64) -> bool {
        self.growing_to.take_if(|_| !moving);
        let outgrown = self.growing_to.is_some_and(|goal| cpus > OUTGROWN * goal);
        self.outgrown_since = outgrown.then(|| self.outgrown_since.unwrap_or(now));
        self.outgrown_since.is_some_and(|since| now >= since + SHORTEST_PAUSE)
    }

    fn may_attempt(&mut self, now: Duration, after_jump: bool) -> bool {
        if after_jump {
            self.next_attempt = self.next_attempt.min(now + SHORTEST_PAUSE);
        }
        if after_jump || now > self.next_attempt + LONGEST_PAUSE {
            self.attempts = 0;
        }
        now >= self.next_attempt && (after_jump || now >= self.rested_at)
    }

    fn note_moves(&mut self, now: Duration, threads: u64, cpus: f64) {
        let rest_s = (threads as f64 * REST_CPU_S / cpus).min(LONGEST_PAUSE.as_secs_f64());
        self.rested_at = now + Duration::from_secs_f64(rest_s);
    }

    fn note_attempt(&mut self, now: Duration) {
        let pause = (SHORTEST_PAUSE * (1 << self.attempts.min(8))).min(LONGEST_PAUSE);
        (self.attempts, self.next_attempt) = (self.attempts + 1, now + pause);
        (self.summed_s, self.mean_lack, self.uneven) = (0.0, self.mean_lack / 2.0, false);
    }
}

pub fn review(
    now: Duration,
    elapsed: Duration,
    survey: &mut Survey,
    books: &mut Books,
    orders: &mut Orders,
) {
    let after_jump = survey.after_jump;
    let mut unsettled = orders.unsettled_tenants();

    let is_handover = books.anyone_is_yielding();
    let bursts = books.tenants.values().any(|book| book.patience.remembers_a_burst());
    // Those who need whole CPUs choose first. A contender can use whatever they leave.
    let mut turns = Vec::from_iter(0..survey.tenants.len());
    turns.sort_by_key(|&at| survey.tenants[at].contends());
    for at in turns {
        let standing = &survey.tenants[at];
        let Some(book) = books.tenants.get_mut(&standing.id) else { continue };
        let (lasting, passing) = (goal(standing), standing.entitled);
        let in_step = standing.is_in_step();
        let is_dear = survey.is_dear_to_move(at);
        let own = shortfall(survey, at, lasting) - if in_step || is_dear { BEARABLE } else { 0.0 };
        let pressure = &mut book.pressure;
        let moving = unsettled.contains(&standing.id);
        pressure.uneven |= !is_handover && !moving && is_lopsided(survey, at);
        let lack = if moving || in_step || is_dear {
            0.0
        } else {
            passing * shortfall(survey, at, passing)
        };
        let in_haste =
            after_jump && !standing.contends() && own > STARVED && survey.link_s(at) < CHEAP_S;
        let counted = match in_haste {
            true => elapsed * HASTE,
            false
                if is_dear
                    && (0.0..STARVED).contains(&own)
                    && !book.patience.was_just_shrunk(now) =>
            {
                elapsed / HASTE
            }
            false => elapsed,
        };
        pressure.add(counted, own, lack, passing);
        let acute = pressure.summed_s >= TRIGGER_S;
        // A shortfall that looks like lasting is left to prove it.
        let chronic = pressure.mean_lack > BEARABLE * pressure.mean_entitled.max(passing / 2.0)
            && lack > pressure.mean_lack.max(2.0 * BEARABLE * passing)
            && pressure.summed_s < TRIGGER_S / 2.0
            && (!book.patience.is_shrunk() || pressure.mean_lack > 2.0 * BEARABLE * passing);
        let caught_out =
            standing.volatile && !is_dear && standing.is_fluid() && lack > SEVERE * passing;
        pressure.watch_for_a_rise(now, elapsed, passing);
        let rising = pressure.is_rising(now) && survey.is_large(passing);
        if pressure.is_outgrown(now, moving, lasting) {
            orders.cancel(now, |open| open.tenant == standing.id && open.purpose == Purpose::Grow);
            pressure.note_unevenness();
        }
        if !pressure.may_attempt(now, after_jump)
            || moving
            || rising
            || !(acute || chronic || caught_out)
        {
            continue;
        }
        // A shrunk borrower keeps to its spare machine, unless that has failed it again and again.
        let confined = book.patience.is_shrunk()
            && survey.is_large(lasting)
            && (pressure.attempts < 2 || own < SEVERE);
        let volatile =
            !confined && !is_dear && (standing.volatile || (bursts && lack > SEVERE * passing));
        let fewest = ((lasting - tolerance(survey, lasting)) / survey.machine_cpus).ceil() as usize;
        let most_machines = if confined { fewest + 1 } else { usize::MAX };
        pressure.note_attempt(now);
        if after_jump && !confined {
            book.leveller.note_spread(now);
            book.retreat.thaw();
        }
        let goal = if in_step || (acute && !after_jump) {
            lasting
        } else {
            survey.outlook(at, standing.demand)[at]
        };
        let (id, issued) = (standing.id, orders.all().count());
        unsettled.insert(id);
        let cpus_first = is_dear && own > SEVERE && standing.demand > 1.5 * goal;
        let aim = Aim { goal, volatile, most_machines, in_haste, cpus_first, also: None };
        spread(now, survey, books, orders, at, aim);
        // A tenant that is everywhere already has not grown, and may still have to shrink.
        if let Some(book) = books.tenants.get_mut(&id).filter(|_| orders.all().count() > issued) {
            let own = orders.all().filter(|open| open.tenant == id);
            book.pressure.note_moves(now, own.map(|open| open.order.threads).sum(), passing);
            book.patience.note_growth(lasting);
            book.pressure.uneven |= cpus_first;
            book.pressure.growing_to = Some(goal).filter(|&goal| survey.is_large(goal));
            // Its own waking, or the end of one long spike, says nothing of how long the next will last.
            let is_restless = |it: &Standing| it.id != id && it.volatile;
            if volatile && survey.tenants.iter().any(is_restless) {
                book.patience.expect_bursts(now);
            }
        }
    }
    relieve_glut(now, survey, books, orders, &unsettled);
}

/// Whether a tenant that has its share gives some of its threads far more of it than others.
fn is_lopsided(survey: &Survey, tenant: usize) -> bool {
    let standing = &survey.tenants[tenant];
    let cpus: f64 = survey.cells_of(tenant).map(|cell| survey.sites[cell.site].cpus).sum();
    let is_far_out = |cell: &Cell| {
        let even = standing.threads as f64 * survey.sites[cell.site].cpus / cpus;
        even >= 16.0 && (cell.threads as f64 / even - 1.0).abs() > LOPSIDED
    };
    standing.has_threads_to_spare()
        && survey.is_large(standing.entitled)
        && survey.cells_of(tenant).any(is_far_out)
}

/// The CPUs that a tenant should have wherever others' bursts may go.
fn goal(tenant: &Standing) -> f64 {
    tenant.entitled.min(tenant.steady)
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

/// A small tenant alone on a node gets far more than its share, although those that go short for it
/// may each lose little. If that lasts, the tenant that lacks the most CPUs moves in with it.
fn relieve_glut(
    now: Duration,
    survey: &mut Survey,
    books: &mut Books,
    orders: &mut Orders,
    unsettled: &BTreeSet<TenantId>,
) {
    let mut also = None;
    for (at, (tenant, book)) in survey.tenants.iter().zip(books.tenants.values_mut()).enumerate() {
        let glutted = tenant.contends()
            && tenant.given > (1.0 + GLUT) * tenant.entitled.max(tenant.target).max(tenant.steady)
            && survey.cells_of(at).all(|cell| cell.established);
        let pressure = &mut book.pressure;
        pressure.glutted_since = glutted.then(|| pressure.glutted_since.unwrap_or(now));
        if also.is_none()
            && pressure.glutted_since.is_some_and(|since| now >= since + GLUT_LASTS)
            && pressure.may_attempt(now, false)
        {
            pressure.note_attempt(now);
            let richest = survey.cells_of(at).max_by(|a, b| a.given.total_cmp(&b.given));
            also = richest.map(|cell| (cell.site, cell.given.min(tenant.given - tenant.entitled)));
        }
    }
    let Some((site, _)) = also else { return };
    let lack = |tenant: &Standing| goal(tenant) - tenant.given;
    let can_come = |&(at, tenant): &(usize, &Standing)| {
        let has_a_spare_thread = tenant.threads as f64 > 1.5 * tenant.cells.len() as f64;
        let is_there = survey.cells_at(site).iter().any(|cell| cell.tenant == at);
        let is_packed =
            survey.is_large(tenant.steady) && books.tenants[&tenant.id].patience.is_shrunk();
        // One that is paying a debt is the cause of the glut, and would get nothing by coming.
        tenant.contends()
            && tenant.given < tenant.target
            && !is_packed
            && has_a_spare_thread
            && !is_there
            && !unsettled.contains(&tenant.id)
    };
    let guests = survey.tenants.iter().enumerate().filter(can_come);
    if let Some((at, neediest)) = guests.max_by(|a, b| lack(a.1).total_cmp(&lack(b.1))) {
        let goal = goal(neediest);
        books.tenants.entry(neediest.id).and_modify(|book| book.patience.note_growth(goal));
        spread(
            now,
            survey,
            books,
            orders,
            at,
            Aim {
                goal,
                volatile: false,
                most_machines: usize::MAX,
                in_haste: false,
                cpus_first: false,
                also,
            },
        );
    }
}

fn spread(
    now: Duration,
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    tenant: usize,
    aim: Aim,
) {
    let goal = aim.goal;
    let standing = &survey.tenants[tenant];
    let (demand, even) = (standing.demand, standing.has_threads_to_spare());
    let mostly_asleep = survey.is_large(goal)
        && (2.0 * demand).min(3.0 * standing.reported_demand) < standing.threads as f64;
    let (fluid, peak) = (standing.is_fluid(), standing.peak);
    let reason = format!(
        "{} is entitled to {goal:.1} CPUs and can get {:.1} where its threads are, so it spreads out",
        books.tenants[&standing.id].name, standing.given,
    );
    let groups = parts(survey, books, tenant, |site, job| {
        let is_starting = mostly_asleep && !job.is_older_than(now, STARTING);
        !survey.sites[site].draining
            && (job.is_established(now) || (aim.in_haste && job.is_older_than(now, YOUTH_IN_HASTE)))
            && !is_starting
            && !job.is_pinned(now)
    });

    for (need, mut parts) in groups {
        let search = Search::for_parts(survey, tenant, need, &parts, goal, Housing::Crowded);
        let mut found = search.run(survey, books);
        found.confine(survey, aim.most_machines);
        if let Some((site, room)) = aim.also.filter(|&(site, _)| survey.sites[site].accepts(need)) {
            found.raise(survey, site, room);
        }
        if aim.in_haste {
            let most_cpus = found.berths.values().map(|berth| berth.cpus).fold(0.0, f64::max);
            parts.iter_mut().for_each(|part| part.is_whole &= part.threads as f64 <= most_cpus);
        }
        if aim.cpus_first {
            only_enough(&mut parts, &mut found.berths);
        } else if fluid {
            found.keep_a_foothold(survey);
        }
        if fluid && aim.volatile {
            found.widen(survey, WIDTH * peak);
        } else if even && aim.also.is_none() && search.is_large(survey) {
            found.even_out(survey);
        }
        let flows = balance(survey, parts, found.berths);
        let convoy = Convoy { tenant, purpose: Purpose::Grow, reason: &reason };
        convoy.dispatch(survey, books, orders, flows);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_rests_for_what_its_moves_cost_it_unless_the_cluster_changes() {
        let rested = |cpus, after_jump, change: fn(&mut Pressure)| {
            let mut pressure = Pressure::default();
            pressure.note_moves(Duration::ZERO, 500, cpus);
            change(&mut pressure);
            pressure.may_attempt(Duration::from_secs(5), after_jump)
        };
        assert!(rested(2.0, false, |_| ()));
        assert!(!rested(0.2, false, |_| ()));
        assert!(!rested(0.2, false, Pressure::note_unevenness));
        assert!(rested(0.2, false, Pressure::start_afresh));
        assert!(rested(0.2, true, |_| ()));
    }
}
