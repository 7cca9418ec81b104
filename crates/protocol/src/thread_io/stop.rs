//! A thread whose job has failed or been cancelled: all that is left to do is to deliver its files.
//!
//! A stop comes at a moment that no replay could find again, so the files cannot simply follow the
//! thread's earlier output. They go in a part of its numbering that belongs to this copy's epoch,
//! after a [`Stream::Restart`] which voids whatever an earlier copy had delivered.

use super::exit::Life;
use super::output::Output;
use super::{Effects, ThreadIo};
use crate::wire::control::{Mark, Stream};
use crate::wire::worker::{Event, Need};
use std::task::Poll;

impl ThreadIo {
    /// Blocks until the directory knows that the thread has files. It must before it makes one.
    pub fn try_record_files(&mut self, fx: &mut Effects) -> Poll<()> {
        self.call(fx, |io, fx| {
            if io.files_recorded {
                return Poll::Ready(());
            }
            if io.need.replace(Need::Files).is_none() {
                fx.events.push(Event::Need(Need::Files));
            }
            Poll::Pending
        })
    }

    /// From now on nothing leaves but what is given to [`Self::try_write`].
    pub fn stop(&mut self, fx: &mut Effects) {
        self.life = Life::Stopped;
        self.output = Output::starting_at(Mark::restart(self.identity.epoch));
        self.output.write(&Stream::Restart, &[0], 0, fx.now);
        fx.wake = true;
    }

    /// The job is stopping while this thread exits. The other ranks will take part in no more rounds.
    pub fn exit_alone(&mut self, fx: &mut Effects) {
        self.step(fx, |io, _| io.coupling.iter_mut().for_each(|it| it.stabilise_all()));
    }

    /// Says `Stopped` if all that was written since the stop is stored.
    pub fn finish_stopping(&mut self, fx: &mut Effects) {
        self.flush_after_stop(fx);
        if self.output.is_stored() {
            fx.events.push(Event::Stopped);
        }
    }

    pub(super) fn write_after_stop(
        &mut self,
        stream: &Stream,
        bytes: &[u8],
        fx: &mut Effects,
    ) -> Poll<usize> {
        let has_room = !self.output.is_full();
        if has_room {
            self.output.write(stream, bytes, 0, fx.now);
        }
        self.flush_after_stop(fx);
        if has_room { Poll::Ready(bytes.len()) } else { Poll::Pending }
    }

    pub(super) fn stored_after_stop(&mut self, mark: Mark, fx: &mut Effects) {
        self.output.stored(mark);
        fx.wake = true;
    }

    /// No replay will have to repeat this output, so it waits for no log.
    fn flush_after_stop(&mut self, fx: &mut Effects) {
        while self.output.first_held().is_some() {
            self.output.clear_first_held();
        }
        self.output.flush(&mut fx.events);
    }
}
