//! Keeps track of who would be served what, and so prices a move from the nodes that it touches alone.
//!
//! Each node serves as the [weights](crate::planner::weights) have it: first tenants that are due all they want,
//! then coupled jobs. It divides the rest so that its tenants lack equal parts of their shares, given what
//! they get elsewhere. A few rounds of that over all nodes come close to the best weights.

use super::Shift;
use super::terms::{Term, Terms, Thread};
use crate::parameters::{TOLERANCE, ratio};
use crate::planner::placement::Layout;
use crate::planner::survey::{Site, Survey};

/// The work of dividing all nodes, in visits to one tenant on one node.
const SETTLING_VISITS: usize = 20_000;
/// What a CPU is worth to firm threads beyond what it adds to their tenants' shares, since they cannot make up for it elsewhere.
const OVERLOAD_WORTH: f64 = 0.2;
/// Threads that come and go are often not there. So they use no more of a node than this part, or twice their even one.
const PASSING_PART: f64 = 0.33;
pub const SLIGHT_LACK: f64 = TOLERANCE / 10.0;
const NOTHING: f64 = 1e-9;

pub struct Price {
    pub terms: Terms,
    nodes: Vec<Node>,
    /// For each tenant, its CPUs.
    served: Vec<f64>,
    /// For each job, the sum of its nodes' [strains](Ranks::strain).
    strains: Vec<f64>,
    /// How far each term has risen since a trial began.
    rise: [f64; 4],
    /// The same for what parted ranks are presumed to lose.
    parting: f64,
    undo: Undo,
}

#[derive(Clone, Default)]
struct Node {
    parts: Vec<Part>,
    ranks: Vec<Ranks>,
    firm: [f64; 2],
    taken: f64,
    crowding: f64,
}

/// One tenant on one node.
#[derive(Clone, Copy, Default)]
struct Part {
    tenant: usize,
    threads: f64,
    sizes: [f64; 2],
    /// The firm demand of threads that keep no common pace, and what they are served.
    lone: f64,
    lone_served: f64,
    flexible: f64,
    given: f64,
    /// While the node is being divided: what the tenant lacks but for this part, and whether `given` is final.
    lacking: f64,
    is_final: bool,
}

/// One coupled job on one node.
#[derive(Clone, Copy, Default)]
struct Ranks {
    job: usize,
    threads: f64,
    is_first: bool,
    /// The fourth power of the part of their due that they lack. The job loses the fourth root of the sum. That is
    /// about what its worst node lacks, yet falls with each node that is relieved, so single moves lead there.
    strain: f64,
}

/// What a trial has changed. `nodes` keeps its buffers from one trial to the next.
#[derive(Default)]
struct Undo {
    sites: Vec<usize>,
    nodes: [Node; 4],
    served: Vec<(usize, f64)>,
    strains: Vec<(usize, f64)>,
}

impl Price {
    pub fn new(layout: &Layout, terms: Terms) -> Self {
        let survey = &layout.survey;
        let mut price = Self {
            nodes: vec![Node::default(); survey.sites.len()],
            served: vec![0.0; terms.dues.len()],
            strains: vec![0.0; survey.jobs.len()],
            rise: [0.0; 4],
            parting: 0.0,
            undo: Undo::default(),
            terms,
        };
        for (job, gang) in survey.jobs.iter().zip(&price.terms.jobs) {
            price.served[job.tenant] += gang.paced_cpus;
        }
        for (index, lot) in survey.lots.iter().enumerate().filter(|it| it.1.threads > 0) {
            let thread = price.terms.threads[index];
            price.add(survey, lot.at, &thread, lot.threads as f64);
            // The division starts with a borrower served at home, and any other thread where it is.
            if layout.homes[thread.tenant].is_empty() && thread.flexible > 0.0 {
                let part = price.nodes[lot.at].part(thread.tenant);
                part.given += lot.threads as f64 * thread.due;
            }
        }
        let passing = price.terms.dues.len() - 1;
        let rooms = price.rooms_for_passing(survey, price.terms.dues[passing].cpus);
        for (at, node) in price.nodes.iter_mut().enumerate() {
            node.crowding += price.terms.booked_cpus[at];
            for part in node.parts.iter_mut().filter(|part| part.flexible > 0.0) {
                part.given += layout.homes[part.tenant].get(at).unwrap_or(&0.0);
            }
            if rooms[at] > 0.0 {
                node.part(passing).flexible = rooms[at];
            }
            node.parts.iter().for_each(|part| price.served[part.tenant] += part.given);
        }
        let parts: usize = price.nodes.iter().map(|node| node.parts.len()).sum();
        for _ in 0..(SETTLING_VISITS / parts.max(1)).clamp(2, 20) {
            if price.settle(survey, layout.sites()) < 1e-4 {
                break;
            }
        }
        price
    }

