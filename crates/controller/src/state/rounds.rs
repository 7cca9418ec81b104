//! The leader's side of cells: stewards' rounds, and the pokes that go by way of them.

use super::State;
use crate::membership::Route;
use std::collections::BTreeMap;
use std::mem::take;
use tidewater_protocol::wire::cell::{Round, RoundAnswer};
use tidewater_protocol::wire::peer::Notice;

/// For each steward, or for `None`, the pokes that go by way of it and their nodes' addresses.
pub type Pokes = BTreeMap<Option<String>, Vec<(String, Notice)>>;

impl State {
    /// Like [`State::heartbeat`], it shows only what is durable.
    pub fn round(&mut self, round: Round) -> RoundAnswer {
        let Round { id, address, members_version, heartbeats, returned } = round;
        // A leader still serves as steward to those that have yet to be sent elsewhere.
        if address != self.address {
            self.members.trust_steward(self.now, &address);
        }
        returned.into_iter().for_each(|seat| self.members.take_back_warrant(seat, id));
        let warrants = heartbeats.into_iter().map(|(sender, heartbeat)| {
            if !self.may_renew(&sender, &heartbeat) {
                return None;
            }
            let lease = self.members.warrant(self.now, heartbeat.seat, id)?;
            Some((lease, self.advise(heartbeat, Route::Steward(address.clone()))))
        });
        let warrants = warrants.collect();
        RoundAnswer { members: self.published.members.since(members_version).collect(), warrants }
    }

    pub fn needs_stewards(&self) -> bool {
        !self.members.cells().is_leaders(self.last_ids.node)
    }

    pub fn take_pokes(&mut self) -> Pokes {
        let (heartbeat, sync) = (take(&mut self.poke_to_heartbeat), take(&mut self.poke_to_sync));
        let mut pokes = Pokes::new();
        for id in heartbeat.union(&sync) {
            let poke = Notice::Poke { heartbeat: heartbeat.contains(id), sync: sync.contains(id) };
            if let Some((steward, address)) = self.members.way_to(*id) {
                pokes.entry(steward).or_default().push((address, poke));
            }
        }
        pokes
    }
}
