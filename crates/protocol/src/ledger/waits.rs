//! Bounds how long a request waits for memory that *other* tenants are expected to give back.
//!
//! Their peaks, and what their lost threads had, are usually free again soon. But that rests on their
//! workers' word, and a replay can be made to last for ever. A tenant could as well be using that memory,
//! which is within its quota, so in the end the request gets the answer that it would get then.

use super::Asker;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::TenantId;

/// As long as a new job waits for a node that is down.
const PATIENCE: Duration = Duration::from_secs(300);
/// An asker that has been silent for this long has gone.
const SILENCE: Duration = Duration::from_secs(30);

/// When each request first and last found the cluster full.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Waits(BTreeMap<(Asker, TenantId), (Duration, Duration)>);

impl Waits {
    /// Notes that the request finds the cluster full, and returns whether it still waits for others.
    pub fn is_patient(&mut self, key: (Asker, TenantId), now: Duration) -> bool {
        self.0.retain(|_, (_, last)| now < *last + SILENCE);
        let (first, last) = self.0.entry(key).or_insert((now, now));
        *last = now;
        now < *first + PATIENCE
    }

    pub fn end(&mut self, key: (Asker, TenantId)) {
        self.0.remove(&key);
    }
}
