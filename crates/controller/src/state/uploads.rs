//! The uploads that clients have been told are stored.
//!
//! Each is in the catalog until nobody has used it for an hour. For that long it is copied to every
//! controller, and counts against its tenant's limit. One that is still arriving counts too, at the
//! size that it declared. So does one that arrived but could not be confirmed, once however often it
//! is sent, until it has been collected.
//!
//! A job's files may take more than an hour to send. So a file that no job has named yet does not
//! age while its owner is sending another.

use super::{Scope, State};
use crate::error::{Error, Result};
use crate::records::{Key, Upload};
use crate::store::Item;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::{Digest, TenantId};

const KEPT_FOR: Duration = Duration::from_secs(3600);
const AGE_EVERY: Duration = Duration::from_secs(300);
/// What even an empty file costs.
const LEAST_BYTES: u64 = 4096;

/// Room on the disks for a file that is arriving. It is free again once this is dropped.
pub struct Reservation {
    digest: Digest,
    bytes: u64,
}

/// Held for as long as a file is being sent.
pub type Sending = Arc<()>;

/// What one owner has stored for jobs that it has yet to submit. It is not saved: under a new leader
/// those files age as usual, and at worst are sent again.
#[derive(Default)]
struct Preparation {
    files: BTreeSet<Digest>,
    sending: Sending,
    /// Since uploads were last aged.
    has_sent: bool,
}

#[derive(Default)]
pub(super) struct Uploads {
    /// By tenant. The administrator's are under `None`.
    kept: BTreeMap<Option<TenantId>, BTreeMap<Digest, Upload>>,
    arriving: BTreeMap<TenantId, Vec<Weak<Reservation>>>,
    /// Files that are on this controller's disk, and that no client has been told are stored.
    unconfirmed: BTreeMap<TenantId, BTreeMap<Digest, Upload>>,
    preparations: BTreeMap<Option<TenantId>, Preparation>,
    /// Uploads age whenever the uptime passes a multiple of [`AGE_EVERY`]. This counts those.
    ageings: u64,
}

impl Uploads {
    pub fn resume_ageing(&mut self, uptime: Duration) {
        self.ageings = uptime.as_secs() / AGE_EVERY.as_secs();
    }

    pub fn insert(&mut self, owner: Option<TenantId>, digest: Digest, upload: Upload) {
        self.kept.entry(owner).or_default().insert(digest, upload);
    }

    pub fn digests(&self) -> impl Iterator<Item = Digest> {
        self.kept.values().flat_map(BTreeMap::keys).copied()
    }

    pub fn count_of(&self, tenant: TenantId) -> u64 {
        self.kept.get(&Some(tenant)).map_or(0, |theirs| theirs.len() as u64)
    }

    pub fn bytes_of(&self, tenant: TenantId) -> u64 {
        let kept = self.kept.get(&Some(tenant)).into_iter().flat_map(BTreeMap::values);
        let kept = kept.chain(self.unconfirmed.get(&tenant).into_iter().flat_map(BTreeMap::values));
        let arriving = self.arriving(tenant).map(|it| it.bytes);
        kept.map(|it| it.bytes.max(LEAST_BYTES)).chain(arriving).fold(0, u64::saturating_add)
    }

    fn arriving(&self, tenant: TenantId) -> impl Iterator<Item = Arc<Reservation>> {
        self.arriving.get(&tenant).into_iter().flatten().filter_map(Weak::upgrade)
    }

    /// Where the tenant's reservation for this very file is in its list.
    fn find_reservation(&self, tenant: TenantId, digest: Digest, bytes: u64) -> Option<usize> {
        let is_its =
            |it: Arc<Reservation>| (it.digest, it.bytes) == (digest, bytes.max(LEAST_BYTES));
        self.arriving.get(&tenant)?.iter().position(|it| it.upgrade().is_some_and(is_its))
    }

    /// The file is charged in another way now, though slower uploads of it may still hold the reservation.
    fn end_reservation(&mut self, tenant: TenantId, digest: Digest, bytes: u64) {
        if let Some(index) = self.find_reservation(tenant, digest, bytes) {
            self.arriving.entry(tenant).or_default().swap_remove(index);
        }
    }

    /// Whether the tenant is charged for this very file, although it is not kept yet.
    fn has_room_for(&self, tenant: TenantId, digest: Digest, bytes: u64) -> bool {
        let unconfirmed = self.unconfirmed.get(&tenant).and_then(|theirs| theirs.get(&digest));
        unconfirmed.is_some_and(|it| it.bytes >= bytes)
            || self.find_reservation(tenant, digest, bytes).is_some()
    }

    /// Starts the hour of an unconfirmed file afresh. Returns whether there is one.
    fn renew_unconfirmed(&mut self, tenant: TenantId, digest: Digest) -> bool {
        let upload = self.unconfirmed.get_mut(&tenant).and_then(|theirs| theirs.get_mut(&digest));
        upload.map(|upload| upload.idle = Duration::ZERO).is_some()
    }

    fn get(&self, owner: Option<TenantId>, digest: Digest) -> Option<Upload> {
        self.kept.get(&owner)?.get(&digest).copied()
    }
}

impl State {
    /// Whether the caller may use a file by its digest alone.
    pub fn may_name(&self, scope: Scope, digest: Digest) -> bool {
        scope.tenant().is_none_or(|tenant| self.uploads.get(Some(tenant), digest).is_some())
    }

    /// Whether the caller has sent this file before, and is charged for it for as long as a look at it keeps it.
    pub fn claim_upload(&mut self, scope: Scope, digest: Digest) -> bool {
        self.may_name(scope, digest)
            || scope.tenant().is_some_and(|tenant| self.uploads.renew_unconfirmed(tenant, digest))
    }

