//! Lets etcd take writes again after its file has reached its quota.
//!
//! etcd then raises an alarm, and refuses every write until that is cleared. No controller can lead
//! without writing, so the supervisors must make the room.
//!
//! Invariant: a member is defragmented only once it votes and has caught up, since etcd 3.4.23 can corrupt
//! a file that is defragmented while a snapshot is applied. Supervisors that hear each other take turns,
//! so that one fault cannot strike every copy while it is being rewritten.

use super::supervisor::{POLL, QUORUM, Supervisor, WATCH_EVERY};
use crate::etcd::Client;
use crate::etcd::api::{Alarm, Compact, Defragment, Range, Status};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use tokio::time::sleep;

/// What a supervisor tells the others of its member's defragmentation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Turn {
    #[default]
    Unwanted,
    Wanted,
    Claimed,
}

/// One step of Lamport's one-bit mutual exclusion: what `me` is to show next, or `None` if it is its
/// turn. The others must have been asked since it began to show `turns[me]`.
fn next_turn(me: usize, turns: &[Turn]) -> Option<Turn> {
    if turns[..me].contains(&Turn::Claimed) {
        return Some(Turn::Wanted);
    }
    let must_wait = turns[me] != Turn::Claimed || turns[me + 1..].contains(&Turn::Claimed);
    must_wait.then_some(Turn::Claimed)
}

impl Supervisor {
    /// `member` is a client of this supervisor's member alone, which must be a voter.
    pub async fn keep_room(&self, member: &Client) -> Infallible {
        // An earlier call may have been dropped halfway.
        *self.turn.lock() = Turn::Unwanted;
        loop {
            sleep(WATCH_EVERY).await;
            let Ok(status) = member.call_once(&Status {}).await else { continue };
            if status.errors.iter().any(|error| error.contains("NOSPACE")) {
                match self.make_room(member, status.header.revision).await {
                    Ok(()) => tracing::warn!("etcd reached its quota, and old values were dropped"),
                    Err(error) => tracing::warn!("etcd has reached its quota: {error:#}"),
                }
            }
        }
    }

    async fn make_room(&self, member: &Client, revision: i64) -> Result<()> {
        *self.turn.lock() = Turn::Wanted;
        // It is refused if another supervisor was first.
        _ = member.call_once(&Compact { revision, physical: true }).await;
        // This member may then still be at it. And every supervisor must see the alarm.
        sleep(WATCH_EVERY).await;
        while let Some(turn) = next_turn(self.args.index, &self.turns().await) {
            *self.turn.lock() = turn;
            sleep(POLL).await;
        }
        // A member that answers this has applied all that was committed, and so needs no snapshot.
        let defragment = async {
            member.call_once(&Range::key(QUORUM)).await?;
            member.call_once(&Defragment {}).await
        };
        let outcome = defragment.await;
        *self.turn.lock() = Turn::Unwanted;
        outcome?;
        while self.turns().await.iter().any(|&turn| turn != Turn::Unwanted) {
            sleep(POLL).await;
        }
        // The alarm of a member that is gone must be cleared too.
        for alarm in member.call_once(&Alarm::default()).await?.raised {
            member.call_once(&Alarm::clear_no_space(alarm.member_id)).await?;
        }
        Ok(())
    }

    /// One for each member. A supervisor that cannot be heard holds nobody up.
    async fn turns(&self) -> Vec<Turn> {
        let heard = self.reports().await.into_iter();
        let mut turns = Vec::from_iter(heard.map(|it| it.map_or(Turn::Unwanted, |it| it.turn)));
        turns[self.args.index] = *self.turn.lock();
        turns
    }
}

#[test]
fn in_any_order_of_steps_one_member_at_a_time_has_the_turn_and_each_gets_it() {
    for order in 0..3_usize.pow(10) {
        let (mut turns, mut holder) = ([Turn::Wanted; 3], None);
        let drawn = (0..10).map(|step| order / 3_usize.pow(step) % 3);
        for me in drawn.chain((0..3).cycle().take(30)) {
            if holder == Some(me) {
                (turns[me], holder) = (Turn::Unwanted, None);
            } else if turns[me] != Turn::Unwanted {
                match next_turn(me, &turns) {
                    Some(turn) => turns[me] = turn,
                    None => assert_eq!(holder.replace(me), None),
                }
            }
        }
        assert_eq!(turns, [Turn::Unwanted; 3]);
    }
}
