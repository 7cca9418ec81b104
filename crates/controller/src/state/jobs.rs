//! A job once it is admitted: finding it, counting its threads, its end, and being forgotten.

use super::accounts::Unsaved;
use super::arrays::Tasks;
use super::job_views::shown_args;
use super::{Scope, State};
use crate::error::{Error, Result};
use crate::records::{Account, History, Key, Submission};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{Amount, JobId, JobRef, TenantId, ThreadId};
use tidewater_protocol::directory::{Outcome, Tally};
use tidewater_protocol::ledger::Entries;
use tokio::sync::watch;

/// For living and exited threads together. It is one more than an honest tenant can reach.
const MOST_QUOTAS_OF_THREADS: u64 = 4;

/// A job's record and output are kept until the cluster has been up for this long after its end.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(14 * 24 * 3600);

pub(super) struct JobState {
    pub submission: Submission,
    pub history: History,
    pub account: Account,
    pub unsaved: Unsaved,
    /// Set if it is an array.
    pub tasks: Option<Box<Tasks>>,
    /// The size of the submission's arguments, environment and list of inputs.
    pub description_bytes: u64,
    /// Why the planner last had no node for its threads.
    pub unplaceable: Option<String>,
    /// That was for want of room. Until they have some, they keep their quota and take none of the cluster's memory.
    pub lacks_room: bool,
    /// Threads that are being suspended because only an unreachable node is large enough, and what each needs.
    pub outgrown: BTreeMap<ThreadId, u64>,
    /// Why its output last could not be stored.
    pub output_trouble: Option<String>,
    /// Its output that is being stored, which counts against its tenant's limit already.
    pub unconfirmed_bytes: u64,
    /// Rung when it has more output, and when it ends.
    bell: watch::Sender<()>,
}

impl JobState {
    pub fn new(submission: Submission) -> Self {
        let (history, unplaceable, output_trouble, unconfirmed_bytes, bell) = Default::default();
        let description_bytes = submission.job.spec.description_bytes();
        Self {
            account: Account::default(),
            unsaved: Unsaved::default(),
            tasks: submission.terms.array.clone().map(|array| Tasks::new(array).into()),
            submission,
            history,
            description_bytes,
            unplaceable,
            lacks_room: false,
            outgrown: BTreeMap::new(),
            output_trouble,
            unconfirmed_bytes,
            bell,
        }
    }

    /// Whether it has ended, or how it will is settled.
    pub fn is_stopped(&self) -> bool {
        self.history.stopping.is_some() || self.history.end.is_some()
    }

    /// How many of its tasks could start if there were room. A plain job counts as one.
    pub fn startable(&self) -> u64 {
        let History { is_queued, is_suspended, ref after, .. } = self.history;
        let is_ready = is_queued && !is_suspended && after.is_empty() && !self.is_stopped();
        u64::from(is_ready) * self.tasks.as_ref().map_or(1, |tasks| tasks.startable())
    }

    /// The tasks that an array had not started when it was stopped have no records.
    pub fn task_record_bytes(&self) -> u64 {
        let counts = self.tasks.as_ref().filter(|_| self.is_stopped()).map(|it| it.counts(false));
        self.submission.terms.record_bytes_with(counts.map_or(u64::MAX, |it| it.total - it.queued))
    }

    pub fn output_bytes(&self) -> u64 {
        self.history.output.iter().map(|segment| segment.len).sum()
    }

    pub fn ring(&self) {
        self.bell.send_replace(());
    }
}

impl State {
    /// The job or task in `scope` that `text` names: a prefix of an id, and for a task `_` and its index.
    pub fn find(&self, scope: Scope, text: &str) -> Result<JobRef> {
        let Some((prefix, index)) = text.split_once('_') else {
            return Ok(self.jobs[&self.find_job(scope, text)?].submission.job.reference());
        };
        let job = self.find_job(scope, prefix)?;
        let array = self.jobs[&job].submission.terms.array.as_ref();
        let task =
            index.parse().ok().filter(|&it| array.is_some_and(|all| all.position(it).is_some()));
        task.map(|_| JobRef { job, task }).ok_or_else(|| {
            Error::NotFound(format!("job {job} has no task {index}; see `tidewater jobs {job}`"))
        })
    }

    /// The one job that has the threads of this job or task.
    pub fn find_runner(&self, target: JobRef) -> Result<JobId> {
        let job = target.job;
        self.runner(target).filter(|id| self.jobs[id].tasks.is_none()).ok_or_else(|| {
            Error::Refused(format!(
                "name one running task of the array, as in {job}_7; `tidewater jobs {job} --state running` lists them"
            ))
        })
    }

