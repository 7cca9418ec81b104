//! The uploads that clients have been told are stored.
//!
//! Each is in the catalog until nobody has used it for an hour. For that long it is copied to every
//! controller, and counts against its tenant's limit.

use super::{Scope, State};
use crate::records::{Key, Upload};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{Digest, TenantId};

const KEPT_FOR: Duration = Duration::from_secs(3600);
const AGE_EVERY: Duration = Duration::from_secs(300);

pub(super) struct Uploads {
    /// By tenant. The administrator's are under `None`.
    kept: BTreeMap<Option<TenantId>, BTreeMap<Digest, Upload>>,
    next_ageing: Duration,
}

impl Uploads {
    pub fn new(now: Duration) -> Self {
        Self { kept: BTreeMap::new(), next_ageing: now + AGE_EVERY }
    }

    pub fn insert(&mut self, owner: Option<TenantId>, digest: Digest, upload: Upload) {
        self.kept.entry(owner).or_default().insert(digest, upload);
    }

    pub fn digests(&self) -> impl Iterator<Item = Digest> {
        self.kept.values().flat_map(BTreeMap::keys).copied()
    }

    pub fn of(&self, tenant: TenantId) -> impl Iterator<Item = (Digest, u64)> {
        let theirs = self.kept.get(&Some(tenant)).into_iter().flatten();
        theirs.map(|(digest, upload)| (*digest, upload.bytes))
    }

    pub fn get(&self, owner: Option<TenantId>, digest: Digest) -> Option<Upload> {
        self.kept.get(&owner)?.get(&digest).copied()
    }
}

impl State {
    /// Keeps a file, which a majority of the controllers hold, for another hour.
    pub fn keep_upload(&mut self, scope: Scope, digest: Digest, bytes: u64) {
        let (owner, upload) = (scope.tenant(), Upload { bytes, idle: Duration::ZERO });
        self.lost.remove(&crate::store::Item::Blob(digest));
        if self.uploads.get(owner, digest) != Some(upload) {
            self.writes.put(Key::Upload(owner, digest), &upload);
            self.uploads.insert(owner, digest, upload);
        }
    }

    pub(super) fn age_uploads(&mut self) {
        if self.now < self.uploads.next_ageing {
            return;
        }
        self.uploads.next_ageing = self.now + AGE_EVERY;
        let in_use = BTreeSet::from_iter(self.blobs_in_use());
        for (&owner, uploads) in &mut self.uploads.kept {
            uploads.retain(|&digest, upload| {
                let is_used = match owner {
                    Some(tenant) => in_use.contains(&(digest, tenant)),
                    None => in_use
                        .range((digest, TenantId(0))..)
                        .next()
                        .is_some_and(|it| it.0 == digest),
                };
                let (key, before) = (Key::Upload(owner, digest), upload.idle);
                upload.idle = if is_used { Duration::ZERO } else { before + AGE_EVERY };
                if upload.idle > KEPT_FOR {
                    self.writes.delete(key);
                } else if upload.idle != before {
                    self.writes.put(key, upload);
                }
                upload.idle <= KEPT_FOR
            });
        }
        self.uploads.kept.retain(|_, uploads| !uploads.is_empty());
    }
}
