//! The terms of the price: what each tenant, job and thread brings to them, and their curves.
//!
//! Nothing here changes while a plan makes its moves. What moves change is in [`super::price`].

use super::PAYOFF_S;
use super::cost::Costs;
use super::history::History;
use crate::parameters::{
    DEAD_BAND, LAG_BOUND_S, MANY_THREADS, MEMORY_S, READING_S, TOLERANCE, ratio,
};
use crate::planner::placement::Layout;
use crate::planner::survey::{Site, Work};
use std::collections::BTreeMap;

/// What a CPU is worth to a tenant that has more than its share.
const SURPLUS_WORTH: f64 = 0.075;
/// How much that rises for each part of its share that it lacks, from a little above its share on.
const WORTH_PER_LACK: f64 = 1.25 / TOLERANCE;
const HEADROOM: f64 = 0.014;
/// A borrower pays this part of the CPUs of each node that it holds outside its home. So it keeps
/// a node on which a third would stand idle once it lacks 4%, and one with a fifth at 8%.
pub const RENT: f64 = 0.25;
/// Memory that is left outside a home, or is uneven, holds up the next handover for as long as it would take to move.
/// So those terms are multiples of what the threads cost to move, and apply to light and heavy threads alike.
const AWAY_MOVES: f64 = 3.0;
const UNEVEN_MOVES: f64 = 4.0;
/// Until that is measured, to part a job's ranks is as bad as to leave it a tenth short. This is for each CPU that it is due.
const SPLIT_PRICE: f64 = 0.5;
/// A job that waits for more of its time than this is given no more room for it.
const MOST_WAITING: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Term {
    Lack,
    Machines,
    Unevenness,
    Links,
}

pub struct Terms {
    /// One for each tenant. The last is for the share of threads that come and go, which may start anywhere.
    pub dues: Vec<Due>,
    pub jobs: Vec<Gang>,
    /// For each lot, one of its threads.
    pub threads: Vec<Thread>,
    /// For each site, the CPUs that borrowers have booked.
    pub booked_cpus: Vec<f64>,
    /// What it costs to move the threads that are due one CPU, over [`PAYOFF_S`].
    crowding_stake: f64,
    best_link_bytes_per_s: f64,
}

#[derive(Default)]
pub struct Due {
    pub cpus: f64,
    /// Above 1 if the tenant is owed CPU.
    weight: f64,
    /// The factor on its excess. It is 1 if it owes all that a tenant can.
    debt: f64,
    pub goal: Option<Goal>,
}

/// How a tenant's threads should lie, if it is packed or spread.
pub struct Goal {
    pub is_home: bool,
    /// For each site. They add up to 1.
    pub parts: Vec<f64>,
    /// The sums of the threads' [sizes](Thread::sizes).
    pub totals: [f64; 2],
    /// The part by which a site may be off for nothing.
    pub band: f64,
    /// What it costs to move them all, over [`PAYOFF_S`].
    stake: f64,
}

/// A job, as far as its threads wait for one another.
#[derive(Clone, Copy, Default)]
pub struct Gang {
    /// The CPUs that it is due, if they all run at the pace of its most crowded node.
    pub paced_cpus: f64,
    /// The price of each unit of [`traffic`], if one node could hold it and it would run faster there.
    gathering_stake: f64,
    /// The price of each unit of a node's [`slowness`].
    slow_stake: f64,
    /// What each unit of traffic that a move adds is presumed to cost. That keeps ranks together, and gathers none.
    parting_stake: f64,
}

#[derive(Clone, Copy, Default)]
pub struct Thread {
    pub job: usize,
    pub tenant: usize,
    /// The room that it needs before any flexible thread: first if its tenant is due all that it wants, and otherwise second.
    pub firm: [f64; 2],
    /// How much of that it uses.
    pub taken: f64,
    /// The most that it can use of what those leave.
    pub flexible: f64,
    pub due: f64,
    /// Its due, unless its tenant's goal says where it belongs.
    pub crowding: f64,
    /// What it counts for in that goal, by two measures.
    pub sizes: [f64; 2],
}

