//! Searches for the few moves that would bring tenants nearest to their shares, by the predicted [`Service`].
//!
//! It takes the best single move each time, or else the best pair in which the second leaves the node that
//! the first goes to. That is an exchange, or makes room. The work is bounded, and the likeliest moves come first.

use super::layout::{Layout, Move};
use super::service::Service;
use crate::parameters::{
    CONFIRM_S, HORIZON_S, MOVE_CPU_S, MOVE_CPU_S_PER_BYTE, TOLERANCE, USABLE_MEMORY, WIDTH, ratio,
};

const REASON: &str = "no weights could give every tenant its share otherwise";
const MOST_STEPS: usize = 8;
/// The work of finding one step, in visits to lots.
const STEP_VISITS: usize = 150_000;
/// So many of the best single moves are tried with a second.
const FIRST_MOVES: usize = 4;

/// One or two moves, and what they and all the steps before them gain.
pub struct Step {
    pub moves: Vec<Move>,
    pub gain_cpus: f64,
}

struct Trial {
    moves: Vec<Move>,
    score: f64,
    /// The first move has no room before the second has been made.
    is_blocked: bool,
}

struct Search<'a> {
    layout: &'a mut Layout,
    /// The tenant whose nodes are tried first, and a number that varies the order of the rest.
    tenant: usize,
    turn: usize,
    visits: usize,
}

/// Each step gains at least `least_cpus`, or leads to one that does. The layout is left as it was.
pub fn search(layout: &mut Layout, tenant: usize, turn: usize, least_cpus: f64) -> Vec<Step> {
    let (first, mut service) = (layout.each.len(), Service::of(layout));
    let lacking_cpus = service.lacking_cpus;
    let (mut search, mut steps) = (Search { layout, tenant, turn, visits: 0 }, Vec::new());
    while steps.len() < MOST_STEPS && service.lacking_cpus >= least_cpus {
        let Some(mut best) = search.step(&service, score(&service) - least_cpus) else { break };
        best.moves.iter().for_each(|it| search.layout.make(it));
        service = Service::of(search.layout);
        // A later search finds it again, once there is room.
        best.moves.drain(..usize::from(best.is_blocked));
        steps.push(Step { moves: best.moves, gain_cpus: lacking_cpus - service.lacking_cpus });
        if best.is_blocked {
            break;
        }
    }
    layout.take_back_to(first);
    steps
}

/// The CPU seconds that a move takes from its own threads and from the nodes.
pub fn cost_cpu_s(layout: &Layout, it: &Move) -> f64 {
    let (lot, job) = (&layout.survey.lots[it.lot], layout.job_of(it.lot));
    let due_cpus = lot.demand * layout.survey.tenants[job.tenant].pace();
    let pause_s = CONFIRM_S + layout.survey.crossing_s(lot);
    it.threads as f64 * (pause_s * due_cpus + MOVE_CPU_S + lot.bytes * MOVE_CPU_S_PER_BYTE)
}

fn score(service: &Service) -> f64 {
    service.lacking_cpus + service.overload_cpus
}

