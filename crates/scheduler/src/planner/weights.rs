//! The fast lever: weights for each node, such that every tenant's CPUs add up to its target.
//!
//! Each tenant has one multiplier for the whole cluster. Its weight on a node is that times its
//! demand there, so its threads run equally fast wherever that can be had. The multipliers are
//! found by predicting what every governor would do and adjusting, as in iterative proportional
//! fitting. Where threads are placed so that not every target can be met, tenants that share nodes
//! end up short by the same part, and what is left over is a reason to move.

use super::survey::{Cell, Survey};
use crate::{Claim, MaxMin};
use tidewater_model::TenantId;

const MOST_ROUNDS: usize = 48;
/// Fitting stops once no tenant's error would change by more than this part.
const CLOSE_ENOUGH: f64 = 0.003;
/// A multiplier may grow by a factor of e for each `1 / STIFFNESS` that its tenant is short. This
/// keeps multipliers finite when targets cannot be met.
const STIFFNESS: f64 = 300.0;
/// The head start, as a logarithm, of a tenant that is entitled to all that it wants.
const HEAD_START: f64 = 3.0;
/// Scales a tenant's weight on a node that it is leaving.
const LEAVING: f64 = 0.02;
/// A tenant that gets all it wants on a node is left room for this much more.
const HEADROOM: f64 = 1.25;
/// No thread is starved: it keeps this part of the node, or of an even spread of its tenant's
/// share over ten times as many threads, whichever is less.
const FLOOR: f64 = 0.015;

/// One tenant's multiplier, as a logarithm, with a stride that grows while the error keeps its sign.
#[derive(Clone, Copy)]
struct Dial {
    log: f64,
    stride: f64,
    error: f64,
}

/// Fills in `given`, for each cell and each tenant.
pub fn fit(survey: &mut Survey) {
    let pull = |cell: &Cell| cell.demand * if cell.leaving { LEAVING } else { 1.0 };
    let mut pulls: Vec<f64> = survey.cells.iter().map(pull).collect();
    for tenant in &survey.tenants {
        let total: f64 = tenant.cells.iter().map(|&at| pulls[at]).sum();
        let start = if tenant.contends() { 1.0 } else { HEAD_START.exp() };
        for &at in &tenant.cells {
            pulls[at] = (start * tenant.target * pulls[at] / total).max(1e-9);
        }
    }
    let mut dials = vec![Dial { log: 0.0, stride: 1.0, error: 0.0 }; survey.tenants.len()];
    let mut best = (f64::INFINITY, dials.clone());
    for _ in 0..MOST_ROUNDS {
        predict(survey, &pulls, &dials);
        let errors: Vec<f64> = survey
            .tenants
            .iter()
            .zip(&dials)
            .map(|(tenant, dial)| {
                let short = (tenant.target / tenant.given).ln();
                if short.is_finite() { short.clamp(-1.0, 1.0) - dial.log / STIFFNESS } else { 0.0 }
            })
            .collect();
        if errors.iter().all(|error| error.abs() < CLOSE_ENOUGH) {
            return;
        }
        let badness = errors.iter().map(|error| error * error).sum();
        if badness < best.0 {
            best = (badness, dials.clone());
        }
        dials.iter_mut().zip(errors).for_each(|(dial, error)| dial.turn(error));
    }
    predict(survey, &pulls, &best.1);
}

impl Dial {
    fn turn(&mut self, error: f64) {
        let factor = if error * self.error >= 0.0 { 1.4 } else { 0.4 };
        self.stride = (self.stride * factor).clamp(0.5, STIFFNESS / 2.0);
        self.log += (self.stride * error).clamp(-1.5, 1.5);
        self.error = error;
    }
}

