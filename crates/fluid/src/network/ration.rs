//! Says how far each lane gets in a tick: at the rate that its pacer grants, unless something else
//! is tighter.
//!
//! Invariant: no uplink, disk or core does more in a tick than it could. Each is divided max-min in
//! turn, so what a later one takes from a lane is not handed to others by an earlier one.

use super::convoy::Load;
use super::hardware::Hardware;
use crate::node::Node;
use crate::world::TICK;
use std::collections::BTreeMap;
use tidewater_scheduler::{Claim, MaxMin};

const TICK_S: f64 = TICK.as_millis() as f64 / 1e3;

/// The two ways by which a byte comes.
const LINK: usize = 0;
const DISK: usize = 1;

/// One lane's bytes in this tick.
pub struct Haul {
    pub from: usize,
    pub to: usize,
    pub order: u64,
    pub lane: usize,
    pub load: Load,
    pub by_link: f64,
    pub by_disk: f64,
}

struct Fleet<'a> {
    hardware: &'a Hardware,
    nodes: &'a [Node],
}

/// Fills in each haul's bytes, given the rates that its pacer allows.
pub fn ration(hauls: &mut [Haul], rates: &[f64], hardware: &Hardware, nodes: &[Node]) {
    let fleet = Fleet { hardware, nodes };
    fleet.read(hauls);
    for (haul, rate) in hauls.iter_mut().zip(rates) {
        let left = haul.load.changed_bytes + haul.load.unchanged_bytes - haul.by_disk;
        let dearer_end = hardware.send_cpu_s_per_gb.max(hardware.receive_cpu_s_per_gb);
        let by_one_core = TICK_S / fleet.cpu_s_per_byte(haul, dearer_end);
        haul.by_link = (rate * hardware.payload * TICK_S).min(by_one_core).min(left.max(0.0));
    }
    fleet.cross_uplinks(hauls);
    // A destination whose readers wait for a core half the time declines the link's help.
    for (parts, haul) in fleet.share_cores(hauls).into_iter().zip(hauls.iter_mut()) {
        if parts[DISK] < 0.5 && !hardware.always_helps {
            haul.by_link = haul.by_link.min(haul.load.ready_bytes);
        }
    }
    for (parts, haul) in fleet.share_cores(hauls).into_iter().zip(hauls) {
        (haul.by_link, haul.by_disk) = (parts[LINK] * haul.by_link, parts[DISK] * haul.by_disk);
    }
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

    fn read(&self, hauls: &mut [Haul]) {
        for haul in hauls.iter_mut() {
            let readable = haul.load.readers as f64 * self.hardware.reader_mb_per_s * 1e6 * TICK_S;
            haul.by_disk = readable.min(haul.load.unchanged_bytes);
        }
        let reads = hauls.iter().enumerate().map(|(at, it)| (self.host(it.to), at, it.by_disk));
        for (at, part) in divide(reads, |_| self.hardware.disk_mb_per_s * 1e6 * TICK_S) {
            hauls[at].by_disk *= part;
        }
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

    /// What a lane does for its link and what it does for the disk compete as equals.
    /// Returns the part of each that there is CPU for.
    fn share_cores(&self, hauls: &[Haul]) -> Vec<[f64; 2]> {
        let hardware = self.hardware;
        let work = hauls.iter().enumerate().flat_map(|(at, haul)| {
            let cpu_s = |bytes: f64, per_gb| bytes * self.cpu_s_per_byte(haul, per_gb);
            let (from, to) = (self.host(haul.from), self.host(haul.to));
            [
                (from, (at, LINK), cpu_s(haul.by_link, hardware.send_cpu_s_per_gb)),
                (to, (at, LINK), cpu_s(haul.by_link, hardware.receive_cpu_s_per_gb)),
                (from, (at, DISK), cpu_s(haul.by_disk, 0.0)),
                (to, (at, DISK), cpu_s(haul.by_disk, hardware.load_cpu_s_per_gb)),
            ]
        });
        // Two ends on one host slow down together, so they make one claim.
        let mut hosts: BTreeMap<(&str, (usize, usize)), f64> = BTreeMap::new();
        work.for_each(|(host, way, s)| *hosts.entry((host, way)).or_default() += s);
        let uses = hosts.into_iter().map(|((host, way), cpu_s)| (host, way, cpu_s));
        let mut parts = vec![[1.0_f64; 2]; hauls.len()];
        for ((at, way), part) in divide(uses, |_| hardware.move_cpus * TICK_S) {
            parts[at][way] = parts[at][way].min(part);
        }
        parts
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
            let load = Load { thread_bytes: 1e9, changed_bytes: 1e9, ..Load::default() };
            Haul { from, to, order: 0, lane: 0, load, by_link: 0.0, by_disk: 0.0 }
        };
        let mut hauls = [(0, 3), (1, 6), (2, 0)].map(haul);
        ration(&mut hauls, &[125e6; 3], &hardware, &Vec::from_iter((0..9).map(node)));
        assert_eq!(hauls.map(|haul| (haul.by_link / TICK_S).round()), [62.5e6, 62.5e6, 125e6]);
    }
}
