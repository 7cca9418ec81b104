//! Sets each tenant's use against its entitlement, slice by slice, once every node has reported.
//!
//! Only contenders, and those that have just been or are about to be, can have an excess. Their
//! excesses add up to nothing over a few seconds, so that a machine which delivers less than it
//! declared puts nobody in debt.

use super::books::Books;
use super::minute::{Entry, Minute};
use super::survey::{Standing, Survey, shares};
use super::tally::{MOST_SLICES, OPEN_FOR, SLICE, Tally, slice_at};
use crate::Claim;
use std::time::Duration;

/// A debt of this many seconds of a share changes a tenant's weight e-fold, and so is paid back in
/// about this time. A lasting bias puts a minute out by twice this many seconds of itself.
const PAYBACK_S: f64 = 2.5;
/// What goes beyond this many seconds of a share is let go. Paying back is itself an error, and
/// one who is owed and cannot use more would otherwise put all the others deep in debt.
const MOST_OWING_S: f64 = 3.5;
const MOST_OWED_S: f64 = 2.0;
/// One that owes this many has had twice as many too much, and news of more is on its way.
const OVERDRAWN_S: f64 = 1.0;
/// Use is still judged for this long after contention ends, so threads that queue to go to sleep pay.
const AFTERMATH: Duration = Duration::from_millis(500);
/// A newcomer is not judged for this long. The first of a crowd to be placed is due the whole cluster
/// until the next is, and has no thread running yet to use it with.
const ARRIVING: Duration = Duration::from_millis(60);
/// A shrunk borrower whose threads take seconds each to move will be short while it grows back,
/// whatever is done then. It is paid for that beforehand, with this much of its share.
const SLOW_BORROWERS_PART: f64 = 1.07;
/// What contenders lack between them is shared out over this time.
const SHARING_S: f64 = 3.0;
/// No debts arise while this part of the cluster is silent, or for this long after a node's loss.
const MUCH_OF_THE_CLUSTER: f64 = 0.05;
const RESTORING: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Debt {
    pub tally: Tally,
    pub minute: Minute,
    /// When it last contended, and its entitlement then.
    contended: Option<(Duration, f64)>,
    judged_from: Duration,
    /// CPU seconds that it should do without, or be given if negative.
    owing_s: f64,
}

impl Debt {
    pub fn note_contention(&mut self, now: Duration, tenant: &Standing) {
        if !tenant.established && !self.contended_near(now) {
            self.judged_from = now + ARRIVING;
        }
        self.contended = Some((now, tenant.entitled.max(f64::EPSILON)));
    }

    /// The factor on its weight by which the debt is paid.
    pub fn correction(&self) -> f64 {
        (-self.in_seconds_of_share().clamp(-MOST_OWED_S, MOST_OWING_S) / PAYBACK_S).exp()
    }

    pub fn is_overdrawn(&self) -> bool {
        self.in_seconds_of_share() > OVERDRAWN_S
    }

    fn in_seconds_of_share(&self) -> f64 {
        self.contended.map_or(0.0, |(_, cpus)| self.owing_s / cpus)
    }

    fn is_judged(&self, at: Duration, excess_s: f64) -> bool {
        let owing_s = self.in_seconds_of_share();
        let has_room = if excess_s > 0.0 { owing_s < MOST_OWING_S } else { -owing_s < MOST_OWED_S };
        has_room && at >= self.judged_from && self.contended_near(at)
    }

    fn contended_near(&self, at: Duration) -> bool {
        self.contended.is_some_and(|(last, _)| at < last + AFTERMATH)
    }
}

/// Books the time from `then`, when `past` was taken, until now.
pub fn settle(then: Duration, now: Duration, past: &Survey, books: &mut Books) {
    let counts = !is_disturbed(now, past, books);
    for (&id, book) in &mut books.tenants {
        let demand = past.tenant(id).map_or(0.0, |at| past.tenants[at].demand);
        book.account.debt.tally.add_demand(slice_at(then)..slice_at(now), demand);
    }
    let closed_by = |time: Duration| slice_at(time.saturating_sub(OPEN_FOR));
    for number in closed_by(then).max(closed_by(now).saturating_sub(MOST_SLICES))..closed_by(now) {
        close(number, counts, past, books);
    }
    for debt in books.tenants.values_mut().map(|book| &mut book.account.debt) {
        debt.owing_s = debt.contended.map_or(0.0, |(_, cpus)| debt.minute.debt_s(cpus));
    }
}

fn close(number: u64, counts: bool, past: &Survey, books: &mut Books) {
    let (at, slice_s) = (SLICE.mul_f64(number as f64), SLICE.as_secs_f64());
    let (mut claims, mut used) = (Vec::new(), Vec::new());
    for (&id, book) in &mut books.tenants {
        let slice = book.account.debt.tally.close(number);
        let demand = past.tenant(id).map_or(0.0, |at| past.tenants[at].usable_cpus(slice.demand));
        claims.push(Claim { weight: book.weight, demand });
        used.push(slice.used_s);
    }
    let entitled = Vec::from_iter(shares(past.cpus, &claims).iter().map(|cpus| cpus * slice_s));
    let due = books.tenants.iter().zip(&entitled).map(|((&id, book), entitled_s)| {
        let is_slow =
            |at: usize| past.is_large(past.tenants[at].entitled) && past.is_dear_to_move(at);
        let is_prepaid = book.patience.is_shrunk() && past.tenant(id).is_some_and(is_slow);
        entitled_s * if is_prepaid { SLOW_BORROWERS_PART } else { 1.0 }
    });
    let due = Vec::from_iter(due);
    let rows = || due.iter().copied().zip(used.iter().copied());

    let mut judged_s = 0.0;
    for (book, (due_s, used_s)) in books.tenants.values().zip(rows()) {
        if counts && book.account.debt.is_judged(at, used_s - due_s) {
            judged_s += due_s;
            books.lacking_s += due_s - used_s;
        }
    }
    let shared_s = books.lacking_s * slice_s / SHARING_S;
    books.lacking_s -= shared_s;
    let lacked = if judged_s > 0.0 { (shared_s / judged_s).clamp(-1.0, 1.0) } else { 0.0 };

    for ((book, (due_s, used_s)), entitled_s) in
        books.tenants.values_mut().zip(rows()).zip(entitled)
    {
        let debt = &mut book.account.debt;
        let is_judged = counts && debt.is_judged(at, used_s - due_s);
        let excess_s = if is_judged { used_s - (1.0 - lacked) * due_s } else { 0.0 };
        debt.minute.record(at, SLICE, Entry { entitled_s, used_s, excess_s });
    }
}

/// What a fault takes from one tenant, the others did not get. Having them pay for it afterwards
/// would put everybody out a second time.
fn is_disturbed(now: Duration, past: &Survey, books: &mut Books) -> bool {
    let silent = books.nodes.values().filter(|node| node.is_silent(now));
    if silent.map(|node| node.spec.cpus).sum::<f64>() > MUCH_OF_THE_CLUSTER * past.cpus {
        books.disturbed_at = Some(now);
    }
    books.disturbed_at.is_some_and(|at| now < at + OPEN_FOR + RESTORING)
}
