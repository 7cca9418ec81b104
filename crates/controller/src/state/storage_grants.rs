//! Feeds the [account of storage](crate::storage), and decides by it what threads may store.
//!
//! Invariants:
//! - A thread is granted room before a write is accepted. Its delivery then only commits, whatever the limit is by then.
//! - Whatever changes a job's [`Footprint`] calls [`State::recount_footprint`]. Every unit test checks that.

use super::State;
use crate::error::Result;
use crate::storage::{Footprint, Output, RECORD_BYTES};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Behaviour, JobId, JobRef, TenantId, ThreadKey};
use tidewater_protocol::chunks::{Runs, Writer};
use tidewater_protocol::directory::{Outcome, StorageGrant};
use tidewater_protocol::ending::Event;
use tidewater_protocol::wire::chunks::{RoomPurpose, RoomRequest, VolumeReply};

/// No worker is taken for hostile until its tenant is so far past its limit,
const MOST_EXCESS_BYTES: u64 = 64 << 20;
/// nor for so much output that it has drawn nothing for, such as notices and the names of removed files.
const MOST_UNDRAWN_BYTES: u64 = 16 << 20;

impl State {
    pub(super) fn find_room(&mut self, writer: Writer, request: RoomRequest) -> VolumeReply {
        let RoomRequest { wanted_bytes, ahead_bytes, purpose } = request;
        let (tenant, key) = (self.tenant_of(writer.job), writer.key);
        self.recount_chunks(writer);
        let held_bytes = match purpose {
            RoomPurpose::Forecast { replaced_bytes } => replaced_bytes,
            _ => self.storage.held_bytes(key),
        };
        let free_bytes = self.free_storage_bytes(tenant).saturating_add(held_bytes);
        let Err(why) = self.check_storage(tenant, wanted_bytes.saturating_sub(held_bytes)) else {
            if matches!(purpose, RoomPurpose::Forecast { .. }) {
                return VolumeReply::Room { free_bytes };
            }
            let threads = self.directory.tally(key.job).map_or(1, |it| it.living);
            let most_bytes =
                self.storage.most_ahead_bytes(tenant, threads, free_bytes - wanted_bytes);
            let free_bytes = wanted_bytes + ahead_bytes.min(most_bytes);
            self.grant_storage(key, free_bytes);
            return VolumeReply::Room { free_bytes };
        };
        if purpose != RoomPurpose::Try && self.awaits_garbage(tenant) {
            VolumeReply::Sweeping
        } else if purpose == RoomPurpose::Print {
            self.step_ending(key.job, &Event::Stop(Outcome::Broken(why.to_string())));
            VolumeReply::Later
        } else {
            VolumeReply::Room { free_bytes }
        }
    }

    pub(super) fn return_room(&mut self, writer: Writer, kept_bytes: u64) {
        if kept_bytes < self.storage.held_bytes(writer.key)
            && self.directory.entry(writer.key).is_some_and(|it| kept_bytes < it.storage.bytes)
        {
            self.grant_storage(writer.key, kept_bytes);
        }
        if self.volumes.may_have_garbage(writer) {
            self.storage.outdate_sweep(self.now, self.tenant_of(writer.job));
        }
    }

    fn grant_storage(&mut self, key: ThreadKey, bytes: u64) {
        self.directory.grant_storage(key, bytes);
        self.absorb_directory();
        self.storage.renew_grant(key);
    }

    /// Only garbage, or a job that was admitted with no limit, has chunks beyond its grant.
    pub(super) fn check_room_for_chunks(&self, writer: Writer, bytes: u64) -> Result<()> {
        self.check_storage(
            self.tenant_of(writer.job),
            self.storage.uncovered_bytes(writer.key, bytes),
        )
    }

    /// Counts the job's output that is not yet confirmed: `written_bytes`, and what each thread adds. Returns the jobs
    /// or tasks whose part is turned away. That is only while garbage is released, or if a worker is hostile.
    ///
    /// One that prints without a grant, and has no room, is failed. It still delivers all that it has.
    pub fn admit_output(
        &mut self,
        job: JobId,
        written_bytes: u64,
        added: &mut BTreeMap<ThreadKey, Output>,
    ) -> BTreeSet<JobId> {
        let Some(known) = self.jobs.get_mut(&job) else { return BTreeSet::new() };
        known.unconfirmed_bytes = written_bytes;
        let (tenant, mut refused) = (known.submission.job.tenant, BTreeSet::new());
        self.recount_footprint(job);
        let mut least_first = Vec::from_iter(added);
        least_first.sort_by_key(|(_, output)| output.bytes());
        let (mut all_bytes, mut uncovered_bytes) = (0, 0);
        for (&key, output) in least_first {
            let unpaid_bytes = self.storage.uncovered_bytes(key, output.printed_bytes);
            if unpaid_bytes > 0
                && self.is_running(key.job)
                && let Err(why) = self.check_storage(tenant, uncovered_bytes + unpaid_bytes)
            {
                if self.awaits_garbage(tenant) {
                    refused.insert(key.job);
                    continue;
                }
                self.step_ending(key.job, &Event::Stop(Outcome::Broken(why.to_string())));
                if self.directory.entry(key).is_none_or(|it| it.must_stop) {
                    *output = Output { printed_bytes: 0, delivered_bytes: output.bytes() };
                }
            }
            if self.is_hostile(tenant, key, output.delivered_bytes) {
                let why =
                    "its worker sent far more than it was granted of its tenant's --max-storage";
                self.step_ending(key.job, &Event::Discard(Outcome::Broken(why.into())));
                refused.insert(key.job);
                continue;
            }
            all_bytes += output.bytes();
            uncovered_bytes += self.storage.uncovered_bytes(key, output.bytes());
        }
        self.job_mut(job).unconfirmed_bytes += all_bytes;
        self.recount_footprint(job);
        refused
    }

