//! Moving threads. Follow one move:
//!
//! 1. [`dispatch`] makes an order into a *batch*: the threads that are to go to one node.
//! 2. [`departure`] records the intent, and [`send`] offers each thread down a *lane*, or stream.
//! 3. At the other end [`mod@receive`] has [`arrival`] reserve room, and says which pages
//!    the disk there holds. Those are not sent, and are loaded [lazily](crate::transfers::lazy).
//! 4. [`ship`] copies the rest, over several [`stripes`] if it is much, to the thread's [`inflow`].
//! 5. It releases the thread, and [`arrival`] lands it. The thread then has a [`respite`].
//!
//! The decisions are state machines in `tidewater_protocol`: `dispatch` says which thread goes down which
//! lane, `migration` which pages go when, and `custody` who may run the thread at each step.

mod arrival;
mod departure;
mod dispatch;
mod inflow;
mod method;
mod open_lanes;
mod parking;
mod receive;
mod respite;
mod send;
mod ship;
mod stripes;
mod turns;

pub use arrival::Landing;
pub use inflow::{Inflows, receive_stripe};
pub use method::Method;
pub use open_lanes::OpenLanes;
pub use receive::receive;
pub use respite::Respite;
pub use turns::Turns;

use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tidewater_protocol::wire::peer::Arrival;

/// Enough for a storm. In calm times it would take hours to fill, so the old ones go too.
const ARRIVALS_KEPT: usize = 1 << 14;
const ARRIVALS_KEPT_FOR: Duration = Duration::from_secs(600);
/// A gap this long ends a run of moves.
const LULL: Duration = Duration::from_millis(500);
/// Past this, a run of moves holds up no more checkpoints.
const RIGHT_OF_WAY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct State {
    outgoing: dispatch::Outgoing,
    arrivals: VecDeque<Arrival>,
    /// How many have ever been listed.
    listed: u64,
    /// When the present run of moves began, and when the latest of them did.
    traffic: Option<(Instant, Instant)>,
}

impl State {
    fn note_traffic(&mut self) {
        let now = Instant::now();
        let began = self.traffic.filter(|(_, latest)| now < *latest + LULL).map_or(now, |it| it.0);
        self.traffic = Some((began, now));
    }

    /// Whether background writes should leave the disk and the links to moves for now.
    pub fn has_right_of_way(&self) -> bool {
        self.traffic.is_some_and(|(began, latest)| {
            latest.elapsed() < LULL && began.elapsed() < RIGHT_OF_WAY
        })
    }

    /// Whether the planner is moving any threads from here.
    pub fn has_orders(&self) -> bool {
        !self.outgoing.dispatcher.planned_jobs().is_empty()
    }

    pub fn orders_done(&self) -> Vec<u64> {
        self.outgoing.dispatcher.orders_done()
    }

    pub fn forget_old_arrivals(&mut self, now: Duration) {
        while self.arrivals.pop_front_if(|it| it.at + ARRIVALS_KEPT_FOR < now).is_some() {}
        self.arrivals.shrink_to(2 * self.arrivals.len());
    }

    pub fn arrivals(&self, from_serial: u64) -> Vec<Arrival> {
        self.arrivals.iter().filter(|arrival| arrival.serial >= from_serial).cloned().collect()
    }
}