    /// A file has arrived, but could not be confirmed. `room` is what was reserved for it, if anything.
    pub fn leave_unconfirmed(
        &mut self,
        scope: Scope,
        digest: Digest,
        room: Option<Arc<Reservation>>,
    ) {
        let Some(tenant) = scope.tenant().filter(|_| !self.may_name(scope, digest)) else { return };
        if !self.uploads.renew_unconfirmed(tenant, digest)
            && let Some(room) = room
        {
            let upload = Upload { bytes: room.bytes, idle: Duration::ZERO };
            self.uploads.unconfirmed.entry(tenant).or_default().insert(digest, upload);
            self.uploads.end_reservation(tenant, digest, room.bytes);
        }
    }

    pub fn begin_sending(&mut self, scope: Scope) -> Sending {
        let preparation = self.uploads.preparations.entry(scope.tenant()).or_default();
        preparation.has_sent = true;
        preparation.sending.clone()
    }

    /// These files have found their job.
    pub fn end_preparation(&mut self, owner: Option<TenantId>, files: &[Digest]) {
        if let Some(preparation) = self.uploads.preparations.get_mut(&owner) {
            files.iter().for_each(|digest| _ = preparation.files.remove(digest));
        }
    }

    /// Sets aside the caller's room for a file that it is about to send.
    pub fn reserve_upload(
        &mut self,
        scope: Scope,
        digest: Digest,
        declared_bytes: Option<u64>,
    ) -> Result<Arc<Reservation>> {
        let bytes = declared_bytes.unwrap_or(0).max(LEAST_BYTES);
        let reservation = Arc::new(Reservation { digest, bytes });
        let Some(tenant) = scope.tenant() else { return Ok(reservation) };
        if declared_bytes.is_none() && self.storage_limit(tenant).is_some() {
            return Err(Error::Invalid("an upload needs a Content-Length".into()));
        }
        // Uploads of the same file write one draft, so they need the room only once.
        let is_same = |it: &Arc<Reservation>| (it.digest, it.bytes) == (digest, bytes);
        if let Some(shared) = self.uploads.arriving(tenant).find(is_same) {
            return Ok(shared);
        }
        self.check_storage(tenant, bytes)?;
        self.check_records(tenant, 1, 0)?;
        let arriving = self.uploads.arriving.entry(tenant).or_default();
        arriving.retain(|it| it.strong_count() > 0);
        arriving.push(Arc::downgrade(&reservation));
        Ok(reservation)
    }

    /// Checks that the caller has room to keep these files, which have these sizes.
    pub fn check_uploads(&self, scope: Scope, files: &[(Digest, u64)]) -> Result<()> {
        let Some(tenant) = scope.tenant() else { return Ok(()) };
        let new = files.iter().filter(|(it, _)| self.uploads.get(Some(tenant), *it).is_none());
        let new = BTreeMap::from_iter(new.copied());
        let more = new
            .iter()
            .filter(|&(&it, &bytes)| !self.uploads.has_room_for(tenant, it, bytes))
            .map(|(_, bytes)| LEAST_BYTES.max(*bytes));
        self.check_storage(tenant, more.fold(0, u64::saturating_add))?;
        self.check_records(tenant, new.len() as u64, 0)
    }

    /// Keeps a file, which a majority of the controllers hold, for another hour.
    pub fn keep_upload(&mut self, owner: Option<TenantId>, digest: Digest, bytes: u64) {
        let upload = Upload { bytes, idle: Duration::ZERO };
        self.lost.remove(&Item::Blob(digest));
        self.uploads.preparations.entry(owner).or_default().files.insert(digest);
        let before = self.uploads.get(owner, digest);
        // A new record takes over the room that it has been charged for.
        if let Some(theirs) = owner.and_then(|tenant| self.uploads.unconfirmed.get_mut(&tenant)) {
            theirs.remove(&digest);
        }
        if let Some(tenant) = owner.filter(|_| before.is_none()) {
            self.uploads.end_reservation(tenant, digest, bytes);
        }
        if before != Some(upload) {
            self.writes.put(Key::Upload(owner, digest), &upload);
            self.uploads.insert(owner, digest, upload);
        }
    }

    pub(super) fn age_uploads(&mut self) {
        if self.uptime.as_secs() / AGE_EVERY.as_secs() == self.uploads.ageings {
            return;
        }
        self.uploads.ageings += 1;
        // Or the next leader would count the same time again.
        self.writes.put(Key::Uptime, &self.uptime);
        let in_use = BTreeSet::from_iter(self.blobs_in_use());
        for (&owner, uploads) in &mut self.uploads.kept {
            let preparation = self.uploads.preparations.entry(owner).or_default();
            let is_sending = std::mem::take(&mut preparation.has_sent)
                || Arc::strong_count(&preparation.sending) > 1;
            uploads.retain(|&digest, upload| {
                if is_sending && preparation.files.contains(&digest) {
                    return true;
                }
                let is_used = owner.is_some_and(|tenant| in_use.contains(&(digest, tenant)));
                let (key, before) = (Key::Upload(owner, digest), upload.idle);
                upload.idle = if is_used { Duration::ZERO } else { before + AGE_EVERY };
                if upload.idle > KEPT_FOR {
                    self.writes.delete(key);
                    preparation.files.remove(&digest);
                } else if upload.idle != before {
                    self.writes.put(key, upload);
                }
                upload.idle <= KEPT_FOR
            });
        }
        self.uploads.kept.retain(|_, uploads| !uploads.is_empty());
        self.uploads.unconfirmed.retain(|_, uploads| {
            uploads.values_mut().for_each(|upload| upload.idle += AGE_EVERY);
            uploads.retain(|_, upload| upload.idle <= KEPT_FOR);
            !uploads.is_empty()
        });
    }
}
