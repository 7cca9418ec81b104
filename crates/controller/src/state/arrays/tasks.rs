//! Which of an array's tasks are queued, which run, and how the others ended.
//!
//! Invariant: a task is queued only if it neither runs nor has ended, and both of those are saved. So none
//! starts twice. A queued task takes no memory.

use crate::records::TaskEnd;
use crate::state::job_views::describe;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::api::{STATUS_CANCELLED, TaskCounts};
use tidewater_model::{Amount, Array, Exit, JobId};
use tidewater_protocol::directory::Outcome;

/// So many ended tasks share a record, so that a whole array is quick to load and to delete.
const PAGE_TASKS: u64 = 32;
/// Only so many failed tasks of an array keep their reasons. The rest keep their statuses.
const MOST_REASONS: u64 = 1000;

/// A task that computes for less spends most of its life being started and ended.
const SHORT_TASK: Duration = Duration::from_millis(50);

pub type Page = Vec<(u32, TaskEnd)>;

pub struct Tasks {
    pub array: Array,
    /// The job that each running task is.
    pub running: BTreeMap<u32, JobId>,
    pub pages: BTreeMap<u64, Page>,
    /// The serial of the last start.
    pub last_serial: u64,
    /// The most that this leader has seen a task hold, or ask for within the quota.
    pub largest: Amount,
    /// A moving average of the CPU time of those that have ended.
    pub recent_cpu: Option<Duration>,
    /// No task before this position is queued.
    next: u64,
    succeeded: u64,
    failed: u64,
    cancelled: u64,
    /// The highest status that any has failed with, and the first task that did.
    worst: Option<(u8, Reverse<u32>)>,
}

impl Tasks {
    pub fn new(array: Array) -> Self {
        let (running, pages, last_serial, recent_cpu, next, succeeded, failed, cancelled, worst) =
            Default::default();
        Self {
            array,
            running,
            pages,
            last_serial,
            largest: Amount::ZERO,
            recent_cpu,
            next,
            succeeded,
            failed,
            cancelled,
            worst,
        }
    }

    /// An array that `is_stopped` has cancelled the tasks that it had not started.
    pub fn counts(&self, is_stopped: bool) -> TaskCounts {
        let Self { succeeded, failed, cancelled, .. } = *self;
        let (total, running) = (self.array.count(), self.running.len() as u64);
        let rest = total - running - succeeded - failed - cancelled;
        let queued = if is_stopped { 0 } else { rest };
        TaskCounts {
            total,
            queued,
            running,
            succeeded,
            failed,
            cancelled: cancelled + rest - queued,
        }
    }

    pub fn startable(&self) -> u64 {
        let TaskCounts { queued, running, .. } = self.counts(false);
        self.array.most_running.map_or(queued, |most| queued.min(u64::from(most) - running))
    }

    pub fn are_short(&self) -> bool {
        self.recent_cpu.is_some_and(|cpu| cpu < SHORT_TASK)
    }

    pub fn reached_limit(&self) -> Option<u32> {
        self.array.most_running.filter(|&most| self.running.len() >= most as usize)
    }

    pub fn first_queued(&mut self) -> Option<u32> {
        loop {
            let index = self.array.nth(self.next)?;
            if self
                .pages
                .get(&(self.next / PAGE_TASKS))
                .is_some_and(|it| it.len() as u64 == PAGE_TASKS)
            {
                self.next = (self.next + 1).next_multiple_of(PAGE_TASKS);
            } else if self.running.contains_key(&index) || self.end_of(index).is_some() {
                self.next += 1;
            } else {
                return Some(index);
            }
        }
    }

    pub fn end_of(&self, index: u32) -> Option<&TaskEnd> {
        let page = self.pages.get(&(self.array.position(index)? / PAGE_TASKS))?;
        page.iter().find(|(it, _)| *it == index).map(|(_, end)| end)
    }

    /// Returns the page that must be saved, and its number.
    pub fn end(&mut self, index: u32, mut end: TaskEnd) -> (u64, &Page) {
        if self.running.remove(&index).is_some() {
            let cpu = end.meter.cpu;
            self.recent_cpu = Some(self.recent_cpu.map_or(cpu, |mean| mean - mean / 8 + cpu / 8));
        }
        if let (_, status, Some(_)) = describe(&end.outcome)
            && self.failed >= MOST_REASONS
        {
            end.outcome = Outcome::Failed(Exit { status, reason: None });
        }
        self.count(index, &end.outcome);
        let number = self.array.position(index).expect("the array has this task") / PAGE_TASKS;
        let page = self.pages.entry(number).or_default();
        page.push((index, end));
        (number, page)
    }

    pub fn load_page(&mut self, number: u64, page: Page) {
        page.iter().for_each(|(index, end)| self.count(*index, &end.outcome));
        self.pages.insert(number, page);
    }

    /// How the array ends once all its tasks have. As with `sbatch --wait`, its status is their highest.
    pub fn outcome(&self) -> Outcome {
        let total = self.array.count();
        let (status, reason) = match self.worst {
            Some((status, Reverse(index))) => {
                let why =
                    self.end_of(index).and_then(|end| describe(&end.outcome).2).unwrap_or_default();
                (
                    status,
                    format!("{} of {total} tasks failed, such as task {index}: {why}", self.failed),
                )
            }
            None if self.cancelled == 0 => return Outcome::Succeeded,
            None => {
                (STATUS_CANCELLED, format!("{} of {total} tasks were cancelled", self.cancelled))
            }
        };
        Outcome::Failed(Exit { status, reason: Some(reason) })
    }

    /// A cancel hides no failure, and takes nothing from an array whose tasks had all succeeded.
    pub fn outcome_if_cancelled(&self) -> Outcome {
        let is_settled = self.failed > 0 || self.succeeded == self.array.count();
        if is_settled { self.outcome() } else { Outcome::Cancelled }
    }

    fn count(&mut self, index: u32, outcome: &Outcome) {
        match outcome {
            Outcome::Succeeded => self.succeeded += 1,
            Outcome::Cancelled => self.cancelled += 1,
            failure => {
                self.failed += 1;
                self.worst = self.worst.max(Some((describe(failure).1, Reverse(index))));
            }
        }
    }
}
