//! What each tenant was entitled to and what it received, as running totals.
//!
//! Entitlement is weighted max-min over the demand that the scenario creates and the nodes that
//! are usable. It deliberately shares no code with the scheduler, which it is there to check.

use crate::trace::{Span, Trace};

pub struct Ledger {
    times: Vec<f64>,
    /// By time, then by tenant.
    totals: Vec<Vec<Account>>,
}

/// One tenant over some span.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub entitled_cpu_s: f64,
    pub used_cpu_s: f64,
    pub wanted_cpu_s: f64,
    /// How long it wanted nothing.
    pub idle_s: f64,
}

impl Account {
    fn plus(self, times: f64, other: Self) -> Self {
        Self {
            entitled_cpu_s: self.entitled_cpu_s + times * other.entitled_cpu_s,
            used_cpu_s: self.used_cpu_s + times * other.used_cpu_s,
            wanted_cpu_s: self.wanted_cpu_s + times * other.wanted_cpu_s,
            idle_s: self.idle_s + times * other.idle_s,
        }
    }
}

impl Ledger {
    /// Nothing is owed or counted during `left_out`.
    pub fn new(trace: &Trace, left_out: &[Span]) -> Self {
        let mut totals = vec![vec![Account::default(); trace.tenants.len()]];
        for pair in trace.samples.windows(2) {
            let step = Span { from: pair[0].at, until: pair[1].at };
            let middle = step.from.midpoint(step.until);
            let counts = !left_out.iter().any(|span| span.contains(middle));
            let wanted = wanted_cpus(trace, step);
            let entitled = divide(trace, capacity_cpus(trace, middle), &wanted);
            let next = totals[totals.len() - 1].iter().enumerate().map(|(tenant, total)| {
                let added = Account {
                    entitled_cpu_s: entitled[tenant] * step.seconds(),
                    used_cpu_s: pair[1].cpu_s[tenant] - pair[0].cpu_s[tenant],
                    wanted_cpu_s: wanted[tenant] * step.seconds(),
                    idle_s: if wanted[tenant] > 0.0 { 0.0 } else { step.seconds() },
                };
                total.plus(f64::from(counts), added)
            });
            totals.push(next.collect());
        }
        Self { times: trace.samples.iter().map(|sample| sample.at).collect(), totals }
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
        let after = self.times.partition_point(|&time| time <= at);
        if after == 0 || after == self.times.len() {
            return self.totals[after.saturating_sub(1)][tenant];
        }
        let part = (at - self.times[after - 1]) / (self.times[after] - self.times[after - 1]);
        let (earlier, later) = (self.totals[after - 1][tenant], self.totals[after][tenant]);
        earlier.plus(part, later.plus(-1.0, earlier))
    }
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
    for (cpus, tenant) in wanted.iter_mut().zip(&trace.tenants) {
        *cpus = tenant.max_threads.map_or(*cpus, |quota| cpus.min(quota as f64));
    }
    wanted
}

/// Serves the most modest tenants first, and divides what they leave among the rest by weight.
fn divide(trace: &Trace, mut cpus: f64, wanted: &[f64]) -> Vec<f64> {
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
    entitled
}
