//! Moves that a node needs, whatever its tenants' shares: it is draining, or out of memory.

use super::balance::{balance, parts};
use super::books::{Books, Load};
use super::orders::{Open, Orders, Purpose};
use super::retreat::FAN_OUT;
use super::room::{Housing, Search};
use super::routes::Convoy;
use super::survey::Survey;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::units::Size;
use tidewater_protocol::wire::control::Order;

/// A full node is cleared of this part of its memory beyond what is wanted, so that the next
/// allocation does not have to wait as well.
const HEADROOM: f64 = 0.05;
/// Threads that wait for memory are not kept waiting longer than this for other moves to free it.
const SOON: Duration = Duration::from_millis(500);
const FEW: u64 = 4;

/// Orders everything off draining nodes, to wherever new threads of the same tenant would go.
pub fn drain(survey: &mut Survey, books: &Books, orders: &mut Orders) {
    let draining = survey.cells.iter().filter(|cell| survey.sites[cell.site].draining);
    let tenants: BTreeSet<usize> =
        draining.filter(|c| !c.leaving).map(|cell| cell.tenant).collect();
    for tenant in tenants {
        let standing = &survey.tenants[tenant];
        let (id, goal) = (standing.id, standing.entitled);
        let groups = parts(survey, books, tenant, |site, _| {
            let site = &survey.sites[site];
            site.draining && orders.from(site.id).iter().all(|open| open.tenant != id)
        });
        for (need, parts) in groups {
            let housing = Housing::Evicted(parts.iter().map(|part| part.threads).sum());
            let search = Search::for_parts(survey, tenant, need, &parts, goal, housing);
            let flows = balance(survey, parts, search.run(survey, books).berths);
            let convoy = Convoy { tenant, purpose: Purpose::Drain, reason: "the node is draining" };
            convoy.dispatch(survey, books, orders, flows);
        }
    }
}

/// Orders threads off nodes where allocations are waiting, into memory that is free now.
pub fn make_room(now: Duration, survey: &mut Survey, books: &mut Books, orders: &mut Orders) {
    for site in 0..survey.sites.len() {
        let id = survey.sites[site].id;
        let Some(node) = books.nodes.get_mut(&id) else { continue };
        if node.wanted_bytes == 0 {
            (node.reliefs, node.wanting_since) = (0, None);
            continue;
        }
        // Room that other moves will make counts only while it may yet be made soon. One large thread
        // makes none until all of it has gone.
        let left = SOON.saturating_sub(now - *node.wanting_since.get_or_insert(now));
        let soon_bytes = (left.as_secs_f64() * survey.sites[site].link_bytes_per_s) as u64;
        let on_the_way = soon_bytes.min(orders.from(id).iter().map(|open| open.bytes).sum());
        let relieving = orders.from(id).iter().any(|open| open.purpose == Purpose::MakeRoom);
        if node.wanted_bytes <= on_the_way || relieving {
            continue;
        }
        let reason = format!("threads on {} wait for {}", node.spec.name, Size(node.wanted_bytes));
        let headroom = (HEADROOM * node.spec.memory_bytes as f64) as u64;
        let mut bytes = node.wanted_bytes - on_the_way + headroom;
        node.reliefs += 1;
        for job in evictable(now, survey, books, site) {
            let left = evict(survey, books, orders, site, job, bytes, &reason);
            // Those may well be the ones that wait, and then no full thread need follow them.
            if left < bytes && now < books.jobs[&job].cramped_until {
                break;
            }
            bytes = left;
        }
    }
}

/// The jobs on a site: new ones, of which the emptiest is likely the one that waits, then those with
/// the most memory there, and pinned ones last.
/// Each attempt starts one further along, in case the last job's threads could not be moved.
fn evictable(now: Duration, survey: &Survey, books: &Books, site: usize) -> Vec<JobId> {
    let node = &books.nodes[&survey.sites[site].id];
    let mut jobs: Vec<(&JobId, &Load)> = node.loads.iter().collect();
    jobs.retain(|(_, load)| load.reported.threads > 0);
    jobs.sort_by_key(|(job, load)| {
        let book = &books.jobs[job];
        let emptiness = if now < book.cramped_until { load.thread_bytes() } else { u64::MAX };
        (book.is_pinned(now), emptiness, Reverse(load.reported.memory_bytes))
    });
    let turn = (node.reliefs / 3).checked_rem(jobs.len()).unwrap_or(0);
    jobs.rotate_left(turn);
    jobs.into_iter().map(|(&job, _)| job).collect()
}

/// Orders up to `bytes` of a job off a site, and returns how many remain to be found.
fn evict(
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    site: usize,
    job: JobId,
    mut bytes: u64,
    reason: &str,
) -> u64 {
    let from = survey.sites[site].id;
    let (node, book) = (&books.nodes[&from], &books.jobs[&job]);
    let load = &node.loads[&job];
    // Threads that are waiting for memory take their wants along.
    let on_node: u64 = node.loads.values().map(|load| load.reported.threads).sum();
    let needs_each = (load.thread_bytes() + node.wanted_bytes / on_node).max(1);

    let mut sinks: Vec<usize> = (0..survey.sites.len())
        .filter(|&at| at != site && survey.sites[at].accepts(book.need))
        .filter(|&at| survey.sites[at].spare_bytes() >= needs_each)
        .filter(|&at| books.nodes[&survey.sites[at].id].threads_left(job) > 0)
        .collect();
    sinks.sort_by_cached_key(|&at| {
        let ours = survey
            .cells_at(at)
            .iter()
            .any(|cell| survey.tenants[cell.tenant].id == book.tenant && !cell.leaving);
        let spare = survey.sites[at].spare_bytes();
        Reverse((ours && spare >= 2 * bytes, spare))
    });
    let mut threads_left = load.reported.threads;
    for at in sinks.into_iter().take(FAN_OUT) {
        let sink = &mut survey.sites[at];
        let threads = bytes
            .div_ceil(needs_each)
            .min(threads_left)
            .min(sink.spare_bytes() / needs_each)
            .min(books.nodes[&sink.id].threads_left(job));
        if threads == 0 {
            break;
        }
        let moved = threads * needs_each;
        // If a few will do, the node sends the largest that fit. Otherwise it sends a fair sample.
        let most = if threads < FEW && needs_each < 2 * load.thread_bytes() {
            threads_left
        } else {
            threads
        };
        let order = Order { id: 0, job, to: sink.id, threads: most, bytes: moved };
        let (tenant, purpose) = (book.tenant, Purpose::MakeRoom);
        let open = Open { order, from, tenant, purpose, bytes: moved, cpus: 0.0, done_at: None };
        orders.issue(open, reason);
        sink.inbound_bytes += moved;
        threads_left -= threads;
        bytes = bytes.saturating_sub(moved);
    }
    bytes
}
