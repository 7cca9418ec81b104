//! Samples what the cluster tells a client about its nodes and jobs.

use super::Recorder;
use crate::{
    scenario::Fault,
    trace::{Host, NodeView, Outage, Overhead, Sample, Sent, Span, Trace, View},
};
use std::collections::HashMap;
use tidewater_client::Client;
use tidewater_model::api::{JobInfo, NodeInfo, NodeState};

const PERIOD_S: f64 = 0.05;
/// The list of jobs has the ended ones too, so a long one is asked for less often.
const LISTING_S_PER_JOB: f64 = 5e-5;

type Series = Vec<(f64, Vec<f64>)>;
/// The columns of [`History::cores_s`].
const IDLE: usize = 0;
const OWN: usize = 1;
const CONTROL: usize = 2;

/// A node's counters start again with each session. These do not.
#[derive(Default)]
pub struct History {
    last: Option<NodeInfo>,
    view: NodeView,
    /// For each report, its time by the cluster's clock and each tenant's CPU time so far.
    cpu_s: Series,
    /// The same for the part of it that the runtime spent spinning.
    spun_s: Series,
    /// And for the node's timed work that it took out of the tenant's share.
    charged_s: Series,
    /// Its cores' idle time, its own process's time and its workers' control threads', in the place of tenants. Empty unless it reports them.
    cores_s: Series,
    /// From each lost session's last report to the next one's first, by the same clock.
    absences: Vec<Span>,
}

/// Returns each node's history once the run has been stopped.
pub fn watch(recorder: &Recorder, client: &Client) -> Vec<History> {
    let (nodes, tenants) = {
        let trace = recorder.trace();
        (
            positions(trace.nodes.iter().map(|it| &it.name)),
            positions(trace.tenants.iter().map(|it| &it.name)),
        )
    };
    let mut histories: Vec<_> = nodes.iter().map(|_| History::default()).collect();
    let (mut jobs, mut listed_at) = (Vec::new(), 0.0);
    recorder.every(PERIOD_S.max(nodes.len() as f64 * 4e-4), || {
        let mut ask = || {
            if recorder.now() >= listed_at + jobs.len() as f64 * LISTING_S_PER_JOB {
                listed_at = recorder.now();
                jobs = client.jobs()?;
            }
            client.nodes()
        };
        let infos = match ask() {
            Ok(infos) => infos,
            Err(error) => return recorder.note(format!("some samples are missing: {error}")),
        };
        for info in infos {
            if let Some(&node) = nodes.get(&info.name) {
                histories[node].add(info, &tenants);
            }
        }
        let views = histories.iter().map(|history| history.view.clone()).collect();
        record(recorder, views, &jobs);
    });
    histories
}

pub fn positions<'a>(names: impl Iterator<Item = &'a String>) -> HashMap<String, usize> {
    names.cloned().zip(0..).collect()
}

fn record(recorder: &Recorder, nodes: Vec<NodeView>, jobs: &[JobInfo]) {
    let living = jobs.iter().filter(|info| !info.state.has_ended());
    let living: Vec<_> =
        living.filter_map(|info| Some((recorder.job_of(info.id)?, info))).collect();
    let mut trace = recorder.trace();
    let at = recorder.now();
    let mut threads = vec![0; trace.tenants.len()];
    for (job, info) in living {
        let job = &mut trace.jobs[job];
        threads[job.tenant] += info.threads;
        job.add_progress(at, info.progress);
    }
    let suspended_threads = jobs.iter().map(|info| info.suspended_threads).sum();
    trace.views.push(View { at, nodes, threads, suspended_threads });
}