impl Term {
    pub const ALL: [Self; 4] = [Self::Lack, Self::Machines, Self::Unevenness, Self::Links];

    pub fn reason(self) -> &'static str {
        match self {
            Self::Lack => "no weights could give every tenant its share otherwise",
            Self::Machines => "its tenant's share fits on fewer machines",
            Self::Unevenness => "the node has more than its part of the threads",
            Self::Links => "its ranks wait for the links between them",
        }
    }
}

impl Terms {
    pub fn new(layout: &Layout, history: &History) -> Self {
        let survey = &layout.survey;
        let due = |at: usize| Due {
            weight: history.weight(&survey.tenants[at]),
            debt: (-survey.tenants[at].lag_s / LAG_BOUND_S).clamp(0.0, 1.0).powi(2),
            goal: Goal::of(layout, at),
            ..Due::default()
        };
        let mut terms = Self {
            dues: (0..survey.tenants.len()).map(due).collect(),
            jobs: vec![Gang::default(); survey.jobs.len()],
            threads: Vec::new(),
            booked_cpus: vec![0.0; survey.sites.len()],
            crowding_stake: 0.0,
            best_link_bytes_per_s: survey.best_link_bytes_per_s(),
        };
        let (mut crowding_cpus, mut crowding_cpu_s) = (0.0, 0.0);
        for (index, lot) in survey.lots.iter().enumerate() {
            let (cpu_s, count) = (Costs::of_thread(layout, index), lot.threads as f64);
            let (job, thread) =
                (&survey.jobs[lot.job], terms.thread(layout, history, index, cpu_s));
            let due = &mut terms.dues[job.tenant];
            due.cpus += count * thread.due;
            terms.jobs[lot.job].paced_cpus += f64::from(job.is_paced()) * count * thread.due;
            if let Some(goal) = due.goal.as_mut().filter(|_| thread.sizes[0] > 0.0) {
                goal.totals = [0, 1].map(|nth| goal.totals[nth] + count * thread.sizes[nth]);
                goal.stake += count * cpu_s / PAYOFF_S;
            } else if thread.crowding > 0.0 && survey.tenants[job.tenant].will_contend() {
                crowding_cpus += count * thread.crowding;
                crowding_cpu_s += count * cpu_s;
            }
            terms.threads.push(thread);
        }
        terms.crowding_stake = ratio(crowding_cpu_s, crowding_cpus) / PAYOFF_S;
        for home in &layout.homes {
            terms.booked_cpus.iter_mut().zip(home).for_each(|(all, cpus)| *all += cpus);
        }
        let is_contended = survey.tenants.iter().any(|it| it.will_contend());
        let unplaced_cpus = survey.cpus - terms.dues.iter().map(|it| it.cpus).sum::<f64>();
        let cpus = f64::from(is_contended) * unplaced_cpus.max(0.0);
        terms.dues.push(Due { cpus, weight: 1.0, ..Due::default() });
        terms.price_links(layout, history);
        terms
    }

