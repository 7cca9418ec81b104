//! How long a worker's threads have waited in each state, in a table that its node reads from the shared page.
//!
//! Each state has one word, so a change is one atomic addition and a reading is never torn:
//!
//! ```text
//!  63                 20 19        0
//! | base, microseconds  | threads   |      time so far = base + threads × now, wrapping
//! ```

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::thread_time::{State, Times};

const COUNT_BITS: u32 = 20;

#[repr(C)]
#[derive(Debug, Default)]
pub struct WaitTimes([AtomicU64; State::COUNT]);

impl WaitTimes {
    /// So many threads end one wait, and so many begin another. A thread of several cores counts as one for each.
    pub fn change(&self, from: Option<(State, usize)>, to: Option<(State, usize)>, now: Duration) {
        let entering = 1u64.wrapping_sub((now.as_micros() as u64) << COUNT_BITS);
        let times = |count: usize| entering.wrapping_mul(count as u64);
        from.map(|(state, count)| self.0[state as usize].fetch_sub(times(count), Relaxed));
        to.map(|(state, count)| self.0[state as usize].fetch_add(times(count), Relaxed));
    }
}

/// The node's side. It keeps the last wrapping totals, shifted as they are in the table.
#[derive(Debug, Default)]
pub struct Reader([u64; State::COUNT]);

impl Reader {
    /// What the worker claims since the last reading.
    pub fn read(&mut self, table: &WaitTimes, now: Duration) -> Times {
        let mut grown = Times::default();
        for ((state, word), last) in State::ALL.into_iter().zip(&table.0).zip(&mut self.0) {
            let word = word.load(Relaxed);
            let threads = word % (1 << COUNT_BITS);
            let since = threads.wrapping_mul(now.as_micros() as u64) << COUNT_BITS;
            let total = (word - threads).wrapping_add(since);
            // A change may be dated a moment before the last reading, and so take some time back.
            if let Ok(more) = i64::try_from(total.wrapping_sub(*last)) {
                (grown[state], *last) = (more as u64 >> COUNT_BITS, total);
            }
        }
        grown
    }
}

#[test]
fn waits_are_summed_over_threads_on_a_clock_that_has_run_for_a_year() {
    let at = |seconds: u64| Duration::from_secs(365 * 86_400 + seconds);
    let (table, mut reader) = (WaitTimes::default(), Reader::default());
    table.change(None, Some((State::Peer, 1)), at(0));
    table.change(None, Some((State::Peer, 1)), at(1));
    table.change(Some((State::Peer, 1)), Some((State::Log, 1)), at(2));
    assert_eq!(
        reader.read(&table, at(4)).seconds(),
        [(State::Peer, 5.0), (State::Log, 2.0)].into()
    );
    table.change(Some((State::Log, 1)), None, at(3));
    assert_eq!(reader.read(&table, at(5)).seconds(), [(State::Peer, 1.0)].into());
}
