//! Moves every holder on to the next core, many times in each step of a coupled job.
//!
//! Cores differ in speed from moment to moment, as their sibling threads and the host's other guests come and go. Ranks
//! that stay put all wait for the one on the slowest core. Ranks that go round all have the mean speed.

use std::time::Duration;
use tidewater_protocol::wire::control::Activity;

/// To fill a core's own caches again takes about a hundredth of this.
const PERIOD: Duration = Duration::from_millis(15);
/// How often threads with long steps wait for one another, in a second of CPU. Shorter steps would see too few cores.
const WAITS_PER_S: std::ops::RangeInclusive<f64> = 1.0..=50.0;
/// A worker that uses less than this hardly minds where it runs.
const BUSY_CPUS: f64 = 0.2;

#[derive(Debug)]
pub struct Rotation {
    /// For each core, the next of those that share its last cache.
    next: Vec<usize>,
    is_on: bool,
    turned_at: Duration,
}

impl Rotation {
    /// Takes a name for each core's last cache.
    pub fn new<T: PartialEq>(caches: &[T]) -> Self {
        let next = |core: usize| {
            let mut onwards = (core + 1..caches.len()).chain(0..core);
            onwards.find(|&other| caches[other] == caches[core]).unwrap_or(core)
        };
        Self {
            next: (0..caches.len()).map(next).collect(),
            is_on: false,
            turned_at: Duration::ZERO,
        }
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// It pays if some worker has long steps, and a core for each thread. None may have short steps, which grants slow down.
    pub fn consider(&mut self, workers: &[Activity]) {
        let busy = || workers.iter().filter(|it| it.cpus > BUSY_CPUS);
        let gains = |it: &Activity| {
            WAITS_PER_S.contains(&(it.waits_per_s / it.cpus))
                && it.runnable <= self.next.len() as f64
        };
        self.is_on = self.next.iter().enumerate().any(|(core, &next)| core != next)
            && busy().any(gains)
            && busy().all(|it| it.waits_per_s / it.cpus <= *WAITS_PER_S.end());
    }

    /// Where each core's holder goes, if it is time.
    pub fn turn(&mut self, now: Duration) -> Option<&[usize]> {
        (self.is_on && now >= self.turned_at + PERIOD).then(|| {
            self.turned_at = now;
            &self.next[..]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker(cpus: f64, waits_per_s: f64) -> Activity {
        Activity { cpus, runnable: cpus, waits_per_s, ..Activity::default() }
    }

    #[test]
    fn no_holder_leaves_its_last_cache() {
        let mut rotation = Rotation::new(&['a', 'b', 'a', 'b', 'a', 'c']);
        rotation.consider(&[worker(4.0, 80.0)]);
        assert_eq!(rotation.turn(PERIOD), Some(&[2, 3, 4, 1, 0, 5][..]));
        assert_eq!(rotation.turn(PERIOD + PERIOD / 2), None);
    }

    #[test]
    fn only_long_steps_are_rotated_and_never_beside_short_ones() {
        let is_on = |cores: usize, workers: &[Activity]| {
            let mut rotation = Rotation::new(&vec![(); cores]);
            rotation.consider(workers);
            rotation.is_on()
        };
        let [long, short, free, light] =
            [worker(0.9, 20.0), worker(1.0, 900.0), worker(2.0, 0.0), worker(0.01, 100.0)];
        assert!(is_on(4, &[long]) && is_on(4, &[long, free, light]));
        assert!(!is_on(4, &[free]) && !is_on(4, &[short]) && !is_on(4, &[long, short]));
        assert!(!is_on(1, &[long]) && !is_on(4, &[Activity { runnable: 9.0, ..long }]));
    }
}
