//! The storage that is kept for what threads have yet to deliver from their memory. It is saved with their entries.

use super::Directory;
use crate::entry::Entry;
use serde::{Deserialize, Serialize};
use tidewater_model::{JobId, ThreadKey};

/// Two counts of the same bytes: as the thread last asked, and as it said with its last chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReservedStorage {
    pub for_results: u64,
    pub for_chunks: u64,
}

impl ReservedStorage {
    #[must_use]
    pub fn map(self, change: impl Fn(u64) -> u64) -> Self {
        Self { for_results: change(self.for_results), for_chunks: change(self.for_chunks) }
    }
}

impl Entry {
    pub fn reserved_storage_bytes(&self) -> u64 {
        let ReservedStorage { for_results, for_chunks } = self.reserved_storage;
        if self.holds_files() { for_results.max(for_chunks) } else { 0 }
    }
}

impl Directory {
    /// What the threads of these jobs have, but for one of them.
    pub fn storage_reserved_beside(&self, key: ThreadKey, counts: impl Fn(JobId) -> bool) -> u64 {
        let jobs =
            self.jobs.iter().filter(|(job, it)| it.reserved_storage_bytes > 0 && counts(**job));
        let all: u128 = jobs.map(|(_, it)| it.reserved_storage_bytes).sum();
        let own = self.entry(key).map_or(0, Entry::reserved_storage_bytes);
        all.saturating_sub(own.into()).try_into().unwrap_or(u64::MAX)
    }

    pub fn reserve_storage(
        &mut self,
        key: ThreadKey,
        change: impl FnOnce(ReservedStorage) -> ReservedStorage,
    ) {
        let Some(entry) = self.entry(key) else { return };
        let reserved_storage = change(entry.reserved_storage);
        if reserved_storage != entry.reserved_storage {
            self.put(key, Some(Entry { reserved_storage, ..entry.clone() }));
        }
    }
}
