//! The last rule: a tenant that is measured to be off its share is made good, whatever kind of job is in the way.
//!
//! The other rules go by stand-ins, such as counts of threads. This one looks for a [remedy](super::remedy), and
//! applies it once the lack of it has cost as much as its moves will. The others may then not undo it.

use super::layout::{Layout, Move};
use super::service::Service;
use super::{payoff, remedy};
use crate::parameters::{CONFIRM_S, HORIZON_S, MEMORY_S, READING_S, TOLERANCE, ratio, smooth};
use crate::planner::survey::Work;
use std::collections::BTreeMap;
use tidewater_model::ThreadKey;

const SEARCH_EVERY_S: f64 = 0.5;
/// The part of its share by which a tenant must be off, and by which a move must help.
const BAND: f64 = TOLERANCE / 3.0;
/// To save a thread twice and restore it costs about as much as so many moves.
const MOVES_BY_DISK: f64 = 3.0;

#[derive(Debug, Default)]
pub struct Redress {
    waited_s: f64,
    searches: usize,
}

/// The CPUs that a tenant has been entitled to and has been served, over the last few seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Treatment {
    due_cpus: f64,
    served_cpus: f64,
    is_starved: bool,
}

impl Treatment {
    pub fn note(&mut self, due_cpus: f64, served_cpus: f64, elapsed_s: f64) {
        smooth(&mut self.due_cpus, due_cpus, elapsed_s, 2.0 * READING_S);
        smooth(&mut self.served_cpus, served_cpus, elapsed_s, 2.0 * READING_S);
        self.is_starved = served_cpus < due_cpus / 2.0;
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    fn is_unfair(&self) -> bool {
        ratio((self.due_cpus - self.served_cpus).abs(), self.due_cpus) > BAND
    }
}

impl Redress {
    /// Returns a thread that must leave by way of the disk, if only that would help.
    pub fn apply(&mut self, layout: &mut Layout, elapsed_s: f64) -> Option<ThreadKey> {
        self.waited_s += elapsed_s;
        if self.waited_s < SEARCH_EVERY_S {
            return None;
        }
        let elapsed_s = std::mem::take(&mut self.waited_s);
        let steps = self.search(layout);

        let mut gains = vec![0.0; layout.survey.jobs.len()];
        let mut gained_cpus = 0.0;
        for step in &steps {
            let jobs = by_job(layout, &step.moves).into_keys();
            jobs.for_each(|job| gains[job] += step.gain_cpus - gained_cpus);
            gained_cpus = step.gain_cpus;
        }
        for (job, &gain_cpus) in layout.survey.jobs.iter_mut().zip(&gains) {
            let memory_s = if gain_cpus > 0.0 { HORIZON_S } else { MEMORY_S / 2.0 };
            smooth(&mut job.forgone_cpu_s, 0.0, elapsed_s, memory_s);
            job.forgone_cpu_s += gain_cpus * elapsed_s;
        }

        let runs = (1..=steps.len()).rev().map(|count| steps[..count].iter());
        let mut runs = runs.map(|run| Vec::from_iter(run.flat_map(|it| it.moves.clone())));
        let is_overdue = |moves: &Vec<Move>| {
            let times = if steps[0].is_by_disk { MOVES_BY_DISK } else { 1.0 };
            by_job(layout, moves).into_iter().all(|(job, moves)| {
                let patience_cpu_s = READING_S * gains[job];
                layout.survey.jobs[job].forgone_cpu_s
                    >= patience_cpu_s + times * cost_cpu_s(layout, &moves)
            })
        };
        let moves = runs.find(is_overdue)?;
        for it in &moves {
            let job = &mut layout.survey.jobs[layout.survey.lots[it.lot].job];
            (job.forgone_cpu_s, job.is_redressed) = (0.0, true);
        }
        if steps[0].is_by_disk {
            let lot = &layout.survey.lots[moves[0].lot];
            return Some(ThreadKey { job: layout.survey.jobs[lot.job].id, thread: lot.thread? });
        }
        moves.iter().for_each(|it| layout.make(it));
        None
    }

