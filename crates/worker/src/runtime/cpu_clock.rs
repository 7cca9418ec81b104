//! Tells how much of the time for which a runner ran a thread it had a core, and seldom asks the kernel.

use crate::kernel::own_cpu_time;
use std::time::Duration;

/// The kernel gives others longer turns than this, so a shorter stretch was all the runner's own.
const UNBROKEN: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct CpuClock {
    /// The runner has used at least this much.
    counted: Duration,
}

impl CpuClock {
    /// The CPU time in a stretch that has just ended. Only the runner itself may call it.
    pub fn part_of(&mut self, stretch: Duration) -> Duration {
        let used = if stretch < UNBROKEN { self.counted + stretch } else { own_cpu_time() };
        stretch.min(used.saturating_sub(std::mem::replace(&mut self.counted, used)))
    }
}
