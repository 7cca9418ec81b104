//! A clock that stands still, except when the fleet moves it and while the leader works.

use crate::clock::Clock;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

const BEGINS_AT: Duration = Duration::from_secs(1000);
const UNIX_ORIGIN_S: f64 = 1.8e9;

pub struct VirtualClock {
    /// Otherwise work takes no time.
    counts_cpu: bool,
    /// The time between pieces of work, and the CPU time at which the present one began.
    time: Mutex<(Duration, Option<Duration>)>,
}

impl VirtualClock {
    pub fn new(counts_cpu: bool) -> Self {
        Self { counts_cpu, time: Mutex::new((BEGINS_AT, None)) }
    }

    pub fn advance(&self, by: Duration) {
        self.time.lock().0 += by;
    }

    /// Returns how long the work took. The clock runs meanwhile, and is then put back.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        let began = self.cpu_time();
        self.time.lock().1 = Some(began);
        let value = work();
        self.time.lock().1 = None;
        (value, self.cpu_time() - began)
    }

    fn cpu_time(&self) -> Duration {
        match self.counts_cpu {
            true => clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap(),
            false => Duration::ZERO,
        }
    }
}

impl Clock for VirtualClock {
    fn now(&self) -> Duration {
        let (base, began) = *self.time.lock();
        base + began.map_or(Duration::ZERO, |began| self.cpu_time() - began)
    }

    fn unix_s(&self) -> f64 {
        UNIX_ORIGIN_S + self.now().as_secs_f64()
    }
}
