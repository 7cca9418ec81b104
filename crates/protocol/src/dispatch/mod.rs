//! Decides which of a node's threads leaves next, and down which stream.
//!
//! A *batch* is the threads of one job that are to go to one node. Its [lanes](crate::lanes) are each
//! given a window of threads at a time, so that the next ones' offers and intents are settled while this
//! one's pages are sent. A thread that fails to move simply stays: whoever wanted it moved sees that,
//! and asks again. A destination that is slow loses its threads to the others, by [`stealing`].
//!
//! Invariants: a thread is in at most one batch, and in at most one lane of it. An order is done only
//! when every thread that it took has left or stayed, wherever it was sent. The lanes are bounded
//! however many batches there are, and the oldest batch that waits for one gets the next. A lane waits for its
//! workers, so a tenant that has no lane may always open one.

mod batch;
mod progress;
mod stealing;
#[cfg(test)]
mod tests;

use crate::entry::Seat;
use crate::lanes;
use crate::migration::Urgency;
use batch::Batch;
use progress::Progress;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, NodeId, TenantId, ThreadId, ThreadKey};

#[derive(Debug, Default)]
pub struct Dispatcher {
    batches: BTreeMap<BatchId, Batch>,
    batch_of: BTreeMap<ThreadKey, BatchId>,
    /// Batches that may be able to take on another thread, or may have finished.
    dirty: BTreeSet<BatchId>,
    batches_made: u64,
    /// How many lanes are open to each node that has any.
    lanes: BTreeMap<NodeId, usize>,
    /// Batches that might use another lane, if one were closed.
    short_of_lanes: BTreeSet<BatchId>,
    /// Each order in the planner's last advice, and whether it is done.
    orders: BTreeMap<u64, bool>,
    progress: BTreeMap<JobId, Progress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneId {
    pub batch: BatchId,
    index: usize,
}

/// Where a batch goes, and on whose word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub tenant: TenantId,
    pub job: JobId,
    pub to: Seat,
    /// The planner's order. A user's batch has none.
    pub order: Option<u64>,
}

/// What the driver knows of a thread that is to move.
#[derive(Clone, Debug)]
pub struct Migrant {
    pub thread: ThreadId,
    pub bytes: u64,
    /// The nodes that hold a checkpoint of it.
    pub warm: Vec<NodeId>,
    /// It is frozen for its move, or the planner has found CPU for it on that very node.
    pub is_bound: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// It is passed over until [`Dispatcher::wake`].
    Busy,
    Ended,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Begin the thread's move, and open the lane if it is new. The lane then has about
    /// `backlog_bytes` left to send. [`Dispatcher::remove`] must follow, however the move ends.
    Send { key: ThreadKey, to: Seat, lane: LaneId, backlog_bytes: u64 },
    /// Close the batch's lanes, so that others can be opened. All its threads are busy for now.
    Idle { batch: BatchId },
    /// Close the batch's lanes. `refusal` is why a thread stayed, if trying again would not help.
    Finish { batch: BatchId, refusal: Option<String> },
}

/// The driver calls the thread's move off, and then passes this to [`Dispatcher::reroute`].
#[derive(Debug)]
pub struct Reroute {
    pub migrant: Migrant,
    pub route: Route,
}

impl Dispatcher {
    /// Takes the ids of all the planner's orders. Returns the batches of those that it no longer lists,
    /// which the driver must [halt](Self::halt).
    pub fn keep_orders(&mut self, ids: &[u64]) -> Vec<BatchId> {
        self.orders.retain(|id, _| ids.contains(id));
        let is_withdrawn = |route: Route| route.order.is_some_and(|order| !ids.contains(&order));
        self.batches.iter().filter(|(_, it)| is_withdrawn(it.route)).map(|(id, _)| *id).collect()
    }

    pub fn has_order(&self, id: u64) -> bool {
        self.orders.contains_key(&id)
    }

    pub fn orders_done(&self) -> Vec<u64> {
        self.orders.iter().filter(|(_, done)| **done).map(|(id, _)| *id).collect()
    }

