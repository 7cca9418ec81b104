//! Says who had the CPUs while threads were queued for them.
//!
//! Invariant: no cause is blamed for more CPU time than it had. Unused CPU comes first, then the node's own work,
//! then other tenants. What is left was spent behind the tenant's own threads.

use crate::wire::control::Spare;
use std::collections::BTreeMap;
use tidewater_model::TenantId;
use tidewater_model::thread_time::{State, Times};

/// One period on one node, in microseconds.
#[derive(Default)]
pub struct Contention {
    tenants: BTreeMap<TenantId, Use>,
    all: Use,
    idle_us: u64,
    runtime_us: u64,
}

#[derive(Clone, Copy, Default)]
struct Use {
    cpu_us: u64,
    queued_us: u64,
}

impl Contention {
    pub fn add(&mut self, tenant: TenantId, cpu_us: u64, queued_us: u64) {
        for sum in [self.tenants.entry(tenant).or_default(), &mut self.all] {
            sum.cpu_us += cpu_us;
            sum.queued_us += queued_us;
        }
    }

    /// Ends the period. `runtime_us` is the node's own work on the CPUs that it offers.
    pub fn close(&mut self, period_us: u64, cpus: f64, runtime_us: u64) -> Spare {
        let unused_us = ((cpus * period_us as f64) as u64).saturating_sub(self.all.cpu_us);
        self.runtime_us = runtime_us.min(unused_us);
        self.idle_us = unused_us - self.runtime_us;
        let milli = |time_us: u64| time_us * 1000 / period_us.max(1);
        Spare {
            idle_millicpus: milli(self.idle_us.saturating_sub(self.all.queued_us)),
            queued_millithreads: milli(self.all.queued_us.saturating_sub(unused_us)),
        }
    }

    /// Divides time in the queue as it was divided in this period.
    pub fn blame(&self, tenant: TenantId, queued_us: u64) -> Times {
        let own = self.tenants.get(&tenant).copied().unwrap_or_default();
        let (mut times, mut left_us) = (Times::default(), queued_us);
        for (state, cpu_us, among_us) in [
            (State::CpuFreeHere, self.idle_us, self.all.queued_us),
            (State::BehindRuntime, self.runtime_us, self.all.queued_us),
            (State::BehindOtherTenant, self.all.cpu_us - own.cpu_us, own.queued_us),
        ] {
            let part = cpu_us as f64 / among_us.max(1) as f64;
            times[state] = left_us.min((queued_us as f64 * part) as u64);
            left_us -= times[state];
        }
        times[State::BehindOwnThreads] = left_us;
        times
    }
}

impl Spare {
    /// For the sum over a cluster. As far as some nodes were idle, the queues on the others need not have been.
    pub fn blame_placement(self, mut times: Times) -> Times {
        let avoidable = self.idle_millicpus as f64 / self.queued_millithreads.max(1) as f64;
        for state in [State::BehindOtherTenant, State::BehindOwnThreads] {
            let time_us = times[state].min((times[state] as f64 * avoidable) as u64);
            times[state] -= time_us;
            times += Times::of(State::CpuFreeElsewhere, time_us);
        }
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const US: TenantId = TenantId(1);

    #[test]
    fn no_cause_is_blamed_for_more_cpu_than_it_had() {
        let mut period = Contention::default();
        period.add(US, 1000, 8000);
        period.add(TenantId(2), 2000, 0);
        let spare = period.close(1000, 4.0, 250);
        assert_eq!((spare.idle_millicpus, spare.queued_millithreads), (0, 7000));
        let expected = vec![
            (State::CpuFreeHere, 750),
            (State::BehindRuntime, 250),
            (State::BehindOtherTenant, 2000),
            (State::BehindOwnThreads, 5000),
        ];
        assert_eq!(period.blame(US, 8000), expected.into());
    }

    #[test]
    fn a_newcomer_to_a_full_node_is_behind_the_tenant_that_fills_it() {
        let mut period = Contention::default();
        period.add(TenantId(2), 2000, 5000);
        period.close(1000, 2.0, 0);
        assert_eq!(period.blame(US, 300), Times::of(State::BehindOtherTenant, 300));
    }
}
