//! Finds jobs whose threads all wait for one another while some mail is held up.
//!
//! Their nodes are told, and let blocked senders get further ahead. If the tenant's quota has no room
//! for that, and no other job of the tenant will ever give any back, the job gives way or fails. It also
//! gives way to another that is stuck.
//!
//! A job is *forsaken* if its threads all wait for mail from anyone, and none is on its way. It says so, and
//! fails if only one thread is left, for which no sender can ever come.
//!
//! Invariant: a job stands still only if every thread in the directory is reported to, by its owner. So
//! one that computes, sleeps, moves, is being restored or cannot be reached keeps its job alive.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::reservation::Class;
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
    /// The jobs that seem forsaken, each with the reports that first showed that.
    quiet: BTreeMap<JobId, BTreeMap<NodeId, Stall>>,
    forsaken: BTreeSet<JobId>,
    next_check: Duration,
}

impl State {
    pub(super) fn is_stalled(&self, job: JobId) -> bool {
        self.stalls.jobs.contains(&job)
    }

    pub(super) fn is_forsaken(&self, job: JobId) -> bool {
        self.stalls.forsaken.contains(&job)
    }

    pub(super) fn check_stalls(&mut self) {
        if self.now < self.stalls.next_check {
            return;
        }
        let mut reported = BTreeMap::<JobId, BTreeMap<NodeId, Stall>>::new();
        for node in self.members.nodes() {
            let id = node.id();
            for load in &node.report().jobs {
                if let Some(stall) = load.stall.filter(|stall| stall.lasted >= NOTICED_AFTER) {
                    reported.entry(load.job).or_default().insert(id, stall);
                }
            }
        }
        reported.values_mut().for_each(|nodes| nodes.retain(|_, stall| stall.threads > 0));
        let is_held_up =
            |it: &Stall| it.has_blocked_sender || it.has_blocked_parent || it.refused_bytes > 0;
        let mut quiet = BTreeMap::new();
        for (&job, nodes) in &reported {
            let is_quiet = |it: &Stall| !it.has_expectant_thread && !is_held_up(it);
            if nodes.values().all(is_quiet) && self.covers_every_thread(job, nodes) {
                let first = self.stalls.quiet.remove(&job).filter(|it| it.keys().eq(nodes.keys()));
                quiet.insert(job, first.unwrap_or_else(|| nodes.clone()));
            }
        }
        // A report may be older than the exit of the last sender, so only what has been seen since counts.
        let forsaken = quiet.iter().filter(|&(job, first)| {
            let mut both = first.values().zip(reported[job].values());
            !first.is_empty()
                && both
                    .all(|(first, last)| last.lasted >= first.lasted.saturating_add(HOPELESS_AFTER))
        });
        let forsaken = BTreeSet::from_iter(forsaken.map(|(&job, _)| job));
        forsaken.iter().for_each(|&job| self.fail_if_one_thread_is_left(job));
        reported.retain(|&job, nodes| {
            nodes.values().any(is_held_up) && self.covers_every_thread(job, nodes)
        });
        let jobs = reported.keys().copied().collect();
        self.stalls = Stalls { jobs, quiet, forsaken, next_check: self.now + CHECK_EVERY };
        for (&job, now) in reported.keys().zip(std::iter::repeat(self.now)) {
            self.planner.tell(move |planner| planner.note_standstill(now, job));
        }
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

    /// The nodes are asked, since the directory does not record the exits of a job that recovers as a whole.
    fn fail_if_one_thread_is_left(&mut self, job: JobId) {
        let loads = self.members.nodes().flat_map(|node| &node.report().jobs);
        if loads.filter(|load| load.job == job).map(|load| load.threads).sum::<u64>() == 1 {
            let reason = "a thread waits for a message from anyone, but every other thread has ended; \
                have it receive no more than is sent, or give the receive a timeout";
            self.directory.stop_job(job, Outcome::Broken(reason.into()));
        }
    }

    /// Only one fails at a time, the newest, since its quota may be all that the others need.
    fn fail_a_job_past_its_quota(&mut self, hopeless: &BTreeMap<JobId, BTreeMap<NodeId, Stall>>) {
        let past_quota = hopeless.iter().filter_map(|(&job, nodes)| {
            let submission = &self.jobs.get(&job)?.submission;
            let tenant = submission.job.tenant;
            let quota_bytes = self.tenants.get(&tenant)?.max_memory_bytes?;
            // What must be free for each refused room to grow.
            let refused = nodes.iter().filter(|(_, stall)| stall.refused_bytes > 0);
            let refused = refused.filter_map(|(&node, stall)| {
                let session = self.members.get(node)?.seat()?.session;
                let debts = self.ledger.debts_before_room(tenant, job, session);
                Some(stall.refused_bytes.saturating_add(debts.bytes))
            });
            let held_bytes = (self.ledger.held(tenant)
                - self.ledger.usage(Some(tenant))[Class::InTransit])
                .bytes;
            let is_past =
                refused.min().is_some_and(|it| held_bytes.saturating_add(it) > quota_bytes)
                    || (nodes.values().any(|stall| stall.has_blocked_parent)
                        && self.ledger.has_too_many_remains(tenant));
            let may_end = |(other, state): (&JobId, &super::JobState)| {
                state.submission.job.tenant == tenant
                    && state.history.end.is_none()
                    && !state.history.is_queued
                    && (state.history.giving_way.is_none() || self.ledger.held_by(*other).bytes > 0)
                    && !hopeless.contains_key(other)
                    && self.ledger.awaited_quota(*other).is_none()
            };
            let is_stuck_too = |(other, _): (JobId, _)| {
                other != job
                    && self.tenant_of_job(other) == Some(tenant)
                    && (hopeless.contains_key(&other)
                        || self.need_to_come_back(other).is_some()
                        || self.ledger.awaited_quota(other).is_some())
            };
            let has_no_hope = is_past && !self.jobs.iter().any(may_end);
            let is_in_the_way = is_past
                && self.jobs[&job].history.start.is_some()
                && self.may_give_way(job)
                && self.directory.jobs().any(is_stuck_too);
            (has_no_hope || is_in_the_way).then_some((job, submission, quota_bytes, has_no_hope))
        });
        let newest = past_quota.max_by(|a, b| a.1.submitted_at.total_cmp(&b.1.submitted_at));
        let Some((job, submission, quota_bytes, has_no_hope)) = newest else { return };
        let (name, quota) = (&submission.tenant_name, Size(quota_bytes));
        let reason = format!(
            "its threads all wait for one another, and the mail that they have yet to receive has \
             filled tenant {name}'s quota of {quota}; have them receive before they send more, or \
             raise it with `tidewater tenant set {name} --max-memory SIZE`"
        );
        if !self.gives_way_for_mail(job) && has_no_hope {
            self.directory.stop_job(job, Outcome::Broken(reason));
        }
    }
}
