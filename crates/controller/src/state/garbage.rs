//! Keeps the chunks of deleted files from failing a job: before one is refused room, its tenant's threads are
//! asked to release them.

use super::State;
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_model::{JobRef, TenantId, ThreadKey};
use tidewater_protocol::chunks::Writer;

impl State {
    /// The thread delivers more of its files, and these chunks are among them.
    pub fn note_delivery(&mut self, key: ThreadKey, chunks: Vec<Range<u64>>) {
        let Some(JobRef { job, task }) = self.reference(key.job) else { return };
        let writer = Writer { job, task, key };
        if self.volumes.may_have_garbage(writer) {
            self.storage.note_delivery(writer, chunks);
        }
    }

    /// Its dead chunks stop counting at once, though they are freed only when its files have been listed.
    pub(super) fn note_ended_writer(&mut self, key: ThreadKey) {
        let Some(JobRef { job, task }) = self.reference(key.job) else { return };
        let writer = Writer { job, task, key };
        if self.volumes.may_have_garbage(writer) {
            self.storage.note_end(self.now, self.tenant_of(job), writer);
        }
    }

    pub(super) fn undelivered_bytes(&self, tenant: TenantId) -> u64 {
        let is_theirs =
            |job| self.jobs.get(job).is_some_and(|it| it.submission.job.tenant == tenant);
        let theirs = self.storage.deliveries().filter(|(writer, _)| is_theirs(&writer.job));
        theirs.map(|(writer, named)| self.volumes.bytes_outside(*writer, named)).sum()
    }

    /// Whether a refusal of room must wait for a sweep. Begins one if need be.
    pub(super) fn awaits_garbage(&mut self, tenant: TenantId) -> bool {
        let theirs = self.jobs.iter().filter(|(_, it)| it.submission.job.tenant == tenant);
        let volumes = theirs.flat_map(|(id, _)| self.volumes.of_job(*id));
        let writers = volumes.filter(|it| !it.is_final).map(|it| it.writer);
        self.storage.awaits_sweep(self.now, tenant, writers, rand::random)
    }

    /// Ends the sweeps that wait for nobody. Returns whom to ask for the rest: each owner's address, the
    /// thread, and the sweep's number.
    pub(super) fn continue_sweeps(&mut self) -> Vec<(String, ThreadKey, u64)> {
        let to_ask = self.storage.writers_to_ask(self.now);
        let stuck = BTreeSet::from_iter(to_ask.filter(|it| self.cut_lacks_room(it.key)));
        let can_checkpoint = |writer: Writer| {
            let is_idle = self.directory.entry(writer.key).is_some_and(|it| it.owner.is_none());
            !is_idle && !stuck.contains(&writer)
        };
        let may_have_garbage = |writer| self.volumes.may_have_garbage(writer);
        let has_ended = |it: Writer| self.directory.entry(it.key).is_none_or(|it| it.exited);
        let due =
            self.storage.continue_sweeps(self.now, may_have_garbage, has_ended, can_checkpoint);
        let address = |(key, number)| {
            Some((self.contact_of(self.directory.entry(key)?.living_on()?)?, key, number))
        };
        due.into_iter().filter_map(address).collect()
    }
}