    /// The threads go in this order. None of them may be in a batch already.
    pub fn add(&mut self, route: Route, migrants: &[Migrant]) -> BatchId {
        self.batches_made += 1;
        let id = BatchId(self.batches_made);
        if let Some(order) = route.order {
            self.orders.insert(order, false);
            if !migrants.is_empty() {
                self.progress.entry(route.job).or_default().watch(route.to);
            }
        }
        self.batches.insert(id, Batch::new(route));
        self.dirty.insert(id);
        migrants.iter().for_each(|migrant| self.join(id, migrant));
        id
    }

    fn join(&mut self, id: BatchId, migrant: &Migrant) {
        let batch = self.batches.get_mut(&id).expect("the caller has it");
        let key = ThreadKey { job: batch.route.job, thread: migrant.thread };
        assert!(self.batch_of.insert(key, id).is_none(), "a thread is in one batch at most");
        let is_warm = migrant.warm.contains(&batch.route.to.node);
        batch.push(migrant.thread, lanes::bulk(migrant.bytes, is_warm));
        self.dirty.insert(id);
    }

    pub fn route(&self, key: ThreadKey) -> Option<Route> {
        Some(self.batches[self.batch_of.get(&key)?].route)
    }

    /// Its job has so many `threads` on this node.
    pub fn urgency(&self, key: ThreadKey, threads: usize) -> Urgency {
        let of_its_job = self.batches.values().filter(|batch| batch.route.job == key.job);
        if self.route(key).is_some_and(|it| it.order.is_none()) {
            Urgency::Requested
        } else if of_its_job.map(Batch::len).sum::<usize>() >= threads - threads / 10 {
            Urgency::MakesRoom
        } else {
            Urgency::Balances
        }
    }

    /// The thread may have become free to go.
    pub fn wake(&mut self, key: ThreadKey) {
        if let Some((id, batch)) = self.batch(key)
            && batch.wake(key.thread)
        {
            self.dirty.insert(id);
        }
    }

    /// The thread has gone, or is to stay. Returns the lane that must be told so.
    pub fn remove(&mut self, key: ThreadKey) -> Option<LaneId> {
        let (id, batch) = self.batch(key)?;
        let index = batch.remove(key.thread);
        self.batch_of.remove(&key);
        self.dirty.insert(id);
        Some(LaneId { batch: id, index: index? })
    }

    /// The thread's destination will not have it, and so is given no other's threads either.
    pub fn on_refused(&mut self, key: ThreadKey, why: String) {
        let Some((_, batch)) = self.batch(key) else { return };
        batch.refusal = Some(why);
        let route = batch.route;
        self.forget_destination(route);
    }

    /// The batch's stream has broken, or its order is withdrawn. Returns its threads, each of which the
    /// driver must [remove](Self::remove). No other batch is affected.
    pub fn halt(&mut self, id: BatchId) -> Vec<ThreadKey> {
        let Some(batch) = self.batches.get(&id) else { return Vec::new() };
        let route = batch.route;
        let keys = batch.threads().map(|thread| ThreadKey { job: route.job, thread }).collect();
        self.forget_destination(route);
        keys
    }

    /// The next thing to do. `lanes_for` says how many lanes each of so many batches may have.
    pub fn poll(
        &mut self,
        lanes_for: impl Fn(usize) -> usize,
        readiness: impl Fn(ThreadKey) -> Readiness,
    ) -> Option<Action> {
        while let Some(&id) = self.dirty.first() {
            let most_lanes = self.allow_lanes(id, lanes_for(self.batches.len()));
            let batch = self.batches.get_mut(&id).expect("a batch is dirty only while it lasts");
            let Some((thread, index)) = batch.next(most_lanes) else {
                self.dirty.remove(&id);
                if batch.is_empty() {
                    return Some(self.finish(id));
                }
                if batch.lanes() > 0 && !batch.has_thread_in_lane() {
                    self.close_lanes(id);
                    return Some(Action::Idle { batch: id });
                }
                continue;
            };
            let (key, to) = (ThreadKey { job: batch.route.job, thread }, batch.route.to);
            match readiness(key) {
                Readiness::Ready => {
                    if index == batch.lanes() {
                        *self.lanes.entry(to.node).or_default() += 1;
                    }
                    let backlog_bytes = batch.begin(thread, index, most_lanes);
                    let lane = LaneId { batch: id, index };
                    return Some(Action::Send { key, to, lane, backlog_bytes });
                }
                Readiness::Busy => batch.pass_over(thread),
                Readiness::Ended => _ = self.remove(key),
            }
        }
        None
    }

