//! Accounts for the time of this node's threads, by job and state.
//!
//! The node times the threads that are starting, moving or exiting, as their states change. The time of the others is
//! their worker's to explain. Invariant: running time is the kernel's count, and a worker's claims never come to more
//! than the rest of that time. A thread of several cores counts as one for each.

use crate::hosting::resident::Resident;
use crate::session::Session;
use std::mem::{replace, take};
use std::time::Duration;
use tidewater_model::thread_time::{Clock, State, Times};
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::contention::Contention;
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::control::Spare;
use tidewater_protocol::wire::worker::Purpose;
use tidewater_worker::host::Worker;

/// Over a shorter period, the kernel's ticks would decide who had the CPUs.
const SHORTEST_PERIOD: Duration = Duration::from_millis(200);
/// The kernel counts CPU time a tick late. So much is kept for the next reading, if this one has no place for it.
const MOST_LATE_US: u64 = 10_000;

/// The node's part.
#[derive(Default)]
pub struct Periods {
    open: Contention,
    last: Contention,
    /// The uptime, and the node's own CPU time, when the open period began.
    began: (Duration, Option<Duration>),
    spare: Spare,
}

impl Periods {
    pub fn spare(&self) -> Spare {
        self.spare
    }
}

/// One job's part. Its clock counts the threads that are left to the worker as running.
#[derive(Default)]
pub struct JobClock {
    clock: Clock,
    read: Times,
    worker: Reading,
    late_us: u64,
}

/// A worker's totals, or their growth. All but `cpu_us` are its own word.
#[derive(Clone, Copy, Default)]
struct Reading {
    cpu_us: u64,
    spun_us: u64,
    runnable_us: u64,
    busy_us: u64,
    waited: Times,
}

impl Reading {
    fn of(worker: &Worker) -> Self {
        let (load, us) = (worker.load(), |time: Duration| time.as_micros() as u64);
        Self {
            cpu_us: us(worker.cpu_time()),
            spun_us: us(load.spun_time),
            runnable_us: us(load.runnable_time),
            busy_us: us(load.busy_time),
            waited: worker.wait_times(),
        }
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            cpu_us: self.cpu_us.saturating_sub(earlier.cpu_us),
            spun_us: self.spun_us.saturating_sub(earlier.spun_us),
            runnable_us: self.runnable_us.saturating_sub(earlier.runnable_us),
            busy_us: self.busy_us.saturating_sub(earlier.busy_us),
            waited: self.waited - earlier.waited,
        }
    }
}

/// What a job's threads did between two readings. Nothing is blamed for `queued_us` yet.
#[derive(Debug, PartialEq)]
struct Growth {
    times: Times,
    queued_us: u64,
    cpu_us: u64,
    /// For how long any of them was runnable.
    busy_us: u64,
}

impl Growth {
    /// Others can have kept from the job only the CPU that it did not get while it wanted some. What they used between
    /// its bursts cost it nothing.
    fn within_bursts(&self, blamed: Times, cpus: f64) -> Times {
        let most_us = (cpus * self.busy_us as f64 - self.cpu_us as f64).max(0.0);
        let others = blamed - Times::of(State::BehindOwnThreads, u64::MAX);
        let others = others.scaled((most_us / others.total_us().max(1) as f64).min(1.0));
        let own_us = self.queued_us.saturating_sub(others.total_us());
        others + Times::of(State::BehindOwnThreads, own_us)
    }
}

impl JobClock {
    fn take_growth(&mut self, now: Duration, worker: Option<Reading>) -> Growth {
        let total = self.clock.read(now);
        let mut times = total - replace(&mut self.read, total);
        let worker = worker.unwrap_or_default();
        let said = worker.since(replace(&mut self.worker, worker));
        let in_worker_us = times[State::Running];
        let ran_us = said.cpu_us.saturating_sub(said.spun_us) + self.late_us;
        times[State::Running] = ran_us.min(in_worker_us);
        self.late_us = (ran_us - times[State::Running]).min(MOST_LATE_US);

        let queued_us = said.runnable_us.saturating_sub(times[State::Running]);
        let waited = said.waited - Times::of(State::Running, u64::MAX);
        let claimed_us = waited.total_us().saturating_add(queued_us).max(1);
        let believed = ((in_worker_us - times[State::Running]) as f64 / claimed_us as f64).min(1.0);
        times += waited.scaled(believed);
        Growth {
            times,
            queued_us: (queued_us as f64 * believed) as u64,
            cpu_us: said.cpu_us,
            busy_us: said.busy_us,
        }
    }

    /// The next worker's totals begin at zero.
    pub fn forget_worker(&mut self) {
        (self.worker, self.late_us) = Default::default();
    }
}

/// `None` if the thread's time is not this node's to count.
fn state_of(thread: &Resident, waits_for_room: impl FnOnce() -> bool) -> Option<State> {
    let (copy, phase) = (&thread.copy, thread.custody.phase());
    Some(match &thread.entry {
        Some(entry) if entry.exited => return None,
        _ if copy.wishes.exit.is_some() => State::Exit,
        _ if copy.frozen == Some(Purpose::Move) => State::Move,
        _ if phase == Phase::Released => return None,
        _ if copy.started => State::Running,
        // Its source counts it until it runs here.
        _ if copy.arrival.is_some() => return None,
        _ if phase != Phase::Starting && !thread.custody.is_live() => return None,
        _ if waits_for_room() || copy.unhoused.is_some() => State::Memory,
        Some(entry) if entry.is_resuming() => State::Suspended,
        Some(entry) if entry.restoring || !entry.restored_from().is_empty() => State::Recovery,
        Some(entry) if entry.parent.is_some() => State::Spawn,
        Some(_) => State::Start,
        None => return None,
    })
}

