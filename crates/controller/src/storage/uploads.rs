//! The uploads that clients have been told are stored.
//!
//! Each is in the catalog until nobody has used it for an hour. For that long it is copied to every
//! controller, and counts against its tenant's limit. One that is still arriving counts too, at the
//! size that it declared. So does one that arrived but could not be confirmed, once however often it
//! is sent, until it has been collected.
//!
//! Removing a job frees its uploads at once, but for those that a later or running job uses, or that are on their way to one.
//!
//! A job's files may take more than an hour to send. So a file that no job has named yet does not
//! age while its owner is sending another.

use super::Storage;
use crate::records::{Key, Upload, Writes};
use crate::store::Item;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::{Digest, JobId, TenantId};

const KEPT_FOR: Duration = Duration::from_secs(3600);
const AGE_EVERY: Duration = Duration::from_secs(300);
/// For so long the controllers are told to delete a freed file. One that is down collects it as garbage later.
const FREED_FOR: Duration = Duration::from_secs(120);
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
    /// The files that were freed with their jobs, and when.
    freed: BTreeMap<Digest, Duration>,
    /// Uploads age whenever the uptime passes a multiple of [`AGE_EVERY`]. This counts those.
    ageings: u64,
}

pub fn charged_bytes(file_bytes: u64) -> u64 {
    file_bytes.max(LEAST_BYTES)
}

impl Uploads {
    fn insert(&mut self, owner: Option<TenantId>, digest: Digest, upload: Upload) {
        self.kept.entry(owner).or_default().insert(digest, upload);
    }

    pub fn count_of(&self, tenant: TenantId) -> u64 {
        self.kept.get(&Some(tenant)).map_or(0, |theirs| theirs.len() as u64)
    }

    pub fn bytes_of(&self, tenant: TenantId) -> u64 {
        let kept = self.kept.get(&Some(tenant)).into_iter().flat_map(BTreeMap::values);
        let kept = kept.chain(self.unconfirmed.get(&tenant).into_iter().flat_map(BTreeMap::values));
        let arriving = self.arriving(tenant).map(|it| it.bytes);
        kept.map(|it| charged_bytes(it.bytes)).chain(arriving).fold(0, u64::saturating_add)
    }

    fn arriving(&self, tenant: TenantId) -> impl Iterator<Item = Arc<Reservation>> {
        self.arriving.get(&tenant).into_iter().flatten().filter_map(Weak::upgrade)
    }

