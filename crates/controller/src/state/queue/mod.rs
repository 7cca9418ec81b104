//! Starts queued jobs and tasks, in the order that [`tidewater_scheduler::queue`] decides.
//!
//! Invariant: the queue is only an index of the jobs' records, so a new leader builds it anew. The ledger
//! has the last word on each start.

mod snapshot;

use super::{Scope, State};
use crate::records::{Start, Submission};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{JobId, TenantId};
use tidewater_protocol::wire::control::Grant;
use tidewater_scheduler::queue::{Hold, Wait};

/// How often the queue is looked at when no job has come or gone.
const PERIOD: Duration = Duration::from_millis(100);
/// Choosing takes no more than this part of the leader's time.
const TIME_DIVISOR: u32 = 20;
/// One decision starts no more jobs than this, and goes on for no longer than that.
const MOST_STARTS: usize = 64;
const SLICE: Duration = Duration::from_millis(5);
/// A job that does not fit has the nodes say afresh what they hold this often.
const RECALL_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Queue {
    /// Each tenant's jobs that wait only for room, by the serials of their submissions. None is empty.
    ready: BTreeMap<TenantId, BTreeSet<(u64, JobId)>>,
    waits: BTreeMap<JobId, Wait>,
    holds: BTreeMap<JobId, Hold>,
    refusals: BTreeMap<(TenantId, JobId), Refusal>,
    next_recall: Duration,
    next_pass: Duration,
    rested_at: Duration,
}

/// What the ledger last said to a job that it has turned down.
struct Refusal {
    why: String,
    retry_at: Duration,
    /// It has been told that no room will be made for it, so smaller jobs may ask for some.
    was_turned_away: bool,
}

impl Queue {
    pub fn look_soon(&mut self) {
        self.next_pass = Duration::ZERO;
    }
}

impl State {
    pub(super) fn refill_queue(&mut self) {
        let queued =
            self.jobs.iter().filter(|(_, it)| it.history.is_queued && it.history.end.is_none());
        for id in Vec::from_iter(queued.map(|(&id, _)| id)) {
            let after = self.jobs[&id].history.after.iter();
            self.dependencies.edges.extend(after.map(|&other| (other, id)));
            self.review_readiness(id);
        }
    }

    /// Call it after any change that may let the job start, or keep it from starting.
    pub(super) fn review_readiness(&mut self, id: JobId) {
        let is_startable = self.jobs[&id].startable() > 0;
        if self.jobs[&id].history.is_queued
            && self.jobs[&id].history.after.is_empty()
            && !self.jobs[&id].is_stopped()
        {
            self.list_inputs(id);
            if self.lacks_earlier_files(id) {
                self.begin_file_work(id, super::FileWork::Gather);
            }
        }
        let is_ready = is_startable && self.wait_for_stores(id).is_none();
        let job = &self.jobs[&id];
        let (tenant, place) = (job.submission.job.tenant, (job.submission.serial, id));
        let ready = self.queue.ready.entry(tenant).or_default();
        if is_ready {
            ready.insert(place);
        } else {
            ready.remove(&place);
            self.queue.waits.remove(&id);
            self.queue.holds.remove(&id);
            self.queue.refusals.remove(&(tenant, id));
        }
        if ready.is_empty() {
            self.queue.ready.remove(&tenant);
        }
        self.queue.look_soon();
    }

    pub(super) fn run_queue(&mut self) {
        let due = self.queue.next_pass.max(self.queue.rested_at);
        if self.queue.ready.is_empty()
            || self.now < due
            || self.members.is_gathering(self.now)
            || self.planner.get().is_none()
        {
            return;
        }
        let began = self.clock.now();
        let (snapshot, set_aside) = self.queue_snapshot();
        let plan = snapshot.plan(MOST_STARTS);
        self.queue.waits.extend(set_aside);
        if let Some(job) = plan.held_for {
            self.queue.holds.entry(job).or_default().keep(self.now, self.last_ids.serial);
        }
        let planned = self.clock.now();
        self.queue.rested_at = self.now + PERIOD.min((planned - began) * TIME_DIVISOR);
        self.queue.next_pass = self.now + PERIOD;
        self.queue.waits.extend(plan.waits.iter().copied());

        // A tenant's later jobs must not take what an earlier one was meant to have.
        let mut stuck = BTreeSet::new();
        for id in plan.starts {
            let tenant = self.jobs[&id].submission.job.tenant;
            if !stuck.contains(&tenant) && !self.try_to_start(id) {
                self.queue.waits.remove(&id);
                stuck.insert(tenant);
            } else if self.clock.now() >= planned + SLICE {
                break;
            }
        }
        let is_recall_due = self.now >= self.queue.next_recall;
        let mut turned_away = BTreeMap::new();
        for (id, wait) in plan.waits {
            let Some(submission) = self.jobs.get(&id).map(|it| &it.submission) else { continue };
            let (tenant, bytes) = (submission.job.tenant, submission.need().bytes);
            let may_ask =
                !stuck.contains(&tenant) && turned_away.get(&tenant).is_none_or(|&it| bytes < it);
            match wait {
                // To ask is to have borrowers suspended, if the job is within its tenant's share.
                Wait::Memory if may_ask => {
                    self.try_to_start(id);
                    match self.queue.refusals.get(&(tenant, id)) {
                        Some(it) if it.was_turned_away => _ = turned_away.insert(tenant, bytes),
                        _ => _ = stuck.insert(tenant),
                    }
                }
                Wait::Quota if is_recall_due && stuck.insert(tenant) => {
                    self.queue.next_recall = self.now + RECALL_EVERY;
                    self.ledger.recall(tenant);
                }
                _ => {}
            }
        }
    }

