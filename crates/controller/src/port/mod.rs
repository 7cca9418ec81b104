//! Answers nodes and other controllers. What cannot be decoded is dropped.
//!
//! Decisions are made in the order of their [`queues`], and only the waiting is spawned.
//!
//! Invariant: a node speaks only for the name in its certificate.

mod late_files;
mod queues;

use crate::controller::Controller;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::peers;
use crate::state::State;
use futures::future::join_all;
use queues::Queues;
use serde::Serialize;
use std::sync::Arc;
use tidewater_protocol::lineage::{Affiliation, Position};
use tidewater_protocol::wire::cell::{Question, Sender};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_transport::{Inbound, Incoming, Responder, Role, decode};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Past this many unanswered calls, nodes are told that the controller is busy.
const MOST_WAITING_CALLS: usize = 16_384;

pub async fn serve(controller: Arc<Controller>, mut incoming: Incoming, deciders: Handle) {
    let (waiting, queues) =
        (Arc::new(Semaphore::new(MOST_WAITING_CALLS)), Queues::start(&deciders));
    while let Some(inbound) = incoming.recv().await {
        let (peer, bytes, responder) = match inbound {
            Inbound::Call { peer, bytes, responder } => (peer, bytes, responder),
            Inbound::Notice { peer, bytes } if peer.role == Role::Controller => {
                decode(&bytes).into_iter().for_each(|notice| controller.steward.hear(notice));
                continue;
            }
            _ => continue,
        };
        let permit = waiting.clone().try_acquire_owned().ok();
        let call = Call { controller: controller.clone(), responder, permit };
        match peer.role {
            Role::Node => {
                _ = decode(&bytes).map(|request| queues.take(call, peer.name.to_string(), request))
            }
            Role::Controller => {
                _ = decode(&bytes).map(|request| queues.take_from_peer(call, request))
            }
        }
    }
}

struct Call {
    controller: Arc<Controller>,
    responder: Responder,
    permit: Option<OwnedSemaphorePermit>,
}

impl Call {
    fn answer(self, sender: Sender, request: Request) {
        if let Request::Join(spec, _) = &request
            && spec.name != sender
        {
            let why = format!("the certificate of {sender} cannot join as {}", spec.name);
            return self.responder.reply(&Reply::Busy(why));
        }
        match (request, self.controller.leader()) {
            (
                Request::Join(_, Affiliation { seen: Some(seen), .. })
                | Request::Leave(seen, _)
                | Request::Drain(seen, ..)
                | Request::RemoteInputs(seen, _)
                | Request::LateFile(seen, ..)
                | Request::StoreError(seen, ..),
                Ok(leader),
            ) if !leader.lineage.includes(seen) => {
                self.responder.reply(&as_a_stranger(&leader));
            }
            (Request::Heartbeat(_), _) => unreachable!("its queue answers it"),
            (Request::StewardHeartbeat(heartbeat), _) => {
                self.controller.steward.heartbeat(sender, heartbeat, self.responder);
            }
            (Request::StewardAsk(seen, question), _) => {
                self.controller.steward.ask(sender, seen, question, self.responder);
            }
            _ if self.permit.is_none() => {
                self.responder.reply(&Reply::Busy("the controller has too much waiting".into()));
            }
            (Request::ReadBlob { digest, offset, len, is_doubted }, leader) => {
                let store = self.controller.store.clone();
                self.later(async move {
                    leader.err().filter(|_| !store.has_blob(digest)).map_or(Ok(()), Err)?;
                    if is_doubted {
                        store.doubt_blob(digest);
                    }
                    let read = store.serve_blob(digest, offset, len);
                    let (bytes, total) = read.map_err(|why| Error::Unavailable(why.to_string()))?;
                    Ok(Reply::Blob { bytes, total })
                });
            }
            (_, Err(error)) => self.later(async { Err(error) }),
            (Request::FindBlob(_, asker), _) if !asker.starts_with(&format!("{sender}@")) => {}
            (Request::FindBlob(digest, asker), Ok(leader)) => {
                let source = leader.sources.lock().choose(crate::clock::now(), digest, asker);
                self.responder.reply(&Reply::Source(source));
            }
            (Request::Join(spec, affiliation), Ok(leader)) => {
                self.decide(leader, |state| state.join(spec, &affiliation))
            }
            (Request::Leave(_, seat), Ok(leader)) => {
                self.decide(leader, |state| state.leave(&sender, seat))
            }
            (Request::Drain(_, seat, has_saved), Ok(leader)) => {
                let mut must_read_back = false;
                self.decide(leader.clone(), |state| {
                    state.drain_before_stop(&sender, seat, has_saved, &mut must_read_back)
                });
                if must_read_back {
                    crate::read_backs::ensure_pass(&leader, seat.node);
                }
            }
            (Request::RemoteInputs(_, job), Ok(leader)) => self
                .decide(leader, |state| state.remote_inputs(&sender, job).unwrap_or_else(refusal)),
            (Request::StoreError(_, job, error), Ok(leader)) => self.decide(leader, |state| {
                let noted = state.check_session(&sender).map(|()| state.on_store_error(job, error));
                noted.map_or_else(refusal, |()| Reply::Noted)
            }),
            (Request::LateFile(_, job, key), Ok(leader)) => {
                self.later(async move { late_files::find(&leader, &sender, job, &key).await })
            }
            (Request::Ask(seen, question), Ok(leader)) => {
                let replies = answer_all(leader, vec![(sender, seen, question)]);
                self.later(async move { Ok(replies.await?.remove(0)) });
            }
        }
    }

