//! What one tenant's requests may take of a controller. The administrator has no limits.
//!
//! A request past a limit is not refused. It waits, and only behind its own tenant's requests.

use crate::clock;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::TenantId;
use tokio::sync::{OwnedMutexGuard, Semaphore};

/// How many requests of each kind may be under way. Each can hold some megabytes.
const MOST_REQUESTS: usize = 64;
/// In the long run a tenant may keep a shared thing busy for one part in this many of the time.
const DUTY_DIVISOR: u32 = 10;
/// How much it may use at a stretch, after a rest.
const LEADER_BURST: Duration = Duration::from_secs(1);
const MOVING_BURST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Limits(Mutex<BTreeMap<TenantId, Arc<TenantLimits>>>);

pub struct TenantLimits {
    pub short_requests: Arc<Semaphore>,
    /// Uploads, downloads and moves, which must not keep the tenant from cancelling a job.
    pub long_requests: Arc<Semaphore>,
    /// Time inside the leader's decisions, for which every heartbeat waits.
    pub leader_time: RateLimiter,
    /// Time for which nodes and links are moving its threads at its own request.
    pub moving_time: RateLimiter,
}

impl Limits {
    pub fn of(&self, tenant: TenantId) -> Arc<TenantLimits> {
        let new = || TenantLimits {
            short_requests: Arc::new(Semaphore::new(MOST_REQUESTS)),
            long_requests: Arc::new(Semaphore::new(MOST_REQUESTS)),
            leader_time: RateLimiter::new(LEADER_BURST),
            moving_time: RateLimiter::new(MOVING_BURST),
        };
        self.0.lock().entry(tenant).or_insert_with(|| Arc::new(new())).clone()
    }
}

/// Lets one piece of work go at a time, once the time that earlier ones took has been paid for.
pub struct RateLimiter(Arc<tokio::sync::Mutex<TimeBucket>>);

/// Leave to do one piece of work.
pub struct Turn(OwnedMutexGuard<TimeBucket>);

impl Turn {
    pub fn charge(mut self, began: Duration, ended: Duration) {
        self.0.charge(began, ended);
    }
}

impl RateLimiter {
    fn new(burst: Duration) -> Self {
        Self(Arc::new(TimeBucket::new(burst).into()))
    }

    pub async fn turn(&self) -> Turn {
        let bucket = self.0.clone().lock_owned().await;
        let wait = bucket.wait(clock::now());
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        Turn(bucket)
    }
}

/// A token bucket of time. Work is charged afterwards, so nothing need predict its cost.
struct TimeBucket {
    burst: Duration,
    /// When the bucket will be full again.
    full_at: Duration,
}

impl TimeBucket {
    fn new(burst: Duration) -> Self {
        Self { burst, full_at: Duration::ZERO }
    }

    fn wait(&self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now + self.burst * DUTY_DIVISOR)
    }

    fn charge(&mut self, began: Duration, ended: Duration) {
        self.full_at = self.full_at.max(began) + (ended - began) * DUTY_DIVISOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_of_any_size_gets_its_burst_and_then_a_tenth_of_the_time() {
        for took in [1, 70, 3_000].map(Duration::from_millis) {
            let (mut bucket, start) = (TimeBucket::new(MOVING_BURST), Duration::from_secs(9_000));
            let (mut now, mut busy) = (start, Duration::ZERO);
            while now < start + Duration::from_secs(1000) {
                assert!(busy > MOVING_BURST || bucket.wait(now).is_zero());
                now += bucket.wait(now);
                bucket.charge(now, now + took);
                (now, busy) = (now + took, busy + took);
            }
            assert!((100..112).contains(&busy.as_secs()), "{busy:?}");
        }
    }
}
