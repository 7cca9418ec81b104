//! The order in which a tenant gives up machines, and where its threads would then go.
//!
//! ```text
//!  kept longest                       given up first
//!  │ 0  1  2  3  4  5 │ 6  7  8  9  10  11 │
//!  │      the core    │ each retreats to   │
//!  │                  │ a few of the core  │
//! ```
//!
//! Nobody knows how far a tenant will have to shrink. The core is what it would keep if its
//! greatest rival wanted everything, but from a third to a half of its machines. That is right for
//! any lesser shrink too, and degrades gently beyond. Replicas are placed by this map and are costly
//! to place again, so the order never changes but by machines coming and going.

use super::books::Books;
use super::survey::{Cell, Standing, Survey};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::lanes;

/// The most nodes that one node's threads are spread over.
pub const FAN_OUT: usize = 6;
/// How long a tenant that has shrunk keeps its checkpoints on the machines that it left.
const WAY_BACK_KEPT: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct Retreat {
    /// Machines, the one to keep longest first.
    order: Vec<u32>,
    core_len: usize,
    /// The nodes that `map` was drawn for.
    nodes: Vec<NodeId>,
    map: BTreeMap<NodeId, Vec<(NodeId, f64)>>,
    /// While shrunk, the map is not redrawn, and the core's nodes are given no new destinations.
    frozen_until: Duration,
}

/// The part of one machine that a tenant has threads on.
#[derive(Debug, Default)]
pub struct Holding {
    pub machine: u32,
    pub rack: u32,
    pub cells: Vec<usize>,
    pub cpus: f64,
    pub given: f64,
    pub bytes: u64,
    /// The bytes that its links could carry in the time that it would take to empty.
    burden: u64,
    pub leaving: bool,
    pub pinned: bool,
}

impl Retreat {
    pub fn of(&self, node: NodeId) -> Vec<(NodeId, f64)> {
        self.map.get(&node).cloned().unwrap_or_default()
    }

    /// Keeps the checkpoints of threads that are about to retreat where they are, for the way back.
    pub fn freeze(&mut self, now: Duration, survey: &Survey) {
        self.frozen_until = now + WAY_BACK_KEPT;
        let core = &self.order[..self.core_len];
        let in_core = |at: usize| core.contains(&survey.sites[at].machine);
        self.map.retain(|&node, _| !survey.site(node).is_some_and(in_core));
        self.nodes.clear();
    }

    pub fn is_frozen(&self, now: Duration) -> bool {
        now < self.frozen_until
    }

    pub fn thaw(&mut self) {
        self.frozen_until = Duration::ZERO;
    }

    /// The tenant's machines, the one to keep longest first. The fixed order holds unless
    /// `by_cost`, which is for when no checkpoint is at stake: then the lightest go first.
    pub fn holdings(&self, survey: &Survey, tenant: usize, by_cost: bool) -> Vec<Holding> {
        let mut left = holdings(survey, tenant);
        let mut ordered: Vec<_> = self.order.iter().filter_map(|m| left.remove(m)).collect();
        ordered.extend(left.into_values());
        if by_cost {
            ordered.sort_by(|a, b| b.cpus.total_cmp(&a.cpus).then(b.burden.cmp(&a.burden)));
            ordered = striped(ordered);
        }
        ordered
    }

    fn redraw(&mut self, survey: &Survey, tenant: usize, warmth: &BTreeMap<u32, u64>) {
        let mut new = holdings(survey, tenant);
        self.order.retain(|machine| new.remove(machine).is_some());
        // After a failover, where the checkpoints already lie shows what the order was.
        let mut new: Vec<Holding> = new.into_values().collect();
        new.sort_by_key(|held| {
            let own = (4.0 * held.given / held.cpus).round() as u32;
            Reverse((warmth.get(&held.machine), own, held.cpus.to_bits()))
        });
        self.order.extend(striped(new).iter().map(|held| held.machine));
        let all = self.order.len();
        if !((all / 3).max(1)..=all.div_ceil(2)).contains(&self.core_len) {
            self.core_len = foreseen_machines(survey, tenant).max(all.div_ceil(3)).min(all / 2);
        }

        let sites_of = |machines: &[Holding]| -> Vec<usize> {
            machines.iter().flat_map(|held| &held.cells).map(|&at| survey.cells[at].site).collect()
        };
        let machines = self.holdings(survey, tenant, false);
        self.map.clear();
        // The core's outer half retreats to its inner half in turn, in case the shrink is deeper.
        // The inner half never does, but copies that it left outside the core would draw its threads
        // there when the tenant grew back, in the place of those that had come from there.
        let (half, quarter) = (self.core_len, self.core_len / 2);
        for (from, to) in [
            (half..machines.len(), 0..half),
            (quarter..half, 0..quarter),
            (0..quarter, quarter..half),
        ] {
            self.aim(survey, &sites_of(&machines[from]), &sites_of(&machines[to]));
        }
    }