    /// The most of each site that threads which come and go would use, if they are due so many CPUs in all.
    fn rooms_for_passing(&self, survey: &Survey, cpus: f64) -> Vec<f64> {
        let thread_cpus = survey.sites.iter().map(|it| it.steady_cpus).fold(0.0, f64::max).min(1.0);
        // They start neither on nodes too small for one, nor in the gaps of a large coupled job, which they would hold up.
        let is_host = |(node, site): (&Node, &Site)| {
            let is_rigid = |it: &Ranks| it.threads > 0.0 && survey.jobs[it.job].rigid;
            site.steady_cpus >= thread_cpus / 2.0
                && (!node.ranks.iter().any(is_rigid) || site.steady_cpus - node.taken >= 1.0)
        };
        let hosts = Vec::from_iter(self.nodes.iter().zip(&survey.sites).map(is_host));
        let has_hosts = hosts.contains(&true);
        let open_cpus = |(site, &is_host): (&Site, &bool)| {
            f64::from((is_host || !has_hosts) && !site.is_closed()) * site.steady_cpus
        };
        let open = Vec::from_iter(survey.sites.iter().zip(&hosts).map(open_cpus));
        let part = (2.0 * ratio(cpus, open.iter().sum())).max(PASSING_PART);
        open.iter()
            .map(|open_cpus| f64::from(cpus > 1e-3 * survey.cpus) * part * open_cpus)
            .collect()
    }

    /// How much these shifts would lower each term.
    pub fn gains(&mut self, survey: &Survey, shifts: &[Shift]) -> [f64; 4] {
        self.undo.sites.clear();
        for at in shifts.iter().flat_map(|it| [it.from, it.to]) {
            if !self.undo.sites.contains(&at) {
                self.undo.nodes[self.undo.sites.len()].copy(&self.nodes[at]);
                self.undo.sites.push(at);
            }
        }
        self.shift(survey, shifts);
        for (&at, node) in self.undo.sites.iter().zip(&mut self.undo.nodes) {
            std::mem::swap(&mut self.nodes[at], node);
        }
        self.undo.served.drain(..).rev().for_each(|(at, cpus)| self.served[at] = cpus);
        self.undo.strains.drain(..).rev().for_each(|(at, strain)| self.strains[at] = strain);
        if self.parting > 0.0 {
            let links = &mut self.rise[Term::Links as usize];
            *links = links.max(self.parting);
        }
        self.rise.map(|rise| -rise)
    }

    pub fn shift(&mut self, survey: &Survey, shifts: &[Shift]) {
        self.begin();
        for shift in shifts {
            for &(lot, threads) in &shift.lots {
                let thread = self.terms.threads[lot];
                self.add(survey, shift.from, &thread, -(threads as f64));
                self.add(survey, shift.to, &thread, threads as f64);
            }
        }
        for _ in 0..2 {
            for at in shifts.iter().flat_map(|it| [it.from, it.to]) {
                self.divide(survey, at);
            }
        }
    }

    /// Divides these sites again, and returns how far that has changed what tenants are given.
    pub fn settle(&mut self, survey: &Survey, sites: impl Iterator<Item = usize>) -> f64 {
        let cpus = sites.map(|at| self.divide(survey, at)).fold(0.0, f64::max);
        self.begin();
        cpus
    }

    fn begin(&mut self) {
        (self.rise, self.parting) = ([0.0; 4], 0.0);
        self.undo.served.clear();
        self.undo.strains.clear();
    }

    /// The part of its due that a tenant lacks.
    pub fn lack(&self, tenant: usize) -> f64 {
        self.terms.dues[tenant].lack(self.served[tenant])
    }

    pub fn worth(&self, tenant: usize) -> f64 {
        self.terms.dues[tenant].worth(self.served[tenant])
    }

    /// The worst that any tenant on a site lacks.
    pub fn lack_at(&self, at: usize) -> f64 {
        let parts = self.nodes[at].parts.iter().filter(|part| part.threads > 0.0);
        parts.map(|part| self.lack(part.tenant)).fold(0.0, f64::max)
    }

