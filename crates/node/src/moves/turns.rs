//! Turns on this node's link, for threads that will stall until many bytes have crossed it.
//!
//! Six such threads that share a link each stall for the time of all six. In turns they finish just
//! as soon, and each runs on until its own. Turns are counted for each tenant, so none waits for
//! another. They only order moves: nothing is wrong if one is missed.

use parking_lot::Mutex;
use tidewater_model::TenantId;
use tidewater_protocol::lanes;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    In,
    Out,
}

pub struct Turns {
    /// As many as fill the link.
    most: usize,
    taken: Mutex<Vec<(TenantId, Way)>>,
}

/// It ends when it is dropped.
pub struct Turn<'a>(&'a Turns, (TenantId, Way));

impl Turns {
    pub fn new(link_bits_per_s: Option<u64>) -> Self {
        Self { most: lanes::to_fill(link_bits_per_s), taken: Mutex::default() }
    }

    pub(super) fn take(&self, tenant: TenantId, way: Way) -> Option<Turn<'_>> {
        let (mut taken, kind) = (self.taken.lock(), (tenant, way));
        (taken.iter().filter(|other| **other == kind).count() < self.most).then(|| {
            taken.push(kind);
            Turn(self, kind)
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.taken.lock();
        let at = taken.iter().position(|kind| *kind == self.1).expect("it was taken");
        taken.swap_remove(at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_holds_up_only_its_own_tenant_in_its_own_direction() {
        let turns = Turns::new(Some(1_000_000_000));
        let first = turns.take(TenantId(1), Way::Out);
        assert!(first.is_some() && turns.take(TenantId(1), Way::Out).is_none());
        assert!(turns.take(TenantId(1), Way::In).is_some());
        assert!(turns.take(TenantId(2), Way::Out).is_some());
        drop(first);
        assert!(turns.take(TenantId(1), Way::Out).is_some());
    }
}
