//! What the leader must find out from jobs' delivered files, before a job may start, go on or succeed.
//!
//! Invariant: only the results are saved. All that is due follows from the jobs' records and the nodes' questions, so a new leader
//! begins it again.

use super::{Scope, State};
use crate::error::{Error, Result};
use crate::records::Key;
use std::collections::BTreeSet;
use tidewater_model::changes::Origin;
use tidewater_model::late::Want;
use tidewater_model::workspace::{EARLIER, is_within};
use tidewater_model::{Digest, Input, JobId};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileWork {
    /// Works out what the jobs before it have changed.
    Gather,
    /// Makes a late file of what those have left at this path.
    Copy(String),
    /// Looks for a rank that read what another had changed.
    CheckReads,
}

#[derive(Default)]
pub(super) struct Work {
    /// By the job or array that it serves.
    begun: BTreeSet<(JobId, FileWork)>,
    /// By the job or task that waits for it.
    due: Vec<(JobId, FileWork)>,
    /// Jobs that have finished, and whose reads were right.
    checked: BTreeSet<JobId>,
}

/// One of the jobs whose changes a job sees.
pub struct EarlierJob {
    pub id: JobId,
    pub folder: String,
    /// Those whose changes it saw itself.
    pub earlier: Vec<JobId>,
    /// The folders in which the view has its changes already.
    pub applied_in: Vec<String>,
    pub ended_ns: i64,
}

impl State {
    pub fn has_file_work(&self) -> bool {
        !self.file_work.due.is_empty()
    }

    pub fn take_file_work(&mut self) -> Vec<(JobId, FileWork)> {
        std::mem::take(&mut self.file_work.due)
    }

