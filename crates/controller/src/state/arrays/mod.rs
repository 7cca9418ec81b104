//! Arrays. Each task is a job of its own while it runs, under an id that users need not know.
//!
//! Invariant: the decision that ends a task also *folds* it into its array. So a task has a job's records
//! only while it runs, and those leave out the description, which is its array's.

mod tasks;
mod views;

pub(super) use tasks::Tasks;

use super::admission::job_id;
use super::{JobState, State};
use crate::records::{Key, Submission, TaskEnd, Terms};
use std::mem::take;
use tidewater_model::{Amount, Job, JobId, JobRef, Task};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;
use tidewater_protocol::wire::control::Want;

impl State {
    /// The job itself, or the job that this task is while it runs.
    pub fn runner(&self, target: JobRef) -> Option<JobId> {
        let Some(index) = target.task else { return Some(target.job) };
        self.jobs.get(&target.job)?.tasks.as_ref()?.running.get(&index).copied()
    }

    /// The jobs that an array's running tasks are, or else the job itself.
    pub fn runners(&self, target: JobRef) -> Vec<JobId> {
        match self.jobs[&target.job].tasks.as_ref().filter(|_| target.task.is_none()) {
            Some(tasks) => tasks.running.values().copied().collect(),
            None => Vec::from_iter(self.runner(target)),
        }
    }

    /// Whether the job has threads, or is an array that may yet have some.
    pub fn may_write(&self, id: JobId) -> bool {
        self.is_running(id)
            || self.jobs.get(&id).is_some_and(|it| it.tasks.is_some() && it.history.end.is_none())
    }

    /// The job has come or gone. A short task is over before any plan could act on that.
    pub(super) fn plan_soon_for(&mut self, id: JobId) {
        let tasks = self.reference(id).and_then(|it| self.jobs[&it.job].tasks.as_ref());
        if !tasks.is_some_and(|tasks| tasks.are_short()) {
            self.plan_soon();
        }
    }

    /// A task shows how large its array's tasks are even by a request that is not granted.
    pub(super) fn learn_task_size(&mut self, want: &Want) {
        let Some(task) = self.jobs.get(&want.job).and_then(|it| it.submission.job.task) else {
            return;
        };
        let more = self.ledger.awaited_quota(want.job).unwrap_or_default();
        self.note_task_size(task.array, self.ledger.held_by(want.job) + more);
    }

    pub(super) fn note_task_size(&mut self, array: JobId, size: Amount) {
        let tasks = self.tasks_mut(array);
        tasks.largest = tasks.largest.at_least(size);
    }

    /// How users name a job that nodes know by this id.
    pub fn reference(&self, id: JobId) -> Option<JobRef> {
        self.jobs.get(&id).map(|job| job.submission.job.reference())
    }

    /// The index of an array's next task, and an id for it. `None` for any other job.
    pub(super) fn next_task(&mut self, id: JobId) -> Option<(u32, JobId)> {
        let array = self.job_mut(id);
        let index = array.tasks.as_mut()?.first_queued().expect("only a queued task is started");
        let seeds =
            std::iter::successors(Some(task_seed(&array.submission.job.seed, index)), |it| {
                Some(task_seed(it, index))
            });
        seeds.map(|seed| (index, job_id(&seed))).find(|(_, id)| !self.jobs.contains_key(id))
    }

    pub(super) fn add_task(&mut self, array: JobId, index: u32, id: JobId) {
        let (serial, nodes) = (self.last_ids.serial, self.ledger.nodes());
        let tasks = self.tasks_mut(array);
        tasks.running.insert(index, id);
        tasks.last_serial = serial;
        let of = &self.jobs[&array].submission;
        let mut submission = Submission {
            job: task_job(&of.job, index, id, self.storage_for_job(of.job.tenant)),
            key: String::new(),
            tenant_name: of.tenant_name.clone(),
            terms: Terms { label: of.terms.label.clone(), array: None, origin: None, ..of.terms },
            nodes,
            ..*of
        };
        let spec = &mut submission.job.spec;
        let description = (take(&mut spec.args), take(&mut spec.env), take(&mut spec.inputs));
        self.writes.put(Key::Submission(id), &submission);
        let spec = &mut submission.job.spec;
        (spec.args, spec.env, spec.inputs) = description;
        self.insert_job(submission);
    }

