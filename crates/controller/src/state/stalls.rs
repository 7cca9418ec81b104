//! Finds jobs whose threads all wait for one another while some mail is held up.
//!
//! Their nodes are told, and let blocked senders get further ahead. If the tenant's quota has no room
//! for that, and no other job of the tenant will ever give any back, the job fails.
//!
//! Invariant: a job stands still only if every thread in the directory is reported to, by its owner. So
//! one that computes, sleeps, moves, is being restored or cannot be reached keeps its job alive.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::wire::control::Stall;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// How long a job stands still before its nodes are told.
const NOTICED_AFTER: Duration = Duration::from_secs(1);
/// And before it fails. By then a room for mail has asked for the least that would do, and a sender that
/// cannot reach its receiver has found that out.
const HOPELESS_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Stalls {
    jobs: BTreeSet<JobId>,
    next_check: Duration,
}

impl State {
    pub(super) fn is_stalled(&self, job: JobId) -> bool {
        self.stalls.jobs.contains(&job)
    }

    pub(super) fn check_stalls(&mut self) {
        if self.now < self.stalls.next_check {
            return;
        }
        let mut reported = BTreeMap::<JobId, BTreeMap<NodeId, Stall>>::new();
        for (&id, node) in &self.nodes {
            for load in &node.report.jobs {
                if let Some(stall) = load.stall.filter(|stall| stall.lasted >= NOTICED_AFTER) {
                    reported.entry(load.job).or_default().insert(id, stall);
                }
            }
        }
        reported.values_mut().for_each(|nodes| nodes.retain(|_, stall| stall.threads > 0));
        reported.retain(|&job, nodes| {
            let is_held_up =
                |it: &Stall| it.has_blocked_sender || it.has_blocked_parent || it.refused_bytes > 0;
            nodes.values().any(is_held_up) && self.covers_every_thread(job, nodes)
        });
        self.stalls =
            Stalls { jobs: reported.keys().copied().collect(), next_check: self.now + CHECK_EVERY };
        reported.keys().for_each(|&job| self.planner.note_standstill(self.now, job));
        reported.retain(|_, nodes| nodes.values().all(|stall| stall.lasted >= HOPELESS_AFTER));
        self.fail_a_job_past_its_quota(&reported);
    }

    fn covers_every_thread(&self, job: JobId, nodes: &BTreeMap<NodeId, Stall>) -> bool {
        let mut owned = BTreeMap::<NodeId, u64>::new();
        for (_, entry) in self.directory.entries(job) {
            let is_at_rest = entry.intent.is_none() && !entry.restoring && !entry.must_stop;
            let Some(owner) = entry.owner.filter(|_| is_at_rest) else { return false };
            *owned.entry(owner.node).or_default() += 1;
        }
        owned.into_iter().eq(nodes.iter().map(|(&node, stall)| (node, stall.threads)))
    }

    /// Only one fails at a time, the newest, since its quota may be all that the others need.
    fn fail_a_job_past_its_quota(&mut self, hopeless: &BTreeMap<JobId, BTreeMap<NodeId, Stall>>) {
        let past_quota = hopeless.iter().filter_map(|(&job, nodes)| {
            let submission = &self.jobs.get(&job)?.submission;
            let tenant = submission.job.tenant;
            let quota_bytes = self.tenants.get(&tenant)?.max_memory_bytes?;
            let refused = nodes.values().map(|stall| stall.refused_bytes).filter(|&it| it > 0);
            let held_bytes = self.ledger.held(tenant).bytes;
            let is_past =
                refused.min().is_some_and(|it| held_bytes.saturating_add(it) > quota_bytes)
                    || (nodes.values().any(|stall| stall.has_blocked_parent)
                        && self.ledger.has_too_many_remains(tenant));
            let may_end = |(other, state): (&JobId, &super::JobState)| {
                state.submission.job.tenant == tenant
                    && state.history.end.is_none()
                    && !hopeless.contains_key(other)
            };
            (is_past && !self.jobs.iter().any(may_end)).then_some((job, submission, quota_bytes))
        });
        let newest = past_quota.max_by(|a, b| a.1.submitted_at.total_cmp(&b.1.submitted_at));
        let Some((job, submission, quota_bytes)) = newest else { return };
        let (name, quota) = (&submission.tenant_name, Size(quota_bytes));
        let reason = format!(
            "its threads all wait for one another, and the mail that they have yet to receive has \
             filled tenant {name}'s quota of {quota}; have them receive before they send more, or \
             raise it with `tidewater tenant set {name} --max-memory SIZE`"
        );
        self.directory.stop_job(job, Outcome::Broken(reason));
    }
}