impl History {
    fn add(&mut self, info: NodeInfo, tenants: &HashMap<String, usize>) {
        self.view.up = matches!(info.state, NodeState::Up | NodeState::Draining);
        self.view.unloaded_bytes = Some(info.unloaded_bytes);
        // What a node did before the run began is not part of it.
        let last = self.last.take().unwrap_or_else(|| info.clone());
        let same_session = last.session == info.session;
        if last.session.is_some() && !same_session {
            let from = self.cpu_s.last().map_or(last.reported_at, |report| report.0);
            self.absences.push(Span { from, until: f64::INFINITY });
        }
        if let Some(absence) = self.absences.last_mut()
            && info.session.is_some()
            && info.reported_at > absence.from
        {
            absence.until = absence.until.min(info.reported_at);
        }
        let counters = if same_session { last.counters } else { Default::default() };
        if info.session.is_some() {
            let Sent { threads_moved, bytes_moved, bytes_replicated } = &mut self.view.sent;
            *threads_moved += info.counters.threads_moved.saturating_sub(counters.threads_moved);
            *bytes_moved += info.counters.bytes_moved.saturating_sub(counters.bytes_moved);
            *bytes_replicated +=
                info.counters.bytes_replicated.saturating_sub(counters.bytes_replicated);
        }

        let loads = &mut self.view.loads;
        if info.reported_at > last.reported_at || self.cpu_s.is_empty() {
            loads.clear();
            let mut totals = self.cpu_s.last().map_or(vec![0.0; tenants.len()], |it| it.1.clone());
            for (name, total_s) in &info.cpu_s {
                let earlier_s = last.cpu_s.get(name).filter(|_| same_session).unwrap_or(&0.0);
                if let Some(&tenant) = tenants.get(name).filter(|_| total_s > earlier_s) {
                    totals[tenant] += total_s - earlier_s;
                    let cpus = (total_s - earlier_s) / (info.reported_at - last.reported_at);
                    loads.entry(tenant).or_default().cpus = cpus;
                }
            }
            self.cpu_s.push((info.reported_at, totals));
            if let Some(now) = info.cores {
                let before = last.cores.filter(|_| same_session).unwrap_or(now);
                let mut totals = self.cores_s.last().map_or(vec![0.0; 3], |it| it.1.clone());
                totals[IDLE] += now.idle_s - before.idle_s;
                totals[OWN] += now.node_s - before.node_s;
                totals[CONTROL] += now.control_s.unwrap_or(0.0) - before.control_s.unwrap_or(0.0);
                self.cores_s.push((info.reported_at, totals));
            }
            for (series, now, before) in [
                (&mut self.spun_s, &info.spun_s, &last.spun_s),
                (&mut self.charged_s, &info.charged_s, &last.charged_s),
            ] {
                let mut totals = series.last().map_or(vec![0.0; tenants.len()], |it| it.1.clone());
                for (name, total_s) in now {
                    let earlier_s = before.get(name).filter(|_| same_session).unwrap_or(&0.0);
                    tenants.get(name).inspect(|&&it| totals[it] += (total_s - earlier_s).max(0.0));
                }
                series.push((info.reported_at, totals));
            }
        }
        loads.values_mut().for_each(|load| (load.threads, load.bytes) = (0, 0));
        for job in &info.jobs {
            if let Some(&tenant) = tenants.get(&job.tenant) {
                let load = loads.entry(tenant).or_default();
                load.threads += job.threads;
                load.bytes += job.memory_bytes;
            }
        }
        self.last = Some(info);
    }
}

/// Between two reports, a tenant is taken to have used CPU evenly.
fn total_at(series: &Series, tenant: usize, at: f64) -> f64 {
    let after = series.partition_point(|report| report.0 <= at);
    match (series[..after].last(), series.get(after)) {
        (Some((from, earlier)), Some((until, later))) => {
            earlier[tenant] + (later[tenant] - earlier[tenant]) * (at - from) / (until - from)
        }
        (earlier, _) => earlier.map_or(0.0, |report| report.1[tenant]),
    }
}

/// Adds what only the nodes can tell: which CPU time was spinning, and for whom their threads' clocks ran.
pub fn add_reported(samples: &mut [Sample], histories: &[History], began_at: f64) {
    let series = |of: fn(&History) -> &Series| {
        let is_used = |it: &&Series| it.last().is_some_and(|it| it.1.iter().any(|&s| s > 0.0));
        Vec::from_iter(histories.iter().map(of).filter(is_used))
    };
    let all = [series(|it| &it.spun_s), series(|it| &it.charged_s)];
    for sample in samples {
        [sample.spun_s, sample.charged_s] = all.each_ref().map(|nodes| {
            let total =
                |tenant| nodes.iter().map(|it| total_at(it, tenant, began_at + sample.at)).sum();
            (0..sample.cpu_s.len()).filter(|_| !nodes.is_empty()).map(total).collect()
        });
    }
}

