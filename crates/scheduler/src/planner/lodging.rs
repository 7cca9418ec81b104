//! Chooses whose CPU a small job takes, when it is due all that it wants and none is idle.
//!
//! Such a job takes a whole CPU from the contenders on one node, while each contender's entitlement
//! falls by only its part of that. Weights cannot always mend the difference, since an owner and a
//! borrower may have no node in common. So each job goes to those who will then be the least short.

use super::books::Books;
use super::placement::Newcomers;
use super::room::{SQUEEZE, vacating};
use super::survey::{Cell, Standing, Survey};
use std::cmp::Reverse;

/// Lenders left within this part of one another are served alike.
const GRAIN: f64 = 0.005;

/// A shrunk borrower lends until it is this much shorter than the owner, who keeps the slack.
const BORROWER_FIRST: f64 = 0.1;

/// `None` if there is idle CPU for the threads, or nobody who can lend them enough in one place.
pub fn choose(survey: &Survey, books: &Books, new: Newcomers) -> Option<usize> {
    let thread_cpus = survey.tenants[new.tenant].thread_cpus;
    let wanted = new.threads as f64 * thread_cpus;
    let demand = survey.tenants[new.tenant].demand + new.threads as f64;
    let entitlements = survey.entitlements_if(new.tenant, demand);
    if wanted > survey.machine_cpus.max(thread_cpus)
        || entitlements[new.tenant] < survey.tenants[new.tenant].usable_cpus(demand)
    {
        return None;
    }
    let lends = |cell: &&Cell| cell.tenant != new.tenant && survey.tenants[cell.tenant].contends();
    let within_reach = Vec::from_iter((0..survey.tenants.len()).map(|at| within_reach(survey, at)));
    // The part of its due that a tenant could have, halfway to losing these CPUs in this cell.
    // Judged after the whole loss, a large tenant would always seem to bear it best.
    let part_left = |cell: &Cell, lost: f64| {
        let tenant = &survey.tenants[cell.tenant];
        let due = entitlements[cell.tenant] * tenant.target / tenant.entitled;
        let leaning =
            if books.tenants[&tenant.id].patience.is_shrunk() { BORROWER_FIRST } else { 0.0 };
        leaning + (within_reach[cell.tenant] - lost / 2.0) / due
    };
    // A job that will last goes where a borrower would leave first, so as not to take its last
    // machines from it. A short one goes where it would stay, so as not to be in a spike's way.
    let is_fleeting = books.tenants[&survey.tenants[new.tenant].id].is_fleeting;
    let mut turns = vec![usize::MAX; survey.sites.len()];
    for at in (0..survey.tenants.len()).filter(|&at| survey.tenants[at].contends()) {
        let mut cells = vacating(survey, books, at, is_fleeting);
        if is_fleeting {
            cells.reverse();
        }
        for (turn, cell) in cells.into_iter().enumerate() {
            let site = survey.cells[cell].site;
            turns[site] = turns[site].min(turn);
        }
    }

    let any_lockstep = survey.tenants.iter().any(Standing::is_in_step);
    let mut best = None;
    for (at, site) in survey.sites.iter().enumerate() {
        if !site.accepts(new.need) || site.free_bytes < new.threads * new.thread_bytes {
            continue;
        }
        let lacking = wanted - survey.idle_cpus(at);
        if lacking <= SQUEEZE * thread_cpus {
            return None;
        }
        let lenders = || survey.cells_at(at).iter().filter(lends);
        let lent: f64 = lenders().map(|cell| cell.given).sum();
        let enough = lent >= lacking - SQUEEZE * thread_cpus;
        if lent > 0.0 && (enough || any_lockstep) {
            let left = lenders().map(|cell| {
                part_left(
                    cell,
                    if survey.is_large(survey.tenants[cell.tenant].entitled) {
                        lacking
                    } else {
                        lacking * cell.given / lent
                    },
                )
            });
            let worst = left.fold(f64::INFINITY, f64::min);
            // Threads grow, and a tenth of the memory leaves them room to.
            let roomy = site.spare_bytes() >= site.memory_bytes / 10;
            // One slow node would hold up all of a job in lockstep.
            let spares_lockstep = lenders().all(|cell| !survey.tenants[cell.tenant].is_in_step());
            best = best.max(Some((
                roomy,
                spares_lockstep,
                enough,
                (worst / GRAIN).round() as i64,
                Reverse(turns[at]),
                at,
            )));
        }
    }
    best.map(|(.., site)| site)
}

/// What weights could give a tenant: its own CPUs, and those of contenders on the nodes it shares.
fn within_reach(survey: &Survey, tenant: usize) -> f64 {
    let most = |cell: &Cell| {
        let rivals =
            survey.cells_at(cell.site).iter().filter(|it| survey.tenants[it.tenant].contends());
        rivals.map(|it| it.given).sum::<f64>().min(cell.ceiling).max(cell.given)
    };
    survey.cells_of(tenant).map(|cell| if cell.leaving { cell.given } else { most(cell) }).sum()
}