    /// A task's own id, which nodes' logs show, must be given in full.
    fn find_job(&self, scope: Scope, prefix: &str) -> Result<JobId> {
        let unknown =
            || Error::NotFound(format!("there is no job {prefix}; `tidewater jobs` lists them"));
        let digits = prefix.parse::<JobId>().ok().filter(|_| prefix.len() <= 12);
        let (digits, open_bits) = (digits.ok_or_else(unknown)?.0, 4 * (12 - prefix.len()));
        let jobs = self.jobs.range(JobId(digits << open_bits)..JobId((digits + 1) << open_bits));
        let mut jobs = jobs.filter(|(_, JobState { submission: Submission { job, .. }, .. })| {
            scope.covers(job.tenant) && (job.task.is_none() || open_bits == 0)
        });
        match (jobs.next(), jobs.next()) {
            (Some((&id, _)), None) => Ok(id),
            (Some((one, _)), Some((other, _))) => Err(Error::Invalid(format!(
                "{prefix} could be job {one} or {other}; give more of its id"
            ))),
            _ => Err(unknown()),
        }
    }

    /// Rings when the job has more output, or ends.
    pub fn bell(&self, job: JobId) -> watch::Receiver<()> {
        self.jobs[&job].bell.subscribe()
    }

    pub fn tenant_of_job(&self, job: JobId) -> Option<TenantId> {
        Some(self.jobs.get(&job)?.submission.job.tenant)
    }

    pub fn is_running(&self, job: JobId) -> bool {
        self.directory.tally(job).is_some()
    }

    pub(super) fn count_job(&mut self, id: JobId, tally: Tally) {
        let JobState { submission: Submission { job, nodes, .. }, history, account, .. } =
            &self.jobs[&id];
        self.thread_times.set_cpus(self.now, (id, job.tenant), job.spec.cpus.into());
        self.thread_times.count(self.now, (id, job.tenant), tally, self.jobs[&id].lacks_room);
        let entries = self.counted_entries(id, tally);
        let exited = Vec::from_iter(self.directory.revivable_ranks(id));
        self.planner.tell(move |planner| planner.set_exited_ranks(id, exited));
        self.ledger.set_job(id, job.tenant, entries, tally.restoring - tally.resuming);
        // A job from the queue waits for quota throughout, and any other for what it had before a loss.
        let had_bytes = tally.recoveries.min(1) * account.meter.peak_bytes;
        self.ledger.set_patience(id, history.start.map_or(had_bytes, |_| u64::MAX));
        self.ledger.set_may_give_way(id, self.may_give_way(id));
        self.ledger.set_admitted_with(id, *nodes);
        self.ledger.set_remains(id, tally.exited * job.exited_bytes());
        let has_new_loss = history.recoveries != tally.recoveries;
        if let Some(task) = job.task {
            self.note_task_size(task.array, entries.born);
        }
        if has_new_loss {
            let setback = self.set_back(id);
            self.change_history(id, |history| {
                (history.recoveries, history.setback) = (tally.recoveries, setback)
            });
        }
    }

    /// As the ledger counts them.
    pub(super) fn counted_entries(&self, id: JobId, tally: Tally) -> Entries {
        let (job, mut entries) = (&self.jobs[&id], self.entries_of(id, tally));
        if job.history.giving_way.is_some() {
            let threads = tally.suspended;
            entries.born -= Amount { threads, bytes: threads * job.submission.job.birth_bytes };
            entries.suspended -= tally.held_suspended;
            entries.on_disk_bytes = 0;
        }
        entries.on_disk_bytes +=
            u64::from(job.lacks_room) * tally.unplaced * job.submission.job.birth_bytes;
        let freed_bytes = job.submission.job.birth_bytes - job.submission.job.exited_bytes();
        entries.on_disk_bytes += self.directory.revivable_ranks(id).count() as u64 * freed_bytes;
        entries
    }

    pub(super) fn entries_of(&self, id: JobId, tally: Tally) -> Entries {
        let birth_bytes = self.jobs[&id].submission.job.birth_bytes;
        Entries {
            born: Amount { threads: tally.living, bytes: tally.living * birth_bytes },
            suspended: tally.held_suspended + tally.held_resuming,
            on_disk_bytes: tally.held_suspended.bytes + tally.suspended * birth_bytes,
        }
    }

