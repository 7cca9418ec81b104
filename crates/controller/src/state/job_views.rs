//! Jobs, as the API shows them.

use super::{JobState, Scope, State};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::api::{self, JobInfo, STATUS_CANCELLED, STATUS_TIDEWATER_FAILED};
use tidewater_model::{Exit, JobId, JobRef};
use tidewater_protocol::directory::{Outcome, Tally};

const SHOWN_ARGS_BYTES: usize = 4 << 10;

pub(super) type Loads = BTreeMap<JobId, Load>;

/// A job's load, summed over the nodes' last reports.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    unsaved_threads: u64,
    file_waits: u64,
    is_refused_mail_room: bool,
    pub is_cramped: bool,
    /// What its requests wait for, and the size that the largest waiting thread would then have.
    pub short_bytes: u64,
    pub largest_short_bytes: u64,
    pub nodes: u64,
    pub memory_bytes: u64,
    pub runnable: f64,
}

impl State {
    pub fn origin(&self, job: JobId) -> Option<tidewater_model::changes::Origin> {
        self.jobs.get(&job)?.submission.terms.origin.as_deref().cloned()
    }

    pub fn job(&self, target: impl Into<JobRef>) -> JobInfo {
        let target = target.into();
        let (job, runners) = (&self.jobs[&target.job], BTreeSet::from_iter(self.runners(target)));
        let loads = self.loads(|job| runners.contains(&job));
        match target.task {
            Some(index) => self.task_info(job, index, &loads),
            None => self.job_info(job, &loads),
        }
    }

    /// Oldest first.
    pub fn jobs(&self, scope: Scope) -> Vec<JobInfo> {
        self.recent_jobs(scope, usize::MAX)
    }

    /// Those that have not ended, and the last `most_ended` that have.
    pub(super) fn recent_jobs(&self, scope: Scope, most_ended: usize) -> Vec<JobInfo> {
        let loads = self.loads(|_| true);
        let visible = self.jobs.values().filter(|job| {
            scope.covers(job.submission.job.tenant) && job.submission.job.task.is_none()
        });
        let (mut ended, running): (Vec<_>, Vec<_>) =
            visible.partition(|job| job.history.end.is_some());
        if ended.len() > most_ended {
            let ended_at = |job: &JobState| job.history.end.as_ref().map_or(0.0, |end| end.1);
            ended.select_nth_unstable_by(most_ended, |a, b| ended_at(b).total_cmp(&ended_at(a)));
            ended.truncate(most_ended);
        }
        let mut jobs =
            Vec::from_iter(running.into_iter().chain(ended).map(|job| self.job_info(job, &loads)));
        jobs.sort_by(|a, b| a.submitted_at.total_cmp(&b.submitted_at));
        jobs
    }

    pub(super) fn loads(&self, is_wanted: impl Fn(JobId) -> bool) -> Loads {
        let mut loads = Loads::new();
        let reported = self.members.nodes().flat_map(|node| &node.report().jobs);
        for part in reported.filter(|part| is_wanted(part.job)) {
            let load = loads.entry(part.job).or_default();
            load.nodes += u64::from(part.threads > 0);
            load.file_waits += part.file_waits;
            load.runnable += part.runnable;
            load.unsaved_threads += part.unsaved_threads;
            load.is_cramped |= part.wanted_bytes > 0;
            load.is_refused_mail_room |= part.is_refused_mail_room;
            load.memory_bytes = load.memory_bytes.saturating_add(part.memory_bytes);
        }
        let shortages = self.members.nodes().flat_map(|node| &node.report().memory.shortages);
        for it in shortages.filter(|it| is_wanted(it.job)) {
            let load = loads.entry(it.job).or_default();
            let size_bytes = it.bytes.saturating_add(it.thread.map_or(0, |(_, bytes)| bytes));
            load.is_cramped |= it.has_quota;
            load.short_bytes = load.short_bytes.saturating_add(it.bytes);
            load.largest_short_bytes = load.largest_short_bytes.max(size_bytes);
        }
        loads
    }

