//! Keeps the drafts of uploads that come in parts, and knows in which stored files their chunks are to be found.
//!
//! Invariant: all of this only spares bytes from being sent. A stored file is always whole and checked against its own
//! digest, so deleting one harms no other, and a new leader may begin with nothing.

use crate::store::{DraftKey, KeptDraft};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;
use tidewater_model::{Digest, TenantId};

/// A client that has lost its connection keeps trying for no longer.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// Of one owner. The one that has been idle longest makes way.
const MOST_DRAFTS: usize = 32;
/// Of one owner, which is 1 TiB. Those that are known are then forgotten.
const MOST_CHUNKS: usize = 1 << 18;

#[derive(Default)]
pub struct PartialUploads {
    drafts: BTreeMap<DraftKey, Partial>,
    /// By owner, so that nobody learns what another has stored.
    chunks: HashMap<Option<TenantId>, HashMap<Digest, Place>>,
}

struct Partial {
    draft: KeptDraft,
    used_at: Duration,
    /// By number, as its client says.
    chunks: BTreeMap<u64, Digest>,
}

/// A stored file, and a chunk's number in it.
pub type Place = (Digest, u64);

impl PartialUploads {
    /// Keeps the draft for a while, with the hashes of some more of its chunks.
    pub fn keep(
        &mut self,
        key: DraftKey,
        draft: KeptDraft,
        chunks: impl Iterator<Item = (u64, Digest)>,
        now: Duration,
    ) {
        let mut known = self.drafts.remove(&key).map(|it| it.chunks).unwrap_or_default();
        known.extend(chunks.take(MOST_CHUNKS.saturating_sub(known.len())));
        let theirs = Vec::from_iter(self.drafts.iter().filter(|(it, _)| it.owner == key.owner));
        let oldest = theirs.iter().min_by_key(|(_, it)| it.used_at).map(|(key, _)| **key);
        if let Some(oldest) = oldest.filter(|_| theirs.len() >= MOST_DRAFTS) {
            self.drafts.remove(&oldest);
        }
        self.drafts.insert(key, Partial { draft, used_at: now, chunks: known });
    }

    /// The digests and sizes of the owner's other drafts.
    pub fn beside(&self, key: DraftKey) -> Vec<(Digest, u64)> {
        let others = self.drafts.keys().filter(|it| it.owner == key.owner && **it != key);
        others.filter_map(|it| Some((it.digest, it.declared_bytes?))).collect()
    }

    pub fn drop_beside(&mut self, key: DraftKey) {
        self.drafts.retain(|it, _| it.owner != key.owner || *it == key);
    }

    /// The file has been stored, or has failed its check.
    pub fn finish(&mut self, key: DraftKey) {
        let Some(Partial { chunks, .. }) = self.drafts.remove(&key) else { return };
        let known = self.chunks.entry(key.owner).or_default();
        if known.len() + chunks.len() > MOST_CHUNKS {
            known.clear();
        }
        known.extend(chunks.into_iter().map(|(nth, chunk)| (chunk, (key.digest, nth))));
    }

    /// Where the chunk was last seen. That file may have gone since.
    pub fn find(&self, owner: Option<TenantId>, chunk: Digest) -> Option<Place> {
        self.chunks.get(&owner)?.get(&chunk).copied()
    }

    pub fn expire(&mut self, now: Duration) {
        self.drafts.values_mut().filter(|it| it.draft.is_in_use()).for_each(|it| it.used_at = now);
        self.drafts.retain(|_, it| now < it.used_at + KEPT_FOR);
    }
}
