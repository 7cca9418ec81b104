//! The fast lever: the weights that make each node's governor divide its CPUs as planned.

use super::orders::Orders;
use super::survey::{Cell, Site, Survey};
use std::collections::BTreeMap;
use tidewater_model::{NodeId, TenantId};

/// A tenant that gets all it wants on a node is left room for this much more.
const HEADROOM: f64 = 1.25;
/// A tenant that is asleep can have at least this part of a node when it wakes, and all but this.
const FLOOR: f64 = 0.015;
/// A new tenant that would get this many times its entitlement is held to it.
const LUCKY: f64 = 1.25;

/// The weights for each site, in CPUs. A tenant that wants more than it is given there weighs what
/// it is given. Any other weighs enough to take its rightful part the moment that it wakes.
pub fn advise(survey: &Survey) -> Vec<Vec<(TenantId, f64)>> {
    let advise_site = |site: &Site| {
        let cells = &survey.cells[site.cells.clone()];
        let is_short = |cell: &Cell| cell.given < 0.97 * cell.demand;
        let contested: f64 = cells.iter().filter(|c| is_short(c)).map(|cell| cell.given).sum();
        let weigh = |cell: &Cell| {
            let tenant = &survey.tenants[cell.tenant];
            let weight = if site.draining {
                tenant.weight
            } else if is_short(cell) {
                cell.given.max(1e-6 * site.cpus)
            } else {
                let wish = (HEADROOM * cell.demand.ceil().min(cell.rightful).max(cell.demand))
                    .max(cell.rightful)
                    .max(FLOOR * site.cpus);
                let wish = wish.min((1.0 - FLOOR) * site.cpus);
                (wish * contested / (site.cpus - wish)).max(wish).max(cell.demand)
            };
            (tenant.id, weight)
        };
        cells.iter().map(weigh).collect()
    };
    survey.sites.iter().map(advise_site).collect()
}

/// Adds weights for small contenders that are on their way to a site. It would otherwise take them
/// for its heaviest until it was next advised.
pub fn expect(survey: &Survey, orders: &Orders, weights: &mut [Vec<(TenantId, f64)>]) {
    for open in orders.all() {
        let Some((to, at)) = survey.site(open.order.to).zip(survey.tenant(open.tenant)) else {
            continue;
        };
        let tenant = &survey.tenants[at];
        let is_small = tenant.contends() && !survey.is_large(tenant.entitled);
        if is_small && weights[to].iter().all(|(id, _)| *id != tenant.id) {
            let part = open.order.threads as f64 / tenant.threads.max(1) as f64;
            weights[to].push((tenant.id, tenant.target * part.min(1.0)));
        }
    }
}

/// Holds a small tenant whose entitlement has just collapsed to what is left of it. Otherwise it
/// would be lent the newcomers' CPUs while they start, and a fraction of a second of those is more
/// than a tenth of its whole next minute. The same goes for one that has just landed on empty nodes.
pub fn ceilings(survey: &Survey) -> BTreeMap<NodeId, Vec<(TenantId, f64)>> {
    let mut ceilings: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for cell in &survey.cells {
        let (tenant, site) = (&survey.tenants[cell.tenant], &survey.sites[cell.site]);
        let is_lucky =
            !tenant.established && tenant.contends() && tenant.given > LUCKY * tenant.entitled;
        if (tenant.collapsed || is_lucky) && !site.draining && !survey.is_large(tenant.entitled) {
            let cpus = cell.given * (tenant.entitled / tenant.given).min(1.0);
            ceilings.entry(site.id).or_default().push((tenant.id, cpus.max(1e-3 * site.cpus)));
        }
    }
    ceilings
}

/// Whether any ceiling has come down by enough that the node should be told now.
pub fn are_lower(old: &[(TenantId, f64)], new: &[(TenantId, f64)]) -> bool {
    new.iter().any(|&(tenant, cpus)| {
        old.iter().find(|(other, _)| *other == tenant).is_none_or(|(_, was)| cpus < 0.9 * was)
    })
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
