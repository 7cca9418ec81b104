//! Which tasks could have published a file that has no mark, going by its time.
//!
//! 8d25f939 made no marks, and a copy of a folder may lose them.

use super::{JobState, State};
use crate::records::RemovedArray;
use std::ops::Range;
use tidewater_model::{Behaviour, JobId, TenantId};
use tidewater_protocol::directory::Outcome;

/// By how much a store's clock may differ from the leader's.
const CLOCK_SLACK_S: f64 = 5.0;
/// These bound a tenant's record.
const MOST_REMOVED_ARRAYS: usize = 256;
const MOST_RUNS: usize = 32;

impl State {
    /// The tasks on record that were running at this second of Unix time. Unless `marks_can_be_lost`, only those that made none.
    pub fn unmarked_publishers(
        &self,
        tenant: TenantId,
        at: i64,
        marks_can_be_lost: bool,
    ) -> Vec<(JobId, Vec<u32>)> {
        let arrays = self.jobs.iter().filter(|(id, it)| {
            let job = &it.submission.job;
            job.tenant == tenant
                && (self.predates_marks(**id) || marks_can_be_lost && job.spec.publishes)
        });
        let publishers = arrays.map(|(&id, array)| {
            (id, Vec::from_iter(successes(array).filter(|it| it.1.contains(&at)).map(|it| it.0)))
        });
        publishers.filter(|it| !it.1.is_empty()).collect()
    }

    /// The same for arrays that have been removed: whether any had this task, if there were any.
    pub fn was_among_removed_publishers(
        &self,
        tenant: TenantId,
        at: i64,
        marks_can_be_lost: bool,
        task: u32,
    ) -> Option<bool> {
        let arrays = self.tenants.get(&tenant)?.removed_arrays.iter();
        let then =
            arrays.filter(|it| it.life.contains(&at) && (marks_can_be_lost || !it.made_marks));
        then.map(|it| it.tasks.iter().any(|run| (run.0..=run.1).contains(&task))).max()
    }

    pub(super) fn note_removed_array(&mut self, array: &JobState) {
        let job = &array.submission.job;
        let made_marks = job.behaviour >= Behaviour::V3;
        let life =
            successes(array).map(|it| it.1).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let Some(life) = life.filter(|_| job.spec.publishes || !made_marks) else { return };
        let Some(mut tenant) = self.tenants.get(&job.tenant).cloned() else { return };
        let tasks = runs(successes(array).map(|it| it.0).collect());
        let removed = &mut tenant.removed_arrays;
        removed.push(RemovedArray { life, tasks, made_marks });
        if removed.len() > MOST_REMOVED_ARRAYS {
            removed.remove(removed.iter().position(|it| it.made_marks).unwrap_or(0));
        }
        self.save_tenant(job.tenant, tenant);
    }
}

/// Each task that succeeded, with the seconds in which it may have written a file.
fn successes(array: &JobState) -> impl Iterator<Item = (u32, Range<i64>)> {
    let ends = array.tasks.iter().flat_map(|it| it.pages.values().flatten());
    ends.filter(|(_, end)| end.outcome == Outcome::Succeeded).map(|(index, end)| {
        let (from, to) =
            (end.started_at.unwrap_or(0.0) - CLOCK_SLACK_S, end.ended_at + CLOCK_SLACK_S);
        (*index, from.ceil() as i64..to.ceil() as i64)
    })
}

/// Those past the bound are left out, so such a task replaces nothing.
fn runs(mut indices: Vec<u32>) -> Vec<(u32, u32)> {
    indices.sort_unstable();
    let runs = indices.chunk_by(|a, b| a + 1 == *b);
    runs.map(|run| (run[0], run[run.len() - 1])).take(MOST_RUNS).collect()
}
