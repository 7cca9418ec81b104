//! Drives the [`Dispatcher`]: tells it of orders and of the threads, and opens the lanes that it asks for.

use super::send::{self, Signal};
use crate::session::Session;
use crate::transfers::streams::Opening;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::deal::{Candidate, deal, is_notable};
use tidewater_protocol::dispatch::{
    Action, BatchId, Dispatcher, LaneId, Migrant, Readiness, Route,
};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::lanes;
use tidewater_protocol::wire::control::Order;
use tidewater_protocol::wire::peer::Reply;
use tidewater_transport::{Class, Responder};
use tokio::sync::mpsc;

const REVIEW_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Outgoing {
    pub(super) dispatcher: Dispatcher,
    lanes: BTreeMap<LaneId, Lane>,
    /// Those who wait for the moves that they asked for.
    users: BTreeMap<BatchId, Responder>,
    is_review_due: bool,
    /// The ids of the orders that are [exact](Order::is_exact).
    exact_orders: BTreeSet<u64>,
}

/// One stream, and the task that feeds it.
struct Lane {
    signals: mpsc::UnboundedSender<Signal>,
    /// Since the dispatcher was last told.
    sent_bytes: Arc<AtomicU64>,
}

impl Drop for Lane {
    fn drop(&mut self) {
        let _ = self.signals.send(Signal::End);
    }
}

impl Outgoing {
    fn close_lanes(&mut self, batch: BatchId) {
        self.lanes.retain(|lane, _| lane.batch != batch);
    }

    fn count_sent_bytes(&mut self) {
        for (id, lane) in &self.lanes {
            self.dispatcher.on_sent(id.batch, lane.sent_bytes.swap(0, Relaxed));
        }
    }
}

impl Session {
    pub(super) fn dispatcher(&mut self) -> &mut Dispatcher {
        &mut self.moves.outgoing.dispatcher
    }

    pub fn on_orders(&mut self, orders: Vec<Order>) {
        let ids = Vec::from_iter(orders.iter().map(|order| order.id));
        self.dispatcher().keep_orders(&ids).into_iter().for_each(|batch| self.halt_batch(batch));
        self.moves.outgoing.exact_orders =
            orders.iter().filter(|it| it.is_exact).map(|it| it.id).collect();
        let mut new: BTreeMap<JobId, Vec<Order>> = BTreeMap::new();
        for order in orders.into_iter().filter(|order| !self.dispatcher().has_order(order.id)) {
            new.entry(order.job).or_default().push(order);
        }
        for (job, orders) in new {
            let thread_cpus = self.jobs.get(&job).map(|it| it.thread_cpus()).unwrap_or_default();
            let is_free = |key: &ThreadKey| {
                self.moves.outgoing.dispatcher.route(*key).is_none()
                    && self.threads[key].is_movable()
                    && !self.waits_to_start(*key)
            };
            let free = self.keys_of(job).into_iter().filter(is_free);
            let (mut keys, finished): (Vec<_>, Vec<_>) =
                free.partition(|key| self.threads[key].is_living());
            // Moving a finished rank relieves nothing, so those go only when no other is left.
            let wanted = orders.iter().map(|order| order.threads as usize).sum::<usize>();
            keys.extend(finished.into_iter().take(wanted.saturating_sub(keys.len())));
            let candidate =
                |key| Candidate::new(self.thread_load(key, &thread_cpus), &self.node.spec);
            let hands = deal(keys.into_iter().map(candidate).collect(), &orders);
            for (order, threads) in orders.iter().zip(hands) {
                self.add_batch(job, threads, order.to, Some(order.id));
            }
            // A review looks at every thread, and can reroute none of an exact order's.
            if !self.moves.outgoing.is_review_due && !orders.iter().all(|it| it.is_exact) {
                self.review_destinations();
            }
        }
    }

