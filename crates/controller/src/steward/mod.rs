//! What a controller does for the nodes that the leader sends to it: renews their leases, and
//! passes on what they ask in batches. In a cluster of one cell it is never used.
//!
//! Invariant: a steward keeps nothing that matters. Losing it costs its nodes one overdue heartbeat,
//! after which they go to the leader, and the leader a longer wait for any that died with it.

mod desk;

use crate::clock;
use crate::peers::{Passed, Request};
use desk::Desk;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;
use tidewater_protocol::lineage::Position;
use tidewater_protocol::wire::cell::{Notice, Question, RoundAnswer, Sender};
use tidewater_protocol::wire::control::{Heartbeat, Reply};
use tidewater_transport::{Endpoint, Responder};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep;

/// The least time between two rounds, unless one is full, and between two batches of questions.
const GATHER: Duration = Duration::from_millis(10);
const BATCH_QUESTIONS: usize = 64;
/// Past this many, nodes are told that the steward is busy.
const MOST_QUEUED_QUESTIONS: usize = 8_192;
/// For a leader that is alive and has no successor. The transport notices a silent one sooner.
const PATIENCE: Duration = Duration::from_secs(15);

type Asked = ((Sender, Position, Question), Responder);

pub struct Steward {
    endpoint: Endpoint,
    lease: Duration,
    desk: Mutex<Desk<Responder>>,
    /// The latest leader to announce itself, by term and address.
    leader: watch::Sender<(u64, String)>,
    round_due: Notify,
    /// Output waits for other disks than the directory does, so it is batched apart.
    directory: mpsc::Sender<Asked>,
    output: mpsc::Sender<Asked>,
}

impl Steward {
    pub fn start(endpoint: Endpoint, address: String, lease: Duration) -> Arc<Self> {
        let [(directory, for_directory), (output, for_output)] =
            [(); 2].map(|()| mpsc::channel(MOST_QUEUED_QUESTIONS));
        let desk = Mutex::new(Desk::new(address, rand::random(), lease));
        let (leader, round_due) = Default::default();
        let steward =
            Arc::new(Self { endpoint, lease, desk, leader, round_due, directory, output });
        tokio::spawn(steward.clone().make_rounds());
        tokio::spawn(steward.clone().pass_on(for_directory));
        tokio::spawn(steward.clone().pass_on(for_output));
        steward
    }

    pub fn heartbeat(&self, sender: Sender, heartbeat: Heartbeat, responder: Responder) {
        self.at_desk(|desk, now| desk.heartbeat(now, sender, heartbeat, responder));
    }

    pub fn ask(&self, sender: Sender, seen: Position, question: Question, responder: Responder) {
        let is_output = matches!(question, Question::Output(_));
        let queue = if is_output { &self.output } else { &self.directory };
        if let Err(full) = queue.try_send(((sender, seen, question), responder)) {
            full.into_inner().1.reply(&Reply::Busy("the steward has too much waiting".into()));
        }
    }

    pub fn hear(&self, notice: Notice) {
        match notice {
            Notice::Leading { term, address } => {
                self.leader.send_if_modified(|leader| {
                    (term > leader.0).then(|| *leader = (term, address)).is_some()
                });
                // Even an empty round returns warrants, and shows that this steward is well.
                self.round_due.notify_one();
            }
            Notice::Pokes(pokes) => {
                pokes.iter().for_each(|(node, poke)| self.endpoint.send(node, poke));
            }
        }
    }

    /// The clock is read here, after any request that `act` answers has arrived.
    fn at_desk<T>(&self, act: impl FnOnce(&mut Desk<Responder>, Duration) -> T) -> T {
        let mut desk = self.desk.lock();
        let value = act(&mut desk, clock::now());
        if desk.has_queued() {
            self.round_due.notify_one();
        }
        let replies = desk.take_replies();
        drop(desk);
        replies.into_iter().for_each(|(responder, reply)| responder.reply(&reply));
        value
    }

    async fn make_rounds(self: Arc<Self>) {
        loop {
            self.round_due.notified().await;
            let round = self.at_desk(Desk::begin_round);
            let id = round.id;
            let request = Request::Round(round);
            let answer = tokio::select! {
                answer = self.ask_leader::<RoundAnswer>(&request) => answer,
                never = self.keep_renewing() => never,
            };
            let is_full = self.at_desk(|desk, now| {
                desk.end_round(now, id, answer);
                desk.tick(now);
                desk.has_a_full_round()
            });
            if !is_full {
                sleep(GATHER).await;
            }
        }
    }

    async fn keep_renewing<T>(&self) -> T {
        loop {
            sleep(self.lease / 48).await;
            self.at_desk(Desk::tick);
        }
    }

    /// A node has only a few questions out at a time, which bounds the batches in flight.
    async fn pass_on(self: Arc<Self>, mut queue: mpsc::Receiver<Asked>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, BATCH_QUESTIONS).await > 0 {
            let is_full = batch.len() == BATCH_QUESTIONS;
            let (questions, responders): (_, Vec<_>) = batch.drain(..).unzip();
            let steward = self.clone();
            tokio::spawn(async move {
                let replies = steward.ask_leader::<Passed>(&Request::Pass(questions)).await;
                let mut replies = replies.into_iter().flatten();
                for responder in responders {
                    responder.reply(&replies.next().unwrap_or(Reply::NotLeader));
                }
            });
            if !is_full {
                sleep(GATHER).await;
            }
        }
    }

    /// Gives up as soon as another leader announces itself.
    async fn ask_leader<T: DeserializeOwned>(&self, request: &Request) -> Option<T> {
        let mut leader = self.leader.subscribe();
        let (_, address) = Some(leader.borrow_and_update().clone()).filter(|it| it.0 > 0)?;
        tokio::select! {
            reply = self.endpoint.call::<Option<T>>(&address, request, PATIENCE) => reply.ok()?,
            _ = leader.changed() => None,
        }
    }
}
