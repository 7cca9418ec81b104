//! Moves as real hardware would carry them: in lanes, at the rates that the pacers grant, past
//! uplinks and cores. A world without this has a plain wire, on which only links are a limit.

mod convoy;
mod hardware;
mod pacing;
mod ration;

pub use hardware::Hardware;

use crate::world::{TICK, World};
use convoy::{Cargo, Convoy};
use pacing::{Pacers, Wish};
use ration::Haul;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_protocol::lanes;
use tidewater_protocol::wire::control::Order;
use tidewater_transport::{Class, Flow, Urge};

/// From a thread's last byte until it runs again.
const RESUMING: Duration = Duration::from_millis(10);

pub struct Network {
    hardware: Hardware,
    pacers: Pacers,
    /// By order.
    convoys: BTreeMap<u64, Convoy>,
}

impl Network {
    pub fn new(hardware: Hardware) -> Self {
        Self { hardware, pacers: Pacers::default(), convoys: BTreeMap::new() }
    }

    pub(crate) fn replays(&self) -> bool {
        self.hardware.replays
    }

    /// One tick. `room` is each node's free memory.
    pub(crate) fn carry(&mut self, world: &mut World, room: Vec<u64>) {
        let (mut hauls, wishes) = self.load_lanes(world, room);
        let rates = self.pacers.rates(&wishes, |node| world.nodes[node].link_bytes_per_s());
        ration::ration(&mut hauls, &rates, &self.hardware, &world.nodes);
        for (haul, wish) in hauls.iter().zip(wishes) {
            self.pacers.note_sent(wish.id, haul.by_link / self.hardware.payload);
            world.nodes[haul.from].sent.bytes_moved += haul.by_link as u64;
            let convoy = self.convoys.get_mut(&haul.order).expect("it has just been loaded");
            for id in convoy.lanes[haul.lane].carry(haul.by_link) {
                if let Some(mut thread) = world.nodes[haul.from].release(convoy.job, id) {
                    thread.paused_until = world.now + TICK + RESUMING;
                    world.threads_moved[wish.flow.tenant.0 as usize] += 1;
                    world.admit_to(haul.to, convoy.job, thread);
                }
            }
            for id in convoy.lanes[haul.lane].paused() {
                let worker = world.nodes[haul.from].workers.get_mut(&convoy.job);
                let threads = worker.into_iter().flat_map(|worker| &mut worker.threads);
                threads
                    .filter(|it| it.id == id)
                    .for_each(|it| it.paused_until = world.now + 2 * TICK);
            }
        }
        for transfer in world.nodes.iter_mut().flat_map(|node| &mut node.transfers) {
            transfer
                .reserve(self.convoys.get(&transfer.order.id).map_or(0, Convoy::reserved_bytes));
        }
    }

    /// Each lane that has something to carry, and what it asks of the pacer.
    fn load_lanes(&mut self, world: &mut World, mut room: Vec<u64>) -> (Vec<Haul>, Vec<Wish>) {
        let mut old = std::mem::take(&mut self.convoys);
        let (mut hauls, mut wishes) = (Vec::new(), Vec::new());
        for from in 0..world.nodes.len() {
            let node = &world.nodes[from];
            let open = node.transfers.iter().filter(|transfer| !transfer.done && node.is_up());
            let orders = Vec::from_iter(open.map(|transfer| transfer.order.clone()));
            let spec = &node.member.spec;
            let most_lanes = lanes::for_each(orders.len(), spec.link_bits_per_s, spec.cpus);
            for order in orders {
                let convoy =
                    old.remove(&order.id).unwrap_or_else(|| self.form(world, from, &order));
                let (convoy, to) =
                    (self.convoys.entry(order.id).or_insert(convoy), order.to.0 as usize);
                if world.now < convoy.starts_at || !world.nodes[to].is_up() {
                    continue;
                }
                convoy.load(most_lanes, &mut room[to]);
                if convoy.is_empty() {
                    world.nodes[from].finish(order.id);
                }
                let tenant = world.jobs[&order.job].job.tenant;
                let flow =
                    Flow { tenant, weight: world.weights[tenant.0 as usize], class: Class::Move };
                for (nth, lane) in convoy.lanes.iter().enumerate().filter(|it| !it.1.is_idle()) {
                    let id = order.id * lanes::MAX_LANES as u64 + nth as u64;
                    let urge = Urge { backlog_bytes: convoy.backlog_bytes(lane), hurried: false };
                    wishes.push(Wish { id, from, to, flow, urge });
                    let (order, load) = (order.id, lane.load());
                    hauls.push(Haul { from, to, order, lane: nth, load, by_link: 0.0 });
                }
            }
        }
        (hauls, wishes)
    }

    /// The threads that were dealt to an order, largest first.
    fn form(&self, world: &World, from: usize, order: &Order) -> Convoy {
        let rewritten = world.jobs[&order.job].rewritten;
        let threads = world.nodes[from].threads().filter(|it| it.bound_for == Some(order.id));
        let mut waiting = Vec::from_iter(threads.map(|thread| {
            let warm = thread.holders.contains(&order.to);
            Cargo::new(thread.id, thread.bytes, rewritten, warm)
        }));
        waiting.sort_by_key(|cargo| std::cmp::Reverse(cargo.bytes));
        let starts_at = world.now + Duration::from_secs_f64(self.hardware.start_ms / 1e3);
        Convoy { job: order.job, starts_at, waiting: waiting.into(), lanes: Vec::new() }
    }
}
