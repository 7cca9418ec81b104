//! Moves threads off the nodes where they run far more slowly than their fellows.
//!
//! A tenant can have its whole share and still starve on a node that it shares, since that is where
//! weights settle its account. If its threads all just compute, nothing is lost. If they also wait
//! for one another, the starved ones soon hold up the rest. No new node is taken for this.

use super::balance::{balance, parts};
use super::books::Books;
use super::fit::{FLOOR_OF_NODE, SLOW};
use super::orders::{Orders, Purpose};
use super::room::Berth;
use super::routes::Convoy;
use super::survey::{Cell, MANY_THREADS, MOST_THREADS_OF_A_JOB, Survey};
use std::time::Duration;

/// Threads must have been slow for this long, which doubles each time that some are moved.
const LASTS: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 6;

#[derive(Debug, Default)]
pub struct Stragglers {
    since: Option<Duration>,
    attempts: u32,
}

pub fn review(now: Duration, survey: &mut Survey, books: &mut Books, orders: &mut Orders) {
    let unsettled = orders.unsettled_tenants();
    for at in 0..survey.tenants.len() {
        let id = survey.tenants[at].id;
        let Some(book) = books.tenants.get_mut(&id) else { continue };
        let stragglers = &mut book.stragglers;
        if survey.after_jump {
            stragglers.attempts = 0;
        }
        let straggles = !survey.after_jump && !unsettled.contains(&id) && straggles(survey, at);
        stragglers.since = straggles.then(|| stragglers.since.unwrap_or(now));
        let lasts = LASTS * (1 << stragglers.attempts.min(MOST_DOUBLINGS));
        if stragglers.since.take_if(|since| now >= *since + lasts).is_some() {
            stragglers.attempts += 1;
            even_out(now, survey, books, orders, at);
        }
    }
}

fn straggles(survey: &Survey, tenant: usize) -> bool {
    let standing = &survey.tenants[tenant];
    let is_slow = |cell: &Cell| {
        cell.threads >= MANY_THREADS
            && cpus_for(survey, cell) < SLOW * cell.demand * standing.given / standing.demand
    };
    standing.is_talkative() && survey.cells_of(tenant).any(is_slow)
}

/// A few threads stay on a shared node, so that weights can still trade there. Its floor feeds them.
fn cpus_for(survey: &Survey, cell: &Cell) -> f64 {
    cell.lasting.max(FLOOR_OF_NODE * survey.sites[cell.site].cpus)
}

fn even_out(now: Duration, survey: &mut Survey, books: &Books, orders: &mut Orders, tenant: usize) {
    let name = &books.tenants[&survey.tenants[tenant].id].name;
    let reason = format!("some of {name}'s threads get far less CPU than the rest");
    let groups = parts(survey, books, tenant, |site, job| {
        !survey.sites[site].draining && job.is_established(now) && !job.is_pinned(now)
    });
    for (need, parts) in groups {
        // A shared node is sent none. What it gives now, the next change of weights may take away.
        let is_shared = |cell: &Cell| {
            let mut others = survey.cells_at(cell.site).iter().filter(|it| it.tenant != tenant);
            others.any(|other| survey.tenants[other.tenant].contends())
        };
        let room = |cell: &Cell| MOST_THREADS_OF_A_JOB.saturating_sub(cell.largest_job_threads);
        let berth = |cell: &Cell| Berth {
            cpus: cpus_for(survey, cell),
            demand: cell.demand,
            least_demand: survey.sites[cell.site].cpus.ceil(),
            fit: if is_shared(cell) { 0 } else { room(cell) },
        };
        let cells = survey.cells_of(tenant).filter(|cell| survey.sites[cell.site].accepts(need));
        let flows = balance(survey, parts, cells.map(|cell| (cell.site, berth(cell))).collect());
        let convoy = Convoy { tenant, purpose: Purpose::Level, reason: &reason };
        convoy.dispatch(survey, books, orders, flows);
    }
}
