//! The timeline's faults.

use super::Stage;
use crate::{
    scenario::{Fault, Label},
    trace::{NodeView, Outage, Span, Trace},
};
use anyhow::{Context, Result};
use tidewater_model::api::NodeInfo;

/// How far back "busiest" looks.
const LATELY_S: f64 = 2.0;
const POLL_S: f64 = 0.05;

pub fn inflict(stage: &Stage, wanted: Fault, node: &Label, lasts_s: Option<f64>) -> Result<()> {
    let recorder = stage.recorder;
    let testbed = stage.testbed.context("faults need a cluster that the harness started")?;
    let node = choose(&recorder.trace(), node)?;
    let fault = testbed.nearest_fault(wanted);
    if fault != wanted {
        recorder.note("without namespaces no node can be isolated, so it was paused".into());
    }
    let from = recorder.now();
    let outage = {
        let outages = &mut recorder.trace().outages;
        outages.push(Outage { node, fault, during: Span { from, until: stage.limit_s } });
        outages.len() - 1
    };
    testbed.strike(node, fault)?;
    recorder.note(format!("{fault:?} of {} at {from:.1} s", testbed.node_name(node)));
    if lasts_s.is_some_and(|lasts_s| recorder.sleep_until(from + lasts_s)) {
        testbed.heal(node, fault)?;
        // Until a restarted node has joined, the cluster still shows the threads that died with it.
        let name = testbed.node_name(node);
        let is_back = |it: &NodeInfo| it.name == name && Some(it.pid) == testbed.cluster.pid(name);
        while !stage.client.nodes()?.iter().any(is_back)
            && recorder.now() < stage.limit_s
            && recorder.sleep_until(recorder.now() + POLL_S)
        {}
        recorder.trace().outages[outage].during.until = recorder.now();
    }
    Ok(())
}

fn choose(trace: &Trace, label: &Label) -> Result<usize> {
    let now = trace.views.last().context("the cluster has not been seen yet")?;
    let usable = || (0..trace.nodes.len()).filter(|&node| trace.usable(now, node));
    let bytes = |node: &NodeView| node.loads.values().map(|load| load.bytes).sum::<u64>();
    let earlier = trace.view_at(now.at - LATELY_S);
    let sent =
        |node: usize| now.nodes[node].sent.bytes_moved - earlier.nodes[node].sent.bytes_moved;
    let node = match label {
        Label::Number(node) => Some(*node).filter(|&node| node < trace.nodes.len()),
        Label::Name(name) => match name.as_str() {
            // If nothing is moving, memory breaks the tie.
            "busiest-sender" => usable().max_by_key(|&node| (sent(node), bytes(&now.nodes[node]))),
            "busiest-receiver" => usable().max_by_key(|&node| {
                let held = bytes(&now.nodes[node]);
                (held.saturating_sub(bytes(&earlier.nodes[node])), held)
            }),
            "busiest" => usable().max_by_key(|&node| bytes(&now.nodes[node])),
            name => trace.nodes.iter().position(|node| node.name == name),
        },
    };
    node.with_context(|| {
        format!("{label:?} is no node's name or number, nor `busiest`, `busiest-sender` or `busiest-receiver`")
    })
}
