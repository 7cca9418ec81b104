//! Finds damage in this member's database, which etcd itself never checks, and has it replaced.
//!
//! Damage shows in three ways. A value fails its checksum; or the member has judged some condition
//! differently from the others, missed a write, and is left at a lower revision; or its revision has
//! itself rotted, and no longer agrees with its count of writes.
//!
//! Invariant: damage does not spread. A learner is sent the database of whichever member leads etcd,
//! so it checks its copy before it votes, and a damaged member gives up the lead. That member keeps
//! its vote until all the others have theirs, since its log is as good as any.

use super::supervisor::{POLL, QUORUM, REQUEST_DEADLINE, Supervisor, WATCH_EVERY, members};
use crate::Error;
use crate::etcd::api::{MISJUDGED, MoveLeader, Op, Range, Ranged, Status, Txn, WRITES};
use crate::etcd::{self, Client, DAMAGED};
use anyhow::{Context, Result, bail};
use rand::seq::IteratorRandom;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const VERIFY_EVERY: Duration = Duration::from_secs(60);
/// A large catalog is read for at most one part in this many of the time.
const VERIFY_ONE_PART_IN: u32 = 50;
/// A member that is behind after this many reads through a quorum will never catch up.
const LOOKS: usize = 3;
/// For a learner that already serves, to apply what the others had a moment ago.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error("stopping etcd: the copy that it was sent is damaged ({0}), so it will ask for another")]
pub(super) struct BadCopy(String);

impl Supervisor {
    /// For a learner that serves, and so has caught up.
    pub(super) async fn check_copy(&self, others: &Client) -> Result<(), BadCopy> {
        let own = Range::key(WRITES).locally();
        let best = best_progress(others).await;
        let catch_up = async {
            while Progress::of(&self.own_etcd.call(&own).await) < best {
                sleep(POLL / 10).await;
            }
        };
        timeout(CATCH_UP_WITHIN, catch_up)
            .await
            .map_err(|_| BadCopy("it lacks writes, or has miscounted them".into()))?;
        etcd::verify(&self.own_etcd).await.map_err(|why| BadCopy(cause(why)))
    }

    /// For a voter. Fails when etcd must stop, to be replaced.
    pub(super) async fn keep_checking(&self) -> Result<()> {
        if !self.disk.is_unsound() {
            let why = self.find_damage().await;
            tracing::error!("this member's database is damaged ({why}); check its disk");
            self.disk.note_unsound()?;
        }
        loop {
            if let Err(error) = self.give_up_the_lead().await {
                tracing::warn!("cannot hand over the lead of etcd: {error:#}");
            }
            if timeout(REQUEST_DEADLINE, self.may_be_replaced()).await == Ok(true) {
                bail!("stopping etcd, to replace its damaged database");
            }
            sleep(WATCH_EVERY).await;
        }
    }

    pub(super) async fn withdraw_damage_report(&self) {
        self.own_etcd.call(&Txn::always(vec![Op::delete(&self.damage_key(), "")])).await;
    }

    async fn find_damage(&self) -> String {
        let (mut looks_behind, mut last_joining, mut next_verify) = (0, None, Instant::now());
        loop {
            sleep(WATCH_EVERY).await;
            let best = best_progress(&self.etcd).await;
            let own = Progress::of(&self.own_etcd.call(&Range::key(WRITES)).await);
            looks_behind = if own < best { looks_behind + 1 } else { 0 };
            if looks_behind == LOOKS {
                return "it lacks writes that another member has, or has miscounted them".into();
            }
            self.withdraw_false_alarm().await;
            // A member that joins writes this key, and may be about to be sent this database.
            let quorum = self.own_etcd.call(&Range::key(QUORUM).locally()).await;
            let joining = Some(quorum.pairs.first().map(|pair| pair.mod_revision));
            let began = Instant::now();
            if std::mem::replace(&mut last_joining, joining) != joining || began >= next_verify {
                if let Err(why) = etcd::verify(&self.own_etcd).await {
                    return cause(why);
                }
                next_verify = began + VERIFY_EVERY.max(began.elapsed() * VERIFY_ONE_PART_IN);
            }
        }
    }

    /// If most members seem to have misjudged a write, then etcd was edited by hand, and none has.
    /// The key would otherwise keep them all from rebuilding the cluster.
    async fn withdraw_false_alarm(&self) {
        let look = Range::key(MISJUDGED).locally();
        if self.own_etcd.call(&look).await.pairs.is_empty() {
            return;
        }
        let replies = self.etcd.ask_each(&look, WATCH_EVERY).await;
        let alarms = replies.iter().flat_map(|(_, reply)| reply).flat_map(|reply| &reply.pairs);
        if 2 * alarms.count() > self.args.members.len() {
            self.own_etcd.call(&Txn::always(vec![Op::delete(MISJUDGED, "")])).await;
            tracing::warn!(
                "most members refused a write that seemed due; was etcd edited by hand?"
            );
        }
    }

    async fn give_up_the_lead(&self) -> Result<()> {
        let hand_over = async {
            let status = self.own_etcd.call_once(&Status {}).await?;
            if status.leader != status.header.member_id {
                return Ok(());
            }
            let others = members(&self.etcd).await.into_iter();
            let voters = others.filter(|other| !other.is_learner && other.id != status.leader);
            let to = voters.choose(&mut rand::rng()).context("no other member votes")?.id;
            self.own_etcd.call_once(&MoveLeader { to }).await
        };
        timeout(REQUEST_DEADLINE, hand_over).await?
    }

    /// Reports the damage, which `tidewater health` then shows. The first to report goes first.
    async fn may_be_replaced(&self) -> bool {
        let (key, me) = (self.damage_key(), &self.args.members[self.args.index]);
        let report = Op::put(&key, format!("{}:{}", me.host, me.client_port));
        self.etcd.call(&Txn::if_written_at(&key, 0, vec![report])).await;
        let replies = self.etcd.ask_each(&Range::under(DAMAGED), WATCH_EVERY).await;
        let is_first = |reports: &Option<etcd::api::Ranged>| {
            let reports = reports.iter().flat_map(|reports| &reports.pairs);
            reports.min_by_key(|report| report.mod_revision).is_some_and(|first| first.key == key)
        };
        replies.len() >= 3 && replies.iter().all(|(_, reports)| is_first(reports))
    }

    fn damage_key(&self) -> String {
        format!("{DAMAGED}{}", self.args.index)
    }
}

/// Without the advice to restore a backup, which one member's damage does not call for.
fn cause(error: Error) -> String {
    if let Error::Damaged(why) = error { why } else { error.to_string() }
}

/// How far a member has got. A sound one is never behind for long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Progress {
    /// Its revision agrees with its count of writes. If an operator has written to etcd by hand that is
    /// so on no member, and the revisions alone are compared.
    is_consistent: bool,
    revision: i64,
}

impl Progress {
    /// From a read of [`WRITES`].
    fn of(reply: &Ranged) -> Self {
        let revision = reply.header.revision;
        let counted = reply.pairs.first().and_then(|it| it.create_revision.checked_add(it.version));
        Self { is_consistent: counted == revision.checked_add(1), revision }
    }
}

/// A sound member that reads through a quorum after this has got at least as far.
async fn best_progress(etcd: &Client) -> Progress {
    let replies = etcd.ask_each(&Range::key(WRITES), WATCH_EVERY).await;
    replies.iter().flat_map(|(_, reply)| reply).map(Progress::of).max().unwrap_or_default()
}
