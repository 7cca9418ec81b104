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
const BORROWER_FIRST: f64 = 0.06;
/// An owner must be able to keep this part of its share, whichever small jobs end first.
const OWNER_KEEPS: f64 = 0.95;

/// What one contender has to lend from.
struct Lender {
    /// What weights could give it: its own CPUs, and those of contenders on the nodes it shares.
    reach: f64,
    /// Its target once the new job has come.
    due: f64,
    leaning: f64,
    /// The least reach that it can safely be left with.
    least: f64,
}

/// `None` if there is idle CPU for the threads, or nobody who can lend them enough in one place.
pub fn choose(survey: &Survey, books: &Books, new: Newcomers) -> Option<usize> {
    let newcomer = &survey.tenants[new.tenant];
    let wanted = new.threads as f64 * newcomer.thread_cpus;
    let demand = newcomer.demand + new.threads as f64;
    let entitlements = survey.entitlements_if(new.tenant, demand);
    if wanted > survey.machine_cpus.max(newcomer.thread_cpus)
        || entitlements[new.tenant] < newcomer.usable_cpus(demand)
    {
        return None;
    }
    let lenders = lenders(survey, books, &entitlements);
    let turns = turns(
        survey,
        books,
        books.tenants[&newcomer.id].is_fleeting,
        survey.is_large(entitlements[new.tenant]),
    );
    let any_lockstep = survey.tenants.iter().any(Standing::is_in_step);
    let squeeze = SQUEEZE * newcomer.thread_cpus;

    let mut best = None;
    for (at, site) in survey.sites.iter().enumerate() {
        if !site.accepts(new.need) || site.free_bytes < new.threads * new.thread_bytes {
            continue;
        }
        let lacking = wanted - survey.idle_cpus(at);
        if lacking <= squeeze {
            return None;
        }
        let cells = survey.cells_at(at).iter().filter(|cell| cell.tenant != new.tenant);
        let lending = cells.filter_map(|cell| Some((cell, lenders[cell.tenant].as_ref()?)));
        let lent: f64 = lending.clone().map(|(cell, _)| cell.given).sum();
        let enough = lent >= lacking - squeeze;
        if lent <= 0.0 || !(enough || any_lockstep) {
            continue;
        }
        let (mut worst, mut safe) = (f64::INFINITY, true);
        for (cell, lender) in lending {
            let is_large = survey.is_large(lender.due);
            let lost = if is_large { lacking } else { lacking * cell.given / lent };
            // Judged after the whole loss, the largest tenant would always seem to bear it best.
            worst = worst.min(lender.leaning + (lender.reach - lost / 2.0) / lender.due);
            safe &= lender.reach - lost >= lender.least;
        }
        // Threads grow, and a tenth of the memory leaves them room to.
        let roomy = site.spare_bytes() >= site.memory_bytes / 10;
        let rank = (roomy, safe, enough, (worst / GRAIN).round() as i64, Reverse(turns[at]));
        best = best.max(Some((rank, at)));
    }
    best.map(|(_, site)| site)
}

fn lenders(survey: &Survey, books: &Books, entitlements: &[f64]) -> Vec<Option<Lender>> {
    let contends = |cell: &&Cell| survey.tenants[cell.tenant].contends();
    let contended: f64 =
        survey.tenants.iter().filter(|it| it.contends()).map(|it| it.entitled).sum();
    let passing = |cells: &[Cell]| -> f64 {
        cells.iter().filter(|cell| survey.is_passing(cell.tenant)).map(|cell| cell.given).sum()
    };
    let all_passing = passing(&survey.cells);
    let is_handover = books.anyone_is_shrunk();
    let lender = |at: usize, tenant: &Standing| {
        let most = |cell: &Cell| {
            let rivals = survey.cells_at(cell.site).iter().filter(contends);
            let all: f64 = rivals.map(|it| it.given).sum();
            if cell.leaving { cell.given } else { all.min(cell.ceiling).max(cell.given) }
        };
        let is_shrunk = books.tenants[&tenant.id].patience.is_shrunk();
        let least = if tenant.is_in_step() {
            // One slow node would hold up all the others.
            f64::INFINITY
        } else if is_handover && !is_shrunk && survey.is_large(tenant.entitled) {
            let beside: f64 = survey.cells_of(at).map(|it| passing(survey.cells_at(it.site))).sum();
            OWNER_KEEPS * (entitlements[at] + (all_passing - beside) * tenant.entitled / contended)
        } else {
            f64::NEG_INFINITY
        };
        Lender {
            reach: survey.cells_of(at).map(most).sum(),
            due: entitlements[at] * tenant.target / tenant.entitled,
            leaning: if is_shrunk { BORROWER_FIRST } else { 0.0 },
            least,
        }
    };
    let tenants = survey.tenants.iter().enumerate();
    tenants.map(|(at, tenant)| tenant.contends().then(|| lender(at, tenant))).collect()
}

/// Breaks ties between sites. A job that will last goes where a borrower would leave first, so as not
/// to take its last machines. A fleeting one goes where it would stay, out of a spike's way.
/// A large tenant's may be part of a spike, and so follows the order of a shrink that comes now.
fn turns(survey: &Survey, books: &Books, is_fleeting: bool, is_large: bool) -> Vec<usize> {
    let mut turns = vec![usize::MAX; survey.sites.len()];
    for at in (0..survey.tenants.len()).filter(|&at| survey.tenants[at].contends()) {
        let mut cells = vacating(survey, books, at, is_fleeting || is_large);
        if is_fleeting {
            cells.reverse();
        }
        for (turn, cell) in cells.into_iter().enumerate() {
            let site = survey.cells[cell].site;
            turns[site] = turns[site].min(turn);
        }
    }
    turns
}
