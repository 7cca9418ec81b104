//! Orders a tenant's threads onto the nodes where it can have the CPUs that it is aiming at.

use super::balance::{balance, only_enough, parts};
use super::books::Books;
use super::orders::{Orders, Purpose};
use super::room::{Housing, Search};
use super::routes::Convoy;
use super::survey::Survey;
use std::time::Duration;

/// A volatile tenant is spread over nodes with this many times the CPUs of its recent peak.
const WIDTH: f64 = 2.0;
/// A younger job that is mostly asleep is taken to be starting up.
const STARTING: Duration = Duration::from_secs(15);
const YOUTH_IN_HASTE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct Aim {
    pub goal: f64,
    /// Its room comes and goes faster than threads can follow.
    pub volatile: bool,
    pub most_machines: usize,
    /// Even young jobs move, and small ones are split.
    pub in_haste: bool,
    /// Only as many threads move as will keep the CPUs busy. More follow when those finish.
    pub cpus_first: bool,
    /// A site to spread onto in any case, and the room there.
    pub also: Option<(usize, f64)>,
}

impl Aim {
    pub fn at(goal: f64) -> Self {
        let (volatile, in_haste, cpus_first, also) = Default::default();
        Self { goal, volatile, most_machines: usize::MAX, in_haste, cpus_first, also }
    }
}

pub fn spread(
    now: Duration,
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    tenant: usize,
    aim: Aim,
) {
    let goal = aim.goal;
    let standing = &survey.tenants[tenant];
    let (demand, even) = (standing.demand, standing.has_threads_to_spare());
    let mostly_asleep = survey.is_large(goal)
        && (2.0 * demand).min(3.0 * standing.reported_demand) < standing.threads as f64;
    let (fluid, peak) = (standing.is_fluid(), standing.peak);
    let reason = format!(
        "{} is entitled to {goal:.1} CPUs and can get {:.1} where its threads are, so it spreads out",
        books.tenants[&standing.id].name, standing.given,
    );
    let groups = parts(survey, books, tenant, |site, job| {
        let is_starting = mostly_asleep && !job.is_older_than(now, STARTING);
        !survey.sites[site].draining
            && (job.is_established(now) || (aim.in_haste && job.is_older_than(now, YOUTH_IN_HASTE)))
            && !is_starting
            && !job.is_pinned(now)
    });

    for (need, mut parts) in groups {
        let search = Search::for_parts(survey, tenant, need, &parts, goal, Housing::Crowded);
        let mut found = search.run(survey, books);
        found.confine(survey, aim.most_machines);
        if let Some((site, room)) = aim.also.filter(|&(site, _)| survey.sites[site].accepts(need)) {
            found.raise(survey, site, room);
        }
        if aim.in_haste {
            let most_cpus = found.berths.values().map(|berth| berth.cpus).fold(0.0, f64::max);
            parts.iter_mut().for_each(|part| part.is_whole &= part.threads as f64 <= most_cpus);
        }
        if aim.cpus_first {
            only_enough(&mut parts, &mut found.berths);
        } else if fluid {
            found.keep_a_foothold(survey);
        }
        if fluid && aim.volatile {
            found.widen(survey, WIDTH * peak);
        } else if even && aim.also.is_none() && search.is_large(survey) {
            found.even_out(survey);
        }
        let flows = balance(survey, parts, found.berths);
        let convoy = Convoy { tenant, purpose: Purpose::Grow, reason: &reason };
        convoy.dispatch(survey, books, orders, flows);
    }
}
