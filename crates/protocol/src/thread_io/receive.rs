//! A thread's receives.
//!
//! A receive that names its sender and waits for ever has only one possible outcome, the stream's
//! next message or its end, and logs nothing. Any other logs its outcome, and on replay waits for
//! the sender that the log names.

use super::limits::{Backoff, NEWS_PATIENCE, POLL_LIFE};
use super::log::Entry;
use super::post::Key;
use super::{Effects, MailError, ThreadIo};
use crate::wire::worker::Event;
use crate::wire::worker::Need;
use serde::{Deserialize, Serialize};
use std::mem;
use std::task::{Poll, ready};
use std::time::Duration;
use tidewater_abi::{Receive, join, port};
use tidewater_model::ThreadId;

const UNTIL_STALLED: Duration = Duration::from_nanos(Receive::UNTIL_STALLED);
/// The timeout of a receive whose thread has other receives in hand, and nothing else to do. It is over
/// once any of them may have an outcome that it lacked when the last such timeout was, or if the job stands still.
pub const UNTIL_NEWS: Duration = Duration::MAX;

/// Describes a message that is ready to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub from: ThreadId,
    pub len: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    from: Option<ThreadId>,
    port: u64,
    deadline: Option<Duration>,
    /// The deadline comes early if the whole job stands still.
    ends_at_stall: bool,
    /// Or if any other receive may have an outcome.
    ends_at_news: bool,
    /// The deadline has passed, and the thread has been woken for it.
    expired: bool,
    /// When to ask a named sender whether it has ended.
    poll_at: Option<Duration>,
    polls: u32,
    /// Its deadline did come early. After a move, the next stall says so again.
    #[serde(skip)]
    has_stalled: bool,
    /// When to ask again before `poll_at`, and how often that was done. A child that has never written on
    /// the stream learns of it only from a poll, and any packet may be dropped.
    #[serde(skip)]
    retry: Option<(Duration, u32)>,
}

impl Wait {
    pub fn timer(&self) -> Option<Duration> {
        self.deadline
            .filter(|_| !self.expired)
            .into_iter()
            .chain(self.poll_at)
            .chain(self.retry.map(|it| it.0))
            .min()
    }

    /// Carries the time that was left at `then` over to another worker's clock.
    pub fn change_clocks(&mut self, then: Duration, now: Duration) {
        self.retry = None;
        for at in [&mut self.deadline, &mut self.poll_at].into_iter().flatten() {
            *at = now.saturating_add(at.saturating_sub(then));
        }
    }
}

impl ThreadIo {
    /// Finds the next message on a port, and leaves it for [`Self::take`]. The timeout runs from
    /// the first try.
    pub fn try_receive(
        &mut self,
        from: Option<ThreadId>,
        port: u64,
        timeout: Option<Duration>,
        fx: &mut Effects,
    ) -> Poll<Result<Envelope, MailError>> {
        from.map_or(Ok(()), |from| self.check_exists(from))?;
        self.call_on_others(fx, |io, fx| {
            let earlier = io.wait.take();
            let outcome = if from.is_some() && timeout.is_none() {
                ready!(io.look(from, port, None, earlier, fx))
            } else {
                let outcome = match ready!(io.replayed(fx)) {
                    None => ready!(io.look(from, port, timeout, earlier, fx)),
                    Some(Entry::Sender(sender)) if from.is_none_or(|from| from == sender) => {
                        match ready!(io.look(Some(sender), port, None, earlier, fx)) {
                            found @ Entry::Sender(_) => found,
                            _ => return io.asked_otherwise(fx),
                        }
                    }
                    Some(Entry::TimedOut) if timeout.is_some() => Entry::TimedOut,
                    Some(Entry::Stalled) if timeout == Some(UNTIL_NEWS) => Entry::Stalled,
                    Some(Entry::SenderEnded) if from.is_some() => Entry::SenderEnded,
                    Some(_) => return io.asked_otherwise(fx),
                };
                io.commit(outcome)
            };
            io.coupling.iter_mut().for_each(|coupling| coupling.count_receive());
            let is_named_rank = from.is_some_and(|from| from.rank().is_some() && from != io.me());
            if is_named_rank && matches!(outcome, Entry::Sender(_)) && io.dependence.count(fx.now) {
                fx.events.push(Event::Vote);
            }
            io.has_stalled = outcome == Entry::Stalled;
            Poll::Ready(match outcome {
                Entry::Sender(from) => {
                    let len = io.inbox.next_len(Key { peer: from, port });
                    Ok(Envelope { from, len: len.expect("the message was just seen") })
                }
                Entry::TimedOut | Entry::Stalled => Err(MailError::TimedOut),
                _ => Err(MailError::SenderEnded),
            })
        })
    }