    fn job_info(&self, job: &JobState, loads: &Loads) -> JobInfo {
        let mut info = self.own_info(job, loads);
        job.tasks.iter().for_each(|tasks| self.add_tasks(&mut info, tasks, loads));
        info
    }

    /// For an array, this leaves out the tasks that are running.
    pub(super) fn own_info(&self, job: &JobState, loads: &Loads) -> JobInfo {
        let (submission, history) = (&job.submission, &job.history);
        let id = submission.job.id;
        let tally = self.directory.tally(id);
        let load = loads.get(&id).copied().filter(|_| tally.is_some()).unwrap_or_default();
        let ended = |outcome: &Outcome| {
            let (state, status, reason) = describe(outcome);
            (state, Some(status), reason)
        };
        let suspend_requested = history.is_suspended && self.is_held_on_disk(id);
        let (state, exit_status, reason) = match (&history.end, tally) {
            (Some((outcome, _)), _) => ended(self.loss_of(id.into()).as_ref().unwrap_or(outcome)),
            _ if history.is_queued && suspend_requested => (api::JobState::Suspended, None, None),
            _ if history.is_queued => (api::JobState::Waiting, None, None),
            (_, Some(all)) if all.unplaced + all.suspended == all.living => {
                let is_held = suspend_requested && (all.unplaced == 0 || job.unplaceable.is_some());
                (
                    if is_held { api::JobState::Suspended } else { api::JobState::Waiting },
                    None,
                    None,
                )
            }
            _ => (api::JobState::Running, None, None),
        };
        let (spec, meter, reference) =
            (&submission.job.spec, job.account.meter, submission.job.reference());
        JobInfo {
            id: reference.job,
            task: reference.task,
            tasks: None,
            tenant: submission.tenant_name.clone(),
            name: submission.terms.label.as_ref().unwrap_or(&spec.name).clone(),
            program: spec.name.clone(),
            args: shown_args(&spec.args),
            state,
            ranks: spec.ranks,
            cpus: spec.cpus,
            recovery: match self.directory.entries(id).next().and_then(|(_, it)| it.committed()) {
                Some(_) => tidewater_model::Recovery::Job,
                None => submission.job.spec.recovery.unwrap_or_default(),
            },
            threads: tally.map_or(0, |tally| tally.living),
            suspend_requested,
            suspended_threads: tally.map_or(0, |tally| tally.suspended),
            nodes: load.nodes,
            memory_bytes: load.memory_bytes,
            progress: history.progress,
            moves: history.moves,
            waiting: match history.is_queued {
                true => (!job.is_stopped()).then(|| self.why_queued(id)),
                false => self
                    .explain_wait(id, tally.and_then(|tally| self.cause_of_wait(job, tally, load))),
            },
            awaits_listing: self.awaits_listing(id),
            exit_status,
            reason,
            undelivered_threads: history.undelivered.files,
            notices: history.publishing_notices.values().cloned().collect(),
            cut_short_threads: history.undelivered.output,
            submitted_at: submission.submitted_at,
            started_at: history
                .start
                .map(|it| it.at)
                .or((!history.is_queued).then_some(submission.submitted_at)),
            ended_at: history.end.as_ref().map(|end| end.1),
            running_s: meter.running.as_secs_f64(),
            time_limit_s: submission.terms.time_limit.map(|it| it.as_secs_f64()),
            cpu_seconds: meter.cpu.as_secs_f64(),
            peak_memory_bytes: meter.peak_bytes,
            address_bytes: self.directory.address_bytes(id),
            thread_time: (self.thread_times.of_job(self.now, id))
                .unwrap_or_else(|| api::ThreadTime::of_ended(job.account.times)),
        }
    }

