//! Bounds the logs that a node holds, since they are in its memory.
//!
//! A checkpoint makes a log needless, so no thread has to wait or fail for want of this room. While the
//! logs pass their budget, the holder asks the owners of the longer ones for checkpoints. Far past it, it
//! also refuses to add to those, and the owner then has no other way to confirm them.
//!
//! A coupled rank's log cannot always be refused. So whatever is past twice the budget is moved to the disk.
//!
//! Invariant: a log that is no longer than its equal share is left alone, whatever other tenants do.

use crate::Node;
use crate::replicas::tending::{KEYS_AT_ONCE, locate};
use crate::session::Session;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{NodeId, ThreadKey};
use tidewater_protocol::chain::Append;
use tidewater_protocol::wire::control::Location;
use tidewater_protocol::wire::peer::Notice;
use tidewater_storage::Chains;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

/// The budget is this part of the node's memory. It is small because renewing the journal copies them all.
const BUDGET_DIVISOR: u64 = 64;
const LEAST_BUDGET_BYTES: u64 = 8 << 20;
/// Appends are refused at this many times the budget.
const REFUSAL_FACTOR: u64 = 4;
const OFFLOAD_FACTOR: u64 = 2;
/// A cut is committed only with the log that was written while it was taken. So a coupled rank may always
/// have this much, which is where a small one blocks by itself.
const COUPLED_BYTES: u64 = 17 << 20;
/// The logs are counted whenever this part of the budget has been offered.
const COUNT_DIVISOR: u64 = 8;
const PAUSE: Duration = Duration::from_millis(100);

pub struct LogRoom {
    budget_bytes: u64,
    count: Mutex<Count>,
    is_crowded: Notify,
}

#[derive(Default)]
struct Count {
    offered_bytes: u64,
    /// No log may grow past this, as of the last count.
    longest_bytes: Option<u64>,
}

/// Each log's equal share of `room_bytes`, if together they are more.
fn share_bytes(lengths: &[(ThreadKey, u64)], room_bytes: u64) -> Option<u64> {
    let total_bytes: u64 = lengths.iter().map(|(_, bytes)| bytes).sum();
    (total_bytes > room_bytes).then(|| room_bytes / lengths.len() as u64)
}

impl LogRoom {
    pub fn new(declared_bytes: u64) -> Self {
        let budget_bytes = (declared_bytes / BUDGET_DIVISOR).max(LEAST_BUDGET_BYTES);
        Self { budget_bytes, count: Mutex::default(), is_crowded: Notify::new() }
    }

    /// Whether each of these may be added. It blocks.
    pub fn admit(&self, chains: &Chains, appends: &[(ThreadKey, Append)]) -> Vec<bool> {
        let mut count = self.count.lock();
        count.offered_bytes += appends.iter().map(|(_, it)| it.bytes.len() as u64).sum::<u64>();
        if count.offered_bytes > self.budget_bytes / COUNT_DIVISOR {
            drop(count);
            if let Err(refusal) = chains.offload_logs(OFFLOAD_FACTOR * self.budget_bytes) {
                tracing::debug!("logs stay in memory for now: {refusal}");
            }
            if !self.recount(chains).is_empty() {
                self.is_crowded.notify_one();
            }
            count = self.count.lock();
        }
        let fits = |(key, append): &(ThreadKey, Append)| {
            count.longest_bytes.is_none_or(|longest_bytes| {
                let (bytes, is_coupled) = chains.log_after(*key, append);
                bytes <= longest_bytes || (is_coupled && bytes <= COUPLED_BYTES)
            })
        };
        appends.iter().map(fits).collect()
    }

    /// Returns the threads that should take checkpoints.
    fn recount(&self, chains: &Chains) -> Vec<ThreadKey> {
        let lengths = chains.log_lengths();
        let longest_bytes = share_bytes(&lengths, REFUSAL_FACTOR * self.budget_bytes);
        *self.count.lock() = Count { offered_bytes: 0, longest_bytes };
        let share_bytes = share_bytes(&lengths, self.budget_bytes).unwrap_or(u64::MAX);
        lengths.into_iter().filter(|(_, bytes)| *bytes > share_bytes).map(|(key, _)| key).collect()
    }
}

/// Never returns. It begins with the logs that were on the disk.
pub async fn shorten_logs(node: Arc<Node>) {
    let mut pause = PAUSE;
    loop {
        let counter = node.clone();
        let long = spawn_blocking(move || counter.log_room.recount(&counter.chains)).await;
        let long = long.unwrap_or_default();
        for keys in long.chunks(KEYS_AT_ONCE) {
            tell_owners(&node, keys).await;
        }
        tokio::time::sleep(PAUSE).await;
        // Logs whose owners are away may stay long for a while.
        pause = if long.is_empty() { PAUSE } else { (2 * pause).min(64 * PAUSE) };
        tokio::select! {
            () = node.log_room.is_crowded.notified() => {}
            () = tokio::time::sleep(pause), if !long.is_empty() => {}
        }
    }
}

async fn tell_owners(node: &Node, keys: &[ThreadKey]) -> Option<()> {
    let session = node.session.lock().clone()?;
    let mut by_owner: BTreeMap<NodeId, Vec<ThreadKey>> = BTreeMap::new();
    for (key, location) in locate(node, keys).await? {
        if let Location::At(owner, _) = location {
            by_owner.entry(owner).or_default().push(key);
        }
    }
    session.post(move |session| {
        for (owner, keys) in by_owner {
            session.notify(owner, &Notice::LongLogs { holder: session.seat.node, keys });
        }
    });
    Some(())
}

impl Session {
    pub fn on_long_logs(&mut self, holder: NodeId, keys: &[ThreadKey]) {
        for &key in keys {
            let Some(thread) = self.threads.get_mut(&key) else { continue };
            let is_named = thread.copy.keeper.holders().iter().any(|it| it.node == holder);
            if is_named
                && !thread.copy.saving.is_captured()
                && !thread.copy.wishes.ending.has_stopped()
            {
                thread.copy.saving.want(true);
                self.stir(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{Epoch, JobId, ThreadId};

    #[test]
    fn a_crowded_holder_turns_away_only_the_logs_that_are_past_their_share() {
        let dir = tempfile::tempdir().unwrap();
        let (chains, room) = (Chains::open(dir.path()).unwrap(), LogRoom::new(0));
        let key = |thread| ThreadKey { job: JobId(1), thread: ThreadId(thread) };
        let offer = |thread, from, len| {
            let (epoch, bytes) = (Epoch(2), vec![0; len].into());
            let append = Append { epoch, lineage: epoch, since_birth: true, from, bytes };
            let appends = vec![(key(thread), append)];
            room.admit(&chains, &appends) == [true] && chains.append(appends) == [Ok(())]
        };
        assert!(offer(0, 0, 100));
        let taken_mib = (0..160).take_while(|mib| offer(1, mib << 20, 1 << 20)).count();
        assert!((32..=34).contains(&taken_mib), "{taken_mib}");
        assert!(offer(0, 100, 100));
        assert_eq!(room.recount(&chains), [key(1)]);
    }
}
