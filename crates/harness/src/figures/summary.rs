//! The figures as a table for a terminal.

use super::{Figures, lost};
use std::fmt;
use tidewater_model::units::Size;

/// A figure to so many decimals, or a dash if it was never reached or cannot be known.
pub fn shown(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}

fn lapses(first_s: Option<f64>, lapses: Option<f64>) -> String {
    let (first_s, percent) = (shown(first_s, 2), shown(lapses.map(|part| 100.0 * part), 1));
    format!("first after {first_s} s; {percent}% of later windows fell short")
}

fn worst_window(tenant: Option<&str>, is_excess: bool, until: Option<f64>) -> String {
    let (tenant, amount) = (tenant.unwrap_or("nobody"), if is_excess { "much" } else { "little" });
    format!("{tenant} got too {amount} in the window to {} s", shown(until, 0))
}

/// The rest are in the JSON.
const MOST_LISTED: usize = 3;

impl Figures {
    /// Each headline figure's key, its value, and what else helps in reading it.
    pub fn rows(&self) -> Vec<(&'static str, String, String)> {
        let (spike, net) = (&self.spike, &self.net);
        let borrowers = spike.borrowers.iter().map(|it| {
            format!(
                "{} on {} > {} > {} machines (fewest {})",
                it.tenant,
                it.machines_before,
                it.machines_at_spike_end,
                it.machines_at_cycle_end,
                it.fewest_machines
            )
        });
        let by_size = self.pauses_by_size.iter().map(|it| format!("{} {:.0}", it.size, it.p99_ms));
        let sent_by_size =
            self.pauses_by_size.iter().map(|it| format!("{} {:.2}", it.size, it.most_sent_ratio));
        let doubts = match self.faster_than_native.join(", ") {
            none if none.is_empty() => none,
            tenants => format!("an upper bound: the native runs of {tenants} were disturbed"),
        };
        let coupled = self.coupled_jobs.iter().take(MOST_LISTED).map(|it| {
            format!(
                "{} uses {:.2} CPUs alone, {:.2} natively",
                it.kind, it.alone_cpus, it.native_cpus
            )
        });
        let served =
            self.served_cpus.iter().take(MOST_LISTED).map(|(name, it)| format!("{name} {it:.2}"));
        let total = |causes: &lost::Causes| causes.values().sum::<f64>();
        let mut losers = Vec::from_iter(net.lost_cpu_s.iter().flatten());
        losers.sort_by(|a, b| total(b.1).total_cmp(&total(a.1)));
        let lost_cpu_s = net.lost_cpu_s.as_ref().map(|it| it.values().map(total).sum());
        let losers = losers.iter().take(MOST_LISTED).filter(|it| total(it.1) >= 0.5);
        let losers = losers.map(|(name, it)| format!("{name}: {}", lost::listed(it, MOST_LISTED)));
        let mut rows = vec![
            (
                "handover_s",
                shown(spike.handover_s, 2),
                format!(
                    "borrower packed after {} s; its workers emptied after {} s",
                    shown(spike.packed_s, 2),
                    shown(spike.emptied_s, 2)
                ),
            ),
            ("net_handover_s", shown(net.net_handover_s, 2), String::new()),
            (
                "resident_s",
                shown(spike.resident_s, 2),
                format!("borrower back at work after {} s", shown(spike.working_s, 2)),
            ),
            (
                "floor_s",
                shown(spike.floor_s, 2),
                format!(
                    "{} displaced, {} sent",
                    Size(spike.displaced_bytes),
                    Size(spike.handover_bytes_moved)
                ),
            ),
            ("share_s", shown(spike.share_s, 2), lapses(spike.share_first_s, spike.share_lapses)),
            (
                "net_share_s",
                shown(net.net_share_s, 2),
                lapses(net.net_share_first_s, net.net_lapses),
            ),
            (
                "regrow_s",
                shown(spike.regrow_s, 2),
                Vec::from_iter(borrowers.take(MOST_LISTED)).join("; "),
            ),
            (
                "all_back_s",
                shown(spike.all_back_s, 2),
                format!("up to {} threads were suspended", spike.most_suspended),
            ),
            ("useful_work", shown(self.useful_work, 3), doubts),
            ("paired_useful_work", shown(self.paired_useful_work, 3), String::new()),
            ("pause_p99_ms", shown(self.pause_p99_ms, 1), Vec::from_iter(by_size).join(", ")),
            (
                "pause_max_ms",
                shown(self.pause_max_ms, 1),
                format!(
                    "most sent, over a thread's size: {}",
                    Vec::from_iter(sent_by_size).join(", ")
                ),
            ),
            (
                "bystander_p99_ms",
                shown(spike.bystander_p99_ms, 2),
                format!("{} when quiet", shown(spike.bystander_quiet_p99_ms, 2)),
            ),
            (
                "bystander_logged_p99_ms",
                shown(spike.bystander_logged_p99_ms, 2),
                format!("{} when quiet", shown(spike.bystander_logged_quiet_p99_ms, 2)),
            ),
            (
                "share_error",
                shown(self.share_error, 3),
                format!(
                    "{}; {} for tenants that did not contend",
                    self.share_error_tenant.as_deref().unwrap_or("nobody contended"),
                    shown(self.share_error_uncontended, 3)
                ),
            ),
            (
                "fair_error",
                shown(self.fair_error, 3),
                worst_window(
                    self.fair_error_tenant.as_deref(),
                    self.fair_error_is_excess,
                    self.fair_error_at_s,
                ),
            ),
            (
                "net_error",
                shown(net.net_error, 3),
                worst_window(
                    net.net_error_tenant.as_deref(),
                    net.net_error_is_excess,
                    net.net_error_at_s,
                ),
            ),
            (
                "contended_error",
                shown(net.contended_error, 3),
                worst_window(
                    net.contended_error_tenant.as_deref(),
                    net.contended_error_is_excess,
                    net.contended_error_at_s,
                ),
            ),
            ("lost_cpu_s", shown(lost_cpu_s, 1), Vec::from_iter(losers).join("; ")),
            (
                "overhead",
                shown(net.overhead, 3),
                format!(
                    "nodes {}, control threads {}",
                    shown(net.node_overhead, 3),
                    shown(net.control_overhead, 3)
                ),
            ),
            ("idle", shown(self.idle, 3), Vec::from_iter(coupled).join("; ")),
            (
                "served_cpus",
                shown(Some(self.served_cpus.values().sum()), 2),
                Vec::from_iter(served).join(", "),
            ),
            ("short_job_delay_p99_s", shown(self.short_job_delay_p99_s, 2), String::new()),
            ("moves_per_thread", shown(self.moves_per_thread, 2), String::new()),
            ("steady_moves", shown(self.steady_moves.map(|it| it as f64), 0), String::new()),
            ("threads", self.threads.to_string(), format!("on {} nodes", self.nodes)),
            ("threads_moved", self.threads_moved.to_string(), String::new()),
            ("bytes_moved", Size(self.bytes_moved).to_string(), String::new()),
            ("bytes_replicated", Size(self.bytes_replicated).to_string(), String::new()),
            (
                "wrong_answers",
                self.wrong_answers.to_string(),
                format!(
                    "{} right, {} unchecked, {} refused, {} cancelled by the timeline",
                    self.right_answers,
                    self.unchecked_answers,
                    self.refused_jobs,
                    self.cancelled_jobs
                ),
            ),
        ];
        rows.extend(self.cost_rows().into_iter().filter(|_| self.costs.node_cpus.is_some()));
        for &seconds in &self.recovery_s {
            rows.push(("recovery_s", shown(Some(seconds), 2), "left out of share_error".into()));
        }
        rows
    }

