//! A line every few seconds, so that a person can watch the run.

use crate::{observe::Recorder, trace::Trace};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::units::Size;

const PERIOD_S: f64 = 2.0;
const MOST_GROUPS: usize = 4;

pub fn show(recorder: &Recorder) {
    recorder.every(PERIOD_S, || {
        let line = line(&recorder.trace());
        if let Some(line) = line.filter(|_| !recorder.is_stopped()) {
            eprintln!("{:6.1}s  {line}", recorder.now());
        }
    });
}

fn line(trace: &Trace) -> Option<String> {
    let view = trace.views.last().filter(|view| view.at > 1.0)?;
    let ran_out = trace.spike_ran_out && trace.demands.iter().any(|demand| demand.spike);
    let phase = match trace.spike {
        Some(spike) if spike.contains(view.at) && !ran_out => "SPIKE",
        _ if view.at < trace.cycle.from => "warm-up",
        _ if view.at > trace.cycle.until => "ending",
        Some(spike) if view.at < spike.from => "before",
        Some(_) => "after",
        None => "running",
    };
    let mut groups = BTreeMap::<usize, (f64, BTreeSet<usize>)>::new();
    for (node, seen) in view.nodes.iter().enumerate().filter(|&(node, _)| trace.usable(view, node))
    {
        for (&tenant, load) in &seen.loads {
            let group = groups.entry(trace.group_of(tenant)).or_default();
            group.0 += load.cpus;
            group.1.extend((load.threads > 0).then_some(node));
        }
    }
    let groups = groups.iter().take(MOST_GROUPS).map(|(&first, (cpus, nodes))| {
        format!("{} {cpus:4.1} CPUs on {:2}", trace.tenants[first].group, nodes.len())
    });
    let sent = view.sent();
    Some(format!(
        "{phase:7}  {} | {} threads, {} moved ({}), {} replicated",
        Vec::from_iter(groups).join(" | "),
        view.threads.iter().sum::<u64>(),
        sent.threads_moved,
        Size(sent.bytes_moved),
        Size(sent.bytes_replicated),
    ))
}
