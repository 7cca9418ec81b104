//! Chooses nodes for threads that have none: a new job's, spawned ones and recovered ones.

use super::books::Books;
use super::lodging;
use super::queue::Queue;
use super::room::{Berth, Found, Housing, SQUEEZE, Search, tolerance};
use super::survey::{Standing, Survey, shares};
use crate::Claim;
use tidewater_model::units::Size;
use tidewater_model::{CpuNeed, NodeId};

/// A job is kept on one node if its threads would get this part of their due there.
const WHOLE: f64 = 0.6;

/// Why threads cannot be placed yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    #[error(
        "none of the {up} nodes that are up can take it, since each is draining or has a processor \
         of another kind; add or undrain one (see `tidewater nodes`)"
    )]
    NoNode { up: usize },
    #[error(
        "{threads} threads need {each} each, and the nodes have room for only {fit} (and take 15,000 \
         of a job each at most); it goes on \
         when memory is freed (see `tidewater jobs`) or a node is added"
    )]
    NoMemory { threads: u64, each: Size, fit: u64 },
    #[error("other large jobs are arriving, and it is placed with them within two seconds")]
    Crowd,
    #[error("the job or its tenant is not known to the planner")]
    Unknown,
}

/// Threads of one job that need nodes.
#[derive(Clone, Copy, Debug)]
pub struct Newcomers {
    pub tenant: usize,
    pub need: CpuNeed,
    pub threads: u64,
    pub thread_bytes: u64,
    /// The job has no threads anywhere yet.
    pub first: bool,
    /// Where they would best go, if there is CPU for them.
    pub near: Option<NodeId>,
}

/// Returns a site for each thread. Every prefix of the list is itself well spread.
pub fn place(survey: &Survey, books: &Books, new: Newcomers) -> Result<Vec<usize>, Wait> {
    if !survey.sites.iter().any(|site| site.accepts(new.need)) {
        return Err(Wait::NoNode { up: survey.sites.len() });
    }
    if let Some(site) = lodging::choose(survey, books, new) {
        return Ok(vec![site; new.threads as usize]);
    }
    let demand = survey.tenants[new.tenant].demand + new.threads as f64;
    let mut goal = survey.outlook(new.tenant, demand)[new.tenant];
    if let Some(cpus) = books.crowd.share(survey, new.tenant, demand) {
        goal = goal.min(cpus);
    }
    let displaces = survey.tenants.iter().any(Standing::contends);
    if displaces && survey.is_large(goal * new.threads as f64 / demand) && goal < demand {
        goal = whole_nodes(survey, new.tenant, demand, goal);
    }
    let search = Search {
        tenant: new.tenant,
        need: new.need,
        demand,
        goal,
        tolerance: tolerance(survey, goal).min(0.03 * new.threads as f64 * goal / demand),
        thread_demand: 1.0,
        thread_bytes: new.thread_bytes,
        housing: Housing::New(new.threads),
        new_job: new.first,
        fluid: demand >= 3.0 * goal,
    };
    let mut found = search.run(survey, books);
    if found.fit() < new.threads {
        let each = Size(new.thread_bytes);
        return Err(Wait::NoMemory { threads: new.threads, each, fit: found.fit() });
    }
    if let Some(site) = one_site(survey, &search, &found, new) {
        return Ok(vec![site; new.threads as usize]);
    }
    if new.threads as f64 >= 8.0 * goal && search.is_large(survey) {
        found.even_out(survey);
        spare_the_full(survey, &mut found, new.threads);
    }
    Ok(spread(survey, found, new.threads))
}

/// Nobody knows how large new threads will grow, and a few keep a node as busy as many. So a node that
/// is a quarter full takes no more of them than its part of the free memory, if the others can take the rest.
fn spare_the_full(survey: &Survey, found: &mut Found, threads: u64) {
    let free_bytes: u64 = found.berths.keys().map(|&at| survey.sites[at].free_bytes).sum();
    let mut spare_places = found.fit() - threads;
    for (&at, berth) in &mut found.berths {
        let site = &survey.sites[at];
        if site.free_bytes < site.memory_bytes / 4 * 3 {
            let part = threads as f64 * site.free_bytes as f64 / free_bytes.max(1) as f64;
            let fewer =
                berth.fit.saturating_sub(part.max(site.cpus).ceil() as u64).min(spare_places);
            (berth.fit, spare_places) = (berth.fit - fewer, spare_places - fewer);
        }
    }
}

