//! Gets unused quota back from the nodes, so that a refusal is never owed to a hoard.
//!
//! Invariant: when a round is complete, every session that held quota of its tenants has reported
//! what it holds after hearing of the round. A node has heard once it sends a second heartbeat,
//! since it acts on one reply before it asks for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use tidewater_model::{SessionId, TenantId};

/// A tenant's worker can keep its node freeing quota for a long while. So the recalls of each tenant's
/// own quota run apart from one another, and from those that make room in the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Recalls {
    by_scope: BTreeMap<Scope, Recall>,
    pokes: BTreeSet<SessionId>,
}

/// One tenant, or `None` for several.
type Scope = Option<TenantId>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Round(Scope, u64);

/// One round runs at a time. Whoever comes while it runs waits for the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Recall {
    started: u64,
    tenants: BTreeSet<TenantId>,
    awaited: BTreeMap<SessionId, Step>,
    next_tenants: BTreeSet<TenantId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Untold,
    Told,
    Heard,
    /// It has heard, and is about to free more. It reports again when it does.
    Freeing,
}

impl Recalls {
    /// Returns the round that will cover these tenants.
    pub fn request(&mut self, tenants: Vec<TenantId>) -> Round {
        let scope = tenants.first().copied().filter(|_| tenants.len() == 1);
        let recall = self.by_scope.entry(scope).or_default();
        recall.next_tenants.extend(tenants);
        Round(scope, recall.started + 1)
    }

    /// Starts each round that was requested, if none of its scope is running.
    pub fn start(&mut self, holders: impl Fn(&BTreeSet<TenantId>) -> Vec<SessionId>) {
        for recall in self.by_scope.values_mut() {
            if recall.awaited.is_empty() && !recall.next_tenants.is_empty() {
                recall.started += 1;
                recall.tenants = take(&mut recall.next_tenants);
                let holders = holders(&recall.tenants);
                recall.awaited = holders.iter().map(|&it| (it, Step::Untold)).collect();
                self.pokes.extend(holders);
            }
        }
    }

    pub fn is_complete(&self, Round(scope, number): Round) -> bool {
        let recall = &self.by_scope[&scope];
        number < recall.started || (number == recall.started && recall.awaited.is_empty())
    }

    /// The tenants to name in the reply to this heartbeat.
    pub fn heartbeat(&mut self, session: SessionId) -> Vec<TenantId> {
        let mut tenants = Vec::new();
        for recall in self.by_scope.values_mut() {
            let Some(step) = recall.awaited.get_mut(&session) else { continue };
            if matches!(step, Step::Untold | Step::Told) {
                self.pokes.insert(session);
            }
            *step = if *step == Step::Untold { Step::Told } else { Step::Heard };
            tenants.extend(&recall.tenants);
        }
        tenants
    }

    pub fn set_freeing(&mut self, session: SessionId, tenants: &[TenantId]) {
        for recall in self.by_scope.values_mut() {
            if let Some(step @ (Step::Heard | Step::Freeing)) = recall.awaited.get_mut(&session) {
                let is_freeing = tenants.iter().any(|tenant| recall.tenants.contains(tenant));
                *step = if is_freeing { Step::Freeing } else { Step::Heard };
            }
        }
    }

    pub fn reported(&mut self, session: SessionId) {
        let mut has_answered = false;
        for recall in self.by_scope.values_mut().filter(|it| it.awaits_report(session)) {
            recall.awaited.remove(&session);
            has_answered = true;
        }
        if has_answered && !self.by_scope.values().any(|it| it.awaited.contains_key(&session)) {
            self.pokes.remove(&session);
        }
    }

    pub fn forget(&mut self, session: SessionId) {
        self.by_scope.values_mut().for_each(|recall| _ = recall.awaited.remove(&session));
        self.pokes.remove(&session);
    }

    pub fn awaits_report(&self, session: SessionId) -> bool {
        self.by_scope.values().any(|recall| recall.awaits_report(session))
    }

    pub fn poke(&mut self, session: SessionId) {
        self.pokes.insert(session);
    }

    pub fn take_pokes(&mut self) -> BTreeSet<SessionId> {
        take(&mut self.pokes)
    }
}

impl Recall {
    fn awaits_report(&self, session: SessionId) -> bool {
        self.awaited.get(&session) == Some(&Step::Heard)
    }
}