impl Session {
    /// To be called when a thread's state may have changed.
    pub fn recount_state(&mut self, key: ThreadKey) {
        let Some(thread) = self.threads.get(&key) else { return };
        self.count_state(key, state_of(thread, || self.waits_to_start(key)));
    }

    pub fn count_state(&mut self, key: ThreadKey, state: Option<State>) {
        let before = replace(&mut self.thread(key).counted_state, state);
        if before != state {
            let cpus = self.jobs[&key.job].job.spec.cpus as i64;
            let (now, clock) = (self.cpu.uptime(), &mut self.hosted(key.job).time.clock);
            before.into_iter().for_each(|it| clock.count(now, it, -cpus));
            state.into_iter().for_each(|it| clock.count(now, it, cpus));
        }
    }

    /// Brings one job's totals up to date.
    pub fn account_time_of(&mut self, job: JobId) {
        if let Some(growth) = self.take_growth(job) {
            self.add_growth(job, growth);
        }
    }

    /// The same for every job, by what the others did in the same period.
    pub fn account_time(&mut self) {
        let (now, (began, own_before)) = (self.cpu.uptime(), self.cpu.periods.began);
        if now < began + SHORTEST_PERIOD {
            return;
        }
        let jobs = Vec::from_iter(self.jobs.keys().copied()).into_iter();
        let grown = Vec::from_iter(jobs.filter_map(|job| Some((job, self.take_growth(job)?))));
        // A node with cores to spare does its own work on those.
        let own = self.cpu.offers_all_cores.then(super::spending::cpu_time);
        let own_us = own.zip(own_before).map_or(0, |(now, was)| (now - was).as_micros() as u64);
        let cpus = self.node.spec.cpus * (1.0 - self.cpu.governor.undelivered());
        let periods = &mut self.cpu.periods;
        periods.spare = periods.open.close((now - began).as_micros() as u64, cpus, own_us);
        (periods.last, periods.began) = (take(&mut periods.open), (now, own));
        grown.into_iter().for_each(|(job, growth)| self.add_growth(job, growth));
    }

    fn take_growth(&mut self, job: JobId) -> Option<Growth> {
        let hosted = self.jobs.get_mut(&job)?;
        let worker = hosted.worker.as_ref().map(|it| Reading::of(&it.process));
        let growth = hosted.time.take_growth(self.cpu.uptime(), worker);
        self.cpu.periods.open.add(hosted.job.tenant, growth.cpu_us, growth.queued_us);
        Some(growth)
    }

    fn add_growth(&mut self, job: JobId, growth: Growth) {
        let queued = self.cpu.periods.last.blame(self.jobs[&job].job.tenant, growth.queued_us);
        let times = growth.times + growth.within_bursts(queued, self.node.spec.cpus);
        if times != Times::default() {
            self.past_totals.entry(job).or_default().spent.times += times;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two threads are in the worker for 1,000 µs, and one more is being restored.
    fn growth(said: Reading) -> Growth {
        let mut job = JobClock::default();
        job.clock.count(Duration::ZERO, State::Running, 2);
        job.clock.count(Duration::ZERO, State::Recovery, 1);
        job.take_growth(Duration::from_micros(1000), Some(said))
    }

    #[test]
    fn an_honest_workers_states_add_up_to_its_threads_time_and_spinning_is_not_running() {
        let waited = Times::of(State::Peer, 800);
        let grown =
            growth(Reading { cpu_us: 600, spun_us: 100, runnable_us: 1200, busy_us: 900, waited });
        let times = vec![(State::Running, 500), (State::Peer, 800), (State::Recovery, 1000)];
        assert_eq!(
            grown,
            Growth { times: times.into(), queued_us: 700, cpu_us: 600, busy_us: 900 }
        );
    }

    #[test]
    fn a_burst_that_fills_the_node_is_not_behind_whoever_runs_after_it() {
        let burst = Growth { times: Times::default(), queued_us: 800, cpu_us: 400, busy_us: 300 };
        let blamed = burst.within_bursts(Times::of(State::BehindOtherTenant, 800), 2.0);
        let expected = vec![(State::BehindOtherTenant, 200), (State::BehindOwnThreads, 600)];
        assert_eq!(blamed, expected.into());
    }

    #[test]
    fn a_worker_cannot_claim_more_time_than_its_threads_had_or_that_they_ran() {
        let waited = Times::of(State::Running, 1 << 50) + Times::of(State::Log, 1 << 50);
        let grown = growth(Reading {
            cpu_us: 500,
            spun_us: 0,
            runnable_us: 1 << 50,
            busy_us: 1 << 50,
            waited,
        });
        assert_eq!(grown.times[State::Running], 500);
        assert!((2998..=3000).contains(&(grown.times.total_us() + grown.queued_us)), "{grown:?}");
    }
}
