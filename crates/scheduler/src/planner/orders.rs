//! The orders that nodes are carrying out.
//!
//! A finished order lingers a moment. Until its destination has reported, the books do not show
//! where the threads went, and nothing more should be decided about their tenant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{NodeId, TenantId};
use tidewater_protocol::wire::control::Order;

const LINGER: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Shrink,
    Grow,
    Fill,
    Gather,
    Level,
    Drain,
    MakeRoom,
}

impl Purpose {
    pub fn empties_the_source(self) -> bool {
        matches!(self, Self::Shrink | Self::Drain)
    }
}

#[derive(Debug)]
pub struct Open {
    pub order: Order,
    pub from: NodeId,
    pub tenant: TenantId,
    pub purpose: Purpose,
    /// The memory that it is expected to move.
    pub bytes: u64,
    /// The CPUs that its threads are expected to take up at their destination.
    pub cpus: f64,
    pub done_at: Option<Duration>,
}

impl Open {
    pub fn is_done(&self) -> bool {
        self.done_at.is_some()
    }
}

/// A new order, for the log.
#[derive(Clone, Debug, PartialEq)]
pub struct Issued {
    pub from: NodeId,
    pub tenant: TenantId,
    pub order: Order,
    pub reason: String,
}

#[derive(Debug)]
pub struct Orders {
    next_id: u64,
    by_source: BTreeMap<NodeId, Vec<Open>>,
    issued: Vec<Issued>,
    /// Sources whose list has changed since the last plan.
    changed: BTreeSet<NodeId>,
}

impl Orders {
    pub fn new(first_id: u64) -> Self {
        let (by_source, issued, changed) = Default::default();
        Self { next_id: first_id, by_source, issued, changed }
    }

    pub fn all(&self) -> impl Iterator<Item = &Open> {
        self.by_source.values().flatten()
    }

    pub fn from(&self, node: NodeId) -> &[Open] {
        self.by_source.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Gives the order its id.
    pub fn issue(&mut self, mut open: Open, reason: &str) {
        open.order.id = self.next_id;
        self.next_id += 1;
        let (from, tenant, order) = (open.from, open.tenant, open.order.clone());
        self.issued.push(Issued { from, tenant, order, reason: reason.to_owned() });
        self.changed.insert(from);
        self.by_source.entry(from).or_default().push(open);
    }

    pub fn finish(&mut self, now: Duration, node: NodeId, ids: &[u64]) {
        for open in self.by_source.get_mut(&node).into_iter().flatten() {
            if ids.contains(&open.order.id) {
                open.done_at.get_or_insert(now);
            }
        }
    }

    /// Withdraws orders. They linger as finished ones do, since some of their threads have moved.
    pub fn cancel(&mut self, now: Duration, doomed: impl Fn(&Open) -> bool) {
        for open in self.by_source.values_mut().flatten() {
            if !open.is_done() && doomed(open) {
                open.done_at = Some(now);
                self.changed.insert(open.from);
            }
        }
    }

    /// Withdraws orders without a trace.
    pub fn forget(&mut self, doomed: impl Fn(&Open) -> bool) {
        for (&from, orders) in &mut self.by_source {
            for open in orders.extract_if(.., |open| doomed(open)) {
                if !open.is_done() {
                    self.changed.insert(from);
                }
            }
        }
        self.by_source.retain(|_, orders| !orders.is_empty());
    }

    pub fn tidy(&mut self, now: Duration) {
        self.forget(|open| open.done_at.is_some_and(|at| now >= at + LINGER));
    }

    /// The tenants whose threads are moving, or have only just stopped.
    pub fn unsettled_tenants(&self) -> BTreeSet<TenantId> {
        self.all().map(|open| open.tenant).collect()
    }

    /// The orders issued, and the nodes whose orders changed, since this was last called.
    pub fn take_news(&mut self) -> (Vec<Issued>, BTreeSet<NodeId>) {
        (std::mem::take(&mut self.issued), std::mem::take(&mut self.changed))
    }
}
