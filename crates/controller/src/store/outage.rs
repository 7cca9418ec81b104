//! Has a leader give way when its disk takes no more, since all that is stored goes there first.
//!
//! Invariant: it gives way only if the other controllers could store without it. So if most disks are
//! full it stays, and the cluster still takes commands.

use super::{Request, Store};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const TRY_EVERY: Duration = Duration::from_secs(1);
const FAILURES_IN_A_ROW: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(2);

impl Store {
    /// For the leader. Returns why it should give way.
    pub async fn outage(self: &Arc<Self>) -> String {
        let (majority, mut failures) = (self.others.len().div_ceil(2) + 1, 0);
        if self.others.len() < majority {
            return std::future::pending().await;
        }
        loop {
            sleep(TRY_EVERY).await;
            let store = self.clone();
            let Ok(Err(error)) = spawn_blocking(move || store.disk.try_writing()).await else {
                failures = 0;
                continue;
            };
            failures += 1;
            if failures >= FAILURES_IN_A_ROW && self.count_writable_others().await >= majority {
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
