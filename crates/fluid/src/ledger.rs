//! What each tenant got at each tick, against an entitlement worked out without the scheduler.

use crate::world::TICK;

pub struct Ledger {
    tenants: Vec<Totals>,
}

/// Running sums, one for each tick.
#[derive(Clone)]
struct Totals {
    entitled: Vec<f64>,
    used: Vec<f64>,
}

fn ticks(seconds: f64) -> usize {
    (seconds / TICK.as_secs_f64()).round() as usize
}

impl Ledger {
    pub fn new(tenants: usize) -> Self {
        Self { tenants: vec![Totals { entitled: vec![0.0], used: vec![0.0] }; tenants] }
    }

    /// Forgets all that has happened so far.
    pub fn restart(&mut self) {
        *self = Self::new(self.tenants.len());
    }

    pub fn record(&mut self, cpus: f64, weights: &[f64], demands: &[f64], used: &[f64]) {
        let share = |level: f64, at: usize| demands[at].min(level * weights[at]);
        let (mut low, mut high) = (0.0, 1e5);
        for _ in 0..36 {
            let level = (low + high) / 2.0;
            let total: f64 = (0..weights.len()).map(|at| share(level, at)).sum();
            *(if total > cpus { &mut high } else { &mut low }) = level;
        }
        for (at, totals) in self.tenants.iter_mut().enumerate() {
            totals.entitled.push(totals.entitled.last().unwrap() + share(low, at));
            totals.used.push(totals.used.last().unwrap() + used[at]);
        }
    }

    /// The worst relative error of any tenant in any sliding minute, and whose it is.
    pub fn share_error(&self) -> (f64, usize) {
        let minute = ticks(60.0);
        let worst = |totals: &Totals| {
            assert!(totals.used.len() > minute, "less than a minute has passed");
            let errors =
                (minute..totals.used.len()).filter_map(|end| totals.part(end - minute, end));
            errors.map(|part| (part - 1.0).abs()).fold(0.0, f64::max)
        };
        self.tenants.iter().map(worst).zip(0..).max_by(|a, b| a.0.total_cmp(&b.0)).unwrap()
    }

    /// The same, but of what the tenants got between them, so that idle nodes are nobody's loss.
    pub fn relative_error(&self) -> f64 {
        let minute = ticks(60.0);
        let error = |end: usize| {
            let sum = |of: fn(&Totals) -> &Vec<f64>| -> f64 {
                self.tenants.iter().map(|it| of(it)[end] - of(it)[end - minute]).sum()
            };
            let usual = sum(|it| &it.used) / sum(|it| &it.entitled);
            let parts = self.tenants.iter().filter_map(|it| it.part(end - minute, end));
            parts.map(|part| (part / usual - 1.0).abs()).fold(0.0, f64::max)
        };
        (minute..self.tenants[0].used.len()).map(error).fold(0.0, f64::max)
    }

    /// The seconds from `since_s` until the tenant has had 90% of its entitlement for 250 ms, and the
    /// part of the later such windows in which it has not.
    pub fn gain(&self, tenant: usize, since_s: f64) -> (f64, f64) {
        let (totals, window) = (&self.tenants[tenant], ticks(0.25));
        let ends = (ticks(since_s) + window..totals.used.len()).step_by(window);
        let short: Vec<bool> = ends.map(|end| totals.part(end - window, end) < Some(0.9)).collect();
        let first = short.iter().take_while(|&&short| short).count();
        let lapses = short[first..].iter().filter(|&&short| short).count();
        (0.25 * (first + 1) as f64, lapses as f64 / short.len() as f64)
    }

    /// The least part of its entitlement that the tenant has had in any 250 ms since then, and when.
    pub fn worst_moment(&self, tenant: usize, since_s: f64) -> (f64, f64) {
        let (totals, window) = (&self.tenants[tenant], ticks(0.25));
        let ends = ticks(since_s) + window..totals.used.len();
        let parts = ends.filter_map(|end| {
            Some((totals.part(end - window, end)?, end as f64 * TICK.as_secs_f64() - since_s))
        });
        parts.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap()
    }

    /// The tenant's mean CPUs lately.
    pub fn used(&self, tenant: usize, seconds: f64) -> f64 {
        let used = &self.tenants[tenant].used;
        (used[used.len() - 1] - used[used.len() - 1 - ticks(seconds)]) / ticks(seconds) as f64
    }
}

impl Totals {
    /// Use over entitlement, unless the tenant wanted next to nothing.
    fn part(&self, start: usize, end: usize) -> Option<f64> {
        let entitled = self.entitled[end] - self.entitled[start];
        (entitled > 0.01 * (end - start) as f64)
            .then(|| (self.used[end] - self.used[start]) / entitled)
    }
}
