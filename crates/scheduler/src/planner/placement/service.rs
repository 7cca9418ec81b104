//! Predicts how far tenants would be from their shares under the best weights, with threads where they are.
//!
//! Each node serves as the [weights](crate::planner::weights) have it: first tenants that are due all they
//! want, then coupled jobs, each at the pace of its slowest node. The other threads divide the rest, and
//! make up on one node for what they lack on another. That is a maximum flow from tenants to nodes.

use super::{Layout, payoff::SPLIT_LOSS};
use crate::parameters::{TOLERANCE, ratio};
use crate::planner::survey::{Lot, Survey};

/// What a tenant lacks counts once for each of these parts of its share that it is below. So a deep
/// shortfall is worse than several slight ones, and CPU that only a glutted tenant can use is lost too.
const MARKS: [f64; 4] = [0.5, 1.0 - 2.0 * TOLERANCE, 1.0 - TOLERANCE / 2.0, 1.0];
const NOTHING: f64 = 1e-6;

pub struct Service {
    /// The CPUs that tenants lack, counted by [`MARKS`].
    pub lacking_cpus: f64,
    /// How far nodes are short of what they must serve first. It falls with each node of a coupled job
    /// that is relieved, though the job gains nothing before the last.
    pub overload_cpus: f64,
    /// For each tenant, the part of its share that it lacks.
    pub shortfalls: Vec<f64>,
    /// For each site, the CPUs that are left once every tenant has what it can get of its share.
    pub spare_cpus: Vec<f64>,
    /// The work that the prediction took, in visits to lots.
    pub visits: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    First,
    Second,
    Flexible,
    Passing,
}

/// The flexible threads' CPUs, by lot.
struct Flow<'a> {
    layout: &'a Layout,
    given: Vec<f64>,
    unused: Vec<f64>,
    spare_cpus: Vec<f64>,
    /// For each tenant and each site, the last search that came there. Where one has failed, all later ones would.
    seen: [Vec<u32>; 2],
    search: u32,
    visits: usize,
}

impl Service {
    pub fn of(layout: &Layout) -> Self {
        let survey = &layout.survey;
        let speed_ups = Vec::from_iter(survey.jobs.iter().map(|job| survey.gathered_speed_up(job)));
        let are_whole = are_whole(layout);
        let speed_up = |job: usize| if are_whole[job] { speed_ups[job] } else { 1.0 };
        let claims = survey.lots.iter().map(|lot| claim(survey, lot, speed_up(lot.job)));
        let claims = Vec::from_iter(claims);
        let lots = || survey.lots.iter().zip(&claims).filter(|(lot, _)| lot.threads > 0);
        let firm = || lots().filter(|(_, (turn, _))| matches!(turn, Turn::First | Turn::Second));

        let mut asked = vec![[0.0; 2]; survey.sites.len()];
        firm().for_each(|(lot, &(turn, cpus))| asked[lot.at][turn as usize] += cpus);
        let part = |at: usize, turn: Turn| {
            let ahead = if turn == Turn::Second { asked[at][0] } else { 0.0 };
            let cpus = asked[at][turn as usize];
            1.0 - ratio(cpus - (survey.sites[at].cpus - ahead).max(0.0), cpus).max(0.0)
        };
        let mut paces = vec![1.0_f64; survey.jobs.len()];
        for (lot, &(turn, _)) in firm() {
            let job = &survey.jobs[lot.job];
            let is_parted = job.nodes == 1 && job.coupled && !are_whole[lot.job];
            let most = 1.0 - f64::from(is_parted) * SPLIT_LOSS;
            paces[lot.job] = paces[lot.job].min(part(lot.at, turn)).min(most);
        }

        let mut spare_cpus = Vec::from_iter(survey.sites.iter().map(|site| site.cpus));
        let overloads = asked.iter().zip(&spare_cpus).map(|([a, b], cpus)| (a + b - cpus).max(0.0));
        let overload_cpus = overloads.sum();
        let (mut due, mut passing_cpus) = (vec![0.0; survey.tenants.len()], 0.0);
        let mut served = due.clone();
        for (lot, &(turn, cpus)) in lots() {
            match turn {
                Turn::Passing => passing_cpus += cpus,
                _ => {
                    due[survey.jobs[lot.job].tenant] +=
                        cpus * speed_ups[lot.job] / speed_up(lot.job)
                }
            }
        }
        for (lot, &(turn, cpus)) in firm() {
            let job = &survey.jobs[lot.job];
            let cpus = cpus * if job.is_paced() { paces[lot.job] } else { part(lot.at, turn) };
            served[job.tenant] += cpus;
            spare_cpus[lot.at] -= cpus;
        }
        // Threads that come and go start wherever there is room.
        let left = (1.0 - ratio(passing_cpus, spare_cpus.iter().sum())).max(0.0);
        spare_cpus.iter_mut().for_each(|cpus| *cpus = (*cpus * left).max(0.0));

        let mut flow = Flow::new(layout, &claims, spare_cpus);
        let mut lacking_cpus = 0.0;
        for mark in MARKS {
            for (tenant, (served, due)) in served.iter_mut().zip(&due).enumerate() {
                *served += flow.serve(tenant, mark * due - *served);
                lacking_cpus += (mark * due - *served).max(0.0);
            }
        }
        let shortfalls =
            due.iter().zip(served).map(|(due, cpus)| ratio(due - cpus, *due)).collect();
        let Flow { spare_cpus, visits, .. } = flow;
        Self { lacking_cpus, overload_cpus, shortfalls, spare_cpus, visits }
    }
}