    /// The main keys as `key=value`, on one line of under 600 characters.
    pub fn line(&self) -> String {
        let (spike, net) = (&self.spike, &self.net);
        let keys = [
            ("handover_s", spike.handover_s, 2),
            ("net_handover_s", net.net_handover_s, 2),
            ("working_s", spike.working_s, 2),
            ("floor_s", spike.floor_s, 2),
            ("share_first_s", spike.share_first_s, 2),
            ("share_s", spike.share_s, 2),
            ("net_share_s", net.net_share_s, 2),
            ("share_lapses", spike.share_lapses, 3),
            ("net_lapses", net.net_lapses, 3),
            ("regrow_s", spike.regrow_s, 2),
            ("all_back_s", spike.all_back_s, 2),
            ("share_error", self.share_error, 3),
            ("fair_error", self.fair_error, 3),
            ("net_error", net.net_error, 3),
            ("contended_error", net.contended_error, 3),
            ("idle", self.idle, 3),
            ("overhead", net.overhead, 3),
            ("useful_work", self.useful_work, 3),
            ("moves_per_thread", self.moves_per_thread, 2),
            ("steady_moves", self.steady_moves.map(|it| it as f64), 0),
            ("pause_p99_ms", self.pause_p99_ms, 0),
            ("bystander_p99_ms", spike.bystander_p99_ms, 1),
            ("bystander_quiet_p99_ms", spike.bystander_quiet_p99_ms, 1),
            ("wrong_answers", Some(self.wrong_answers as f64), 0),
        ];
        let keys = keys.map(|(key, value, decimals)| format!("{key}={}", shown(value, decimals)));
        format!("seed={} {}", self.conditions.seed, keys.join(" "))
    }

    fn cost_rows(&self) -> [(&'static str, String, String); 5] {
        let it = &self.costs;
        let size = |bytes: Option<u64>| bytes.map_or("-".into(), |bytes| Size(bytes).to_string());
        let idle = format!("idle {} and {}", shown(it.idle_node_cpus, 4), size(it.idle_node_bytes));
        let plans = format!(
            "{} ms a plan, {} ms at most",
            shown(it.plan_ms, 1),
            shown(it.longest_decision_ms, 0)
        );
        [
            (
                "up_s",
                shown(it.up_s, 1),
                format!("threads running after {} s", shown(it.running_s, 1)),
            ),
            ("leases_lost", it.leases_lost.to_string(), format!("{} lapsed", it.leases_lapsed)),
            (
                "node_cpus",
                shown(it.node_cpus, 4),
                format!("{}, {} sockets; {idle}", size(it.node_bytes), shown(it.node_sockets, 0)),
            ),
            (
                "controller_cpus",
                shown(it.controller_cpus, 2),
                format!(
                    "the busiest {}, {}; {} commits a second",
                    shown(it.busiest_controller_cpus, 2),
                    size(it.controller_bytes),
                    shown(it.commits_per_s, 0)
                ),
            ),
            ("leader_busy", shown(it.leader_busy, 3), plans),
        ]
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let run = &self.conditions;
        writeln!(f, "{} ({}), seed {}", run.scenario, run.tier, run.seed)?;
        for (key, value, aside) in self.rows() {
            writeln!(f, "{}", format!("  {key:<24}{value:>9}   {aside}").trim_end())?;
        }
        run.notes.iter().try_for_each(|note| writeln!(f, "  note: {note}"))
    }
}
