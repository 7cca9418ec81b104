//! The storage that is kept for what threads have yet to deliver from their memory.
//!
//! It is not saved. A new leader learns of a thread's when that next asks for room.

use super::State;
use std::collections::BTreeMap;
use tidewater_protocol::chunks::Writer;

pub(super) type Reservations = BTreeMap<Writer, Reservation>;

/// Two counts of the same bytes: as the thread last asked, and as it said with its last chunks.
#[derive(Default)]
pub(super) struct Reservation {
    pub for_results: u64,
    pub for_chunks: u64,
}

impl Reservation {
    pub fn bytes(&self) -> u64 {
        self.for_results.max(self.for_chunks)
    }

    /// So many have been delivered, and now count as stored.
    pub fn spend(&mut self, bytes: u64) {
        self.for_results = self.for_results.saturating_sub(bytes);
        self.for_chunks = self.for_chunks.saturating_sub(bytes);
    }
}

impl State {
    pub(super) fn reservation(&mut self, writer: Writer) -> &mut Reservation {
        self.garbage.reservations.entry(writer).or_default()
    }

    /// By the other threads of its tenant.
    pub(super) fn reserved_by_others(&mut self, writer: Writer) -> u64 {
        let holds_files = |key| self.directory.entry(key).is_some_and(|it| it.holds_files());
        self.garbage.reservations.retain(|it, _| holds_files(it.key));
        let tenant = self.tenant_of(writer.job);
        let others = self
            .garbage
            .reservations
            .iter()
            .filter(|(it, _)| **it != writer && self.tenant_of(it.job) == tenant);
        others.map(|(_, it)| it.bytes()).fold(0, u64::saturating_add)
    }
}
