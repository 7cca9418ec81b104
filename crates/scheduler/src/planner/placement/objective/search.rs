//! Looks for moves that gain more than they cost, with bounded work.
//!
//! Sites take turns, those with most at stake first, and each makes its best move. Work that finds a move is not
//! counted, so a spike is planned in bulk and a cluster at rest is only sampled.

use super::cost::Costs;
use super::history::{History, Outlook, Signs};
use super::price::{Price, SLIGHT_LACK};
use super::sample::{self, Dice};
use super::terms::{Goal, Term, Terms, Thread};
use super::{PAYOFF_S, Shift};
use crate::parameters::{
    DEAD_BAND, MANY_THREADS, MEMORY_S, MOVE_CPU_S, MOVE_CPU_S_PER_BYTE, PAYBACK_S, TOLERANCE, ratio,
};
use crate::planner::placement::Layout;
use crate::planner::survey::Work;
use std::collections::VecDeque;
use tidewater_model::ThreadKey;

/// One pass ends after so many trials that led to no move, or after so many in all.
const FRUITLESS_TRIALS: usize = 200;
const MOST_TRIALS: usize = 60_000;
/// One plan looks for the joint moves of no more jobs than this.
const JOINT_JOBS: usize = 2;
const PAIR_TRIALS: usize = 3000;
/// After a move, the weights on so many other nodes are taken to follow.
const SETTLED_SITES: usize = 24;
/// To save a thread twice and restore it costs about as much as so many moves.
const MOVES_BY_DISK: f64 = 3.0;
/// The part of a CPU's present worth that a pause is charged at. That worth falls as the lack is mended.
const PAUSE_WORTH: f64 = 0.3;
/// How many times as long as it has lasted a vacancy is expected to go on.
const VACANCY_LASTS: f64 = 40.0;
const UNPACKED: &str =
    "no weights could give its tenant its share if it were packed onto its own machines";

pub struct Search<'a> {
    layout: &'a mut Layout,
    price: Price,
    costs: Costs,
    dice: Dice,
    trials: usize,
    /// The job whose moves are being judged together.
    joint: Option<usize>,
    outlooks: Vec<Outlook>,
}

struct Trial {
    shifts: Vec<Shift>,
    gain_cpus: f64,
    /// In CPU seconds, once the moves are paid for.
    profit: f64,
    /// The term that falls most.
    term: Term,
}

impl<'a> Search<'a> {
    pub fn new(layout: &'a mut Layout, history: &mut History, elapsed_s: f64, seed: u64) -> Self {
        let costs = Costs::new(layout);
        let price = Price::new(layout, Terms::new(layout, history));
        let survey = &layout.survey;
        let signs = layout.sites().map(|at| Signs {
            lacks: price.lack_at(at) > SLIGHT_LACK || price.is_ahead_at(at),
            is_crowded: price.is_crowded(survey, at),
            is_short: price.is_short_at(survey, at) || price.is_ahead_at(at),
        });
        let outlooks = history.follow_sites(survey, signs, elapsed_s);
        Self { layout, price, costs, outlooks, dice: Dice(seed << 32), trials: 0, joint: None }
    }

    /// Withdraws the orders that no longer gain anything. An exact one may be making room for another, and stands.
    pub fn call_off(&mut self) {
        for index in 0..self.layout.surveyed.len() {
            let lot = &self.layout.survey.lots[index];
            let is_open = lot.order.is_some() && !lot.is_fixed && lot.threads > 0;
            let may_stay = !self.layout.survey.sites[lot.from].is_closed()
                && !self.layout.job_of(index).is_exclusive
                && !self.layout.job_of(index).is_exact;
            if is_open && may_stay && self.layout.can_keep(index) {
                let shift = Shift { lots: vec![(index, lot.threads)], from: lot.at, to: lot.from };
                let trial = self.try_out(vec![shift]);
                self.make_if_it_pays(trial);
            }
        }
    }