    fn answer_peer(self, request: peers::Request) {
        match (request, self.controller.leader()) {
            // As for a heartbeat, the term was valid after the round was sent.
            (peers::Request::Round(round), leader) => {
                round
                    .heartbeats
                    .iter()
                    .for_each(|(sender, _)| self.controller.callers.hear(sender));
                let answer = leader.map(|it| it.decide_at_once(|state| state.round(round)));
                self.responder.reply(&answer.ok());
            }
            _ if self.permit.is_none() => {}
            (peers::Request::Pass(questions), leader) => {
                let replies = leader.map(|leader| answer_all(leader, questions));
                self.reply_with(async move { replies.ok()?.await.ok() });
            }
            (peers::Request::Callers, _) => {
                let controller = self.controller.clone();
                self.reply_with(async move { controller.nodes_it_could_lead().await });
            }
            (peers::Request::Store(asker, request), _) => {
                let store = self.controller.store.clone();
                self.reply_with(async move { store.answer(asker, request).await });
            }
        }
    }

    fn decide(self, leader: Arc<Leader>, decision: impl FnOnce(&mut State) -> Reply) {
        let held = leader.hold(decision);
        self.later(async move { leader.release(held).await });
    }

    fn later(self, reply: impl Future<Output = Result<Reply>> + Send + 'static) {
        self.reply_with(async move { reply.await.unwrap_or_else(refusal) });
    }

    fn reply_with(self, reply: impl Future<Output: Serialize> + Send + 'static) {
        tokio::spawn(async move {
            let reply = reply.await;
            self.responder.reply(&reply);
            drop(self.permit);
        });
    }
}

/// The directory's questions are decided now, all in one decision. Output does not wait for it.
fn answer_all(
    leader: Arc<Leader>,
    questions: Vec<(Sender, Position, Question)>,
) -> impl Future<Output = Result<Vec<Reply>>> {
    // `None` stands for a question from a node to which this leader is a stranger.
    let screen =
        |(sender, seen, question)| leader.lineage.includes(seen).then_some((sender, question));
    let questions = Vec::from_iter(questions.into_iter().map(screen));
    let decide =
        |state: &mut State, question: &Option<(Sender, Question)>| match question.as_ref()? {
            (sender, Question::Sync(sync)) => Some(state.sync(sender, sync)),
            (_, Question::Locate(keys)) => Some(state.locate(keys)),
            (_, Question::Owners(keys)) => Some(state.owners(keys)),
            (sender, Question::Volumes(it)) => {
                Some(Reply::Volumes(state.answer_of_volumes(sender, it)))
            }
            (_, Question::Output(_)) => None,
        };
    let held =
        questions.iter().flatten().any(|(_, it)| !matches!(it, Question::Output(_))).then(|| {
            leader.hold(|state| Vec::from_iter(questions.iter().map(|it| decide(state, it))))
        });
    async move {
        let mut decided = match held {
            Some(held) => leader.release(held).await?.into_iter(),
            None => Default::default(),
        };
        let leader = &leader;
        let replies = questions.into_iter().map(|question| {
            let decided = decided.next().flatten();
            async move {
                let Some((sender, Question::Output(chunks))) = question else {
                    return decided.unwrap_or(Reply::NotLeader);
                };
                let stored = leader.store_output(sender, chunks).await;
                stored.map_or_else(refusal, |marks| Reply::Stored(marks, leader.position()))
            }
        });
        Ok(join_all(replies).await)
    }
}

fn as_a_stranger(leader: &Leader) -> Reply {
    Reply::Stranger {
        cluster: leader.lineage.cluster(),
        controllers: leader.store.others().count() + 1,
    }
}

fn refusal(error: Error) -> Reply {
    match error {
        Error::NotLeader => Reply::NotLeader,
        error => Reply::Busy(error.to_string()),
    }
}
