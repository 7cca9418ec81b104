//! Puts a node that has run dry, or is about to, back to work for a tenant that is short.
//!
//! Growing waits for a shortfall to prove itself, since it moves a great deal. But when a few jobs
//! end and leave one node dry, a few threads mend that, at nobody's cost, and so need not wait.

use super::balance::{Part, is_small_job, parts};
use super::books::Books;
use super::orders::{Open, Orders, Purpose};
use super::routes::Convoy;
use super::survey::{Cell, Survey};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::NodeId;

/// A node is dry if this part of it is idle, or goes only to threads that are leaving.
const DRY: f64 = 0.5;
/// The next job is often on its way, so it must have been dry for this long,
const LEAST_WAIT: Duration = Duration::from_millis(60);
/// and for this part of the time that the move will take.
const WAIT_PART: f64 = 0.25;
/// A longer move is left to growing.
const LONGEST_S: f64 = 1.0;
/// A tenant that lacks more than this many machines is left to grow.
const MOST_MACHINES: f64 = 3.0;
/// A node is given this many runnable threads for each idle CPU.
const THREADS_PER_CPU: f64 = 2.0;
/// One plan fills no more nodes than this, which bounds its work.
const MOST_FILLS: usize = 16;

#[derive(Clone, Copy)]
enum Want {
    /// Anybody may have these CPUs.
    Dry(f64),
    /// The node is down to this tenant's last job, of so many threads.
    Thin { tenant: usize, threads: u64 },
}

/// Returns whether some node may be filled in a moment.
pub fn review(now: Duration, survey: &mut Survey, books: &mut Books, orders: &mut Orders) -> bool {
    let mut takers = takers(now, survey, books, orders);
    let awaited: BTreeSet<NodeId> = orders.all().map(|open| open.order.to).collect();
    let (mut waiting, mut tries) = (false, 0);
    for site in 0..survey.sites.len() {
        let id = survey.sites[site].id;
        let want = want(survey, site).filter(|_| !awaited.contains(&id));
        let Some(node) = books.nodes.get_mut(&id) else { continue };
        node.dry_since = want.map(|_| node.dry_since.unwrap_or(now));
        let Some((want, since)) = want.zip(node.dry_since) else { continue };

        let lack = |at: &usize| survey.tenants[*at].entitled - survey.tenants[*at].given;
        takers.sort_by(|a, b| lack(b).total_cmp(&lack(a)));
        let may_come = |&at: &usize| match want {
            Want::Dry(_) => survey.cells_at(site).iter().all(|it| it.tenant != at || !it.leaving),
            Want::Thin { tenant, .. } => at == tenant,
        };
        let Some(tenant) = takers.iter().copied().find(may_come).filter(|_| tries < MOST_FILLS)
        else {
            continue;
        };
        tries += 1;
        let Some((part, threads)) = choose(now, survey, books, orders, tenant, site, want) else {
            continue;
        };
        let move_s = (threads * part.thread_bytes) as f64 / survey.sites[site].link_bytes_per_s;
        if move_s > LONGEST_S {
            continue;
        }
        if now < since + LEAST_WAIT.max(Duration::from_secs_f64(WAIT_PART * move_s)) {
            waiting = true;
            continue;
        }
        let Some(book) = books.tenants.get_mut(&survey.tenants[tenant].id) else { continue };
        // These few threads will now run far faster than their fellows.
        if threads < part.threads {
            book.pressure.note_unevenness();
        }
        if let Want::Dry(cpus) = want {
            survey.tenants[tenant].given += cpus;
        }
        let reason = format!("{} has threads waiting, and this node is running dry", book.name);
        let convoy = Convoy { tenant, purpose: Purpose::Fill, reason: &reason };
        convoy.send(survey, books, orders, part, threads, site);
    }
    waiting
}

/// The large contenders that are neither changing shape nor about to.
fn takers(now: Duration, survey: &Survey, books: &Books, orders: &Orders) -> Vec<usize> {
    let is_slight = |open: &&Open| matches!(open.purpose, Purpose::Fill | Purpose::Gather);
    let reshaping: BTreeSet<_> =
        orders.all().filter(|it| !is_slight(it)).map(|it| it.tenant).collect();
    let takes = |&at: &usize| {
        let tenant = &survey.tenants[at];
        let book = &books.tenants[&tenant.id];
        tenant.contends()
            && survey.is_large(tenant.entitled)
            && tenant.entitled - tenant.given <= MOST_MACHINES * survey.machine_cpus
            && !tenant.is_in_step()
            && !book.patience.is_yielding()
            && !book.pressure.is_rising(now)
            && !reshaping.contains(&tenant.id)
    };
    (0..survey.tenants.len()).filter(takes).collect()
}

fn want(survey: &Survey, site: usize) -> Option<Want> {
    let staying = || survey.cells_at(site).iter().filter(|cell| !cell.leaving);
    let cpus = survey.sites[site].cpus;
    let idle = cpus - staying().map(|cell| cell.runnable).sum::<f64>();
    if idle > DRY * cpus {
        return Some(Want::Dry(idle));
    }
    let mut contenders = staying().filter(|cell| survey.tenants[cell.tenant].contends());
    let is_last = |cell: &&Cell| cell.threads == cell.largest_job_threads && !cell.has_large_job;
    let only = contenders.next().filter(is_last).filter(|_| contenders.next().is_none())?;
    Some(Want::Thin { tenant: only.tenant, threads: only.threads })
}

/// Threads that their own node can best do without.
fn choose(
    now: Duration,
    survey: &Survey,
    books: &Books,
    orders: &Orders,
    tenant: usize,
    site: usize,
    want: Want,
) -> Option<(Part, u64)> {
    let is_sending =
        |at: usize| orders.from(survey.sites[at].id).iter().any(|it| it.purpose == Purpose::Fill);
    let groups = parts(survey, books, tenant, |at, job| {
        at != site && job.is_established(now) && !job.is_pinned(now) && !is_sending(at)
    });
    let usable = groups.into_iter().filter(|(need, _)| survey.sites[site].accepts(*need));
    let offer = |part: Part| {
        let cell = survey.cells_at(part.site).iter().find(|cell| cell.tenant == tenant)?;
        let (threads, cpus) = match want {
            Want::Thin { threads, .. }
                if !part.is_whole || cell.threads < threads + 2 * part.threads =>
            {
                return None;
            }
            Want::Thin { .. } => (part.threads, survey.sites[site].cpus),
            Want::Dry(cpus) if is_small_job(part.threads, survey.sites[site].cpus) => {
                (part.threads, cpus)
            }
            Want::Dry(cpus) => {
                let wanted = (THREADS_PER_CPU * cpus / part.thread_demand).ceil() as u64;
                (wanted.min(part.threads / 2), cpus)
            }
        };
        let part_left = (cell.threads - threads) as f64 / cell.threads as f64;
        let left = part_left * cell.runnable / cell.given.max(1e-9);
        let fits = threads * part.thread_bytes <= survey.sites[site].spare_bytes() / 2;
        let useful = (threads as f64 * part.thread_demand).min(cpus);
        let rank = ((4.0 * useful / cpus) as u64, part.is_whole, (100.0 * left) as u64);
        (fits && left >= 1.0).then_some((rank, part, threads))
    };
    let offers = usable.flat_map(|(_, parts)| parts).filter_map(offer);
    offers.max_by_key(|(rank, ..)| *rank).map(|(_, part, threads)| (part, threads))
}
