//! The moves that must be made: off nodes that are draining, or are short of memory.

use super::{Layout, least};
use crate::parameters::{DEAD_BAND, TOLERANCE, USABLE_MEMORY, WIDTH};
use crate::planner::retreat::FAN_OUT;
use crate::planner::survey::Survey;
use tidewater_model::TenantId;

const SHORT: &str = "the node is short of memory";
/// Threads whose dues differ by no more than this are evicted by their sizes.
const SLIGHT_CPUS: f64 = TOLERANCE / 10.0;

pub fn drain(layout: &mut Layout) {
    for site in layout.sites() {
        if !layout.survey.sites[site].draining {
            continue;
        }
        // The largest have the fewest places to go.
        let mut lots = Vec::from_iter(layout.staying(site));
        lots.sort_by(|&a, &b| layout.each[b].bytes.total_cmp(&layout.each[a].bytes));
        for lot in lots {
            let batch = layout.survey.lots[lot].threads.div_ceil(2 * FAN_OUT as u64);
            // A thread that waits for memory which no node has must leave too.
            for fullness in [USABLE_MEMORY, 1.0, f64::INFINITY] {
                while let Some((to, room)) = refuge(layout, lot, fullness) {
                    layout.send(lot, to, room.min(batch), "the node is draining");
                }
            }
        }
    }
}

pub fn make_room(layout: &mut Layout) {
    for site in layout.sites() {
        // Threads that have left may still have pages there, and nobody need move for those.
        let it = &layout.survey.sites[site];
        let doubtful = it.freed_bytes.min(it.other_bytes) / it.memory_bytes;
        if layout.fullness(site) - doubtful > USABLE_MEMORY.midpoint(1.0) {
            evict(layout, site, USABLE_MEMORY);
            evict(layout, site, 1.0);
            displace(layout, site);
        }
    }
}

impl Layout {
    /// The part of a site's memory that other tenants than a lot's are [expected](crate::planner::freed) to take again.
    pub(super) fn expected_part(&self, index: usize, at: usize) -> f64 {
        let (site, tenants) = (&self.survey.sites[at], &self.survey.tenants);
        let tenant_of = |lot: usize| tenants[self.job_of(lot).tenant].id;
        let missing_bytes = |&(tenant, all_bytes): &(TenantId, f64)| {
            let lots = self.lots_at[at].iter().filter(|&&lot| tenant_of(lot) == tenant);
            let bytes = |&lot: &usize| self.each[lot].bytes * self.survey.lots[lot].threads as f64;
            (all_bytes - lots.map(bytes).sum::<f64>()).max(0.0)
        };
        let others = site.expected_bytes.iter().filter(|it| it.0 != tenant_of(index));
        others.map(missing_bytes).sum::<f64>() / site.memory_bytes
    }

    /// The memory on a site that other tenants would lose by suspension if this one needed it. It is none
    /// while the cluster has room for moves, which are cheaper.
    pub(super) fn reclaimable_bytes(&self, tenant: usize, at: usize) -> f64 {
        let Some(own) = self.bytes_per_weight.get(tenant) else { return 0.0 };
        let has_more =
            |&lot: &usize| self.bytes_per_weight[self.job_of(lot).tenant] > (1.0 + DEAD_BAND) * own;
        let lots = self.staying(at).filter(has_more).map(|lot| &self.survey.lots[lot]);
        lots.map(|lot| lot.bytes * lot.threads as f64).sum()
    }
}

/// Each tenant's memory over its weight, or nothing unless the cluster is nearly full.
pub fn bytes_per_weight(survey: &Survey) -> Vec<f64> {
    let mut bytes = vec![0.0; survey.tenants.len()];
    survey.jobs.iter().for_each(|job| bytes[job.tenant] += job.bytes);
    let open = survey.sites.iter().filter(|site| !site.draining);
    let room_bytes: f64 = open.map(|site| site.memory_bytes).sum();
    if bytes.iter().sum::<f64>() < (USABLE_MEMORY - TOLERANCE) * room_bytes {
        return Vec::new();
    }
    bytes.iter().zip(&survey.tenants).map(|(bytes, tenant)| bytes / tenant.weight).collect()
}

/// The best site for some of a lot's threads that they leave no fuller than this, and how many fit.
fn refuge(layout: &Layout, index: usize, fullness: f64) -> Option<(usize, u64)> {
    let lot = Some(&layout.survey.lots[index]).filter(|lot| lot.threads > 0)?;
    let key = |to: usize| {
        let is_too_small = layout.each[index].bytes > layout.survey.sites[to].memory_bytes;
        layout.crowding(lot, &layout.each[index], to, 1.0)
            + layout.distance(lot, to)
            + 1e6 * f64::from(is_too_small)
    };
    let room = |to: usize| layout.room_up_to(index, to, fullness);
    let to = least(layout.sites().filter(|&to| to != lot.at && room(to) > 0), key, |_| true)?;
    Some((to, room(to)))
}

/// A node that only seems full, as it does while threads arrive, is no reason to overrule a user. Nor are
/// threads whose leaving would free next to nothing.
fn evictable(layout: &Layout, site: usize) -> Vec<usize> {
    let must = layout.survey.sites[site].is_cramped && layout.fullness(site) > 1.0;
    let least_bytes = TOLERANCE / 10.0 * layout.survey.sites[site].memory_bytes;
    let helps =
        |lot: usize| layout.each[lot].bytes * layout.survey.lots[lot].threads as f64 >= least_bytes;
    layout.staying(site).filter(|&lot| (must && helps(lot)) || layout.may_move(lot)).collect()
}

