//! Finds the jobs whose threads in memory only wait for those on disk.

use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::thread_time::{State as Doing, Times};

/// Each verdict is on this much time, in which every node reports several times.
const PERIOD: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Peers {
    due_at: Duration,
    /// For each job with threads on disk: its times at the last look, and the verdict.
    jobs: BTreeMap<JobId, (Times, bool)>,
}

impl Peers {
    pub fn are_awaited_by(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|(_, are_awaited)| *are_awaited)
    }
}

impl State {
    pub(super) fn follow_waits_for_peers(&mut self) {
        let peers = &mut self.memory.peers;
        if self.now < peers.due_at {
            return;
        }
        let judge = |job| {
            let total = self.thread_times.total(self.now, job)?;
            let recent = total - peers.jobs.get(&job).map_or(total, |(before, _)| *before);
            let is_free =
                |it: &Doing| it.is_queued() || matches!(it, Doing::Running | Doing::Sleep);
            let free_us: u64 = Doing::ALL.into_iter().filter(is_free).map(|it| recent[it]).sum();
            Some((job, (total, recent[Doing::Peer] + recent[Doing::Spawn] > free_us)))
        };
        let jobs = self.directory.jobs_with_suspended_threads().filter_map(judge).collect();
        *peers = Peers { due_at: self.now + PERIOD, jobs };
    }
}
