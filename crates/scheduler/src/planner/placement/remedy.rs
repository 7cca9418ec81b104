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

/// A few moves, and what they and all the steps before them gain.
pub struct Step {
    pub moves: Vec<Move>,
    pub gain_cpus: f64,
    /// It is the only step, and its one thread has no room until another has taken its place.
    pub is_by_disk: bool,
}

struct Trial {
    moves: Vec<Move>,
    score: f64,
    /// So many of the first moves have no room before the others have been made.
    blocked: usize,
    is_by_disk: bool,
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
        let Some(mut best) = search.step(&service, score(&service) - least_cpus, steps.is_empty())
        else {
            break;
        };
        best.moves.iter().for_each(|it| search.layout.make(it));
        service = Service::of(search.layout);
        // A later search finds it again, once there is room.
        best.moves.drain(..best.blocked);
        steps.push(Step {
            moves: best.moves,
            gain_cpus: lacking_cpus - service.lacking_cpus,
            is_by_disk: best.is_by_disk,
        });
        if best.blocked > 0 {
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
    fn step(&mut self, service: &Service, to_beat: f64, is_first: bool) -> Option<Trial> {
        let is_missed = service.shortfalls.iter().any(|&part| part > TOLERANCE);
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
            for moves in self.shifts(lot, to, 0.0) {
                let blocked = if self.has_room(&moves) { 0 } else { moves.len() };
                singles.push(self.try_out(moves, blocked));
            }
        }
        singles.sort_by(|a, b| a.score.total_cmp(&b.score));
        if let Some(at) = singles.iter().position(|it| it.blocked == 0 && it.score < to_beat) {
            return Some(singles.swap_remove(at));
        }
        let firsts = singles.iter().take(FIRST_MOVES);
        let pairs = firsts.flat_map(|first| self.pairs(first, &sites));
        let will_do = |it: &Trial| match it.is_by_disk {
            true => is_first && it.score < to_beat.min(score(service) / 2.0) && is_missed,
            false => it.score < to_beat,
        };
        pairs
            .filter(will_do)
            .min_by(|a, b| a.is_by_disk.cmp(&b.is_by_disk).then(a.score.total_cmp(&b.score)))
    }

    fn pairs(&mut self, first: &Trial, sites: &[usize]) -> Vec<Trial> {
        let (one, mut trials) = (first.moves[0], Vec::new());
        let from = self.layout.survey.lots[one.lot].at;
        let excess_bytes = self.layout.loads[one.to].bytes + self.bytes(&first.moves)
            - USABLE_MEMORY * self.layout.survey.sites[one.to].memory_bytes;
        // Then threads that are leaving will make the room.
        if first.blocked > 0 && excess_bytes <= 0.0 {
            return trials;
        }
        let others = sites.iter().copied().filter(|&to| to != from).take(FIRST_MOVES);
        for to in std::iter::once(from).chain(others) {
            for lot in self.movable(one.to) {
                for second in self.shifts(lot, to, excess_bytes) {
                    let is_first = |it: &Move| first.moves.iter().any(|one| one.lot == it.lot);
                    let is_by_disk = !self.has_room(&second);
                    if self.visits <= 2 * STEP_VISITS
                        && !second.iter().any(is_first)
                        && self.bytes(&second) >= excess_bytes
                        && (!is_by_disk || (to == from && self.can_change_places(first, &second)))
                    {
                        let trial =
                            self.try_out([&first.moves[..], &second].concat(), first.blocked);
                        trials.push(Trial { is_by_disk, ..trial });
                    }
                }
            }
        }
        trials
    }

    /// Whether the second is one large thread that could wait on disk until the first has made room for it.
    fn can_change_places(&self, first: &Trial, second: &[Move]) -> bool {
        let (layout, &[Move { lot, to, .. }]) = (&*self.layout, second) else { return false };
        let (load, site) = (&layout.loads[to], &layout.survey.sites[to]);
        let bytes = load.bytes - self.bytes(&first.moves) + self.bytes(second);
        first.blocked == 1
            && layout.survey.lots[lot].thread.is_some()
            && !layout.job_of(lot).coupled
            && load.leaving_bytes < 1.0
            && !site.is_cramped
            && bytes <= USABLE_MEMORY * site.memory_bytes
    }

