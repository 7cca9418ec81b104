//! What each tenant was entitled to and what it received, as running totals.
//!
//! Entitlement is weighted max-min over the demand that the scenario creates and the nodes that
//! are usable. It deliberately shares no code with the scheduler, which it is there to check.

use super::measured::Step;
use crate::trace::{Sample, Span, Trace};

/// Charges are compared with the nodes' CPU time from this long before until this long after, since reports are late.
const CHARGES_LAG_S: f64 = 3.0;

pub struct Ledger {
    times: Vec<f64>,
    /// By time, then by tenant.
    totals: Vec<Vec<Account>>,
    /// By time.
    supplies: Vec<Supply>,
}

/// The cluster over some span.
#[derive(Clone, Copy, Debug, Default)]
pub struct Supply {
    pub capacity_cpu_s: f64,
    /// What went to the runtime itself, or was due to the tenant that is not judged.
    pub other_cpu_s: f64,
}

/// One tenant over some span.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub entitled_cpu_s: f64,
    pub used_cpu_s: f64,
    pub wanted_cpu_s: f64,
    /// How long it wanted nothing.
    pub idle_s: f64,
    /// How long it wanted something.
    pub wanting_s: f64,
    /// What it was entitled to in that time. A light job counts as wanting only when it passes its share.
    pub entitled_wanting_cpu_s: f64,
}

impl Account {
    fn plus(self, times: f64, other: Self) -> Self {
        Self {
            entitled_cpu_s: self.entitled_cpu_s + times * other.entitled_cpu_s,
            used_cpu_s: self.used_cpu_s + times * other.used_cpu_s,
            wanted_cpu_s: self.wanted_cpu_s + times * other.wanted_cpu_s,
            idle_s: self.idle_s + times * other.idle_s,
            wanting_s: self.wanting_s + times * other.wanting_s,
            entitled_wanting_cpu_s: self.entitled_wanting_cpu_s
                + times * other.entitled_wanting_cpu_s,
        }
    }
}

impl Ledger {
    /// With the capacity and the demand that the scenario declares. Nothing is owed or counted
    /// during `left_out`.
    pub fn new(trace: &Trace, left_out: &[Span]) -> Self {
        Self::sum(trace, left_out, |earlier, later| {
            let span = Span { from: earlier.at, until: later.at };
            let used = earlier.cpu_s.iter().zip(&later.cpu_s);
            Step {
                capacity_cpus: capacity_cpus(trace, span.from.midpoint(span.until)),
                runtime_cpus: 0.0,
                wanted: vec![(1.0, wanted_cpus(trace, span))],
                light_cpus: vec![0.0; trace.tenants.len()],
                served_cpus: used.map(|(from, until)| (until - from) / span.seconds()).collect(),
            }
        })
    }

    /// The same, with the capacity and the demand that were measured.
    pub fn measured(trace: &Trace, left_out: &[Span]) -> Self {
        let nothing = || vec![0.0; trace.tenants.len()];
        Self::sum(trace, left_out, |earlier, later| Step::new(trace, earlier, later, nothing()))
    }

    /// As measured, but a job with `wants_cpus = 0` demands what it used, the nodes' timed work for a tenant
    /// is its service, and no time is left out.
    pub fn net(trace: &Trace) -> Self {
        let is_all_light = Vec::from_iter((0..trace.tenants.len()).map(|tenant| {
            let demands = trace.demands.iter().filter(|demand| demand.tenant == tenant);
            demands.map(|demand| demand.cpus).reduce(f64::max) == Some(0.0)
        }));
        Self::sum(trace, &[], |earlier, later| {
            let light_cpus = is_all_light.iter().enumerate().map(|(tenant, &is_all_light)| {
                let served_s = later.served_s(tenant) - earlier.served_s(tenant);
                let light_s = |it: &Sample| it.light_cpu_s.get(tenant).copied().unwrap_or(0.0);
                // Spinning is known only for a whole tenant, so beside other jobs it cannot be taken off.
                let seen_s = (light_s(later) - light_s(earlier)).min(served_s.max(0.0));
                (if is_all_light { served_s } else { seen_s }) / (later.at - earlier.at)
            });
            let mut step = Step::new(trace, earlier, later, light_cpus.collect());
            let believed = believed_part_of_charges(trace, earlier, later);
            for (tenant, (from, until)) in
                earlier.charged_s.iter().zip(&later.charged_s).enumerate()
            {
                // Like a light job, that work demands what it used.
                let cpus = believed * (until - from) / (later.at - earlier.at);
                step.served_cpus[tenant] += cpus;
                step.light_cpus[tenant] += cpus;
            }
            step
        })
    }

    fn sum(trace: &Trace, left_out: &[Span], step: impl Fn(&Sample, &Sample) -> Step) -> Self {
        let mut totals = vec![vec![Account::default(); trace.tenants.len()]];
        let mut times = Vec::from_iter(trace.samples.first().map(|sample| sample.at));
        let mut supplies = vec![Supply::default()];
        for pair in trace.samples.windows(2).filter(|pair| pair[1].at > pair[0].at) {
            let middle = pair[0].at.midpoint(pair[1].at);
            let counts = !left_out.iter().any(|span| span.contains(middle));
            let seconds = f64::from(counts) * (pair[1].at - pair[0].at);
            let step = step(&pair[0], &pair[1]);
            let (mut next, mut witness_cpus) = (totals[totals.len() - 1].clone(), 0.0);
            for (part, busy_cpus) in &step.wanted {
                let both = busy_cpus.iter().zip(&step.light_cpus);
                let wanted_cpus = Vec::from_iter(both.map(|(busy, light)| busy + light));
                let (entitled, left_cpus) = divide(trace, step.capacity_cpus, &wanted_cpus);
                witness_cpus += part * left_cpus;
                for (tenant, total) in next.iter_mut().enumerate() {
                    let wants = busy_cpus[tenant] > 0.0 || wanted_cpus[tenant] > entitled[tenant];
                    let each_second = Account {
                        entitled_cpu_s: entitled[tenant],
                        used_cpu_s: step.served_cpus[tenant],
                        wanted_cpu_s: wanted_cpus[tenant],
                        idle_s: f64::from(!wants),
                        wanting_s: f64::from(wants),
                        entitled_wanting_cpu_s: f64::from(wants) * entitled[tenant],
                    };
                    *total = total.plus(part * seconds, each_second);
                }
            }
            totals.push(next);
            let so_far = supplies[supplies.len() - 1];
            supplies.push(Supply {
                capacity_cpu_s: so_far.capacity_cpu_s + seconds * step.capacity_cpus,
                other_cpu_s: so_far.other_cpu_s + seconds * (step.runtime_cpus + witness_cpus),
            });
            times.push(pair[1].at);
        }
        Self { times, totals, supplies }
    }

