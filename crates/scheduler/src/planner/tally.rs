//! Puts what nodes report of a tenant back at the time when it happened.
//!
//! A report holds the use of the whole time since the last one, and a demand that may have changed
//! at any point in it. Set against each other as they arrive, the two are out of step by more than
//! a tenth of a short waking. So time is cut into slices, which stay open until all have reported.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

pub const SLICE: Duration = Duration::from_millis(25);
/// By this time a node has reported, or is known to be silent.
pub const OPEN_FOR: Duration = Duration::from_millis(750);
/// Nodes date one change in a tenant's demand within this many slices of one another. The last are
/// those that give it so little CPU that its threads are slow to find that they should sleep.
const BLUR: usize = 20;
/// Bounds the slices, should plans stop while reports go on.
pub const MOST_SLICES: u64 = 400;

#[derive(Debug, Default)]
pub struct Tally {
    /// The number of the oldest open slice. Slices are numbered from the planner's time zero.
    first: u64,
    slices: VecDeque<Slice>,
    /// The demand in the slices that were closed last.
    before: [f64; BLUR],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Slice {
    pub used_s: f64,
    /// How many threads wanted a CPU.
    pub demand: f64,
    /// A change in demand from this slice on, which no survey has yet seen.
    change: f64,
}

/// The number of the slice that begins nearest to this time.
pub fn slice_at(time: Duration) -> u64 {
    ((time + SLICE / 2).as_nanos() / SLICE.as_nanos()) as u64
}

impl Tally {
    /// Spreads use evenly over a time. What belongs in closed slices goes to the open ones.
    pub fn add_use(&mut self, during: Range<Duration>, used: Duration) {
        let numbers = self.open(slice_at(during.start)..slice_at(during.end));
        let each_s = used.as_secs_f64() / numbers.len() as f64;
        self.slices.range_mut(numbers).for_each(|slice| slice.used_s += each_s);
    }

    /// Notes that a change in demand, which the next survey will see, came about at this time.
    pub fn backdate(&mut self, at: Duration, now: Duration, change: f64) {
        let numbers = self.open(slice_at(at)..slice_at(now));
        self.slices[numbers.start].change += change;
    }

    /// Records the demand that a survey saw, for the slices until the next, and corrects them all.
    pub fn add_demand(&mut self, numbers: Range<u64>, demand: f64) {
        if !numbers.is_empty() {
            let places = self.open(numbers.clone());
            self.slices.range_mut(places).for_each(|slice| slice.demand = demand);
        }
        let mut change = 0.0;
        for (number, slice) in (self.first..).zip(&mut self.slices) {
            change += std::mem::take(&mut slice.change);
            slice.demand += if number < numbers.end { change } else { 0.0 };
        }
    }

    /// Closes a slice, and any before it.
    pub fn close(&mut self, number: u64) -> Slice {
        let Some(earlier) = number.checked_sub(self.first) else { return Slice::default() };
        self.first = number + 1;
        self.slices.drain(..self.slices.len().min(earlier as usize));
        let slice = self.slices.pop_front().unwrap_or_default();
        let demand = self.sharpen(slice.demand).max(0.0);
        self.before[number as usize % BLUR] = slice.demand;
        Slice { demand, ..slice }
    }

    /// One node's backlog is enough to claim a whole share, so a tenant would seem awake from its
    /// first node's waking to its last one's sleep. A change counts from when half of it is seen.
    fn sharpen(&self, demand: f64) -> f64 {
        let after = self.slices.iter().take(BLUR).map(|slice| slice.demand);
        let (low, high) = (self.before.into_iter().chain(after))
            .fold((demand, demand), |(low, high), it| (it.min(low), it.max(high)));
        if demand - low < high - demand { low } else { high }
    }

    /// Where the open ones among these slices are kept. That is always one at least.
    fn open(&mut self, numbers: Range<u64>) -> Range<usize> {
        if let Some(oldest) = numbers.end.checked_sub(MOST_SLICES) {
            self.close(oldest);
        }
        let start = numbers.start.saturating_sub(self.first) as usize;
        let end = (numbers.end.saturating_sub(self.first) as usize).max(start + 1);
        self.slices.resize(self.slices.len().max(end), Slice::default());
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_and_demand_are_put_where_they_happened() {
        let mut tally = Tally::default();
        tally.add_demand(0..3, 0.0);
        tally.add_use(2 * SLICE..4 * SLICE, SLICE);
        tally.backdate(2 * SLICE, 4 * SLICE, 8.0);
        tally.add_demand(3..5, 0.0);
        tally.add_demand(5..6, 8.0);
        let closed = [0, 1, 2, 3, 4, 5].map(|number| tally.close(number));
        assert_eq!(closed.map(|slice| slice.demand), [0.0, 0.0, 8.0, 8.0, 8.0, 8.0]);
        assert_eq!(closed.map(|slice| slice.used_s), [0.0, 0.0, 0.0125, 0.0125, 0.0, 0.0]);
    }

    #[test]
    fn a_tenant_is_awake_while_most_of_its_nodes_say_so() {
        let mut tally = Tally::default();
        let demands = [0.0, 4.0, 12.0, 20.0, 32.0, 32.0, 24.0, 8.0, 4.0, 0.0];
        (0..).zip(demands).for_each(|(at, demand)| tally.add_demand(at..at + 1, demand));
        let awake = Vec::from_iter((0..10).filter(|&number| tally.close(number).demand > 0.0));
        assert_eq!(awake, [3, 4, 5, 6]);
    }

    #[test]
    fn use_that_is_reported_late_still_counts() {
        let mut tally = Tally::default();
        tally.close(9);
        tally.add_use(Duration::ZERO..4 * SLICE, Duration::from_secs(1));
        assert_eq!(tally.close(10).used_s, 1.0);
    }
}