    /// A borrower's crowds go back to the nodes that they left, where their checkpoints are, if all that pays together.
    /// The layout was even by the threads' true sizes. One move at a time is priced by their mean, and would stop short of it.
    pub fn make_return_moves(&mut self) {
        let layout = &*self.layout;
        let mut ways = Vec::new();
        for lot in layout.sites().flat_map(|at| sample::groups(layout, at, true)).flatten() {
            let (job, it) = (layout.job_of(lot), &layout.survey.lots[lot]);
            let Some(goal) = &self.price.terms.dues[job.tenant].goal else { continue };
            if layout.is_growing_back[job.tenant] && job.is_spread && job.is_dense() {
                let is_left =
                    |&to: &usize| goal.parts[to] > 0.0 && layout.threads_at(it.job, to) == 0;
                ways.extend(it.warm.iter().map(|it| it.0).filter(is_left).map(|to| (lot, to)));
            }
        }
        let mut made = Vec::new();
        for (lot, to) in ways {
            let threads = sample::most(self.layout, &self.price, &[lot], to, true);
            let shift = sample::shift(self.layout, &[lot], to, threads);
            if threads > 0 && self.layout.may_move(lot) && sample::can_start(self.layout, &shift) {
                let trial = self.try_out(vec![shift]);
                self.make(&trial);
                made.push(trial);
            }
        }
        match made.iter().map(|it| it.profit).sum::<f64>() > 0.0 {
            true => made.iter().for_each(|it| self.note(it)),
            false => made.into_iter().rev().for_each(|it| self.take_back(it)),
        }
    }

    /// With `are_warm`, threads go only to nodes that have their checkpoints.
    pub fn make_moves(&mut self, are_warm: bool) {
        let sites = self.sites();
        self.take_turns(sites, are_warm);
    }

    /// A large coupled job waits while any rank moves, so all its moves share one pause, and are judged together.
    pub fn make_joint_moves(&mut self) {
        let jobs = &self.layout.survey.jobs;
        let mut jobs = Vec::from_iter((0..jobs.len()).filter(|&job| jobs[job].rigid));
        let (sites, first) = (self.sites(), self.dice.below(jobs.len()));
        jobs.rotate_left(first);
        for job in jobs.into_iter().take(JOINT_JOBS) {
            self.joint = Some(job);
            let own = sites
                .iter()
                .copied()
                .filter(|&at| self.layout.threads_at(job, at) > 0 && !self.is_changing(at, job));
            let mut made = self.take_turns(own.collect(), false);
            let (mut shifts, mut profit, mut best) = (Vec::new(), 0.0, (0.0, 0));
            for (nth, trial) in made.iter().enumerate() {
                shifts.extend_from_slice(&trial.shifts);
                profit += trial.profit;
                let net =
                    profit - self.costs.of_pause(self.layout, &shifts, self.worth(&shifts[0]));
                best = if net > best.0 { (net, nth + 1) } else { best };
            }
            made.split_off(best.1).into_iter().rev().for_each(|it| self.take_back(it));
            made.iter().for_each(|it| self.note(it));
        }
        self.joint = None;
    }

    /// Whether other jobs on a site are starting, or taking turns to move. That may yet spare this one a pause.
    fn is_changing(&self, at: usize, job: usize) -> bool {
        self.layout.staying(at).filter(|&lot| self.layout.survey.lots[lot].job != job).any(|lot| {
            let other = self.layout.job_of(lot);
            let is_growing_back = self.layout.is_growing_back[other.tenant]
                && self.price.lack(other.tenant) > TOLERANCE;
            let takes_turns =
                !(other.coupled || other.is_dense()) && (other.is_disturbed || is_growing_back);
            takes_turns || (other.young && !other.is_passing())
        })
    }

    fn take_turns(&mut self, sites: Vec<usize>, are_warm: bool) -> Vec<Trial> {
        let (mut queue, mut fruitless, mut made) = (VecDeque::from(sites), 0, Vec::new());
        while let Some(from) = queue.pop_front() {
            let before = self.trials;
            match self.best_move(from, are_warm).and_then(|it| self.make_if_it_pays(it)) {
                Some(trial) => {
                    made.push(trial);
                    queue.push_back(from);
                }
                None => fruitless += self.trials - before,
            }
            if fruitless > FRUITLESS_TRIALS || self.trials > MOST_TRIALS {
                break;
            }
        }
        made
    }

