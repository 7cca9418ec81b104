//! Divides a worker's rate among its processes, if it has one for each thread.
//!
//! All get the same rate: the one at which, with the demands that they have lately had, they use just the worker's.

use std::collections::BTreeMap;
use std::{mem, time::Duration};
use tidewater_scheduler::{Claim, MaxMin};
use tidewater_worker::host::Owner;

#[derive(Default)]
pub struct ProcessRate {
    at: Duration,
    busy_times: BTreeMap<Owner, Duration>,
}

impl ProcessRate {
    /// Takes the worker's rate, and how long each process has been busy. A new one is taken to want a CPU.
    pub fn divide(
        &mut self,
        now: Duration,
        cpus: f64,
        busy_times: impl Iterator<Item = (Owner, Duration)>,
    ) -> f64 {
        let elapsed = now.saturating_sub(mem::replace(&mut self.at, now));
        let before = mem::replace(&mut self.busy_times, busy_times.collect());
        let claims = self.busy_times.iter().map(|(owner, time)| {
            let busy = before.get(owner).map_or(elapsed, |before| time.saturating_sub(*before));
            let demand = if busy < elapsed { busy.div_duration_f64(elapsed) } else { 1.0 };
            Claim { weight: 1.0, demand }
        });
        MaxMin::new(cpus, claims).share(Claim { weight: 1.0, demand: cpus })
    }
}

#[test]
fn busy_processes_get_what_the_others_leave() {
    let (mut rate, ms) = (ProcessRate::default(), Duration::from_millis);
    let mut divide = |now, cpus, times: [u64; 4]| {
        let owners = (0..).map(|id| Some(tidewater_model::ThreadId(id)));
        rate.divide(ms(now), cpus, owners.zip(times.map(ms)))
    };
    assert_eq!(divide(0, 1.0, [0; 4]), 0.25);
    assert_eq!(divide(100, 1.25, [100, 100, 25, 0]), 0.5);
    assert_eq!(divide(200, 3.0, [200, 200, 25, 0]), 3.0);
    assert_eq!(divide(300, 0.0, [300, 200, 25, 0]), 0.0);
}