    /// Fails a job whose worker has spawned threads that it was never granted. A restored thread
    /// honestly repeats grants that have since gone to others, which can at most double the count.
    ///
    /// Threads that have exited may take one quota more, and no grant is made once they have. The
    /// living may then exit too, so all of them together honestly come to three quotas at most.
    pub(super) fn check_births(&mut self, id: JobId) {
        let Some(job) = self.jobs.get(&id).filter(|job| job.history.end.is_none()) else { return };
        let (tenant, ceiling) = (job.submission.job.tenant, job.history.ceiling);
        let born = self.ledger.born(tenant);
        let all_bytes = born.bytes.saturating_add(self.ledger.remains_bytes(tenant));
        let had = if !born.fits_in(ceiling + ceiling) {
            format!("{} threads", born.threads)
        } else if all_bytes > ceiling.bytes.saturating_mul(MOST_QUOTAS_OF_THREADS) {
            format!("{} of threads, most of which had exited", Size(all_bytes))
        } else {
            return;
        };
        let why = format!("it spawned without asking, until its tenant had {had}");
        self.directory.end_job(id, Outcome::Broken(why));
        self.absorb_directory();
    }

    /// The job has no threads left.
    pub(super) fn free_job(&mut self, id: JobId) {
        self.stopping.remove(id);
        if let Some(times) = self.thread_times.end_job(self.now, id) {
            self.job_mut(id).account.times = times;
        }
        self.ledger.remove_job(id);
        self.note_room(self.jobs[&id].submission.job.tenant);
        self.planner.tell(move |planner| planner.remove_job(id));
        self.plan_soon_for(id);
    }

    pub(super) fn record_end(&mut self, id: JobId, outcome: Outcome) {
        self.held_successes.remove(id);
        self.forget_stores(id);
        self.forget_file_work(id);
        self.note_uploads_used(id);
        self.late_files.forget(id, &mut self.writes);
        self.jobs[&id].ring();
        if self.jobs[&id].submission.job.task.is_some() {
            self.ended_tasks.push(id);
        } else {
            tracing::info!(job = %id, ?outcome, "job ended");
            self.drop_description(id);
            self.dependencies.ended.push(id);
        }
        if !self.jobs[&id].history.is_queued {
            self.close_account(id);
        }
        let (uptime, unix_s) = (self.uptime, self.clock.unix_s());
        self.change_history(id, |history| {
            (history.end, history.ended_at_uptime) = (Some((outcome, unix_s)), uptime);
        });
        self.review_readiness(id);
    }

    /// An ended job is on record for weeks, so it keeps only what is shown.
    fn drop_description(&mut self, id: JobId) {
        let job = self.jobs.get_mut(&id).expect("the job is on record");
        if job.description_bytes > 0 {
            let spec = &mut job.submission.job.spec;
            (spec.args, spec.env, spec.inputs) =
                (shown_args(&spec.args).into(), [].into(), [].into());
            job.description_bytes = spec.description_bytes();
            self.writes.put(Key::Submission(id), &job.submission);
        }
    }

    pub(super) fn change_history(&mut self, id: JobId, change: impl FnOnce(&mut History)) {
        let history = &mut self.jobs.get_mut(&id).expect("the job is on record").history;
        change(history);
        self.writes.put(Key::History(id), history);
        let may_have_threads = history.end.is_none() && !self.held_successes.contains(id);
        self.batch.jobs.insert(id, may_have_threads.then_some(history.recoveries));
        self.recount_footprint(id);
    }

    pub(super) fn job_mut(&mut self, id: JobId) -> &mut JobState {
        self.jobs.get_mut(&id).expect("the job is on record")
    }

    pub(super) fn forget_old_jobs(&mut self) {
        let uptime = self.uptime;
        let kept_for = self.keep_ended_jobs.unwrap_or(KEPT_FOR);
        let is_old = |JobState { history, .. }: &JobState| {
            history.end.is_some() && history.ended_at_uptime + kept_for < uptime
        };
        let old = self.jobs.iter().filter(|(_, job)| is_old(job)).map(|(&id, _)| id);
        let mut old = std::collections::BTreeSet::from_iter(old);
        if !old.is_empty() {
            self.readers().for_each(|(earlier, _)| _ = old.remove(&earlier));
        }
        old.into_iter().for_each(|id| _ = self.forget_job(id));
    }

    /// The job must have ended.
    pub(super) fn forget_job(&mut self, id: JobId) -> JobState {
        self.volumes.remove_job(id);
        let job = self.jobs.remove(&id).expect("the job is on record");
        self.recount_footprint(id);
        self.job_keys.remove(&(job.submission.job.tenant, job.submission.key.clone()));
        let pages =
            job.tasks.iter().flat_map(|tasks| tasks.pages.keys()).map(|&page| Key::Tasks(id, page));
        pages
            .chain([Key::Submission(id), Key::History(id), Key::Account(id)])
            .for_each(|key| self.writes.delete(key));
        job
    }
}
