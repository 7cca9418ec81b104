//! Keeps the chunks of deleted files from failing a job.
//!
//! They stay on the disks until their thread's next checkpoint, or its end. So before a job is refused room, all
//! its tenant's threads that have chunks are asked for a checkpoint: a *sweep*. A thread that is delivering its
//! files needs none, since only the chunks that it names count.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{JobRef, TenantId, ThreadKey};
use tidewater_protocol::chunks::{Runs, Writer};

/// A sweep's result stands for so long, in which those who waited for it ask again.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// A thread's checkpoint may itself wait for the output that waits for the sweep.
const LONGEST_SWEEP: Duration = Duration::from_secs(30);
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Garbage {
    /// The chunks that each delivery has named so far.
    named: BTreeMap<Writer, Runs<()>>,
    sweeps: BTreeMap<TenantId, Sweep>,
}

struct Sweep {
    number: u64,
    awaited: BTreeSet<Writer>,
    ask_at: Duration,
    ends_at: Duration,
}

impl Garbage {
    /// The thread has written more, so it is not delivering after all.
    pub fn note_write(&mut self, writer: Writer) {
        self.named.remove(&writer);
    }

    pub fn note_swept(&mut self, tenant: TenantId, writer: Writer, number: u64) {
        if let Some(sweep) = self.sweeps.get_mut(&tenant).filter(|it| it.number == number) {
            sweep.awaited.remove(&writer);
        }
    }
}

impl State {
    /// The thread delivers so many more bytes of its files, and these chunks are among them.
    pub fn note_delivery(&mut self, key: ThreadKey, bytes: u64, chunks: Vec<Range<u64>>) {
        let Some(JobRef { job, task }) = self.reference(key.job) else { return };
        let writer = Writer { job, task, key };
        self.reserve_storage(writer, |it| it.map(|kept| kept.saturating_sub(bytes)));
        if self.volumes.may_have_garbage(writer) {
            let runs = chunks.into_iter().filter(|run| !run.is_empty()).map(|run| (run, ()));
            self.garbage.named.entry(writer).or_default().extend(runs);
        }
    }

    pub(super) fn undelivered_bytes(&self, tenant: TenantId) -> u64 {
        let is_theirs =
            |job| self.jobs.get(job).is_some_and(|it| it.submission.job.tenant == tenant);
        let theirs = self.garbage.named.iter().filter(|(writer, _)| is_theirs(&writer.job));
        theirs.map(|(writer, named)| self.volumes.bytes_outside(*writer, named)).sum()
    }

    /// Whether a refusal of room must wait for a sweep. Begins one if need be.
    pub(super) fn awaits_garbage(&mut self, tenant: TenantId) -> bool {
        if !self.garbage.sweeps.contains_key(&tenant) {
            let theirs = self.jobs.iter().filter(|(_, it)| it.submission.job.tenant == tenant);
            let volumes = theirs.flat_map(|(id, _)| self.volumes.of_job(*id));
            let awaited =
                BTreeSet::from_iter(volumes.filter(|it| !it.is_final).map(|it| it.writer));
            if awaited.is_empty() {
                return false;
            }
            let (number, ask_at, ends_at) = (rand::random(), self.now, self.now + LONGEST_SWEEP);
            self.garbage.sweeps.insert(tenant, Sweep { number, awaited, ask_at, ends_at });
        }
        self.now < self.garbage.sweeps[&tenant].ends_at
    }

    /// The tenant has stored more chunks, which may be garbage by its next refusal.
    pub(super) fn outdate_sweep(&mut self, tenant: TenantId) {
        self.garbage.sweeps.retain(|of, sweep| *of != tenant || self.now < sweep.ends_at);
    }

    /// Ends the sweeps that wait for nobody. Returns whom to ask for the rest: each owner's address, the
    /// thread, and the sweep's number.
    pub(super) fn continue_sweeps(&mut self) -> Vec<(String, ThreadKey, u64)> {
        let to_ask = self.garbage.sweeps.values().filter(|it| self.now >= it.ask_at);
        let awaited = to_ask.flat_map(|it| &it.awaited).copied();
        let stuck = BTreeSet::from_iter(awaited.filter(|it| self.cut_lacks_room(it.key)));
        let (Garbage { named, sweeps, .. }, mut due) = (&mut self.garbage, Vec::new());
        named.retain(|writer, _| self.volumes.may_have_garbage(*writer));
        sweeps.retain(|_, sweep| self.now < sweep.ends_at + FRESH_FOR);
        for sweep in sweeps.values_mut().filter(|it| self.now < it.ends_at) {
            sweep.awaited.retain(|writer| {
                let is_idle = self.directory.entry(writer.key).is_some_and(|it| it.owner.is_none());
                self.volumes.may_have_garbage(*writer)
                    && !named.contains_key(writer)
                    && !is_idle
                    && !stuck.contains(writer)
            });
            if sweep.awaited.is_empty() {
                sweep.ends_at = self.now;
            } else if self.now >= sweep.ask_at {
                sweep.ask_at = self.now + ASK_EVERY;
                due.extend(sweep.awaited.iter().map(|writer| (writer.key, sweep.number)));
            }
        }
        let address = |(key, number)| {
            Some((self.contact_of(self.directory.entry(key)?.living_on()?)?, key, number))
        };
        due.into_iter().filter_map(address).collect()
    }
}
