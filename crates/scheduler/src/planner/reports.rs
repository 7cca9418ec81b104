//! Takes in a node's report, and corrects the accounts for the time that it covers.

use super::Planner;
use crate::parameters::REPORTS_DUE_S;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::wire::control::{JobLoad, Report};

/// A rate of use means little over a shorter time, so such a report's is left for the next.
const SHORTEST_S: f64 = REPORTS_DUE_S / 12.0;

impl Planner {
    /// A silent node has served nothing since its last report, until its next says otherwise.
    pub(super) fn write_off_silent_nodes(&mut self, now_s: f64) {
        for node in self.cluster.nodes.values_mut().filter(|node| node.is_silent(now_s)) {
            let since_s = node.metered_at_s.unwrap_or(now_s);
            for (&tenant, (_, cpus)) in &mut node.service {
                self.accounts.correct_service(tenant, since_s, -std::mem::take(cpus));
            }
        }
    }

    /// Until when the node's use was in the [lags](Self::lags) that were read at this time, if it was at all.
    pub fn accounted_until(&self, node: NodeId, lags_at: Duration) -> Option<Duration> {
        let until = lags_at.checked_sub(Duration::from_secs_f64(REPORTS_DUE_S) + super::PERIOD)?;
        (self.cluster.nodes.get(&node)?.first_report_at? < until).then_some(until)
    }

    pub fn report(&mut self, now: Duration, id: NodeId, report: &Report) {
        let now_s = now.as_secs_f64();
        let Some(node) = self.cluster.nodes.get_mut(&id) else { return };
        self.orders.finish(now_s, id, &report.transfers.orders_done);
        node.measured_link_bits_per_s = report.transfers.link_bits_per_s;
        node.cpus = node.spec.cpus * (1.0 - report.cpu.undelivered.clamp(0.0, 0.95));

        if node.first_report_at.is_none() {
            node.first_report_at = Some(now);
            for &(tenant, time) in &report.cpu.unsaved {
                self.accounts.add_past_service(tenant, time.as_secs_f64());
            }
        }

        let since_s = node.metered_at_s.unwrap_or(now_s);
        if node.metered_at_s.is_none() || now_s >= since_s + SHORTEST_S {
            let mut ages_s = BTreeMap::new();
            for job in report.jobs.iter().filter_map(|load| self.cluster.jobs.get(&load.job)) {
                let oldest_s = ages_s.entry(job.tenant).or_insert(SHORTEST_S);
                *oldest_s = oldest_s.max(job.age_s + now_s - self.planned_at_s);
            }
            for (tenant, total) in report.cpu.served() {
                let total_s = total.as_secs_f64();
                // The first report may hold hours of use from before this planner's time.
                let start_s = if node.metered_at_s.is_some() { 0.0 } else { total_s };
                let (was_s, was_cpus) =
                    node.service.get(&tenant).copied().unwrap_or((start_s, 0.0));
                // An idle node reports seldom. Use that was put before the tenant's jobs began would be lost.
                let age_s = ages_s.get(&tenant).filter(|_| was_cpus == 0.0);
                let since_s = age_s.map_or(since_s, |age_s| since_s.max(now_s - age_s));
                let cpus = (total_s - was_s).max(0.0) / (now_s - since_s).max(1e-9);
                self.accounts.correct_service(tenant, since_s, cpus - was_cpus);
                node.service.insert(tenant, (total_s, cpus));
            }
            node.metered_at_s = Some(now_s);
        }
        let was_silent = node.is_silent(now_s);
        node.reported_at_s = Some(now_s);
        let unfit_for = report.unfit_for.iter().map(|(job, _)| *job).collect();
        if std::mem::replace(&mut node.unfit_for, unfit_for) != node.unfit_for || was_silent {
            self.stages.clear();
        }

        let listed =
            Vec::from_iter(report.jobs.iter().filter(|it| it.threads > 0).map(|it| it.job));
        let gone = std::mem::replace(&mut node.jobs, listed).into_iter();
        let gone = gone.filter(|job| !node.jobs.contains(job));
        let gone = Vec::from_iter(gone.map(|job| JobLoad { job, ..JobLoad::default() }));
        let mut threads_bytes = 0.0;
        for load in report.jobs.iter().filter(|load| load.threads > 0).chain(&gone) {
            threads_bytes += load.memory_bytes as f64 + load.wanted_bytes as f64;
            let Some(job) = self.cluster.jobs.get_mut(&load.job) else { continue };
            let rise = job.report(now_s, id, load);
            let (since_s, cell) = (now_s - load.turned_ago.as_secs_f64(), &job.cells[&id]);
            let least_cpus = cell.load.runnable * job.thread_cpus.min(1.0);
            self.accounts.correct_demand(job.tenant, since_s, rise, least_cpus);
        }

        let held = report.jobs.iter().filter_map(|it| {
            let bytes = it.memory_bytes as f64 + it.wanted_bytes as f64;
            Some((self.cluster.jobs.get(&it.job)?.tenant, bytes))
        });
        node.freed.note_report(now_s, held);
        let mut bytes = report.memory.used_bytes as f64 + report.memory.wanted_bytes as f64;
        node.is_cramped = report.memory.wanted_bytes > 0;
        if node.is_cramped {
            bytes = bytes.max(node.spec.memory_bytes as f64 + 1.0);
        }
        // The node has reserved memory for threads on their way, which are already counted there.
        let most_bytes = if node.is_receiving { node.other_bytes } else { f64::INFINITY };
        node.other_bytes = (bytes - threads_bytes).clamp(0.0, most_bytes);
    }
}
