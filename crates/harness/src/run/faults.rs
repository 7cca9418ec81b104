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
/// How long a preempted machine lives after its SIGTERM.
const NOTICE_S: f64 = 30.0;
const POLL_S: f64 = 0.05;

/// Strikes `count` nodes together: the one that is named, and those that follow it.
pub(super) fn inflict(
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
    let nodes = victims(stage, node, count)?;
    let fault = testbed.nearest_fault(wanted);
    if fault != wanted {
        recorder.note("without namespaces no node can be isolated, so it was paused".into());
    }
    let from = recorder.now();
    let during = Span { from, until: stage.limit_s };
    recorder.trace().outages.extend(nodes.iter().map(|&node| Outage { node, fault, during }));
    testbed.strike(&nodes, fault)?;
    let names = names(testbed, &nodes);
    let struck_s = stage.witnesses.map(|it| it.note_struck(format!("{fault:?} node"), &names));
    let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
    recorder.note(format!("{fault:?} of {}{others} at {from:.1} s", names[0]));
    if fault == Fault::Preempt {
        serve_notice(stage, testbed, &nodes, during)?;
    }
    if lasts_s.is_some_and(|lasts_s| recorder.sleep_until(from + lasts_s)) {
        let silent_from_s = struck_s.filter(|_| matches!(fault, Fault::Pause | Fault::Isolate));
        stage.witnesses.inspect(|it| it.note_healing(&names, silent_from_s));
        testbed.heal(&nodes, fault)?;
        // Until a restarted node has joined, the cluster still shows the threads that died with it.
        let are_back = |infos: Vec<NodeInfo>| {
            names.iter().all(|name| {
                infos.iter().any(|it| it.name == *name && Some(it.pid) == testbed.cluster.pid(name))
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

/// Waits out the nodes' notice, notes what it cost, and takes their machines away.
fn serve_notice(stage: &Stage, testbed: &Testbed, nodes: &[usize], during: Span) -> Result<()> {
    let (recorder, names) = (stage.recorder, names(testbed, nodes));
    let restores = |infos: &[NodeInfo]| -> u64 {
        infos
            .iter()
            .filter(|it| !names.contains(&it.name))
            .map(|it| it.counters.threads_restored)
            .sum()
    };
    let mut infos = stage.client.nodes()?;
    let (before, mut took_s) = (restores(&infos), 0.0);
    while recorder.now() < during.from + NOTICE_S
        && recorder.sleep_until(recorder.now() + 4.0 * POLL_S)
    {
        if infos.iter().any(|it| names.contains(&it.name) && it.session.is_some()) {
            took_s = recorder.now() - during.from;
        }
        infos = stage.client.nodes()?;
    }
    recorder.trace().restored_in_notices += restores(&infos).saturating_sub(before);
    recorder.note(format!("the nodes used {took_s:.1} s of their {NOTICE_S} s of notice"));
    testbed.take_away(nodes)
}

/// Puts witnesses on the nodes that a fault is going to strike, if those are known by now.
pub(super) fn herd_witnesses(stage: &Stage, node: &Label, count: usize) -> Result<()> {
    let is_known = match node {
        Label::Number(_) => true,
        Label::Name(name) => stage.nodes.contains_key(name),
    };
    if let Some((witnesses, testbed)) = stage.witnesses.zip(stage.testbed).filter(|_| is_known) {
        witnesses.herd_onto(&names(testbed, &victims(stage, node, count)?));
    }
    Ok(())
}

fn victims(stage: &Stage, node: &Label, count: usize) -> Result<Vec<usize>> {
    let (first, all) = (choose(&stage.recorder.trace(), node)?, stage.nodes.len());
    Ok((first..first + count.clamp(1, all)).map(|node| node % all).collect())
}

fn names(testbed: &Testbed, nodes: &[usize]) -> Vec<String> {
    nodes.iter().map(|&node| testbed.node_name(node).to_owned()).collect()
}

fn crash_leader(stage: &Stage, testbed: &Testbed, lasts_s: Option<f64>) -> Result<()> {
    let (recorder, cluster) = (stage.recorder, &testbed.cluster);
    let address = stage.client.cluster()?.leader;
    let name = cluster.controller_at(&address).context("the leader is not of this cluster")?;
    let from = recorder.now();
    cluster.kill(&name)?;
    let names = std::slice::from_ref(&name);
    stage.witnesses.inspect(|it| _ = it.note_struck("Crash leader".into(), names));
    recorder.note(format!("Crash of {name}, the leader, at {from:.1} s"));
    if lasts_s.is_some_and(|lasts_s| recorder.sleep_until(from + lasts_s)) {
        stage.witnesses.inspect(|it| it.note_healing(names, None));
        cluster.restart(&name)?;
    }
    Ok(())
}

pub fn choose(trace: &Trace, label: &Label) -> Result<usize> {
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
