//! Notices other programs on a node's cores.
//!
//! A runner that holds a core keeps to it, and gives way to any other thread. A stranger there would stop it, and with it
//! all of a coupled job. So a node has an arbiter only while it is measured to have its cores to itself.

use std::time::Duration;

const READING: Duration = Duration::from_millis(250);
/// One reading could be a burst, or the kernel freeing a worker's memory.
const READINGS_TO_BELIEVE: u32 = 2;
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// A stranger that would stop a holder gets all of a core. Daemons and a network's tunnel take less, and only slow it.
const STOPPING_CORES: f64 = 0.75;
/// Beside paced workers it gets only its part of one.
const STAYING_CORES: f64 = 0.4;

#[derive(Debug)]
pub struct Strangers {
    cores: f64,
    read_at: Duration,
    /// The count then, if it could be read.
    explained: Option<Duration>,
    sightings: u32,
    believed_until: Duration,
}

impl Strangers {
    pub fn new(cores: usize) -> Self {
        let (read_at, explained, sightings, believed_until) = Default::default();
        Self { cores: cores as f64, read_at, explained, sightings, believed_until }
    }

    /// `read_explained` counts the cores' time that went to the node, its workers, interrupts, a host or nobody.
    pub fn are_present(
        &mut self,
        now: Duration,
        read_explained: impl FnOnce() -> Option<Duration>,
    ) -> bool {
        if now >= self.read_at + READING {
            let elapsed = now - std::mem::replace(&mut self.read_at, now);
            let before = std::mem::replace(&mut self.explained, read_explained());
            if let Some((after, before)) = self.explained.zip(before) {
                let cores = self.cores - after.saturating_sub(before).div_duration_f64(elapsed);
                self.observe(now, cores);
            }
        }
        now < self.believed_until
    }

    fn observe(&mut self, now: Duration, taken_cores: f64) {
        let allowed = if now < self.believed_until { STAYING_CORES } else { STOPPING_CORES };
        self.sightings = if taken_cores > allowed { self.sightings.saturating_add(1) } else { 0 };
        if self.sightings >= READINGS_TO_BELIEVE {
            self.believed_until = now + BELIEVED_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many of the readings strangers are present, if they take so many cores in each.
    fn present_after(cores: usize, taken: impl IntoIterator<Item = f64>) -> usize {
        let (mut strangers, mut now, mut explained) =
            (Strangers::new(cores), Duration::ZERO, Duration::ZERO);
        let is_present = |taken: &f64| {
            now += READING;
            explained += READING.mul_f64(cores as f64 - taken);
            strangers.are_present(now, || Some(explained))
        };
        [0.0].into_iter().chain(taken).filter(is_present).count()
    }

    #[test]
    fn one_busy_stranger_is_noticed_on_a_machine_of_any_size_and_forgotten_when_it_has_left() {
        for cores in [1, 2, 128] {
            assert_eq!(present_after(cores, [0.9; 2].into_iter().chain([0.5; 100])), 101);
            assert_eq!(present_after(cores, [0.9; 2].into_iter().chain([0.3; 100])), 20);
        }
    }

    #[test]
    fn light_daemons_and_bursts_are_no_strangers() {
        assert_eq!(present_after(2, [0.7; 100]), 0);
        assert_eq!(present_after(2, [1.0, 0.0].repeat(50)), 0);
    }
}
