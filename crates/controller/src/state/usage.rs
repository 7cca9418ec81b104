//! A tenant's running total of usage, at times that lie further apart the older they are.
//!
//! Invariant: the newest total is exact. The start of a period is out by at most one part in [`PRECISION`]
//! of its length, so ten years take about a thousand records.

use crate::records::Usage;
use std::collections::BTreeMap;

const PRECISION: u64 = 64;

/// By seconds since the Unix epoch.
#[derive(Default)]
pub(super) struct Timeline(BTreeMap<u64, Usage>);

impl Timeline {
    pub fn load(&mut self, at: u64, total: Usage) {
        self.0.insert(at, total);
    }

    pub fn times(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    /// Returns the records to write, and to delete. A clock that has gone back counts as standing still.
    pub fn add(&mut self, now: u64, more: Usage) -> Vec<(u64, Option<Usage>)> {
        let (last, mut total) = self.before(u64::MAX);
        let now = now.max(last);
        total += more;
        self.0.insert(now, total);
        let mut changes = vec![(now, Some(total))];
        if now > last {
            let times = Vec::from_iter(self.times());
            let mut kept = times[0];
            for pair in times[1..].windows(2) {
                if (pair[1] - kept) * PRECISION <= now - pair[1] {
                    self.0.remove(&pair[0]);
                    changes.push((pair[0], None));
                } else {
                    kept = pair[0];
                }
            }
        }
        changes
    }

    pub fn since(&self, from: u64) -> Usage {
        let ((_, then), (_, now)) = (self.before(from), self.before(u64::MAX));
        Usage {
            cpu_s: now.cpu_s - then.cpu_s,
            memory_gib_s: now.memory_gib_s - then.memory_gib_s,
            ended_jobs: now.ended_jobs - then.ended_jobs,
        }
    }

    fn before(&self, at: u64) -> (u64, Usage) {
        self.0.range(..at).next_back().map(|(&at, &total)| (at, total)).unwrap_or_default()
    }
}

#[test]
fn a_long_history_takes_few_records_and_answers_for_any_period() {
    let (mut timeline, hours) = (Timeline::default(), 20_000);
    for hour in 1..=hours {
        timeline.add(hour * 3600, Usage { ended_jobs: 1, ..Usage::default() });
    }
    assert!(timeline.times().count() < 700);
    assert_eq!(timeline.since(0).ended_jobs, hours);
    for period in [1, 24, 720, 8760] {
        let jobs = timeline.since((hours - period) * 3600 + 1).ended_jobs;
        assert!((period..=period + period / PRECISION).contains(&jobs), "{jobs} in {period}");
    }
}