    fn bytes(&self, moves: &[Move]) -> f64 {
        moves.iter().map(|it| it.threads as f64 * self.layout.each[it.lot].bytes).sum()
    }

    fn has_room(&self, shift: &[Move]) -> bool {
        let lots = Vec::from_iter(shift.iter().map(|it| (it.lot, it.threads)));
        self.layout.has_room(&lots, shift[0].to, USABLE_MEMORY)
    }

    fn try_out(&mut self, moves: Vec<Move>, blocked: usize) -> Trial {
        let (first, layout) = (self.layout.each.len(), &mut *self.layout);
        let price = |it: &Move| cost_cpu_s(layout, it) * layout.job_of(it.lot).restlessness();
        let price_cpus = moves.iter().map(price).sum::<f64>() / HORIZON_S;
        moves.iter().for_each(|it| layout.make(it));
        let service = Service::of(layout);
        layout.take_back_to(first);
        self.visits += service.visits;
        Trial { moves, score: score(&service) + price_cpus, blocked, is_by_disk: false }
    }

    /// The ways to send a lot's job to a site: the fewest threads that hold so many bytes, as many as would
    /// fill the site or leave half, and of a coupled job all that are on the lot's node, or anywhere. They may lack only memory.
    fn shifts(&self, index: usize, to: usize, least_bytes: f64) -> Vec<Vec<Move>> {
        let (layout, lots) = (&*self.layout, &self.layout.survey.lots);
        let (lot, job) = (&lots[index], layout.job_of(index));
        if to == lot.at || !layout.is_at_home(job.tenant, to) {
            return Vec::new();
        }
        let of = |lot: usize, threads: u64| Move { lot, to, threads, reason: REASON };
        let filling = ratio(layout.survey.sites[to].cpus, lot.demand).ceil() as u64;
        let many = Some(filling.min(lot.threads / 2)).filter(|&many| many > 1);
        let is_fellow = |&it: &usize| it != index && lots[it].job == lot.job && layout.may_move(it);
        let (mut fewest, mut lacking_bytes) = (Vec::new(), least_bytes);
        for it in std::iter::once(index).chain(layout.staying(lot.at).filter(is_fellow)) {
            let threads = ratio(lacking_bytes, layout.each[it].bytes).ceil() as u64;
            fewest.push(of(it, threads.clamp(1, lots[it].threads)));
            lacking_bytes = least_bytes - self.bytes(&fewest);
            if lacking_bytes <= 0.0 {
                break;
            }
        }
        let mut shifts = vec![fewest];
        shifts.extend(many.map(|threads| vec![of(index, threads)]));
        if job.coupled && !job.is_dense() {
            let own = layout.lots_of[job.tenant].iter().copied();
            let own = own
                .filter(|&it| lots[it].job == lot.job && lots[it].at != to && layout.may_move(it));
            let all = own.map(|it| of(it, lots[it].threads));
            shifts.push(all.clone().filter(|it| lots[it.lot].at == lot.at).collect());
            shifts.extend((layout.survey.gathered_speed_up(job) > 1.0).then(|| all.collect()));
        }
        let threads = |shift: &[Move]| shift.iter().map(|it| it.threads).sum::<u64>();
        shifts.dedup_by_key(|shift| threads(shift));
        shifts.retain(|shift| (1..=layout.places(lot, to)).contains(&threads(shift)));
        shifts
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
            // A few free threads want what they did before, and other rules may never leave them alone.
            let is_unsure = job.young || (job.is_disturbed && (job.coupled || job.is_dense()));
            layout.may_move(lot) && !is_unsure && (is_asleep || !keeps_together)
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