    pub fn supply(&self, span: Span) -> Supply {
        let grown = |field: fn(&Supply) -> f64| {
            let [from, until] = [span.from, span.until].map(|at| {
                let (earlier, later, part) = self.around(at);
                (1.0 - part) * field(&self.supplies[earlier]) + part * field(&self.supplies[later])
            });
            until - from
        };
        Supply {
            capacity_cpu_s: grown(|it| it.capacity_cpu_s),
            other_cpu_s: grown(|it| it.other_cpu_s),
        }
    }

    pub fn account(&self, tenant: usize, span: Span) -> Account {
        self.total(tenant, span.until).plus(-1.0, self.total(tenant, span.from))
    }

    pub fn joint_account(&self, tenants: &[usize], span: Span) -> Account {
        let accounts = tenants.iter().map(|&tenant| self.account(tenant, span));
        accounts.fold(Account::default(), |sum, account| sum.plus(1.0, account))
    }

    pub fn mean_entitled_cpus(&self, tenant: usize, span: Span) -> f64 {
        self.account(tenant, span).entitled_cpu_s / span.seconds().max(f64::MIN_POSITIVE)
    }

    /// Every window of this length that lies within `span` and ends at a sample.
    pub fn windows(&self, span: Span, seconds: f64) -> impl Iterator<Item = Span> {
        let windows = self.times.iter().map(move |&until| Span { from: until - seconds, until });
        windows.filter(move |window| window.from >= span.from - 1e-9 && window.until <= span.until)
    }

    fn total(&self, tenant: usize, at: f64) -> Account {
        let (earlier, later, part) = self.around(at);
        let (earlier, later) = (self.totals[earlier][tenant], self.totals[later][tenant]);
        earlier.plus(part, later.plus(-1.0, earlier))
    }

    /// The positions of the times on either side, and how far it is from the first to the second.
    fn around(&self, at: f64) -> (usize, usize, f64) {
        let after = self.times.partition_point(|&time| time <= at);
        if after == 0 || after == self.times.len() {
            return (after.saturating_sub(1), after.saturating_sub(1), 0.0);
        }
        (
            after - 1,
            after,
            (at - self.times[after - 1]) / (self.times[after] - self.times[after - 1]),
        )
    }
}

/// Nodes cannot have worked for tenants for longer than the kernel saw their processes run at about that time.
fn believed_part_of_charges(trace: &Trace, earlier: &Sample, later: &Sample) -> f64 {
    let [from, until] = [earlier.at - CHARGES_LAG_S, later.at + CHARGES_LAG_S];
    let grown = |of: fn(&Sample) -> f64| of(trace.sample_at(until)) - of(trace.sample_at(from));
    let charged_s = grown(|it| it.charged_s.iter().sum());
    let seen_s = grown(|it| it.overhead.map_or(0.0, |it| it.nodes_cpu_s)).max(0.0);
    if charged_s > seen_s { seen_s / charged_s } else { 1.0 }
}

pub fn capacity_cpus(trace: &Trace, at: f64) -> f64 {
    let view = trace.view_at(at);
    let usable = (0..trace.nodes.len()).filter(|&node| trace.usable(view, node));
    usable.map(|node| trace.nodes[node].cpus).sum()
}

fn wanted_cpus(trace: &Trace, step: Span) -> Vec<f64> {
    let mut wanted = vec![0.0; trace.tenants.len()];
    for demand in &trace.demands {
        wanted[demand.tenant] += demand.cpus * demand.during.overlap_s(step) / step.seconds();
    }
    for (tenant, cpus) in wanted.iter_mut().enumerate() {
        *cpus = trace.within_quota(tenant, *cpus);
    }
    wanted
}

/// Serves the most modest tenants first, and divides what they leave among the rest by weight.
/// Also returns what is due to the tenant that is not judged.
fn divide(trace: &Trace, mut cpus: f64, wanted: &[f64]) -> (Vec<f64>, f64) {
    let weight = |tenant: usize| trace.tenants[tenant].weight;
    let mut order: Vec<_> = (0..wanted.len()).collect();
    order.sort_by(|&a, &b| (wanted[a] / weight(a)).total_cmp(&(wanted[b] / weight(b))));
    let mut weights: f64 = order.iter().map(|&tenant| weight(tenant)).sum();
    weights += trace.witness_weight;
    let mut entitled = vec![0.0; wanted.len()];
    for tenant in order {
        entitled[tenant] = wanted[tenant].min(cpus * weight(tenant) / weights);
        cpus -= entitled[tenant];
        weights -= weight(tenant);
    }
    (entitled, if trace.witness_weight > 0.0 { cpus } else { 0.0 })
}
