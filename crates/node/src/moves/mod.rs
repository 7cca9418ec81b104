//! Moving threads. Follow one move: an order becomes a [`convoy`]; [`send`] copies each thread
//! down a lane and releases it; [`receive`] reserves room for it and lands it. Who may run the
//! thread at each step is decided by `tidewater_protocol::custody`.

mod convoy;
mod receive;
mod send;

pub use receive::{Landing, receive};

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_protocol::wire::peer::Arrival;

const ARRIVALS_KEPT: usize = 1 << 14;

#[derive(Default)]
pub struct State {
    convoys: BTreeMap<u64, convoy::Convoy>,
    /// Convoys that may be able to take on another thread, or may have finished.
    restless: BTreeSet<u64>,
    /// Each order in the last advice, and whether it is done.
    orders: BTreeMap<u64, bool>,
    arrivals: VecDeque<Arrival>,
}

impl State {
    pub fn orders_done(&self) -> Vec<u64> {
        self.orders.iter().filter(|(_, done)| **done).map(|(id, _)| *id).collect()
    }

    pub fn arrivals(&self, from_serial: u64) -> Vec<Arrival> {
        self.arrivals.iter().filter(|arrival| arrival.serial >= from_serial).cloned().collect()
    }
}
