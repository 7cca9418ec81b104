//! The threads of one job that are to go to one node, and the lanes that carry them.
//!
//! A lane is one stream and the kernel thread that feeds it. It is given a window of threads at a
//! time, so that the next ones' offers and intents are settled while this one's pages are sent.
//! A thread that fails to move simply stays: whoever wanted it moved sees that, and asks again.

use super::send::{self, Signal};
use crate::session::Session;
use crate::streams::Opening;
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::sync::mpsc;
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::deal::{Candidate, deal};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::lanes;
use tidewater_protocol::wire::control::Order;
use tidewater_protocol::wire::peer::Reply;
use tidewater_transport::{Class, Responder};

pub struct Convoy {
    job: JobId,
    to: Seat,
    patron: Patron,
    /// Threads not yet in a lane, each with its bulk. Those that could go now are also in
    /// `ready`, in order.
    waiting: BTreeMap<ThreadId, u64>,
    waiting_bytes: u64,
    ready: VecDeque<ThreadId>,
    passed_over: BTreeSet<ThreadId>,
    lanes: Vec<Lane>,
    pub(super) refusal: Option<String>,
}

impl Convoy {
    fn stop_waiting(&mut self, thread: ThreadId) -> u64 {
        let bytes = self.waiting.remove(&thread).unwrap_or(0);
        self.waiting_bytes -= bytes;
        bytes
    }
}

enum Patron {
    Planner(u64),
    User(Responder),
}

struct Lane {
    signals: mpsc::Sender<Signal>,
    /// Each thread in the window, with its bulk.
    window: BTreeMap<ThreadId, u64>,
}

impl Lane {
    fn bytes(&self) -> u64 {
        self.window.values().sum()
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        let _ = self.signals.send(Signal::End);
    }
}

impl Session {
    pub fn on_orders(&mut self, orders: Vec<Order>) {
        self.withdraw_all_but(&orders);
        let mut new: BTreeMap<JobId, Vec<Order>> = BTreeMap::new();
        for order in orders {
            if let btree_map::Entry::Vacant(unseen) = self.moves.orders.entry(order.id) {
                unseen.insert(false);
                new.entry(order.job).or_default().push(order);
            }
        }
        for (job, orders) in new {
            let thread_cpus = self.jobs.get(&job).map(|it| it.thread_cpus()).unwrap_or_default();
            let candidate = |key: ThreadKey| {
                let thread = &self.threads[&key];
                (thread.is_living() && thread.copy.convoy.is_none())
                    .then(|| Candidate::new(self.thread_load(key, &thread_cpus), &self.node.spec))
            };
            let hands =
                deal(self.keys_of(job).into_iter().filter_map(candidate).collect(), &orders);
            for (order, threads) in orders.iter().zip(hands) {
                self.form_convoy(job, threads, order.to, Patron::Planner(order.id));
            }
        }
    }

    /// Stops carrying out the orders that the planner no longer lists.
    fn withdraw_all_but(&mut self, orders: &[Order]) {
        let stands = |id: u64| orders.iter().any(|order| order.id == id);
        let withdrawn = self.moves.convoys.iter().filter_map(|(&id, convoy)| {
            matches!(convoy.patron, Patron::Planner(order) if !stands(order)).then_some(id)
        });
        Vec::from_iter(withdrawn).into_iter().for_each(|id| self.halt_convoy(id));
        self.moves.orders.retain(|&id, _| stands(id));
    }

    pub fn move_by_hand(
        &mut self,
        job: JobId,
        mut threads: Vec<ThreadId>,
        to: NodeId,
        responder: Responder,
    ) {
        threads.retain(|&thread| {
            self.threads.get(&ThreadKey { job, thread }).is_some_and(|thread| thread.is_living())
        });
        // The user's wish overrides an order that has not begun on the thread.
        threads.retain(|&thread| {
            let key = ThreadKey { job, thread };
            let free = !matches!(
                self.thread(key).custody.phase(),
                Phase::Leaving { .. } | Phase::Released
            );
            if free {
                self.leave_convoy(key);
            }
            free
        });
        self.form_convoy(job, threads, to, Patron::User(responder));
    }

    fn form_convoy(&mut self, job: JobId, mut threads: Vec<ThreadId>, to: NodeId, patron: Patron) {
        let session =
            self.roster.live(to).and_then(|member| member.session).filter(|_| to != self.seat.node);
        if session.is_none() {
            threads.clear();
            self.urge_heartbeat.notify_one();
        }
        let id = self.serial();
        let mut waiting = BTreeMap::new();
        for &thread in &threads {
            let copy = &mut self.thread(ThreadKey { job, thread }).copy;
            copy.convoy = Some(id);
            let warm = copy.warm_nodes().any(|node| node == to);
            waiting.insert(thread, lanes::bulk(copy.charge_bytes, warm));
        }
        let convoy = Convoy {
            job,
            to: Seat { node: to, session: session.unwrap_or_default() },
            patron,
            waiting_bytes: waiting.values().sum(),
            waiting,
            ready: threads.into(),
            passed_over: BTreeSet::new(),
            lanes: Vec::new(),
            refusal: None,
        };
        self.moves.convoys.insert(id, convoy);
        self.moves.restless.insert(id);
    }

