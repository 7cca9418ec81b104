//! A tenant whose quota is too small for what it submits, so that faults always find a queue. Its tasks only sleep.

use super::{Clients, POLL, TALKER_WEIGHT, named};
use crate::faults::history::{Event, Role, Task};
use std::{collections::BTreeMap, thread};
use tidewater_model::JobId;
use tidewater_model::api::{Batch, JobFilter, JobState, Submit, TenantChange};

pub const TENANT: &str = "batch";
const QUOTA: u64 = 2;
const TASKS: u32 = 8;

pub fn limits() -> TenantChange {
    TenantChange { weight: Some(TALKER_WEIGHT), max_threads: Some(QUOTA), ..<_>::default() }
}

impl Clients<'_> {
    pub fn queue(&self) {
        (0..).take_while(|_| !self.audit.is_ending()).try_for_each(|round| self.batch(round));
    }

    /// An array, a job that needs the whole quota, and a job that waits for the array.
    fn batch(&self, round: u64) -> Option<()> {
        let submit = |nth, ranks, batch| {
            let job = named(&self.witness, TENANT, 3 * round + nth);
            self.submit(&Submit { args: vec!["task".into()], ranks, batch, ..job }, &Role::Queued)
        };
        let array =
            submit(0, 1, Batch { array: Some(format!("0-{}", TASKS - 1)), ..<_>::default() })?;
        let wide = submit(1, QUOTA, Batch { queue: true, ..<_>::default() })?;
        let last = submit(2, 1, Batch { after: vec![array.to_string()], ..<_>::default() })?;
        if round % 2 == 1 {
            thread::sleep(2 * POLL);
            self.insist(|client| client.suspend(array));
            thread::sleep(5 * POLL);
            self.resume(array);
        }
        let mut was_overtaken = false;
        while let Ok((last, array)) =
            self.insist(|it| Ok((it.job(last)?, it.wait_for(array, POLL)?)))?
            && !array.state.has_ended()
        {
            was_overtaken |= last.started_at.is_some();
        }
        for id in [array, wide, last] {
            let (succeeded, reason) = match self.insist(|client| client.wait(id))? {
                Ok(info) => (info.state == JobState::Succeeded, info.reason),
                Err(error) => (false, Some(error.to_string())),
            };
            self.audit.recorder.note(Event::Ended { job: id.to_string(), succeeded, reason });
        }
        let tasks = self.tasks(array)?;
        self.audit.recorder.note(Event::Tasks {
            job: array.to_string(),
            count: TASKS,
            tasks,
            was_overtaken,
        });
        Some(())
    }

    /// An array that cannot be read has none.
    fn tasks(&self, array: JobId) -> Option<Vec<Task>> {
        let read = self.insist(|client| {
            let mut outputs = BTreeMap::<_, String>::new();
            client.read_log(array, false, |record| {
                outputs
                    .entry(record.task)
                    .or_default()
                    .push_str(&String::from_utf8_lossy(&record.bytes));
                Ok(())
            })?;
            let tasks = client.tasks(array, &JobFilter::default())?.into_iter().filter_map(|it| {
                let output = outputs.remove(&it.task).unwrap_or_default();
                Some(Task { index: it.task?, succeeded: it.state == JobState::Succeeded, output })
            });
            Ok(tasks.collect())
        });
        read.map(Result::unwrap_or_default)
    }
}
