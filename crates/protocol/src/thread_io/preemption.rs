//! Keeps a replay from being preempted before it has repeated all that others have seen.
//!
//! A worker may end a fibre's turn at a moment that no replay could find again, if it then saves
//! the thread. It never does so while the thread has log left to replay.
//!
//! Invariant: the log has an entry between any code that could be preempted and whatever leaves the
//! thread after it. So a thread whose replay is over has run all such code that anybody has heard of.

use super::log::Entry;
use super::{Effects, ThreadIo};
use std::task::{Poll, ready};

impl ThreadIo {
    /// The thread is about to run code that could be preempted. When this is called must depend on
    /// the thread's history alone.
    pub fn note_preemptible(&mut self) {
        self.is_preemptible = true;
    }

    /// Whether the thread may be preempted here. It must then take a checkpoint before it goes on.
    pub fn may_be_preempted(&self) -> bool {
        self.is_preemptible && !self.log.is_replaying()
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
    use crate::wire::worker::Event;
    use tidewater_model::{Epoch, ThreadId};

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