    fn thread(
        &self,
        layout: &Layout,
        history: &History,
        index: usize,
        moving_cpu_s: f64,
    ) -> Thread {
        let (survey, lot) = (&layout.survey, &layout.survey.lots[index]);
        let (job, due) = (&survey.jobs[lot.job], survey.due(lot));
        let mut thread = Thread { job: lot.job, tenant: job.tenant, ..Thread::default() };
        if lot.is_passing {
            return thread;
        }
        // Threads that come and go need room for when they are awake, unless that is seldom.
        let firm = layout.each[index].firm;
        let napping = f64::from(job.age_s > MEMORY_S / 4.0) * job.waking_demand;
        let firm = firm.clamp(due, (4.0 * due).max(napping));
        match (survey.tenants[job.tenant].will_contend() || job.is_spread, job.is_paced()) {
            (false, _) => (thread.firm[0], thread.due) = (firm, firm),
            (true, true) => (thread.firm[1], thread.due) = (firm, firm),
            (true, false) => (thread.flexible, thread.due) = (lot.demand, due),
        }
        // Ranks that fall short of their due leave gaps in it.
        let efficiency = history.efficiency(job);
        thread.taken = efficiency * (thread.firm[0] + thread.firm[1]);
        // One whose demand comes and goes leaves its room to flexible threads in between.
        if thread.flexible == 0.0 && survey.tenants[job.tenant].peak.is_some() {
            thread.taken = efficiency * due;
        }
        // They need more room than their due, as do ranks that all wait for messages at once, and then all compute.
        let waiting_part = f64::from(job.is_paced()) * job.waiting_part.min(MOST_WAITING);
        let busy_part = (efficiency + TOLERANCE / 2.0)
            .min(1.0 - waiting_part * ratio(firm, lot.demand).min(1.0));
        thread.firm = thread.firm.map(|cpus| (cpus / busy_part).min(job.thread_cpus.max(cpus)));
        // Reports are a moment behind the moves, and until then a large thread counts as one of the usual size.
        let are_sizes_known = job.is_dense() && !(job.is_growing || job.has_just_moved);
        match &self.dues[job.tenant].goal {
            Some(goal) if goal.is_home => thread.sizes = [moving_cpu_s, 0.0],
            Some(_) if lies_evenly(layout, job) => {
                thread.sizes = [1.0, f64::from(are_sizes_known) * layout.each[index].bytes]
            }
            _ => thread.crowding = f64::from(!job.is_spread) * due,
        }
        thread
    }

    /// A job's waiting is put down to its links only as far as other links, or none, could be had.
    fn price_links(&mut self, layout: &Layout, history: &History) {
        let survey = &layout.survey;
        let mut cells = BTreeMap::<(usize, usize), f64>::new();
        for lot in survey.lots.iter().filter(|lot| survey.jobs[lot.job].coupled) {
            *cells.entry((lot.job, lot.from)).or_default() += lot.threads as f64;
        }
        // For each job, the sums of its traffic and its slowness, and its slowest link.
        let mut uses = vec![(0.0, 0.0, f64::MAX); survey.jobs.len()];
        for ((job, at), threads) in cells {
            let (site, (sent, slow, link)) = (&survey.sites[at], &mut uses[job]);
            *sent += traffic(&survey.jobs[job], threads, site);
            *slow += self.slowness(site);
            *link = site.link_bytes_per_s.min(*link);
        }
        for (at, job) in
            survey.jobs.iter().enumerate().filter(|it| it.1.coupled && it.1.threads > 0)
        {
            let (due_cpus, (sent, slow, link)) = (survey.job_due(job), uses[at]);
            let worth = self.dues[job.tenant].weight * due_cpus;
            let gathered = survey.gathered_speed_up(job) - 1.0;
            let slow_part = (1.0 - link / self.best_link_bytes_per_s).max(0.0);
            let sped = (survey.unlinked_speed_up(job) - 1.0) * slow_part;
            let [gathered, sped] = [gathered, sped]
                .map(|it| it * f64::from(it > TOLERANCE / 2.0) * history.link_trust(job));
            let gang = &mut self.jobs[at];
            gang.gathering_stake = worth * ratio(gathered, sent * link) * link;
            gang.slow_stake = worth * ratio((sped - gathered).max(0.0), slow);
            gang.parting_stake = worth * f64::from(!job.is_dense()) * SPLIT_PRICE * link;
        }
    }

    /// How much longer a site's link takes than the best.
    fn slowness(&self, site: &Site) -> f64 {
        (self.best_link_bytes_per_s / site.link_bytes_per_s - 1.0).max(0.0)
    }

    /// What a job pays for having so many ranks on a site: as it has been measured, and as is presumed.
    pub fn links(&self, (at, job): (usize, &Work), threads: f64, site: &Site) -> [f64; 2] {
        let (gang, traffic) = (&self.jobs[at], traffic(job, threads, site));
        let slowness = f64::from(traffic > 0.0) * self.slowness(site);
        [gang.gathering_stake * traffic + gang.slow_stake * slowness, gang.parting_stake * traffic]
    }

