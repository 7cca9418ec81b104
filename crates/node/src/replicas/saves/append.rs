//! Sends threads' logs to their holders. A thread's sends wait for this, so it goes at once, and
//! batches only what became ready at the same moment, unless its job [can wait](super::gathering). Only
//! large appends take turns: they share a connection with mail, and too many at once would all be late.

use crate::Node;
use crate::cpu::spending::Work;
use crate::hosting::workers::Running;
use crate::replicas::{holder, late_answers};
use crate::session::Session;
use crate::transfers::errand::Tracker;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tidewater_model::ThreadKey;
use tidewater_protocol::chain::{Append, Refusal};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::entry::Holder;
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_sabotage::{Bug, planted};

const TIMEOUT: Duration = Duration::from_secs(3);
/// A call has longer, by the time that all appends under way would take at this rate.
const SLOWEST_BYTES_PER_S: f64 = (256 << 10) as f64;
/// An append of more than `SMALL_BYTES` waits while `WINDOW_BYTES` are on their way to its holders.
const SMALL_BYTES: usize = 4 << 10;
const WINDOW_BYTES: usize = 2 << 20;
/// Batches that have a holder in common share a call to it, and so a sync, up to this size.
const SHARED_CALL_BYTES: usize = 32 << 10;

/// The appends for each set of holders that has any.
pub type Queues = BTreeMap<Vec<Holder>, Queue>;

#[derive(Default)]
pub struct Queue {
    /// At most one for each thread.
    waiting: Vec<(ThreadKey, Ticket, Append)>,
    sent_bytes: usize,
}

impl Queue {
    fn take_batch(&mut self) -> Vec<(ThreadKey, Ticket, Append)> {
        let may_go = |(.., append): &mut (_, _, Append)| {
            let may_go = append.bytes.len() <= SMALL_BYTES || self.sent_bytes < WINDOW_BYTES;
            self.sent_bytes += if may_go { append.bytes.len() } else { 0 };
            may_go
        };
        self.waiting.extract_if(.., may_go).collect()
    }
}

/// What is sent to holders at one moment.
#[derive(Default)]
struct Calls {
    all: Vec<(Holder, Vec<(ThreadKey, Append)>)>,
    /// The last one to each holder, and its bytes.
    last: BTreeMap<Holder, (usize, usize)>,
}

impl Calls {
    /// Returns which call has the appends, and where in it they begin.
    fn add(&mut self, holder: Holder, batch: &[(ThreadKey, Ticket, Append)]) -> (usize, usize) {
        let more: usize = batch.iter().map(|(.., append)| append.bytes.len()).sum();
        let shared = self.last.get(&holder).filter(|it| it.1 + more <= SHARED_CALL_BYTES);
        let (call, bytes) = shared.copied().unwrap_or_else(|| {
            self.all.push((holder, Vec::new()));
            (self.all.len() - 1, 0)
        });
        self.last.insert(holder, (call, bytes + more));
        let appends = &mut self.all[call].1;
        appends.extend(batch.iter().map(|(key, _, append)| (*key, append.clone())));
        (call, appends.len() - batch.len())
    }
}

/// Tells the copy that made an append from any later copy of the same thread.
pub struct Ticket(Weak<Mutex<Tracker>>);

