//! Arrays and their tasks, as the API shows them.

use super::Tasks;
use crate::error::{Error, Result};
use crate::state::job_views::{Loads, describe, shown_args};
use crate::state::{JobState, State};
use tidewater_model::JobRef;
use tidewater_model::api::{self, JobFilter, JobInfo, TaskPage};
use tidewater_protocol::directory::Outcome;

/// One request looks at so many tasks.
const LISTED_TASKS: u64 = 2000;

impl State {
    /// The arguments, which all tasks share, come once beside the page and are left out of it.
    pub fn tasks(
        &self,
        target: JobRef,
        offset: u64,
        filter: &JobFilter,
    ) -> Result<(TaskPage, Vec<String>)> {
        let (job, loads) = (&self.jobs[&target.job], self.loads(|_| true));
        let array = job.submission.terms.array.as_ref().filter(|_| target.task.is_none());
        let array = array.ok_or_else(|| Error::Invalid(format!("job {target} is not an array")))?;
        let end = offset.saturating_add(LISTED_TASKS);
        let indices = (offset..end).map_while(|position| array.nth(position));
        let tasks =
            indices.map(|index| self.task_info(job, index, &loads)).filter(|it| filter.matches(it));
        let tasks = tasks.map(|task| JobInfo { args: Vec::new(), ..task }).collect();
        let page = TaskPage { tasks, next_offset: (end < array.count()).then_some(end) };
        Ok((page, shown_args(&job.submission.job.spec.args)))
    }

    pub(in crate::state) fn add_tasks(&self, array: &mut JobInfo, tasks: &Tasks, loads: &Loads) {
        array.tasks = Some(tasks.counts(self.jobs[&array.id].is_stopped()));
        if !tasks.running.is_empty() && !array.suspend_requested {
            array.waiting = None;
        }
        for (index, id) in &tasks.running {
            let task = self.own_info(&self.jobs[id], loads);
            array.threads += task.threads;
            array.suspended_threads += task.suspended_threads;
            array.memory_bytes = array.memory_bytes.saturating_add(task.memory_bytes);
            array.progress = array.progress.saturating_add(task.progress);
            array.moves += task.moves;
            array.thread_time.add(task.thread_time);
            array.running_s += task.running_s;
            array.cpu_seconds += task.cpu_seconds;
            array.peak_memory_bytes = array.peak_memory_bytes.max(task.peak_memory_bytes);
            if array.state != api::JobState::Running && task.state != api::JobState::Suspended {
                array.state = task.state;
            }
            // Among many short tasks, some are always on their way out.
            if array.waiting.is_none() && (task.threads > 0 || tasks.counts(false).queued == 0) {
                array.waiting = task.waiting.map(|why| format!("task {index}: {why}"));
            }
        }
        let is_its = |job| self.reference(job).is_some_and(|it| it.job == array.id);
        let reports =
            self.members.nodes().map(|node| &node.report().jobs).filter(|_| array.threads > 0);
        array.nodes = reports
            .filter(|jobs| jobs.iter().any(|it| it.threads > 0 && is_its(it.job)))
            .count() as u64;
    }

    pub(in crate::state) fn task_info(
        &self,
        array: &JobState,
        index: u32,
        loads: &Loads,
    ) -> JobInfo {
        let tasks = array.tasks.as_ref().expect("only an array has tasks");
        if let Some(id) = tasks.running.get(&index) {
            return self.own_info(&self.jobs[id], loads);
        }
        let (whole, end) = (self.own_info(array, loads), tasks.end_of(index));
        let loss = end.and_then(|_| self.loss_of(JobRef { job: whole.id, task: Some(index) }));
        let outcome = loss.as_ref().or(end.map(|it| &it.outcome));
        let outcome = outcome.or(array.is_stopped().then_some(&Outcome::Cancelled));
        let (state, exit_status, reason) = match outcome.map(describe) {
            Some((state, status, reason)) => (state, Some(status), reason),
            None => (whole.state, None, None),
        };
        let (meter, undelivered) = end.map(|it| (it.meter, it.undelivered)).unwrap_or_default();
        JobInfo {
            task: Some(index),
            state,
            exit_status,
            reason,
            waiting: whole.waiting.filter(|_| outcome.is_none()),
            suspend_requested: whole.suspend_requested && outcome.is_none(),
            progress: 0,
            moves: 0,
            thread_time: Default::default(),
            undelivered_threads: undelivered.files,
            cut_short_threads: undelivered.output,
            started_at: end.and_then(|it| it.started_at),
            ended_at: end.map(|it| it.ended_at).or(whole.ended_at),
            running_s: meter.running.as_secs_f64(),
            cpu_seconds: meter.cpu.as_secs_f64(),
            peak_memory_bytes: meter.peak_bytes,
            ..whole
        }
    }
}