    pub fn move_by_hand(
        &mut self,
        job: JobId,
        mut threads: Vec<ThreadId>,
        to: NodeId,
        responder: Responder,
    ) {
        let mut seen = BTreeSet::new();
        threads.retain(|&thread| {
            let resident =
                self.threads.get(&ThreadKey { job, thread }).filter(|it| it.is_movable());
            let is_free = resident.is_some_and(|it| {
                !matches!(it.custody.phase(), Phase::Leaving { .. } | Phase::Released)
            });
            is_free && seen.insert(thread)
        });
        // The user's wish overrides an order that has not begun on the thread.
        threads.iter().for_each(|&thread| self.leave_batch(ThreadKey { job, thread }));
        let batch = self.add_batch(job, threads, to, None);
        self.moves.outgoing.users.insert(batch, responder);
    }

    fn add_batch(
        &mut self,
        job: JobId,
        mut threads: Vec<ThreadId>,
        to: NodeId,
        order: Option<u64>,
    ) -> BatchId {
        let session =
            self.roster.live(to).and_then(|member| member.session).filter(|_| to != self.seat.node);
        if session.is_none() {
            threads.clear();
            self.urge_heartbeat.notify_one();
        }
        let to = Seat { node: to, session: session.unwrap_or_default() };
        let migrants =
            threads.into_iter().map(|thread| self.migrant(ThreadKey { job, thread }, 0.0));
        let migrants = Vec::from_iter(migrants);
        // A job that is not here has no threads to move.
        let tenant = self.jobs.get(&job).map(|hosted| hosted.job.tenant).unwrap_or_default();
        self.dispatcher().add(Route { tenant, job, to, order }, &migrants)
    }

    fn migrant(&self, key: ThreadKey, cpus: f64) -> Migrant {
        let (copy, outgoing) = (&self.threads[&key].copy, &self.moves.outgoing);
        let order = outgoing.dispatcher.route(key).and_then(|route| route.order);
        let is_exact = order.is_some_and(|id| outgoing.exact_orders.contains(&id));
        Migrant {
            thread: key.thread,
            bytes: copy.charge_bytes,
            warm: copy.warm_nodes().collect(),
            is_bound: is_exact || copy.is_packed() || is_notable(cpus, 0, &self.node.spec),
        }
    }

    /// Calls off every move in the batch that is not past its release.
    fn halt_batch(&mut self, batch: BatchId) {
        self.dispatcher().halt(batch).into_iter().for_each(|key| self.keep_here(key));
    }

    pub fn keep_here(&mut self, key: ThreadKey) {
        self.abort_departure(key);
        self.leave_batch(key);
    }

    /// The thread may have become free to go.
    pub fn offer_to_batch(&mut self, key: ThreadKey, now: Instant) {
        match self.threads.get(&key).and_then(|thread| thread.copy.stays_until(now)) {
            Some(end) => self.stir_at(key, end),
            None => self.dispatcher().wake(key),
        }
    }

    pub fn leave_batch(&mut self, key: ThreadKey) {
        if let Some(lane) = self.dispatcher().remove(key) {
            let Outgoing { dispatcher, lanes, .. } = &mut self.moves.outgoing;
            // It may have been the lane's last thread.
            dispatcher.on_sent(lane.batch, lanes[&lane].sent_bytes.swap(0, Relaxed));
            let _ = lanes[&lane].signals.send(Signal::Left(key.thread));
        }
    }

    pub fn dispatch_moves(&mut self) {
        while !self.is_behind()
            && let Some(action) = self.next_action()
        {
            match action {
                Action::Send { key, to, lane, backlog_bytes } => {
                    let cargo = Box::new(self.begin_departure(key, to));
                    if !self.moves.outgoing.lanes.contains_key(&lane) {
                        self.open_lane(lane, key.job, to);
                    }
                    let signals = &self.moves.outgoing.lanes[&lane].signals;
                    let _ = signals.send(Signal::Cargo(cargo, backlog_bytes));
                }
                Action::Idle { batch } => self.moves.outgoing.close_lanes(batch),
                Action::Finish { batch, refusal } => {
                    self.moves.outgoing.close_lanes(batch);
                    match self.moves.outgoing.users.remove(&batch) {
                        Some(user) => user.reply(&Reply::Moved(refusal.map_or(Ok(()), Err))),
                        None => self.urge_heartbeat.notify_one(),
                    }
                }
            }
        }
    }

