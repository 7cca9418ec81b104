//! Where a tenant's threads would go if it had to shrink, and so where their checkpoints belong.
//!
//! ```text
//!  kept longest                       given up first
//!  │ 0  1  2  3  4  5 │ 6  7  8  9  10  11 │
//!  │      the core    │ each retreats to   │
//!  │                  │ a few of the core  │
//! ```
//!
//! Nobody knows how far a tenant will have to shrink. The core is what it would keep if its
//! greatest rival wanted everything, but from a third to a half of its home. That is right for any
//! lesser shrink too, and degrades gently beyond.

use super::home::Home;
use super::survey::{Site, Standing, Survey};
use crate::parameters::{HORIZON_S, TOLERANCE};
use crate::{Claim, MaxMin};
use std::collections::BTreeMap;
use tidewater_model::NodeId;

/// The most nodes that one node's threads are spread over.
pub const FAN_OUT: usize = 6;

#[derive(Debug, Default)]
pub struct Retreat {
    /// The home that `map` was drawn for.
    machines: Vec<u32>,
    core_len: usize,
    map: BTreeMap<NodeId, Vec<(NodeId, f64)>>,
    /// When the home shrank. For ten minutes, checkpoints then stay where they are for the way back.
    shrank_at_s: Option<f64>,
}

impl Retreat {
    pub fn of(&self, node: NodeId) -> &[(NodeId, f64)] {
        self.map.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn follow(&mut self, now_s: f64, survey: &Survey, tenant: usize, home: &Home) {
        let all = home.machines.len();
        // Only growing back ends the wait. While its threads move, few of their checkpoints are seen.
        if (all + 1) as f64 >= (1.0 - TOLERANCE) * self.machines.len() as f64 {
            self.shrank_at_s = None;
        } else if self.shrank_at_s.is_none() && home.is_warm {
            self.shrank_at_s = Some(now_s);
            let is_kept = |at: usize| home.machines.contains(&survey.sites[at].machine);
            self.map.retain(|&node, _| !survey.site(node).is_some_and(is_kept));
        }
        let is_waiting = self.shrank_at_s.is_some_and(|at_s| now_s < at_s + 10.0 * HORIZON_S);
        if is_waiting || self.machines == home.machines {
            return;
        }
        self.machines.clone_from(&home.machines);
        if !((all / 3).max(1)..=all.div_ceil(2)).contains(&self.core_len) {
            self.core_len =
                foreseen_machines(survey, tenant, all).max(all.div_ceil(3)).min(all / 2);
        }
        let mut sites: BTreeMap<u32, Vec<&Site>> = BTreeMap::new();
        for site in survey.sites.iter().filter(|site| !site.draining) {
            sites.entry(site.machine).or_default().push(site);
        }
        let sites_of = |machines: &[u32]| -> Vec<&Site> {
            machines.iter().flat_map(|machine| &sites[machine]).copied().collect()
        };
        self.map.clear();
        // The core's outer half retreats to its inner half in turn, in case the shrink is deeper.
        // The inner half never does, but copies that it left outside the core would draw its threads
        // there when the tenant grew back, in the place of those that had come from there.
        let (half, quarter) = (self.core_len, self.core_len / 2);
        for (from, to) in
            [(half..all, 0..half), (quarter..half, 0..quarter), (0..quarter, quarter..half)]
        {
            self.aim(&sites_of(&home.machines[from]), &sites_of(&home.machines[to]));
        }
    }

    /// Deals the sources round the destinations, within each rack that has both.
    fn aim(&mut self, sources: &[&Site], destinations: &[&Site]) {
        let mut racks: BTreeMap<u32, Vec<&Site>> = BTreeMap::new();
        destinations.iter().for_each(|site| racks.entry(site.rack).or_default().push(site));
        let mut dealt: BTreeMap<Option<u32>, usize> = BTreeMap::new();
        for source in sources {
            let near = racks.get(&source.rack);
            let pool = near.map_or(destinations, Vec::as_slice);
            let next = dealt.entry(near.map(|_| source.rack)).or_default();
            let count = pool.len().min(FAN_OUT);
            let chosen = (*next..*next + count).map(|nth| pool[nth % pool.len()]);
            let cpus: f64 = chosen.clone().map(|site| site.cpus).sum();
            self.map.insert(source.id, chosen.map(|site| (site.id, site.cpus / cpus)).collect());
            // A node's largest thread goes to the first that is named, so that must differ.
            *next += count + usize::from(pool.len() == count);
        }
    }
}

/// How many of its `machines` the tenant would keep if the rival with the most to claim claimed it all.
fn foreseen_machines(survey: &Survey, tenant: usize, machines: usize) -> usize {
    let unclaimed = |other: &Standing| other.potential - other.entitled;
    let rivals = survey.tenants.iter().enumerate().filter(|&(at, _)| at != tenant);
    let rival =
        rivals.max_by(|(_, a), (_, b)| unclaimed(a).total_cmp(&unclaimed(b))).map(|it| it.0);
    let claim = |at: usize| Claim {
        weight: survey.tenants[at].weight,
        demand: if Some(at) == rival { survey.cpus } else { survey.tenants[at].believed },
    };
    let cpus = MaxMin::new(survey.cpus, (0..survey.tenants.len()).map(claim)).share(claim(tenant));
    (machines as f64 * cpus / survey.tenants[tenant].lasting.max(1e-9)).round() as usize
}
