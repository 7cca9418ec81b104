//! The orders that nodes are carrying out, and how much of each is still to do.
//!
//! A node may call an order done a moment before the directory shows its last threads arrive, or give
//! up on it. Either way the order lingers briefly, so that it is not at once given again.

use super::placement::Allowance;
use super::survey::{Lot, Survey};
use crate::parameters::REPORTS_DUE_S;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId, TenantId, ThreadId};
use tidewater_protocol::wire::control::Order;

#[derive(Debug)]
pub struct Open {
    pub order: Order,
    /// The threads that have yet to arrive: those that it names, and how many others.
    pub named: Vec<ThreadId>,
    pub unnamed: u64,
    pub done_at_s: Option<f64>,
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
    /// Sources whose list has changed since they were last told.
    pub changed: BTreeSet<NodeId>,
}

impl Orders {
    pub fn new(first_id: u64) -> Self {
        Self { next_id: first_id, by_source: BTreeMap::new(), changed: BTreeSet::new() }
    }

    pub fn from(&self, node: NodeId) -> &[Open] {
        self.by_source.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn allowance(&self, survey: &Survey) -> Allowance {
        let tenants = BTreeMap::from_iter(survey.jobs.iter().map(|job| (job.id, job.tenant)));
        let mut open = vec![0; survey.tenants.len()];
        let orders = self.by_source.values().flatten();
        orders.filter_map(|it| tenants.get(&it.order.job)).for_each(|&tenant| open[tenant] += 1);
        Allowance::new(open)
    }

    pub fn of(&self, node: NodeId, job: JobId) -> impl Iterator<Item = &Open> {
        self.from(node).iter().filter(move |open| open.order.job == job)
    }

    /// Notes that a thread has left `from`: for another node, or because it has ended.
    pub fn note_departure(
        &mut self,
        job: JobId,
        thread: ThreadId,
        from: NodeId,
        to: Option<NodeId>,
    ) {
        let Some(orders) = self.by_source.get_mut(&from) else { return };
        let is_named = |open: &Open| open.order.job == job && open.named.contains(&thread);
        let takes_any =
            |open: &Open| (open.order.job, Some(open.order.to)) == (job, to) && open.unnamed > 0;
        if let Some(open) = orders.iter_mut().find(|open| is_named(open)) {
            open.named.retain(|named| *named != thread);
        } else if let Some(open) = orders.iter_mut().find(|open| takes_any(open)) {
            open.unnamed -= 1;
        }
    }

    pub fn finish(&mut self, now_s: f64, node: NodeId, ids: &[u64]) {
        let orders = self.by_source.get_mut(&node).into_iter().flatten();
        for open in orders.filter(|open| ids.contains(&open.order.id)) {
            open.done_at_s.get_or_insert(now_s);
        }
    }

    pub fn withdraw(&mut self, doomed: impl Fn(NodeId, &Open) -> bool) {
        self.by_source.retain(|&from, orders| {
            for open in orders.extract_if(.., |open| doomed(from, open)) {
                if open.done_at_s.is_none() {
                    self.changed.insert(from);
                }
            }
            !orders.is_empty()
        });
    }

    pub fn tidy(&mut self, now_s: f64) {
        self.withdraw(|_, open| open.done_at_s.is_some_and(|at_s| now_s >= at_s + REPORTS_DUE_S));
    }

    /// Makes the orders match a survey in which moves have been made. `before` is each lot's count of
    /// threads as it was, and `reasons` says why threads were sent to a lot.
    pub fn revise(
        &mut self,
        survey: &Survey,
        before: &[u64],
        reasons: &BTreeMap<usize, &'static str>,
    ) -> Vec<Issued> {
        let changed = survey.lots.iter().zip(before).filter(|(lot, was)| lot.threads != **was);
        let outdated = BTreeSet::from_iter(changed.filter_map(|(lot, _)| lot.order));
        self.withdraw(|_, open| outdated.contains(&open.order.id));

        let mut batches: BTreeMap<(usize, usize, usize), (Vec<&Lot>, &str)> = BTreeMap::new();
        for (index, lot) in survey.lots.iter().enumerate().filter(|(_, lot)| lot.threads > 0) {
            if lot.at != lot.from && lot.order.is_none_or(|id| outdated.contains(&id)) {
                let reason =
                    reasons.get(&index).unwrap_or(&"it is what remains of an earlier order");
                let batch = batches.entry((lot.job, lot.from, lot.at));
                batch.or_insert((Vec::new(), reason)).0.push(lot);
            }
        }
        let issue =
            |((job, from, to), (lots, reason)): ((usize, usize, usize), (Vec<&Lot>, &str))| {
                let named = Vec::from_iter(lots.iter().filter_map(|lot| lot.thread));
                let order = Order {
                    id: self.next_id,
                    job: survey.jobs[job].id,
                    to: survey.sites[to].id,
                    threads: lots.iter().map(|lot| lot.threads).sum(),
                    named: named.clone(),
                    is_exact: survey.jobs[job].is_exact,
                };
                let (from, tenant) =
                    (survey.sites[from].id, survey.tenants[survey.jobs[job].tenant].id);
                let unnamed = order.threads - named.len() as u64;
                let open = Open { order: order.clone(), named, unnamed, done_at_s: None };
                self.next_id += 1;
                self.changed.insert(from);
                self.by_source.entry(from).or_default().push(open);
                Issued { from, tenant, order, reason: reason.to_owned() }
            };
        batches.into_iter().map(issue).collect()
    }
}