/// Moves threads to where they fit, until the site is no fuller than this.
fn evict(layout: &mut Layout, site: usize, fullness: f64) {
    loop {
        let excess_bytes =
            layout.loads[site].bytes - fullness * layout.survey.sites[site].memory_bytes;
        if excess_bytes <= 0.0 {
            return;
        }
        // The memory beside the cores is for the threads that are due most of them. Among equals, the
        // fewest bytes cross the link for each that is gained. Threads that must leave anyway are free.
        let price = |index: usize| {
            let (lot, job) = (&layout.survey.lots[index], layout.job_of(index));
            let demand = if job.young { 1.0 } else { lot.demand };
            let due_cpus = demand * layout.survey.tenants[job.tenant].pace();
            let waste = lot.moving_bytes() / layout.each[index].bytes.min(excess_bytes).max(1.0);
            f64::from(layout.is_at_home(job.tenant, site)) * (due_cpus / SLIGHT_CPUS + waste)
        };
        let free_bytes =
            |at: usize| fullness * layout.survey.sites[at].memory_bytes - layout.loads[at].bytes;
        let sizes = 1.0..=layout.sites().map(free_bytes).fold(0.0, f64::max);
        let fits = |lot: usize| {
            sizes.contains(&layout.each[lot].bytes)
                && layout.reclaimable_bytes(layout.job_of(lot).tenant, site) < excess_bytes
                && refuge(layout, lot, fullness)
                    .is_some_and(|(to, _)| !is_hasty(layout, lot, to, free_bytes(to)))
        };
        let Some(lot) = least(evictable(layout, site), price, fits) else { return };
        let (to, room) = refuge(layout, lot, fullness).expect("it fits");
        let enough = (excess_bytes / layout.each[lot].bytes).ceil() as u64;
        let batch = layout.surveyed.get(lot).map_or(1, |it| it.div_ceil(FAN_OUT as u64));
        layout.send(lot, to, enough.min(room).min(batch), SHORT);
    }
}

/// Whether a coupled job's rank would take room that a new job is about to ask for. That job's threads there will
/// probably be as large as they are here. The move would then gain nothing, and there would be no room to undo it.
fn is_hasty(layout: &Layout, index: usize, to: usize, free_bytes: f64) -> bool {
    let lots = &layout.survey.lots;
    let growth_bytes = |there: usize| {
        let here = layout.staying(lots[index].at).filter(|&it| lots[it].job == lots[there].job);
        let more = here.map(|it| layout.each[it].bytes - layout.each[there].bytes);
        lots[there].threads as f64 * more.fold(0.0, f64::max)
    };
    let job = layout.job_of(index);
    let new = layout.staying(to).filter(|&it| layout.job_of(it).young);
    job.is_paced()
        && !job.young
        && layout.each[index].bytes + new.map(growth_bytes).sum::<f64>() > free_bytes
}

/// Sends a waiting thread that fits nowhere to a node where room can be made for it, by later plans,
/// unless it is on such a node already.
fn displace(layout: &mut Layout, site: usize) {
    for index in evictable(layout, site) {
        let (lot, needed_bytes) = (&layout.survey.lots[index], layout.each[index].bytes);
        if lot.wanted_bytes == 0.0 || layout.fullness(site) <= 1.0 {
            continue;
        }
        let sites = &layout.survey.sites;
        let free_bytes = |at: usize| {
            let freed_bytes = if at == site { needed_bytes } else { 0.0 };
            let free_bytes = sites[at].memory_bytes - layout.loads[at].bytes + freed_bytes;
            if sites[at].is_closed() { 0.0 } else { free_bytes.max(0.0) }
        };
        // Memory that is on its way out counts, though `evict` must wait until it is free.
        let can_be_cleared = |to: usize| {
            let elsewhere = layout.sites().filter(|&at| at != to).map(free_bytes);
            let largest_bytes = elsewhere.clone().fold(0.0, f64::max);
            let smaller = layout.staying(to).filter(|&other| {
                layout.each[other].bytes <= largest_bytes.min((1.0 - TOLERANCE) * needed_bytes)
            });
            let bytes = |it: usize| layout.each[it].bytes * layout.survey.lots[it].threads as f64;
            free_bytes(to) + smaller.map(bytes).sum::<f64>().min(elsewhere.sum()) >= needed_bytes
        };
        let could_hold = |&to: &usize| {
            to != site && sites[to].memory_bytes >= needed_bytes && layout.room(lot, to) > 0
        };
        let has_outgrown = needed_bytes > sites[site].memory_bytes;
        if !has_outgrown && can_be_cleared(site) {
            continue;
        }
        let mut roomiest = Vec::from_iter(layout.sites().filter(could_hold));
        roomiest.sort_by(|&a, &b| free_bytes(b).total_cmp(&free_bytes(a)));
        let clearable = roomiest.iter().take(WIDTH).find(|&&to| can_be_cleared(to));
        if let Some(&to) = clearable.or(roomiest.first().filter(|_| has_outgrown)) {
            layout.send(index, to, 1, SHORT);
        }
    }
}
