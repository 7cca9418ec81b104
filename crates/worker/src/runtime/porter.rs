//! How the first runner waits: at the chute and in the [poller](super::poller), so that mail and timers need
//! wake nobody else.
//!
//! It spins before it sleeps in two cases: while mail goes quickly back and forth, and between the
//! short steps of a thread that is due a whole CPU. That is the tenant's own CPU time, like all of the
//! worker's. Each spin that finds nothing doubles the number of waits before the next, so a slow
//! partner or a crowded machine costs next to nothing.

use super::World;
use super::courier::Courier;
use crate::chute::Door;
use crate::kernel::lease_clock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// More than a round trip to a close node whose runner sleeps, or neither end would ever start.
const SPIN: Duration = Duration::from_micros(300);
/// Mail goes quickly back and forth if there is no more work than this between two waits.
const SHORT_WORK: Duration = Duration::from_micros(80);
/// A thread that sleeps after every step this short loses its core each time, and its neighbours all
/// wait while it gets one back. So it keeps the core, for as long as a slow neighbour may take.
const SHORT_STEP: Duration = Duration::from_millis(10);
const STEPS_TO_WAIT: u32 = 2;
const LONGEST_SPIN: Duration = Duration::from_millis(8);
/// A step is remembered for about this many waits.
const STEP_MEMORY: u32 = 32;
const MOST_MISSES: u32 = 10;
/// Runners that sleep are woken onto one another's cores, which makes their waits longer still. So one
/// that has a CPU to spare soon tries again.
const MOST_MISSES_IN_STEPS: u32 = 2;

/// The runner that has the part.
pub const PORTER: usize = 0;

#[derive(Default)]
pub struct Porter {
    woke_at: Duration,
    /// The longest that it has lately worked between two waits.
    step: Duration,
    misses: u32,
    waits_to_skip: u32,
}

impl Porter {
    /// Waits for mail, a timer or a signal, or to be called for. It leaves the courier the links that are ready.
    pub fn rest(&mut self, world: &World, courier: &mut Courier) {
        let chute = &world.page.chute;
        let is_wanted = |courier: &mut Courier| {
            !chute.is_empty()
                || world.queue.is_called_for(PORTER, false)
                || courier.poll_links(&world.poller.all)
        };
        chute.set_door(Door::Watched);
        if !self.spin(world, || is_wanted(courier)) {
            chute.set_door(Door::Asleep);
            if !is_wanted(courier) {
                world.see_that_links_are_watched();
                world.poller.sleep(chute);
                courier.poll_links(&world.poller.all);
            }
            chute.set_door(Door::Watched);
        }
        self.woke_at = if is_wanted(courier) { lease_clock() } else { Duration::ZERO };
    }

    fn spin(&mut self, world: &World, mut is_wanted: impl FnMut() -> bool) -> bool {
        let began = lease_clock();
        let work = began.saturating_sub(self.woke_at);
        if work > SHORT_STEP {
            return false;
        }
        // A step may wait many times, as in a reduction, and each wait is for the slowest rank's whole step.
        self.step = work.max(self.step - self.step / STEP_MEMORY);
        let longest = match (STEPS_TO_WAIT * self.step).min(LONGEST_SPIN) {
            of_step if self.step > SHORT_WORK && world.pacer.has_a_cpu_to_spare() => {
                of_step.max(SPIN)
            }
            _ if work <= SHORT_WORK => SPIN,
            _ => return false,
        };
        if let Some(left) = self.waits_to_skip.checked_sub(1) {
            self.waits_to_skip = left;
            return false;
        }
        let mut spun = Duration::ZERO;
        while !is_wanted() && spun <= longest {
            // The node may have been woken on this very processor.
            std::thread::yield_now();
            spun = lease_clock() - began;
        }
        world.page.spun_ns.fetch_add(spun.min(longest).as_nanos() as u64, Relaxed);
        if spun > longest {
            let most = if longest > SPIN { MOST_MISSES_IN_STEPS } else { MOST_MISSES };
            self.misses = (self.misses + 1).min(most);
            self.waits_to_skip = (1 << self.misses) - 2;
            return false;
        }
        self.misses = self.misses.saturating_sub(1);
        true
    }
}