    /// How many of the lanes that it wants the batch may have now.
    fn allow_lanes(&mut self, id: BatchId, wanted: usize) -> usize {
        let batch = &self.batches[&id];
        let to_its_node = self.lanes.get(&batch.route.to.node).copied().unwrap_or(0);
        let in_all: usize = self.lanes.values().sum();
        let spare = lanes::MOST_TO_ONE_NODE.saturating_sub(to_its_node);
        let mut spare = spare.min(lanes::MOST_OUTGOING.saturating_sub(in_all));
        let is_served = |it: &Batch| it.route.tenant == batch.route.tenant && it.lanes() > 0;
        if spare == 0 && !self.batches.values().any(is_served) {
            spare = 1;
        }
        if batch.lanes() + spare < wanted {
            self.short_of_lanes.insert(id);
        }
        wanted.min(batch.lanes() + spare)
    }

    fn close_lanes(&mut self, id: BatchId) {
        let batch = self.batches.get_mut(&id).expect("the caller has it");
        self.short_of_lanes.remove(&id);
        if batch.lanes() > 0 {
            self.lanes.entry(batch.route.to.node).and_modify(|open| *open -= batch.lanes());
            self.lanes.retain(|_, open| *open > 0);
            batch.close_lanes();
            self.dirty.append(&mut self.short_of_lanes);
        }
    }

    fn finish(&mut self, id: BatchId) -> Action {
        self.close_lanes(id);
        let Batch { route, refusal, .. } = self.batches.remove(&id).expect("the caller has it");
        let planned = || self.batches.values().map(|it| it.route).filter(|it| it.order.is_some());
        if !planned().any(|other| other.job == route.job) {
            self.progress.remove(&route.job);
        }
        if let Some(order) = route.order.filter(|_| planned().all(|it| it.order != route.order)) {
            self.orders.entry(order).and_modify(|done| *done = true);
        }
        Action::Finish { batch: id, refusal }
    }

    /// The batch's destination has taken so many more bytes.
    pub fn on_sent(&mut self, id: BatchId, bytes: u64) {
        let route = self.batches.get(&id).map(|batch| batch.route);
        if let Some(Route { job, to, order: Some(_), .. }) = route {
            self.progress.entry(job).and_modify(|progress| progress.on_sent(to.node, bytes));
        }
    }

    /// A thread of `bytes` has gone to its checkpoint, for which `sent_bytes` had to be sent.
    pub fn on_warm_move(&mut self, job: JobId, bytes: u64, sent_bytes: u64) {
        self.progress.entry(job).and_modify(|progress| progress.on_warm_move(bytes, sent_bytes));
    }

    /// The jobs that the planner is moving. Each needs a [review](Self::review) several times a second.
    pub fn planned_jobs(&self) -> Vec<JobId> {
        self.progress.keys().copied().collect()
    }

    /// `migrants` are all the job's threads that are here and have not been released.
    ///
    /// Only a job that is leaving altogether has threads stolen. Any other order is meant to bring
    /// threads to its own destination, and another would not do.
    pub fn review(&mut self, job: JobId, now: Duration, migrants: Vec<Migrant>) -> Vec<Reroute> {
        let (count, key) = (migrants.len(), |thread| ThreadKey { job, thread });
        let routed = Vec::from_iter(migrants.into_iter().filter_map(|migrant| {
            Some((self.route(key(migrant.thread)).filter(|it| it.order.is_some())?, migrant))
        }));
        let Some(progress) = self.progress.get_mut(&job) else { return Vec::new() };
        progress.measure(now, &routed);
        if routed.len() == count { progress.steal(routed) } else { Vec::new() }
    }

    pub fn reroute(&mut self, Reroute { migrant, route }: Reroute) {
        match self.batches.iter().find(|(_, batch)| batch.route == route) {
            Some((&id, _)) => self.join(id, &migrant),
            None => _ = self.add(route, &[migrant]),
        }
    }

    fn batch(&mut self, key: ThreadKey) -> Option<(BatchId, &mut Batch)> {
        let id = *self.batch_of.get(&key)?;
        Some((id, self.batches.get_mut(&id).expect("a batch outlasts its threads")))
    }

    fn forget_destination(&mut self, route: Route) {
        self.progress.entry(route.job).and_modify(|progress| progress.forget(route.to.node));
    }
}
