//! What a tenant's behaviour over the last half minute shows about it.

use super::survey::Standing;
use std::time::Duration;

const MEMORY: Duration = Duration::from_secs(30);
/// Threads wait for one another if this part of their demand is held back, for this long.
const HELD_BACK: f64 = 0.12;
const HELD_BACK_FOR: Duration = Duration::from_millis(300);
/// Once they are served evenly, this much shows that they still do.
const STILL_HELD_BACK: f64 = 0.01;
/// They do not if hardly any is, while some of them run this many times as fast as others.
const HARDLY_HELD_BACK: f64 = 0.04;
const UNEVEN_PACE: f64 = 1.5;
/// An entitlement has rebounded when it is this many times its last low.
const REBOUND: f64 = 1.4;
/// Rises this close together are one.
const ONE_RISE: Duration = Duration::from_secs(1);
/// A tenant is asleep if less than this part of its threads wants a CPU.
const ASLEEP: f64 = 0.01;

/// Every busy node reports within this time.
const ALL_REPORT: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub struct Temper {
    held_back_since: Option<Duration>,
    coupled_until: Duration,
    low_cpus: f64,
    rose_at: Option<Duration>,
    volatile_until: Duration,
    slept_at: Option<Duration>,
    demand: f64,
    stirring_until: Duration,
}

impl Temper {
    pub fn is_coupled(&self, now: Duration) -> bool {
        now < self.coupled_until
    }

    /// Fills in `coupled`, `volatile`, `naps` and `stirring`.
    pub fn observe(&mut self, now: Duration, tenant: &mut Standing) {
        // Lockstep shows only while nodes serve a job unevenly, so it is remembered. A job that
        // merely starts with a barrier, or whose threads are frozen to move, soon proves otherwise.
        let held_back = tenant.held_demand / tenant.demand.max(1e-9);
        self.held_back_since = (held_back > HELD_BACK).then(|| self.held_back_since.unwrap_or(now));
        let still_waits = self.is_coupled(now) && held_back > STILL_HELD_BACK;
        if still_waits || self.held_back_since.is_some_and(|since| now >= since + HELD_BACK_FOR) {
            self.coupled_until = now + MEMORY;
        }
        let runs_free = tenant.fastest_pace > UNEVEN_PACE * tenant.slowest_pace
            && tenant.reported_demand >= (1.0 - HARDLY_HELD_BACK) * tenant.threads as f64;
        if runs_free || tenant.threads == 0 {
            self.coupled_until = now;
        }
        tenant.coupled = self.is_coupled(now);

        self.low_cpus = self.low_cpus.min(tenant.entitled);
        if tenant.contends() && tenant.entitled > REBOUND * self.low_cpus {
            if self.rose_at.is_some_and(|at| (at + ONE_RISE..at + MEMORY).contains(&now)) {
                self.volatile_until = now + MEMORY;
            }
            // Arriving is not a rebound.
            self.rose_at = tenant.established.then_some(now);
            self.low_cpus = tenant.entitled;
        }
        tenant.volatile = now < self.volatile_until;
        if tenant.demand < ASLEEP * tenant.threads as f64 {
            self.slept_at = Some(now);
        }
        tenant.naps = tenant.volatile && self.slept_at.is_some_and(|at| now < at + MEMORY);

        let change = (tenant.demand - self.demand).abs();
        if change > 0.2 * self.demand + 0.5 && now >= self.stirring_until {
            self.stirring_until = now + ALL_REPORT;
        }
        self.demand = tenant.demand;
        tenant.stirring = now < self.stirring_until
            && !tenant.coupled
            && tenant.demand < 0.9 * tenant.threads as f64;
    }
}
