//! Who leads, and the task that keeps a term alive.
//!
//! The leader keeps rewriting one key. A rival that has seen the same revision of it for
//! [`TAKEOVER`], by its own clock, may take over, provided that the revision is still the same.
//! The leader counts itself valid for the shorter [`VALIDITY`] from when it *sent* a beat, which is
//! before any rival can have seen it. No clocks are compared.
//!
//! etcd's own leases are not used, because a new etcd leader starts them all afresh: losing the one
//! machine that leads both etcd and the controllers would cost two timeouts in a row.

use super::Client;
use super::api::{Compact, Op, Range, Txn};
use super::fence::{Fence, LEADER};
use super::log::Log;
use crate::term::{Office, Order, Validity, answer, now};
use crate::{Error, Members, Term};
use futures::stream::{FuturesUnordered, StreamExt};
use std::{sync::Arc, time::Duration};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{sleep, timeout};

const BEAT: &str = "tidewater/beat";

const BEAT_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(50);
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
    /// What our beats say. Finding it during a campaign means that the last term was our own.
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
        let not_voting = self.client.members_that_fail(&Range::key(LEADER), patience).await;
        Members { count: self.client.member_count(), not_voting }
    }

    pub async fn campaign(self: Arc<Self>, name: &str) -> Term {
        let candidacy = self.candidacy.clone().lock_owned().await;
        loop {
            let beat = self.await_vacancy().await;
            let ops = vec![Op::put(LEADER, name.to_owned()), Op::put(BEAT, self.mark.to_vec())];
            let sent = now();
            let reply = self.client.call(&Txn::if_written_at(BEAT, beat, ops)).await;
            if reply.succeeded {
                let (term, office) = Term::begin(reply.header.revision as u64, sent + VALIDITY);
                tokio::spawn(self.lead(reply.header.revision, office, candidacy));
                return term;
            }
        }
    }

    /// Returns the revision of a beat whose term is certainly not valid, unless it beats again.
    async fn await_vacancy(&self) -> i64 {
        // A stale answer only makes the takeover fail, and a local one comes even while etcd elects.
        let look = Range { local: true, ..Range::key(BEAT) };
        let mut first_seen = (0, now());
        loop {
            let Some(beat) = self.client.call(&look).await.pairs.pop() else {
                return 0;
            };
            if beat.mod_revision != first_seen.0 {
                first_seen = (beat.mod_revision, now());
            }
            let resigned = beat.value.is_empty();
            if resigned || beat.value == self.mark[..] || now() - first_seen.1 >= TAKEOVER {
                return beat.mod_revision;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn lead(self: Arc<Self>, term: i64, mut office: Office, _candidacy: OwnedMutexGuard<()>) {
        let fence = Fence { client: &self.client, term };
        let log = Log::new(fence);
        tokio::select! {
            () = serve(&log, &mut office.orders) => {}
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
        let beat = async || (now(), fence.apply(vec![Op::put(BEAT, self.mark.to_vec())]).await);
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
async fn serve(log: &Log<'_>, orders: &mut mpsc::Receiver<Order>) {
    while let Some(order) = orders.recv().await {
        let succeeded = match order {
            Order::Load(done) => answer(done, log.load().await),
            Order::Commit(changes, done) => answer(done, log.commit(changes).await),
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
        if let Err(error) = fence.client.call_once(&Compact { revision }).await {
            tracing::debug!("compaction is left for next time: {error:#}");
        }
        sleep(COMPACT_EVERY).await;
    }
}