    /// Tries two moves at once, of which the second leaves the node that the first goes to. That is an exchange, or
    /// makes room. Returns a thread that must leave by way of the disk, if neither has room before the other.
    pub fn make_pairs(&mut self) -> Option<ThreadKey> {
        self.trials = 0;
        for from in self.sites() {
            if self.price.lack_at(from) < TOLERANCE / 3.0 {
                continue;
            }
            let Some(best) = self.best_pair(from) else { continue };
            let [first, second] = [0, 1].map(|nth| best.shifts[nth].lots[0].0);
            if self.is_by_disk(&best.shifts) {
                let (job, lot) = (self.layout.job_of(second), &self.layout.survey.lots[second]);
                return Some(ThreadKey { job: job.id, thread: lot.thread? });
            }
            if self.make_if_it_pays(best).is_some() {
                for job in [first, second].map(|lot| self.layout.survey.lots[lot].job) {
                    self.layout.survey.jobs[job].is_exact = true;
                }
            }
        }
        None
    }

    /// Chance keeps sites where nothing helps from always using up the work.
    fn sites(&mut self) -> Vec<usize> {
        let survey = &self.layout.survey;
        let key = |at| (self.price.at_stake(survey, at) + 1e-3) * self.dice.roll().powi(2);
        let keys = Vec::from_iter(self.layout.sites().map(key));
        let mut sites = Vec::from_iter(self.layout.sites());
        sites.sort_by(|&a, &b| keys[b].total_cmp(&keys[a]));
        sites
    }

    fn best_move(&mut self, from: usize, are_warm: bool) -> Option<Trial> {
        let (mut best, mut waiting) = (None, None);
        for group in sample::groups(self.layout, from, are_warm) {
            let (job, at) = (self.layout.job_of(group[0]), self.layout.survey.lots[group[0]].job);
            if self.joint != job.rigid.then_some(at) || self.is_asleep(job) {
                continue;
            }
            if self.is_dormant(group[0]) {
                continue;
            }
            let is_coupled = job.coupled;
            let fewest =
                if self.stays_whole(job, from) { job.threads } else { sample::fewest(job) };
            let destinations = match are_warm {
                true => self.layout.survey.lots[group[0]].warm.iter().map(|it| it.0).collect(),
                false => self.destinations(group[0]),
            };
            for to in destinations.into_iter().filter(|&to| to != from) {
                // The count doubles for as long as that pays better. All may pay where a part does not.
                let most = sample::most(self.layout, &self.price, &group, to, are_warm);
                let (mut threads, mut last) = (fewest, 0.0);
                while threads <= most {
                    let shift = sample::shift(self.layout, &group, to, threads);
                    if !sample::fits(self.layout, &shift) {
                        break;
                    }
                    let can_start = sample::can_start(self.layout, &shift);
                    let trial = self.try_out(vec![shift]);
                    // A coupled job's pause is the same for one rank as for many.
                    let merit = if is_coupled { trial.gain_cpus } else { trial.profit };
                    let is_rising = merit > std::mem::replace(&mut last, merit);
                    keep_better(if can_start { &mut best } else { &mut waiting }, trial);
                    threads = if is_rising { 2 * threads } else { most }.min(most).max(threads + 1);
                }
            }
        }
        // A link that is free is no reason to go to a far worse place.
        best.filter(|it| waiting.is_none_or(|other| it.profit > 0.6 * other.profit))
    }

    /// A job that neither runs nor queues would gain nothing by a move, and leave no CPU to others.
    fn is_asleep(&self, job: &Work) -> bool {
        let due_cpus = job.awake_demand() * self.layout.survey.tenants[job.tenant].pace();
        self.price.terms.dues[job.tenant].goal.is_none()
            && job.ready_threads < 0.5
            && job.used < due_cpus / 3.0
    }

