//! The part of its tenant's storage that a thread may use without asking. It is saved with its entry.

use super::Directory;
use crate::entry::{Entry, Files};
use serde::{Deserialize, Serialize};
use tidewater_model::ThreadKey;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StorageGrant {
    /// For all its files, whether in memory or in chunks, and for what it prints next.
    pub bytes: u64,
    /// The most that it has ever had. A crash may take it back to that time.
    pub peak_bytes: u64,
}

impl Entry {
    pub fn may_store_more(&self) -> bool {
        !self.exited && self.files != Files::Delivered
    }
}

impl Directory {
    pub fn grant_storage(&mut self, key: ThreadKey, bytes: u64) {
        let Some(entry) = self.entry(key).filter(|it| it.storage.bytes != bytes) else { return };
        let storage = StorageGrant { bytes, peak_bytes: entry.storage.peak_bytes.max(bytes) };
        self.put(key, Some(Entry { storage, ..entry.clone() }));
    }
}
