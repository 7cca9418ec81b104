//! Gets unused quota back from the nodes, so that a refusal is never owed to a hoard.
//!
//! Invariant: when a round is complete, every session that held quota of its tenants has reported
//! what it holds after hearing of the round. A node has heard once it sends a second heartbeat,
//! since it acts on one reply before it asks for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use tidewater_model::{SessionId, TenantId};

/// One round runs at a time. Whoever comes while it runs waits for the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Recall {
    started: u64,
    tenants: BTreeSet<TenantId>,
    awaited: BTreeMap<SessionId, Step>,
    next_tenants: BTreeSet<TenantId>,
    pokes: BTreeSet<SessionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Untold,
    Told,
    Heard,
    /// It has heard, and is about to free more. It reports again when it does.
    Freeing,
}

impl Recall {
    /// Returns the round that will cover these tenants.
    pub fn request(&mut self, tenants: impl IntoIterator<Item = TenantId>) -> u64 {
        self.next_tenants.extend(tenants);
        self.started + 1
    }

    /// Starts the round that was requested, if none is running.
    pub fn start(&mut self, holders: impl FnOnce(&BTreeSet<TenantId>) -> Vec<SessionId>) {
        if self.awaited.is_empty() && !self.next_tenants.is_empty() {
            self.started += 1;
            self.tenants = take(&mut self.next_tenants);
            self.awaited = holders(&self.tenants).into_iter().map(|s| (s, Step::Untold)).collect();
            self.pokes.extend(self.awaited.keys());
        }
    }

    pub fn is_complete(&self, round: u64) -> bool {
        round < self.started || (round == self.started && self.awaited.is_empty())
    }

    /// The tenants to name in the reply to this heartbeat.
    pub fn heartbeat(&mut self, session: SessionId) -> Vec<TenantId> {
        let Some(step) = self.awaited.get_mut(&session) else { return Vec::new() };
        if matches!(step, Step::Untold | Step::Told) {
            self.pokes.insert(session);
        }
        *step = if *step == Step::Untold { Step::Told } else { Step::Heard };
        self.tenants.iter().copied().collect()
    }

    pub fn set_freeing(&mut self, session: SessionId, tenants: &[TenantId]) {
        if let Some(step @ (Step::Heard | Step::Freeing)) = self.awaited.get_mut(&session) {
            let is_freeing = tenants.iter().any(|tenant| self.tenants.contains(tenant));
            *step = if is_freeing { Step::Freeing } else { Step::Heard };
        }
    }

    pub fn reported(&mut self, session: SessionId) {
        if self.awaited.get(&session) == Some(&Step::Heard) {
            self.forget(session);
        }
    }

    pub fn forget(&mut self, session: SessionId) {
        self.awaited.remove(&session);
        self.pokes.remove(&session);
    }

    pub fn awaits_report(&self, session: SessionId) -> bool {
        self.awaited.get(&session) == Some(&Step::Heard)
    }

    pub fn poke(&mut self, session: SessionId) {
        self.pokes.insert(session);
    }

    pub fn take_pokes(&mut self) -> BTreeSet<SessionId> {
        take(&mut self.pokes)
    }
}