    /// For a site whose threads are due so many CPUs.
    pub fn crowding(&self, site: &Site, due_cpus: f64) -> f64 {
        let excess = due_cpus / site.steady_cpus - 1.0 - DEAD_BAND;
        UNEVEN_MOVES * self.crowding_stake * site.steady_cpus * ramp(excess)
    }
}

impl Due {
    /// The part of it that is lacking if so many CPUs are served.
    pub fn lack(&self, served_cpus: f64) -> f64 {
        ratio(self.cpus - served_cpus, self.cpus)
    }

    /// Whether it is predicted to have more than P4 allows, and is measured to have had it.
    pub fn is_far_ahead(&self, served_cpus: f64) -> bool {
        self.debt > 0.25 && self.lack(served_cpus) < -TOLERANCE / 2.0
    }

    /// What one more CPU would be worth to it.
    pub fn worth(&self, served_cpus: f64) -> f64 {
        self.weight * WORTH_PER_LACK * (self.lack(served_cpus) + HEADROOM)
    }

    pub fn price(&self, served_cpus: f64) -> f64 {
        let lack = (self.lack(served_cpus) + HEADROOM).max(0.0);
        // Too much breaks the promise too, once weights have proved unable to take it back.
        let excess = (-self.lack(served_cpus) - HEADROOM).max(0.0);
        let error = self.weight * lack * lack + self.debt * excess * excess;
        self.cpus * WORTH_PER_LACK * error / 2.0 - SURPLUS_WORTH * served_cpus
    }
}

impl Goal {
    fn of(layout: &Layout, tenant: usize) -> Option<Self> {
        let is_home = !layout.homes[tenant].is_empty();
        let mut parts =
            if is_home { home_parts(layout, tenant) } else { spread_parts(layout, tenant)? };
        let sum: f64 = parts.iter().sum();
        parts.iter_mut().for_each(|part| *part = ratio(*part, sum));
        // A few cold moves would take longer than all of a warm handover. Just after moves, sizes are not known.
        let is_disturbed =
            layout.lots_of[tenant].iter().any(|&lot| layout.job_of(lot).has_just_moved);
        let band = DEAD_BAND
            * if is_home {
                2.0
            } else if is_disturbed {
                1.5
            } else {
                1.0
            };
        let mut goal = Self { is_home, band, parts, totals: [0.0; 2], stake: 0.0 };
        let is_cold =
            layout.lots_of[tenant].iter().all(|&lot| layout.survey.lots[lot].warm.is_empty());
        let is_sparse = layout.lots_of[tenant].iter().all(|&lot| !layout.job_of(lot).is_dense());
        if is_cold && layout.is_growing_back[tenant] && (is_disturbed || is_sparse) {
            goal.tighten();
        }
        Some(goal)
    }

    /// Once threads with no checkpoints must be sent to spread a tenant, they go nearly all the way, so that it then has the whole band to drift in.
    pub fn tighten(&mut self) {
        self.band = if self.is_home { self.band } else { DEAD_BAND / 3.0 };
    }

    /// How far a site with threads of these sizes is beyond its part, by each measure.
    pub fn excess(&self, at: usize, sizes: [f64; 2]) -> [f64; 2] {
        [0, 1].map(|nth| sizes[nth] - self.parts[at] * self.totals[nth])
    }

    /// For a site that has so many of the tenant's threads, of these sizes in all.
    pub fn price(&self, (at, site): (usize, &Site), threads: f64, sizes: [f64; 2]) -> (Term, f64) {
        let part = self.parts[at];
        if part == 0.0 {
            let rent = f64::from(self.is_home && threads > 0.0) * RENT * site.steady_cpus;
            let away = AWAY_MOVES * self.stake * ratio(sizes[0], self.totals[0]);
            return (if self.is_home { Term::Machines } else { Term::Unevenness }, rent + away);
        }
        // No unevenness at home is as bad as staying outside it.
        let (band, moves) = (self.band, if self.is_home { AWAY_MOVES / 2.0 } else { UNEVEN_MOVES });
        let uneven = |nth: usize| {
            let off = ratio(sizes[nth], part * self.totals[nth]) - 1.0;
            // Threads need not fill a home. Lack sends them where its CPUs would stand idle.
            let off = if self.is_home { off } else { off.abs() };
            // The slight slope within the band only chooses among moves that pay anyway.
            moves * ramp(off - band) + TOLERANCE * ramp(off)
        };
        (Term::Unevenness, self.stake * part * (uneven(0) + uneven(1)))
    }
}