    /// Whether each of a crowd of threads would take longer than a payback to use the CPU that its move costs. Such
    /// moves wake threads and slow their nodes, so they would call for more of themselves. A new job may only be
    /// loading its data, so its threads count for no more than they are due.
    fn is_dormant(&self, lot: usize) -> bool {
        let (survey, job) = (&self.layout.survey, self.layout.job_of(lot));
        let lot = &survey.lots[lot];
        let usual_cpus = (job.used + job.ready_threads) / job.threads as f64;
        let cpus = if lot.thread.is_some() { lot.demand } else { usual_cpus };
        let cpus = if job.age_s < MEMORY_S { cpus.min(survey.due(lot)) } else { cpus };
        let cost_cpu_s = MOVE_CPU_S + lot.bytes * MOVE_CPU_S_PER_BYTE;
        self.price.terms.dues[job.tenant].goal.is_none()
            && cpus < (cost_cpu_s / PAYBACK_S).min(TOLERANCE / 4.0)
    }

    /// What a link would cost a coupled job is known only long after it has been parted, when a short one has ended.
    fn stays_whole(&self, job: &Work, at: usize) -> bool {
        job.coupled
            && job.nodes == 1
            && job.age_s < MEMORY_S
            && self.layout.survey.sites[at].has_cores_for(job.threads as f64 * job.width)
    }

    fn best_pair(&mut self, from: usize) -> Option<Trial> {
        let (mut best, mut firsts) = (None, Vec::new());
        for group in sample::groups(self.layout, from, false) {
            if self.trials > PAIR_TRIALS {
                return None;
            }
            if self.is_asleep(self.layout.job_of(group[0])) || self.is_dormant(group[0]) {
                continue;
            }
            for to in self.destinations(group[0]) {
                let shifts = self.one_or_all(&group, to, 0.0);
                firsts.extend(shifts.into_iter().map(|shift| self.try_out(vec![shift])));
            }
        }
        firsts.sort_by(|a, b| b.profit.total_cmp(&a.profit));
        for (first, profit) in firsts.iter().map(|it| (&it.shifts[0], it.profit)) {
            let excess_bytes = sample::excess_bytes(self.layout, first);
            // Then it waits for a link, or for threads that are leaving. If it will pay by itself, nobody else need move.
            if excess_bytes <= 0.0 && !sample::can_start(self.layout, first) {
                if profit > 0.0 {
                    return best;
                }
                continue;
            }
            for group in sample::groups(self.layout, first.to, false) {
                if self.trials > PAIR_TRIALS {
                    return best;
                }
                let mut destinations = self.destinations(group[0]);
                destinations.extend((!destinations.contains(&from)).then_some(from));
                for to in destinations {
                    for second in self.one_or_all(&group, to, excess_bytes) {
                        let pair = vec![first.clone(), second];
                        if sample::can_start(self.layout, &pair[1]) || self.is_by_disk(&pair) {
                            keep_better(&mut best, self.try_out(pair));
                        }
                    }
                }
            }
        }
        best
    }

    fn destinations(&mut self, lot: usize) -> Vec<usize> {
        self.trials += self.layout.loads.len() / 32;
        sample::destinations(self.layout, &self.price, lot, &mut self.dice)
    }

    /// The fewest threads of a group that hold so many bytes, and all of a coupled one. They may lack only memory there.
    fn one_or_all(&self, group: &[usize], to: usize, bytes: f64) -> Vec<Shift> {
        let (layout, lots) = (&*self.layout, &self.layout.survey.lots);
        let all: u64 = group.iter().map(|&lot| lots[lot].threads).sum();
        let fewest = ratio(bytes, layout.each[group[0]].bytes).ceil() as u64;
        let fewest = fewest.max(sample::fewest(layout.job_of(group[0])));
        let whole = (layout.job_of(group[0]).coupled && all > fewest).then_some(all);
        let most = all.min(layout.places(&lots[group[0]], to));
        let may_part = !self.stays_whole(layout.job_of(group[0]), lots[group[0]].at);
        let counts = std::iter::once(fewest).chain(whole);
        let counts = counts.filter(|&count| count <= most && (may_part || count == all));
        counts.map(|count| sample::shift(layout, group, to, count)).collect()
    }