    fn is_hostile(&self, tenant: TenantId, key: ThreadKey, more_bytes: u64) -> bool {
        let Some(limit) =
            self.storage_limit(tenant).filter(|_| more_bytes > 0 && self.is_running(key.job))
        else {
            return false;
        };
        let job = &self.jobs[&key.job].submission.job;
        // A thread that draws nothing delivers from its memory whatever it has there.
        let draws = job.behaviour >= Behaviour::V4 && job.storage_bytes.is_some();
        let slack_bytes =
            if draws { MOST_UNDRAWN_BYTES } else { job.machine_bytes.unwrap_or(u64::MAX) };
        self.storage.is_overdrawn(key, more_bytes, slack_bytes)
            && self.storage_bytes(tenant) > limit.saturating_add(MOST_EXCESS_BYTES)
    }

    /// This output has been confirmed.
    pub fn spend_grants(&mut self, spent: impl IntoIterator<Item = (ThreadKey, Output)>) {
        for (key, output) in spent {
            let job = self.jobs.get(&key.job).map(|it| &it.submission.job);
            if job.is_some_and(|it| self.storage_limit(it.tenant).is_some()) {
                self.open_share(key);
            }
            self.storage.spend(key, output);
        }
    }

    /// Must follow each change of a thread's entry.
    pub(super) fn recount_grant(&mut self, key: ThreadKey) {
        match self.directory.entry(key) {
            None => self.storage.remove_thread(key),
            Some(entry) if entry.storage.peak_bytes > 0 || self.storage.has_share(key) => {
                self.open_share(key)
            }
            Some(_) => {}
        }
    }

    fn open_share(&mut self, key: ThreadKey) {
        let (Some(entry), Some(JobRef { job, task })) =
            (self.directory.entry(key), self.reference(key.job))
        else {
            return;
        };
        let bytes = if entry.may_store_more() { entry.storage.bytes } else { 0 };
        let is_new = !self.storage.has_share(key);
        self.storage.set_grant(
            key,
            self.tenant_of(job),
            entry.epoch,
            StorageGrant { bytes, ..entry.storage },
        );
        if is_new {
            self.recount_chunks(Writer { job, task, key });
        }
    }

    /// Must follow each change of a running thread's chunks.
    pub(super) fn recount_chunks(&mut self, writer: Writer) {
        if self.storage.has_share(writer.key) {
            let bytes = self.volumes.bytes_outside(writer, &Runs::default());
            self.storage.set_chunk_bytes(writer.key, bytes);
        }
        self.recount_volumes();
    }

    pub(super) fn recount_footprint(&mut self, id: JobId) {
        self.storage.set_footprint(id, self.footprint_of(id));
    }

    pub(super) fn recount_volumes(&mut self) {
        self.volumes.take_resized_jobs().into_iter().for_each(|job| self.recount_footprint(job));
    }

    fn footprint_of(&self, id: JobId) -> Option<(TenantId, Footprint)> {
        let job = self.jobs.get(&id)?;
        let reserved = if job.history.end.is_none() { job.unconfirmed_bytes } else { 0 };
        // An array is charged for its tasks.
        let unless_task = |bytes| if job.submission.job.task.is_none() { bytes } else { 0 };
        let footprint = Footprint {
            stored_bytes: reserved + job.output_bytes() + self.volumes.bytes_of(id),
            voided_bytes: job.history.voided_bytes,
            job_record_bytes: unless_task(
                RECORD_BYTES
                    + job.description_bytes
                    + job.task_record_bytes()
                    + self.late_files.record_bytes(id),
            ),
            volume_record_bytes: unless_task(RECORD_BYTES * self.volumes.count_of(id)),
        };
        Some((job.submission.job.tenant, footprint))
    }

    #[cfg(test)]
    pub(super) fn assert_footprints_are_current(&self) {
        let counted = self.storage.job_footprints();
        assert_eq!(counted.len(), self.jobs.len());
        counted.iter().for_each(|(&id, &it)| assert_eq!(Some(it), self.footprint_of(id)));
    }
}
