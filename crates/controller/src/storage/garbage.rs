//! The chunks of deleted files, which stay on the disks until their thread's next checkpoint, or its end.
//!
//! A *sweep* asks all of a tenant's threads that have chunks for a checkpoint. A thread that is delivering its
//! files needs none, since only the chunks that it names count. Nor does one that has ended, but only so much garbage
//! is excused, so a sweep waits until that one's is freed.

use super::Storage;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{TenantId, ThreadKey};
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

impl Storage {
    /// The thread delivers more of its files, and these chunks are among them.
    pub fn note_delivery(&mut self, writer: Writer, chunks: Vec<Range<u64>>) {
        let runs = chunks.into_iter().filter(|run| !run.is_empty()).map(|run| (run, ()));
        self.garbage.named.entry(writer).or_default().extend(runs);
    }

    /// The thread has ended, so all that it has not named is garbage, which no sweep so far may have allowed for.
    pub fn note_end(&mut self, now: Duration, tenant: TenantId, writer: Writer) {
        self.note_delivery(writer, Vec::new());
        self.outdate_sweep(now, tenant);
        if let Some(sweep) = self.garbage.sweeps.get_mut(&tenant) {
            sweep.awaited.insert(writer);
        }
    }

    /// The thread has written more, so it is not delivering after all.
    pub fn note_write(&mut self, writer: Writer) {
        self.garbage.named.remove(&writer);
    }

    /// Each thread that is delivering, with the chunks that it has named so far.
    pub fn deliveries(&self) -> impl Iterator<Item = (&Writer, &Runs<()>)> {
        self.garbage.named.iter()
    }

    /// Whether a refusal of room must wait for a sweep. If the tenant has none, one begins for its `writers`.
    pub fn awaits_sweep(
        &mut self,
        now: Duration,
        tenant: TenantId,
        writers: impl Iterator<Item = Writer>,
        new_number: impl FnOnce() -> u64,
    ) -> bool {
        if let Some(sweep) = self.garbage.sweeps.get(&tenant) {
            return now < sweep.ends_at;
        }
        let awaited = BTreeSet::from_iter(writers);
        if awaited.is_empty() {
            return false;
        }
        let (number, ends_at) = (new_number(), now + LONGEST_SWEEP);
        self.garbage.sweeps.insert(tenant, Sweep { number, awaited, ask_at: now, ends_at });
        true
    }

    pub fn note_swept(&mut self, tenant: TenantId, writer: Writer, number: u64) {
        if let Some(sweep) = self.garbage.sweeps.get_mut(&tenant).filter(|it| it.number == number) {
            sweep.awaited.remove(&writer);
        }
    }

    /// The tenant has stored more chunks, which may be garbage by its next refusal.
    pub fn outdate_sweep(&mut self, now: Duration, tenant: TenantId) {
        self.garbage.sweeps.retain(|of, sweep| *of != tenant || now < sweep.ends_at);
    }

    /// Those who are awaited by a sweep that is due to ask again.
    pub fn writers_to_ask(&self, now: Duration) -> impl Iterator<Item = Writer> {
        let due = self.garbage.sweeps.values().filter(move |it| now >= it.ask_at);
        due.flat_map(|it| &it.awaited).copied()
    }

    /// Ends the sweeps that wait for nobody. Returns the threads to ask for the rest, each with its sweep's number.
    pub fn continue_sweeps(
        &mut self,
        now: Duration,
        may_have_garbage: impl Fn(Writer) -> bool,
        has_ended: impl Fn(Writer) -> bool,
        can_checkpoint: impl Fn(Writer) -> bool,
    ) -> Vec<(ThreadKey, u64)> {
        let (Garbage { named, sweeps }, mut due) = (&mut self.garbage, Vec::new());
        named.retain(|writer, _| may_have_garbage(*writer));
        sweeps.retain(|_, sweep| now < sweep.ends_at + FRESH_FOR);
        for sweep in sweeps.values_mut().filter(|it| now < it.ends_at) {
            sweep.awaited.retain(|&writer| {
                may_have_garbage(writer)
                    && (has_ended(writer) || !named.contains_key(&writer) && can_checkpoint(writer))
            });
            if sweep.awaited.is_empty() {
                sweep.ends_at = now;
            } else if now >= sweep.ask_at {
                sweep.ask_at = now + ASK_EVERY;
                due.extend(sweep.awaited.iter().map(|writer| (writer.key, sweep.number)));
            }
        }
        due
    }
}
