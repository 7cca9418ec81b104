//! Gives an owner a few threads on one of a shrunk borrower's machines, if they have none in common.
//!
//! Small jobs come and go faster than threads can move. With one node that both use, weights pass CPU
//! either way at once. An owner in lockstep would only be slowed to that node's pace, so this waits
//! until its threads have been seen to run freely, and there is something to pass.

use super::balance::parts;
use super::books::Books;
use super::orders::{Orders, Purpose};
use super::routes::Convoy;
use super::survey::{Cell, Survey};
use std::time::Duration;

/// By this age a job in lockstep has shown it.
const YOUTH: Duration = Duration::from_millis(1200);
/// An owner whose machines give it its share to within this part needs no more.
const CLOSE_ENOUGH: f64 = 0.04;

pub fn review(now: Duration, survey: &mut Survey, books: &Books, orders: &mut Orders) {
    let patience = |at: usize| &books.tenants[&survey.tenants[at].id].patience;
    let large = || {
        (0..survey.tenants.len()).filter(|&at| {
            survey.tenants[at].contends() && survey.is_large(survey.tenants[at].steady)
        })
    };
    let Some(borrower) = large().find(|&at| patience(at).is_shrunk()) else { return };
    let homes = || survey.cells_of(borrower).filter(|cell| !cell.leaving);
    let is_apart =
        |at: usize| homes().all(|home| survey.cells_at(home.site).iter().all(|it| it.tenant != at));
    let unsettled = orders.unsettled_tenants();
    let needs_one = |&at: &usize| {
        let tenant = &survey.tenants[at];
        tenant.reported_demand >= 0.95 * tenant.threads as f64
            && (tenant.given / tenant.entitled - 1.0).abs() > CLOSE_ENOUGH
            && !tenant.coupled
            && !patience(at).is_yielding()
            && !unsettled.contains(&tenant.id)
            && is_apart(at)
    };
    let Some(owner) = large().find(needs_one) else { return };
    let Some(&Cell { site, .. }) = homes().min_by_key(|cell| cell.threads) else { return };

    let cpus = survey.sites[site].cpus;
    let groups =
        parts(survey, books, owner, |_, job| job.is_older_than(now, YOUTH) && !job.is_pinned(now));
    let usable = groups.into_iter().filter(|(need, _)| survey.sites[site].accepts(*need));
    let Some(part) = usable.flat_map(|(_, parts)| parts).max_by_key(|part| part.threads) else {
        return;
    };
    let threads = (cpus.ceil() as u64).min(part.threads.saturating_sub(cpus.ceil() as u64));
    if threads > 0 && threads * part.thread_bytes <= survey.sites[site].spare_bytes() / 2 {
        let name = |at: usize| &books.tenants[&survey.tenants[at].id].name;
        let reason = format!(
            "{} and {} need a node in common, for weights to trade on",
            name(owner),
            name(borrower)
        );
        let convoy = Convoy { tenant: owner, purpose: Purpose::Fill, reason: &reason };
        convoy.send(survey, books, orders, part, threads, site);
    }
}