    pub fn is_unended(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|it| it.history.end.is_none())
    }

    /// Unless that has begun.
    pub(super) fn begin_file_work(&mut self, job: JobId, work: FileWork) {
        let served = match work {
            FileWork::Copy(_) => self.jobs[&job].submission.job.reference().job,
            FileWork::Gather | FileWork::CheckReads => job,
        };
        if self.file_work.begun.insert((served, work.clone())) {
            self.file_work.due.push((job, work));
        }
    }

    /// An error fails the job or task that waited.
    pub fn end_file_work(&mut self, job: JobId, served: JobId, work: FileWork, done: Result<()>) {
        self.file_work.begun.remove(&(served, work.clone()));
        let event = match (work, done) {
            _ if !self.is_unended(job) => return,
            (FileWork::CheckReads, Ok(())) => {
                self.file_work.checked.insert(job);
                self.begin_publication(job);
                self.held_successes.review(job);
                return self.release_successes();
            }
            (_, Ok(())) => return,
            (FileWork::CheckReads, Err(why)) => Event::Discard(Outcome::Broken(why.to_string())),
            (FileWork::Gather, Err(why)) => {
                let why = format!("it cannot be given what the jobs before it changed: {why}");
                return self.record_end(job, Outcome::Broken(why));
            }
            (FileWork::Copy(path), Err(why)) => Event::Stop(Outcome::Broken(format!(
                "it needs {path}, which cannot be sent: {why}"
            ))),
        };
        self.step_ending(job, &event);
    }

    pub(super) fn forget_file_work(&mut self, job: JobId) {
        self.file_work.checked.remove(&job);
    }

    /// Whether a job that has finished may not succeed yet.
    pub(super) fn has_unchecked_reads(&self, job: JobId) -> bool {
        let spec = &self.jobs[&job].submission.job.spec;
        spec.ranks > 1 && spec.has_view() && !self.file_work.checked.contains(&job)
    }

    fn earlier_ids(&self, job: JobId) -> impl Iterator<Item = JobId> {
        let origin = self.jobs.get(&job).and_then(|it| it.submission.terms.origin.as_ref());
        origin.into_iter().flat_map(|it| &it.earlier).flat_map(|it| it.parse())
    }

    /// Those of `asked` whose changes a job that runs `after` those may see. What is published goes to its store instead.
    pub fn allowed_earlier(&self, tenant: Scope, after: &[JobId], asked: &[String]) -> Vec<String> {
        let before = after.iter().flat_map(|&it| self.earlier_ids(it).chain([it]));
        let mut before = BTreeSet::from_iter(before);
        let is_seen = |id: &JobId| {
            let job = self.jobs.get(id).map(|it| &it.submission.job);
            job.is_some_and(|it| tenant.covers(it.tenant) && !it.spec.publishes)
        };
        let ids = asked.iter().flat_map(|it| it.parse()).filter(|it| before.remove(it));
        ids.filter(is_seen).map(|it| it.to_string()).collect()
    }

    /// Refuses a job that would lack the files of one which was removed before it was fetched. `origin` is as it was submitted.
    pub fn check_earlier_files_exist(&self, after: &[JobId], origin: &Origin) -> Result<()> {
        // Until then a job lists those that have no files too, and keeps the others from being removed.
        let has_gathered =
            |it: &&JobId| self.jobs.get(it).is_some_and(|it| it.history.has_earlier_files);
        for &job in after.iter().filter(has_gathered) {
            let removed = self.earlier_ids(job).filter(|it| !self.jobs.contains_key(it));
            let is_unfetched = |id: &String| {
                let mut folders = origin.applied_in.get(id).into_iter().flatten();
                origin.earlier.contains(id) && !folders.any(|it| is_within(&origin.folder, it))
            };
            if let Some(id) = removed.map(|it| it.to_string()).find(is_unfetched) {
                return Err(Error::Refused(format!(
                    "job {job} ran after job {id}, which has been removed, and whose files were not fetched here, so this job would lack them; \
                     run that one again, or fetch job {job} and submit without --after {job}"
                )));
            }
        }
        Ok(())
    }

    /// Whether a queued job may not start yet.
    pub(super) fn lacks_earlier_files(&self, job: JobId) -> bool {
        !self.jobs[&job].history.has_earlier_files && self.earlier_ids(job).next().is_some()
    }

    /// In order. One that has been removed had no files.
    pub fn earlier_jobs(&self, job: JobId) -> Vec<EarlierJob> {
        let origin = self.jobs.get(&job).and_then(|it| it.submission.terms.origin.as_ref());
        let describe = |id: JobId| {
            let other = self.jobs.get(&id)?;
            Some(EarlierJob {
                id,
                folder: other.submission.terms.origin.as_ref()?.folder.clone(),
                earlier: self.earlier_ids(id).collect(),
                applied_in: origin?.applied_in.get(&id.to_string()).cloned().unwrap_or_default(),
                ended_ns: (other.history.end.as_ref()?.1 * 1e9) as i64,
            })
        };
        self.earlier_ids(job).filter_map(describe).collect()
    }

    /// The rest of the jobs before it. Nobody knows where their files belong, or whether they have been fetched.
    pub fn earlier_jobs_without_origin(&self, job: JobId) -> Vec<JobId> {
        let lacks_origin =
            |id: &JobId| self.jobs.get(id).is_some_and(|it| it.submission.terms.origin.is_none());
        self.earlier_ids(job).filter(lacks_origin).collect()
    }

    /// Each job that has not ended, after one whose files it may yet read.
    pub(super) fn readers(&self) -> impl Iterator<Item = (JobId, JobId)> {
        let unended = self.jobs.iter().filter(|(_, it)| it.history.end.is_none());
        unended.flat_map(|(&id, _)| self.earlier_ids(id).map(move |earlier| (earlier, id)))
    }

    pub fn reader_of(&self, job: JobId) -> Option<JobId> {
        self.readers().find(|it| it.0 == job).map(|it| it.1)
    }

    /// The files that the job does not read through its view.
    pub fn copied_paths(&self, job: JobId) -> Vec<String> {
        let origin = self.jobs.get(&job).and_then(|it| it.submission.terms.origin.as_ref());
        origin.map(|it| it.copied.clone()).unwrap_or_default()
    }

    /// The upload that [`Self::record_earlier_files`] was given.
    pub fn earlier_upload(&self, job: JobId) -> Option<&Input> {
        self.jobs.get(&job)?.submission.job.spec.inputs.iter().find(|it| it.name == EARLIER)
    }

    /// `upload` is `None` if they changed nothing. From now on the job lists only the `authors` of some change.
    pub fn record_earlier_files(
        &mut self,
        id: JobId,
        upload: Option<(Digest, u64)>,
        authors: Vec<String>,
    ) {
        if !self.is_unended(id) {
            return;
        }
        let submission = &mut self.jobs.get_mut(&id).expect("the job is on record").submission;
        if let Some(origin) = submission.terms.origin.as_mut().filter(|it| it.earlier != authors) {
            std::sync::Arc::make_mut(origin).earlier = authors;
            self.writes.put(Key::Submission(id), &*submission);
        }
        if let Some((digest, bytes)) = upload {
            self.keep_upload(Some(self.tenant_of(id)), digest, bytes);
            self.end_preparation(Some(self.tenant_of(id)), &[digest]);
            let job = self.jobs.get_mut(&id).expect("the job is on record");
            let spec = &mut job.submission.job.spec;
            let others = spec.inputs.iter().filter(|it| it.name != EARLIER).cloned();
            let input = Input { name: EARLIER.into(), digest, bytes, is_pack: false };
            spec.inputs = others.chain([input]).collect();
            job.description_bytes = spec.description_bytes();
            self.writes.put(Key::Submission(id), &job.submission);
        }
        self.change_history(id, |history| history.has_earlier_files = true);
        self.review_readiness(id);
    }

    /// Whether the job's tenant has room for a copy of so many bytes.
    pub fn check_room_for_copy(&self, job: JobId, bytes: u64) -> Result<()> {
        let tenant = self.tenant_of_job(job);
        let tenant = tenant.ok_or_else(|| Error::NotFound(format!("job {job} has ended")))?;
        self.check_storage(tenant, bytes)?;
        self.check_records(tenant, 1, 0)
    }

    pub fn bind_copy(&mut self, job: JobId, path: &str, digest: Digest, bytes: u64) -> Result<()> {
        let Some(tenant) = self.tenant_of_job(job) else { return Ok(()) };
        self.keep_upload(Some(tenant), digest, bytes);
        self.end_preparation(Some(tenant), &[digest]);
        let (want, contents) = (Want::Earlier(path.into()), (digest, bytes, false));
        self.with_late_files(job, |files, writes, _| files.bind(job, want, contents, writes))
            .unwrap_or(Ok(()))
    }
}
