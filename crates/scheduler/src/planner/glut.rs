//! Has the tenant that lacks the most CPUs move in with one that keeps getting far too many.
//!
//! A small tenant alone on a node gets far more than its share, although those that go short for it
//! may each lose too little to move for their own sakes.

use super::books::Books;
use super::orders::Orders;
use super::spread::{Aim, spread};
use super::survey::{Standing, Survey};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::TenantId;

/// A glut is this part more than a share, for this long.
const GLUT: f64 = 0.045;
const GLUT_LASTS: Duration = Duration::from_secs(3);

pub fn review(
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
    let lack = |tenant: &Standing| tenant.lasting_cpus() - tenant.given;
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
        let goal = neediest.lasting_cpus();
        books.tenants.entry(neediest.id).and_modify(|book| book.patience.note_growth(goal));
        spread(now, survey, books, orders, at, Aim { also, ..Aim::at(goal) });
    }
}
