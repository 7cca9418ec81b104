//! Group commit for the logs of threads that only compute, and that wait long for their turns.
//!
//! An append costs a sync on two disks and a dozen wake-ups, however little it holds. Such threads' messages
//! are late by up to a round of turns in any case, so their appends wait a small part of one, and go together.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::JobId;

const GROUPS_IN_A_ROUND: u32 = 32;
/// In less time hardly a second thread would have a turn.
const SHORTEST: Duration = Duration::from_millis(32);
const LONGEST: Duration = Duration::from_millis(250);

/// When each job's group goes.
#[derive(Default)]
pub struct Gathering(BTreeMap<JobId, Instant>);

impl Gathering {
    /// Until when an append should wait, if at all. `round` is zero unless all the job's threads here only compute.
    pub fn hold(&mut self, job: JobId, round: Duration, now: Instant) -> Option<Instant> {
        let wait = Some(LONGEST.min(round / GROUPS_IN_A_ROUND)).filter(|it| *it >= SHORTEST)?;
        Some(*self.0.entry(job).or_insert(now + wait)).filter(|until| now < *until)
    }

    /// All that was held until `now` has gone.
    pub fn end_due(&mut self, now: Instant) {
        self.0.retain(|_, until| now < *until);
    }
}

#[test]
fn appends_wait_for_one_another_only_while_rounds_are_long() {
    let (mut gathering, job, now) = (Gathering::default(), JobId(1), Instant::now());
    let (until, long) = (now + LONGEST, Duration::MAX);
    assert_eq!([now, now + SHORTEST].map(|at| gathering.hold(job, long, at)), [Some(until); 2]);
    assert_eq!(gathering.hold(job, Duration::from_millis(500), now), None);
    assert_eq!(gathering.hold(job, long, until), None);
    gathering.end_due(until);
    assert_eq!(gathering.hold(job, long, until), Some(until + LONGEST));
}
