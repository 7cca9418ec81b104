//! A thread whose job is ending: all that is left to do is to deliver its output and its files.
//!
//! No copy of a stopped thread runs again, so nothing can contradict what this one has written, and
//! it all leaves without waiting for a log or a round.
//!
//! A stop comes at a moment that no replay could find again, so the files cannot simply follow the
//! thread's earlier output. They go in a part of its numbering that belongs to this copy's epoch,
//! after a [`Stream::Restart`] which voids the files that an earlier copy had delivered.

use super::exit::Life;
use super::output::Output;
use super::{Commits, Effects, ThreadIo};
use crate::job_recovery::Mode;
use crate::wire::control::{Mark, Stream};
use crate::wire::worker::Event;
use std::task::Poll;

/// Whether a stopped thread still answers for the mail that had left it. Another may have to replay, to make its files again.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Resending {
    #[default]
    Never,
    OnceAsked,
    Begun,
}

impl Resending {
    pub fn begin(&mut self) {
        if *self == Self::OnceAsked {
            *self = Self::Begun;
        }
    }
}

impl ThreadIo {
    /// Like `step`, but also for a stopped thread. That releases nothing new, and asks its node for nothing.
    pub(super) fn step_of_mail(
        &mut self,
        fx: &mut Effects,
        change: impl FnOnce(&mut Self, &mut Effects),
    ) {
        if self.resending != Resending::Begun {
            self.step(fx, change);
            return;
        }
        let (life, first_event, first_packet) =
            (self.life.clone(), fx.events.len(), fx.packets.len());
        change(self, fx);
        fx.events.truncate(first_event);
        if std::mem::replace(&mut self.life, life) == Life::Broken {
            self.resending = Resending::Never;
            fx.packets.truncate(first_packet);
        }
        self.finish_packets(first_packet, fx);
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.life, Life::Stopping | Life::Stopped)
    }

    /// That includes the lines that a stop would print from its log.
    pub fn has_unstored_output(&self) -> bool {
        !self.output.is_stored() || self.has_logged_lines() || self.has_uncommitted_output()
    }

    /// All that it has written. That follows from its history alone.
    pub fn output_bytes(&self) -> u64 {
        self.output.end() - self.commits.as_ref().map_or(0, Commits::shift)
    }

    pub fn unstored_output_bytes(&self) -> u64 {
        self.output.buffered_bytes()
    }

    /// Whether a replay has strayed.
    pub fn is_broken(&self) -> bool {
        self.life == Life::Broken
    }

    /// From now on nothing new leaves but output. It may be called again, as after a move.
    /// A thread that `is_exiting` writes the rest of its output itself.
    pub fn stop(&mut self, is_exiting: bool, fx: &mut Effects) {
        if self.is_broken() && self.commits.is_none() {
            // It does not follow on from what has been shown.
            self.output = Output::default();
        }
        if std::mem::take(&mut self.results.replays_mail) {
            self.results.stop_at_changes = None;
        }
        self.report_results_at_stop(fx);
        if !self.life.is_silent() && !is_exiting {
            self.print_logged_lines(fx);
        }
        if !self.life.is_silent() && self.mode() == Mode::Thread {
            self.resending = Resending::OnceAsked;
        }
        if !self.is_stopped() {
            let is_exiting = is_exiting || self.has_exited();
            self.commits.iter_mut().for_each(|it| it.stop(is_exiting));
            self.life = if self.has_exited() { Life::Stopped } else { Life::Stopping };
        }
        self.flush_after_stop(fx);
        fx.wake = true;
    }

    /// Blocks until all earlier output is stored, and then voids the thread's files so far.
    pub fn try_restart_files(&mut self, fx: &mut Effects) -> Poll<()> {
        if self.commits.is_some() {
            self.close_output(true, fx);
            self.flush_after_stop(fx);
        }
        if !self.output.is_stored() {
            return Poll::Pending;
        }
        self.restart_files(fx);
        Poll::Ready(())
    }

    /// Goes on with a delivery under this copy's epoch, since another copy may have voided it.
    pub fn renew_delivery(&mut self, fx: &Effects) {
        if !self.output.is_voided() {
            let earlier = std::mem::take(&mut self.output);
            self.restart_files(fx);
            self.output.carry_on(earlier, fx.now);
        }
    }

    fn restart_files(&mut self, fx: &Effects) {
        self.output = Output::starting_at(Mark::restart(self.identity.epoch));
        self.output.write(&Stream::Restart, &[0], 0, fx.now);
    }

    /// The thread will write no more. The node hears `Stopped` once all of it is stored.
    pub fn finish_stopping(&mut self, fx: &mut Effects) {
        self.life = Life::Stopped;
        self.flush_after_stop(fx);
    }

    /// Sets whether a stopped thread has written all that it will, and returns whether it had.
    pub fn set_finished_stopping(&mut self, has_finished: bool) -> bool {
        let had_finished = self.life == Life::Stopped;
        if self.is_stopped() {
            self.life = if has_finished { Life::Stopped } else { Life::Stopping };
        }
        had_finished
    }

    pub(super) fn write_after_stop(
        &mut self,
        stream: &Stream,
        bytes: &[u8],
        fx: &mut Effects,
    ) -> Poll<usize> {
        let has_room = !self.output.is_full() && self.prepare_to_write(fx);
        if has_room {
            self.commits.iter_mut().for_each(|it| it.note_write(fx.now));
            self.output.write(stream, bytes, 0, fx.now);
        }
        self.flush_after_stop(fx);
        if has_room { Poll::Ready(bytes.len()) } else { Poll::Pending }
    }

    pub(super) fn stored_after_stop(&mut self, mark: Mark, fx: &mut Effects) {
        self.output.stored(mark);
        self.flush_after_stop(fx);
        fx.wake = true;
    }

    fn flush_after_stop(&mut self, fx: &mut Effects) {
        if self.life == Life::Stopped {
            self.close_output(false, fx);
        }
        self.output.finish_line();
        while self.output.first_held().is_some() {
            self.output.clear_first_held();
        }
        self.output.flush(&mut fx.events);
        if self.life == Life::Stopped && self.output.is_stored() {
            let is_overtaken = self.commits.as_ref().is_some_and(Commits::is_overtaken);
            let is_behind = self.is_behind() || self.output.is_voided() || is_overtaken;
            fx.events.push(Event::Stopped { is_behind });
        }
    }
}
