//! Lets etcd take writes again after its file has reached its quota.
//!
//! etcd then raises an alarm, and refuses every write until that is cleared. No controller can lead
//! without writing, so the supervisors must make the room.

use super::supervisor::WATCH_EVERY;
use crate::etcd::Client;
use crate::etcd::api::{Alarm, Compact, Defragment, Status};
use anyhow::Result;
use std::convert::Infallible;
use tokio::time::sleep;

/// `member` is a client of this supervisor's member alone.
pub(super) async fn keep_room(member: &Client) -> Infallible {
    loop {
        sleep(WATCH_EVERY).await;
        let Ok(status) = member.call_once(&Status {}).await else { continue };
        if status.errors.iter().any(|error| error.contains("NOSPACE")) {
            match make_room(member, status.header.revision).await {
                Ok(()) => tracing::warn!("etcd reached its quota, and old values were dropped"),
                Err(error) => tracing::warn!("etcd has reached its quota: {error:#}"),
            }
        }
    }
}

async fn make_room(member: &Client, revision: i64) -> Result<()> {
    // It is refused if another supervisor was first, and this member may then still be at it.
    if member.call_once(&Compact { revision, physical: true }).await.is_err() {
        sleep(WATCH_EVERY).await;
    }
    member.call_once(&Defragment {}).await?;
    // Every supervisor must see the alarm, and one of a member that is gone must be cleared too.
    sleep(WATCH_EVERY).await;
    for alarm in member.call_once(&Alarm::default()).await?.raised {
        member.call_once(&Alarm::clear_no_space(alarm.member_id)).await?;
    }
    Ok(())
}
