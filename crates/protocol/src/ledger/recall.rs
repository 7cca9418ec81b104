//! Gets unused quota back from the nodes, so that a refusal is never owed to a hoard.
//!
//! Invariant: when a round is complete, every session that held quota in its scope has reported
//! what it holds after hearing of the round. A node has heard once it sends a second heartbeat,
//! since it acts on one reply before it asks for the next.

use super::table::{Scope, Table};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use tidewater_model::SessionId;

/// A tenant's worker can keep its node freeing quota for a long while. So the recalls of each tenant's
/// own quota run apart from one another, and from those that make room in the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Recalls {
    by_scope: BTreeMap<Scope, Recall>,
    /// How far each session has got in the rounds that wait for it.
    steps: BTreeMap<SessionId, BTreeMap<Scope, Step>>,
    /// The scopes in which a round may be able to start.
    due: BTreeSet<Scope>,
    pokes: BTreeSet<SessionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Round(Scope, u64);

/// One round runs at a time. Whoever comes while it runs waits for the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Recall {
    started: u64,
    awaited_sessions: usize,
    is_requested: bool,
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
    /// Returns the round that will cover this scope.
    pub fn request(&mut self, scope: Scope) -> Round {
        let recall = self.by_scope.entry(scope).or_default();
        recall.is_requested = true;
        self.due.insert(scope);
        Round(scope, recall.started + 1)
    }

    /// Starts each round that was requested, if none of its scope is running.
    pub fn start(&mut self, table: &Table) {
        for scope in take(&mut self.due) {
            let recall = self.by_scope.get_mut(&scope).expect("it has been requested");
            if recall.awaited_sessions == 0 && take(&mut recall.is_requested) {
                recall.started += 1;
                for session in table.holders(scope) {
                    recall.awaited_sessions += 1;
                    self.steps.entry(session).or_default().insert(scope, Step::Untold);
                    self.pokes.insert(session);
                }
            }
        }
    }

    pub fn is_complete(&self, Round(scope, number): Round) -> bool {
        let recall = &self.by_scope[&scope];
        number < recall.started || (number == recall.started && recall.awaited_sessions == 0)
    }

    /// The scopes to recall in the reply to this heartbeat.
    pub fn heartbeat(&mut self, session: SessionId) -> BTreeSet<Scope> {
        let Some(steps) = self.steps.get_mut(&session) else { return BTreeSet::new() };
        for step in steps.values_mut() {
            if matches!(step, Step::Untold | Step::Told) {
                self.pokes.insert(session);
            }
            *step = if *step == Step::Untold { Step::Told } else { Step::Heard };
        }
        steps.keys().copied().collect()
    }

    /// The session has said what it holds.
    pub fn reported(&mut self, session: SessionId, is_freeing: impl Fn(Scope) -> bool) {
        let Some(mut steps) = self.steps.remove(&session) else { return };
        steps.retain(|&scope, step| {
            if matches!(step, Step::Untold | Step::Told) {
                return true;
            }
            *step = Step::Freeing;
            let is_freeing = is_freeing(scope);
            if !is_freeing {
                self.strike_off(scope);
            }
            is_freeing
        });
        if steps.is_empty() {
            self.pokes.remove(&session);
        } else {
            self.steps.insert(session, steps);
        }
    }

    pub fn forget(&mut self, session: SessionId) {
        let steps = self.steps.remove(&session).unwrap_or_default();
        steps.into_keys().for_each(|scope| self.strike_off(scope));
        self.pokes.remove(&session);
    }

    pub fn awaits_report(&self, session: SessionId) -> bool {
        self.steps.get(&session).is_some_and(|steps| steps.values().any(|it| *it == Step::Heard))
    }

    pub fn poke(&mut self, session: SessionId) {
        self.pokes.insert(session);
    }

    pub fn take_pokes(&mut self) -> BTreeSet<SessionId> {
        take(&mut self.pokes)
    }

    fn strike_off(&mut self, scope: Scope) {
        self.by_scope.get_mut(&scope).expect("its round is running").awaited_sessions -= 1;
        self.due.insert(scope);
    }
}
