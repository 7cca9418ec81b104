//! Plays a scenario on the [fluid model](tidewater_fluid) of a cluster, in simulated time.
//!
//! Invariant: it yields a [`Trace`] like any other run, so the same code works out its figures, and
//! they are always labelled as a model. What it does not model is absent from the trace, and so `null`.

mod alone;
mod observe;
mod play;
#[cfg(test)]
mod tests;
mod workload;

use crate::{
    scenario::{Scenario, Schedule, TenantGroup},
    testbed,
    trace::{Conditions, Node, Span, Tenant, Trace},
};
use anyhow::{Context, Result};
use std::path::Path;
use tidewater_fluid::{Hardware, Network, World};

const NOTE: &str = "a MODEL, not a measurement: no program ran and no answer was checked; moves take \
    no CPU from tenants, and checkpoints and restores take no time";

pub fn hardware(path: &Path) -> Result<Hardware> {
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot use {} as a model's hardware", path.display()))
}

pub fn run(scenario: &Scenario, hardware: Hardware, mut conditions: Conditions) -> Result<Trace> {
    let schedule = Schedule::new(scenario, conditions.seed);
    (conditions.tier, conditions.links_shaped) = ("model".into(), true);
    conditions.notes.push(NOTE.into());
    let tenant = |(name, group): (String, &TenantGroup)| Tenant {
        name,
        group: group.name.clone(),
        weight: group.weight,
        max_threads: group.max_threads,
    };
    let spike =
        schedule.spike.map(|(from, until)| Span { from, until: until.unwrap_or(scenario.limit_s) });
    let mut trace = Trace {
        conditions,
        nodes: nodes(scenario),
        tenants: scenario.each_tenant().map(tenant).collect(),
        spike,
        spike_ran_out: matches!(schedule.spike, Some((_, None))),
        ..Trace::of(scenario)
    };

    trace.coupled = alone::coupled(scenario, &trace, &hardware)?;
    let placing_s = hardware.placing_us_per_node / 1e6 * trace.nodes.len() as f64;
    let world = world(&trace, hardware);
    let ended_s = play::play(scenario, &schedule, world, placing_s, &mut trace)?;
    trace.close(scenario.margin_s, ended_s);
    Ok(trace)
}

/// An empty cluster with the trace's nodes and tenants.
fn world(trace: &Trace, hardware: Hardware) -> World {
    let nodes = trace.nodes.iter().zip(0..).map(|(node, id)| {
        let mut modelled = tidewater_fluid::Node::new(id, node.cpus, node.memory_bytes);
        modelled.delivers = 1.0 - node.shortfall;
        modelled.with(|spec| {
            (spec.machine, spec.rack) = (node.machine.clone(), node.rack.clone());
            spec.link_bits_per_s = node.link_bits_per_s;
        })
    });
    let mut world = World::new(nodes, &Vec::from_iter(trace.tenants.iter().map(|it| it.weight)));
    world.network = Some(Network::new(hardware));
    world
}

fn nodes(scenario: &Scenario) -> Vec<Node> {
    let node = |(options, shortfall): (tidewater_local::NodeOptions, f64)| Node {
        shortfall,
        is_pinned: scenario.nodes.iter().any(|group| group.pin),
        name: options.name,
        machine: options.machine,
        rack: options.rack.unwrap_or_default(),
        cpus: options.cpus,
        memory_bytes: options.memory_bytes,
        link_bits_per_s: options.link_bits_per_s,
    };
    testbed::nodes(&scenario.nodes).into_iter().zip(scenario.shortfalls()).map(node).collect()
}