    /// Starts the job, or an array's next task.
    fn try_to_start(&mut self, id: JobId) -> bool {
        let job = &self.jobs[&id].submission.job;
        let (tenant, ranks, birth_bytes) = (job.tenant, job.spec.ranks, job.birth_bytes);
        let refusal = self.queue.refusals.get(&(tenant, id));
        if refusal.is_some_and(|it| self.now < it.retry_at) {
            return false;
        }
        let mut was_turned_away = refusal.is_some_and(|it| it.was_turned_away);
        let task = self.next_task(id);
        let runner = task.map_or(id, |(_, runner)| runner);
        let (why, pause) = match self.ledger.admit(runner, tenant, ranks, birth_bytes, self.now) {
            Grant::Later(awaited) => {
                (format!("it {}", super::memory::describe(awaited)), Duration::ZERO)
            }
            Grant::Refused(reason) => {
                was_turned_away = true;
                (format!("it waits for other jobs to end: {reason}"), RECALL_EVERY)
            }
            Grant::Granted(_) if !self.list_for_start(id) => {
                self.ledger.remove_job(runner);
                ("its inputs are being listed".into(), Duration::ZERO)
            }
            Grant::Granted(_) => {
                self.queue.refusals.remove(&(tenant, id));
                self.queue.holds.remove(&id);
                self.start_queued(id, task);
                return true;
            }
        };
        self.queue
            .refusals
            .insert((tenant, id), Refusal { why, retry_at: self.now + pause, was_turned_away });
        false
    }

    fn start_queued(&mut self, id: JobId, task: Option<(u32, JobId)>) {
        let output_offset = self.jobs[&id].output_bytes();
        let start =
            Some(Start { at: self.clock.unix_s(), serial: self.next_serial(), output_offset });
        if self.jobs[&id].history.start.is_none() {
            self.change_history(id, |history| history.start = start);
        }
        let runner = task.map_or(id, |(_, runner)| runner);
        task.inspect(|&(index, _)| self.add_task(id, index, runner));
        self.job_mut(runner).history.start = start;
        self.start_threads(runner);
        self.review_readiness(id);
        self.absorb_directory();
        self.place_waiting_threads();
    }

    /// A job of this tenant has ended, so what the ledger has refused may fit now.
    pub(super) fn note_room(&mut self, tenant: TenantId) {
        let refusals =
            self.queue.refusals.range_mut((tenant, JobId(0))..=(tenant, JobId(u64::MAX)));
        refusals.for_each(|(_, it)| it.retry_at = Duration::ZERO);
        self.queue.look_soon();
    }

    /// Why a plain job does not fit its quota beside the earlier ones that wait for room.
    pub(super) fn why_quota_is_spoken_for(&self, new: &Submission) -> Option<String> {
        let (tenant, name) = (new.job.tenant, &new.tenant_name);
        let limits = self.tenants.get(&tenant)?;
        limits.max_threads.or(limits.max_memory_bytes)?;
        let queued = self.queue.ready.get(&tenant)?.iter().map(|(_, id)| &self.jobs[id]);
        let needs = queued.filter(|it| it.history.found_no_room).map(|it| it.submission.need());
        let spoken_for = needs.reduce(|sum, need| sum + need)?;
        let held = self.ledger.held(tenant) - self.ledger.releasable(Some(tenant));
        (!(held + spoken_for + new.need()).fits_in(limits.quota())).then(|| {
            format!(
                "tenant {name} has too little quota left, since jobs that wait for room need {} threads \
                 and {} of it; use `--queue`, see `tidewater jobs`, or raise it with `tidewater tenant \
                 set {name}`",
                spoken_for.threads,
                Size(spoken_for.bytes)
            )
        })
    }

    /// What a job that is in the queue waits for, or an array's next task.
    pub(super) fn why_queued(&self, id: JobId) -> String {
        let job = &self.jobs[&id];
        let name = &job.submission.tenant_name;
        let refusal = self.queue.refusals.get(&(job.submission.job.tenant, id));
        if job.history.is_suspended {
            return format!("it is suspended, and goes on after `tidewater resume {id}`");
        } else if let Some(other) = job.history.after.first() {
            return format!("it starts after job {other} has succeeded");
        } else if let Some(most) = job.tasks.as_ref().and_then(|it| it.reached_limit()) {
            return format!("its array runs at most {most} tasks at once");
        } else if let Some(why) = self.wait_for_stores(id) {
            return why;
        }
        match (self.queue.waits.get(&id), refusal) {
            (Some(Wait::LargerQuota | Wait::LargerCluster), _) => (self.why_it_never_fits(&job.submission))
                .unwrap_or_else(|| "it waits for nodes that are down or drained; see `tidewater nodes`".into()),
            (Some(Wait::Cpus), _) => format!("it waits for CPUs, which tenant {name}'s earlier tasks fill"),
            (Some(Wait::Quota), _) => format!(
                "it waits for room in tenant {name}'s quota; it starts when other jobs end, or after \
                 `tidewater tenant set {name}` raises that"
            ),
            (Some(Wait::Memory), _) => {
                "it waits because the cluster's memory is full; it starts when other jobs end or are \
                 suspended, or a node is added".into()
            }
            (Some(Wait::Behind(other)), _) => {
                let is_own = self.can_see(Scope::Tenant(job.submission.job.tenant), *other);
                let other = self.reference(*other).filter(|_| is_own);
                let other = other.map_or("another tenant's job".into(), |it| format!("job {it}"));
                format!("it waits behind {other}, for which quota and memory are being kept")
            }
            (None, Some(refusal)) => refusal.why.clone(),
            (None, None) => format!("it waits for its turn among tenant {name}'s queued jobs"),
        }
    }
}
