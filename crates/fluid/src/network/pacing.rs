//! Every node's storm control: the shipped ledgers, bargaining with one another.
//!
//! They know of nothing but their own links. An uplink, a disk or a core that holds a flow back shows
//! only as a smaller appetite, as it does on a real node.

use crate::world::TICK;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_transport::bargain::{Appetite, FILL, FlowId, Ledger};
use tidewater_transport::{Flow, Urge};

#[derive(Default)]
pub struct Pacers {
    ledgers: BTreeMap<usize, Ledger<usize>>,
    streams: BTreeMap<FlowId, Stream>,
}

pub struct Wish {
    pub id: FlowId,
    pub from: usize,
    pub to: usize,
    pub flow: Flow,
    pub urge: Urge,
}

struct Stream {
    from: usize,
    to: usize,
    appetite: Appetite,
    rate: f64,
}

impl Pacers {
    /// The rate of each wish for this tick. Streams that are no longer wished for are stopped.
    pub fn rates(&mut self, wishes: &[Wish], link_bytes_per_s: impl Fn(usize) -> f64) -> Vec<f64> {
        let mut old = std::mem::take(&mut self.streams);
        for &Wish { id, from, to, flow, urge } in wishes {
            let new = || Stream { from, to, appetite: Appetite::default(), rate: 0.0 };
            let stream = old.remove(&id).unwrap_or_else(new);
            self.ledgers.entry(from).or_default().want(to, id, flow, stream.appetite.limit(), urge);
            self.streams.insert(id, stream);
        }
        for (id, stream) in old {
            self.ledgers.entry(stream.from).or_default().stop(stream.to, id);
        }
        // A tick is as long as a real pacer's round. Each speaks once, and then as it hears others.
        self.ledgers.retain(|_, ledger| !ledger.is_idle());
        let (mut stirred, mut is_round) = (BTreeSet::from_iter(self.ledgers.keys().copied()), true);
        while !stirred.is_empty() {
            let speakers = std::mem::take(&mut stirred);
            let mut signals = Vec::new();
            for &node in &speakers {
                let capacity = FILL * link_bytes_per_s(node);
                let settled =
                    self.ledgers.entry(node).or_default().settle(capacity, capacity, is_round);
                for (id, rate) in settled.rates {
                    self.streams.entry(id).and_modify(|stream| stream.rate = rate);
                }
                signals.extend(settled.signals.into_iter().map(|(to, signal)| (node, to, signal)));
            }
            for (from, to, signal) in signals {
                self.ledgers.entry(to).or_default().hear(from, signal);
                stirred.insert(to);
            }
            is_round = false;
        }
        wishes.iter().map(|wish| self.streams[&wish.id].rate).collect()
    }

    pub fn note_sent(&mut self, id: FlowId, wire_bytes: f64) {
        if let Some(stream) = self.streams.get_mut(&id).filter(|stream| stream.rate.is_finite()) {
            stream.appetite.observe(TICK, stream.rate, wire_bytes);
        }
    }
}
