//! Keeps a replay from being preempted before it has repeated all that others have seen.
//!
//! A worker may end a fibre's turn at a moment that no replay could find again, if it then saves
//! the thread. It never does so while the thread has log left to replay.
//!
//! Invariant: the log has an entry between any code that could be preempted and whatever leaves the
//! thread after it. So a thread whose replay is over has run all such code that anybody has heard of.
//!
//! A preemption whose checkpoint is overdue is called off, but its capture may still be restored. So
//! one that goes ahead is logged, once no restore can start from earlier. One that is called off logs
//! nothing, since a replay from an earlier checkpoint would not stop there.

use super::log::Entry;
use super::{Effects, ThreadIo};
use std::task::{Poll, ready};
use std::time::Duration;

impl ThreadIo {
    /// The thread is about to run code that could be preempted. When this is called must depend on
    /// the thread's history alone.
    pub fn note_preemptible(&mut self) {
        self.is_preemptible = true;
    }

    /// Whether the thread may be preempted here. It must then go through [`Self::try_preempt`].
    pub fn may_be_preempted(&self) -> bool {
        self.is_preemptible && !self.log.is_replaying()
    }

    /// Says whether the preemption goes ahead. If not, the thread must run on as if it had not stopped.
    pub fn try_preempt(&mut self, call_off_at: Duration, fx: &mut Effects) -> Poll<bool> {
        if self.commits.is_some() {
            return Poll::Ready(true);
        }
        self.call_off_at = None;
        let goes_ahead = match self.logged_preemption() {
            Some(went_ahead) => went_ahead,
            None if self.try_checkpoint(fx).is_ready() => true,
            None if fx.now >= call_off_at => false,
            None => {
                self.call_off_at = Some(call_off_at);
                return Poll::Pending;
            }
        };
        self.call(fx, |io, fx| {
            io.saves.abandon_call();
            if goes_ahead && ready!(io.decide(Entry::Preempted, fx)) != Entry::Preempted {
                return io.asked_otherwise(fx);
            }
            Poll::Ready(goes_ahead)
        })
    }

    /// Whether the preemption at which the thread was restored went ahead, if the log tells. The log
    /// cannot hold a later one, since that would have had a later checkpoint.
    fn logged_preemption(&self) -> Option<bool> {
        let mut answers = self.log.unread().filter(Entry::is_answer).peekable();
        answers.peek()?;
        Some(answers.any(|entry| entry == Entry::Preempted))
    }

    /// To be called before the thread exits. Sends and writes see to it themselves.
    pub fn try_mark_unpreempted(&mut self, fx: &mut Effects) -> Poll<()> {
        match self.is_preemptible && !self.is_stopped() {
            true => self.call(fx, Self::mark_unpreempted),
            false => Poll::Ready(()),
        }
    }

    pub(super) fn mark_unpreempted(&mut self, fx: &mut Effects) -> Poll<()> {
        if self.is_preemptible && ready!(self.decide(Entry::Unpreempted, fx)) != Entry::Unpreempted
        {
            return self.asked_otherwise(fx);
        }
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::control::Stream;
    use crate::wire::worker::{Command, Event, Purpose};
    use tidewater_model::{Epoch, ThreadId};

    #[test]
    fn a_restore_from_a_preemption_does_what_the_first_run_did() {
        const PATIENCE: Duration = Duration::from_secs(1);
        for is_saved in [false, true] {
            let fx = &mut Effects::default();
            let mut first = ThreadIo::new(ThreadId(0), 2, None, Epoch(2), None, fx);
            first.note_preemptible();
            let mut from_birth = first.clone();
            assert!(first.try_preempt(PATIENCE, fx).is_pending());
            assert_eq!(first.timer(), Some(PATIENCE));
            first.capture(Purpose::Checkpoint, fx.now);
            let mut from_capture = first.clone();
            if is_saved {
                first.command(Command::Saved, fx);
            }
            fx.now = PATIENCE;
            assert_eq!(first.try_preempt(PATIENCE, fx), Poll::Ready(is_saved));
            assert!(first.try_send(ThreadId(1), 0, b"a", fx).is_ready());
            let Some(Event::Log { bytes, .. }) = fx.events.pop() else {
                panic!("nothing is logged")
            };

            from_capture.land(Epoch(4), Some(bytes.clone()), fx);
            assert_eq!(from_capture.try_preempt(2 * PATIENCE, fx), Poll::Ready(is_saved));
            assert!(from_capture.try_send(ThreadId(1), 0, b"a", fx).is_ready());
            assert!(!from_capture.is_replaying());
            if !is_saved {
                from_birth.land(Epoch(4), Some(bytes), fx);
                assert!(from_birth.try_send(ThreadId(1), 0, b"a", fx).is_ready());
            }
        }
    }

    #[test]
    fn a_replay_is_not_preempted_before_a_send_or_a_write_that_has_left() {
        let calls: [fn(&mut ThreadIo, &mut Effects) -> bool; 2] = [
            |io, fx| io.try_send(ThreadId(1), 0, b"a", fx).is_ready(),
            |io, fx| io.try_write(&Stream::Stdout, b"a\n", fx).is_ready(),
        ];
        for call in calls {
            let fx = &mut Effects::default();
            let mut first = ThreadIo::new(ThreadId(0), 2, None, Epoch(2), None, fx);
            first.note_preemptible();
            assert!(first.may_be_preempted() && call(&mut first, fx));
            let Some(Event::Log { bytes, .. }) = fx.events.pop() else {
                panic!("nothing is logged")
            };
            assert!(fx.events.is_empty() && fx.packets.iter().all(|it| it.head.offer.is_none()));

            let mut replay = ThreadIo::new(ThreadId(0), 2, None, Epoch(4), Some(bytes), fx);
            replay.note_preemptible();
            assert!(!replay.may_be_preempted() && call(&mut replay, fx));
            replay.note_preemptible();
            assert!(replay.may_be_preempted());
        }
    }
}
