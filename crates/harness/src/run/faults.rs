//! The timeline's faults.

use super::Stage;
use crate::{
    scenario::{Fault, Label},
    testbed::Testbed,
    trace::{NodeView, Outage, Span, Trace},
};
use anyhow::{Context, Result, ensure};
use tidewater_model::api::NodeInfo;

/// How far back "busiest" looks.
const LATELY_S: f64 = 2.0;
const POLL_S: f64 = 0.05;

/// Strikes `count` nodes together: the one that is named, and those that follow it.
pub fn inflict(
    stage: &Stage,
    wanted: Fault,
    node: &Label,
    count: usize,
    lasts_s: Option<f64>,
) -> Result<()> {
    let recorder = stage.recorder;
    let testbed = stage.testbed.context("faults need a cluster that the harness started")?;
    if *node == Label::Name("leader".into()) {
        ensure!(wanted == Fault::Crash, "the only fault that the leader can be given is `crash`");
        return crash_leader(stage, testbed, lasts_s);
    }
    let (first, all) = (choose(&recorder.trace(), node)?, stage.nodes.len());
    let nodes = Vec::from_iter((first..first + count.min(all)).map(|node| node % all));
    let fault = testbed.nearest_fault(wanted);
    if fault != wanted {
        recorder.note("without namespaces no node can be isolated, so it was paused".into());
    }
    let from = recorder.now();
    let during = Span { from, until: stage.limit_s };
    recorder.trace().outages.extend(nodes.iter().map(|&node| Outage { node, fault, during }));
    nodes.iter().try_for_each(|&node| testbed.strike(node, fault))?;
    let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
    recorder.note(format!("{fault:?} of {}{others} at {from:.1} s", testbed.node_name(first)));
    if lasts_s.is_some_and(|lasts_s| recorder.sleep_until(from + lasts_s)) {
        nodes.iter().try_for_each(|&node| testbed.heal(node, fault))?;
        // Until a restarted node has joined, the cluster still shows the threads that died with it.
        let are_back = |infos: Vec<NodeInfo>| {
            nodes.iter().map(|&node| testbed.node_name(node)).all(|name| {
                infos.iter().any(|it| it.name == name && Some(it.pid) == testbed.cluster.pid(name))
            })
        };
        while !are_back(stage.client.nodes()?)
            && recorder.now() < stage.limit_s
            && recorder.sleep_until(recorder.now() + POLL_S)
        {}
        for outage in recorder.trace().outages.iter_mut().filter(|it| it.during == during) {
            outage.during.until = recorder.now();
        }
    }
    Ok(())
}

fn crash_leader(stage: &Stage, testbed: &Testbed, lasts_s: Option<f64>) -> Result<()> {
    let (recorder, cluster) = (stage.recorder, &testbed.cluster);
    let address = stage.client.cluster()?.leader;
    let name = cluster.controller_at(&address).context("the leader is not of this cluster")?;
    let from = recorder.now();
    cluster.kill(&name)?;
    recorder.note(format!("Crash of {name}, the leader, at {from:.1} s"));
    if lasts_s.is_some_and(|lasts_s| recorder.sleep_until(from + lasts_s)) {
        cluster.restart(&name)?;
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
