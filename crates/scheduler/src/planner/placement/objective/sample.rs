//! Chooses the few moves that are worth pricing. A poor choice delays a gain, and never makes a bad move.

use super::price::Price;
use super::{Shift, cost};
use crate::parameters::{DEAD_BAND, TOLERANCE, USABLE_MEMORY, ratio};
use crate::planner::placement::{Layout, least};
use crate::planner::retreat::FAN_OUT;
use crate::planner::survey::Work;

/// In a cluster of no more nodes than this, all are tried.
const FEW_SITES: usize = 8;
/// Senders divide about this many orders among them.
const ORDERS: usize = 800;

/// The same draws for the same seed, so that a plan can be repeated.
pub struct Dice(pub u64);

impl Dice {
    /// From 0 up to 1.
    pub fn roll(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (mixed >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn below(&mut self, count: usize) -> usize {
        (self.roll() * count as f64) as usize
    }
}

/// A site's threads that may move, in groups: all the lots of a coupled job, or one lot of any other.
/// Unless `are_warm`, one stands for any that are alike.
pub fn groups(layout: &Layout, at: usize, are_warm: bool) -> Vec<Vec<usize>> {
    let lots = &layout.survey.lots;
    let may_move = |&lot: &usize| {
        let job = layout.job_of(lot);
        // Nothing is known yet of what such a job would gain.
        let is_new =
            job.young || (job.is_growing && job.is_dense() && layout.homes[job.tenant].is_empty());
        let is_at_work = job.used > layout.survey.tenants[job.tenant].entitled / 4.0;
        let is_unknown =
            if job.is_spread { is_new && !is_at_work } else { is_new || job.is_unmeasured };
        // The ranks that have landed would be taken for those of a parted job, and be sent on without the others.
        let is_halfway = job.coupled && !job.is_major && job.nodes > 1 && job.has_just_moved;
        layout.may_move(lot)
            && !(is_unknown || is_halfway || job.is_exclusive || lots[lot].is_passing)
            && !(are_warm && lots[lot].warm.iter().all(|it| it.1 == 0))
    };
    let mut movable = Vec::from_iter(layout.staying(at).filter(may_move));
    movable.sort_by_key(|&lot| (lots[lot].job, lots[lot].thread));
    let are_fellows =
        |&a: &usize, &b: &usize| lots[a].job == lots[b].job && layout.job_of(a).coupled;
    let mut groups = Vec::from_iter(movable.chunk_by(are_fellows).map(<[usize]>::to_vec));
    groups.dedup_by(|a, b| {
        let (a, b) = (&lots[a[0]], &lots[b[0]]);
        let are_near = |a: f64, b: f64| (a - b).abs() <= TOLERANCE * b;
        !are_warm
            && (a.job, a.threads) == (b.job, b.threads)
            && are_near(a.demand, b.demand)
            && are_near(a.bytes, b.bytes)
    });
    groups
}

/// Sites for a lot's threads: the furthest below their parts, the idlest, some that have their job, and some by chance.
pub fn destinations(layout: &Layout, price: &Price, index: usize, dice: &mut Dice) -> Vec<usize> {
    let (survey, lot) = (&layout.survey, &layout.survey.lots[index]);
    let (job, count) = (layout.job_of(index), survey.sites.len());
    let others = || layout.sites().filter(|&to| to != lot.at);
    if count <= FEW_SITES {
        return others().collect();
    }
    let goal = price.terms.dues[job.tenant].goal.as_ref();
    let level = |to: usize| match goal {
        Some(goal) if goal.parts[to] == 0.0 => f64::MAX,
        Some(goal) => ratio(price.sizes(job.tenant, to)[0], goal.parts[to] * goal.totals[0]),
        None => price.due_cpus(to) / survey.sites[to].cpus,
    };
    let nearest = |to: usize| {
        level(to).max(1.0 - DEAD_BAND) + layout.hops(lot.at, to) + level(to) * TOLERANCE
    };
    let idlest = |to: usize| DEAD_BAND * layout.firm_level(to) - price.idle_cpus(survey, to);
    let mut chosen = Vec::new();
    let mut choose = |key: &dyn Fn(usize) -> f64| {
        let will_do = |to| !chosen.contains(&to) && layout.room_to_grow(index, to) > 0;
        let best = least(others(), key, will_do);
        chosen.extend(best);
    };
    choose(&level);
    choose(&|to| if level(to) < 1.0 { nearest(to) } else { f64::MAX });
    choose(&idlest);
    if job.coupled && job.nodes <= FEW_SITES {
        let own = layout.lots_of[job.tenant].iter().map(|&it| &survey.lots[it]);
        chosen.extend(own.filter(|it| it.job == lot.job).map(|it| it.at));
    }
    chosen.extend([dice.below(count), dice.below(count)]);
    chosen.sort_unstable();
    chosen.dedup();
    chosen.retain(|&to| to != lot.at);
    chosen
}

/// How many of a lot's threads the links to a site could take now. Large ones that are sent whole take turns,
/// so that the first can run soon. Ranks that wait for one another gain nothing by that, nor do a few among many.
pub fn turns(layout: &Layout, lot: usize, to: usize) -> u64 {
    let job = layout.job_of(lot);
    let goes_at_once = job.coupled || job.is_dense() || cost::warm_at(layout, lot, to) > 0;
    if goes_at_once { u64::MAX } else { layout.link_room(lot, to) }
}

/// How many bytes must leave a site before it has the memory for a shift.
pub fn excess_bytes(layout: &Layout, shift: &Shift) -> f64 {
    layout.loads[shift.to].bytes + bytes(layout, shift)
        - USABLE_MEMORY * layout.survey.sites[shift.to].memory_bytes
}

pub fn bytes(layout: &Layout, shift: &Shift) -> f64 {
    shift.lots.iter().map(|&(lot, threads)| threads as f64 * layout.each[lot].bytes).sum()
}

pub fn fits(layout: &Layout, shift: &Shift) -> bool {
    let (lot, threads) = (shift.lots[0].0, shift.lots.iter().map(|it| it.1).sum());
    excess_bytes(layout, shift) <= 0.0
        && layout.room(&layout.survey.lots[lot], shift.to) >= threads
        && layout.room_to_grow(lot, shift.to) >= shift.lots[0].1
}

pub fn can_start(layout: &Layout, shift: &Shift) -> bool {
    fits(layout, shift) && turns(layout, shift.lots[0].0, shift.to) >= shift.lots[0].1
}

/// The first so many threads of a group.
pub fn shift(layout: &Layout, group: &[usize], to: usize, mut threads: u64) -> Shift {
    let take = |&lot: &usize| {
        let taken = threads.min(layout.survey.lots[lot].threads);
        threads -= taken;
        (taken > 0).then_some((lot, taken))
    };
    let lots = group.iter().filter_map(take).collect();
    Shift { lots, from: layout.survey.lots[group[0]].at, to }
}

/// The fewest threads that one order may take. A coupled job that one node holds, and that its tenant's others can make up
/// for, is not parted. Its ranks would keep one pace, and weights could no longer trade with it.
pub fn fewest(job: &Work) -> u64 {
    if job.coupled && job.nodes == 1 && !job.is_major { job.threads } else { 1 }
}

/// The most threads of a group that one order should send to a site. More would pass a goal, and have to move again.
pub fn most(layout: &Layout, price: &Price, group: &[usize], to: usize, are_warm: bool) -> u64 {
    let (lots, index) = (&layout.survey.lots, group[0]);
    let (from, thread) = (lots[index].at, &price.terms.threads[index]);
    let count = |&lot: &usize| match are_warm {
        true => lots[lot].threads.min(cost::warm_at(layout, lot, to)),
        false => lots[lot].threads,
    };
    let mut most: u64 = group.iter().map(count).sum();
    // That would free a machine, but only until these threads had moved again.
    if !layout.is_at_home(thread.tenant, to)
        && (are_warm || !layout.is_at_home(thread.tenant, from))
    {
        return 0;
    }
    if layout.job_of(index).coupled {
        return most;
    }
    if let Some(goal) = price.terms.dues[thread.tenant].goal.as_ref() {
        let [surplus, excess] =
            [from, to].map(|at| goal.excess(at, price.sizes(thread.tenant, at)));
        // One cold move costs as much as ten warm ones, so those may use up the band.
        let is_eager = are_warm && (excess[0] < 0.0 || goal.parts[from] == 0.0);
        let slack = |at: usize| f64::from(is_eager) * goal.band * goal.parts[at] * goal.totals[0];
        let size = (surplus[0] + slack(from)).min(slack(to) - excess[0]);
        let by_bytes = 0.5 * ratio(surplus[1].min(-excess[1]), thread.sizes[1]);
        most = most.min((ratio(size, thread.sizes[0]).max(by_bytes).round() as u64).max(1));
    }
    if !are_warm {
        // Several streams keep a link busy, and let the receivers finish together.
        let streams = (ORDERS / layout.loads.len()).clamp(1, FAN_OUT) as u64;
        most = most.min(layout.surveyed.get(index).map_or(most, |all| all.div_ceil(streams)));
    }
    most.min(layout.room_to_grow(index, to)).min(turns(layout, index, to).max(1))
}
