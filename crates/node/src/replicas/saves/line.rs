//! Threads that wait for a checkpoint, and the batches under way, tenant by tenant.
//!
//! Invariant: no tenant waits long for another. A batch lasts as long as its worker takes to
//! answer, so one tenant could hold every crew. Another that has none is then given one extra: at
//! once if its thread is blocked, and otherwise after a while.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};
use tidewater_model::{TenantId, ThreadKey};

pub const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Line {
    /// Only tenants with threads waiting.
    queues: BTreeMap<TenantId, Queue>,
    /// Only tenants with batches under way.
    crews: BTreeMap<TenantId, usize>,
}

struct Queue {
    threads: VecDeque<ThreadKey>,
    /// When the tenant began to wait, or a batch of its own last began or ended.
    since: Instant,
}

impl Line {
    pub fn join(&mut self, tenant: TenantId, key: ThreadKey, now: Instant) {
        let queue =
            self.queues.entry(tenant).or_insert(Queue { threads: VecDeque::new(), since: now });
        queue.threads.push_back(key);
    }

    /// Whose batch may start now: of those with the fewest under way, who has waited longest.
    pub fn next(&self, most_crews: usize, patience: Duration, now: Instant) -> Option<TenantId> {
        let crews = |tenant| self.crews.get(tenant).copied().unwrap_or(0);
        let claims =
            self.queues.iter().map(|(tenant, queue)| (crews(tenant), queue.since, *tenant));
        let (own_crews, since, tenant) = claims.min()?;
        let starved = own_crews == 0 && now >= since + patience;
        (starved || self.crews.values().sum::<usize>() < most_crews).then_some(tenant)
    }

    pub fn take(&mut self, tenant: TenantId) -> Option<ThreadKey> {
        self.queues.get_mut(&tenant)?.threads.pop_front()
    }

    /// Ends a run of `take`s. These threads keep their places.
    pub fn put_back(&mut self, tenant: TenantId, keys: Vec<ThreadKey>) {
        let queue = self.queues.get_mut(&tenant).expect("threads were taken from it");
        keys.into_iter().rev().for_each(|key| queue.threads.push_front(key));
        if queue.threads.is_empty() {
            self.queues.remove(&tenant);
        }
    }

    pub fn begin(&mut self, tenant: TenantId, now: Instant) {
        *self.crews.entry(tenant).or_default() += 1;
        self.queues.entry(tenant).and_modify(|queue| queue.since = now);
    }

    pub fn end(&mut self, tenant: TenantId, now: Instant) {
        self.crews.entry(tenant).and_modify(|crews| *crews -= 1);
        self.crews.retain(|_, crews| *crews > 0);
        self.queues.entry(tenant).and_modify(|queue| queue.since = now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{JobId, ThreadId};

    #[test]
    fn a_tenant_that_holds_every_crew_delays_another_only_so_long() {
        let (mut line, now) = (Line::default(), Instant::now());
        let (hog, other) = (TenantId(1), TenantId(2));
        let key = ThreadKey { job: JobId(1), thread: ThreadId(0) };
        line.begin(hog, now);
        line.join(hog, key, now);
        line.join(other, key, now);

        assert_eq!(line.next(1, PATIENCE, now), None);
        assert_eq!(line.next(1, Duration::ZERO, now), Some(other));
        assert_eq!(line.next(1, PATIENCE, now + PATIENCE), Some(other));
        line.begin(other, now + PATIENCE);
        assert_eq!(line.next(1, PATIENCE, now + 9 * PATIENCE), None);
    }
}
