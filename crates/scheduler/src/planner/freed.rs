//! Remembers for a moment the memory that threads had on a node, once they have ended or left.
//!
//! The successors of those that ended will start there, since their CPUs are free, and will probably be as large.
//! A thread that was moved into the gap would only be evicted again, and they would wait for that.
//! Those that left may still have pages there, which the node reports as nobody's.

use crate::parameters::{READING_S, REPORTS_DUE_S};
use std::collections::BTreeMap;
use tidewater_model::TenantId;

#[derive(Debug, Default)]
pub struct Freed(BTreeMap<TenantId, Held>);

#[derive(Clone, Copy, Debug, Default)]
struct Held {
    bytes: f64,
    /// The most that it has lately had, and when.
    peak_bytes: f64,
    peak_at_s: f64,
    ended_at_s: Option<f64>,
}

impl Freed {
    /// Takes what each job has or waits for, by a node's report.
    pub fn note_report(&mut self, now_s: f64, jobs: impl Iterator<Item = (TenantId, f64)>) {
        self.0.values_mut().for_each(|it| it.bytes = 0.0);
        jobs.for_each(|(tenant, bytes)| self.0.entry(tenant).or_default().bytes += bytes);
        self.0.retain(|_, it| {
            if it.bytes >= it.peak_bytes || now_s > it.peak_at_s + 2.0 * READING_S {
                (it.peak_bytes, it.peak_at_s) = (it.bytes, now_s);
            }
            it.peak_bytes > 0.0
        });
    }

    pub fn note_end(&mut self, now_s: f64, tenant: TenantId) {
        self.0.entry(tenant).and_modify(|it| it.ended_at_s = Some(now_s));
    }

    /// For each tenant whose threads have just ended, all that it is expected to have again.
    /// Unless its ended jobs' demand `is_believed` still, that lasts only until a successor would have been reported.
    pub fn expected(
        &self,
        now_s: f64,
        is_believed: impl Fn(TenantId) -> bool,
    ) -> Vec<(TenantId, f64)> {
        let recent = self.0.iter().filter(|&(&tenant, it)| {
            let longest_s = if is_believed(tenant) { READING_S } else { REPORTS_DUE_S };
            it.ended_at_s.is_some_and(|at_s| now_s < at_s + longest_s)
        });
        recent.map(|(&tenant, it)| (tenant, it.peak_bytes)).collect()
    }

    /// What has lately ceased to be any thread's.
    pub fn bytes(&self) -> f64 {
        self.0.values().map(|it| it.peak_bytes - it.bytes).sum()
    }
}

#[test]
fn memory_is_expected_back_only_after_an_end_and_only_for_a_moment() {
    let (mut freed, tenant) = (Freed::default(), TenantId(1));
    let report = |freed: &mut Freed, now_s, bytes| {
        freed.note_report(now_s, [(tenant, bytes)].into_iter());
        (freed.expected(now_s, |_| true), freed.bytes())
    };
    report(&mut freed, 0.0, 400.0);
    assert_eq!(report(&mut freed, 0.1, 200.0), (vec![], 200.0));
    freed.note_end(0.1, tenant);
    assert_eq!(report(&mut freed, 0.2, 250.0), (vec![(tenant, 400.0)], 150.0));
    assert_eq!(report(&mut freed, 3.0 * READING_S, 250.0), (vec![], 0.0));
}
