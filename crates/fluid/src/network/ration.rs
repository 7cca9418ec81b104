//! Says how far each lane gets in a tick: at the rate that its pacer grants, unless something else
//! is tighter.
//!
//! Invariant: no uplink or core does more in a tick than it could. Each is divided max-min in
//! turn, so what a later one takes from a lane is not handed to others by an earlier one.

use super::convoy::Load;
use super::hardware::Hardware;
use crate::node::Node;
use crate::world::TICK;
use std::collections::BTreeMap;
use tidewater_scheduler::{Claim, MaxMin};

const TICK_S: f64 = TICK.as_millis() as f64 / 1e3;

/// One lane's bytes in this tick.
pub struct Haul {
    pub from: usize,
    pub to: usize,
    pub order: u64,
    pub lane: usize,
    pub load: Load,
    pub by_link: f64,
}

struct Fleet<'a> {
    hardware: &'a Hardware,
    nodes: &'a [Node],
}

/// Fills in each haul's bytes, given the rates that its pacer allows.
pub fn ration(hauls: &mut [Haul], rates: &[f64], hardware: &Hardware, nodes: &[Node]) {
    let fleet = Fleet { hardware, nodes };
    for (haul, rate) in hauls.iter_mut().zip(rates) {
        let dearer_end = hardware.send_cpu_s_per_gb.max(hardware.receive_cpu_s_per_gb);
        let by_one_core = TICK_S / fleet.cpu_s_per_byte(haul, dearer_end);
        haul.by_link =
            (rate * hardware.payload * TICK_S).min(by_one_core).min(haul.load.left_bytes);
    }
    fleet.cross_uplinks(hauls);
    fleet.share_cores(hauls);
}

impl Fleet<'_> {
    fn host(&self, node: usize) -> &str {
        if self.hardware.one_host { "" } else { &self.nodes[node].member.spec.machine }
    }

    fn rack(&self, node: usize) -> &str {
        &self.nodes[node].member.spec.rack
    }

    /// With the cost of each thread spread over its bytes.
    fn cpu_s_per_byte(&self, haul: &Haul, cpu_s_per_gb: f64) -> f64 {
        cpu_s_per_gb / 1e9 + self.hardware.move_cpu_ms / 1e3 / haul.load.thread_bytes
    }

    fn cross_uplinks(&self, hauls: &mut [Haul]) {
        let uplink = |rack: &str| {
            let nodes = self.nodes.iter().filter(|node| node.member.spec.rack == rack);
            let links: f64 = nodes.map(Node::link_bytes_per_s).sum();
            links / self.hardware.oversubscription * self.hardware.payload * TICK_S
        };
        for end in [|haul: &Haul| haul.from, |haul: &Haul| haul.to] {
            let all = hauls.iter().enumerate();
            let crossing = all.filter(|(_, haul)| self.rack(haul.from) != self.rack(haul.to));
            let uses = crossing.map(|(at, haul)| (self.rack(end(haul)), at, haul.by_link));
            for (at, part) in divide(uses, uplink) {
                hauls[at].by_link *= part;
            }
        }
    }

    fn share_cores(&self, hauls: &mut [Haul]) {
        let hardware = self.hardware;
        // Two ends on one host slow down together, so they make one claim.
        let mut hosts: BTreeMap<(&str, usize), f64> = BTreeMap::new();
        for (at, haul) in hauls.iter().enumerate() {
            let ends =
                [(haul.from, hardware.send_cpu_s_per_gb), (haul.to, hardware.receive_cpu_s_per_gb)];
            for (node, per_gb) in ends {
                let cpu_s = haul.by_link * self.cpu_s_per_byte(haul, per_gb);
                *hosts.entry((self.host(node), at)).or_default() += cpu_s;
            }
        }
        let uses = hosts.into_iter().map(|((host, at), cpu_s)| (host, at, cpu_s));
        let mut parts = vec![1.0_f64; hauls.len()];
        for (at, part) in divide(uses, |_| hardware.move_cpus * TICK_S) {
            parts[at] = parts[at].min(part);
        }
        hauls.iter_mut().zip(parts).for_each(|(haul, part)| haul.by_link *= part);
    }
}

/// Each use names a resource, a user and an amount. Returns the part of it that the user may have.
fn divide<'a, User: Copy>(
    uses: impl Iterator<Item = (&'a str, User, f64)>,
    capacity: impl Fn(&str) -> f64,
) -> Vec<(User, f64)> {
    let mut users: BTreeMap<&str, Vec<(User, Claim)>> = BTreeMap::new();
    for (resource, user, demand) in uses.filter(|it| it.2 > 0.0) {
        users.entry(resource).or_default().push((user, Claim { weight: 1.0, demand }));
    }
    let parts = users.into_iter().flat_map(|(resource, users)| {
        let split = MaxMin::new(capacity(resource), users.iter().map(|(_, claim)| *claim));
        users.into_iter().map(move |(user, claim)| (user, split.share(claim) / claim.demand))
    });
    parts.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_that_leave_a_rack_share_its_uplink_and_those_within_it_do_not() {
        let hardware =
            Hardware { payload: 1.0, oversubscription: 3.0, move_cpus: 1.0, ..Hardware::default() };
        let node = |id| Node::new(id, 1.0, 0).with(|spec| spec.rack = format!("{}", id / 3));
        let haul = |(from, to)| {
            let load = Load { thread_bytes: 1e9, left_bytes: 1e9 };
            Haul { from, to, order: 0, lane: 0, load, by_link: 0.0 }
        };
        let mut hauls = [(0, 3), (1, 6), (2, 0)].map(haul);
        ration(&mut hauls, &[125e6; 3], &hardware, &Vec::from_iter((0..9).map(node)));
        assert_eq!(hauls.map(|haul| (haul.by_link / TICK_S).round()), [62.5e6, 62.5e6, 125e6]);
    }
}
