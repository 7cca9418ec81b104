//! Puts off new work while the lease runs low, so that a node which has fallen behind catches up before it loses its threads.
//!
//! Such a node starts no thread, takes in none and begins to send none. All that it has begun goes on. The others in a
//! storm wait for it, so the storm slows to the pace that the nodes can bear.
//!
//! Invariant: work is put off for [`MOST_LEASES`] at most, since renewals may be late for a reason that this cannot mend.

use crate::session::Session;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use tidewater_model::ThreadKey;
use tidewater_worker::lease_clock;

const MOST_LEASES: u32 = 3;

/// All its times are on the lease clock.
#[derive(Default)]
pub struct Shedding {
    /// When the node is behind, unless a renewal comes in good time.
    behind: Range<Duration>,
    put_off: BTreeSet<ThreadKey>,
}

impl Shedding {
    /// A heartbeat is sent within a sixth of a lease, and is overdue after another.
    fn on_renewal(&mut self, now: Duration, deadline: Duration, lease: Duration) {
        let low_at = deadline.saturating_sub(lease * 2 / 3);
        if now < low_at {
            self.behind = low_at..low_at + MOST_LEASES * lease;
        }
    }

    fn is_behind(&self, now: Duration) -> bool {
        self.behind.contains(&now)
    }
}

impl Session {
    pub fn is_behind(&self) -> bool {
        self.shedding.is_behind(lease_clock())
    }

    /// Whether the thread must wait to be started or prepared. It is then tried again after a renewal.
    pub fn puts_off(&mut self, key: ThreadKey) -> bool {
        let is_behind = self.is_behind();
        self.shedding.put_off.extend(is_behind.then_some(key));
        is_behind
    }

    pub(super) fn shed_or_resume(&mut self, deadline: Duration, lease: Duration) {
        self.shedding.on_renewal(lease_clock(), deadline, lease);
        for key in std::mem::take(&mut self.shedding.put_off) {
            if self.threads.get(&key).is_some_and(|it| it.copy.duty.is_some()) {
                self.prepare_if_asked(key);
            }
            self.stir(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each renewal is for a heartbeat that was sent at the first time, and answered at the second.
    fn is_behind(renewals_ms: &[(u64, u64)], now_ms: u64) -> bool {
        let (mut shedding, ms) = (Shedding::default(), Duration::from_millis);
        for &(sent, answered) in renewals_ms {
            shedding.on_renewal(ms(answered), ms(sent + 3000), ms(3000));
        }
        shedding.is_behind(ms(now_ms))
    }

    #[test]
    fn a_node_is_behind_from_an_overdue_renewal_until_one_comes_in_good_time() {
        assert!(!is_behind(&[(0, 10)], 990));
        assert!(is_behind(&[(0, 10)], 1000));
        assert!(is_behind(&[(0, 10), (500, 1600)], 1600));
        assert!(!is_behind(&[(0, 10), (500, 1600), (1700, 1800)], 1800));
    }

    #[test]
    fn renewals_that_are_always_late_do_not_stop_a_node_for_good() {
        let late = Vec::from_iter((0..7).map(|nth| (1200 * nth, 1200 * nth + 1100)));
        assert!(!is_behind(&late, 8300));
        assert!(!is_behind(&[&[(0, 10)], &late[..]].concat(), 10_000));
    }
}
