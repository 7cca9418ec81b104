//! Decides which connection to close when too many are open.
//!
//! A new connection is always accepted. It is a stranger's until it shows a valid token, and strangers
//! have a limit of their own, so they displace only one another. Past either limit, whoever has the most
//! connections loses its oldest. Among equals, an address that has shown a token before comes last, so
//! a flood from very many addresses cannot take its only connection.

use crate::state::Scope;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use tidewater_model::TenantId;
use tokio::sync::Notify;

const MOST_FAMILIAR_ADDRESSES: usize = 4096;

pub struct Connections(Mutex<Table>);

struct Table {
    strangers: Pool<IpAddr>,
    /// By tenant. The administrator's are under `None`.
    known: Pool<Option<TenantId>>,
    accepted: u64,
}

/// Each party's connections by their serial numbers, and how to close them.
struct Pool<Party> {
    parties: BTreeMap<Party, BTreeMap<u64, Arc<Notify>>>,
    familiar: BTreeSet<Party>,
    count: usize,
    limit: usize,
}

/// One connection's place in the table, which it gives up when it is dropped.
pub struct Connection {
    connections: Arc<Connections>,
    serial: u64,
    from: IpAddr,
    /// The first valid token that it showed.
    scope: Mutex<Option<Scope>>,
    evicted: Arc<Notify>,
}

impl Connections {
    pub fn new(most_strangers: usize, most_known: usize) -> Arc<Self> {
        let (strangers, known) = (Pool::new(most_strangers), Pool::new(most_known));
        Arc::new(Self(Mutex::new(Table { strangers, known, accepted: 0 })))
    }

    pub fn accept(self: &Arc<Self>, from: IpAddr) -> Connection {
        let from = tidewater_transport::host_of(from);
        let (mut table, evicted) = (self.0.lock(), Arc::new(Notify::new()));
        table.accepted += 1;
        let serial = table.accepted;
        table.strangers.insert(from, serial, evicted.clone());
        Connection { connections: self.clone(), serial, from, scope: Mutex::default(), evicted }
    }
}

impl Connection {
    pub fn identify(&self, scope: Scope) {
        let mut known_as = self.scope.lock();
        if known_as.is_none() {
            *known_as = Some(scope);
            let mut table = self.connections.0.lock();
            table.strangers.get_to_know(self.from);
            if let Some(evicted) = table.strangers.remove(self.from, self.serial) {
                table.known.insert(scope.tenant(), self.serial, evicted);
            }
        }
    }

    /// Ends it, with whatever request it is serving.
    pub fn evict(&self) {
        self.evicted.notify_one();
    }

    /// Returns when the connection must close.
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut table = self.connections.0.lock();
        match *self.scope.get_mut() {
            Some(scope) => table.known.remove(scope.tenant(), self.serial),
            None => table.strangers.remove(self.from, self.serial),
        };
    }
}

impl<Party: Copy + Ord> Pool<Party> {
    fn new(limit: usize) -> Self {
        Self { parties: BTreeMap::new(), familiar: BTreeSet::new(), count: 0, limit }
    }

    fn insert(&mut self, party: Party, serial: u64, evicted: Arc<Notify>) {
        self.parties.entry(party).or_default().insert(serial, evicted);
        self.count += 1;
        if self.count > self.limit {
            let oldest = self.parties.iter().filter_map(|(party, theirs)| {
                let claim = (theirs.len(), !self.familiar.contains(party));
                Some((claim, Reverse(*theirs.first_key_value()?.0), *party))
            });
            let (_, Reverse(serial), party) = oldest.max().expect("one was just added");
            self.remove(party, serial).inspect(|evicted| evicted.notify_one());
        }
    }

    fn get_to_know(&mut self, party: Party) {
        if self.familiar.insert(party) && self.familiar.len() > MOST_FAMILIAR_ADDRESSES {
            self.familiar.pop_first();
        }
    }

    fn remove(&mut self, party: Party, serial: u64) -> Option<Arc<Notify>> {
        let theirs = self.parties.get_mut(&party)?;
        let evicted = theirs.remove(&serial)?;
        if theirs.is_empty() {
            self.parties.remove(&party);
        }
        self.count -= 1;
        Some(evicted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn is_evicted(connection: &Connection) -> bool {
        connection.evicted().now_or_never().is_some()
    }

    #[test]
    fn a_flood_from_many_addresses_displaces_no_client_that_has_been_here_before() {
        let connections = Connections::new(4, 4);
        let open = |host: u8| connections.accept([10, 0, 0, host].into());
        open(1).identify(Scope::Admin);
        let again = open(1);
        let _flood = Vec::from_iter((2..100).map(open));
        assert!(!is_evicted(&again));
    }

    #[test]
    fn a_flood_displaces_only_its_own_connections() {
        let connections = Connections::new(4, 4);
        let open = |host: u8, scope: Option<Scope>| {
            let connection = connections.accept([10, 0, 0, host].into());
            scope.into_iter().for_each(|scope| connection.identify(scope));
            connection
        };
        let others = [open(1, None), open(2, Some(Scope::Admin))];
        for scope in [None, Some(Scope::Tenant(TenantId(1)))] {
            let flood = Vec::from_iter((0..100).map(|_| open(2, scope)));
            assert_eq!(flood.iter().filter(|it| !is_evicted(it)).count(), 3);
        }
        assert!(!others.iter().any(is_evicted));
    }
}
