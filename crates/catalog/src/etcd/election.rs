//! Who leads, and the task that keeps a term alive.
//!
//! The leader keeps rewriting one key. A rival that has seen the same revision of it for
//! [`TAKEOVER`], by its own clock, may take over, provided that the revision is still the same.
//! The leader counts itself valid for the shorter [`VALIDITY`] from when it *sent* a beat, which is
//! before any rival can have seen it. No clocks are compared.
//!
//! Each member judges a condition by its own database, which may have rotted. So a vacancy, a
//! takeover and a beat count only when a majority of the members agree on them, and a commit only if
//! the term is still valid after it.
//!
//! etcd's own leases are not used, because a new etcd leader starts them all afresh: losing the one
//! machine that leads both etcd and the controllers would cost two timeouts in a row.

use super::api::{Compact, Compare, KeyValue, ListMembers, Op, Range, Ranged, Txn};
use super::fence::{BEAT, Fence, LEADER};
use super::log::Log;
use super::{Client, DAMAGED};
use crate::term::{Office, Order, Validity, answer, now};
use crate::{Error, Members, Term};
use futures::stream::{FuturesUnordered, StreamExt};
use std::{sync::Arc, time::Duration};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{sleep, timeout};

const BEAT_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const AWAIT_BEAT: Duration = Duration::from_millis(10);
const TAKEOVER: Duration = Duration::from_millis(1400);
/// Allows for clocks whose rates differ by 7%.
const VALIDITY: Duration = Duration::from_millis(1300);
/// A leader that has been invalid for this long gives up its term.
const GIVE_UP: Duration = Duration::from_secs(5);
const COMPACT_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Election {
    client: Client,
    /// Held from the start of a campaign to the end of its term.
    candidacy: Arc<Mutex<()>>,
    /// What our beats start with. Finding it during a campaign means that the last term was our own.
    mark: [u8; 16],
}

impl Election {
    pub fn new(client: Client) -> Self {
        Self { client, candidacy: Arc::default(), mark: rand::random() }
    }

    pub async fn leader(&self) -> Option<String> {
        let found = timeout(VALIDITY, self.client.call(&Range::key(LEADER))).await.ok()?;
        String::from_utf8(found.pairs.first()?.value.to_vec()).ok()
    }

    /// A member answers a read that is not local only if it is a voter, is in touch with a quorum,
    /// and has applied all that was committed before the read.
    pub async fn members(&self, patience: Duration) -> Members {
        let (marks, list) = (Range::under(DAMAGED), ListMembers { linearizable: true });
        let (replies, lists) = tokio::join!(
            self.client.ask_each(&marks, patience),
            self.client.ask_each(&list, patience)
        );
        let longest =
            lists.into_iter().filter_map(|(_, list)| Some(list?.members)).max_by_key(Vec::len);
        let silent = replies.iter().filter(|(_, reply)| reply.is_none());
        let marks = replies.iter().flat_map(|(_, reply)| reply).flat_map(|reply| &reply.pairs);
        Members {
            count: replies.len(),
            enrolled: longest.map(|all| all.into_iter().flat_map(|it| it.peer_urls).collect()),
            not_voting: silent.map(|(address, _)| address.to_string()).collect(),
            damaged: marks.map(|mark| String::from_utf8_lossy(&mark.value).into()).collect(),
        }
    }

    pub async fn campaign(self: Arc<Self>, name: &str) -> Term {
        let candidacy = self.candidacy.clone().lock_owned().await;
        loop {
            let last = self.await_vacancy().await;
            let beat = [self.mark, rand::random()].concat();
            let ops = vec![Op::put(LEADER, name.to_owned()), Op::put(BEAT, beat.clone())];
            let witness = vec![
                Compare::has_version(BEAT, last.version),
                Compare::has_value(BEAT, &last.value),
            ];
            let takeover = Txn::if_written_at(BEAT, last.mod_revision, ops).witnessed_by(witness);
            let sent = now();
            let reply = self.client.call(&takeover).await;
            if reply.succeeded && self.is_elected(name, reply.header.revision).await {
                let (term, office) = Term::begin(reply.header.revision as u64, sent + VALIDITY);
                tokio::spawn(self.lead(reply.header.revision, beat, office, candidacy));
                return term;
            }
        }
    }

