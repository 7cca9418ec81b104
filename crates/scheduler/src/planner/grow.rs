//! Spreads a tenant whose threads are placed so that no weights can give it its share.
//!
//! This grows a borrower back when a spike ends. It also feeds new nodes, evens out a job whose
//! threads finish unevenly, and parts tenants that have woken on the same node. The shortfall is
//! summed over time, so a large one is acted on in a second or so, and a small one only if it lasts.

use super::balance::{balance, parts, typical};
use super::books::Books;
use super::orders::{Orders, Purpose};
use super::room::{Housing, Search, tolerance};
use super::routes::Convoy;
use super::survey::{Standing, Survey};
use std::time::Duration;

/// A shortfall of this part of a share is lived with.
const BEARABLE: f64 = 0.04;
/// Moves are ordered once the shortfall beyond that adds up to this many seconds of the share.
const TRIGGER_S: f64 = 0.25;
/// No shortfall counts as more than this, so that none is acted on within about a second.
const MOST_COUNTED: f64 = 0.2;
/// A tenant with this part more than its share has neighbours that should move in with it.
const GLUT: f64 = 0.06;
/// The pause between one attempt and the next doubles while the shortfall lasts.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

#[derive(Debug, Default)]
pub struct Pressure {
    summed_s: f64,
    /// A shrink was called off halfway.
    uneven: bool,
    attempts: u32,
    next_attempt: Duration,
}

impl Pressure {
    pub fn note_unevenness(&mut self) {
        *self = Self { uneven: true, summed_s: self.summed_s, ..Self::default() };
    }

    /// Returns whether it is time to try moving.
    fn add(&mut self, now: Duration, elapsed: Duration, shortfall: f64, after_jump: bool) -> bool {
        let counted = if self.uneven { MOST_COUNTED } else { shortfall - BEARABLE };
        let counted = if counted < 0.0 { 3.0 * counted } else { counted };
        self.summed_s += counted.clamp(-MOST_COUNTED, MOST_COUNTED) * elapsed.as_secs_f64();
        self.summed_s = self.summed_s.clamp(0.0, TRIGGER_S);
        if after_jump {
            self.attempts = 0;
            self.next_attempt = self.next_attempt.min(now + SHORTEST_PAUSE);
        } else if now > self.next_attempt + LONGEST_PAUSE {
            self.attempts = 0;
        }
        self.summed_s >= TRIGGER_S && now >= self.next_attempt
    }

    fn note_attempt(&mut self, now: Duration) {
        let pause = (SHORTEST_PAUSE * (1 << self.attempts.min(8))).min(LONGEST_PAUSE);
        *self = Self { attempts: self.attempts + 1, next_attempt: now + pause, ..Self::default() };
    }
}

pub fn review(
    now: Duration,
    elapsed: Duration,
    survey: &mut Survey,
    books: &mut Books,
    orders: &mut Orders,
) {
    let after_jump = books.tenants.values().any(|book| book.account.has_jumped(now));
    let mut unsettled = orders.unsettled_tenants();
    let glut = glut(survey);
    for at in 0..survey.tenants.len() {
        let standing = &survey.tenants[at];
        let (id, own) = (standing.id, shortfall(standing));
        let others = glut.filter(|&(neediest, _)| neediest == at).map_or(0.0, |(_, part)| part);
        let Some(book) = books.tenants.get_mut(&id) else { continue };
        if book.pressure.add(now, elapsed, own.max(others), after_jump) && !unsettled.remove(&id) {
            book.pressure.note_attempt(now);
            if spread(now, survey, books, orders, at, others > own) > 0
                && let Some(book) = books.tenants.get_mut(&id)
                && after_jump
            {
                book.retreat.thaw();
            }
        }
    }
}

/// The CPUs that a tenant should have wherever bursts and debts may go.
fn goal(tenant: &Standing) -> f64 {
    tenant.entitled.min(tenant.steady)
}

fn shortfall(tenant: &Standing) -> f64 {
    let goal = goal(tenant).min(tenant.target);
    if goal > 0.0 { 1.0 - tenant.given / goal } else { 0.0 }
}

/// A small tenant alone on a node gets far more than its share, although a large one loses little
/// by it. Returns the tenant that lacks the most CPUs, and the worst such excess.
fn glut(survey: &Survey) -> Option<(usize, f64)> {
    let tenants = || survey.tenants.iter().enumerate();
    let lasting = |at: usize| survey.cells_of(at).all(|cell| cell.established);
    let excess = tenants()
        .filter(|&(at, tenant)| tenant.contends() && lasting(at))
        .map(|(_, tenant)| {
            tenant.given / tenant.entitled.max(tenant.target).max(tenant.steady) - 1.0
        })
        .fold(0.0, f64::max);
    let lack = |tenant: &Standing| goal(tenant) - tenant.given;
    let (neediest, _) = tenants().max_by(|(_, a), (_, b)| lack(a).total_cmp(&lack(b)))?;
    (excess > GLUT).then_some((neediest, excess))
}

/// Returns how many threads were ordered to move.
fn spread(
    now: Duration,
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    tenant: usize,
    to_the_last_scrap: bool,
) -> u64 {
    let standing = &survey.tenants[tenant];
    let (goal, demand, even) = (goal(standing), standing.demand, standing.has_threads_to_spare());
    let reason = format!(
        "{} is entitled to {goal:.1} CPUs and can get {:.1} where its threads are, so it spreads out",
        books.tenants[&standing.id].name, standing.given,
    );
    let groups = parts(survey, books, tenant, |site, job| {
        !survey.sites[site].draining && job.is_established(now) && !job.is_pinned(now)
    });
    let mut ordered = 0;
    for (need, parts) in groups {
        let (thread_demand, thread_bytes, _) = typical(&parts);
        let tolerance = if to_the_last_scrap { 0.0 } else { tolerance(survey, goal) };
        let housing = Housing::Crowded;
        let search =
            Search { tenant, need, demand, goal, tolerance, thread_demand, thread_bytes, housing };
        let mut found = search.run(survey, books);
        if even {
            found.even_out(survey);
        }
        let flows = balance(survey, parts, found.berths);
        let convoy = Convoy { tenant, purpose: Purpose::Grow, reason: &reason };
        ordered += convoy.dispatch(survey, books, orders, flows);
    }
    ordered
}
