//! The CPU that tenants have used on one node, and that may be in no saved account yet.
//!
//! A node runs on for a lease after its leader has gone, or after it was last heard. It tells the next
//! leader, or its next session, of that use, so that no fault forgives what a tenant was served.

use crate::parameters::HORIZON_S;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::TenantId;

#[derive(Debug, Default)]
pub struct UnsavedUse {
    /// The session's counters when they were last read.
    totals: BTreeMap<TenantId, Duration>,
    /// When a counter was seen to have grown, whose it was, and by how much.
    growth: VecDeque<(Duration, TenantId, Duration)>,
}

impl UnsavedUse {
    /// Counters start from nothing in each session.
    pub fn begin_session(&mut self) {
        self.totals.clear();
    }

    /// Takes the session's counters, and returns each tenant's use that is not known to be saved.
    pub fn read(
        &mut self,
        now: Duration,
        totals: BTreeMap<TenantId, Duration>,
    ) -> Vec<(TenantId, Duration)> {
        for (&tenant, total) in &totals {
            let more = total.saturating_sub(self.totals.get(&tenant).copied().unwrap_or_default());
            self.growth.extend((!more.is_zero()).then_some((now, tenant, more)));
        }
        self.totals = totals;
        self.note_saved(now.saturating_sub(Duration::from_secs_f64(HORIZON_S)));
        let mut sums = BTreeMap::<TenantId, Duration>::new();
        for &(_, tenant, more) in &self.growth {
            *sums.entry(tenant).or_default() += more;
        }
        sums.into_iter().collect()
    }

    /// Says that what had been read by this time is in accounts that are saved.
    pub fn note_saved(&mut self, until: Duration) {
        while self.growth.pop_front_if(|(at, ..)| *at <= until).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_is_reported_until_it_is_saved_even_in_the_next_session() {
        let (s, tenant) = (Duration::from_secs, TenantId(7));
        let mut unsaved = UnsavedUse::default();
        assert_eq!(unsaved.read(s(100), [(tenant, s(5))].into()), [(tenant, s(5))]);
        unsaved.note_saved(s(100));
        assert_eq!(unsaved.read(s(103), [(tenant, s(8))].into()), [(tenant, s(3))]);
        unsaved.begin_session();
        assert_eq!(unsaved.read(s(110), [(tenant, s(1))].into()), [(tenant, s(4))]);
        unsaved.note_saved(s(110));
        assert_eq!(unsaved.read(s(111), [(tenant, s(1))].into()), []);
    }
}
