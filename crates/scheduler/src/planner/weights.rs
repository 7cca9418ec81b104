//! The fast lever: the weights that make each node's governor divide its CPUs as planned.

use super::survey::{Cell, Site, Survey};
use std::collections::BTreeMap;
use tidewater_model::{NodeId, TenantId};

/// A tenant that gets all it wants on a node is left room for this much more.
const HEADROOM: f64 = 1.25;
/// A tenant that is asleep can have at least this part of a node when it wakes, and all but this.
const FLOOR: f64 = 0.015;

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
                let wish = cell.rightful.max(HEADROOM * cell.demand).max(FLOOR * site.cpus);
                let wish = wish.min((1.0 - FLOOR) * site.cpus);
                (wish * contested / (site.cpus - wish)).max(wish).max(cell.demand)
            };
            (tenant.id, weight)
        };
        cells.iter().map(weigh).collect()
    };
    survey.sites.iter().map(advise_site).collect()
}

/// Holds a small tenant whose entitlement has just collapsed to what is left of it. Otherwise it
/// would be lent the newcomers' CPUs while they start, and a fraction of a second of those is more
/// than a tenth of its whole next minute.
pub fn ceilings(survey: &Survey) -> BTreeMap<NodeId, Vec<(TenantId, f64)>> {
    let mut ceilings: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for cell in &survey.cells {
        let (tenant, site) = (&survey.tenants[cell.tenant], &survey.sites[cell.site]);
        if tenant.collapsed && !site.draining && !survey.is_large(tenant.entitled) {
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
