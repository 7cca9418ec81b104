//! Sends threads' logs to their holders. A thread's sends wait for this, so it goes at once, and
//! batches only what became ready at the same moment.

use crate::errand::Tracker;
use crate::session::Session;
use crate::spending::Work;
use crate::{Node, holder};
use futures::future::join_all;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::ThreadKey;
use tidewater_protocol::chain::{Append, Refusal};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::entry::Holder;
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_sabotage::{Bug, planted};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Tells the copy that made an append from any later copy of the same thread.
pub struct Ticket(Weak<Mutex<Tracker>>);

impl Session {
    pub(super) fn queue_append(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        let (phase, keeper) = (thread.custody.phase(), &thread.copy.keeper);
        let holders = match phase {
            _ if !keeper.wants_append() => None,
            Phase::Settled if keeper.holders().is_empty() => self.choose_holders(key),
            Phase::Settled | Phase::Leaving { .. } => {
                Some(keeper.holders().to_vec()).filter(|holders| !holders.is_empty())
            }
            _ => None,
        };
        let Some(holders) = holders else { return };
        let bytes = self.thread(key).copy.keeper.unconfirmed_bytes();
        self.count_work(key.job, Work::Append, bytes as u64);
        let thread = self.thread(key);
        let append = thread.copy.keeper.begin_append(thread.custody.epoch(), &holders);
        let ticket = Ticket(Arc::downgrade(&thread.copy.tracker));
        self.saves.appends.entry(holders).or_default().push((key, ticket, append));
    }

    pub fn send_appends(&mut self) {
        for (holders, batch) in std::mem::take(&mut self.saves.appends) {
            let (node, handle, holders) =
                (self.node.clone(), self.handle.clone(), self.addresses(&holders));
            tokio::spawn(async move {
                let appends: Vec<_> =
                    batch.iter().map(|(key, _, append)| (*key, append.clone())).collect();
                let calls = holders.iter().map(|(holder, address)| {
                    send(&node, *holder, address.as_deref(), appends.clone())
                });
                let answers = join_all(calls).await;
                handle.post(move |session| {
                    for (at, (key, ticket, _)) in batch.into_iter().enumerate() {
                        let answers = holders
                            .iter()
                            .zip(&answers)
                            .map(|((holder, _), answers)| (*holder, answers.get(at)));
                        session.on_appended(key, &ticket, answers);
                    }
                });
            });
        }
    }

    fn on_appended<'a>(
        &mut self,
        key: ThreadKey,
        ticket: &Ticket,
        answers: impl Iterator<Item = (Holder, Option<&'a Result<(), Refusal>>)>,
    ) {
        if self
            .threads
            .get(&key)
            .is_none_or(|thread| Arc::as_ptr(&thread.copy.tracker) != ticket.0.as_ptr())
        {
            return;
        }
        let mut synced = true;
        for (holder, answer) in answers.filter(|(_, answer)| !matches!(answer, Some(Ok(())))) {
            tracing::debug!("{} did not take the log of {key}: {answer:?}", holder.node);
            synced = false;
            if matches!(answer, None | Some(Err(Refusal::Disk(_)))) {
                self.shun(holder.node);
            }
        }
        let keeper = &mut self.thread(key).copy.keeper;
        if synced {
            let next = keeper.appended();
            self.follow(key, next);
        } else {
            keeper.append_failed();
            keeper.mark_broken();
            self.hold_back(key);
        }
    }
}

/// The holder's answer to each append, or none at all if it cannot be reached.
async fn send(
    node: &Arc<Node>,
    holder: Holder,
    address: Option<&str>,
    appends: Vec<(ThreadKey, Append)>,
) -> Vec<Result<(), Refusal>> {
    if planted(Bug::SkipLog) && !appends.iter().any(|(_, append)| append.since_birth) {
        return vec![Ok(()); appends.len()];
    }
    let node = node.clone();
    let reply = match address {
        Some(address) => {
            node.endpoint.call(address, &Request::Append(holder, appends), TIMEOUT).await.ok()
        }
        None => {
            let writer = node.clone();
            let append = move || holder::append(&writer, holder, appends);
            tokio::select! {
                reply = tokio::task::spawn_blocking(append) => reply.ok(),
                () = node.disk.hung() => None,
            }
        }
    };
    match reply {
        Some(Reply::Appended(answers)) => answers,
        _ => Vec::new(),
    }
}
