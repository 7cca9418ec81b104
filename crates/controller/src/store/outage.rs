//! Has a leader give way when its disk takes no more or does not answer, since all that is stored goes there first.
//!
//! Invariant: it gives way only if the other controllers could store without it. So if most disks are
//! full it stays, and the cluster still takes commands.

use super::{Request, Store};
use futures::future::join_all;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const TRY_EVERY: Duration = Duration::from_secs(1);
const FAILURES_IN_A_ROW: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// Counted in waits of [`TRY_EVERY`], so that a pause of the whole process is not held against the disk.
const HUNG_AFTER_WAITS: u32 = 20;

impl Store {
    /// For every controller. Notes whether its disk has stopped answering or fails its syncs, and never returns.
    pub async fn keep_probing(self: Arc<Self>) {
        loop {
            sleep(PROBE_EVERY).await;
            let store = self.clone();
            let (mut probe, mut waits) = (spawn_blocking(move || store.disk.probe()), 0);
            let outcome = loop {
                if let Ok(outcome) = timeout(TRY_EVERY, &mut probe).await {
                    break outcome;
                }
                waits += 1;
                if waits == HUNG_AFTER_WAITS {
                    tracing::error!("this controller's disk has not answered for {waits} s");
                    self.is_hung.store(true, Relaxed);
                }
            };
            self.is_failing.store(matches!(outcome, Ok(Err(_))), Relaxed);
            if self.is_hung.swap(false, Relaxed) {
                tracing::warn!("this controller's disk answers again");
            }
        }
    }

    /// Fails if the disk is full, takes no writes or does not answer.
    pub(super) async fn try_writing(self: &Arc<Self>) -> io::Result<()> {
        let store = self.clone();
        let hung = async {
            while !self.is_hung.load(Relaxed) {
                sleep(TRY_EVERY).await;
            }
        };
        let trial = async { spawn_blocking(move || store.disk.try_writing()).await };
        tokio::select! {
            biased;
            () = hung => return Err(io::Error::other("it does not answer")),
            outcome = trial => outcome??,
        }
        // The trial reaches only the cache.
        match self.is_failing.load(Relaxed) {
            true => Err(io::Error::other("what is written to it cannot be synced or read back")),
            false => Ok(()),
        }
    }

    /// For the leader. Returns why it should give way.
    pub async fn outage(self: &Arc<Self>) -> String {
        let mut failures = 0;
        if self.others().count() < self.majority() {
            return std::future::pending().await;
        }
        loop {
            sleep(TRY_EVERY).await;
            let Err(error) = self.try_writing().await else {
                failures = 0;
                continue;
            };
            failures += 1;
            if failures >= FAILURES_IN_A_ROW
                && self.count_writable_others().await >= self.majority()
            {
                return format!(
                    "giving way, since this disk takes no output and others do: {error}"
                );
            }
        }
    }

    async fn count_writable_others(&self) -> usize {
        let asked = self.others().map(|other| self.ask(other, Request::TryWriting, PATIENCE));
        join_all(asked).await.iter().flatten().count()
    }
}
