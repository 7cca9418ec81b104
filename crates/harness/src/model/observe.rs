//! Looks at the model as the harness looks at a real cluster, but without delay.

use crate::trace::{Load, NodeView, PlacedThread, Sample, Sent, ThreadTimes, View};
use std::collections::BTreeMap;
use tidewater_fluid::World;

/// Takes the CPU time that nodes have counted so far out of the way of their restarts.
#[derive(Default)]
pub struct Clocks {
    /// By node and tenant: the total so far, and the node's own count at the last sample.
    cpu_s: BTreeMap<(usize, usize), (f64, f64)>,
    threads: tidewater_fluid::thread_time::ThreadTimes,
}

impl Clocks {
    pub fn thread_times(&mut self, world: &World, at: f64) -> ThreadTimes {
        ThreadTimes {
            at,
            total_s: self.threads.read(world).iter().map(|it| it.seconds()).collect(),
        }
    }

    pub fn sample(&mut self, world: &World, at: f64) -> Sample {
        for (index, node) in world.nodes.iter().enumerate() {
            for (tenant, used) in &node.cpu_used {
                let (total, last) = self.cpu_s.entry((index, tenant.0 as usize)).or_default();
                *total += (used.as_secs_f64() - *last).max(0.0);
                *last = used.as_secs_f64();
            }
        }
        let mut cpu_s = vec![0.0; world.weights.len()];
        self.cpu_s.iter().for_each(|(&(_, tenant), (total, _))| cpu_s[tenant] += total);
        Sample { at, cpu_s, ..Sample::default() }
    }
}

pub fn view(world: &World, at: f64) -> View {
    let mut threads = vec![0; world.weights.len()];
    let nodes = world.nodes.iter().map(|node| {
        let mut loads: BTreeMap<usize, Load> = BTreeMap::new();
        for (job, worker) in &node.workers {
            let tenant = world.jobs[job].job.tenant.0 as usize;
            let load = loads.entry(tenant).or_default();
            load.threads += worker.threads.len() as u64;
            load.bytes += worker.threads.iter().map(|thread| thread.bytes).sum::<u64>();
            load.cpus += worker.pace() * worker.threads.len() as f64;
            threads[tenant] += worker.threads.len() as u64;
        }
        let sent = Sent {
            threads_moved: node.sent.threads_moved,
            bytes_moved: node.sent.bytes_moved,
            bytes_replicated: node.sent.bytes_replicated,
        };
        NodeView { up: node.member.session.is_some(), loads, sent, unloaded_bytes: None }
    });
    let nodes = nodes.collect();
    world.homeless.iter().for_each(|(job, _)| threads[world.jobs[job].job.tenant.0 as usize] += 1);
    View { at, nodes, threads, suspended_threads: 0 }
}

pub fn census(world: &World) -> Vec<PlacedThread> {
    let mut placed = Vec::new();
    for (node, modelled) in world.nodes.iter().enumerate() {
        for (job, worker) in &modelled.workers {
            let tenant = world.jobs[job].job.tenant.0 as usize;
            let threads = worker.threads.iter();
            placed.extend(threads.map(|it| PlacedThread { tenant, node, bytes: it.bytes }));
        }
    }
    placed
}