    /// Calls off every move in the convoy that is not past its release.
    fn halt_convoy(&mut self, id: u64) {
        let Some(convoy) = self.moves.convoys.get(&id) else { return };
        let job = convoy.job;
        let threads: Vec<_> = convoy
            .waiting
            .keys()
            .chain(convoy.lanes.iter().flat_map(|lane| lane.window.keys()))
            .copied()
            .collect();
        for thread in threads {
            let key = ThreadKey { job, thread };
            self.abort_departure(key);
            self.leave_convoy(key);
        }
    }

    pub(super) fn is_moving_by_plan(&self, key: ThreadKey) -> bool {
        let convoy = self.threads[&key].copy.convoy.and_then(|id| self.moves.convoys.get(&id));
        convoy.is_some_and(|convoy| matches!(convoy.patron, Patron::Planner(_)))
    }

    /// The thread may have become free to go.
    pub fn offer_to_convoy(&mut self, key: ThreadKey) {
        let Some(id) = self.thread(key).copy.convoy else { return };
        let convoy = self.moves.convoys.get_mut(&id).expect("a convoy outlasts its threads");
        if convoy.passed_over.remove(&key.thread) {
            convoy.ready.push_front(key.thread);
            self.moves.restless.insert(id);
        }
    }

    pub fn leave_convoy(&mut self, key: ThreadKey) {
        let Some(id) = self.thread(key).copy.convoy.take() else { return };
        let convoy = self.moves.convoys.get_mut(&id).expect("a convoy outlasts its threads");
        convoy.stop_waiting(key.thread);
        for lane in &mut convoy.lanes {
            if lane.window.remove(&key.thread).is_some() {
                let _ = lane.signals.send(Signal::Left(key.thread));
            }
        }
        self.moves.restless.insert(id);
    }

    pub fn load_convoys(&mut self) {
        while let Some(id) = self.moves.restless.pop_first() {
            while self.load_one(id) {}
            if self.moves.convoys.get(&id).is_some_and(|it| {
                it.waiting.is_empty() && it.lanes.iter().all(|lane| lane.window.is_empty())
            }) {
                let convoy = self.moves.convoys.remove(&id).expect("just seen");
                match convoy.patron {
                    Patron::User(responder) => {
                        responder.reply(&Reply::Moved(convoy.refusal.map_or(Ok(()), Err)))
                    }
                    Patron::Planner(order) => {
                        self.moves.orders.entry(order).and_modify(|done| *done = true);
                        self.urge_heartbeat.notify_one();
                    }
                }
            }
        }
    }

    /// Deals with the convoy's next thread, and says whether there may be another.
    fn load_one(&mut self, id: u64) -> bool {
        let (spec, convoys) = (&self.node.spec, self.moves.convoys.len());
        let lanes = lanes::for_each(convoys, self.node.link_bits_per_s(), spec.cpus);
        let Some(convoy) = self.moves.convoys.get_mut(&id) else { return false };
        let windows = convoy.lanes.iter().map(|lane| (lane.window.len(), lane.bytes()));
        let Some(lane) = lanes::next(windows, lanes) else { return false };
        let Some(thread) = convoy.ready.pop_front() else { return false };
        if !convoy.waiting.contains_key(&thread) {
            return true;
        }
        let (key, to) = (ThreadKey { job: convoy.job, thread }, convoy.to);
        let resident = &self.threads[&key];
        let copy = &resident.copy;
        if !resident.is_living() {
            self.leave_convoy(key);
        } else if !resident.custody.is_settled()
            || !copy.started
            || copy.is_packed()
            || copy.is_owed_a_write()
            || copy.wishes.extents.in_flux()
        {
            convoy.passed_over.insert(thread);
        } else {
            let bulk_bytes = convoy.stop_waiting(thread);
            let behind_bytes = convoy.waiting_bytes / lanes as u64;
            let cargo = self.begin_departure(key, to);
            if lane == self.moves.convoys[&id].lanes.len() {
                self.open_lane(id);
            }
            let lane = &mut self.moves.convoys.get_mut(&id).expect("just seen").lanes[lane];
            lane.window.insert(thread, bulk_bytes);
            let _ = lane.signals.send(Signal::Cargo(Box::new(cargo), lane.bytes() + behind_bytes));
        }
        true
    }

    fn open_lane(&mut self, id: u64) {
        let convoy = self.moves.convoys.get_mut(&id).expect("the caller has it");
        let job = &self.jobs[&convoy.job].job;
        let address =
            self.roster.get(convoy.to.node).expect("members are never forgotten").spec.contact();
        let flow = self.jobs[&convoy.job].flow(Class::Move);
        let opening =
            Opening::Move { job: Box::new((**job).clone()), from: self.seat.node, to: convoy.to };
        let (signals, inbox) = mpsc::channel();
        convoy.lanes.push(Lane { signals: signals.clone(), window: BTreeMap::new() });
        let (node, handle) = (self.node.clone(), self.handle.clone());
        tokio::task::spawn_blocking(move || {
            if let Err(error) = node
                .endpoint
                .open(&address, flow)
                .and_then(|stream| send::run(stream, &node, &opening, signals, inbox))
            {
                tracing::info!("moves to {address} broke off: {error}");
                handle.post(move |session| session.halt_convoy(id));
            }
        });
    }
}
