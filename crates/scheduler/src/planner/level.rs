//! Evens out a large tenant's memory, when its threads are even in number but not in size.
//!
//! A handover lasts as long as its fullest link is busy, so one heavy machine slows every shrink
//! and regrow. A few large threads, moved once in a quiet time, put that right.

use super::books::Books;
use super::orders::{Open, Orders, Purpose};
use super::survey::{Cell, Survey};
use std::time::Duration;
use tidewater_protocol::wire::control::Order;

/// A site whose memory is this part away from even starts a levelling.
const UNEVEN: f64 = 0.16;
/// The sites that are this part away take part in it.
const NEARLY_EVEN: f64 = 0.04;
/// An excess that a link carries in less than this is no reason to disturb threads at rest.
const LEAST_S: f64 = 0.4;
/// For this long after threads were spread, levelling is part of finishing that.
const AFTER_SPREAD: Duration = Duration::from_secs(20);
/// Memory must have held still for this long. The time doubles whenever levelling is needed again.
const STILL: Duration = Duration::from_secs(2);
const STILL_AFTER_SPREAD: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Leveller {
    /// The tenant's memory, and since when it has been about that.
    bytes: f64,
    still_since: Duration,
    attempts: u32,
    spread_at: Option<Duration>,
}

impl Leveller {
    /// Threads have been spread anew, and may need levelling at once.
    pub fn note_spread(&mut self, now: Duration) {
        (self.attempts, self.spread_at) = (0, Some(now));
    }

    fn is_regrown(&self, now: Duration) -> bool {
        self.spread_at.is_some_and(|at| now < at + AFTER_SPREAD)
    }

    fn is_due(&mut self, now: Duration, bytes: f64) -> bool {
        if (bytes - self.bytes).abs() > 0.02 * self.bytes {
            (self.bytes, self.still_since) = (bytes, now);
        }
        let still = if self.is_regrown(now) { STILL_AFTER_SPREAD } else { STILL };
        now >= self.still_since + still * (1 << self.attempts.min(12))
    }
}

pub fn review(now: Duration, survey: &mut Survey, books: &mut Books, orders: &mut Orders) {
    if books.anyone_is_shrunk() {
        return;
    }
    let unsettled = orders.unsettled_tenants();
    for at in 0..survey.tenants.len() {
        let standing = &survey.tenants[at];
        let Some(book) = books.tenants.get_mut(&standing.id) else { continue };
        let bytes = survey.cells_of(at).map(|cell| cell.bytes as f64).sum();
        let at_rest = !unsettled.contains(&standing.id) && !book.retreat.is_frozen(now);
        if book.leveller.is_due(now, bytes) && at_rest && is_evenly_spread(survey, at) {
            let excesses = excesses(survey, at, bytes);
            let regrown = book.leveller.is_regrown(now);
            let is_uneven = |&(site, bytes, part): &(usize, f64, f64)| {
                part.abs() > UNEVEN
                    && (regrown || bytes.abs() > LEAST_S * survey.sites[site].link_bytes_per_s)
            };
            if excesses.iter().any(is_uneven) {
                (book.leveller.still_since, book.leveller.attempts) =
                    (now, book.leveller.attempts + 1);
                level(survey, books, orders, at, &excesses);
            }
        }
    }
}

/// Whether the tenant has so many threads on each site that a few more or less make no difference.
fn is_evenly_spread(survey: &Survey, tenant: usize) -> bool {
    let standing = &survey.tenants[tenant];
    let is_even = |(cell, part): (&Cell, Option<f64>)| {
        cell.established && !cell.pinned && part.is_some_and(|part| part < 0.2)
    };
    standing.cells.len() > 2
        && standing.has_threads_to_spare()
        && survey.unevenness(tenant).all(is_even)
}

/// Each site, with the bytes and the part by which it is above its even part. The lightest is first.
fn excesses(survey: &Survey, tenant: usize, bytes: f64) -> Vec<(usize, f64, f64)> {
    let cpus: f64 = survey.cells_of(tenant).map(|cell| survey.sites[cell.site].cpus).sum();
    let excess = |cell: &Cell| {
        let even = bytes * survey.sites[cell.site].cpus / cpus;
        (cell.site, cell.bytes as f64 - even, cell.bytes as f64 / even - 1.0)
    };
    let mut excesses: Vec<_> = survey.cells_of(tenant).map(excess).collect();
    excesses.sort_by(|a, b| a.2.total_cmp(&b.2));
    excesses
}

/// Pairs the heaviest site with the lightest, and so on inwards, while either is far from even.
fn level(
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    tenant: usize,
    excesses: &[(usize, f64, f64)],
) {
    let tenant = survey.tenants[tenant].id;
    let reason = format!("{}'s memory is unevenly spread", books.tenants[&tenant].name);
    for (&(light, lack, under), &(heavy, excess, over)) in
        excesses.iter().zip(excesses.iter().rev())
    {
        if over - under < 2.0 * NEARLY_EVEN || over.max(-under) < UNEVEN - NEARLY_EVEN {
            break;
        }
        let (from, sink) = (survey.sites[heavy].id, &mut survey.sites[light]);
        let bytes = ((excess - lack) / 2.0) as u64;
        let loads = books.nodes[&from].loads.iter().filter(|(job, _)| {
            books.jobs[job].tenant == tenant && sink.accepts(books.jobs[job].need)
        });
        if let Some((&job, load)) = loads.max_by_key(|(_, load)| load.reported.memory_bytes)
            && sink.spare_bytes() >= bytes + sink.memory_bytes / 10
            && load.thread_bytes() <= bytes
        {
            sink.inbound_bytes += bytes;
            let order = Order { id: 0, job, to: sink.id, threads: load.reported.threads, bytes };
            let purpose = Purpose::Level;
            orders.issue(
                Open { order, from, tenant, purpose, bytes, cpus: 0.0, done_at: None },
                &reason,
            );
        }
    }
}
