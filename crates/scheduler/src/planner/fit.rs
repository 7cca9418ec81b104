//! Divides every node among its tenants so that each tenant's CPUs add up to its target.
//!
//! First each tenant gets one multiplier for the whole cluster, and pulls on each node with that
//! times its demand there (iterative proportional fitting). That runs its threads equally fast
//! wherever they are, but is slow to find answers in which somebody gets all or none of a node.
//! Then each node in turn shifts CPU from its best-served tenants to its worst, until nothing
//! shifts. Where threads are placed so that not every target can be met, tenants that share nodes
//! end up short by the same part, and what is left over is a reason to move.

use super::survey::{Aim, Cell, Standing, Survey};
use crate::{Claim, MaxMin};

const FITTING_ROUNDS: usize = 6;
const MOST_SWEEPS: usize = 100;
/// Bounds the work on a large cluster. Where there are many cells, tenants meet on many nodes, and
/// few sweeps are needed.
const MOST_VISITS: usize = 100_000;
/// The work stops once no tenant's CPUs change by more than this part.
const CLOSE_ENOUGH: f64 = 0.0005;
/// A rigid tenant starts with this much more pull,
const HEAD_START: f64 = 20.0;
/// and is served first until its neighbours are short by this factor.
const PRECEDENCE: f64 = 1.15;

/// Scales a tenant's pull on a node that it is leaving.
const LEAVING: f64 = 0.02;
/// No thread is starved. A cell keeps this part of its node, or this part of what it would have if
/// its tenant's threads all ran equally fast, whichever is less.
pub const FLOOR_OF_NODE: f64 = 0.1;
const FLOOR_OF_EVEN: f64 = 0.3;
/// For threads that others wait for, it is this part of the even pace.
pub const SLOW: f64 = 0.7;
/// While a tenant makes way for another, its threads will soon be elsewhere.
const YIELDING_FLOOR_OF_NODE: f64 = 0.015;
/// One visit changes a cell by this part of itself and this part of its node at most, so that a
/// correction is shared among many nodes and does not all fall on the first.
const STEP_OF_CELL: f64 = 0.25;
const STEP_OF_NODE: f64 = 0.03;

/// Fills in `given`, for each cell and each tenant.
pub fn fit(survey: &mut Survey) {
    find_rightful_parts(survey);
    let light = Vec::from_iter(survey.tenants.iter().map(|tenant| survey.is_light(tenant)));
    for cell in &mut survey.cells {
        let tenant = &survey.tenants[cell.tenant];

        let even = cell.demand * tenant.target / tenant.demand.max(1e-9);
        cell.ceiling = if tenant.is_in_step() { cell.demand.min(even) } else { cell.demand };
        // Nodes that have yet to report are giving it their parts too. What this leaves idle for a
        // moment on every node is no room for a new job.
        if tenant.stirring && survey.aim == Aim::Planning {
            cell.ceiling = cell.ceiling.min(cell.rightful);
        }
        let makes_way = tenant.yielding && (cell.leaving || !light[cell.tenant]);
        let of_node = if makes_way { YIELDING_FLOOR_OF_NODE } else { FLOOR_OF_NODE };
        let of_node = of_node * survey.sites[cell.site].cpus;
        let of_even = if tenant.is_talkative() { SLOW } else { FLOOR_OF_EVEN };
        cell.floor = of_node.min(of_even * even).min(cell.ceiling);
        // Squeezing a tenant that wants little would give it a backlog, and then it would want much.
        if !tenant.contends() {
            cell.floor = cell.floor.max(cell.demand.min(cell.rightful / 2.0).min(cell.ceiling));
        }
    }
    hurry_stragglers(survey);
    let pull = |cell: &Cell| cell.demand * if cell.leaving { LEAVING } else { 1.0 };
    let mut pulls: Vec<f64> = survey.cells.iter().map(pull).collect();
    for tenant in &survey.tenants {
        let total: f64 = tenant.cells.iter().map(|&at| pulls[at]).sum();
        let start = if is_rigid(tenant) { HEAD_START } else { 1.0 };
        for &at in &tenant.cells {
            pulls[at] = (start * tenant.target * pulls[at] / total).max(1e-9);
        }
    }
    for _ in 0..FITTING_ROUNDS {
        divide(survey, &pulls);
        for (cell, pull) in survey.cells.iter().zip(&mut pulls) {
            let tenant = &survey.tenants[cell.tenant];
            if tenant.given > 0.0 {
                *pull *= (tenant.target / tenant.given).clamp(0.1, 10.0);
            }
        }
    }

    let is_contested = |&site: &usize| {
        let cells = survey.cells_at(site);
        cells.len() > 1 && cells.iter().any(|cell| cell.given < cell.ceiling)
    };
    let contested: Vec<usize> = (0..survey.sites.len()).filter(is_contested).collect();
    let mut scratch = Scratch::default();
    let cells: usize = contested.iter().map(|&site| survey.sites[site].cells.len()).sum();
    for _ in 0..(MOST_VISITS / cells.max(1)).clamp(2, MOST_SWEEPS) {
        let before: Vec<f64> = survey.tenants.iter().map(|tenant| tenant.given).collect();
        contested.iter().for_each(|&site| scratch.even_out(survey, site));
        let mut changes = survey.tenants.iter().zip(before);
        if changes.all(|(tenant, before)| (tenant.given - before).abs() <= CLOSE_ENOUGH * before) {
            break;
        }
    }
    look_past_short_jobs(survey);
    hold_lockstep_to_its_slowest(survey);
}

