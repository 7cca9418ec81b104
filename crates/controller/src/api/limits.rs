//! What one tenant's requests may take of a controller. The administrator has no limits.
//!
//! A request past a limit is not refused. It waits behind its own tenant's requests, and behind at most
//! one of each other tenant's.

use super::connections::Connection;
use crate::clock;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::TenantId;
use tokio::sync::{OwnedMutexGuard, Semaphore};

/// How many requests of each kind may be under way. Each can hold some megabytes.
const MOST_REQUESTS: usize = 64;
/// How many of them may be listings, or be listing a store. Those can hold far more.
const MOST_LISTINGS: usize = 4;
/// In the long run a tenant may keep a shared thing busy for one part in this many of the time.
const DUTY_DIVISOR: u32 = 10;
/// All tenants together may have one part in this many of the leader's time. Nodes need the rest.
const JOINT_DUTY_DIVISOR: u32 = 2;
/// How much it may use at a stretch, after a rest.
const LEADER_BURST: Duration = Duration::from_secs(1);
const MOVING_BURST: Duration = Duration::from_secs(5);

pub struct Limits {
    tenants: Mutex<BTreeMap<TenantId, Arc<TenantLimits>>>,
    joint_leader_time: RateLimiter,
}

pub struct TenantLimits {
    pub short_requests: Arc<Semaphore>,
    /// Uploads, downloads and moves, which must not keep the tenant from cancelling a job.
    pub long_requests: Arc<Semaphore>,
    /// Nor must submissions, which can wait for a store or for quota.
    pub submissions: Arc<Semaphore>,
    /// Replies that grow with the tenant's jobs, tasks, threads or files.
    pub listings: Arc<Semaphore>,
    /// Submissions that are listing their inputs in a store.
    pub store_listings: Semaphore,
    /// The connections on which its tokens have been shown.
    connections: Mutex<Vec<Weak<Connection>>>,
    /// Time inside the leader's decisions, for which every heartbeat waits.
    leader_time: RateLimiter,
    joint_leader_time: RateLimiter,
    /// Time for which nodes and links are moving its threads at its own request.
    pub moving_time: RateLimiter,
}

impl Default for Limits {
    fn default() -> Self {
        let joint_leader_time = RateLimiter::new(LEADER_BURST, JOINT_DUTY_DIVISOR);
        Self { tenants: Mutex::default(), joint_leader_time }
    }
}

impl TenantLimits {
    pub(super) fn note_connection(&self, connection: &Arc<Connection>) {
        let (mut known, connection) = (self.connections.lock(), Arc::downgrade(connection));
        known.retain(|it| it.strong_count() > 0 && !it.ptr_eq(&connection));
        known.push(connection);
    }

    /// Ends all its requests, which frees whatever they hold.
    pub fn hang_up(&self) {
        let known = std::mem::take(&mut *self.connections.lock());
        known.iter().filter_map(Weak::upgrade).for_each(|connection| connection.evict());
    }

    /// Leave for one decision. A tenant's own turn comes first, so tenants take turns at the joint one.
    pub async fn leader_turns(&self) -> [Turn; 2] {
        [self.leader_time.turn().await, self.joint_leader_time.turn().await]
    }
}

impl Limits {
    /// Ends every tenant's requests. A controller that no longer leads would hear of no revocation.
    pub fn hang_up(&self) {
        self.tenants.lock().values().for_each(|tenant| tenant.hang_up());
    }

    pub fn of(&self, tenant: TenantId) -> Arc<TenantLimits> {
        let new = || TenantLimits {
            short_requests: Arc::new(Semaphore::new(MOST_REQUESTS)),
            long_requests: Arc::new(Semaphore::new(MOST_REQUESTS)),
            submissions: Arc::new(Semaphore::new(MOST_REQUESTS)),
            listings: Arc::new(Semaphore::new(MOST_LISTINGS)),
            store_listings: Semaphore::new(MOST_LISTINGS),
            connections: Mutex::default(),
            leader_time: RateLimiter::new(LEADER_BURST, DUTY_DIVISOR),
            joint_leader_time: self.joint_leader_time.clone(),
            moving_time: RateLimiter::new(MOVING_BURST, DUTY_DIVISOR),
        };
        self.tenants.lock().entry(tenant).or_insert_with(|| Arc::new(new())).clone()
    }
}

/// Lets one piece of work go at a time, once the time that earlier ones took has been paid for.
#[derive(Clone)]
pub struct RateLimiter(Arc<tokio::sync::Mutex<TimeBucket>>);

/// Leave to do one piece of work.
pub struct Turn(OwnedMutexGuard<TimeBucket>);

impl Turn {
    pub fn charge(mut self, began: Duration, ended: Duration) {
        self.0.charge(began, ended);
    }
}

impl RateLimiter {
    fn new(burst: Duration, duty_divisor: u32) -> Self {
        Self(Arc::new(TimeBucket::new(burst, duty_divisor).into()))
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
    duty_divisor: u32,
    /// When the bucket will be full again.
    full_at: Duration,
}

impl TimeBucket {
    fn new(burst: Duration, duty_divisor: u32) -> Self {
        Self { burst, duty_divisor, full_at: Duration::ZERO }
    }

    fn wait(&self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now + self.burst * self.duty_divisor)
    }

    fn charge(&mut self, began: Duration, ended: Duration) {
        self.full_at = self.full_at.max(began) + (ended - began) * self.duty_divisor;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn tenants_that_are_each_within_their_limit_cannot_together_keep_the_leader_busy() {
        let (limits, now) = (Limits::default(), clock::now());
        let use_a_burst = |tenant| {
            let turns = limits.of(TenantId(tenant)).leader_turns().now_or_never();
            turns.map(|turns| turns.map(|turn| turn.charge(now, now + LEADER_BURST)))
        };
        assert!((1..4).contains(&(0..20).map_while(use_a_burst).count()));
    }

    #[test]
    fn work_of_any_size_gets_its_burst_and_then_a_tenth_of_the_time() {
        for took in [1, 70, 3_000].map(Duration::from_millis) {
            let (mut bucket, start) =
                (TimeBucket::new(MOVING_BURST, DUTY_DIVISOR), Duration::from_secs(9_000));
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
