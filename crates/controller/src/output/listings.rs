//! The listings of jobs' files that a leader remembers, so that fetching each file needs no scan.
//!
//! Invariant: a listing is dropped only if nobody holds it, and never for another tenant's sake.

use super::Files;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{JobId, TenantId};
use tokio::sync::Mutex;

/// A tenant keeps so many whatever their size, and more while they all fit in [`TENANT_BYTES`].
const ALWAYS_KEPT: usize = 16;
const TENANT_BYTES: usize = 64 << 20;
/// Each counts for at least this, which bounds their number.
const LEAST_BYTES: usize = 64 << 10;
const LONGEST_IDLE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Listings(BTreeMap<TenantId, BTreeMap<JobId, Listing>>);

#[derive(Default)]
struct Listing {
    files: Arc<Mutex<Files>>,
    used_at: Duration,
}

impl Listing {
    /// `None` while somebody holds it.
    fn spare_bytes(&mut self) -> Option<usize> {
        Some(Arc::get_mut(&mut self.files)?.get_mut().memory_bytes.max(LEAST_BYTES))
    }
}

impl Listings {
    pub fn get(&mut self, tenant: TenantId, job: JobId, now: Duration) -> Arc<Mutex<Files>> {
        let theirs = self.0.entry(tenant).or_default();
        if !theirs.contains_key(&job) {
            let spare =
                theirs.iter_mut().filter_map(|(&id, it)| Some((it.used_at, id, it.spare_bytes()?)));
            let (mut spare, mut total_bytes) = (Vec::from_iter(spare), 0);
            spare.sort_unstable();
            for (nth, (_, id, bytes)) in spare.into_iter().rev().enumerate() {
                total_bytes += bytes;
                if nth >= ALWAYS_KEPT && total_bytes > TENANT_BYTES {
                    theirs.remove(&id);
                }
            }
        }
        let listing = theirs.entry(job).or_default();
        listing.used_at = now;
        listing.files.clone()
    }

    pub fn drop_idle(&mut self, now: Duration, is_running: impl Fn(JobId) -> bool) {
        self.0.retain(|_, theirs| {
            theirs.retain(|&job, it| {
                if it.spare_bytes().is_none() {
                    it.used_at = now;
                }
                now < it.used_at + LONGEST_IDLE || is_running(job)
            });
            !theirs.is_empty()
        });
    }
}