    /// Gives the tasks that have been loaded their descriptions, and their places in their arrays.
    pub(super) fn rejoin_tasks(&mut self) -> Option<()> {
        let tasks = self.jobs.iter().filter_map(|(&id, job)| Some((id, job.submission.job.task?)));
        for (id, Task { array, index }) in Vec::from_iter(tasks) {
            let array = self.jobs.get_mut(&array)?;
            array.tasks.as_mut()?.running.insert(index, id);
            let (array, task) =
                (array.submission.job.clone(), &mut self.job_mut(id).submission.job);
            *task = task_job(&array, index, id, task.storage_bytes);
        }
        Some(())
    }

    pub(super) fn fold_ended_tasks(&mut self) {
        while let Some(id) = self.ended_tasks.pop() {
            let JobState { submission, history, account, .. } = self.forget_job(id);
            let Task { array, index } = submission.job.task.expect("only tasks are listed");
            let (outcome, ended_at) = history.end.expect("it has ended");
            let (meter, undelivered) = (account.meter, history.undelivered);
            if (history.progress, history.moves, undelivered) != Default::default() {
                self.change_history(array, |sum| {
                    sum.progress = sum.progress.saturating_add(history.progress);
                    sum.moves += history.moves;
                    sum.undelivered.files += undelivered.files;
                    sum.undelivered.output += undelivered.output;
                });
            }
            self.job_mut(array).account.meter += meter;
            self.job_mut(array).account.times += account.times;
            self.writes.put(Key::Account(array), &self.jobs[&array].account);
            let output =
                (history.start.map_or(0, |it| it.output_offset), self.jobs[&array].output_bytes());
            let started_at = history.start.map(|it| it.at);
            self.end_task(
                array,
                index,
                TaskEnd { outcome, started_at, ended_at, meter, undelivered, output },
            );
        }
    }

    /// Does nothing unless the task is queued.
    pub(super) fn cancel_queued_task(&mut self, array: JobId, index: u32) {
        if !self.jobs[&array].is_stopped() && self.tasks_mut(array).end_of(index).is_none() {
            let (started_at, meter, undelivered, output) = Default::default();
            let (outcome, ended_at) = (Outcome::Cancelled, self.clock.unix_s());
            self.end_task(
                array,
                index,
                TaskEnd { outcome, started_at, ended_at, meter, undelivered, output },
            );
        }
    }

    /// Ends a job that has no threads of its own. An array starts no more tasks, and passes the event on.
    pub(super) fn stop_queued(&mut self, id: JobId, event: &Event) {
        if let Event::Stop(outcome) | Event::Discard(outcome) = event
            && !self.jobs[&id].is_stopped()
        {
            self.change_history(id, |history| history.stopping = Some(outcome.clone()));
        }
        let running = self.jobs[&id].tasks.iter().flat_map(|tasks| tasks.running.values().copied());
        Vec::from_iter(running).into_iter().for_each(|task| self.step_ending(task, event));
        self.end_if_done(id);
    }

    fn end_task(&mut self, array: JobId, index: u32, end: TaskEnd) {
        let job = self.jobs.get_mut(&array).expect("an array outlives its tasks");
        job.ring();
        let (number, page) = job.tasks.as_mut().expect("it is an array").end(index, end);
        self.writes.put(Key::Tasks(array, number), page);
        self.end_if_done(array);
    }

    fn end_if_done(&mut self, id: JobId) {
        self.review_readiness(id);
        let JobState { history, tasks, .. } = &self.jobs[&id];
        if history.end.is_none() && tasks.as_ref().is_none_or(|it| it.running.is_empty()) {
            let outcome = match (tasks, &history.stopping) {
                (Some(tasks), None) => (tasks.counts(false).queued == 0).then(|| tasks.outcome()),
                (Some(tasks), Some(Outcome::Cancelled)) => Some(tasks.outcome_if_cancelled()),
                (_, stopping) => stopping.clone(),
            };
            if let Some(outcome) = outcome {
                self.record_end(id, outcome);
            }
        }
    }

    fn tasks_mut(&mut self, array: JobId) -> &mut Tasks {
        self.job_mut(array).tasks.as_mut().expect("it is an array")
    }
}

fn task_job(array: &Job, index: u32, id: JobId, storage_bytes: Option<u64>) -> Job {
    let (task, seed) = (Some(Task { array: array.id, index }), task_seed(&array.seed, index));
    Job { id, task, seed, storage_bytes, ..array.clone() }
}

fn task_seed(seed: &[u8; 32], index: u32) -> [u8; 32] {
    // A thread's randomness is keyed by eight bytes, so it is never a task's seed.
    blake3::keyed_hash(seed, &index.to_le_bytes()).into()
}
