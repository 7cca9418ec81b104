//! Asks etcd to add, promote, update or remove a member.
//!
//! Raft drops such a change, and etcd does not reply, if the leader has not finished applying the
//! one before. So a change is proposed again while it has no reply. etcd refuses a second copy.

use crate::etcd::{Client, api::Rpc};
use anyhow::Result;
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::timeout;

const FIRST_PATIENCE: Duration = Duration::from_millis(300);

pub(super) async fn change_members<R: Rpc>(etcd: &Client, change: &R) -> Result<R::Reply> {
    until_answered(|| etcd.call_once(change)).await
}

/// Earlier copies stay open, since one that is only slow gets the true reply.
async fn until_answered<F: Future>(propose: impl Fn() -> F) -> F::Output {
    let (mut copies, mut patience) = (FuturesUnordered::new(), FIRST_PATIENCE);
    loop {
        copies.push(propose());
        if let Ok(Some(reply)) = timeout(patience, copies.next()).await {
            return reply;
        }
        tracing::info!("etcd has not answered a change of its members, so it is proposed again");
        patience *= 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::{cell::Cell, future::pending};
    use tokio::sync::Notify;

    /// Only the copy with this number is answered, and only once a second has been sent.
    async fn reply_if_only(answered: usize) -> Option<usize> {
        let (sent, second) = (Cell::new(0), &Notify::new());
        let reply = until_answered(|| {
            let copy = sent.replace(sent.get() + 1);
            if copy == 1 {
                second.notify_one();
            }
            async move {
                if copy == answered {
                    second.notified().map(|()| copy).await
                } else {
                    pending().await
                }
            }
        });
        timeout(Duration::from_secs(30), reply).await.ok()
    }

    #[tokio::test]
    async fn a_dropped_change_is_proposed_again() {
        assert_eq!(reply_if_only(1).await, Some(1));
    }

    #[tokio::test]
    async fn a_slow_change_keeps_its_own_reply() {
        assert_eq!(reply_if_only(0).await, Some(0));
    }
}
