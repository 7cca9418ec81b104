//! Where calls wait for the leader's lock. Those that do not need it are answered at once.
//!
//! Heartbeats have a queue of their own, with at most one from each node. A node whose heartbeat is
//! overdue sends another, and that one is given a lease without advice. So no decision, however slow, costs a lease.

use super::{Call, as_a_stranger};
use crate::{clock, peers};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_protocol::wire::cell::Sender;
use tidewater_protocol::wire::control::{Heartbeat, Reply, Request};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

pub struct Queues {
    heartbeats: Queue,
    /// The nodes that have one there.
    beating: Arc<Mutex<BTreeSet<Sender>>>,
    /// Bounded by the calls' permits.
    questions: Queue,
}

struct Queue(mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>);

impl Queue {
    fn start(deciders: &Handle) -> Self {
        let (queue, mut answers) = mpsc::unbounded_channel::<Box<dyn FnOnce() + Send>>();
        deciders.spawn(async move {
            while let Some(answer) = answers.recv().await {
                answer();
            }
        });
        Self(queue)
    }

    fn push(&self, answer: impl FnOnce() + Send + 'static) {
        _ = self.0.send(Box::new(answer));
    }
}

impl Queues {
    pub fn start(deciders: &Handle) -> Self {
        let [heartbeats, questions] = [deciders; 2].map(Queue::start);
        Self { heartbeats, beating: Arc::default(), questions }
    }

    pub fn take(&self, call: Call, sender: Sender, request: Request) {
        if matches!(request, Request::Heartbeat(_) | Request::Join(..)) {
            call.controller.callers.hear(&sender);
        }
        match request {
            Request::Heartbeat(heartbeat) => self.take_heartbeat(call, sender, heartbeat),
            Request::Join(..) | Request::Ask(..) | Request::Leave(..) | Request::Drain(..)
                if call.permit.is_some() =>
            {
                self.questions.push(|| call.answer(sender, request));
            }
            _ => call.answer(sender, request),
        }
    }

    /// The term was valid after the heartbeat was sent, so a lease that runs from then is one that
    /// the next leader will wait out.
    fn take_heartbeat(&self, call: Call, sender: Sender, heartbeat: Heartbeat) {
        let leader = match call.controller.leader() {
            Ok(leader) if leader.lineage.includes(heartbeat.seen) => leader,
            Ok(leader) => return call.responder.reply(&as_a_stranger(&leader)),
            Err(_) => return call.responder.reply(&Reply::NotLeader),
        };
        if !self.beating.lock().insert(sender.clone()) {
            return call.responder.reply(&match leader.leases.renew(
                &sender,
                &heartbeat,
                clock::now(),
            ) {
                Some(lease) => Reply::Renewed { lease, advice: None },
                None => Reply::Busy("the last heartbeat has yet to be answered".into()),
            });
        }
        let beating = self.beating.clone();
        self.heartbeats.push(move || {
            let advice = leader.decide_at_once(|state| state.heartbeat(&sender, heartbeat));
            beating.lock().remove(&sender);
            match advice {
                Some(advice) => call.responder.reply(&Reply::Heartbeat(advice)),
                None => call.decide(leader, |_| Reply::Expired),
            }
        });
    }

    pub fn take_from_peer(&self, call: Call, request: peers::Request) {
        match request {
            peers::Request::Round(_) => self.heartbeats.push(|| call.answer_peer(request)),
            peers::Request::Pass(_) if call.permit.is_some() => {
                self.questions.push(|| call.answer_peer(request))
            }
            _ => call.answer_peer(request),
        }
    }
}
