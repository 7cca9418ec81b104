//! Cells: which nodes a steward speaks for, and the way by which each node is reached.

use super::Membership;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::cells::Cells;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::warrants::RoundId;

/// How a node's last heartbeat came, and so how it is poked.
#[derive(Clone, Debug, PartialEq)]
pub enum Route {
    Direct,
    Steward(String),
    /// A new leader does not dial a thousand nodes. Each hears its news with its next advice.
    Unknown,
}

impl Membership {
    pub fn cells(&self) -> &Cells {
        &self.cells
    }

    /// Another controller has made a round, so nodes may be sent to it.
    pub fn trust_steward(&mut self, now: Duration, address: &str) {
        self.cells.trust_until(address, now + self.leases.lock().lease() / 3);
    }

    /// Lets a steward renew leases of the length returned, unless the session is over.
    pub fn warrant(&mut self, now: Duration, seat: Seat, round: RoundId) -> Option<Duration> {
        self.leases.lock().warrant(seat, round, now)
    }

    pub fn take_back_warrant(&mut self, seat: Seat, round: RoundId) {
        self.leases.lock().take_back(seat, round);
    }

    /// The steward to go through, if any, and the node's address.
    pub fn way_to(&self, id: NodeId) -> Option<(Option<String>, String)> {
        let address = self.contact_of(id)?;
        match &self[id].route {
            Route::Direct => Some((None, address)),
            Route::Steward(steward) => Some((Some(steward.clone()), address)),
            Route::Unknown => None,
        }
    }
}
