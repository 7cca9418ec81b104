//! Keeps a hungry tenant with only a few small threads on more nodes than its share needs.
//!
//! Packing such a tenant frees no memory worth having, and leaves weights nothing to work with:
//! any neighbour's burst, or any node's loss, puts it out until threads have moved. With room to
//! spare on every side, weights alone keep its share, and at once. An owner and a borrower
//! who have a calm cluster to themselves need none of that, and are dealt whole machines.

use super::balance::{balance, parts};
use super::books::{Books, NodeBook};
use super::orders::{Orders, Purpose};
use super::room::Berth;
use super::routes::Convoy;
use super::survey::Survey;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{JobId, NodeId};

/// A tenant roams if it has this many threads at most, and this part of a node's memory in all.
const MOST_THREADS: u64 = 16;
const MOST_MEMORY: f64 = 1.0 / 32.0;
/// That is only while this many tenants contend, or for this long after a node was lost.
const A_CROWD: usize = 3;
const AFTER_A_LOSS: Duration = Duration::from_secs(60);
/// It is kept on this many nodes at least, with this many times the CPUs of its share at its peak.
const LEAST_NODES: usize = 3;
const WIDTH: f64 = 4.0;
/// It is still taken to roam for this long after it last looked the part, as when threads are lost.
const MEMORY: Duration = Duration::from_secs(10);
/// A younger job may be over before a move could help it.
const YOUTH: Duration = Duration::from_millis(800);
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub struct Roaming {
    until: Duration,
    next_attempt: Duration,
}

impl Roaming {
    pub fn is_on(&self, now: Duration) -> bool {
        now < self.until
    }
}

pub fn review(now: Duration, survey: &mut Survey, books: &mut Books, orders: &mut Orders) {
    let unsettled = orders.unsettled_tenants();
    let is_eventful = survey.tenants.iter().filter(|tenant| tenant.contends()).count() >= A_CROWD
        || books.disturbed_at.is_some_and(|at| now < at + AFTER_A_LOSS);
    let mut calls = vec![0.0; survey.sites.len()];
    for cell in &survey.cells {
        let tenant = &survey.tenants[cell.tenant];
        calls[cell.site] += tenant.entitled * cell.threads as f64 / tenant.threads as f64;
    }
    for at in 0..survey.tenants.len() {
        let standing = &survey.tenants[at];
        let Some(book) = books.tenants.get_mut(&standing.id) else { continue };
        let roaming = &mut book.roaming;
        if !is_slight(survey, at) || standing.coupled {
            roaming.until = now;
        } else if is_eventful
            && standing.has_threads_to_spare()
            && standing.reported_demand >= standing.demand / 2.0
        {
            roaming.until = now + MEMORY;
            if now >= roaming.next_attempt && !unsettled.contains(&standing.id) {
                roaming.next_attempt = now + PAUSE;
                widen(now, survey, books, orders, at, &mut calls);
            }
        }
    }
}

fn is_slight(survey: &Survey, tenant: usize) -> bool {
    let bytes: u64 = survey.cells_of(tenant).map(|cell| cell.bytes).sum();
    let is_little =
        |site: usize| bytes as f64 <= MOST_MEMORY * survey.sites[site].memory_bytes as f64;
    survey.tenants[tenant].threads <= MOST_THREADS
        && survey.cells_of(tenant).all(|cell| is_little(cell.site))
}

/// Adds the sites on which others have the least call. `calls` are in CPUs, and are kept up to date.
fn widen(
    now: Duration,
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    tenant: usize,
    calls: &mut [f64],
) {
    let standing = &survey.tenants[tenant];
    let (threads, share) = (standing.threads, standing.steady.max(standing.entitled));
    let wanted_cpus = WIDTH * standing.peak;
    let reason = format!(
        "{} has few threads, so it spreads out for weights to keep its {share:.1} CPUs",
        books.tenants[&standing.id].name
    );
    let groups = parts(survey, books, tenant, |site, job| {
        !survey.sites[site].draining && job.is_older_than(now, YOUTH) && !job.is_pinned(now)
    });
    for (need, parts) in groups {
        let berth = |site: usize, demand: f64| Berth {
            cpus: survey.sites[site].cpus,
            demand,
            least_demand: demand.min(1.0),
            fit: threads,
        };
        let own = survey.cells_of(tenant).map(|cell| (cell.site, berth(cell.site, cell.demand)));
        let mut berths = BTreeMap::from_iter(own);
        let had = berths.len();
        while (berths.len() as u64) < threads
            && (berths.len() < LEAST_NODES
                || berths.values().map(|berth| berth.cpus).sum::<f64>() < wanted_cpus)
        {
            let crowding = |site: &usize| calls[*site] / survey.sites[*site].cpus;
            let others = (0..survey.sites.len()).filter(|at| {
                let site = &survey.sites[*at];
                let has_room = site.spare_bytes() > site.memory_bytes / 10;
                site.accepts(need) && has_room && !berths.contains_key(at)
            });
            let Some(site) = others.min_by(|a, b| crowding(a).total_cmp(&crowding(b))) else {
                break;
            };
            berths.insert(site, berth(site, 0.0));
        }
        if berths.len() > had {
            let flows = balance(survey, parts, berths);
            for flow in flows.values() {
                let cpus = |moved: &u64| share * *moved as f64 / threads as f64;
                flow.out.iter().for_each(|(&site, moved)| calls[site] -= cpus(moved));
                flow.into.iter().for_each(|(&site, moved)| calls[site] += cpus(moved));
            }
            let convoy = Convoy { tenant, purpose: Purpose::Grow, reason: &reason };
            convoy.dispatch(survey, books, orders, flows);
        }
    }
}

/// Where to restore a roaming tenant's thread: where its job has fewest, and then the fewest threads
/// of any job want each CPU. Its checkpoint is small, so where that lies only breaks ties.
pub fn refuge(now: Duration, books: &Books, job: JobId, prefer: &[NodeId]) -> Option<NodeId> {
    let book = books.jobs.get(&job)?;
    books.tenants.get(&book.tenant).filter(|tenant| tenant.roaming.is_on(now))?;
    let fits = |(_, node): &(&NodeId, &NodeBook)| {
        !node.draining && node.spec.cpu.meets(book.need) && node.has_room(job, book.thread_bytes)
    };
    let rank = |(id, node): &(&NodeId, &NodeBook)| {
        let own = node.loads.get(&job).map_or(0, |load| load.threads());
        let demand: f64 = node.loads.values().map(|load| load.demand(now)).sum();
        (node.is_silent(now), own, (demand / node.spec.cpus) as u64, !prefer.contains(id))
    };
    books.nodes.iter().filter(fits).min_by_key(rank).map(|(id, _)| *id)
}