/// For each job, whether all its threads are on one site or bound for it.
fn are_whole(layout: &Layout) -> Vec<bool> {
    let mut jobs = vec![(None, true); layout.survey.jobs.len()];
    for lot in layout.survey.lots.iter().filter(|lot| lot.threads > 0) {
        let (site, is_whole) = &mut jobs[lot.job];
        *is_whole &= *site.get_or_insert(lot.at) == lot.at;
    }
    jobs.into_iter().map(|(_, is_whole)| is_whole).collect()
}

/// When a lot is served, and its part of its tenant's share.
fn claim(survey: &Survey, lot: &Lot, speed_up: f64) -> (Turn, f64) {
    let job = &survey.jobs[lot.job];
    let tenant = &survey.tenants[job.tenant];
    let turn = match () {
        _ if lot.is_passing => Turn::Passing,
        _ if tenant.entitled >= tenant.demand - NOTHING => Turn::First,
        _ if job.is_paced() => Turn::Second,
        _ => Turn::Flexible,
    };
    (turn, speed_up * lot.threads as f64 * lot.demand * ratio(tenant.entitled, tenant.demand))
}

impl<'a> Flow<'a> {
    fn new(layout: &'a Layout, claims: &[(Turn, f64)], spare_cpus: Vec<f64>) -> Self {
        let lots = layout.survey.lots.iter().zip(claims);
        let unused = lots.map(|(lot, (turn, _))| {
            f64::from(*turn == Turn::Flexible) * lot.threads as f64 * lot.demand
        });
        Self {
            layout,
            given: vec![0.0; claims.len()],
            unused: unused.collect(),
            seen: [vec![0; layout.survey.tenants.len()], vec![0; spare_cpus.len()]],
            search: 1,
            visits: 4 * claims.len() + spare_cpus.len(),
            spare_cpus,
        }
    }

    /// Finds up to so many more CPUs for a tenant, at no cost to any other.
    fn serve(&mut self, tenant: usize, cpus: f64) -> f64 {
        let mut found = 0.0;
        while cpus - found > NOTHING && self.seen[0][tenant] != self.search {
            let more = self.find(tenant, cpus - found);
            self.search += u32::from(more > 0.0);
            found += more;
        }
        found
    }

    fn find(&mut self, tenant: usize, cpus: f64) -> f64 {
        let (layout, mut lacking) = (self.layout, cpus);
        self.seen[0][tenant] = self.search;
        for may_displace in [false, true] {
            for &lot in &layout.lots_of[tenant] {
                self.visits += 1;
                let (at, wanted) = (layout.survey.lots[lot].at, lacking.min(self.unused[lot]));
                if may_displace && wanted > NOTHING && self.seen[1][at] != self.search {
                    self.clear(at, wanted);
                }
                let taken = wanted.min(self.spare_cpus[at]);
                if taken > NOTHING {
                    self.spare_cpus[at] -= taken;
                    self.give(lot, taken);
                    lacking -= taken;
                }
                if lacking <= NOTHING {
                    return cpus - lacking;
                }
            }
        }
        cpus - lacking
    }

    /// Frees up to so many of a site's CPUs, by serving its tenants elsewhere.
    fn clear(&mut self, at: usize, cpus: f64) {
        let (layout, mut freed) = (self.layout, 0.0);
        self.seen[1][at] = self.search;
        for &lot in &layout.lots_at[at] {
            self.visits += 1;
            let (tenant, wanted) = (layout.job_of(lot).tenant, self.given[lot].min(cpus - freed));
            if wanted > NOTHING && self.seen[0][tenant] != self.search {
                let moved = self.find(tenant, wanted);
                self.give(lot, -moved);
                freed += moved;
            }
        }
        self.spare_cpus[at] += freed;
    }

    fn give(&mut self, lot: usize, cpus: f64) {
        self.given[lot] += cpus;
        self.unused[lot] -= cpus;
    }
}
