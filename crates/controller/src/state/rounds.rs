//! The leader's side of cells: stewards' rounds, and the way by which each node is reached.

use super::State;
use std::collections::BTreeMap;
use std::mem::take;
use tidewater_model::NodeId;
use tidewater_protocol::wire::cell::{Round, RoundAnswer};
use tidewater_protocol::wire::peer::Notice;

/// How a node's last heartbeat came, and so how it is poked.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Route {
    Direct,
    Steward(String),
    /// A new leader does not dial a thousand nodes. Each hears its news with its next advice.
    Unknown,
}

/// For each steward, or for `None`, the pokes that go by way of it and their nodes' addresses.
pub type Pokes = BTreeMap<Option<String>, Vec<(String, Notice)>>;

impl State {
    /// Like [`State::heartbeat`], it shows only what is durable.
    pub fn round(&mut self, round: Round) -> RoundAnswer {
        let Round { id, address, members_version, heartbeats, returned } = round;
        // A leader still serves as steward to those that have yet to be sent elsewhere.
        if address != self.address {
            self.cells.trust_until(&address, self.now + self.leases.lock().lease() / 3);
        }
        returned.into_iter().for_each(|seat| self.leases.lock().take_back(seat, id));
        let warrants = heartbeats.into_iter().map(|(sender, heartbeat)| {
            if !self.is_from_its_seat(&sender, &heartbeat) || self.is_expelled(heartbeat.seat.node)
            {
                return None;
            }
            let lease = self.leases.lock().warrant(heartbeat.seat, id, self.now)?;
            Some((lease, self.advise(heartbeat, Route::Steward(address.clone()))))
        });
        let warrants = warrants.collect();
        RoundAnswer { members: self.published.members.since(members_version).collect(), warrants }
    }

    pub fn needs_stewards(&self) -> bool {
        !self.cells.is_leaders(self.last_ids.node)
    }

    pub fn take_pokes(&mut self) -> Pokes {
        let (heartbeat, sync) = (take(&mut self.poke_to_heartbeat), take(&mut self.poke_to_sync));
        let mut pokes = Pokes::new();
        for id in heartbeat.union(&sync) {
            let poke = Notice::Poke { heartbeat: heartbeat.contains(id), sync: sync.contains(id) };
            if let Some((steward, address)) = self.way_to(*id) {
                pokes.entry(steward).or_default().push((address, poke));
            }
        }
        pokes
    }

    fn way_to(&self, id: NodeId) -> Option<(Option<String>, String)> {
        let address = self.contact_of(id)?;
        match &self.nodes[&id].route {
            Route::Direct => Some((None, address)),
            Route::Steward(steward) => Some((Some(steward.clone()), address)),
            Route::Unknown => None,
        }
    }
}
