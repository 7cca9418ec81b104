//! Works out how many of each job's threads should leave and reach each site, so that a tenant's
//! threads all run about equally fast on the CPUs that it is to have.
//!
//! Invariant: no site both sends and receives, and none receives more than it has memory for now.
//! So no move waits for another, and full nodes cannot deadlock.

use super::books::{Books, JobBook};
use super::lockstep;
use super::queue::Queue;
use super::room::{Berth, SQUEEZE};
use super::survey::Survey;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{CpuNeed, JobId};

/// A sleeping thread counts for this much demand, so that sleepers are spread too.
pub const LEAST_DEMAND: f64 = 0.01;
/// A job with no more threads than this is kept on one node, where that costs it nothing.
pub const SMALL_JOB: u64 = 8;
/// A thread is moved by choice only if it would run this much faster.
const WORTHWHILE: f64 = 1.03;

/// Whether a job has no more threads than [`SMALL_JOB`], or than a node has CPUs.
pub fn is_small_job(threads: u64, node_cpus: f64) -> bool {
    threads <= SMALL_JOB.max(node_cpus as u64)
}

/// The threads of one job on one site.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub site: usize,
    pub job: JobId,
    pub threads: u64,
    pub thread_demand: f64,
    pub thread_bytes: u64,
    /// They are the whole of a small job.
    pub is_whole: bool,
    /// No other thread will wait while they move.
    pub runs_free: bool,
}

/// How many threads of one job leave and reach each site.
#[derive(Debug, Default)]
pub struct Flow {
    pub out: BTreeMap<usize, u64>,
    pub into: BTreeMap<usize, u64>,
}

/// The parts of a tenant that `movable` admits, grouped by the processors that they can run on.
pub fn parts(
    survey: &Survey,
    books: &Books,
    tenant: usize,
    movable: impl Fn(usize, &JobBook) -> bool,
) -> BTreeMap<CpuNeed, Vec<Part>> {
    let loads = survey.cells_of(tenant).flat_map(|cell| {
        let loads = books.nodes[&survey.sites[cell.site].id].loads.iter();
        loads.map(|(&job, load)| (cell.site, job, load))
    });
    let loads = loads.filter(|(_, job, load)| {
        books.jobs[job].tenant == survey.tenants[tenant].id && load.reported.threads > 0
    });
    let mut groups: BTreeMap<CpuNeed, Vec<Part>> = BTreeMap::new();
    for (site, job, load) in loads.filter(|(site, job, _)| movable(*site, &books.jobs[job])) {
        groups.entry(books.jobs[&job].need).or_default().push(Part {
            site,
            job,
            threads: load.reported.threads,
            thread_demand: lockstep::appetite(
                &books.jobs[&job],
                load,
                survey.tenants[tenant].coupled,
            )
            .max(LEAST_DEMAND),
            thread_bytes: load.thread_bytes(),
            is_whole: books.jobs[&job].threads == load.reported.threads
                && is_small_job(load.reported.threads, survey.sites[site].cpus),
            runs_free: books.jobs[&job].appetite.runs_free(),
        });
    }
    groups
}

/// The mean demand and size of the parts' threads, and their number.
pub fn typical(parts: &[Part]) -> (f64, u64, u64) {
    let threads: u64 = parts.iter().map(|part| part.threads).sum();
    let demand: f64 = parts.iter().map(|part| part.threads as f64 * part.thread_demand).sum();
    let bytes: u64 = parts.iter().map(|part| part.threads * part.thread_bytes).sum();
    (demand / threads.max(1) as f64, bytes / threads.max(1), threads)
}

/// Leaves places for only as many threads as will keep the berths' CPUs busy, and has every crowded
/// site send its part of them, so that they all travel at once.
pub fn only_enough(parts: &mut Vec<Part>, berths: &mut BTreeMap<usize, Berth>) {
    for berth in berths.values_mut() {
        berth.fit = berth.fit.min((berth.cpus - berth.demand - SQUEEZE).ceil().max(0.0) as u64);
    }
    parts.retain(|part| berths.get(&part.site).is_none_or(|it| it.demand >= it.cpus + 1.0));
    parts.sort_by_key(|part| (part.site, !part.runs_free, part.thread_bytes));
    parts.dedup_by_key(|part| part.site);
    let places: u64 = berths.values().map(|berth| berth.fit).sum();
    let each = places.div_ceil(parts.len().max(1) as u64).max(1);
    parts.iter_mut().for_each(|part| part.threads = part.threads.min(each));
}

