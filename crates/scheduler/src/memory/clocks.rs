//! For how long each job has waited for memory, and has had it. A new leader starts these afresh.

use super::Snapshot;
use super::victims::Ground;
use crate::parameters::{HORIZON_S, READING_S};
use std::collections::BTreeMap;
use tidewater_model::{JobId, NodeId, ThreadId};
use tidewater_protocol::wire::control::Shortage;

#[derive(Debug, Default)]
pub(super) struct Clocks {
    now_s: f64,
    jobs: BTreeMap<JobId, JobClock>,
    requests: BTreeMap<Request, RequestClock>,
}

type Request = (JobId, NodeId, Option<(ThreadId, u64)>);

/// The times at which these things last happened.
#[derive(Clone, Copy, Debug, Default)]
struct JobClock {
    /// Threads of it were resumed, or it was first seen.
    turn_began_s: f64,
    /// Its oldest request that still waits was made.
    short_s: Option<f64>,
    /// It came to have threads that wait on disk, or some of them were resumed.
    suspended_s: Option<f64>,
    /// It came to be short of memory, as it has been ever since.
    wanting_s: Option<f64>,
    /// It was suspended to end a deadlock.
    sat_out_s: Option<f64>,
    /// It was being suspended for another job.
    gave_way_s: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
struct RequestClock {
    made_s: f64,
    /// Threads were being moved off its node.
    helped_s: f64,
    /// Something could yet have made room for it.
    hoped_s: f64,
}

impl Clocks {
    pub fn follow(&mut self, snapshot: &Snapshot) {
        let (old, now_s) = (std::mem::take(self), snapshot.now_s);
        self.now_s = now_s;
        for (&id, job) in &snapshot.jobs {
            let first = JobClock { turn_began_s: now_s, ..JobClock::default() };
            let mut clock = JobClock { short_s: None, ..*old.jobs.get(&id).unwrap_or(&first) };
            for (at, shortage) in &job.shortages {
                let key = request(snapshot, *at, shortage);
                let first = RequestClock { made_s: now_s, helped_s: now_s, hoped_s: now_s };
                let mut request = old.requests.get(&key).copied().unwrap_or(first);
                if snapshot.nodes[*at].has_orders {
                    request.helped_s = now_s;
                }
                clock.short_s = Some(clock.short_s.unwrap_or(now_s).min(request.made_s));
                self.requests.insert(key, request);
            }
            clock.suspended_s = job.waits_on_disk().then(|| clock.suspended_s.unwrap_or(now_s));
            clock.wanting_s = (job.wanted_bytes() > 0).then(|| clock.wanting_s.unwrap_or(now_s));
            clock.gave_way_s = match clock.gave_way_s {
                Some(_) if job.is_suspending => Some(now_s),
                at_s => at_s.filter(|at_s| now_s < at_s + READING_S),
            };
            self.jobs.insert(id, clock);
        }
    }

    pub fn note(
        &mut self,
        resumed: impl Iterator<Item = JobId>,
        given_way: Vec<(JobId, Option<Ground>)>,
    ) {
        let now_s = self.now_s;
        for job in resumed {
            let clock = self.jobs.entry(job).or_default();
            (clock.turn_began_s, clock.suspended_s) = (now_s, Some(now_s));
        }
        for (job, ground) in given_way {
            let clock = self.jobs.entry(job).or_default();
            clock.gave_way_s = Some(now_s);
            clock.sat_out_s =
                (ground == Some(Ground::Deadlock)).then_some(now_s).or(clock.sat_out_s);
        }
    }

    /// If so, whoever it gave way to may be about to ask for more.
    pub fn has_just_given_way(&self, job: JobId) -> bool {
        self.jobs[&job].gave_way_s.is_some()
    }

    /// If so, taking its share back would only bring the deadlock back.
    pub fn is_sitting_out(&self, job: JobId) -> bool {
        self.jobs[&job].sat_out_s.is_some_and(|at_s| self.now_s < at_s + HORIZON_S)
    }

    /// Unlike [`Clocks::waited_s`], this runs on while its threads take turns.
    pub fn short_for_s(&self, job: JobId) -> Option<f64> {
        self.jobs[&job].wanting_s.map(|since_s| self.now_s - since_s)
    }

    pub fn resident_s(&self, job: JobId) -> f64 {
        self.now_s - self.jobs[&job].turn_began_s
    }

    /// `None` if none of its threads waits for memory.
    pub fn waited_s(&self, job: JobId) -> Option<f64> {
        let JobClock { short_s, suspended_s, .. } = self.jobs[&job];
        short_s.into_iter().chain(suspended_s).reduce(f64::min).map(|since_s| self.now_s - since_s)
    }

    pub fn unhelped_s(&self, snapshot: &Snapshot, at: usize, shortage: &Shortage) -> f64 {
        self.now_s - self.requests[&request(snapshot, at, shortage)].helped_s
    }

    /// For how long nothing has been able to make room for the request.
    pub fn hopeless_s(&mut self, snapshot: &Snapshot, at: usize, it: &Shortage, hope: bool) -> f64 {
        let clock = self.requests.get_mut(&request(snapshot, at, it)).expect("it was followed");
        if hope {
            clock.hoped_s = self.now_s;
        }
        self.now_s - clock.hoped_s.max(clock.helped_s)
    }
}

fn request(snapshot: &Snapshot, at: usize, shortage: &Shortage) -> Request {
    (shortage.job, snapshot.nodes[at].id, shortage.thread)
}