/// Stands in for the kernel's samples when the nodes are on other machines.
/// `began_at` is the start of the timeline by the cluster's clock.
pub fn samples(trace: &Trace, histories: &[History], began_at: f64) -> Vec<Sample> {
    let sample = |view: &View| {
        let total = |of: fn(&History) -> &Series, column| -> f64 {
            histories.iter().map(|it| total_at(of(it), column, began_at + view.at)).sum()
        };
        let cpu_s = Vec::from_iter((0..trace.tenants.len()).map(|at| total(|it| &it.cpu_s, at)));
        let (idle_s, own_s) = (total(|it| &it.cores_s, IDLE), total(|it| &it.cores_s, OWN));
        let host = histories.iter().all(|it| !it.cores_s.is_empty()).then(|| Host {
            idle_s,
            workers_cpu_s: cpu_s.iter().sum(),
            runtime_cpu_s: own_s,
            throttled_cpu_s: own_s,
            ..Host::default()
        });
        let control_cpu_s = total(|it| &it.cores_s, CONTROL);
        let overhead = host.map(|_| Overhead { nodes_cpu_s: own_s, control_cpu_s });
        Sample { at: view.at, cpu_s, host, overhead, ..Sample::default() }
    };
    trace.views.iter().map(sample).collect()
}

/// Each time that a node lost its session, the earliest first. The cause cannot be seen from here.
pub fn outages(histories: &[History], began_at: f64, ended_s: f64) -> Vec<Outage> {
    let outages = histories.iter().enumerate().flat_map(|(node, history)| {
        history.absences.iter().map(move |absence| {
            let (from, until) = (absence.from - began_at, absence.until - began_at);
            Outage { node, fault: Fault::Crash, during: Span { from, until: until.min(ended_s) } }
        })
    });
    let mut outages: Vec<_> = outages.collect();
    outages.sort_by(|a, b| a.during.from.total_cmp(&b.during.from));
    outages
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::api::CoreTimes;

    fn history(reports: &[(Option<u32>, f64)]) -> History {
        let mut history = History::default();
        for &(session, reported_at) in reports {
            let info = NodeInfo {
                name: "n".into(),
                state: if session.is_some() { NodeState::Up } else { NodeState::Down },
                pid: 1,
                threads: 0,
                memory_bytes: 0,
                memory_capacity_bytes: 0,
                exposed_threads: 0,
                unloaded_bytes: 0,
                cpus: 1.0,
                address: String::new(),
                machine: String::new(),
                rack: String::new(),
                link_bits_per_s: None,
                session,
                reported_at,
                jobs: Vec::new(),
                cpu_s: Default::default(),
                spun_s: Default::default(),
                charged_s: Default::default(),
                cores: session.filter(|_| reported_at > 0.0).map(|session| CoreTimes {
                    idle_s: f64::from(session) * 1e3 + reported_at / 2.0,
                    node_s: reported_at / 4.0,
                    control_s: Some(reported_at / 8.0),
                }),
                counters: Default::default(),
            };
            history.add(info, &HashMap::new());
        }
        history
    }

    #[test]
    fn the_cores_times_are_summed_from_the_runs_start_and_across_a_reboot() {
        let steady = history(&[(Some(1), 100.0), (Some(1), 116.0)]);
        let rebooted = [(Some(2), 100.0), (Some(2), 102.0), (Some(3), 106.0), (Some(3), 108.0)];
        let trace = Trace { views: vec![View { at: 8.0, ..View::default() }], ..Trace::default() };
        let sample = samples(&trace, &[steady, history(&rebooted)], 100.0).remove(0);
        let host = sample.host.unwrap();
        assert_eq!((host.idle_s, host.runtime_cpu_s), (6.0, 3.0));
        let overhead = sample.overhead.unwrap();
        assert_eq!((overhead.nodes_cpu_s, overhead.control_cpu_s), (3.0, 1.5));
    }

    #[test]
    fn a_node_is_out_from_its_last_report_until_its_next_sessions_first() {
        let steady = history(&[(Some(1), 101.0), (Some(1), 109.0)]);
        let gone = history(&[(Some(2), 101.0), (Some(2), 105.0), (None, 0.0)]);
        let back =
            [(Some(3), 102.0), (None, 0.0), (Some(4), 0.0), (Some(4), 107.0), (Some(4), 108.0)];
        let outages = outages(&[steady, gone, history(&back)], 100.0, 20.0);
        let seen = outages.iter().map(|it| (it.node, it.during.from, it.during.until));
        assert_eq!(Vec::from_iter(seen), [(2, 2.0, 7.0), (1, 5.0, 20.0)]);
    }
}