    fn cause_of_wait(&self, job: &JobState, tally: Tally, load: Load) -> Option<String> {
        let id = job.submission.job.id;
        let awaited = (tally.restoring + tally.exited > 0)
            .then(|| self.awaited_nodes(id).or_else(|| self.awaited_disk(id)))
            .flatten();
        self.lost_upload(job)
            .or(awaited)
            .or_else(|| self.unreached_host(id))
            .or_else(|| self.why_suspended(id, tally).filter(|_| self.stays_lost(id)))
            .or_else(|| self.why_unfit(id, tally.unplaced))
            .or_else(|| self.awaited_room(id))
            .or_else(|| {
                why_waiting(
                    job,
                    &self.jobs[&job.submission.job.reference().job].output_trouble,
                    tally,
                    load.unsaved_threads,
                )
            })
            .or_else(|| self.awaited_files(load.file_waits))
            .or_else(|| self.late_files.explain_wait(job.submission.job.reference().job, self.now))
            .or_else(|| self.why_suspended(id, tally))
            .or_else(|| self.awaited_memory(id, load.is_cramped))
            .or_else(|| load.is_refused_mail_room.then(|| NO_MAIL_ROOM.into()))
            .or_else(|| self.is_forsaken(id).then(|| FORSAKEN.into()))
    }

    /// What keeps some node from starting the job's threads, if any of them have no node.
    fn why_unfit(&self, job: JobId, unplaced: u64) -> Option<String> {
        if unplaced == 0 {
            return None;
        }
        let mut reported = self.members.nodes().flat_map(|node| &node.report().unfit_for);
        let (_, why) = reported.find(|(id, _)| *id == job)?;
        Some(format!("{unplaced} threads have no node, and {why}"))
    }
}

const FORSAKEN: &str = "its threads all wait for a message from anyone, and none is on its way, so it \
    will never end; stop it with `tidewater cancel`";

const NO_MAIL_ROOM: &str = "its unreceived mail has filled its tenant's quota of memory, or the \
    cluster; it goes on when some is received, or after `tidewater tenant set NAME --max-memory SIZE`";

fn why_waiting(
    job: &JobState,
    output_trouble: &Option<String>,
    Tally { unplaced, restoring, .. }: Tally,
    unsaved: u64,
) -> Option<String> {
    let is_ending = job.history.stopping.is_some();
    if is_ending && output_trouble.is_some() {
        output_trouble.clone()
    } else if unplaced > 0 && (!is_ending || job.unplaceable.is_some()) {
        let why = job.unplaceable.as_deref().unwrap_or("most nodes are down, and expected back");
        Some(format!("{unplaced} threads have no node: {why}"))
    } else if restoring > 0 {
        Some(format!("{restoring} threads are being restored from their checkpoints"))
    } else if unsaved > 0 {
        Some(format!(
            "{unsaved} threads cannot be checkpointed: that needs two machines that are up and have \
             room on their disks, or nodes started with --single-machine; see `tidewater nodes`"
        ))
    } else {
        output_trouble.clone()
    }
}

/// The state, exit status and reason of a job that has ended.
pub(super) fn describe(outcome: &Outcome) -> (api::JobState, u8, Option<String>) {
    use api::JobState::{Cancelled, Failed, Succeeded};
    let why = |exit: &Exit| {
        exit.reason.clone().unwrap_or_else(|| format!("exited with status {}", exit.status))
    };
    match outcome {
        Outcome::Succeeded => (Succeeded, 0, None),
        Outcome::Cancelled => (Cancelled, STATUS_CANCELLED, None),
        Outcome::Broken(reason) => (Failed, STATUS_TIDEWATER_FAILED, Some(reason.clone())),
        Outcome::RankFailed { rank, exit } => {
            (Failed, exit.status, Some(format!("rank {rank}: {}", why(exit))))
        }
        Outcome::Failed(exit) => (Failed, exit.status, Some(why(exit))),
    }
}

/// As many of them as a job's record keeps.
pub(super) fn shown_args(args: &[String]) -> Vec<String> {
    let (mut shown, mut left) = (Vec::new(), SHOWN_ARGS_BYTES);
    for arg in args {
        if arg.len() >= left {
            shown.push(format!("{}…", &arg[..arg.floor_char_boundary(left)]));
            break;
        }
        left -= arg.len() + 1;
        shown.push(arg.clone());
    }
    shown
}