/// Where threads have their checkpoints so or are slow to copy, the machines that a borrower shares take as many as the others,
/// so that all links carry alike.
fn home_parts(layout: &Layout, tenant: usize) -> Vec<f64> {
    let (survey, home) = (&layout.survey, &layout.homes[tenant]);
    let lots = || layout.lots_of[tenant].iter().map(|&lot| &survey.lots[lot]);
    let threads: f64 = lots().map(|lot| lot.threads as f64).sum();
    let copying_s: f64 = lots().map(|lot| lot.threads as f64 * survey.crossing_s(lot)).sum();
    let nodes = home.iter().filter(|&&cpus| cpus > 0.0).count() as f64;
    let is_warm = lots().any(|lot| !lot.warm.is_empty());
    let are_alike = (is_warm && threads >= MANY_THREADS * nodes) || copying_s > READING_S * nodes;
    let part = |(&cpus, site): (&f64, &Site)| match are_alike {
        _ if site.is_closed() => 0.0,
        true => site.steady_cpus * f64::from(cpus > 0.0),
        false => cpus,
    };
    home.iter().zip(&survey.sites).map(part).collect()
}

/// Those of a borrower that grows back do too, if it has one for each node, so that it can as quickly shrink again.
fn lies_evenly(layout: &Layout, job: &Work) -> bool {
    let is_free = !(job.coupled || job.fleeting) && job.threads >= layout.loads.len() as u64;
    let is_alone = layout.homes.iter().all(Vec::is_empty);
    job.is_spread || (layout.is_growing_back[job.tenant] && is_free && is_alone)
}

/// Weights can keep the share of a tenant that lies evenly, whichever nodes are lost.
fn spread_parts(layout: &Layout, tenant: usize) -> Option<Vec<f64>> {
    let (survey, lots) = (&layout.survey, &layout.lots_of[tenant]);
    let jobs = lots.iter().map(|&lot| layout.job_of(lot)).filter(|job| lies_evenly(layout, job));
    let job = jobs.max_by_key(|job| job.threads)?;
    if job.is_dwindling || !survey.tenants[tenant].contends() {
        return None;
    }
    // A node that long jobs leave little of keeps about what it has.
    let mut held = vec![0.0; survey.sites.len()];
    for lot in lots.iter().map(|&lot| &survey.lots[lot]) {
        held[lot.at] += f64::from(lies_evenly(layout, &survey.jobs[lot.job])) * lot.threads as f64;
    }
    let open = || layout.sites().filter_map(|at| Some((layout.open_cpus(at)?, held[at])));
    let each_cpus = ratio(open().map(|it| it.0).sum(), open().map(|it| it.1).sum());
    let part = |at: usize| {
        // A thread that filled its gaps is no reason to stay so thin there.
        let is_refilled = layout.is_growing_back[tenant] && held[at] > 0.0;
        let kept_cpus =
            if is_refilled { survey.sites[at].steady_cpus } else { held[at] * each_cpus };
        let cpus = layout.open_cpus(at).unwrap_or(kept_cpus);
        cpus * f64::from(survey.sites[at].cpu.meets(job.need))
    };
    Some(layout.sites().map(part).collect())
}

/// The time that a site's link takes for each byte that a job's ranks send, if so many of them are there.
fn traffic(job: &Work, threads: f64, site: &Site) -> f64 {
    let part = ratio(threads, job.threads as f64);
    part * (1.0 - part) / site.link_bytes_per_s
}

/// Nothing up to 0. Its slope then rises to 1, and is a half at about 0.03.
fn ramp(excess: f64) -> f64 {
    const BEND: f64 = 0.05;
    if excess > 0.0 { (excess * excess + BEND * BEND).sqrt() - BEND } else { 0.0 }
}
