//! Samples what the cluster tells a client about its nodes and jobs.

use super::Recorder;
use crate::trace::{NodeView, Sample, Sent, Trace, View};
use std::collections::HashMap;
use tidewater_client::Client;
use tidewater_model::api::{JobInfo, NodeInfo, NodeState};

const PERIOD_S: f64 = 0.05;

/// A node's counters start again with each session. These do not.
#[derive(Default)]
pub struct History {
    last: Option<NodeInfo>,
    view: NodeView,
    /// For each report, its time by the cluster's clock and each tenant's CPU time so far.
    cpu_s: Vec<(f64, Vec<f64>)>,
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
    recorder.every(PERIOD_S.max(nodes.len() as f64 * 4e-4), || {
        let (jobs, infos) = match client.jobs().and_then(|jobs| Ok((jobs, client.nodes()?))) {
            Ok(answers) => answers,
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
    trace.views.push(View { at, nodes, threads });
}

impl History {
    fn add(&mut self, info: NodeInfo, tenants: &HashMap<String, usize>) {
        self.view.up = matches!(info.state, NodeState::Up | NodeState::Draining);
        // What a node did before the run began is not part of it.
        let last = self.last.take().unwrap_or_else(|| info.clone());
        let same_session = last.session == info.session;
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

    /// Between two reports, a tenant is taken to have used CPU evenly.
    fn cpu_s_at(&self, tenant: usize, at: f64) -> f64 {
        let after = self.cpu_s.partition_point(|report| report.0 <= at);
        match (self.cpu_s[..after].last(), self.cpu_s.get(after)) {
            (Some((from, earlier)), Some((until, later))) => {
                earlier[tenant] + (later[tenant] - earlier[tenant]) * (at - from) / (until - from)
            }
            (earlier, _) => earlier.map_or(0.0, |report| report.1[tenant]),
        }
    }
}

/// Stands in for the kernel's samples when the nodes are on other machines.
/// `began_at` is the start of the timeline by the cluster's clock.
pub fn samples(trace: &Trace, histories: &[History], began_at: f64) -> Vec<Sample> {
    let sample = |view: &View| {
        let total =
            |tenant| histories.iter().map(|it| it.cpu_s_at(tenant, began_at + view.at)).sum();
        Sample { at: view.at, cpu_s: (0..trace.tenants.len()).map(total).collect(), memory: vec![] }
    };
    trace.views.iter().map(sample).collect()
}
