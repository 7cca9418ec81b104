//! Answers nodes and other controllers. What cannot be decoded is dropped.
//!
//! Decisions are made here, in the order that requests arrive, and only the waiting is spawned.

use crate::controller::Controller;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::State;
use std::sync::Arc;
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_transport::{Inbound, Incoming, Responder, Role, decode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Past this many unanswered calls, nodes are told that the controller is busy.
const MOST_WAITING_CALLS: usize = 16_384;

pub async fn serve(controller: Arc<Controller>, mut incoming: Incoming) {
    let waiting = Arc::new(Semaphore::new(MOST_WAITING_CALLS));
    while let Some(inbound) = incoming.recv().await {
        let Inbound::Call { role, bytes, responder } = inbound else { continue };
        let permit = waiting.clone().try_acquire_owned().ok();
        if role == Role::Node {
            if let Ok(request) = decode(&bytes) {
                Call { controller: controller.clone(), responder, permit }.answer(request);
            }
        } else if let (Ok(request), Some(permit)) = (decode(&bytes), permit) {
            let store = controller.store.clone();
            tokio::spawn(async move {
                responder.reply(&store.answer(request).await);
                drop(permit);
            });
        }
    }
}

/// One request from a node.
struct Call {
    controller: Arc<Controller>,
    responder: Responder,
    permit: Option<OwnedSemaphorePermit>,
}

impl Call {
    fn answer(self, request: Request) {
        match (request, self.controller.leader()) {
            // The term was valid after the request was sent, so a lease that runs from then is
            // one that the next leader will wait out.
            (Request::Heartbeat(heartbeat), Ok(leader)) => {
                match leader.decide_at_once(|state| state.heartbeat(heartbeat)) {
                    Some(advice) => self.responder.reply(&Reply::Heartbeat(advice)),
                    None => self.decide(leader, |_| Reply::Expired),
                }
            }
            _ if self.permit.is_none() => {
                self.responder.reply(&Reply::Busy("the controller has too much waiting".into()));
            }
            (Request::ReadBlob { digest, offset, len }, leader) => {
                let store = self.controller.store.clone();
                self.later(async move {
                    leader.err().filter(|_| !store.has_blob(digest)).map_or(Ok(()), Err)?;
                    let read = store.serve_blob(digest, offset, len);
                    let (bytes, total) = read.map_err(|why| Error::Unavailable(why.to_string()))?;
                    Ok(Reply::Blob { bytes, total })
                });
            }
            (_, Err(error)) => self.later(async { Err(error) }),
            (Request::FindBlob(digest, asker), Ok(leader)) => {
                let source = leader.sources.lock().choose(crate::clock::now(), digest, asker);
                self.responder.reply(&Reply::Source(source));
            }
            (Request::Join(spec), Ok(leader)) => self.decide(leader, |state| state.join(spec)),
            (Request::Sync(sync), Ok(leader)) => self.decide(leader, |state| state.sync(&sync)),
            (Request::Leave(seat), Ok(leader)) => self.decide(leader, |state| state.leave(seat)),
            (Request::Locate(keys), Ok(leader)) => self.decide(leader, |state| state.locate(&keys)),
            (Request::Output(chunks), Ok(leader)) => {
                self.later(async move { leader.store_output(chunks).await.map(Reply::Stored) });
            }
        }
    }

    fn decide(self, leader: Arc<Leader>, decision: impl FnOnce(&mut State) -> Reply) {
        let held = leader.hold(decision);
        self.later(async move { leader.release(held).await });
    }

    fn later(self, reply: impl Future<Output = Result<Reply>> + Send + 'static) {
        tokio::spawn(async move {
            let reply = match reply.await {
                Ok(reply) => reply,
                Err(Error::NotLeader) => Reply::NotLeader,
                Err(error) => Reply::Busy(error.to_string()),
            };
            self.responder.reply(&reply);
            drop(self.permit);
        });
    }
}
