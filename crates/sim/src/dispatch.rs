//! Drives the shipped [`Dispatcher`]: a node is now and then ordered to send all its threads away.
//!
//! Orders are withdrawn, and threads are stolen from slow destinations, at any point of a move.

use crate::world::{JOB, NODES, STORM, World, key};
use rand::Rng;
use std::collections::BTreeMap;
use tidewater_model::{NodeId, ThreadId};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::dispatch::{Action, BatchId, Dispatcher, Migrant, Readiness, Route};
use tidewater_protocol::entry::Seat;

const THREAD_BYTES: u64 = 1 << 20;
/// Moves here take a few ticks, so the dispatcher's clock runs this much faster.
const SPEED_UP: u32 = 20;

#[derive(Default)]
pub struct Outgoing {
    dispatcher: Dispatcher,
    /// The moves that have been begun, each with its ticket.
    under_way: BTreeMap<ThreadId, (u64, BatchId)>,
}

fn migrant(thread: ThreadId) -> Migrant {
    Migrant { thread, bytes: THREAD_BYTES, warm: Vec::new(), is_bound: false }
}

impl World {
    pub fn dispatch(&mut self, at: usize) {
        if self.nodes[at].session.is_none() {
            return;
        }
        self.note_ended_moves(at);
        if self.now < STORM && self.rng.random_bool(0.4) {
            self.order_all_away(at);
        } else if self.rng.random_bool(0.02) {
            for batch in self.dispatcher(at).keep_orders(&[]) {
                self.dispatcher(at).halt(batch).iter().for_each(|it| self.keep(at, it.thread));
            }
        }
        let (now, here) = (self.clock(at) * SPEED_UP, self.unreleased(at));
        here.iter().for_each(|&thread| self.dispatcher(at).wake(key(thread)));
        let migrants = here.into_iter().map(migrant).collect();
        for reroute in self.dispatcher(at).review(JOB, now, migrants) {
            self.keep(at, reroute.migrant.thread);
            self.dispatcher(at).reroute(reroute);
            self.checker.coverage.stolen += 1;
        }
        while let Some(action) = self.next_action(at) {
            let Action::Send { key, to, lane, .. } = action else { continue };
            let ticket = self.serial();
            self.session(at).outgoing.under_way.insert(key.thread, (ticket, lane.batch));
            self.begin_move(at, key.thread, to, ticket);
        }
    }

    fn dispatcher(&mut self, at: usize) -> &mut Dispatcher {
        &mut self.session(at).outgoing.dispatcher
    }

    fn unreleased(&mut self, at: usize) -> Vec<ThreadId> {
        let threads = self.session(at).threads.iter();
        let here =
            threads.filter(|(_, it)| it.copy.is_some() && it.custody.phase() != Phase::Released);
        here.map(|(thread, _)| *thread).collect()
    }

    fn note_ended_moves(&mut self, at: usize) {
        for (thread, (ticket, batch)) in self.session(at).outgoing.under_way.clone() {
            if self.on_errand(at, thread, ticket).is_none() {
                if self.copy(at, thread).is_none() {
                    self.dispatcher(at).on_sent(batch, THREAD_BYTES);
                }
                self.keep(at, thread);
            }
        }
    }

    fn order_all_away(&mut self, at: usize) {
        for thread in self.unreleased(at) {
            let node = NodeId(((at + self.rng.random_range(1..NODES)) % NODES) as u32);
            let session = self.session(at).roster.live(node).and_then(|member| member.session);
            if let (Some(session), None) = (session, self.dispatcher(at).route(key(thread))) {
                let route = Route {
                    tenant: Default::default(),
                    job: JOB,
                    to: Seat { node, session },
                    order: Some(self.serial()),
                };
                self.dispatcher(at).add(route, &[migrant(thread)]);
            }
        }
    }

    /// Calls off the thread's move, unless it has been released.
    fn keep(&mut self, at: usize, thread: ThreadId) {
        self.dispatcher(at).remove(key(thread));
        if let Some((ticket, _)) = self.session(at).outgoing.under_way.remove(&thread)
            && let Some(resident) = self.on_errand(at, thread, ticket)
            && let Some(abort) = resident.custody.abort()
        {
            resident.errand = None;
            self.session(at).petition(thread, abort);
        }
    }

    fn next_action(&mut self, at: usize) -> Option<Action> {
        let session = self.session(at);
        session.outgoing.dispatcher.poll(
            |_| 1,
            |key| match session.threads.get(&key.thread).filter(|it| it.copy.is_some()) {
                Some(resident) if resident.custody.is_settled() => Readiness::Ready,
                Some(_) => Readiness::Busy,
                None => Readiness::Ended,
            },
        )
    }
}
