//! Jobs that wait for others to succeed.
//!
//! Invariant: a job's end and what that does to its dependents are saved together, so it may be removed at once.

use super::State;
use std::collections::BTreeSet;
use tidewater_model::JobId;
use tidewater_protocol::directory::Outcome;

#[derive(Default)]
pub(super) struct Dependencies {
    /// The second job of each waits for the first.
    pub edges: BTreeSet<(JobId, JobId)>,
    /// The jobs that this decision has ended.
    pub ended: Vec<JobId>,
}

impl State {
    pub(super) fn depend_on(&mut self, id: JobId, after: &[JobId]) {
        self.change_history(id, |history| history.after = after.into());
        for &other in after {
            self.dependencies.edges.insert((other, id));
            let has_ended = self.jobs.get(&other).is_none_or(|it| it.history.end.is_some());
            self.dependencies.ended.extend(has_ended.then_some(other));
        }
        self.review_readiness(id);
    }

    pub(super) fn release_dependents(&mut self) {
        while let Some(ended) = self.dependencies.ended.pop() {
            let edges = (ended, JobId(0))..=(ended, JobId(u64::MAX));
            for (_, id) in Vec::from_iter(self.dependencies.edges.extract_if(edges, |_| true)) {
                if self.jobs.get(&id).is_some_and(|it| it.history.end.is_none()) {
                    self.pass_on_end(ended, id);
                }
            }
        }
    }

    fn pass_on_end(&mut self, ended: JobId, to: JobId) {
        if let Some((Outcome::Succeeded, _)) =
            self.jobs.get(&ended).and_then(|it| it.history.end.as_ref())
            && self.loss_of(ended.into()).is_none()
        {
            self.change_history(to, |history| history.after.retain(|&it| it != ended));
            if self.jobs[&to].history.after.is_empty() {
                self.fix_inputs(to);
            }
            self.review_readiness(to);
        } else {
            let why = format!("it never started, since job {ended} did not succeed");
            self.record_end(to, Outcome::Broken(why));
        }
    }
}
