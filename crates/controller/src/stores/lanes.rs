//! What all of one tenant's work in one store shares, so that a store in trouble holds up no other.

use super::mounts::Survey;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_model::objects::{Access, AllowedStore, Url};
use tokio::sync::Semaphore;

const CALLS_AT_ONCE: usize = 64;
const LISTINGS_AT_ONCE: usize = 4;
pub const PARTS_AT_ONCE: usize = 64;
/// A part counts once for each of these that it has begun.
pub const TURN_BYTES: u64 = 2 << 20;
/// What parts that wait to be tried again may keep in the leader's memory.
const WAITING_BYTES: usize = 64 << 20;
/// A node whose call has failed is asked last for this long.
const SUSPECTED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Lanes(Mutex<HashMap<(TenantId, String), Arc<Lane>>>);

pub struct Lane {
    pub calls: Semaphore,
    pub listings: Semaphore,
    pub parts: Semaphore,
    pub waiting_bytes: Semaphore,
    /// The last one, and when it was made.
    pub survey: tokio::sync::Mutex<Option<(Instant, Arc<Survey>)>>,
    failures: Mutex<HashMap<String, Instant>>,
}

impl Lanes {
    pub fn of(&self, tenant: TenantId, access: &Access, url: &Url) -> Arc<Lane> {
        let (mut lanes, key) = (self.0.lock(), (tenant, store_of(access, url)));
        if !lanes.contains_key(&key) {
            lanes.retain(|_, lane| Arc::strong_count(lane) > 1 || !lane.suspects().is_empty());
        }
        let new = || Lane {
            calls: Semaphore::new(CALLS_AT_ONCE),
            listings: Semaphore::new(LISTINGS_AT_ONCE),
            parts: Semaphore::new(PARTS_AT_ONCE),
            waiting_bytes: Semaphore::new(WAITING_BYTES),
            survey: Default::default(),
            failures: Default::default(),
        };
        lanes.entry(key).or_insert_with(|| new().into()).clone()
    }
}

impl Lane {
    pub fn suspect(&self, node: &str) {
        self.failures.lock().insert(node.into(), Instant::now());
    }

    /// With when each last failed.
    pub fn suspects(&self) -> HashMap<String, Instant> {
        let mut failures = self.failures.lock();
        failures.retain(|_, at| at.elapsed() < SUSPECTED_FOR);
        failures.clone()
    }
}

/// The bucket, or the innermost of the allowed folders.
fn store_of(access: &Access, url: &Url) -> String {
    if let Some((bucket, s3)) = url.bucket().zip(access.s3.as_ref()) {
        return format!("{}/{bucket}", s3.endpoint);
    }
    let holds = |store: &&AllowedStore| matches!(store, AllowedStore::Folder(it) if url.path_in(it).is_some());
    access.allowed.iter().filter(holds).map(ToString::to_string).max().unwrap_or_default()
}
