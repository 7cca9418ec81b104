//! What a move costs, in CPU seconds.

use super::terms::RENT;
use super::{PAYOFF_S, Shift};
use crate::parameters::{MOVE_CPU_S, MOVE_CPU_S_PER_BYTE};
use crate::planner::placement::Layout;
use std::collections::BTreeMap;

/// The part of a thread that is sent to a node which has its checkpoint.
const REWRITTEN: f64 = 0.1;
/// The factor for a move that takes a rack's uplink.
const FAR: f64 = 1.25;
/// The factor for the first move of a job at rest. Moves then end well short of where they would begin again,
/// and the noise in readings moves nothing.
const FIRST: f64 = 2.0;
/// The factor for calling a move off, which loses what has been sent.
const CALLING_OFF: f64 = 0.5;
/// The least that a move keeps a thread from running.
const PAUSE_S: f64 = 0.1;

pub struct Costs {
    /// For each job, whether any of its threads is under an order.
    is_moving: Vec<bool>,
}

impl Costs {
    pub fn new(layout: &Layout) -> Self {
        let mut is_moving = vec![false; layout.survey.jobs.len()];
        layout.survey.lots.iter().for_each(|lot| is_moving[lot.job] |= lot.at != lot.from);
        Self { is_moving }
    }

    pub fn note_move(&mut self, job: usize) {
        self.is_moving[job] = true;
    }

    /// What its own threads lose, and the nodes. `worth` is the factor on CPU that cannot be made up for.
    pub fn of_shift(&self, layout: &Layout, shift: &Shift, worth: f64) -> f64 {
        let sites = &layout.survey.sites;
        let link = sites[shift.from].link_bytes_per_s.min(sites[shift.to].link_bytes_per_s);
        let cpu_s = |&(lot, threads): &(usize, u64)| {
            let bytes = sent_bytes(layout, (lot, threads), shift.to);
            sending_cpu_s(layout, lot, (threads as f64, bytes), link, worth)
        };
        // To win a machine back must take far more than to keep it, or a borrower would come and go with every reading.
        let job = layout.survey.lots[shift.lots[0].0].job;
        let is_new = !layout.is_at_home(layout.survey.jobs[job].tenant, shift.to)
            && layout.threads_at(job, shift.to) == 0;
        let deposit = f64::from(is_new) * RENT * sites[shift.to].steady_cpus * PAYOFF_S;
        deposit + self.factor(layout, shift) * shift.lots.iter().map(cpu_s).sum::<f64>()
    }

    /// What the other ranks of one job lose while they wait for these shifts, which share one pause.
    pub fn of_pause(&self, layout: &Layout, shifts: &[Shift], worth: f64) -> f64 {
        let mut links = BTreeMap::<(usize, bool), f64>::new();
        for shift in shifts {
            let bytes: f64 = shift.lots.iter().map(|&it| sent_bytes(layout, it, shift.to)).sum();
            for (at, is_inward) in [(shift.from, false), (shift.to, true)] {
                *links.entry((at, is_inward)).or_default() +=
                    bytes / layout.survey.sites[at].link_bytes_per_s;
            }
        }
        let crossing_s = links.into_values().fold(0.0, f64::max);
        self.factor(layout, &shifts[0])
            * pause_cpu_s(layout, shifts[0].lots[0].0, crossing_s, worth)
    }

    /// For one of a lot's threads, sent whole, if half of its job moves with it.
    pub fn of_thread(layout: &Layout, index: usize) -> f64 {
        let (survey, job) = (&layout.survey, layout.job_of(index));
        let lot = &survey.lots[index];
        let link = survey.sites[lot.from].link_bytes_per_s;
        let pause_cpu_s = pause_cpu_s(layout, index, survey.crossing_s(lot), 1.0);
        let cpu_s = sending_cpu_s(layout, index, (1.0, lot.bytes), link, 1.0)
            + pause_cpu_s / (job.threads as f64 / 2.0).max(1.0);
        cpu_s * job.restlessness().sqrt()
    }

    fn factor(&self, layout: &Layout, shift: &Shift) -> f64 {
        let (lot, sites) = (&layout.survey.lots[shift.lots[0].0], &layout.survey.sites);
        let way = match () {
            _ if lot.from == shift.to => CALLING_OFF,
            _ if sites[shift.from].rack != sites[shift.to].rack => FAR,
            _ => 1.0,
        };
        let start = if self.is_moving[lot.job] { 1.0 } else { FIRST };
        // A spike moves a thread once each way. Moves beyond that have been chasing noise.
        let job = &layout.survey.jobs[lot.job];
        way * start * job.restlessness().sqrt() * job.moves.max(1.0)
    }
}

fn sent_bytes(layout: &Layout, (lot, threads): (usize, u64), to: usize) -> f64 {
    let cold = threads.saturating_sub(warm_at(layout, lot, to));
    (cold as f64 + REWRITTEN * (threads - cold) as f64) * layout.survey.lots[lot].bytes
}

/// For so many of a lot's threads, which send so many bytes in all.
fn sending_cpu_s(
    layout: &Layout,
    lot: usize,
    (threads, bytes): (f64, f64),
    link_bytes_per_s: f64,
    worth: f64,
) -> f64 {
    let lost_cpus = layout.survey.due(&layout.survey.lots[lot]).max(worth * layout.each[lot].firm);
    threads * MOVE_CPU_S
        + bytes * MOVE_CPU_S_PER_BYTE
        + (threads * PAUSE_S + bytes / link_bytes_per_s) * lost_cpus
}

/// All the ranks of a coupled job wait, which a tenant that is owed CPU can least afford.
fn pause_cpu_s(layout: &Layout, lot: usize, crossing_s: f64, worth: f64) -> f64 {
    let (survey, job) = (&layout.survey, layout.job_of(lot));
    let pause_s = f64::from(job.coupled) * (PAUSE_S + job.paused_s + crossing_s);
    pause_s * survey.job_due(job) * survey.tenants[job.tenant].urgency().max(worth)
}

/// How many of a lot's threads have a checkpoint on a site.
pub fn warm_at(layout: &Layout, lot: usize, site: usize) -> u64 {
    layout.survey.lots[lot].warm.iter().find(|it| it.0 == site).map_or(0, |it| it.1)
}