impl Search<'_> {
    fn step(&mut self, service: &Service, to_beat: f64) -> Option<Trial> {
        let (lots, sites) = (self.lots(service), self.destinations(service));
        self.visits = 0;
        let mut singles = Vec::new();
        // Both lists are gone through together, so that a search which is cut short has seen the best of each.
        let pairs = (0..lots.len() + sites.len())
            .flat_map(|sum| (0..sites.len().min(sum + 1)).map(move |site| (sum - site, site)));
        for (lot, to) in pairs.filter_map(|(lot, site)| Some((*lots.get(lot)?, sites[site]))) {
            if self.visits > STEP_VISITS {
                break;
            }
            for it in self.moves(lot, to) {
                let is_blocked = self.layout.spare_room(lot, to) < it.threads;
                singles.push(self.try_out(vec![it], is_blocked));
            }
        }
        singles.sort_by(|a, b| a.score.total_cmp(&b.score));
        if let Some(at) = singles.iter().position(|it| !it.is_blocked && it.score < to_beat) {
            return Some(singles.swap_remove(at));
        }
        let firsts = singles.iter().take(FIRST_MOVES);
        let pairs = firsts.flat_map(|first| self.pairs(first, &sites));
        pairs.filter(|it| it.score < to_beat).min_by(|a, b| a.score.total_cmp(&b.score))
    }

    fn pairs(&mut self, first: &Trial, sites: &[usize]) -> Vec<Trial> {
        let (one, mut trials) = (first.moves[0], Vec::new());
        let from = self.layout.survey.lots[one.lot].at;
        let bytes = |layout: &Layout, it: &Move| it.threads as f64 * layout.each[it.lot].bytes;
        let excess_bytes = self.layout.loads[one.to].bytes + bytes(self.layout, &one)
            - USABLE_MEMORY * self.layout.survey.sites[one.to].memory_bytes;
        // Then threads that are leaving will make the room.
        if first.is_blocked && excess_bytes <= 0.0 {
            return trials;
        }
        let others = sites.iter().copied().filter(|&to| to != from).take(FIRST_MOVES);
        for to in std::iter::once(from).chain(others) {
            for lot in self.movable(one.to) {
                let mut moves = self.moves(lot, to);
                let enough = ratio(excess_bytes, self.layout.each[lot].bytes).ceil() as u64;
                moves.iter_mut().for_each(|it| it.threads = it.threads.max(enough));
                moves.dedup_by_key(|it| it.threads);
                moves.retain(|it| self.layout.spare_room(lot, to) >= it.threads);
                for two in moves {
                    if self.visits <= 2 * STEP_VISITS && bytes(self.layout, &two) >= excess_bytes {
                        trials.push(self.try_out(vec![one, two], first.is_blocked));
                    }
                }
            }
        }
        trials
    }

    fn try_out(&mut self, moves: Vec<Move>, is_blocked: bool) -> Trial {
        let (first, layout) = (self.layout.each.len(), &mut *self.layout);
        let price = |it: &Move| cost_cpu_s(layout, it) * layout.job_of(it.lot).restlessness();
        let price_cpus = moves.iter().map(price).sum::<f64>() / HORIZON_S;
        moves.iter().for_each(|it| layout.make(it));
        let service = Service::of(layout);
        layout.take_back_to(first);
        self.visits += service.visits;
        Trial { moves, score: score(&service) + price_cpus, is_blocked }
    }

    /// One thread of a lot, and as many as would fill the site or leave half. They may lack only memory.
    fn moves(&self, index: usize, to: usize) -> Vec<Move> {
        let (layout, lot) = (&*self.layout, &self.layout.survey.lots[index]);
        let is_open = to != lot.at && layout.is_at_home(layout.job_of(index).tenant, to);
        let most = u64::from(is_open) * layout.places(lot, to);
        let filling = ratio(layout.survey.sites[to].cpus, lot.demand).ceil() as u64;
        let many = Some(filling.min(lot.threads / 2)).filter(|&many| many > 1);
        let counts = std::iter::once(1).chain(many).filter(|&threads| threads <= most);
        counts.map(|threads| Move { lot: index, to, threads, reason: REASON }).collect()
    }

    /// The lots on a site that may move, with one standing for any that are alike.
    fn movable(&self, site: usize) -> Vec<usize> {
        let layout = &*self.layout;
        let may_move = |&lot: &usize| {
            let job = layout.job_of(lot);
            // What it would do to such a job to part its ranks cannot be predicted.
            let keeps_together =
                job.is_unmeasured || job.is_exclusive || (job.coupled && !job.is_paced());
            let is_asleep = job.demand < TOLERANCE / 10.0;
            layout.may_move(lot)
                && !(job.young || job.is_disturbed)
                && (is_asleep || !keeps_together)
        };
        let mut lots = Vec::from_iter(layout.staying(site).filter(may_move));
        lots.dedup_by(|a, b| {
            let (a, b) = (&layout.survey.lots[*a], &layout.survey.lots[*b]);
            let are_near = |a: f64, b: f64| (a - b).abs() <= TOLERANCE * b;
            (a.job, a.threads) == (b.job, b.threads)
                && are_near(a.demand, b.demand)
                && are_near(a.bytes, b.bytes)
        });
        lots
    }

    /// Short tenants' own lots, and then the others on their nodes.
    fn lots(&self, service: &Service) -> Vec<usize> {
        let layout = &*self.layout;
        let need = |&lot: &usize| {
            let tenant = layout.job_of(lot).tenant;
            service.shortfalls[tenant] * if tenant == self.tenant { 1.0 / TOLERANCE } else { 1.0 }
        };
        let mut lots = Vec::new();
        for site in self.sites() {
            let most = layout.lots_at[site].iter().map(need).fold(0.0, f64::max);
            let busy = self.movable(site).into_iter().filter(|&it| layout.each[it].demand > 0.0);
            lots.extend(busy.map(|lot| (most + need(&lot), lot)));
        }
        lots.sort_by(|a, b| b.0.total_cmp(&a.0));
        lots.into_iter().map(|(_, lot)| lot).collect()
    }

    /// The sites with most CPU to spare, and then with most that can be won by weights.
    fn destinations(&self, service: &Service) -> Vec<usize> {
        let (sites, loads) = (&self.layout.survey.sites, &self.layout.loads);
        let room =
            |at: usize| service.spare_cpus[at] + TOLERANCE * (sites[at].cpus - loads[at].firm);
        let mut open = Vec::from_iter(self.sites().filter(|&at| !sites[at].is_closed()));
        open.sort_by(|&a, &b| room(b).total_cmp(&room(a)));
        open.truncate(2 * WIDTH);
        open
    }

    fn sites(&self) -> impl Iterator<Item = usize> + use<> {
        let (count, start) = (self.layout.loads.len(), self.turn * WIDTH + self.turn);
        (0..count).map(move |nth| (start + nth) % count)
    }
}
