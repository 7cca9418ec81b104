//! Turns on this node's link, for threads that will stall until many bytes have crossed it.
//!
//! Six such threads that share a link each stall for the time of all six. In turns they finish just
//! as soon, and each runs on until its own. Turns are counted for each tenant, so none waits for
//! another. They only order moves: nothing is wrong if one is missed.
//!
//! A turn lasts as long as its bytes should take on this link. A move that is held back at its other
//! end goes on after that, but no longer keeps others waiting for a link that it cannot fill.

use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_protocol::lanes;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    In,
    Out,
}

#[derive(Default)]
pub struct Turns(Mutex<Vec<Weak<Taken>>>);

/// It ends when it is dropped, if not before.
pub struct Turn {
    _taken: Arc<Taken>,
}

struct Taken {
    kind: (TenantId, Way),
    until: Instant,
}

impl Turns {
    /// As many are given at once as it takes to fill the link.
    pub(super) fn take(
        &self,
        kind: (TenantId, Way),
        bytes: u64,
        link_bits_per_s: Option<u64>,
        now: Instant,
    ) -> Option<Turn> {
        let mut turns = self.0.lock();
        turns.retain(|turn| turn.upgrade().is_some_and(|turn| now < turn.until));
        let rivals = turns.iter().filter_map(Weak::upgrade).filter(|turn| turn.kind == kind);
        (rivals.count() < lanes::to_fill(link_bits_per_s)).then(|| {
            let lasts = lanes::time_to_carry(bytes, link_bits_per_s).min(Duration::from_secs(3600));
            let taken = Arc::new(Taken { kind, until: now + lasts });
            turns.push(Arc::downgrade(&taken));
            Turn { _taken: taken }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OUT: (TenantId, Way) = (TenantId(1), Way::Out);
    const GIGABIT: Option<u64> = Some(1_000_000_000);

    #[test]
    fn a_turn_holds_up_only_its_own_tenant_in_its_own_direction() {
        let (turns, now) = (Turns::default(), Instant::now());
        let take = |kind| turns.take(kind, 1 << 30, GIGABIT, now);
        let first = take(OUT);
        assert!(first.is_some() && take(OUT).is_none());
        assert!(take((TenantId(1), Way::In)).is_some());
        assert!(take((TenantId(2), Way::Out)).is_some());
        drop(first);
        assert!(take(OUT).is_some());
    }

    #[test]
    fn a_move_to_a_slow_receiver_keeps_the_next_waiting_no_longer_than_a_quick_one_would() {
        let (turns, now) = (Turns::default(), Instant::now());
        let after = |ms| turns.take(OUT, 125_000_000, GIGABIT, now + Duration::from_millis(ms));
        let _slow = after(0);
        assert!(after(1_000).is_none() && after(1_300).is_some());
    }
}
