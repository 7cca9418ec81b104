//! Finds threads that wait for one another, and lets a sender among them get further ahead.
//!
//! A sender blocks when its receiver is far behind, so that a fast producer does not fill memory. That
//! must not stop threads which each send a lot before they receive. So a sender that stays blocked
//! sends a [`Chase`] to the thread that it waits for, which passes it on if it is blocked too: in a send,
//! or in a receive that names its sender and has no timeout. The marker moves at each power of two, as
//! in Brent's algorithm, so a chase that enters a cycle ends.
//!
//! A thread that polls, or waits for anyone, *listens*. Nobody can tell whom it waits for, so a chase that
//! reaches one proves nothing. Its origin then gets ahead only slowly, by a fixed amount for each second,
//! and starts again from nothing whenever its receiver reads. It uses only room that its worker has to spare,
//! since it may well have been right to wait. A receiver that reads, computes or sleeps
//! therefore keeps its senders bounded. It goes faster if the whole job stands still: see `stall`.
//!
//! A thread cannot tell whether a call blocked, so none of this is logged, or kept in its record.

use super::limits::Backoff;
use super::post::{Key, Post};
use crate::wire::mail::Chase;
use std::time::Duration;

/// By how much a backlog may grow each time that its sender is found in a cycle.
const GROWTH: u64 = 4;

#[derive(Clone, Debug, Default)]
pub struct Deadlock {
    blocked: Option<Blocked>,
    /// Up to this backlog on all streams together, no other bound on backlogs counts.
    allowed_bytes: u64,
}

#[derive(Clone, Debug)]
struct Blocked {
    on: Key,
    chase_at: Duration,
    tries: u32,
    /// How long it had waited for the latest chase, until that has found something.
    unanswered_for: Duration,
}

impl Deadlock {
    /// Whether a send may go ahead. `waits_for` is the stream that the usual bounds would have it
    /// wait for, if any.
    pub fn allows(&mut self, waits_for: Option<Key>, backlog_bytes: u64, now: Duration) -> bool {
        if backlog_bytes == 0 {
            self.allowed_bytes = 0;
        }
        let waits_for = waits_for.filter(|_| backlog_bytes >= self.allowed_bytes);
        if waits_for != self.blocked.as_ref().map(|blocked| blocked.on) {
            let chase_at = now + Backoff::UNANSWERED.after(0);
            let unanswered_for = Duration::ZERO;
            self.blocked = waits_for.map(|on| Blocked { on, chase_at, tries: 0, unanswered_for });
        }
        waits_for.is_none()
    }

    pub fn timer(&self) -> Option<Duration> {
        self.blocked.as_ref().map(|blocked| blocked.chase_at)
    }

    pub fn tick(&mut self, post: &mut Post) {
        if let Some(blocked) = self.blocked.as_mut().filter(|it| it.chase_at <= post.now) {
            blocked.unanswered_for = Backoff::UNANSWERED.after(blocked.tries);
            blocked.tries = blocked.tries.saturating_add(1);
            blocked.chase_at = post.now + Backoff::UNANSWERED.after(blocked.tries);
            let me = post.from.me;
            post.chase(
                blocked.on.peer,
                Chase { origin: me, marker: me, hops: 0, awaited_port: None },
            );
        }
    }

    /// The stream that the sender is blocked on, and the time that its latest chase stands for.
    pub fn take_chased(&mut self) -> Option<(Key, Duration)> {
        self.blocked.as_mut().map(|it| (it.on, std::mem::take(&mut it.unanswered_for)))
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked.is_some()
    }

    /// Lets a blocked sender go on.
    pub fn give_way(&mut self, backlog_bytes: u64) {
        if self.is_blocked() {
            self.allowed_bytes = backlog_bytes.saturating_mul(GROWTH);
        }
    }

    /// `awaited` is the stream that the thread is blocked on, if it is in such a receive.
    pub fn on_chase(
        &mut self,
        chase: Chase,
        awaited: Option<Key>,
        backlog_bytes: u64,
        post: &mut Post,
    ) {
        let me = post.from.me;
        let (next, awaited_port) = match (&self.blocked, awaited) {
            (_, Some(key)) => (key.peer, Some(key.port)),
            // Only the chase of a cycle's highest sender need get round it, so others are dropped.
            (Some(blocked), None) if chase.origin >= me => (blocked.on.peer, None),
            _ => return,
        };
        if chase.marker == me || chase.origin == me {
            self.give_way(backlog_bytes);
        } else if let Some(hops) = chase.hops.checked_add(1) {
            let marker = if hops.is_power_of_two() { me } else { chase.marker };
            post.chase(next, Chase { marker, hops, awaited_port, ..chase });
        }
    }
}