    /// Whether a tenant on a site is measured to go without, as it is predicted to.
    pub fn is_short_at(&self, survey: &Survey, at: usize) -> bool {
        let mut parts = self.nodes[at].parts.iter().filter(|part| part.threads > 0.0);
        parts.any(|it| {
            self.lack(it.tenant) > SLIGHT_LACK
                && survey.tenants[it.tenant].treatment.shortfall() > 2.0 * SLIGHT_LACK
        })
    }

    pub fn is_ahead_at(&self, at: usize) -> bool {
        let mut parts = self.nodes[at].parts.iter().filter(|part| part.threads > 0.0);
        parts.any(|it| self.terms.dues[it.tenant].is_far_ahead(self.served[it.tenant]))
    }

    pub fn is_crowded(&self, survey: &Survey, at: usize) -> bool {
        self.terms.crowding(&survey.sites[at], self.nodes[at].crowding) > 0.0
    }

    /// Roughly how much there is to gain by moving threads off a site.
    pub fn at_stake(&self, survey: &Survey, at: usize) -> f64 {
        let (node, site) = (&self.nodes[at], &survey.sites[at]);
        let misplaced = node.parts.iter().filter_map(|part| {
            let goal = self.terms.dues[part.tenant].goal.as_ref()?;
            (goal.excess(at, part.sizes).iter().any(|&it| it > 0.0))
                .then(|| goal.price((at, site), part.threads, part.sizes).1)
        });
        misplaced.sum::<f64>() + node.price(&self.terms, survey, at) + self.lack_at(at) * site.cpus
    }

    /// The CPUs of a site that no lasting thread could use. It is negative if firm threads lack some.
    pub fn idle_cpus(&self, survey: &Survey, at: usize) -> f64 {
        let node = &self.nodes[at];
        let given = node.parts.iter().filter(|it| it.threads > 0.0).map(|it| it.given);
        survey.sites[at].steady_cpus - node.taken - given.sum::<f64>()
    }

    /// The CPUs that a site's threads are due, but for those that are spread.
    pub fn due_cpus(&self, at: usize) -> f64 {
        self.nodes[at].crowding
    }

    /// What a tenant has on a site, by the measures of its goal.
    pub fn sizes(&self, tenant: usize, at: usize) -> [f64; 2] {
        self.nodes[at].parts.iter().find(|it| it.tenant == tenant).map_or([0.0; 2], |it| it.sizes)
    }

    fn add(&mut self, survey: &Survey, at: usize, thread: &Thread, count: f64) {
        let (node, site, terms) = (&mut self.nodes[at], &survey.sites[at], &self.terms);
        let (job, gang) = (&survey.jobs[thread.job], terms.jobs[thread.job]);
        let (overload, crowding) = (node.overload(survey, at), terms.crowding(site, node.crowding));
        node.firm = [0, 1].map(|nth| node.firm[nth] + count * thread.firm[nth]);
        node.taken += count * thread.taken;
        node.crowding += count * thread.crowding;
        self.rise[Term::Lack as usize] += node.overload(survey, at) - overload;
        self.rise[Term::Unevenness as usize] += terms.crowding(site, node.crowding) - crowding;

        let part = node.part(thread.tenant);
        let before = *part;
        part.threads += count;
        part.sizes = [0, 1].map(|nth| part.sizes[nth] + count * thread.sizes[nth]);
        part.flexible += count * thread.flexible;
        part.lone += f64::from(gang.paced_cpus == 0.0) * count * thread.firm[0];
        if let Some(goal) = &terms.dues[thread.tenant].goal {
            let [(_, was), (term, is)] =
                [&before, &*part].map(|it| goal.price((at, site), it.threads, it.sizes));
            self.rise[term as usize] += is - was;
        }
        if job.coupled {
            let ranks = node.ranks(thread.job);
            let was = terms.links((thread.job, job), ranks.threads, site);
            ranks.threads += count;
            ranks.is_first |= thread.firm[0] > 0.0;
            let is = terms.links((thread.job, job), ranks.threads, site);
            self.rise[Term::Links as usize] += is[0] - was[0];
            self.parting += is[1] - was[1];
        }
    }

