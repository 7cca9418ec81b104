//! Every session's reservations, with their sums by tenant, by job and in all.
//!
//! Invariant: the sums agree with the rows, and a change costs only as much as one session's rows.

use crate::reservation::{Reservation, Usage};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Amount, JobId, SessionId, TenantId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Table {
    rows: BTreeMap<SessionId, Vec<Reservation>>,
    holders: BTreeSet<(TenantId, SessionId)>,
    by_tenant: BTreeMap<TenantId, Usage>,
    by_job: BTreeMap<JobId, Usage>,
    total: Usage,
}

/// One tenant, or `None` for all.
pub(super) type Scope = Option<TenantId>;

impl Table {
    pub fn add(&mut self, session: SessionId, row: Reservation) {
        self.count(&row, |sum| sum + row.amount);
        self.holders.insert((row.tenant, session));
        self.rows.entry(session).or_default().push(row);
    }

    pub fn remove(&mut self, session: SessionId) -> Vec<Reservation> {
        let rows = self.rows.remove(&session).unwrap_or_default();
        for row in &rows {
            self.count(row, |sum| sum - row.amount);
            self.holders.remove(&(row.tenant, session));
        }
        rows
    }

    pub fn rows(&self, session: SessionId) -> &[Reservation] {
        self.rows.get(&session).map_or(&[], Vec::as_slice)
    }

    pub fn sessions(&self) -> usize {
        self.rows.len()
    }

    pub fn holders(&self, scope: Scope) -> Vec<SessionId> {
        let Some(tenant) = scope else { return self.rows.keys().copied().collect() };
        let from_tenant = self.holders.range((tenant, SessionId(0))..);
        from_tenant.map_while(|&(of, session)| (of == tenant).then_some(session)).collect()
    }

    pub fn usage(&self, scope: Scope) -> Usage {
        scope.map_or(self.total, |tenant| self.by_tenant.get(&tenant).copied().unwrap_or_default())
    }

    pub fn job_usage(&self, job: JobId) -> Usage {
        self.by_job.get(&job).copied().unwrap_or_default()
    }

    pub fn audit(&self) {
        let mut afresh = Self::default();
        for (&session, rows) in &self.rows {
            rows.iter().for_each(|&row| afresh.add(session, row));
        }
        assert_eq!(*self, afresh);
    }

    fn count(&mut self, row: &Reservation, change: impl Fn(Amount) -> Amount) {
        let apply = |usage: &mut Usage| usage[row.class] = change(usage[row.class]);
        apply(&mut self.total);
        update(&mut self.by_tenant, row.tenant, apply);
        row.job.into_iter().for_each(|job| update(&mut self.by_job, job, apply));
    }
}

fn update<K: Ord + Copy>(sums: &mut BTreeMap<K, Usage>, key: K, apply: impl Fn(&mut Usage)) {
    let usage = sums.entry(key).or_default();
    apply(usage);
    if *usage == Usage::default() {
        sums.remove(&key);
    }
}