    /// Whether the message that [`Self::try_receive`] described begins so.
    pub fn next_begins_with(&self, from: ThreadId, port: u64, prefix: &[u8]) -> bool {
        self.inbox.next_begins_with(Key { peer: from, port }, prefix)
    }

    /// Consumes the message that [`Self::try_receive`] described. `into` must have its length.
    pub fn take(&mut self, from: ThreadId, port: u64, into: &mut [u8], fx: &mut Effects) {
        let key = Key { peer: from, port };
        self.step(fx, |io, fx| {
            io.log.end_run();
            io.inbox.take(key, into, &mut fx.post(io.identity));
            if key.is_join() {
                io.family_mail.on_join(from, io.is_v1);
                if into.first() == Some(&join::EXITED) {
                    io.inlining().policy.on_join(from, fx.now);
                }
            }
        });
    }

    /// The outcome of a receive, if it has one yet. Otherwise the thread is left waiting.
    fn look(
        &mut self,
        from: Option<ThreadId>,
        port: u64,
        timeout: Option<Duration>,
        earlier: Option<Wait>,
        fx: &mut Effects,
    ) -> Poll<Entry> {
        if from.is_none() {
            self.inbox.index();
        }
        if port == port::JOIN {
            self.take_manifests(from, fx);
        }
        if let Some(outcome) = self.outcome(from, port) {
            return Poll::Ready(outcome);
        }
        let mut post = fx.post(self.identity);
        let other = from.filter(|&peer| peer != self.me());
        match from {
            Some(_) if other.is_none() => {}
            Some(peer) => self.inbox.await_stream(Key { peer, port }, &mut post),
            None => self.inbox.await_port(port, &mut post),
        }
        let timeout = timeout.filter(|_| !self.inbox.is_promised(from, port));
        let (timeout, ends_at_stall, ends_at_news) = match timeout {
            Some(UNTIL_NEWS) => (Some(NEWS_PATIENCE), true, true),
            Some(UNTIL_STALLED) => (Some(Duration::from_nanos(Receive::PATIENCE_NS)), true, false),
            other => (other, false, false),
        };
        let same = |wait: &Wait| {
            (wait.from, wait.port, wait.deadline.is_some()) == (from, port, timeout.is_some())
        };
        let wait = earlier.filter(same).unwrap_or_else(|| Wait {
            from,
            port,
            deadline: timeout.map(|timeout| fx.now.saturating_add(timeout)),
            ends_at_stall,
            ends_at_news,
            expired: false,
            poll_at: other.map(|_| fx.now + Backoff::WAITING.after(0)),
            polls: 0,
            has_stalled: false,
            retry: (other.filter(|&peer| {
                peer.rank().is_none() && self.inbox.is_unheard(Key { peer, port })
            }))
            .map(|_| (fx.now + Backoff::UNHEARD.after(0), 0)),
        });
        let has_news = ends_at_news && mem::take(&mut self.has_news);
        if has_news || wait.deadline.is_some_and(|deadline| deadline <= fx.now) {
            self.polled_at = Some(fx.now);
            self.inbox.pass_over();
            if let Some(peer) = other {
                self.inbox.note_timeout(Key { peer, port }, &mut fx.post(self.identity));
            }
            let has_stalled = ends_at_news && wait.has_stalled && !self.is_v1;
            return Poll::Ready(if has_stalled { Entry::Stalled } else { Entry::TimedOut });
        }
        self.wait = Some(wait);
        Poll::Pending
    }

    fn outcome(&self, from: Option<ThreadId>, port: u64) -> Option<Entry> {
        let Some(peer) = from else { return self.inbox.first_ready(port).map(Entry::Sender) };
        let key = Key { peer, port };
        if self.inbox.next_len(key).is_some() {
            return Some(Entry::Sender(peer));
        }
        // A thread that waits for itself cannot send, unless it only looks on behalf of one fibre.
        let has_ended =
            if peer == self.me() { !self.may_send_itself } else { self.inbox.has_ended(key) };
        has_ended.then_some(Entry::SenderEnded)
    }

