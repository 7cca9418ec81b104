//! Saves what each tenant is owed and is used to, so that a change of leader forgets neither, and warns the
//! operator of a tenant that is owed as much as can be.

use super::State;
use crate::records::Key;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{NodeId, TenantId};

const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lags {
    due_at: Duration,
    saved: Vec<(TenantId, f64)>,
    usual_parts: Vec<(TenantId, f64)>,
    starved: BTreeSet<TenantId>,
}

impl State {
    /// How long ago the newest of a node's use was that the saved lags allow for.
    pub(super) fn use_saved_ago(&self, node: NodeId) -> Option<Duration> {
        let until = self.planner.get()?.accounted_until(node, self.published.lags_at?)?;
        Some(self.now.saturating_sub(until))
    }

    /// An idle cluster's lags do not change, so it writes nothing.
    pub(super) fn save_lags(&mut self) {
        let Some(planner) = self.planner.get() else { return };
        if self.now < self.lags.due_at || !planner.are_lags_up_to_date() {
            return;
        }
        self.lags.due_at = self.now + SAVE_EVERY;
        let mut lags = planner.lags();
        lags.iter_mut().for_each(|(_, cpu_s)| *cpu_s = (*cpu_s * 1e3).round() / 1e3);
        lags.retain(|(_, cpu_s)| *cpu_s != 0.0);
        if lags != self.lags.saved {
            self.writes.put(Key::Lags, &lags);
            self.lags.saved = lags;
        }
        let mut parts = planner.usual_parts();
        parts.iter_mut().for_each(|(_, part)| *part = (*part * 100.0).round() / 100.0);
        parts.retain(|(_, part)| *part != 0.0);
        let shares = planner.shares();
        if parts != self.lags.usual_parts
            && shares.iter().any(|it| it.demand_now_cpus > it.entitled_now_cpus)
        {
            self.writes.put(Key::UsualParts, &parts);
            self.lags.usual_parts = parts;
        }
        if self.has_unsaved() {
            self.batch.lags_at = Some(self.now);
        } else if self.published.batch >= self.newest_batch() {
            self.published.lags_at = Some(self.now);
        }

        let starved = shares.into_iter().filter(|share| share.is_starved());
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
