//! Saves what each tenant is owed, so that a change of leader forgives nothing, and warns the
//! operator of a tenant that is owed as much as can be.

use super::State;
use crate::records::Key;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::TenantId;

const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lags {
    due_at: Duration,
    saved: Vec<(TenantId, f64)>,
    starved: BTreeSet<TenantId>,
}

impl State {
    /// An idle cluster's lags do not change, so it writes nothing.
    pub(super) fn save_lags(&mut self) {
        if self.now < self.lags.due_at {
            return;
        }
        self.lags.due_at = self.now + SAVE_EVERY;
        let mut lags = self.planner.lags();
        lags.iter_mut().for_each(|(_, cpu_s)| *cpu_s = (*cpu_s * 1e3).round() / 1e3);
        lags.retain(|(_, cpu_s)| *cpu_s != 0.0);
        if lags != self.lags.saved {
            self.writes.put(Key::Lags, &lags);
            self.lags.saved = lags;
        }

        let starved = self.planner.shares().into_iter().filter(|share| share.is_starved());
        let starved = BTreeSet::from_iter(starved.map(|share| share.tenant));
        for &tenant in starved.difference(&self.lags.starved) {
            tracing::warn!(
                "tenant {} is falling behind its share of CPU; see `tidewater share`, and \
                 `tidewater decisions` for what is being moved",
                self.tenant_name(tenant)
            );
        }
        self.lags.starved = starved;
    }
}