    /// Where the tenant's reservation for this very file is in its list.
    fn find_reservation(&self, tenant: TenantId, digest: Digest, bytes: u64) -> Option<usize> {
        let is_its = |it: Arc<Reservation>| (it.digest, it.bytes) == (digest, charged_bytes(bytes));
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

/// An `owner` is a tenant, or `None` for the administrator.
impl Storage {
    pub fn inherit_upload(&mut self, owner: Option<TenantId>, digest: Digest, upload: Upload) {
        self.uploads.insert(owner, digest, upload);
    }

    pub fn resume_ageing(&mut self, uptime: Duration) {
        self.uploads.ageings = uptime.as_secs() / AGE_EVERY.as_secs();
    }

    pub fn kept_uploads(&self) -> impl Iterator<Item = Digest> {
        self.uploads.kept.values().flat_map(BTreeMap::keys).copied()
    }

    /// Whether the owner may use a file by its digest alone.
    pub fn may_name(&self, owner: Option<TenantId>, digest: Digest) -> bool {
        owner.is_none_or(|tenant| self.uploads.get(Some(tenant), digest).is_some())
    }

    /// Whether the owner has sent this file before, and is charged for it for as long as a look at it keeps it.
    pub fn claim_upload(&mut self, owner: Option<TenantId>, digest: Digest) -> bool {
        self.uploads.freed.remove(&digest);
        self.may_name(owner, digest)
            || owner.is_some_and(|tenant| self.uploads.renew_unconfirmed(tenant, digest))
    }

    /// A file has arrived, but could not be confirmed. `room` is what was reserved for it, if anything.
    pub fn leave_unconfirmed(
        &mut self,
        owner: Option<TenantId>,
        digest: Digest,
        room: Option<Arc<Reservation>>,
    ) {
        let Some(tenant) = owner.filter(|_| !self.may_name(owner, digest)) else { return };
        if !self.uploads.renew_unconfirmed(tenant, digest)
            && let Some(room) = room
        {
            let upload = Upload { bytes: room.bytes, idle: Duration::ZERO, last_job: None };
            self.uploads.unconfirmed.entry(tenant).or_default().insert(digest, upload);
            self.uploads.end_reservation(tenant, digest, room.bytes);
        }
    }

    pub fn begin_sending(&mut self, owner: Option<TenantId>) -> Sending {
        let preparation = self.uploads.preparations.entry(owner).or_default();
        preparation.has_sent = true;
        preparation.sending.clone()
    }

    /// These files have found their job.
    pub fn end_preparation(&mut self, owner: Option<TenantId>, files: &[Digest]) {
        if let Some(preparation) = self.uploads.preparations.get_mut(&owner) {
            files.iter().for_each(|digest| _ = preparation.files.remove(digest));
        }
    }

    /// The file is wanted again, so the disks are no longer told to delete it.
    pub fn cancel_deletion(&mut self, digest: Digest) {
        self.uploads.freed.remove(&digest);
    }

    /// The room that another upload of this file has. They write one draft, so they need it only once.
    pub fn reservation(
        &self,
        tenant: TenantId,
        digest: Digest,
        bytes: u64,
    ) -> Option<Arc<Reservation>> {
        self.uploads
            .arriving(tenant)
            .find(|it| (it.digest, it.bytes) == (digest, charged_bytes(bytes)))
    }

    /// Sets aside the owner's room for a file that it is about to send.
    pub fn reserve(
        &mut self,
        owner: Option<TenantId>,
        digest: Digest,
        bytes: u64,
    ) -> Arc<Reservation> {
        let reservation = Arc::new(Reservation { digest, bytes: charged_bytes(bytes) });
        if let Some(tenant) = owner {
            let arriving = self.uploads.arriving.entry(tenant).or_default();
            arriving.retain(|it| it.strong_count() > 0);
            arriving.push(Arc::downgrade(&reservation));
        }
        reservation
    }

    /// How many more bytes and records the tenant would be charged for these files, which have these sizes.
    pub fn cost_of_keeping(&self, tenant: TenantId, files: &[(Digest, u64)]) -> (u64, u64) {
        let new = files.iter().filter(|(it, _)| self.uploads.get(Some(tenant), *it).is_none());
        let new = BTreeMap::from_iter(new.copied());
        let more = new
            .iter()
            .filter(|&(&it, &bytes)| !self.uploads.has_room_for(tenant, it, bytes))
            .map(|(_, bytes)| charged_bytes(*bytes));
        (more.fold(0, u64::saturating_add), new.len() as u64)
    }

    /// Keeps a file, which a majority of the controllers hold, for another hour.
    pub fn keep_upload(
        &mut self,
        owner: Option<TenantId>,
        digest: Digest,
        bytes: u64,
        writes: &mut Writes,
    ) {
        self.lost.remove(&Item::Blob(digest));
        self.uploads.freed.remove(&digest);
        self.uploads.preparations.entry(owner).or_default().files.insert(digest);
        let before = self.uploads.get(owner, digest);
        let upload =
            Upload { bytes, idle: Duration::ZERO, last_job: before.and_then(|it| it.last_job) };
        // A new record takes over the room that it has been charged for.
        if let Some(theirs) = owner.and_then(|tenant| self.uploads.unconfirmed.get_mut(&tenant)) {
            theirs.remove(&digest);
        }
        if let Some(tenant) = owner.filter(|_| before.is_none()) {
            self.uploads.end_reservation(tenant, digest, bytes);
        }
        if before != Some(upload) {
            writes.put(Key::Upload(owner, digest), &upload);
            self.uploads.insert(owner, digest, upload);
        }
    }

    /// The job is ending, and its record will no longer name its uploads.
    pub fn note_uploads_used(
        &mut self,
        tenant: TenantId,
        job: JobId,
        files: BTreeSet<Digest>,
        writes: &mut Writes,
    ) {
        let owner = Some(tenant);
        for digest in files {
            if let Some(upload) =
                self.uploads.kept.get_mut(&owner).and_then(|it| it.get_mut(&digest))
            {
                upload.last_job = Some(job);
                writes.put(Key::Upload(owner, digest), upload);
            }
        }
    }

    pub fn uploads_last_used_by(&self, tenant: TenantId, job: JobId) -> BTreeSet<Digest> {
        let kept = self.uploads.kept.get(&Some(tenant)).into_iter().flatten();
        kept.filter(|it| it.1.last_job == Some(job)).map(|it| *it.0).collect()
    }

    /// Frees files that no job uses, but for those that are on their way to one.
    pub fn free_uploads(
        &mut self,
        now: Duration,
        tenant: TenantId,
        mut unused: BTreeSet<Digest>,
        writes: &mut Writes,
    ) {
        if let Some(preparation) = self.uploads.preparations.get(&Some(tenant)) {
            unused.retain(|it| !preparation.files.contains(it));
        }
        for digest in unused {
            self.uploads.kept.entry(Some(tenant)).or_default().remove(&digest);
            self.uploads.freed.insert(digest, now);
            writes.delete(Key::Upload(Some(tenant), digest));
        }
    }

    /// The files that the disks need not keep for the usual half hour, unless they are among the stored items.
    pub fn freed_uploads(&mut self, now: Duration) -> Vec<Digest> {
        self.uploads.freed.retain(|_, at| now < *at + FREED_FOR);
        self.uploads.freed.keys().copied().collect()
    }

    pub fn are_uploads_due_to_age(&self, uptime: Duration) -> bool {
        uptime.as_secs() / AGE_EVERY.as_secs() != self.uploads.ageings
    }

    /// For when that is due. `in_use` has the files of running jobs, each with the job's tenant.
    pub fn age_uploads(
        &mut self,
        uptime: Duration,
        in_use: &BTreeSet<(Digest, TenantId)>,
        writes: &mut Writes,
    ) {
        self.uploads.ageings += 1;
        // Or the next leader would count the same time again.
        writes.put(Key::Uptime, &uptime);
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
                    writes.delete(key);
                    preparation.files.remove(&digest);
                } else if upload.idle != before {
                    writes.put(key, upload);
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
