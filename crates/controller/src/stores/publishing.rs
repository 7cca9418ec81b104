//! Publishes the files of a job that has succeeded under its output URL. Its end is recorded only afterwards.
//!
//! The files are final by then, so every attempt writes the same bytes. The catalog has how far that has got and which
//! uploads are open, so a new leader aborts those, and goes on from there.
//!
//! What a job replaces is kept out of sight, as an earlier version of its result. The exception is the first task of an
//! array to succeed. Its names may be ones that every task writes, so that it replaces another task's result of an
//! earlier array. That stays in sight, unless it is the result of an index that this array runs again, or the second
//! task shows that the name was the first one's alone.

use super::array_names::Plan;
use super::client::{Result, StoreClient};
use super::earlier_results::EarlierResults;
use super::names::Output;
use super::uploads::{abort_uploads, sweep};
use crate::error::Error;
use crate::records::{Publication, PublishingNotice};
use futures::stream::{self, StreamExt, TryStreamExt};
use std::{collections::BTreeMap, sync::atomic::AtomicUsize};
use tidewater_model::objects::{StoreError, Url};
use tidewater_model::output_names::author;
use tidewater_model::{Behaviour, JobId, JobRef};
use tidewater_protocol::wire::stores::StoreOp;

/// Each waits for the catalog's disk and twice for the store's, and files that wait together share those syncs.
const FILES_AT_ONCE: usize = 64;

pub struct Publisher<'a> {
    pub client: StoreClient<'a>,
    pub job: JobId,
    /// As users name the job.
    pub target: JobRef,
    pub folder: &'a Url,
    pub behaviour: Behaviour,
    /// How many uploads S3 has dropped whose names had [obstacles](super::obstacles).
    pub blocked_drops: AtomicUsize,
}