    /// Whether the second is one large thread that must wait on disk until the first has made room for it.
    fn is_by_disk(&self, shifts: &[Shift]) -> bool {
        let (layout, [first, second]) = (&*self.layout, shifts) else { return false };
        let &[(lot, 1)] = &second.lots[..] else { return false };
        second.to == first.from
            && sample::excess_bytes(layout, first) > 0.0
            && (1.0..=sample::bytes(layout, first)).contains(&sample::excess_bytes(layout, second))
            && layout.survey.lots[lot].thread.is_some()
            && !layout.job_of(lot).coupled
            && layout.loads[second.to].leaving_bytes < 1.0
            && !layout.survey.sites[second.to].is_cramped
    }

    fn try_out(&mut self, shifts: Vec<Shift>) -> Trial {
        self.trials += 1;
        let mut gains = self.price.gains(&self.layout.survey, &shifts);
        // What a move relieves counts for as long as it is expected to last, and any harm counts in full.
        let Outlook { lack_s, uneven_s } = self.outlook(&shifts[0]);
        // No thread is made to give way for another's evenness.
        let uneven_s = if shifts.len() > 1 { 0.0 } else { uneven_s };
        for (term, lasts_s) in [(Term::Lack, lack_s), (Term::Unevenness, uneven_s)] {
            let gain = &mut gains[term as usize];
            *gain *= if *gain > 0.0 { (lasts_s / PAYOFF_S).min(1.0) } else { 1.0 };
        }
        // No machine is freed for a rival that has just left, whatever is forecast.
        let tenant = &self.layout.survey.tenants[self.layout.job_of(shifts[0].lots[0].0).tenant];
        if tenant.entitled > (1.0 + 2.0 * DEAD_BAND) * tenant.lasting {
            gains[Term::Machines as usize] = gains[Term::Machines as usize].min(0.0);
        }
        let times = if self.is_by_disk(&shifts) { MOVES_BY_DISK } else { 1.0 };
        let cost = |it: &Shift| {
            let worth = self.worth(it);
            let shares_pause = self.joint == Some(self.layout.survey.lots[it.lots[0].0].job);
            let pause_cpu_s = match shares_pause || !self.layout.job_of(it.lots[0].0).coupled {
                true => 0.0,
                false => self.costs.of_pause(self.layout, std::slice::from_ref(it), worth),
            };
            pause_cpu_s + self.costs.of_shift(self.layout, it, worth)
        };
        let cost_cpu_s: f64 = shifts.iter().map(cost).sum();
        let greater = |a: Term, b: Term| if gains[b as usize] > gains[a as usize] { b } else { a };
        let gain_cpus = gains.iter().sum();
        Trial {
            gain_cpus,
            profit: PAYOFF_S * gain_cpus - times * cost_cpu_s,
            term: Term::ALL.into_iter().fold(Term::Lack, greater),
            shifts,
        }
    }

    fn outlook(&self, &Shift { ref lots, from, to }: &Shift) -> Outlook {
        let (survey, thread) = (&self.layout.survey, &self.price.terms.threads[lots[0].0]);
        // A node that stands half idle is proof by itself.
        let is_vacant = self.layout.loads[to].demand < survey.sites[to].cpus / 2.0;
        let vacant_s = f64::from(is_vacant) * VACANCY_LASTS * survey.sites[to].usage.idle_s;
        let uneven_s = match &self.price.terms.dues[thread.tenant].goal {
            // A goal lasts, but is met only from nodes that are beyond it.
            Some(goal) => {
                let excess = goal.excess(from, self.price.sizes(thread.tenant, from));
                let is_called_off = survey.lots[lots[0].0].from == to;
                f64::from(is_called_off || (0..2).any(|nth| excess[nth] > thread.sizes[nth] / 2.0))
                    * PAYOFF_S
            }
            // Mere evenness is in no hurry, and the next job of a stream may be about to start there.
            None => self.outlooks[from].uneven_s.max(vacant_s / 4.0),
        };
        // Where the job has many threads already, those most likely just wait for a checkpoint, or for the others.
        let has_many = self.layout.threads_at(thread.job, to) as f64 >= MANY_THREADS;
        let lack_s = match has_many && !self.layout.is_growing_back[thread.tenant] {
            true => (self.outlooks[from].lack_s - PAYOFF_S).max(0.0),
            false => self.outlooks[from].lack_s.max(vacant_s),
        };
        Outlook { lack_s, uneven_s }
    }