/// Works out what each governor would give each tenant.
fn predict(survey: &mut Survey, pulls: &[f64], dials: &[Dial]) {
    let multipliers: Vec<f64> = dials.iter().map(|dial| dial.log.exp()).collect();
    survey.tenants.iter_mut().for_each(|tenant| tenant.given = 0.0);
    for site in &survey.sites {
        let (cells, pulls) = (&mut survey.cells[site.cells.clone()], &pulls[site.cells.clone()]);
        // Raise the level until it meets no further demand. This takes a pass or two, and no sort.
        let mut level = 0.0;
        loop {
            let (mut left, mut unmet_weight) = (site.cpus, 0.0);
            for (cell, pull) in cells.iter().zip(pulls) {
                let weight = pull * multipliers[cell.tenant];
                if weight * level >= cell.demand {
                    left -= cell.demand;
                } else {
                    unmet_weight += weight;
                }
            }
            let next = left / unmet_weight;
            if unmet_weight == 0.0 || next <= level {
                break;
            }
            level = next;
        }
        for (cell, pull) in cells.iter_mut().zip(pulls) {
            cell.given = cell.demand.min(pull * multipliers[cell.tenant] * level);
            survey.tenants[cell.tenant].given += cell.given;
        }
    }
}

/// The weights for each site, in CPUs. A tenant that wants more than it is given there weighs what
/// it is given. Any other weighs enough to take its rightful part the moment that it wakes.
pub fn advise(survey: &Survey) -> Vec<Vec<(TenantId, f64)>> {
    let rightful = rightful_parts(survey);
    let advise_site = |site: &super::survey::Site| {
        let cells = &survey.cells[site.cells.clone()];
        let is_short = |cell: &Cell| cell.given < 0.97 * cell.demand;
        let contested: f64 = cells.iter().filter(|c| is_short(c)).map(|cell| cell.given).sum();
        let weigh = |(cell, &rightful): (&Cell, &f64)| {
            let tenant = &survey.tenants[cell.tenant];
            let weight = if site.draining {
                tenant.weight
            } else if is_short(cell) {
                let spread = tenant.potential / tenant.cells.len() as f64;
                cell.given.max((FLOOR * site.cpus).min(spread / 10.0))
            } else {
                let wish = rightful.max(HEADROOM * cell.demand).max(FLOOR * site.cpus);
                let wish = wish.min((1.0 - FLOOR) * site.cpus);
                (wish * contested / (site.cpus - wish)).max(wish).max(cell.demand)
            };
            (tenant.id, weight)
        };
        cells.iter().zip(&rightful[site.cells.clone()]).map(weigh).collect()
    };
    survey.sites.iter().map(advise_site).collect()
}

/// For each cell, its part of what its tenant would be entitled to if all its threads woke.
fn rightful_parts(survey: &Survey) -> Vec<f64> {
    let mut parts = vec![0.0; survey.cells.len()];
    for (at, tenant) in survey.tenants.iter().enumerate() {
        let claim = |cell: &Cell| Claim {
            weight: cell.threads as f64 * if cell.leaving { LEAVING } else { 1.0 },
            demand: survey.sites[cell.site].cpus.min(cell.threads as f64),
        };
        let split = MaxMin::new(tenant.potential, survey.cells_of(at).map(claim));
        for &cell in &tenant.cells {
            parts[cell] = split.share(claim(&survey.cells[cell]));
        }
    }
    parts
}

/// Whether a governor with the old weights would be far enough out that it should be told now.
pub fn differ(old: &[(TenantId, f64)], new: &[(TenantId, f64)]) -> bool {
    let total = |weights: &[(TenantId, f64)]| weights.iter().map(|(_, w)| w).sum::<f64>();
    let (old_total, new_total) = (total(old), total(new));
    let changed = |&(tenant, weight): &(TenantId, f64)| {
        let before = old.iter().find(|(other, _)| *other == tenant);
        before.is_none_or(|(_, before)| (before / old_total - weight / new_total).abs() > 0.2)
    };
    new.len() > 1 && new.iter().any(changed)
}
