//! The leases, under a lock of their own, so that one can be renewed while the leader decides something slow.

use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{Member, NodeId};
use tidewater_protocol::leases::Leases;
use tidewater_protocol::wire::control::Heartbeat;

pub struct LeaseTable {
    leases: Mutex<Leases>,
    lessees: Mutex<BTreeMap<NodeId, Lessee>>,
}

/// The process that has a node's session.
struct Lessee {
    name: String,
    boot: u64,
    lease: Duration,
}

impl LeaseTable {
    pub fn new(leases: Leases) -> Self {
        Self { leases: Mutex::new(leases), lessees: Mutex::default() }
    }

    pub fn lock(&self) -> MutexGuard<'_, Leases> {
        self.leases.lock()
    }

    pub fn set_member(&self, member: &Member, lease: Duration) {
        let (name, boot) = (member.spec.name.clone(), member.spec.boot);
        match member.session {
            Some(_) => self.lessees.lock().insert(member.id, Lessee { name, boot, lease }),
            None => self.lessees.lock().remove(&member.id),
        };
    }

    /// Returns the length of the lease, unless the session is over or is not the sender's.
    pub fn renew(&self, sender: &str, heartbeat: &Heartbeat, now: Duration) -> Option<Duration> {
        let lessees = self.lessees.lock();
        let lessee = lessees.get(&heartbeat.seat.node)?;
        let is_its_own = lessee.name == sender && lessee.boot == heartbeat.boot;
        (is_its_own && self.lock().renew(heartbeat.seat, now)).then_some(lessee.lease)
    }
}
