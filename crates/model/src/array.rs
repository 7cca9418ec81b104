//! An array: one job that runs a task for each of many indices.

use crate::JobId;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};
use std::{fmt, str::FromStr};

/// The variable that holds a task's index.
pub const INDEX_VARIABLE: &str = "TIDEWATER_INDEX";
const MOST_TASKS: u64 = 1_000_000;
const MOST_RANGES: usize = 10_000;

/// Written as Slurm's are: `0-199`, `1,5,10-20:2` or `0-199%20`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Array {
    /// In the order of their first indices. They may interleave, but share no index.
    ranges: Vec<Range>,
    pub most_running: Option<u32>,
    #[serde(skip)]
    order: Arc<OnceLock<Order>>,
}

/// Finds indices by their positions, and positions by their indices.
#[derive(Debug)]
enum Order {
    /// The position at which each range starts, and then the count.
    Apart(Vec<u64>),
    /// Every index.
    Interleaved(Vec<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Range {
    first: u32,
    last: u32,
    step: u32,
}

/// A job, or one task of an array. It is shown as `3f2a9c01b7d4_7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobRef {
    pub job: JobId,
    pub task: Option<u32>,
}

/// Which task a job is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub array: JobId,
    pub index: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseArrayError {
    #[error("write indices from 0 to 4294967295, as in 0-199, 1,5,10-20:2 or 0-199%20")]
    Malformed,
    #[error("two ranges overlap at {0}; name each index once")]
    Overlap(u32),
    #[error("an array has at most {MOST_TASKS} tasks in {MOST_RANGES} ranges; submit several")]
    TooLarge,
}

impl Array {
    pub fn count(&self) -> u64 {
        match self.order() {
            Order::Apart(starts) => starts[self.ranges.len()],
            Order::Interleaved(indices) => indices.len() as u64,
        }
    }

    /// The index that so many come before.
    pub fn nth(&self, position: u64) -> Option<u32> {
        match self.order() {
            Order::Apart(starts) => {
                let at = starts.partition_point(|&start| start <= position) - 1;
                let range = self.ranges.get(at)?;
                Some(range.first + (position - starts[at]) as u32 * range.step)
            }
            Order::Interleaved(indices) => indices.get(position as usize).copied(),
        }
    }

    /// How many indices come before this one, if the array has it.
    pub fn position(&self, index: u32) -> Option<u64> {
        match self.order() {
            Order::Apart(starts) => {
                let at = self.ranges.partition_point(|range| range.last < index);
                let range = self.ranges.get(at)?;
                let offset = index.checked_sub(range.first).filter(|it| it % range.step == 0)?;
                Some(starts[at] + u64::from(offset / range.step))
            }
            Order::Interleaved(indices) => indices.binary_search(&index).ok().map(|at| at as u64),
        }
    }

    /// The memory that it takes, even if no task ever runs.
    pub fn size_bytes(&self) -> u64 {
        let order_bytes = match self.order() {
            Order::Apart(starts) => size_of_val(&starts[..]),
            Order::Interleaved(indices) => size_of_val(&indices[..]),
        };
        (size_of_val(&self.ranges[..]) + order_bytes) as u64
    }

    fn order(&self) -> &Order {
        self.order.get_or_init(|| {
            if self.ranges.is_sorted_by(|a, b| a.last < b.first) {
                let mut starts = vec![0];
                self.ranges
                    .iter()
                    .for_each(|it| starts.push(starts[starts.len() - 1] + it.count()));
                return Order::Apart(starts);
            }
            let each = |it: &Range| (it.first..=it.last).step_by(it.step as usize);
            let mut indices = Vec::from_iter(self.ranges.iter().flat_map(each));
            indices.sort();
            Order::Interleaved(indices)
        })
    }
}

impl Range {
    fn count(&self) -> u64 {
        u64::from((self.last - self.first) / self.step) + 1
    }

    fn parse(text: &str) -> Option<Self> {
        let (span, step) = text.split_once(':').unwrap_or((text, "1"));
        let (first, last) = span.split_once('-').unwrap_or((span, span));
        let (first, last, step) = (first.parse().ok()?, last.parse().ok()?, step.parse().ok()?);
        (first <= last && step > 0).then_some(Self { first, last, step })
    }
}

impl FromStr for Array {
    type Err = ParseArrayError;

    fn from_str(text: &str) -> Result<Self, ParseArrayError> {
        use ParseArrayError::{Malformed, Overlap, TooLarge};
        let (list, most) = text.split_once('%').map_or((text, None), |it| (it.0, Some(it.1)));
        let most_running = most.map(|it| it.parse().ok().filter(|&it| it > 0).ok_or(Malformed));
        let ranges: Option<Vec<_>> = list.split(',').map(Range::parse).collect();
        let mut ranges = ranges.ok_or(Malformed)?;
        ranges.sort();
        if ranges.len() > MOST_RANGES || ranges.iter().map(Range::count).sum::<u64>() > MOST_TASKS {
            return Err(TooLarge);
        }
        let array = Self { ranges, most_running: most_running.transpose()?, order: Arc::default() };
        if let Order::Interleaved(indices) = array.order()
            && let Some(pair) = indices.windows(2).find(|pair| pair[0] == pair[1])
        {
            return Err(Overlap(pair[0]));
        }
        Ok(array)
    }
}

impl From<JobId> for JobRef {
    fn from(job: JobId) -> Self {
        Self { job, task: None }
    }
}

impl fmt::Display for JobRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.task {
            Some(index) => write!(f, "{}_{index}", self.job),
            None => write!(f, "{}", self.job),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_ranges_and_steps_give_each_index_one_position() {
        let array: Array = "10-15:2,1,4294967295,3-4%7".parse().unwrap();
        let indices = Vec::from_iter((0..).map_while(|position| array.nth(position)));
        assert_eq!(indices, [1, 3, 4, 10, 12, 14, u32::MAX]);
        assert_eq!((array.count(), array.most_running), (7, Some(7)));
        for index in (0..20).chain([u32::MAX]) {
            let position = indices.iter().position(|&it| it == index);
            assert_eq!(array.position(index), position.map(|it| it as u64));
        }
    }

    #[test]
    fn ranges_may_interleave() {
        let array: Array = "0-20:10,5,1-7:3".parse().unwrap();
        let indices = Vec::from_iter((0..).map_while(|position| array.nth(position)));
        assert_eq!((indices, array.count()), (vec![0, 1, 4, 5, 7, 10, 20], 7));
        assert_eq!([5, 6].map(|index| array.position(index)), [Some(3), None]);
    }

    #[test]
    fn a_bad_or_vast_array_is_refused() {
        for text in ["", "5-1", "1-", "-1", "1,,2", "1-9:0", "1-9%0", "1-9%", "a", "4294967296"] {
            assert_eq!(text.parse::<Array>().err(), Some(ParseArrayError::Malformed), "{text}");
        }
        assert_eq!("0-20:4,3-20:3".parse::<Array>().err(), Some(ParseArrayError::Overlap(12)));
        assert_eq!("0-5,5-9".parse::<Array>().err(), Some(ParseArrayError::Overlap(5)));
        assert_eq!("0-4294967295".parse::<Array>().err(), Some(ParseArrayError::TooLarge));
    }
}