    /// Whether the thread is blocked in a receive that this stream would end, and will not give up.
    pub fn waits_for(&self, peer: ThreadId, port: u64) -> bool {
        let is_it = |wait: &Wait| wait.port == port && wait.from.is_none_or(|from| from == peer);
        self.wait
            .as_ref()
            .is_some_and(|wait| is_it(wait) && (wait.deadline.is_none() || wait.ends_at_stall))
    }

    /// Whether it is in a send or a receive. Any other wait, as for pages or memory, is for its node.
    pub fn is_blocked_on_mail(&self) -> bool {
        self.sending || self.wait.is_some()
    }

    /// Whether the thread is blocked in a receive that nothing but another thread can end.
    pub(super) fn waits_for_ever(&self) -> bool {
        self.wait.as_ref().is_some_and(|wait| wait.deadline.is_none()) && !self.wait_is_over()
    }

    /// Whether the thread looks in vain for mail that may depend on `sender`. A wait for a third thread
    /// is left to time out, unless it has lasted so long that it has asked after that thread.
    pub(super) fn is_listening(&self, sender: ThreadId, now: Duration) -> bool {
        let is_open = |wait: &Wait| {
            wait.from
                .is_none_or(|from| wait.deadline.is_some() && (from == sender || wait.polls > 0))
        };
        self.has_just_polled(now)
            || (self.wait.as_ref().is_some_and(is_open) && !self.wait_is_over())
    }

    /// Whether the thread waits for something that it may never have had before: memory, other mail or a receiver.
    pub(super) fn is_held_up(&self, now: Duration) -> bool {
        let waits = self.sending
            || matches!(self.need, Some(Need::Memory { .. } | Need::Child))
            || self.has_just_polled(now)
            || (self.wait.is_some() && !self.wait_is_over());
        waits && !self.log.is_replaying()
    }

    fn has_just_polled(&self, now: Duration) -> bool {
        self.polled_at.is_some_and(|at| now < at + POLL_LIFE)
    }

    /// Whether the thread is blocked in a receive that ends if its job stands still.
    pub(super) fn waits_for_stall(&self) -> bool {
        self.wait.as_ref().is_some_and(|it| it.ends_at_stall && !it.expired) && !self.wait_is_over()
    }

    pub(super) fn end_wait_for_stall(&mut self, fx: &mut Effects) {
        if let Some(wait) = self.wait.as_mut().filter(|wait| wait.ends_at_stall) {
            (wait.deadline, wait.expired, fx.wake) = (Some(fx.now), true, true);
            wait.has_stalled = true;
        }
    }

    /// Some stream may have a new message, or have ended.
    pub(super) fn note_news(&mut self, fx: &mut Effects) {
        self.has_news = true;
        fx.wake |= self.wait.as_ref().is_some_and(|wait| wait.ends_at_news);
    }

    /// The stream of a receive that waits for ever, if it names its sender.
    pub(super) fn awaited_stream(&self) -> Option<Key> {
        self.named_stream().filter(|_| self.waits_for_ever())
    }

    pub(super) fn named_stream(&self) -> Option<Key> {
        let wait = self.wait.as_ref()?;
        Some(Key { peer: wait.from?, port: wait.port })
    }

    pub(super) fn wait_is_over(&self) -> bool {
        self.wait.as_ref().is_some_and(|wait| self.outcome(wait.from, wait.port).is_some())
    }

    pub(super) fn tick_wait(&mut self, fx: &mut Effects) {
        let Some(wait) = &mut self.wait else { return };
        if wait.deadline.is_some_and(|deadline| deadline <= fx.now) {
            (wait.expired, fx.wake) = (true, true);
        }
        if let Some(peer) = wait.from
            && let Some((_, tries)) = wait.retry.take_if(|it| it.0 <= fx.now)
        {
            let next = Backoff::UNHEARD.after(tries + 1);
            wait.retry = (next < Backoff::WAITING.after(0)).then_some((fx.now + next, tries + 1));
            self.inbox.poll(Key { peer, port: wait.port }, &mut fx.post(self.identity));
        }
        if let Some(peer) = wait.from
            && wait.poll_at.is_some_and(|at| at <= fx.now)
        {
            wait.polls = wait.polls.saturating_add(1);
            wait.poll_at = Some(fx.now + Backoff::WAITING.after(wait.polls));
            self.inbox.poll(Key { peer, port: wait.port }, &mut fx.post(self.identity));
        }
    }
}