    /// Returns the largest change in what a tenant is given there.
    fn divide(&mut self, survey: &Survey, at: usize) -> f64 {
        let (mut node, cpus) = (std::mem::take(&mut self.nodes[at]), survey.sites[at].steady_cpus);
        let short = |asked: f64, cpus: f64| ratio(asked - cpus.max(0.0), asked).max(0.0);
        let [first, second] = [short(node.firm[0], cpus), short(node.firm[1], cpus - node.firm[0])];
        for ranks in &mut node.ranks {
            let lack = f64::from(ranks.threads > 0.0) * if ranks.is_first { first } else { second };
            let change = lack.powi(4) - std::mem::replace(&mut ranks.strain, lack.powi(4));
            if change != 0.0 {
                self.strain(survey, ranks.job, change);
            }
        }
        for part in &mut node.parts {
            let lone_served = part.lone * (1.0 - first);
            let was = std::mem::replace(&mut part.lone_served, lone_served);
            self.serve(part.tenant, lone_served - was);
            part.lacking =
                self.terms.dues[part.tenant].cpus - self.served[part.tenant] + part.given;
        }
        fill(&mut node.parts, (cpus - node.taken).max(0.0), &self.terms);
        let mut largest: f64 = 0.0;
        for part in &node.parts {
            let elsewhere = self.terms.dues[part.tenant].cpus - part.lacking;
            let change = elsewhere + part.given - self.served[part.tenant];
            self.serve(part.tenant, change);
            largest = largest.max(change.abs());
        }
        self.nodes[at] = node;
        largest
    }

    fn strain(&mut self, survey: &Survey, job: usize, change: f64) {
        let loss = |strain: f64| (strain - 1e-14).max(0.0).sqrt().sqrt();
        let was = self.strains[job];
        self.undo.strains.push((job, was));
        self.strains[job] += change;
        let more = self.terms.jobs[job].paced_cpus * (loss(was) - loss(self.strains[job]));
        self.serve(survey.jobs[job].tenant, more);
    }

    fn serve(&mut self, tenant: usize, more_cpus: f64) {
        if more_cpus.abs() > NOTHING {
            let (due, was) = (&self.terms.dues[tenant], self.served[tenant]);
            self.undo.served.push((tenant, was));
            self.served[tenant] += more_cpus;
            self.rise[Term::Lack as usize] += due.price(was + more_cpus) - due.price(was);
        }
    }
}

impl Node {
    fn copy(&mut self, other: &Self) {
        self.parts.clone_from(&other.parts);
        self.ranks.clone_from(&other.ranks);
        (self.firm, self.taken, self.crowding) = (other.firm, other.taken, other.crowding);
    }

    fn part(&mut self, tenant: usize) -> &mut Part {
        let at = self.parts.iter().position(|it| it.tenant == tenant).unwrap_or_else(|| {
            self.parts.push(Part { tenant, ..Part::default() });
            self.parts.len() - 1
        });
        &mut self.parts[at]
    }

    fn ranks(&mut self, job: usize) -> &mut Ranks {
        let at = self.ranks.iter().position(|it| it.job == job).unwrap_or_else(|| {
            self.ranks.push(Ranks { job, ..Ranks::default() });
            self.ranks.len() - 1
        });
        &mut self.ranks[at]
    }

    /// What its firm threads are due and cannot have.
    fn overload(&self, survey: &Survey, at: usize) -> f64 {
        OVERLOAD_WORTH * (self.firm[0] + self.firm[1] - survey.sites[at].steady_cpus).max(0.0)
    }

    fn price(&self, terms: &Terms, survey: &Survey, at: usize) -> f64 {
        self.overload(survey, at) + terms.crowding(&survey.sites[at], self.crowding)
    }
}

/// Gives out so many CPUs, so that those who get some but not all they can use lack equal parts of their dues.
/// Each round finds that part as if there were no limits, and then holds to theirs the side that is further out.
fn fill(parts: &mut [Part], mut cpus: f64, terms: &Terms) {
    let due = |part: &Part| terms.dues[part.tenant].cpus.max(NOTHING);
    for part in parts.iter_mut() {
        (part.given, part.is_final) = (0.0, part.flexible <= NOTHING);
    }
    loop {
        let open = parts.iter().filter(|part| !part.is_final);
        let (lacking, dues) =
            open.fold((0.0, 0.0), |sum, it| (sum.0 + it.lacking, sum.1 + due(it)));
        let (mut below, mut above) = (0.0, 0.0);
        for part in parts.iter_mut().filter(|part| !part.is_final) {
            part.given = part.lacking - (lacking - cpus) / dues * due(part);
            below += (-part.given).max(0.0);
            above += (part.given - part.flexible).max(0.0);
        }
        if below + above == 0.0 {
            return;
        }
        for part in parts.iter_mut().filter(|part| !part.is_final) {
            if if below > above { part.given < 0.0 } else { part.given > part.flexible } {
                (part.given, part.is_final) = (part.given.clamp(0.0, part.flexible), true);
                cpus -= part.given;
            }
        }
    }
}