    /// Whether a majority of the members have applied this takeover too.
    async fn is_elected(&self, name: &str, term: i64) -> bool {
        let judge = |mut reply: Ranged| {
            let leader = reply.pairs.pop().filter(|leader| leader.mod_revision >= term)?;
            Some(leader.mod_revision == term && leader.value == name)
        };
        timeout(GIVE_UP, self.client.vote(&Range::key(LEADER).locally(), judge)).await == Ok(true)
    }

    /// Returns a beat whose term is certainly not valid, unless it beats again.
    async fn await_vacancy(&self) -> KeyValue {
        // A stale answer only makes the takeover fail, and a local one comes even while etcd elects.
        let look = Range::key(BEAT).locally();
        let beat_in = |mut reply: Ranged| reply.pairs.pop().unwrap_or_default();
        let (mut seen, mut seen_at, mut is_agreed) = (Default::default(), now(), false);
        loop {
            let beat = beat_in(self.client.call(&look).await);
            if beat != seen {
                (seen, seen_at, is_agreed) = (beat, now(), false);
            }
            let is_over = seen.value.is_empty() || seen.value.starts_with(&self.mark);
            let wait = if is_over { Duration::ZERO } else { TAKEOVER };
            // The vote is held ahead of time, so that it delays no takeover.
            if !is_agreed && now() - seen_at >= wait / 2 {
                let agreed = self.client.vote(&look, |reply| Some(beat_in(reply) == seen));
                is_agreed = timeout(VALIDITY, agreed).await == Ok(true);
            }
            if is_agreed && now() - seen_at >= wait {
                return seen;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn lead(
        self: Arc<Self>,
        term: i64,
        beat: Vec<u8>,
        mut office: Office,
        _candidacy: OwnedMutexGuard<()>,
    ) {
        let fence = Fence { client: &self.client, term, beat: &beat };
        let log = Log::new(fence);
        tokio::select! {
            () = serve(&log, &office.validity, &mut office.orders) => {}
            () = self.keep_beating(fence, &office.validity) => {}
            error = log.keep_folding() => tracing::warn!("giving up term {term}: {error}"),
            _ = keep_compacting(fence) => {}
        }
        drop(office);
        // Now that the term can never be valid again, its successor need not wait.
        let _ = timeout(VALIDITY, fence.apply(vec![Op::put(BEAT, "")])).await;
    }

    /// Returns when the term is lost.
    async fn keep_beating(&self, fence: Fence<'_>, validity: &Validity) {
        let ops = || vec![Op::put(BEAT, fence.beat.to_vec())];
        let beat = async || (now(), fence.apply_on_a_majority(ops()).await);
        // Beats overlap, so that the first answer after a stall is to a recent one.
        let mut beats = FuturesUnordered::new();
        let mut ticks = tokio::time::interval(BEAT_EVERY);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        while now() < validity.until() + GIVE_UP {
            tokio::select! {
                _ = ticks.tick() => beats.push(timeout(VALIDITY, beat())),
                Some(answered) = beats.next() => match answered {
                    Ok((sent, Ok(_))) => validity.extend_to(sent + VALIDITY),
                    Ok((_, Err(_))) => return,
                    Err(_too_late_to_help) => {}
                },
            }
        }
    }
}

/// Returns when the term is dropped, or an order fails.
async fn serve(log: &Log<'_>, validity: &Validity, orders: &mut mpsc::Receiver<Order>) {
    while let Some(order) = orders.recv().await {
        let succeeded = match order {
            Order::Load(done) => answer(done, log.load().await),
            Order::Commit(changes, done) => {
                let (outcome, written) = (log.commit(changes).await, now());
                while outcome.is_ok() && validity.until() <= written {
                    sleep(AWAIT_BEAT).await;
                }
                answer(done, outcome)
            }
        };
        if !succeeded {
            return;
        }
    }
}

/// etcd keeps every old value until it is told not to, and we never read one.
async fn keep_compacting(fence: Fence<'_>) -> Result<(), Error> {
    loop {
        let revision = fence.apply(Vec::new()).await?.header.revision;
        if let Err(error) = fence.client.call_once(&Compact { revision, physical: false }).await {
            tracing::debug!("compaction is left for next time: {error:#}");
        }
        sleep(COMPACT_EVERY).await;
    }
}
