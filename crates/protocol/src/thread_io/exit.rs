//! The end of a thread, and of the mailbox that outlives it.
//!
//! ```text
//! Running ──exit──▶ Flushing ──output and children recorded──▶ Exited ──no mail kept──▶ Drained
//! ```
//!
//! A parent hears of the exit only after the output is stored, so what it prints after a join
//! comes after all that the child printed. It also hears only when the node says so, which sees to
//! it that the child's quota can be used again. A crash may still bring the child back after that,
//! and it then repeats what it did, like any restored thread.

use super::post::Key;
use super::{Effects, ThreadIo};
use crate::job_recovery::Mode;
use crate::wire::worker::{Event, MOST_WATERMARKS};
use serde::{Deserialize, Serialize};
use tidewater_abi::{join, port};
use tidewater_model::Exit;
use twox_hash::XxHash3_64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Life {
    Running,
    Flushing(Exit),
    Ended(Exit, Told),
    /// Going on could give a wrong answer, so nothing more leaves.
    Broken,
    /// Its job is ending, so nothing leaves but its output and files: see `stop`.
    Stopping,
    /// And it has written all of them.
    Stopped,
}

/// What the node has been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    Nothing,
    Exited,
    Drained,
}

impl Life {
    pub fn is_silent(&self) -> bool {
        matches!(self, Self::Broken | Self::Stopping | Self::Stopped)
    }

    /// The node may have forgotten what it was told.
    pub fn repeat(&mut self) {
        if let Self::Ended(_, told) = self {
            *told = Told::Nothing;
        }
    }
}

impl ThreadIo {
    pub fn has_exited(&self) -> bool {
        matches!(self.life, Life::Flushing(_) | Life::Ended(..))
    }

    /// The thread has ended, for whatever reason, and its memory is freed.
    pub fn exit(&mut self, exit: Exit, fx: &mut Effects) {
        if self.is_stopped() {
            return self.finish_stopping(fx);
        }
        if self.life != Life::Running {
            return;
        }
        if self.is_inline() {
            return self.exit_inline(&exit, fx);
        }
        self.step(fx, |io, fx| {
            if io.log.is_replaying() {
                return io.diverged(io.me(), "ended sooner", fx);
            }
            (io.life, io.wait, io.sending) = (Life::Flushing(exit), None, false);
            io.output.finish_line();
            io.inbox.close(&mut fx.post(io.identity));
            if io.parent.is_none() && io.inbox.first_unlogged().is_some() {
                // The node may not hear of the exit before a sender's replay has had this memory.
                fx.events.push(Event::Shrunk { charge_bytes: 0 });
            }
        });
    }

    pub(super) fn advance_exit(&mut self, fx: &mut Effects) {
        let awaits_commit = self.has_yet_to_roll_back() || self.has_uncommitted_output();
        if !self.has_exited() || self.awaits_fresh_checkpoint() || awaits_commit {
            return;
        }
        // A rollback may revive a coupled rank, and its hashes with it.
        let may_be_revived = self.mode().rolls_back();
        let unlogged = self.inbox.first_unlogged().filter(|_| !may_be_revived);
        if unlogged.is_some() {
            self.inbox.keep_asking_to_log(&mut fx.post(self.identity));
        }
        // A receiver that hears its farewell trusts that no replay will send anything else.
        if self.outbox.owes_farewells() && self.mode() != Mode::Job && !self.log.is_replaying() {
            self.log_sends();
            self.log.need();
        }
        let must_be_certain = self.parent.is_some() || self.waits_for_rounds();
        let is_certain = !must_be_certain || {
            let point = self.need_certainty();
            self.is_certain(point)
        };
        if self.output.fell_short() {
            return self.diverged(self.me(), "wrote less", fx);
        }
        if let Life::Flushing(exit) = &self.life
            && self.output.is_stored()
            && self.children.are_recorded(self.children.spawned())
            && is_certain
        {
            let reason = exit.reason.as_deref().unwrap_or_default();
            let status = [&[join::EXITED, exit.status], reason.as_bytes()].concat();
            self.life = Life::Ended(exit.clone(), Told::Nothing);
            if let Some(peer) = self.parent {
                let key = Key { peer, port: port::JOIN };
                for message in self.manifest(peer).into_iter().chain([status]) {
                    let digest = XxHash3_64::oneshot(&message);
                    match self.outbox.push(
                        key,
                        &message,
                        digest,
                        false,
                        &mut fx.post(self.identity),
                    ) {
                        Ok(upto) => self.exit_message = Some(upto),
                        Err(_) => return self.diverged(self.me(), "sent other messages", fx),
                    }
                }
            }
        }
        // The parent has ended, or has heard already from an earlier copy of this thread.
        if self.outbox.bytes() == 0 {
            self.tell_parent_of_exit(fx);
        }
        // That there is no more mail is news like any other, and must not be taken back.
        // A rank that failed keeps quiet, or its receivers might fail first and hide the cause.
        if let Life::Ended(exit, _) = &self.life
            && (exit.status == 0 || self.parent.is_some())
            && self.exit_message.is_none()
            && !self.outbox.is_finished()
            && self.may_send(self.log.end())
        {
            self.say_farewell(fx);
        }
        let Life::Ended(exit, told) = &mut self.life else { return };
        // A job's success waits until its ranks have compared. A child's exit must not, since its
        // parent's replay may be waiting to hear of it.
        let may_end_job = exit.status == 0 && self.parent.is_none();
        if may_end_job && unlogged.is_some_and(|sender| sender.rank().is_some()) {
            return;
        }
        // A coupled rank stays for as long as its job does.
        let is_needed = self.outbox.owes_farewells() || unlogged.is_some();
        let holds_mail = self.outbox.bytes() > 0 || may_be_revived || is_needed;
        if *told != Told::Drained && !holds_mail && !self.watermarks.is_empty() {
            let peers = self.watermarks.iter().map(|(&peer, &mark)| (peer, mark));
            fx.events.push(Event::Watermarks(peers.take(MOST_WATERMARKS).collect()));
        }
        if *told == Told::Nothing {
            *told = Told::Exited;
            fx.events.push(Event::Exited { exit: exit.clone(), holds_mail });
            if holds_mail && !self.is_exit_saved && !may_be_revived {
                self.saves.ask(false, &mut fx.events);
            }
        }
        if *told == Told::Exited && !holds_mail {
            *told = Told::Drained;
            fx.events.push(Event::Drained);
        }
    }

    pub(super) fn tell_parent_of_exit(&mut self, fx: &mut Effects) {
        if let Some((upto, peer)) = self.exit_message.take().zip(self.parent) {
            self.outbox.release(Key { peer, port: port::JOIN }, upto, &mut fx.post(self.identity));
        }
    }

    pub(super) fn say_farewell(&mut self, fx: &mut Effects) {
        if self.outbox.finish(&mut fx.post(self.identity)).is_err() {
            self.diverged(self.me(), "sent fewer messages", fx);
        }
    }
}