/// If they are all that a tenant has awake, the rest may be waiting for them, and they have its share.
fn hurry_stragglers(survey: &mut Survey) {
    for tenant in &survey.tenants {
        let wish =
            |cell: &Cell| cell.stragglers.min(survey.sites[cell.site].cpus).min(cell.ceiling);
        if tenant.cells.iter().map(|&at| wish(&survey.cells[at])).sum::<f64>() <= tenant.target {
            for &at in &tenant.cells {
                survey.cells[at].floor =
                    survey.cells[at].floor.max((1.0 - FLOOR_OF_NODE) * wish(&survey.cells[at]));
            }
        }
    }
}

fn hold_lockstep_to_its_slowest(survey: &mut Survey) {
    for at in 0..survey.tenants.len() {
        if !survey.tenants[at].is_in_step() {
            continue;
        }
        let busy = || survey.cells_of(at).filter(|cell| cell.demand > 0.0);
        let slowest = busy().map(|cell| cell.given / cell.demand).fold(1.0, f64::min);
        survey.tenants[at].given = slowest * busy().map(|cell| cell.demand).sum::<f64>();
    }
}

/// Fills in `lasting`.
fn look_past_short_jobs(survey: &mut Survey) {
    let passing = Vec::from_iter((0..survey.tenants.len()).map(|at| survey.is_passing(at)));
    for site in &survey.sites {
        let cells = &mut survey.cells[site.cells.clone()];
        let heir = |cell: &Cell| !passing[cell.tenant] && cell.given < cell.demand;
        let freed: f64 = cells.iter().filter(|it| passing[it.tenant]).map(|it| it.given).sum();
        let heirs: f64 = cells.iter().filter(|it| heir(it)).map(|it| it.given).sum();
        for cell in cells {
            cell.lasting = match heir(cell) {
                true => cell.demand.min(cell.given * (1.0 + freed / heirs.max(1e-9))),
                false if passing[cell.tenant] => 0.0,
                false => cell.given,
            };
        }
    }
}

fn find_rightful_parts(survey: &mut Survey) {
    for tenant in &survey.tenants {
        let claim = |cell: &Cell| Claim {
            weight: cell.threads as f64 * if cell.leaving { LEAVING } else { 1.0 },
            demand: survey.sites[cell.site].cpus.min(cell.threads as f64),
        };
        let split = MaxMin::new(
            tenant.potential_target,
            tenant.cells.iter().map(|&at| claim(&survey.cells[at])),
        );
        for &cell in &tenant.cells {
            survey.cells[cell].rightful = split.share(claim(&survey.cells[cell]));
        }
    }
}

/// Whether the tenant cannot make up on one node for what it lacks on another.
fn is_rigid(tenant: &Standing) -> bool {
    !tenant.contends() || tenant.is_in_step()
}

/// Divides each site by weighted max-min.
fn divide(survey: &mut Survey, pulls: &[f64]) {
    survey.tenants.iter_mut().for_each(|tenant| tenant.given = 0.0);
    for site in &survey.sites {
        let (cells, pulls) = (&mut survey.cells[site.cells.clone()], &pulls[site.cells.clone()]);
        // Raise the level until it meets no further demand. This takes a pass or two, and no sort.
        let mut level = 0.0;
        loop {
            let (mut left, mut unmet_pull) = (site.cpus, 0.0);
            for (cell, pull) in cells.iter().zip(pulls) {
                if pull * level >= cell.ceiling {
                    left -= cell.ceiling;
                } else {
                    unmet_pull += pull;
                }
            }
            if unmet_pull == 0.0 || left / unmet_pull <= level {
                break;
            }
            level = left / unmet_pull;
        }
        for (cell, pull) in cells.iter_mut().zip(pulls) {
            cell.given = if pull * level >= cell.ceiling { cell.ceiling } else { pull * level };
            survey.tenants[cell.tenant].given += cell.given;
        }
    }
}

#[derive(Default)]
struct Scratch {
    spans: Vec<Span>,
    /// Each level at which a cell starts or stops rising, and the change in the total's slope.
    knees: Vec<(f64, f64)>,
}

/// What one cell may be given at this visit.
struct Span {
    least: f64,
    most: f64,
    /// What its tenant gets elsewhere, and should get in all.
    elsewhere: f64,
    target: f64,
}

impl Scratch {
    /// Divides one site anew, bringing its tenants towards the same part of their targets.
    fn even_out(&mut self, survey: &mut Survey, site: usize) {
        let site = &survey.sites[site];
        let cells = &mut survey.cells[site.cells.clone()];
        self.spans.clear();
        self.knees.clear();
        let mut left = site.cpus.min(cells.iter().map(|cell| cell.given).sum());
        for cell in &*cells {
            let tenant = &survey.tenants[cell.tenant];
            let step = STEP_OF_CELL * cell.given + STEP_OF_NODE * site.cpus;
            let span = Span {
                least: (cell.given - step).max(cell.floor),
                most: (cell.given + step).min(cell.ceiling),
                elsewhere: tenant.given - cell.given,
                target: tenant.target.max(1e-9) * if is_rigid(tenant) { PRECEDENCE } else { 1.0 },
            };
            left -= span.least;
            self.knees.push(((span.elsewhere + span.least) / span.target, span.target));
            self.knees.push(((span.elsewhere + span.most) / span.target, -span.target));
            self.spans.push(span);
        }
        self.knees.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let (mut level, mut slope) = (0.0, 0.0);
        for &(knee, change) in &self.knees {
            if slope > 0.0 && slope * (knee - level) > left {
                level += left / slope;
                break;
            }
            left -= slope * (knee - level);
            (level, slope) = (knee, slope + change);
        }
        for (cell, span) in cells.iter_mut().zip(&self.spans) {
            cell.given = (level * span.target - span.elsewhere).min(span.most).max(span.least);
            survey.tenants[cell.tenant].given = span.elsewhere + cell.given;
        }
    }
}
