//! Finds runners for a thread of several cores, and accounts for each of its CPUs as for a thread.

use super::World;
use super::slot::{Occupant, Seat, Slot};
use crate::thread::Demand;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{mem, time::Duration};
use tidewater_model::thread_time::State;

/// The seat's part.
#[derive(Default)]
pub struct Width {
    /// The thread's entries in the run queue, and the runners that linger for it.
    pub coming_runners: usize,
    demand: Demand,
    counted_waits: [Option<(State, usize)>; 3],
}

/// What runners read without the seat.
#[derive(Default)]
pub struct Hints {
    pub has_ready_fibres: AtomicBool,
    /// A further runner could take one of them.
    pub has_vacant_cpu: AtomicBool,
}

impl Seat {
    /// Returns how many CPUs the thread wants, with those that it has.
    pub fn publish_demand(&mut self, world: &World, now: Duration) -> u64 {
        let cpus = world.program.cpus();
        let demand = match &self.occupant {
            Occupant::Thread(thread) if self.may_run() => Some(thread.demand(now)),
            _ => None,
        };
        self.width.demand = demand.unwrap_or_default();
        let Demand { running, ready, displaced, blocked } = self.width.demand;
        let wanted = cpus.min(running + ready);
        let waits = match demand {
            Some(_) => {
                [blocked, Some((State::BehindOwnThreads, displaced)), Some((State::Sleep, cpus))]
            }
            None => [self.wait_state().map(|state| (state, cpus)), None, None],
        };
        let mut idle = cpus - wanted;
        for (wait, counted) in waits.into_iter().zip(&mut self.width.counted_waits) {
            let wait = wait.map(|(state, count)| (state, count.min(idle)));
            idle -= wait.map_or(0, |(_, count)| count);
            if *counted != wait {
                world.page.wait_times.change(mem::replace(counted, wait), wait, now);
            }
        }
        wanted as u64
    }

    /// Returns how many entries it has added to the run queue.
    pub fn call_for_runners(&mut self, slot: &Arc<Slot>, world: &World) -> usize {
        let Demand { running, ready, .. } = self.width.demand;
        let vacancies = ready.min(world.program.cpus() - running);
        let Hints { has_ready_fibres, has_vacant_cpu } = &slot.hints;
        for (hint, holds) in [(has_ready_fibres, ready > 0), (has_vacant_cpu, vacancies > 0)] {
            if hint.load(Relaxed) != holds {
                hint.store(holds, Relaxed);
            }
        }
        let more = vacancies.saturating_sub(self.width.coming_runners);
        self.width.coming_runners += more;
        (0..more).for_each(|_| world.queue.push_again(slot.clone()));
        more
    }
}