    /// Every step that this returns gains something.
    fn search(&mut self, layout: &mut Layout) -> Vec<remedy::Step> {
        let tenants = &layout.survey.tenants;
        let is_wronged =
            |&at: &usize| tenants[at].entitled > 0.0 && tenants[at].treatment.is_unfair();
        // Their readings do not show what they would use.
        let is_parted = |job: &&Work| layout.survey.gathered_speed_up(job) > 1.0 + TOLERANCE / 2.0;
        let parted = layout.survey.jobs.iter().filter(is_parted).map(|job| job.tenant);
        let wronged = Vec::from_iter((0..tenants.len()).filter(is_wronged).chain(parted));
        if wronged.is_empty() || !tenants.iter().any(|tenant| tenant.contends()) {
            return Vec::new();
        }
        self.searches += 1;
        let node_cpus = ratio(layout.survey.cpus, layout.loads.len() as f64);
        let least_share = wronged.iter().map(|&at| tenants[at].entitled).fold(f64::MAX, f64::min);
        let least_cpus = BAND * least_share.clamp(node_cpus / 2.0, 8.0 * node_cpus);
        let tenant = wronged[self.searches % wronged.len()];

        let (mut gainful, mut moves) = (Vec::<remedy::Step>::new(), Vec::new());
        for step in remedy::search(layout, tenant, self.searches, least_cpus) {
            moves.extend(step.moves);
            if step.gain_cpus >= gainful.last().map_or(0.0, |it| it.gain_cpus) + least_cpus {
                gainful.push(remedy::Step { moves: std::mem::take(&mut moves), ..step });
            }
        }
        gainful
    }
}

/// Applies a rule. Jobs that have been redressed stay where they are if tenants would otherwise lose by it.
pub fn without_undoing(layout: &mut Layout, rule: impl Fn(&mut Layout)) {
    let first = layout.each.len();
    rule(layout);
    let moves_redressed = (first..layout.each.len()).any(|lot| layout.job_of(lot).is_redressed);
    if moves_redressed && !keep_if_harmless(layout, first) {
        layout.holds_redressed = true;
        rule(layout);
        layout.holds_redressed = false;
    }
}

/// Takes back the moves since there were so many lots, if tenants would lack more for them. Returns whether they stand.
pub fn keep_if_harmless(layout: &mut Layout, lots: usize) -> bool {
    if layout.each.len() == lots {
        return true;
    }
    let after_cpus = Service::of(layout).lacking_cpus;
    let moves = layout.take_back_to(lots);
    let is_harmless = after_cpus <= Service::of(layout).lacking_cpus + 1e-3;
    if is_harmless {
        moves.iter().for_each(|it| layout.make(it));
    }
    is_harmless
}

fn by_job(layout: &Layout, moves: &[Move]) -> BTreeMap<usize, Vec<Move>> {
    let mut jobs = BTreeMap::<_, Vec<_>>::new();
    moves.iter().for_each(|it| jobs.entry(layout.survey.lots[it.lot].job).or_default().push(*it));
    jobs
}

/// What these moves of one job cost. All of a coupled job waits until the last has landed.
fn cost_cpu_s(layout: &Layout, moves: &[Move]) -> f64 {
    let job = layout.job_of(moves[0].lot);
    let cpu_s = if job.coupled {
        let pause_s = CONFIRM_S + job.paused_s + payoff::crossing_s(layout, moves.iter().copied());
        let due_cpus = job.demand * layout.survey.tenants[job.tenant].pace();
        pause_s * job.used.midpoint(due_cpus)
    } else {
        moves.iter().map(|it| remedy::cost_cpu_s(layout, it)).sum()
    };
    cpu_s * job.restlessness().sqrt()
}
