//! Works out for which tenants this process has spent its CPU time.
//!
//! The copying of checkpoints is [timed](super::tenants), but timing every packet would cost more than routing it. So other
//! work is counted at list prices, which are on the high side, and scaled down to the rest of the process's CPU time.
//! A move is counted only when it ends, long after the time was spent, so the two are compared
//! over some seconds. Moves that the planner orders are nobody's fault, and are not counted.

use crate::session::Session;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{JobId, TenantId};
use tidewater_scheduler::Governor;

const READ_EVERY: Duration = Duration::from_millis(100);
/// Work and CPU time fade from the comparison over this time.
const MEMORY_S: f64 = 3.0;
const BYTE_S: f64 = 3e-9;

#[derive(Clone, Copy)]
pub enum Work {
    /// One batch of packets.
    Mail,
    Append,
    /// The session's part in one batch of them.
    Checkpoint,
    Move,
}

pub struct Spending {
    /// Each tenant's recent work at list prices, and the process's recent CPU time.
    listed_s: BTreeMap<TenantId, f64>,
    used_s: f64,
    /// The work for each that has been timed since the last reading.
    timed: BTreeMap<TenantId, Duration>,
    read_at: Instant,
    cpu_time: Duration,
}

impl Work {
    fn price_s(self, bytes: u64) -> f64 {
        let each_s = match self {
            Self::Mail => 40e-6,
            Self::Append => 200e-6,
            Self::Checkpoint | Self::Move => 1e-3,
        };
        each_s + BYTE_S * bytes as f64
    }
}

impl Spending {
    pub fn new(now: Instant) -> Self {
        Self {
            listed_s: BTreeMap::new(),
            used_s: 0.0,
            timed: BTreeMap::new(),
            read_at: now,
            cpu_time: cpu_time(),
        }
    }

    pub fn count(&mut self, tenant: TenantId, work: Work, bytes: u64) {
        *self.listed_s.entry(tenant).or_default() += work.price_s(bytes);
    }

    pub fn count_timed(&mut self, tenant: TenantId, time: Duration) {
        *self.timed.entry(tenant).or_default() += time;
    }

    pub fn report_to(&mut self, governor: &mut Governor, now: Instant) {
        if now < self.read_at + READ_EVERY {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        let before = std::mem::replace(&mut self.cpu_time, cpu_time());
        let timed = std::mem::take(&mut self.timed);
        let untimed = (self.cpu_time - before).saturating_sub(timed.values().sum());
        let mut spent_s = self.divide(elapsed, untimed);
        for (tenant, time) in timed {
            *spent_s.entry(tenant).or_default() += time.as_secs_f64();
        }
        governor.note_spending(elapsed, &spent_s);
    }

    /// Returns each tenant's part of the CPU time that the process has just used.
    fn divide(&mut self, elapsed: Duration, used: Duration) -> BTreeMap<TenantId, f64> {
        self.used_s += used.as_secs_f64();
        let whole_s = self.used_s.max(self.listed_s.values().sum());
        let part =
            |(&tenant, listed_s): (_, &f64)| (tenant, used.as_secs_f64() * listed_s / whole_s);
        let spent_s = self.listed_s.iter().map(part).collect();
        let kept = (-elapsed.as_secs_f64() / MEMORY_S).exp();
        self.used_s *= kept;
        self.listed_s.values_mut().for_each(|listed_s| *listed_s *= kept);
        self.listed_s.retain(|_, listed_s| *listed_s > 1e-6);
        spent_s
    }
}

impl Session {
    pub fn count_work(&mut self, job: JobId, work: Work, bytes: u64) {
        if let Some(hosted) = self.jobs.get(&job) {
            self.cpu.spending.count(hosted.job.tenant, work, bytes);
        }
    }

    /// Whether the job's tenant is using up its whole share on the node's work. The checkpoints
    /// that it asks for then wait, until that is no longer so.
    pub fn is_overspent(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|hosted| self.cpu.governor.is_overspent(hosted.job.tenant))
    }
}

pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The CPUs that are put down to a tenant that has so many bytes written once a second, while
    /// the process uses 0.3 all the time.
    fn cpus_for(bytes: u64) -> f64 {
        let (mut spending, mut spent_s) = (Spending::new(Instant::now()), 0.0);
        for tenth in 1..=600 {
            if tenth % 10 == 0 {
                spending.count(TenantId(0), Work::Move, bytes);
            }
            spent_s += spending.divide(READ_EVERY, READ_EVERY.mul_f64(0.3)).values().sum::<f64>();
        }
        spent_s / 60.0
    }

    #[test]
    fn work_that_is_counted_when_it_ends_is_charged_for_all_the_time_that_it_took() {
        assert!((0.28..=0.3).contains(&cpus_for(150 << 20)));
    }

    #[test]
    fn a_tenant_is_charged_no_more_than_the_list_price() {
        assert!(cpus_for(1 << 20) < 1.05 * Work::Move.price_s(1 << 20));
    }
}