    fn next_action(&mut self) -> Option<Action> {
        let node = &self.node;
        let lanes_for = |batches| lanes::for_each(batches, node.link_bits_per_s(), node.spec.cpus);
        self.moves.outgoing.dispatcher.poll(lanes_for, |key| {
            let resident = &self.threads[&key];
            let copy = &resident.copy;
            let is_busy = !resident.custody.is_settled()
                || !copy.started
                || copy.is_packed()
                || copy.stays_until(Instant::now()).is_some()
                || copy.is_owed_a_write()
                || copy.wishes.extents.in_flux();
            match (resident.is_movable(), is_busy) {
                (false, _) => Readiness::Ended,
                (true, true) => Readiness::Busy,
                (true, false) => Readiness::Ready,
            }
        })
    }

    /// Goes on for as long as the planner is moving any job from here.
    fn review_destinations(&mut self) {
        self.moves.outgoing.count_sent_bytes();
        let jobs = self.dispatcher().planned_jobs();
        self.moves.outgoing.is_review_due = !jobs.is_empty();
        if !jobs.is_empty() {
            self.handle.post_after(REVIEW_EVERY, Self::review_destinations);
        }
        for job in jobs {
            let cpus = self.jobs.get(&job).map(|it| it.thread_cpus()).unwrap_or_default();
            let unreleased = self.keys_of(job).into_iter().filter(|key| {
                let thread = &self.threads[key];
                thread.is_movable() && thread.custody.phase() != Phase::Released
            });
            let migrant =
                |key: ThreadKey| self.migrant(key, *cpus.get(&key.thread).unwrap_or(&0.0));
            let (migrants, now) = (unreleased.map(migrant).collect(), self.cpu.uptime());
            for reroute in self.dispatcher().review(job, now, migrants) {
                let (thread, to) = (reroute.migrant.thread, reroute.route.to.node);
                tracing::info!(
                    "thread {thread} of job {job} goes to {to}, since its destination is slow"
                );
                self.keep_here(ThreadKey { job, thread: reroute.migrant.thread });
                self.dispatcher().reroute(reroute);
            }
        }
    }

    fn open_lane(&mut self, id: LaneId, job: JobId, to: Seat) {
        let hosted = &self.jobs[&job];
        let address = self.roster.get(to.node).expect("members are never forgotten").spec.contact();
        let flow = hosted.flow(Class::Move);
        let opening =
            Opening::Move { job: Box::new((*hosted.job).clone()), from: self.seat.node, to };
        let ((signals, inbox), sent_bytes) =
            (mpsc::unbounded_channel(), Arc::<AtomicU64>::default());
        let lane = Lane { signals: signals.clone(), sent_bytes: sent_bytes.clone() };
        self.moves.outgoing.lanes.insert(id, lane);
        let (node, handle) = (self.node.clone(), self.handle.clone());
        let counted = node.lanes.count_outgoing();
        let started = self.node.pool.spawn(flow, async move || {
            let _counted = counted;
            let path = send::Path { address: address.clone(), flow, sent_bytes };
            if let Err(error) = send::run(&node, path, &opening, signals, inbox).await {
                tracing::info!("moves to {address} broke off: {error}");
                handle.post(move |session| session.halt_batch(id.batch));
            }
        });
        if let Err(error) = started {
            tracing::warn!("cannot start a kernel thread for moves: {error}");
            self.handle.post(move |session| session.halt_batch(id.batch));
        }
    }
}