impl Session {
    pub(super) fn queue_append(&mut self, key: ThreadKey, now: Instant) {
        if !self.thread(key).copy.keeper.wants_append() {
            return;
        }
        let all_run = |it: &&Running| it.process.load().runnable_now >= it.threads as u64;
        let round = self.worker(key.job).filter(all_run).map(|it| it.process.calm_round());
        if let Some(until) = self.saves.gathering.hold(key.job, round.unwrap_or_default(), now) {
            return self.stir_at(key, until);
        }
        let thread = self.thread(key);
        let (phase, keeper) = (thread.custody.phase(), &thread.copy.keeper);
        let holders = match phase {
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
        self.saves.appends.entry(holders).or_default().waiting.push((key, ticket, append));
    }

    pub fn send_appends(&mut self, now: Instant) {
        self.saves.gathering.end_due(now);
        let (queues, mut batches) = (&mut self.saves.appends, Vec::new());
        queues.retain(|holders, queue| {
            let batch = queue.take_batch();
            batches.extend((!batch.is_empty()).then(|| (holders.clone(), batch)));
            queue.sent_bytes > 0
        });
        let sent_bytes: usize = queues.values().map(|queue| queue.sent_bytes).sum();
        let timeout = TIMEOUT + Duration::from_secs_f64(sent_bytes as f64 / SLOWEST_BYTES_PER_S);
        let mut calls = Calls::default();
        let batches = Vec::from_iter(batches.into_iter().map(|(holders, batch)| {
            let places = Vec::from_iter(holders.iter().map(|&holder| calls.add(holder, &batch)));
            (holders, batch, places)
        }));
        let call = |(holder, appends): (Holder, Vec<(ThreadKey, Append)>)| {
            let (node, (_, address)) = (self.node.clone(), self.addresses(&[holder]).remove(0));
            // A slow disk is waited for only if the log has nowhere better to go.
            let needed = address.as_ref().and_then(|it| node.late_answers.needed_by(it, now));
            let needed = needed.filter(|_| !self.has_prompt_holders(appends[0].0, now));
            async move { send(&node, holder, address.as_deref(), appends, timeout, needed).await }
        };
        let calls = Vec::from_iter(calls.all.into_iter().map(|it| call(it).map(Arc::new).shared()));
        for (holders, batch, places) in batches {
            // Each batch waits only for its own holders.
            let answers = join_all(places.iter().map(|&(call, _)| calls[call].clone()));
            let handle = self.handle.clone();
            tokio::spawn(async move {
                let answers = answers.await;
                handle.post(move |session| {
                    for (at, (key, ticket, append)) in batch.into_iter().enumerate() {
                        let queue = session.saves.appends.get_mut(&holders).expect("it has sent");
                        queue.sent_bytes -= append.bytes.len();
                        let own = answers.iter().zip(&places).map(|(all, it)| all.get(it.1 + at));
                        session.on_appended(key, &ticket, holders.iter().copied().zip(own));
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
            if answer == Some(&Err(Refusal::LongLog)) {
                self.thread(key).copy.keeper.stop_logging();
            }
            if matches!(answer, None | Some(Err(Refusal::Disk(_) | Refusal::Full))) {
                self.shun(holder);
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
    timeout: Duration,
    needed: Option<Duration>,
) -> Vec<Result<(), Refusal>> {
    if planted(Bug::SkipLog) && !appends.iter().any(|(_, append)| append.since_birth) {
        return vec![Ok(()); appends.len()];
    }
    let (node, seen) = (node.clone(), node.controllers.seen());
    let reply = match address {
        Some(address) => {
            let (request, began) = (Request::Append(holder, appends, seen), Instant::now());
            let reply = late_answers::call(&node, address, request, timeout, needed).await;
            if let Some(Reply::Appended(answers)) = &reply
                && answers.iter().any(Result::is_ok)
                && began.elapsed() < timeout
            {
                node.late_answers.forget(address);
            }
            reply
        }
        None => {
            let writer = node.clone();
            let append = move || holder::append(&writer, None, holder, appends, seen);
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

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{Epoch, JobId, NodeId, ThreadId};

    fn append(len: usize) -> (ThreadKey, Ticket, Append) {
        let (epoch, bytes) = (Epoch(2), vec![0; len].into());
        let append = Append { epoch, lineage: epoch, since_birth: true, from: 0, bytes };
        (ThreadKey { job: JobId(1), thread: ThreadId(0) }, Ticket(Weak::new()), append)
    }

    #[test]
    fn small_batches_share_a_call_to_a_common_holder_and_each_finds_its_own_answers() {
        let holder = |node| Holder { node: NodeId(node), disk: 1, boot: 1 };
        let (mut calls, batches) =
            (Calls::default(), [(0, vec![1, 2]), (1, vec![3]), (0, vec![4]), (0, vec![1 << 20])]);
        for (node, lengths) in batches {
            let batch = Vec::from_iter(lengths.iter().copied().map(append));
            let (call, first) = calls.add(holder(node), &batch);
            let sent = calls.all[call].1[first..].iter().map(|(_, it)| it.bytes.len());
            assert_eq!((calls.all[call].0, Vec::from_iter(sent)), (holder(node), lengths));
        }
        assert_eq!(Vec::from_iter(calls.all.iter().map(|it| it.1.len())), [3, 1, 1]);
    }

    #[test]
    fn large_appends_take_turns_and_small_ones_pass_them() {
        let lengths = [WINDOW_BYTES, WINDOW_BYTES, 9];
        let mut queue = Queue { waiting: lengths.map(append).into(), sent_bytes: 0 };
        let sent = Vec::from_iter(queue.take_batch().iter().map(|(.., it)| it.bytes.len()));
        assert_eq!((sent, queue.take_batch().len()), (vec![WINDOW_BYTES, 9], 0));
        queue.sent_bytes = 0;
        assert_eq!(queue.take_batch().len(), 1);
    }
}
