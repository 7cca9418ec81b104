//! What threads do with their time.
//!
//! Invariant: a living thread is in exactly one [`State`], so a job's [`Times`] add up to its threads' lifetimes.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::{Add, AddAssign, Index, IndexMut, Sub};
use std::{array, fmt, time::Duration};
use utoipa::ToSchema;

/// What a thread is doing, or why it is not running. It is stored, so a new state goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ThreadState)]
pub enum State {
    Running,
    /// Ready to run, while its node leaves CPU unused.
    CpuFreeHere,
    /// Ready to run on a full node, while another node leaves CPU unused.
    CpuFreeElsewhere,
    /// Ready to run, while the node's own work has the cores.
    BehindRuntime,
    /// Ready to run, while another tenant has the CPU.
    BehindOtherTenant,
    /// Ready to run, while other threads of its own tenant have the CPU.
    BehindOwnThreads,
    /// It waits to receive a message, or for a receiver to take one.
    Peer,
    /// It waits, and its own messages cannot leave until its log is saved.
    Log,
    Checkpoint,
    /// It waits to spawn or for a child, or is a child that has yet to start.
    Spawn,
    /// It is stopped for a move, or waits for its pages after one.
    Move,
    /// It waits for room on its node or in its quota.
    Memory,
    /// It waits for an input to be read, or for its files or output to be stored.
    Store,
    /// It is lost or being restored, or its node is silent.
    Recovery,
    /// It waits for a node, its program or its worker.
    Start,
    /// It has exited or been stopped, and that has yet to be recorded.
    Exit,
    Suspended,
    /// Its program sleeps.
    Sleep,
}

impl State {
    pub const COUNT: usize = Self::ALL.len();
    pub const ALL: [Self; 18] = [
        Self::Running,
        Self::CpuFreeHere,
        Self::CpuFreeElsewhere,
        Self::BehindRuntime,
        Self::BehindOtherTenant,
        Self::BehindOwnThreads,
        Self::Peer,
        Self::Log,
        Self::Checkpoint,
        Self::Spawn,
        Self::Move,
        Self::Memory,
        Self::Store,
        Self::Recovery,
        Self::Start,
        Self::Exit,
        Self::Suspended,
        Self::Sleep,
    ];

    /// Whether the thread lacks only a CPU.
    pub fn is_queued(self) -> bool {
        (Self::CpuFreeHere..=Self::BehindOwnThreads).contains(&self)
    }
}

/// As in JSON.
impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A figure for each state that has one.
pub type ByState = BTreeMap<State, f64>;

/// Time in each state, in microseconds, summed over threads. Only the states that have any are encoded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(State, u64)>", into = "Vec<(State, u64)>")]
pub struct Times([u64; State::COUNT]);

impl Times {
    pub fn of(state: State, time_us: u64) -> Self {
        let mut times = Self::default();
        times[state] = time_us;
        times
    }

    /// The states that have any time.
    pub fn iter(self) -> impl Iterator<Item = (State, u64)> {
        State::ALL.into_iter().zip(self.0).filter(|&(_, time_us)| time_us > 0)
    }

    pub fn total_us(self) -> u64 {
        self.0.into_iter().fold(0, u64::saturating_add)
    }

    #[must_use]
    pub fn scaled(self, factor: f64) -> Self {
        Self(self.0.map(|time_us| (time_us as f64 * factor) as u64))
    }

    pub fn seconds(self) -> ByState {
        self.iter().map(|(state, time_us)| (state, time_us as f64 / 1e6)).collect()
    }
}

impl From<Vec<(State, u64)>> for Times {
    fn from(parts: Vec<(State, u64)>) -> Self {
        let mut times = Self::default();
        parts.into_iter().for_each(|(state, time_us)| times[state] = time_us);
        times
    }
}

impl From<Times> for Vec<(State, u64)> {
    fn from(times: Times) -> Self {
        times.iter().collect()
    }
}

impl Index<State> for Times {
    type Output = u64;

    fn index(&self, state: State) -> &u64 {
        &self.0[state as usize]
    }
}

impl IndexMut<State> for Times {
    fn index_mut(&mut self, state: State) -> &mut u64 {
        &mut self.0[state as usize]
    }
}

impl Add for Times {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(array::from_fn(|at| self.0[at].saturating_add(other.0[at])))
    }
}

impl AddAssign for Times {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// No state goes below zero.
impl Sub for Times {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(array::from_fn(|at| self.0[at].saturating_sub(other.0[at])))
    }
}

/// Counts the time of threads whose changes of state it is told of. It costs nothing between those.
#[derive(Clone, Debug, Default)]
pub struct Clock {
    threads: [u64; State::COUNT],
    changed_at: Duration,
    times: Times,
}

impl Clock {
    pub fn read(&self, now: Duration) -> Times {
        let elapsed_us = now.as_micros().saturating_sub(self.changed_at.as_micros()) as u64;
        self.times + Times(self.threads.map(|threads| threads.saturating_mul(elapsed_us)))
    }

    /// From now on, so many more threads are in this state.
    pub fn count(&mut self, now: Duration, state: State, more: i64) {
        (self.times, self.changed_at) = (self.read(now), now.max(self.changed_at));
        let threads = &mut self.threads[state as usize];
        *threads = threads.saturating_add_signed(more);
    }

    /// Adds time that was counted elsewhere.
    pub fn add(&mut self, times: Times) {
        self.times += times;
    }
}

/// The few largest waits, each as a part of all the time: `peer 40%, log 5%`.
pub fn summary(times: &ByState) -> String {
    const MOST_SHOWN: usize = 3;
    let total: f64 = times.values().sum();
    let percents = times.iter().map(|(&state, time)| (state, 100.0 * time / total));
    let mut waits = Vec::from_iter(percents.filter(|it| it.0 != State::Running && it.1 >= 1.0));
    waits.sort_by(|a, b| b.1.total_cmp(&a.1));
    let shown = waits.iter().take(MOST_SHOWN).map(|(state, part)| format!("{state} {part:.0}%"));
    Vec::from_iter(shown).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_has_its_own_place() {
        assert!(State::ALL.iter().map(|&it| it as usize).eq(0..State::COUNT));
    }

    #[test]
    fn only_the_states_that_have_time_take_bytes() {
        let times = Times::of(State::Running, 3_600_000_000) + Times::of(State::Sleep, 1);
        let bytes = crate::stored::encode(&times);
        assert_eq!((bytes.len(), postcard::from_bytes(&bytes)), (9, Ok(times)));
        assert_eq!(crate::stored::encode(&Times::default()), [0]);
    }

    #[test]
    fn a_clock_multiplies_threads_by_time() {
        let (mut clock, s) = (Clock::default(), Duration::from_secs);
        clock.count(s(10), State::Move, 3);
        clock.count(s(12), State::Move, -2);
        assert_eq!(clock.read(s(15)).seconds(), [(State::Move, 9.0)].into());
    }

    #[test]
    fn a_summary_names_the_largest_waits() {
        let times = [(State::Running, 5.0), (State::CpuFreeHere, 1.0), (State::Peer, 4.0)];
        assert_eq!(summary(&times.into()), "peer 40%, cpu_free_here 10%");
        assert_eq!(summary(&ByState::new()), "");
    }
}
