//! Whether a run has passed.

use super::Figures;
use crate::{faults::ALLOWED_ERROR, scenario::Bystander, trace::Trace};

impl Figures {
    /// `share_error` takes capacity and demand as they were declared, so it is judged only where they are so.
    pub fn judges_share_error(&self, trace: &Trace) -> bool {
        trace.is_as_declared() && !trace.is_pinned() && !trace.is_on_separate_machines()
    }

    /// The key by which P4 is always judged, and its value. Pinned nodes have no spare cores to hide
    /// the CPU that only the net figures account for.
    pub fn judged_error(&self, trace: &Trace) -> (&'static str, Option<f64>) {
        match trace.is_pinned() {
            true => ("net_error", self.net.net_error),
            false => ("fair_error", self.fair_error),
        }
    }

    /// Each way in which the run broke P4, lost a lease, or lacks a figure that its scenario should give.
    pub fn failures(&self, trace: &Trace) -> Vec<String> {
        let (spike, has_spike) = (&self.spike, trace.spike.is_some());
        let is_real = self.conditions.tier != "model";
        let was_pushed_back = has_spike && !spike.borrowers.is_empty();
        let has_links = trace.nodes.iter().all(|node| node.link_bits_per_s.is_some());
        let stands_by = |kind| is_real && was_pushed_back && trace.bystanders.contains(&kind);
        let ((error_key, error), is_net) = (self.judged_error(trace), trace.is_pinned());
        let figures = [
            (error_key, error, true),
            ("idle", self.idle, true),
            ("share_error", self.share_error, true),
            ("handover_s", spike.handover_s, has_spike && !is_net),
            ("share_s", spike.share_s, has_spike && !is_net),
            ("net_handover_s", self.net.net_handover_s, has_spike && is_net),
            ("net_share_s", self.net.net_share_s, has_spike && is_net),
            ("overhead", self.net.overhead, is_real && is_net),
            ("regrow_s", spike.regrow_s, has_spike),
            ("all_back_s", spike.all_back_s, spike.most_suspended > 0),
            ("floor_s", spike.floor_s, was_pushed_back && has_links),
            ("useful_work", self.useful_work, is_real && has_spike),
            ("pause_p99_ms", self.pause_p99_ms, is_real && spike.handover_bytes_moved > 0),
            ("bystander_p99_ms", spike.bystander_p99_ms, stands_by(Bystander::Named)),
            (
                "bystander_logged_p99_ms",
                spike.bystander_logged_p99_ms,
                stands_by(Bystander::Logged),
            ),
        ];
        let missing = figures.into_iter().filter(|&(key, value, is_due)| {
            is_due
                && !value.is_some_and(f64::is_finite)
                && !trace.may_lack.iter().any(|it| it == key)
        });
        let mut failures = Vec::from_iter(missing.map(|(key, ..)| format!("{key} is missing")));

        let errors = [
            (error_key, error),
            ("share_error", self.share_error.filter(|_| self.judges_share_error(trace))),
        ];
        for (key, error) in errors {
            let error = error.filter(|&error| error > ALLOWED_ERROR);
            failures.extend(error.map(|error| format!("P4 was broken: {key} is {error:.3}")));
        }
        if trace.leases_lost > 0 {
            failures.push(format!("{} leases were lost without a fault", trace.leases_lost));
        }
        if trace.restored_in_notices > 0 {
            failures.push(format!("notices cost {} threads their work", trace.restored_in_notices));
        }
        failures
    }
}