impl Publisher<'_> {
    pub async fn run(mut self) -> Result<()> {
        let writer = self.client.writer.as_mut().expect("the job has an output");
        writer.marks_folders = self.behaviour == Behaviour::V3;
        if self.folder.bucket().is_none() && self.client.stores.places.is_empty() {
            let places = self.client.find_places(self.folder).await?;
            self.record_places(places).await?;
        }
        loop {
            let attempt = || async {
                match self.publish_rest().await {
                    Err(StoreError::Missing(url)) => {
                        self.note_dropped_upload(&url).await;
                        Err(StoreError::Unavailable(format!(
                            "the upload of {url} must begin again"
                        )))
                    }
                    Err(unmounted @ StoreError::Unmounted(_)) => {
                        self.client.prove_shared(self.folder).await.map(Some).or(Err(unmounted))
                    }
                    outcome => outcome.and(Ok(None)),
                }
            };
            let moved_to = tidewater_objects::retry(attempt, self.client.carries_on).await?;
            let Some(places) = moved_to else { break };
            // Its files may not have been moved with the folder.
            self.record(|it| Publication { published_files: 0, ..it }).await?;
            self.record_places(places).await?;
        }
        sweep(&self.client, self.job, self.folder).await;
        Ok(())
    }

    async fn record_places(&mut self, places: Vec<String>) -> Result<()> {
        self.client.leader.decide(|state| state.record_places(self.job, places.clone())).await?;
        self.client.writer.as_mut().expect("the job has an output").places = places;
        Ok(())
    }

    async fn publish_rest(&self) -> Result<()> {
        let before = self.record(|it| Publication { attempts: it.attempts + 1, ..it }).await?;
        abort_uploads(&self.client, self.job).await?;
        self.client.call(self.folder, StoreOp::Prepare).await?;
        let JobRef { job: array, task } = self.target;
        let leader = self.client.leader;
        let earlier =
            leader.decide_at_once(|state| state.first_publishers(array, before.earlier_tasks));
        self.check_job()?;
        let (mut outputs, mut plan) = (self.outputs(task).await?, Plan::default());
        if let Some(task) = task {
            plan = self.plan(task, &earlier).await?;
            self.settle_clashes(&plan).await?;
        }
        for (nth, &count) in plan.suffixes.iter().enumerate() {
            (0..count).for_each(|_| outputs[nth].add_suffix(&format!(".{}", author(task, 0))));
        }
        let (suffixes, is_first, is_repeat) =
            (&plan.suffixes, earlier.is_empty(), before.attempts > 1);
        let results = &EarlierResults::new(&outputs, is_first);
        let rest = outputs.iter().enumerate().skip(before.published_files);
        let rest = Vec::from_iter(rest.map(|(nth, output)| async move {
            let has_plain_name = suffixes.get(nth) == Some(&0) && !output.about.is_folder;
            let placing = self.place(output, has_plain_name.then_some(results), is_repeat).await?;
            if has_plain_name && placing.is_ok() && self.behaviour >= Behaviour::V4 {
                self.hide_other_name(output).await?;
            }
            Result::Ok((nth, placing))
        }));
        let mut published = stream::iter(rest).buffer_unordered(FILES_AT_ONCE);
        // One that is left out costs the job its success, but none of its other results.
        let (mut published_files, mut ahead) = (before.published_files, BTreeMap::new());
        while let Some((nth, placing)) = published.try_next().await? {
            ahead.insert(nth, placing);
            while let Some(Ok(())) = ahead.get(&published_files) {
                ahead.remove(&published_files);
                published_files += 1;
            }
            self.note(|it| Publication { published_files, ..it })?;
        }
        let left_out = ahead.into_values().find_map(std::result::Result::err);
        if let [first] = earlier[..] {
            self.hide_earlier_versions(first, &plan).await?;
        }
        left_out.map_or(Ok(()), |why| Err(StoreError::Refused(why)))
    }

    /// Moves the files of earlier tasks from the names that this one wants too.
    async fn settle_clashes(&self, plan: &Plan) -> Result<()> {
        if let Some(name) = plan.clash.as_ref().filter(|_| self.behaviour >= Behaviour::V4) {
            let text = format!(
                "several tasks want names such as {name:?}, so each such file is published as NAME.task-INDEX"
            );
            self.tell(PublishingNotice::Clash, text).await?;
        }
        for &task in &plan.awaited {
            self.await_task(task).await?;
        }
        for (&task, moved) in &plan.moves {
            let outputs = self.outputs(Some(task)).await?.into_iter().enumerate();
            let moves =
                outputs.filter(|it| moved.contains(&it.0)).map(|it| self.move_to_task(it.1, task));
            all_of(Vec::from_iter(moves)).await?;
        }
        Ok(())
    }

    async fn move_to_task(&self, mut output: Output, task: u32) -> Result<()> {
        let name = output.name.clone();
        output.add_suffix(&format!(".{}", author(Some(task), 0)));
        if self.is_superseded(&name, &output).await? {
            return Ok(());
        }
        // If it is left out, its own task has failed for that.
        if self.place(&output, None, true).await?.is_ok() {
            self.withdraw(&name, &output).await?;
        }
        Ok(())
    }

    /// Those that the first task has replaced, under names that this second one does not want.
    async fn hide_earlier_versions(&self, first: u32, plan: &Plan) -> Result<()> {
        self.await_task(first).await?;
        let leader = self.client.leader;
        if !leader.decide_at_once(|state| state.has_told(self.job, PublishingNotice::Replaced)) {
            return Ok(());
        }
        let outputs = self.outputs(Some(first)).await?;
        let is_own = |nth| !plan.wants(first, nth);
        let own = outputs.iter().enumerate().filter(|it| is_own(it.0) && !it.1.about.is_folder);
        all_of(Vec::from_iter(own.map(|it| self.hide_earlier(&it.1.name)))).await
    }

    async fn await_task(&self, task: u32) -> Result<()> {
        let other = JobRef { task: Some(task), ..self.target };
        let look = || async {
            self.check_job()?;
            match self.client.leader.decide_at_once(|state| state.is_publishing(other)) {
                true => Err(StoreError::Unavailable(format!("task {task} has yet to publish"))),
                false => Ok(()),
            }
        };
        // That task tells of its own trouble.
        tidewater_objects::retry(look, |_| true).await
    }

    pub(super) async fn tell(&self, kind: PublishingNotice, text: String) -> Result<()> {
        let leader = self.client.leader;
        if !leader.decide_at_once(|state| state.has_told(self.job, kind)) {
            leader.decide(|state| state.tell_of_publishing(self.job, kind, text)).await?;
        }
        Ok(())
    }

    /// For progress that a later leader may do again, so it does not wait for the catalog.
    pub(super) fn note(&self, change: impl FnOnce(Publication) -> Publication) -> Result<()> {
        self.client.leader.decide_at_once(|state| state.change_publication(self.job, change));
        self.check_job()
    }

    /// Fails if the job has ended.
    pub(super) async fn record(
        &self,
        change: impl FnOnce(Publication) -> Publication,
    ) -> Result<Publication> {
        let changed =
            self.client.leader.decide(|state| state.change_publication(self.job, change)).await?;
        self.check_job().and(Ok(changed))
    }

    pub(super) fn check_job(&self) -> Result<()> {
        let is_wanted = self.client.leader.decide_at_once(|state| state.uses_stores(self.job));
        if is_wanted { Ok(()) } else { Err(StoreError::Refused("the job has ended".into())) }
    }
}

async fn all_of(work: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    stream::iter(work).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

impl From<Error> for StoreError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(_) | Error::NotLeader => Self::Unavailable(error.to_string()),
            error => Self::Refused(error.to_string()),
        }
    }
}