/// Moves threads one at a time, on paper, from the slowest site to the one where they would run
/// fastest. Parts on sites with no berth must all go, if there is memory for them.
pub fn balance(
    survey: &Survey,
    parts: Vec<Part>,
    mut berths: BTreeMap<usize, Berth>,
) -> BTreeMap<JobId, Flow> {
    let (usual_demand, _, _) = typical(&parts);
    let mut present: BTreeSet<(usize, JobId)> = parts.iter().map(|p| (p.site, p.job)).collect();
    let mut waiting: BTreeMap<usize, Vec<Part>> = BTreeMap::new();
    parts.into_iter().for_each(|part| waiting.entry(part.site).or_default().push(part));
    let mut spare_bytes: Vec<u64> = survey.sites.iter().map(|site| site.spare_bytes()).collect();

    let slowness = |berth: Option<&Berth>| berth.map_or(f64::MAX, |b| b.demand / b.cpus.max(1e-9));
    let promise = |berth: &Berth| berth.cpus / (berth.demand + usual_demand);
    let (mut sources, mut sinks) = (Queue::default(), Queue::default());
    waiting.keys().for_each(|site| sources.push(slowness(berths.get(site)), *site));
    berths.iter().for_each(|(&site, berth)| sinks.push(promise(berth), site));

    let mut flows: BTreeMap<JobId, Flow> = BTreeMap::new();
    let (mut senders, mut receivers) = (BTreeSet::new(), BTreeSet::new());
    while let Some((slow, from)) = sources.pop() {
        let Some(parts) = waiting.get_mut(&from).filter(|_| !receivers.contains(&from)) else {
            continue;
        };
        if berths
            .get(&from)
            .is_some_and(|berth| berth.demand < berth.least_demand + usual_demand / 2.0)
        {
            continue;
        }
        let smallest = parts.iter().map(|part| part.thread_bytes).min().unwrap_or(0);
        let mut too_full = Vec::new();
        let sink = std::iter::from_fn(|| sinks.pop())
            .filter(|(_, to)| berths[to].fit > 0 && !senders.contains(to))
            .find(|&(rate, to)| {
                let fits = spare_bytes[to] >= smallest;
                too_full.extend((!fits).then_some((rate, to)));
                fits
            });
        too_full.into_iter().for_each(|(rate, to)| sinks.push(rate, to));
        let Some((rate, to)) = sink else { continue };
        if berths.contains_key(&from) && rate.min(1.0) * slow <= WORTHWHILE {
            break;
        }

        // A job's threads talk to one another, so one goes where its fellows are.
        let best = (0..parts.len()).filter(|&at| parts[at].thread_bytes <= spare_bytes[to]);
        let Some(at) = best.max_by_key(|&at| {
            let part = &parts[at];
            let demand = (4.0 * part.thread_demand).round() as u32;
            (demand, part.runs_free, present.contains(&(to, part.job)))
        }) else {
            continue;
        };
        let part = parts[at];
        let fits =
            part.threads * part.thread_bytes <= spare_bytes[to] && part.threads <= berths[&to].fit;
        let together =
            part.is_whole && fits && berths[&to].cpus * slow >= part.threads as f64 * 1.25;
        let threads = if together { part.threads } else { 1 };
        let demand = threads as f64 * part.thread_demand;
        let flow = flows.entry(part.job).or_default();
        *flow.out.entry(from).or_default() += threads;
        *flow.into.entry(to).or_default() += threads;
        senders.insert(from);
        receivers.insert(to);
        present.insert((to, part.job));
        spare_bytes[to] -= threads * part.thread_bytes;

        berths.entry(to).and_modify(|berth| {
            berth.demand += demand;
            berth.fit -= threads;
        });
        sinks.push(promise(&berths[&to]), to);
        berths.entry(from).and_modify(|b| b.demand = (b.demand - demand).max(0.0));
        parts[at] = Part { threads: part.threads - threads, is_whole: false, ..part };
        parts.retain(|part| part.threads > 0);
        if !parts.is_empty() {
            sources.push(slowness(berths.get(&from)), from);
        }
    }
    flows
}