    /// Deals the sources round the destinations, within each rack that has both.
    fn aim(&mut self, survey: &Survey, sources: &[usize], destinations: &[usize]) {
        let mut racks: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
        for &site in destinations {
            racks.entry(survey.sites[site].rack).or_default().push(site);
        }
        let mut dealt: BTreeMap<Option<u32>, usize> = BTreeMap::new();
        for source in sources.iter().map(|&site| &survey.sites[site]) {
            let near = racks.get(&source.rack);
            let pool = near.map_or(destinations, Vec::as_slice);
            let next = dealt.entry(near.map(|_| source.rack)).or_default();
            let count = pool.len().min(FAN_OUT);
            let chosen = (*next..*next + count).map(|nth| &survey.sites[pool[nth % pool.len()]]);
            let cpus: f64 = chosen.clone().map(|site| site.cpus).sum();
            self.map.insert(source.id, chosen.map(|site| (site.id, site.cpus / cpus)).collect());
            // A node's largest thread goes to the first that is named, so that must differ.
            *next += count + usize::from(pool.len() == count);
        }
    }
}

/// Redraws the map of each tenant whose nodes have changed and whose threads are at rest.
pub fn update(now: Duration, survey: &Survey, books: &mut Books, at_rest: impl Fn(usize) -> bool) {
    for (at, tenant) in survey.tenants.iter().enumerate() {
        let usable = |cell: &Cell| Some(&survey.sites[cell.site]).filter(|site| !site.draining);
        let nodes: Vec<NodeId> = survey.cells_of(at).filter_map(usable).map(|s| s.id).collect();
        let retreat = &books.tenants[&tenant.id].retreat;
        let frozen = retreat.is_frozen(now) && tenant.threads > 0;
        if frozen || retreat.nodes == nodes || !at_rest(at) {
            continue;
        }
        let mut warmth = BTreeMap::new();
        let loads = nodes.iter().flat_map(|node| &books.nodes[node].loads);
        for (_, load) in loads.filter(|(job, _)| books.jobs[job].tenant == tenant.id) {
            for (holder, threads) in &load.reported.warm {
                if let Some(holder) = books.nodes.get(holder) {
                    *warmth.entry(holder.machine).or_default() += threads;
                }
            }
        }
        if let Some(book) = books.tenants.get_mut(&tenant.id) {
            book.retreat.thaw();
            book.retreat.nodes = nodes;
            book.retreat.redraw(survey, at, &warmth);
        }
    }
}

/// The machines that the tenant would fill if the rival with the most to claim claimed it all.
fn foreseen_machines(survey: &Survey, tenant: usize) -> usize {
    let unclaimed = |other: &Standing| other.potential.min(other.quota) - other.entitled;
    let rivals = survey.tenants.iter().enumerate().filter(|&(at, _)| at != tenant);
    let rival = rivals.max_by(|(_, a), (_, b)| unclaimed(a).total_cmp(&unclaimed(b)));
    rival.map_or(usize::MAX, |(at, rival)| {
        let cpus = survey.entitlements_if(at, rival.quota.min(survey.cpus))[tenant];
        (cpus / survey.machine_cpus) as usize
    })
}

/// Whether most of the tenant's threads have a checkpoint on another node.
pub fn is_warm(survey: &Survey, tenant: usize) -> bool {
    2 * survey.cells_of(tenant).map(|cell| cell.warm).sum::<u64>() > survey.tenants[tenant].threads
}

fn holdings(survey: &Survey, tenant: usize) -> BTreeMap<u32, Holding> {
    let mut machines: BTreeMap<u32, Holding> = BTreeMap::new();
    for &at in &survey.tenants[tenant].cells {
        let cell = &survey.cells[at];
        let site = &survey.sites[cell.site];
        if !site.draining {
            let held = machines.entry(site.machine).or_default();
            (held.machine, held.rack) = (site.machine, site.rack);
            held.cells.push(at);
            held.cpus += site.cpus;
            held.given += cell.lasting;
            held.bytes += cell.bytes;
            // A thread goes down one lane, and a fast link needs several to fill it.
            let lanes = lanes::to_fill(Some(8 * site.link_bytes_per_s as u64)) as u64;
            held.burden += cell.bytes.max(cell.largest_thread_bytes.saturating_mul(lanes));
            held.leaving |= cell.leaving;
            held.pinned |= cell.pinned;
        }
    }
    machines
}

/// Interleaves the racks and keeps the order within each, so that any shrink takes the same part of
/// every rack and few bytes need cross an uplink. Larger machines still come first.
fn striped(machines: Vec<Holding>) -> Vec<Holding> {
    let mut racks: BTreeMap<u32, (f64, f64)> = BTreeMap::new();
    machines.iter().for_each(|held| racks.entry(held.rack).or_default().1 += 1.0);
    let place = |held: Holding| {
        let (seen, all) = racks.entry(held.rack).or_default();
        *seen += 1.0;
        ((*seen - 0.5) / *all, held)
    };
    let mut placed: Vec<(f64, Holding)> = machines.into_iter().map(place).collect();
    placed.sort_by(|(at, a), (bt, b)| b.cpus.total_cmp(&a.cpus).then(at.total_cmp(bt)));
    placed.into_iter().map(|(_, held)| held).collect()
}