    /// A pause takes CPU from the very tenant that lacks it. The longer that has lasted, the longer it may take to pay.
    fn worth(&self, shift: &Shift) -> f64 {
        let worth = PAUSE_WORTH * self.price.worth(self.layout.job_of(shift.lots[0].0).tenant);
        (worth / (self.outlooks[shift.from].lack_s / PAYOFF_S).max(1.0)).max(1.0)
    }

    fn make_if_it_pays(&mut self, trial: Trial) -> Option<Trial> {
        if trial.profit <= 0.0 {
            return None;
        }
        // What better weights on its nodes would gain by themselves is no reason to move.
        let sites = trial.shifts.iter().flat_map(|it| [it.from, it.to]);
        self.price.settle(&self.layout.survey, sites.clone().chain(sites));
        let mut trial = Some(self.try_out(trial.shifts)).filter(|it| it.profit > 0.0)?;
        // A later plan finds the first of a pair again, once the second has made room for it.
        if trial.shifts.len() > 1 && !sample::can_start(self.layout, &trial.shifts[0]) {
            trial.shifts.remove(0);
        }
        self.make(&trial);
        if self.joint.is_none() {
            self.note(&trial);
        }
        let (count, first) = (self.layout.loads.len(), self.dice.below(self.layout.loads.len()));
        let others = (0..count.min(SETTLED_SITES)).map(|nth| (first + nth) % count);
        self.price.settle(&self.layout.survey, others.clone().chain(others));
        Some(trial)
    }

    fn make(&mut self, trial: &Trial) {
        self.price.shift(&self.layout.survey, &trial.shifts);
        for shift in &trial.shifts {
            let is_away =
                !self.layout.is_at_home(self.layout.job_of(shift.lots[0].0).tenant, shift.to);
            let reason =
                if is_away && trial.term == Term::Lack { UNPACKED } else { trial.term.reason() };
            for &(lot, threads) in &shift.lots {
                self.layout.send(lot, shift.to, threads, reason);
                self.price.terms.threads.push(self.price.terms.threads[lot]);
            }
        }
    }

    /// For moves that will not be taken back.
    fn note(&mut self, made: &Trial) {
        for &(lot, _) in made.shifts.iter().flat_map(|it| &it.lots) {
            let Thread { job, tenant, .. } = self.price.terms.threads[lot];
            self.costs.note_move(job);
            if made.term == Term::Unevenness && self.layout.survey.lots[lot].warm.is_empty() {
                self.price.terms.dues[tenant].goal.iter_mut().for_each(Goal::tighten);
            }
            // The node may send a crowd of threads wherever is quickest, but not the few that were found CPU.
            let job = &mut self.layout.survey.jobs[job];
            job.is_exact |= made.term == Term::Lack && !job.is_dense();
        }
    }

    /// Undoes the last move that was made.
    fn take_back(&mut self, Trial { mut shifts, .. }: Trial) {
        for shift in &mut shifts {
            (shift.from, shift.to) = (shift.to, shift.from);
            for _ in &shift.lots {
                self.layout.take_back();
                self.price.terms.threads.pop();
            }
        }
        self.price.shift(&self.layout.survey, &shifts);
    }
}

fn keep_better(best: &mut Option<Trial>, trial: Trial) {
    if trial.profit > best.as_ref().map_or(0.0, |it| it.profit) {
        *best = Some(trial);
    }
}
