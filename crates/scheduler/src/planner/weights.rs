//! The fast lever: the weights that make each node's governor divide its CPUs as planned.

use super::orders::Orders;
use super::survey::{Cell, Site, Standing, Survey};
use std::collections::BTreeMap;
use tidewater_model::{NodeId, TenantId};

/// A tenant that gets all it wants on a node is left room for this much more.
const HEADROOM: f64 = 1.25;
/// A tenant that is asleep can have at least this part of a node when it wakes, and all but this.
const FLOOR: f64 = 0.015;
/// Light tenants have ceilings while jobs that have just begun are due this part of the cluster.
const AN_INFLUX: f64 = 0.25;
/// No ceiling holds threads to less than this part of their tenant's even pace.
const LEAST_PACE: f64 = 0.6;
/// A node is told at once of a ceiling that has come down to this part of itself.
const MUCH_LOWER: f64 = 0.75;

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

/// Holds light tenants to their targets while many jobs are starting, wherever their threads are or
/// are going. They would otherwise be lent the newcomers' CPUs while those load and wait for one
/// another, and a fraction of a second of that is more than a tenth of their whole next minute.
///
/// One that is overdrawn, and sits where weights cannot stop it, is held to its entitlement.
pub fn ceilings(survey: &Survey, orders: &Orders) -> BTreeMap<NodeId, Vec<(TenantId, f64)>> {
    let part = |tenant: &Standing, threads: u64| threads as f64 / tenant.threads.max(1) as f64;
    let young = survey.tenants.iter().map(|it| it.entitled * part(it, it.young_threads));
    let is_influx = young.sum::<f64>() >= AN_INFLUX * survey.cpus;
    let most = |tenant: &Standing| match tenant.overdrawn && tenant.given > tenant.entitled {
        _ if !survey.is_light(tenant) => None,
        _ if is_influx => Some(tenant.target),
        is_glutted => is_glutted.then_some(tenant.entitled),
    };
    let mut ceilings: BTreeMap<_, Vec<(TenantId, f64)>> = BTreeMap::new();
    let present = survey.cells.iter().map(|it| (it.site, it.tenant, it.threads, it.given));
    let expected = orders.all().filter_map(|open| {
        Some((survey.site(open.order.to)?, survey.tenant(open.tenant)?, open.order.threads, 0.0))
    });
    for (site, tenant, threads, given) in present.chain(expected) {
        let (site, tenant) = (&survey.sites[site], &survey.tenants[tenant]);
        if let Some(most) = most(tenant).filter(|_| !site.draining) {
            // A thread that is held far below its job's even pace would keep the others waiting.
            let even = most * part(tenant, threads).min(1.0);
            let cpus = (given * (most / tenant.given).min(1.0)).max(LEAST_PACE * even);
            let listed = ceilings.entry(site.id).or_default();
            if listed.iter().all(|(id, _)| *id != tenant.id) {
                listed.push((tenant.id, cpus));
            }
        }
    }
    ceilings
}

/// Whether any ceiling has come down by enough that the node should be told now.
pub fn are_lower(old: &[(TenantId, f64)], new: &[(TenantId, f64)]) -> bool {
    new.iter().any(|&(tenant, cpus)| {
        old.iter()
            .find(|(other, _)| *other == tenant)
            .is_none_or(|(_, was)| cpus < MUCH_LOWER * was)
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
