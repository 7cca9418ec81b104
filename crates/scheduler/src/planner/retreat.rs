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
//! greatest rival wanted everything, but from a third to a half of its share. That is right for any
//! lesser shrink too, and degrades gently beyond.
//!
//! A handover lasts as long as the fullest link takes. So the machines of the core all take alike if the
//! tenant has many threads on each, although it will have less of the last few machines' CPUs.

use super::home::{Home, fewest, narrow_layout};
use super::survey::{Site, Standing, Survey};
use crate::parameters::{DEAD_BAND, HORIZON_S, MANY_THREADS, TOLERANCE, ratio};
use crate::{Claim, MaxMin};
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::NodeId;

/// The most nodes that one node's threads are spread over.
pub const FAN_OUT: usize = 6;

#[derive(Debug, Default)]
pub struct Retreat {
    /// The home that `map` was drawn for.
    machines: Vec<u32>,
    /// And the share that it foresaw.
    foreseen_cpus: f64,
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
        if is_waiting {
            return;
        }
        if home.core().is_empty() {
            return self.pair_up(survey, tenant);
        }
        let foreseen_cpus = foreseen_part(survey, tenant) * survey.tenants[tenant].lasting;
        // Once checkpoints lie by the map, a new one costs a full copy of many of them.
        let band = if home.is_warm { 3.0 * DEAD_BAND } else { DEAD_BAND / 3.0 };
        let least_cpus = ratio(survey.cpus, survey.sites.len() as f64) / 4.0;
        let is_outdated = (foreseen_cpus - self.foreseen_cpus).abs()
            > (band * self.foreseen_cpus).max(least_cpus);
        if self.machines != home.machines || (is_outdated && survey.tenants[tenant].will_contend())
        {
            self.machines.clone_from(&home.machines);
            self.foreseen_cpus = foreseen_cpus;
            self.redraw(survey, tenant);
        }
    }

    /// A small tenant never retreats. Those that are spread all keep a node's copies on the next machine,
    /// so that a fault costs each of them the same.
    fn pair_up(&mut self, survey: &Survey, tenant: usize) {
        *self = Self::default();
        if !survey.jobs.iter().any(|job| job.tenant == tenant && job.is_spread) {
            return;
        }
        // Stepping over as many nodes as the largest rack has leads to another rack, and to a different node for each.
        let mut sites = Vec::from_iter(&survey.sites);
        sites.sort_by_key(|site| site.rack);
        let step = sites.chunk_by(|a, b| a.rack == b.rack).map(<[_]>::len).max().unwrap_or(0);
        for (at, site) in sites.iter().enumerate() {
            let (before, after) = sites.split_at((at + step) % sites.len());
            let mut later = after.iter().chain(before);
            let next = later.find(|it| it.machine != site.machine && !it.is_closed());
            self.map.extend(next.map(|next| (site.id, vec![(next.id, 1.0)])));
        }
    }

    fn redraw(&mut self, survey: &Survey, tenant: usize) {
        let mut by_machine: BTreeMap<u32, Vec<&Site>> = BTreeMap::new();
        for site in survey.sites.iter().filter(|site| !site.draining) {
            by_machine.entry(site.machine).or_default().push(site);
        }
        let machines = Vec::from_iter(self.machines.iter().map(|machine| &by_machine[machine]));
        let cpus = Vec::from_iter(
            machines.iter().map(|it| it.iter().map(|site| site.steady_cpus).sum::<f64>()),
        );
        let jobs = survey.jobs.iter().filter(|job| job.tenant == tenant);
        let threads: u64 = jobs.map(|job| job.threads).sum();
        let mut booked = match threads as f64 >= MANY_THREADS * cpus.len() as f64 {
            true => fewest(self.foreseen_cpus, 0.0, &cpus).to_vec(),
            false => narrow_layout(self.foreseen_cpus, &cpus),
        };
        booked.truncate(cpus.len().saturating_sub(1));
        // Each machine of the core is to take what it would book, less its own threads' part.
        let own_part = ratio(booked.iter().sum(), cpus.iter().sum());
        let sites = |range: Range<usize>| {
            let part =
                |at: usize| booked.get(at).map_or(1.0, |it| (it / cpus[at] - own_part).max(0.01));
            let sites = range.flat_map(|at| machines[at].iter().map(move |&site| (at, site)));
            Vec::from_iter(sites.map(|(at, site)| (site, part(at) * site.steady_cpus)))
        };
        self.map.clear();
        // The core's outer half retreats to its inner half in turn, in case the shrink is deeper.
        // The inner half never does, but copies that it left outside the core would draw its threads
        // there when the tenant grew back, in the place of those that had come from there.
        let (core, inner) = (booked.len(), booked.len() / 2);
        for (from, to) in
            [(core..cpus.len(), 0..core), (inner..core, 0..inner), (0..inner, inner..core)]
        {
            // Growing back shuffles the outer machines, and that should move no copies.
            let mut sources = sites(from);
            sources.sort_by_key(|(site, _)| site.id);
            self.aim(&sources, &sites(to));
        }
    }

    /// Lays the destinations end to end by their parts, and gives each source evenly spaced points on that line.
    /// Those in its own rack are left out if there are others, since they could not hold its second copies.
    fn aim(&mut self, sources: &[(&Site, f64)], destinations: &[(&Site, f64)]) {
        let line_for = |rack: u32| {
            let has_others = destinations.iter().any(|it| it.0.rack != rack);
            let open = destinations.iter().filter(|it| it.0.rack != rack || !has_others);
            Vec::from_iter(open.scan(0.0, |end, (site, part)| {
                *end += part;
                Some((site.id, *end))
            }))
        };
        let mut lines = BTreeMap::new();
        for (nth, &(source, _)) in sources.iter().enumerate() {
            let line = lines.entry(source.rack).or_insert_with(|| line_for(source.rack));
            let Some(&(_, length)) = line.last() else { return };
            let mut parts: Vec<(NodeId, f64)> = Vec::new();
            // A node's largest thread goes to the first that is named, so that must differ.
            for stretch in (nth..nth + FAN_OUT).map(|it| (it % FAN_OUT) as f64) {
                let point = (stretch + (nth as f64 + 0.5) / sources.len() as f64) / FAN_OUT as f64;
                let to = line[line.partition_point(|&(_, end)| end < point * length)].0;
                match parts.iter_mut().find(|it| it.0 == to) {
                    Some((_, part)) => *part += 1.0 / FAN_OUT as f64,
                    None => parts.push((to, 1.0 / FAN_OUT as f64)),
                }
            }
            self.map.insert(source.id, parts);
        }
    }
}

/// The part of its share that the tenant would keep if the rival with the most to claim claimed it all.
fn foreseen_part(survey: &Survey, tenant: usize) -> f64 {
    let unclaimed = |other: &Standing| other.potential - other.entitled;
    let rivals = survey.tenants.iter().enumerate().filter(|&(at, _)| at != tenant);
    let rival =
        rivals.max_by(|(_, a), (_, b)| unclaimed(a).total_cmp(&unclaimed(b))).map(|it| it.0);
    let claim = |at: usize| Claim {
        weight: survey.tenants[at].weight,
        demand: if Some(at) == rival { survey.cpus } else { survey.tenants[at].believed },
    };
    let cpus = MaxMin::new(survey.cpus, (0..survey.tenants.len()).map(claim)).share(claim(tenant));
    ratio(cpus, survey.tenants[tenant].lasting).clamp(1.0 / 3.0, 0.5)
}