/// A large job may turn out to run in lockstep. Then a node that it must share sets the pace of all
/// its others, and what they cannot use is lost. So it starts on whole nodes, if some number of them
/// lies between its usual share and the most that it will be due.
fn whole_nodes(survey: &Survey, tenant: usize, demand: f64, most: f64) -> f64 {
    let claim = |(at, other): (usize, &Standing)| Claim {
        weight: other.weight,
        demand: if at == tenant {
            demand
        } else if other.contends() {
            other.demand
        } else {
            other.steady
        },
    };
    let usual =
        shares(survey.cpus, &Vec::from_iter(survey.tenants.iter().enumerate().map(claim)))[tenant];
    let node_cpus = survey.cpus / survey.sites.len() as f64;
    let whole = (most / node_cpus + 1e-9).floor() * node_cpus;
    if whole >= (0.97 * usual).max(0.92 * most) { whole } else { most }
}

/// The one site that takes all the threads, if that costs them no CPU.
fn one_site(survey: &Survey, search: &Search, found: &Found, new: Newcomers) -> Option<usize> {
    let threads = new.threads as f64;
    let roomy = || found.berths.iter().filter(|(_, berth)| berth.fit >= new.threads);
    if new.first && search.goal < search.demand {
        // Where threads must share CPUs, the emptiest site is the last to run dry.
        let emptiest = roomy()
            .max_by(|(_, a), (_, b)| rate_with(a, threads).total_cmp(&rate_with(b, threads)));
        let due = search.goal / search.demand;
        return emptiest
            .filter(|(_, berth)| {
                rate_with(berth, threads) >= WHOLE * due && search.serves(berth) >= threads
            })
            .map(|(&site, _)| site);
    }
    let best_fit = roomy()
        .filter(|(_, berth)| search.serves(berth) - berth.demand >= threads)
        .min_by_key(|&(&at, berth)| {
            let site = &survey.sites[at];
            // Sleeping threads wake, and threads grow.
            let asleep: f64 = survey.cells_at(at).iter().map(|c| c.threads as f64 - c.demand).sum();
            let crowded = site.free_bytes < site.memory_bytes / 3;
            let borrowed = survey.idle_cpus(at) < threads.min(berth.cpus) / 2.0;
            let left = (1000.0 * (berth.cpus - berth.demand)) as i64;
            (crowded, Some(site.id) != new.near, (asleep / site.cpus) as u64, borrowed, left)
        });
    best_fit.map(|(&site, _)| site)
}

/// Gives each thread in turn the site where it would run fastest, which makes the slowest thread
/// as fast as it can be. Threads in lockstep all run at that one's pace.
/// Where it can have a whole CPU, one that is idle comes before one that must be taken.
fn spread(survey: &Survey, mut found: Found, threads: u64) -> Vec<usize> {
    let mut idle_cpus = Vec::from_iter((0..survey.sites.len()).map(|at| survey.idle_cpus(at)));
    let appeal = |berth: &Berth, idle_cpus: f64| match rate_with(berth, 1.0) {
        rate if rate.min(idle_cpus) >= 1.0 - SQUEEZE => rate + survey.cpus,
        rate => rate,
    };
    let mut queue = Queue::default();
    for (&site, berth) in found.berths.iter().filter(|(_, berth)| berth.fit > 0) {
        queue.push(appeal(berth, idle_cpus[site]), site);
    }
    let next = || {
        let (_, site) = queue.pop()?;
        let berth = found.berths.get_mut(&site)?;
        berth.demand += 1.0;
        berth.fit -= 1;
        idle_cpus[site] -= 1.0;
        if berth.fit > 0 {
            queue.push(appeal(berth, idle_cpus[site]), site);
        }
        Some(site)
    };
    std::iter::from_fn(next).take(threads as usize).collect()
}

fn rate_with(berth: &Berth, more: f64) -> f64 {
    berth.cpus / (berth.demand + more)
}
