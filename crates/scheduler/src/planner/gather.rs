//! Brings each of a tenant's small jobs onto one node, once that costs it no CPU.
//!
//! The first jobs of a spike are split, since each thread is then due a whole CPU. When the rest have
//! come, a node can serve a whole job. Its messages then stay in one worker, and no node is left
//! with nothing but threads that wait for other nodes.

use super::balance::{Flow, Part, is_small_job, parts};
use super::books::Books;
use super::orders::{Orders, Purpose};
use super::routes::Convoy;
use super::survey::Survey;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::JobId;

/// A younger job may be over before a move could help it.
const YOUTH: Duration = Duration::from_millis(1500);
/// A job's due may be this part of a node at most.
const MOST_OF_A_NODE: f64 = 0.6;
/// One job in this many moves a thread at a time.
const ONE_IN: usize = 8;
/// A link must carry the whole job in this time.
const LONGEST_S: f64 = 1.0;

pub fn review(now: Duration, survey: &mut Survey, books: &Books, orders: &mut Orders) {
    // A handover needs the links, and would keep these threads frozen for longer.
    if orders.all().any(|open| open.purpose == Purpose::Shrink) || survey.after_jump {
        return;
    }
    let unsettled = orders.unsettled_tenants();
    for at in 0..survey.tenants.len() {
        let tenant = &survey.tenants[at];
        let book = &books.tenants[&tenant.id];
        if tenant.jobs > 1
            && tenant.contends()
            && survey.is_large(tenant.entitled)
            && !unsettled.contains(&tenant.id)
        {
            let reason = format!(
                "{}'s jobs now fit on a node each, where their messages are cheap",
                book.name
            );
            let flows = flows(now, survey, books, at);
            Convoy { tenant: at, purpose: Purpose::Gather, reason: &reason }
                .dispatch(survey, books, orders, flows);
        }
    }
}

/// Takes the split jobs off their nodes, on paper, and deals each whole to the emptiest of them.
/// Only a few take a step towards that, since a job in lockstep stops while any of it is moving.
fn flows(now: Duration, survey: &Survey, books: &Books, tenant: usize) -> BTreeMap<JobId, Flow> {
    let standing = &survey.tenants[tenant];
    let rate = standing.entitled / standing.threads as f64;
    let movable = parts(survey, books, tenant, |_, job| {
        is_small_job(job.threads, survey.machine_cpus)
            && job.threads as f64 * rate <= MOST_OF_A_NODE * survey.machine_cpus
            && job.is_older_than(now, YOUTH)
            && !job.is_pinned(now)
    });
    // Beside a large job, which may need the same part of every node, they are best left spread.
    if 2 * movable.values().flatten().map(|part| part.threads).sum::<u64>() < standing.threads {
        return BTreeMap::new();
    }
    let mut split: BTreeMap<JobId, Vec<Part>> = BTreeMap::new();
    movable.into_values().flatten().for_each(|part| split.entry(part.job).or_default().push(part));
    let bytes =
        |parts: &[Part]| parts.iter().map(|part| part.threads * part.thread_bytes).sum::<u64>();
    split.retain(|_, parts| {
        parts.len() > 1
            && bytes(parts) as f64 <= LONGEST_S * survey.sites[parts[0].site].link_bytes_per_s
    });

    let staying =
        survey.cells_of(tenant).filter(|cell| !cell.leaving && !survey.sites[cell.site].draining);
    let mut threads = BTreeMap::from_iter(staying.map(|cell| (cell.site, cell.threads)));
    // A site that had only a thread or two of them was never the tenant's to fill.
    threads.retain(|&site, &mut threads| threads as f64 * rate >= survey.sites[site].cpus / 4.0);
    for part in split.values().flatten() {
        threads.entry(part.site).and_modify(|threads| *threads -= part.threads.min(*threads));
    }
    let most_together = |parts: &[Part]| parts.iter().map(|part| part.threads).max().unwrap_or(0);
    let mut split = Vec::from_iter(split);
    split.sort_by_key(|(_, parts)| Reverse(most_together(parts)));
    let mut receivers = BTreeSet::new();
    let step = |(job, parts): (JobId, Vec<Part>)| {
        let whole = books.jobs[&job].threads;
        let homes = parts.iter().filter(|part| {
            let site = &survey.sites[part.site];
            threads.contains_key(&part.site)
                && site.spare_bytes() >= bytes(&parts) + site.memory_bytes / 10
        });
        let crowding = |part: &&Part| {
            let cpus = survey.sites[part.site].cpus;
            (Reverse(part.threads), (100.0 * (threads[&part.site] + whole) as f64 / cpus) as u64)
        };
        let to = homes.min_by_key(crowding)?.site;
        threads.entry(to).and_modify(|threads| *threads += whole);
        let from = parts.iter().find(|part| part.site != to).filter(|_| receivers.insert(to))?;
        Some((job, Flow { out: [(from.site, 1)].into(), into: [(to, 1)].into() }))
    };
    split.into_iter().filter_map(step).take(standing.jobs.div_ceil(ONE_IN)).collect()
}
